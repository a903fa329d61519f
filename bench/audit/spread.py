"""Every kind of fault on a world that is played over several machines.

It stands in for `lab plan` and `lab part`. The lab runs the nodes, and `bench.audit.score` judges.
Power cuts are left to the machines' owner, who should spare machines 0 and 1.
"""

import argparse
import asyncio
import csv
import json
import os
import shutil
import signal
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from random import Random

from bench.audit.__main__ import say
from bench.audit.city import rows
from bench.audit.machines import add_writes
from hivewise import Client, HivewiseError
from hivewise.lab.cluster.options import Options
from hivewise.lab.cluster.part import Part
from hivewise.lab.cluster.site import Node, Site
from hivewise.lab.run.plan import write_plan
from hivewise.links.authority import Authority

SECONDS = 430
ACTS_S, GAP_S = (5, 190, 378), 7
"""Faults come in three acts, so many seconds apart within each. Labels have ended before the next
act begins, or an answer that lacks one could not be found."""
COPY_S, ERASE_S = 45, 20
STEPS_FILE = "steps.json"
"""In the world: when each thing is done that no event can say."""
OPERATOR, RESTORED = 0, 1
"""The machine whose copy of the authority changes the list, and the one that gets old disks."""
RESTORE_FILE = "old-disks.txt"
"""Among that machine's records: the last arguments for `bench.audit.machines old-disks`."""
BUSY_S = 8.0
"""For this long after it starts, every third box runs for only a tenth of the time."""


def draw_faults(world: Path, machines: int, random: Random) -> tuple[list[tuple], dict[str, int]]:
    """Events, and steps. The plan deals boxes to the machines in turn, and then phones."""
    devices = sorted(rows(world / "devices.csv"), key=lambda row: row["kind"] != "fog")
    names = [row["device"] for row in devices]
    fog = [row["device"] for row in devices if row["kind"] == "fog"]
    retired, late = fog[OPERATOR::machines][-2:]
    boxes = [name for name in fog if name not in (retired, late)]
    phones, restored = names[len(fog) :], names[RESTORED::machines]

    def some(of: list[str], share: float) -> list[str]:
        return random.sample(of, max(1, round(share * len(of))))

    def both(share: float) -> list[str]:
        return some(boxes, share) + some(phones, share)

    def stoppable(share: float) -> list[str]:
        kinds = ([name for name in of if name not in restored] for of in (boxes, phones))
        return [name for of in kinds for name in some(of, share)]

    mute, halves = some(boxes, 0.1), random.sample(boxes, len(boxes))
    half, quarter = len(boxes) // 2, max(1, len(boxes) // 4)
    cuts = [
        (24, "partition", "heal", both(0.2)),
        (15, "block", "unblock", [*mute, ">", *(n for n in names if n not in mute)]),
        (18, "block", "unblock", [*some(phones, 0.2), ">", *halves[:half]]),
        (18, "block", "unblock", [*halves[:quarter], ">", *halves[-quarter:]]),
    ]
    stops = [
        (10, "kill", "start", stoppable(0.1)),
        (6, "pause", "resume", stoppable(0.1)),
        (3, "kill", "wipe", stoppable(0.1)),
        (3, "start", "", [late]),
        (3, "kill", "retire", [retired]),
        (0, "", "restore", []),
    ]
    large = [
        (18, "partition", "heal", both(0.4)),
        (17, "partition", "heal", both(0.3)),
        (12, "pause", "resume", stoppable(0.3)),
        (3, "kill", "wipe", stoppable(0.05)),
        (0, "", "remap", []),
    ]
    events, steps = [(0, "absent", [late])], {}
    for act_s, act in zip(ACTS_S, (cuts, stops, large), strict=True):
        for turn, (for_s, begin, end, struck) in enumerate(random.sample(act, len(act))):
            from_s = act_s + turn * GAP_S
            events += [(from_s, begin, struck)] * bool(begin)
            if end in ("retire", "restore", "remap"):
                steps[end] = from_s + for_s
            elif end:
                events.append((from_s + for_s, end, struck))
    return sorted(events, key=lambda event: event[0]), steps


