"""Keyed hashes of erased rows, by which an old copy of the store is erased again.

They are numbered, so a store that has obeyed so many needs only the rest.
"""

import os
from collections.abc import Callable, Iterable
from contextlib import suppress
from hashlib import blake2b
from pathlib import Path
from typing import Final

from hivewise.node.store.sqlite.database import explained
from hivewise.pki.disk import sync_file

_BYTES: Final = 8
"""Each kept row is tried against each erased one, and a chance match deletes it. With five million
of each, that happens in one restore of 250,000."""
_FORMER_BYTES: Final = 5
"""Up to release 0.9.0."""


class Fingerprints:
    def __init__(self, folder: Path, secret: bytes) -> None:
        self._paths = {_BYTES: folder / "erased-trips", _FORMER_BYTES: folder / "erased"}
        self._secret = secret

    def keep(self, first: int, contents: Iterable[bytes]) -> None:
        """Raises StoreError."""
        path = self._paths[_BYTES]
        with explained(path), open(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
            file.seek(first * _BYTES)
            file.write(b"".join(sorted(self._of(content, _BYTES) for content in contents)))
            sync_file(file)

    def test_for(self, numbers: range) -> Callable[[bytes], bool] | None:
        """Tells whether a row's content has one of those. None if some are missing."""
        found, missing = dict[int, set[bytes]](), list(numbers)
        for size, path in self._paths.items():
            kept = b""
            with suppress(OSError):
                kept = path.read_bytes()
            sought, missing = missing, []
            for number in sought:
                if len(one := kept[number * size : (number + 1) * size]) == size and any(one):
                    found.setdefault(size, set()).add(one)
                else:  # a hole, as where a new file began
                    missing.append(number)
        if missing:
            return None
        return lambda content: any(self._of(content, size) in found[size] for size in found)

    def has_former(self) -> bool:
        """Whether release 0.9.0 or an earlier one left some. Raises StoreError."""
        with explained(path := self._paths[_FORMER_BYTES]):
            return path.exists()

    def drop(self, first: int = 0) -> None:
        """From that one on. Raises StoreError."""
        for size, path in self._paths.items():
            with explained(path), suppress(FileNotFoundError):
                if not first:
                    path.unlink()
                elif path.stat().st_size > first * size:
                    os.truncate(path, first * size)

    def _of(self, content: bytes, size: int) -> bytes:
        return blake2b(content, key=self._secret, digest_size=size, person=b"erased").digest()
