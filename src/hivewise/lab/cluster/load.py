"""The devices' apps: processes that ask and observe on time, through the real client.

Load is open-loop. A question's clock starts when it is due, whatever became of those before it.
"""

import asyncio
import gc
import os
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, closing, suppress
from dataclasses import dataclass
from functools import partial
from math import ceil, inf
from pathlib import Path
from typing import Final

import numpy as np
import uvloop
from msgspec.structs import replace

from hivewise.api.errors import HivewiseError
from hivewise.api.questions import DEADLINE_MS
from hivewise.api.replies import Reply
from hivewise.client import Client
from hivewise.lab.cluster.board import Board
from hivewise.lab.cluster.processes import schedule_apart
from hivewise.lab.cluster.site import Node
from hivewise.lab.records import ReplyLog, StallLog
from hivewise.lab.world import Ints, Observations, Questions, World
from hivewise.model.context import WEATHERS
from hivewise.model.observation import Observation

QUESTIONS_PER_S: Final = 5000
"""The most for one process. A generator that lagged would be scored as a slow city."""
DEVICES: Final = 250
"""For one process, which has a connection to each and may be allowed only 1,024 open files."""
_CHUNK_ROWS: Final = 256
_TICK_S: Final = 0.001
_NICENESS: Final = -10
_WATCH_S: Final = 0.005
_FLUSH_S: Final = 0.25
_CLOCK: Final = [f"{minute // 60:02}:{minute % 60:02}" for minute in range(24 * 60)]


@dataclass(frozen=True)
class Apps:
    """One process's work: the questions, or else the live observations, of some devices."""

    run: Path
    board: Board
    nodes: list[Node]
    rows: Ints
    """Row numbers in the world's file, in order of time."""
    work: Questions | Observations

    def __call__(self) -> None:
        schedule_apart()
        _claim_weight()
        uvloop.run(self._play())

    async def _play(self) -> None:
        async with _clients(self.nodes, isinstance(self.work, Questions)) as clients:
            if isinstance(self.work, Questions):
                await asyncio.gather(
                    *(c.connect() for c in clients.values()), return_exceptions=True
                )
                self.board.app_whole[self.nodes[0].number] = time.time()
                for node in self.nodes:
                    self.board.app_ready[node.number] = True
                await self._ask(self.work, clients, await self._zero())
            else:
                await self._observe(self.work, clients, await self._zero())

    async def _zero(self) -> float:
        """Waits for play to be scheduled. Returns the monotonic clock at the world's time 0."""
        gc.collect()
        gc.freeze()
        gc.set_threshold(2000, 10, 1 << 30)  # young collections are brief; a full one is not
        while not self.board.zero:
            await asyncio.sleep(0.02)
        return time.monotonic() + self.board.zero - time.time()

    async def _ask(self, questions: Questions, clients: dict[int, Client], zero: float) -> None:
        clock, log = time.monotonic, ReplyLog(self.run, self.nodes[0].number)
        record = log.reply

        def replied(row: int, reply: Reply) -> None:
            record(row, clock() - zero, reply)

        flushing = asyncio.create_task(self._keep_flushed(log))
        watching = asyncio.create_task(self._note_stalls(zero))
        now = clock()
        for row, at_s, device, segment, minute, weather in _unpack(self.rows, questions):
            due = zero + at_s
            while due > now:
                await _wait(due - clock())
                now = clock()
            done = partial(replied, row)
            clients[device].submit(segment, _CLOCK[minute], WEATHERS[weather], done, due=due)
        await asyncio.sleep(DEADLINE_MS / 1000)
        for client in clients.values():
            await client.close()  # it would end, and so record, any reply that is overdue
        await asyncio.sleep(_WATCH_S)  # so that a stall at the very end is recorded too
        flushing.cancel()
        watching.cancel()
        log.close()
        self.board.app_whole[self.nodes[0].number] = inf

    async def _keep_flushed(self, log: ReplyLog) -> None:
        """Just after a stall, the questions that fell due in it have yet to be refused."""
        while True:
            before = time.time()
            await asyncio.sleep(_FLUSH_S)
            log.flush()
            self.board.app_whole[self.nodes[0].number] = before

    async def _note_stalls(self, zero: float) -> None:
        first = self.nodes[0].number
        with closing(StallLog(self.run, first, (node.name for node in self.nodes))) as stalls:
            while True:
                due_s = time.monotonic() - zero + _WATCH_S
                await asyncio.sleep(_WATCH_S)
                stalls.woke(due_s, time.monotonic() - zero)
                self.board.app_lag_s[first] = stalls.worst_s

    async def _observe(self, live: Observations, clients: dict[int, Client], zero: float) -> None:
        """What is due together on one device goes in one call. A device that is down takes none."""
        calls: set[asyncio.Task[None]] = set()
        first = 0
        while first < len(live):
            await asyncio.sleep(max(zero + live.at_s[first] - time.monotonic(), _TICK_S))
            end = int(np.searchsorted(live.at_s, time.monotonic() - zero, side="right"))
            batches: dict[int, list[Observation]] = {}
            due, ids = live[first:end], [f"row-{row}" for row in self.rows[first:end]]
            for device, observation in zip(due.device.tolist(), due.records(ids), strict=True):
                # A world cannot say that a trip goes on, so `lab check` allows no longer wait.
                batches.setdefault(device, []).append(replace(observation, ongoing=False))
            for device, batch in batches.items():
                calls.add(call := asyncio.create_task(_send(clients[device], batch)))
                call.add_done_callback(calls.discard)
            first = end
        if calls:
            await asyncio.wait(calls, timeout=2)  # a paused node may never reply


