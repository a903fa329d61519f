"""Restart a machine's worth of phones at once, then one alone.  python -m bench.node.restart WORLD

The phones and the launcher that watches them are confined to a few processors, and the rest of
the city runs on the others. Linux only.
"""

import argparse
import asyncio
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path
from subprocess import DEVNULL

from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.cluster.processes import confine

PROMISE_S = 5.0
AFTER_S = 8.0
"""Processor time is counted this long, which covers the links that a phone opens once ready."""


class Watched(Cluster):
    """Keeps the time at which each device last reported ready."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.ready_at = {}

    def record(self, action, names):
        super().record(action, names)
        if action == "ready":
            self.ready_at |= dict.fromkeys(names, time.monotonic())


def cpu_s(pid):
    tasks = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(task.read_text().split()[0]) for task in tasks) / 1e9


async def restart(cluster, names):
    await cluster.apply("kill", names)
    await asyncio.sleep(3)
    cluster.ready_at.clear()
    began, launcher_s = time.monotonic(), time.process_time()
    await cluster.apply("start", names)
    await asyncio.sleep(began + AFTER_S - time.monotonic())
    phone_s = statistics.mean(cpu_s(cluster.fleet.children[name].pid) for name in names)
    while len(cluster.ready_at) < len(names):
        await asyncio.sleep(0.1)
    waits = [at - began for at in cluster.ready_at.values()]
    print(
        f"ready: median {statistics.median(waits):.2f} s, slowest {max(waits):.2f} s, "
        f"{sum(wait > PROMISE_S for wait in waits)} late; processor: {phone_s * 1000:.0f} ms a "
        f"phone, {time.process_time() - launcher_s:.2f} s in the launcher"
    )


async def start_alone(cluster, name):
    """As a real device starts: `hivewise node`, in a new interpreter."""
    node = cluster.nodes[name]
    await cluster.apply("kill", [name])
    await cluster.fleet.gone(name)
    began, command = time.monotonic(), (sys.executable, "-m", "hivewise", "node", "--config")
    process = await asyncio.create_subprocess_exec(*command, node.config, stderr=DEVNULL)
    try:
        for state in ("up", "ready"):
            if await cluster.fleet.wait_for([node], state, time.time() + 60):
                raise SystemExit(f"{name} is not {state} after a minute")
            wait_s, used_ms = time.monotonic() - began, cpu_s(process.pid) * 1000
            print(f"alone: {state} after {wait_s:.2f} s, processor {used_ms:.0f} ms")
    finally:
        process.kill()
        await process.wait()


async def run(world, out, phones, cores, rounds):
    cpus = sorted(os.sched_getaffinity(0))
    few, others = frozenset(cpus[:cores]), frozenset(cpus[cores:])
    async with Watched(world, out) as cluster:
        names = [name for name, node in cluster.nodes.items() if node.kind == "phone"][-phones:]
        for child in cluster.fleet.children.values():
            confine(child.pid, others)
            stat = Path(f"/proc/{child.pid}/stat").read_text()
            confine(int(stat.rpartition(")")[2].split()[1]), few)  # its fork server
        confine(os.getpid(), few)
        for _ in range(rounds):
            await restart(cluster, names)
        for name in names[:rounds]:
            await start_alone(cluster, name)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("world", type=Path)
    parser.add_argument("--phones", type=int, default=125)
    parser.add_argument("--cores", type=int, default=6)
    parser.add_argument("--rounds", type=int, default=3)
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as out:
        asyncio.run(run(given.world, Path(out), given.phones, given.cores, given.rounds))


if __name__ == "__main__":
    main()
