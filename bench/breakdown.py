"""Plays the main job on real processes, and shows where its time goes. It needs Linux.

    python -m bench.breakdown                              1,000 devices, 20,000 questions a second
    python -m bench.breakdown --scenario blackout-60 --seed 3

A process's time on a core, and queueing for one, are the kernel's own counts for its main thread.
The share on the disk is that of looks, ten a second, which found any of its threads waiting there.
The rest is sleep: it waits for a packet or a timer.
"""

import argparse
import asyncio
import os
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Final

import numpy as np
import polars as pl

from bench.rivals.floor import floor_ms
from bench.rivals.worlds import make_world
from hivewise.lab.check import check_run
from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.cluster.replay import play
from hivewise.lab.cluster.site import Node
from hivewise.lab.world import World, write_world

START_S: Final = 3.0
"""Questions that are due earlier meet cold links and caches."""
LOOKED_AT: Final = 20
"""Devices of each kind whose threads are looked at. Looking at all would take a core."""


class Timed(Cluster):
    """Notes when each node first says that it is up, ready and settled."""

    async def _start_all(self, until: float) -> None:
        self.first_s: dict[str, dict[str, float]] = {"up": {}, "ready": {}, "settled": {}}
        began, status = time.time(), self.fleet.status

        async def noted(node: Node):
            said = await status(node)
            for phase, is_over in zip(self.first_s, (True, said.ready, said.settled), strict=True):
                if is_over:
                    self.first_s[phase].setdefault(node.name, time.time() - began)
            return said

        self.fleet.status = noted
        polling = asyncio.create_task(self.fleet.wait_for(self.nodes.values(), "ready", until))
        await super()._start_all(until)
        polling.cancel()


def spent_s(pid: int) -> np.ndarray:
    """In its own code, in the kernel, and queueing for a core."""
    task = Path(f"/proc/{pid}/task/{pid}")
    queued_s = int((task / "schedstat").read_text().split()[1]) / 1e9
    user, system = map(int, (task / "stat").read_text().rpartition(")")[2].split()[11:13])
    return np.array([*(ticks / os.sysconf("SC_CLK_TCK") for ticks in (user, system)), queued_s])


def is_on_disk(pid: int) -> bool:
    stats = Path(f"/proc/{pid}/task").glob("*/stat")
    return any(stat.read_text().rpartition(")")[2].split()[0] == "D" for stat in stats)


class Usage:
    """Of the processes that live through the whole play."""

    def __init__(self) -> None:
        self.shares: dict[str, np.ndarray] = {}
        self.looks, self.on_disk = Counter[str](), Counter[str]()

    async def watch(self, cluster: Cluster) -> None:
        await cluster.until(0)
        pids = {name: cluster.fleet.children[name].pid for name in cluster.running}
        kinds = {name: cluster.nodes[name].kind for name in sorted(pids)}
        some = [
            n
            for kind in ("fog", "phone")
            for n in [n for n in kinds if kinds[n] == kind][:LOOKED_AT]
        ]
        began_s, before = cluster.now_s(), {name: spent_s(pid) for name, pid in pids.items()}
        while cluster.now_s() < cluster.world.duration_s:
            await asyncio.sleep(0.1)
            for name in some:
                with suppress(OSError):
                    self.on_disk[kinds[name]] += is_on_disk(pids[name])
                    self.looks[kinds[name]] += 1
        took_s = cluster.now_s() - began_s
        for name, pid in pids.items():
            with suppress(OSError):
                self.shares[name] = (spent_s(pid) - before[name]) / took_s


def phases(first_s: dict[str, dict[str, float]], kinds: dict[str, str]) -> list[str]:
    lines = [
        "| From the start until | Half | 90% | Last | The last is |",
        "| --- |" + " ---: |" * 3 + " --- |",
    ]
    for phase, times in first_s.items():
        half, most, last = np.quantile(list(times.values()), [0.5, 0.9, 1])
        slowest = kinds[max(times, key=times.__getitem__)]
        lines.append(f"| {phase} | {half:.1f} s | {most:.1f} s | {last:.1f} s | a {slowest} |")
    return lines


