"""Promise 5: answers are near the best when all is stable, and labelled when they are not."""

from collections.abc import Iterable
from typing import Final

import numpy as np

from hivewise.lab.check.findings import Findings, found, listed
from hivewise.lab.check.labels import Labels
from hivewise.lab.check.lookup import Bools
from hivewise.lab.check.loops import Journeys
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.receipts import Receipts
from hivewise.lab.check.run import DEADLINE_S, Run
from hivewise.lab.check.scoring import Scores

STABLE_SHARE: Final = 0.9
_OWN_VERDICT_ANSWERS: Final = 100
"""A stable period with fewer answers is judged only together with the others."""


def check(
    run: Run, offers: Offers, scores: Scores, journeys: Journeys, receipts: Receipts
) -> tuple[Findings, dict[str, int]]:
    """Also counts the missing labels by stricter rules than the promise's."""
    judge = Labels(run, offers, scores, journeys, receipts)
    missing = found(*judge.unlabelled())
    stricter = {
        "missing_without_grace": judge.unlabelled(grace_s=0),
        "missing_with_idle_askers": judge.unlabelled(idle_askers=True),
        "missing_by_full_rule": judge.unlabelled(full=True),
    }
    if judge.small_groups.matter:
        stricter["missing_without_exception"] = judge.unlabelled(exception=False)
    counts = dict.fromkeys(("missing", "missing_without_exception"), missing["count"])
    counts |= {rule: int(lacks.sum()) for rule, (lacks, _) in stricter.items()}
    poor = listed([*poor_periods(run, scores, scores.low).values()])
    return {"missing_label": missing, "poor_stable_period": poor}, counts


def poor_periods(run: Run, scores: Scores, low: Bools) -> dict[int, str]:
    """By their numbers, or -1 for all together. Poor answers that are not `low` are left out."""
    due_s = scores.asked.due_s
    period = run.timeline.stable_period(due_s, due_s + DEADLINE_S)
    period[~scores.answered] = -1
    numbers, sizes = np.unique(period[period >= 0], return_counts=True)
    period[scores.low & ~low] = -1

    def judged(parts: Iterable[tuple[int, Bools]]) -> dict[int, str]:
        return {
            number: f"{share:.1%} of {part.sum()} answers were near the best"
            f" from {due_s[part][0]:.0f} s to {due_s[part][-1]:.0f} s"
            for number, part in parts
            if part.any() and (share := (~low[part]).mean()) < STABLE_SHARE
        }

    long = numbers[sizes >= _OWN_VERDICT_ANSWERS].tolist()
    return judged((number, period == number) for number in long) or judged([(-1, period >= 0)])
