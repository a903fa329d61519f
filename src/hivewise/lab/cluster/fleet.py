"""The node processes of one machine: starting them, signalling them and waiting for them."""

import asyncio
import signal
import time
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from functools import partial
from typing import Final, Literal, TypeAlias

from hivewise.api.device import Status
from hivewise.api.errors import HivewiseError
from hivewise.client import Client
from hivewise.lab.cluster.board import Board
from hivewise.lab.cluster.device import run_device
from hivewise.lab.cluster.options import ClusterError
from hivewise.lab.cluster.processes import Child, Forker, confine
from hivewise.lab.cluster.site import Node
from hivewise.lab.run.forming import hub_lacks

State: TypeAlias = Literal["up", "ready", "settled", "formed"]

LEAVE_S: Final = 10.0
"""A node that has not stopped this long after being asked to is killed."""
_CALLS_AT_ONCE: Final = 64


class Fleet:
    def __init__(
        self, forkers: Sequence[Forker], board: Board, report: Callable[[str], None], away: int
    ) -> None:
        """`away` hubs are on the list, but absent at the start."""
        self._away = away
        self.children: dict[str, Child] = {}
        """Each device's latest process, which may have ended."""
        self.live: set[str] = set()
        """Devices that have a process, paused or not, which nobody has told to end."""
        self.paused: set[str] = set()
        self.crashes: list[str] = []
        """What is known of each process that ended unasked."""
        self._forkers, self._board, self._report = forkers, board, report
        self._cpus: frozenset[int] | None = None
        self._calls = asyncio.Semaphore(_CALLS_AT_ONCE)

    async def start(self, node: Node) -> None:
        self._board.set_unshimmed(node.number, False)
        job = partial(run_device, node.name, node.address, node.config, node.log)
        forker = self._forkers[node.number % len(self._forkers)]
        self.children[node.name] = child = await forker.spawn(job)
        self.live.add(node.name)
        child.on_end(partial(self._ended, node))
        if self._cpus is not None:
            confine(child.pid, self._cpus)

    def kill(self, name: str) -> None:
        self._end(name, signal.SIGKILL)

    def leave(self, name: str) -> None:
        self._end(name, signal.SIGTERM)
        child = self.children[name]
        child.send(signal.SIGCONT)
        asyncio.get_running_loop().call_later(LEAVE_S, child.send, signal.SIGKILL)

    def pause(self, name: str) -> None:
        self.paused.add(name)
        self.children[name].send(signal.SIGSTOP)

    def resume(self, name: str) -> None:
        self.paused.discard(name)
        self.children[name].send(signal.SIGCONT)

    async def gone(self, name: str) -> None:
        """Returns once the device's last process has let go of its ports and its disk."""
        if name in self.children:
            await self.children[name].wait()

    def confine(self, cpus: frozenset[int]) -> None:
        self._cpus = cpus
        for name in self.live:
            confine(self.children[name].pid, cpus)

    async def status(self, node: Node) -> Status:
        async with self._calls, Client(node.api, node.token) as client:
            return await client.status()

    async def lacking(self, nodes: Iterable[Node], state: State) -> list[Node]:
        """Those that do not report the state just now."""

        async def lacks(node: Node) -> Node | None:
            with suppress(HivewiseError):
                status = await self.status(node)
                formed = not hub_lacks(status.settled, status.gauges, self._away)
                states = {"ready": status.ready, "settled": status.settled, "formed": formed}
                if state == "up" or states[state]:
                    return None
            return node

        return [node for node in await asyncio.gather(*map(lacks, nodes)) if node is not None]

    async def wait_for(self, nodes: Collection[Node], state: State, until: float) -> list[Node]:
        """Waits for each to report the state, at most `until`. Returns those that never did."""
        waiting, reported = list(nodes), time.time()
        while (waiting := await self.lacking(waiting, state)) and time.time() < until:
            if self.crashes:
                raise ClusterError(self.crashes[0])
            if time.time() > reported + 2:
                reported = time.time()
                self._report(f"{len(nodes) - len(waiting)} of {len(nodes)} nodes are {state}")
            await asyncio.sleep(min(0.05 + len(waiting) / 500, until - time.time()))
        return waiting

    def _end(self, name: str, signum: signal.Signals) -> None:
        self.live.discard(name)
        self.paused.discard(name)
        self.children[name].send(signum)

    def _ended(self, node: Node, child: Child) -> None:
        self._board.set_unshimmed(node.number, True)
        if node.name in self.live:
            self._end(node.name, signal.SIGKILL)
            said = node.log.read_text(errors="replace").splitlines() if node.log.exists() else []
            last = f"; {node.log} ends: {said[-1]}" if said else ""
            self.crashes.append(f"{node.name} ended by itself with status {child.status}{last}")
            self._report(self.crashes[-1])
