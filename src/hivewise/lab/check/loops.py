"""Promise 2: no node twice and no more than the hop limit, by the nodes' own records.

An ask that a query starts and waits for is part of it, whatever its id. So that none is hidden,
a fresh answer must come from a node that recorded the query, by links between nodes that did.
"""

from functools import cached_property
from typing import Final

import numpy as np
import polars as pl
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.special import bdtrc

from hivewise.lab.check.findings import EXAMPLES, Finding, Findings, found
from hivewise.lab.check.links import Links
from hivewise.lab.check.lookup import Bools, History
from hivewise.lab.check.repeats import LEASE_S
from hivewise.lab.check.run import CLOCK_ERROR_S, DEADLINE_S, HOP_LIMIT, Run
from hivewise.lab.check.scoring import Scores
from hivewise.lab.citylinks import PAGING_S, PHONE_LOSS, RADIO_WAKE_S
from hivewise.lab.world import Floats, Ints
from hivewise.model.aliases import ALIAS_MARK

_DRAINING_S: Final = 1.0
"""A link that has been closed may still deliver for a moment."""

_HELD_UP_S: Final = PAGING_S + RADIO_WAKE_S
"""On mobile links or amid faults, an ask can be under way this long after its query has ended."""
_LOST_ASKS: Final = 2 * PHONE_LOSS
"""The share of packets that is lost between two phones."""
_BY_CHANCE: Final = 0.001


