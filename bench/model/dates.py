"""What lulls and days of the week gain and cost, with the model alone.

    python -m bench.model.dates [--seed N] [--aarhus FOLDER]

A *wrong* answer has no label, is over 20% from the truth, and has that outside its interval.
"""

import argparse
import datetime as dt
from collections import defaultdict
from collections.abc import Callable, Iterator
from math import log
from pathlib import Path
from random import Random
from statistics import fmean, median

from msgspec import msgpack

from bench.model import studies
from hivewise.files.maps import read_map
from hivewise.files.observations import read_observations
from hivewise.model.dates import judge_on
from hivewise.model.news import Verdict
from hivewise.model.publishing import Model
from hivewise.model.weekdays import bit_of

MONDAY = dt.date(2027, 1, 4).toordinal()
WORKING_DAYS = [day for day in range(MONDAY, MONDAY + 400) if bit_of(day) < 1 << 5]
Case = tuple[Verdict, float]
"""With the true time."""


def asked(models: list[Model], context: int, day: int) -> Verdict | None:
    known = [model for model in models if context in model.estimates]
    known.sort(key=lambda model: -model.estimates[context].confidence)
    said, days = [m.estimates[context] for m in known], [m.day_of(context) for m in known]
    return judge_on(bit_of(day), said, days, None, None, day) if known else None


def lived(
    truth_s: Callable[[int], float], days: range, riders: int, spread: float, seed: int,
    roads: int = 30,
) -> Iterator[list[Case]]:  # fmt: skip
    """Commuters drive on every working day. Yields the roads' verdicts on each of those `days`."""
    random = Random(seed)
    models = [Model(dt.date.fromordinal(MONDAY)) for _ in range(riders)]
    for n, day in enumerate(WORKING_DAYS[: days.stop]):
        if n in days:
            yield [(one, truth_s(n)) for road in range(roads) if (one := asked(models, road, day))]
        for model in models:
            model.today = dt.date.fromordinal(day)
            driven = [road for road in range(roads) if n >= road % 3]  # so that their steps differ
            trips = [(road, day, truth_s(n) * random.lognormvariate(0, spread)) for road in driven]
            model.apply(model.learn(trips, n + 1))


def is_wrong(verdict: Verdict, truth_s: float) -> bool:
    said = verdict.consensus
    is_off = abs(log(said.seconds / truth_s)) > log(1.2)
    return is_off and not verdict.disputed and not said.low_s <= truth_s <= said.high_s


def show(name: str, cases: list[Case]) -> None:
    error = fmean(abs(log(one.consensus.seconds / truth_s)) for one, truth_s in cases)
    wrong, labelled = fmean(is_wrong(*one) for one in cases), fmean(v.disputed for v, _ in cases)
    print(f"{name:62}{error:7.2%}{wrong:8.2%}{labelled:9.2%}", flush=True)


def commuted(seed: int) -> None:
    def quiet(days: int) -> Callable[[int], float]:
        return lambda n: 70 if 60 <= n < 60 + days else 120

    cases = [
        (f"8 days after {n} quiet ones", quiet(n), range(60 + n, 68 + n)) for n in (3, 5, 10, 40)
    ]
    cases += [
        ("the first 8 quiet days", quiet(999), range(60, 68)),
        ("a lasting drop, weeks 3 and 4", quiet(999), range(70, 80)),
        ("a lasting drop, weeks 5 to 13", quiet(999), range(80, 125)),
        ("no change", quiet(0), range(10, 100)),
        (
            "a market on Wednesdays, weeks 3 to 5",
            lambda n: 150 if n % 5 == 2 else 60,
            range(10, 25),
        ),
        (
            "a market on Wednesdays, weeks 6 to 12",
            lambda n: 150 if n % 5 == 2 else 60,
            range(25, 60),
        ),
    ]
    for name, truth_s, days in cases:
        for riders, spread in (1, 0.08), (3, 0.08), (3, 0.2):
            every = [one for day in lived(truth_s, days, riders, spread, seed) for one in day]
            show(f"{name}; {riders} riders, spread {spread}", every)


def of_study(study: studies.Study, truths: dict[tuple[int, int], list[float]]) -> None:
    by_context, said = defaultdict(list), []
    for samples in study.devices:
        model = Model.from_history(samples, study.today)
        said += model.estimates.values()
        for context in model.estimates:
            by_context[context].append(model)
    cases = [
        (verdict, median(seconds))
        for (context, day), seconds in truths.items()
        if (verdict := asked(by_context[context], context, day))
    ]
    size = fmean(len(msgpack.encode(one)) for one in said)
    show(f"{study.name}; {len(said):,} answers of {size:.1f} bytes", cases)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--aarhus", type=Path)
    args = parser.parse_args()
    print(f"{'':62}  error   wrong labelled")
    commuted(args.seed)
    city = studies.scenario("rush-hour", seed=args.seed)
    of_study(city, {(c, city.today.toordinal()): trips for c, trips in city.held_out.items()})
    if args.aarhus:
        roads = read_map(args.aarhus / "segments.csv")
        rows = read_observations(args.aarhus / "observations.csv.gz", roads, dt.UTC)
        samples = [o.sample() for o in rows if o.time.day <= 28]
        for drivers in 8, 1:
            study, truths = studies.dealt(samples, 1.0, args.seed, drivers), defaultdict(list)
            for context, day, seconds in samples:
                if day > study.today.toordinal():
                    truths[context, int(day)].append(seconds)
            of_study(study, truths)


if __name__ == "__main__":
    main()
