"""Missing labels: unlabelled answers below 0.9 of an offer that somebody should have known of.

An offer counts, at its lowest value since, if its node is running now and, for some unbroken 10 s
that ended in the last 2 minutes, the offer stood and its node was running and reachable from a
*witness*. The witnesses are (a) the node that vouched and each relay, whatever state they were in,
and (b) the asker, while it was running and had asked in the 30 s before. The asker is one under
(a) too, unless the node that vouched received this query or the one whose answer is repeated.

Restarts, wipes and restored files excuse no witness. `small_groups` has the one exception.

By the *full* rule, which binds a router that gives receipts, an offer also counts wherever its node
is if (c) it has had a receipt for 10 s, or (d) the asker was given it in the last 2 minutes and has
not started since. The refusal `unknown` is then an unlabelled answer of confidence 0.
"""

from collections.abc import Callable
from math import inf
from typing import Final, NamedTuple

import numpy as np
import polars as pl

from hivewise.lab.check.lookup import Bools, History, Spans, ranges, take
from hivewise.lab.check.loops import Journeys
from hivewise.lab.check.offers import Best, Offers
from hivewise.lab.check.receipts import Receipts
from hivewise.lab.check.run import DEADLINE_S, Run
from hivewise.lab.check.scoring import Scores, highest_near
from hivewise.lab.check.small_groups import SmallGroups
from hivewise.lab.world import Ints

GRACE_S: Final = 10.0
REMEMBERED_S: Final = 120.0
ACTIVE_S: Final = 30.0
_ROUNDING_S: Final = 1e-9


class _Claims(NamedTuple):
    """Each is an answer, an offer that it falls short of, and a witness who may know of that."""

    answer: Ints
    offer: Ints
    witness: Ints
    as_asker: Bools


