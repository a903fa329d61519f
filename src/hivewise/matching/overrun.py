"""Fixes that a navigator made up. With no signal it goes on at the same speed, even in a jam.

The true ones then return behind its last guess, and the ride seems to pass one place twice.
"""

from bisect import bisect_left
from collections.abc import Sequence
from itertools import pairwise
from math import dist
from typing import Final

from hivewise.matching.course import Point, Steps
from hivewise.matching.lateness import Span
from hivewise.matching.paths import FASTEST_M_S, SPACING_M

_SILENCE_S: Final = (10.0, 900.0)
"""After a longer one, the rider may well have come round again."""
_SILENT_STEPS: Final = 3
_OVERRUN_S: Final = 120.0
"""For so long a navigator may guess beyond the place where the true fixes return."""
_BEFORE_S: Final = 60.0
"""And for so long before it. The rider lost the time somewhere along there."""
_STEADY_S: Final = 30.0
"""Guesses and true fixes go on steadily, where wild ones leap back or wander."""
_DIRECT: Final = 0.7  # the straight line over the way
_SAME_WAY: Final = 0.8  # the cosine between two headings
_SAMPLES: Final = 256


def without_overruns(
    points: list[Point], times: list[float]
) -> Steps[tuple[list[int], list[Span]]]:
    """The numbers of the fixes that are left. Then the spans that may rest on guesses."""
    true, spans = list(range(min(len(points), 2))), list[Span]()
    for fix in range(2, len(points)):
        least_s = max(_SILENCE_S[0], _SILENT_STEPS * (times[fix - 1] - times[fix - 2]))
        is_silence = least_s < times[fix] - times[fix - 1] < _SILENCE_S[1]
        has_moved = dist(points[fix - 1], points[fix]) > SPACING_M
        if has_moved and (is_silence or _leaps(points, times, fix - 1, fix)):
            if (place := _passed_at(points, times, true, fix)) is not None:
                del true[place + 1 :]
                from_s = times[true[-1]] - _BEFORE_S
                while spans and spans[-1][1] >= from_s:
                    from_s = min(from_s, spans.pop()[0])
                spans.append((from_s, times[fix]))
            yield
        elif not fix % (4 * _SAMPLES):
            yield
        true.append(fix)
    return true, spans


def _passed_at(points: list[Point], times: list[float], true: list[int], fix: int) -> int | None:
    """Where among the fixes so far the ride left that one's place before, in the same direction."""
    since = bisect_left(true, times[fix - 1] - _OVERRUN_S, key=times.__getitem__)
    places = _thinned(range(since, len(true)))
    place = min(places, key=lambda place: dist(points[true[place]], points[fix]))
    if dist(points[true[place]], points[fix]) > SPACING_M:
        return None
    later = range(fix, min(bisect_left(times, times[fix] + _STEADY_S) + 1, len(times)))
    then, now = (_heading(points, times, _thinned(some)) for some in (true[place:], later))
    return place if (then * now.conjugate()).real >= _SAME_WAY else None


def _heading(points: list[Point], times: list[float], fixes: Sequence[int]) -> complex:
    """In which they set off, as a unit vector. It is 0 unless they go on steadily."""
    if any(
        _leaps(points, times, a, b) or times[b] - times[a] > _STEADY_S for a, b in pairwise(fixes)
    ):
        return 0
    ways = [complex(*points[fix]) - complex(*points[fixes[0]]) for fix in fixes]
    far = [way for way in ways if abs(way) > SPACING_M]
    steps_m = [abs(b - a) for a, b in pairwise(ways) if abs(b - a) > SPACING_M]
    return far[0] / abs(far[0]) if far and abs(ways[-1]) >= _DIRECT * sum(steps_m) else 0


def _leaps(points: list[Point], times: list[float], one: int, later: int) -> bool:
    return dist(points[one], points[later]) > SPACING_M + FASTEST_M_S * (times[later] - times[one])


def _thinned(numbers: Sequence[int]) -> Sequence[int]:
    return numbers[:: len(numbers) // _SAMPLES + 1]
