"""Tells walks from drives, among observations whose mode the app did not give.

A queue can be as slow as a walker, so this is a guess, and no tuning can make it right. It is
frozen, so that old stores go on publishing what they did. An answer that rests on it is labelled.
"""

from math import exp, pow, sqrt
from typing import Final

from hivewise.model.citymap import Segment
from hivewise.model.estimate import Stops
from hivewise.model.history import Trip
from hivewise.model.moments import evidence_of
from hivewise.model.posterior import STEP, Evidence
from hivewise.model.sifting import slowest_moving

_WALKING_KMH: Final = (2.5, 8.0)
_WALKING_PACE: Final = 3  # times the free-flow time, at least
LONGEST_LIGHT_S: Final = 120  # a steady delay that is shorter may be a signal's cycle
_RED_S: Final = 40.0  # an ordinary wait at a light
_WALKERS_WAIT_S: Final = 300  # the most that a walker waits to cross, on average
_WITH_TRIPS: Final = 0.75  # the power by which more trips take fewer waits for walks
_CLEAR_GAP: Final = 0.7  # in log time. It parts two groups even if one is too small to be fitted
_TO_SPLIT: Final = 5  # the fewest trips in which this test looks for two groups
_REACH: Final = 2  # deviations above the mean, within which any group of walks lies

# Deviations of log times. A jam is seldom the same from one day to the next.
_STEADY: Final = 0.226
_STEADY_IF_FEW: Final = 0.32  # in under two steps of trips
_STEADY_IF_DRIVEN: Final = 0.21  # beside drives, where a jam is likelier
_ONE_WALKER: Final = 0.1
"""To drop most of a road's trips and publish the rest is the worse mistake, so it takes more."""
_CHANCE: Final = 1.5  # over the root of their number, by which a sample's deviation may exceed it

_MANY: Final = 0.25  # of a context's trips. Fewer hardly move its typical time, whatever they were
_TRIPS_A_DAY: Final = 2.5  # within one hour, day after day. A walk there and back makes two


def may_hold_walks(road: Segment, evidence: Evidence) -> bool:
    """A quick test on the evidence of all trips. Nearly every context fails it."""
    if not evidence.count:
        return False
    slow_s, waits = exp(evidence.mean), evidence.waits
    delay_s = waits.mean_s if waits else slow_s * (exp(_REACH * _spread(evidence)) - 1)
    return _is_slow(road, slow_s + (delay_s if delay_s > LONGEST_LIGHT_S else 0))


def without_walks(road: Segment, trips: list[Trip], each: float) -> list[Trip]:
    """Of sorted trips that count, and that `may_hold_walks`. Each `stands_for` so many."""
    ordered = sorted([value for _, value in trips])
    gaps = [n for n in range(len(trips) - 2) if ordered[n + 1] - ordered[n] >= _CLEAR_GAP]
    slowest = ordered[gaps[-1]] if gaps else slowest_moving(ordered, _TO_SPLIT)
    quick = [trip for trip in trips if trip[1] <= slowest]
    slow = [trip for trip in trips if trip[1] > slowest]
    wait_s = _mean_s(slow) - _mean_s(quick) if slow else 0.0
    if _are_walks(road, quick, [], each):
        # A walker stops at lights too. Among long waits, the few shortest only look like walks.
        are_few = wait_s > _WALKERS_WAIT_S and 2 * evidence_of(quick, _TO_SPLIT).count < len(trips)
        return trips if are_few and not _are_walks(road, slow, [], each) else []
    if not slow:
        return trips
    if wait_s > LONGEST_LIGHT_S:
        return quick if _are_walks(road, slow, quick, each) else trips
    return [] if _are_walks(road, trips, [], each) else trips


def may_be_misjudged(road: Segment, trips: list[Trip], untold: list[Trip], each: float) -> bool:
    """Whether so many may be either walks or queues that its time depends on the guess."""
    slow = [trip for trip in untold if _is_walking_pace(road, exp(trip[1]))]
    if len(slow) < _MANY * len(trips):
        return False
    return not _are_traffic(slow, [t for t in trips if not _is_slow(road, exp(t[1]))], each)


def hidden_light_s(road: Segment) -> float:
    """An ordinary red, if the road is so short that those who mostly meet one seem to walk."""
    return _RED_S if _is_walking_pace(road, road.free_flow_s + _RED_S) else 0.0


def walked_s(road: Segment, stops: Stops, count: int) -> float:
    """A wait, times how far other riders' waits like it may have been taken for walks.

    Nothing tells a few of them from walks, so those that are published are too few.
    """
    waits_s = [stops.wait_s + side * stops.wait_deviation_s for side in (-1, 0, 1)]
    if any(s > LONGEST_LIGHT_S and _is_walking_pace(road, stops.moving_s + s) for s in waits_s):
        return stops.wait_s * pow(min(2 * STEP / count, 1), _WITH_TRIPS)
    return 0.0


def may_be_walked(road: Segment, log_s: float) -> bool:
    return _is_walking_pace(road, exp(log_s))


def _is_walking_pace(road: Segment, seconds: float) -> bool:
    return _is_slow(road, seconds) and _kmh(road, seconds) >= _WALKING_KMH[0]


def _are_walks(road: Segment, trips: list[Trip], drives: list[Trip], each: float) -> bool:
    evidence = evidence_of(trips, _TO_SPLIT)
    # The figures are of those that met no stop, which may be just the luckiest.
    if 2 * evidence.count <= len(trips) or _are_traffic(trips, drives, each):
        return False
    if not drives:
        most = _STEADY if evidence.count >= 2 * STEP else _STEADY_IF_FEW
    elif STEP <= len(drives) < len(trips):
        most = _ONE_WALKER * (1 + _CHANCE / sqrt(len(trips)))
    else:
        most = _STEADY_IF_DRIVEN
    return _is_walking_pace(road, exp(evidence.mean)) and _spread(evidence) < most


def _are_traffic(slow: list[Trip], drives: list[Trip], each: float) -> bool:
    """Whether they are too many for one person, and are not just passers-by among the cars."""
    days = {day for day, _ in slow}
    if len(days) < STEP or each * len(slow) < _TRIPS_A_DAY * len(days):
        return False
    jammed = days - {day for day, _ in drives}
    return len(slow) > len(drives) or 2 * len(jammed) > len(days)


def _is_slow(road: Segment, seconds: float) -> bool:
    return seconds > _WALKING_PACE * road.free_flow_s and _kmh(road, seconds) < _WALKING_KMH[1]


def _kmh(road: Segment, seconds: float) -> float:
    return 3.6 * road.length_m / seconds


def _spread(evidence: Evidence) -> float:
    return sqrt(evidence.squares / evidence.freedom)


def _mean_s(trips: list[Trip]) -> float:
    return sum([exp(value) for _, value in trips]) / len(trips)
