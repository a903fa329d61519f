"""No central index: how much of what others offer any one device holds."""

from math import inf
from typing import Final

import numpy as np
import polars as pl

from hivewise.lab.check.findings import Finding, listed
from hivewise.lab.check.lookup import share
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import Run

_LEAST_BOXES: Final = 15
_COPIES: Final = 20
_ONE_COUNT_S: Final = 1.0
"""A device's rows belong to one count until there is so long a gap."""


def check(run: Run, offers: Offers) -> tuple[float | None, Finding]:
    """The largest share of the contexts on offer, and the devices that held too large a one."""
    run.needs("held.csv", "a central index")
    columns = {"at_s": float, "device": str, "zone": int, "contexts": int}
    rows, contexts = run.read("held.csv", columns).sort("device", "at_s"), pl.col("contexts")
    number = (pl.col("at_s").diff().abs() > _ONE_COUNT_S).fill_null(False).cum_sum()
    counts = (
        rows.group_by("device", "zone", count=number)
        .agg(contexts.max())
        .group_by("device", "count")
        .agg(all=contexts.sum(), rest=contexts.sum() - contexts.max())
        .group_by("device")
        .agg(pl.col("all", "rest").max())
    )
    known = len(np.unique(offers.context[offers.confidence > 0]))
    boxes = np.flatnonzero(run.is_fog)
    whole_run = np.zeros(len(boxes)), np.full(len(boxes), run.end_s)
    steady = int((run.timeline.running_since(boxes, *whole_run) < inf).sum())
    most = known * min(0.5, _COPIES / steady) if steady >= _LEAST_BOXES else inf
    over = counts.filter(pl.col("rest") > most).sort("device").rows()
    largest = share(counts["all"].to_numpy().max(), known) if len(counts) else None
    return largest, listed(
        [f"{name} held {held:,} of {known:,} contexts" for name, held, _ in over]
    )
