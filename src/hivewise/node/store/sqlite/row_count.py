"""Counts the acknowledged trips outside the store, so that a start notices if some are gone.

A store cannot tell that it is an old copy, or that it has taken the place of one that was removed.
"""

import os
import secrets
import struct
import time
from contextlib import suppress
from math import inf
from pathlib import Path
from typing import Final

from hivewise.node.store.sqlite.database import sealed, unsealed
from hivewise.pki.disk import sync_folder as sync  # it serves for a file as well
from hivewise.pki.stamps import has_note, is_as_written, note_original, noted_label

WARNING_S: Final = 7 * 86_400
"""A phone restarts often, so a warning that ended at the next start might never be read."""
_RECORD: Final = struct.Struct("<qqd")
"""It is followed by how often everything had been erased, which earlier releases left out."""
_LINE: Final = struct.Struct("<qq")
"""Then comes the store's line, and the total at which that began."""
_WRITES: Final = struct.Struct("<q")
"""Last, how often the file has been written. Its note may be behind that, but never ahead."""
_SETTLES_S: Final = 10.0
"""Of commits that follow each other closely, only one in this time has its count synced."""


def new_line() -> int:
    """For a store that is new or has lost trips. No copy from before has the trips that follow."""
    return 1 + secrets.randbelow(2**62)


class Tally:
    def __init__(self, folder: Path) -> None:
        self.path = folder / "acknowledged"
        self._total, self._missing, self._noticed_at = 0, 0, 0.0
        self._emptied: int | None = None
        self._line = self._base = self._writes = 0
        self._settled_at, self._is_settled = -inf, True
        with suppress(OSError, struct.error):
            content = unsealed(self.path.read_bytes()) or b""
            self._total, self._missing, self._noticed_at = _RECORD.unpack_from(content)
            if emptied := content[_RECORD.size :][:8]:
                self._emptied = int.from_bytes(emptied)
            self._line, self._base = _LINE.unpack_from(content, _RECORD.size + 8)
            (self._writes,) = _WRITES.unpack_from(content, _RECORD.size + 8 + _LINE.size)
        self.is_copy = self._went_back()
        """It then went back with the store, and cannot tell whether trips are gone."""

    def _went_back(self) -> bool:
        if not has_note(self.path):
            return os.path.exists(self.path) and not is_as_written(self.path)
        return not (label := noted_label(self.path) or "").isdecimal() or int(label) > self._writes

    @property
    def warnings(self) -> list[str]:
        if not self._missing or time.time() > self._noticed_at + WARNING_S:
            return []
        return [
            f"{self._missing:,} acknowledged observations were missing from the store at a start:"
            " it was removed, changed by another program or replaced by an older copy. Send or"
            " import them again"
        ]

    def follow(self, emptied: int, total: int, line: int) -> bool:
        """At a start, and after a commit of new trips, so that it is never ahead of the store.

        `total` counts erased trips too, so it falls only by a loss, or when `emptied` rises.
        Returns whether there was a loss. Writing it needs no room.
        """
        if (emptied, total, line) == (self._emptied, self._total, self._line) and not self.is_copy:
            return False
        gone = self._total - self._base if self._line not in (0, line) else 0
        if self._emptied not in (None, emptied):
            gone = self._total = self._missing = self._base = 0
        if is_loss := (gone := max(gone, self._total - total)) > 0:
            self._missing = gone + (self._missing if self.warnings else 0)
            self._noticed_at = time.time()
        if is_loss or line != self._line:
            self._line, self._base = line, total
        self._emptied, self._total, self._writes = emptied, total, self._writes + 1
        self._is_settled = False
        with suppress(OSError):  # the trips are stored all the same, and `settle` tries again
            self._write()
        if is_loss or time.monotonic() > self._settled_at + _SETTLES_S:
            self.settle()
        return is_loss

    def settle(self) -> None:
        """Until then the count outlasts a kill, but a power cut may leave it too low."""
        if not self._is_settled:
            with suppress(OSError):
                self._write()
                sync(self.path)
                note_original(self.path, str(self._writes))
                self.is_copy, self._is_settled, self._settled_at = False, True, time.monotonic()

    def _write(self) -> None:
        record = _RECORD.pack(self._total, self._missing, self._noticed_at)
        record += (self._emptied or 0).to_bytes(8) + _LINE.pack(self._line, self._base)
        with open(os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", buffering=0) as file:
            file.write(sealed(record + _WRITES.pack(self._writes)))
