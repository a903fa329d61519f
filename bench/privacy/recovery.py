"""Can one trip be read from two versions of a context, and what does preventing it cost?

    python -m bench.privacy.recovery [--observations CSV] [--world WORLD]

A device publishes some trips, loses its disk, and publishes nearly the same ones. A reader who sees
both answers guesses the trip that differs. It has learned how from 20,000 similar pairs whose trips
it was told. Each rule for publishing is tried, and then judged as in `bench.model.confidence`.
"""

import argparse
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, replace
from datetime import UTC
from math import sqrt
from pathlib import Path
from random import Random
from unittest.mock import patch

import numpy as np
from msgspec import structs
from scipy.spatial import KDTree

from bench.model import confidence
from bench.model.confidence import TODAY, Study
from hivewise.files.observations import read_observations
from hivewise.model import cells, publishing
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.coarse import PER, Coarse
from hivewise.model.context import ANY_HOUR, DAY_PACE, context_of, slot_of
from hivewise.model.observation import Sample
from hivewise.model.posterior import PRIOR_WEIGHT, STEP, Evidence
from hivewise.model.rounding import TIME_GRID, rounded

KNOWN, GUESSED, NEIGHBOURS = 20_000, 4000, 60
CLOSE = 0.02
Trips = list[float]


def fine(evidence: Evidence, grid: float = TIME_GRID) -> Evidence:
    return structs.replace(evidence, mean=round(evidence.mean / grid) * grid)


def noisy(evidence: Evidence) -> Evidence:
    """As wide as the shipped grids. Seeded by the evidence, so that a restart repeats it."""
    if not evidence.count:
        return evidence
    random, trips = Random(evidence.mean), max(evidence.weight, STEP)
    mean = evidence.mean + random.gauss(0, sqrt(evidence.squares / evidence.freedom) / trips)
    squares = evidence.squares * random.lognormvariate(0, 1.3 / (trips - 1))
    return fine(structs.replace(evidence, mean=mean, squares=squares))


@dataclass
class Rule:
    rounding: Callable[[Evidence], Evidence]
    multiple: int = 1

    def used(self, samples: list[Sample]) -> list[Sample]:
        """Each context's earliest trips, up to a multiple."""
        held = defaultdict(list)
        for sample in sorted(samples, key=lambda sample: sample[1]):
            held[sample[0]].append(sample)
        return [s for own in held.values() for s in own[: len(own) - len(own) % self.multiple]]

    def publish(self, contexts: list[Trips]) -> np.ndarray:
        """The log time and log variance of each. All trips are fresh, which suits the reader."""
        samples = [
            (context_of(c, 0), TODAY.toordinal(), s)
            for c, trips in enumerate(contexts)
            for s in trips
        ]
        with patch.object(cells, "rounded", self.rounding):
            said = publishing.Model.from_history(self.used(samples), TODAY).estimates
        answers = [said.get(context_of(c, 0)) for c in range(len(contexts))]
        return np.log([(e.seconds, e.variance) if e else (np.nan, np.nan) for e in answers])

    def judge(self, study: Study) -> dict[str, float]:
        study = replace(study, devices=[self.used(samples) for samples in study.devices])
        with patch.object(cells, "rounded", self.rounding):
            return confidence.judge(study, confidence.offers(study), lambda e: e.confidence)


FINE, SHIPPED = Rule(fine), Rule(rounded)
RULES = {
    "a 1% grid": FINE,
    "multiples of 3, in time order": Rule(fine, STEP),
    "an 8% grid": Rule(lambda e: fine(e, 0.08)),
    "a trip-wide grid for the time alone": Rule(lambda e: structs.replace(e, mean=rounded(e).mean)),
    "trip-wide noise": Rule(noisy),
    "trip-wide grids, shipped": SHIPPED,
    "those and multiples of 3": Rule(rounded, STEP),
}
# What is published after the first `n` trips. The trip to guess is the next one.
CHANGES: dict[str, Callable[[Trips, int], Trips]] = {
    "one more": lambda trips, n: trips[: n + 1],
    "one swapped": lambda trips, n: trips[1 : n + 1],
    "a step of 3": lambda trips, n: trips[: n + STEP],
}


def read(before: np.ndarray, after: np.ndarray, secrets: Trips, n: int) -> float:
    """The share of trips guessed to within `CLOSE`, by where those of similar pairs lay."""
    both = np.isfinite(before + after).all(axis=1)
    before, after, offsets = before[both], after[both], (np.log(secrets) - before[:, 0])[both]
    moved, widened = (after - before).T
    clues = np.c_[n * moved, (PRIOR_WEIGHT + n) * widened / 20, before[:, 1] / 4]
    _, alike = KDTree(clues[GUESSED:]).query(clues[:GUESSED], NEIGHBOURS)
    theirs = offsets[GUESSED:][alike]
    votes = np.exp(-(((theirs[:, :, None] - theirs[:, None, :]) / (2 * CLOSE)) ** 2)).sum(axis=2)
    guesses = theirs[np.arange(GUESSED), votes.argmax(axis=1)]
    # It may always fall back on the time that it was first told.
    return max(float(np.mean(abs(guess - offsets[:GUESSED]) <= CLOSE)) for guess in (guesses, 0))


