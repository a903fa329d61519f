"""How hard the experts were to find, how soon new ones were, and what finding them was worth."""

from typing import Final

import numpy as np
from scipy.optimize import isotonic_regression

from hivewise.lab.check.labels import GRACE_S
from hivewise.lab.check.lookup import Bools, History, Section, mean, percentile, share
from hivewise.lab.check.offers import Asked, Offers
from hivewise.lab.check.run import DEADLINE_S, TICK_S, Run
from hivewise.lab.check.scoring import Scores, near
from hivewise.lab.world import Floats, Ints
from hivewise.model.context import SLOTS

_SAMPLE: Final = 20_000
"""Questions for which every knowing device is looked at."""


def _sample(rows: Bools) -> Ints:
    chosen = np.flatnonzero(rows)
    return chosen[:: len(chosen) // _SAMPLE + 1]


def _errors(seconds: Floats, actual_s: Floats) -> Floats:
    return np.abs(seconds / actual_s - 1)


def _mean_for_each(questions: Ints, values: Floats | Bools) -> Floats:
    sizes = np.bincount(questions)
    return np.bincount(questions, values)[sizes > 0] / sizes[sizes > 0]


def _judged(scores: Scores) -> Bools:
    return scores.answered & (scores.actual_s > 0) & (scores.column("seconds") > 0)


def errors(scores: Scores) -> Floats:
    """Of the answers, relative to `actual_s`."""
    judged = _judged(scores)
    return _errors(scores.column("seconds")[judged], scores.actual_s[judged])


def accuracy(run: Run, offers: Offers, scores: Scores) -> Section:
    """The last two figures are for the same questions."""
    judged = _judged(scores)
    seconds, low_s, high_s = (scores.column(name) for name in ("seconds", "low_s", "high_s"))
    covered = (low_s <= scores.actual_s) & (scores.actual_s <= high_s)
    rows = _sample(judged)
    questions, offered = offers.standing(scores.asked.only(rows))
    others = _errors(offers.figures["seconds"][offered], scores.actual_s[rows][questions])
    if np.isnan(others).any():
        run.unchecked.append("error of a random knowing device: no seconds in offers.csv")
        questions, others = questions[:0], others[:0]
    rows = rows[np.unique(questions)]
    return {
        "median_error": percentile(errors(scores), 50),
        "coverage_80": mean(covered[judged]),
        **_consensus(scores, judged),
        "sample_routed_error": mean(_errors(seconds[rows], scores.actual_s[rows])),
        "sample_random_device_error": mean(_mean_for_each(questions, others)),
    }


def _consensus(scores: Scores, judged: Bools) -> Section:
    """Both errors are for the answers with a second opinion."""
    pooled = judged & (scores.column("consensus_experts") > 1)
    pooled &= scores.column("consensus_seconds") > 0
    actual_s = scores.actual_s[pooled]
    return {
        "pooled_share": share(pooled.sum(), judged.sum()),
        "pooled_error": mean(_errors(scores.column("consensus_seconds")[pooled], actual_s)),
        "pooled_single_error": mean(_errors(scores.column("seconds")[pooled], actual_s)),
    }


def hardness(run: Run, offers: Offers, scores: Scores) -> Section:
    """The good share of some short cuts, if each always reached the device that it chose."""
    rows = _sample(scores.answerable)
    asked, best = scores.asked.only(rows), scores.best.confidence[rows]
    questions, offered = offers.standing(asked)
    good = near(offers.confidence[offered], best[questions])
    good_devices = np.bincount(questions, good, minlength=len(rows))
    return {
        "best_is_phone": mean(~run.is_fog[scores.best.device[scores.answerable]]),
        "one_good_device": mean(good_devices == 1),
        "ask_best_fog": mean(near(offers.best(asked, run.is_fog).confidence, best)),
        "ask_any_knowing_segment": mean(good_devices / _knowing_segment(run, offers, asked)),
        "ask_any_knowing_context": mean(_mean_for_each(questions, good)),
    }


def _knowing_segment(run: Run, offers: Offers, asked: Asked) -> Ints:
    """How many devices had offered anything about each question's segment."""
    by_time = np.argsort(offers.at_s, kind="stable")
    segments = offers.context[by_time] // SLOTS
    _, first = np.unique(segments * len(run.names) + offers.device[by_time], return_index=True)
    knowers = History(segments[first], offers.at_s[by_time][first])
    return knowers.count(asked.context // SLOTS, asked.due_s).clip(min=1)


def discovery(offers: Offers, scores: Scores) -> Section:
    """How soon an expert is found that has just left all others more than 10% behind.

    Most contexts are asked too seldom to time one by one. But each question shows whether news of
    a known age had arrived, and a rising curve fitted to them all is the delay's distribution.
    """
    age_s = scores.asked.due_s - scores.best.since_s
    telling = scores.answered | scores.says("reason", "unknown")
    rows = np.flatnonzero(scores.answerable & telling & (age_s < GRACE_S))
    just_before_s = scores.best.since_s[rows] - TICK_S - DEADLINE_S
    before = offers.best(scores.asked.only(rows)._replace(due_s=just_before_s))
    rows = rows[~near(before.confidence, scores.best.confidence[rows])]
    rows = rows[np.argsort(age_s[rows], kind="stable")]
    arrived = (scores.answered & ~scores.low)[rows]
    curve = isotonic_regression(arrived.astype(float)).x

    def reached(level: float) -> float | None:
        return percentile(age_s[rows][curve >= level][:1], 0)

    return {
        "questions": len(rows),
        "found_share": mean(arrived),
        "p50_s": reached(0.5),
        "p99_s": reached(0.99),
    }
