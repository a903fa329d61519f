"""From a ride's fixes to its legs: the roads, and when the rider passed each junction."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from itertools import pairwise
from math import dist, remainder
from operator import itemgetter
from statistics import median
from typing import Final, NamedTuple

from hivewise.matching.aside import Route
from hivewise.matching.bursts import without_bursts
from hivewise.matching.course import Point, Run, Steps, follow, spaced
from hivewise.matching.lateness import Span
from hivewise.matching.overrun import without_overruns
from hivewise.matching.parking import parked_on, stopped_on
from hivewise.matching.paths import FASTEST_M_S, REACH_M, SPACING_M
from hivewise.matching.roads import Road, Roads
from hivewise.matching.rounded import Timed as Timed
from hivewise.matching.rounded import check_places, with_seconds
from hivewise.matching.stops import find_stops, middle_of, pace_around, without_frozen
from hivewise.matching.waits import Stay, has_lights, queues, waited_before
from hivewise.model.citymap import Segment
from hivewise.model.context import Mode
from hivewise.model.observation import MAX_SECONDS
from hivewise.model.plausibility import is_possible

_GAP_S: Final = (20.0, 65.0)
"""A junction is timed between fixes that are up to `_GAP_INTERVALS` apart, but within these limits.
If a poor fix lies between the two, the lower limit holds. Time spent standing does not count."""
_GAP_INTERVALS: Final = 3
_SHORT_STEP_M: Final = 100.0
"""Of a recorder that goes by the clock. A longer gap may be a jam in a tunnel."""
_EVEN: Final = 1.3
"""A recorder writes by distance if its usual way is within this factor of its shortest."""
_CLOSE_S: Final = 3.0
"""Within a longer gap, a junction is timed only this close to a fix, as at a tunnel's mouth."""
_SHARPEST: Final = 0.5  # one plus the cosine of a turn. At sharper ones errors would grow too much
_HELD_UP_S: Final = 10.0
"""A leg in a gap is doubted if it seems to take so much over twice what the ride's pace gives."""
_SHORTEST_S: Final = 0.01
_AT_ONCE: Final = 1024


class Driven(NamedTuple):
    road: Segment
    enters_s: float
    """Only a guess if the road could not be timed."""
    seconds: float | None
    stops: int
    """How many long stops the ride has made before it. A queue is none."""
    doubted_s: float | None = None
    """Its time, if it has no `seconds` only since the rider lost time that may be no traffic."""

    def doubted(self) -> "Driven":
        return self._replace(seconds=None, doubted_s=self.seconds or self.doubted_s)


def in_order(fixes: Sequence[Timed]) -> list[Timed]:
    """Of fixes that share a time, the first is kept. If times were cut short, it is the truest."""
    return sorted({fix[0]: fix for fix in reversed(fixes)}.values())


