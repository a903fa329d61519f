"""One score for the whole model, over a frozen table of cases. It needs no network.

    python -m bench.model.score [--seed N] [--aarhus FOLDER] [GROUP...]

The score is the pinball loss of log time at 10, 50 and 90%, in thousandths. Lower is better. Tune
on seeds under 10, which never see Aarhus's last week, and report on another.
"""

import argparse
import asyncio
import datetime as dt
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from random import Random
from typing import NamedTuple

import numpy as np

from bench.model import studies
from bench.model.trip import ROADS_WITH_STOPS, Oracle, Road, chains, driven_in
from bench.model.worlds import offers_at
from hivewise.api.trips import ask_trip
from hivewise.files.maps import read_map
from hivewise.files.observations import read_observations
from hivewise.lab.world.generate import generate, make_city
from hivewise.model.calendar import USUAL
from hivewise.model.citymap import Segment
from hivewise.model.context import context_of, split
from hivewise.model.publishing import Model

DEPARTS = dt.datetime(2027, 1, 4, 8, 10)
SLOT, DAY = USUAL.slot_at(DEPARTS, "clear"), DEPARTS.toordinal()
LEVELS = np.array([0.5, 0.1, 0.9])
CROWDS = [(3, 40), (12, 40), (1, 12), (2, 12), (30, 12), (4, 8)]
CROWDS += [(1, 6), (4, 6), (20, 6), (1, 4), (4, 4), (20, 4)]
"""Riders, and the trips of each."""


class Case(NamedTuple):
    offered: dict
    questions: list
    """Each is a context, or a route with its departure, and then the real trips' seconds."""
    weather: str = "clear"
    marked: bool = False
    every_hour_alike: bool = False


def sample(context: int, day: int, seconds: float, told: bool) -> tuple:
    return context, day, seconds, told, False, None


def segment(number: int, road: Road, mark: str) -> Segment:
    marks = {mark: True} if mark else {}
    return Segment(number, number, number + 1, 0, 0, 14 * road.moving_s, road.moving_s, **marks)


def street(random: Random) -> tuple[Road, str]:
    """Of a town in which no two lights are alike, and most roads have none."""
    moving_s, kind = random.uniform(4, 40), random.random()
    if kind < 0.3:
        return Road(moving_s, random.uniform(0.1, 0.8), (0, random.uniform(30, 120))), "signal"
    if kind < 0.33:
        return Road(moving_s, random.uniform(0.02, 0.3), (60, 300)), "crossing"
    return Road(moving_s, 0, (0, 0)), ""


def with_stops(kind: str, crowd: tuple, legs: int, told: bool, marked: bool, seed: int) -> Case:
    random, (riders, days) = Random(f"{kind}{crowd}{seed}"), crowd
    mark = next((mark for mark in ("crossing", "ferry") if mark in kind), "signal")
    roads = [(ROADS_WITH_STOPS[kind], mark) if kind else street(random) for _ in range(100)]
    city = {n: segment(n, road, mark * marked) for n, (road, mark) in enumerate(roads)}
    offered = defaultdict(list)
    for _ in range(riders):
        samples = [
            sample(context_of(n, SLOT), DAY - ago, road.drive(random), told)
            for (n, (road, _)), ago in product(enumerate(roads), range(days))
        ]
        model = Model.from_history(samples, DEPARTS.date(), roads=city)
        for context, estimate in model.estimates.items():
            offered[context].append(estimate)
    real = np.array([[road.drive(random) for _ in range(500)] for road, _ in roads])
    routes = [random.sample(range(len(roads)), legs) for _ in range(60)]
    questions = [(([city[n] for n in route], DEPARTS), real[route].sum(0)) for route in routes]
    return Case(offered, questions, marked=marked, every_hour_alike=True)


def of_study(make: Callable[..., studies.Study], fewest: int, seed: int) -> Case:
    study = make(seed=seed)
    offered = studies.offers(study)
    known = [c for c in study.truth if len(offered.get(c, ())) >= fewest]
    return Case({c: offered[c] for c in known}, [(c, study.held_out[c]) for c in known])


def in_rush_hour(legs: int, weather: str, seed: int) -> Case:
    world, city = generate("rush-hour", rate=1, seed=seed), make_city("rush-hour", seed=seed)
    offered = {context: [*by.values()] for context, by in offers_at(world, 0).items()}
    driven = driven_in(world, city.true_trips(600, legs, seed, weather))
    return Case(offered, [((route, when), [s]) for route, when, s in driven], weather)


