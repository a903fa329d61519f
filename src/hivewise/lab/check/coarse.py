"""Coarse answers, held to the rules for any other: steps, ends, traces, and news of a change.

A `View` of the run shows them in the place of its offers, so the same checks judge both kinds.
"""

from collections.abc import Callable, Mapping
from math import inf
from typing import Any, Final

import numpy as np
import polars as pl

from hivewise.lab.check import privacy, traces
from hivewise.lab.check.clocks import Clocks
from hivewise.lab.check.findings import Findings, found
from hivewise.lab.check.lookup import History, position
from hivewise.lab.check.news import News
from hivewise.lab.check.observed import ENOUGH, SAME_COMMIT_S, Observed
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.receipts import Receipts
from hivewise.lab.check.run import NEWS_S, Run
from hivewise.lab.check.scoring import Scores
from hivewise.lab.world import Floats, Ints
from hivewise.model.coarse import class_of
from hivewise.model.context import BY_CLASS, SLOT_MASK, SLOTS, slot_of
from hivewise.model.paces import MOST_BUSY, busy_of

_FILES: Final = {"offers.csv": "coarse.csv", "sent_confidences.csv": "sent_coarse.csv"}
_ONLY_BY_THE_HOUR: Final = ("turns.csv", "weekdays.csv", "served.csv", "nearby.csv")
_FEWEST_ROADS: Final = 3
_ROAD_LEVELS: Final = [busy_of(slot_of("weekday", hour, "clear")) for hour in (3, 12, 8)]
"""All that a phone may say of the hours behind a road's answer: night, day or rush."""
_CLASS_LEVELS: Final = range(0, MOST_BUSY + 1, 6)


class View(Run):
    """All of a road's trips have its slot 0. A class is at its zone's first road, in hour 1 on."""

    def __init__(self, run: Run, with_classes: bool) -> None:
        vars(self).update(vars(run), timeline=run.timeline, unchecked=[])
        self._with_classes = with_classes
        roads = sorted(self.world.city.zone_of.items(), reverse=True)
        self.first_in = {zone: segment for segment, zone in roads}

    def read(
        self, name: str, columns: Mapping[str, type], optional: Mapping[str, type] | None = None
    ) -> pl.DataFrame:
        if name not in _FILES:
            frame = super().read("" if name in _ONLY_BY_THE_HOUR else name, columns, optional)
            if name == "acks.csv":
                return frame.with_columns(hour=0, **_NO_SLOT)
            return frame
        wanted = {key: kind for key, kind in columns.items() if key not in ("hour", *_NO_SLOT)}
        frame = super().read(_FILES[name], wanted | {"slot": int}, optional)
        is_class, segment = pl.col("slot") >= BY_CLASS, pl.col("segment")
        first = segment.replace_strict(self.first_in, default=None, return_dtype=pl.Int64)
        return frame.filter(self._with_classes | ~is_class).with_columns(
            segment=pl.when(is_class).then(first).otherwise(segment),
            hour=pl.when(is_class).then(pl.col("slot") - BY_CLASS + 1).otherwise(0),
            **_NO_SLOT,
        )

    def contexts(self, segments: Ints, slots: Any) -> Ints:
        return super().contexts(segments, slots if self._with_classes else 0)


_NO_SLOT: Final = {"weather": pl.lit("clear"), "days": pl.lit("weekday")}


class _News(News):
    def _next_vouched(self, rows: Ints) -> Floats:
        """No hub vouches for a coarse answer."""
        return np.full(len(rows), inf)

    def pools(self, view: View) -> Findings:
        """Those that the hub which made each reply has recorded."""
        offers, scores = self._offers, self._scores
        served = view.read("served_coarse.csv", {"id": str, "device": str, "pooled": str})
        replies = scores.replies.select("id", hub=self.hub).with_row_index("reply")
        served = served.with_columns(hub=view.devices(served["device"]))
        served = served.join(replies, on=["id", "hub"]).unique("reply", keep="last").sort("reply")
        each = served.select("reply", pl.col("pooled").str.split(" ")).explode("pooled")
        said = each["pooled"].str.extract_groups(r"^(.*):(\d+)$").struct.unnest()
        reply, devices = each["reply"].to_numpy().astype(np.int64), view.devices(said["1"])
        versions = said["2"].cast(pl.Int64).to_numpy()
        roads = scores.asked.context[reply] // SLOTS * SLOTS
        distinct, city = np.unique(roads), view.world.city
        kinds = [
            (view.first_in[zone], 4 * ((class_of(road, zone, 0) & SLOT_MASK) - BY_CLASS + 1))
            for road in map(view.road, distinct.tolist())
            for zone in [city.zone_of[road.segment]]
        ]
        classes = view.contexts(*np.array(kinds, np.int64).reshape(-1, 2).T)
        when_s = scores.column("replied_s")[reply]
        rows = [
            offers.row_of(devices, versions, contexts, when_s)
            for contexts in (roads, classes[position(distinct, roads)])
        ]
        offered = np.full(len(reply), -1)
        for its in rows if len(offers.at_s) else ():
            offered = np.where((its >= 0) & (offers.version[its] == versions), its, offered)
        is_vouched = scores.says("reason", "unknown")[reply] & (offered >= 0)
        is_late = scores.asked.due_s[reply] > self.receipts.replaced_s(offered) + NEWS_S
        faults = {
            "false_pool": offered < 0,
            "outdated_pool": self._is_overdue(reply, offered),
            "revived": self._is_revived(reply, offered) | (is_vouched & is_late),
        }
        return {
            kind: found(np.bincount(reply[its], minlength=len(self.hub)) > 0, scores.describe)
            for kind, its in faults.items()
        }


