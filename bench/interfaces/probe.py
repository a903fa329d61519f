"""Times one release's interfaces, and prints a line of JSON for each. Any release from 0.5.0 on
can run it, so it imports nothing else of `bench`.

A box, an expert phone and an asking phone run on loopback, with a map of 50,000 roads. Roads are
drawn by Zipf's law. Each has a time of its own, and a reply is right if it has the expert's very
answer for that road. A wrong one ends the run; a refusal only lowers the share answered.
"""

import asyncio
import datetime as dt
import http.client
import json
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from itertools import cycle, islice
from pathlib import Path
from random import Random

import hivewise
from hivewise import BlockingClient, Client, Observation
from hivewise.links.authority import Authority
from hivewise.node.config import Config, write_config

ROADS, KNOWN = 50_000, 1000
SECONDS = 1.0
"""For each measure."""
WHEN = "08:10", "rain"
COLD_START = """
import asyncio, sys, hivewise
async def main():
    async with hivewise.embed(sys.argv[1]) as client:
        while (reply := await client.ask(7, "08:10", "rain")).seconds is None:
            await asyncio.sleep(0.01)
        print(reply.seconds, flush=True)
asyncio.run(main())
"""

random = Random(1)
popular = cycle(random.choices(range(KNOWN), [1 / (n + 1) for n in range(KNOWN)], k=50_000))


def true_s(road):
    return 20 + road * 37 % 200 / 10


