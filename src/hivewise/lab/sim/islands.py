"""The central indexes of a schedule that a side with very few boxes cannot do without.

journal/excuses.md has the proof.
"""

from collections import Counter
from typing import Final

import numpy as np
import polars as pl

from hivewise.lab.check.findings import Finding
from hivewise.lab.check.held import Holdings
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import NEWS_S, Run

_LIMIT: Final = "1080, too few boxes on a side to share the offers: central_index"


def central_without_cause(run: Run, known: Counter[str]) -> Finding:
    """Counts the others in `known`."""
    held = Holdings(run, Offers(run))
    could_share = [
        _fewest_in_reach(run, run.world.index_of[name], at_s) * held.most_share > 1
        for name, at_s in held.excessive.select("device", "at_s").rows()
    ]
    left = held.finding(held.excessive.filter(pl.Series(could_share, dtype=pl.Boolean)))
    known += Counter({_LIMIT: held.finding(held.excessive)["count"] - left["count"]})
    return left


def _fewest_in_reach(run: Run, device: int, at_s: float) -> int:
    """Of the running boxes, at any moment of the 10 s that it may take to hand offers over."""
    timeline, sizes = run.timeline, []
    for state, from_s, to_s in timeline.reach.periods:
        if from_s <= at_s < to_s + NEWS_S:
            boxes = timeline.running_at(np.flatnonzero(run.is_fog), min(at_s, to_s))
            sizes.append(int(state.joins(np.full(len(boxes), device), boxes).sum()))
    return min(sizes)
