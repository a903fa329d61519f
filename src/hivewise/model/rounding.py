"""Rounds evidence so coarsely that one trip cannot be read from the difference that it makes.

Steps of 3 rest on the disk's memory. A wiped or restored disk may publish the same trips again with
one more, one fewer or one swapped, and then only this protects that trip. It needs no memory and no
secret: each grid is a few times as wide as the distance that one ordinary trip moves its figure.
"""

from math import floor, frexp, ldexp, log2, sqrt
from typing import Final

from hivewise.model.posterior import STEP, Evidence

REVISION: Final = 1
"""Raise it when the same evidence would be published differently, so that versions change too."""
TIME_GRID: Final = 0.01
"""The finest, in log time."""

_WIDTH: Final = 5.9
"""Times the share of one trip. Under 6, so that rounding moves no time by over a deviation."""
_LEAST_DEVIATION: Final = 0.1  # in steps of the time grid, where nothing published can show less


def rounded(evidence: Evidence) -> Evidence:
    """All that may shape an estimate, or the prior of another context."""
    if not evidence.count:
        return evidence
    freedom = evidence.freedom
    width = _WIDTH / max(evidence.weight, STEP)  # trips share a weight in groups of STEP
    own = max(sqrt(evidence.squares / freedom) / TIME_GRID, _LEAST_DEVIATION)
    deviation = 2 ** _middle(log2(own), width)
    # By the trips' own deviation, and not the prior's: trips that agree get the time they agree on.
    time = _middle(evidence.mean / TIME_GRID + 0.5, max(width * deviation, 1)) - 0.5
    squares = freedom * (deviation * TIME_GRID) ** 2
    return Evidence(evidence.count, evidence.weight, time * TIME_GRID, squares, evidence.day)


def _middle(value: float, width: float) -> float:
    """Of the value's place on a grid, whose width is rounded down to a power of 2.

    Such grids nest, so seeing one value on many of them tells no more than the finest does.
    """
    width = ldexp(0.5, frexp(width)[1])
    return (floor(value / width) + 0.5) * width