def in_aarhus(folder: Path, drivers: int, legs: int, seed: int) -> Case:
    """With no legs, the questions are about single roads."""
    city, last = read_map(folder / "segments.csv"), 21 if seed < 10 else 28
    rows = read_observations(folder / "observations.csv.gz", city, dt.UTC)
    rows = [o for o in rows if o.time.day <= last]
    study = studies.dealt([o.sample() for o in rows], 1.0, seed, drivers)
    if not legs:
        return of_study(lambda seed: study, 1, seed)
    late = defaultdict(dict)
    for o in rows:
        if o.time.day > last - 7 and o.weather == "clear":
            half_hour = o.time.replace(minute=o.time.minute // 30 * 30 + 15, second=0)
            late[half_hour][city.segments[o.segment]] = o.seconds
    driven = list(chains(late, legs, Random(1)))
    return Case(studies.offers(study), [((route, when), [s]) for route, when, s in driven])


def table(aarhus: Path | None) -> Iterator[tuple[str, Callable[[int], Case]]]:
    """Each case, after its group. Add to it, but change none, so that scores stay comparable."""
    ways = {"untold": (False, False), "told": (True, False), "told and marked": (True, True)}
    for legs, (way, facts) in product((1, 20), ways.items()):
        for kind, crowd in product(ROADS_WITH_STOPS, CROWDS):
            yield f"stops, {legs} legs, {way}", partial(with_stops, kind, crowd, legs, *facts)
    for (way, facts), crowd in product(ways.items(), CROWDS):
        yield f"streets, 20 legs, {way}", partial(with_stops, "", crowd, 20, *facts)
    city = partial(studies.scenario, "storm-after-calm", 5510, segments=500)
    yield "roads, city", partial(of_study, city, 1)
    yield "roads, city, 100 experts or more", partial(of_study, city, 100)
    yield "roads, rush-hour", partial(of_study, partial(studies.scenario, "rush-hour"), 1)
    yield "roads, skewed", partial(of_study, partial(studies.generated, 0.2, 300), 1)
    yield "roads, signals", partial(of_study, partial(studies.signals, 10), 1)
    yield "roads, motorways", partial(of_study, partial(studies.motorways, 3), 1)
    for legs, weather in (5, "clear"), (20, "clear"), (60, "rain"):
        yield f"routes, rush-hour, {legs} legs, {weather}", partial(in_rush_hour, legs, weather)
    if aarhus:
        yield "roads, Aarhus, dealt", partial(in_aarhus, aarhus, 8, 0)
        yield "roads, Aarhus, one box", partial(in_aarhus, aarhus, 1, 0)
        for (way, drivers), legs in product({"dealt": 8, "one box": 1}.items(), (5, 10)):
            yield f"routes, Aarhus, {way}, {legs} legs", partial(in_aarhus, aarhus, drivers, legs)


async def judged(case: Case) -> list[float]:
    """Its score, error, bias, cover, the best expert's overclaim, and the share disputed."""
    oracle, rows = Oracle(case.offered), []

    async def ask_all(contexts):
        if not case.every_hour_alike:
            return await oracle.ask_all(contexts)
        asked = {context: context_of(split(context)[0], SLOT) for context in contexts}
        replies = await oracle.ask_all(set(asked.values()))
        return {context: replies[asked[context]] for context in contexts}

    for question, seconds in case.questions:
        real, overclaim, disputed = np.log(seconds), np.nan, np.nan
        if isinstance(question, int):
            reply = (await ask_all([question]))[question]
            is_right = abs(np.log(reply.seconds) - np.median(real)) <= np.log(1.05)
            said, overclaim = reply.consensus, reply.confidence - is_right
            disputed = oracle.is_disputed(question)
        else:
            oracle.roads = {road.segment: road for road in question[0]}
            said = await ask_trip(*question, case.weather, ask_all, marks_stops=case.marked)
        times = np.log([said.seconds, said.low_s, said.high_s])
        gaps, off = real[:, None] - times, times[0] - np.median(real)
        loss = 1000 * np.maximum(LEVELS * gaps, (LEVELS - 1) * gaps).mean()
        cover = ((real >= times[1]) & (real <= times[2])).mean()
        rows.append((loss, abs(off), off, cover, overclaim, disputed))
    return np.mean(rows, 0).tolist()


def run(make: Callable[[int], Case], seed: int) -> list[float]:
    return asyncio.run(judged(make(seed)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="*", default=[""], help="words in the groups' names")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--aarhus", type=Path)
    parser.add_argument("--processes", type=int, default=6)
    args = parser.parse_args()
    cases = [case for case in table(args.aarhus) if any(word in case[0] for word in args.groups)]
    groups = defaultdict(list)
    with ProcessPoolExecutor(args.processes) as pool:
        rows = pool.map(partial(run, seed=args.seed), [make for _, make in cases])
        for (group, _), row in zip(cases, rows, strict=True):
            groups[group].append(row)
    print(f"{'':38} score  error   bias  cover  cases under 70%, over 90%  overclaim disputed")
    for group, own in groups.items():
        rows = np.array(own)
        score, error, _, cover, overclaim, disputed = rows.mean(0)
        print(
            f"{group:38}{score:6.1f}{error:7.1%}{abs(rows[:, 2]).mean():7.1%}{cover:7.1%}"
            f"{len(rows):7}{sum(rows[:, 3] < 0.7):10}{sum(rows[:, 3] > 0.9):10}"
            + (f"{overclaim:+11.2f}{disputed:9.2%}" if np.isfinite(overclaim) else "")
        )
    scores = [np.mean(rows, 0)[0] for rows in groups.values()]
    print(f"The geometric mean of the groups' scores: {np.exp(np.log(scores).mean()):.2f}")


if __name__ == "__main__":
    main()
