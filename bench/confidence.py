"""Which confidence score routes to the best answer, and are its intervals honest?

    python -m bench.confidence [--observations CSV] [--world WORLD]

Every device builds the shipped model from its own trips. For each held-out trip, each score picks
its most confident device, whose estimate is then judged. `--observations` is a file of real trips,
which are dealt unevenly among devices with the last week held out.
"""

import argparse
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from datetime import UTC, date
from math import erf, log, sqrt
from pathlib import Path
from random import Random
from statistics import fmean, median
from unittest.mock import patch

from hivewise.files.observations import read_observations
from hivewise.lab.world import read_world
from hivewise.model import confidence, posterior
from hivewise.model.context import Context, context_of
from hivewise.model.estimate import Estimate
from hivewise.model.observation import Sample
from hivewise.model.publishing import Model, Pool

TODAY = date(2027, 1, 4)


@dataclass
class Study:
    name: str
    today: date
    devices: list[list[Sample]]
    held_out: dict[Context, list[float]]


def _next_trip(e: Estimate) -> float:
    return sqrt(e.variance * (1 + 1 / e.count))


SCORES: dict[str, Callable[[Estimate], float]] = {
    "a random device that knows": lambda e: Random(hash(e)).random(),
    "count alone": lambda e: e.count,
    "predictive entropy": lambda e: 1 / _next_trip(e),
    "P(next trip within 15%)": lambda e: erf(log(1.15) / _next_trip(e) / sqrt(2)),
    "n/(n+10) x entropy term": lambda e: e.count / (e.count + 10) / (1 + 4.13 * _next_trip(e)),
    "P(typical time within 5%), shipped": lambda e: e.confidence,
}

ABLATIONS: dict[str, list[tuple[object, str, object]]] = {
    "variance prior worth 2": [(posterior, "PRIOR_WEIGHT", 2), (confidence, "PRIOR_WEIGHT", 2)],
    "one fixed prior for all devices": [(Pool, "plus", lambda pool, *_: pool)],
    "incidents at full weight": [(posterior, "_SLOPE", 1.0)],
    "no allowance for bias": [(confidence, "BIAS", 0.0)],
}


