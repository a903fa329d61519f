"""The SQLite file beneath the store: its schema, its durability and its failures."""

import errno
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from itertools import chain
from pathlib import Path
from typing import Any, Final, TypeVar
from zlib import crc32

import msgspec

from hivewise.node.store.scrub import scrub
from hivewise.pki.disk import sync_folder as sync  # it serves for a file as well

FILE_NAME: Final = "observations.db"
FORMAT: Final = 3
KEY_TABLES: Final = ("keys_new", "keys_middle", "keys_old")
SCHEMA: Final = (
    "CREATE TABLE trips (number INTEGER PRIMARY KEY, sent_as INTEGER, time INTEGER,"
    " weather INTEGER, seconds REAL, checksum INTEGER, id TEXT, repeat INTEGER, sent INTEGER,"
    " generation INTEGER)",
    *(
        f"CREATE TABLE {name} (key INTEGER, number INTEGER, PRIMARY KEY (key, number))"
        " WITHOUT ROWID"
        for name in KEY_TABLES
    ),
    "CREATE TABLE roads (segment INTEGER, generation INTEGER, place BLOB,"
    " PRIMARY KEY (segment, generation)) WITHOUT ROWID",
    "CREATE TABLE last_map (digest TEXT, value BLOB)",
    "CREATE TABLE cell_log (position INTEGER PRIMARY KEY, changes BLOB)",
    "CREATE TABLE state (copy INTEGER PRIMARY KEY, value BLOB)",
)

_APPLICATION: Final = 0x48495645
_ROWS_A_STATEMENT: Final = 1000  # SQLite gives up the interpreter's lock once for all of them
_CHECKED_BYTES: Final = 64 << 20
"""A larger file's structure is not checked at each start, which would then take seconds."""
_READER_WAIT_S: Final = 0.5
_UNWRITABLE: Final = {
    sqlite3.SQLITE_FULL: "the disk is full",
    sqlite3.SQLITE_IOERR: "the disk is full or failing",
    sqlite3.SQLITE_CANTOPEN: "it cannot be opened",
    sqlite3.SQLITE_READONLY: "it is read-only",
    sqlite3.SQLITE_BUSY: "another program has locked it",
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
            f"{path} is damaged: {cause}. Restore it from a backup, or remove it and its -wal and"
            " -shm files to start with no observations. Leave the folder's other files: they hold"
            " the rider's controls"
        )


