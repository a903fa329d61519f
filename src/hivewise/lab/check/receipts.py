"""Deposits and receipts, as each device recorded them, and the receipts that came late."""

from collections.abc import Callable, Iterator, Sequence
from math import inf
from typing import Final, TypeAlias

import numpy as np
import polars as pl

from hivewise.lab.check.findings import Finding, found
from hivewise.lab.check.lookup import Bools, History, take
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import DEADLINE_S, NEWS_S, TICK_S, Run
from hivewise.lab.world import CUTS, Floats, Ints

_LEFT_S: Final = 120.0
"""How long the receipt of a device that is asked live must still last."""
_PAIRS: Final = 1 << 22
"""Of a device and a hub, that are looked at together."""
_Share: TypeAlias = Callable[[Ints, Ints, Floats], Floats]
"""For rows of keepers.csv, devices and moments: the share of each row that is in reach."""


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
        for some, at_s in self._turns(run.zones(offers.context[first])):
            before = self._is_due(first[some], at_s + NEWS_S - 2 * TICK_S)
            parts.append((shelves[some[~before]], at_s[~before] + NEWS_S))
        keys, times_s = map(np.concatenate, zip(*parts, strict=True))
        moments = pl.DataFrame({"shelf": keys, "at_s": times_s + TICK_S})
        moments = moments.filter(pl.col("at_s").is_between(NEWS_S, run.end_s))
        moments = moments.unique().sort("at_s", "shelf")
        return moments["shelf"].to_numpy(), moments["at_s"].to_numpy()

    def _turns(self, zones: Ints) -> Iterator[tuple[Ints, Floats]]:
        """Shelves, by their place among these zones, each with a moment that may begin its 10 s.

        Most boxes that return change that only in their own zones.
        """
        run, timeline = self._run, self._run.timeline
        returns = [
            (box, at_s)
            for at_s, action, names in timeline.disturbances
            for box in (names if action in ("ready", "resume") else ())
            if run.is_fog[box]
        ]
        boxes, back_s = np.array(returns, float).reshape(-1, 2).T
        is_wide = timeline.reach.has_cuts(back_s - 2 * TICK_S, back_s + NEWS_S + TICK_S)
        for listed in run.hub_lists.values():
            before, after = (
                3 * timeline.count_running(listed, back_s + NEWS_S + ticks * TICK_S, NEWS_S)
                for ticks in (-2, 1)
            )
            is_wide |= (before < 2 * len(listed)) & (2 * len(listed) <= after)
        lists, keepers = run.keepers
        for at_s in {
            *back_s[is_wide],
            *(event.at_s for event in timeline.disturbances if event.action in CUTS),
            *lists.filter(pl.col("zone").is_null(), pl.col("at_s") > 0)["at_s"],
            *(to_s for _, to_s in self._changing if to_s < inf),
        }:
            yield np.arange(len(zones)), np.full(len(zones), at_s)
        kept = {"box": keepers.ravel(), "zone": lists["zone"].fill_null(-1).to_numpy()}
        kept["zone"] = kept["zone"].repeat(keepers.shape[1])
        turns = (
            pl.DataFrame({"box": boxes[~is_wide].astype(np.int64), "at_s": back_s[~is_wide]})
            .join(pl.DataFrame(kept).unique(), on="box")
            .join(pl.DataFrame({"zone": zones, "shelf": np.arange(len(zones))}), on="zone")
        )
        yield turns["shelf"].to_numpy(), turns["at_s"].to_numpy()

    def _is_due(self, offered: Ints, at_s: Floats) -> Bools:
        """Whether each offer's device had run for 10 s in reach of enough hubs and keepers."""
        run, offers, timeline = self._run, self._offers, self._run.timeline
        devices = offers.device[offered]
        due: Bools = timeline.running_since(devices, at_s - NEWS_S, at_s) < inf
        due &= timeline.next_wipe(devices, offers.at_s[offered]) > at_s
        due[due] = (
            self._least(self._of_hubs, 0 * devices[due] - 1, devices[due], at_s[due]) >= 2 / 3
        )
        zones = run.zones(offers.context[offered[due]])
        due[due] = self._least(self._of_keepers, zones, devices[due], at_s[due]) >= 1 / 2
        return due

    def _least(self, share_of: _Share, zones: Ints, devices: Ints, at_s: Floats) -> Floats:
        """The least share, by any list that stood in those 10 s. Zone -1 has the list of hubs."""
        lists, from_s = self._run.keepers[0], at_s - NEWS_S
        since_s, first_s = lists["at_s"].to_numpy(), from_s
        for began_s, ended_s in self._changing:
            first_s = np.where((began_s <= from_s) & (from_s < ended_s), began_s - TICK_S, first_s)
        history = History(lists["zone"].fill_null(-1).to_numpy(), since_s)
        # Hubs record the first list only once they have met.
        first = history.following(zones, np.full(len(at_s), -inf))
        its = np.maximum(history.latest(zones, first_s), first)
        last, least = np.maximum(history.latest(zones, at_s), first), share_of(its, devices, at_s)
        while (its < last).any():
            following = history.following(zones, take(since_s, its, inf))
            its = np.where((its < last) & (following >= 0), following, last)
            least = np.minimum(least, share_of(its, devices, at_s))
        return least

    def _of_keepers(self, lists: Ints, devices: Ints, at_s: Floats) -> Floats:
        keepers = np.column_stack([take(column, lists, -1) for column in self._run.keepers[1].T])
        listed = (keepers >= 0).sum(axis=1).clip(min=1)
        return np.asarray(self._in_reach(keepers, devices, at_s) / listed)

    def _of_hubs(self, lists: Ints, devices: Ints, at_s: Floats) -> Floats:
        """With no cut, who asks makes no difference. With one, each kind of device asks once."""
        run, timeline, shares = self._run, self._run.timeline, np.zeros(len(lists))
        is_cut = timeline.reach.has_cuts(at_s - NEWS_S, at_s)
        for row, listed in run.hub_lists.items():
            whole, cut = (np.flatnonzero((lists == row) & mask) for mask in (~is_cut, is_cut))
            shares[whole] = timeline.count_running(listed, at_s[whole], NEWS_S) / len(listed)
            kinds = timeline.reach.kinds(np.isin(np.arange(len(run.names)), listed))[devices[cut]]
            _, ones, alike = np.unique(kinds + 1j * at_s[cut], True, True)
            counts = [
                self._in_reach(np.tile(listed, (len(some), 1)), devices[some], at_s[some])
                for some in np.array_split(cut[ones], len(ones) * len(listed) // _PAIRS + 1)
            ]
            shares[cut] = np.concatenate(counts)[alike] / len(listed)
        return shares

    def _in_reach(self, hubs: Ints, devices: Ints, at_s: Floats) -> Ints:
        """How many in each row had run for 10 s in reach of its device."""
        timeline, (rows, places) = self._run.timeline, np.nonzero(hubs >= 0)
        hub, window = hubs[rows, places], (at_s[rows] - NEWS_S, at_s[rows])
        near = timeline.reach.throughout(devices[rows], hub, *window)
        near &= timeline.running_since(hub, *window) < inf
        return np.bincount(rows[near], minlength=len(devices))