def match_ride(roads: Roads, fixes: Sequence[Timed], mode: Mode) -> Steps[list[Driven]]:
    """There must be fixes at two times or more, in any order.

    Raises ValueError, naming the cause, if they have too few digits.
    """
    check_places(fixes)
    fixes = with_seconds(fixes)
    points: list[Point] = []
    times: list[float] = []
    for first in range(0, len(fixes), _AT_ONCE):
        some = fixes[first : first + _AT_ONCE]
        points += [(roads.x_of(lon), roads.y_of(lat)) for _, lat, lon in some]
        times += [fix[0] for fix in some]
        yield
    points, times, doubts = yield from without_bursts(points, times, mode)
    is_batched = 2 * len(times) <= len(set(fixes))
    if len(true := (yield from without_frozen(points, times))) < len(points):
        points, times = [points[n] for n in true], [times[n] for n in true]
    true, held_up = yield from without_overruns(points, times)
    points, times = [points[n] for n in true], [times[n] for n in true]
    kept = yield from spaced(points)
    stops = yield from find_stops(points, times, kept, mode)
    for came, left in stops:  # the fixes between wander, and would make up laps
        kept[bisect_left(kept, came) : bisect_right(kept, left)] = came, left
    runs = yield from follow(roads, points, kept, times)
    route, stays = Route(roads, runs, points, times), list[Stay]()
    yield from route.measure()
    for came, left in stops:
        place = middle_of(points[came : left + 1 : (left - came) // _AT_ONCE + 1])
        stays.append(Stay(times[came], times[left], points[came], route.is_aside(place)))
        yield
    unsure = yield from route.beside_others(kept)
    trace, legs = _Trace(points, times, kept, stays, is_batched), list[Driven]()
    for run in runs:
        arriving_s = legs[-1].enters_s if legs else None
        more = yield from _legs(trace, run, route, unsure, mode, arriving_s)
        comes_back = bool(legs and more) and legs[-1].road == more[0].road
        legs += more[comes_back:]
    for number, leg in enumerate(legs if doubts or held_up else ()):
        if _meets(doubts, leg):
            legs[number] = leg._replace(seconds=None, doubted_s=None)
        elif _meets(held_up, leg):
            legs[number] = leg.doubted()
    return legs


def _meets(spans: list[Span], leg: Driven) -> bool:
    ends_s = leg.enters_s + (leg.seconds or leg.doubted_s or 0.0)
    last = bisect_left(spans, ends_s, key=itemgetter(0)) - 1
    return last >= 0 and spans[last][1] > leg.enters_s


def off_the_map(roads: Roads, fixes: Sequence[Timed], mode: Mode) -> str:
    """The cause, for a ride with no legs at all."""
    _, lat, lon = fixes[len(fixes) // 2]
    is_swapped = roads.near(roads.x_of(lat), roads.y_of(lon), REACH_M)
    hint = "; lat and lon seem to be swapped" if is_swapped else ""
    return f"the fixes follow no road of this map that is open to mode {mode}{hint}"


class _Trace:
    def __init__(
        self,
        points: list[Point],
        times: list[float],
        kept: list[int],
        stays: list[Stay],
        is_batched: bool,
    ) -> None:
        self.stays = stays
        self._points, self.times, self._kept = points, times, kept
        some = range(1, len(times), len(times) // _AT_ONCE + 1)
        steps_s = [times[number] - times[number - 1] for number in some]
        usual_s = median(steps_s)
        self._gap_s = min(max(_GAP_INTERVALS * usual_s, _GAP_S[0]), _GAP_S[1])
        ways_m = [dist(points[number - 1], points[number]) for number in some]
        whole_m = sorted(ways_m[:-1] or ways_m)
        is_even = median(ways_m) <= _EVEN * whole_m[len(whole_m) // 10]
        off_s = max([abs(remainder(step_s, usual_s)) for step_s in steps_s])
        # No clock's ticks are so uneven, but the times at which batches come may be.
        self._by_distance = is_even and off_s >= max(usual_s / 10, 1) and not is_batched
        has_steps = self._by_distance or usual_s <= self._gap_s
        self._step_m = SPACING_M + _EVEN * median(ways_m) if has_steps else 0.0

    def time_of(self, anchor: tuple[int, float]) -> float:
        return self.times[anchor[0]]

    def passing(self, run: Run, number: int, along: float) -> tuple[float, bool]:
        """When the rider left that pass, which ends so far along, and whether fixes show it."""
        road, onward = run.passes[number].road, run.passes[number + 1].road
        place = bisect_right(run.anchors, along, key=itemgetter(1))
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
        times = [*self.times[first:following], self.times[last]]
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
                one_m <= 0
                and to_s - from_s > gap_s
                and self._is_step(
                    other_m - one_m, leap_m, has_lights(run.passes, number, -one_m, other_m)
                )
            ):
                # A recorder may write nothing while the rider waits.
                at = bisect_left(self._kept, following)
                pace_m_s = pace_around(self._points, self.times, self._kept, at)
                moving_s = min((other_m - one_m) / pace_m_s, to_s - from_s)
                waited = waited_before(run.passes, number, -one_m, other_m)
                time_s += moving_s * one_m / (one_m - other_m) + waited * (to_s - from_s - moving_s)
            elif one_m <= 0 or other_m <= 0:
                short_s = (to_s - from_s) * -min(one_m, other_m) / abs(other_m - one_m)
                is_close = min(short_s, to_s - from_s - short_s) <= _CLOSE_S
                time_s, is_sure = time_s + short_s, is_sure and (is_close or to_s - from_s <= gap_s)
        return time_s, is_sure

    def _is_step(self, way_m: float, straight_m: float, has_lights: bool) -> bool:
        """Whether a gap is one of the recorder's own, perhaps round a corner or two."""
        if not (self._by_distance or has_lights or way_m <= _SHORT_STEP_M):
            return False
        return min(way_m, max(straight_m, way_m / 2)) <= self._step_m

    def stops_before(self, time_s: float) -> int:
        return bisect_left(self.stays, time_s, key=lambda stay: stay.left_s)

    def stops_in(self, from_s: float, to_s: float) -> list[Stay]:
        last = bisect_right(self.stays, to_s, key=lambda stay: stay.came_s)
        return self.stays[self.stops_before(from_s) : last]


def _past(road: Road, onward: Road, points: list[Point]) -> list[float]:
    """Metres beyond the junction of two roads, from the line that halves the turn between them."""
    arriving = complex(road.end_x - road.xs[-2], road.end_y - road.ys[-2])
    leaving = complex(onward.xs[1] - onward.start_x, onward.ys[1] - onward.start_y)
    ahead = arriving / (abs(arriving) or 1) + leaving / (abs(leaving) or 1)
    ahead /= max(abs(ahead) ** 2 / 2, _SHARPEST)
    return [(x - road.end_x) * ahead.real + (y - road.end_y) * ahead.imag for x, y in points]


def _legs(
    trace: _Trace, run: Run, route: Route, unsure: set[Road], mode: Mode, arriving_s: float | None
) -> Steps[list[Driven]]:
    legs: list[Driven] = []
    if len(run.anchors) < 2:  # one fix may lie on a road by chance
        return legs
    junctions, along = [(trace.time_of(run.anchors[0]), False)], 0.0
    for number, one in enumerate(run.passes[:-1]):
        at_s, is_seen = trace.passing(run, number, along := along + (one.end - one.start))
        junctions.append((max(at_s, junctions[-1][0]), is_seen))
        yield
    junctions.append((max(trace.time_of(run.anchors[-1]), junctions[-1][0]), False))
    passed_s = [at_s for at_s, _ in junctions]
    queued, in_doubt = yield from queues(
        run, passed_s, trace.time_of, trace.stops_in, mode, arriving_s
    )
    trace.stays = [stay for stay in trace.stays if stay not in queued]
    in_doubt |= yield from route.left(run, passed_s)
    in_doubt |= yield from stopped_on(run, trace.times, passed_s, mode)
    in_doubt |= yield from parked_on(run, trace.times, passed_s, mode)
    pace_m_s = run.pace_m_s(trace.times)
    waited_s = [0.0] * len(junctions)  # by each junction, for what lies ahead
    for stay, place in queued.items():
        for number in range(bisect_right(passed_s, stay.came_s), place + 1):
            waited_s[number] += min(stay.left_s, passed_s[number]) - stay.came_s
    for place, one in enumerate(run.passes):
        (from_s, saw_entry), (to_s, saw_exit) = junctions[place : place + 2]
        enters_s, road = from_s - waited_s[place], one.road.segment
        seconds = round(to_s - waited_s[place + 1] - enters_s, 2)
        is_whole = one.start == 0 and one.end == one.road.length
        is_seen = saw_entry and saw_exit
        # The same gap may be short enough to be timed on quick days.
        is_held_up = (
            0 < place < len(run.passes) - 1
            and (seconds - _HELD_UP_S) * pace_m_s > 2 * one.road.length
        )
        is_timed = (
            is_whole and (is_seen or is_held_up) and one.road not in unsure
            and _SHORTEST_S <= seconds <= MAX_SECONDS and is_possible(road, seconds, mode)
            and not trace.stops_in(from_s, to_s)
        )  # fmt: skip
        stops = trace.stops_before(from_s)
        leg = Driven(road, round(enters_s, 2), seconds if is_timed else None, stops)
        legs.append(leg.doubted() if place in in_doubt or not is_seen else leg)
        yield
    return legs
