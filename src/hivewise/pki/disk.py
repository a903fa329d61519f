"""Writes files so that they outlast a loss of power."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO


def write_new(path: Path, data: bytes, *, secret: bool = False) -> None:
    """FileExistsError if the file is there already."""
    with _new(path, secret) as file:
        file.write(data)
    sync_folder(path.parent)


def write_over(path: Path, data: bytes, *, secret: bool = False) -> None:
    with replacing(path, secret=secret) as file:
        file.write(data)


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
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextmanager
def _new(path: Path, secret: bool) -> Iterator[BinaryIO]:
    mode = 0o600 if secret else 0o644
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
    try:
        with open(descriptor, "wb") as file:
            yield file
            file.flush()
            os.fsync(descriptor)
    except BaseException:
        path.unlink()
        raise
