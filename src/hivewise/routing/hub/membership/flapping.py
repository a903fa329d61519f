"""Which hubs are young, and which keep coming and going. This only steers: the rule labels."""

from array import array
from math import inf
from typing import Final

from hivewise.routing.params import TRUST_S
from hivewise.routing.ring import seats_in

FLAPPING_S: Final = 300.0
"""A hub that has left twice in this time is likely to leave again."""


class Comings:
    def __init__(self) -> None:
        # By seat. On a long list, dictionaries would take megabytes.
        self._back_at = array("d")
        self._left_at = array("d")
        self._left_before_at = array("d")

    def see(self, were: int, present: int, now: float) -> None:
        never = [-inf] * ((were | present).bit_length() - len(self._back_at))
        for times in self._back_at, self._left_at, self._left_before_at:
            times.extend(never)
        for seat in seats_in(present & ~were):
            self._back_at[seat] = now
        for seat in seats_in(were & ~present):
            self._left_before_at[seat], self._left_at[seat] = self._left_at[seat], now

    def came_back(self, seat: int, after: float, now: float) -> bool:
        return _of(self._back_at, seat) > max(after, now - TRUST_S)

    def is_flapping(self, seat: int, after: float, now: float) -> bool:
        return _of(self._left_before_at, seat) > max(after, now - FLAPPING_S)


def _of(times: "array[float]", seat: int) -> float:
    return times[seat] if 0 <= seat < len(times) else -inf
