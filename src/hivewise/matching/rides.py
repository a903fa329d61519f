"""From a ride's fixes to its legs: the roads, and when the rider passed each junction."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from itertools import accumulate, pairwise
from math import dist
from statistics import median
from typing import Final, NamedTuple, TypeAlias

from hivewise.matching.course import Point, Run, Steps, follow, spaced
from hivewise.matching.paths import FASTEST_M_S, REACH_M, SPACING_M
from hivewise.matching.roads import Road, Roads
from hivewise.matching.stops import Stop, find_stops, pace_around, without_frozen
from hivewise.model.citymap import Segment
from hivewise.model.context import Mode
from hivewise.model.observation import MAX_SECONDS
from hivewise.model.plausibility import is_possible

_GAP_S: Final = (20.0, 65.0)
"""A junction is timed between fixes that are up to `_GAP_INTERVALS` apart, but within these limits.
If a poor fix lies between the two, the lower limit holds. Time spent standing does not count."""
_GAP_INTERVALS: Final = 3
_LONGEST_STEP_M: Final = 100.0
"""In a longer one, a wait too often lies on another road than that before the junction."""
_CLOSE_S: Final = 3.0
"""Within a longer gap, a junction is timed only this close to a fix, as at a tunnel's mouth."""
_SHARPEST: Final = 0.5  # one plus the cosine of a turn. At sharper ones errors would grow too much
_QUEUE_M: Final = 500.0
_QUEUE_S: Final = 3600.0
"""A stop on the way to a ferry, so near and so soon before boarding, is part of its time."""
_CLEAR_M: Final = 100.0
_LOADING_M_S: Final = {"car": 6.0, "bus": 6.0, "bike": 2.0, "walk": 0.6}
"""No queue boards faster. A rider who went so far at a greater pace had none ahead."""
_SHORTEST_S: Final = 0.01
_AT_ONCE: Final = 1024

Timed: TypeAlias = tuple[float, float, float]
"""A fix: Unix seconds, latitude and longitude."""


class Driven(NamedTuple):
    road: Segment
    enters_s: float
    """Only a guess if the road could not be timed."""
    seconds: float | None
    stops: int
    """How many long stops the ride has made before it."""


def in_order(fixes: Sequence[Timed]) -> list[Timed]:
    """Of fixes that share a time, the first is kept. If times were cut short, it is the truest."""
    return sorted({fix[0]: fix for fix in reversed(fixes)}.values())


def match_ride(roads: Roads, fixes: Sequence[Timed], mode: Mode) -> Steps[list[Driven]]:
    """There must be fixes at two times or more, in any order."""
    fixes = in_order(fixes)
    points: list[Point] = []
    times: list[float] = []
    for first in range(0, len(fixes), _AT_ONCE):
        some = fixes[first : first + _AT_ONCE]
        points += [(roads.x_of(lon), roads.y_of(lat)) for _, lat, lon in some]
        times += [fix[0] for fix in some]
        yield
    if len(true := (yield from without_frozen(points, times))) < len(points):
        points, times = [points[n] for n in true], [times[n] for n in true]
    kept = yield from spaced(points)
    stops = yield from find_stops(points, times, kept, mode)
    for came, left in stops:  # the fixes between wander, and would make up laps
        kept[bisect_left(kept, came) : bisect_right(kept, left)] = came, left
    trace, legs = _Trace(points, times, kept, stops), list[Driven]()
    for run in (yield from follow(roads, points, kept, times)):
        more = yield from _legs(trace, run, mode)
        comes_back = bool(legs and more) and legs[-1].road == more[0].road
        legs += more[comes_back:]
    return legs


