"""Imports a million observations into one real node, lists and erases them, and asks throughout.

    python -m bench.node.imports [--rows N] [--segments N] [--shuffled] [--ids]

The rows go through `hivewise observe`. They cover four weeks in time order, each on a random
segment, so that most batches touch thousands of contexts.
"""

import argparse
import asyncio
import datetime as dt
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from functools import partial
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


def prepare(
    folder: Path, rows: int, segments: int, shuffled: bool = False, ids: bool = False
) -> Config:
    random = Random(1)
    with (folder / "segments.csv").open("w") as file:
        print("segment,from_node,to_node,x,y,length_m,free_flow_s", file=file)
        for n in range(segments):
            print(n, n, n + 1, n % 100 * 100, n // 100 * 100, 100, 30, sep=",", file=file)
    with (folder / "trips.csv").open("w") as file:
        print("segment,time,weather,seconds,id", file=file)
        for row in Random(2).sample(range(rows), rows) if shuffled else range(rows):
            when = TODAY - dt.timedelta(seconds=28 * 86_400 * (rows - row) // rows)
            weather = "rain" if when.day % 4 == 0 else "clear"
            seconds = round(random.lognormvariate(4, 0.2), 1)
            id = f"{random.getrandbits(128):032x}" if ids else ""
            cells = random.randrange(segments), when.isoformat(), weather, seconds, id
            print(*cells, sep=",", file=file)
    Authority.create(folder / "authority").provision("box", folder / "credentials", role="fog")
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


async def measure(folder: Path, config: Path, pid: int) -> None:
    while not (folder / "data/api-url").exists():
        await asyncio.sleep(0.1)
    async with Client.from_config(config) as client:
        await client.wait_until_ready()
        await client.observe(Observation(0, TODAY.replace(hour=8), "snow", s) for s in (59, 60, 61))
        await client.connect()
        print("idle:", await ask_during(asyncio.ensure_future(asyncio.sleep(3)), client))
        for words in (
            ["observe", str(folder / "trips.csv")],
            ["shared"],
            ["control", "--no-share"],
            ["control", "--share"],
            ["erase", "--segment", "1"],
            ["erase", "--since", "2026-12-24", "--until", "2026-12-24"],
            ["erase", "--everything"],
        ):
            command = *HIVEWISE, *words, "--config", config
            run = partial(subprocess.run, command, check=True, stdout=subprocess.DEVNULL)
            began, (busy_s, _) = time.monotonic(), usage(pid)
            asked = await ask_during(asyncio.ensure_future(asyncio.to_thread(run)), client)
            took_s, status = time.monotonic() - began - 0.4, await client.status()
            after_s, peak_mb = usage(pid)
            disk_mb = sum(path.stat().st_size for path in (folder / "data").iterdir()) / 1e6
            print(
                f"{' '.join(words)}: {took_s:.1f} s, the node busy for {after_s - busy_s:.1f} s"
                f" with a peak of {peak_mb:.0f} MB; then {status.observations:,} observations,"
                f" {status.contexts:,} contexts, {disk_mb:.0f} MB on disk\n  {asked}",
                flush=True,
            )


def usage(pid: int) -> tuple[float, float]:
    """A process's processor seconds, and the most megabytes that it has ever held."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    peak_kb = Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(peak_kb) / 1000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--segments", type=int, default=1000)
    parser.add_argument("--shuffled", action="store_true", help="the rows come in no order")
    parser.add_argument("--ids", action="store_true", help="each row has a random id")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        config = folder / "node.toml"
        write_config(prepare(folder, args.rows, args.segments, args.shuffled, args.ids), config)
        with subprocess.Popen([*HIVEWISE, "node", "--config", config]) as node:
            try:
                uvloop.run(measure(folder, config, node.pid))
            finally:
                node.terminate()


if __name__ == "__main__":
    main()
