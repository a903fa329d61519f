"""Counts the acknowledged trips outside the store, so that a start notices if some are gone.

A store cannot tell that it is an old copy, or that it has taken the place of one that was removed.
"""

import os
import secrets
import struct
import time
from contextlib import suppress
from pathlib import Path
from typing import Final

from hivewise.node.originals import is_as_written
from hivewise.node.store.database import sealed, unsealed
from hivewise.pki.disk import sync_folder

WARNING_S: Final = 7 * 86_400
"""A phone restarts often, so a warning that ended at the next start might never be read."""
_RECORD: Final = struct.Struct("<qqd")
"""It is followed by how often everything had been erased, which earlier releases left out."""
_LINE: Final = struct.Struct("<qq")
"""Then comes the store's line, and the total at which that began."""


def new_line() -> int:
    """For a store that is new or has lost trips. No copy from before has the trips that follow."""
    return 1 + secrets.randbelow(2**62)


class Tally:
    def __init__(self, folder: Path) -> None:
        self.path = folder / "acknowledged"
        self.is_copy = os.path.exists(self.path) and not is_as_written(self.path)
        """It then went back with the store, and cannot tell whether trips are gone."""
        self._total, self._missing, self._noticed_at = 0, 0, 0.0
        self._emptied: int | None = None
        self._line = self._base = 0
        with suppress(OSError, struct.error):
            content = unsealed(self.path.read_bytes()) or b""
            self._total, self._missing, self._noticed_at = _RECORD.unpack_from(content)
            if emptied := content[_RECORD.size :][:8]:
                self._emptied = int.from_bytes(emptied)
            self._line, self._base = _LINE.unpack_from(content, _RECORD.size + 8)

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
        is_new, self._emptied, self._total = not self._total, emptied, total
        record = _RECORD.pack(total, self._missing, self._noticed_at) + emptied.to_bytes(8)
        record += _LINE.pack(self._line, self._base)
        with suppress(OSError):  # the trips are stored all the same, and the next commit retries
            descriptor = os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                os.write(descriptor, sealed(record))
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
            self.is_copy = False
            if is_new:
                sync_folder(self.path.parent)
        return is_loss
