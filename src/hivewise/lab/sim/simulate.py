"""Plays a world in virtual time, and writes a run that the checker can score."""

import gc
import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random
from typing import Final, NamedTuple

from hivewise.api.questions import DEADLINE_MS
from hivewise.lab.citylinks import Links
from hivewise.lab.merge import merge
from hivewise.lab.names import Names
from hivewise.lab.records import NodeRow, ReplyLog, RunInfo, RunLog, Tapes, world_digest
from hivewise.lab.sim.city import City
from hivewise.lab.sim.feed import Feed
from hivewise.lab.sim.network import Device, Network
from hivewise.lab.sim.shards import Shard, in_shards
from hivewise.lab.world import World, leases_s, read_world
from hivewise.node.runtime.syscalls import use_huge_pages
from hivewise.routing.interface import LONGEST_LEASE_S, RouterFactory
from hivewise.routing.peer import Peer

START_WITHIN_S: Final = 0.5
"""All devices start in this time, however many they are. Only their timers' phases differ."""
SETTLE_LIMIT_S: Final = 120
"""The world then starts anyway, and run.json says how many were unsettled."""
_PHONES_PER_S: Final = 2500
"""A large city is given a second more for so many devices."""
_JOINS_A_BOX: Final = 0.12
"""A second, in a large city. Among 10,000 boxes that is 1,200 phones."""
UNSETTLED_SHARE: Final = 0.001
"""A large city always has a few devices that are mending a link."""
INIT_S: Final = 2.0
"""For word that the network is new to reach every node."""
_FULL_COLLECTION_S: Final = 60


class _Result(NamedTuple):
    zero_s: float
    unsettled: int
    readied: list[tuple[float, str]]
    tapes: dict[str, Tapes]
    held: dict[str, list[str]]
    radios: list[tuple[str, float, int]]
    scripted: object
    names: Names | None
    """Every shard knows them all, so only the first sends them."""


def simulate(
    world_dir: Path,
    out: Path,
    *,
    seed: int = 1,
    links: Links = "city",
    waits: bool = True,
    speed: float | None = 1.0,
    lease_ms: int = 1000,
    deposit_s: float = LONGEST_LEASE_S,
    hold_back: bool = False,
    router: RouterFactory = Peer,
    processes: int = 1,
    prepare: Callable[[City], object] | None = None,
    script: Callable[[City], object] | None = None,
    progress: Callable[[str], None] | None = None,
    world: World | None = None,
) -> list[object]:
    """The run has the same rows for any number of `processes`. Raises ValueError for bad input.

    Each device has a processor of this `speed`: 1 is a server's core. With None work takes no time.
    On links with delay nodes also act as late as a real cluster's, unless `waits` is false.
    `prepare` is called in each process before any device starts.
    `script` is called in each process at the world's time 0, to schedule further faults or
    measurements with `City.at`. What it returned is returned, as it stands at the end of the run.
    A caller that holds the `world` already can pass it, to save reading `world_dir`.
    """
    if processes < 1 or lease_ms < 0:
        raise ValueError("processes must be at least 1, and the lease at least 0")
    if processes > 1 and links == "none":
        raise ValueError(
            "several processes need city or mobile links, whose delay lets them run apart"
        )
    if out.exists() and any(out.iterdir()):
        raise ValueError(f"{out} is not empty: choose a new folder for the run")
    say = progress or (lambda _: None)
    if world is None:
        say("reading the world")
        world = read_world(world_dir)
    waits = waits and links != "none"
    run = _Run(
        world, out, seed, links, waits, speed, lease_ms, deposit_s, hold_back, router, prepare,
        script, say,
    )  # fmt: skip
    with _rare_collections():
        results = run.play(processes)
        say("writing the run")
        run.write(world_dir, results)
    return [result.scripted for result in results]


