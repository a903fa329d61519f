"""Finds the roads that were split or joined, or whose junctions were moved a little.

A run of lost roads became a run of new ones if both lead between the same two junctions, are nearly
as long, and lie along each other. Laid side by side, they show each road's share of each other.
"""

from collections import Counter
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from itertools import accumulate, islice, pairwise
from typing import Final, TypeAlias

from hivewise.model.carrying import RESURVEY_M, apart_m, as_long, reach_of
from hivewise.model.citymap import CityMap, Segment, Successor

_MOST_RUNS: Final = 200
"""From one junction. Only in a district that was wholly rebuilt are there more."""

_Run: TypeAlias = tuple[Segment, ...]


def find_successors(
    lost: Sequence[Segment],
    city: CityMap,
    junction_of: Mapping[int, int],
    taken: Container[int],
    slack_m: float,
) -> dict[int, tuple[Successor, ...]]:
    """`lost` are in the map's coordinates. `taken` are the roads that others have kept."""
    leaving: dict[int, list[Segment]] = {}
    for road in lost:
        leaving.setdefault(road.from_node, []).append(road)
    lasting = set(junction_of.values())

    def new_from(junction: int) -> list[Segment]:
        meeting = city.meeting().get(junction) or ()
        return [s for s in meeting if s.from_node == junction and s.segment not in taken]

    matches = []
    for start in leaving.keys() & junction_of.keys():
        new_runs = list(_runs(junction_of[start], new_from, lasting))
        for old in _runs(start, lambda junction: leaving.get(junction, ()), junction_of):
            for new in new_runs:
                is_beside = new[-1].to_node == junction_of[old[-1].to_node]
                if is_beside and (shares := _shares(old, new, city, slack_m)):
                    matches.append((old, new, shares))
    olds = Counter(road for old, _, _ in matches for road in old)
    news = Counter(road for _, new, _ in matches for road in new)
    found = {}
    for old, new, shares in matches:
        is_doubted = len(old) == len(new) and all(map(as_long, *map(_lengths, (old, new))))
        if not is_doubted and {*map(olds.get, old), *map(news.get, new)} == {1}:
            found.update(shares)
    return found


def _runs(
    start: int, leaving: Callable[[int], Iterable[Segment]], ends: Container[int]
) -> Iterator[_Run]:
    """Each stops at the first of the `ends` that it meets, and never turns back."""
    runs: list[_Run] = [(road,) for road in dict.fromkeys(leaving(start))]
    for run in islice(runs, _MOST_RUNS):  # it grows meanwhile
        if run[-1].to_node in ends:
            yield run
        else:
            passed = {run[-1].from_node, *(road.to_node for road in run)}
            runs += [(*run, s) for s in leaving(run[-1].to_node) if s.to_node not in passed]


def _shares(
    old: _Run, new: _Run, city: CityMap, slack_m: float
) -> dict[int, tuple[Successor, ...]]:
    """Empty unless the two are nearly as long, and lie along each other."""
    old_m, new_m = sum(_lengths(old)), sum(_lengths(new))
    is_near = as_long(old_m, new_m) or abs(old_m - new_m) <= min(RESURVEY_M, old_m / 3)
    if not (old_m and new_m and is_near):
        return {}
    shares: dict[int, tuple[Successor, ...]] = {}
    for road, (start, end) in zip(old, _stretches(old, old_m), strict=True):
        for heir, (first, last) in zip(new, _stretches(new, new_m), strict=True):
            if (both := min(end, last) - max(start, first)) > 1e-6:
                along_m = abs(start + end - first - last) / 2 * old_m
                if apart_m(city, road, heir) > along_m + reach_of(road) + slack_m:
                    return {}
                both_m = both * min(old_m, new_m)
                parts = round(both_m / road.length_m, 6), round(both_m / heir.length_m, 6)
                begins = max(start, first)
                starts = (
                    round((begins - start) / (end - start), 6),
                    round((begins - first) / (last - first), 6),
                )
                shares[road.segment] = (
                    *shares.get(road.segment, ()),
                    Successor(heir.segment, *parts, starts),
                )
    return shares


def _lengths(run: _Run) -> list[float]:
    return [road.length_m for road in run]


def _stretches(run: _Run, length_m: float) -> Iterator[tuple[float, float]]:
    return pairwise(accumulate((road.length_m / length_m for road in run), initial=0.0))
