"""A world's devices as real processes, and the events that happen to them."""

import asyncio
import signal
import time
from collections.abc import Collection, Coroutine, Iterable, Iterator, Sequence
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any, Final, Self

from hivewise.api.device import Status
from hivewise.api.errors import Unavailable
from hivewise.client import Client
from hivewise.lab.cluster import device, load
from hivewise.lab.cluster.board import Board
from hivewise.lab.cluster.fleet import Fleet
from hivewise.lab.cluster.options import Options, refuse_if_used
from hivewise.lab.cluster.processes import fork_server, processors, raise_open_file_limit
from hivewise.lab.cluster.site import Node, Site
from hivewise.lab.merge import merge
from hivewise.lab.names import Names
from hivewise.lab.records import NodeRow, RunLog, record_alias_key
from hivewise.lab.run.cuts import Cuts
from hivewise.lab.run.plan import write_plan
from hivewise.lab.run.ports import LOOPBACK, reserve_ports
from hivewise.lab.world import BLOCKS, CUTS, STARTS, Action, World, leases_s, read_world
from hivewise.node.store.sqlite.database import stored_ids
from hivewise.routing.peer import Peer

INIT_S: Final = 1.5
"""For word that the network is new to reach every node."""
SNAPSHOT_S: Final = 0.5
"""Time enough for a thousand nodes to write a snapshot each."""


