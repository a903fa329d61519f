"""Adds up a route's legs: their moving times by a formula, and their stops over fixed draws."""

import math
from array import array
from collections.abc import Callable, Sequence
from functools import cache, lru_cache
from operator import add, itemgetter
from random import Random
from typing import Final
from zlib import crc32

from hivewise.api.allowances import likely_unseen_s, towards
from hivewise.api.legs import Three, Times, deviation_of

CORRELATION: Final = 0.2
"""Between the log times of any two legs of one trip: the same driver meets the same day."""
SAME_DAYS: Final = 0.9
"""The same, if their experts have seen them slow on the same days."""
SHARED_GUESS: Final = {"nearby": 0.12, "free_flow": 0.25}
"""Added to the correlation of two legs that are filled in the same way."""
TAIL: Final = 0.22
"""In deviations, what rare long delays add to a leg's mean beyond what its interval shows."""
MOST_TAIL: Final = 0.1
"""In log time, the furthest that they lift its mean above its median. A leg with a wide interval
is wide because its experts met those delays, so they must not be added again."""
TAIL_CANCELS: Final = 0.98
"""Those delays also widen a trip's interval, as if a little less of the variance cancelled."""
DRAWS: Final = 255
"""Imagined journeys. Their median errs by under a tenth of the deviation of the stops' sum."""
_SHUFFLES: Final = 13  # applied in an order with no pattern, a few are as good as one for each leg
_SPREAD_GRID: Final = 0.05
_FIRST_FEW: Final = 4
_TO_FOLLOW: Final = 1 / 3  # of a route, the least that speaks for all of it
_ALIKE: Final = 0.15  # of a share of stops. It is under one step of their grid


