"""Promise 5: answers are near the best when all is stable, and labelled when they are not."""

from typing import Final

import numpy as np

from hivewise.lab.check.findings import Finding, Findings, listed
from hivewise.lab.check.labels import Labels
from hivewise.lab.check.loops import Journeys
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import DEADLINE_S, Run
from hivewise.lab.check.scoring import Scores

STABLE_SHARE: Final = 0.9
_OWN_VERDICT_ANSWERS: Final = 100
"""A stable period with fewer answers is judged only together with the others."""


def check(
    run: Run, offers: Offers, scores: Scores, journeys: Journeys
) -> tuple[Findings, dict[str, int]]:
    """Also counts the missing labels by stricter rules than the promise's."""
    judge = Labels(run, offers, scores, journeys)
    missing = judge.missing()
    unexcepted = judge.missing(exception=False) if judge.small_groups.matter else missing
    counts = {
        "missing": missing["count"],
        "missing_without_grace": judge.missing(grace_s=0)["count"],
        "missing_with_idle_askers": judge.missing(idle_askers=True)["count"],
        "missing_without_exception": unexcepted["count"],
    }
    return {"missing_label": missing, "poor_stable_period": _poor_periods(run, scores)}, counts


def _poor_periods(run: Run, scores: Scores) -> Finding:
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
    return listed(faults)
