"""The ends of trips, which phones must hide in `--hold-back` runs, and the legs they may shift.

The trips are found afresh from the world, by other means than a phone's. Where legs have equal
times, or were reported far apart, one may or may not be an end. It may be hidden, but need not be.
"""

from typing import Final

import numpy as np
import polars as pl

from hivewise.lab.check.findings import Finding, Findings, found, listed
from hivewise.lab.check.held_back import LATEST_S, OFFER_WITHIN_S, STOP_S
from hivewise.lab.check.lookup import Bools, continues, position, take
from hivewise.lab.check.offers import Offers, read_statements
from hivewise.lab.check.run import Run
from hivewise.lab.world import Floats, Ints, Observations
from hivewise.model.context import SLOTS
from hivewise.model.posterior import STEP

FURTHEST_M: Final = 1000.0
MOST_SHIFT_S: Final = 600
_HOUR_S: Final = 3600
_LINK_M: Final = 60.0
"""A trip may leave out a road as short as this."""
_CLOSE_M: Final = 200.0
_ENOUGH_ENDS: Final = 30
_ENOUGH_TRIPS: Final = 9
"""From one end, for its next road to be known in some hour and weather."""
_MOSTLY: Final = 0.75
"""A phone leaves under a third of the roads that close to an end on offer."""