def report_leaks(study: Study, n: int) -> None:
    random = Random(1)
    roads = [trips for trips in study.held_out.values() if len(trips) >= n + STEP]
    drawn = [random.sample(random.choice(roads), n + STEP) for _ in range(KNOWN + GUESSED)]
    secrets = [trips[n] for trips in drawn]
    print(f"\n### {study.name}: guessed to within {CLOSE:.0%}, after {n} trips\n")
    _row("rule", ["one version alone", *CHANGES])
    pairs = {name: (rule, rule) for name, rule in RULES.items()}
    for name, (first, second) in (pairs | {"a 1% grid, then shipped": (FINE, SHIPPED)}).items():
        before = first.publish([trips[:n] for trips in drawn])
        later = [second.publish([change(t, n) for t in drawn]) for change in CHANGES.values()]
        _row(name, [f"{read(before, after, secrets, n):.0%}" for after in (before, *later)])


def at_any_hour(contexts: list[Trips]) -> np.ndarray:
    """As `Rule.publish`, of roads whose trips are each in another of the day's ordinary hours."""
    roads = CityMap(Segment(n, 0, 1, 0, 0, 1e6, PER / DAY_PACE) for n in range(len(contexts)))
    samples = [
        (context_of(n, slot_of("weekday", 9 + hour, "clear")), TODAY.toordinal(), seconds)
        for n, trips in enumerate(contexts)
        for hour, seconds in enumerate(trips)
    ]
    model = publishing.Model.from_history(samples, TODAY, roads=roads.segments)
    Coarse(model, roads, tells_hours=False)
    answers = (model.estimates[context_of(n, ANY_HOUR)] for n in range(len(contexts)))
    return np.log([(said.seconds, said.variance) for said in answers])


def report_coarse(study: Study) -> None:
    """The reader is told which of three trips at any hour later shares an hour with two more."""
    random, roads = Random(1), [trips for trips in study.held_out.values() if len(trips) >= 6]
    drawn = [random.sample(random.choice(roads), 6) for _ in range(KNOWN + GUESSED)]
    coarse, six = (at_any_hour([trips[:n] for trips in drawn]) for n in (3, 6))
    fine, first, stepped = (
        SHIPPED.publish([trips[part] for trips in drawn])
        for part in (slice(2, 5), slice(3), slice(6))
    )
    print(f"\n### {study.name}: guessed to within {CLOSE:.0%}, with coarse answers\n")
    for name, before, after, place in (
        ("a new trip, from two answers by the hour, as in 0.8.0", first, stepped, 3),
        ("a new trip, from two answers at any hour", coarse, six, 3),
        ("a trip of an hour, from its answer alone, as in 0.8.0", fine, fine, 4),
        ("the same, with the coarse answer before it", fine, coarse, 4),
        ("a trip that is in two answers by the hour, from both, as in 0.8.0", first, stepped, 0),
        ("the trip that is in a coarse and a fine answer, from both", fine, coarse, 2),
        ("a trip of the coarse answer alone, from both", coarse, fine, 0),
    ):
        print(f"{read(before, after, [trips[place] for trips in drawn], STEP):6.1%}  {name}")


def report_costs(study: Study) -> None:
    rows = {name: rule.judge(study) for name, rule in RULES.items()}
    print(f"\n### {study.name}\n")
    _row("rule", list(rows["a 1% grid"]))
    for name, row in rows.items():
        _row(name, [f"{value:.1%}" for value in row.values()])


def _row(name: str, cells: list[str]) -> None:
    print(f"| {name} | {' | '.join(cells)} |", flush=True)
    if name == "rule":
        print("| --- " * (len(cells) + 1) + "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--observations", type=Path)
    parser.add_argument("--world", type=Path, action="append", default=[])
    arguments = parser.parse_args()
    studies = [confidence.generated(0.2, 3)]
    if arguments.observations:
        samples = [o.sample() for o in read_observations(arguments.observations, None, UTC)]
        studies.append(confidence.dealt(samples, 1.0))
    for study in studies:
        report_coarse(study)
        for n in (3, 12):
            report_leaks(study, n)
    worlds = map(confidence.from_world, arguments.world)
    for study in (*studies, confidence.generated(0.2, 50), *worlds):
        report_costs(study)


if __name__ == "__main__":
    main()