class Cluster:
    """Entering starts the devices and lets them settle. Leaving stops them and merges the records.

    Times are on the world's clock, which `begin` sets.
    """

    def __init__(self, world_dir: Path, out: Path, options: Options | None = None) -> None:
        self.world_dir, self.out = world_dir.absolute(), out.absolute()
        self.options = options or Options()
        self.extra: dict[str, Any] = {}
        """Kept in run.json."""
        self.end_s: float | None = 0.0
        """Up to when the world's questions were asked."""
        self._aliases = Names()
        self._stack = AsyncExitStack()
        self._tasks: set[asyncio.Task[None]] = set()
        self._under_way: dict[str, asyncio.Task[None]] = {}
        self._writing = asyncio.Lock()
        """A write can wait seconds for a disk that the nodes keep busy, so a thread makes it."""
        self._listed: dict[str, int] | None = None
        self._started = time.time()

    async def __aenter__(self) -> Self:
        raise_open_file_limit()
        refuse_if_used(self.out)
        self.options.progress(f"reading {self.world_dir}")
        self.world: World = read_world(self.world_dir)
        try:
            await self._open()
            await self._bring_up()
        except BaseException:
            await self._stop()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        try:
            self.signal_all(device.SNAPSHOT)
            await asyncio.sleep(SNAPSHOT_S)
            self._write_info()
        finally:
            await self._stop()
        self._log.disks((n.name, id_) for n in self.nodes.values() for id_ in stored_ids(n.data))
        self._conclude()

    @property
    def nodes(self) -> dict[str, Node]:
        return self.site.nodes

    @property
    def running(self) -> set[str]:
        return self.fleet.live - self.fleet.paused

    def a_rider(self) -> Node:
        """A running device to ask from: the last phone, if there is one."""
        running = [node for node in self.nodes.values() if node.name in self.fleet.live]
        return max(running, key=lambda node: (node.kind == "phone", node.number))

    def resolve(self, shown: str, segment: int) -> str:
        """The device behind a name in a reply about the segment."""
        return self._aliases.resolve(shown, self.world.city.zone_of[segment])

    def begin(self) -> None:
        """Makes the world's time 0 a moment from now. Only the first call counts."""
        if not self.board.zero:
            self._begin_at(time.time() + SNAPSHOT_S)

    def now_s(self) -> float:
        self.begin()
        return time.time() - self.board.zero

    async def until(self, at_s: float) -> None:
        while (left_s := at_s - self.now_s()) > 0:
            await asyncio.sleep(left_s)

    async def status(self, name: str) -> Status:
        return await self.fleet.status(self.nodes[name])

    def impair(self, name: str, *, delay_s: float = 0.0, loss: float = 0.0) -> None:
        """Adds delay and loss to all of a device's packets, each way. The defaults undo it."""
        self.board.impair(self.nodes[name].number, delay_s, loss)

    def signal_all(self, signum: signal.Signals) -> None:
        for name in self.running:
            self.fleet.children[name].send(signum)

    async def apply(self, action: Action, names: Iterable[str]) -> None:
        """Makes an event happen now, and records it for the devices to which it made a change."""
        names = list(names if action in BLOCKS else dict.fromkeys(names))
        if action in CUTS:
            self.change_cuts(action, names)
            self.record(action, names)
            return
        while launching := {self._under_way[name] for name in names if name in self._under_way}:
            await asyncio.wait(launching)
        fleet, here = self.fleet, [name for name in names if name in self.nodes]
        if action in ("erase", "revoke", "save"):
            task = asyncio.create_task(self._operate(action, here))
            erasing = dict.fromkeys(here if action == "erase" else (), task)
            self._under_way |= erasing  # or a kill that comes next could overtake it
            try:
                await task
            finally:
                for name in erasing:
                    del self._under_way[name]
            return
        if action in STARTS:
            await self._restart(
                action, [n for n in here if action == "wipe" or n not in fleet.live]
            )
            return
        act, able = {
            "kill": (fleet.kill, fleet.live),
            "absent": (fleet.kill, fleet.live),
            "leave": (fleet.leave, fleet.live),
            "pause": (fleet.pause, self.running),
            "resume": (fleet.resume, fleet.paused),
        }[action]
        changed = [name for name in here if name in able]
        self.record(action, changed)
        for name in changed:
            act(name)

    async def _operate(self, action: Action, names: list[str]) -> None:
        """As a rider or an operator would. Only a node that runs can be told to erase."""
        names = [name for name in names if action != "erase" or name in self.running]
        nodes = [self.nodes[name] for name in names]
        if action == "revoke":
            nodes = await asyncio.to_thread(self.site.revoke, nodes)
        self.record(action, names)
        for node in nodes:
            runs = node.name in self.running
            if action == "save":
                if runs:  # so that its files are all of one moment
                    self.fleet.pause(node.name)
                self.site.save(node)
                if runs:
                    self.fleet.resume(node.name)
            else:
                await self._tell(node, action)

    async def _tell(self, node: Node, action: Action) -> None:
        """One that is starting is waited for. One that stops reads the revocations at its start."""
        while node.name in self.running and await self.fleet.lacking([node], "up"):
            await asyncio.sleep(0.05)
        if node.name not in self.running:
            return
        child = self.fleet.children[node.name]
        try:
            async with Client(node.api, node.token) as client:
                await (client.erase(everything=True) if action == "erase" else client.reload())
        except Unavailable:
            if node.name in self.running and self.fleet.children[node.name] is child:
                raise

    def change_cuts(self, action: Action, names: Sequence[str]) -> None:
        self._cuts.apply(action, names)
        if action in BLOCKS:
            self.board.set_blocks(self._cuts.blocks)
        else:
            self.board.set_sides(self._cuts.side)

    def record(self, action: str, names: Collection[str]) -> None:
        if names:
            self._log.event(self.now_s(), action, names)

    def record_memory(self, name: str, pss_bytes: int) -> None:
        self._log.memory(self.now_s(), name, pss_bytes)

    # Starting and stopping. A part of a run over several machines overrides the first three.

    def _make_site(self) -> Site:
        ports = self._stack.enter_context(reserve_ports(len(self.world.devices)))
        disks = self.out / "devices"
        plan = write_plan(self.world_dir, disks, [LOOPBACK], ports, self.options)
        return Site(self.world, plan, 0, disks)

    async def _bring_up(self) -> None:
        await self._provision()
        await self._start_all(time.time() + self.options.settle_s)

    def _conclude(self) -> None:
        self.options.progress("merging the records")
        merge(self.out, self.board.zero, world=self.world)

    async def _open(self) -> None:
        options, enter = self.options, self._stack.enter_async_context
        self.site = site = self._make_site()
        self._log = RunLog(self.out)
        self._stack.callback(self._log.close)
        self.board = Board(self.out / "board", len(self.world.devices))
        self._stack.callback(self._remove_board)
        self._cuts = Cuts(self.world.index_of)
        stage = device.Stage(
            self.out,
            site.map,
            site.stations(),
            self.board,
            site.plan.links,
            options.router or Peer,
            options.probe,
        )
        self.helpers = await enter(fork_server(load.preload))
        """Forks the lab's own workers, which may use numpy."""
        cpus = processors() if options.node_cpus is None else len(options.node_cpus)
        servers = range(device.sessions(len(self.nodes), cpus))
        forkers = [await enter(fork_server(partial(device.preload, stage))) for _ in servers]
        self.fleet = Fleet(forkers, self.board, options.progress, site.cast.hubs_away)
        self._stack.callback(self.fleet.live.clear)
        for node in self.nodes.values():
            site.configure(node)

    def _remove_board(self) -> None:
        for path in self.out.glob("board*"):
            path.unlink()

    async def _provision(self) -> None:
        self.options.progress(f"enrolling {len(self.nodes)} devices and loading their history")
        await self.site.provision(self.helpers)
        for node in self.nodes.values():
            self._note_alias_key(node)

    def _note_alias_key(self, node: Node) -> None:
        if node.is_enrolled:
            self._aliases.add(node.name, key := node.alias_key)
            record_alias_key(self.out, node.name, key)

    async def _start_all(self, until: float) -> None:
        """Starts every device that is present, all at once, and waits for the network."""
        site = self.site
        present = [node for node in self.nodes.values() if node.name not in site.cast.absent]
        if absent := sorted(site.cast.absent.intersection(self.nodes)):
            self._log.event(0.0, "absent", absent)
        self.options.progress(f"starting {len(present)} nodes")
        founder = [node for node in present if node.number == site.seeds[0]]
        for node in founder:
            site.configure(node, founding=True)
        self._started = time.time()
        await asyncio.gather(*map(self.fleet.start, present))
        await self._write_nodes()
        await self.fleet.wait_for(founder, "up", until)
        for node in founder:
            site.configure(node)  # the network will not be new when it starts again
        hubs = [node for node in present if node.number in site.cast.hubs]
        unformed = len(await self.fleet.wait_for(hubs, "formed", until))
        formed_s = None if unformed else round(time.time() - self._started, 1)
        self.extra["hubs"] = {"count": len(hubs), "formed_s": formed_s, "unformed": unformed}
        await self._settle(present, until)

    async def _settle(self, nodes: list[Node], until: float) -> None:
        """Waits twice, since a node that settled early may have been disturbed by later ones.

        Then the founder is told that the network is new.
        """
        self.options.progress("waiting for the nodes to settle")
        await self.fleet.wait_for(nodes, "settled", until)
        unsettled = [node.name for node in await self.fleet.wait_for(nodes, "settled", until)]
        self.extra |= {
            "settled_in_s": round(time.time() - self._started, 1),
            "unsettled": unsettled,
        }
        if unsettled:
            some = " ".join(unsettled[:5])
            self.options.progress(f"going on with {len(unsettled)} not settled, such as {some}")
        for founder in (node for node in nodes if node.number == self.site.seeds[0]):
            async with Client(founder.api, founder.token) as client:
                if (await client.status()).role != "leaf":  # some rivals have no hubs
                    await client.init()
            await asyncio.sleep(INIT_S)

    def _begin_at(self, zero: float) -> None:
        self.board.zero = zero
        self.signal_all(device.SNAPSHOT)
        if self.options.node_cpus is not None:
            self.fleet.confine(self.options.node_cpus)
        self._write_info()

    async def _stop(self) -> None:
        """Nodes are killed, not asked to leave: only what is durable should count as stored."""
        for task in self._tasks:
            task.cancel()
        await self._stack.aclose()

    async def _restart(self, action: Action, names: list[str]) -> None:
        self.record(action, names)
        for name in self.fleet.live.intersection(names):
            self.fleet.kill(name)
        for name in names:
            self._under_way[name] = self._spawn(self._launch(self.nodes[name], action))
        await asyncio.gather(*(self._under_way[name] for name in names))
        if action == "wipe":  # so that the keepers drop what the old keys deposited
            wiped = [self.nodes[name] for name in names]
            async with self._writing:
                hubs = await asyncio.to_thread(self.site.hand_revocations, wiped)
            for hub in hubs:
                self._spawn(self._reload(hub))
        await self._write_nodes()

    async def _reload(self, node: Node) -> None:
        """A node that is not running reads its files when it next starts."""
        if node.name in self.running:
            with suppress(Unavailable):
                async with Client(node.api, node.token) as client:
                    await client.reload()

    async def _launch(self, node: Node, action: Action) -> None:
        try:
            await self.fleet.gone(node.name)
            if action == "restore":
                self.site.restore(node)
            if (wipe := action == "wipe") or not node.is_enrolled:
                await asyncio.to_thread(self.site.wipe if wipe else self.site.enrol, node)
                self._note_alias_key(node)
            await self.fleet.start(node)
        finally:
            del self._under_way[node.name]
        self._spawn(self._record_ready(node))

    async def _record_ready(self, node: Node) -> None:
        child, started = self.fleet.children[node.name], time.time()
        while node.name in self.fleet.live and self.fleet.children[node.name] is child:
            if not await self.fleet.lacking([node], "ready") and node.name in self.running:
                self.record("ready", [node.name])
                return
            # Each look wakes the node, so a crowd that starts together is looked at less often.
            wait_s = 0.05 if time.time() < started + 5 else 0.25
            await asyncio.sleep(wait_s + len(self._tasks) / 500)

    def _spawn(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)
        return task

    async def _write_nodes(self) -> None:
        async with self._writing:
            pids = {name: child.pid for name, child in self.fleet.children.items()}
            if pids != self._listed:  # one write serves all the starts that waited for the last
                await asyncio.to_thread(self._log.nodes, self._rows(pids))
                self._listed = pids

    def _rows(self, pids: dict[str, int]) -> Iterator[NodeRow]:
        leases = leases_s(self.world.devices, self.site.plan.deposit_s)
        for n in self.nodes.values():
            pid, lease_s = pids.get(n.name), leases[n.number]
            yield NodeRow(n.name, n.kind, pid, n.peer, n.api, n.token, str(n.config), lease_s)

    def _write_info(self) -> None:
        self.begin()
        zero = self.board.zero
        extra = self.extra | {"zero_unix_s": zero, "crashes": self.fleet.crashes}
        info = self.site.plan.info(self.world_dir, self.end_s, [], extra, self._started - zero)
        self._log.info(info)
