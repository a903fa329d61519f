"""Tells whether a file is the one that this node last wrote, or a copy from a backup.

A copy can have the same content and modification time, but no tool can give it the same inode and
change time. So a note beside the file keeps those two. A change of owner or mode also counts as a
copy, and a rollback of a whole disk image does not.
"""

import os
import struct
from pathlib import Path
from typing import Final

_ROUNDING_S: Final = 3


def note_original(path: Path) -> None:
    """Call it after each write or rename of the file, once that is synced. Raises OSError.

    The note is overwritten in place, so only the first needs room on the disk.
    """
    with open(os.open(_note(path), os.O_RDWR | os.O_CREAT, 0o600), "r+b", buffering=0) as note:
        note.write(_identity(path))
        os.fsync(note.fileno())


def is_original(path: Path) -> bool:
    """False if the file or its note is missing, or if a crash came between writing the two."""
    try:
        return _note(path).read_bytes() == _identity(path)
    except OSError:
        return False


def is_as_written(path: Path) -> bool:
    """For a file that has no note: whether its last change was a write.

    A copy that keeps the modification time has a later change time. One that does not passes.
    """
    try:
        status = path.stat()
    except OSError:
        return False
    return status.st_ctime_ns == status.st_mtime_ns


def is_written_after(path: Path, time_us: int) -> bool:
    """By more than a file system rounds its times."""
    try:
        return path.stat().st_mtime > time_us / 1e6 + _ROUNDING_S
    except OSError:
        return False


def has_note(path: Path) -> bool:
    try:
        return _note(path).stat().st_size > 0
    except OSError:
        return False


def _note(path: Path) -> Path:
    return path.with_name(f"{path.name}.original")


def _identity(path: Path) -> bytes:
    status = path.stat()
    return struct.pack("<Qq", status.st_ino % 2**64, status.st_ctime_ns)
