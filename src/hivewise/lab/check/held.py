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
    held = Holdings(run, offers)
    largest = share(held.counts["all"].to_numpy().max(), held.known) if len(held.counts) else None
    return largest, held.finding(held.excessive)


class Holdings:
    def __init__(self, run: Run, offers: Offers) -> None:
        columns = {"at_s": float, "device": str, "zone": int, "contexts": int}
        rows, contexts = run.read("held.csv", columns).sort("device", "at_s"), pl.col("contexts")
        number = (pl.col("at_s").diff().abs() > _ONE_COUNT_S).fill_null(False).cum_sum()
        zones = rows.group_by("device", "zone", count=number).agg(pl.col("at_s", "contexts").max())
        self.counts = zones.group_by("device", "count").agg(
            pl.col("at_s").max(),
            "zone",
            "contexts",
            all=contexts.sum(),
            rest=contexts.sum() - contexts.max(),
        )
        self.known = len(np.unique(offers.context[offers.confidence > 0]))
        boxes = np.flatnonzero(run.is_fog)
        whole_run = np.zeros(len(boxes)), np.full(len(boxes), run.end_s)
        steady = int((run.timeline.running_since(boxes, *whole_run) < inf).sum())
        self.most_share = min(0.5, _COPIES / steady) if steady >= _LEAST_BOXES else inf
        self.excessive = self.counts.filter(pl.col("rest") > max(self.known, 1) * self.most_share)

    def finding(self, counts: pl.DataFrame) -> Finding:
        most = counts.group_by("device").agg(pl.col("all").max()).sort("device").rows()
        return listed([f"{name} held {held:,} of {self.known:,} contexts" for name, held in most])
