"""One process of a packed run, from its devices' enrolment to the end of the world."""

import gc
import os
import re
import time
from array import array
from collections import Counter, deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from math import ceil
from pathlib import Path
from typing import Final

import msgspec
import numpy as np

from hivewise.api.questions import DEADLINE_MS
from hivewise.lab.cluster.options import ClusterError
from hivewise.lab.cluster.replay import READY_S
from hivewise.lab.run.forming import hub_lacks
from hivewise.lab.run.packed.apps import Apps
from hivewise.lab.run.packed.dealing import deal
from hivewise.lab.run.packed.devices import MANY_BOXES, Devices, Packed
from hivewise.lab.run.packed.director import REPORT_S, SILENT_S, Order, Report, Stage
from hivewise.lab.run.packed.journal import (
    JOURNAL_SUFFIX,
    PULSE_S,
    Closing,
    Counting,
    Formed,
    Happened,
    Journal,
    Opening,
    Pulse,
)
from hivewise.lab.run.packed.switch import Switch, clock
from hivewise.lab.run.plan import Packing, Plan
from hivewise.lab.world.cast import sleepers
from hivewise.lab.world.parts import Part
from hivewise.node.runtime.syscalls import use_huge_pages
from hivewise.routing.interface import RouterFactory

_STEP_S: Final = 0.01
_WATCH_S: Final = 0.05
_LOOK_S: Final = 0.002
"""How long devices are asked for their status before the switch runs again."""
_HUB_LOOK_S: Final = 10.0
"""Each hub is asked for its status at least this often, for the progress line."""
_PHONES_A_BOX: Final = 100
"""With more, `init` comes before the phones start, and not once they have settled."""
_JOINING_SHARE: Final = 0.03
"""A sleeping city has joined over months. With more under way, starts are 4 times slower."""
_NEVER: Final = 1 << 30


@dataclass(frozen=True)
class Job:
    """What the processes of one machine have in common."""

    part: Part
    plan: Plan
    packing: Packing
    authority: Path
    out: Path
    router: RouterFactory


