"""Rounds evidence before anything is published or computed from it, against two kinds of reader.

One wants a single trip. Steps of 3 rest on the disk's memory, and a wiped or restored disk may
publish the same trips again with one more, one fewer or one swapped. So the grids of the time and
the deviation are a few times as wide as the distance that one ordinary trip moves them.

The other wants to follow a rider from zone to zone, by whatever is the same all along a commute:
the number of trips, the day of the last, and the device's prior. So each of those has a few values
only, which many riders share. journal/linking.md has the measurements.
"""

from bisect import bisect_right
from functools import lru_cache
from math import exp, floor, frexp, ldexp, log, log2, sqrt
from typing import Final

from hivewise.model.posterior import STEP, USUAL_SPREAD, Evidence, Waits

REVISION: Final = 13
"""Raise it when the same evidence would be published differently, so that versions change too."""
TIME_GRID: Final = 0.01
"""The finest, in log time."""
COUNTS: Final = (3, 6, 12, 24, 48, 96)
"""Every count that is ever published."""
PERIOD_DAYS: Final = 14
"""Dates are known only by their period, so all devices' knowledge ages on the same night."""

_WIDTH: Final = 5.9
"""Times the share of one trip. Under 6, so that rounding moves no time by over a deviation."""
# These two are in steps of the time grid.
_LEAST_DEVIATION: Final = 0.1  # nothing published can show less
_WIDEST: Final = 32  # as for 3 ordinary trips. Wilder ones are hidden as well by it, in seconds
_DISCOUNT: Final = 1.6
"""Age and shared days lower a count only beyond this factor, or commuters would differ by them."""
_WAIT_GRIDS: Final = (1 / 32, 1 / 2)  # the finest and the widest, in log time
_COARSE: Final = log(2) / 2  # the grid of the odds of a stop, and of the waits' deviation


def rounded(evidence: Evidence) -> Evidence:
    """All that may shape an estimate, or the prior of another context. Its mean is the median."""
    if not evidence.count:
        return evidence
    trips = _count(evidence.count, evidence.weight)
    count, waits = trips, evidence.waits
    # Stopped trips count too, or routing would prefer riders who were lucky at the lights.
    moving = 1 - waits.share if waits else 1
    if waits:
        count = _count(evidence.count + waits.count, evidence.weight / moving)
    if evidence.repeats:
        count = _count(count, evidence.independent / moving)
    own = max(sqrt(evidence.squares / evidence.freedom) / TIME_GRID, _LEAST_DEVIATION)
    if evidence.count < STEP:  # two that kept moving get the widest grid, even if they agree
        own = USUAL_SPREAD / TIME_GRID
    width = _WIDTH / trips
    deviation, grid = _deviation(floor(log2(own) / _power_below(width)), width)
    time = (floor((evidence.median / TIME_GRID + 0.5) / grid) + 0.5) * grid - 0.5
    if evidence.middle is not None:
        time = _near(time, evidence.middle / TIME_GRID)
    day = evidence.day - evidence.day % PERIOD_DAYS
    squares = (count - 1) * deviation * deviation
    return Evidence(count, count, time * TIME_GRID, squares, day, waits=waits and _waits(waits))


def _near(time: float, middle: float) -> float:
    """Moves it by halves of the widest grid, until it is within one of the trips' own median.

    Their mean is the better estimate, but rounding may have taken it further the same way.
    """
    return time + int((middle - time) / (_WIDEST / 2)) * _WIDEST / 2


def _waits(waits: Waits) -> Waits:
    """On grids as wide as the time's. Two trips are hidden by the widest, even if they agree."""
    finest, widest = _WAIT_GRIDS
    spread = _middle(max(waits.deviation_s / waits.mean_s, finest), _COARSE)
    grid = _power_below(
        min(max(_WIDTH * spread / _count(waits.count, waits.count), finest), widest)
    )
    if waits.count < STEP:
        spread, grid = widest / 2, widest
    odds = _middle(min(max(waits.share, 0.005), 0.995) / max(1 - waits.share, 0.005), _COARSE)
    mean_s = _middle(waits.mean_s, grid)
    return Waits(0, odds / (1 + odds), mean_s, spread * mean_s)


def _middle(value: float, width: float) -> float:
    """Of the value's cell, on a logarithmic grid."""
    return exp((floor(log(value) / width) + 0.5) * width)


def rounded_prior(variance: float) -> float:
    """The nearest power of 2 times the usual variance."""
    return ldexp(USUAL_SPREAD**2, round(log2(variance / USUAL_SPREAD**2)))


def _count(count: int, worth: float) -> int:
    worth *= _DISCOUNT
    return COUNTS[bisect_right(COUNTS, count if count < worth else worth, 1) - 1]


@lru_cache(maxsize=1024)
def _deviation(cell: int, width: float) -> tuple[float, float]:
    """The middle of a cell of the deviation's grid, and the width of the time's grid there.

    That follows the trips' own deviation, not the prior, so trips that agree get their own time.
    """
    deviation = 2 ** ((cell + 0.5) * _power_below(width))
    return deviation * TIME_GRID, _power_below(min(max(width * deviation, 1), _WIDEST))


@lru_cache(maxsize=1024)
def _power_below(width: float) -> float:
    """Grids of powers of 2 nest, so one value seen on many tells no more than on the finest."""
    return ldexp(0.5, frexp(width)[1])
