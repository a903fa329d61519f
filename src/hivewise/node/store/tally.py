"""Counts the acknowledged trips outside the store, so that a start notices if some are gone.

SQLite takes a damaged or missing log for one that ends early, and says nothing. Neither can an old
copy of the store tell that it is old.
"""

import os
import struct
import time
from contextlib import suppress
from pathlib import Path
from typing import Final

from hivewise.node.store.database import explained, sealed, unsealed
from hivewise.pki.disk import sync_folder

WARNING_S: Final = 7 * 86_400
"""A phone restarts often, so a warning that ended at the next start might never be read."""
_RECORD: Final = struct.Struct("<qqd")


class Tally:
    def __init__(self, folder: Path) -> None:
        self.path = folder / "acknowledged"
        self._total, self._missing, self._noticed_at = 0, 0, 0.0
        with suppress(OSError, struct.error):
            content = unsealed(self.path.read_bytes()) or b""
            self._total, self._missing, self._noticed_at = _RECORD.unpack(content)

    @property
    def warnings(self) -> list[str]:
        if not self._missing or time.time() > self._noticed_at + WARNING_S:
            return []
        return [
            f"{self._missing:,} acknowledged observations were missing from the store at a start:"
            " its -wal file was damaged or left behind, or the store was removed or replaced by"
            " an older copy. Send or import them again"
        ]

    def follow(self, total: int) -> None:
        """At a start, and after a commit of new trips, so that it is never ahead of the store.

        `total` counts erased trips too, so it falls only by a loss. Writing it needs no room.
        """
        if total == self._total:
            return
        if total < self._total:
            self._missing = self._total - total + (self._missing if self.warnings else 0)
            self._noticed_at = time.time()
        is_new, self._total = not self._total, total
        with suppress(OSError):  # the trips are stored all the same, and the next commit retries
            descriptor = os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                os.write(descriptor, sealed(_RECORD.pack(total, self._missing, self._noticed_at)))
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
            if is_new:
                sync_folder(self.path.parent)

    def forget(self) -> None:
        """Before everything is erased."""
        with explained(self.path):
            self.path.unlink(missing_ok=True)
        self._total = self._missing = 0
