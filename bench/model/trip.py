"""Are a trip's intervals honest, and how long does a 60-leg trip take to answer?

    python -m bench.model.trip coverage [--observations CSV --map CSV]
    python -m bench.model.trip wait RUN [--seconds S] [--rate TRIPS_PER_S] [--seed N]

`coverage` needs no network: each leg is pooled from all the devices that know it. With real
observations, the last week is held out, and a trip is a chain of connected segments, each with a
row within 15 minutes of the departure. `wait` asks the phones of a cluster that is running.
"""

import argparse
import asyncio
import csv
import datetime as dt
import gc
import math
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise, product
from pathlib import Path
from random import Random
from statistics import fmean, median
from typing import NamedTuple

import numpy as np
import uvloop

from bench.model.worlds import offers_at
from hivewise import Client, Reply, Unavailable
from hivewise.api.outcomes import reply_to
from hivewise.api.questions import TRIP_DEADLINE_MS
from hivewise.api.trips import ask_trip
from hivewise.files.maps import read_map
from hivewise.files.observations import read_observations
from hivewise.lab.world import World
from hivewise.lab.world.generate import generate, make_city
from hivewise.lab.world.generate.city import Trip
from hivewise.model.calendar import USUAL
from hivewise.model.citymap import Segment
from hivewise.model.consensus import weigh
from hivewise.model.context import Context, context_of, slot_distance, slots_like, split
from hivewise.model.estimate import Consensus, Estimate
from hivewise.model.publishing import Model
from hivewise.routing.interface import Answer, Outcome

TRIPS = 1000
Driven = tuple[list[Segment], dt.datetime, float]
"""A route, its departure, and the seconds that it really took."""


class Road(NamedTuple):
    moving_s: float
    share: float
    waits_s: tuple[float, float]

    def drive(self, random: Random) -> float:
        wait_s = random.uniform(*self.waits_s) if random.random() < self.share else 0
        return self.moving_s * random.lognormvariate(0, 0.1) + wait_s


ROADS_WITH_STOPS = {
    "a light, 1 in 3": Road(4, 1 / 3, (20, 60)),
    "a light, 2 in 3": Road(4, 2 / 3, (20, 60)),
    "a light, any wait": Road(8, 0.5, (0, 60)),
    "a long road's light": Road(36, 1 / 3, (20, 60)),
    "a crossing": Road(20, 0.1, (90, 150)),
    "a ferry": Road(120, 0.4, (600, 1800)),
}


class Oracle:
    """Replies as a network with perfect routing would, but with no labels."""

    def __init__(
        self, offered: dict[Context, list[Estimate]], route: Sequence[Segment] = ()
    ) -> None:
        self.roads = {road.segment: road for road in route}
        self.exits = {road.segment: onward.segment for road, onward in pairwise(route)}
        self._experts, self._verdicts = defaultdict(dict), {}
        for context, estimates in offered.items():
            segment, slot = split(context)
            self._experts[segment][slot] = sorted(estimates, key=lambda e: -e.confidence)

    async def ask_all(self, contexts: list[Context]) -> dict[Context, Reply]:
        return {context: reply_to(0, self._outcome(*split(context))) for context in contexts}

    def is_disputed(self, context: Context) -> bool:
        return self._weighed(*split(context))[2]

    def _weighed(self, segment: int, slot: int) -> tuple[Consensus, int, bool]:
        key = segment, slot, self.exits.get(segment), self.roads.get(segment)
        if key not in self._verdicts:
            self._verdicts[key] = weigh(self._experts[segment][slot], *key[2:])
        return self._verdicts[key]

    def _outcome(self, segment: int, slot: int) -> Outcome:
        known = [other for other in self._experts[segment] if other in slots_like(slot)]
        if not known:
            return Outcome([], reason="unknown")
        near = slot if slot in known else min(known, key=lambda other: slot_distance(slot, other))
        pooled, reply, disputed = self._weighed(segment, near)
        answer = Answer("best", 1, self._experts[segment][near][reply])
        if near == slot:
            return Outcome([], answer, consensus=pooled)
        return Outcome(
            [], reason="unknown", nearby=(near, answer), consensus=pooled, nearby_disputed=disputed
        )


