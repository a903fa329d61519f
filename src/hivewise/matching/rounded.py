"""Traces that were saved with too few digits, as by a spreadsheet.

Each fix may be a whole road from its true place or time, and every ride would err alike.
"""

from collections.abc import Sequence
from itertools import groupby, pairwise
from math import remainder
from operator import itemgetter
from statistics import median_low
from typing import Final, TypeAlias

from hivewise.model.lines import between_m

_MINUTE_S: Final = 60
_COARSE_DEGREES: Final = 0.001
_FEWEST_STEPS: Final = 5
"""Fewer different values may be round by chance."""
_MOVED_M: Final = 30.0
_SELDOM: Final = 0.1
_UNEVEN: Final = 0.05
"""The share by which a minute's count of fixes may differ from the usual one."""

Timed: TypeAlias = tuple[float, float, float]
"""A fix: Unix seconds, latitude and longitude."""


def check_places(fixes: Sequence[Timed]) -> None:
    """Raises ValueError if they lie on a grid of 70 m or so."""
    for axis, name in (1, "latitudes"), (2, "longitudes"):
        is_round = all(abs(remainder(fix[axis], _COARSE_DEGREES)) < 1e-9 for fix in fixes)
        if is_round and len({fix[axis] for fix in fixes}) >= _FEWEST_STEPS:
            raise ValueError(
                f"the {name} have only three decimals, too few to tell on which road the rider"
                " waited; export the trace with five or more"
            )


def with_seconds(fixes: Sequence[Timed]) -> list[Timed]:
    """In order of time. Times that are all whole minutes were cut short.

    If each minute has as many fixes, the recorder went by the clock, and their count gives their
    seconds. Raises ValueError if it does not.
    """
    fixes = sorted(fixes, key=itemgetter(0))
    if any(fix[0] % _MINUTE_S for fix in fixes):
        return fixes
    minutes = [list(some) for _, some in groupby(fixes, itemgetter(0))]
    moving = sum([_apart_m(some[0], some[-1]) > _MOVED_M for some in minutes])
    # Minutes at rest look alike whatever the recorder, so they tell nothing.
    travelled = sum([_apart_m(one[0], later[0]) > _MOVED_M for one, later in pairwise(minutes)])
    if moving <= _SELDOM * travelled:  # a fix a minute, of which the first is the truest
        return [some[0] for some in minutes]
    minutes = min(minutes, [some[::-1] for some in minutes], key=_seams_m)  # newest may be first
    counts = [len(some) for some in minutes]
    usual = median_low(counts[1:-1] or counts)
    if not (
        len(minutes) > 3
        and fixes[-1][0] - fixes[0][0] == _MINUTE_S * (len(minutes) - 1)
        and (1 - _UNEVEN) * usual <= min(counts[1:-1])
        and max(counts) <= (1 + _UNEVEN) * usual
        and _are_in_order(minutes)
    ):
        raise ValueError(
            "the times have no seconds, as when a spreadsheet has saved the file, and the fixes do"
            " not come evenly enough to tell them; export the trace with its seconds"
        )
    counts[0], counts[-1] = max(counts[0], usual), max(counts[-1], usual)
    skipped = [counts[0] - len(minutes[0]), *[0] * (len(minutes) - 1)]
    return [
        (at_s + _MINUTE_S * number / count, lat, lon)
        for some, count, first in zip(minutes, counts, skipped, strict=True)
        for number, (at_s, lat, lon) in enumerate(some, first)
    ]


def _are_in_order(minutes: list[list[Timed]]) -> bool:
    """Whether each minute begins about a step from the end of the last. Rows may be shuffled."""
    steps_m = [_apart_m(some[0], some[-1]) / max(len(some) - 1, 1) for some in minutes]
    return _seams_m(minutes) <= 2 * sum(steps_m) + _MOVED_M / 3 * len(minutes)


def _seams_m(minutes: list[list[Timed]]) -> float:
    return sum([_apart_m(one[-1], later[0]) for one, later in pairwise(minutes)])


def _apart_m(one: Timed, other: Timed) -> float:
    return between_m((one[2], one[1]), (other[2], other[1]))