class TripEnds:
    def __init__(self, run: Run, stored_s: Floats) -> None:
        """`stored_s` is when each of the world's observations was acknowledged, if it was."""
        self._run, world = run, run.world
        rows = np.zeros(0, np.int64)
        if run.info.hold_back:
            rows = np.flatnonzero(~run.is_fog[world.observations.device])
        self._legs = legs = world.observations[rows]
        self._stored_s = np.where(legs.is_history, -np.inf, stored_s[rows])
        self._due_s = np.where(legs.is_history, -np.inf, legs.at_s)
        self._device = legs.device.astype(np.int64)
        roads = sorted(world.segments, key=lambda road: road.segment)
        self._junctions = np.array([(road.from_node, road.to_node) for road in roads])
        self._x, self._y, self._length_m = np.array([(r.x, r.y, r.length_m) for r in roads]).T
        self._road = position(np.array([road.segment for road in roads]), legs.segment)
        self._join(run.timeline.disk(self._device, self._due_s))
        self._in_turn = self._one_after_another()
        self._skips = self._skipped_links()
        self._moved = self._in_other_contexts()
        self.shiftable, self.shifted = rows[self._moved[0]], self._moved[1]
        """The world's rows that may count for another hour or weather, once for each, and the
        same in that context."""

    def _join(self, disk: Ints) -> None:
        """A leg has two sides, 2n and 2n + 1. Links join the sides that meet at a junction."""
        leg = np.arange(2 * len(self._legs)) // 2
        junction, starts_s = self._junctions[self._road].ravel(), self._legs.time.astype(np.int64)
        keys = junction, disk[leg], self._device[leg]
        order = np.lexsort((starts_s[leg], *keys))
        follows = np.logical_and.reduce([continues(key[order]) for key in keys])
        meets = np.flatnonzero(follows)
        waits_s = starts_s + np.minimum(self._legs.seconds + STOP_S, _HOUR_S)
        sides = pl.DataFrame({"at": np.cumsum(~follows), "waits_s": waits_s[order // 2]})
        # A leg that is stuck in a jam may be overtaken by the same road's leg of another trip.
        awaited_s = sides.select(pl.col("waits_s").cum_max().over("at")).to_series().to_numpy()
        early, late = order[meets - 1], order[meets]
        gap_s = starts_s[late // 2] - starts_s[early // 2]
        near = starts_s[late // 2] < waits_s[early // 2]
        awaited = late[starts_s[late // 2] < awaited_s[meets - 1]]
        early, late, is_tie = early[near], late[near], gap_s[near] == 0
        self._crowded = np.zeros((2, len(self._legs)), bool)
        """Whether another leg comes just before each, and just after."""
        self._crowded[0, awaited // 2] = self._crowded[1, early // 2] = True
        self._is_tied = np.zeros(len(self._legs), bool)
        self._is_tied[late[is_tie] // 2] = self._is_tied[early[is_tie] // 2] = True
        self._crowded |= self._is_tied
        is_link = ~is_tie & (self._road[early // 2] != self._road[late // 2])
        early, late = early[is_link], late[is_link]
        self._links = np.full((2, len(leg)), -1)
        """The side that comes before each, and the one after."""
        self._links[0, late], self._links[1, early] = early, late

    def _one_after_another(self) -> tuple[Ints, Ints]:
        """Each leg that another of its device follows with no stop, and that other."""
        starts_s = self._legs.time.astype(np.int64)
        order = np.lexsort((starts_s, self._device))
        early, late = order[:-1], order[1:]
        follows = starts_s[late] < starts_s[early] + self._legs.seconds[early] + STOP_S
        follows &= self._device[early] == self._device[late]
        return early[follows], late[follows]

    def _skipped_links(self) -> Bools:
        """Whether only a short road parts each leg from the one before, and from the one after."""
        early, late = self._in_turn
        one, other = self._road[early], self._road[late]
        gap_m = self._apart_m(one, other) - (self._length_m[one] + self._length_m[other]) / 2
        meet = (self._junctions[one, :, None] == self._junctions[other, None, :]).any(axis=(1, 2))
        skips, is_link = np.zeros((2, len(self._legs)), bool), ~meet & (gap_m <= _LINK_M)
        skips[0, late[is_link]] = skips[1, early[is_link]] = True
        return skips

    def _in_other_contexts(self) -> tuple[Ints, Observations]:
        legs, starts_s = self._legs, self._legs.time.astype(np.int64)
        hour, past_s = np.divmod(starts_s, _HOUR_S)
        key = hour * len(self._run.names) + self._device
        on_a_trip = np.isin(key, key[(self._has_links() | self._skips).any(axis=0)])
        near = on_a_trip & ((past_s <= MOST_SHIFT_S) | (past_s >= _HOUR_S - MOST_SHIFT_S - 1))
        over_s = np.where(past_s < _HOUR_S / 2, -_HOUR_S, _HOUR_S) // 2
        wet, weather = self._other_weathers(on_a_trip)
        leg = np.concatenate((wet, wet[near[wet]], np.flatnonzero(near)))
        moved = legs[leg]
        moved.weather[:] = np.concatenate((weather, weather[near[wet]], legs.weather[near]))
        moved.time[len(wet) :] += over_s[leg[len(wet) :]].astype("timedelta64[s]")
        return leg, moved

    def _other_weathers(self, on_a_trip: Bools) -> tuple[Ints, Ints]:
        """The legs within a shift of a change of weather, each with the weather across it."""
        (early, late), weather = self._in_turn, self._legs.weather
        starts_s = self._legs.time.astype(np.int64)
        joined = on_a_trip & (self._crowded | self._skips).any(axis=0)
        changes = (weather[early] != weather[late]) & joined[early] & joined[late]
        found = {
            (leg, other)
            for one, later in zip(early[changes], late[changes], strict=True)
            for near in [joined & (abs(starts_s - starts_s[later]) <= MOST_SHIFT_S + 1)]
            for leg in np.flatnonzero(near & (self._device == self._device[later]))
            for other in {weather[one], weather[later]} - {weather[leg]}
        }
        legs, others = np.array(sorted(found), np.int64).reshape(-1, 2).T
        return legs, others

    def _has_links(self) -> Bools:
        return np.asarray((self._links >= 0).reshape(2, -1, 2).any(axis=2))

    def may_hide(self, devices: Ints, contexts: Ints) -> Bools:
        """Also near where a trip seemed to end, since the rest of it was reported later."""
        before, after = self._has_links()
        may_end = (before & ~self._crowded[1]) | (after & ~self._crowded[0])
        may_end |= (before != after) & self._is_tied
        may_end |= (self._skips & ~(self._skips | self._crowded)[::-1]).any(axis=0)
        early = np.flatnonzero(self._links[1] >= 0)
        early, late = early // 2, self._links[1, early] // 2
        patience_s = np.where(self._run.world.is_fresh(self._legs)[early], STOP_S, 1e-9)
        stored_s = self._stored_s.clip(-1e9, 1e9)
        apart = abs(stored_s[late] - stored_s[early]) >= patience_s
        apart &= ~(self._legs.is_history[early] | self._legs.is_history[late])
        may_end[early[apart]] = may_end[late[apart]] = True
        ends = pl.DataFrame({"device": self._device[may_end], "end": self._road[may_end]}).unique()
        asked = pl.DataFrame({"device": devices, "road": contexts // SLOTS}).with_row_index()
        pairs = asked.join(ends, on="device")
        end, road = pairs["end"].to_numpy(), pairs["road"].to_numpy()
        within = self._apart_m(end, road) <= FURTHEST_M + self._length_m[end] / 2
        return np.isin(np.arange(len(devices)), pairs["index"].to_numpy()[within])

    def leaks(self, offers: Offers, erased: pl.DataFrame) -> Findings:
        """A device's ends may go with the trips that it has `erased`, so are judged until then."""
        run, (ends, outer) = self._run, self._sure_ends()
        passed, known = self._passed(outer)
        first = erased.group_by("device").agg(erased_s=pl.col("at_s").min() - OFFER_WITHIN_S)
        ends = ends.join(first, on="device", how="left", maintain_order="left")
        ends = ends.with_columns(pl.col("erased_s").fill_null(np.inf))
        if len(first):
            run.unchecked.append(
                f"the ends of {len(first):,} devices' trips, after they erased some"
            )
        columns = {"device": offers.device, "road": offers.context // SLOTS}
        disk = offers.holding % run.timeline.most_disks
        shown = pl.DataFrame({**columns, "disk": disk, "until_s": offers.until_s})
        shown = shown.with_columns(from_s=offers.at_s, context=offers.context.astype(np.int64))
        shown = shown.with_row_index("offer").filter(offers.confidence > 0)

        def on_offer(road: str) -> pl.DataFrame:
            keys = ["device", "disk"]
            both = ends.join(shown, left_on=[*keys, road], right_on=[*keys, "road"])
            from_s = pl.max_horizontal("from_s", "hidden_s")
            return both.filter(pl.col("until_s") > pl.col("hidden_s"), from_s < pl.col("erased_s"))

        def describe(row: int) -> str:
            return run.describe(offers.device[row], offers.context[row], offers.at_s[row])

        # Hiding a trip's first road alone would leave its junction one step from what is shown.
        close = (
            ends.filter("is_close", pl.col("trips") >= _ENOUGH_TRIPS)
            .select("device", "end")
            .unique()
        )
        beside = close.join(on_offer("next"), on=["device", "end"], how="semi")
        is_narrow = len(close) >= _ENOUGH_ENDS and len(beside) > _MOSTLY * len(close)
        narrow = [f"the next road is on offer at {len(beside)} of {len(close)} ends"] * is_narrow
        at_ends = on_offer("end").join(known, on=["device", "context"], how="anti")
        leaked = np.isin(np.arange(len(offers.at_s)), at_ends["offer"].to_numpy())
        findings = {"end_shown": found(leaked, describe), "end_barely_hidden": listed(narrow)}
        ends = ends.join(passed, on=["device", "end"], how="anti", maintain_order="left")
        return findings | {"turn_into_an_end": self._turns_into(ends)}

    def _passed(self, outer: Ints) -> tuple[pl.DataFrame, pl.DataFrame]:
        """The roads that enough of a device's trips may pass along, and those of their contexts
        that have enough legs for an answer without the `outer` ones."""
        legs, (moved, shifted) = self._legs, self._moved
        may_pass = np.asarray((self._has_links() | self._skips | self._crowded).all(axis=0))
        counts = np.ones(len(legs), bool)
        may_pass[outer] = counts[outer] = False
        roads = pl.DataFrame({"device": self._device, "end": self._road})
        passed = (
            roads.filter(may_pass).group_by("device", "end").len().filter(pl.col("len") >= STEP)
        )
        leg = np.concatenate((np.arange(len(legs)), moved))
        slots = np.concatenate((legs.slots(), shifted.slots())).astype(np.int64)
        contexts = self._run.contexts(legs.segment[leg], slots)
        known = roads[leg].with_columns(context=contexts).filter(counts[leg])
        known = known.join(passed, on=["device", "end"], how="semi")
        return passed, known.group_by("device", "context").len().filter(pl.col("len") >= STEP)

    def _turns_into(self, ends: pl.DataFrame) -> Finding:
        """An exit shows a road as surely as an answer for it does."""
        run, roads = self._run, np.sort([road.segment for road in self._run.world.segments])
        turns = read_statements(run, "turns.csv", {"exit": int})
        end = pl.Series(position(roads, turns["exit"].to_numpy()))
        turns = turns.with_columns(end=end, disk=pl.col("holding") % run.timeline.most_disks)
        named = turns.join(ends, on=["device", "disk", "end"], maintain_order="left")
        named = named.filter(pl.col("at_s").is_between("hidden_s", "erased_s"))
        rows = named.select("device", "context", "at_s").unique(maintain_order=True).rows()
        return listed([run.describe(*row) for row in rows])

    def _sure_ends(self) -> tuple[pl.DataFrame, Ints]:
        """The outer leg of three, with no other near it, and by when its device must hide it.

        Also returns the places of those legs.
        """
        outer, inner, third = [], [], []
        for outward, inward in ((0, 1), (1, 0)):
            second = self._links[inward]
            beyond = take(second, np.where(second < 0, -1, second ^ 1), -1)
            sides = np.flatnonzero((beyond >= 0) & ~self._crowded[outward].repeat(2))
            # Where one of the three could be joined to a fourth instead, they may be no trip.
            joined = np.stack((second[sides], beyond[sides]))
            rivals = [*self._links[outward][joined ^ 1], *self._links[inward][joined]]
            sides = sides[np.max([*rivals, self._links[inward][sides ^ 1]], axis=0) < 0]
            outer += [sides // 2]
            inner += [second[sides] // 2]
            third += [beyond[sides] // 2]
        legs = np.stack([np.concatenate(each) for each in (outer, inner, third)])
        run, device, stored_s = self._run, self._device[legs[0]], self._stored_s[legs].max(axis=0)
        fresh = run.world.is_fresh(self._legs) & ~self._legs.is_history
        latest_s = np.zeros(len(run.names))
        np.maximum.at(latest_s, self._device[fresh], self._due_s[fresh])
        hidden_s = stored_s + OFFER_WITHIN_S
        hidden_s = np.where(
            fresh[legs].any(axis=0), np.fmax(hidden_s, latest_s[device] + LATEST_S), hidden_s
        )
        had_time = run.timeline.running_since(device, stored_s, hidden_s) < np.inf
        end, following = self._road[legs[0]], self._road[legs[1]]
        ends = {"device": device, "end": end, "next": following, "hidden_s": hidden_s}
        ends["disk"] = run.timeline.disk(device, self._due_s[legs[0]])
        ends["is_close"] = self._apart_m(end, following) <= _CLOSE_M
        is_judged = (stored_s == -np.inf) | (had_time & (hidden_s < run.end_s))
        judged = pl.DataFrame(ends).filter(is_judged).group_by(list(ends)).len("trips")
        return judged, legs[0]

    def _apart_m(self, one: Ints, other: Ints) -> Floats:
        return np.asarray(np.hypot(self._x[one] - self._x[other], self._y[one] - self._y[other]))
