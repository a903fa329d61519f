"""What matching costs on a large map, and how long it keeps a node's other work waiting.

    python -m bench.rides.speed MAP [--rides 50] [--fixes 1800]

Rides wander over the built map's roads at 10 m/s, with a fix each second and an error of 4 m. Each
is matched with nothing of the map read yet, as on a node. Memory is the peak of a fresh process
that matches them. The waits are those of a timer on a real node's loop while it takes them.
"""

import argparse
import asyncio
import datetime as dt
import json
import subprocess
import sys
import time
from collections.abc import Iterator
from itertools import islice, pairwise
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from hivewise.maps.mapfile import MapFile
from hivewise.matching.course import finished
from hivewise.matching.rides import Timed, match_ride
from hivewise.matching.roads import Roads
from hivewise.model.lines import DEGREE_M, between_m

STEP_M, ERROR_M = 10, 4


def wandering(city: MapFile, random: Random) -> Iterator[Timed]:
    """It ends early at a road with no way on. It prefers quick roads that it has not driven."""
    road, seen, along = random.choice(city.in_zone(random.choice(city.zones))), set(), 0.0
    now_s = 1.7e9 + random.randrange(10**7)
    while ways := [
        way
        for way in city.meeting()[road.to_node]
        if way.from_node == road.to_node and "car" in way.modes
    ]:
        liking = [(w.length_m / w.free_flow_s) ** 3 / 100 ** (w.to_node in seen) for w in ways]
        seen.add((road := random.choices(ways, liking)[0]).from_node)
        for a, b in pairwise(city.lines[road.segment].points()):
            while along < (size := between_m(a, b)):
                exact = (p + (q - p) * along / size for p, q in zip(a, b, strict=True))
                lon, lat = (random.gauss(degrees, ERROR_M / DEGREE_M) for degrees in exact)
                yield (now_s := now_s + 1), lat, lon
                along += STEP_M
            along -= size


def match_alone(city: MapFile) -> None:
    count, seconds = 0, 0.0
    for line in sys.stdin:
        fixes, began = list(map(tuple, json.loads(line))), time.process_time()
        finished(match_ride(Roads(city, "car"), fixes, "car"))
        count, seconds = count + len(fixes), seconds + time.process_time() - began
    peak_kb = int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0])
    print(f"alone: {count / seconds:,.0f} fixes a second, {peak_kb / 1000:.0f} MB")


async def on_a_node(path: Path, rides: list[list[Timed]], folder: Path) -> None:
    from hivewise import Client
    from hivewise.links.authority import Authority
    from hivewise.node.config import Config
    from hivewise.node.runtime.assembly import serve

    Authority.create(folder / "ca").provision("box", folder / "box", role="fog")
    config = Config(
        map=path, time_zone="UTC", credentials=folder / "box", data=folder / "data", seeds=(),
        kind="fog", bind="127.0.0.1:0",
    )  # fmt: skip
    sent = [[(str(dt.datetime.fromtimestamp(s, dt.UTC)), *at) for s, *at in ride] for ride in rides]
    async with serve(config) as node, Client(node.api, node.token) as client:

        async def send() -> None:
            for fixes in sent:
                await client.ride(fixes, "car")

        sending, waits_s, began = asyncio.create_task(send()), [], time.process_time()
        while not sending.done():
            before = time.thread_time()
            await asyncio.sleep(0.001)
            waits_s.append(time.thread_time() - before)
        await sending
    waits_s.sort()
    print(
        f"client, node and store: {sum(map(len, rides)) / (time.process_time() - began):,.0f} fixes"
        f" a second; waits p99 {waits_s[-len(waits_s) // 100] * 1000:.1f} ms,"
        f" longest {waits_s[-1] * 1000:.0f} ms of processor time"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("map", type=Path)
    parser.add_argument("--rides", type=int, default=50)
    parser.add_argument("--fixes", type=int, default=1800)
    parser.add_argument("--alone", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    city, random, rides = MapFile(options.map), Random(1), []
    if options.alone:
        return match_alone(city)
    while len(rides) < options.rides:
        if len(fixes := list(islice(wandering(city, random), options.fixes))) == options.fixes:
            rides.append(fixes)
    command = [sys.executable, "-m", "bench.rides.speed", options.map, "--alone"]
    subprocess.run(command, input="\n".join(map(json.dumps, rides)), text=True, check=True)
    with TemporaryDirectory() as folder:
        asyncio.run(on_a_node(options.map, rides, Path(folder)))


if __name__ == "__main__":
    main()
