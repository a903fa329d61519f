"""Deposits and receipts, as each device recorded them, and the receipts that came late."""

from collections.abc import Sequence
from math import inf
from typing import Final

import numpy as np
import polars as pl

from hivewise.lab.check.findings import Finding, found
from hivewise.lab.check.lookup import Bools, History, take
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import DEADLINE_S, NEWS_S, TICK_S, Run
from hivewise.lab.world import CUTS, Floats, Ints

_LEFT_S: Final = 120.0
"""How long the receipt of a device that is asked live must still last."""


class Receipts:
    """A *shelf* is one number for a zone on a device's disk."""

    def __init__(self, run: Run, offers: Offers) -> None:
        self._run, self._offers = run, offers
        self._changing: Sequence[tuple[float, float]] = ()
        file, columns = "receipts.csv", {"device": str, "zone": int, "sent_s": float}
        rows = run.read(file, columns, {"at_s": float, "until_s": float})
        self.in_use = bool(len(rows) or run.deposit_s.any())
        """False for a router that gives no receipts, and takes no deposits."""
        zones = np.append(run.zones(offers.context), rows["zone"].to_numpy())
        ranks = np.split(np.unique(zones, return_inverse=True)[1], [len(offers.at_s)])
        self._shelf = run.holdings(offers.device, ranks[0], offers.at_s)
        self._sent_s = rows["sent_s"].to_numpy()
        shelves = run.holdings(run.devices(rows["device"], file), ranks[1], self._sent_s)
        self._sent = History(shelves, self._sent_s)
        given = rows.with_columns(shelf=shelves).drop_nulls().sort("at_s")
        so_far = pl.col("sent_s", "until_s").cum_max().over("shelf")
        self._given, self._at_s, self._covers_s, self._until_s = (
            column.to_numpy() for column in given.select("shelf", "at_s", so_far)
        )
        self._arrived = History(self._given, self._at_s)

    def last_sent_s(self, offered: Ints, by_s: Floats) -> Floats:
        """When each offer's device had last deposited in its zone."""
        return take(self._sent_s, self._sent.latest(self._shelf[offered], by_s), -inf)

    def back(self, offered: Ints, due_s: Floats, grace_s: float) -> Bools:
        """Whether each offer, or a higher one, has had a receipt so long, which still lasts."""
        latest = self._arrived.latest(self._shelf[offered], due_s - grace_s)
        covers = take(self._covers_s, latest, -inf) >= self._offers.from_s[offered]
        backed: Bools = covers & (take(self._until_s, latest, -inf) > due_s + DEADLINE_S)
        return backed

    def replaced_s(self, offered: Ints) -> Floats:
        """When the change that ended each offer had its first receipt."""
        before_s = self._offers.changed_s[offered] - TICK_S
        first = History(self._given, self._covers_s).following(self._shelf[offered], before_s)
        return take(self._at_s, first, inf)

    def late(self, changing: Sequence[tuple[float, float]] = ()) -> tuple[Finding, int]:
        """Those that were late, and how many were due. While the list of hubs is `changing`, from
        when to when, one is due only if it is by every list since the one before the change.
        """
        self._changing = changing
        if not (self.in_use and self._run.needs("keepers.csv", "receipts")):
            return Finding(count=0, examples=[]), 0
        run, offers = self._run, self._offers
        changes = np.flatnonzero(~offers.unchanged)
        changes = changes[np.argsort(offers.at_s[changes], kind="stable")]
        left_s = np.where(run.deposit_s > 0, run.deposit_s / 3, _LEFT_S)
        shelves, at_s = self._moments(changes, left_s)
        last = History(self._shelf[changes], offers.at_s[changes]).latest(shelves, at_s - NEWS_S)
        due = np.flatnonzero(last >= 0)
        due = due[self._is_due(changes[last[due]], at_s[due])]
        shelves, at_s, rows = shelves[due], at_s[due], changes[last[due]]

        latest = self._arrived.latest(shelves, at_s)
        late = take(self._covers_s, latest, -inf) < offers.at_s[rows] - TICK_S
        # A shelf that has been emptied needs no renewal.
        made = np.flatnonzero(offers.confidence > 0)
        begun, ended = (
            History(self._shelf[made], times_s[made]).count(shelves, at_s - ago_s)
            for times_s, ago_s in ((offers.at_s, NEWS_S), (offers.until_s, 0))
        )
        lapses = take(self._until_s, latest, -inf) < at_s + left_s[offers.device[rows]]

        def describe(place: int) -> str:
            row = rows[place]
            return run.describe(offers.device[row], offers.context[row], at_s[place])

        return found(late | lapses & (begun > ended), describe), len(due)

    def _moments(self, changes: Ints, left_s: Floats) -> tuple[Ints, Floats]:
        """When a receipt can fall due: as the last runs short, or 10 s after a change or return."""
        run, offers = self._run, self._offers
        shelves, first = np.unique(self._shelf, return_index=True)
        devices, size = offers.device[first], len(shelves)
        kept, woke_s, _ = run.timeline.running.within(devices, np.zeros(size), np.full(size, inf))
        holders = self._given // run.timeline.most_disks % len(run.names)
        parts = [
            (self._given, self._until_s - left_s[holders]),
            (self._shelf[changes], offers.at_s[changes].clip(min=0) + NEWS_S),
            (shelves[kept], woke_s + NEWS_S),
        ]
        turns_s = [
            at_s
            for at_s, action, names in run.timeline.disturbances
            if action in CUTS or (action in ("ready", "resume") and run.is_fog[list(names)].any())
        ]
        lists = run.keepers[0].filter(pl.col("zone").is_null(), pl.col("at_s") > 0)
        for at_s in [*turns_s, *lists["at_s"], *(to_s for _, to_s in self._changing if to_s < inf)]:
            before = self._is_due(first, np.full(size, at_s + NEWS_S - 2 * TICK_S))
            parts.append((shelves[~before], np.full((~before).sum(), at_s + NEWS_S)))
        keys, times_s = map(np.concatenate, zip(*parts, strict=True))
        moments = pl.DataFrame({"shelf": keys, "at_s": times_s + TICK_S})
        moments = moments.filter(pl.col("at_s").is_between(NEWS_S, run.end_s))
        moments = moments.unique().sort("at_s", "shelf")
        return moments["shelf"].to_numpy(), moments["at_s"].to_numpy()

    def _is_due(self, offered: Ints, at_s: Floats) -> Bools:
        """Whether each offer's device had run for 10 s in reach of enough hubs and keepers."""
        run, offers, timeline = self._run, self._offers, self._run.timeline
        devices, from_s = offers.device[offered], at_s - NEWS_S
        lists, hubs = run.keepers
        since_s, zones = lists["at_s"].to_numpy(), lists["zone"]
        first_s = from_s
        for began_s, ended_s in self._changing:
            first_s = np.where((began_s <= from_s) & (from_s < ended_s), began_s - TICK_S, first_s)

        def share_in_reach(rows: Ints, keys: Ints, wanted: Ints) -> Floats:
            """The least, by any list that stood in those 10 s."""
            history = History(keys, since_s[rows])
            # Hubs record the first list only once they have met.
            first = history.following(wanted, np.full(len(at_s), -inf))
            its = np.maximum(history.latest(wanted, first_s), first)
            last, least = (
                np.maximum(history.latest(wanted, at_s), first),
                share_of(take(rows, its, -1)),
            )
            while (its < last).any():
                following = history.following(wanted, take(since_s[rows], its, inf))
                its = np.where((its < last) & (following >= 0), following, last)
                least = np.minimum(least, share_of(take(rows, its, -1)))
            return least

        def share_of(its: Ints) -> Floats:
            listed, reached = np.zeros((2, len(at_s)))
            for column in hubs.T:
                hub = take(column, its, -1)
                some = np.flatnonzero(hub >= 0)
                window = from_s[some], at_s[some]
                near = timeline.reach.throughout(devices[some], hub[some], *window)
                reached[some] += near & (timeline.running_since(hub[some], *window) < inf)
                listed[some] += 1
            shares: Floats = reached / listed.clip(min=1)
            return shares

        whole, local = (np.flatnonzero(mask) for mask in (zones.is_null(), zones.is_not_null()))
        due: Bools = timeline.running_since(devices, from_s, at_s) < inf
        due &= timeline.next_wipe(devices, offers.at_s[offered]) > at_s
        due &= share_in_reach(whole, 0 * whole, 0 * devices) >= 2 / 3
        its_zones = run.zones(offers.context[offered])
        return due & (share_in_reach(local, zones.drop_nulls().to_numpy(), its_zones) >= 1 / 2)
