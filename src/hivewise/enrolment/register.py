"""One copy's record of the phones that the service has signed, and of their retired keys.

A row's id is the time at which it was last written, and always the highest so far. So a reader asks
for all after the last id that it saw. A restored file may give lower ids than that if its clock is
behind, so a reader of phones also says which run had written last.
"""

import secrets
import sqlite3
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from hivewise.pki.bulletin import LIST_ENTRIES
from hivewise.pki.delegation import MARK_BYTES
from hivewise.pki.identity import CertificateError, Identity, name_in, name_mark, read_identities
from hivewise.pki.stamps import birth_of

REGISTER_FILE: Final = "enrolled.db"
_USED_FILE: Final = "enrolled.used"
"""It is there once the register has had a phone."""
_EMPTIED: Final = "emptied"
_MARKS: Final = "marks"
MISSING: Final = "missing"
"""The marks that it has heard of, and did not have then."""
_RUNS: Final = "runs"
"""The last row of each of the latest runs that wrote phones. That of the last is not yet known."""
_WRITTEN: Final = "written"
"""The last row that has been counted in the marks. One that is put back on 0.9.0 adds more."""
_MOST_RUNS: Final = 64
PAGE: Final = 200
KEYS_PAGE: Final = 100 * LIST_ENTRIES
_SCHEMA: Final = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA fullfsync = ON;
CREATE TABLE IF NOT EXISTS phones (
    id INTEGER PRIMARY KEY, name_id INTEGER, name TEXT, key BLOB UNIQUE, enrolled_at REAL,
    certificate BLOB
);
CREATE INDEX IF NOT EXISTS by_name ON phones (name_id);
CREATE TABLE IF NOT EXISTS marks (
    id INTEGER PRIMARY KEY, mark BLOB UNIQUE, until REAL, batch INTEGER, dated REAL
);
CREATE INDEX IF NOT EXISTS by_batch ON marks (until, batch);
CREATE TABLE IF NOT EXISTS state (key TEXT PRIMARY KEY, value);
CREATE TABLE IF NOT EXISTS copies (id TEXT PRIMARY KEY, read_to INTEGER);
CREATE TABLE IF NOT EXISTS own (birth TEXT PRIMARY KEY, id TEXT);
"""
_PHONES: Final = "SELECT name, key, enrolled_at, certificate, id FROM phones"
_AFTER: Final = "WHERE id > ? ORDER BY id LIMIT ?"

Marks = dict[str, int]
"""How many keys each run of the service has enrolled."""


def beyond(marks: Marks, had: Marks) -> Marks:
    return {run: count for run, count in marks.items() if count > had.get(run, 0)}


class Phone(NamedTuple):
    name: str
    key: bytes
    """Its `alias_key`."""
    enrolled_at: float
    certificate: bytes
    """The latest."""
    id: int = 0

    @property
    def identity(self) -> Identity:
        return read_identities(self.certificate)[0]


class Batch(NamedTuple):
    """The keys that share a signed list. The last one of each date grows until it is full."""

    until: float
    number: int


class Register:
    """Nothing that is written lasts until `commit`. Several processes may share one."""

    def __init__(self, folder: Path) -> None:
        self._used = folder / _USED_FILE
        self._is_marked = self._used.exists()
        try:
            self._db = db = sqlite3.connect(path := folder / REGISTER_FILE, timeout=30)
            db.executescript(_SCHEMA)
            with db:
                query = "INSERT OR IGNORE INTO own VALUES (?, ?)"
                db.execute(query, (birth := birth_of(path), secrets.token_hex(8)))
                if self._is_marked and not self.latest():
                    self.note(_EMPTIED, b"yes")
        except sqlite3.Error as error:
            raise CertificateError(f"cannot use the register {path}: {error}") from error
        self.id: str = db.execute("SELECT id FROM own WHERE birth = ?", (birth,)).fetchone()[0]
        """A copy of the file gets another, or readers would take one's rows for the other's."""
        self._run = str(secrets.randbits(52))
        self.roll_back, self.close = db.rollback, db.close

    def commit(self) -> None:
        self._db.commit()
        if not self._is_marked and self.latest():
            with suppress(OSError):  # the next commit tries again
                self._used.touch()
                self._is_marked = True

    @property
    def was_emptied(self) -> bool:
        return bool(self.noted(_EMPTIED))

    def refilled(self) -> None:
        self.note(_EMPTIED, b"")

    def latest(self) -> int:
        return int(self._db.execute("SELECT ifnull(max(id), 0) FROM phones").fetchone()[0])

    @property
    def _is_counted(self) -> bool:
        return self.noted(_MARKS) is not None and self.noted(_WRITTEN) == b"%d" % self.latest()

    def marks(self) -> Marks:
        """The enrolments that it has. Those that it got last come last."""
        had, latest = self.numbers(_MARKS), self.latest()
        if self._is_counted:
            return had
        # Up to 0.9.0 a mark named a register and a row. This file may be a copy of that register's.
        had |= beyond(self.read_to(), had)
        lost = beyond(self.numbers(MISSING), had)
        own = {id: latest for (id,) in self._db.execute("SELECT id FROM own") if id not in lost}
        return had | beyond(own, had)

    def add_marks(self, marks: Marks) -> None:
        self.begin()
        new = beyond(marks, had := self.marks())
        self.note_numbers(_MARKS, {run: had[run] for run in had if run not in new} | new)
        self.note(_WRITTEN, b"%d" % self.latest())

    def enrol(self, phone: Phone) -> None:
        self.keep(phone)
        self.add_marks({self._run: self.marks().get(self._run, 0) + 1})

    @property
    def last_run(self) -> int:
        return int(next(reversed(self.numbers(_RUNS)), 0))

    def kept_of(self, row: int, run: int) -> int:
        """Of the rows up to that one, which were read when that run was the last."""
        return row if run == self.last_run else min(row, self.numbers(_RUNS).get(str(run), 0))

    def begin(self) -> None:
        if not self.has_begun:
            self._db.execute("BEGIN IMMEDIATE")

    @property
    def has_begun(self) -> bool:
        return self._db.in_transaction

    def marked(self, mark: int) -> list[Phone]:
        """Those whose name may be the one that this mark of a name stands for."""
        return self._phones("WHERE name_id = ?", name_in(mark))

    def named(self, name: str) -> list[Phone]:
        return [each for each in self.marked(name_mark(name)) if each.name == name]

    def with_key(self, key: bytes) -> Phone | None:
        return next(iter(self._phones("WHERE key = ?", key)), None)

    def after(self, id: int) -> list[Phone]:
        return self._phones(_AFTER, id, PAGE)

    def __iter__(self) -> Iterator[Phone]:
        return (Phone(*row) for row in self._db.execute(_PHONES))

    def keep(self, phone: Phone) -> None:
        self.begin()
        if not self._is_counted:
            self.add_marks({})  # those of 0.9.0's rows, before there are others
        if (last := str(self.last_run)) != self._run:
            runs = self.numbers(_RUNS) | {last: self.latest()}
            runs.pop(self._run, None)
            self.note_numbers(_RUNS, dict([*runs.items(), (self._run, 0)][-_MOST_RUNS:]))
        self._write("phones", name_in(name_mark(phone.name)), *phone[:4])
        self.note(_WRITTEN, b"%d" % self.latest())

    def names_with_several_keys(self) -> list[str]:
        query = "SELECT name FROM phones GROUP BY name HAVING count(*) > 1"
        return [name for (name,) in self._db.execute(query)]

    def retirement(self, mark: int) -> Batch | None:
        query = "SELECT until, batch FROM marks WHERE mark = ?"
        row = self._db.execute(query, (mark.to_bytes(MARK_BYTES),)).fetchone()
        return Batch(*row) if row else None

    def retire(self, mark: int, until: float, now: float) -> None:
        self.begin()
        query = "SELECT ifnull(max(batch), 0) FROM marks WHERE until = ?"
        (last,) = self._db.execute(query, (until,)).fetchone()
        is_full = len(self.entries(Batch(until, last))) >= LIST_ENTRIES
        self._write("marks", mark.to_bytes(MARK_BYTES), until, last + is_full, now)

    def count_retired(self, until: float) -> int:
        query = "SELECT count(*) FROM marks WHERE until = ?"
        return int(self._db.execute(query, (until,)).fetchone()[0])

    def entries(self, batch: Batch) -> list[tuple[int, float]]:
        query = "SELECT mark, dated FROM marks WHERE until = ? AND batch = ? ORDER BY id"
        return [(int.from_bytes(mark), dated) for mark, dated in self._db.execute(query, batch)]

    def retired_after(self, id: int, now: float) -> list[tuple[int, Batch]]:
        query = "SELECT id, until, batch FROM marks WHERE id > ? AND +until > ? ORDER BY id LIMIT ?"
        return [(id, Batch(*batch)) for id, *batch in self._db.execute(query, (id, now, KEYS_PAGE))]

    def noted(self, key: str) -> bytes | None:
        row = self._db.execute("SELECT value FROM state WHERE key = ?", (key,)).fetchone()
        return bytes(row[0]) if row else None

    def note(self, key: str, value: bytes) -> None:
        if self.noted(key) != value:
            self.begin()
            self._db.execute("INSERT OR REPLACE INTO state VALUES (?, ?)", (key, value))

    def numbers(self, key: str) -> dict[str, int]:
        return msgspec.json.decode(self.noted(key) or b"{}", type=dict[str, int])

    def note_numbers(self, key: str, numbers: dict[str, int]) -> None:
        self.note(key, msgspec.json.encode(numbers))

    def read_to(self) -> dict[str, int]:
        """How far this copy has read each other copy's phones."""
        return dict(self._db.execute("SELECT * FROM copies"))

    def note_read(self, copy: str, id: int) -> None:
        self.add_marks({})  # as in `keep`
        self._db.execute("INSERT OR REPLACE INTO copies VALUES (?, ?)", (copy, id))

    def _phones(self, where: str, *values: object) -> list[Phone]:
        return [Phone(*row) for row in self._db.execute(f"{_PHONES} {where}", values)]

    def _write(self, table: str, *values: object) -> None:
        id = f"max(?, (SELECT ifnull(max(id), 0) + 1 FROM {table}))"
        query = f"INSERT OR REPLACE INTO {table} VALUES ({id}{', ?' * len(values)})"
        self._db.execute(query, (time.time_ns() // 1000, *values))


def phones_after(folder: Path, id: int) -> list[Phone]:
    """As `Register.after`, of another service's register, to which it adds nothing."""
    uri = f"{(folder / REGISTER_FILE).absolute().as_uri()}?mode=ro"
    with closing(sqlite3.connect(uri, uri=True)) as db:
        return [Phone(*row) for row in db.execute(f"{_PHONES} {_AFTER}", (id, PAGE))]