def machines(usage: Usage, kinds: dict[str, str], rate: float) -> list[str]:
    lines = [
        "| Share of time | Own code | Kernel | Queueing | Disk | µs a question |",
        "| --- |" + " ---: |" * 5,
    ]
    for kind in "phone", "fog":
        shares = np.array([one for name, one in usage.shares.items() if kinds[name] == kind])
        if len(shares):
            disk = f"{usage.on_disk[kind] / max(usage.looks[kind], 1):.1%}"
            cost = f"{1e6 * shares[:, :2].sum() / rate:.0f}"
            busiest = shares[shares[:, :2].sum(axis=1).argmax()]
            for who, its, rest in (
                ("mean", shares.mean(axis=0), (disk, cost)),
                ("busiest", busiest, ("", "")),
            ):
                cells = [f"{who} {kind}", *(f"{share:.1%}" for share in its), *rest]
                lines.append(f"| {' | '.join(cells)} |")
    return lines


def questions(run: Path, world: World) -> list[str]:
    """Each reply has the first of the causes that fits it."""
    replies = pl.read_csv(
        run / "replies.csv",
        columns=["question", "replied_s", "outcome", "path", "reason"],
        infer_schema_length=0,
    )
    due_s = world.questions.at_s[replies["question"].cast(int).to_numpy()]
    wait_ms = 1000 * (replies["replied_s"].cast(float).to_numpy() - due_s)
    nodes = replies["path"].fill_null("").str.count_matches(" ").to_numpy() + 1
    gave_up = ((replies["outcome"] == "refusal") & (replies["reason"] != "unknown")).to_numpy()
    causes = {
        f"first {START_S:.0f} s": due_s < START_S, "refused": gave_up, "3 or more hops": nodes > 3,
        "2 hops": nodes == 3, "1 hop or none": nodes < 3,
    }  # fmt: skip
    cause = np.select(list(causes.values()), range(len(causes)))
    is_slow = wait_ms >= np.quantile(wait_ms, 0.99)
    lines = [
        "| Replies | Of all | Of the slowest 1% | p50, p90, p99 ms |",
        "| --- |" + " ---: |" * 3,
    ]
    for name, its in [("all", cause >= 0), *((name, cause == n) for n, name in enumerate(causes))]:
        if its.any():
            waits = ", ".join(f"{ms:.0f}" for ms in np.quantile(wait_ms[its], [0.5, 0.9, 0.99]))
            lines.append(f"| {name} | {its.mean():.1%} | {its[is_slow].mean():.0%} | {waits} |")
    return [
        *lines,
        "The links alone, with no loss: p50 {:.0f} ms, p99 {:.0f} ms".format(*floor_ms()),
    ]


async def measure(world_dir: Path, run: Path, usage: Usage) -> dict[str, dict[str, float]]:
    async with Timed(world_dir, run) as cluster:
        await play(cluster, usage.watch)
    return cluster.first_s


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--scenario", default="rush-hour")
    parser.add_argument("--devices", type=int, default=1000)
    parser.add_argument("--fog", type=int, help="how many of the devices are fog boxes")
    parser.add_argument("--rate", type=int, default=20_000, metavar="QPS")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1)
    parser.set_defaults(fog_capacity=0)
    args, usage = parser.parse_args(), Usage()
    world = make_world(args.scenario, args.rate, args.seconds, args)
    kinds = {device.name: device.kind for device in world.devices}
    with TemporaryDirectory() as scratch:
        world_dir, run = Path(scratch, "world"), Path(scratch, "run")
        write_world(world, world_dir)
        first_s = asyncio.run(measure(world_dir, run, usage))
        report, rate = check_run(run, world), len(world.questions) / args.seconds
        print(
            *phases(first_s, kinds), *machines(usage, kinds, rate), *questions(run, world), sep="\n"
        )
    broken = {name: count for name, count in report["violations"].items() if count}
    print("Cores:", report["run"]["extra"]["cpu_cores"], "Misses:", report["misses"])
    print(
        f"good {100 * report['good_share']:.2f}%, worst 5 s {report['fleet_share_worst_5s']:.1%},"
        f" labelled {report['labelled_share']:.2%}, broken: {broken or 'none'}"
    )


if __name__ == "__main__":
    main()
