"""A keeper's writes. One is under way at a time, so a busy keeper's share each sync of the disk."""

from collections.abc import Callable
from functools import partial

from hivewise.routing.interface import Shelf


class Writing:
    def __init__(self, shelf: Shelf) -> None:
        self._shelf, self._busy = shelf, False
        self._changes: dict[bytes, bytes | None] = {}
        self._waiting: list[Callable[[], None]] = []

    def put(self, key: bytes, data: bytes | None) -> None:
        self._changes[key] = data

    def then(self, action: Callable[[], None]) -> None:
        """Calls it once all that has been put is on the disk."""
        self._waiting.append(action)
        self.flush()

    def flush(self) -> None:
        if self._busy or not (self._changes or self._waiting):
            return
        changes, waiting = self._changes, self._waiting
        self._changes, self._waiting, self._busy = {}, [], True
        if changes:
            self._shelf.write(changes, partial(self._saved, waiting))
        else:
            self._saved(waiting)

    def _saved(self, waiting: list[Callable[[], None]]) -> None:
        self._busy = False
        for action in waiting:
            action()
        self.flush()
