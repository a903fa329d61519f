"""How many observations each device had of each context, by the world's files and its own word."""

from typing import Final

import numpy as np
import polars as pl

from hivewise.lab.check.lookup import Bools, History
from hivewise.lab.check.run import CONTEXT_COLUMNS, Run
from hivewise.lab.world import Floats, Ints

ENOUGH: Final = 3
"""Observations that it takes to publish a context, or to move it."""
_ABSURD_RATIO: Final = 5
_SAME_COMMIT_S: Final = 0.25
"""A publication may be recorded this long before the acknowledgement of what went into it."""


class Observed:
    def __init__(self, run: Run) -> None:
        rows = run.world.observations
        due_s = np.where(rows.is_history, -np.inf, rows.at_s)
        holdings = run.holdings(
            rows.device.astype(np.int64), run.contexts(rows.segment, rows.slots()), due_s
        )
        self._due = History(holdings, due_s)
        self._trips = pl.DataFrame({"holding": holdings, "seconds": rows.seconds})

        acks = run.read("acks.csv", {"at_s": float, "device": str, **CONTEXT_COLUMNS}, {"id": str})
        devices, contexts = (
            run.devices(acks["device"], "acks.csv"),
            run.contexts_in(acks, "acks.csv"),
        )
        holdings = run.holdings(devices, contexts, acks["at_s"].to_numpy())
        self.acks = (
            acks.select("at_s", "id", device=devices, context=contexts, holding=holdings)
            .sort("at_s", maintain_order=True)
            .with_columns(latest_s=pl.col("at_s").max().over("holding", "id"))
            .filter(pl.col("id").is_null() | pl.struct("holding", "id").is_first_distinct())
        )
        """Of a retry's repeats only `latest_s` is kept. One with no id is stored anew each time."""
        self._acked = History(self.acks["holding"].to_numpy(), self.acks["at_s"].to_numpy())

    def has_absurd(self, holdings: Ints) -> Bools:
        """Where trips differ so much that some may not count toward publishing."""
        ratio = pl.col("seconds").max() / pl.col("seconds").min()
        spreads = self._trips.group_by("holding").agg(absurd=ratio > _ABSURD_RATIO)
        return np.isin(holdings, spreads.filter("absurd")["holding"].to_numpy())

    def at_least(self, holdings: Ints, at_s: Floats) -> Ints:
        """The history, and what had been acknowledged."""
        history = self._due.count(holdings, np.full(len(holdings), -np.inf))
        return history + self._acked.count(holdings, at_s)

    def acknowledged_with(self, holdings: Ints, published_s: Floats) -> Ints:
        """How many of those a publication can have taken in."""
        return self.at_least(holdings, published_s + _SAME_COMMIT_S)

    def at_most(self, holdings: Ints, at_s: Floats) -> Ints:
        """All that were due count, as a device may store one and die before it says so."""
        return np.maximum(self._due.count(holdings, at_s), self.acknowledged_with(holdings, at_s))

    def taken_in(self, holdings: Ints, published_s: Floats, declared: Floats) -> Ints:
        """A starved node acknowledges long after it publishes, so its own count is believed too.

        That count is missing from some runs, and is never believed beyond what was due.
        """
        believed = np.minimum(np.nan_to_num(declared), self.at_most(holdings, published_s))
        return np.maximum(self.acknowledged_with(holdings, published_s), believed.astype(np.int64))
