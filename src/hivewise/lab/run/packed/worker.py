"""One process of a packed run, from its devices' enrolment to the end of the world."""

import gc
import os
import re
import time
from array import array
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Final

import msgspec
import numpy as np

from hivewise.api.questions import DEADLINE_MS
from hivewise.lab.records import ReplyLog
from hivewise.lab.run.cluster.replay import READY_S
from hivewise.lab.run.options import ClusterError
from hivewise.lab.run.packed.apps import Apps
from hivewise.lab.run.packed.devices import Devices, Packed
from hivewise.lab.run.packed.director import REPORT_S, SILENT_S, Order, Report, Stage
from hivewise.lab.run.packed.journal import (
    JOURNAL_SUFFIX,
    PULSE_S,
    Closing,
    Counting,
    Happened,
    Journal,
    Opening,
    Pulse,
)
from hivewise.lab.run.packed.plan import Plan
from hivewise.lab.run.packed.switch import Switch, clock
from hivewise.lab.world.parts import Part
from hivewise.routing.interface import RouterFactory
from hivewise.routing.ring import ENOUGH_HUBS

_STEP_S: Final = 0.01
_LOOKS_A_STEP: Final = 6
"""How many devices are asked for their status before the switch runs again."""
_NEVER: Final = 1 << 30


@dataclass(frozen=True)
class Job:
    """What the processes of one machine have in common."""

    part: Part
    plan: Plan
    authority: Path
    out: Path
    router: RouterFactory


