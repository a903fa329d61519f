"""How old an answer may be: a second if repeated, 3 minutes if `stale`, a lease if deposited."""

from typing import Final

import numpy as np

from hivewise.lab.check.lookup import Bools
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.reach import Reach
from hivewise.lab.check.receipts import Receipts
from hivewise.lab.check.run import DEADLINE_S, TICK_S, Run
from hivewise.lab.check.scoring import Scores, near

LEASE_S: Final = 1.0
STALE_S: Final = 180.0
LAST_QUARTER_S: Final = 0.75 * DEADLINE_S


def faults(run: Run, offers: Offers, scores: Scores, receipts: Receipts) -> dict[str, Bools]:
    limit_s = np.where(scores.stale & scores.labelled, STALE_S, LEASE_S)
    too_old = scores.answered & ~scores.deposited & (scores.age_s > limit_s)
    false_age = scores.answered & (scores.age_s < 0) | _could_not_be_asked(run, scores)
    rows = np.flatnonzero(scores.deposited & (scores.offered >= 0))
    lease_s = run.deposit_s[scores.node[rows]]
    sent_s = receipts.last_sent_s(scores.offered[rows], scores.column("replied_s")[rows])
    if len(rows) and run.needs("receipts.csv", "whether deposits outlasted their leases"):
        too_old[rows] = scores.asked.due_s[rows] > sent_s + lease_s
    false_age[rows] = np.abs(scores.age_s[rows] - lease_s) > 0.001
    return {
        "too_old": too_old,
        "false_age": false_age,
        "early_stale": scores.stale & (scores.wait_s < LAST_QUARTER_S - TICK_S),
        "needless_stale": _asker_knew(offers, scores),
    }


def _could_not_be_asked(run: Run, scores: Scores) -> Bools:
    """Answers whose expert was down or cut off from when they say that it was asked.

    A query that is merged with an earlier one may get what was fetched up to a deadline before.
    """
    rows = np.flatnonzero(scores.answered & ~scores.deposited & (scores.node >= 0))
    asked_s = scores.asked.due_s - scores.age_s - DEADLINE_S
    window = asked_s[rows], scores.column("replied_s")[rows]
    false = np.zeros(len(asked_s), bool)
    false[rows] = ~run.timeline.could_answer(scores.node[rows], *window)
    # Only the world's own partitions are sure to be tight: one reported from outside may leak.
    planned = Reach(run.world.events, run.world.index_of, run.is_fog, lambda boxes, _: boxes >= 0)
    ends = scores.asked.asker[rows], scores.node[rows], *window
    false[rows] |= run.timeline.reach.cut_throughout(*ends) & planned.cut_throughout(*ends)
    return false


def _asker_knew(offers: Offers, scores: Scores) -> Bools:
    """Stale answers for an asker whose own fresh one was within 10% of them."""
    rows = np.flatnonzero(scores.stale)
    due_s, askers, contexts = scores.asked.only(rows)
    own = [offers.present(askers, contexts, at_s) for at_s in (due_s, due_s + DEADLINE_S)]
    needless = np.zeros(len(scores.stale), bool)
    needless[rows] = near(np.minimum(*own), scores.confidence[rows])
    return needless
