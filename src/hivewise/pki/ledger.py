"""The authority's record of all that it has signed, from which `revoked.pem` is written.

A ledger that comes back from a backup lacks what was signed since. `stamps.py` says how it shows.
"""

import os
import sqlite3
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing, contextmanager
from functools import cached_property
from pathlib import Path
from typing import Any, Final

import msgspec

from hivewise.pki.bulletin import Bulletin, Signer, Summary, unpack_hubs
from hivewise.pki.disk import write_over
from hivewise.pki.hublist import Contents, HubList
from hivewise.pki.identity import (
    AUTHORITY_FILE,
    BACKDATE_S,
    DAY_S,
    REVOKED_FILE,
    CertificateError,
    Identity,
    Listed,
    alias_key,
    date_in,
    dated_mark,
    key_mark,
    name_mark,
    names_a_role,
    pseudonym_of,
    read_identities,
)
from hivewise.pki.roles import ROLES, Role
from hivewise.pki.stamps import identities, looks_original, new_stamp, remove_stamp, stamp_of
from hivewise.pki.warrants import service_mark

LEDGER_FILE: Final = "issued.db"

_FORMAT_1: Final = """
CREATE TABLE issued (
    name TEXT NOT NULL, serial TEXT NOT NULL, public_key BLOB NOT NULL,
    certificate BLOB NOT NULL, revoked_at REAL
);
CREATE INDEX by_name ON issued (name);
CREATE INDEX by_key ON issued (public_key);
PRAGMA user_version = 1;
"""
_TO_FORMAT_2: Final = (
    "ALTER TABLE issued ADD COLUMN role TEXT",
    "UPDATE issued SET role = role_in(certificate)",
    "CREATE INDEX by_role ON issued (role)",
    "CREATE TABLE revoked (mark TEXT, of_hubs, until, revoked_at, UNIQUE (mark, of_hubs, until))",
    "CREATE TABLE lists (number INTEGER PRIMARY KEY, signed_at REAL NOT NULL)",
    "CREATE TABLE state (key TEXT PRIMARY KEY, value)",
)
_FORMAT: Final = 3
"""It has the tables of 2, but an older release would change them and leave the stamp as it was."""
_LONGEST_LEASE_S: Final = 3 * DAY_S
_UNCHECKED: Final = 100
_IN_FORCE: Final = "name = ? AND revoked_at IS NULL"
_RESTORED: Final = (
    "this authority's folder is a copy, so it may lack boxes and revocations. Give it a hub's "
    "data folder, or a copy, with `hivewise ca recover CA DATA`; if the authority was only "
    "moved, run `hivewise ca recover CA --nothing-lost`"
)


def create_ledger(folder: Path) -> None:
    """In the first format, so that there is one way to the present one."""
    try:
        with closing(sqlite3.connect(folder / LEDGER_FILE)) as db:
            db.executescript(f"PRAGMA fullfsync = ON; {_FORMAT_1}")
    except sqlite3.Error as error:
        raise CertificateError(f"cannot make the ledger {folder / LEDGER_FILE}: {error}") from error


@contextmanager
def open_ledger(
    folder: Path, signer: Signer, clock: Callable[[], float], *, new: bool = False
) -> Iterator["Ledger"]:
    """One transaction, which holds off all other users of the folder."""
    path = (folder / LEDGER_FILE).absolute()
    try:
        with closing(sqlite3.connect(f"{path.as_uri()}?mode=rw", uri=True, timeout=120)) as db:
            # A commit deletes the journal, and only EXTRA syncs the folder after that.
            db.execute("PRAGMA synchronous = EXTRA")
            db.execute("PRAGMA fullfsync = ON")  # for Apple's systems
            with db:
                ledger = Ledger(db, folder, signer, clock, new)
                yield ledger
                unwritten = ledger.unwritten
                replaced = ledger.restamp() if db.total_changes else None
            if replaced:
                remove_stamp(folder, replaced)
            # The ledger commits first. After a crash here, the next command writes the file.
            if unwritten:
                with db:
                    Ledger(db, folder, signer, clock).write_bulletin()
    except sqlite3.Error as error:
        raise CertificateError(f"cannot use the ledger {path}: {error}") from error


