"""The SQLite file beneath the store: its schema, its durability and its failures."""

import errno
import os
import sqlite3
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from itertools import chain
from pathlib import Path
from typing import Any, Final

import msgspec

FILE_NAME: Final = "observations.db"
FORMAT: Final = 1
"""Covers the schema and the cells. Estimates are derived anew at each start."""

_APPLICATION: Final = 0x48495645
_SCHEMA: Final = f"""
    PRAGMA application_id = {_APPLICATION};
    PRAGMA user_version = {FORMAT};
    CREATE TABLE recent (id TEXT UNIQUE, segment INTEGER, slot INTEGER, time TEXT, seconds REAL);
    CREATE TABLE filed (id TEXT UNIQUE, segment INTEGER, slot INTEGER, time TEXT, seconds REAL);
    CREATE VIEW observations AS SELECT * FROM filed UNION ALL SELECT * FROM recent;
    CREATE TABLE cells (position INTEGER PRIMARY KEY, changes BLOB);
    CREATE TABLE spent (fingerprint INTEGER PRIMARY KEY);
    CREATE TABLE settings (key TEXT PRIMARY KEY, value BLOB) WITHOUT ROWID;
"""
_ROWS_A_STATEMENT: Final = 1000  # SQLite gives up the interpreter's lock once for all of them

Row = Sequence[Any]


class StoreError(Exception):
    """The call changed nothing."""


class StoreUnwritable(StoreError):
    """The disk is full or failing. The same call works once that is over."""


class StoreDamaged(StoreError):
    """The file needs its owner's attention, and is left as it is."""


class Database:
    def __init__(self, folder: Path) -> None:
        self.path = folder / FILE_NAME
        with _explained(self.path):
            if not self.path.exists():
                _create(self.path)
            # A killed process may have left a commit unsynced. A retry would be told it is stored.
            if (log := Path(f"{self.path}-wal")).exists():
                _sync(log)
            self.connection = _connect(self.path)

    def select(self, sql: str, *values: object) -> list[Row]:
        with _explained(self.path):
            return self.connection.execute(sql, values).fetchall()

    def where_in(self, sql: str, values: Sequence[object], *others: object) -> Iterator[Row]:
        """Runs a statement that ends in `IN`, for any number of values. `others` come before."""
        for start in range(0, len(values), _ROWS_A_STATEMENT):
            some = values[start : start + _ROWS_A_STATEMENT]
            yield from self.select(f"{sql} ({','.join('?' * len(some))})", *others, *some)

    def put(self, table: str, rows: Sequence[Row]) -> None:
        for start in range(0, len(rows), _ROWS_A_STATEMENT):
            some = rows[start : start + _ROWS_A_STATEMENT]
            marks = ",".join([f"({','.join('?' * len(some[0]))})"] * len(some))
            self.connection.execute(
                f"INSERT OR REPLACE INTO {table} VALUES {marks}", list(chain.from_iterable(some))
            )

    def delete(self, table: str, where: str, rows: Sequence[Row]) -> None:
        self.connection.executemany(f"DELETE FROM {table} WHERE {where}", rows)

    @contextmanager
    def transaction(self) -> Iterator[None]:
        """All or nothing, and past the reach of a power cut once the block has ended."""
        with _explained(self.path), self.connection:
            self.connection.execute("BEGIN IMMEDIATE")
            yield

    @contextmanager
    def reading(self) -> Iterator[None]:
        """Reports a stored value that cannot be decoded as damage."""
        with _explained(self.path):
            yield

    def file_recent(self, beyond: int = 0) -> None:
        """Moves the recent observations to the large table, if there are more than so many.

        Random ids that went straight there would each rewrite a page of its index at every commit.
        """
        if (self.select("SELECT max(rowid) FROM recent")[0][0] or 0) > beyond:
            with self.transaction():
                self.connection.execute("INSERT INTO filed SELECT * FROM recent ORDER BY id")
                self.connection.execute("DELETE FROM recent")

    def scrub(self) -> None:
        """Rewrites the file and empties the log, since both keep copies of deleted rows."""
        with _explained(self.path):
            self.connection.execute("VACUUM")
            if self.connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()[0]:
                raise StoreUnwritable(f"another program is reading {self.path}")
            _sync(Path(f"{self.path}-wal"))

    def close(self) -> None:
        self.connection.close()


def stored_ids(folder: Path) -> set[str]:
    """For an audit from outside, whether or not the node is running."""
    path = folder / FILE_NAME
    if not path.exists():
        return set()
    uri = f"{path.resolve().as_uri()}?mode=ro"
    with _explained(path), closing(sqlite3.connect(uri, uri=True)) as connection:
        return {id for (id,) in connection.execute("SELECT id FROM observations WHERE id NOT NULL")}


def _create(path: Path) -> None:
    """Renames a finished file into place, so that an empty or partial store is a damaged one."""
    if Path(f"{path}-wal").exists():
        raise StoreDamaged(_damage(path, "it is missing, but its log is there"))
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    draft = path.with_suffix(".new")
    draft.unlink(missing_ok=True)
    draft.touch(mode=0o600)
    with closing(sqlite3.connect(draft)) as connection:
        connection.executescript(f"PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; {_SCHEMA}")
    _sync(draft)
    draft.rename(path)
    _sync(path.parent)
    _sync(path.parent.parent)


def _connect(path: Path) -> sqlite3.Connection:
    if not path.stat().st_size:  # SQLite would take it for a new database, and delete the log
        raise StoreDamaged(_damage(path, "it is empty"))
    connection = sqlite3.connect(
        path, isolation_level=None, check_same_thread=False, cached_statements=16
    )
    try:
        if connection.execute("PRAGMA application_id").fetchone()[0] != _APPLICATION:
            raise StoreDamaged(_damage(path, "it is not a Hivewise store"))
        if (found := connection.execute("PRAGMA user_version").fetchone()[0]) != FORMAT:
            raise StoreError(f"{path} has format {found}, and this release reads format {FORMAT}")
        if (verdict := connection.execute("PRAGMA quick_check(1)").fetchone()[0]) != "ok":
            raise StoreDamaged(_damage(path, " ".join(verdict.split())))
        connection.executescript("""
            PRAGMA journal_mode = WAL;
            PRAGMA synchronous = FULL;
            PRAGMA fullfsync = ON;
            PRAGMA secure_delete = ON;
            PRAGMA wal_autocheckpoint = 4000;
            PRAGMA journal_size_limit = 16777216;
        """)
    except BaseException:
        connection.close()
        raise
    return connection


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _damage(path: Path, cause: str) -> str:
    return (
        f"{path} is damaged: {cause}. Restore it from a backup, or move it and its -wal and -shm"
        " files aside to start with no observations"
    )


@contextmanager
def _explained(path: Path) -> Iterator[None]:
    try:
        yield
    except msgspec.DecodeError as error:
        raise StoreDamaged(_damage(path, str(error))) from error
    except OSError as error:
        cause = "the disk is full" if error.errno == errno.ENOSPC else error.strerror
        raise StoreUnwritable(f"cannot write {path}: {cause}") from error
    except sqlite3.DatabaseError as error:
        code = getattr(error, "sqlite_errorcode", 0) & 0xFF
        if code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB):
            raise StoreDamaged(_damage(path, str(error))) from error
        if not isinstance(error, sqlite3.OperationalError):
            raise
        cause = {
            sqlite3.SQLITE_FULL: "the disk is full",
            sqlite3.SQLITE_IOERR: "the disk is full or failing",
        }.get(code, str(error))
        raise StoreUnwritable(f"cannot write {path}: {cause}") from error
