"""How far a device's change could have spread among the hubs."""

from math import inf
from typing import Final

import numpy as np

from hivewise.lab.check.run import Run
from hivewise.lab.world import Floats

TELLING_S: Final = 1.0
"""What an online device may take to tell a hub "at once", with its radio's waking and a resend."""


def spread(
    run: Run, device: int, changed_s: float, tells_until_s: float = inf
) -> list[tuple[int, float, float]]:
    """Each node that could have known of a change, from when, and when it lost that disk.

    The first is the device. A change passes between any two that run together for 1 s.
    """
    timeline, hubs = run.timeline, np.flatnonzero([one.dialable for one in run.world.devices])
    knowing: list[tuple[int, float, float]] = []
    waiting, seen = {(device, tells_until_s): changed_s}, set[tuple[int, float]]()
    while waiting:
        knower, until_s = disk = min(waiting, key=waiting.__getitem__)
        since_s = waiting.pop(disk)
        seen.add(disk)
        knowing.append((knower, since_s, until_s))
        window = np.full(len(hubs), since_s), np.full(len(hubs), min(until_s, run.end_s))
        rows, from_s, to_s = timeline.together(np.full(len(hubs), knower), hubs, *window)
        is_long = to_s - from_s >= TELLING_S
        told: Floats = from_s[is_long] + TELLING_S
        hearers = hubs[rows[is_long]]
        disks = zip(hearers.tolist(), timeline.next_disk(hearers, told).tolist(), strict=True)
        for other, told_s in zip(disks, told.tolist(), strict=True):
            if other not in seen:
                waiting[other] = min(waiting.get(other, inf), told_s)
    return knowing