def plan_apps(
    world: World, nodes: list[Node], run: Path, board: Board, from_s: float
) -> list[Apps]:
    """Shares out what is due on these devices from `from_s` on."""
    apps = []
    for table in (world.questions, world.observations):
        mine = np.isin(table.device, [node.number for node in nodes])
        rows = np.flatnonzero(mine & (table.at_s >= from_s))
        if not len(rows):
            continue
        rows = rows[np.argsort(table.at_s[rows], kind="stable")]
        devices = table.device[rows]
        counts = np.bincount(devices, minlength=len(world.devices))
        busy = sorted((n for n in nodes if counts[n.number]), key=lambda n: -counts[n.number])
        peak_per_s = np.unique(np.floor(table.at_s[rows]), return_counts=True)[1].max()
        processes = ceil(max(peak_per_s / QUESTIONS_PER_S - 0.25, len(busy) / DEVICES))
        for share in (busy[first::processes] for first in range(min(processes, len(busy)))):
            its_rows = rows[np.isin(devices, [node.number for node in share])]
            apps.append(Apps(run, board, share, its_rows, table[its_rows]))
    return apps


def preload() -> None:
    """Unpickling this name imports all that a generator needs, once, in the fork server."""


@asynccontextmanager
async def _clients(nodes: list[Node], asking: bool) -> AsyncIterator[dict[int, Client]]:
    clients = {n.number: Client(n.api, n.ask_token if asking else n.token) for n in nodes}
    try:
        yield clients
    finally:
        for client in clients.values():
            await client.close()


def _claim_weight() -> None:
    """It stands for hundreds of devices' apps, so it needs more than one process's share of a full
    machine. Only a privileged user may ask for that."""
    with suppress(OSError):
        os.setpriority(os.PRIO_PROCESS, 0, _NICENESS)
        Path("/proc/self/autogroup").write_text(str(_NICENESS))


async def _wait(seconds: float) -> None:
    """Between close questions it blocks, so that replies gather and do not each wake it."""
    if seconds > 2 * _TICK_S:
        await asyncio.sleep(seconds)
        return
    for _ in range(2):  # one round of the loop to send the questions, and one to read replies
        await asyncio.sleep(0)
    time.sleep(_TICK_S)


def _unpack(rows: Ints, q: Questions) -> Iterator[tuple[int, float, int, int, int, int]]:
    columns = rows, q.at_s, q.device, q.segment, q.minute, q.weather
    for first in range(0, len(rows), _CHUNK_ROWS):
        yield from zip(*(c[first : first + _CHUNK_ROWS].tolist() for c in columns), strict=True)


async def _send(client: Client, batch: list[Observation]) -> None:
    with suppress(HivewiseError):
        await client.observe(batch)
