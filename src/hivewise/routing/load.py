"""How much this node does for others, and when it must say that it is busy."""

from typing import Final

_SLICE_S: Final = 0.1
_SLICES: Final = 11
"""Any one second lies within this many slices, so no second can exceed what they admit."""
_SPARE: Final = 1.05


class Load:
    __slots__ = (
        "_admitted",
        "_asked",
        "_capacity",
        "_demand",
        "_ends_at",
        "_merged",
        "_room",
        "percent",
    )

    def __init__(self, capacity: int, now: float) -> None:
        self._capacity = capacity
        self._admitted = [0] * _SLICES
        self._room = int(capacity * _SPARE)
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
        if self._room <= (0 if merged else min(self._merged, self._capacity / 2)):
            return False
        self._room -= 1
        self._admitted[-1] += 1
        return True

    def demand(self, now: float) -> float:
        """Queries a second, over about the last half second."""
        if now >= self._ends_at:
            self._advance(now)
        return self._demand

    def _advance(self, now: float) -> None:
        slices = int((now - self._ends_at) / _SLICE_S) + 1
        self._ends_at += slices * _SLICE_S
        self._admitted = self._admitted[slices:] + [0] * min(slices, _SLICES)
        self._room = int(self._capacity * _SPARE) - sum(self._admitted)
        self._demand = (0.8 * self._demand + 0.2 * self._asked / _SLICE_S) * 0.8 ** (slices - 1)
        self._merged *= 0.75**slices
        self._asked = 0
        self.percent = min(255, int(100 * self._demand / max(self._capacity, 1)))
