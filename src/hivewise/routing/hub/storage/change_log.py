"""A keeper's records in the order in which it took them, so that a fellow can ask what is new."""

from bisect import bisect_left
from collections.abc import Iterator
from typing import Final

from hivewise.routing.hub.storage.held import Held

_PAGE: Final = 256


class Log:
    def __init__(self) -> None:
        self.cursor = 0
        self._pages: dict[int, dict[int, Held]] = {}
        self._numbers: list[int] = []

    def add(self, held: Held) -> None:
        self.cursor = held.logged = self.cursor + 1
        if (number := self.cursor // _PAGE) not in self._pages:
            self._pages[number] = {}
            self._numbers.append(number)
        self._pages[number][self.cursor] = held

    def remove(self, held: Held) -> None:
        number = held.logged // _PAGE
        del self._pages[number][held.logged]
        if not self._pages[number]:
            del self._pages[number], self._numbers[bisect_left(self._numbers, number)]

    def since(self, cursor: int) -> Iterator[Held]:
        """The log must not change meanwhile."""
        for index in range(bisect_left(self._numbers, cursor // _PAGE), len(self._numbers)):
            for place, held in self._pages[self._numbers[index]].items():
                if place > cursor:
                    yield held