def total(legs: list[Times]) -> Three:
    """The median and the 80% interval of driving them all.

    Each leg makes its share of the draws wait. Whether one light is red says nothing about the
    next, so the draws are shuffled between legs. A jam holds up the same draws on every leg.
    """
    if len(legs) == 1:
        return legs[0].whole
    seconds, _, _ = moving = _moving(legs)
    if not (delay_s := math.fsum([leg.delay_s for leg in legs])):
        return moving
    longer = 1 + likely_unseen_s([leg.allowance for leg in legs]) / delay_s
    deviation = deviation_of(moving)
    totals = [seconds * math.exp(deviation * rank) for rank in _ranks(DRAWS)]
    jams, jammed = [0.0] * DRAWS, _jammed(legs)
    for number, leg in enumerate(legs):
        # Also past a leg with no stops, or the total would leap when that leg began to have some.
        totals = list(_shuffle(crc32(b"%d" % number) % _SHUFFLES)(totals))
        for part, stops, is_jam in leg.waits:
            spread = math.sqrt(math.log(1 + (stops.wait_deviation_s / stops.wait_s) ** 2))
            held = jams if is_jam or number in jammed else totals
            wait_s = longer * part * stops.wait_s
            for draw, times in enumerate(_waits(stops.share, round(spread / _SPREAD_GRID))):
                held[draw] += times * wait_s
    totals = sorted(map(add, totals, _shuffle(_SHUFFLES)(jams)))
    return totals[DRAWS // 2], totals[DRAWS // 10], totals[-1 - DRAWS // 10]


def _jammed(legs: list[Times]) -> set[int]:
    """The places of legs that stop as often as a jam next to them.

    A device that learns a jam's roads one by one has nothing to compare the first few with.
    """
    found = set[int]()
    for numbers in range(len(legs)), range(len(legs) - 1, -1, -1):
        share, beside = 0.0, list[int]()
        for number in numbers:
            waits = legs[number].waits
            shares = [stops.share for _, stops, is_jam in waits if is_jam]
            is_like = all(abs(stops.share - share) < _ALIKE * share for _, stops, _ in waits)
            if waits and is_like and not shares:
                beside.append(number)
            else:
                found.update(beside if len(beside) <= _FIRST_FEW else ())
                share, beside = max(shares, default=0.0), []
        found.update(beside if len(beside) <= _FIRST_FEW else ())
    return found


@lru_cache(maxsize=256)
def _waits(share: float, spread: int) -> list[float]:
    """Of the draws that stop, longest first, as multiples of the mean wait."""
    stopping = share * DRAWS
    waits = [math.exp(spread * _SPREAD_GRID * rank) for rank in _ranks(math.ceil(stopping))]
    waits[-1] *= 1 + stopping - len(waits)
    scale = stopping / math.fsum(waits)
    return [scale * wait for wait in waits]


@cache
def _ranks(count: int) -> Sequence[float]:
    """Evenly spaced normal quantiles, highest first, by Tukey's form."""
    shares = [(place + 0.5) / count for place in range(count)]
    return array("d", [4.91 * ((1 - share) ** 0.14 - share**0.14) for share in shares])


@cache
def _shuffle(seed: int) -> Callable[[list[float]], Sequence[float]]:
    return itemgetter(*Random(seed).sample(range(DRAWS), DRAWS))


def _moving(legs: list[Times]) -> Three:
    """The legs' delays partly cancel, so a trip's interval is narrower than their sum.

    And its typical time is longer than theirs added up: a leg's typical time leaves out the rare
    delays, but a long trip meets some. As more cancels, it moves toward the sum of their means.
    """
    deviations = [deviation_of(leg.moving) for leg in legs]
    both = list(zip(legs, deviations, strict=True))
    spreads_s = [leg.moving[0] * deviation for leg, deviation in both]
    paces_s = [leg.moving[0] * min(deviation, leg.pace_spread) for leg, deviation in both]
    cancelled = (1 - _correlation(legs)) * (_products(spreads_s) - _products(paces_s))
    for source, shared in SHARED_GUESS.items():
        filled_s = [s for leg, s in zip(legs, spreads_s, strict=True) if leg.source == source]
        cancelled -= shared * _products(filled_s)
    cancelled = cancelled / math.fsum(spreads_s) ** 2 if cancelled else 0.0

    seconds = math.fsum([leg.moving[0] * math.exp(cancelled * _to_mean(leg, d)) for leg, d in both])
    plain_s, low_s, high_s = map(math.fsum, zip(*[leg.moving for leg in legs], strict=True))
    if not plain_s:
        return 0.0, 0.0, 0.0
    left = math.sqrt(1 - TAIL_CANCELS * cancelled)
    return seconds, seconds * (low_s / plain_s) ** left, seconds * (high_s / plain_s) ** left


def _correlation(legs: list[Times]) -> float:
    """Legs with stops cannot say how their moving times go, so they follow the others."""
    if not (shared_s := math.fsum([leg.same_days * leg.moving[0] for leg in legs])):
        return CORRELATION
    plain_s = math.fsum([_without_stops(leg) * leg.moving[0] for leg in legs])
    share = shared_s / max(plain_s, _TO_FOLLOW * math.fsum([leg.moving[0] for leg in legs]))
    return towards(CORRELATION, SAME_DAYS, share * share)


def _without_stops(leg: Times) -> float:
    return 1 - math.fsum([part for part, _, _ in leg.waits]) if leg.waits else 1.0


def _to_mean(leg: Times, deviation: float) -> float:
    """From its median, in log time. Where a leg has stops, its rare delays are among them."""
    lift = deviation * (TAIL * leg.tail * _without_stops(leg) + deviation / 2)
    # A few trips that are far apart may be of green and red lights, which they cannot show.
    most = max(MOST_TAIL, leg.allowance.blind * deviation * deviation)
    return min(lift, most) if leg.source == "answer" else lift


def _products(values: list[float]) -> float:
    """The sum of each value times each other one."""
    whole = math.fsum(values)
    return whole * whole - math.fsum([value * value for value in values])
