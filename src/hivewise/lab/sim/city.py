"""A world's devices on a simulated network: their real models, their records and their events."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace
from functools import partial
from hashlib import blake2s
from math import inf
from random import Random
from typing import Final
from zlib import crc32

import msgspec
import numpy as np
from numpy.typing import NDArray

from hivewise.lab.disk import Disk
from hivewise.lab.names import Names
from hivewise.lab.recorder import Recorder
from hivewise.lab.sim.device import Backup
from hivewise.lab.sim.network import Device, Network
from hivewise.lab.sim.shards import Shard
from hivewise.lab.world import BLOCKS, Action, Ints, World
from hivewise.lab.world.blocks import Block, blocks_after
from hivewise.lab.world.cast import sleepers
from hivewise.links.wire import Address
from hivewise.model.holdback import Leg
from hivewise.model.observation import Sample
from hivewise.routing.interface import LONGEST_LEASE_S, Router, Settings

SEEDS: Final = 4
LARGE_CITY: Final = 512
"""With more boxes, phones join as they do in a packed run: through any box, and a few at a time."""
_READY_POLL_S: Final = 0.05
_CHUNK_ROWS: Final = 1 << 20


class _Recorder(Recorder):
    city: "City"

    def sent(self, to: str, message: msgspec.Struct) -> None:
        super().sent(to, message)
        if self.city.on_sent is not None:
            self.city.on_sent(self._device, to, message)


class City:
    """It knows of every device, and runs those that have a disk here.

    It is made before the shards are forked, so that they share its memory. Each then calls `adopt`.
    """

    def __init__(
        self, world: World, network: Network, lease_s: float, deposit_s: float = LONGEST_LEASE_S
    ) -> None:
        self.world, self.network = world, network
        self.zero_s = 0.0
        """The network's time at which the world's clock reads 0."""
        self.readied: list[tuple[float, str]] = []
        """When each device that an event started became ready, on the world's clock."""
        self.on_sent: Callable[[str, str, msgspec.Struct], None] | None = None
        """Sees each message's sender, receiver and contents."""
        self.on_start: Callable[[Device], None] | None = None
        self.disks: dict[Device, Disk] = {}
        self._heals: defaultdict[frozenset[str], list[Callable[[], None]]] = defaultdict(list)
        self._blocks: list[tuple[Block, Callable[[], None]]] = []
        self._releases: dict[Device, float] = {}
        self._recorders: dict[Device, Recorder] = {}
        self._saved: dict[Device, tuple[Backup, list[str], bool]] = {}
        """Its files, the observations that it had acknowledged, and whether it had been emptied."""
        self._emptied: set[Device] = set()
        self._hold_back = False
        addresses: list[Address] = []
        self.devices = {
            name: network.add(Settings(name, kind, capacity, None, addresses, dial, lease_s), dial)
            for name, kind, capacity, dial, *_ in world.devices
        }
        self.names = Names()
        for listed, device in zip(world.devices, self.devices.values(), strict=True):
            device.role, device.wall_ahead_s = listed.role, listed.clock_s
            device.settings = replace(device.settings, deposit_s=deposit_s, live=listed.live)
            device.alias_key = self._new_key(device)
        absent = {name for e in world.events if e.action == "absent" for name in e.devices}
        self._in_order = sorted(network.devices, key=lambda d: (d.nat is not None, d.kind != "fog"))
        self.present = [device for device in self._in_order if device.name not in absent]
        """Those that can be dialled come first, and among them the fog boxes."""
        self.seeds = [device for device in self.present[:SEEDS] if device.nat is None]
        addresses += (device.address for device in self.seeds)
        boxes = [d.address for d in self.present if d.kind == "fog" and d.nat is None]
        self.is_large = len(boxes) > LARGE_CITY
        for phone in [d for d in network.devices if self.is_large and d.kind != "fog"]:
            phone.settings = replace(phone.settings, seeds=Random(phone.index).sample(boxes, SEEDS))
        self._sleepers = sleepers(world.events) if self.is_large else set()
        network.authority.sectors = {d.name: d.sector for d in world.devices if d.sector}
        network.found([device for device in network.devices if device.name not in absent])
        self._unenrolled = {self.devices[name] for name in absent}
        self._runs_here = np.zeros(len(self.devices), bool)

    def _new_key(self, device: Device) -> bytes:
        """Every shard does this for every device, since a session shows its peer's key."""
        disks = len(self.names.keys.get(device.name, ()))
        key = blake2s(f"{self.network.seed}/{device.name}/{disks}".encode()).digest()
        self.names.add(device.name, key)
        return key

    def adopt(self, shard: Shard, hold_back: bool = False) -> None:
        """Take on this shard's devices, and train their models."""
        self._hold_back = hold_back
        apart = SEEDS if shard.count > 4 * SEEDS else 0  # every device joins through the seeds
        for rank, device in enumerate(self._in_order):
            # Not round-robin: hubs join at a steady rate, so one shard's timers would coincide.
            turn = crc32(device.name.encode())
            home = rank if rank < apart else apart + turn % (shard.count - apart)
            if home == shard.index:
                self._runs_here[device.index] = True
            else:
                device.outbox = shard.outboxes[home]
        observations, here = self.world.observations, np.flatnonzero(self._runs_here)
        rows = self.rows_here(observations.device)
        rows = rows[np.argsort(observations.device[rows], kind="stable")]
        firsts = np.searchsorted(observations.device[rows], here[1:])
        for index, its_rows in zip(here.tolist(), np.split(rows, firsts), strict=False):
            past = np.isnan(observations.at_s[its_rows])
            self._train(self.network.devices[index], its_rows[past], its_rows[~past])

    def _train(self, device: Device, past: Ints, to_come: Ints) -> None:
        world, defends = self.world, self._hold_back and device.kind != "fog"
        self.disks[device] = Disk.trained(
            world, world.today, world.observations[past], to_come, device.alias_key, defends,
            device.kind == "fog",
        )  # fmt: skip

    def rows_here(self, devices: NDArray[np.int32]) -> Ints:
        """The rows of a table's column whose devices run here."""
        chunks = (  # or each shard would hold a flag for every row of the world at once
            first + np.flatnonzero(self._runs_here[devices[first : first + _CHUNK_ROWS]])
            for first in range(0, len(devices) + 1, _CHUNK_ROWS)
        )
        return np.concatenate(list(chunks))

    def at(self, at_s: float, action: Callable[[], object]) -> None:
        """Do something at a time on the world's clock."""
        self.network.at(self.zero_s + at_s, action)

    def start(self, device: Device, founds: bool = False) -> None:
        disk, settings = self.disks[device], device.settings
        recorder = _Recorder.in_memory(disk.tapes, device.name, self._clock)
        recorder.city, recorder.has_aliases = self, device.kind != "fog"
        recorder.published(disk.model)
        self._recorders[device] = recorder
        device.model, device.observer, device.on_packet = disk.model, recorder, recorder.packet
        device.settings = replace(settings, seeds=()) if founds else settings
        self.network.start(device)
        device.settings = settings
        self._plan_release(device)
        if self.on_start is not None:
            self.on_start(device)

    def _clock(self) -> float:
        return self.network.now

    def apply(self, action: Action, names: tuple[str, ...]) -> None:
        if action in BLOCKS:
            return self._change_blocks(action, names)
        devices, network = [self.devices[name] for name in names], self.network
        if action == "partition":
            self._heals[frozenset(names)].append(network.partition(devices))
        elif action == "heal":
            if heals := self._heals[frozenset(names)]:
                heals.pop()()
        elif action == "revoke":
            for device in devices:
                network.revoke(self.seeds, device.name, device.mark, hub=device.kind == "fog")
        elif action != "absent":
            to_each: Callable[[Device], None] = {
                "leave": network.leave,
                "kill": network.kill,
                "pause": network.pause,
                "resume": network.resume,
                "start": self._restart,
                "wipe": self._wipe,
                "erase": self._erase,
                "save": self._save,
                "restore": self._restore,
                "set_clock": lambda device: setattr(device, "wall_ahead_s", 0.0),
            }[action]
            for device in devices:
                if action == "wipe":  # every shard plays the authority, for every device
                    network.rekey(device, self.seeds, self._new_key(device))
                    network.wipe(device)
                elif action == "start" and device in self._unenrolled:
                    network.enrol(device)
                if action in ("wipe", "start"):
                    self._unenrolled.discard(device)
                if device in self.disks:
                    to_each(device)

    def _change_blocks(self, action: Action, names: tuple[str, ...]) -> None:
        after, kept = blocks_after([block for block, _ in self._blocks], action, names), []
        for block, lift in self._blocks:
            if block in after:
                after.remove(block)
                kept.append((block, lift))
            else:
                lift()
        for block in after:
            senders, receivers = ([self.devices[name] for name in group] for group in block)
            kept.append((block, self.network.cut(senders, receivers)))
        self._blocks = kept

    def _wipe(self, device: Device) -> None:
        self.disks[device] = self.disks[device].wiped(device.alias_key)
        self._emptied.add(device)
        self._restart(device)

    def _erase(self, device: Device) -> None:
        def erase(router: Router) -> None:
            self.disks[device].erase(self._recorders[device], router)
            self._emptied.add(device)

        if not device.leaving:
            self.network.call(device, erase)

    def _save(self, device: Device) -> None:
        self._saved[device] = device.backup(), list(self.disks[device].ids), device in self._emptied

    def _restore(self, device: Device) -> None:
        """As a `start`, it leaves alone a device that runs."""
        if device in self._saved and (device.state == "down" or device.leaving):
            (backup, ids, emptied), lost = self._saved[device], self.disks[device]
            self.network.kill(device)
            device.restore(backup)
            (self._emptied.add if emptied else self._emptied.discard)(device)
            rows = np.flatnonzero(self.world.observations.device == device.index)
            past = np.isnan(self.world.observations.at_s[rows])
            held = np.append(rows[past & (not emptied)], np.array(ids, np.int64))
            self._train(device, held, rows[~past])
            disk = self.disks[device]
            disk.ids, disk.tapes = list(ids), lost.tapes
            gone = lost.model.estimates.keys() - disk.model.estimates.keys()
            Recorder.in_memory(disk.tapes, device.name, self._clock).published(disk.model, gone)
        self._restart(device)

    def _restart(self, device: Device) -> None:
        if device.state == "down" or device.leaving:
            self.start(device)
            self._watch_until_ready(device, self._recorders[device])

    def _watch_until_ready(self, device: Device, life: Recorder) -> None:
        """Each start has its own recorder, which a reload with another map keeps."""
        if self._recorders[device] is not life or device.state == "down" or device.leaving:
            return
        if self.network.status(device).ready:  # a stalled one's is that of its last turn
            self.readied.append((self.network.now - self.zero_s, device.name))
        else:
            again = partial(self._watch_until_ready, device, life)
            self.network.at(self.network.now + _READY_POLL_S, again)

    def observe(
        self, device: Device, samples: Mapping[int, Sample], fresh: Mapping[int, Leg]
    ) -> None:
        """One call from the app, with its observations by row."""

        def store(router: Router) -> None:
            self.disks[device].store(samples, fresh, self._clock(), self._recorders[device], router)
            self._plan_release(device)

        if not device.leaving:
            self.network.call(device, store)

    def _plan_release(self, device: Device) -> None:
        at = self.disks[device].next_release(self._clock())
        if at < self._releases.get(device, inf):
            self._releases[device] = at
            self.network.at(at, partial(self._release, device, at))

    def _release(self, device: Device, at: float) -> None:
        """A device that is down takes it up again when it starts."""

        def release(router: Router) -> None:
            self.disks[device].release(self._clock(), self._recorders[device], router)
            self._plan_release(device)

        if self._releases.get(device) == at:
            del self._releases[device]
            if not device.leaving:
                self.network.call(device, release)

    def running(self) -> Iterator[Device]:
        return (d for d in self.disks if d.state == "running" and not d.leaving)

    def freeze_sleepers(self) -> None:
        """Those that have joined, and that a large city begins with asleep."""
        for device in self.running():
            if device.name in self._sleepers and self.network.status(device).settled:
                self.network.pause(device)

    def unsettled(self) -> int:
        """Any other that is paused counts."""
        paused = [d for d in self.disks if d.state == "paused" and d.name not in self._sleepers]
        running = [d for d in self.disks if d.state == "running"]
        return len(paused) + sum(not self.network.status(device).settled for device in running)

    def radios(self) -> dict[str, tuple[float, int]]:
        """How long each has been on so far, and how often it has woken."""
        return {d.name: d.radio.used(self.network.now) for d in self.disks if d.radio is not None}

    def snapshot(self) -> None:
        for device in self.running():
            status = self.network.status(device)
            self._recorders[device].snapshot(status, len(device.router.entries()))
