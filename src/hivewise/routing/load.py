"""How much this node does for others, and when it must say that it is busy."""

from collections import deque
from typing import Final

_SLICE_S: Final = 0.1
_WINDOW_S: Final = 1.04
"""A second, and a little for work that is done later in a turn than it was admitted."""


class Load:
    __slots__ = ("_admitted", "_asked", "_capacity", "_demand", "_ends_at", "_merged", "percent")

    def __init__(self, capacity: int, now: float) -> None:
        self._capacity = capacity
        self._admitted: deque[float] = deque()
        """When each query that was served lately stops counting."""
        self._ends_at = now + _SLICE_S
        self._asked = 0
        self._demand = 0.0
        self._merged = 0.0
        """How many merged questions came lately. That much room is kept for more."""
        self.percent = 0
        """Recent demand, refusals included, against capacity. At most 255."""

    def admit(self, now: float, merged: bool = False) -> bool:
        if now >= self._ends_at:
            self._advance(now)
        self._asked += 1
        self._merged += merged
        admitted = self._admitted
        while admitted and admitted[0] < now:
            admitted.popleft()
        room = self._capacity - len(admitted)
        if room <= (0 if merged else min(self._merged, self._capacity / 2)):
            return False
        admitted.append(now + _WINDOW_S)
        return True

    def demand(self, now: float) -> float:
        """Queries a second, over about the last half second."""
        if now >= self._ends_at:
            self._advance(now)
        return self._demand

    def _advance(self, now: float) -> None:
        slices = int((now - self._ends_at) / _SLICE_S) + 1
        self._ends_at += slices * _SLICE_S
        self._demand = (0.8 * self._demand + 0.2 * self._asked / _SLICE_S) * 0.8 ** (slices - 1)
        self._merged *= 0.75**slices
        self._asked = 0
        self.percent = min(255, int(100 * self._demand / max(self._capacity, 1)))
