"""Writes files so that they outlast a loss of power."""

import errno
import os
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import IO, Any, BinaryIO, Final

_UNSUPPORTED: Final = errno.ENOTSUP, errno.EOPNOTSUPP, errno.ENOTTY, errno.EINVAL


def write_new(path: Path, data: bytes, *, secret: bool = False) -> None:
    """FileExistsError if the file is there already."""
    with _new(path, secret) as file:
        file.write(data)
    sync_folder(path.parent)


def write_over(path: Path, data: bytes, *, secret: bool = False) -> None:
    with replacing(path, secret=secret) as file:
        file.write(data)


def append(path: Path, data: bytes) -> None:
    """To a secret file, which may be new."""
    with open(path, "ab", opener=partial(os.open, mode=0o600)) as file:
        file.write(data)
        sync_file(file)
    sync_folder(path.parent)


@contextmanager
def replacing(path: Path, *, secret: bool = False) -> Iterator[BinaryIO]:
    """A reader finds the old content or the new. Only one writer may run at a time."""
    draft = path.with_name(f"{path.name}.new")
    draft.unlink(missing_ok=True)
    with _new(draft, secret) as file:
        yield file
    draft.replace(path)
    sync_folder(path.parent)


def make_folder(folder: Path) -> None:
    """For this user alone, if it is new."""
    missing = [each for each in (folder, *folder.parents) if not each.exists()]
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    for each in missing:
        sync_folder(each.parent)


def sync_folder(folder: Path) -> None:
    """A file's name is part of its folder, so syncing the file alone does not keep it."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        _sync(descriptor)
    finally:
        os.close(descriptor)


def sync_file(file: IO[Any]) -> None:
    file.flush()
    _sync(file.fileno())


def _sync(descriptor: int) -> None:
    """On Apple's systems plain `fsync` leaves the data in the drive's cache."""
    import fcntl  # here, since a client imports this module on systems that have none

    if full_sync := getattr(fcntl, "F_FULLFSYNC", 0):
        try:
            fcntl.fcntl(descriptor, full_sync)
            return
        except OSError as error:
            if error.errno not in _UNSUPPORTED:  # as on some network shares
                raise
    os.fsync(descriptor)


@contextmanager
def _new(path: Path, secret: bool) -> Iterator[BinaryIO]:
    mode = 0o600 if secret else 0o644
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
    try:
        with open(descriptor, "wb") as file:
            yield file
            sync_file(file)
    except BaseException:
        path.unlink()
        raise
