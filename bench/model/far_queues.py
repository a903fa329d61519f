"""Trials of remedies for bugs 653, 940 and 1269, on the real model and route, with no network.

python -m bench.model.far_queues
"""

import asyncio
import time
from collections import defaultdict
from math import exp, log, sqrt
from random import Random
from statistics import fmean
from unittest.mock import patch

from msgspec.structs import replace

from bench.model.trip import Oracle
from hivewise.api import sums
from hivewise.api.allowances import towards
from hivewise.api.trips import ask_trip
from hivewise.model import jams
from hivewise.model.cells import counted_in
from hivewise.model.citymap import Segment
from hivewise.model.consensus import weigh
from hivewise.model.context import context_of
from hivewise.model.publishing import Model
from tests.model.test_confidence import DAY, TODAY
from tests.model.test_routes import ROUTE, at
from tests.model.test_same_days import SLOT, journey

CONTEXTS = [context_of(road.segment, SLOT) for road in ROUTE]


async def first_roads() -> None:
    """653: a jam's 20 roads are imported one at a time, and a route takes the first three."""
    random, errors, missed = Random(1), [], []
    for _ in range(30):
        model, slow = Model(TODAY), [random.random() < 0.2 for _ in range(30)]
        every = [
            [(c, DAY - n, (40 + 100 * slow[n]) * random.lognormvariate(0, 0.1)) for n in range(30)]
            for c in CONTEXTS
        ]
        for samples in every:
            model.apply(model.learn(samples, 1))
        whole = Model.from_history([one for some in every for one in some], TODAY)
        missed.append(sum(whole.estimates[c].jam > model.estimates[c].jam for c in CONTEXTS))
        trips = [await trip_of([one], ROUTE[:3]) for one in (model, whole)]
        errors.append(abs(log(trips[0].seconds / trips[1].seconds)))
    print(653, "missed", fmean(missed), f"{fmean(errors):.1%} max {max(errors):.1%}")


async def trip_of(models: list[Model], route: list[Segment]):
    offered = defaultdict(list)
    for model in models:
        for context, said in model.estimates.items():
            offered[context].append(said)
    return await ask_trip(route, at(8, 10), "clear", Oracle(offered).ask_all)


def second_exit() -> None:
    """940: a trip names its next two roads. `far` is the turn of the second, of which 0 queues."""
    for queue_s, near_s in (70, 40), (40, 70):
        for riders, days, habit in (5, 24, 1.0), (5, 24, 0.5), (2, 9, 0.5):
            found = []
            for both in False, True:
                random, errors = Random(1), []
                for _ in range(200):
                    said = []
                    for _ in range(riders):
                        usual, trips = (random.randrange(2), random.randrange(3)), []
                        for ago in range(days):
                            near, far = (
                                usual
                                if random.random() < habit
                                else (random.randrange(2), random.randrange(3))
                            )
                            true_s = near_s if near else queue_s if far == 0 else 40
                            exit = 10 + 10 * near + far * both
                            trips.append(
                                (
                                    CONTEXTS[0],
                                    DAY - ago,
                                    true_s * random.lognormvariate(0, 0.15),
                                    True,
                                    False,
                                    exit,
                                )
                            )
                        said.append(Model.from_history(trips, TODAY).estimates[CONTEXTS[0]])
                    said.sort(key=lambda one: -one.confidence)
                    near, far = usual
                    true_s = near_s if near else queue_s if far == 0 else 40
                    errors.append(
                        abs(log(weigh(said, 10 + 10 * near + far * both)[0].seconds / true_s))
                    )
                found.append(f"{fmean(errors):.1%}")
            print(940, "far queue" if queue_s > 40 else "near queue", riders, days, habit, found)


