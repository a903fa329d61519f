"""Can an observer who reads every field of every answer link a rider's home to their work?

    python -m bench.privacy.linking [--riders N] [--cities N] [--seed N]

Riders commute across a grid. The observer sees the most confident answer for every road, morning
and evening, under an alias that differs from zone to zone. It joins those pieces by their shape on
the map and by their figures, with a classifier trained on other cities whose riders it was told.
A rider is linked if one chain is 95% theirs and ends within a block of both home and work.
"""

import argparse
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from datetime import timedelta
from itertools import pairwise, product
from math import dist, log
from random import Random
from statistics import fmean, mode
from typing import NamedTuple

import numpy as np
from scipy.optimize import minimize
from scipy.spatial.distance import cdist
from scipy.special import expit

from bench.model.studies import TODAY
from hivewise.model.citymap import CityMap, Segment, zone_at
from hivewise.model.coarse import PER, Coarse
from hivewise.model.confidence import entropy_of
from hivewise.model.context import Context, context_of, slot_of, split
from hivewise.model.estimate import Estimate
from hivewise.model.publishing import Model

SIDE, BLOCK_M, LEG_S, FREE_FLOW_S = 16, 200, 20, 15
HOURS = (8, 17)
BARS = (-2.0, -1.0, 0.0, 1.0)
"""The least log odds at which two pieces are joined. The observer is credited with its best."""
WEEKDAYS = [d.toordinal() for n in range(2, 200) if (d := TODAY - timedelta(n)).weekday() < 5]

Junction = tuple[int, int]
Leg = tuple[Junction, Junction, bool]
"""The end nearer home, the end nearer work, and whether it is driven in the evening."""


@dataclass
class Rider:
    home: Junction
    work: Junction
    trips: int
    pace: float
    spread: float
    model: Model
    said: dict[Leg, Estimate]
    """In the order of driving."""


@dataclass
class Piece:
    """All the answers under one alias."""

    rider: Rider
    zone: int
    said: dict[Leg, Estimate]


class Pairs(NamedTuple):
    pieces: list[Piece]
    columns: np.ndarray
    """What is known of each pair of pieces."""
    possible: np.ndarray
    """Whether the two can be one rider's at all."""


Clues = Callable[[Piece], tuple[list[object], list[float]]]
"""What may be equal all along a commute, and what may be similar."""


def every_field(piece: Piece) -> tuple[list[object], list[float]]:
    """The device's prior is handed over too, in case it can be worked out from the variances."""
    said = piece.said.values()
    idle = mode(round(e.entropy - entropy_of(e.variance, e.count), 2) > 0 for e in said)
    similar = [fmean(log(e.variance) for e in said), fmean(log(e.seconds) for e in said)]
    return [mode(e.count for e in said), idle, piece.rider.model.prior[0]], similar


def coarse_pace(piece: Piece) -> float:
    """Of its class of road, as a keeper has it. A rider sees only the pool of all of them."""
    model = piece.rider.model
    own = [model.estimates[c].seconds for c in model.coarse if split(c)[0] == piece.zone]
    return fmean(map(log, own or [PER * LEG_S / FREE_FLOW_S / 1.5]))


def with_coarse(piece: Piece) -> tuple[list[object], list[float]]:
    equal, similar = every_field(piece)
    return [*equal, coarse_pace(piece)], [*similar, coarse_pace(piece)]


OBSERVERS: dict[str, Clues] = {
    "the map alone": lambda piece: ([], []),
    "every field": every_field,
    "those and its coarse answers": with_coarse,
    "those and an exact count": lambda p: ([*every_field(p)[0], p.rider.trips], every_field(p)[1]),
    "a lasting name": lambda piece: ([id(piece.rider)], []),
}


