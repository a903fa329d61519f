"""Tells a jam, which holds up many roads on the same day, from lights, which each stop by chance.

Twenty lights add their mean wait to nearly every journey. A jam adds all of its delay or none. Only
the device can tell which it is, since no answer says on which days a road was slow.

Roads with no stops take the same test among themselves, by how far each trip lay from the usual.
"""

from collections import defaultdict
from collections.abc import Mapping
from math import fsum, sqrt
from typing import Final

from hivewise.model.cells import Cell, counted_in
from hivewise.model.context import SLOT_MASK, Context
from hivewise.model.history import one_a_day

_PLAIN: Final = 3.5  # standard errors
_SHARED: Final = 0.3  # how much likelier another road is to be slow when this one is
_SHARED_PACE: Final = 0.4  # the same with no stops, as a correlation. A route allows for half of it
_TO_JUDGE: Final = 12  # days, of a road with no stops
_MOST_DAYS: Final = 24
_FURTHEST: Final = 3.0  # deviations, at which one trip counts
_STEADY: Final = 0.08  # a deviation of log times that hardly matters, however it adds up


def is_judged(cell: Cell) -> bool:
    evidence = cell.evidence
    varies = evidence.squares > _STEADY**2 * evidence.freedom
    return evidence.waits is not None or (varies and evidence.count >= _TO_JUDGE)


def group_of(context: Context, cell: Cell) -> int:
    """Roads are compared within a slot, and those with stops apart from the others."""
    return (context & SLOT_MASK) * 2 + (cell.evidence.waits is None)


class Days:
    """One group's roads. For each day: their number, and how far off they were in all."""

    def __init__(self) -> None:
        self.sums: dict[int, tuple[int, float, float]] = {}
        self.imported = 0
        """The jams that imports have shown among them."""

    def copy(self) -> "Days":
        copy = Days()
        copy.sums, copy.imported = dict(self.sums), self.imported
        return copy

    def doubles(self) -> bool:
        """Counts an imported jam. To judge all again at each would take the square of the work."""
        self.imported += 1
        return self.imported.bit_count() == 1

    def add(self, cell: Cell, times: int = 1) -> dict[int, list[float]]:
        """-1 takes it out again. Returns what `is_jam` needs."""
        offs = _offs(cell)
        for day, own in offs.items():
            (roads, total, squares), mean = self.sums.get(day, (0, 0.0, 0.0)), sum(own) / len(own)
            self.sums[day] = roads + times, total + times * mean, squares + times * mean * mean
        return offs

    def is_jam(self, offs: dict[int, list[float]], has_stops: bool) -> bool:
        """Whether the slow days of one of the roads are slow on the others too."""
        together = variance = most = 0.0
        for day, own in offs.items():
            (roads, total, squares), mean = self.sums[day], sum(own) / len(own)
            together += sum(own) * (total - mean)
            variance += sum(own) ** 2 * max(squares - mean * mean, 0.0)
            most += sum([off * off for off in own]) * (roads - 1)
        is_shared = together > (_SHARED if has_stops else _SHARED_PACE) * most > 0
        is_plain = together > _PLAIN * sqrt(variance)
        return is_shared and (is_plain or (has_stops and _is_by_day(offs)))


def _is_by_day(offs: dict[int, list[float]]) -> bool:
    """Whether two trips of one day share their luck. A few days then suffice to show a jam."""
    together = pairs = squares = trips = 0.0
    for own in offs.values():
        squares += (square := sum([off * off for off in own]))
        together += (sum(own) ** 2 - square) / 2
        pairs, trips = pairs + len(own) * (len(own) - 1) / 2, trips + len(own)
    return pairs > 0 and together * trips / squares > max(_PLAIN * sqrt(pairs), _SHARED * pairs)


def jammed(cells: Mapping[Context, Cell], slots: dict[int, Days]) -> set[Context]:
    """Adds judged cells to their groups' days, and returns those that are jams among them."""
    groups = defaultdict[int, list[Context]](list)
    for context, cell in cells.items():
        groups[group_of(context, cell)].append(context)
    found = set[Context]()
    for group, contexts in groups.items():
        days = slots.setdefault(group, Days())
        offs = {context: days.add(cells[context]) for context in contexts}
        found.update(c for c in contexts if days.is_jam(offs[c], bool(cells[c].evidence.waits)))
    return found


def _offs(cell: Cell) -> dict[int, list[float]]:
    """For each trip, by day: 1 if it stopped and otherwise 0, less the share that stopped."""
    if cell.evidence.waits is None:
        return _paces(cell)
    trips, moving = counted_in(cell), cell.evidence.count
    slowest = sorted([value for _, value in trips])[moving - 1]
    by_day = defaultdict(list)
    for day, value in trips:
        by_day[day].append((value > slowest) - 1 + moving / len(trips))
    return by_day


def _paces(cell: Cell) -> dict[int, list[float]]:
    """For a trip of each of its last days: by how many deviations it was slower than those.

    Most roads have no stops, so this reads no more than it needs, and does not sift them.
    """
    evidence = cell.evidence
    trips = one_a_day(cell.history, evidence.count, _MOST_DAYS)
    if len(trips) < _TO_JUDGE:
        return {}
    reach = _FURTHEST * sqrt(evidence.squares / evidence.freedom)
    low, high = evidence.mean - reach, evidence.mean + reach
    values = [low if value < low else high if value > high else value for _, value in trips]
    mean = fsum(values) / len(values)
    deviation = max(sqrt(fsum([(value - mean) ** 2 for value in values]) / len(values)), _STEADY)
    return {trips[n][0]: [(value - mean) / deviation] for n, value in enumerate(values)}
