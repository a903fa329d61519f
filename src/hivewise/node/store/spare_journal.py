"""A second copy of SQLite's journal, so that no one file has the only copy of a page.

It is synced before a commit touches the store, and emptied before the commit is acknowledged. One
that is found whole takes the journal's place, whatever has become of that. Unlike the journal it
has a checksum over every byte, so if it is the one that is damaged, the journal is played instead.

Another program may have undone the broken commit, and made one of its own since. So each commit
writes a random mark into the store's header, which tells whether the spare is still the right one.
"""

import fcntl
import os
import secrets
import sqlite3
from contextlib import suppress
from pathlib import Path
from typing import Final
from zlib import crc32

from hivewise.node.store import journal
from hivewise.pki.disk import sync_folder

_MARK_FIELD: Final = slice(40, 44)
"""The schema's version. To other programs a new one means only that they read the schema again."""
_AUTO_VACUUM_FIELD: Final = slice(52, 56)
"""If another program has set it, a commit changes further pages after the spare is made."""
_CHECKSUM_OF_WHOLE: Final = crc32(crc32(b"").to_bytes(4, "little"))
"""Of any bytes that end with their own checksum."""


class SpareJournal:
    def __init__(self, store: Path, original: Path) -> None:
        self.path, self._original = Path(f"{store}.undo"), original

    def keep(self, connection: sqlite3.Connection) -> None:
        """Last thing before a commit. With no room for it, the commit has the journal alone."""
        if not journal.has_content(self._original):
            return
        mark = 1 + secrets.randbelow(2**31 - 1)
        connection.execute(f"PRAGMA schema_version = {mark}")
        try:
            is_new, checksum = not self.path.exists(), crc32(b"")
            with open(os.open(self.path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as to:
                for piece in journal.as_synced(self._original):
                    checksum = crc32(piece, checksum)
                    to.write(piece)
                to.write(mark.to_bytes(4) + crc32(mark.to_bytes(4), checksum).to_bytes(4, "little"))
                to.flush()
                os.fsync(to.fileno())
            if is_new:
                sync_folder(self.path.parent)
        except OSError:
            self._empty()

    def end(self) -> None:
        """After a commit, or a failure that SQLite has undone. If it raises, either is undone."""
        if not journal.has_content(self._original):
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
        return header == before or header[_MARK_FIELD] == last[:4]

    def _empty(self) -> None:
        if journal.has_content(self.path):
            os.truncate(self.path, 0)
            self.sync()

    def sync(self) -> None:
        """A spare that came back after a power cut would undo an acknowledged commit."""
        with suppress(FileNotFoundError), self.path.open("rb") as file:
            os.fsync(file.fileno())
            if past_the_drives_cache := getattr(fcntl, "F_FULLFSYNC", 0):  # Apple's systems
                with suppress(OSError):
                    fcntl.fcntl(file, past_the_drives_cache)
