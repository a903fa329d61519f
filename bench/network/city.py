"""Simulates a world as `hivewise lab simulate` does, and shows how its boxes fare meanwhile.

    hivewise lab generate metropolis world --devices 8000 --fog 2000 --segments 100000 --rate 4000
    python -m bench.network.city world run --processes 8
    hivewise lab check run

A run of thousands of boxes takes an hour, so a collapse should be seen when it begins. Each line
covers the last few seconds. `--kill 0.6 30` also kills that share of the boxes at that second.
"""

import argparse
import multiprocessing
import resource
import time
from collections import Counter
from functools import partial
from pathlib import Path
from random import Random
from typing import Final

import msgspec

from hivewise.lab.sim.city import City
from hivewise.lab.sim.device import Device
from hivewise.lab.sim.medium import Station
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.world import Event, World, read_world
from hivewise.routing.greetings import Member
from hivewise.routing.hub.role import Hub
from hivewise.routing.peer import Peer
from hivewise.routing.ring import seating_of

_EVERY_S: Final = 5
_SHOWN: Final = 8
"""Kinds of message."""


class Watch:
    """Each shard counts for its own devices, and the last one to do so prints the sum."""

    def __init__(self, shards: int) -> None:
        fork = multiprocessing.get_context("fork")
        self._shards, self._began = shards, time.monotonic()
        self._counts, self._arrived = fork.Manager().list(), fork.Lock()
        self._sent, self._messages = Counter[str](), Counter[str]()
        self._busy_s: dict[str, float] = {}

    def begin(self, city: City) -> None:
        city.on_sent, city.network.on_send = self._note_message, self._note_packet
        city.network.at(_EVERY_S, partial(self._look, city))

    def _note_message(self, sender: str, to: str, message: msgspec.Struct) -> None:
        self._messages[type(getattr(message, "body", message)).__name__] += 1

    def _note_packet(self, sender: Station, receiver: Station, size: int) -> None:
        if sender.kind == "fog":
            self._sent["packets"] += 1
            self._sent["bytes"] += size

    def _look(self, city: City) -> None:
        city.network.at(city.network.now + _EVERY_S, partial(self._look, city))
        counts, busiest = self._sent, 0.0
        for device in city.running():
            router, processor = device.router, device.processor
            if isinstance(router, Peer) and isinstance(router.role, Hub) and processor:
                now, hub = city.network.now + device.clock_s, router.role
                busy_s = processor.busy_s - self._busy_s.get(device.name, 0.0)
                self._busy_s[device.name], busiest = processor.busy_s, max(busiest, busy_s)
                counts["boxes"] += 1
                counts["busy_us"] += round(busy_s * 1e6)
                counts["heard"] += hub.mesh.present.bit_count()
                counts["steady"] += hub.hearing.is_steady(now)
                counts["vouch"] += hub.tables.is_steady() and not hub.tables.unsure
                counts["shut"] += hub.mesh.listening.shut
                counts["links"] += len(router.parts.links.all)
        counts["kB"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        with self._arrived:
            self._counts.append((counts, self._messages, busiest))
            if len(self._counts) == self._shards:
                self._show(city, *zip(*self._counts, strict=True))
                self._counts[:] = []
        self._sent, self._messages = Counter(), Counter()

    def _show(
        self, city: City, counts: tuple[Counter[str], ...], messages: tuple[Counter[str], ...],
        busiest: tuple[float, ...],
    ) -> None:  # fmt: skip
        total, now = sum(counts, Counter[str]()), city.network.now
        boxes = max(total["boxes"], 1)
        each_s = boxes * _EVERY_S
        kinds = sum(messages, Counter[str]()).most_common(_SHOWN)
        print(
            f"[{time.monotonic() - self._began:.0f} s, {total['kB'] / 2**20:.1f} GiB] "
            f"{f'played {now - city.zero_s:.0f}' if city.zero_s else f'joining {now:.0f}'} s: "
            f"{boxes} boxes hear {total['heard'] / boxes:.0f}; {total['steady']} steady, "
            f"{total['vouch']} vouch in all zones, {total['shut']} shut. Each: "
            f"{total['busy_us'] / each_s / 1000:.1f} ms a second (most "
            f"{max(busiest) / _EVERY_S * 1000:.0f}), {total['packets'] / each_s:.0f} packets, "
            f"{total['bytes'] / each_s / 1000:.1f} kB, {total['links'] / boxes:.0f} links; "
            + ", ".join(f"{count / each_s:.1f} {kind}" for kind, count in kinds),
            flush=True,
        )


def spare_forming(city: City) -> None:
    """Each box begins with every address. One that restarts must fetch them as usual."""
    seat_of = seating_of(city.network.authority.current).seat_of
    boxes = [(seat, city.devices[name].settings) for name, seat in seat_of.items()]
    members = [
        Member(seat, 0, its.name, 0, city.devices[its.name].address, its.rating, b"")
        for seat, its in boxes
    ]

    def tell(device: Device) -> None:
        router = device.router
        if device.starts == 1 and isinstance(router, Peer) and isinstance(router.role, Hub):
            router.role.mesh.directory.learn(members)

    city.on_start = tell


def with_deaths(world: World, share: float, at_s: float, seed: int) -> World:
    """These boxes die for good, so their later events are dropped."""
    boxes = [device.name for device in world.devices if device.kind == "fog"]
    dying = set(Random(seed).sample(boxes, round(share * len(boxes))))
    events = [Event(at_s, "kill", tuple(sorted(dying)))]
    for event in world.events:
        names = tuple(name for name in event.devices if event.at_s < at_s or name not in dying)
        events += [event._replace(devices=names)] if names else []
    world.events[:] = sorted(events, key=lambda event: event.at_s)
    return world


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("world", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--kill", type=float, nargs=2, metavar=("SHARE", "SECOND"))
    parser.add_argument("--formed", action="store_true", help="boxes begin with every address")
    options = parser.parse_args()
    world = read_world(options.world)
    if options.kill:
        world = with_deaths(world, *options.kill, options.seed)
    watch = Watch(options.processes)

    def prepare(city: City) -> None:
        watch.begin(city)
        if options.formed:
            spare_forming(city)

    simulate(
        options.world, options.out, seed=options.seed, processes=options.processes, world=world,
        prepare=prepare,
    )  # fmt: skip


if __name__ == "__main__":
    main()
