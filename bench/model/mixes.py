"""Made-up roads that mix market days, turns' queues and past works, with the model alone.

    python -m bench.model.mixes [--roads 3000] [--first 0]

Each is asked about on every working day, by each exit that is driven on that day. An answer is
*wrong* if it has no label and is over half from the truth.
"""

import argparse
import datetime as dt
from collections import defaultdict
from collections.abc import Iterator
from math import log
from random import Random
from statistics import fmean
from typing import NamedTuple

from bench.model.dates import MONDAY
from hivewise.model.dates import judge_on
from hivewise.model.publishing import Model
from hivewise.model.weekdays import bit_of

AHEAD, LEFT = 1, 2


class Road:
    """Every effect is at least a week old, since no model can know of its first dates."""

    def __init__(self, seed: int) -> None:
        self.seed, self.random = seed, (random := Random(seed))
        has = [random.random() < 0.5 for _ in range(3)]
        self.effects = sum(has)
        self.market = random.sample(range(5), random.choice([1, 1, 2])) if has[0] else []
        self.market_factor = random.uniform(1.8, 3)
        self.queue_days = random.choice([range(5), self.market or [2]]) if has[1] else []
        self.queue_factor, self.turning = random.uniform(1.8, 3), random.uniform(0.3, 0.7)
        self.turn_days = random.choice([range(5), self.queue_days])
        ended = random.choice([0, 7, 14, 21, 42])
        self.works = range(ended + 1, ended + random.choice([15, 22, 43])) if has[2] else ()
        self.works_factor = random.uniform(1.6, 2.2)
        self.spread = random.choice([0.04, 0.08, 0.15])

    def true_s(self, day: int, exit: int) -> float:
        """Works that have not ended go on."""
        weekday, seconds = (day - MONDAY) % 7, 80.0
        seconds *= self.market_factor if weekday in self.market else 1
        seconds *= self.queue_factor if exit == LEFT and weekday in self.queue_days else 1
        return seconds * (self.works_factor if max(MONDAY - day, 1) in self.works else 1)

    def exits(self, day: int) -> list[int]:
        return [AHEAD, LEFT] if (day - MONDAY) % 7 in self.turn_days else [AHEAD]

    def rider(self, is_veteran: bool) -> Model:
        """The veteran may be a box. Each day's trips come in a call of their own."""
        random, model = self.random, Model(dt.date.fromordinal(MONDAY))
        weeks = random.randint(10, 16) if is_veteran else random.randint(1, 12)
        a_day = random.choice([1, 1, 4]) if is_veteran else 1
        days = range(5) if is_veteran else random.sample(range(5), random.randint(1, 5))
        for day in range(MONDAY - 7 * weeks, MONDAY):
            if (day - MONDAY) % 7 in days:
                trips = [self.trip(day) for _ in range(a_day)]
                model.apply(model.learn(trips, 1))
        return model

    def trip(self, day: int) -> tuple:
        random = self.random
        exit = self.exits(day)[-1] if random.random() < self.turning else AHEAD
        seconds = self.true_s(day, exit) * random.lognormvariate(0, self.spread)
        return 0, day + random.random(), seconds, True, False, exit


class Asked(NamedTuple):
    day: int
    exit: int
    is_off: bool
    is_labelled: bool

    @property
    def is_wrong(self) -> bool:
        return self.is_off and not self.is_labelled


def answers(road: Road) -> Iterator[Asked]:
    models = [road.rider(n == 0) for n in range(road.random.choice([1, 1, 2, 3, 6]))]
    known = [model for model in models if 0 in model.estimates]
    known.sort(key=lambda model: -model.estimates[0].confidence)
    said, days = [m.estimates[0] for m in known], [m.day_of(0) for m in known]
    for day in range(MONDAY, MONDAY + 5):
        for exit in road.exits(day):
            verdict, true_s = (
                judge_on(bit_of(day), said, days, exit, None, MONDAY),
                road.true_s(day, exit),
            )
            pooled = verdict.consensus
            is_far = abs(log(pooled.seconds / true_s)) > log(1.5)
            yield Asked(day - MONDAY, exit, is_far, verdict.disputed or pooled.other_turn)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--roads", type=int, default=3000)
    parser.add_argument("--first", type=int, default=0, help="the first road's seed")
    args, found = parser.parse_args(), defaultdict(list)
    for road in map(Road, range(args.first, args.first + args.roads)):
        found[road.effects] += answers(road)
    print("effects  answers    wrong  right but labelled")
    for effects, every in sorted(found.items()):
        needless = fmean(one.is_labelled and not one.is_off for one in every)
        print(f"{effects:7}{len(every):9}{fmean(a.is_wrong for a in every):9.2%}{needless:20.1%}")


if __name__ == "__main__":
    main()
