"""Whether raw GPS trips, dealt to five real boxes, predict the trips that were held out.

    python -m bench.rides.predicting EXTRACT TRIPS [--zone Europe/Lisbon] [--fold 0]

TRIPS is a gzipped CSV in the form of the Porto taxi set: TIMESTAMP is a trip's start in Unix time,
and POLYLINE has a [lon,lat] for every 15 s, or for every EVERY_S. Every fifth trip is held out, and
asked of a box in two ways: as its whole line, and as its longest row of timed legs. The rival is
the map's free-flow time, scaled by the single factor that is best for those very trips.
A trip is on time if it took no longer than `arrive_by` allowed for its true arrival.
"""

import argparse
import asyncio
import csv
import datetime as dt
import gzip
import json
from contextlib import AsyncExitStack
from itertools import groupby
from pathlib import Path
from statistics import mean, median
from tempfile import TemporaryDirectory
from typing import NamedTuple

from hivewise import BadRequest, Client, Fix
from hivewise.links.authority import Authority
from hivewise.maps.mapfile import write_map
from hivewise.maps.osm import read_extract
from hivewise.matching.course import finished
from hivewise.matching.rides import match_ride
from hivewise.matching.roads import Roads
from hivewise.matching.routes import match_line
from hivewise.node.config import Config
from hivewise.node.runtime.assembly import serve

BOXES = 5
SHORTEST_S = 60


class Case(NamedTuple):
    true_s: float
    free_s: float
    said_s: float
    is_inside: bool
    is_on_time: bool
    answered: float


def read_trips(path: Path) -> list[list[Fix]]:
    csv.field_size_limit(1 << 24)
    with gzip.open(path, "rt") as file:
        return [
            [
                Fix(moment(int(row["TIMESTAMP"]) + n * int(row.get("EVERY_S", 15))), lat, lon)
                for n, (lon, lat) in enumerate(json.loads(row["POLYLINE"]))
            ]
            for row in csv.DictReader(file)
        ]


def moment(unix_s: float) -> dt.datetime:
    return dt.datetime.fromtimestamp(round(unix_s), dt.UTC)


async def start_boxes(
    folder: Path, zone: str, today: dt.date, stack: AsyncExitStack
) -> list[Client]:
    authority, boxes, seeds = Authority.create(folder / "ca"), [], ()
    for name in (names := [f"box-{number}" for number in range(BOXES)]):
        authority.provision(name, folder / name, role="fog")
    for name in reversed(names):  # the last has the whole list of hubs
        config = Config(
            map=folder / "map", time_zone=zone, today=today, credentials=folder / name,
            data=folder / f"{name}-data", seeds=seeds, kind="fog", bind="127.0.0.1:0",
        )  # fmt: skip
        node = await stack.enter_async_context(serve(config))
        boxes.append(await stack.enter_async_context(Client(node.api, node.token)))
        seeds = seeds or ((await boxes[0].status()).advertised,)
    await asyncio.gather(*(box.wait_until_ready() for box in boxes))
    await boxes[0].init()
    return boxes


async def asked(box: Client, start: dt.datetime, true_s: float, free_s: float, **route) -> Case:
    how = {"weather": "clear", "deadline_ms": 5000, **route}
    trip, end = await box.trip(time=start, **how), start + dt.timedelta(0, round(true_s))
    is_on_time = (await box.trip(arrive_by=end, **how)).leave_at <= start
    answered = sum(leg.seconds for leg in trip.legs if leg.source != "free_flow")
    answered /= sum(leg.seconds for leg in trip.legs)
    await asyncio.sleep(len(trip.legs) / 1000)  # to stay within the boxes' capacity
    is_inside = trip.low_s <= true_s <= trip.high_s
    return Case(true_s, free_s, trip.seconds, is_inside, is_on_time, answered)


