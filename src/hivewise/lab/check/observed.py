"""How many observations each device had of each context, by the world's files and its own word."""

from concurrent.futures import ThreadPoolExecutor
from typing import Final

import numpy as np
import polars as pl

from hivewise.lab.check.held_back import OFFER_WITHIN_S, HeldBack
from hivewise.lab.check.lookup import Bools, History, position, search, take
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import CLOCK_ERROR_S, CONTEXT_COLUMNS, Run
from hivewise.lab.check.trip_ends import TripEnds
from hivewise.lab.world import Floats, Ints, Observations

ENOUGH: Final = 3
"""Observations that it takes to publish a context, or to move it."""
_ABSURD_RATIO: Final = 5
# A model withholds what is under 8 km/h and over 3 times free flow, after rounding by up to 17%.
_WALK_KMH: Final = 9.4
_WALK_PACE: Final = 2.55
_SLICE_ROWS: Final = 1 << 21
_SLICES_AT_ONCE: Final = 6
SAME_COMMIT_S: Final = 0.25
"""A publication may be recorded this long before the acknowledgement of what went into it."""


class Observed:
    """Counts for each holding (a context on one disk) that was offered or acknowledged."""

    def __init__(self, run: Run, offers: Offers) -> None:
        columns = {"at_s": float, "device": str, **CONTEXT_COLUMNS}
        acks = run.read("acks.csv", columns, {"id": str, "trip": int})
        devices, contexts = (
            run.devices(acks["device"], "acks.csv"),
            run.contexts_in(acks, "acks.csv"),
        )
        holdings = run.holdings(devices, contexts, acks["at_s"].to_numpy())
        row = pl.col("id").str.extract(r"^(?:row-)?(\d+)$").cast(pl.Int64, strict=False)
        self.acks = (
            acks.select("at_s", "id", "trip", row=row, device=devices, context=contexts)
            .with_columns(holding=holdings)
            .sort("at_s", maintain_order=True)
            .with_columns(latest_s=pl.col("at_s").max().over("holding", "id"))
            .filter(pl.col("id").is_null() | pl.struct("holding", "id").is_first_distinct())
        )
        """Of a retry's repeats only `latest_s` is kept. One with no id is stored anew each time."""
        self._acked = History(self.acks["holding"].to_numpy(), self.acks["at_s"].to_numpy())
        rows = np.flatnonzero(~run.world.observations.is_history)
        live = run.world.observations[rows]
        theirs = _holdings(run, live)
        self._due = History(theirs, live.at_s)
        self.held_back = HeldBack(
            run, live, pl.DataFrame({"row": rows, "holding": theirs}), self.acks
        )
        on_offer_s = np.maximum(self.acks["at_s"].to_numpy() + OFFER_WITHIN_S, self.held_back.due_s)
        self._overdue = History(self.acks["holding"].to_numpy(), on_offer_s)
        self._free = History(theirs, self.held_back.free_s)
        self._follow_ends(run, rows)
        erased = run.read("erased.csv", {"at_s": float, "device": str, "id": str})
        self.erased = erased.with_columns(device=run.devices(erased["device"], "erased.csv"))
        known = pl.Series(np.concatenate((offers.holding, holdings)))
        self._known: Ints = known.sort().unique(maintain_order=True).to_numpy()
        self._history, self._absurd = _tally(run, self._known)

    def _follow_ends(self, run: Run, live_rows: Ints) -> None:
        """A leg that a phone may have shifted may count in each context, and surely in none."""
        observations = run.world.observations
        stored_s = np.full(len(observations) if run.info.hold_back else 0, np.inf)
        acks = self.acks.filter(pl.col("row") < len(stored_s))
        stored_s[acks["row"].to_numpy()] = acks["at_s"].to_numpy()
        self.ends = TripEnds(run, stored_s)
        rows, shifted = self.ends.shiftable, self.ends.shifted
        due_s, other = np.nan_to_num(shifted.at_s, nan=-np.inf), _holdings(run, shifted)
        own = observations[np.unique(rows)]
        self._may_leave = History(_holdings(run, own), np.nan_to_num(own.at_s, nan=-np.inf))
        self._may_come = History(other, due_s)
        self._may_be_free = History(
            other, take(self.held_back.free_s, position(live_rows, rows), -np.inf)
        )

    def has_absurd(self, holdings: Ints) -> Bools:
        """Where trips differ so much, or are so like walks, that some may not be published."""
        return self._absurd[search(self._known, holdings)]

    def at_least(self, holdings: Ints, at_s: Floats) -> Ints:
        """The history, and what had been acknowledged."""
        return self._kept(holdings, at_s) + self._acked.count(holdings, at_s)

    def acknowledged_with(self, holdings: Ints, published_s: Floats) -> Ints:
        """How many of those a publication can have taken in."""
        return self.at_least(holdings, published_s + SAME_COMMIT_S)

    def at_most(self, holdings: Ints, at_s: Floats) -> Ints:
        """All that were due count, as a device may store one and die before it says so."""
        acked = self._acked.count(holdings, at_s + SAME_COMMIT_S)
        since = np.maximum(self._due.count(holdings, at_s), acked)
        shifted = self._may_come.count(holdings, at_s)
        return self._history[search(self._known, holdings)] + since + shifted

    def waiting(self, holdings: Ints, at_s: Floats) -> Ints:
        """How many of those must still be held back."""
        by_s = at_s + CLOCK_ERROR_S
        shifted = self._may_come.count(holdings, at_s) - self._may_be_free.count(holdings, by_s)
        return self._due.count(holdings, at_s) - self._free.count(holdings, by_s) + shifted

    def surely_in(self, holdings: Ints, published_s: Floats) -> Ints:
        """How many a publication must have taken in: the history, and all that was due on offer."""
        return self._kept(holdings, published_s) + self._overdue.count(holdings, published_s)

    def _kept(self, holdings: Ints, at_s: Floats) -> Ints:
        """The history, less all that may count for another hour or weather."""
        return self._history[search(self._known, holdings)] - self._may_leave.count(holdings, at_s)

    def taken_in(self, holdings: Ints, published_s: Floats, declared: Floats) -> Ints:
        """A starved node acknowledges long after it publishes, so its own count is believed too.

        That count is missing from some runs, and is never believed beyond what was due.
        """
        believed = np.minimum(np.nan_to_num(declared), self.at_most(holdings, published_s))
        each = np.maximum(self.acknowledged_with(holdings, published_s), believed.astype(np.int64))
        # A withdrawal declares no count, but has taken in all that came before it.
        so_far = pl.DataFrame({"holding": holdings, "each": each})
        return so_far.select(pl.col("each").cum_max().over("holding")).to_series().to_numpy()


