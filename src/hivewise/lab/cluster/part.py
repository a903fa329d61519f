"""One machine's part of a run over several. The machines share only a plan and a start time.

Each start of a part is a *life*, with a folder of records to itself. A life that is cut short
leaves its last pulse behind, which tells `gather` when the machine was lost.
"""

import asyncio
import os
import shutil
import time
from pathlib import Path
from typing import Final

import msgspec

from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.cluster.options import ClusterError, Options
from hivewise.lab.cluster.replay import play
from hivewise.lab.cluster.site import Site
from hivewise.lab.run.lives import PULSE_FILE, PULSE_S, Pulse
from hivewise.lab.run.plan import read_plan
from hivewise.lab.world import CUTS, STARTS
from hivewise.links.authority import Authority
from hivewise.node import folder

LEAD_S: Final = 3.0
"""The time that load generators get to start and connect."""


class Part(Cluster):
    """Nodes start at `start_unix_s`, and the world's time 0 comes `options.settle_s` later."""

    def __init__(
        self,
        world_dir: Path,
        plan_dir: Path,
        machine: int,
        start_unix_s: float,
        out: Path,
        disks: Path,
        options: Options,
    ) -> None:
        self._plan = read_plan(plan_dir, world_dir)
        super().__init__(world_dir, out / f"life-{len(list(out.glob('life-*')))}", options)
        self._plan_dir, self._machine, self._disks = plan_dir, machine, disks.absolute()
        self._start, self._zero = start_unix_s, start_unix_s + options.settle_s
        self._rejoining = any(out.glob(f"life-*/{PULSE_FILE}")) or time.time() > self._zero - LEAD_S
        self._label = self._disks / "run"
        """Written once the disks are whole. It says which machine of which run they belong to."""
        self._identity = f"machine {machine} of the run that starts at {start_unix_s}\n"
        self._from_s: float | None = None

    async def run(self) -> None:
        async with self:
            if self._rejoining:
                await self._rejoin()
            else:
                await play(self)

    def _make_site(self) -> Site:
        if time.time() > self._zero + self.world.duration_s and not self._label.exists():
            raise ClusterError(f"the run that started at {self._start:.0f} is over")
        self._disks.mkdir(parents=True, exist_ok=True)
        if self._label.exists() and self._label.read_text() != self._identity:
            raise ClusterError(f"{self._disks} belongs to {self._label.read_text().strip()}")
        if not self._label.exists() and any(self._disks.iterdir()):
            raise ClusterError(f"{self._disks} is neither empty nor a machine's complete disks")
        return Site(self.world, self._plan, self._machine, self._disks)

    async def _bring_up(self) -> None:
        self._new_disks = not self._label.exists()
        if self._new_disks:
            shutil.copytree(self._plan_dir / "authority", self.site.authority)
            Authority(self.site.authority).recover()  # this copy lacks nothing
            await self._provision()
            os.sync()  # a power cut may test the stores, but must not take the lab's own files
            folder.replace(self._label, self._identity)
        else:  # the life that made the disks may have lost its records
            for node in self.nodes.values():
                self._note_alias_key(node)
        if self._rejoining:
            return
        self.options.progress(f"waiting {max(0, self._start - time.time()):.0f} s for the start")
        await asyncio.sleep(self._start - time.time())
        self._spawn(self._pulse())
        await self._start_all(self._zero - LEAD_S)
        await asyncio.sleep(self._zero - LEAD_S - time.time())
        self._begin_at(self._zero)

    async def _rejoin(self) -> None:
        """Takes up the world as it stands. A machine with new disks has lost all that it knew.

        The apps start first. Behind a crowd of starting nodes they would miss their first seconds.
        """
        wiped = self._new_disks
        self._begin_at(self._zero)
        self._from_s = from_s = self.now_s() + LEAD_S
        self.options.progress(f"rejoining at {from_s:.0f} s" + ", with empty disks" * wiped)
        down = set(self.site.cast.absent)
        for at_s, action, names in self.world.events:
            if at_s >= from_s:
                break
            if action in CUTS:
                self.change_cuts(action, names)
            elif action in ("kill", "leave"):
                down.update(names)
            elif action in STARTS:
                down.difference_update(names)
        self._spawn(self._pulse())
        up = [name for name in self.nodes if name not in down]
        if wiped:
            self._wipe_stopped([name for name in self.nodes if name in down])
        await play(self, lambda _: self.apply("wipe" if wiped else "start", up), from_s)

    def _wipe_stopped(self, names: list[str]) -> None:
        """They have lost their disks too. A `wipe` starts a device, so a `kill` follows it."""
        for name in names:
            self.site.wipe(self.nodes[name])
            self._note_alias_key(self.nodes[name])
        self.record("wipe", names)
        self.record("kill", names)

    def _conclude(self) -> None:
        """Its records are merged with the other machines'."""

    async def _pulse(self) -> None:
        while True:
            now = time.time()
            behind_s = now - min([now, *filter(None, self.board.app_whole)])
            pulse = Pulse(self._machine, self._zero, self._from_s, now - self._zero, behind_s)
            draft = self.out / f"{PULSE_FILE}.new"
            draft.write_bytes(msgspec.json.encode(pulse))
            draft.replace(self.out / PULSE_FILE)
            await asyncio.sleep(PULSE_S)
