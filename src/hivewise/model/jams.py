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


def jammed(cells: Mapping[Context, Cell]) -> set[Context]:
    """Of cells with stops, those whose slow days are slow on the others of the same hour too."""
    offs = {context: _offs(cell) for context, cell in cells.items()}
    days: defaultdict[tuple[int, int], list[float]] = defaultdict(lambda: [0.0, 0.0, 0.0])
    for context, by_day in offs.items():
        for day, own in by_day.items():
            sums, mean = days[context & SLOT_MASK, day], sum(own) / len(own)
            sums[0], sums[1], sums[2] = sums[0] + 1, sums[1] + mean, sums[2] + mean * mean
    found = set()
    for context, by_day in offs.items():
        together = variance = most = 0.0
        for day, own in by_day.items():
            (roads, total, squares), mean = days[context & SLOT_MASK, day], sum(own) / len(own)
            together += sum(own) * (total - mean)
            variance += sum(own) ** 2 * max(squares - mean * mean, 0.0)
            most += sum([off * off for off in own]) * (roads - 1)
        if most and together > max(_PLAIN * sqrt(variance), _SHARED * most):
            found.add(context)
    return found


def _offs(cell: Cell) -> dict[int, list[float]]:
    """For each trip, by day: 1 if it stopped and otherwise 0, less the share that stopped."""
    trips, moving = counted_in(cell), cell.evidence.count
    slowest = sorted([value for _, value in trips])[moving - 1]
    by_day = defaultdict(list)
    for day, value in trips:
        by_day[day].append((value > slowest) - 1 + moving / len(trips))
    return by_day
