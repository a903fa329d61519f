"""Adds a sick box to a random schedule, and phones that can reach no other."""

from collections.abc import Iterator
from dataclasses import replace
from random import Random
from typing import Final

from hivewise.lab.sim.faults import UNSTABLE_S, Fault, some
from hivewise.lab.sim.schedules import Schedule, without_clashes

LEAST_BOXES: Final = 3
"""With fewer, the others are not two thirds."""
_KEPT: Final = 0.3
"""The share of its own faults that a schedule keeps. Most of them would label every answer."""


def with_sickness(schedule: Schedule) -> Schedule:
    """It needs `LEAST_BOXES`."""
    random = Random(f"sickness {schedule.seed}")
    faults = [f for f in schedule.faults if f.kind == "add" or random.random() < _KEPT]
    added = {name for fault in faults if fault.kind == "add" for name in fault.names}
    devices = [device for device in schedule.devices if device.name not in added]
    boxes = [device.name for device in devices if device.kind == "fog"]
    phones = [device.name for device in devices if device.kind == "phone"]
    at_s, box = random.uniform(5, 40), random.choice(boxes)
    well = tuple(d.name for d in schedule.devices if d.kind == "fog" and d.name != box)
    for_s = random.uniform(20, 70)
    for drawn in *_sicken(random, box, well, at_s, for_s), *_strand(random, phones, well, at_s):
        if (fault := without_clashes(drawn.rounded(), faults)).names:
            faults.append(fault)
    return replace(schedule, faults=sorted(faults, key=lambda fault: fault.at_s))


def _sicken(
    random: Random, box: str, well: tuple[str, ...], at_s: float, for_s: float
) -> Iterator[Fault]:
    sickness = random.choice(["half alive", "half alive", "unheard", "stalling", "slow"])
    if sickness == "stalling":
        until_s = at_s + for_s
        while at_s < until_s:
            yield (stall := Fault("pause", at_s, random.uniform(2, 6), (box,)))
            at_s = stall.end_s + random.uniform(1.05, 2)
        return
    if sickness == "slow":
        yield Fault("slow", at_s, UNSTABLE_S, (box,))
        return
    yield Fault("partial" if sickness == "half alive" else "one_way", at_s, for_s, (box,), well)
    if random.random() < 0.5:  # it forgets what it was told, or is gone when that matters
        yield Fault("crash", at_s + random.uniform(0, for_s), random.choice([1, 30]), (box,))


def _strand(
    random: Random, phones: list[str], well: tuple[str, ...], at_s: float
) -> Iterator[Fault]:
    if random.random() < 0.7:
        from_s, stranded = max(at_s + random.uniform(-10, 20), 1), some(random, phones)[:3]
        yield Fault("partial", from_s, for_s := random.uniform(12, 40), stranded, well)
        if random.random() < 0.5:  # before it can deliver
            yield Fault("pause", from_s + for_s - 0.1, random.uniform(10, 30), stranded[:1])