@dataclass(frozen=True)
class _Run:
    world: World
    out: Path
    seed: int
    links: Links
    waits: bool
    speed: float | None
    lease_ms: int
    deposit_s: float
    hold_back: bool
    router: RouterFactory
    prepare: Callable[[City], object] | None
    script: Callable[[City], object] | None
    say: Callable[[str], None]

    @property
    def end_s(self) -> float:
        return self.world.duration_s + DEADLINE_MS / 1000

    def play(self, processes: int) -> list[_Result]:
        self.say(f"training {len(self.world.devices):,} models")
        network = Network(
            self.world.city,
            self.router,
            seed=self.seed,
            links=self.links,
            waits=self.waits,
            speed=self.speed,
        )
        city = City(self.world, network, self.lease_ms / 1000, self.deposit_s)
        _ = self.world.today, self.end_s  # worked out once, and not by each shard
        return in_shards(processes, partial(self._play_shard, city, Feed(city, self.hold_back)))

    def _play_shard(self, city: City, feed: Feed, shard: Shard) -> _Result:
        say, network = self.say if shard.index == 0 else lambda _: None, city.network
        if city.is_large:
            use_huge_pages()
        city.adopt(shard, self.hold_back)
        if self.prepare:
            self.prepare(city)
        unsettled = _join(city, shard, say)
        city.zero_s = network.now
        city.snapshot()
        before = city.radios()
        for at_s, action, names in self.world.events:
            city.at(at_s, partial(city.apply, action, names))
        scripted = self.script(city) if self.script else None
        replies = ReplyLog(self.out, shard.index)
        feeds = zip(feed.observations(), feed.questions(replies), strict=True)
        for second in range(1, math.ceil(self.end_s) + 1):
            next(feeds)
            _run_until(shard, network, second, city.zero_s + min(second, self.end_s))
            if city.is_large and second % _FULL_COLLECTION_S == 0:
                gc.collect()  # or each box that has died would leave megabytes behind
            say(f"played {second} of {math.ceil(self.end_s)} s")
        city.snapshot()
        replies.close()
        tapes = {device.name: disk.tapes for device, disk in city.disks.items()}
        held = {device.name: disk.ids for device, disk in city.disks.items()}
        keys = None if shard.index else city.names
        radios = [
            (name, round(on_s - before[name][0], 3), wakings - before[name][1])
            for name, (on_s, wakings) in city.radios().items()
        ]
        return _Result(city.zero_s, unsettled, city.readied, tapes, held, radios, scripted, keys)

    def write(self, world_dir: Path, results: list[_Result]) -> None:
        zero_s, names = results[0].zero_s, list(self.world.index_of)
        tapes = {name: tape for result in results for name, tape in result.tapes.items()}
        held = {name: ids for result in results for name, ids in result.held.items()}
        readied = sorted(ready for result in results for ready in result.readied)
        events = [*self.world.events, *((at_s, "ready", (name,)) for at_s, name in readied)]
        log = RunLog(self.out)
        log.info(
            RunInfo(
                world=str(world_dir.resolve()),
                world_digest=world_digest(world_dir),
                links=self.links,
                lease_ms=self.lease_ms,
                hold_back=self.hold_back,
                start_s=-zero_s,
                end_s=self.end_s,
                extra={"simulated": True, "seed": self.seed, "unsettled": results[0].unsettled},
            )
        )
        leases = zip(self.world.devices, leases_s(self.world.devices, self.deposit_s), strict=True)
        log.nodes(NodeRow(device.name, device.kind, deposit_s=s) for device, s in leases)
        log.radios(sorted(row for result in results for row in result.radios))
        for event in sorted(events, key=lambda event: event[0]):
            log.event(*event)
        log.disks((name, id_) for name in names for id_ in held[name])
        log.close()
        tapes = {name: tapes[name] for name in names}
        merge(self.out, zero_s, tapes, world=self.world, names=results[0].names)


def _join(city: City, shard: Shard, say: Callable[[str], None]) -> int:
    """Start every device at once, let them settle, and tell the first that its network is new.

    A large city's phones come only after that, since none could rest before it.
    """
    network, random = city.network, Random(city.network.seed)

    def start(devices: list[Device], over_s: float) -> int:
        for device in devices:
            founds = device is city.present[0]
            at_s = network.now + (0.0 if founds else random.uniform(0, over_s))
            if device in city.disks:
                network.at(at_s, partial(city.start, device, founds=founds))
        return _settle(city, shard, say, over_s)

    boxes = [device for device in city.present if device.kind == "fog"]
    unsettled = start(boxes if city.is_large else city.present, START_WITHIN_S)
    if city.present and city.present[0] in city.disks:
        network.call(city.present[0], lambda router: router.init())
    shard.run_until(network, network.now + INIT_S)
    if city.is_large:
        phones = [device for device in city.present if device.kind != "fog"]
        unsettled = start(phones, len(phones) / len(boxes) / _JOINS_A_BOX)
    return unsettled


def _settle(city: City, shard: Shard, say: Callable[[str], None], starting_s: float) -> int:
    """Returns how many devices have not."""
    began_s, unsettled = city.network.now, len(city.present)
    for second in range(1, SETTLE_LIMIT_S + int(starting_s) + len(city.present) // _PHONES_PER_S):
        _run_until(shard, city.network, second, began_s + second)
        city.freeze_sleepers()
        unsettled = shard.total(city.unsettled())
        say(f"settling, {second} s in: {unsettled:,} devices to go")
        if second >= starting_s and unsettled <= UNSETTLED_SHARE * len(city.present):
            break
    return unsettled


def _run_until(shard: Shard, network: Network, second: int, end: float) -> None:
    shard.run_until(network, end)
    gc.collect(1 if second % 30 == 0 else 0)  # older objects mostly live to the end


@contextmanager
def _rare_collections() -> Iterator[None]:
    """Shards look for garbage together, in `_run_until`. One alone would stall them all."""
    usual = gc.get_threshold()
    gc.set_threshold(0)
    try:
        yield
    finally:
        gc.set_threshold(*usual)
