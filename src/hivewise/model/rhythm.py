"""A fog box's pace by the hour, over all its roads: what the rule of thumb has wrong in its city.

Hours are compared within each road, since a box may know other roads by night. An hour is told only
once three trips lie behind it, and so many roads that no one time can move it a step of its grid.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Final, TypeAlias

from hivewise.model.citymap import Segment
from hivewise.model.context import SLOTS_A_MODE, WEATHERS
from hivewise.model.posterior import STEP

HOURS: Final = SLOTS_A_MODE // len(WEATHERS)
"""Those of a weekday, and then those of a weekend. `Estimate.hours` has a byte for each."""
UNKNOWN: Final = 0
LEVEL: Final = 128
"""The rule of thumb is right. Each 1 more is 0.01 in log time."""
_GRID: Final = 4
_FURTHEST: Final = 700  # thousandths of log time, between one hour of a road and its others
_LEAST_WEIGHT: Final = 4 * _FURTHEST // (10 * _GRID)
_MOST_WEIGHT: Final = 4  # of one hour of one road
_SHORT_S: Final = 5.0  # of free flow, for each unit of weight

Sample: TypeAlias = tuple[tuple[int, int, int, tuple[tuple[int, int], ...]], ...]
"""A road's hours, each with a weight, a pace over the road's others, and names for its trips."""


def hour_of(slot: int) -> int:
    return slot % SLOTS_A_MODE // len(WEATHERS)


def sample_of(
    road: Segment, answers: Iterable[tuple[int, int]], trips: Iterable[tuple[int, int, float]]
) -> Sample:
    """An answer is a slot and a pace in thousandths. A trip is a day, a slot and a pace."""
    paces, names = defaultdict[int, list[int]](list), defaultdict[int, list[tuple[int, int]]](list)
    for slot, pace in answers:
        paces[hour_of(slot)] += [pace] * STEP
        names[hour_of(slot)] = [(0, n) for n in range(STEP)]
    for day, slot, log_pace in trips:
        paces[hour_of(slot)].append(round(1000 * log_pace))
        its = names[hour_of(slot)]  # one vehicle has the same name on each road that it takes
        its += [(day, sum(other == day for other, _ in its))] if len(its) < STEP else []
    if len(paces) < 2:
        return ()
    total, count, found = sum(map(sum, paces.values())), sum(map(len, paces.values())), []
    for hour, some in paces.items():
        weight = min(1 + int(len(some) * road.free_flow_s / _SHORT_S), _MOST_WEIGHT)
        others = (total - sum(some)) // (count - len(some))
        pace = min(max(sum(some) // len(some) - others, -_FURTHEST), _FURTHEST)
        found.append((hour, weight, pace, tuple(names[hour])))
    return tuple(found)


class Rhythm:
    """Of one mode. Whole numbers add up alike in any order."""

    def __init__(self) -> None:
        self._weights, self._sums = [0] * HOURS, [0] * HOURS
        self._names = [Counter[tuple[int, int]]() for _ in range(HOURS)]

    def add(self, sample: Sample, sign: int) -> None:
        for hour, weight, pace, names in sample:
            self._weights[hour] += sign * weight
            self._sums[hour] += sign * weight * pace
            for name in names:
                self._names[hour][name] += sign
                if not self._names[hour][name]:
                    del self._names[hour][name]

    def hours(self) -> bytes | None:
        """An hour lies less far from the mean of all hours than from that of the others."""
        total = sum(self._weights)
        told = bytes(
            LEVEL + _GRID * round(paced / weight * (1 - weight / total) / 10 / _GRID)
            if weight >= _LEAST_WEIGHT and len(names) >= STEP
            else UNKNOWN
            for weight, paced, names in zip(self._weights, self._sums, self._names, strict=True)
        )
        return told if any(told) else None
