"""Promise 5: answers are near the best when all is stable, and labelled when they are not."""

from math import inf
from typing import Final

import numpy as np

from hivewise.lab.check.findings import Finding, Findings, found, listed
from hivewise.lab.check.lookup import Section, mean, share
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import DEADLINE_S, Run
from hivewise.lab.check.scoring import Scores, near

GRACE_S: Final = 10.0
STABLE_SHARE: Final = 0.9
_OWN_VERDICT_ANSWERS: Final = 100
"""A stable period with fewer answers is judged only together with the others."""


def check(run: Run, offers: Offers, scores: Scores) -> tuple[Findings, Section]:
    missing = _missing_labels(offers, scores, GRACE_S)
    ungraced = _missing_labels(offers, scores, -inf)["count"]
    needless = int((scores.labelled & scores.good).sum())
    stable, poor = _stable_periods(run, scores)
    labels = {
        "degraded": int(scores.labelled.sum()),
        "missing": missing["count"],
        "missing_without_grace": ungraced,
        "missing_without_grace_share": share(ungraced, scores.answered.sum()),
        "needless": needless,
        "needless_share": share(needless, scores.good.sum()),
    }
    return {"missing_label": missing, "poor_stable_period": poor}, {
        "labels": labels,
        "stable": stable,
    }


def _missing_labels(offers: Offers, scores: Scores, grace_s: float) -> Finding:
    rows = np.flatnonzero(scores.answered & ~scores.labelled)
    known = offers.best_heard_of(scores.asked.only(rows), grace_s)

    def describe(place: int) -> str:
        row = int(rows[place])
        got = f"{scores.replies['node'][row]} answered with {scores.confidence[row]}"
        better = f"{offers.names[known.device[place]]} offered {known.confidence[place]}"
        return f"{scores.describe(row)}: {got} while {better}"

    return found(~near(scores.confidence[rows], known.confidence), describe)


def _stable_periods(run: Run, scores: Scores) -> tuple[Section, Finding]:
    due_s = scores.asked.due_s
    period = run.timeline.stable_period(due_s, due_s + DEADLINE_S)
    judged = scores.answered & (period >= 0)
    due_s, period, fine = due_s[judged], period[judged], ~scores.low[judged]
    parts = [period == number for number in np.unique(period)]
    poor = [
        part
        for part in parts
        if part.sum() >= _OWN_VERDICT_ANSWERS and fine[part].mean() < STABLE_SHARE
    ]
    if not poor and len(fine) and fine.mean() < STABLE_SHARE:
        poor = [period >= 0]
    faults = [
        f"{fine[part].mean():.1%} of {part.sum()} answers were near the best"
        f" from {due_s[part][0]:.0f} s to {due_s[part][-1]:.0f} s"
        for part in poor
    ]
    return {"answers": len(fine), "near_best_share": mean(fine)}, listed(faults)
