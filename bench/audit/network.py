"""Fog boxes and phones that the documented commands set up, with every default left on."""

import asyncio
import json
import secrets
import shutil
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable
from contextlib import AsyncExitStack, asynccontextmanager
from itertools import product
from math import inf
from multiprocessing import get_context
from pathlib import Path
from random import Random

from bench.audit.city import Device, hivewise
from bench.audit.record import Context, Cut, Record, Spell
from bench.audit.switch import HOST, Station, carry

BOXES, LATE_BOXES, PHONES, RELAYS, SEEDS = 7, 2, 26, 3, 3
ROADS = {n + 1: (250 + 1000 * (n % 6), 250 + 1000 * (n // 6)) for n in range(24)}
"""Each has a zone to itself, and joins no other."""
CONTEXTS = [Context(road, hour, "rain") for road in ROADS for hour in (4, 8, 12, 16, 20)]
ANCHORS = [Context(road, 0, "fog") for road in ROADS]
"""A phone lists its alias only where it offers something, so each offers these."""
SPREAD = 0.5


class Network:
    def __init__(
        self, folder: Path, port: int, random: Random, faketime: str | None, mobile: bool
    ) -> None:
        self.folder, self.port, self.random, self.faketime = folder, port, random, faketime
        self.record, self.authority = Record(), folder / "ca"
        self.names = [f"fog-{n}" for n in range(BOXES + LATE_BOXES)]
        self.names += [f"phone-{n}" for n in range(PHONES)]
        self.late = self.names[BOXES : BOXES + LATE_BOXES]
        self.boxes: list[Device] = []
        self.phones: list[Device] = []
        self.devices: list[Device] = []
        """Those that were retired or revoked are only here."""
        self.backups: dict[Device, tuple] = {}
        self._spreads = dict.fromkeys(CONTEXTS, SPREAD)
        self.operator = asyncio.Lock()
        self._locks: dict[Device, asyncio.Lock] = defaultdict(asyncio.Lock)
        spawn = get_context("spawn")
        self._cuts = spawn.RawArray("b", len(self.names) ** 2)
        stations = [Station(*self._ports(name)[:2], "phone" in name) for name in self.names]
        for n, name in enumerate(self.names):
            if mobile and self._role(name) == "phone":
                stations[n] = stations[n]._replace(nat_s=60 if n % 5 else 20)
        self._switch = spawn.Process(
            target=carry, args=(stations, self._cuts, mobile, random.getrandbits(32))
        )
        self._switch.start()

    async def found(self) -> None:
        self.folder.mkdir(parents=True)
        roads = (f"{n},{2 * n},{2 * n + 1},{x},{y},400,30\n" for n, (x, y) in ROADS.items())
        header = "segment,from_node,to_node,x,y,length_m,free_flow_s\n"
        (self.folder / "segments.csv").write_text(header + "".join(roads))
        await asyncio.to_thread(hivewise, "ca", "create", self.authority)
        for name in self.names:
            if name not in self.late:
                await self.install(name)
        for group in self.boxes, *(self.phones[n::5] for n in range(5)):
            await asyncio.gather(*(device.start() for device in group))
        for device in self.devices:
            await self.furnish(device)
        await asyncio.sleep(8)
        await self.boxes[0].client.init()
        for device in self.devices:
            await device.survey(time.monotonic() - 60, time.monotonic())
        for box in self.boxes:
            self.backups[box] = await box.back_up_frozen()

    async def install(self, name: str) -> Device:
        home, kind = self.folder / name, name.partition("-")[0]
        own, front, api = self._ports(name)
        seeds = [f"{HOST}:{self._ports(seed)[1]}" for seed in self.names[:SEEDS]]
        settings = {"map": "../segments.csv", "time_zone": "UTC", "credentials": "credentials"}
        settings |= {"data": "data", "seeds": seeds, "kind": kind, "today": "2027-01-04"}
        settings |= {"bind": f"{HOST}:{own}", "api": f"{HOST}:{api}"}
        if self._role(name) != "phone":
            settings |= {"advertise": f"{HOST}:{front}", "relay": kind == "phone"}
        (home / "data").mkdir(0o700, parents=True)
        (home / "data/token").write_text(token := secrets.token_urlsafe(32))
        config = home / "hivewise.toml"
        config.write_text("".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items()))
        await self.enrol(name)
        row = {"device": name, "kind": kind, "pid": "0", "api": f"http://{HOST}:{api}"}
        device = Device(row | {"token": token, "config": str(config)}, self.record, 0, set())
        self.record.spells[name] = [Spell(-inf, -inf)]
        (self.boxes if kind == "fog" else self.phones).append(device)
        self.devices.append(device)
        return device

    async def enrol(self, name: str) -> None:
        home = self.folder / name / "credentials"
        shutil.rmtree(home, ignore_errors=True)
        await asyncio.to_thread(hivewise, "ca", "request", name, home)
        await self.ca(
            "enrol", home / "device.csr", home, "--name", name, "--role", self._role(name)
        )

    async def ca(self, command: str, *arguments: object) -> None:
        async with self.operator:
            await asyncio.to_thread(hivewise, "ca", command, self.authority, *arguments)

    async def publish(self, box: Device) -> None:
        shutil.copy(self.authority / "revoked.pem", box.config.parent / "credentials")
        await box.client.reload()

    async def furnish(self, device: Device) -> None:
        device.spread = SPREAD
        for context in ANCHORS:
            await device.observe(context, 3, 50)
        for context in self.random.sample(CONTEXTS, 15):
            await device.observe(context, self.random.choice([3, 3, 6, 12]), 60)

    async def teach_one(self) -> None:
        """Its trips agree better than those of the context's last expert."""
        device = self.random.choice(self.boxes + self.phones)
        fresh = [context for context in CONTEXTS if context not in device.contexts]
        if self._locks[device].locked() or not fresh:
            return
        async with self.holding([device]):
            context = self.random.choice(fresh)
            self._spreads[context] *= 0.8
            device.spread = self._spreads[context]
            await device.learn(context, 12, 60)

    @asynccontextmanager
    async def holding(self, devices: Iterable[Device]) -> AsyncIterator[None]:
        """One story at a time happens to a device, so that its record is exact."""
        async with AsyncExitStack() as stack:
            for device in sorted(devices, key=lambda device: device.name):
                await stack.enter_async_context(self._locks[device])
            yield

    async def cut(self, devices: Iterable[Device], seconds: float, ways: str = "in out") -> None:
        """A cut of one way parts the two sides as surely as one of both."""
        cut = Cut({device.name for device in devices}, time.monotonic())
        self.record.cuts.append(cut)
        rest = set(self.names) - cut.names
        lost = {"out": product(cut.names, rest), "in": product(rest, cut.names)}
        await self.block([pair for way in ways.split() for pair in lost[way]], seconds)
        cut.to_s = time.monotonic()

    async def block(self, pairs: list[tuple[str, str]], seconds: float) -> None:
        """Loses what the first of each pair sends to the second."""
        self.record.count("cuts")
        number = self.names.index
        for step, wait_s in (1, seconds), (-1, 0):
            for source, target in pairs:
                self._cuts[number(source) * len(self.names) + number(target)] += step
            self.record.events_s.append(time.monotonic())
            await asyncio.sleep(wait_s)

    async def close(self) -> None:
        await asyncio.gather(*(device.close() for device in self.devices))
        self._switch.kill()

    def _ports(self, name: str) -> range:
        first = self.port + 3 * self.names.index(name)
        return range(first, first + 3)

    def _role(self, name: str) -> str:
        kind, _, number = name.partition("-")
        return "relay" if kind == "phone" and int(number) in range(0, 10 * RELAYS, 10) else kind