class Database:
    def __init__(self, folder: Path) -> None:
        self.path = folder / FILE_NAME
        self._log, self._index = Path(f"{self.path}-wal"), Path(f"{self.path}-shm")
        self._draft = self.path.with_suffix(".new")
        self._connection: sqlite3.Connection | None = None
        # A killed process may have left a commit unsynced. A retry would be told it is stored.
        with explained(self.path), suppress(FileNotFoundError):
            sync(self._log)

    @property
    def connection(self) -> sqlite3.Connection:
        if self._connection is None:
            if not self.path.exists():
                self._create()
            try:
                self._connection = _connect(self.path, "NORMAL")
            except sqlite3.OperationalError:
                # Sharing the file with other programs takes a -shm file, and so room on the disk.
                self._connection = _connect(self.path, "EXCLUSIVE")
        return self._connection

    def check(self) -> int:
        """Raises unless the file is a sound store of a known format, which it returns."""
        found: int = self.select("PRAGMA user_version")[0][0]
        if not 1 <= found <= FORMAT:
            raise StoreError(f"{self.path} has format {found}; this release reads 1 to {FORMAT}")
        if found == FORMAT and self.select("SELECT sql FROM sqlite_master ORDER BY rowid") != [
            (statement,) for statement in SCHEMA
        ]:
            raise StoreDamaged(self.path, "its tables are not those of a store")
        small = found < FORMAT or self.path.stat().st_size <= _CHECKED_BYTES
        if small and (verdict := self.select("PRAGMA quick_check(1)")[0][0]) != "ok":
            raise StoreDamaged(self.path, " ".join(verdict.split()))
        return found

    def select(self, sql: str, *values: object) -> list[Row]:
        with explained(self.path):
            return self.connection.execute(sql, values).fetchall()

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

    def delete(self, table: str, where: str = "1", rows: Iterable[Row] = ((),)) -> None:
        self.connection.executemany(f"DELETE FROM {table} WHERE {where}", rows)

    @contextmanager
    def transaction(self) -> Iterator[None]:
        """All or nothing, and past the reach of a power cut once the block has ended."""
        with explained(self.path), self.connection:
            self.connection.execute("BEGIN IMMEDIATE")
            yield

    def empty_log(self) -> None:
        """Moves the commits into the file itself. One bad bit in the log loses all that follow.

        The log is cut to nothing, or a part of it could later be played over newer pages.
        """
        with explained(self.path):
            if not (self._log.exists() and self._log.stat().st_size):
                return
            if self.select("PRAGMA wal_checkpoint(TRUNCATE)")[0][0]:
                raise StoreUnwritable(f"another program is reading {self.path}")
            sync(self._log)

    def scrub(self) -> None:
        """Empties the log and blanks the file's unused bytes: both keep copies of deleted rows."""
        self.empty_log()
        with explained(self.path):
            page_bytes = self.select("PRAGMA page_size")[0][0]
            self.close()  # its cache holds the same bytes, and would write them back
            scrub(self.path, page_bytes)

    def destroy(self) -> None:
        """Needs no room. The next use finds an empty store."""
        self.close()
        with explained(self.path), ExitStack() as files:
            for path in (self._log, self.path):
                with suppress(FileNotFoundError):
                    # Or the bytes would last for as long as another program has the file open.
                    files.callback(files.enter_context(path.open("r+b")).truncate, 0)
                    path.unlink()
            self._index.unlink(missing_ok=True)
            sync(self.path.parent)

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    @contextmanager
    def replacement(self) -> Iterator["Database"]:
        """An empty store, which takes this one's place if the block ends well.

        It is renamed only once it is finished, so an empty or partial store is a damaged one.
        """
        new = Database(self.path.parent)
        try:
            with explained(self.path):
                self.drop_draft()
                self._draft.touch(mode=0o600)
                new._connection = sqlite3.connect(self._draft, isolation_level=None)
                new._connection.executescript(f"""
                    PRAGMA journal_mode = OFF;
                    PRAGMA synchronous = OFF;
                    PRAGMA temp_store = MEMORY;
                    BEGIN;
                    PRAGMA application_id = {_APPLICATION};
                    PRAGMA user_version = {FORMAT};
                    {";".join(SCHEMA)};
                """)
                yield new
                new.select("COMMIT")
                new.close()
                sync(self._draft)
                self.empty_log()  # or the old file's log would be played over the new file
                self.close()
                for path in (self._log, self._index):
                    path.unlink(missing_ok=True)
                self._draft.rename(self.path)
                sync(self.path.parent)
        finally:
            new.close()
            with suppress(OSError):
                self.drop_draft()

    def drop_draft(self) -> None:
        self._draft.unlink(missing_ok=True)

    def _create(self) -> None:
        if self._log.exists():
            raise StoreDamaged(self.path, "it is missing, but its log is there")
        with self.replacement():
            sync(self.path.parent.parent)


def stored_ids(folder: Path) -> set[str]:
    """For an audit from outside, whether or not the node is running."""
    path = folder / FILE_NAME
    if not path.exists():
        return set()
    uri = f"{path.resolve().as_uri()}?mode=ro"
    with explained(path), closing(sqlite3.connect(uri, uri=True)) as connection:
        return {id for (id,) in connection.execute("SELECT id FROM trips WHERE id NOT NULL")}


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


def _connect(path: Path, locking: str) -> sqlite3.Connection:
    if not path.stat().st_size:  # SQLite would take it for a new database, and delete the log
        raise StoreDamaged(path, "it is empty")
    connection = sqlite3.connect(
        path,
        timeout=_READER_WAIT_S,
        isolation_level=None,
        check_same_thread=False,
        cached_statements=16,
    )
    try:
        connection.execute(f"PRAGMA locking_mode = {locking}")
        if connection.execute("PRAGMA application_id").fetchone()[0] != _APPLICATION:
            raise StoreDamaged(path, "it is not a Hivewise store")
        connection.executescript("""
            PRAGMA journal_mode = WAL;
            PRAGMA synchronous = FULL;
            PRAGMA fullfsync = ON;
            PRAGMA secure_delete = ON;
            PRAGMA temp_store = MEMORY;  -- so that no trip is copied out of the data folder
            PRAGMA wal_autocheckpoint = 4000;
            PRAGMA journal_size_limit = 16777216;
        """)
    except BaseException:
        connection.close()
        raise
    return connection