def off_the_map(roads: Roads, fixes: Sequence[Timed], mode: Mode) -> str:
    """The cause, for a ride with no legs at all."""
    _, lat, lon = fixes[len(fixes) // 2]
    is_swapped = roads.near(roads.x_of(lat), roads.y_of(lon), REACH_M)
    hint = "; lat and lon seem to be swapped" if is_swapped else ""
    return f"the fixes follow no road of this map that is open to mode {mode}{hint}"


class _Trace:
    def __init__(
        self, points: list[Point], times: list[float], kept: list[int], stops: list[Stop]
    ) -> None:
        self._came_s = [times[came] for came, _ in stops]
        self._left_s = [times[left] for _, left in stops]
        self._places = [points[came] for came, _ in stops]
        self._points, self._times, self._kept = points, times, kept
        some = range(1, len(times), len(times) // _AT_ONCE + 1)
        self._usual_s = usual_s = median(times[number] - times[number - 1] for number in some)
        self._gap_s = min(max(_GAP_INTERVALS * usual_s, _GAP_S[0]), _GAP_S[1])

    def time_of(self, anchor: tuple[int, float]) -> float:
        return self._times[anchor[0]]

    def passing(self, run: Run, along: float, road: Road, onward: Road) -> tuple[float, bool]:
        """When the rider passed the junction that is so far along, and whether fixes show it."""
        place = bisect_right(run.anchors, along, key=_along)
        if not 0 < place < len(run.anchors):
            return self.time_of(run.anchors[-1 if place else 0]), False
        (first, start), (last, end) = run.anchors[place - 1 : place + 1]
        # The fixes up to the next kept one lie close to the first. Any after that are poor.
        following = self._kept[bisect_right(self._kept, first)]
        points = self._points[first + 1 : following]
        if along - start < 2 * SPACING_M:
            close = _past(road, onward, points) if points else []
        else:  # a gap follows them, in which the road may bend
            close = [start - along + dist(self._points[first], point) for point in points]
        times = [*self._times[first:following], self._times[last]]
        gap_s = self._gap_s if following == last else _GAP_S[0]
        # A receiver that had lost its way leaps when it finds it.
        leap_m = dist(self._points[following - 1], self._points[last])
        time_s, is_sure = times[0], leap_m <= SPACING_M + FASTEST_M_S * (times[-1] - times[-2])
        # A standing rider's fixes wander to and fro, so add up the time short of the junction.
        past = zip([start - along, *close, end - along], times, strict=True)
        for (one_m, from_s), (other_m, to_s) in pairwise(past):
            if one_m <= 0 and other_m <= 0:
                time_s += to_s - from_s
            elif (
                -road.length < one_m <= 0 and to_s - from_s > gap_s
                and other_m - one_m <= self._step_m(pace := self._pace(following))
            ):  # fmt: skip
                # A recorder may write nothing while the rider waits, which is before a junction.
                time_s += max(to_s - from_s - other_m / pace, 0.0)
            elif one_m <= 0 or other_m <= 0:
                short_s = (to_s - from_s) * -min(one_m, other_m) / abs(other_m - one_m)
                is_close = min(short_s, to_s - from_s - short_s) <= _CLOSE_S
                time_s, is_sure = time_s + short_s, is_sure and (is_close or to_s - from_s <= gap_s)
        return time_s, is_sure

    def _pace(self, fix: int) -> float:
        return pace_around(self._points, self._times, self._kept, bisect_left(self._kept, fix))

    def _step_m(self, pace_m_s: float) -> float:
        """The longest gap that is one step of the recorder's, and no loss of signal."""
        if self._usual_s > self._gap_s:
            return 0.0
        return min(SPACING_M + 2 * self._usual_s * pace_m_s, _LONGEST_STEP_M)

    def stops_before(self, time_s: float) -> int:
        return bisect_left(self._left_s, time_s)

    def stops_in(self, from_s: float, to_s: float) -> range:
        return range(self.stops_before(from_s), bisect_right(self._came_s, to_s))

    def last_clear_s(self, run: Run, along: float, mode: Mode) -> float:
        """When the rider last set out on a clear way, before that place, or 0."""
        for last in reversed(range(bisect_right(run.anchors, along, key=_along))):
            to = run.anchors[last]
            since = run.anchors[max(bisect_right(run.anchors, to[1] - _CLEAR_M, key=_along) - 1, 0)]
            if along - to[1] > 2 * _QUEUE_M or to[1] - since[1] < _CLEAR_M:
                break
            if to[1] - since[1] > _LOADING_M_S[mode] * (self.time_of(to) - self.time_of(since)):
                return self.time_of(since)
        return 0.0

    def queue_for(self, ferry: Road, since_s: float, boards_s: float) -> list[int]:
        """The stops that the rider made at its quay, between those times."""
        first = bisect_left(self._came_s, max(since_s, boards_s - _QUEUE_S))
        quay, stops = (ferry.start_x, ferry.start_y), self.stops_in(0, boards_s)[first:]
        return [stop for stop in stops if dist(self._places[stop], quay) <= _QUEUE_M]

    def stood_s(self, stops: list[int], until_s: float) -> float:
        return sum([max(min(self._left_s[n], until_s) - self._came_s[n], 0.0) for n in stops])


def _past(road: Road, onward: Road, points: list[Point]) -> list[float]:
    """Metres beyond the junction of two roads, from the line that halves the turn between them."""
    arriving = complex(road.end_x - road.xs[-2], road.end_y - road.ys[-2])
    leaving = complex(onward.xs[1] - onward.start_x, onward.ys[1] - onward.start_y)
    ahead = arriving / (abs(arriving) or 1) + leaving / (abs(leaving) or 1)
    ahead /= max(abs(ahead) ** 2 / 2, _SHARPEST)
    return [(x - road.end_x) * ahead.real + (y - road.end_y) * ahead.imag for x, y in points]


def _along(anchor: tuple[int, float]) -> float:
    return anchor[1]


def _legs(trace: _Trace, run: Run, mode: Mode) -> Steps[list[Driven]]:
    legs: list[Driven] = []
    if len(run.anchors) < 2:  # one fix may lie on a road by chance
        return legs
    junctions, queued = [(trace.time_of(run.anchors[0]), False)], set[int]()
    waited_s = [0.0] * (len(run.passes) + 1)  # by each junction, for a ferry that lies ahead
    marks = accumulate(one.end - one.start for one in run.passes)
    onward_since_s, has_turned = junctions[0][0], False
    for (one, onward), end in zip(pairwise(run.passes), marks, strict=False):
        at_s, is_seen = trace.passing(run, end, one.road, onward.road)
        junctions.append((max(at_s, junctions[-1][0]), is_seen))
        if has_turned or one.start > 0:
            onward_since_s = at_s
        has_turned = onward.road is one.road.back
        if onward.road.segment.ferry and not one.road.segment.ferry:
            since_s = max(onward_since_s, trace.last_clear_s(run, end, mode))
            near = trace.queue_for(onward.road, since_s, at_s)
            queue = [stop for stop in near if stop not in queued]
            queued.update(queue)
            for place, (passed_s, _) in enumerate(junctions if queue else ()):
                waited_s[place] += trace.stood_s(queue, passed_s)
        yield
    junctions.append((max(trace.time_of(run.anchors[-1]), junctions[-1][0]), False))
    for place, one in enumerate(run.passes):
        (from_s, saw_entry), (to_s, saw_exit) = junctions[place : place + 2]
        enters_s, road = from_s - waited_s[place], one.road.segment
        seconds = round(to_s - waited_s[place + 1] - enters_s, 2)
        is_whole = one.start == 0 and one.end == one.road.length
        is_timed = (
            is_whole and saw_entry and saw_exit
            and _SHORTEST_S <= seconds <= MAX_SECONDS and is_possible(road, seconds, mode)
            and (road.ferry or queued.issuperset(trace.stops_in(from_s, to_s)))
        )  # fmt: skip
        stops = trace.stops_before(from_s)
        legs.append(Driven(road, round(enters_s, 2), seconds if is_timed else None, stops))
        yield
    return legs
