"""Fixes that an app got many at once, and stamped as they came.

The rider then seems to stand, and to leap. Only the newest fix of each burst has a known time,
which is when the burst began to come.
"""

from itertools import pairwise
from math import dist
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
_ERROR_M: Final = 5.0
_MOST_AHEAD: Final = 16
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
    true = list[tuple[int, float]]()
    starts += len(times), len(times)
    for count, (first, end) in enumerate(pairwise(starts[:-1])):
        row, lasts_s = range(first, end), times[end - 1] - times[first]
        silence_s = max(
            times[first] - times[max(first - 1, 0)],
            times[min(end, len(times) - 1)] - times[end - 1],
        )
        is_leap = dist(points[first], points[end - 1]) > 2 * hurried_m_s * lasts_s
        if len(row) > 1 and _APART * lasts_s < silence_s and (lasts_s <= _LONGEST_S or is_leap):
            true.append((_newest(points, row, range(end, starts[count + 2])), times[first]))
            yield
        else:
            true += [
                (fix, times[fix]) for fix in row if fix == first or times[fix] > times[fix - 1]
            ]
        if not count % _FIXES_A_STEP:
            yield
    return [points[fix] for fix, _ in true], [time for _, time in true]


def _newest(points: list[Point], burst: range, following: range) -> int:
    """It is the nearest to what follows. Stamps that jitter may have put them out of order."""
    if ahead := [points[fix] for fix in following[:_MOST_AHEAD]]:
        behind_m = [min([dist(points[fix], point) for point in ahead]) for fix in burst]
    else:
        behind_m = [-dist(points[fix], points[burst.start - 1]) for fix in burst]
    most_m = min(behind_m) + _ERROR_M
    return max(fix for fix, metres in zip(burst, behind_m, strict=True) if metres <= most_m)
