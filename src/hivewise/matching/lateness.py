"""How late each burst of fixes came, which their count shows if the recorder goes by the clock.

A late burst is followed by one that seems to come too soon. Time that a rider lost while a recorder
paused is never made up like that. journal/bugs/1764-late-batches.md has the measurements.
"""

from itertools import pairwise
from math import inf
from statistics import fmean, median
from typing import Final, TypeAlias

from hivewise.matching.course import Steps

_AHEAD: Final = 6
"""The most prompt of so many bursts is taken to have come on time."""
_MADE_UP: Final = -0.2
"""The correlation of each delay with the next. It is -0.5 for late bursts, and 0 for waits."""
_LONGEST_S: Final = 15.0
"""A longer delay counts as this, so that one tunnel does not outweigh all the rest."""
_JUMP_S: Final = 4.0
"""If the count leaves more than this unexplained between two bursts, their times are in doubt."""
_MOST_JUMPS: Final = 0.25
_SAMPLES: Final = 512

Span: TypeAlias = tuple[float, float]
Stamp: TypeAlias = tuple[int, float]
"""How many fixes had come, and when."""


def lateness(stamps: list[Stamp], bursts: list[int]) -> Steps[tuple[dict[int, float], list[Span]]]:
    """In seconds, for those places among the stamps. Then the spans that the count cannot time."""
    if len(stamps) <= _AHEAD or not _are_late(stamps[:_SAMPLES]):
        return {}, []
    yield
    tick_s = _tick_s(stamps[:_SAMPLES], _AHEAD)
    late_s, doubts = dict[int, float](), list[Span]()

    def behind_s(place: int) -> float:
        return stamps[place][1] - stamps[place][0] * tick_s

    def least_s(place: int) -> float:
        first = min(place, len(stamps) - _AHEAD)  # the last have too few after them
        return min(map(behind_s, range(first, first + _AHEAD)))

    for place in bursts:
        late_s[place] = behind_s(place) - least_s(place)
        if place and abs(least_s(place) - least_s(place - 1)) > _JUMP_S:
            since_s = stamps[place - 1][1] - late_s.get(place - 1, 0.0)
            doubts.append((since_s, stamps[place][1] - late_s[place]))
        yield
    # Many jumps show a recorder that pauses. Leaving out only those would leave out its waits.
    return late_s, [(-inf, inf)] if len(doubts) > _MOST_JUMPS * len(bursts) else doubts


def _are_late(stamps: list[Stamp]) -> bool:
    tick_s = _tick_s(stamps, 1)
    steps = [(to - first, to_s - from_s) for (first, from_s), (to, to_s) in pairwise(stamps)]
    delays_s = [_capped(seconds - count * tick_s) for count, seconds in steps]
    squares = sum([delay_s**2 for delay_s in delays_s])
    # Bursts that come by a timer are more even than their counts, and are on time.
    mean_s = fmean([seconds for _, seconds in steps])
    is_uneven = sum([_capped(seconds - mean_s) ** 2 for _, seconds in steps]) > squares / 2
    return is_uneven and sum([a * b for a, b in pairwise(delays_s)]) < _MADE_UP * squares


def _capped(seconds: float) -> float:
    return min(max(seconds, -_LONGEST_S), _LONGEST_S)


def _tick_s(stamps: list[Stamp], reach: int) -> float:
    """The recorder's usual time from fix to fix, between stamps that are up to so many apart."""
    return median(
        (to_s - from_s) / (to - first)
        for place, (first, from_s) in enumerate(stamps, 1)
        for to, to_s in stamps[place : place + reach]
    )
