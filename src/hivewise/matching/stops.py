"""Where a ride stopped for 5 minutes, and where its receiver only seemed to.

Both come from the fixes alone, so a ride has the same stops on any map.
"""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator
from itertools import islice, pairwise
from math import dist, inf, sqrt
from statistics import median
from typing import Final, TypeAlias

from hivewise.matching.course import Point, Steps, spaced
from hivewise.matching.paths import SPACING_M
from hivewise.model.context import Mode
from hivewise.model.holdback import STOP_S

_PLACE_M: Final = 2 * SPACING_M
"""Two fixes that are so close may be of one place."""
_LONG_SPELL_S: Final = 60.0
_SHORT_SPELL_S: Final = 15.0
"""A spell's place is its middle fix. Long ones outvote poor fixes, and short ones show a walk."""
_NEARBY_M: Final = 150.0
"""A rider who has parked may go so far and come back. Further, they must go at a walking pace."""
_ERRAND_M: Final = 3000.0
_SCATTER_M: Final = 500.0
_WALKING_M_S: Final = 2.0
_ERRAND_PACE: Final = 0.7
"""An errand's is at most this share of the ride's, both before it and after."""
_DRIVING_M_S: Final = 4.0
"""One step as fast as this is no walk, however long the rider had stood before."""
_SETTING_OFF_M_S: Final = 20.0
_SLOWEST_M_S: Final = 1.0
_DETOUR: Final = 1.2
"""The way across a gap in the fixes, over the straight line."""
_PACE_STEPS: Final = 20
_MOST_WILD: Final = 3
"""Fixes in a row."""
_APART_S: Final = 14.0
"""Fixes that are closer in time share their errors."""
_FEWEST_TURNS: Final = 5
_CREEP_M_S: Final = 0.25
_CREEP_ERRORS: Final = 1.5
_REPEAT_M: Final = 1.0
_JITTER_M: Final = 10.0
"""Repeats that are seconds apart may differ by so much."""
_LEAP: Final = 1.5
"""Nobody sets off so much faster than they went in any of `_LEAP_STEPS` before and after."""
_LEAP_STEPS: Final = 5
_AT_ONCE: Final = 256

Stop: TypeAlias = tuple[int, int]
"""The numbers of its first and last fix."""


def find_stops(
    points: list[Point], times: list[float], kept: list[int], mode: Mode
) -> Steps[list[Stop]]:
    """In order, and apart from each other. `kept` are the numbers of the spaced fixes."""
    found = yield from _scattered(points, times)
    found += yield from _in_one_place(points, times, kept, mode)
    if (steady := (yield from _without_strays(points, times))) != points:
        more = yield from _in_one_place(steady, times, (yield from spaced(steady)), mode)
        found += [(a, b) for a, b in more if all(b < came or left < a for came, left in found)]
    stops = list[Stop]()
    for came, left in sorted(found):
        if stops and came <= stops[-1][1]:
            stops[-1] = stops[-1][0], max(left, stops[-1][1])
        else:
            stops.append((came, left))
    return stops


def _in_one_place(
    points: list[Point], times: list[float], kept: list[int], mode: Mode
) -> Steps[list[Stop]]:
    found = yield from _in_gaps(points, times, kept)
    found += yield from _Spells(points, times, _NEARBY_M).stops(_LONG_SPELL_S)
    reach_m = _NEARBY_M if mode == "walk" else _ERRAND_M
    return found + (yield from _Spells(points, times, reach_m).stops(_SHORT_SPELL_S))


def _scattered(points: list[Point], times: list[float]) -> Steps[list[Stop]]:
    """Fixes that are far out show no one place.

    But unlike a drive's they double back, and unlike a jam's they get nowhere.
    """
    fixes, runs = [0], list[list[int]]()
    while (fix := bisect_left(times, times[fixes[-1]] + _APART_S)) < len(times):
        fixes.append(fix)
        if len(fixes) > 2:
            a, b, c = [complex(*points[n]) for n in fixes[-3:]]
            if min(abs(b - a), abs(c - b)) > SPACING_M and ((c - b) / (b - a)).real < 0:
                is_next = runs and len(fixes) - 2 - runs[-1][-1] <= 2 * _MOST_WILD
                if not (
                    is_next and dist(points[fixes[runs[-1][0]]], points[fixes[-2]]) <= _SCATTER_M
                ):
                    runs.append([])
                runs[-1].append(len(fixes) - 2)
        if not len(fixes) % _AT_ONCE:
            yield
    return [
        (some[0], some[-1])
        for run in runs
        for some in [fixes[run[0] : run[-1] + 1]]
        if times[fixes[run[-1] + 1]] - times[some[0]] >= STOP_S
        and len(run) >= max(_FEWEST_TURNS, len(some) / 3)
        and not _gets_on([points[n] for n in some], [times[n] for n in some])
    ]


