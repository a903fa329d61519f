"""Whether an answer rests on trips that the rest of the city would put in another context."""

from collections.abc import Callable
from math import log
from typing import Final

from hivewise.model.confidence import NO_PRIOR, estimate
from hivewise.model.history import Trip, trips_of
from hivewise.model.moments import evidence_of
from hivewise.model.posterior import STEP
from hivewise.model.sifting import counted

_ALIKE: Final = (0.05, 0.15, 0.15)
"""How far the typical time and each end of its interval may move, in logarithms."""


def rests_on(history: bytes, is_disputed: Callable[[int], bool]) -> bool:
    """Whether the figures would be others without the trips of those days."""
    trips = trips_of(history)
    rest = [trip for trip in trips if not is_disputed(trip[0])]
    if len(rest) == len(trips):
        return False
    whole, without = _figures(trips), _figures(rest)
    if whole is None or without is None:
        return True
    return any(abs(log(a / b)) > most for a, b, most in zip(whole, without, _ALIKE, strict=True))


def _figures(trips: list[Trip]) -> tuple[float, float, float] | None:
    if len(trips) < STEP or len(trips := counted(trips)) < STEP:
        return None
    figures = estimate(evidence_of(trips), NO_PRIOR, trips[-1][0])
    return figures.seconds, figures.low_s, figures.high_s
