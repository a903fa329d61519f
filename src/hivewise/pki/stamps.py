"""Tells whether a file is the one that was last written here, or a copy from a backup.

The test is the same for a node's files and the authority's ledger. A small file stands witness,
and its name changes with each write. So any restore that undoes a write has to make a new file of
the witness, and a new file lacks its inode or its mark. The mark is the first of these that the
file system offers:

- Its birth time.
- Room that is reserved beyond its end, which no tool copies. Android's f2fs has only this.
- A change time, as on NFS 3. Only this one also moves with a file's owner, mode or attributes.

None shows the rollback of a whole disk image. See journal/restores.md.
"""

import ctypes
import os
import struct
from contextlib import suppress
from hashlib import blake2b
from pathlib import Path
from typing import Final
from uuid import uuid4

from hivewise.pki.disk import sync_file, sync_folder, write_new

_LIBC: Final = ctypes.CDLL(None)
_STATX: Final = getattr(_LIBC, "statx", None)
"""Python's `stat` has no birth time on Linux and Android."""
_AT_FDCWD: Final = -100
_STATX_BTIME: Final = 0x800
_STATX_RESULT: Final = struct.Struct("=I76xqI164x")
"""Which fields are known, and the birth time's seconds and nanoseconds."""
_FALLOCATE: Final = getattr(_LIBC, "fallocate64", None) or getattr(_LIBC, "fallocate", None)
_KEEP_SIZE: Final = 1
_RESERVED_BYTES: Final = 65_536
_RESERVED: Final = 1
"""In place of a time."""
_NOTE: Final = struct.Struct("<QqQq")
"""The note's own inode and mark, and its folder's inode and birth time."""
_STAMP_PREFIX: Final = "stamp-"
_ROUNDING_S: Final = 3


def born_ns(path: Path) -> int:
    """0 if the file system does not record it."""
    if _STATX is None:
        return int(getattr(path.stat(), "st_birthtime", 0) * 1e9)
    result = ctypes.create_string_buffer(_STATX_RESULT.size)
    _STATX(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, result)
    known, seconds, nanoseconds = _STATX_RESULT.unpack(result.raw)
    return int(seconds * 10**9 + nanoseconds) if known & _STATX_BTIME else 0


def _marks(witness: Path, path: Path) -> list[int]:
    """The best first. One that was noted still counts after an upgrade has brought a better."""
    status = witness.stat()
    has_room = status.st_blocks * 512 >= _RESERVED_BYTES > status.st_blksize
    return list(filter(None, (born_ns(witness), _RESERVED * has_room, path.stat().st_ctime_ns)))


def _give_mark(witness: Path) -> None:
    """Where no room can be reserved, it has the next mark."""
    with witness.open("r+b") as file:
        if _FALLOCATE and _marks(witness, witness)[0] not in (born_ns(witness), _RESERVED):
            size = ctypes.c_int64(_RESERVED_BYTES)
            if not _FALLOCATE(file.fileno(), _KEEP_SIZE, ctypes.c_int64(0), size):
                sync_file(file)


# A node's witness is a note beside each file. It is renamed, so that a full disk does no harm.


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
    os.close(os.open(note, os.O_RDWR | os.O_CREAT, 0o600))
    _fill(note, path)
    sync_folder(path.parent)


def remove_notes(path: Path) -> None:
    """Raises OSError."""
    for note in _notes(path):
        note.unlink()
    sync_folder(path.parent)


def noted_label(path: Path) -> str | None:
    """The last that `note_original` was given here. None if any note of the file is a copy."""
    with suppress(OSError, struct.error):
        if len(notes := _notes(path)) == 1 and _is_the_one_written(path, notes[0]):
            with suppress(OSError):  # an earlier release may have noted a worse mark
                _fill(notes[0], path)
            return notes[0].suffix[1:]
    return None


