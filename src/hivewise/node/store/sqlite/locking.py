"""Keeps other programs out of a commit, whatever else this process does with the file.

SQLite's locks belong to the process, and go when any of its descriptors of the file is closed, as
when an app that embeds the node copies its folder. A reader would then take the commit for one that
a crash broke off, and undo it. Linux also has locks that belong to one descriptor.
"""

import fcntl
import os
import struct
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO, Final

PENDING_BYTE: Final = 1 << 30
"""Every reader locks it for a moment on its way in. SQLite's published file format says so."""
_TRIES: Final = 500


@contextmanager
def readers_kept_out(path: Path) -> Iterator[BinaryIO]:
    """Enter it once SQLite has its exclusive lock, and leave it after the commit."""
    with path.open("r+b", buffering=0) as file:
        fcntl.lockf(file, fcntl.LOCK_UN, 1, PENDING_BYTE)  # or SQLite's lock would block this one
        for tries_left in reversed(range(_TRIES)):
            try:
                _set(file.fileno(), fcntl.F_WRLCK)
                break
            except BlockingIOError:
                if not tries_left:
                    raise
                time.sleep(0.001)
        try:
            yield file
        finally:
            _set(file.fileno(), fcntl.F_UNLCK)  # a forked child may share the descriptor


def _set(descriptor: int, kind: int) -> None:
    if sys.platform in ("linux", "android"):
        lock = struct.pack("hhqqi4x", kind, os.SEEK_SET, PENDING_BYTE, 1, 0)
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, lock)
