"""Sets of devices' trips, each with held-out trips that show the truth. They need no network."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from datetime import date
from functools import cached_property
from math import exp
from pathlib import Path
from random import Random
from statistics import median

import numpy as np

from hivewise.lab.world import World, read_world
from hivewise.lab.world.generate import generate, make_city
from hivewise.lab.world.generate.traffic import DAY_SIGMA, TRIP_SIGMA
from hivewise.model.context import (
    SLOT_BITS,
    SLOT_MASK,
    WEATHERS,
    Context,
    context_of,
    describe_slot,
)
from hivewise.model.estimate import Estimate
from hivewise.model.observation import Sample
from hivewise.model.publishing import Model

TODAY = date(2027, 1, 4)
DRAWS = 300

Road = Callable[[int, int], float]
"""The time of one trip, by a device so many days ago."""


@dataclass
class Study:
    name: str
    today: date
    devices: list[list[Sample]]
    held_out: dict[Context, list[float]]
    asked: dict[Context, int] | None = None
    """How often each context is asked about, if not once."""
    least: int = 10
    """The held-out trips that a context needs for their median to stand for the truth."""

    @cached_property
    def truth(self) -> dict[Context, float]:
        return {c: median(trips) for c, trips in self.held_out.items() if len(trips) >= self.least}


def offers(study: Study) -> dict[Context, list[Estimate]]:
    """Most confident first. Ties fall at random."""
    known = defaultdict(list)
    for samples in study.devices:
        for context, estimate in Model.from_history(samples, study.today).estimates.items():
            if context in study.held_out:
                known[context].append(estimate)
    random = Random(0)
    for estimates in known.values():
        estimates.sort(key=lambda e: (-e.confidence, random.random()))
    return known


def _study(
    name: str, random: Random, knowers: int, road: Callable[[], Road], days: Callable[[], list[int]]
) -> Study:
    """Of 300 devices. Each makes one held-out trip, on a day that none has seen."""
    devices: list[list[Sample]] = [[] for _ in range(300)]
    held_out = {}
    for context in [context_of(n, 0) for n in range(min(3000, 75_000 // knowers))]:
        trip = road()
        held_out[context] = [trip(n, -1 - n) for n in range(DRAWS)]
        for device in random.sample(range(300), knowers):
            devices[device] += [(context, TODAY.toordinal() - d, trip(device, d)) for d in days()]
    return Study(f"{name}, {knowers} devices a context", TODAY, devices, held_out)


def generated(spread: float, knowers: int, seed: int = 1, bias: float = 0.05) -> Study:
    """A floor plus a gamma delay, with incidents, biased riders, and good and bad days."""
    random = Random(seed)
    quirks = [
        (random.gauss(0, min(bias, spread / 3)), spread / 4 * random.lognormvariate(0, 0.6))
        for _ in range(300)
    ]

    def road() -> Road:
        usual_s, width = random.uniform(20, 200), spread * random.lognormvariate(0, 0.35)
        days: defaultdict[int, float] = defaultdict(lambda: random.lognormvariate(0, width / 3))

        def trip(device: int, day: int) -> float:
            seconds = usual_s * (0.3 + 0.7 * random.gammavariate(3, 1 / 3)) ** (width / 0.38)
            seconds *= 1 + random.expovariate(1.0) if random.random() < 0.04 else 1
            seconds *= 100 if random.random() < 0.002 else 1  # a timer left running
            return seconds * days[day] * random.lognormvariate(*quirks[device])

        return trip

    def days() -> list[int]:
        return [random.randrange(28) for _ in range(min(int(2 * random.paretovariate(1.3)), 80))]

    return _study(
        f"skewed, spread {spread}, riders {min(bias, spread / 3):.2f}", random, knowers, road, days
    )


def signals(knowers: int, seed: int = 1) -> Study:
    """Two modes: a cruise at the rider's pace, and with some chance a wait at a red light."""
    random = Random(seed)
    pace = [random.gauss(0, 0.05) for _ in range(300)]

    def road() -> Road:
        cruise_s, red, wait_s = (
            random.uniform(25, 120),
            random.random() * 0.7,
            random.uniform(15, 60),
        )
        return lambda device, _: (
            cruise_s * random.lognormvariate(pace[device], 0.1)
            + (random.uniform(0, wait_s) if random.random() < red else 0)
        )

    def days() -> list[int]:
        return random.sample(range(90), min(90, round(random.lognormvariate(2.2, 0.8))))

    return _study("signals", random, knowers, road, days)