class Journeys:
    """Where each query went. Ids are compared by their 64-bit hashes, which is far faster."""

    def __init__(self, run: Run, scores: Scores) -> None:
        self._run, self._scores, self.links = run, scores, Links(run)
        visits = run.read("visits.csv", {"id": str, "device": str})
        self._ids = pl.concat([visits["id"], scores.replies["id"]])
        self.visits = pl.DataFrame(
            {"query": visits["id"].hash(), "device": run.devices(visits["device"], "visits.csv")}
        )
        replies = scores.replies.select(
            query=pl.col("id").hash(),
            device=pl.col("path").str.split(" "),
            asker=scores.asked.asker,
            due_s=scores.asked.due_s,
            answered=scores.answered,
        ).filter(scores.replies["id"].is_not_null())
        self.queries = replies.drop("device")
        steps = replies.select("query", "device", "answered").explode("device")
        steps = steps.filter(pl.col("device") != "")
        is_alias = pl.col("device").str.starts_with(ALIAS_MARK)
        self._strangers, steps = steps.filter(is_alias), steps.filter(~is_alias)
        self.steps = steps.with_columns(device=run.devices(steps["device"], "replies.csv"))
        """The paths in the replies, a row for each node on them."""

    @cached_property
    def _tally(self) -> pl.DataFrame:
        """For each query and device, how often each of the two sources has it there."""
        both = pl.concat(
            [
                self.visits.with_columns(recorded=True, answered=False),
                self.steps.select("query", "device", recorded=False, answered="answered"),
            ]
        )
        return both.group_by("query", "device").agg(
            visits=pl.col("recorded").sum(), rows=pl.len(), answered=pl.col("answered").any()
        )

    @cached_property
    def _hops(self) -> pl.DataFrame:
        arrivals = pl.max_horizontal("visits", pl.col("rows") - pl.col("visits"))
        askers = self.queries.select("query", "asker").unique("query")
        totals = (
            self._tally.join(askers, on="query", how="left")
            .group_by("query")
            .agg(
                arrivals=arrivals.sum().cast(pl.Int64),
                most=arrivals.max(),
                at_home=(pl.col("device") == pl.col("asker")).fill_null(True).any(),
                replied=pl.col("asker").is_not_null().any(),
            )
        )
        return totals.with_columns(hops=pl.col("arrivals") - pl.col("at_home").cast(pl.Int64))

    def check(self) -> Findings:
        scores = self._scores
        fresh = self._from_afar & (scores.age_s == 0)
        return {
            "revisit": self._finding(self._hops.filter(pl.col("most") > 1)),
            "over_hop_limit": self._finding(self._hops.filter(pl.col("hops") > HOP_LIMIT)),
            "unknown_alias": self._finding(self._strangers),
            "hidden_ask": found(fresh & ~self._node_recorded, scores.describe),
            "hidden_hop": found(self._unlinked(fresh & self._node_recorded), scores.describe),
        }

    @cached_property
    def _from_afar(self) -> Bools:
        scores = self._scores
        afar: Bools = scores.answered & (scores.node >= 0) & (scores.node != scores.asked.asker)
        return afar

    @cached_property
    def _node_recorded(self) -> Bools:
        """Whether the answering node recorded the query. If it lost records, the path will do."""
        scores, size = self._scores, len(self._scores.node)
        answers = pl.DataFrame({"query": scores.replies["id"].hash(), "device": scores.node})
        its = answers.with_row_index("row").join(self._tally, on=["query", "device"])
        its = its.filter((pl.col("visits") > 0) | self._run.lost_records[its["device"].to_numpy()])
        return np.bincount(its["row"].to_numpy(), minlength=size) > 0

    def _unlinked(self, among: Bools) -> Bools:
        """Answers whose node no chain of links joins to the asker through the query's own nodes."""
        scores, rows = self._scores, np.flatnonzero(among)
        if not len(rows) or not len(self.links.opened.device):
            return np.zeros(len(among), bool)
        answers = pl.DataFrame({"row": rows, "query": scores.replies["id"].hash()[rows]})
        nodes = answers.join(self._tally, on="query").select("row", "device").with_row_index("node")
        pairs = nodes.join(nodes, on="row").filter(pl.col("node") < pl.col("node_right"))
        node, row, one, other_node, other = (column.to_numpy() for column in pairs)
        window = scores.asked.due_s[row] - _DRAINING_S, scores.column("replied_s")[row]
        lost = self._run.lost_records
        linked = self.links.joined(one, other, window[0], window[1] + CLOCK_ERROR_S)
        linked |= lost[one] & lost[other]
        edges = np.ones(linked.sum(), bool), (node[linked], other_node[linked])
        _, part = connected_components(coo_array(edges, shape=(len(nodes),) * 2), directed=False)
        row, device = nodes["row"].to_numpy(), nodes["device"].to_numpy()
        parts = np.full((2, len(among)), -1)
        for of_end, end in zip(parts, (scores.asked.asker, scores.node), strict=True):
            is_end = device == end[row]
            of_end[row[is_end]] = part[is_end]
        unlinked: Bools = parts[0] != parts[1]
        return unlinked

    def warnings(self) -> Findings:
        return {
            "unrecorded_visit": self._unrecorded(),
            "unexplained_ask": self._unexplained_asks(),
            "unasked_stale": self._unasked_stale(),
        }

    def _alone(
        self, among: Bools, from_s: Floats, to_s: Floats, zones: Ints | None = None
    ) -> Bools:
        """Those with no other question about their zone open between these times."""
        scores, rows = self._scores, np.flatnonzero(among)
        zones = self._run.zones(scores.asked.context) if zones is None else zones
        questions = History(zones, scores.asked.due_s)
        before = questions.count(zones[rows], from_s[rows] - DEADLINE_S - CLOCK_ERROR_S)
        among[rows] = questions.count(zones[rows], to_s[rows] + CLOCK_ERROR_S) - before == 1
        return among

    def _may_be_held_up(self, from_s: Floats, to_s: Floats) -> Bools:
        """Whether packets may wait between these times, for a fault or for an idle radio."""
        troubled: Bools = self._run.timeline.stable_period(from_s, to_s) < 0
        return troubled | (self._run.info.links == "mobile")

    def _unasked_stale(self) -> Finding:
        """Stale answers with no sign that their expert, though in reach, was asked.

        A lost ask looks the same, so they count only beyond what the links' loss explains.
        """
        scores, timeline = self._scores, self._run.timeline
        judged = self._from_afar & scores.stale
        rows = np.flatnonzero(judged)
        (due_s, askers, _), nodes = scores.asked.only(rows), scores.node[rows]
        heard_by_s = due_s + DEADLINE_S + _HELD_UP_S
        judged[rows] = timeline.reach.throughout(askers, nodes, due_s, heard_by_s) & (
            timeline.running_since(nodes, due_s, heard_by_s) < np.inf
        )
        # It may have waited for an earlier question's ask, which its expert records as that one's.
        from_s, to_s = scores.asked.due_s, np.nan_to_num(scores.column("replied_s"))
        judged = self._alone(judged, from_s - _HELD_UP_S * self._may_be_held_up(from_s, to_s), to_s)
        unasked = judged & ~self._node_recorded
        chance = bdtrc(unasked.sum() - 1, judged.sum(), _LOST_ASKS)
        return found(unasked & (chance < _BY_CHANCE), scores.describe)

    def _unexplained_asks(self) -> Finding:
        """Repeats that seem to have started their own ask, under no id or another.

        Their expert may have been asked after they were due, when no other question about the zone
        was open, and no keeper recorded an ask of its own. An ask that was held up looks the same,
        so this is no proof.
        """
        scores = self._scores
        young = (scores.age_s > 0) & (scores.age_s < scores.wait_s)
        unexplained = self._from_afar & young & ~self._node_recorded
        window = scores.asked.due_s - scores.age_s, scores.column("replied_s") - scores.age_s
        zones = self._run.zones(scores.asked.context)
        rows = self._run.read("renewals.csv", {"at_s": float, "zone": int})
        renewals = History(rows["zone"].to_numpy(), rows["at_s"].to_numpy())
        before = renewals.count(zones, window[0] - CLOCK_ERROR_S)
        unexplained &= renewals.count(zones, window[1] + CLOCK_ERROR_S) == before
        return found(self._unprompted(unexplained, window, zones), scores.describe)

    def _unprompted(self, among: Bools, window: tuple[Floats, Floats], zones: Ints) -> Bools:
        """Those whose expert's ask no other question about the zone can have led to.

        One that had ended can only where packets may be held up, and in two ways. Its ask outlived
        it. Or it began a lease, which was renewed while this one waited for a better expert.
        """
        scores, due_s = self._scores, self._scores.asked.due_s
        alone = self._alone(among, *window, zones)
        if alone.any():
            held_up = self._may_be_held_up(due_s, due_s + DEADLINE_S)
            alone[self._after_stragglers(alone, held_up, zones)] = False
            waited = alone & held_up & scores.labelled
            alone &= ~waited
            alone |= self._alone(waited, due_s - LEASE_S, window[1], zones)
        return alone

    def _after_stragglers(self, among: Bools, held_up: Bools, zones: Ints) -> Ints:
        """Those just after a question that reached their expert, but ended without its answer."""
        scores = self._scores
        asked = pl.DataFrame({"zone": zones, "due_s": scores.asked.due_s, "node": scores.node})
        # One that timed out may also have been held up on its way to the keeper.
        waits = 1 + scores.says("reason", "timeout")
        asked = asked.with_row_index("row").with_columns(
            query=scores.replies["id"].hash(),
            until_s=scores.asked.due_s + DEADLINE_S + waits * _HELD_UP_S,
        )
        reached = asked.filter(held_up).join(self.visits, on="query")
        stragglers = reached.filter(pl.col("device") != pl.col("node")).select(
            "zone", node="device", from_s="due_s", to_s="until_s"
        )
        pairs = asked.filter(among).join(stragglers, on=["zone", "node"])
        rows: Ints = pairs.filter(pl.col("due_s").is_between("from_s", "to_s"))["row"].to_numpy()
        return rows

    def _unrecorded(self) -> Finding:
        """Nodes on an answer's path that have no record of it. Then the records are incomplete."""
        return self._finding(self._tally.filter(pl.col("answered") & (pl.col("visits") == 0)))

    def hops(self) -> list[int]:
        """How many queries took none, one, and so on."""
        counts: list[int] = np.bincount(self._hops.filter("replied")["hops"].to_numpy()).tolist()
        return counts

    def _finding(self, faults: pl.DataFrame) -> Finding:
        examples = []
        for query in faults["query"].unique().sort().head(EXAMPLES):
            devices = self.visits.filter(pl.col("query") == query)["device"]
            names = " ".join(self._run.names[device] for device in devices)
            id_ = self._ids.filter(self._ids.hash() == query)[0]
            examples.append(f"query {id_}, recorded by: {names}")
        return Finding(count=len(faults), examples=examples)