async def as_a_line(box: Client, roads: Roads, fixes: list[Fix]) -> Case | None:
    line, true_s = [[f.lon, f.lat] for f in fixes], (fixes[-1].time - fixes[0].time).total_seconds()
    try:
        segments, shares, off_map_m = finished(match_line(roads, line))
    except ValueError:
        return None
    parts = list(zip(map(roads.city.segments.get, segments), shares, strict=True))
    free_s = sum(road.free_flow_s * share for road, share in parts)
    free_s *= 1 + off_map_m / sum(road.length_m * share for road, share in parts)
    return (
        await asked(box, fixes[0].time, true_s, free_s, line=line) if free_s > SHORTEST_S else None
    )


def timed_row(roads: Roads, fixes: list[Fix]) -> list:
    """A ride's longest row of timed legs, unless that is very short."""
    found = finished(match_ride(roads, [(f.time.timestamp(), f.lat, f.lon) for f in fixes], "car"))
    rows = (
        list(row) for is_timed, row in groupby(found, lambda leg: bool(leg.seconds)) if is_timed
    )
    legs = max(rows, key=len, default=[])
    return legs if sum(leg.road.free_flow_s for leg in legs) > SHORTEST_S else []


async def as_legs(box: Client, roads: Roads, fixes: list[Fix]) -> Case | None:
    if not (legs := timed_row(roads, fixes)):
        return None
    free_s = sum(leg.road.free_flow_s for leg in legs)
    true_s, segments = sum(leg.seconds for leg in legs), [leg.road.segment for leg in legs]
    return await asked(box, moment(legs[0].enters_s), true_s, free_s, segments=segments)


def report(name: str, cases: list[Case]) -> None:
    print(f"{name}: {len(cases)} trips, {mean(c.answered for c in cases):.0%} of the time known")
    for average in (mean, median):
        own = average(abs(c.said_s / c.true_s - 1) for c in cases)
        rival, factor = min(
            (average(abs(n / 100 * c.free_s / c.true_s - 1) for c in cases), n / 100)
            for n in range(50, 400)
        )
        print(f"  {average.__name__} error {own:.1%}; the map's times {factor:g}, {rival:.1%}")
    print(
        f"  said over true {median(c.said_s / c.true_s for c in cases):.2f},"
        f" in the 80% interval {mean(c.is_inside for c in cases):.1%},"
        f" on time {mean(c.is_on_time for c in cases):.1%}"
    )


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("extract", type=Path)
    parser.add_argument("trips", type=Path)
    parser.add_argument("--zone", default="Europe/Lisbon")
    parser.add_argument("--fold", type=int, default=0, help="which fifth to hold out")
    parser.add_argument("--no-rides", action="store_true", help="what the map's priors alone give")
    options = parser.parse_args()
    trips = [fixes for fixes in read_trips(options.trips) if len(fixes) > 1]
    held_out, today = trips[options.fold :: 5], max(fixes[-1].time for fixes in trips).date()
    del trips[options.fold :: 5]
    async with AsyncExitStack() as stack:
        folder = Path(stack.enter_context(TemporaryDirectory()))
        roads = Roads(write_map(read_extract(options.extract), folder / "map"), "car")
        boxes = await start_boxes(folder, options.zone, today, stack)
        stored = refused = 0
        for number, fixes in enumerate([] if options.no_rides else trips):
            try:
                stored += (await boxes[number % BOXES].ride(fixes, "car")).stored
            except BadRequest:
                refused += 1
        await asyncio.sleep(15)  # for the offers to spread
        contexts = sum([(await box.status()).contexts for box in boxes])
        print(f"{len(trips)} rides, {refused} refused: {stored:,} legs, {contexts:,} offers")
        for name, ask in (("whole lines", as_a_line), ("timed legs", as_legs)):
            report(name, [c for fixes in held_out if (c := await ask(boxes[0], roads, fixes))])


if __name__ == "__main__":
    asyncio.run(main())