class Worker:
    def __init__(self, job: Job, process: int) -> None:
        part, plan = job.part, job.plan
        self._job, self._process, self._parent = job, process, os.getppid()
        dealt = deal(part, plan.machines, job.packing)
        self._rows = np.flatnonzero(dealt[part.numbers] == process)
        process_of = array("I", dealt.astype(np.uint32).tobytes())
        self._switch = Switch(
            plan.sockets[process], plan.sockets, process_of, part.is_fog.tobytes(), plan.links
        )
        self._switch.on_order = self._on_order
        names = [part.world.devices[row].name for row in self._rows.tolist()]
        path = job.out / f"{process}{JOURNAL_SUFFIX}"
        self._journal = Journal(path, Opening(process, os.getpid(), names))
        self._devices = Devices(part, plan, job.authority, self._switch, self._journal, job.router)
        self._absent = {n for e in part.world.events if e.action == "absent" for n in e.devices}
        is_large = part.recipe or part.is_fog.sum() > MANY_BOXES
        self._sleepers = sleepers(part.world.events) if is_large else set()
        self._apps: Apps | None = None
        self._order, self._stage = Order(), Stage.PREPARING
        self._to_begin: deque[Packed] = deque()
        self._to_finish: deque[tuple[float, Packed]] = deque()
        """Each with when to look at it next. Looking more often took a tenth of a city's cores."""
        self._concerned = len(self._rows)
        self._hubs: deque[Packed] = deque()
        self._hub_count = int(np.isin(part.numbers[self._rows], part.cast.hubs).sum())
        self._lack: dict[int, str | None] = {}
        """What each hub lacked when it was last looked at."""
        self._heard_at: float | None = None
        self._reported = clock(), time.process_time()
        self._longest_stall_s = 0.0
        self._initialised = False
        self._memory = {"empty": _own_bytes()}
        self._messages: dict[str, dict[str, int]] = {}

    def run(self) -> None:
        use_huge_pages()
        # A full collection would stall thousands of devices for seconds, where a node has its own.
        gc.freeze()
        gc.set_threshold(2000, 5, _NEVER)
        self._devices.prepare(self._rows, self._keep_in_touch)
        job, devices = self._job, self._devices
        self._apps = Apps(
            job.part, devices, self._switch, job.out, self._process, job.plan.hold_back
        )
        self._go_through(Stage.PREPARING)
        began, hubs = clock(), set(job.part.cast.hubs)
        present = [d for d in devices.by_row.values() if d.listed.name not in self._absent]
        # Hubs label while they keep a crowd waiting after `init`. But no phone can rest before it,
        # and a city's hubs cannot carry all of theirs awake.
        boxes = int(job.part.is_fog.sum())
        early = bool(self._sleepers) or 0 < boxes * _PHONES_A_BOX < len(job.part.is_fog) - boxes
        self._form([device for device in present if device.number in hubs], early)
        phones = [device for device in present if device.number not in hubs]
        over_s = job.packing.phones_over_s
        self._go_through(Stage.STARTING_PHONES, phones, devices.start, self._has_joined, over_s)
        for hub in self._hubs:
            self._look_at(hub)  # the director waits for any that the crowd has left labelling
        self._go_through(Stage.SETTLING, present, is_done=self._has_settled)
        unsettled = len(self._to_finish)
        if not early:
            self._init()
        self._go_through(Stage.COUNTING_LINKS, present, devices.snapshot)
        self._play(self._apps, unsettled, began)

    def _form(self, hubs: list[Packed], init: bool) -> None:
        """Starts the hubs, and measures them while nobody else is there. Before `init` they pull
        four times as often.
        """
        devices, founder = self._devices, self._devices.seeds[0]
        started_unix_s, formed_s = self._order.given_unix_s, [0.0]

        def has_formed(hub: Packed) -> bool:
            if formed := not self._look_at(hub):
                formed_s.append(devices.unix_s() - started_unix_s)
            return formed

        def start(hub: Packed) -> None:
            devices.start(hub, founds=hub.number == founder)

        self._hubs.extend(hubs)
        self._go_through(Stage.STARTING_HUBS, hubs, start, has_formed)
        last_s = None if self._to_finish else round(formed_s[-1], 1)
        if init:
            self._init()
        self._go_through(Stage.QUIETING)
        began, cpu_s, sent = clock(), time.process_time(), [hub.sent for hub in hubs]
        self._go_through(Stage.IDLING)
        took_s, cpu_s = clock() - began, time.process_time() - cpu_s
        rates = [(hub.sent - before) / took_s for hub, before in zip(hubs, sent, strict=True)]
        if hubs:
            unformed = sum(self._look_at(hub) is not None for hub in hubs)
            self._journal.add(Formed(last_s, unformed, rates, cpu_s / took_s))

    def _init(self) -> None:
        self._initialised = True
        if founder := self._switch.stations.get(self._devices.seeds[0]):
            self._switch.call(founder, lambda router: router.init())

    def _look_at(self, hub: Packed) -> str | None:
        """Returns what it lacks."""
        status, away = self._devices.status(hub), self._job.part.cast.hubs_away
        lack = hub_lacks(status.settled, status.gauges, away) if status else "are down"
        unsteady = status and self._initialised and not status.gauges.get("steady", 1)
        self._lack[hub.number] = "label" if unsteady else lack
        return lack

    def _has_settled(self, device: Packed) -> bool:
        status = self._devices.status(device)
        return status is None or status.settled

    def _has_joined(self, phone: Packed) -> bool:
        """One that the world begins with asleep is frozen at once, so that few run together."""
        if (settled := self._has_settled(phone)) and phone.listed.name in self._sleepers:
            self._devices.freeze(phone)
        return settled

    def _go_through(
        self,
        stage: Stage,
        wave: Sequence[Packed] = (),
        begin: Callable[[Packed], None] = lambda device: None,
        is_done: Callable[[Packed], bool] | None = None,
        over_s: float = 0.0,
    ) -> None:
        """Until the director moves on. Each device is begun, and then watched until it is done.

        Beginning takes turns with the switch, or the first would go deaf while the last start.
        """
        self._stage, self._concerned = stage, len(wave)
        self._to_begin, self._to_finish = deque(wave), deque()
        to_begin, to_finish = self._to_begin, self._to_finish
        first = clock()
        while self._order.stage <= stage:
            now = clock()
            while to_begin and clock() < now + _STEP_S:
                crowded = self._sleepers and len(to_finish) > _JOINING_SHARE * len(wave)
                if now < first + over_s * (4 if crowded else 1) * (1 - len(to_begin) / len(wave)):
                    break
                begin(device := to_begin.popleft())
                if is_done:
                    to_finish.append((now, device))
            enough = clock() + _LOOK_S
            while is_done and to_finish and to_finish[0][0] <= now and clock() < enough:
                if not is_done(device := to_finish.popleft()[1]):
                    to_finish.append((now + REPORT_S, device))
            self._switch.run_until(clock() + (_STEP_S if to_begin else _WATCH_S))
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
        now = first
        while now < end:
            switch.run_until(min(now + PULSE_S, end))
            now = apps.flush()
            self._journal.add(Pulse(zero_unix_s, now - zero, time.process_time()))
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
            round(apps.stalls.worst_s * 1000),
            self._memory,
            {d.listed.name: d.busy_s / took_s for d in devices.by_row.values() if d.kind == "fog"},
            self._messages,
            round(self._longest_stall_s * 1000),
        )
        for device in devices.by_row.values():
            devices.snapshot(device)
        self._journal.add(closing)
        self._journal.close()
        apps.replies.close()
        apps.stalls.close()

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
        if self._stage >= Stage.SETTLING:
            self._longest_stall_s = max(self._longest_stall_s, now - then - REPORT_S)
        if os.getppid() != self._parent:
            os._exit(1)
        if self._stage < Stage.PLAYING and now > (self._heard_at or now) + SILENT_S:
            raise ClusterError("the director on machine 0 has gone silent")
        if self._apps is None:
            self._switch.run_until(now + 0.001)  # to hear the director
        for _ in range(ceil(len(self._hubs) * REPORT_S / _HUB_LOOK_S)):
            self._hubs.rotate()
            self._look_at(self._hubs[0])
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
            self._hub_count,
            dict(Counter(filter(None, self._lack.values()))),
            self._switch.received,
        )
        with suppress(OSError):
            self._switch.socket.sendto(msgspec.msgpack.encode(report), self._job.plan.director)

    def _on_order(self, data: bytes) -> None:
        with suppress(msgspec.DecodeError):
            order, self._heard_at = msgspec.msgpack.decode(data, type=Order), clock()
            if order.stage >= self._order.stage:
                self._order = order


def _own_bytes() -> int:
    """Resident and not a file's. It includes what is shared with the parent, which is `empty`."""
    with suppress(OSError):
        if found := re.search(r"RssAnon:\s+(\d+)", Path("/proc/self/status").read_text()):
            return int(found[1]) * 1024
    return 0
