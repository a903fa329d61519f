"""Do confidence and the 80% interval mean what they say, for the answers that routing picks?

    python -m bench.model.confidence [--seed N] [--observations CSV] [--world WORLD] [--options]

Every device builds the shipped model from its own trips, and the most confident one answers.
`--observations` is a file of real trips, which are dealt unevenly among devices with the last week
held out. `--options` also tries other scores, and the model with one part taken out.
"""

import argparse
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from datetime import UTC, timedelta
from math import log
from pathlib import Path
from random import Random
from statistics import fmean, median
from unittest.mock import patch

from bench.model.studies import TODAY as TODAY
from bench.model.studies import (
    Study,
    dealt,
    from_world,
    generated,
    motorways,
    offers,
    scenario,
    signals,
)
from hivewise.files.observations import read_observations
from hivewise.model import confidence, posterior, publishing, rounding
from hivewise.model.context import Context
from hivewise.model.estimate import Estimate
from hivewise.model.publishing import Model

FULL_BAND = 200
"""Contexts. With fewer, chance alone moves a band's share by over 0.07."""

SCORES: dict[str, Callable[[Estimate], float]] = {
    "a random device that knows": lambda e: Random(hash(e)).random(),
    "count alone": lambda e: e.count + Random(hash(e)).random() / 100,
    "variance alone": lambda e: 1 / e.variance,
}

ABLATIONS: dict[str, list[tuple[object, str, object]]] = {
    "a lasting error of 0.03 on every road": [
        (confidence, "BIAS", 0.03),
        (confidence, "BIAS_SHARE", 0.0),
    ],
    "the mean, not the median": [(posterior.Evidence, "median", property(lambda e: e.mean))],
    "trips of one day independent": [(posterior, "SAME_DAY", 0.0)],
    "one kind of road": [(confidence, "_KINDS", {1: 1.0})],
    "one prior for all devices": [
        (publishing, "prior_of", lambda _: (posterior.USUAL_SPREAD**2,) * 4)
    ],
    "no prior, as on a first day": [(publishing, "prior_of", lambda _: confidence.NO_PRIOR)],
    "exact counts": [(rounding, "COUNTS", range(3, 1000))],
}


def judge(
    study: Study, known: dict[Context, list[Estimate]], score: Callable[[Estimate], float]
) -> dict[str, float]:
    """By context, but for the one figure that says otherwise."""
    rows, bands = [], defaultdict(list)
    for context in known.keys() & study.truth.keys():
        best = max(known[context], key=score)
        off = log(best.seconds / study.truth[context])
        covered = fmean(best.low_s <= trip <= best.high_s for trip in study.held_out[context])
        rows.append((abs(off), off, covered, study.asked[context] if study.asked else 1))
        bands[int(10 * best.confidence)].append(
            best.confidence - (abs(off) <= confidence.TOLERANCE)
        )
    errors, offs, covered, asked = zip(*rows, strict=True)
    gaps = [fmean(band) for band in bands.values() if len(band) >= FULL_BAND] or [0.0]
    return {
        "error": fmean(errors),
        "bias": fmean(offs),
        "80% interval covers": fmean(covered),
        "the same, by question": fmean(covered, asked),
        "claim less result, lowest band": min(gaps),
        "highest": max(gaps),
    }


@contextmanager
def ablated(changes: list[tuple[object, str, object]]) -> Iterator[None]:
    with ExitStack() as stack:
        for cache in (confidence._figures, confidence._spread):
            cache.cache_clear()
            stack.callback(cache.cache_clear)
        for change in changes:
            stack.enter_context(patch.object(*change))
        yield


def rows_of(study: Study, options: bool) -> Iterator[tuple[str, dict[str, float]]]:
    known = offers(study)
    yield study.name, judge(study, known, lambda e: e.confidence)
    if options:
        for name, score in SCORES.items():
            yield f"... routed by {name}", judge(study, known, score)
        for name, changes in ABLATIONS.items():
            with ablated(changes):
                yield f"... with {name}", judge(study, offers(study), lambda e: e.confidence)


def trips_to_notice(factor: float, spread: float, random: Random) -> int:
    """Daily trips after a road changes by `factor`, until the answer is nearer the new time."""
    day = TODAY.toordinal()
    before = [(0, day - ago, random.lognormvariate(0, spread)) for ago in range(120)]
    model = Model.from_history(before, TODAY)
    for trips in range(1, 100):
        model.apply(model.review(TODAY + timedelta(trips), 1))
        model.apply(model.learn([(0, day + trips, factor * random.lognormvariate(0, spread))], 1))
        if log(model.estimates[0].seconds) / log(factor) > 0.5:
            break
    return trips


def studies(arguments: argparse.Namespace) -> Iterator[Study]:
    seed = arguments.seed
    yield from (scenario("rush-hour", 1000, seed), scenario("dense", 1000, seed))
    yield scenario("dense", 4000, seed)
    yield scenario("storm-after-calm", 22_040, seed, segments=2000)
    for spread, knowers in [(0.2, 50), (0.2, 3), (0.06, 50), (0.06, 3), (0.45, 10)]:
        yield generated(spread, knowers, seed)
    yield from (generated(0.2, 50, seed, bias=0.03), signals(10, seed), motorways(10, seed))
    if arguments.observations:
        samples = [o.sample() for o in read_observations(arguments.observations, None, UTC)]
        for study in (dealt(samples, 1.0, seed), dealt(samples, 1.0, seed, drivers=1)):
            yield study
            yield replace(study, name=f"{study.name}, 13 or more held out", least=13)
    yield from map(from_world, arguments.world)


def parser_of(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description.splitlines()[0])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--observations", type=Path)
    parser.add_argument("--world", type=Path, action="append", default=[])
    parser.add_argument("--options", action="store_true")
    return parser


def print_table(rows: Iterator[tuple[str, dict[str, float]]], digits: int = 1) -> None:
    for number, (name, row) in enumerate(rows):
        if not number:
            print(f"| Data | {' | '.join(row)} |\n{'| --- ' * (len(row) + 1)}|")
        print(f"| {name} | {' | '.join(f'{v:.{digits}%}' for v in row.values())} |", flush=True)


def main() -> None:
    arguments = parser_of(__doc__).parse_args()
    print_table(row for study in studies(arguments) for row in rows_of(study, arguments.options))
    random = Random(arguments.seed)
    for factor, spread in [(1.67, 0.15), (0.6, 0.15), (1.4, 0.2), (1.25, 0.2), (1.15, 0.05)]:
        trips = sorted(trips_to_notice(factor, spread, random) for _ in range(200))
        print(f"x{factor} at spread {spread}: {median(trips):.0f} trips, 9 in 10 by {trips[180]}")


if __name__ == "__main__":
    main()
