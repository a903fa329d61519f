"""How much this node does for others, and when it must say that it is busy."""

from math import inf
from typing import Final

from hivewise.links.agenda import Agenda

_SLICES: Final = 21
_SLICE_S: Final = 0.05
"""Together, a second and the slice that is under way."""
_SMOOTHING: Final = 0.15
MAX_WAIT_S: Final = 0.15
"""What has waited longer for the processor is refused, since its reply would be late."""

# The further a question has come, the more is wasted by refusing it. These shares are kept from:
ASK: Final = 0.0
PASSED_ON: Final = 0.02
NEW: Final = 0.05
RELAYED: Final = 0.12
"""A new question that would cost another hub a visit too."""
OPINION: Final = 0.25


class Load:
    __slots__ = (
        "_agenda", "_asked", "_capacity", "_demand", "_ends_at", "_room", "_served", "percent",
    )  # fmt: skip

    def __init__(self, agenda: Agenda, capacity: int) -> None:
        self._agenda, self._capacity = agenda, capacity
        self._served: list[int] = []
        """In each recent slice, the latest last."""
        self._room = capacity
        self._asked = 0
        self._demand = 0.0
        self._ends_at = -inf
        self.percent = 0
        """Recent demand, refusals included, against capacity."""

    def admit(self, reserve: float) -> bool:
        """`reserve` is the share of the capacity to leave for more pressing work."""
        if self._agenda.now >= self._ends_at:
            self.advance()
        self._asked += 1
        if self._room <= int(reserve * self._capacity) or self._agenda.waited_s > MAX_WAIT_S:
            return False
        self._room -= 1
        return True

    def advance(self) -> None:
        now = self._agenda.now
        if now < self._ends_at:
            return
        slices = int(min((now - self._ends_at) / _SLICE_S + 1, 2 * _SLICES))
        served = self._capacity - self._room - sum(self._served)
        self._served = [*self._served, served, *[0] * (slices - 1)][1 - _SLICES :]
        self._room = self._capacity - sum(self._served)
        self._demand += (self._asked / _SLICE_S - self._demand) * _SMOOTHING
        self._demand *= (1 - _SMOOTHING) ** (slices - 1)
        self._ends_at = (
            now + _SLICE_S if slices >= 2 * _SLICES else self._ends_at + slices * _SLICE_S
        )
        self._asked = 0
        self.percent = min(255, int(100 * self._demand / self._capacity))