async def score(name: str, oracle: Oracle, weather: str, driven: list[Driven]) -> float:
    """Prints a row, and returns its error."""
    trips = [await ask_trip(route, when, weather, oracle.ask_all) for route, when, _ in driven]
    both = [(trip, seconds) for trip, (*_, seconds) in zip(trips, driven, strict=True)]
    filled = fmean((t.from_nearby + t.from_free_flow) / len(t.legs) for t in trips)
    covered = fmean(t.low_s <= s <= t.high_s for t, s in both)
    on_time = fmean(s <= t.high_s for t, s in both)
    off = median(t.seconds / s for t, s in both) - 1
    error = fmean(abs(math.log(t.seconds / s)) for t, s in both)
    plain = median(sum(leg.seconds for leg in t.legs) / s for t, s in both) - 1
    print(
        f"{name:<56}{len(trips):6}{filled:8.1%}{covered:8.1%}{off:+8.1%}{plain:+8.1%}{error:8.1%}"
        f"{on_time:9.1%}",
        flush=True,
    )
    return error


def driven_in(world: World, trips: list[Trip]) -> list[Driven]:
    midnight = dt.datetime.combine(world.today, dt.time())
    return [
        (
            [world.city.segments[segment] for segment in trip.segments],
            midnight + dt.timedelta(minutes=trip.minute),
            sum(trip.leg_seconds),
        )
        for trip in trips
    ]


async def generated(seed: int) -> None:
    world, city = generate("rush-hour", rate=1, seed=seed), make_city("rush-hour", seed=seed)
    offered = {context: [*by.values()] for context, by in offers_at(world, 0).items()}
    dry = {context: estimates for context, estimates in offered.items() if context % 4 == 0}
    oracles = {"all": Oracle(offered), "dry legs": Oracle(dry), "nothing": Oracle({})}
    for legs, weather, known in (
        (5, "clear", "all"),
        (20, "clear", "all"),
        (60, "clear", "all"),
        (60, "rain", "all"),
        (20, "rain", "dry legs"),
        (20, "clear", "nothing"),
    ):
        driven = driven_in(world, city.true_trips(TRIPS, legs, seed, weather))
        await score(
            f"seed {seed}, {legs} legs, {weather}, {known} known", oracles[known], weather, driven
        )


async def with_stops(seed: int) -> None:
    """Like roads in a row, which riders have each driven on so many days."""
    random, departs = Random(seed), dt.datetime(2027, 1, 4, 8, 10)
    slot, day = USUAL.slot_at(departs, "clear"), departs.toordinal()
    crowds = [(3, 40), (12, 40), (1, 12), (2, 12), (30, 12), (4, 8), (1, 6), (4, 6), (20, 6)]
    crowds += [(1, 4), (4, 4), (20, 4)]
    for (name, road), (riders, days), legs in product(ROADS_WITH_STOPS.items(), crowds, (1, 20)):
        route = [Segment(n, n, n + 1, 0, 0, 14 * road.moving_s, road.moving_s) for n in range(300)]
        offered, roads = defaultdict(list), {s.segment: s for s in route}
        for _ in range(riders):
            samples = [
                (context_of(s.segment, slot), day - ago, road.drive(random))
                for s in route
                for ago in range(days)
            ]
            model = Model.from_history(samples, departs.date(), roads=roads)
            for context, estimate in model.estimates.items():
                offered[context].append(estimate)
        driven = [
            (random.sample(route, legs), departs, sum(road.drive(random) for _ in range(legs)))
            for _ in range(TRIPS)
        ]
        await score(
            f"{name}, {riders} x {days} trips, {legs} legs", Oracle(offered), "clear", driven
        )


