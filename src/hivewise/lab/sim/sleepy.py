"""Adds what tests deposits to a random schedule: sleep, erases, old disks and wrong clocks."""

from collections.abc import Iterator
from dataclasses import replace
from random import Random
from typing import Final

from hivewise.lab.sim.faults import Fault, some
from hivewise.lab.sim.schedules import Schedule, without_clashes

_MOST_AHEAD_S: Final = 9000
_COLD: Final = 0.2
"""The share of sleeps that end the app."""


def with_sleep(schedule: Schedule) -> Schedule:
    """It keeps its own faults, and its length."""
    random, faults = Random(f"sleep {schedule.seed}"), list(schedule.faults)
    end_s = max(fault.end_s for fault in faults)
    for drawn in *_erase_and_restore(random, schedule, end_s), *_sleep(random, schedule, end_s):
        if (fault := without_clashes(drawn.rounded(), faults)).names:
            faults.append(fault)
    faults = [
        replace(fault, kind="crash") if _lacks_its_backup(fault, faults) else fault
        for fault in faults
    ]
    devices = [
        device._replace(clock_s=random.randint(-_MOST_AHEAD_S, _MOST_AHEAD_S))
        for device in schedule.devices
    ]
    return replace(schedule, devices=devices, faults=sorted(faults, key=lambda fault: fault.at_s))


def _lacks_its_backup(fault: Fault, faults: list[Fault]) -> bool:
    """One from before a wipe has a key that is revoked."""
    if fault.kind != "old_disk":
        return False
    earlier = [f for f in faults if fault.names[0] in f.names and f.at_s < fault.at_s]
    disks = sorted((f.at_s, f.kind) for f in earlier if f.kind in ("save", "wipe"))
    return not disks or disks[-1][1] == "wipe"


def _erase_and_restore(random: Random, schedule: Schedule, end_s: float) -> Iterator[Fault]:
    """Some devices are backed up, some riders erase, and then the backups come back."""
    names = [device.name for device in schedule.devices]
    phones = [device.name for device in schedule.devices if device.kind == "phone"]
    hubs = [device.name for device in schedule.devices if device.dialable]
    saved_s, erased_s, restored_s = sorted(random.uniform(0, end_s) for _ in range(3))
    copied = some(random, random.choice([hubs, hubs, names]))
    yield Fault("save", saved_s, 0, copied)
    yield Fault("erase", erased_s, 0, some(random, phones))
    for name in copied:
        yield Fault(
            "old_disk", restored_s, min(random.uniform(0.1, 8), end_s - restored_s), (name,)
        )
    yield Fault("set_clock", random.uniform(0, end_s), 0, some(random, names))


def _sleep(random: Random, schedule: Schedule, end_s: float) -> Iterator[Fault]:
    """Every phone that cannot be a hub, for up to two minutes at a time."""
    for name in [device.name for device in schedule.devices if not device.dialable]:
        at_s = random.uniform(1, 30)
        while at_s < end_s - 1:
            kind = "crash" if random.random() < _COLD else "pause"
            nap = Fault(kind, at_s, min(random.uniform(5, 120), end_s - at_s), (name,))
            yield nap
            at_s = nap.end_s + random.uniform(2, 30)