class Ledger:
    def __init__(
        self,
        db: sqlite3.Connection,
        folder: Path,
        signer: Signer,
        clock: Callable[[], float],
        new: bool = False,
    ) -> None:
        self._db, self._file, self._signer = db, folder / REVOKED_FILE, signer
        self._folder = folder
        db.execute("BEGIN IMMEDIATE")
        self.now = clock()
        version = self._one("PRAGMA user_version")
        self.upgraded = version == 1
        if self.upgraded:
            created_at = signer.authority.valid_from + BACKDATE_S
            files = folder / LEDGER_FILE, folder / AUTHORITY_FILE
            self.restored = not (new or looks_original(*files, created_at))
            self._upgrade()
        elif version == 2:
            self.restored = self._get("stamp") != stamp_of(self._file)
        elif version == _FORMAT:
            name = self._get("stamp_file")
            self.restored = not name or self._get("stamp") not in identities(folder / name)
        else:
            raise CertificateError(
                f"{folder / LEDGER_FILE} has format {version}, not 1 to {_FORMAT}"
            )
        if version != _FORMAT:
            db.execute(f"PRAGMA user_version = {_FORMAT}")
            self._set(stamp_file="")
            if self._get("has_gap"):
                self._note_gap()
        # A copy's file may be newer than its ledger, and so what the operator recovers from.
        if not self.restored and self._get("written") != stamp_of(self._file):
            self._set(unwritten=1)
        self.hubs_number: int = self._get("number") or 0

    # Certificates

    @property
    def whole(self) -> bool:
        """Whether it is certain to have every certificate that this authority has signed."""
        return not self.restored and not self._get("has_gap")

    @property
    def has_phones(self) -> bool:
        """Whether any device but a fog box may ever have been enrolled."""
        enrolled = self._one("SELECT 1 FROM issued WHERE role IN ('phone', 'relay')")
        return bool(enrolled or self.service_key or self.is_heir or not self.whole)

    @property
    def is_heir(self) -> bool:
        return bool(self._get("inherited"))

    def knows(self, name: str) -> bool:
        return bool(self._one("SELECT 1 FROM issued WHERE name = ?", name))

    def has_key(self, name: str) -> bool:
        """Whether it has one that is not revoked."""
        return bool(self._one(f"SELECT 1 FROM issued WHERE {_IN_FORCE}", name))

    def keys_of(self, name: str) -> list[bytes]:
        """Revoked ones too."""
        query = "SELECT DISTINCT public_key FROM issued WHERE name = ?"
        return [key for (key,) in self._db.execute(query, (name,))]

    def knows_key(self, public_key: bytes) -> bool:
        return bool(self._one("SELECT 1 FROM issued WHERE public_key = ?", public_key))

    def is_only_a_phone(self, public_key: bytes) -> bool:
        query = "SELECT 1 FROM issued WHERE public_key = ? AND role != 'phone'"
        return self.whole and not self._one(query, public_key)

    def key_of(self, name: str) -> bytes:
        if (key := self._one(f"SELECT public_key FROM issued WHERE {_IN_FORCE}", name)) is None:
            raise CertificateError(f"{name!r} was never enrolled, or is revoked")
        return bytes(key)

    def role_of(self, name: str) -> Role:
        query = f"SELECT role FROM issued WHERE {_IN_FORCE} ORDER BY rowid DESC"
        return self._one(query, name) or "phone"

    def in_force(self, role: Role) -> list[str]:
        query = "SELECT name FROM issued WHERE role = ? AND revoked_at IS NULL ORDER BY rowid"
        return list(dict.fromkeys(name for (name,) in self._db.execute(query, (role,))))

    def keys_after(self, rowid: int, count: int) -> list[tuple[int, str, bytes]]:
        query = "SELECT rowid, name, public_key FROM issued WHERE rowid > ? ORDER BY rowid LIMIT ?"
        return self._db.execute(query, (rowid, count)).fetchall()

    def issued(self) -> list[tuple[Identity, bool]]:
        rows = self._db.execute("SELECT certificate, revoked_at FROM issued ORDER BY rowid")
        return [(read_identities(pem)[0], revoked_at is not None) for pem, revoked_at in rows]

    def check_claim(self, name: str, public_key: bytes, role: Role) -> None:
        if role not in ROLES:
            raise CertificateError(f"a role is one of {', '.join(ROLES)}, not {role!r}")
        query = "SELECT name, public_key, revoked_at FROM issued WHERE name = ? OR public_key = ?"
        for holder, key, revoked_at in self._db.execute(query, (name, public_key)).fetchall():
            if key != public_key:
                if revoked_at is None:
                    raise CertificateError(f"{name} is enrolled with another key; revoke it first")
            elif revoked_at is not None:
                raise CertificateError(f"this key was revoked, as {holder}; make a new one")
            elif holder != name:
                raise CertificateError(f"this key is enrolled already, as {holder}")
            else:
                self.refuse_if_restored(f"tell whether {name} has been revoked")
        if self._has(key_mark(alias_key(public_key))):
            raise CertificateError("this key was revoked; make a new one")
        if self._has(name_mark(name)):
            raise CertificateError(f"the name {name} is banned; choose another")
        if role == "fog" and self._may_have_deposits(name):
            raise CertificateError(
                f"{name} was enrolled as a phone, and a box cannot withdraw a phone's deposits: "
                "revoke it, and enrol it with a new key and --role fog"
            )
        if ROLES.index(role) < ROLES.index(held := self.role_of(name)):
            raise CertificateError(
                f"{name} has the role {held}, and a new certificate cannot take that away: "
                "revoke it, and enrol it with a new key"
            )

    def _may_have_deposits(self, name: str) -> bool:
        """Only boxes keep any. A certificate from before there were roles may be a box's."""
        query = f"SELECT certificate FROM issued WHERE {_IN_FORCE} ORDER BY rowid DESC"
        if not (pem := self._one(query, name)) or self.role_of(name) == "fog":
            return False
        has_boxes = self.hubs_number and not (self.hubs.of_relays or self.on_first_list)
        return bool(has_boxes) and name not in HubList(self.hubs).seat_of and names_a_role(pem)

    def may_have_been_revoked(self, name: str) -> bool:
        """Since the backup, and so long ago that the hubs have forgotten it."""
        forgotten = self.forgotten_until
        lasts = [listed_until(each) for each in self._in_force(name)] if forgotten else []
        return bool(lasts) and max(lasts) <= forgotten

    def record(self, device: Identity, public_key: bytes, pem: bytes) -> None:
        row = (device.name, str(device.serial), public_key, pem, device.role)
        self._db.execute("INSERT INTO issued VALUES (?, ?, ?, ?, NULL, ?)", row)

    # Revocations

    def revoke_name(self, name: str, *, ban: bool) -> None:
        if self.service_key and not self.has_key(name):
            self._set(unchecked=" ".join([*self.unchecked, name][-_UNCHECKED:]))
        if ban:
            self._list_pseudonyms(name, of_hubs=False)
            self._add_mark(name_mark(name), True, self._signer.authority.expires_at, self.now)
        elif not self.knows(name) and not self.service_key:
            raise CertificateError(
                f"no device was enrolled as {name!r}. If the ledger has lost it, give its "
                "request or certificate with --key, or shut out the name itself with --ban"
            )
        elif not self.whole or self.service_key:
            self.revoke_unknown_keys(name)
        self._revoke(name, self.now)

    @property
    def unchecked(self) -> list[str]:
        """The last few revoked names that only the service can know."""
        return str(self._get("unchecked") or "").split()

    def revoke_unknown_keys(self, name: str) -> None:
        """The name may have got a key since the backup, or from the enrolment service. So all that
        it has had until now goes. Its dates only rise, which is all that the service goes by."""
        starts = max(self.now - BACKDATE_S, self.revoked_until(name) + 1)
        of_hubs = (
            (not self.has_key(name) and not (self.whole and self.service_key))
            or self.role_of(name) != "phone"
            or name in HubList(self.hubs).seat_of
        )
        self._list_pseudonyms(name, of_hubs=of_hubs)
        self._add_mark(
            dated_mark(name, starts), of_hubs, self._signer.authority.expires_at, self.now
        )

    def _list_pseudonyms(self, name: str, *, of_hubs: bool) -> None:
        """For each signer that may have given this name a key which the ledger lacks."""
        for key in [b""] * (not self.whole) + [self.service_key] * bool(self.service_key):
            word = pseudonym_of(self._signer.name_secret(key), name, self.revoked_until(name) + 1)
            self._add_mark(key_mark(word), of_hubs, self._signer.authority.expires_at, self.now)

    def revoke_key(self, public_key: bytes, claimed_name: str) -> str | None:
        """Returns the name that is left without a key in force, if any."""
        query = "SELECT name, revoked_at FROM issued WHERE public_key = ?"
        row = self._db.execute(query, (public_key,)).fetchone()
        if row is None:  # its role and its dates are unknown, so all are told, for good
            self.list_for_good(public_key, of_hubs=True)
            return None if self.has_key(claimed_name) else claimed_name
        if row[1] is not None:
            return None
        self._revoke(row[0], self.now)
        return str(row[0])

    def list_for_good(self, public_key: bytes, *, of_hubs: bool) -> None:
        mark = key_mark(alias_key(public_key))
        self._add_mark(mark, of_hubs, self._signer.authority.expires_at, self.now)

    def is_banned(self, name: str) -> bool:
        return self._has(name_mark(name))

    def marks(self) -> set[int]:
        """All that was ever revoked."""
        return {int(mark) for (mark,) in self._db.execute("SELECT mark FROM revoked")}

    def bar(self, marks: Iterable[int]) -> None:
        """These are never signed. Only the service need hear of them, so they count as expired."""
        for mark in marks:
            self._add_mark(mark, False, 0.0, self.now)

    def revoke_marked(self, marks: set[int]) -> None:
        query = "SELECT name, serial, public_key FROM issued WHERE revoked_at IS NULL"
        listed = Listed(marks)
        for name, serial, key in self._db.execute(query).fetchall() if marks else ():
            exact = marks.intersection((int(serial), key_mark(alias_key(key)), name_mark(name)))
            if exact or (
                dated_mark(name, 0) in listed and any(map(listed.shuts_out, self._in_force(name)))
            ):
                self._revoke(name, self.now)

    def revoked_until(self, name: str) -> int:
        """No certificate of this name may start at or before this time."""
        query = "SELECT max(mark) FROM revoked WHERE mark BETWEEN ? AND ?"
        return date_in(int(self._one(query, str(dated_mark(name, 0)), str(dated_mark(name))) or 0))

    def sign_anew(self) -> None:
        """Entries keep their order, so that nodes need pass on only the end of each series."""
        series: dict[tuple[bool, float], list[tuple[int, float]]] = defaultdict(list)
        dropped_until = 0.0
        rows = self._db.execute("SELECT * FROM revoked ORDER BY rowid")
        for mark, of_hubs, until, revoked_at in rows:
            if until >= self.now:
                series[of_hubs, until].append((int(mark), revoked_at))
            else:
                dropped_until = max(dropped_until, until)
        lists = [der for key, each in series.items() for der in self._signer.series(*key, each)]
        self._set(lists=msgspec.msgpack.encode(lists), dropped_until=dropped_until, unwritten=1)

    def _in_force(self, name: str) -> list[Identity]:
        rows = self._db.execute(f"SELECT certificate FROM issued WHERE {_IN_FORCE}", (name,))
        return [read_identities(pem)[0] for (pem,) in rows]

    def _revoke(self, name: str, at: float) -> None:
        self._list(self._in_force(name), at)
        self._db.execute(f"UPDATE issued SET revoked_at = ? WHERE {_IN_FORCE}", (at, name))

    def _list(self, certificates: list[Identity], at: float) -> None:
        """The key is listed too, since a restored ledger may sign it again, or once have."""
        for each in certificates:
            self._add_mark(each.serial, each.role != "phone", listed_until(each), at)
        if certificates:
            until = max(map(key_listed_until, certificates))
            if self.service_key or not self.whole:  # it may have later certificates than these
                until = self._signer.authority.expires_at
            of_hubs = any(each.role != "phone" for each in certificates)
            of_hubs = of_hubs or self._may_have_a_higher_role(certificates[0].name)
            self._add_mark(key_mark(certificates[0].alias_key), of_hubs, until, at)

    def _may_have_a_higher_role(self, name: str) -> bool:
        """From a certificate that was signed after the backup."""
        first = self._one(f"SELECT min(rowid) FROM issued WHERE {_IN_FORCE}", name)
        return first is not None and (self.restored or first <= (self._get("rows_at_gap") or 0))

    def _add_mark(self, mark: int, of_hubs: bool, until: float, at: float) -> None:
        row = (str(mark), of_hubs, until, at)
        self._db.execute("INSERT OR IGNORE INTO revoked VALUES (?, ?, ?, ?)", row)

    def _has(self, mark: int) -> bool:
        return bool(self._one("SELECT 1 FROM revoked WHERE mark = ?", str(mark)))

    # The list of hubs

    @cached_property
    def hubs(self) -> Contents:
        return unpack_hubs(self.signed_hubs) if self.hubs_number else Contents()

    @property
    def signed_hubs(self) -> bytes:
        return self._get("hubs") or b""

    def keep_hubs(self, contents: Contents) -> None:
        self.hubs, self.hubs_number = contents, contents.number
        # A clock that has fallen back must not make a list look old once it is put right.
        earlier = self._one("SELECT signed_at FROM lists ORDER BY number DESC")
        signed_at = max(self.now, earlier or self._signer.authority.valid_from)
        self._db.execute("INSERT OR IGNORE INTO lists VALUES (?, ?)", (contents.number, signed_at))
        self._set(hubs=self._signer.hubs(contents), number=contents.number, unwritten=1)

    @property
    def to_retire(self) -> list[str]:
        """The devices that a copy has revoked, which `recover` is to take off the list."""
        return str(self._get("to_retire") or "").split()

    @to_retire.setter
    def to_retire(self, names: list[str]) -> None:
        self._set(to_retire=" ".join(names))

    @property
    def on_first_list(self) -> bool:
        """Whether the boxes of a network from before there were roles are still getting theirs."""
        return bool(self._get("on_first_list"))

    @on_first_list.setter
    def on_first_list(self, still: bool) -> None:
        if still != self.on_first_list:
            self._set(on_first_list=still)

    @property
    def successor(self) -> tuple[str, str] | None:
        """The name of the authority that is replacing this one, and its folder, from this one's.
        The folder is empty if it is not known."""
        name = self._get("successor")
        return (name, os.fsdecode(self._get("successor_folder"))) if name else None

    @successor.setter
    def successor(self, found: tuple[str, str] | None) -> None:
        name, folder = found or ("", "")
        self._set(successor=name, successor_folder=os.fsencode(folder))

    def carry(self, heir: "Ledger") -> None:
        """Its lists go out with this one's, so that one file serves a node that trusts both, and
        no restore of the heir can undo a revocation."""
        lists = msgspec.msgpack.decode(heir._get("lists"), type=list[bytes])
        last = heir._signer.closing(Summary(dropped_until=heir._get("dropped_until")))
        self._set(carried=msgspec.msgpack.encode([*lists, last]), unwritten=1)

    def inherit(self, hubs: Contents, old: "Ledger") -> None:
        self._set(inherited=1, inherited_keys=msgspec.msgpack.encode(old.phone_keys()))
        self.succeed(old)
        if hubs.number:
            self.keep_hubs(hubs)

    def has_signed(self, number: int) -> bool:
        return bool(self._one("SELECT 1 FROM lists WHERE number = ?", number))

    def newest_by(self, unix_s: float) -> int:
        """The number of the last list that was signed by then."""
        return self._one("SELECT max(number) FROM lists WHERE signed_at <= ?", unix_s) or 0

    # Editions

    @property
    def edition(self) -> bytes:
        """The last header that was signed."""
        return self._get("edition") or b""

    @edition.setter
    def edition(self, signed: bytes) -> None:
        self._set(edition=signed)

    @property
    def may_lack_an_edition(self) -> bool:
        """Whether it was recovered from a `revoked.pem` alone, which says nothing of editions."""
        return bool(self._get("may_lack_an_edition"))

    @may_lack_an_edition.setter
    def may_lack_an_edition(self, may: bool) -> None:
        self._set(may_lack_an_edition=may)

    # The enrolment service

    @property
    def service_key(self) -> bytes:
        """Its public key, if there is one."""
        return self._get("service_key") or b""

    @service_key.setter
    def service_key(self, key: bytes) -> None:
        """Any earlier one is revoked, and with it all that it signed."""
        if old := self.service_key:
            self._add_mark(service_mark(old), True, self._signer.authority.expires_at, self.now)
            self.sign_anew()
            self.succeed(self)
        self._set(service_key=key)

    def succeed(self, old: "Ledger") -> None:
        """The generation is the day where it can be, so that even a restored ledger moves on."""
        keys = sorted({*self.earlier_services, *old.earlier_services, old.service_key} - {b""})
        generation = max(max(self.generation, old.generation) + len(ROLES), int(self.now // DAY_S))
        self._set(earlier_services=msgspec.msgpack.encode(keys), generation=generation)

    @property
    def earlier_services(self) -> list[bytes]:
        packed = self._get("earlier_services")
        return msgspec.msgpack.decode(packed, type=list[bytes]) if packed else []

    @property
    def generation(self) -> int:
        return self._get("generation") or 0

    @property
    def forgotten_until(self) -> float:
        return self._get("forgotten_until") or 0.0

    def inherited_keys(self) -> dict[str, bytes]:
        packed = self._get("inherited_keys")
        return msgspec.msgpack.decode(packed, type=dict[str, bytes]) if packed else {}

    def phone_keys(self) -> dict[str, bytes]:
        query = "SELECT name, public_key FROM issued WHERE role = 'phone' AND revoked_at IS NULL"
        return {name: alias_key(key) for name, key in self._db.execute(query)}

    def hub_keys(self) -> dict[str, Identity | None]:
        """The last certificate of each box and relay, or None if that is revoked."""
        query = "SELECT name, certificate, revoked_at FROM issued WHERE role IN ('fog', 'relay')"
        rows = self._db.execute(f"{query} ORDER BY rowid")
        return {name: None if at else read_identities(pem)[0] for name, pem, at in rows}

    def next_delegation(self) -> int:
        self._set(delegation=(number := max((self._get("delegation") or 0) + 1, int(self.now))))
        return number

    # Restores

    def refuse_if_restored(self, action: str) -> None:
        if self.restored:
            raise CertificateError(f"cannot {action}: {_RESTORED}")

    def warnings(self) -> list[str]:
        return [_RESTORED] * self.restored

    def recover(self, bulletins: Sequence[Bulletin]) -> None:
        self.restored, self.may_lack_an_edition = False, bool(bulletins)
        if bulletins:
            ends = [each.summary.dropped_until for b in bulletins for each in b.lists]
            self._set(has_gap=1, forgotten_until=max([self.forgotten_until, *ends]))
            self._note_gap()
        marks = set()
        for listed in (each for bulletin in bulletins for each in bulletin.lists):
            for mark in listed.serials:
                self._add_mark(mark, listed.of_hubs, listed.until, self.now)
                marks.add(mark)
        self.revoke_marked(marks)
        self.sign_anew()

    def _note_gap(self) -> None:
        self._set(rows_at_gap=self._one("SELECT max(rowid) FROM issued"))

    def restamp(self) -> str | None:
        """Returns the name of the file to remove once this has been committed."""
        if self.restored:
            self._set(stamp_file="")
            return None
        old: str = self._get("stamp_file")
        name = new_stamp(self._folder, keep=old)
        self._set(stamp_file=name, stamp=identities(self._folder / name)[0])
        return old

    @property
    def unwritten(self) -> bool:
        return bool(self._get("unwritten"))

    def write_bulletin(self) -> None:
        lists, carried = (
            msgspec.msgpack.decode(packed, type=list[bytes]) if packed else []
            for packed in (self._get("lists"), self.successor and self._get("carried"))
        )
        pem = self._signer.bulletin(lists, carried, self.signed_hubs, self._get("dropped_until"))
        write_over(self._file, pem)
        self._set(unwritten=0, written=stamp_of(self._file))

    def _upgrade(self) -> None:
        self._db.create_function("role_in", 1, lambda pem: read_identities(pem)[0].role)
        for statement in _TO_FORMAT_2:
            self._db.execute(statement)
        revoked: dict[tuple[float, bytes], list[Identity]] = defaultdict(list)
        query = "SELECT revoked_at, public_key, certificate FROM issued WHERE revoked_at NOT NULL"
        for at, key, pem in self._db.execute(f"{query} ORDER BY revoked_at, rowid"):
            revoked[at, key] += read_identities(pem)
        for (at, _), certificates in revoked.items():
            self._list(certificates, at)
        self.sign_anew()

    def _one(self, query: str, *values: object) -> Any:
        row = self._db.execute(query, values).fetchone()
        return row and row[0]

    def _get(self, key: str) -> Any:
        return self._one("SELECT value FROM state WHERE key = ?", key)

    def _set(self, **values: object) -> None:
        self._db.executemany("INSERT OR REPLACE INTO state VALUES (?, ?)", values.items())


def key_listed_until(device: Identity) -> float:
    """Its last deposits may outlast its certificate."""
    return listed_until(device._replace(expires_at=device.expires_at + _LONGEST_LEASE_S))


def listed_until(device: Identity) -> float:
    """A day past its expiry, for slow clocks, and rounded up so that there are few series."""
    days = int(device.expires_at - device.valid_from) // DAY_S
    step_s = DAY_S << max(days.bit_length() - 4, 0)  # 32 days for a certificate of a year
    return -(-(device.expires_at + BACKDATE_S) // step_s) * step_s
