"""Fixes that an app got many at once, and stamped as they came.

The rider then seems to stand, and to leap. Only the newest fix of each burst has a known time,
which is when the burst began to come. If it came late, the count of fixes shows by how much.
"""

from bisect import bisect_left
from itertools import accumulate, pairwise
from math import dist
from statistics import fmean, median
from typing import Final

from hivewise.matching.course import Point, Steps
from hivewise.model.context import Mode

_AT_ONCE_S: Final = 0.8
_HURRIED_M_S: Final = {"car": 30.0, "bus": 30.0, "bike": 12.0, "walk": 4.0}
_HURRIED_S: Final = 3.0
"""Two fixes may be of one burst if they come at once, or within this at a hurried speed."""
_APART: Final = 2.0
"""The silence beside a burst is at least so many times as long as the burst."""
_LONGEST_S: Final = 20.0
"""A longer row is a burst only at twice the hurried speed. A quick recorder may simply pause."""
_STAMPING_S: Final = 0.15
"""Fixes that come more slowly, at a speed that a rider could keep, may be a quick recorder's."""
_COVERED: Final = 0.75
"""A row ends in live fixes if so many, at their pace, would fill this share of its time."""
_ERROR_M: Final = 5.0
_LAGS: Final = 6
"""A burst's stamp is compared with those of so many others."""
_MADE_UP: Final = 2.5
"""Over 4 bursts, the square of the time lost is 4 times that over 1 if the rider lost it, and no
more than over 1 if it was only a late delivery."""
_MOST_AHEAD: Final = 16
_MOST_STEPS: Final = 4096
_FIXES_A_STEP: Final = 1024


def without_bursts(
    points: list[Point], times: list[float], mode: Mode
) -> Steps[tuple[list[Point], list[float]]]:
    """The fixes whose times can be believed. No two of those share a time."""
    hurried_m_s, starts = _HURRIED_M_S[mode], [0]
    for fix in range(1, len(times)):
        seconds = times[fix] - times[fix - 1]
        is_hurried = dist(points[fix - 1], points[fix]) > hurried_m_s * seconds
        if seconds >= (_HURRIED_S if is_hurried else _AT_ONCE_S):
            starts.append(fix)
        if not fix % _FIXES_A_STEP:
            yield
    true, bursts = list[tuple[int, float]](), dict[int, int]()
    for first, end in pairwise([*starts, len(times)]):
        if end - first > 2:
            starts += _first_live(times, first, end)
            yield
    starts = [*sorted(starts), len(times), len(times)]
    for count, (first, end) in enumerate(pairwise(starts[:-1])):
        row, lasts_s = range(first, end), times[end - 1] - times[first]
        silence_s = max(
            times[first] - times[max(first - 1, 0)],
            times[min(end, len(times) - 1)] - times[end - 1],
        )
        way_m, hurried_m = dist(points[first], points[end - 1]), hurried_m_s * lasts_s
        step_s = _AT_ONCE_S if way_m > hurried_m else _STAMPING_S
        is_brief = lasts_s <= min(max(_HURRIED_S, step_s * len(row)), _LONGEST_S)
        is_leap = way_m > 2 * hurried_m
        # The silence before a ride's first burst is not on record.
        is_apart = _APART * lasts_s < silence_s or (is_leap and not first and 3 < end < len(times))
        if len(row) > 1 and is_apart and (is_brief or is_leap):
            bursts[len(true)] = end - 1
            true.append((_newest(points, row, range(end, starts[count + 2])), times[first]))
            yield
        else:
            true += [
                (fix, times[fix]) for fix in row if fix == first or times[fix] > times[fix - 1]
            ]
        if not count % _FIXES_A_STEP:
            yield
    if bursts:
        stamps = [(bursts.get(place, fix), time) for place, (fix, time) in enumerate(true)]
        late_s, stamped, true = (yield from _lateness(stamps, list(bursts))), true, []
        for place, (fix, time) in enumerate(stamped):
            time -= late_s.get(place, 0.0)
            if not true or time > true[-1][1]:
                true.append((fix, time))
    return [points[fix] for fix, _ in true], [time for _, time in true]


def _lateness(stamps: list[tuple[int, float]], bursts: list[int]) -> Steps[dict[int, float]]:
    """How late those bursts came, in seconds. Each stamp has the count of fixes before it.

    A recorder that goes by the clock writes at one rate, so the bursts after a late one seem to
    make up the time. Time that a rider lost while a recorder paused is never made up.
    """
    if len(stamps) <= _LAGS:
        return {}
    firsts = range(0, len(stamps) - 1, len(stamps) // _FIXES_A_STEP + 1)
    pairs = [(stamps[n], later) for n in firsts for later in stamps[n + 1 : n + 1 + _LAGS]]
    tick_s = median([(to_s - from_s) / (to - first) for (first, from_s), (to, to_s) in pairs])
    behind_s = [time - count * tick_s for count, time in stamps]
    yield
    near, far = (
        fmean([(behind_s[n + lag] - behind_s[n]) ** 2 for n in firsts if n + lag < len(stamps)])
        for lag in (1, 4)
    )
    late_s = dict[int, float]()
    for place in bursts if far < _MADE_UP * near else ():
        first = min(place, len(stamps) - _LAGS)  # the last have too few after them
        late_s[place] = behind_s[place] - min(behind_s[first : first + _LAGS])
        yield
    return late_s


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
