"""Which hubs are young, and which keep coming and going. This only steers: the rule labels."""

from math import inf
from typing import Final

from hivewise.routing.params import TRUST_S
from hivewise.routing.ring import seats_in

FLAPPING_S: Final = 300.0
"""A hub that has left twice in this time is likely to leave again."""


class Comings:
    def __init__(self) -> None:
        self._back_at: dict[int, float] = {}
        self._left_at: dict[int, tuple[float, float]] = {}
        """The last two times, the earlier first."""

    def see(self, were: int, present: int, now: float) -> None:
        for seat in seats_in(present & ~were):
            self._back_at[seat] = now
        for seat in seats_in(were & ~present):
            self._left_at[seat] = self._left_at.get(seat, (-inf, -inf))[1], now

    def came_back(self, seat: int, after: float, now: float) -> bool:
        return self._back_at.get(seat, -inf) > max(after, now - TRUST_S)

    def is_flapping(self, seat: int, after: float, now: float) -> bool:
        return self._left_at.get(seat, (-inf, -inf))[0] > max(after, now - FLAPPING_S)
