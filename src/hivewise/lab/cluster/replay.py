"""Plays a world's questions, observations and events on a cluster, and measures its cost."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Coroutine
from itertools import count
from math import inf
from pathlib import Path
from typing import Final, TypeAlias

from hivewise.api.questions import DEADLINE_MS
from hivewise.lab.cluster import device, usage
from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.cluster.load import plan_apps
from hivewise.lab.cluster.options import ClusterError, Options
from hivewise.lab.cluster.processes import Child, confine
from hivewise.lab.world import STARTS, Event, Questions

Script: TypeAlias = Callable[[Cluster], Coroutine[None, None, None]]

MEMORY_EVERY_S: Final = 30.0
READY_S: Final = 5.0
"""The time that a device has to report ready. Play lasts that long after the last start."""


def replay(
    world_dir: Path, out: Path, options: Options | None = None, script: Script | None = None
) -> None:
    """Up, play, stop. `script` runs beside the play, which lasts until both have ended."""

    async def run() -> None:
        async with Cluster(world_dir, out, options) as cluster:
            await play(cluster, script)

    asyncio.run(run())


async def play(cluster: Cluster, script: Script | None = None, from_s: float = -inf) -> None:
    """Plays what is due from `from_s` on."""
    apps = await _start_apps(cluster, from_s)
    cluster.begin()
    cluster.options.progress(f"ready: playing {cluster.world.duration_s:.0f} s")
    try:
        async with asyncio.TaskGroup() as group:
            watchers = [group.create_task(watch(cluster)) for watch in (_show, _weigh, _probe)]
            work = [group.create_task(_finish(app)) for app in apps]
            work.append(group.create_task(_direct(cluster, from_s)))
            work.append(group.create_task(_measure_cpu(cluster, apps)))
            if script is not None:
                work.append(group.create_task(script(cluster)))
            await asyncio.wait(work)
            for watcher in watchers:
                watcher.cancel()
    except ExceptionGroup as failures:
        raise failures.exceptions[0] from None
    finally:
        cluster.end_s = cluster.now_s()
    cluster.extra["worst_app_lag_ms"] = round(max(cluster.board.app_lag_s) * 1000)
    await _weigh_all(cluster, over_s=0.0)


async def _start_apps(cluster: Cluster, from_s: float) -> list[Child]:
    board = cluster.board
    plans = plan_apps(cluster.world, list(cluster.nodes.values()), cluster.out, board, from_s)
    apps = await asyncio.gather(*map(cluster.helpers.spawn, plans))
    for plan, app in zip(plans, apps, strict=True):
        if cluster.options.client_cpus is not None:
            confine(app.pid, cluster.options.client_cpus)
        while isinstance(plan.work, Questions) and not board.app_ready[plan.nodes[0].number]:
            if app.status is not None:
                await _finish(app)
            await asyncio.sleep(0.02)
    return apps


async def _finish(app: Child) -> None:
    if await app.wait():
        raise ClusterError(f"a load generator ended with status {app.status}")


async def _direct(cluster: Cluster, from_s: float) -> None:
    events = [e for e in cluster.world.events if e.at_s >= from_s and e.action != "absent"]
    async with asyncio.TaskGroup() as group:  # so that a slow start holds up no later event
        for event in events:
            await cluster.until(event.at_s)
            group.create_task(cluster.apply(event.action, event.devices))
    await cluster.until(max(cluster.world.duration_s + DEADLINE_MS / 1000, _all_ready_s(events)))


def _all_ready_s(events: list[Event]) -> float:
    return max((e.at_s + READY_S for e in events if e.action in STARTS), default=0.0)


async def _show(cluster: Cluster) -> None:
    for at_s in count(max(0, int(cluster.now_s())) // 10 * 10 + 10, 10):
        await cluster.until(at_s)
        played = f"{at_s} of {cluster.world.duration_s:.0f} s played"
        cluster.options.progress(f"{played}, {len(cluster.running)} nodes running")


async def _probe(cluster: Cluster) -> None:
    if cluster.options.probe is None:
        return
    for turn in count():
        await cluster.until(turn * cluster.options.probe_every_s)
        cluster.signal_all(device.PROBE)


async def _weigh(cluster: Cluster) -> None:
    while True:
        await _weigh_all(cluster, over_s=MEMORY_EVERY_S)
        await asyncio.sleep(0.1)


async def _weigh_all(cluster: Cluster, over_s: float) -> None:
    """Reading a process's memory walks its page tables, so during play the reads are spread out."""
    names = list(cluster.fleet.live)
    for name in names:
        await asyncio.sleep(over_s / len(names))
        if (pss_bytes := usage.pss_bytes(cluster.fleet.children[name].pid)) is not None:
            cluster.record_memory(name, pss_bytes)


async def _measure_cpu(cluster: Cluster, apps: list[Child]) -> None:
    """Of the processes that lived through the whole play."""
    owners = {
        child: cluster.nodes[name].kind + "s" for name, child in cluster.fleet.children.items()
    }
    owners |= dict.fromkeys(apps, "apps")
    began_s, before = cluster.now_s(), {child: usage.cpu_s(child.pid) for child in owners}
    await cluster.until(max(cluster.world.duration_s, began_s + 0.1))
    took_s = cluster.now_s() - began_s
    cores: defaultdict[str, float] = defaultdict(float)
    for child, owner in owners.items():
        first, last = before[child], usage.cpu_s(child.pid)
        if child.status is None and first is not None and last is not None:
            cores[owner] += (last - first) / took_s
            cores["busiest"] = max(cores["busiest"], (last - first) / took_s)
    cluster.extra["cpu_cores"] = {owner: round(used, 2) for owner, used in cores.items()}