def moving_paces(cell) -> dict[int, float]:
    moving = dict(sorted(counted_in(cell), key=lambda trip: trip[1])[: cell.evidence.count])
    mean = fmean(moving.values())
    deviation = sqrt(fmean([(value - mean) ** 2 for value in moving.values()]))
    return {day: (value - mean) / deviation for day, value in moving.items()}


def second_bit(model: Model) -> float:
    """1269: the share of roads whose trips that did not stop are slow on the same days."""
    offs = [{d: [v] for d, v in moving_paces(model.cells[c]).items()} for c in CONTEXTS]
    days = jams.Days()
    for own in offs:
        with patch.object(jams, "_offs", lambda cell, own=own: own):
            days.add(0, None)
    return fmean(days.is_jam(own, False) for own in offs)


def by_pairs(model: Model, beside: dict[int, list[int]]) -> None:
    """1269: a road is compared with each that meets it, one at a time."""
    paces = {c: jams._paces(cell) for c, cell in model.cells.items()}
    for context, own in paces.items():
        for other in beside[context]:
            both = [
                off[0] * paces[other][day][0] for day, off in own.items() if day in paces[other]
            ]
            if len(both) >= 12 and sum(both) > 2.8 * sqrt(len(both)):
                model.estimates[context] = replace(model.estimates[context], jam=True)


def in_a_chain(random: Random, correlation: float, legs: int, lights: object) -> list[float]:
    """Each road has that correlation only with the next, as where queues spill back."""
    offs = [random.gauss(0, 0.25)]
    while len(offs) < legs:
        offs.append(correlation * offs[-1] + random.gauss(0, 0.25 * sqrt(1 - correlation**2)))
    return [40 * exp(off) for off in offs]


async def same_days() -> None:
    sides = [[context_of(1000 + 10 * n + k, SLOT) for k in range(6)] for n in range(20)]
    beside = defaultdict(list)
    for n, some in enumerate(sides):
        meeting = [*some, *CONTEXTS[n : n + 2]]
        for context in meeting:
            beside[context] += [other for other in meeting if other != context]
    for case in "lights", "box", "chain":
        drive = in_a_chain if case == "chain" else journey
        for correlation in 0.2, 0.5, 0.7, 1:
            found = []
            for mended in False, True:
                random, on_time, covered, wrong, spent = Random(1), 0, 0, 0, [0.0, 0.0]
                how = correlation, 20, range(20 * (case == "lights"))
                for _ in range(20):
                    trips = [
                        (c, DAY - n, s)
                        for n in range(30)
                        for c, s in zip(CONTEXTS, drive(random, *how), strict=True)
                    ]
                    others = [c for some in sides for c in some if case != "lights"]
                    trips += [
                        (c, DAY - n, 40 * random.lognormvariate(0, 0.15))
                        for c in others
                        for n in range(30)
                    ]
                    began = time.process_time()
                    model = Model.from_history(trips, TODAY)
                    spent[0] += (learned := time.process_time()) - began
                    share = second_bit(model) if mended and case == "lights" else 0
                    if mended and case != "lights":
                        by_pairs(model, beside)
                    spent[1] += time.process_time() - learned
                    wrong += sum(model.estimates[c].jam for c in others) / 2400
                    shared = towards(sums.CORRELATION, sums.SAME_DAYS, share * share)
                    with patch.object(
                        sums,
                        "_correlation",
                        (lambda legs, s=shared: s) if share else sums._correlation,
                    ):
                        trip = await trip_of([model], ROUTE)
                    times = [sum(drive(random, *how)) for _ in range(100)]
                    on_time += sum(s <= trip.high_s for s in times) / 2000
                    covered += sum(trip.low_s <= s <= trip.high_s for s in times) / 2000
                found.append(
                    f"{on_time:.0%} {covered:.0%} wrong {wrong:.1%} work +{spent[1] / spent[0]:.0%}"
                )
            print(1269, case, correlation, found)


if __name__ == "__main__":
    asyncio.run(first_roads())
    second_exit()
    asyncio.run(same_days())
