"""The superseded answers of a schedule whose change no design could have brought to their hub.

journal/excuses.md has the proof.
"""

from functools import cache
from math import inf

import numpy as np

from hivewise.lab.check.lookup import Bools
from hivewise.lab.check.news import TELLING_S, News
from hivewise.lab.check.run import NEWS_S, Run
from hivewise.lab.check.tally import Judge
from hivewise.lab.world import Floats


def untold(judge: Judge) -> Bools:
    """A change passes between any two hubs, or its device and a hub, that run together for 1 s."""
    run, offers, scores = judge.run, judge.offers, judge.scores
    hubs, excused = News(run, offers, scores, judge.receipts).hub, scores.superseded.copy()

    @cache
    def spread(device: int, changed_s: float) -> list[tuple[int, float, float]]:
        return _spread(run, device, changed_s)

    for reply in np.flatnonzero(excused):
        offer, due_s = scores.offered[reply], scores.asked.due_s[reply]
        excused[reply] = not any(
            knower == hubs[reply] and from_s + NEWS_S < due_s < to_s
            for knower, from_s, to_s in spread(offers.device[offer], offers.changed_s[offer])
        )
    return excused


def _spread(run: Run, device: int, changed_s: float) -> list[tuple[int, float, float]]:
    """Each node that could have known of a change, from when, and when it lost that disk."""
    timeline, hubs = run.timeline, np.flatnonzero([one.dialable for one in run.world.devices])
    knowing: list[tuple[int, float, float]] = []
    waiting, seen = {(device, inf): changed_s}, set[tuple[int, float]]()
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