def check(
    run: Run, fine: Offers, scores: Scores, clocks: Clocks
) -> tuple[dict[str, Findings], Offers]:
    """Returns the findings for each promise, and all the coarse offers."""
    by_road, view = View(run, False), View(run, True)
    roads, offers = Offers(by_road), Offers(view)
    if not len(offers.at_s):
        return {}, offers
    leaks = privacy.steps(by_road, roads, Observed(by_road, roads), ENOUGH - 1)
    leaks |= traces.figures(view, offers) | _beside(run, view, fine, roads, offers)
    leaks["unpublished_confidence"] = privacy.unpublished_confidences(view, offers, clocks)
    news = _News(view, offers, scores, Receipts(view, offers)).pools(view)
    return {
        promise: {f"coarse_{kind}": finding for kind, finding in findings.items()}
        for promise, findings in (("privacy", leaks), ("one_reply", news))
    }, offers


def _beside(run: Run, view: View, fine: Offers, roads: Offers, offers: Offers) -> Findings:
    """What a reader could learn by setting a device's coarse answers beside its others."""

    def table(of: Offers) -> pl.DataFrame:
        columns = {"device": of.device, "from_s": of.at_s, "to_s": of.until_s}
        rows = pl.DataFrame(columns | {"zone": run.zones(of.context), "road": of.context // SLOTS})
        return rows.with_row_index("row").filter(of.confidence > 0)

    def among(of: Offers, rows: pl.DataFrame) -> Any:
        return np.isin(np.arange(len(of.at_s)), rows["row"].to_numpy())

    def describe(of: Offers) -> Callable[[int], str]:
        return lambda row: view.describe(of.device[row], of.context[row], of.at_s[row])

    by_hour, any_hour = table(fine), table(roads)
    from_s, to_s = pl.max_horizontal("^from_s.*$"), pl.min_horizontal("^to_s.*$")
    both = any_hour.join(by_hour, on=["device", "road"]).filter(from_s + SAME_COMMIT_S < to_s)
    is_class = (offers.context % SLOTS > 0) & (offers.confidence > 0) & ~offers.unchanged
    # A class's answer tells nothing only if it moves with, and rests on, those of its zone.
    classes, at_s = table(offers).filter(is_class[offers.confidence > 0]), pl.col("from_s")
    under = classes.join(pl.concat([by_hour, any_hour]), on=["device", "zone"]).filter(
        pl.col("from_s_right") <= at_s + SAME_COMMIT_S, pl.col("to_s_right") >= at_s
    )
    enough = under.group_by("row").agg(pl.col("road_right").n_unique())
    enough = enough.filter(pl.col("road_right") >= _FEWEST_ROADS)
    keys = [run.zones(of.context) * len(run.names) + of.device for of in (fine, roads, offers)]
    moved = History(np.concatenate(keys[:2]), np.concatenate((fine.at_s, roads.at_s)))
    before, after = (moved.count(keys[2], offers.at_s + s) for s in (-SAME_COMMIT_S, SAME_COMMIT_S))
    is_phone = ~run.is_fog[offers.device]
    levels = (np.isin(offers.details, allowed) for allowed in (_CLASS_LEVELS, _ROAD_LEVELS))
    is_rough = np.where(offers.context % SLOTS > 0, *levels)
    return {
        "beside_fine": found(among(roads, both), describe(roads)),
        "lone_class": found(is_class & ~among(offers, enough), describe(offers)),
        "class_step": found(is_class & is_phone & (before == after), describe(offers)),
        "hours_link_zones": found(~is_rough & is_phone, describe(offers)),
    }
