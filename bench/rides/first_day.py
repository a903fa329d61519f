"""What a city's first day of taxi trips gives riders, on real nodes, over five folds.

    python -m bench.rides.first_day EXTRACT TRIPS [--phones] [--folds 0 1 2 3 4] [--processes 4]

TRIPS is as for `bench.rides.predicting`, with a TAXI_ID. Four fifths are dealt to five boxes. With
`--phones` each goes to its taxi's phone, with the usual defences, and the boxes only keep deposits.
The other fifth are asked of a box, each as its longest row of timed legs. A fold is one process.
With `--asked TRIPS` nothing is held out, and the trips of that second file are asked.
"""

import argparse
import asyncio
import csv
import datetime as dt
import gzip
import shutil
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path
from statistics import fmean, median
from tempfile import TemporaryDirectory

from bench.rides.predicting import BOXES, moment, read_trips, start_boxes, timed_row
from hivewise import BadRequest, Client, Fix, Trip
from hivewise.links.authority import Authority
from hivewise.maps.mapfile import write_map
from hivewise.maps.osm import read_extract
from hivewise.matching.roads import Roads
from hivewise.node.config import Config
from hivewise.node.runtime.assembly import serve

PHONES_AT_ONCE = 10


async def ride(client: Client, trips: list[list[Fix]]) -> None:
    for fixes in trips:
        with suppress(BadRequest):
            await client.ride(fixes, "car")


async def deposit(config: Config, trips: list[list[Fix]], turn: asyncio.Semaphore) -> None:
    async with turn, serve(config) as node, Client(node.api, node.token) as phone:
        await phone.wait_until_ready()
        await ride(phone, trips)
        await asyncio.sleep(2)
        while (status := await phone.status()).shared_until or not status.settled:
            await asyncio.sleep(0.5)
    shutil.rmtree(config.data)  # each has a copy of the map


async def play(options: argparse.Namespace, fold: int) -> list[tuple[Trip, float]]:
    """Each held-out route's reply, and what it really took."""
    trips = read_trips(options.trips)
    with gzip.open(options.trips, "rt") as file:
        taxis = [row["TAXI_ID"] for row in csv.DictReader(file)]
    trips = [(taxi, fixes) for taxi, fixes in zip(taxis, trips, strict=True) if len(fixes) > 1]
    held_out, today = trips[fold::5], max(f[-1].time for _, f in trips).date() + dt.timedelta(1)
    if options.asked:
        held_out = [("", fixes) for fixes in read_trips(options.asked) if len(fixes) > 1]
    else:
        del trips[fold::5]
    async with AsyncExitStack() as stack:
        folder = Path(stack.enter_context(TemporaryDirectory()))
        roads = Roads(write_map(read_extract(options.extract), folder / "map"), "car")
        boxes, own = await start_boxes(folder, options.zone, today, stack), defaultdict(list)
        for number, (taxi, fixes) in enumerate(trips):
            own[taxi if options.phones else number % BOXES].append(fixes)
        seeds, turn = ((await boxes[0].status()).advertised,), asyncio.Semaphore(PHONES_AT_ONCE)

        def phone(taxi: str) -> Config:
            Authority(folder / "ca").provision(f"taxi-{taxi}", folder / taxi, role="phone")
            return Config(
                map=folder / "map", time_zone=options.zone, today=today, credentials=folder / taxi,
                data=folder / f"{taxi}-data", seeds=seeds, bind="127.0.0.1:0",
            )  # fmt: skip

        if options.phones:
            await asyncio.gather(*(deposit(phone(taxi), its, turn) for taxi, its in own.items()))
        else:
            for number, its in own.items():
                await ride(boxes[number], its)
        await asyncio.sleep(15)  # for the offers to spread
        found = []
        for legs in filter(None, (timed_row(roads, fixes) for _, fixes in held_out)):
            route, start = [leg.road.segment for leg in legs], moment(legs[0].enters_s)
            trip = await boxes[0].trip(route, start, "clear", deadline_ms=5000)
            found.append((trip, sum(leg.seconds for leg in legs)))
            await asyncio.sleep(len(legs) / 1000)  # to stay within the boxes' capacity
        return found


def play_apart(options: argparse.Namespace, fold: int) -> list[tuple[Trip, float]]:
    return asyncio.run(play(options, fold))


def report(name: str, found: list[tuple[Trip, float]]) -> None:
    kinds = Counter(leg.rests_on for trip, _ in found for leg in trip.legs)
    print(
        f"{name}: {len(found)} routes, mean error"
        f" {fmean(abs(trip.seconds / s - 1) for trip, s in found):.1%},"
        f" said over true {median(trip.seconds / s for trip, s in found):.2f},"
        f" in the 80% interval {fmean(t.low_s <= s <= t.high_s for t, s in found):.1%},"
        f" over it {fmean(s > trip.high_s for trip, s in found):.1%}; legs:",
        ", ".join(f"{kind} {count / kinds.total():.0%}" for kind, count in kinds.most_common()),
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("extract", type=Path)
    parser.add_argument("trips", type=Path)
    parser.add_argument("--zone", default="Europe/Lisbon")
    parser.add_argument("--phones", action="store_true")
    parser.add_argument("--asked", type=Path)
    parser.add_argument("--folds", type=int, nargs="+", default=range(5))
    parser.add_argument("--processes", type=int, default=4)
    options, every = parser.parse_args(), []
    options.folds = [0] if options.asked else options.folds
    with ProcessPoolExecutor(options.processes) as pool:
        played = pool.map(partial(play_apart, options), options.folds)
        for fold, found in zip(options.folds, played, strict=True):
            report(f"fold {fold}", found)
            every += found
    report("all", every)


if __name__ == "__main__":
    main()
