"""The SQLite file beneath the store: its durability and its failures.

A commit is in the file itself by the time it returns, so nothing acknowledged rests on a file
beside it. The journal and its spare have content only during a commit. Formats 1 to 3 used a
write-ahead log, which another program could delete, and which one bad bit cut short.

A backup tool may turn that log on, and it cannot be turned off while the tool is connected. Each
commit is then synced into the log, and moved into the file as soon as the tool allows.
"""

import errno
import os
import sqlite3
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from itertools import chain
from operator import methodcaller
from pathlib import Path
from typing import Any, BinaryIO, Final, TypeVar
from zlib import crc32

import msgspec

from hivewise.node.store.sqlite import journal
from hivewise.node.store.sqlite.locking import readers_kept_out
from hivewise.node.store.sqlite.schema import FORMAT, NAME, SCHEMA
from hivewise.node.store.sqlite.schema import KEY_TABLES as KEY_TABLES
from hivewise.node.store.sqlite.scrub import Progress, scrub, written_free_pages
from hivewise.node.store.sqlite.spare_journal import SpareJournal, format_in
from hivewise.pki.disk import sync_folder as sync  # it serves for a file as well
from hivewise.pki.stamps import is_as_written

FILE_NAME: Final = "observations.db"
READINGS: Final = 3
"""SQLite reports a failed read as damage, so damage is believed only if it is found this often."""
PAGE_BYTES: Final = 1024
"""The journal of a small commit then fits in one block of the disk. See journal/commits.md."""

_APPLICATION: Final = 0x48495645
_HEADER_BYTES: Final = 100
_MODE_FIELD: Final = slice(18, 20)
_FORMAT_FIELD: Final = slice(60, 64)
_APPLICATION_FIELD: Final = slice(68, 72)
_NO_FILE: Final = 0, b""
_ROWS_A_STATEMENT: Final = 1000  # SQLite gives up the interpreter's lock once for all of them
_CHECKED_AT_ONCE_BYTES: Final = 8 << 20
"""A larger file's structure is checked before the first commit. What a start reads has checksums
of its own, and a rider is waiting."""
_CHECKED_BYTES: Final = 64 << 20
"""A larger file's structure is not checked at each start, which would then take seconds."""
_HELD_BYTES: Final = 64 << 20
"""A commit that has changed more no longer keeps it all in memory."""
_ALL_PAGES: Final = 2**31 - 1
_READER_WAIT_S: Final = 0.5
"""A commit waits this long for other programs to finish reading, and is then refused."""
_UNWRITABLE: Final = {
    sqlite3.SQLITE_FULL: "the disk is full",
    sqlite3.SQLITE_IOERR: "the disk is full or failing",
    sqlite3.SQLITE_CANTOPEN: "it cannot be opened",
    sqlite3.SQLITE_READONLY: "it is read-only",
    sqlite3.SQLITE_BUSY: "another program is reading it, or has locked it",
}
_UNSUPPORTED: Final = (sqlite3.SQLITE_ERROR, sqlite3.SQLITE_NOMEM)
"""What a sound file gives under a SQLite that lacks a feature or has a lower limit."""

Row = Sequence[Any]
_Item = TypeVar("_Item")


class StoreError(Exception):
    """The call stored nothing."""


class StoreUnwritable(StoreError):
    """The disk is full or failing. The same call works once that is over."""


class StoreDamaged(StoreError):
    """The file needs its owner's attention, and is left as it is."""

    def __init__(self, path: Path, cause: str) -> None:
        super().__init__(
            f"{path} is damaged: {cause}. Restore it from a backup, or remove {path.name}* to"
            " start with no observations. Leave the folder's other files: they hold the rider's"
            " controls"
        )