def commuters(count: int, random: Random, alike: bool) -> list[Rider]:
    """Unless `alike`, each has a pace, a steadiness and a last day of their own."""
    junctions = list(product(range(SIDE), repeat=2))
    offices, riders = random.choices(junctions, k=8), []
    while len(riders) < count:
        home, work = random.choice(junctions), random.choice(offices)
        if dist(home, work) * BLOCK_M < 1500:
            continue
        legs = [(*way, back) for back in (False, True) for way in _route(home, work, random)]
        trips = max(3, min(40, round(random.lognormvariate(log(16), 0.6))))
        pace, spread, away = 0.0, 0.2, 0
        if not alike:
            pace, spread = random.gauss(0, 0.05), 0.2 * random.lognormvariate(0, 0.15)
            away = int(random.expovariate(1 / 5))
        exits = {
            context_for(a): split(context_for(b))[0] for a, b in pairwise(legs) if a[2] == b[2]
        }
        samples = [
            (
                context,
                day,
                LEG_S * random.lognormvariate(pace, spread),
                False,
                False,
                exits.get(context),
            )
            for day in WEEKDAYS[away : away + trips]
            for context in map(context_for, legs)
        ]
        model = Model.from_history(samples, TODAY, secret=len(riders).to_bytes(4))
        said = {leg: model.estimates[context_for(leg)] for leg in legs}
        Coarse(model, city_of(legs), tells_hours=False)
        riders.append(Rider(home, work, trips, pace, spread, model, said))
    return riders


def context_for(leg: Leg) -> Context:
    (x, y), (next_x, next_y), evening = leg
    segment = ((x * SIDE + y) * SIDE + next_x) * SIDE + next_y
    return context_of(segment, slot_of("weekday", HOURS[evening], "clear"))


def city_of(legs: Iterable[Leg]) -> CityMap:
    roads = {split(context_for(leg))[0]: leg for leg in legs}
    return CityMap(Segment(n, 0, 1, *middle_of(leg), 200, FREE_FLOW_S) for n, leg in roads.items())


def middle_of(leg: Leg) -> tuple[float, float]:
    (x, y), (next_x, next_y), _ = leg
    return (x + next_x) * BLOCK_M / 2, (y + next_y) * BLOCK_M / 2


def _route(at: Junction, to: Junction, random: Random) -> list[tuple[Junction, Junction]]:
    ways = []
    while at != to:
        east, north = (np.sign(to[axis] - at[axis]).item() for axis in (0, 1))
        steps = [(at[0] + east, at[1]), (at[0], at[1] + north)]
        ways.append((at, at := random.choice([step for step in steps if step != at])))
    return ways


def sweep(riders: list[Rider], random: Random) -> list[Piece]:
    """Among equals, one rider answers for a whole zone, which suits the observer."""
    pieces: dict[tuple[int, int], Piece] = {}
    rank: defaultdict[tuple[int, int], float] = defaultdict(random.random)
    for leg in sorted({leg for rider in riders for leg in rider.said}):
        zone = zone_at(*middle_of(leg))
        knowers = [n for n, rider in enumerate(riders) if leg in rider.said]
        best = max((riders[n].said[leg].confidence, rank[n, zone], n) for n in knowers)[2]
        piece = pieces.setdefault((best, zone), Piece(riders[best], zone, {}))
        piece.said[leg] = riders[best].said[leg]
    return list(pieces.values())


def pairs_of(pieces: list[Piece], clues: Clues, *more: np.ndarray) -> Pairs:
    """Each of `more` has a number for every pair."""
    legs = [leg for piece in pieces for leg in piece.said]
    sizes = np.array([len(piece.said) for piece in pieces])
    starts = np.cumsum(sizes) - sizes
    tails, heads, evening = (np.array(column) for column in zip(*legs, strict=True))
    apart = cdist(heads, tails, "cityblock")
    columns = [np.ones((len(pieces),) * 2), np.log(np.outer(sizes, sizes))]
    for among in (np.outer(evening, evening), np.outer(~evening, ~evening), True):
        gap = np.minimum.reduceat(
            np.minimum.reduceat(np.where(among, apart, 99), starts), starts, 1
        )
        gap = np.minimum(gap, gap.T)
        columns += [gap == 0, gap <= 1, gap <= 3]
    columns.append(np.log1p(gap))
    equal, similar = zip(*map(clues, pieces), strict=True)
    for values in zip(*equal, strict=True):
        seen = Counter(values)
        same = np.equal.outer(values, values)
        columns += [same, same * np.log([len(values) / seen[value] for value in values])]
    columns += [abs(np.subtract.outer(values, values)) for values in zip(*similar, strict=True)]
    # Nobody doubles back, and nobody has two aliases in a zone.
    ways = np.add.reduceat(heads - tails, starts)
    zones = [piece.zone for piece in pieces]
    possible = (ways[:, None] * ways[None] >= 0).all(axis=2) & np.not_equal.outer(zones, zones)
    return Pairs(pieces, np.stack([*columns, *more], axis=2), possible)


