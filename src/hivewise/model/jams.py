"""Tells a jam, which holds up many roads on the same day, from lights, which each stop by chance.

Twenty lights add their mean wait to nearly every journey. A jam adds all of its delay or none. Only
the device can tell which it is, since no answer says on which days a road was slow.
"""

from collections import defaultdict
from collections.abc import Mapping
from math import sqrt
from typing import Final

from hivewise.model.cells import Cell, counted_in
from hivewise.model.context import SLOT_MASK, Context

_PLAIN: Final = 3.5  # standard errors
_SHARED: Final = 0.3  # how much likelier another road is to be slow when this one is


class Days:
    """One slot's roads with stops. For each day: their number, and how far off they were in all."""

    def __init__(self) -> None:
        self.sums: dict[int, tuple[int, float, float]] = {}

    def copy(self) -> "Days":
        copy = Days()
        copy.sums = dict(self.sums)
        return copy

    def add(self, cell: Cell, times: int = 1) -> dict[int, list[float]]:
        """-1 takes it out again. Returns what `is_jam` needs."""
        offs = _offs(cell)
        for day, own in offs.items():
            (roads, total, squares), mean = self.sums.get(day, (0, 0.0, 0.0)), sum(own) / len(own)
            self.sums[day] = roads + times, total + times * mean, squares + times * mean * mean
        return offs

    def is_jam(self, offs: dict[int, list[float]]) -> bool:
        """Whether the slow days of one of the roads are slow on the others too."""
        together = variance = most = 0.0
        for day, own in offs.items():
            (roads, total, squares), mean = self.sums[day], sum(own) / len(own)
            together += sum(own) * (total - mean)
            variance += sum(own) ** 2 * max(squares - mean * mean, 0.0)
            most += sum([off * off for off in own]) * (roads - 1)
        is_shared = together > _SHARED * most > 0
        return is_shared and (together > _PLAIN * sqrt(variance) or _is_by_day(offs))


def _is_by_day(offs: dict[int, list[float]]) -> bool:
    """Whether two trips of one day share their luck. A few days then suffice to show a jam."""
    together = pairs = squares = trips = 0.0
    for own in offs.values():
        squares += (square := sum([off * off for off in own]))
        together += (sum(own) ** 2 - square) / 2
        pairs, trips = pairs + len(own) * (len(own) - 1) / 2, trips + len(own)
    return pairs > 0 and together * trips / squares > max(_PLAIN * sqrt(pairs), _SHARED * pairs)


def jammed(cells: Mapping[Context, Cell], slots: dict[int, Days]) -> set[Context]:
    """Adds cells with stops to their slots' days, and returns those that are jams among them."""
    offs = {c: slots.setdefault(c & SLOT_MASK, Days()).add(cell) for c, cell in cells.items()}
    return {context for context, own in offs.items() if slots[context & SLOT_MASK].is_jam(own)}


def _offs(cell: Cell) -> dict[int, list[float]]:
    """For each trip, by day: 1 if it stopped and otherwise 0, less the share that stopped."""
    trips, moving = counted_in(cell), cell.evidence.count
    slowest = sorted([value for _, value in trips])[moving - 1]
    by_day = defaultdict(list)
    for day, value in trips:
        by_day[day].append((value > slowest) - 1 + moving / len(trips))
    return by_day