class Labels:
    """Only an answer far below some running node's offer is a suspect. Most runs have few."""

    def __init__(
        self, run: Run, offers: Offers, scores: Scores, journeys: Journeys, receipts: Receipts
    ) -> None:
        self._run, self._offers, self._scores, self._receipts = run, offers, scores, receipts
        is_unknown = ~scores.answered & scores.says("reason", "unknown")
        rows = self._judged = np.flatnonzero(scores.answered & ~scores.labelled | is_unknown)
        limits = highest_near(scores.confidence[rows])
        anyone = offers.highest(scores.asked.only(rows), lambda some, _: some >= 0, limits)
        self._suspects = rows[anyone.device >= 0]
        self._witnesses = (
            _Witnesses(run, offers, scores, journeys).of(self._suspects).sort("answer")
        )
        due_s, askers, _ = scores.asked
        theirs = np.isin(askers, scores.asked.asker[self._suspects])
        self._active = Spans.union([(askers[theirs], due_s[theirs], due_s[theirs] + ACTIVE_S)])
        self.small_groups = SmallGroups(run, journeys.links)

    def unlabelled(
        self,
        grace_s: float = GRACE_S,
        idle_askers: bool = False,
        exception: bool = True,
        experts: Bools | None = None,
        full: bool = False,
    ) -> tuple[Bools, Callable[[int], str]]:
        """Which replies lack a label, by all offers or by the `experts`', and words for one."""
        reach = self.small_groups.spans if exception else self._run.timeline.reach.spans
        scores, suspects, names = self._scores, self._suspects, self._run.names
        answer, witness, as_asker = (column.to_numpy() for column in self._witnesses)
        first, end = np.searchsorted(answer, [suspects, suspects + 1])
        knew = np.full(len(suspects), -1)

        def is_known(places: Ints, offered: Ints) -> Bools:
            pairs, rows = ranges(first[places], end[places])
            claims = _Claims(answer[rows], offered[pairs], witness[rows], as_asker[rows])
            upheld = self._upheld(claims, reach, grace_s, idle_askers)
            if experts is not None:
                upheld = upheld[experts[self._offers.device[claims.offer[upheld]]]]
            knew[places[pairs[upheld]]] = claims.witness[upheld]
            return knew[places] >= 0

        limits = highest_near(scores.confidence[suspects])
        better = self._offers.highest(scores.asked.only(suspects), is_known, limits)
        lacks = np.bincount(suspects[better.device >= 0], minlength=len(scores.low)) > 0
        if full or self._receipts.in_use:
            certain = self._anywhere(grace_s, experts)
            lacks[self._judged[certain.device >= 0]] = True
        else:
            lacks &= scores.answered

        def describe(row: int) -> str:
            reply, place = scores.replies.row(row, named=True), np.searchsorted(suspects, row)
            if row in suspects and better.device[place] >= 0:
                offer, why = better, f"within reach of {names[knew[place]]}"
            else:
                offer, why = certain, "with a receipt, or to this asker before"
                place = np.searchsorted(self._judged, row)
            return (
                f"{scores.describe(row)}: {reply['node']} answered with {scores.confidence[row]},"
                f" vouched by {reply['vouched_by']} on the path {reply['path']}, while"
                f" {names[offer.device[place]]} offered {offer.confidence[place]} {why}"
            )

        return lacks, describe

    def _anywhere(self, grace_s: float, experts: Bools | None) -> Best:
        """For each reply that is judged, a far better offer that counts by (c) or (d)."""
        offers, scores, size = self._offers, self._scores, len(self._run.names)
        asked, rows = scores.asked.only(self._judged), np.flatnonzero(scores.offered >= 0)
        replied_s, given_to = scores.column("replied_s")[rows], scores.asked.asker[rows]
        given = History(offers.holding[scores.offered[rows]] * size + given_to, replied_s)
        forgotten_s = np.minimum(
            replied_s + REMEMBERED_S, self._run.timeline.next_start(given_to, replied_s)
        )

        def counts(places: Ints, offered: Ints) -> Bools:
            due_s, askers, _ = asked.only(places)
            last = given.latest(offers.holding[offered] * size + askers, due_s)
            known: Bools = take(forgotten_s, last, -inf) > due_s + DEADLINE_S
            # An answer that was old when it was given says nothing of a higher offer since.
            shown = take(scores.offered[rows], last, -1)
            known &= offers.from_s[offered] <= take(offers.at_s, shown, -inf)
            known |= self._receipts.back(offered, due_s, grace_s)
            known &= offers.revoked_s[offered] > due_s + DEADLINE_S
            return known if experts is None else known & experts[offers.device[offered]]

        limits = highest_near(scores.confidence[self._judged])
        return offers.highest(asked, counts, limits, lambda _, from_s, __: from_s)

    def _upheld(
        self,
        claims: _Claims,
        reach: Callable[[Ints, Ints], Spans],
        grace_s: float,
        idle_askers: bool,
    ) -> Ints:
        """Cuts each claim's past down to when each condition held, and sees what is left."""
        timeline, size = self._run.timeline, len(self._run.names)
        due_s, expert = self._scores.asked.due_s[claims.answer], self._offers.device[claims.offer]
        pairs, pair = np.unique(claims.witness * size + expert, return_inverse=True)
        conditions = [
            (timeline.running, expert, False),
            (reach(*np.divmod(pairs, size)), pair, False),
            (timeline.running, claims.witness, True),
            *([] if idle_askers else [(self._active, claims.witness, True)]),
        ]
        rows, to_s = np.arange(len(due_s)), due_s
        from_s = np.maximum(due_s - REMEMBERED_S - grace_s, self._offers.from_s[claims.offer])
        upheld: list[Ints] = []
        for spans, keys, only_askers in conditions:
            if only_askers:
                bound = claims.as_asker[rows]
                upheld.append(rows[~bound])
                rows, from_s, to_s = rows[bound], from_s[bound], to_s[bound]
            kept, from_s, to_s = spans.within(keys[rows], from_s, to_s)
            long = to_s - from_s >= grace_s - _ROUNDING_S
            rows, from_s, to_s = rows[kept[long]], from_s[long], to_s[long]
        return np.concatenate([*upheld, rows])