async def real(observations: Path, map_path: Path) -> dict[int, float]:
    """Returns the error for each number of legs."""
    city = read_map(map_path)
    rows = list(read_observations(observations, city, dt.UTC))
    today = max(o.time for o in rows).date() - dt.timedelta(6)
    samples = (o.sample() for o in rows if o.time.date() < today)
    model = Model.from_history(samples, today, roads=city.segments)
    held_out = defaultdict(dict)
    for o in rows:
        if o.time.date() >= today and o.weather == "clear":
            half_hour = o.time.replace(minute=o.time.minute // 30 * 30 + 15, second=0)
            held_out[half_hour][city.segments[o.segment]] = o.seconds
    oracle = Oracle({context: [estimate] for context, estimate in model.estimates.items()})
    errors = {}
    for legs in (2, 5, 10):
        driven = list(chains(held_out, legs, Random(1)))
        errors[legs] = await score(f"real, {legs} legs", oracle, "clear", driven)
    await score("real, 10 legs, nothing known", Oracle({}), "clear", driven)
    return errors


def chains(
    held_out: dict[dt.datetime, dict[Segment, float]], legs: int, random: Random
) -> Iterator[Driven]:
    """Random walks that repeat no junction, among the segments observed in each half hour."""
    for when, seconds in held_out.items():
        leaving = defaultdict(list)
        for segment in seconds:
            leaving[segment.from_node].append(segment)
        for first in random.sample(list(seconds), len(seconds) // 10):
            route, seen = [first], {first.from_node, first.to_node}
            while len(route) < legs and (
                onward := [s for s in leaving[route[-1].to_node] if s.to_node not in seen]
            ):
                route.append(random.choice(onward))
                seen.add(route[-1].to_node)
            if len(route) == legs:
                yield route, when, sum(seconds[segment] for segment in route)


async def coverage(args: argparse.Namespace) -> None:
    print("The 80% interval's coverage, the bias of the time and of a plain sum, and the error")
    print(
        f"{'':<56}{'trips':>6}{'filled':>8}{'covered':>8}{'time':>8}{'sum':>8}{'error':>8}  on time"
    )
    for seed in args.seeds:
        await generated(seed)
        await with_stops(seed)
    if args.observations:
        await real(args.observations, args.map)


async def wait(args: argparse.Namespace) -> None:
    """Open loop: each trip's clock starts when it is due."""
    with (args.run / "nodes.csv").open(newline="") as file:
        nodes = list(csv.DictReader(file))
    city = make_city("rush-hour", len(nodes), args.seed)
    routes = city.true_trips(int(args.rate * args.seconds), args.legs, args.seed)
    phones = [node for node in nodes if node["kind"] == "phone"]
    clients = [
        Client(n["api"], n["token"]) for n in Random(1).sample(phones, min(200, len(phones)))
    ]
    await asyncio.gather(*(client.wait_until_ready() for client in clients))
    gc.freeze()  # collecting the generated city would be scored as a slow trip
    waits_ms, legs, start = [], Counter(), time.monotonic()

    async def one(number: int) -> None:
        due, route = start + number / args.rate, routes[number]
        await asyncio.sleep(due - time.monotonic())
        client, departs = (
            clients[number % len(clients)],
            "{:02}:{:02}".format(*divmod(route.minute, 60)),
        )
        try:
            trip = await client.trip(route.segments, departs, "clear", deadline_ms=args.deadline_ms)
            legs.update(leg.reply.reason or "vouched" for leg in trip.legs)
        except Unavailable:
            legs["no trip at all"] += args.legs
        waits_ms.append(1000 * (time.monotonic() - due))

    await asyncio.gather(*map(one, range(len(routes))))
    for client in clients:
        await client.close()
    p50, p90, p99, most = np.percentile(waits_ms, [50, 90, 99, 100])
    print(f"{len(waits_ms)} trips of {args.legs} legs, with a deadline of {args.deadline_ms} ms")
    print("legs:", ", ".join(f"{why} {n / legs.total():.3%}" for why, n in legs.most_common()))
    print(f"p50 {p50:.0f} ms, p90 {p90:.0f} ms, p99 {p99:.0f} ms, longest {most:.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("coverage")
    command.set_defaults(measure=coverage)
    command.add_argument("--seeds", type=int, nargs="*", default=[4, 5, 6])
    command.add_argument("--observations", type=Path)
    command.add_argument("--map", type=Path, help="the map of those observations")
    command = commands.add_parser("wait")
    command.set_defaults(measure=wait)
    command.add_argument("run", type=Path, help="of a generated rush-hour world")
    command.add_argument("--seed", type=int, default=1, help="the seed of that world")
    command.add_argument("--legs", type=int, default=60)
    command.add_argument("--rate", type=float, default=20)
    command.add_argument("--seconds", type=float, default=30)
    command.add_argument("--deadline-ms", type=int, default=TRIP_DEADLINE_MS)
    args = parser.parse_args()
    uvloop.run(args.measure(args))


if __name__ == "__main__":
    main()
