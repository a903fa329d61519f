"""A keeper's writes. One is under way at a time, so a busy keeper's share each sync of the disk."""

from collections.abc import Callable
from functools import partial
from math import inf
from typing import Final

from hivewise.links.agenda import Agenda
from hivewise.routing.greetings import encode
from hivewise.routing.interface import Shelf
from hivewise.routing.params import GRACE_S
from hivewise.routing.saved import WRITES

_SLOW_S: Final = 0.25
_STUCK_S: Final = 1.0


class Writing:
    def __init__(self, shelf: Shelf, agenda: Agenda) -> None:
        self._shelf, self._agenda, self._busy_since = shelf, agenda, inf
        self._changes: dict[bytes, bytes | None] = {}
        self._erasing: dict[bytes, None] = {}
        self._waiting: list[Callable[[], None]] = []
        self._slow_at = -inf
        self.count = 0
        """How many the disk has taken. Unless this is 0, each writes that number down."""

    @property
    def stuck(self) -> bool:
        """As on a disk that is full."""
        return self._agenda.now > self._busy_since + _STUCK_S

    @property
    def is_slow(self) -> bool:
        """Whether a write has lately taken long, or is doing so."""
        return (
            self._agenda.now > self._busy_since + _SLOW_S
            or self._agenda.now < self._slow_at + GRACE_S
        )

    def put(self, key: bytes, data: bytes | None, erases: bool = False) -> None:
        """One that deletes, or `erases` figures, waits behind no write that is stuck. A full disk
        can still overwrite the old row.
        """
        self._changes[key] = data
        if erases or data is None:
            self._erasing[key] = None

    def then(self, action: Callable[[], None]) -> None:
        """Calls it once all that has been put is on the disk."""
        self._waiting.append(action)
        self.flush()

    def flush(self) -> None:
        if self._erasing and self.stuck:
            keys, self._erasing = self._erasing, {}
            self._shelf.write({key: self._changes[key] for key in keys}, lambda: None)
        if self._busy_since < inf or not (self._changes or self._waiting):
            return
        changes, waiting = self._changes, self._waiting
        self._changes, self._waiting, self._busy_since = {}, [], self._agenda.now
        self._erasing = {}
        if changes and self.count:
            changes[WRITES] = encode(self.count + 1)
        if changes:
            self._shelf.write(changes, partial(self._saved, waiting, 1))
        else:
            self._saved(waiting, 0)

    def _saved(self, waiting: list[Callable[[], None]], writes: int) -> None:
        if self._agenda.now > self._busy_since + _SLOW_S:
            self._slow_at = self._agenda.now
        self._busy_since, self.count = inf, self.count and self.count + writes
        for action in waiting:
            action()
        self.flush()
