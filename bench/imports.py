"""Imports a million observations into one real node, while asking it questions.

    python -m bench.imports [--rows N] [--segments N] [--shuffled]

The rows go through `hivewise observe`. They cover four weeks in time order, each on a random
segment, so that most batches touch thousands of contexts.
"""

import argparse
import asyncio
import datetime as dt
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from random import Random

import numpy as np
import uvloop

from hivewise import Client, Observation, Reply
from hivewise.links.authority import Authority
from hivewise.node.config import Config, write_config

HIVEWISE = (sys.executable, "-m", "hivewise")
TODAY = dt.datetime(2027, 1, 4)
QUESTIONS_PER_S = 500


def prepare(folder: Path, rows: int, segments: int, shuffled: bool = False) -> Config:
    random = Random(1)
    with (folder / "segments.csv").open("w") as file:
        print("segment,from_node,to_node,x,y,length_m,free_flow_s", file=file)
        for n in range(segments):
            print(n, n, n + 1, n % 100 * 100, n // 100 * 100, 100, 30, sep=",", file=file)
    with (folder / "trips.csv").open("w") as file:
        print("segment,time,weather,seconds", file=file)
        for row in Random(2).sample(range(rows), rows) if shuffled else range(rows):
            when = TODAY - dt.timedelta(seconds=28 * 86_400 * (rows - row) // rows)
            weather = "rain" if when.day % 4 == 0 else "clear"
            seconds = round(random.lognormvariate(4, 0.2), 1)
            print(
                random.randrange(segments), when.isoformat(), weather, seconds, sep=",", file=file
            )
    Authority.create(folder / "authority").provision("box", folder / "credentials")
    return Config(
        map=folder / "segments.csv",
        time_zone="UTC",
        today=TODAY.date(),
        seeds=(),
        credentials=folder / "credentials",
        data=folder / "data",
        kind="fog",
        bind="127.0.0.1:0",
    )


async def ask_during(work: asyncio.Future, client: Client) -> str:
    """Open loop: each question's clock starts when it is due."""
    waits_ms, outcomes, due = [], Counter(), time.monotonic()
    while not work.done():

        def replied(reply: Reply, due: float = due) -> None:
            waits_ms.append(1000 * (time.monotonic() - due))
            outcomes[reply.outcome] += 1

        client.submit(0, "08:10", "snow", replied, due=due)
        due += 1 / QUESTIONS_PER_S
        await asyncio.sleep(due + 0.001 - time.monotonic())
    await asyncio.sleep(0.4)
    p50, p99, most = np.percentile(waits_ms, [50, 99, 100])
    return f"{dict(outcomes)}, p50 {p50:.1f} ms, p99 {p99:.1f} ms, longest {most:.0f} ms"


async def measure(folder: Path, config: Path) -> None:
    while not (folder / "data/api-url").exists():
        await asyncio.sleep(0.1)
    async with Client.from_config(config) as client:
        await client.wait_until_ready()
        await client.observe(Observation(0, TODAY.replace(hour=8), "snow", s) for s in (59, 60, 61))
        await client.connect()
        print("idle:     ", await ask_during(asyncio.ensure_future(asyncio.sleep(3)), client))

        async def load() -> float:
            began = time.monotonic()
            command = *HIVEWISE, "observe", folder / "trips.csv", "--config", config
            await asyncio.to_thread(subprocess.run, command, check=True)
            return time.monotonic() - began

        loading = asyncio.ensure_future(load())
        print("importing:", await ask_during(loading, client))
        status = await client.status()
        print(f"{status.observations:,} observations, {status.contexts:,} contexts published")
        print(f"imported in {loading.result():.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--segments", type=int, default=1000)
    parser.add_argument("--shuffled", action="store_true", help="the rows come in no order")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        config = folder / "node.toml"
        write_config(prepare(folder, args.rows, args.segments, args.shuffled), config)
        with subprocess.Popen([*HIVEWISE, "node", "--config", config]) as node:
            try:
                uvloop.run(measure(folder, config))
            finally:
                node.terminate()


if __name__ == "__main__":
    main()
