"""Each question that was asked, beside its first reply and the best that was on offer."""

from math import inf
from typing import Final

import numpy as np
import polars as pl

from hivewise.lab.check.lookup import Bools, take
from hivewise.lab.check.offers import FIGURES, Asked, Offers
from hivewise.lab.check.run import DEADLINE_S, NEWS_S, TICK_S, CheckError, Run
from hivewise.lab.world import Floats, Ints

_REQUIRED: Final = {"question": int, "replied_s": float}
_OPTIONAL: Final = {
    **dict.fromkeys(("id", "outcome", "path", "node", "degraded", "reason", "vouched_by"), str),
    "deposited": str,
    **dict.fromkeys((*FIGURES, "age_ms", "consensus_seconds", "consensus_experts"), float),
    **dict.fromkeys(("consensus_low_s", "consensus_high_s", "count", "variance", "entropy"), float),
    "model_version": int,
}


def near(confidence: Floats, best: Floats) -> Bools:
    """Within 10%. The margin keeps 0.72 near 0.8 whatever the floats make of them."""
    return best <= highest_near(confidence)


def highest_near(confidence: Floats) -> Floats:
    return (confidence + 1e-9) / 0.9


class Scores:
    """Every column has a row for each question asked, in the order in which they fell due."""

    def __init__(self, run: Run, offers: Offers) -> None:
        self._run = run
        questions = run.world.questions
        self.all_replies = run.read("replies.csv", _REQUIRED, _OPTIONAL)
        replied_to = self.all_replies["question"]
        if not replied_to.is_between(0, len(questions) - 1).all():
            raise CheckError(f"{run.folder / 'replies.csv'} names a question that the world lacks")
        counts = np.bincount(replied_to.to_numpy(), minlength=len(questions))
        rows = np.flatnonzero((counts > 0) | _were_asked(run))
        self.question: Ints = rows[np.argsort(questions.at_s[rows], kind="stable")]
        self.reply_count: Ints = counts[self.question]
        self.actual_s = questions.actual_s[self.question]
        contexts = run.contexts(questions.segment, run.world.question_slots())
        everyone = Asked(questions.at_s, questions.device.astype(np.int64), contexts)
        self.asked = everyone.only(self.question)

        first = self.all_replies.sort("replied_s").unique("question", keep="first")
        self.replies = pl.DataFrame({"question": self.question}).join(
            first, on="question", how="left", maintain_order="left"
        )
        self.wait_s: Floats = self.column("replied_s") - self.asked.due_s
        """NaN where there was no reply."""
        self.in_time = self.wait_s <= DEADLINE_S + TICK_S
        self.late = (self.reply_count > 0) & ~self.in_time
        self.answered = self.says("outcome", "answer")
        self.labelled = self.answered & self.says("degraded", "true")
        self.confidence = np.where(self.answered, np.nan_to_num(self.column("confidence")), 0)

        self.best = offers.best(self.asked)
        due_s, askers, _ = self.asked
        asker_runs = run.timeline.running_since(askers, due_s, due_s + DEADLINE_S) < inf
        self.answerable = asker_runs & (self.best.confidence > 0)
        self.node = run.devices(self.replies["node"])
        self.age_s = np.nan_to_num(self.column("age_ms")) / 1000
        self.stale = self.answered & self.says("reason", "stale")
        self.disputed = self.answered & self.says("reason", "disputed")
        self.offered = offers.named_by(self.node, self.asked.context, self.replies)
        """The row of the offers that each answer gives, or -1."""
        self.deposited = self.answered & self.says("deposited", "true")
        ended_s = take(offers.changed_s, self.offered, inf)
        self.superseded = self.deposited & (ended_s < due_s - NEWS_S)
        node_runs = run.timeline.running_since(self.node.clip(min=0), due_s, due_s) < inf
        self.from_stopped = self.answered & (self.node >= 0) & (self.node != askers) & ~node_runs

        old = self.stale | self.superseded
        counted, given = self._counted(offers, old), self.answered & self.in_time
        self.low = self.answered & ~near(counted, self.best.confidence)
        self.near_best = self.answerable & given & ~self.low
        self.good = self.near_best & ~old
        sleeps = any(event.action == "pause" for event in run.timeline.events)
        fleet = offers.best(self.asked, since=run.timeline.in_fleet_since) if sleeps else self.best
        self.fleet_knows = asker_runs & (fleet.confidence > 0)
        self.fleet_good = self.fleet_knows & given & near(counted, fleet.confidence) & ~old

    def _counted(self, offers: Offers, old: Bools) -> Floats:
        """An old answer counts at the lower of its tag and its node's present offer."""
        counted, rows = self.confidence.copy(), np.flatnonzero(old & (self.node >= 0))
        where = self.node[rows], self.asked.context[rows], self.column("replied_s")[rows]
        counted[rows] = np.minimum(counted[rows], offers.present(*where))
        return counted

    def column(self, name: str) -> Floats:
        return self.replies[name].to_numpy()

    def says(self, column: str, word: str) -> Bools:
        return self.replies[column].eq_missing(word).to_numpy()

    def describe(self, row: int) -> str:
        due_s, asker, context = (column[row].item() for column in self.asked)
        return f"question {self.question[row]} from {self._run.describe(asker, context, due_s)}"


def _were_asked(run: Run) -> Bools:
    questions = run.world.questions
    if not run.needs("replies.csv", "replies and their quality"):
        return np.zeros(len(questions), bool)
    asked = questions.at_s + DEADLINE_S <= run.end_s + TICK_S
    due = asked.sum()
    for outage in run.info.outages:
        lost = np.isin(questions.device, run.devices(pl.Series(outage.devices, dtype=pl.String)))
        during = (outage.from_s - DEADLINE_S <= questions.at_s) & (questions.at_s <= outage.to_s)
        asked &= ~(lost & during)
    if unseen := due - asked.sum():
        run.unchecked.append(
            f"missing replies to {unseen:,} questions, and late ones from a frozen machine: their"
            " askers' machines were lost or frozen"
        )
    return asked