class _Witnesses:
    def __init__(self, run: Run, offers: Offers, scores: Scores, journeys: Journeys) -> None:
        self._run, self._offers, self._journeys = run, offers, journeys
        self._replies = scores.replies.with_row_index("answer").select(
            pl.col("answer").cast(pl.Int64),
            *("replied_s", "node", "model_version", "vouched_by", "age_ms", "path"),
            query=pl.col("id").hash(),
            **scores.asked._asdict(),
        )

    def of(self, rows: Ints) -> pl.DataFrame:
        """A row for each answer and witness, and whether that is the asker under (b)."""
        answers = self._replies[rows]
        answers = answers.with_columns(voucher=self._run.devices(answers["vouched_by"]))
        visits = self._journeys.visits.join(answers, on="query")
        received = visits.filter(pl.col("device") == pl.col("voucher"))
        doubted = answers.join(received, on="answer", how="anti")
        unbacked = doubted.join(self._repeats(doubted), on="answer", how="anti")
        kinds = (
            (answers.filter(pl.col("voucher") >= 0), "voucher", False),
            (self._relays(answers, visits), "device", False),
            (unbacked, "asker", False),
            (answers, "asker", True),
        )
        witnesses = (
            frame.select("answer", witness=column, as_asker=as_asker)
            for frame, column, as_asker in kinds
        )
        return pl.concat(witnesses).unique(maintain_order=True)

    def _repeats(self, answers: pl.DataFrame) -> pl.DataFrame:
        """Those that repeat what an earlier query fetched, which their voucher did receive.

        That query's own asker may have given up before the answer came.
        """
        repeats = answers.filter(pl.col("age_ms") > 0)
        earlier = (
            self._replies.join(repeats, on="context", how="semi")
            .join(self._journeys.visits, on="query")
            .group_by("context", "node", "model_version", voucher="device")
            .agg(first_s=pl.col("due_s").min())
        )
        same = repeats.join(earlier, on=["context", "voucher", "node", "model_version"])
        unanswered = repeats.join(earlier.filter(pl.col("node").is_null()), ["context", "voucher"])
        in_time = pl.col("first_s") <= pl.col("replied_s")
        return pl.concat(frame.filter(in_time).select("answer") for frame in (same, unanswered))

    def _relays(self, answers: pl.DataFrame, visits: pl.DataFrame) -> pl.DataFrame:
        """Whoever received the query is taken to have relayed it, unless asked as an expert.

        The files do not say which. A device with an offer for the context was asked for that,
        unless it comes before the voucher on the path, or is a hub that has a successor there and
        did not give the answer.
        """
        steps = answers.select(
            *("answer", "asker", "context", "voucher", "node", "due_s", "replied_s"),
            name=pl.col("path").str.split(" "),
            steps_left=pl.int_ranges(pl.col("path").str.count_matches(" ").cast(int), -1, -1),
        ).explode("name", "steps_left")
        steps = steps.with_columns(device=self._run.devices(steps["name"]))
        left = pl.col("steps_left")
        at_voucher = left.filter(pl.col("device") == pl.col("voucher")).max().over("answer")
        when = (column.to_numpy() for column in steps.select("device", "due_s", "replied_s"))
        is_hub = pl.Series(self._journeys.links.hubs.meets(*when))
        between = (left > 0) & is_hub & pl.col("name").ne_missing(pl.col("node"))
        steps = steps.with_columns(passed_on=(left > at_voucher) | between)
        columns = "answer", "asker", "context", "device"
        received = pl.concat(
            [steps.select(*columns, "passed_on"), visits.select(*columns, passed_on=False)]
        ).filter(pl.col("device") >= 0, pl.col("device") != pl.col("asker"))
        devices, contexts = received["device"].to_numpy(), received["context"].to_numpy()
        is_expert = pl.Series(self._offers.ever_offered(devices, contexts))
        return received.filter(pl.col("passed_on").fill_null(False) | ~is_expert)