def plan(world: Path, out: Path, hosts: str, first_port: int, writes: int, seed: int) -> None:
    events, steps = draw_faults(world, len(hosts.split()), Random(seed))
    (world / STEPS_FILE).write_text(json.dumps(steps))
    with (world / "events.csv").open("w", newline="") as file:
        lines = [(at_s, action, " ".join(names)) for at_s, action, names in events]
        csv.writer(file).writerows([("at_s", "action", "devices"), *lines])
    add_writes(world, writes, max(1, writes // 400), seed)
    write_plan(world, out, hosts.split(), range(first_port, 65_536), Options())
    # The lab would list the late box from the start.
    shutil.rmtree(out / "authority")
    boxes = [row["device"] for row in rows(world / "devices.csv") if row["kind"] == "fog"]
    Authority.create(out / "authority").list_hubs(b for b in boxes if b not in events[0][2])


class Struck(Part):
    """A part that also does what no event of a world can say."""

    def _make_site(self) -> Site:
        site = super()._make_site()
        site.cast.late = {self.world.index_of[name] for name in site.cast.absent}
        site.cast.hubs_away = 0
        if not (own_map := self._disks / "segments.csv").exists():
            shutil.copy(site.map, own_map)
        site.map = own_map
        return site

    async def _bring_up(self) -> None:
        self._spawn(self._starve())
        await super()._bring_up()

    def _begin_at(self, zero: float) -> None:
        super()._begin_at(zero)
        due_s = self._due_s = json.loads((self.world_dir / STEPS_FILE).read_text())
        steps = [(ERASE_S, self._erase), (due_s["remap"] + self._machine / 2, self._remap)]
        if self._machine == OPERATOR:
            steps.append((due_s["retire"], self._retire))
        if self._machine == RESTORED:
            steps.append((COPY_S, self._restore))
        for at_s, step in steps:
            if at_s > self.now_s():
                self._spawn(self._do(at_s, step))

    async def _do(self, at_s: float, step: Callable[[], Awaitable[None]]) -> None:
        await self.until(at_s)
        try:
            await step()
        except Exception as error:
            say(f"FAILED {step.__name__}: {error!r}")
        else:
            say(f"did {step.__name__}")

    async def _starve(self) -> None:
        names = [n.name for n in self.nodes.values() if n.kind == "fog" and n.number % 3 == 1]
        started_s: dict[int, float] = {}
        while True:
            children = {n: self.fleet.children[n] for n in names if n in self.running}
            now_s = time.monotonic()
            busy = {
                name: child
                for name, child in children.items()
                if now_s < started_s.setdefault(child.pid, now_s) + BUSY_S
            }
            for child in busy.values():
                child.send(signal.SIGSTOP)
            await asyncio.sleep(0.27)
            for name in busy.keys() - self.fleet.paused:
                busy[name].send(signal.SIGCONT)
            await asyncio.sleep(0.03)

    async def _erase(self) -> None:
        async def erase(node: Node) -> None:
            async with Client(node.api, node.token) as client:
                await client.erase(segments={one.segment for one in (await client.shared())[::20]})

        phones = [n for n in self.nodes.values() if n.kind == "phone" and n.name in self.running]
        if self._machine != RESTORED:
            await asyncio.gather(*map(erase, phones[::10]))

    async def _restore(self) -> None:
        names, moments_s = list(self.nodes), []
        for at_s in COPY_S, self._due_s["restore"]:
            await self.until(at_s)
            await self.apply("kill", names)
            for node in self.nodes.values():
                await self.fleet.gone(node.name)
                copy = node.folder / "backup"
                if at_s == COPY_S:
                    shutil.copytree(node.data, copy)
                else:
                    shutil.rmtree(node.data)
                    shutil.copytree(copy, node.data)
            moments_s.append(self.now_s())
            await self.apply("start", names)
        (self.out / RESTORE_FILE).write_text(" ".join(map(str, (RESTORED, *moments_s))))

    async def _retire(self) -> None:
        killed = next(
            e.devices for e in self.world.events if e.action == "kill" and len(e.devices) == 1
        )
        boxes = {name for name, node in self.nodes.items() if node.kind == "fog"}
        while not (up := boxes & self.running):  # its only other box may be the late one
            await asyncio.sleep(0.5)
        box = self.nodes[min(up)]
        authority = Authority(self.site.authority)
        authority.retire(*killed)
        (box.credentials / "revoked.pem").write_bytes(authority.revocations())
        await self._reload_when_up(box.name)

    async def _remap(self) -> None:
        """The new roads are in zones of their own, which moves the others along the ring."""
        roads = list(rows(self.site.map))
        east = max(float(road["x"]) for road in roads)
        added = [
            roads[0] | dict.fromkeys(("segment", "from_node"), 2**62 + 2 * n)
            | {"to_node": 2**62 + 2 * n + 1, "x": east + 600 * n}
            for n in range(1, 30)
        ]  # fmt: skip
        with self.site.map.open("w", newline="") as file:
            writer = csv.DictWriter(file, list(roads[0]))
            writer.writeheader()
            writer.writerows(roads + added)
            file.flush()
            os.fsync(file.fileno())  # a power cut may follow
        for action in "partition", "heal":  # a cut that parts nobody: the period is not stable
            self.record(action, list(self.world.index_of))
        await asyncio.gather(*map(self._reload_when_up, list(self.fleet.live)))

    async def _reload_when_up(self, name: str) -> None:
        """A node that is frozen, starting or killed just then is tried again."""
        while name in self.fleet.live:
            with suppress(HivewiseError):
                if name in self.running:
                    return await _reload(self.nodes[name])
            await asyncio.sleep(1)


async def _reload(node: Node) -> None:
    async with Client(node.api, node.token) as client:
        await client.reload()


def part(world: Path, plan: Path, machine: int, start: float, out: Path, disks: Path) -> None:
    options = Options(settle_s=40, progress=say)
    asyncio.run(Struck(world, plan, machine, start, out, disks, options).run())


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.audit.spread", description=__doc__)
    commands = parser.add_subparsers(required=True)
    planning = commands.add_parser("plan", help=f"add faults and writes to a world of {SECONDS} s")
    planning.add_argument("--hosts", required=True, help="two or more; the first needs two boxes")
    planning.add_argument("--first-port", type=int, default=20_000)
    planning.add_argument("--writes", type=int, default=2000, help="trips a second")
    planning.add_argument("--seed", type=int, default=1)
    playing = commands.add_parser("part", help="play one machine's share; repeat after a power cut")
    for name, kind in {"plan": Path, "machine": int, "start": float, "disks": Path}.items():
        playing.add_argument(f"--{name}", type=kind, required=True)
    for command, call in (planning, plan), (playing, part):
        command.add_argument("world", type=Path)
        command.add_argument("--out", type=Path, required=True)
        command.set_defaults(command=call)
    options = vars(parser.parse_args())
    options.pop("command")(**options)


if __name__ == "__main__":
    main()
