"""Keeps one trip from showing when a road returns that an early release had set aside.

Release 0.5.0 did not keep how many of such a road's trips were waiting for a step. So its last
answer rested on all of a context's trips, or on all but the last one or two. The three before
those two are left out for good, and every later answer is then a whole step from each of the three.
"""

from collections import defaultdict
from typing import Final

from hivewise.model.context import Context
from hivewise.model.posterior import STEP
from hivewise.model.publishing import is_doubted
from hivewise.node.store.learn.relearning import Samples
from hivewise.node.store.rows.roads import RoadKey, Roads

_LOST: Final = "lost "
"""A conversion begins so the name of the map on which such a road was last seen."""


def lost_roads(roads: Roads) -> set[RoadKey]:
    """Those that have been set aside since before the store was converted."""
    return {
        key
        for key, row in roads.described().items()
        if row and row.seen.map.startswith(_LOST) and not roads.counts_for(key)
    }


def to_leave_out(samples: Samples) -> list[int]:
    """The numbers of rows. A context with no more than one step had none waiting behind it."""
    numbers: defaultdict[Context, list[int]] = defaultdict(list)
    for number, sample in samples:
        numbers[sample[0]] += [] if is_doubted(sample) else [number]
    doubted = (some for some in numbers.values() if len(some) > STEP)
    return [number for some in doubted for number in some[-(2 * STEP - 1) :][:STEP]]
