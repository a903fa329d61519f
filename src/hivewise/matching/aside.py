"""Where a rider may not have been on the roads that were matched.

They may have pulled off into a car park or a drive, which no map need have. Or they may have taken
a road alongside. journal/misleading-rides.md has the measurements.
"""

from bisect import bisect_left, bisect_right
from itertools import accumulate, groupby, pairwise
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
_WANDER: Final = 2.0
_SLOWEST_M_S: Final = 0.5
_SAMPLES: Final = 32


class Route:
    """A ride's roads. Call `measure` first."""

    def __init__(
        self, roads: Roads, runs: list[Run], points: list[Point], times: list[float]
    ) -> None:
        self._roads, self._runs, self._points, self._times = roads, runs, points, times
        self._taken = _roads_of(runs)
        self._verge_m = _VERGE_M

    def measure(self) -> Steps[None]:
        """How far from their roads this receiver's fixes usually are."""
        fixes, offs_m = [fix for run in self._runs for fix, _ in run.anchors], []
        for fix in fixes[:: len(fixes) // _SAMPLES + 1]:
            offs_m.append(self._off_m(self._points[fix]))
            yield
        self._verge_m += _ERRORS * median(offs_m or [0.0])

    def is_aside(self, point: Point) -> bool:
        return self._off_m(point) > self._verge_m

    def _off_m(self, point: Point) -> float:
        spots, taken = self._roads.near(*point, REACH_M), self._taken
        offs_m = [spot.off for spot in spots if spot.road in taken or spot.road.back in taken]
        return min(offs_m, default=REACH_M)

    def _past_m(self, run: Run, since_m: float, standing: set[int]) -> float:
        """How far off the road the fixes were as the rider drove on from there."""
        first, end = (
            bisect_right(run.anchors, since_m + _VERGE_M + metres, key=itemgetter(1))
            for metres in (0.0, _BEYOND_M)
        )
        moving = [run.anchors[n][0] for n in range(first, end) if not {n - 1, n} & standing]
        return max([self._off_m(self._points[fix]) for fix in moving], default=0.0)

    def left(self, run: Run, passed_s: list[float]) -> Steps[set[int]]:
        """The numbers of the passes beside which the rider lost time.

        `passed_s` is when the rider entered each pass, and left the last. Fixes that are off the
        road but keep up with the ride show only a poor receiver, or a road that is badly drawn.
        """
        times, lost_s = self._times, dict[int, float]()
        steps = [(a, b, end - start) for (a, start), (b, end) in pairwise(run.anchors)]
        pace_m_s = max(median([m / (times[b] - times[a]) for a, b, m in steps]), _SLOWEST_M_S)
        ends_m = list(accumulate(one.end - one.start for one in run.passes))
        idles_s = {
            number: idle_s
            for number, (first, last, metres) in enumerate(steps)
            for all_s in [times[last] - times[first]]
            if (idle_s := all_s - metres / pace_m_s) >= max(all_s / 3, 1.0)
        }
        standing = {number for number, idle_s in idles_s.items() if idle_s > _LOST_S}
        for number, idle_s in idles_s.items():
            (first, start_m), (last, _) = run.anchors[number : number + 2]
            all_s = times[last] - times[first]
            count = min(_SAMPLES, 2 * (last - first))
            samples_s = [times[first] + all_s * (sample + 0.5) / count for sample in range(count)]
            offs_m = [self._off_m(self._points[bisect_right(times, s) - 1]) for s in samples_s]
            verge_m, ahead = self._verge_m, bisect_left(ends_m, start_m - _VERGE_M)
            if ahead < len(ends_m) - 1 and ends_m[ahead] - start_m <= _LINE_M:
                # A receiver's error goes on past the junction, or wanders. A car park does neither.
                past_m = self._past_m(run, max(start_m, ends_m[ahead]), standing)
                middle_m = median(offs_m)
                error_m = max(past_m, _WANDER * median([abs(m - middle_m) for m in offs_m]))
                if error_m > verge_m / 2:
                    verge_m = _VERGE_M + _ERRORS * error_m
            aside_s = dict[int, float]()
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
