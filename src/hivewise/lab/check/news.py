"""A change in what a device publishes must reach replies within 10 s of when a hub learns of it."""

from functools import cached_property
from math import inf
from typing import Final

import numpy as np
import polars as pl

from hivewise.lab.check.lookup import Bools, History, take
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.receipts import Receipts
from hivewise.lab.check.repeats import STALE_S
from hivewise.lab.check.run import DEADLINE_S, NEWS_S, Run
from hivewise.lab.check.scoring import Scores
from hivewise.lab.check.spread import TELLING_S, spread
from hivewise.lab.check.timeline import STABLE_AFTER_S
from hivewise.lab.world import CUTS, Floats, Ints
from hivewise.model.choosing import MOST_POOLED

NO_OFFERS: Final = "no hub recorded whose they were"
_SURELY_POOLED: Final = 4
_CHANCES: Final = 3
"""In so many different seconds a hub must have replied without an opinion, and never with it."""
_POOLED: Final = ("consensus_seconds", "consensus_low_s", "consensus_high_s", "consensus_experts")


class News:
    def __init__(self, run: Run, offers: Offers, scores: Scores, receipts: Receipts) -> None:
        self._run, self._offers, self._scores, self.receipts = run, offers, scores, receipts
        self._answers = scores.offered
        self._told_s = self._told()
        served = run.read("served.csv", {"id": str, "device": str}, {"pooled": str})
        replies = scores.replies.select("id", "path", "node", "model_version", "vouched_by")
        shown = self._nearby.select("reply", "node", "model_version")
        replies = replies.with_row_index("reply").update(shown, on="reply")
        sizes = served.group_by("id").agg(size=pl.col("pooled").str.split(" ").list.len().max())
        sizes = replies.join(sizes.fill_null(0), on="id", how="left", maintain_order="left")
        self._recorded: Floats = sizes["size"].cast(pl.Float64).to_numpy()
        """The largest pool that any hub recorded for each reply, or NaN."""
        own, hub = pl.format("{}:{}", "node", "model_version"), pl.col("device")
        vouches = hub.eq_missing(pl.col("vouched_by"))
        served = (
            served.join(replies, on="id", maintain_order="left")
            .with_columns(pl.col("pooled", "path").str.split(" "))
            .filter(own.is_in("pooled"), hub.is_in("path"))
            .filter(pl.col("pooled").is_not_null())
            .filter(vouches | ~vouches.any().over("reply"))
        )
        # Where two hubs gave the same labelled answer, nothing says whose reply the app got.
        self._served = served.unique(["reply", "device"], keep="last").unique("reply", keep="none")
        """Each `reply` whose hub, the `device`, has recorded what it `pooled`."""
        last = scores.replies["path"].str.extract(r"(\S+)$")
        self.hub = run.devices(scores.replies["vouched_by"].fill_null(last)).copy()
        self.hub[self._served["reply"].to_numpy()] = run.devices(self._served["device"])
        is_known = scores.replies["vouched_by"].is_not_null().to_numpy().copy()
        is_known[self._served["reply"].to_numpy()] = True
        self._side = np.where(is_known & (self.hub >= 0), self.hub, scores.asked.asker)
        """Whose past a reply is judged by. A heal may bring an asker to a hub that was cut off."""

    def _told(self) -> Floats:
        """By when a hub knew that each offer had been replaced or withdrawn.

        A fog box is a hub itself, and one that vouches for a later offer has seen it. Failing
        those, the device has told one by the end of a calm second in which it was running.
        """
        offers, timeline = self._offers, self._run.timeline
        rows = np.flatnonzero(offers.changed_s < inf)
        devices, changed_s = offers.device[rows], offers.changed_s[rows]
        back_s = timeline.next_running(devices, changed_s) + STABLE_AFTER_S
        own_s = np.where(self._run.is_fog[devices], changed_s, inf)
        chances_s = own_s, self._calm(changed_s), self._calm(back_s)
        told_s = np.full(len(offers.at_s), inf)
        told_s[rows] = np.min(
            [self._next_vouched(rows), *(self._told_by(devices, at_s) for at_s in chances_s)], 0
        )
        # A revoked device tells nobody. The operator tells the seeds, and the first box is one.
        if len(rows := rows[offers.revoked_s[rows] < inf]) and self._run.is_fog.any():
            from_s = self._calm(offers.revoked_s[rows])
            seed = np.full(len(rows), self._run.is_fog.argmax()), from_s, from_s + TELLING_S
            near = timeline.reach.throughout(offers.device[rows], *seed)
            by_s = np.where(near & (timeline.running_since(*seed) <= 0), seed[2], inf)
            told_s[rows] = np.minimum(told_s[rows], by_s)
        return told_s

    def _told_by(self, devices: Ints, from_s: Floats) -> Floats:
        timeline, to_s = self._run.timeline, from_s + TELLING_S
        tells = timeline.running_since(devices, from_s, to_s) < inf
        # No phone stands in as a hub for one that deposits, so that needs a box.
        alone = np.flatnonzero(tells & (from_s < inf) & (self._run.deposit_s[devices] > 0))
        for box in np.flatnonzero(self._run.is_fog):
            if len(alone):
                its = np.full(len(alone), box), from_s[alone], to_s[alone]
                near = timeline.reach.throughout(devices[alone], *its)
                alone = alone[~near | (timeline.running_since(*its) == inf)]
        tells[alone] = False
        return np.where(tells, to_s, inf)

    def _calm(self, from_s: Floats) -> Floats:
        """The first moments from these at which no fog box and no cut has had an event for 15 s."""
        calm_s, boxes = from_s.copy(), set(np.flatnonzero(self._run.is_fog).tolist())
        for event in self._run.timeline.disturbances if len(calm_s) else ():
            if event.action in CUTS or not boxes.isdisjoint(event.devices):
                upset = event.at_s < calm_s + TELLING_S
                calm_s[upset] = np.maximum(calm_s[upset], event.at_s + STABLE_AFTER_S)
        return calm_s

    def _next_vouched(self, rows: Ints) -> Floats:
        """When a hub first vouched for one of the offers that came after each of these."""
        offers, scores = self._offers, self._scores
        vouched = (self._answers >= 0) & scores.says("degraded", "false")
        shown_s = np.full(len(offers.at_s), inf)
        np.minimum.at(shown_s, self._answers[vouched], scores.column("replied_s")[vouched])
        since = pl.col("at_s").cum_min(reverse=True).over("holding")
        table = pl.DataFrame({"holding": offers.holding, "at_s": shown_s})
        before_s = np.nextafter(offers.changed_s[rows], -inf)
        later = History(offers.holding, offers.at_s).following(offers.holding[rows], before_s)
        return take(table.select(since).to_series().to_numpy(), later, inf)

    def _is_overdue(self, replies: Ints, offered: Ints) -> Bools:
        """Whether each offer's end was known for over 10 s on the side that made each reply."""
        due_s, hubs = self._scores.asked.due_s[replies], self._side[replies]
        overdue: Bools = due_s > take(self._offers.changed_s, offered, inf) + NEWS_S
        if overdue.any():
            each = hubs[overdue], offered[overdue], due_s[overdue]
            vouched = self._scores.says("degraded", "false")[replies[overdue]]
            overdue[overdue] = self._was_told(*each, vouched) | self._had_time_to_tell(*each)
        return overdue

    def _was_told(self, hubs: Ints, offered: Ints, due_s: Floats, vouched: Bools) -> Bools:
        overdue: Bools = due_s > self._told_s[offered] + NEWS_S
        rows = np.flatnonzero(overdue)
        hubs, offered, due_s = hubs[rows], offered[rows], due_s[rows]
        devices, timeline = self._offers.device[offered], self._run.timeline
        since_s = self._told_s[offered] - TELLING_S
        overdue[rows] = timeline.reach.throughout(hubs, devices, since_s, due_s)
        # After a cut between the two, the hubs on that side are yet to be told.
        if len(cut := np.flatnonzero(~overdue[rows])):
            joined = timeline.reach.spans(hubs[cut], devices[cut])
            kept, from_s, to_s = joined.within(np.arange(len(cut)), since_s[cut], due_s[cut])
            cut, from_s = cut[kept[to_s == due_s[cut[kept]]]], from_s[to_s == due_s[cut[kept]]]
            told = due_s[cut] > self._told_by(devices[cut], self._calm(from_s)) + NEWS_S
            # A device that has its receipt tells nobody again, so then only another hub can.
            safe_s = self.receipts.replaced_s(offered[cut])
            told &= (safe_s > from_s) | self._met_another(hubs[cut], safe_s, due_s[cut] - NEWS_S)
            for one in np.flatnonzero(told & (safe_s <= from_s)):
                told[one] = due_s[cut[one]] < self._forgotten_s(offered[cut[one]], safe_s[one])
            overdue[rows[cut]] = told
        # So is a hub that was not running, unless a keeper that was told still runs beside it.
        back_s = timeline.running_since(hubs, due_s, due_s).clip(min=since_s)
        retold = due_s > self._told_by(devices, self._calm(back_s)) + NEWS_S
        beside = self._beside_a_keeper(hubs, offered, since_s, due_s)
        # Even after a receipt, one that was only paused may give a labelled reply.
        beside &= vouched[rows] | (timeline.next_start(hubs, since_s) < due_s)
        knew = self._kept(hubs, devices, since_s, due_s)
        overdue[rows] &= (back_s <= since_s) | knew | retold | beside
        return overdue

    def _forgotten_s(self, offer: int, safe_s: float) -> float:
        """When the last disk was lost that could have had an offer's end, which had its receipt."""
        device, changed_s = self._offers.device[offer], self._offers.changed_s[offer]
        _, *hubs = spread(self._run, device, changed_s, safe_s + TELLING_S)
        return max((lost_s for _, _, lost_s in hubs), default=inf)

    def _met_another(self, hubs: Ints, from_s: Floats, to_s: Floats) -> Bools:
        """Whether each ran in reach of any other listed hub, for any part of its window."""
        run, met = self._run, np.zeros(len(hubs), bool)
        listed = np.concatenate([run.keepers[1].ravel(), *run.hub_lists.values()])
        for other in np.setdiff1d(listed, [-1]):
            if not len(rows := np.flatnonzero(~met & (hubs != other) & (from_s < to_s))):
                continue
            others = np.full(len(rows), other)
            met[rows[run.timeline.together(hubs[rows], others, from_s[rows], to_s[rows])[0]]] = True
        return met

    def _beside_a_keeper(self, hubs: Ints, offered: Ints, since_s: Floats, due_s: Floats) -> Bools:
        """Whether one of the zone's keepers has run in each hub's reach since it was told."""
        timeline, beside = self._run.timeline, np.zeros(len(hubs), bool)
        for keepers in self._keepers(offered, since_s):
            rows = np.flatnonzero(keepers >= 0)
            keeper = keepers[rows], since_s[rows], due_s[rows]
            runs = timeline.running_since(*keeper) < inf
            beside[rows] |= runs & timeline.reach.throughout(hubs[rows], *keeper)
        return beside

    def _keepers(self, offered: Ints, at_s: Floats) -> list[Ints]:
        """The first keeper of each offer's zone, then the second, and so on, or -1."""
        lists, keepers = self._run.keepers
        listed = History(lists["zone"].fill_null(-1).to_numpy(), lists["at_s"].to_numpy())
        its = listed.latest(self._run.zones(self._offers.context[offered]), at_s)
        return [take(column, its, -1) for column in keepers.T]

    def _had_time_to_tell(self, hubs: Ints, offered: Ints, due_s: Floats) -> Bools:
        """Whether a device that had no receipt yet then ran with the hub for all of its time.

        That holds amid any other faults, since it must tell a hub again until it has one.
        """
        timeline, devices = self._run.timeline, self._offers.device[offered]
        rows, from_s, to_s = timeline.together(
            devices, hubs, self._offers.changed_s[offered], due_s
        )
        had_time = to_s - from_s > TELLING_S + NEWS_S
        safe_s = self.receipts.replaced_s(offered[rows])
        # One that got a receipt in that time did tell a hub, but perhaps only just before.
        was_slow = safe_s > from_s + TELLING_S + NEWS_S
        had_time &= (from_s < safe_s) & (was_slow | (due_s[rows] > safe_s + NEWS_S))
        # Once they have parted, only a keeper must still know.
        keeps = np.any([its == hubs[rows] for its in self._keepers(offered[rows], from_s)], axis=0)
        keeps &= timeline.next_disk(hubs[rows], from_s) > due_s[rows]
        had_time &= keeps | (to_s == due_s[rows])
        return np.bincount(rows[had_time], minlength=len(hubs)) > 0

    def _kept(self, hubs: Ints, devices: Ints, since_s: Floats, due_s: Floats) -> Bools:
        """Whether each hub had all its time to learn of a change, and still has the same disk."""
        timeline, window = self._run.timeline, (since_s, since_s + TELLING_S + NEWS_S)
        lost_s = timeline.next_disk(hubs, since_s)
        kept: Bools = (timeline.running_since(hubs, *window) < inf) & (lost_s > due_s)
        return kept & timeline.reach.throughout(hubs, devices, *window)

    def _is_revived(self, replies: Ints, offered: Ints) -> Bools:
        """Whether each offer's end had had its receipt for 10 s, on whichever side."""
        scores, safe_s = self._scores, np.full(len(replies), inf)
        if self.receipts.in_use:
            safe_s[offered >= 0] = self.receipts.replaced_s(offered[offered >= 0])
        late_s = scores.asked.due_s[replies] - safe_s - NEWS_S
        revived: Bools = late_s > 0
        rows = np.flatnonzero(
            revived & (late_s <= STALE_S) & ~scores.says("degraded", "false")[replies]
        )
        started_s = self._run.timeline.next_start(self.hub[replies[rows]], safe_s[rows])
        revived[rows] = started_s < scores.asked.due_s[replies[rows]]
        return revived

    def superseded(self) -> Bools:
        """The superseded answers, but for changes that were made while cut off from their hub."""
        superseded = self._scores.superseded.copy()
        rows = np.flatnonzero(superseded & (self.hub >= 0))
        changed_s = self._offers.changed_s[self._answers[rows]]
        superseded[rows] = self._run.timeline.reach.throughout(
            self._scores.node[rows], self.hub[rows], changed_s, changed_s + TELLING_S
        )
        return superseded

    @cached_property
    def _pooled_devices(self) -> dict[int, list[int]]:
        replies, offered, _ = self._pools
        pairs = pl.DataFrame({"reply": replies, "device": take(self._offers.device, offered, -1)})
        return dict(pairs.group_by("reply").agg("device").iter_rows())

    @cached_property
    def _pools(self) -> tuple[Ints, Ints, Bools]:
        """For all that hubs say they pooled: the reply, the offer, and if its device came twice."""
        scores, words = self._scores, pl.col("pooled").str.extract_groups(r"^(.*):(\d+)$")
        each = self._served.explode("pooled").select("reply", words).unnest("pooled")
        replies, devices = each["reply"].to_numpy().astype(np.int64), self._run.devices(each["1"])
        versions = each["2"].cast(pl.Int64, strict=False).fill_null(-1).to_numpy()
        contexts = scores.asked.context.copy()
        contexts[self._nearby["reply"].to_numpy()] = self._nearby["context"].to_numpy()
        when = contexts[replies], scores.column("replied_s")[replies]
        twice = each.select("reply", "1").is_duplicated().to_numpy()
        kept = ~self._offers.are_lost(devices, versions)
        return replies[kept], self._offers.row_of(devices, versions, *when)[kept], twice[kept]

    def outdated(self) -> dict[str, tuple[Ints, Ints]]:
        """For each kind, the replies that show an offer which has long ended, and those offers."""
        deposited, superseded = map(np.flatnonzero, (self._scores.deposited, self.superseded()))
        shown = {
            "outdated_deposit": (deposited, self._answers[deposited]),
            "outdated_pool": self._pools[:2],
            "outdated_nearby": (self._nearby["reply"].to_numpy(), self._nearby["offer"].to_numpy()),
        }
        found = {"superseded": (superseded, self._answers[superseded])}
        for kind, (replies, offered) in shown.items():
            overdue = self._is_overdue(replies, offered)
            found[kind] = replies[overdue], offered[overdue]
        return found

    def faults(self) -> dict[str, Bools]:
        scores = self._scores
        stale = np.flatnonzero(scores.stale)
        others = np.flatnonzero(scores.answered & (scores.node != scores.asked.asker))
        pooling, in_pool, twice = self._pools
        replies, offered = self._nearby["reply"].to_numpy(), self._nearby["offer"].to_numpy()
        experts = scores.column("consensus_experts")
        if unknown := int((np.isnan(self._recorded) & (experts > 1)).sum()):
            self._run.unchecked.append(f"the opinions in {unknown:,} replies: {NO_OFFERS}")
        showing = np.concatenate([others, pooling, replies])
        shown = np.concatenate([self._answers[others], in_pool, offered])
        unlisted = np.flatnonzero(experts > self._recorded.clip(min=1))
        found = {
            **{kind: its[0] for kind, its in self.outdated().items() if kind != "superseded"},
            "false_pool": np.append(pooling[in_pool < 0], unlisted),
            "pooled_twice": pooling[twice],
            "revived": showing[self._is_revived(showing, shown)],
            "outdated_stale": stale[self._is_overdue(stale, self._answers[stale])],
            "false_nearby": replies[(offered < 0) & ~self._nearby["lost"].to_numpy()],
        }
        size = len(scores.stale)
        return {kind: np.bincount(rows, minlength=size) > 0 for kind, rows in found.items()}

    def unpooled(self) -> Bools:
        """The replies of a hub that goes on leaving a new offer out of its consensus.

        No reply need wait for an opinion, so a few may lack one. But the first has it fetched.
        """
        scores, unpooled = self._scores, np.zeros(len(self._answers), bool)
        due = self._due_opinions()
        due = due.with_columns(voucher=scores.replies["vouched_by"].gather(due["reply"]))
        for offer, _, replies in due.group_by("offer", "voucher").agg("reply").iter_rows():
            if len(np.unique(scores.asked.due_s[replies] // 1)) >= _CHANCES:
                unpooled[replies] |= not any(self._may_pool(one, offer) for one in replies[::-1])
        return unpooled

    def _due_opinions(self) -> pl.DataFrame:
        """Each unlabelled `reply`, and each of its context's best four `offer`s that is news.

        That was published in the run, and has had its 10 s in a stable period.
        """
        offers, scores, timeline = self._offers, self._scores, self._run.timeline
        due_s, askers, contexts = scores.asked
        since_s = due_s - NEWS_S - TELLING_S
        judged = scores.says("degraded", "false") & (scores.column("consensus_experts") > 0)
        judged &= (self._answers >= 0) & np.isin(contexts, offers.context[offers.at_s > 0])
        replies = np.flatnonzero(
            judged & (timeline.stable_period(since_s, due_s + DEADLINE_S) >= 0)
        )
        places, rows = offers.standing(scores.asked.only(replies))
        replies, devices = replies[places], offers.device[rows]
        is_due = (offers.at_s[rows] > 0) & (offers.at_s[rows] < since_s[replies])
        is_due &= devices != scores.node[replies]
        is_due &= timeline.reach.throughout(askers[replies], devices, *[due_s[replies]] * 2)
        pairs = pl.DataFrame({"reply": replies, "offer": rows, "by": offers.confidence[rows]})
        is_best = pl.col("by").rank("max", descending=True).over("reply") <= _SURELY_POOLED
        return pairs.filter(is_best & pl.Series(is_due)).drop("by")

    def _may_pool(self, reply: int, offer: int) -> bool:
        pool = self._pooled_devices.get(reply)
        return pool is None or len(pool) >= MOST_POOLED or self._offers.device[offer] in pool

    @cached_property
    def _nearby(self) -> pl.DataFrame:
        """Each `reply` that has a nearby answer, with its `context` and `offer`."""
        run, scores, file = self._run, self._scores, "nearby.csv"
        run.needs(file, "nearby answers")
        columns = {"question": int, "hour": int, "weather": str, "days": str}
        columns |= {"node": str, "model_version": int, "replied_s": float, "confidence": float}
        rows = run.read(file, columns | dict.fromkeys(("seconds", "low_s", "high_s"), float))
        asked = scores.replies.select("question", "replied_s").with_row_index("reply")
        rows = rows.join(asked, on=["question", "replied_s"])
        segments = run.world.questions.segment[rows["question"].to_numpy()]
        contexts = run.contexts_in(rows.with_columns(segment=segments), file)
        unsaid = dict.fromkeys((*_POOLED, "count", "variance", "entropy"), pl.lit(None, pl.Float64))
        nodes = run.devices(rows["node"])
        offered = self._offers.named_by(nodes, contexts, rows.with_columns(**unsaid))
        lost = self._offers.are_lost(nodes, rows["model_version"].to_numpy())
        if lost.any():
            run.unchecked.append(f"{lost.sum():,} nearby answers: their records were lost")
        rows = rows.with_columns(context=contexts, offer=offered, lost=lost)
        return rows.select("reply", "node", "model_version", "context", "offer", "lost")
