"""Files of 64-bit hashes, which are only added to, and are read when first needed."""

import os
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Final, TypeAlias

from hivewise.node.store.sqlite.database import explained
from hivewise.pki.disk import sync_file, sync_folder

MARK_BYTES: Final = 8
_HEAD_BYTES: Final = 4
TAIL_BITS: Final = 8 * (MARK_BYTES - _HEAD_BYTES)

_Buckets: TypeAlias = dict[bytes, bytearray]
"""By their first two bytes. To sort millions would hold up every thread, and so the replies."""


class Marks:
    """Its calls raise StoreError."""

    def __init__(self, paths: Callable[[], Iterable[Path]]) -> None:
        self._paths = paths
        self._known: _Buckets | None = None

    def append(self, path: Path, content: bytes) -> None:
        if not content:
            return
        known, self._known = self._known, None
        with explained(path):
            with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
                size = file.seek(0, os.SEEK_END)
                file.seek(size - size % MARK_BYTES)  # a crash may have cut the last one short
                file.write(content)
                sync_file(file)
            sync_folder(path.parent)
        if known is not None:
            _add(known, content)
            self._known = known

    def reread(self) -> None:
        """Call it when the files change in any other way."""
        self._known = None

    def __bool__(self) -> bool:
        return bool(self._loaded())

    def count(self, mark: int) -> int:
        sought = mark.to_bytes(MARK_BYTES)
        return self._loaded().get(sought[:2], b"").count(sought)

    def tails(self, head: int) -> Iterator[int]:
        """The second halves of those that have that one's first half."""
        sought = head.to_bytes(MARK_BYTES)[:_HEAD_BYTES]
        bucket, at = self._loaded().get(sought[:2], b""), -1
        while (at := bucket.find(sought, at + 1)) >= 0:
            yield int.from_bytes(bucket[at + _HEAD_BYTES : at + MARK_BYTES])

    def _loaded(self) -> _Buckets:
        if self._known is None:
            known = _Buckets()
            for path in self._paths():
                with explained(path), suppress(FileNotFoundError):
                    _add(known, path.read_bytes())
            self._known = known
        return self._known


def packed(marks: Iterable[int]) -> bytes:
    """Sorted, so that they do not show the order of the trips."""
    return b"".join(mark.to_bytes(MARK_BYTES) for mark in sorted(marks))


def _add(known: _Buckets, content: bytes) -> None:
    for end in range(MARK_BYTES, len(content) + 1, MARK_BYTES):
        mark = content[end - MARK_BYTES : end]
        known.setdefault(mark[:2], bytearray()).extend(mark)
