"""What the moments of a commute's steps give away, under the hold-back and two simpler rules.

    python -m bench.privacy.holdback

An observer sees when each leg's step comes out, and knows that they are one rider's. It guesses the
trip's end from the first, the mean or the last of those moments, whichever does best.
"""

from bisect import bisect
from collections import defaultdict
from collections.abc import Callable
from itertools import pairwise
from math import inf
from random import Random
from statistics import fmean

from hivewise.model.holdback import HoldBack, Leg

TRIPS = 5000
Rule = Callable[[list[Leg], Random], list[float]]


def commute(random: Random) -> list[Leg]:
    """It ends at time 0, and has a new zone every third leg."""
    legs, ends_at = [], 0.0
    for key in reversed(range(random.randint(6, 40))):
        starts_at = ends_at - random.lognormvariate(3.6, 0.4)
        legs.append(Leg(key, key // 3, starts_at, ends_at))
        ends_at = starts_at
    return legs[::-1]


def one_wait_from_each_leg(legs: list[Leg], random: Random) -> list[float]:
    wait_s = random.uniform(300, 1200)
    return [leg.ends_at + wait_s for leg in legs]


def a_wait_for_each_zone(legs: list[Leg], random: Random) -> list[float]:
    waits_s = {leg.zone: random.uniform(300, 1200) for leg in legs}
    return [waits_s[leg.zone] for leg in legs]


def the_hold_back(legs: list[Leg], random: Random) -> list[float]:
    held, out, now = HoldBack(random.randbytes(32)), {}, 0.0
    for leg in legs:
        held.add([leg], leg.ends_at)
    while (now := held.next_at(now)) < inf:
        out |= dict.fromkeys(held.release(now).free, now)
    return [out[leg.key] for leg in legs]


def narrowest_s(guesses: list[float], share: float) -> float:
    ordered, count = sorted(guesses), int(share * len(guesses))
    return min(last - first for first, last in zip(ordered, ordered[count - 1 :], strict=False))


def within(guesses: list[float], width_s: float) -> float:
    ordered = sorted(guesses)
    return max(bisect(ordered, at + width_s) - n for n, at in enumerate(ordered)) / len(ordered)


def measure(rule: Rule) -> None:
    random = Random(1)
    trips = [commute(random) for _ in range(TRIPS)]
    seen = [rule(legs, random) for legs in trips]
    guesses = [[guess(moments) for moments in seen] for guess in (min, fmean, max)]
    legs_timed = fmean(
        abs(after - before - (leg.ends_at - leg.starts_at)) < 1
        for legs, moments in zip(trips, seen, strict=True)
        for leg, (before, after) in zip(legs[1:], pairwise(moments), strict=True)
    )
    print(
        f"{rule.__name__}: legs timed to 1 s {legs_timed:.1%};"
        f" shown within 5 minutes of the end {fmean(min(m) < 300 for m in seen):.0%};"
        f" window that holds 95% of ends {min(narrowest_s(g, 0.95) for g in guesses) / 60:.1f} min;"
        f" ends in the best 5 minutes {max(within(g, 300) for g in guesses):.0%}"
    )


def at_the_edges_of_an_hour(heeded: bool) -> None:
    """The observer also knows the hour from the context, and goes by the first of 8 zones."""
    random, ends = Random(1), defaultdict(list)
    for _ in range(20 * TRIPS):
        held, ends_at = HoldBack(random.randbytes(32)), random.uniform(0, 3600)
        hour_at = 0.0 if heeded else None
        held.add([Leg(zone, zone, ends_at - 1, ends_at, hour_at) for zone in range(8)], ends_at)
        ends[held.next_at(ends_at) // 60].append(ends_at)
    windows = [(narrowest_s(each, 0.95), len(each)) for each in ends.values() if len(each) > 50]
    placed = sum(trips for window_s, trips in windows if window_s < 600) / (20 * TRIPS)
    print(
        f"hour {'heeded' if heeded else 'ignored'}: for the most telling minute of a step, 95% of"
        f" ends lie in {min(windows)[0] / 60:.1f} min; in under 10 for {placed:.1%} of trips"
    )


if __name__ == "__main__":
    for rule in (one_wait_from_each_leg, a_wait_for_each_zone, the_hold_back):
        measure(rule)
    for heeded in (False, True):
        at_the_edges_of_an_hour(heeded)
