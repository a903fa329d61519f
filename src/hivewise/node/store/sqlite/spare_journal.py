"""A second copy of SQLite's journal, so that no one file has the only copy of a page.

It is synced before a commit touches the store, and spoilt before the commit is acknowledged. One
that is found whole takes the journal's place, whatever has become of that. Unlike the journal it
has a checksum over every byte, so if it is the one that is damaged, the journal is played instead.
A commit that is too large for memory touches the store before its journal is complete. Its spare is
made before that, and has every page of the store.

Another program may have undone the broken commit, and made one of its own since. So each commit
writes a random mark into the store's header, which tells whether the spare is still the right one.
"""

import os
import secrets
import shutil
import sqlite3
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, Final
from zlib import crc32

from hivewise.node.store.sqlite import journal
from hivewise.node.store.sqlite.schema import FORMAT
from hivewise.pki.disk import sync_file, sync_folder

_MARKS: Final = 10**8
"""The header has one field for an application's own use, `user_version`. Its last eight digits are
the mark, and the store's format comes before them."""
_AUTO_VACUUM_FIELD: Final = slice(52, 56)
"""If another program has set it, a commit changes further pages after the spare is made."""
_ROOM_FOR_ALL: Final = 3
"""In sizes of the store: for the spare, the journal, and what the commit adds."""
_CHECKSUM_OF_WHOLE: Final = crc32(crc32(b"").to_bytes(4, "little"))
"""Of any bytes that end with their own checksum."""


class SpareJournal:
    def __init__(self, store: Path, original: Path) -> None:
        self.path, self._original = Path(f"{store}.undo"), original
        self._mark_of_all: int | None = None

    def keep(self, connection: sqlite3.Connection) -> None:
        """Last thing before a commit. If it raises, as on a full disk, the commit is refused."""
        if not journal.has_content(self._original):
            return
        mark = self._mark_of_all or _new_mark()
        connection.execute(f"PRAGMA user_version = {mark}")
        if not self._mark_of_all:
            self._write(journal.as_synced(self._original), mark)

    def keep_all(self, store: BinaryIO, page_bytes: int) -> bool:
        """While the store is still untouched. False if it would take room that the commit needs."""
        size, mark = os.fstat(store.fileno()).st_size, _new_mark()
        with suppress(OSError):
            if shutil.disk_usage(self.path.parent).free > _ROOM_FOR_ALL * size:
                self._write(journal.of_every_page(store, page_bytes), mark)
                self._mark_of_all = mark
        return self._mark_of_all is not None

    def _write(self, pieces: Iterable[bytes], mark: int) -> None:
        try:
            is_new, checksum = not self.path.exists(), crc32(b"")
            with open(os.open(self.path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as to:
                for piece in pieces:
                    checksum = crc32(piece, checksum)
                    to.write(piece)
                to.write(mark.to_bytes(4) + crc32(mark.to_bytes(4), checksum).to_bytes(4, "little"))
                sync_file(to)
            if is_new:
                sync_folder(self.path.parent)
        except OSError:
            self._empty()
            raise

    def end(self) -> None:
        """After a commit. If it raises, the spare is left whole, and undoes that commit."""
        self._mark_of_all = None
        if journal.has_content(self._original) or not (size := journal.size(self.path)):
            return
        with self.path.open("r+b", buffering=0) as file:
            last = os.pread(file.fileno(), 1, size - 1)
            try:
                os.pwrite(file.fileno(), bytes([last[0] ^ 0xFF]), size - 1)  # spoils its checksum
                self.sync()
            except OSError:
                os.pwrite(file.fileno(), last, size - 1)
                raise
            with suppress(OSError):
                file.truncate(0)

    def abandon(self, header: bytes) -> None:
        """After a failure. SQLite may report one although the commit is in the store."""
        self._mark_of_all = None
        stands = self.undoes(header) and journal.committed(self.path, header) != header
        if not (stands or journal.has_content(self._original)):
            self._empty()

    def restore(self, header: bytes) -> None:
        """Before SQLite opens the store that has this header."""
        if self.undoes(header):
            self.path.rename(self._original)
            sync_folder(self.path.parent)
        else:
            with suppress(OSError):
                self._empty()

    def undoes(self, header: bytes) -> bool:
        """Whether it is whole, and the store is just before its commit, in it, or just after."""
        checksum, last = crc32(b""), b""
        with suppress(OSError), self.path.open("rb") as file:
            while piece := file.read(journal.PIECE_BYTES):
                checksum, last = crc32(piece, checksum), (last + piece[-8:])[-8:]
        if checksum != _CHECKSUM_OF_WHOLE or any(header[_AUTO_VACUUM_FIELD]):
            return False
        before = journal.committed(self.path, header)
        if before is None or journal.first_page(self.path) is None:
            return False
        return header == before or last[:4] in header  # format 4 had its mark in another field

    def blank(self) -> None:
        """After an erase. A power cut could otherwise bring back a spoilt one, with its rows."""
        self._empty()
        self.sync()

    def _empty(self) -> None:
        if journal.has_content(self.path):
            os.truncate(self.path, 0)
            self.sync()

    def sync(self) -> None:
        """A spare that came back after a power cut would undo an acknowledged commit."""
        with suppress(FileNotFoundError), self.path.open("rb") as file:
            sync_file(file)


def format_in(user_version: int) -> int:
    return user_version // _MARKS or user_version


def _new_mark() -> int:
    return FORMAT * _MARKS + secrets.randbelow(_MARKS)
