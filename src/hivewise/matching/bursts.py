"""Fixes that an app got many at once, and stamped as they came.

The rider then seems to stand, and to leap. Only the newest fix of each burst has a known time,
which is when the burst began to come. If the recorder goes by the clock, the others lie evenly
between that and the burst before.
"""

from bisect import bisect_left
from itertools import accumulate, pairwise
from math import dist, inf
from statistics import median
from typing import Final

from hivewise.matching.course import Point, Steps
from hivewise.matching.lateness import Span, Stamp, lateness
from hivewise.model.context import Mode

_AT_ONCE_S: Final = 0.8
_HURRIED_M_S: Final = {"car": 30.0, "bus": 30.0, "bike": 12.0, "walk": 4.0, "tram": 30.0}
_HURRIED_S: Final = 3.0
"""Two fixes may be of one burst if they come at once, or within this at a hurried speed."""
_APART: Final = 2.0
"""The silence beside a burst is at least so many times as long as the burst."""
_LONGEST_S: Final = 20.0
"""A longer row is a burst only at twice the hurried speed. A quick recorder may simply pause."""
_STAMPING_S: Final = 0.15
"""Fixes that come more slowly, at a speed that a rider could keep, may be a quick recorder's."""
_QUICKEST_S: Final = 0.035
"""No receiver gives fixes so quickly."""
_COVERED: Final = 0.75
"""A row ends in live fixes if so many, at their pace, would fill this share of its time."""
_UNEVEN: Final = 0.15
"""The share by which a burst may last longer or shorter than its count of ticks."""
_MOSTLY: Final = 0.9
"""Of the bursts. A recorder that goes by distance has many even ones too, on open roads."""
_ERROR_M: Final = 5.0
_MOST_AHEAD: Final = 16
_MOST_STEPS: Final = 4096
_FIXES_A_STEP: Final = 1024


def without_bursts(
    points: list[Point], times: list[float], mode: Mode
) -> Steps[tuple[list[Point], list[float], list[Span]]]:
    """The fixes whose times can be believed. No two share a time. Then the spans in doubt."""
    hurried_m_s, starts = _HURRIED_M_S[mode], [0]
    for fix in range(1, len(times)):
        seconds = times[fix] - times[fix - 1]
        is_hurried = dist(points[fix - 1], points[fix]) > hurried_m_s * seconds
        if seconds >= (_HURRIED_S if is_hurried else _AT_ONCE_S):
            starts.append(fix)
        if not fix % _FIXES_A_STEP:
            yield
    if len(starts) == len(times):  # each came alone
        return points, times, []
    true, bursts = list[tuple[int, float]](), dict[int, int]()
    for first, end in pairwise([*starts, len(times)]):
        if end - first > 2:
            starts += _first_live(times, first, end)
            yield
    starts = [*sorted(starts), len(times), len(times)]
    rows = [range(first, end) for first, end in pairwise(starts[:-1])]
    stamped = yield from _stamped_on_arrival(points, times, rows, hurried_m_s)
    for count, row in enumerate(rows):
        first, end = row.start, row.stop
        if first in stamped:
            bursts[len(true)] = end - 1
            true.append((_newest(points, row, range(end, starts[count + 2])), times[first]))
            yield
        else:
            true += [
                (fix, times[fix]) for fix in row if fix == first or times[fix] > times[fix - 1]
            ]
        if not count % _FIXES_A_STEP:
            yield
    stamps = [(bursts.get(place, fix), time) for place, (fix, time) in enumerate(true) if bursts]
    late_s, doubts = yield from lateness(stamps, list(bursts))
    true = [(fix, time - late_s.get(place, 0.0)) for place, (fix, time) in enumerate(true)]
    fixes, times, tick_s = list[int](), [], _even_tick_s(true[:_MOST_STEPS])
    for place, (fix, time) in enumerate(true):
        if time > (times[-1] if times else -inf):
            if fixes and bursts.get(place) == fix:
                count, since_s = fix - fixes[-1], times[-1]
                is_even = abs(time - since_s - count * tick_s) <= _UNEVEN * count * tick_s
                if is_even and (yield from _are_in_order(points[fixes[-1] : fix + 1])):
                    fixes += range(fixes[-1] + 1, fix)
                    times += [since_s + (time - since_s) * n / count for n in range(1, count)]
            fixes.append(fix)
            times.append(time)
        if not place % _FIXES_A_STEP:
            yield
    return [points[fix] for fix in fixes], times, doubts


