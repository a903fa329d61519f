"""When a phone may, and must, show a trip that has just ended. It matters in `--hold-back` runs."""

from typing import Final

import numpy as np
import polars as pl

from hivewise.lab.check.findings import Findings, listed
from hivewise.lab.check.lookup import History, take
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import Run
from hivewise.lab.world import Floats, Observations

OFFER_WITHIN_S: Final = 2.0
SOONEST_S: Final = 300.0
LATEST_S: Final = 1200.0
VAGUE_S: Final = 600.0
"""An observer must not be able to place a trip's end within a window this short."""
STOP_S: Final = 300.0
_LONGEST_TRIP_S: Final = 7200.0
_SAME_S: Final = 1.0
_ENOUGH_TRIPS: Final = 60
"""So many waits, drawn evenly from 12 minutes, lie within 10 in under one run in 1,000."""


class HeldBack:
    """The fresh legs that were stored. Legs with no stop of 5 minutes between are one trip."""

    def __init__(
        self, run: Run, live: Observations, rows: pl.DataFrame, acks: pl.DataFrame
    ) -> None:
        """`rows` has the `row` in the world and the `holding` of each of the live observations."""
        self._run, self._acks = run, acks
        fresh = run.world.is_fresh(live) & run.info.hold_back
        self.free_s: Floats = np.where(fresh, live.at_s + SOONEST_S, live.at_s)
        """When each live observation may first be shown."""
        starts_s = live.time.astype(np.int64)
        legs = rows.with_row_index("place").with_columns(
            device=live.device, segment=live.segment, due_s=live.at_s, starts_s=starts_s
        )
        legs = legs.with_columns(ends_s=starts_s + live.seconds).filter(fresh)
        stored = acks.with_row_index("ack").select("ack", "at_s", "row")
        self._legs = legs = _in_trips(legs.join(stored, on="row"))
        self.free_s[legs["place"].to_numpy()] = legs["first_end_s"].to_numpy() + SOONEST_S
        self.due_s: Floats = np.full(len(acks), -np.inf)
        """By when each acknowledged observation must count, if it was held back."""
        self.due_s[legs["ack"].to_numpy()] = legs["last_end_s"].to_numpy() + LATEST_S

    def timing(self, offers: Offers) -> Findings:
        """Leaks in the timing of publications. One may be chance, so the whole run is judged."""
        legs, run = self._legs, self._run
        # A step that comes as an old trip is handed over is that trip's doing.
        old = self._acks.filter(self.due_s < 0)
        handed = History(old["holding"].to_numpy(), old["at_s"].to_numpy())
        before, after = (handed.count(offers.holding, offers.at_s + s) for s in (-2.0, 2.0))
        is_step = (before == after) & (offers.confidence > 0) & ~offers.reloaded
        holdings, steps_s = offers.holding[is_step], offers.at_s[is_step]
        steps = History(holdings, steps_s)
        first = steps.following(legs["holding"].to_numpy(), legs["due_s"].to_numpy())
        legs = legs.with_columns(
            step_s=pl.Series(take(steps_s, first, np.nan)).fill_nan(None),
            zone=legs["segment"].replace_strict(run.world.city.zone_of, return_dtype=pl.Int64),
        ).filter(pl.col("step_s") > pl.col("due_s") + SOONEST_S)
        pairs = legs.select(
            leg_s=pl.col("due_s").diff(),
            step_s=pl.col("step_s").diff(),
            crosses=pl.col("zone").diff() != 0,
        ).filter(legs["trip"].diff() == 0)
        timed = pairs.filter(pl.col("leg_s") > 5 * _SAME_S)
        crossing = pairs.filter("crosses")["step_s"]
        whole = legs.filter(pl.col("last_end_s") + LATEST_S <= run.end_s).unique(
            "trip", keep="first"
        )
        waits_s = (whole["step_s"] - whole["last_end_s"]).to_numpy()
        is_narrow = len(waits_s) >= _ENOUGH_TRIPS and np.ptp(waits_s) < VAGUE_S
        narrow = [f"{len(waits_s)} waits lie within {np.ptp(waits_s):.0f} s"] if is_narrow else []
        return {
            "timing_gives_legs": listed(
                _too_often(timed["step_s"] - timed["leg_s"], "are as far apart as their legs")
            ),
            "timing_links_zones": listed(_too_often(crossing, "in two zones come together")),
            "timing_places_trips": listed(narrow),
        }


def _too_often(errors_s: pl.Series, what: str) -> list[str]:
    """By chance, about one pair in a hundred agrees to a second."""
    agree = int((errors_s.abs() < _SAME_S).sum())
    is_often = agree >= 3 + len(errors_s) / 10
    return [f"{agree} of {len(errors_s)} pairs of a trip's steps {what}"] if is_often else []


def _in_trips(legs: pl.DataFrame) -> pl.DataFrame:
    """Adds each leg's `trip`, and the earliest and latest that its end can be taken to be.

    They differ where legs were reported far apart, or the vehicle went on for hours.
    """
    due_s, starts_s = pl.col("due_s"), pl.col("starts_s")
    driven_s = pl.col("ends_s").cum_max().shift().over("device")
    stopped = (starts_s >= driven_s + STOP_S).fill_null(True)
    reported_apart = (due_s.diff().abs() >= STOP_S).fill_null(True)
    is_endless = (pl.col("ends_s").max() - starts_s.min()).over("trip") > _LONGEST_TRIP_S
    return (
        legs.sort("device", "starts_s", "row")
        .with_columns(stopped=stopped)
        .with_columns(
            trip=pl.col("stopped").cum_sum(), part=(pl.col("stopped") | reported_apart).cum_sum()
        )
        .with_columns(
            first_end_s=pl.when(is_endless).then(due_s).otherwise(due_s.max().over("part")),
            last_end_s=pl.col("at_s").max().over("trip"),
        )
    )
