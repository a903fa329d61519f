"""Where each row lies in its file. A large keeper has a million, so they are packed in pages."""

from bisect import bisect_right
from collections.abc import Iterator
from threading import Lock
from typing import Final, TypeAlias

from msgspec import msgpack

Place: TypeAlias = tuple[int, int, int]
"""A value's offset, size and checksum."""

_PAGE: Final = 32
_read: Final = msgpack.Decoder(dict[bytes, Place]).decode


def _packed(page: dict[bytes, Place]) -> bytes:
    return bytes(memoryview(msgpack.encode(page)))  # the copy has no spare room


class Places:
    """One thread changes it, and any may call `items`."""

    def __init__(self) -> None:
        self._firsts, self._pages = [b""], [b""]
        """No key of a page is less than its first."""
        self._open_at, self._open = 0, dict[bytes, Place]()
        """One page is unpacked, and its bytes are out of date."""
        self._count, self._lock = 0, Lock()

    def __len__(self) -> int:
        return self._count

    def get(self, key: bytes) -> Place | None:
        with self._lock:
            return self._turn_to(key).get(key)

    def put(self, key: bytes, place: Place | None) -> Place | None:
        """None deletes. Returns the place that it had."""
        with self._lock:
            page = self._turn_to(key)
            old = page.pop(key, None)
            if place is not None:
                page[key] = place
            self._count += (place is not None) - (old is not None)
            if len(page) > 2 * _PAGE:
                rows = sorted(page.items())
                self._open = dict(rows[:_PAGE])
                self._insert(self._open_at + 1, rows[_PAGE:])
        return old

    def extend(self, rows: list[tuple[bytes, Place]]) -> None:
        """They are sorted, and come after all that it has."""
        for start in range(0, len(rows), _PAGE):
            self._insert(len(self._pages), rows[start : start + _PAGE])
        self._count += len(rows)

    def items(self) -> Iterator[tuple[bytes, Place]]:
        """Sorted, and as they are at the time of the call."""
        with self._lock:
            pages = list(self._pages)
            pages[self._open_at] = _packed(self._open)
        return (row for page in pages for row in sorted(_read(page).items()))

    def _insert(self, at: int, rows: list[tuple[bytes, Place]]) -> None:
        self._firsts.insert(at, rows[0][0])
        self._pages.insert(at, _packed(dict(rows)))

    def _turn_to(self, key: bytes) -> dict[bytes, Place]:
        if (at := bisect_right(self._firsts, key) - 1) != self._open_at:
            self._pages[self._open_at] = _packed(self._open)
            self._open_at, self._open = at, _read(self._pages[at])
        return self._open
