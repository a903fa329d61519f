"""A keeper's latest changes, in order, so that a fellow can ask what is new.

A fellow that is further behind than the log reaches compares digests instead.
"""

from collections.abc import Iterator
from typing import Final

from hivewise.routing.hub.storage.held import UNLOGGED, Held, hide

LENGTH: Final = 1 << 16


class Log:
    def __init__(self) -> None:
        self.cursor = self._start = 0
        self._ring: list[Held | None] = []
        hide(self._ring)

    def add(self, held: Held) -> None:
        if len(self._ring) < LENGTH:
            self._ring.append(None)
        self._ring[(self.cursor - self._start) % LENGTH] = held
        self.cursor = held.logged = self.cursor + 1

    def remove(self, held: Held) -> None:
        if held.logged != UNLOGGED and self.reaches(held.logged - 1):
            self._ring[(held.logged - 1 - self._start) % LENGTH] = None

    def start_anew(self) -> None:
        """The tables have gained records that it lacks, so every fellow must compare digests."""
        self.cursor = self._start = self.cursor + 1
        self._ring.clear()

    def reaches(self, cursor: int) -> bool:
        return self.cursor - len(self._ring) <= cursor <= self.cursor

    def since(self, cursor: int) -> Iterator[Held]:
        """It must reach that far, and not change meanwhile."""
        for place in range(cursor - self._start, self.cursor - self._start):
            if (held := self._ring[place % LENGTH]) is not None:
                yield held