def is_original(path: Path) -> bool:
    """False if the file or its note is missing, or if a crash came between writing the two."""
    try:
        if _notes(path) == [former := path.with_name(f"{path.name}.original")]:
            status = path.stat()  # releases 0.5.0 and 0.6.0 noted the file's own change time
            return former.read_bytes() == struct.pack("<Qq", _inode(path), status.st_ctime_ns)
        return noted_label(path) == _digest(path)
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


def _inode(path: Path) -> int:
    return path.stat().st_ino % 2**64


def _fill(note: Path, path: Path) -> None:
    """It has its folder too, since a backup made of hard links has the very same note."""
    _give_mark(note)
    mark, *worse = _marks(note, path if path.exists() else note)
    content = _NOTE.pack(_inode(note), mark, _inode(note.parent), born_ns(note.parent))
    with note.open("r+b", buffering=0) as file:
        if file.read() != content:
            if file.tell() > os.pwrite(file.fileno(), content, 0):
                file.truncate(len(content))
            if not worse:
                os.utime(note, ns=(mark, mark))
            sync_file(file)


def _is_the_one_written(path: Path, note: Path) -> bool:
    inode, mark, folder, folder_ns = _NOTE.unpack(note.read_bytes())
    # An overlay numbers its folders anew at each mount.
    is_here = folder_ns == born_ns(note.parent) if folder_ns else folder == _inode(note.parent)
    # A change time is out of date if a kill came between a write and its note. A copy that keeps
    # the note's modification time keeps the file's too, and so is not as written.
    is_cut_short = not born_ns(note) and note.stat().st_mtime_ns == mark and is_as_written(path)
    marks = _marks(note, path if path.exists() else note)
    return is_here and inode == _inode(note) and (mark in marks or is_cut_short)


# The ledger's witness is a stamp, whose name and identity it records in the same commit. The one
# before goes only after that, so a crash at any point leaves the one that the ledger names.


def new_stamp(folder: Path, keep: str) -> str:
    """Makes the file, and returns its name. All but `keep` were left by crashes, and go."""
    for file in folder.glob(f"{_STAMP_PREFIX}*"):
        if file.name != keep:
            file.unlink(missing_ok=True)
    write_new(stamp := folder / f"{_STAMP_PREFIX}{uuid4().hex}", b"")
    _give_mark(stamp)
    return stamp.name


def remove_stamp(folder: Path, name: str) -> None:
    (folder / name).unlink(missing_ok=True)
    sync_folder(folder)


def stamp_of(file: Path) -> str:
    """It differs after any change. Empty if the file is missing."""
    with suppress(FileNotFoundError):
        found = file.stat()
        return f"{found.st_ino} {found.st_ctime_ns}"
    return ""


def birth_of(file: Path) -> str:
    """As `stamp_of`, but a write leaves it as it was, if the file has a birth time."""
    return identities(file)[0] if file.exists() and born_ns(file) else stamp_of(file)


def identities(file: Path) -> list[str]:
    """One for each of its marks, the best first. A missing file has the empty one."""
    if not file.exists():
        return [""]
    inode, born = file.stat().st_ino, born_ns(file)
    named = {
        born: f"{inode} born {born} in {born_ns(file.parent)}",
        _RESERVED: f"{inode} reserved in {file.parent.stat().st_ino}",
    }
    return [named[mark] for mark in _marks(file, file)[:-1]] + [stamp_of(file)]


# Files that have no witness, since an early release wrote them or a kill came first.


def is_as_written(path: Path) -> bool:
    """Whether its last change was a write.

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


def was_ever_copied(path: Path) -> bool:
    """Of a file that is written only once: whether it was born after that."""
    try:
        return born_ns(path) / 1e9 > path.stat().st_mtime + 0.1
    except OSError:
        return False


def looks_original(ledger: Path, certificate: Path, created_at: float) -> bool:
    """Of a ledger. A copy that keeps no dates makes the certificate newer than its authority."""
    return (
        is_as_written(ledger)
        and abs(certificate.stat().st_ctime - created_at) < _ROUNDING_S
        and not any(ledger.parent.glob(f"{_STAMP_PREFIX}*"))
    )
