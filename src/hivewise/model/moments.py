"""From a context's trips to its evidence. The types are apart, so that this can be compiled."""

from collections import Counter
from math import exp, pow, sqrt
from typing import Final

import msgspec

from hivewise.model.history import Trip
from hivewise.model.posterior import (
    HALF_LIFE_DAYS,
    NO_EVIDENCE,
    STEP,
    USUAL_SPREAD,
    Evidence,
    Waits,
)
from hivewise.model.sifting import lone, median, slowest_moving

_KNEE: Final = 2.0  # deviations, beyond which a trip is more likely an incident than the road
_SLOPE: Final = 0.3  # of its influence beyond the knee. Above 0, so that it still counts
_TO_DEVIATION: Final = 1.25  # from the mean distance
_USUAL_WEIGHT: Final = 7  # in trips. It gives way wholly to twice as many
_MOST_HALVINGS: Final = 30.0  # so that no weight is ever 0
_LEAST_STEP_WEIGHT: Final = 2.5  # times its heaviest trip's. Three in a row always weigh alike


def evidence_of(trips: list[Trip], fewest_to_split: int = 4) -> Evidence:
    """Of sorted trips, all of which count."""
    if len(trips) < 2:
        return NO_EVIDENCE
    ordered = sorted([value for _, value in trips])
    today, slowest = trips[-1][0], slowest_moving(ordered, fewest_to_split)
    if slowest == ordered[-1]:
        evidence = _moments(trips, ordered, today)
        if len(trips) < 2 * STEP:
            evidence = msgspec.structs.replace(evidence, middle=median(ordered))
        if (odd := lone(ordered)) is None:
            return evidence
        # It widens the interval, but the median is among the others.
        middle = (sum(ordered) - odd) / (len(ordered) - 1)
        return msgspec.structs.replace(evidence, mean=evidence.mean + middle - evidence.median)
    moving = [trip for trip in trips if trip[1] <= slowest]
    evidence = _moments(moving, ordered[: len(moving)], today)
    waits = _waits([trip for trip in trips if trip[1] > slowest], evidence)
    return msgspec.structs.replace(
        evidence, repeats=evidence.weight * _repeated(trips), waits=waits
    )


def is_a_step(before: list[Trip], after: list[Trip]) -> bool:
    """Whether evidence from these two sorted lists differs by enough trips to hide each of them.

    A trip hides another only as far as it weighs, so a few from years ago do not hide today's.
    """
    weights = _only_in(after, before) + _only_in(before, after)
    return len(weights) >= STEP and sum(weights) >= _LEAST_STEP_WEIGHT * max(weights)


def _only_in(trips: list[Trip], others: list[Trip]) -> list[float]:
    """The weights of the trips that the others lack."""
    weights = dict(zip(trips, _weights(trips, trips[-1][0]), strict=True))
    return [weights[trip] for trip in (Counter(trips) - Counter(others)).elements()]


def _moments(trips: list[Trip], ordered: list[float], today: int) -> Evidence:
    """Sums powers of the distance from the median, then moves them to the mean."""
    centre = median(ordered)
    knee = _KNEE * _deviation(sorted([abs(value - centre) for value in ordered]))
    weights = _weights(trips, today)
    first = second = third = 0.0
    for place, each in enumerate(weights):
        off = trips[place][1] - centre
        if off > knee:
            off = knee + _SLOPE * (off - knee)
        elif off < -knee:
            off = _SLOPE * (off + knee) - knee
        first += (term := each * off)
        second += (term := term * off)
        third += term * off
    weight = sum(weights)
    shift = first / weight
    return Evidence(
        len(trips),
        weight,
        centre + shift,
        max(second - first * shift, 0.0),
        today,
        third - 3 * shift * second + 2 * first * shift * shift,
        weight * _repeated(trips),
    )


def _repeated(trips: list[Trip]) -> float:
    """The share that were not the first of their day."""
    return 1 - len({day for day, _ in trips}) / len(trips)


def _deviation(distances: list[float]) -> float:
    """From sorted distances to the median. A few trips borrow from the usual spread.

    The device's own prior would make this depend on the order in which its roads were learned.
    """
    count = len(distances)
    # The mean of the distances, where the largest count as no more than the one before them.
    kept = count - 1 - count // 12
    own = (
        _TO_DEVIATION * (sum(distances[:kept]) + (count - kept) * distances[kept - 1]) / (count - 1)
    )
    usual = max(_USUAL_WEIGHT - count / 2, 0)
    return sqrt((usual * USUAL_SPREAD**2 + count * own * own) / (usual + count))


def _waits(stopped: list[Trip], moving: Evidence) -> Waits:
    moving_s, weights = exp(moving.mean), _weights(stopped, moving.day)
    waits = [(each, exp(trip[1]) - moving_s) for each, trip in zip(weights, stopped, strict=True)]
    weight, count = sum(weights), len(stopped)
    mean_s = sum(each * wait_s for each, wait_s in waits) / weight
    variance = sum(each * (wait_s - mean_s) ** 2 for each, wait_s in waits) / weight
    share = weight / (weight + moving.weight)
    return Waits(count, share, mean_s, sqrt(variance * count / (count - 1)))


def _weights(trips: list[Trip], today: int) -> list[float]:
    """Trips share one weight in groups of `STEP` or more. The oldest group takes the remainder.

    Otherwise one new trip among old ones would outweigh them, and the step would reveal it.
    """
    weights = [_fade(today - day) for day, _ in trips]
    end = len(trips)
    while end:
        start = end - STEP if end >= 2 * STEP else 0
        weights[start:end] = [sum(weights[start:end]) / (end - start)] * (end - start)
        end = start
    return weights


def _fade(age_days: int) -> float:
    return pow(0.5, min(age_days / HALF_LIFE_DAYS, _MOST_HALVINGS))