class Worker:
    def __init__(self, job: Job, process: int) -> None:
        part, plan = job.part, job.plan
        self._job, self._process, self._parent = job, process, os.getppid()
        dealt = plan.deal(part)
        self._rows = np.flatnonzero(dealt[part.numbers] == process)
        process_of = array("I", dealt.astype(np.uint32).tobytes())
        self._switch = Switch(
            plan.sockets[process], plan.sockets, process_of, part.is_fog.tobytes(), plan.links
        )
        self._switch.on_order = self._on_order
        names = [part.world.devices[row].name for row in self._rows.tolist()]
        path = job.out / f"{process}{JOURNAL_SUFFIX}"
        self._journal = Journal(path, Opening(process, os.getpid(), names))
        self._replies = ReplyLog(job.out, process)
        self._devices = Devices(part, plan, job.authority, self._switch, self._journal, job.router)
        self._absent = {n for e in part.world.events if e.action == "absent" for n in e.devices}
        self._apps: Apps | None = None
        self._order, self._stage = Order(), Stage.PREPARING
        self._to_begin: deque[Packed] = deque()
        self._to_finish: deque[Packed] = deque()
        self._concerned = len(self._rows)
        self._heard_at: float | None = None
        self._reported = clock(), time.process_time()
        self._memory = {"empty": _own_bytes()}
        self._messages: dict[str, dict[str, int]] = {}

    def run(self) -> None:
        # A full collection would stall thousands of devices for seconds, where a node has its own.
        gc.freeze()
        gc.set_threshold(2000, 5, _NEVER)
        self._devices.prepare(self._rows, self._keep_in_touch)
        part, hold_back = self._job.part, self._job.plan.hold_back
        self._apps = Apps(part, self._devices, self._switch, self._replies, hold_back)
        self._go_through(Stage.PREPARING, [], lambda _: None)
        began = clock()
        unsettled = self._join()
        self._play(self._apps, unsettled, began)

    def _join(self) -> int:
        """Returns how many devices had not settled."""
        devices = self._devices
        present = [d for d in devices.by_row.values() if d.listed.name not in self._absent]
        present.sort(key=_expertise, reverse=True)  # fewer are then experts only to be overtaken
        founder, *seeds = devices.seeds
        waves: dict[Stage, list[Packed]] = {stage: [] for stage in Stage}
        for device in present:
            stage = Stage.STARTING_FOG_BOXES if device.kind == "fog" else Stage.STARTING_PHONES
            stage = Stage.STARTING_SEEDS if device.number in seeds else stage
            waves[Stage.FOUNDING if device.number == founder else stage].append(device)
        for stage in map(Stage, range(Stage.FOUNDING, Stage.SETTLING)):
            start = partial(devices.start, founds=stage == Stage.FOUNDING)
            if stage == Stage.STARTING_PHONES:
                self._init(waves[Stage.FOUNDING])  # or no phone could rest for two minutes
            self._go_through(stage, waves[stage], start)
        self._go_through(Stage.SETTLING, present, lambda _: None)
        unsettled = len(self._to_finish)
        if self._job.part.is_fog.sum() < ENOUGH_HUBS:  # so phones have become hubs since
            self._init(waves[Stage.FOUNDING])
        self._go_through(Stage.COUNTING_LINKS, present, devices.snapshot)
        return unsettled

    def _init(self, founders: list[Packed]) -> None:
        for device in founders:
            self._switch.call(device, lambda router: router.init())

    def _go_through(
        self, stage: Stage, wave: list[Packed], begin: Callable[[Packed], None]
    ) -> None:
        """Until the director moves on. Each device is begun, and then watched until it settles."""
        self._stage, self._concerned = stage, len(wave)
        to_begin, to_finish = self._to_begin, self._to_finish = deque(wave), deque[Packed]()
        # Processes with one fog box to start must not all start it in the same instant.
        allowed, last = (
            1.0 if stage == Stage.FOUNDING else np.random.default_rng().random(),
            clock(),
        )
        while self._order.stage <= stage:
            allowed += (clock() - last) * self._order.starts_per_s
            allowed, last = min(allowed, 3.0) if stage < Stage.SETTLING else _LOOKS_A_STEP, clock()
            while to_begin and allowed >= 1:
                allowed -= 1
                begin(device := to_begin.popleft())
                if stage < Stage.COUNTING_LINKS:
                    to_finish.append(device)
            for _ in range(min(len(to_finish), _LOOKS_A_STEP)):
                status = self._devices.status(device := to_finish.popleft())
                if status is not None and not status.settled:
                    to_finish.append(device)
            self._switch.run_until(clock() + _STEP_S)
            self._keep_in_touch()
        self._note_costs()

    def _note_costs(self) -> None:
        self._memory[self._stage.text] = _own_bytes()
        self._messages[self._stage.text] = Counting.take_counts()

    def _play(self, apps: Apps, unsettled: int, began: float) -> None:
        devices, switch, part = self._devices, self._switch, self._job.part
        self._stage, zero_unix_s = Stage.PLAYING, self._order.zero_unix_s
        zero = devices.zero = clock() + zero_unix_s - devices.unix_s()
        here = {device.listed.name for device in devices.by_row.values()}
        self._journal.add(Happened(0.0, "absent", tuple(sorted(here & self._absent))))
        self._schedule(0)
        apps.begin()
        end = zero + part.seconds + DEADLINE_MS / 1000
        if part.recipe is None:  # parts must stop together, and know only their own events
            starts = [e.at_s for e in part.world.events if e.action in ("start", "wipe")]
            end = max([end, *(zero + at_s + READY_S for at_s in starts)])
        first, cpu_s, received = clock(), time.process_time(), switch.received
        for device in devices.by_row.values():
            device.busy_s = 0.0
        while clock() < end:
            switch.run_until(min(clock() + PULSE_S, end))
            self._replies.flush()
            self._journal.add(Pulse(zero_unix_s, clock() - zero))
            self._journal.flush()
            self._keep_in_touch()
        took_s = clock() - first
        self._note_costs()
        closing = Closing(
            unsettled,
            switch.errors,
            switch.counters["send_errors"] + switch.overflowed,
            round(zero - began, 1),
            round((time.process_time() - cpu_s) / took_s, 3),
            round((switch.received - received) / took_s),
            round(apps.worst_lag_s * 1000),
            self._memory,
            {d.listed.name: d.busy_s / took_s for d in devices.by_row.values() if d.kind == "fog"},
            self._messages,
        )
        for device in devices.by_row.values():
            devices.snapshot(device)
        self._journal.add(closing)
        self._journal.close()
        self._replies.close()

    def _schedule(self, next_event: int) -> None:
        """One event at a time, which keeps the switch's queue short."""
        events = self._job.part.world.events
        if next_event == len(events):
            return
        at_s, action, names = events[next_event]

        def happen() -> None:
            if action != "absent":
                self._devices.apply(action, names, record_cuts=self._process == 0)
            self._schedule(next_event + 1)

        self._switch.at(self._devices.zero + at_s, happen)

    def _keep_in_touch(self) -> None:
        now, (then, cpu_s) = clock(), self._reported
        if now < then + REPORT_S:
            return
        if os.getppid() != self._parent:
            os._exit(1)
        if self._stage < Stage.PLAYING and now > (self._heard_at or now) + SILENT_S:
            raise ClusterError("the director on machine 0 has gone silent")
        if self._apps is None:
            self._switch.run_until(now + 0.001)  # to hear the director
        self._reported = now, time.process_time()
        report = Report(
            self._process,
            self._stage,
            self._concerned,
            len(self._to_begin) + len(self._rows) - len(self._devices.by_row) + (not self._apps),
            len(self._to_finish),
            self._switch.take_mean_lag_s(),
            (self._reported[1] - cpu_s) / (now - then),
            _own_bytes(),
            self._switch.errors,
            dict(self._apps.tally) if self._apps else {},
        )
        with suppress(OSError):
            self._switch.socket.sendto(msgspec.msgpack.encode(report), self._job.plan.director)

    def _on_order(self, data: bytes) -> None:
        with suppress(msgspec.DecodeError):
            order, self._heard_at = msgspec.msgpack.decode(data, type=Order), clock()
            if order.stage >= self._order.stage:
                self._order = order


def _expertise(device: Packed) -> float:
    return max((each.confidence for each in device.disk.model.estimates.values()), default=0.0)


def _own_bytes() -> int:
    """Resident and not a file's. It includes what is shared with the parent, which is `empty`."""
    with suppress(OSError):
        if found := re.search(r"RssAnon:\s+(\d+)", Path("/proc/self/status").read_text()):
            return int(found[1]) * 1024
    return 0
