"""Fog boxes and phones that the documented commands set up, with every default left on."""

import argparse
import asyncio
import json
import os
import secrets
import shutil
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable
from contextlib import AsyncExitStack, asynccontextmanager
from itertools import product
from math import inf
from multiprocessing import get_context
from pathlib import Path
from random import Random
from signal import SIGKILL, SIGSTOP

from bench.audit import images, load, switch
from bench.audit.city import Device, hivewise
from bench.audit.enrolment import role_of
from bench.audit.record import Context, Cut, Question, Record, Spell
from bench.audit.switch import HOST, Station
from hivewise import Reply

ASKERS, SEEDS, AT_ONCE = 3, 3, 5
ROADS = {n + 1: (250 + 1000 * (n % 6), 250 + 1000 * (n // 6)) for n in range(24)}
"""Each has a zone to itself, and joins no other."""
HOURS = 4, 8, 12, 16, 20
CONTEXTS = [Context(road, hour, "rain") for road in ROADS for hour in HOURS]
ANCHORS = [Context(road, 0, "fog") for road in ROADS]
"""A phone lists its alias only where it offers something, so each asker offers these."""
SPREAD = 0.5


CLOCKS = ["+0", "-3h", "-3h", "-3h", "-7h"]
"""None is ahead of the machine's: the kernel's stamps on packets are not faked."""


class Network:
    replaces_keys = False
    """Whether enrolling a phone again is enough to shut its old key out."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.folder, self.port = options.folder.resolve(), options.port
        self.random, self.faketime = Random(options.seed), options.faketime
        old = options.release and options.release.absolute() / ".venv/bin/python"
        self._first_python = str(old or sys.executable)
        self._capacity = {"capacity": options.capacity} if options.capacity else {}
        self._on_images = "power_cut" in options.ordeals
        self.record, self.authority = Record(), self.folder / "ca"
        self.names = [f"fog-{n}" for n in range(options.boxes + options.late_boxes)]
        self.late = self.names[options.boxes :]
        self.names += [f"asker-{n}" for n in range(ASKERS)]
        self.names += [f"phone-{n}" for n in range(options.phones)]
        self.askers: list[Device] = []
        """Phones that never sleep. The others run only while a story holds them."""
        self.troubled = False
        """Whether an ordeal is under way, in which no receipt need be due."""
        self.boxes: list[Device] = []
        self.phones: list[Device] = []
        self.devices: list[Device] = []
        """Those that were retired or revoked are only here."""
        self.backups: dict[Device, tuple] = {}
        self._spreads = dict.fromkeys(CONTEXTS, SPREAD)
        self.operator = asyncio.Lock()
        self.timing = asyncio.Lock()
        """Held by a question that this process times, and by work that would hold its reply up."""
        self._locks: dict[Device, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._switched, mobile = options.links != "none", options.links == "mobile"
        self._cuts = get_context("spawn").RawArray("b", len(self.names) ** 2)
        stations = [Station(*self._ports(name)[:2], role_of(name) != "fog") for name in self.names]
        for n, station in enumerate(stations):
            if mobile and station.phone:
                stations[n] = station._replace(nat_s=60 if n % 5 else 20)
        seed = self.random.getrandbits(32)
        self._switches = switch.start(stations, self._cuts, mobile, seed) if self._switched else []

    async def found(self) -> None:
        async def join(device: Device) -> None:
            async with turns:
                await device.start()
                await self.furnish(device)
                if device in self.phones:
                    await self.settle(device, time.monotonic() - 60)
                    self._sleep(device)

        async def join_all(devices: list[Device]) -> None:
            async with asyncio.TaskGroup() as group:  # so that none starts after a failure
                for device in devices:
                    group.create_task(join(device))

        self.folder.mkdir(parents=True)
        roads = (f"{n},{2 * n},{2 * n + 1},{x},{y},400,30\n" for n, (x, y) in ROADS.items())
        header = "segment,from_node,to_node,x,y,length_m,free_flow_s\n"
        (self.folder / "segments.csv").write_text(header + "".join(roads))
        first, turns = [n for n in self.names if n not in self.late], asyncio.Semaphore(AT_ONCE)
        await self.enrol_first(first)
        for name in first:
            if self._on_images:
                await asyncio.to_thread(images.move_onto_image, self.folder / name)
            self.install(name).python = self._first_python
        await join_all(self.boxes)
        await asyncio.sleep(8)
        await self.boxes[0].client.init()
        await asyncio.to_thread(hivewise, "wait", "--config", self.boxes[0].config)
        await join_all(self.askers + self.phones)
        await asyncio.gather(*(self.settle(d, -inf) for d in self.boxes + self.askers))

    async def enrol_first(self, first: list[str]) -> None:
        early = os.environ | self.set_clock(self.folder, "-8h")  # in date by every node's clock
        for command in (
            [self._first_python, "-m", "hivewise", "ca", "create", self.authority],
            [self._first_python, "-m", "bench.audit.enrolment", self.folder, *first],
        ):
            await asyncio.to_thread(subprocess.run, command, check=True, env=early)

    @property
    def seeds(self) -> list[str]:
        return [f"{HOST}:{self._ports(seed)[1]}" for seed in self.names[:SEEDS]]

    def city_settings(self) -> dict[str, object]:
        return {"map": "../segments.csv", "time_zone": "UTC", "seeds": self.seeds}

    def set_clock(self, home: Path, offset: str) -> dict[str, str]:
        """Returns the environment of a process that is to follow it, within a second."""
        if not self.faketime:
            return {}
        (home / "clock.new").write_text(offset)
        (home / "clock.new").replace(home / "clock")
        ones = "FAKETIME_DONT_FAKE_MONOTONIC", "NO_FAKE_STAT", "FAKETIME_CACHE_DURATION"
        library = {"LD_PRELOAD": self.faketime, "FAKETIME_TIMESTAMP_FILE": str(home / "clock")}
        return library | dict.fromkeys(ones, "1") | {"FAKETIME_FORCE_MONOTONIC_FIX": "0"}

    def install(self, name: str) -> Device:
        home, kind = self.folder / name, role_of(name)
        own, front, api = self._ports(name)
        settings = self.city_settings() | {"credentials": "credentials"}
        settings |= {"data": "data", "kind": kind, "today": "2027-01-04"}
        settings |= {"bind": f"{HOST}:{own}", "api": f"{HOST}:{api}"}
        if kind == "fog":
            settings |= {"advertise": f"{HOST}:{front}"} | self._capacity
        (home / "data").mkdir(0o700, parents=True)
        (home / "data/token").write_text(token := secrets.token_urlsafe(32))
        config = home / "hivewise.toml"
        config.write_text("".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items()))
        row = {"device": name, "kind": kind, "pid": "0", "api": f"http://{HOST}:{api}"}
        roads = self.folder / "segments.csv"
        device = Device(row | {"token": token, "config": str(config)}, self.record, 0, set(), roads)
        self.record.spells[name] = [Spell(-inf, -inf)]
        device.environment = self.set_clock(home, self.random.choice(CLOCKS))
        groups = {"fog": self.boxes, "asker": self.askers, "phone": self.phones}
        groups[name.partition("-")[0]].append(device)
        self.devices.append(device)
        return device

    async def enrol(self, name: str) -> None:
        home = self.folder / name / "credentials"
        shutil.rmtree(home, ignore_errors=True)
        await asyncio.to_thread(hivewise, "ca", "request", name, home)
        await self.ca("enrol", home / "device.csr", home, "--name", name, "--role", role_of(name))

    async def ca(self, command: str, *arguments: object) -> None:
        async with self.operator:
            await asyncio.to_thread(hivewise, "ca", command, self.authority, *arguments)

    async def publish(self, box: Device, file: str = "revoked.pem") -> None:
        """Returns once a hub knows."""
        shutil.copy(self.authority / file, box.config.parent / "credentials")
        await box.client.reload()

    async def furnish(self, device: Device) -> None:
        device.spread = SPREAD
        for context in ANCHORS if device in self.askers else ():
            await device.observe(context, 3, 50)
        for context in self.random.sample(CONTEXTS, 15 if device in self.phones else 2):
            await device.observe(context, self.random.choice([3, 3, 6, 12]), 60)

    async def settle(self, device: Device, from_s: float) -> None:
        """Notes what it offers after a change, and its receipt for that."""
        await asyncio.sleep(2)
        await device.survey(from_s, time.monotonic())
        await self.expect_receipt(device)

    async def expect_receipt(self, device: Device) -> None:
        troubled, got = self.troubled, await device.receipt()
        if got or not (troubled or self.troubled):
            detail = device.name, time.monotonic()
            self.record.expect("receipts: one comes in 10 s while all boxes run", got, detail)

    async def wake_one(self) -> None:
        """A rider asks at once, and brings trips that agree better than the last expert's."""
        device = self.random.choice(self.phones)
        fresh = [context for context in CONTEXTS if context not in device.contexts]
        if self._locks[device].locked() or not fresh:
            return
        async with self.holding([device]):
            await self.ask(device, self.random.choice(CONTEXTS))
            context = self.random.choice(fresh)
            self._spreads[context] *= 0.8
            device.spread = self._spreads[context]
            await device.learn(context, 12, 60)
            await self.expect_receipt(device)

    async def ask(self, device: Device, context: Context) -> Reply:
        async with self.timing:
            question, stalls = Question(time.monotonic(), device.name, context), []
            watching = asyncio.create_task(load.watch(stalls, question.due_s))
            reply = await device.ask(context)
            question.replies.append((time.monotonic(), reply))
            await asyncio.sleep(load.TICK_S)
            watching.cancel()
        load.note_stalls(question, stalls)
        self.record.questions.append(question)
        return reply

    @asynccontextmanager
    async def locking(self, devices: list[Device]) -> AsyncIterator[None]:
        """One story at a time happens to a device, so that its record is exact."""
        async with AsyncExitStack() as stack:
            for device in sorted(devices, key=lambda device: device.name):
                await stack.enter_async_context(self._locks[device])
            yield

    @asynccontextmanager
    async def holding(self, devices: list[Device]) -> AsyncIterator[None]:
        """Those that sleep wake for the story."""
        async with self.locking(devices), AsyncExitStack() as stack:
            for device in devices:
                if device.asleep:
                    stack.callback(self._sleep, device)
            await asyncio.gather(*(device.wake() for device in devices))
            yield

    def _sleep(self, phone: Device) -> None:
        """A fifth of wakings are cold starts."""
        self.record.sleepers.add(phone.name)
        phone.sleep(SIGKILL if self.random.random() < 0.2 else SIGSTOP)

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
        if not self._switched:
            raise ValueError("a cut needs city or mobile links")
        self.record.count("cuts")
        number = self.names.index
        for step, wait_s in (1, seconds), (-1, 0):
            for source, target in pairs:
                self._cuts[number(source) * len(self.names) + number(target)] += step
            self.record.events_s.append(time.monotonic())
            await asyncio.sleep(wait_s)

    async def close(self) -> None:
        await asyncio.gather(*(device.close() for device in self.devices))
        for process in self._switches:
            process.kill()
        for name in self.names:
            if (self.folder / name).is_mount():
                images.unmount(self.folder / name)

    def _ports(self, name: str) -> tuple[int, int, int]:
        """Its own, the one by which others know it, and its API's."""
        first = self.port + 3 * self.names.index(name)
        return first, first + self._switched, first + 2