class Database:
    def __init__(self, folder: Path) -> None:
        self.path = Path(os.path.realpath(folder / FILE_NAME))
        """Past any symbolic link, since SQLite keeps its journal beside the file itself."""
        self.log, self._index = Path(f"{self.path}-wal"), Path(f"{self.path}-shm")
        self._journal = Path(f"{self.path}-journal")
        self._spare = SpareJournal(self.path, self._journal)
        self._beside = self._spare.path, self._journal, self.log, self._index
        self._draft = self.path.with_suffix(".new")
        self._connection: sqlite3.Connection | None = None
        self._stand_in: sqlite3.Connection | None = None
        self._as_left: tuple[int, bytes] | None = None
        self._believes_damage = True
        self._uses_log = False
        self._untouched: tuple[BinaryIO, int] | None = None
        """The file and its page size, while a commit has all of its changes in memory."""
        self._scrubbing: Progress | None = None
        self._is_unchecked, self._damage = False, list[str]()

    def accept(self) -> None:
        """Takes the file as it is, once it has been read. A change by others then stops commits."""
        with explained(self.path):
            # A kill may have left a commit's end unsynced, and a retry would be told it is stored.
            with suppress(FileNotFoundError):
                sync(self._journal)
            self._spare.sync()
            self._as_left, self._believes_damage = self._identity(), False

    def has_changed(self) -> bool:
        """Whether the file was written, replaced or removed, other than by a commit that returned.

        Not during a transaction.
        """
        with explained(self.path):
            return self._as_left not in (None, self._identity())

    def _identity(self) -> tuple[int, bytes]:
        """The header counts commits."""
        try:
            header = self._header()
            return self.path.stat().st_ino, journal.committed(self._journal, header) or header
        except FileNotFoundError:
            return _NO_FILE

    @property
    def connection(self) -> sqlite3.Connection:
        """To the file or, while the disk refuses to make that readable, to its like in memory."""
        if connection := self._connection or self._stand_in:
            return connection
        try:
            return self.open()
        except StoreUnwritable:
            if not self.path.exists():
                self._stand_in = _empty_store(":memory:")
            elif journal.has_content(undo := self._best_journal()):
                # Where overwriting takes room, a full disk refuses to undo a commit that it broke.
                image = journal.rolled_back(self.path, undo)
                self._stand_in = sqlite3.connect(":memory:", check_same_thread=False)
                self._stand_in.deserialize(image)
            else:
                raise
            return self._stand_in

    def _best_journal(self) -> Path:
        return self._spare.path if self._spare.undoes(self._header()) else self._journal

    def open(self) -> sqlite3.Connection:
        """The connection to the file itself, which is made if it is missing."""
        if self._connection is None:
            with explained(self.path):
                if not self.path.exists():
                    with self.replacement():
                        sync(self.path.parent.parent)
                    if self._as_left == _NO_FILE:
                        self._as_left = self._identity()
                if not (header := self._header()):  # SQLite would take it for a new database
                    raise StoreDamaged(self.path, "it is empty")
                self._drop_what_is_not_its_own(header)
                is_current = format_in(int.from_bytes(header[_FORMAT_FIELD])) == FORMAT
                connection, self._uses_log = _connect(self.path, is_current)
            self.close()
            self._connection = connection
        return self._connection

    def _header(self) -> bytes:
        """Only between statements: closing any descriptor of a file drops the process's locks."""
        with self.path.open("rb") as file:
            return file.read(_HEADER_BYTES)

    def _drop_what_is_not_its_own(self, header: bytes) -> None:
        """A copy that is put back lies beside the last store's files, which SQLite would play."""
        if int.from_bytes(header[_APPLICATION_FIELD]) != _APPLICATION:
            raise StoreDamaged(self.path, "it is not a Hivewise store")
        self._spare.restore(header)
        uses_log = header[_MODE_FIELD] == b"\2\2"
        if not uses_log:
            _remove(self.log, self._index)
        if uses_log or journal.committed(self._journal, header) is None:
            _remove(self._journal)

    @property
    def warnings(self) -> list[str]:
        if not self._uses_log:
            return self._damage
        return [
            *self._damage,
            f"another program keeps {self.path} in WAL mode, so the latest observations may be in"
            f" {self.log.name} alone. Copy or remove the two files only together",
        ]

    def has_format_1(self) -> bool:
        with explained(self.path):
            return self.path.exists() and int.from_bytes(self._header()[_FORMAT_FIELD]) == 1

    def is_copy(self) -> bool:
        """Call it first. Only a copy that kept its file times shows."""
        return not any(map(is_as_written, (self.path, self.log)))

    def check(self) -> int:
        """Raises unless the file is a sound store of a known format, which it returns."""
        found = format_in(self.select("PRAGMA user_version")[0][0])
        if not 1 <= found <= FORMAT:
            raise StoreError(f"{self.path} has format {found}; this release reads 1 to {FORMAT}")
        # Other tools may add to them: ANALYZE its statistics, or a reader an index or a view.
        if found == FORMAT and set(SCHEMA) - {
            sql for (sql,) in self.select("SELECT sql FROM sqlite_master")
        }:
            raise StoreDamaged(self.path, "its tables are not those of a store")
        self._is_unchecked = self.size() <= _CHECKED_BYTES
        if found < FORMAT or (self._is_unchecked and self.size() <= _CHECKED_AT_ONCE_BYTES):
            self._check_structure()
        return found

    def _check_structure(self) -> None:
        try:
            if (verdict := self.select("PRAGMA quick_check(1)")[0][0]) != "ok":
                raise StoreDamaged(self.path, " ".join(verdict.split()))
        except StoreDamaged as error:
            self._damage = [str(error)]
            self.close()  # if it was only a failed read, the next commit finds the file sound
            raise
        self._is_unchecked, self._damage = False, []

    def read_through(self) -> None:
        """Closes the store, and raises if the disk itself cannot give its files' bytes."""
        self.close()
        for path in filter(Path.exists, (self.path, self.log, self._journal)):
            with explained(path), path.open("rb") as file:
                while file.read(1 << 20):
                    pass

    def size(self) -> int:
        return int(self.select("PRAGMA page_count")[0][0] * self.select("PRAGMA page_size")[0][0])

    def select(self, sql: str, *values: object) -> list[Row]:
        with self._doubting_damage(), explained(self.path):
            return self.connection.execute(sql, values).fetchall()

    @contextmanager
    def _doubting_damage(self) -> Iterator[None]:
        """Once the file is accepted, the outermost use checks again before calling it damaged."""
        before, self._believes_damage = self._believes_damage, True
        try:
            yield
        except StoreDamaged as error:
            if before or not isinstance(error.__cause__, sqlite3.DatabaseError):
                raise
            if before := not any(self._reads_as_sound() for _ in range(READINGS - 1)):
                raise
            raise StoreUnwritable(f"cannot read {self.path}: the disk is failing") from error
        finally:
            self._believes_damage = before

    def _reads_as_sound(self) -> bool:
        self.read_through()
        with suppress(StoreDamaged):
            return self.select("PRAGMA integrity_check(1)") == [("ok",)]
        return False

    def stream(self, sql: str) -> Iterator[list[Row]]:
        """The rows of a statement, some at a time."""
        with explained(self.path):
            cursor = self.connection.execute(sql)
            while rows := cursor.fetchmany(10 * _ROWS_A_STATEMENT):
                yield rows

    def where_in(self, sql: str, values: Sequence[object]) -> Iterator[Row]:
        """Runs a statement that ends in `IN`, for any number of values."""
        for some in self._statement_sized(values, 1):
            yield from self.select(f"{sql} ({','.join('?' * len(some))})", *some)

    def put(self, table: str, rows: Sequence[Row]) -> None:
        for some in self._statement_sized(rows, len(rows[0]) if rows else 1):
            self._limit_memory()
            marks = ",".join([f"({','.join('?' * len(some[0]))})"] * len(some))
            self.connection.execute(
                f"INSERT OR REPLACE INTO {table} VALUES {marks}", list(chain.from_iterable(some))
            )

    def _statement_sized(self, rows: Sequence[_Item], width: int) -> Iterator[Sequence[_Item]]:
        """A statement may have only 999 values before SQLite 3.32, and a build may say fewer."""
        with explained(self.path):
            most_values = self.connection.getlimit(sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER)
        size = min(_ROWS_A_STATEMENT, most_values // width)
        return (rows[start : start + size] for start in range(0, len(rows), size))

    def delete(self, table: str, where: str = "1", rows: Sequence[Row] = ((),)) -> None:
        if rows:
            # A long erase writes to the file before its commit. This puts the first page in the
            # journal by then, which is what tells whose journal it is.
            self.connection.execute(f"PRAGMA user_version = {FORMAT}")
        for start in range(0, len(rows), _ROWS_A_STATEMENT):
            self._limit_memory()
            some = rows[start : start + _ROWS_A_STATEMENT]
            self.connection.executemany(f"DELETE FROM {table} WHERE {where}", some)

    def may_change_all(self) -> None:
        """Call it in a transaction, before one statement that may change much of the file."""
        self._limit_memory(self.size())

    def _limit_memory(self, more_bytes: int = 0) -> None:
        """SQLite gives no notice before it writes pages early, so it may not until this says so."""
        if self._untouched is None:
            return
        file, page_bytes = self._untouched
        if journal.size(self._journal) + more_bytes > _HELD_BYTES:
            self._untouched = None
            if self._spare.keep_all(file, page_bytes):
                _hold(self.connection, _HELD_BYTES // page_bytes)

    @contextmanager
    def transaction(
        self, *, on_any_file: bool = False, wait_s: float = _READER_WAIT_S
    ) -> Iterator[None]:
        """All or nothing, and in the file, past the reach of a power cut, once the block ends.

        It is `on_any_file` if it writes nothing from memory, so that the file may have changed.
        """
        if self._is_unchecked:
            self._check_structure()
        if self._uses_log:
            self.close()  # to leave that mode, if the other program has gone
        scrubbing = self._take_scrubbing()
        try:
            if not on_any_file and self.has_changed():
                raise StoreUnwritable(f"another program has changed {self.path}; try again")
            with (
                self._doubting_damage(),
                explained(self.path),
                ExitStack() as lock,
                self.open() as connection,
            ):
                self._wait_for_others(wait_s)
                _hold(connection, _ALL_PAGES)
                connection.execute("BEGIN EXCLUSIVE")
                if self._uses_log:
                    yield
                else:
                    file = lock.enter_context(readers_kept_out(self.path))
                    lock.push(partial(self._end_spare, file))
                    self._untouched = file, connection.execute("PRAGMA page_size").fetchone()[0]
                    yield
                    self._spare.keep(connection)
                    if scrubbing is not None:
                        scrubbing.changed |= journal.page_numbers(self._spare.path)
        except StoreError:
            if self._connection is not None:
                self.close()  # the next use starts from what is on the disk
            if journal.has_content(self._spare.path):
                with suppress(StoreError):
                    self.open()  # which undoes a commit that failed only at its very end
            raise
        finally:
            self._untouched = None
            self._wait_for_others(_READER_WAIT_S)
        with suppress(StoreError):  # the commit is safe in the log
            self._empty_log(wait_s=0)
        if not on_any_file:
            with suppress(OSError):  # the commit stands, and would only be taken for another's
                self._as_left = self._identity()
                if scrubbing is not None and not self._uses_log:
                    scrubbing.identity = self._as_left

    def _take_scrubbing(self) -> Progress | None:
        """How far that has come, unless another program has changed the file since.

        It is void until the caller has added its commit's pages, and the file's new identity.
        """
        if (progress := self._scrubbing) is None:
            return None
        identity, progress.identity = progress.identity, None
        with explained(self.path):
            return progress if identity == self._identity() else None

    def _end_spare(self, file: BinaryIO, failure: object, *_: object) -> None:
        if failure is None:
            self._spare.end()
        else:
            self._spare.abandon(os.pread(file.fileno(), _HEADER_BYTES, 0))

    def _wait_for_others(self, wait_s: float) -> None:
        if self._connection is not None:
            self._connection.execute(f"PRAGMA busy_timeout = {wait_s * 1000:.0f}")

    def _empty_log(self, wait_s: float) -> None:
        if self._uses_log:
            self._wait_for_others(wait_s)
            is_held_up = self.select("PRAGMA wal_checkpoint(TRUNCATE)")[0][0]
            self._wait_for_others(_READER_WAIT_S)
            if is_held_up:
                raise StoreUnwritable(f"another program is reading {self.log}")

    def scrub(self) -> bool:
        """Blanks some unused bytes, which keep copies of deleted rows. True once all are blank."""
        progress, self._scrubbing = self._scrubbing, None
        with explained(self.path), ExitStack() as lock:
            connection = self.open()
            lock.callback(self.close)  # its cache holds the same bytes, and would write them back
            self._empty_log(_READER_WAIT_S)
            connection.execute("BEGIN EXCLUSIVE")  # or another program could reuse a free page
            if journal.has_content(self.log):
                raise StoreUnwritable(f"another program is writing {self.log}")
            lock.enter_context(readers_kept_out(self.path))
            file = lock.enter_context(self.path.open("r+b", buffering=1 << 20))
            page_bytes = connection.execute("PRAGMA page_size").fetchone()[0]
            identity = os.fstat(file.fileno()).st_ino, os.pread(file.fileno(), _HEADER_BYTES, 0)
            # Whatever made it void could do so after every slice, so it is then done at once.
            is_void = progress is not None and progress.identity != identity
            if progress is None or is_void:
                progress = Progress(identity=identity)
            free_pages = set() if progress.done else written_free_pages(file, page_bytes)
            if free_pages and connection.execute("PRAGMA quick_check(1)").fetchall() != [("ok",)]:
                raise StoreDamaged(self.path, "its pages do not add up")
            is_done = scrub(file, page_bytes, free_pages, progress, is_void or self._uses_log)
            self._spare.blank()
        self._scrubbing = None if is_done else progress
        return is_done

    def destroy(self) -> None:
        """Needs no room. The next use finds an empty store.

        That is made in the same inode. A program that has the store open would otherwise keep the
        old bytes, and take the new store's journal for a leftover of its own.
        """
        self.close()
        with explained(self.path):
            with suppress(FileNotFoundError):
                self.path.rename(self._draft)
            self._as_left, self._damage = _NO_FILE, []
            sync(self.path.parent)
            with suppress(FileNotFoundError):
                os.truncate(self._draft, 0)
                sync(self._draft)
            _remove(*self._beside)

    def close(self) -> None:
        for connection in filter(None, (self._connection, self._stand_in)):
            connection.close()
        self._connection = self._stand_in = None

    @contextmanager
    def replacement(self) -> Iterator["Database"]:
        """An empty store, which takes this one's place if the block ends well.

        It is renamed only once it is finished, so an empty or partial store is a damaged one.
        """
        new = Database(self.path.parent)
        try:
            with explained(self.path):
                os.close(os.open(self._draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600))
                new._connection = _empty_store(f"{self._draft.resolve().as_uri()}?nolock=1")
                yield new
                new.select("COMMIT")
                new.close()
                sync(self._draft)
                if self._connection:  # so that a crash before the renaming leaves it whole
                    self.select("PRAGMA wal_checkpoint(TRUNCATE)")
                self.close()
                _remove(*self._beside)
                self._draft.rename(self.path)
                sync(self.path.parent)
        finally:
            new.close()
            with suppress(OSError):
                self.drop_draft()

    def drop_draft(self) -> None:
        self._draft.unlink(missing_ok=True)


def stored_ids(folder: Path) -> set[str]:
    """For an audit from outside, whether or not the node is running."""
    path = folder / FILE_NAME
    if not path.exists():
        return set()
    uri = f"{path.resolve().as_uri()}?mode=rw"  # it may have to undo a commit that a kill broke
    with explained(path), closing(sqlite3.connect(uri, uri=True)) as connection:
        return {id for (id,) in connection.execute(f"SELECT {NAME} FROM trips WHERE id NOT NULL")}


def sealed(content: bytes) -> bytes:
    return crc32(content).to_bytes(4) + content


def unsealed(value: object) -> bytes | None:
    """None if the value is not as `sealed` made it."""
    whole = isinstance(value, bytes) and len(value) > 4 and sealed(value[4:]) == value
    return value[4:] if whole and isinstance(value, bytes) else None


@contextmanager
def explained(path: Path) -> Iterator[None]:
    """Turns each way in which the disk or the file can fail into a `StoreError`."""
    try:
        yield
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise StoreDamaged(path, str(error)) from error
    except OSError as error:
        cause = "the disk is full" if error.errno == errno.ENOSPC else error.strerror
        raise StoreUnwritable(f"cannot write {path}: {cause}") from error
    except sqlite3.ProgrammingError:
        raise
    except sqlite3.DatabaseError as error:
        code = getattr(error, "sqlite_errorcode", 0) & 0xFF
        if cause := _UNWRITABLE.get(code):
            raise StoreUnwritable(f"cannot write {path}: {cause}") from error
        if code in _UNSUPPORTED or isinstance(error, sqlite3.DataError):
            raise StoreError(
                f"SQLite {sqlite3.sqlite_version} cannot use {path}: {error}. Keep the file, which"
                " may be sound, and try a newer SQLite"
            ) from error
        raise StoreDamaged(path, str(error)) from error


def _remove(*paths: Path) -> None:
    for path in filter(Path.exists, paths):
        path.unlink()
        sync(path.parent)


def _empty_store(uri: str) -> sqlite3.Connection:
    """Its transaction is left open."""
    connection = sqlite3.connect(uri, uri=True, isolation_level=None, check_same_thread=False)
    connection.executescript(f"""
        PRAGMA page_size = {PAGE_BYTES};
        PRAGMA journal_mode = OFF;
        PRAGMA synchronous = OFF;
        PRAGMA temp_store = MEMORY;
        BEGIN;
        PRAGMA application_id = {_APPLICATION};
        PRAGMA user_version = {FORMAT};
        {";".join(SCHEMA)};
    """)
    return connection


def _hold(connection: sqlite3.Connection, pages: int) -> None:
    """SQLite also reads the number's last byte as a switch, by which 16,384 means no limit."""
    connection.execute(f"PRAGMA cache_spill = {pages | 1}")


def _connect(path: Path, is_current: bool) -> tuple[sqlite3.Connection, bool]:
    """Also says whether another program keeps it in WAL mode.

    A store of another format is left in its own journal mode, and shared with no program.
    """
    connection = sqlite3.connect(
        path,
        timeout=_READER_WAIT_S,
        isolation_level=None,
        check_same_thread=False,
        cached_statements=16,
    )
    connection.text_factory = methodcaller("decode", "utf-8", "replace")  # a bit may be bad
    with ExitStack() as on_failure:
        on_failure.callback(connection.close)
        connection.executescript(f"""
            PRAGMA locking_mode = {"NORMAL" if is_current else "EXCLUSIVE"};
            PRAGMA synchronous = FULL;
            PRAGMA fullfsync = ON;
            PRAGMA secure_delete = ON;
            PRAGMA temp_store = MEMORY;  -- so that no trip is copied out of the data folder
            SELECT count(*) FROM sqlite_master;
        """)
        uses_log = is_current and not _takes_journal(connection)
        on_failure.pop_all()
    return connection, uses_log


def _takes_journal(connection: sqlite3.Connection) -> bool:
    try:
        connection.execute("PRAGMA journal_mode = TRUNCATE").fetchall()
    except sqlite3.OperationalError as error:
        is_busy = error.sqlite_errorcode & 0xFF == sqlite3.SQLITE_BUSY
        if is_busy and connection.execute("PRAGMA journal_mode").fetchall() == [("wal",)]:
            return False
        raise
    return True