def generated(spread: float, knowers: int, *, incidents: float = 0.04, seed: int = 1) -> Study:
    """Skewed trips (a floor plus a gamma delay) with incidents, on biased and noisy devices."""
    random = Random(seed)
    devices: list[list[Sample]] = [[] for _ in range(300)]
    quirks = [(random.gauss(0, 0.03), spread / 4 * random.lognormvariate(0, 0.6)) for _ in devices]
    held_out = {}

    def trip(usual_s: float, width: float) -> float:
        delay = random.gammavariate(3, 1 / 3)
        incident = 1 + random.expovariate(1.0) if random.random() < incidents else 1
        return usual_s * (0.3 + 0.7 * delay) ** (width / 0.38) * incident

    for context in range(min(6000, 60_000 // knowers)):
        usual_s, width = random.uniform(20, 200), spread * random.lognormvariate(0, 0.35)
        held_out[context] = [trip(usual_s, width) for _ in range(200)]
        for device in random.sample(range(len(devices)), knowers):
            for _ in range(min(int(2 * random.paretovariate(1.3)), 80)):
                seconds = trip(usual_s, width) * random.lognormvariate(*quirks[device])
                seconds *= 100 if random.random() < 0.002 else 1  # a timer left running
                devices[device].append((context, TODAY.toordinal() - random.randrange(28), seconds))
    return Study(
        f"generated, spread {spread}, {knowers} devices a context", TODAY, devices, held_out
    )


def dealt(samples: list[Sample], share: float, seed: int = 1) -> Study:
    """Each segment's trips go to 8 of 200 devices, the first taking far more than the last."""
    random = Random(seed)
    last = max(day for _, day, _ in samples) - 7
    devices: list[list[Sample]] = [[] for _ in range(200)]
    drivers: defaultdict[int, list[int]] = defaultdict(lambda: random.sample(range(200), 8))
    weights = [rank**-1.5 for rank in range(1, 9)]
    held_out = defaultdict(list)
    for sample in samples:
        context, day, seconds = sample
        if day > last:
            held_out[context].append(seconds)
        elif random.random() < share:
            devices[random.choices(drivers[context >> 8], weights)[0]].append(sample)
    return Study(
        f"real trips, {share:.0%} of them dealt", date.fromordinal(last), devices, held_out
    )


def from_world(path: Path) -> Study:
    world = read_world(path)
    history = world.observations[world.observations.is_history]
    devices = [history[rows].samples() for rows in history.by_device(len(world.devices))]
    held_out = defaultdict(list)
    columns = world.questions.segment, world.question_slots(), world.questions.actual_s
    for segment, slot, actual_s in zip(*(column.tolist() for column in columns), strict=True):
        held_out[context_of(segment, slot)].append(actual_s)
    return Study(f"world {path.name}", world.today, devices, held_out)


def offers(study: Study) -> dict[Context, list[Estimate]]:
    known = defaultdict(list)
    for samples in study.devices:
        for context, estimate in Model.from_history(samples, study.today).estimates.items():
            if context in study.held_out:
                known[context].append(estimate)
    return known


def judge(
    study: Study, known: dict[Context, list[Estimate]], score: Callable[[Estimate], float]
) -> dict[str, float]:
    """Error and coverage are by trip. The rest are by context, where 5 trips give it a median."""
    errors, covered, off, claimed, near = [], [], [], [], []
    for context, estimates in known.items():
        best, trips = max(estimates, key=score), study.held_out[context]
        errors += [abs(log(best.seconds / trip)) for trip in trips]
        covered += [best.low_s <= trip <= best.high_s for trip in trips]
        near.append(fmean(score(e) >= 0.9 * score(best) for e in estimates))
        if len(trips) >= 5:
            off.append(abs(log(best.seconds / median(trips))))
            claimed.append(best.confidence)
    return {
        "error, one trip": fmean(errors),
        "error, median trip": fmean(off),
        "80% interval covers": fmean(covered),
        "confidence": fmean(claimed),
        "within 5%": fmean(error <= confidence.TOLERANCE for error in off),
        "devices near the best": fmean(near),
    }


@contextmanager
def ablated(changes: list[tuple[object, str, object]]) -> Iterator[None]:
    with ExitStack() as stack:
        for cache in (confidence._certainty, confidence._interval):
            cache.cache_clear()
            stack.callback(cache.cache_clear)
        for change in changes:
            stack.enter_context(patch.object(*change))
        yield


def report(study: Study) -> None:
    known = offers(study)
    rows = {name: judge(study, known, score) for name, score in SCORES.items()}
    for name, changes in ABLATIONS.items():
        with ablated(changes):
            rows[f"shipped, but {name}"] = judge(study, offers(study), lambda e: e.confidence)
    columns = list(rows["count alone"])
    print(f"\n### {study.name} ({len(known):,} contexts)\n\n| score | {' | '.join(columns)} |")
    print("| --- " * (len(columns) + 1) + "|")
    for name, row in rows.items():
        print(f"| {name} | {' | '.join(f'{value:.1%}' for value in row.values())} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--observations", type=Path)
    parser.add_argument("--world", type=Path, action="append", default=[])
    arguments = parser.parse_args()
    for spread, knowers in [(0.2, 50), (0.2, 3), (0.08, 3), (0.08, 50), (0.45, 3), (0.45, 50)]:
        report(generated(spread, knowers))
    if arguments.observations:
        samples = [o.sample() for o in read_observations(arguments.observations, None, UTC)]
        report(dealt(samples, 1.0))
        report(dealt(samples, 0.25))
    for path in arguments.world:
        report(from_world(path))


if __name__ == "__main__":
    main()