def _gets_on(points: list[Point], times: list[float]) -> bool:
    """Whether the line that fits them best moves by more than their errors explain."""
    count, places = len(points), [complex(*point) for point in points]
    middle, mean_s = sum(places) / count, sum(times) / count
    offs = [(time - mean_s, place - middle) for time, place in zip(times, places, strict=True)]
    squares = sum([s * s for s, _ in offs])
    pace = sum([s * off for s, off in offs]) / squares
    variance = sum([abs(off - s * pace) ** 2 for s, off in offs]) / (2 * count - 4)
    return abs(pace) > _CREEP_M_S + _CREEP_ERRORS * sqrt(variance / squares)


def _without_strays(points: list[Point], times: list[float]) -> Steps[list[Point]]:
    """Indoors, a receiver may jump to other places and back. Those fixes are put back too.

    They are either a few, long after the one before, or begin with a leap that is no setting off.
    """
    points, first = list(points), 1
    while first < len(points):
        left, since_s = points[first - 1], times[first] - times[first - 1]
        last, near_m = first + _MOST_WILD * (since_s >= _SHORT_SPELL_S), SPACING_M
        if dist(left, points[first]) > _PLACE_M + _SETTING_OFF_M_S * since_s:
            last = max(last, bisect_left(times, times[first] + 2 * STOP_S, first))
            near_m = _PLACE_M
        later = range(first + 1, min(last + 1, len(points)), (last - first) // _AT_ONCE + 1)
        back = next((fix for fix in later if dist(left, points[fix]) <= near_m), first)
        if times[back] - times[first] >= _SHORT_SPELL_S:  # a spell outvotes briefer ones
            places = yield from spaced(points[first : back : later.step])
            if len(places) <= 2 * _MOST_WILD:  # more are a drive, and `left` was astray
                points[first:back] = [left] * (back - first)
        first = back + 1
        if len(later) > _MOST_WILD or not first % _AT_ONCE:
            yield
    return points


def _in_gaps(points: list[Point], times: list[float], kept: list[int]) -> Steps[list[Stop]]:
    """A recorder may pause. The rider has then taken 5 minutes more than their pace explains."""
    stops = []
    for place, (one, later) in enumerate(pairwise(kept), 1):
        if (gap_s := times[later] - times[one]) >= STOP_S:
            pace_m_s = pace_around(points, times, kept, place)
            # A receiver's last fixes in a garage, and its first after a rest, may be far off.
            edges = _either_side(kept, place, _MOST_WILD + 1)
            gap_m = min(dist(points[a], points[b]) for a in edges[0] for b in edges[1])
            stops += [(one, later)] * (gap_s - _DETOUR * gap_m / pace_m_s >= STOP_S)
        if gap_s >= STOP_S or not place % _AT_ONCE:
            yield
    return stops


def pace_around(points: list[Point], times: list[float], kept: list[int], place: int) -> float:
    """In m/s, on both sides of the gap that ends at this place among the `kept` fixes."""
    steps = [step for side in _either_side(kept, place, _PACE_STEPS) for step in pairwise(side)]
    return max(median(list(_speeds(points, times, steps)) or [0]), _SLOWEST_M_S)


def _either_side(kept: list[int], place: int, most: int) -> tuple[list[int], list[int]]:
    return kept[max(place - most, 0) : place], kept[place : place + most]


class _Spells:
    """Finds where the rider was in one place 5 minutes apart, and at most walked about between."""

    def __init__(self, points: list[Point], times: list[float], reach_m: float) -> None:
        self._points, self._times, self._reach_m = points, times, reach_m
        self._starts, self._places = [0], list[Point]()

    def stops(self, spell_s: float) -> Steps[list[Stop]]:
        times, starts = self._times, self._starts
        while (first := starts[-1]) < len(times):
            starts.append(bisect_left(times, times[first] + spell_s, first))
            self._places.append(middle_of(self._points[first : starts[-1]]))
            yield
        stops, spell = [], 0
        while spell < len(self._places):
            last = yield from self._last_in_the_place_of(spell)
            came, left = self._edges(spell, last) if last > spell else (0, 0)
            if is_stop := times[left] - times[came] >= STOP_S:
                stops.append(self._narrowed(spell, last, range(came, left + 1)))
            spell = last + 1 if is_stop else spell + 1
            yield
        return stops

    def _last_in_the_place_of(self, first: int) -> Steps[int]:
        places, last, way_m, reach_m = self._places, first, 0.0, self._reach_m
        stayed, has_left = first, False
        for spell in range(first + 1, len(places)):
            away_m = dist(places[first], places[spell])
            way_m += (step_m := dist(places[spell - 1], places[spell]))
            step_s = self._times[self._starts[spell]] - self._times[self._starts[spell - 1]]
            reach_m = reach_m if step_m <= _DRIVING_M_S * step_s else _PLACE_M
            since_s = self._times[self._starts[spell]] - self._times[self._starts[first]]
            if away_m > (reach_m if way_m <= _WALKING_M_S * since_s else min(reach_m, _NEARBY_M)):
                break
            if away_m <= _PLACE_M:
                last, stayed = spell, stayed if has_left else spell
            has_left = has_left or away_m > _PLACE_M
            if not spell % _AT_ONCE:
                yield
        return last if last > stayed and self._is_errand(first, last) else stayed

    def _is_errand(self, first: int, last: int) -> bool:
        """Slow traffic also comes back, round a hairpin, but at the pace at which it goes on."""
        own = self._paces(range(first, last + 1), inf)
        before = self._paces(range(first, -1, -1)[:_AT_ONCE], _NEARBY_M)
        after = self._paces(range(last, len(self._places))[:_AT_ONCE], _NEARBY_M)
        paces = zip(own, before, after, strict=True)
        return any(pace < _ERRAND_PACE * min(sides) < inf for pace, *sides in paces)

    def _paces(self, spells: range, enough_m: float) -> tuple[float, float]:
        """Over so much of their way: by time, and by distance, in which no wait counts.

        Both are infinite if the ride ends before that.
        """
        way_m = all_s = weighted = 0.0
        for one, other in pairwise(spells):
            step_m = dist(self._places[one], self._places[other])
            step_s = abs(self._times[self._starts[other]] - self._times[self._starts[one]])
            way_m, all_s, weighted = way_m + step_m, all_s + step_s, weighted + step_m**2 / step_s
            if way_m >= enough_m:
                break
        return (inf, inf) if way_m < enough_m < inf else (way_m / all_s, weighted / way_m)

    def _edges(self, first: int, last: int) -> Stop:
        """The rider may have been there for part of the spell before, and of the one after."""
        starts, place = self._starts, self._places[first]
        within = range(starts[first], starts[last + 1])
        around = range(starts[max(first - 1, 0)], starts[min(last + 2, len(starts) - 1)])

        def is_there(fix: int) -> bool:
            return dist(place, self._points[fix]) <= (_PLACE_M if fix in within else SPACING_M / 2)

        return _outermost(around, is_there) or (0, 0)

    def _narrowed(self, first: int, last: int, fixes: range) -> Stop:
        """The first spell's place may be on the way there, as far back as the road before."""
        places = self._places[first : last + 1]
        spot = middle_of([place for place in places if dist(places[0], place) <= _PLACE_M])
        close = _outermost(fixes, lambda fix: dist(spot, self._points[fix]) <= SPACING_M)
        return close if close and close[0] < close[1] else (fixes[0], fixes[-1])


def middle_of(points: list[Point]) -> Point:
    xs, ys = zip(*points, strict=True)
    return median(xs), median(ys)


def _outermost(fixes: range, fits: Callable[[int], bool]) -> Stop | None:
    first = next(filter(fits, fixes), None)
    return None if first is None else (first, next(filter(fits, reversed(fixes))))


def without_frozen(points: list[Point], times: list[float]) -> Steps[list[int]]:
    """The numbers of the true fixes.

    With no signal, some receivers repeat their last place, and then leap ahead. That is a gap.
    A first fix may likewise be the last place that they knew.
    """
    true = [0]
    for fix in range(1, len(points)):
        jitter_m = min(_WALKING_M_S * (times[fix] - times[fix - 1]), _JITTER_M)
        if dist(points[first := true[-1]], points[fix]) >= max(jitter_m, _REPEAT_M):
            if repeats := range(first + 1, fix):
                true += () if _leaps(points, times, first, fix) else repeats
            true.append(fix)
        if not fix % _AT_ONCE:
            yield
    is_stale = len(true) > _LEAP_STEPS and true[1] == 1 and _leaps(points, times, 0, 1)
    return [*true[is_stale:], *range(true[-1] + 1, len(points))]


def _leaps(points: list[Point], times: list[float], first: int, fix: int) -> bool:
    """Whether the rider cannot have stood at the first until just before the other."""
    leap_m = min(dist(points[first], point) for point in points[fix : fix + _MOST_WILD + 1])
    if leap_m <= SPACING_M:
        return False
    sides = range(first, -1, -1)[:_AT_ONCE], range(fix, len(points))[:_AT_ONCE]
    moving = ((s for s in _speeds(points, times, pairwise(n)) if s >= _SLOWEST_M_S) for n in sides)
    speeds = [speed for some in moving for speed in islice(some, _LEAP_STEPS)]
    fastest_m_s = max(speeds, default=_SLOWEST_M_S)
    return leap_m > SPACING_M + _LEAP * fastest_m_s * (times[fix] - times[fix - 1])


def _speeds(
    points: list[Point], times: list[float], steps: Iterable[tuple[int, int]]
) -> Iterator[float]:
    return (dist(points[a], points[b]) / abs(times[b] - times[a]) for a, b in steps)