def _holdings(run: Run, rows: Observations) -> Ints:
    due_s = np.where(rows.is_history, -np.inf, rows.at_s)
    contexts = run.contexts(rows.segment, rows.slots())
    return run.holdings(rows.device.astype(np.int64), contexts, due_s)


def _tally(run: Run, holdings: Ints) -> tuple[Ints, Bools]:
    """For each of these sorted holdings, the size of its history and whether some may not count.

    A large world has hundreds of millions of observations, so they are taken a slice at a time.
    """
    roads = sorted(run.world.segments, key=lambda road: road.segment)
    segments = np.array([road.segment for road in roads])
    walk_s = np.array(
        [max(3.6 * r.length_m / _WALK_KMH, _WALK_PACE * r.free_flow_s) for r in roads]
    )

    def summarise(first: int) -> pl.DataFrame:
        rows = run.world.observations[first : first + _SLICE_ROWS]
        trips = pl.DataFrame(
            {"holding": _holdings(run, rows), "past": rows.is_history, "seconds": rows.seconds}
        ).with_columns(slow=rows.seconds > walk_s[position(segments, rows.segment)])
        sums = trips.group_by("holding").agg(
            pl.col("past", "slow").sum(),
            least=pl.col("seconds").min(),
            most=pl.col("seconds").max(),
        )
        rank = position(holdings, sums["holding"].to_numpy())
        return sums.with_columns(holding=rank).filter(rank >= 0)

    history, slow = np.zeros((2, len(holdings)), np.int64)
    least_s, most_s = np.full(len(holdings), np.inf), np.zeros(len(holdings))
    with ThreadPoolExecutor(_SLICES_AT_ONCE) as pool:
        for sums in pool.map(summarise, range(0, len(run.world.observations), _SLICE_ROWS)):
            rank, past, walks, least, most = (column.to_numpy() for column in sums)
            history[rank] += past
            slow[rank] += walks
            least_s[rank] = np.minimum(least_s[rank], least)
            most_s[rank] = np.maximum(most_s[rank], most)
    return history, (most_s / least_s > _ABSURD_RATIO) | (slow >= 2)
