"""Which road a wait counts for, and which long stops are waits at all.

journal/matching.md has the measurements.
"""

from bisect import bisect_right
from collections.abc import Callable
from math import dist, exp
from operator import itemgetter
from typing import Final, NamedTuple

from hivewise.matching.course import Pass, Point, Run, Steps
from hivewise.matching.roads import Road
from hivewise.model.context import Mode

_BACK_M: Final = 40.0
"""How far short of its junction a rider waits, on average."""
_AT_LIGHTS: Final = 10.0
"""How much likelier a wait is at a junction that the map marks."""
_QUEUE_M: Final = 500.0
_FERRY_S: Final = 3600.0
_CROSSING_S: Final = 1200.0
"""A queue is no longer than these. Nor is a crossing's road, or a stop may be anywhere else."""
_AT_IT_M: Final = 150.0
"""A stop that is further back is a queue only for a ferry, and if the fixes show it creep on."""
_CLEAR_M: Final = 100.0
_QUEUE_M_S: Final = {"car": 6.0, "bus": 6.0, "bike": 2.0, "walk": 0.6, "tram": 6.0}
"""No queue moves off faster. A rider who went so far at a greater pace had none ahead."""


class Stay(NamedTuple):
    """A stop of 5 minutes or more."""

    came_s: float
    left_s: float
    place: Point
    is_aside: bool
    """Whether it was off the ride's roads. A ferry's queue may be, but no wait for a train is."""

    @property
    def middle_s(self) -> float:
        """Its edges may lie on the roads either side."""
        return (self.came_s + self.left_s) / 2


def waited_before(passes: list[Pass], number: int, before_m: float, after_m: float) -> float:
    """Of a wait between two fixes, so far from the end of that pass, the share that lay before it.

    The odds are squared, since a wait is seldom in two places.
    """
    before = _odds(_reached(passes, range(number, -1, -1), before_m), False) ** 2
    after = _odds(_reached(passes, range(number + 1, len(passes)), after_m), True) ** 2
    return before / (before + after) if before else 0.0


def has_lights(passes: list[Pass], number: int, before_m: float, after_m: float) -> bool:
    """Whether the map marks any between those two fixes."""
    behind = _reached(passes, range(number, -1, -1), before_m)
    ahead = _reached(passes, range(number + 1, len(passes)), after_m)[:-1]
    return any(road.segment.signal for road, _ in behind + ahead)


def _reached(passes: list[Pass], numbers: range, metres: float) -> list[tuple[Road, float]]:
    """The roads within so many metres, each with how much of it is."""
    found = []
    for number in numbers:
        found.append((road := passes[number].road, min(metres, road.length)))
        if (metres := metres - road.length) <= 0:
            break
    return found


def _odds(parts: list[tuple[Road, float]], is_ahead: bool) -> float:
    odds = 0.0
    for road, part_m in parts:
        to_end_m = road.length - part_m if is_ahead else 0.0
        weight = _AT_LIGHTS if road.segment.signal else 1.0
        odds += weight * (exp(-to_end_m / _BACK_M) - exp(-(to_end_m + part_m) / _BACK_M))
    return odds


def queues(
    run: Run,
    passed_s: list[float],
    time_of: Callable[[tuple[int, float]], float],
    stops_in: Callable[[float, float], list[Stay]],
    mode: Mode,
    arriving_s: float | None,
) -> Steps[tuple[dict[Stay, int], set[int]]]:
    """The stops that were for a ferry, a train or an open bridge, each with the number of its pass.
    Then the ferries before which too few fixes show whether a stop was their queue.

    `passed_s` is when the rider entered each pass, and left the last. `arriving_s` is when they
    entered the last road of the run before, if any: the map may lack the way to a ferry's ramp.
    """
    found, along = dict[Stay, int](), 0.0
    onward_s = passed_s[0] if arriving_s is None else arriving_s
    in_doubt = set[int]()
    for number, one in enumerate(run.passes):
        road, before = one.road, run.passes[max(number - 1, 0)].road
        boards = road.segment.ferry and not before.segment.ferry
        if road.segment.ferry:
            aboard = stops_in(*passed_s[number : number + 2])
            found |= {
                s: number for s in aboard if passed_s[number] < s.middle_s < passed_s[number + 1]
            }
        if boards or (road.segment.crossing and road.length <= _QUEUE_M):
            until_s, most_s = passed_s[number + (not boards)], _FERRY_S if boards else _CROSSING_S
            since_s = max(onward_s, until_s - most_s, _last_clear_s(run, along, time_of, mode))
            for stay in stops_in(since_s, until_s):
                away_m = dist(stay.place, (road.start_x, road.start_y))
                is_there = away_m <= _AT_IT_M or stay.middle_s >= passed_s[number]
                creeps = boards and away_m <= _QUEUE_M and _creeps(run, stay, along, time_of, mode)
                if (
                    since_s <= stay.came_s
                    and stay.middle_s <= until_s
                    and (boards or not stay.is_aside)
                ):
                    if is_there or creeps:
                        found.setdefault(stay, number)
                    elif creeps is None:
                        in_doubt.add(number)
            yield
        is_arriving = not number and arriving_s is not None
        if (one.start > 0 and not is_arriving) or road is before.back:  # they have turned round
            onward_s = passed_s[number + 1]
        along += one.end - one.start
    return found, in_doubt


def _creeps(
    run: Run, stay: Stay, along: float, time_of: Callable[[tuple[int, float]], float], mode: Mode
) -> bool | None:
    """From the first fix after it, since the rider may have stood until just before that."""
    first = bisect_right(run.anchors, stay.left_s, key=time_of)
    if (last := bisect_right(run.anchors, along, key=itemgetter(1)) - 1) <= first:
        return None
    since, to = run.anchors[first], run.anchors[last]
    return to[1] - since[1] <= _QUEUE_M_S[mode] * (time_of(to) - time_of(since))


def _last_clear_s(
    run: Run, along: float, time_of: Callable[[tuple[int, float]], float], mode: Mode
) -> float:
    """When the rider last set out on a clear way, before that place, or 0."""
    metres = itemgetter(1)
    for last in reversed(range(bisect_right(run.anchors, along, key=metres))):
        to = run.anchors[last]
        since = run.anchors[max(bisect_right(run.anchors, to[1] - _CLEAR_M, key=metres) - 1, 0)]
        if along - to[1] > 2 * _QUEUE_M or to[1] - since[1] < _CLEAR_M:
            break
        if to[1] - since[1] > _QUEUE_M_S[mode] * (time_of(to) - time_of(since)):
            return time_of(since)
    return 0.0