def motorways(knowers: int, seed: int = 1) -> Study:
    """Symmetric, heavy-tailed log times, on roads from very steady to wild, driven in bursts."""
    random = Random(seed)
    pace = [random.gauss(0, 0.25) for _ in range(300)]

    def road() -> Road:
        usual_s, width = random.uniform(60, 600), exp(random.uniform(-3.5, -1))
        days: defaultdict[int, float] = defaultdict(lambda: random.gauss(0, 0.3))

        def trip(device: int, day: int) -> float:
            student = random.gauss(0, 1) / random.gammavariate(2.5, 0.4) ** 0.5
            return usual_s * exp(width * (student + days[day] + pace[device]))

        return trip

    def days() -> list[int]:
        driven = random.sample(range(42), min(42, round(random.lognormvariate(1.5, 0.8))))
        return driven * random.randint(1, 4)

    return _study("motorways", random, knowers, road, days)


def dealt(samples: list[Sample], share: float, seed: int = 1, drivers: int = 8) -> Study:
    """Each segment's trips go to a few of 200 devices, unevenly. The last week is held out."""
    random = Random(seed)
    last = max(day for _, day, _ in samples) - 7
    devices: list[list[Sample]] = [[] for _ in range(200)]
    of: defaultdict[int, list[int]] = defaultdict(lambda: random.sample(range(200), drivers))
    weights = [rank**-1.5 for rank in range(1, drivers + 1)]
    held_out = defaultdict(list)
    for sample in samples:
        context, day, seconds = sample
        if day > last:
            held_out[context].append(seconds)
        elif random.random() < share:
            devices[random.choices(of[context >> SLOT_BITS], weights)[0]].append(sample)
    name = f"real, {share:.0%} dealt to {drivers} a road"
    return Study(name, date.fromordinal(last), devices, held_out)


def from_world(path: Path) -> Study:
    return _of_world(f"world {path.name}", read_world(path))


def _of_world(name: str, world: World) -> Study:
    history = world.observations[world.observations.is_history]
    devices = [history[rows].samples() for rows in history.by_device(len(world.devices))]
    held_out = defaultdict(list)
    columns = world.questions.segment, world.question_slots(), world.questions.actual_s
    for segment, slot, actual_s in zip(*(column.tolist() for column in columns), strict=True):
        held_out[context_of(segment, slot)].append(actual_s)
    return Study(name, world.today, devices, held_out, {c: len(s) for c, s in held_out.items()})


def scenario(name: str, devices: int = 1000, seed: int = 1, segments: int | None = None) -> Study:
    """A generated world. Its truth is drawn anew, over all riders, days and minutes of the hour."""
    world = generate(name, devices, 1000, 20, seed, segments=segments)
    study = _of_world(f"{name}, {devices:,} devices", world)
    city = make_city(name, devices, seed, segments=segments)
    rng, index = np.random.default_rng(seed), {s: n for n, s in enumerate(city.roads.ids.tolist())}
    for context in study.held_out:
        _, hour, weather = describe_slot(context & SLOT_MASK)
        study.held_out[context] = city.traffic.draw_s(
            rng,
            road=np.full(DRAWS, index[context >> SLOT_BITS]),
            device=rng.choice(city.phones, DRAWS),
            minute=hour * 60 + rng.uniform(0, 60, DRAWS),
            weather=np.full(DRAWS, WEATHERS.index(weather)),
            conditions=rng.normal(0, np.hypot(DAY_SIGMA, TRIP_SIGMA), DRAWS),
        ).tolist()
    return study