def observations(count, roads, tag, whole_journeys=False):
    """Scattered over seven hours of two days, or else in journeys of 50 legs."""
    rows = []
    for n in range(count):
        if not whole_journeys:
            start = dt.datetime(2027, 1, 4 + n % 2, 7 + n // roads % 7)
            at = start + dt.timedelta(seconds=random.randrange(3600))
        elif n % 50 == 0:
            at = dt.datetime(2027, 1, 5) - dt.timedelta(hours=(count - n) / 50)
        else:
            at += dt.timedelta(seconds=round(rows[-1].seconds))
        seconds = true_s(n % roads) * random.uniform(0.95, 1.05)
        rows.append(Observation(n % roads, at, "rain", seconds, f"{tag}{n}"))
    return rows


class Town:
    def __init__(self, closing):
        self.closing, self.pids, self.truth = closing, {"app": os.getpid()}, {}
        self.folder = folder = Path(closing.enter_context(tempfile.TemporaryDirectory()))
        rows = [f"{n},{n},{n + 1},{n % 224 * 200},{n // 224 * 200},200,20\n" for n in range(ROADS)]
        header = "segment,from_node,to_node,x,y,length_m,free_flow_s\n"
        (folder / "map.csv").write_text(header + "".join(rows))
        with socket.socket(type=socket.SOCK_DGRAM) as spare:
            spare.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{spare.getsockname()[1]}"
        authority = Authority.create(folder / "authority")
        for name in ("box", "expert", "phone", "inner"):
            kind = "fog" if name == "box" else "phone"
            authority.provision(name, folder / name, role=kind)
            config = Config(
                time_zone="UTC",
                map=folder / "map.csv",
                credentials=folder / name,
                data=folder / f"{name}-data",
                kind=kind,
                bind=address if name == "box" else "127.0.0.1:0",
                seeds=() if name == "box" else (address,),
                capacity=1_000_000,
                today=dt.date(2027, 1, 6),
                made_up_trips=name == "expert",
            )
            write_config(config, self.config(name))

    def config(self, name):
        return self.folder / f"{name}.toml"

    def start(self, name):
        log = self.folder / f"{name}.log"
        command = [sys.executable, "-m", "hivewise", "node", "--config", self.config(name)]
        environment = os.environ | {"XDG_STATE_HOME": str(self.folder)}
        with log.open("w") as file:
            process = self.closing.enter_context(
                subprocess.Popen(command, stderr=file, env=environment)
            )
        self.closing.callback(process.kill)
        while " is up" not in log.read_text():
            assert process.poll() is None, log.read_text()
            time.sleep(0.02)
        self.pids[name] = process.pid

    def processor_s(self):
        """Of the app, and of its node."""
        return time.process_time(), time.clock_gettime(~self.pids["phone"] << 3 | 2)

    def check(self, road, seconds):
        """Whether it is an answer. Figures may cross the wire in 32 bits."""
        assert seconds is None or abs(seconds / self.truth[road] - 1) < 1e-4, (road, seconds)
        return seconds is not None

    def check_leg(self, road, seconds):
        """A leg's hour depends on those before it, so this goes by the road's true time."""
        assert seconds is None or abs(seconds / true_s(road) - 1) < 0.15, (road, seconds)
        return seconds is not None

    async def measure(self, name, call, check=None, most=100_000):
        """`call` returns pairs of a road and its seconds, checked once the clock stops."""
        waits, results = [], []
        before, ends = self.processor_s(), time.monotonic() + SECONDS
        while len(waits) < most and (began := time.monotonic()) < ends:
            results += await call()
            waits.append(time.monotonic() - began)
        used = [(b - a) / len(waits) for a, b in zip(before, self.processor_s(), strict=True)]
        answered = statistics.fmean((check or self.check)(*result) for result in results)
        print(json.dumps([name, statistics.median(waits), *used, answered]), flush=True)


def route(legs):
    first = next(popular) % (KNOWN - legs)
    return list(range(first, first + legs))


async def time_client(town, client, label):
    async def one():
        road = next(popular)
        return [(road, (await client.ask(road, *WHEN)).seconds)]

    async def many(count):
        roads = list(islice(popular, count))
        if hasattr(client, "ask_many"):
            replies = await client.ask_many([(road, *WHEN) for road in roads])
        else:
            replies = await asyncio.gather(*[client.ask(road, *WHEN) for road in roads])
        return [(road, reply.seconds) for road, reply in zip(roads, replies, strict=True)]

    async def trip(legs):
        try:
            found = await client.trip(route(legs), *WHEN)
        except hivewise.Unavailable:
            return [(0, None)] * legs
        return [(leg.segment, leg.reply.seconds) for leg in found.legs]

    await client.wait_until_ready()
    async with asyncio.timeout(60):
        for road in range(KNOWN):
            while (await client.ask(road, *WHEN)).seconds is None:
                await asyncio.sleep(0.1)
    await town.measure(f"{label}: ask", one)
    for count in (20, 500):
        await town.measure(f"{label}: {count} questions at once", lambda n=count: many(n))
    for legs in (20, 500):
        await town.measure(f"{label}: a route of {legs}", lambda n=legs: trip(n), town.check_leg)


async def time_other_callers(town):
    data, config = town.folder / "phone-data", town.config("phone")
    connection = http.client.HTTPConnection((data / "api-url").read_text().strip()[7:])
    headers = {"Authorization": f"Bearer {(data / 'token').read_text().strip()}"}

    async def blocking():
        road = next(popular)
        return [(road, client.ask(road, *WHEN).seconds)]

    async def get():
        road = next(popular)
        connection.request("GET", f"/v1/ask?segment={road}&time=08:10&weather=rain", None, headers)
        return [(road, json.load(connection.getresponse()).get("seconds"))]

    async def command():
        program, road = Path(sys.executable).with_name("hivewise"), next(popular)
        line = [program, "ask", str(road), *WHEN, "--json", "--config", config]
        return [(road, json.loads(subprocess.check_output(line)).get("seconds"))]

    async def cold_start():
        line = [sys.executable, "-c", COLD_START, town.config("inner")]
        process = starts.enter_context(subprocess.Popen(line, stdout=subprocess.PIPE))
        return [(7, float(process.stdout.readline()))]

    with BlockingClient(Client.from_config(config)) as client:
        await town.measure("BlockingClient: ask", blocking)
    await town.measure("GET /v1/ask", get)
    await town.measure("hivewise ask", command)
    with ExitStack() as starts:
        await town.measure("embed: cold start to an answer", cold_start, most=1)


async def time_observe(town, client):
    async def measure(name, rows, each):
        batches = (rows[first : first + each] for first in range(0, len(rows), each))

        async def observe():
            return [(each, (await client.observe(next(batches))).stored)]

        await town.measure(f"observe: {name}", observe, int.__eq__, most=len(rows) // each)

    await measure("1 row, a new store", observations(300, 500, "a"), 1)
    await measure("100,000 in journeys", observations(100_000, 2000, "b", True), 100_000)
    await measure("1 row after those", observations(300, 500, "c"), 1)
    await measure("100,000 scattered", observations(100_000, 2000, "d"), 100_000)


async def main(parts):
    with ExitStack() as closing:
        town = Town(closing)
        town.start("box")
        async with Client.from_config(town.config("box")) as box:
            await box.init()
        town.start("phone")
        if "ask" in parts:
            town.start("expert")
            async with Client.from_config(town.config("expert")) as expert, asyncio.timeout(120):
                await expert.observe(observations(KNOWN * 7 * 6, KNOWN, "known"))
                for road in range(KNOWN):
                    while (own := await expert.ask(road, *WHEN, hop_limit=0)).seconds is None:
                        await asyncio.sleep(0.1)
                    town.check_leg(road, own.seconds)
                    town.truth[road] = own.seconds
            async with Client.from_config(town.config("phone")) as client:
                await time_client(town, client, "Client")
            async with hivewise.embed(town.config("inner")) as client:
                await time_client(town, client, "embed")
            await time_other_callers(town)
        if "observe" in parts:
            async with Client.from_config(town.config("phone")) as client:
                await time_observe(town, client)


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1:]))