def _stamped_on_arrival(
    points: list[Point], times: list[float], rows: list[range], hurried_m_s: float
) -> Steps[set[int]]:
    """The first fixes of the rows that are bursts.

    Times that give a possible speed are true, unless the ride has others that cannot be, and that
    came at about the same rate. Then the app stamps fixes on arrival, and the rider was only slow.
    """
    steps_s, slowest_s = dict[int, float](), -inf
    for count, row in enumerate(rows):
        if not count % _FIXES_A_STEP:
            yield
        if len(row) < 2:
            continue
        first, last = row[0], row[-1]
        sides = (max(first - 1, 0), first), (last, min(last + 1, len(times) - 1))
        silence_s, gap_m = max((times[b] - times[a], dist(points[a], points[b])) for a, b in sides)
        lasts_s, way_m = times[last] - times[first], dist(points[first], points[last])
        is_hurried, is_leap = (way_m > n * hurried_m_s * lasts_s for n in (1, 2))
        most_s = len(row) * (_AT_ONCE_S if is_hurried else _STAMPING_S)
        is_brief = lasts_s <= min(max(_HURRIED_S, most_s), _LONGEST_S)
        # The silence before a ride's first burst is not on record.
        is_first = is_leap and not first and 3 <= last < len(times) - 1
        if (_APART * lasts_s < silence_s or is_first) and (is_brief or is_leap):
            step_s = lasts_s / (len(row) - 1)
            steps_s[first] = step_s if lasts_s > _HURRIED_S else 0.0  # too brief to show a rate
            # Nobody stands, and is at once at a hurried speed. In a tunnel they get further.
            has_stood = gap_m <= 2 * (way_m / (len(row) - 1) + _ERROR_M)
            if is_leap or (is_hurried and has_stood) or step_s < _QUICKEST_S:
                slowest_s = max(slowest_s, step_s)
    return {first for first, step_s in steps_s.items() if step_s <= 2 * slowest_s}


def _even_tick_s(stamps: list[Stamp]) -> float:
    """The time from fix to fix, if most of the stamps agree on it, or else 0."""
    ticks_s = [(to_s - at_s) / (to - at) for (at, at_s), (to, to_s) in pairwise(stamps)]
    tick_s = median(ticks_s or [0.0])
    even = sum([abs(one_s - tick_s) <= _UNEVEN * tick_s for one_s in ticks_s])
    return tick_s if even >= _MOSTLY * len(ticks_s) else 0.0


def _are_in_order(points: list[Point]) -> Steps[bool]:
    """Whether a burst's fixes go on evenly from the first, which is the one before the burst.

    Stamps that jitter shuffle them, and a fix that is sent twice seems to leap and then stand.
    """
    if len(points) < 3 or dist(*points[:2]) > 2 * (dist(*points[1:3]) + _ERROR_M):
        return False
    for count, (a, b, c) in enumerate(zip(points, points[1:], points[2:], strict=False)):
        there, on = dist(a, b), dist(b, c)
        if min(there, on) > _ERROR_M and dist(a, c) < max(there, on):
            return False
        if not count % _FIXES_A_STEP:
            yield
    return True


def _first_live(times: list[float], first: int, end: int) -> list[int]:
    """Where a burst ends, if the live fixes of a quick recorder follow it in the same row."""
    steps_s = [b - a for a, b in pairwise(times[first : min(end, first + _MOST_STEPS)])]
    ordered = sorted(steps_s)
    sums_s = list(accumulate(ordered))
    live_s = ordered[bisect_left(sums_s, sums_s[-1] / 2)]  # most of the time passes in such steps
    beside = first or min(end, len(times) - 1)  # a ride's first row has none before it
    silence_s = times[beside] - times[beside - 1]
    if live_s * (len(steps_s) + 1) < _COVERED * (silence_s + sums_s[-1]):
        return []
    hurried = next(count for count, step_s in enumerate(steps_s) if step_s >= live_s / 2)
    return [first + hurried + 1] if hurried else []


def _newest(points: list[Point], burst: range, following: range) -> int:
    """It is the nearest to what follows. Stamps that jitter may have put them out of order."""
    if ahead := [points[fix] for fix in following[:_MOST_AHEAD]]:
        behind_m = [min([dist(points[fix], point) for point in ahead]) for fix in burst]
    else:
        behind_m = [-dist(points[fix], points[burst.start - 1]) for fix in burst]
    most_m = min(behind_m) + _ERROR_M
    return max(fix for fix, metres in zip(burst, behind_m, strict=True) if metres <= most_m)
