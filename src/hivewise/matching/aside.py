"""Where a rider may not have been on the roads that were matched.

They may have pulled off into a car park or a drive, which no map need have. Or they may have taken
a road alongside. journal/misleading-rides.md has the measurements.
"""

from bisect import bisect_left, bisect_right
from itertools import groupby, pairwise
from operator import itemgetter
from statistics import median
from typing import Final

from hivewise.matching.course import Point, Run, Steps, follow
from hivewise.matching.paths import REACH_M
from hivewise.matching.roads import Road, Roads

_VERGE_M: Final = 10.0
"""From a road's line. A fix is off the road beyond this and `_ERRORS` of the ride's usual error."""
_ERRORS: Final = 2.0
_LOST_S: Final = 10.0
"""A road is not timed if the rider lost more time than this beside it."""
_LINE_M: Final = 80.0
"""A rider who stands so close before a junction may be waiting to cross it."""
_BEYOND_M: Final = 60.0
"""Fixes so far past a junction show the receiver's error there."""
_RED_S: Final = 120.0
"""Nobody waits longer at a junction without moving up."""
_WANDER: Final = 2.0
"""A receiver's error, over the median by which its fixes wander across the road."""
_SLOWEST_M_S: Final = 0.5
_SAMPLES: Final = 32


class Route:
    """A ride's roads. Call `measure` first."""

    def __init__(
        self, roads: Roads, runs: list[Run], points: list[Point], times: list[float]
    ) -> None:
        self._roads, self._runs, self._points, self._times = roads, runs, points, times
        self._taken = _roads_of(runs)
        self._verge_m, self._offs_m = _VERGE_M, dict[int, float]()

    def measure(self) -> Steps[None]:
        """How far from their roads this receiver's fixes usually are."""
        fixes, offs_m = [fix for run in self._runs for fix, _ in run.anchors], []
        for fix in fixes[:: len(fixes) // _SAMPLES + 1]:
            offs_m.append(self._fix_off_m(fix))
            yield
        self._verge_m += _ERRORS * median(offs_m or [0.0])

    def is_aside(self, point: Point) -> bool:
        return self._off_m(point) > self._verge_m

    def _fix_off_m(self, fix: int) -> float:
        if fix not in self._offs_m:
            self._offs_m[fix] = self._off_m(self._points[fix])
        return self._offs_m[fix]

    def _off_m(self, point: Point) -> float:
        spots, taken = self._roads.near(*point, REACH_M), self._taken
        offs_m = [spot.off for spot in spots if spot.road in taken or spot.road.back in taken]
        return min(offs_m, default=REACH_M)

    def left(self, run: Run, passed_s: list[float]) -> Steps[set[int]]:
        """The numbers of the passes beside which the rider lost time.

        `passed_s` is when the rider entered each pass, and left the last. Fixes that are off the
        road but keep up with the ride show only a poor receiver, or a road that is badly drawn.
        """
        times, lost_s, idles_s = self._times, dict[int, float](), dict[int, float]()
        steps = [(times[b] - times[a], to - at) for (a, at), (b, to) in pairwise(run.anchors)]
        pace_m_s = max(median([metres / all_s for all_s, metres in steps]), _SLOWEST_M_S)
        for step, (all_s, metres) in enumerate(steps):
            if (idle_s := all_s - metres / pace_m_s) >= max(all_s / 3, 1.0):
                idles_s[step] = idle_s
        stood_s, ends_m = {n: s for n, s in idles_s.items() if s > _LOST_S}, run.ends_m()
        for step, idle_s in idles_s.items():
            (first, _), (last, _) = run.anchors[step : step + 2]
            count, aside_s = min(_SAMPLES, 2 * (last - first)), dict[int, float]()
            samples_s = [times[first] + steps[step][0] * (n + 0.5) / count for n in range(count)]
            offs_m = [self._fix_off_m(bisect_right(times, at_s) - 1) for at_s in samples_s]
            if (verge_m := self._verge_m) < max(offs_m):
                verge_m = self._verge_at(run, step, stood_s, ends_m)
            for at_s, off_m in zip(samples_s, offs_m, strict=True):
                if off_m > verge_m:
                    place = bisect_right(passed_s, at_s) - 1
                    aside_s[place] = aside_s.get(place, 0.0) + idle_s / count
            if 2 * sum(aside_s.values()) > idle_s:  # fewer are a standing receiver's wandering
                for place, seconds in aside_s.items():
                    lost_s[place] = lost_s.get(place, 0.0) + seconds
            yield
        ferries = {place for place, one in enumerate(run.passes) if one.road.segment.ferry}
        return {place for place, seconds in lost_s.items() if seconds > _LOST_S} - ferries

    def _verge_at(
        self, run: Run, step: int, stood_s: dict[int, float], ends_m: list[float]
    ) -> float:
        """It is wider for a wait at a junction where fixes are poor, as between tall buildings.

        Such fixes wander, and are still off the road past the junction. A car park's are neither.
        `stood_s` has the steps from one anchor to the next in which the rider stood.
        """
        anchors, first, end = run.anchors, step, step + 1
        while first - 1 in stood_s and step - first < _SAMPLES:
            first -= 1
        while end in stood_s and end - step < _SAMPLES:
            end += 1
        along = anchors[step][1]
        ahead = bisect_left(ends_m, along - _VERGE_M)
        is_at_a_junction = ahead < len(ends_m) - 1 and ends_m[ahead] - along <= _LINE_M
        if not is_at_a_junction or sum(stood_s.get(n, 0.0) for n in range(first, end)) > _RED_S:
            return self._verge_m
        fixes = range(anchors[first][0], anchors[end][0])
        offs_m = list(map(self._fix_off_m, fixes[:: len(fixes) // _SAMPLES + 1]))
        middle_m = median(offs_m)
        errors_m = [_WANDER * median([abs(off_m - middle_m) for off_m in offs_m])]
        since_m = max(along, ends_m[ahead]) + _VERGE_M
        past = (bisect_right(anchors, since_m + m, key=itemgetter(1)) for m in (0.0, _BEYOND_M))
        for n in range(*past):
            if n - 1 not in stood_s and n not in stood_s:
                errors_m.append(self._fix_off_m(anchors[n][0]))
        is_poor = max(errors_m) > self._verge_m / 2
        return _VERGE_M + _ERRORS * max(errors_m) if is_poor else self._verge_m

    def beside_others(self, kept: list[int]) -> Steps[set[Road]]:
        """The roads that a second match leaves, which allows for a receiver that drifts.

        A cyclist or a walker takes as long on a street as on the path beside it, so has none.
        """
        if not self._roads.are_driven:
            return set()
        again = yield from follow(self._roads, self._points, kept, self._times, self._taken)
        others, unsure = _roads_of(again), set[Road]()
        for run in self._runs:
            fixes_m, end_m = [along for _, along in run.anchors], 0.0
            for is_kept, group in groupby(run.passes, lambda one: one.road in others):
                passes = list(group)
                start_m, end_m = end_m, end_m + sum([one.end - one.start for one in passes])
                # With no fix along it, the other is only another way between two fixes.
                first = bisect_right(fixes_m, start_m + _VERGE_M)
                if not is_kept and first < bisect_right(fixes_m, end_m - _VERGE_M):
                    unsure.update(one.road for one in passes)
                yield
        return unsure


def _roads_of(runs: list[Run]) -> set[Road]:
    return {one.road for run in runs for one in run.passes}
