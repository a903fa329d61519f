"""Adds an operator to a random schedule: lists that come before their boxes, and `ca lost`."""

from collections.abc import Iterator
from dataclasses import replace
from random import Random
from typing import Final

from hivewise.lab.sim.faults import Fault
from hivewise.lab.sim.schedules import Schedule, without_clashes
from hivewise.lab.sim.traffic import CALM_S
from hivewise.lab.world import Device
from hivewise.routing.params import TRUST_S

_KEPT: Final = 0.3
"""The share of its own faults that a schedule keeps."""
_LEFT_OUT: Final = "add", "lost", "retire", "switch_off", "surge", "edition"
_STUCK_S: Final = 45.0
"""By then the boxes ask for `ca lost`."""


def with_growth(schedule: Schedule) -> Schedule:
    """It ends with a calm in which every label must end."""
    random = Random(f"growth {schedule.seed}")
    added = {name for fault in schedule.faults if fault.kind == "add" for name in fault.names}
    devices = [d for d in schedule.devices if d.kind != "fog" or d.name not in added]
    boxes, at_s = [d.name for d in devices if d.kind == "fog"], random.uniform(5, 40)
    if len(boxes) > 5 and random.random() < 0.5:
        faults = [fault.rounded() for fault in _lose_disks(random, boxes, at_s)]
    else:
        new = [f"f{len(boxes) + n}" for n in range(random.randint(1, 4))]
        faults = [fault.rounded() for fault in _grow(random, boxes, new, at_s)]
        devices += [Device(name, "fog", 5000) for name in new]
        known, end_s = {device.name for device in devices}, max(f.end_s for f in faults)
        for own in schedule.faults:
            fits = own.at_s < end_s + CALM_S and known.issuperset([*own.names, *own.others])
            if own.kind not in _LEFT_OUT and fits and random.random() < _KEPT:
                faults += [one for one in [without_clashes(own, faults)] if one.names]
    faults.sort(key=lambda fault: fault.at_s)
    return replace(schedule, devices=devices, faults=faults, calm_s=CALM_S + TRUST_S)


def _grow(random: Random, boxes: list[str], new: list[str], at_s: float) -> Iterator[Fault]:
    """The old boxes may all restart before the new ones first start."""
    early_s = random.choice([4, 12, 12, 40])
    yield Fault("list", at_s, 0, tuple(new), (random.choice(boxes),))
    if random.random() < 0.5:
        yield Fault("crash", at_s + random.uniform(2, early_s), random.uniform(1, 3), tuple(boxes))
    for name in new:
        yield Fault("add", at_s + early_s + random.choice([0, 0, 2, 10]), 0, (name,))


def _lose_disks(random: Random, boxes: list[str], at_s: float) -> Iterator[Fault]:
    """One box is still off as the operator looks, and the word arrives during a second power cut.
    The operator then looks again.
    """
    off, *others = random.sample(boxes, len(boxes))
    count = random.randint(2, len(boxes) // 2)
    yield Fault("wipe", at_s, 2, tuple(others[:count]))
    yield Fault("crash", at_s, 2, tuple(others[count:]))
    yield Fault("crash", at_s, _STUCK_S + 5, (off,))
    yield (word := Fault("give_up", at_s + _STUCK_S, 16, (others[0],)))
    yield Fault("crash", word.end_s - 1, 2, tuple(others[: len(boxes) // 2]))
    yield (late := Fault("crash", word.end_s - 1, 30, (off, *others[len(boxes) // 2 :])))
    yield Fault("give_up", late.end_s + _STUCK_S, 1, (others[0],))
