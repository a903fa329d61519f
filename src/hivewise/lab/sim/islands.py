"""The central indexes of a schedule that no placing of zones could have avoided.

journal/excuses.md has the proofs.
"""

from collections import Counter
from typing import Final, NamedTuple

import numpy as np
import polars as pl

from hivewise.lab.check.findings import Finding
from hivewise.lab.check.held import Holdings
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import NEWS_S, Run

_FEW_BOXES: Final = "1080, too few boxes on a side to share the offers"
_FEW_ZONES: Final = "1080, offers that lie in one box's listed zones"


def central_without_cause(run: Run, known: Counter[str]) -> Finding:
    """Counts the others in `known`."""
    held = Holdings(run, Offers(run))
    left = held.excessive
    for limit, explains in (_FEW_BOXES, _has_too_few_beside_it), (_FEW_ZONES, _is_bound_to_hold):
        before = held.finding(left)["count"]
        rows = left.select("device", "at_s", "zone", "contexts").rows()
        kept = [not explains(run, held, _Count(*row)) for row in rows]
        left = left.filter(pl.Series(kept, dtype=pl.Boolean))
        known += Counter({f"{limit}: central_index": before - held.finding(left)["count"]})
    return held.finding(left)


class _Count(NamedTuple):
    device: str
    at_s: float
    zones: list[int]
    contexts: list[int]


def _has_too_few_beside_it(run: Run, held: Holdings, count: _Count) -> bool:
    boxes = _fewest_in_reach(run, run.world.index_of[count.device], count.at_s)
    return boxes * held.most_share <= 1


def _is_bound_to_hold(run: Run, held: Holdings, count: _Count) -> bool:
    """Whether the list gives it a fair share of the zones, and those alone have too many offers."""
    with_roads = pl.col("zone").is_in(
        list(run.world.city.zones)
    )  # no edition's own roads have offers
    rows = run.keepers[0].filter(with_roads).sort("at_s")
    stands = pl.col("at_s") <= count.at_s
    lists = rows.filter(stands | (pl.col("at_s") == pl.col("at_s").min().over("zone")))
    lists = lists.unique("zone", keep="last")
    own = set(lists.filter(pl.col("devices").str.split(" ").list.contains(count.device))["zone"])
    sizes = dict(zip(count.zones, count.contexts, strict=True))
    listed, most = [sizes.pop(zone, 0) for zone in own], held.known * held.most_share
    is_fair = len(own) - 1 <= len(lists) * held.most_share
    return is_fair and sum(listed) - max(listed, default=0) > most >= sum(sizes.values())


def _fewest_in_reach(run: Run, device: int, at_s: float) -> int:
    """Of the running boxes, at any moment of the 10 s that it may take to hand offers over."""
    timeline, sizes = run.timeline, []
    for state, from_s, to_s in timeline.reach.periods:
        if from_s <= at_s < to_s + NEWS_S:
            boxes = timeline.running_at(np.flatnonzero(run.is_fog), min(at_s, to_s))
            sizes.append(int(state.joins(np.full(len(boxes), device), boxes).sum()))
    return min(sizes)
