"""Tells whether a file is the one that this node last wrote, or a copy from a backup.

Each such file has a note beside it, which shows the two ways of restoring a folder:

- The note holds its own inode and birth time, which no tool can give to a new file.
- Its name changes with each write. So a tool that writes over the same files does not find the
  backup's note among them, and has to make a new file of it.

Neither changes with a file's owner, mode, attributes or links. Nor does either show the rollback of
a whole disk image. See journal/restores.md.
"""

import os
import struct
import time
from contextlib import suppress
from hashlib import blake2b
from pathlib import Path
from typing import Final

from hivewise.pki.births import born_ns
from hivewise.pki.disk import sync_file, sync_folder

_ROUNDING_S: Final = 3
_IDENTITY: Final = struct.Struct("<QqQq")
"""The inode and birth time of a note, and of its folder."""


def note_original(path: Path, label: str = "") -> None:
    """Call it after each write or rename of the file, once that is synced. Raises OSError.

    `label` tells this write from others, as a digest of the file does by default.
    Only the first note needs room on the disk.
    """
    note = path.with_name(f"{path.name}.original.{label or _digest(path)}")
    first, *others = sorted(_notes(path), key=note.__ne__) or [note]
    for other in others:
        other.unlink()
    if first != note:
        first.rename(note)
    with open(os.open(note, os.O_RDWR | os.O_CREAT, 0o600), "r+b", buffering=0) as file:
        if file.read() != (identity := _identity(path, note)):
            file.truncate(os.pwrite(file.fileno(), identity, 0))
            if not born_ns(note):
                os.utime(note, ns=(changed_ns := _IDENTITY.unpack(identity)[1], changed_ns))
            sync_file(file)
    sync_folder(path.parent)


def note_replacement(path: Path) -> None:
    """Call it before another file takes this one's name under the same label. Raises OSError.

    With no birth times, the note then holds for any file until it is renewed or itself copied.
    """
    for note in [note for note in _notes(path) if not born_ns(note)]:
        inode, _, *folder = _IDENTITY.unpack(_identity(path, note))
        with note.open("r+b", buffering=0) as file:
            file.write(_IDENTITY.pack(inode, -time.time_ns(), *folder))
            sync_file(file)


def remove_notes(path: Path) -> None:
    """Raises OSError."""
    for note in _notes(path):
        note.unlink()
    sync_folder(path.parent)


def noted_label(path: Path) -> str | None:
    """The last that `note_original` was given here. None if any note of the file is a copy."""
    with suppress(OSError):
        if len(notes := _notes(path)) == 1 and _is_the_one_written(path, notes[0]):
            return notes[0].suffix[1:]
    return None


def is_original(path: Path) -> bool:
    """False if the file or its note is missing, or if a crash came between writing the two."""
    try:
        if _notes(path) == [former := path.with_name(f"{path.name}.original")]:
            status = path.stat()  # releases 0.5.0 and 0.6.0 noted the file's own change time
            return former.read_bytes() == _packed(status.st_ino, status.st_ctime_ns)
        return noted_label(path) == _digest(path)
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
        return any(note.stat().st_size for note in _notes(path))
    except OSError:
        return False


def _notes(path: Path) -> list[Path]:
    return list(path.parent.glob(f"{path.name}.original*"))


def _digest(path: Path) -> str:
    return blake2b(path.read_bytes(), digest_size=8).hexdigest()


def _identity(path: Path, note: Path) -> bytes:
    """A backup made of hard links has the same note, but in another folder."""
    # Inodes are used again, so with no birth time any change to the file has to count as a copy.
    own = _packed(note.stat().st_ino, born_ns(note) or path.stat().st_ctime_ns)
    return own + _packed(note.parent.stat().st_ino, born_ns(note.parent))


def _is_the_one_written(path: Path, note: Path) -> bool:
    if len(noted := note.read_bytes()) != _IDENTITY.size:
        return False
    inode, time_ns, folder, folder_ns = _IDENTITY.unpack(noted)
    found = _IDENTITY.unpack(_identity(path, note))
    # A kill may have come between a write and its note. A copy that keeps the note's modification
    # time keeps the file's too, and that is then earlier than its change time.
    is_cut_short = not born_ns(note) and note.stat().st_mtime_ns == time_ns and is_as_written(path)
    if time_ns < 0 and not born_ns(note):
        is_cut_short = is_as_written(note) and not is_written_after(note, -time_ns // 1000)
    # An overlay numbers its folders anew at each mount.
    same_folder = folder_ns == found[3] and bool(folder_ns or folder == found[2])
    return bool(same_folder and inode == found[0] and (time_ns == found[1] or is_cut_short))


def _packed(inode: int, time_ns: int) -> bytes:
    return struct.pack("<Qq", inode % 2**64, time_ns)