def by_exits(pieces: list[Piece], pooled: bool) -> list[np.ndarray]:
    """For each pair: whether a road of one is said to lead into the other, and whether only there.

    The exits are each answer's own, or if `pooled`, those that any rider of the road takes.
    """
    riders = {id(piece.rider): piece.rider for piece in pieces}.values()
    holder = {context_for(leg): n for n, piece in enumerate(pieces) for leg in piece.said}
    leads, only = np.zeros((2, len(pieces), len(pieces)))
    for n, piece in enumerate(pieces):
        for leg, own in piece.said.items():
            said = [rider.said[leg] for rider in riders if leg in rider.said] if pooled else [own]
            exits, slot = {t.exit for one in said for t in one.turns}, split(context_for(leg))[1]
            for other in {holder[context_of(exit, slot)] for exit in exits}:
                leads[n, other] = leads[other, n] = 1
                only[n, other] = only[other, n] = max(only[n, other], len(exits) == 1)
    return [leads, only]


def train(cities: list[Pairs]) -> np.ndarray:
    """Logistic regression."""
    rows, labels = [], []
    for pieces, columns, possible in cities:
        owners, pairs = [id(piece.rider) for piece in pieces], np.triu(possible)
        rows.append(columns[pairs])
        labels.append(np.equal.outer(owners, owners)[pairs])
    x, y = np.concatenate(rows), np.concatenate(labels)

    def loss(weights: np.ndarray) -> tuple[float, np.ndarray]:
        odds = x @ weights
        cost = (np.logaddexp(0, odds) - y * odds).sum() + weights @ weights / 10
        return cost, x.T @ (expit(odds) - y) + weights / 5

    return minimize(loss, np.zeros(x.shape[1]), jac=True, method="L-BFGS-B").x


def linked(city: Pairs, weights: np.ndarray, bar: float) -> int:
    """Joins the likeliest pairs first, and counts the riders whom the chains give away."""
    pieces, columns, possible = city
    odds = np.where(np.triu(possible), columns @ weights, -np.inf)
    chains = [[n] for n in range(len(pieces))]
    for one, other in sorted(np.argwhere(odds > bar).tolist(), key=lambda p: -odds[p[0], p[1]]):
        if chains[one] is not chains[other] and possible[np.ix_(chains[one], chains[other])].all():
            joined = chains[one] + chains[other]
            for n in joined:
                chains[n] = joined
    found = set()
    for chain in {tuple(chain) for chain in chains}:
        legs = [leg for n in chain for leg in pieces[n].said]
        home, work = max(((a[0], b[1]) for a in legs for b in legs), key=lambda ends: dist(*ends))
        for rider in (pieces[n].rider for n in chain):
            theirs = fmean(leg in rider.said for leg in legs) >= 0.95
            if theirs and dist(home, rider.home) <= 1 and dist(work, rider.work) <= 1:
                found.add(id(rider))
    return len(found)


def most_linked(known: list[Pairs], unknown: Iterable[Pairs]) -> list[int]:
    """The riders linked in each unknown city, at the observer's best bar."""
    weights = train(known)
    counts = [[linked(city, weights, bar) for bar in BARS] for city in unknown]
    return list(max(zip(*counts, strict=True), key=sum))


def shares(riders: int, cities: int, seed: int, alike: bool) -> dict[str, list[float]]:
    """For each observer, the share of riders linked in each city."""
    random = Random(seed)
    known, unknown = (
        [sweep(commuters(riders, random, alike), random) for _ in range(count)]
        for count in (3, cities)
    )
    found = {}
    for name, clues in OBSERVERS.items():
        taught = [pairs_of(city, clues) for city in known]
        counts = most_linked(taught, (pairs_of(city, clues) for city in unknown))
        found[name] = [count / riders for count in counts]
    for name, pooled in ("every field, and the turns taken", True), ("each answer's exits", False):
        taught, tried = (
            (pairs_of(city, every_field, *by_exits(city, pooled)) for city in cities)
            for cities in (known, unknown)
        )
        found[name] = [count / riders for count in most_linked(list(taught), tried)]
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--riders", type=int, default=200)
    parser.add_argument("--cities", type=int, default=10)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    print("| Riders | The observer reads | Linked | In the worst city |\n" + "| --- " * 4 + "|")
    for alike in (True, False):
        for name, found in shares(args.riders, args.cities, args.seed, alike).items():
            kind = "alike" if alike else "each their own"
            print(f"| {kind} | {name} | {fmean(found):.1%} | {max(found):.1%} |", flush=True)


if __name__ == "__main__":
    main()
