"""Adds what tests deposits to a random schedule: sleep, and wrong clocks."""

from dataclasses import replace
from random import Random
from typing import Final

from hivewise.lab.sim.faults import Fault
from hivewise.lab.sim.schedules import Schedule

_MOST_AHEAD_S: Final = 9000


def with_sleep(schedule: Schedule) -> Schedule:
    """Every phone that is no hub also sleeps, for up to two minutes at a time."""
    random, faults = Random(f"sleep {schedule.seed}"), list(schedule.faults)
    end_s = max(fault.end_s for fault in faults)
    for name in [device.name for device in schedule.devices if not device.dialable]:
        at_s = random.uniform(1, 30)
        while at_s < end_s - 1:
            nap = Fault("pause", at_s, min(random.uniform(5, 120), end_s - at_s), (name,)).rounded()
            if not any(name in other.names and nap.clashes(other) for other in faults):
                faults.append(nap)
            at_s = nap.end_s + random.uniform(2, 30)
    devices = [
        device._replace(clock_s=random.randint(-_MOST_AHEAD_S, _MOST_AHEAD_S))
        for device in schedule.devices
    ]
    return replace(schedule, devices=devices, faults=sorted(faults, key=lambda fault: fault.at_s))
