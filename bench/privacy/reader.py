"""What does a rider learn of 200 others, who keeps asking and reads every field and all timing?

    python -m bench.privacy.reader [--boxes N] [--cities N] [--days N] [--seed N]

The riders are those of `bench.privacy.linking`, with the real model, on a simulated network. Each
phone's link has a delay of its own. The reader sweeps the map, polls one road of each alias at 100
questions a second, and joins aliases by one kind of clue at a time, on top of the map and the
figures. Working days are played without the network: real models and hold-backs, and a reader who
sees each change of a road's best answer. Riders' true names are used for scoring alone.
"""

import argparse
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from datetime import timedelta
from functools import partial
from itertools import count, islice
from math import inf
from random import Random
from statistics import fmean

import numpy as np

from bench.model.studies import TODAY
from bench.privacy import linking
from bench.privacy.linking import HOURS, LEG_S, Leg, Piece, Rider, context_for
from hivewise.lab.sim.app import Question, ask
from hivewise.lab.sim.network import Device
from hivewise.lab.sim.story import Story
from hivewise.model import holdback
from hivewise.model.aliases import ALIAS_MARK
from hivewise.model.context import SLOT_BITS, Context
from hivewise.routing.interface import Outcome
from hivewise.routing.peer import Peer

RIDERS, RATE, ROUNDS = 200, 100, 12
HOUR_S, POLL_S = 3600, 10
Clues = dict[str, list[np.ndarray]]
"""For each kind of clue, some numbers for every pair of pieces."""


@dataclass
class Seen:
    asked_at: float
    outcome: Outcome
    wait_s: float


class Town:
    def __init__(self, boxes: int, seed: int) -> None:
        self.random = Random(seed)
        riders = linking.commuters(RIDERS, self.random, alike=False)
        self.riders = {f"rider-{n}": rider for n, rider in enumerate(riders)}
        self.legs = {context_for(leg): leg for rider in riders for leg in rider.said}
        self.city = linking.city_of(self.legs.values())
        self.story = story = Story(Peer, seed=seed, city=self.city)
        for n in range(boxes):
            self._start(story.fog(f"box-{n}", start=False))
            story.run(0.25)
        story.settle(120)
        for name, rider in self.riders.items():
            phone = story.phone(name, dialable=False, relay=False, start=False)
            phone.model = rider.model
            story.impair(name, delay_s=self.random.uniform(0, 0.02))
            self._start(phone)
        self.reader = story.phone("reader", dialable=False, relay=False, start=False)
        self._start(self.reader)
        story.run(30)

    def _start(self, device: Device) -> None:
        device.observer = None  # the story's own questions are not used
        self.story.start(device.name)

    def poll(self, contexts: list[Context]) -> list[Seen]:
        """Asks about each once, in a new order."""
        story, seen = self.story, {}

        def note(asked_at: float, question: Question, outcome: Outcome) -> None:
            seen[question.context] = Seen(asked_at, outcome, story.now - asked_at)

        for context in self.random.sample(contexts, len(contexts)):
            number, done = self.random.getrandbits(63), partial(note, story.now)
            ask(story.network, Question(number, self.reader, context, done, explain=True))
            story.run(1 / RATE)
        story.run(0.4)
        return [seen[context] for context in contexts]

    def sweep(self) -> dict[str, Piece]:
        pieces: dict[str, Piece] = {}
        for context, seen in zip(self.legs, self.poll(list(self.legs)), strict=True):
            if (answer := seen.outcome.answer) is not None:
                rider = self.riders[self.story.resolve(answer.node, context)]
                piece = Piece(rider, self.city.zone_of[context >> SLOT_BITS], {})
                pieces.setdefault(answer.node, piece).said[self.legs[context]] = answer.estimate
        return pieces

    def lose_signal(self, within_s: float) -> None:
        """Each phone does once, for 10 to 60 s. Over a whole day they are easier to tell apart."""
        story = self.story
        for name in self.riders:
            lost_at = story.now + self.random.uniform(0, within_s - 30)
            story.network.at(lost_at, partial(story.pause, name))
            story.network.at(lost_at + self.random.uniform(10, 60), partial(story.resume, name))


def table(rounds: list[list[Seen]], read: Callable[[Seen], object]) -> np.ndarray:
    return np.array([[read(seen) for seen in each] for each in rounds])


def overlap(marks: np.ndarray) -> list[np.ndarray]:
    """Of rows of zeros and ones: what each two have in common, as a share and as a count."""
    both = marks.astype(float) @ marks.T
    share = both / np.maximum(np.add.outer(both.diagonal(), both.diagonal()) - both, 1)
    return [share, share**4, np.log1p(both)]


def coarse_clues(town: Town, pieces: list[Piece]) -> list[np.ndarray]:
    """It asks about each piece's road at an hour that nobody drives."""
    roads = [context_for(next(iter(piece.said))) >> SLOT_BITS for piece in pieces]
    distinct = [town.story.context(road, 3) for road in dict.fromkeys(roads)]
    told = dict(zip(distinct, town.poll(distinct), strict=True))
    paces = [told[town.story.context(road, 3)].outcome.paces for road in roads]
    columns = np.array([(one.kind, one.kind_trips) if one else (0, 0) for one in paces]).T
    apart = [abs(np.subtract.outer(column, column)) for column in columns]
    return [*map(np.log1p, apart), *(each == 0 for each in apart)]


def network_clues(town: Town, pieces: dict[str, Piece]) -> Clues:
    contexts = [context_for(next(iter(piece.said))) for piece in pieces.values()]
    rounds = [town.poll(contexts) for _ in range(ROUNDS)]

    # Two answers under one lease were last confirmed at the same moment.
    asked, age = (
        table(rounds, lambda s: s.asked_at),
        table(rounds, lambda s: s.outcome.age_ms / 1000),
    )
    wait, keeper = table(rounds, lambda s: s.wait_s), table(rounds, lambda s: s.outcome.vouched_by)
    shared = sum(
        (abs(np.subtract.outer(at - old, at - old)) < 0.03)
        & (abs(np.subtract.outer(at, at)) > 0.15)
        & np.equal.outer(by, by)
        for at, old, by in zip(asked, age, keeper, strict=True)
    )

    # The hubs after the reader's own home, but for the first keeper, may be the expert's homes.
    boxes = [name for name in town.story.devices if name.startswith("box")]
    last = table(rounds, lambda s: [n for n in s.outcome.path if n[0] != ALIAS_MARK][-1])
    homes = np.array([((last == box) & (last != keeper)).any(axis=0) for box in boxes]).T
    keeps = np.array([(keeper == box).any(axis=0) for box in boxes]).T
    points_at = homes.astype(float) @ keeps.T

    usual = np.median(wait, axis=0)
    town.lose_signal(3 * ROUNDS * len(contexts) / RATE)
    rounds = [town.poll(contexts) for _ in range(3 * ROUNDS)]
    gone = table(rounds, lambda s: s.outcome.answer and s.outcome.answer.node) != list(pieces)
    return {
        "`age_ms`": [np.minimum(shared, 3), shared > 1],
        "`path` and `vouched_by`": [*overlap(homes), *overlap(keeps), points_at + points_at.T],
        "waits": [10 * abs(np.subtract.outer(usual, usual))],
        "one loss of signal": overlap(gone.T),
    }


@dataclass
class Trip:
    ends_at: float
    seconds: dict[Context, float]
    steps: list[float] = field(default_factory=list)
    """When the reader saw one of its legs change an answer."""
    guesses: list[tuple[float, float, float]] = field(default_factory=list)
    """For each such leg: its time, and the answer before and after."""


def drive(
    town: Town, rider: Rider, evening: bool, day: int
) -> Iterator[tuple[float, Context, Trip]]:
    """When each leg of one trip is let out. It lies anywhere within its hour."""
    contexts = [context_for(leg) for leg in rider.said if leg[2] == evening]
    seconds = {c: LEG_S * town.random.lognormvariate(rider.pace, rider.spread) for c in contexts}
    hour_at = (24 * day + HOURS[evening]) * HOUR_S
    now = hour_at + town.random.uniform(0, HOUR_S - sum(seconds.values()))
    held = holdback.HoldBack(rider.model.secret)
    for context in contexts[:: -1 if evening else 1]:
        zone, starts_at, now = town.city.zone_of[context >> SLOT_BITS], now, now + seconds[context]
        held.add([holdback.Leg(context, zone, starts_at, now, hour_at)], now, now)
    trip = Trip(now, seconds)
    while (now := held.next_at(now)) < inf:
        yield from ((now, context, trip) for context in held.release(now).free)


def working_days(town: Town, pieces: list[Piece], days: int) -> tuple[Clues, list[Trip]]:
    riders = list(town.riders.values())
    knowers: defaultdict[Leg, list[Rider]] = defaultdict(list)
    for rider in riders:
        for leg in rider.said:
            knowers[leg].append(rider)
    number = {(id(piece.rider), piece.zone): n for n, piece in enumerate(pieces)}
    moments: list[set[float]] = [set() for _ in pieces]
    clues, trips = {}, {}
    dates = (date for n in count() if (date := TODAY + timedelta(n)).weekday() < 5)
    for day, date in enumerate(islice(dates, days), 1):
        for rider in riders:
            rider.model.apply(rider.model.review(date, rider.model.version + 1))
        out = [(*leg, r) for r in riders for back in (0, 1) for leg in drive(town, r, back, day)]
        for now, context, trip, rider in sorted(out, key=lambda leg: leg[0]):
            model, before = rider.model, rider.model.estimates[context]
            sample = context, date.toordinal(), trip.seconds[context]
            model.apply(model.learn([sample], model.version + 1))
            after, others = model.estimates[context], knowers[town.legs[context]]
            rivals = (r.model.estimates[context].confidence for r in others if r is not rider)
            if after != before and after.confidence > max(rivals, default=0):
                seen_at = now + -now % POLL_S
                trips[id(trip)] = trip
                trip.steps.append(seen_at)
                trip.guesses.append((trip.seconds[context], before.seconds, after.seconds))
                if (
                    n := number.get((id(rider), town.city.zone_of[context >> SLOT_BITS]))
                ) is not None:
                    moments[n].add(seen_at)
        if day in (3, days):
            clues[f"steps over {day} working days"] = together(moments)
    return clues, list(trips.values())


def together(moments: list[set[float]]) -> list[np.ndarray]:
    """In how many rush hours each two pieces moved within one trip's spread, and how often not."""
    near, far = np.zeros((2, len(moments), len(moments)))
    by_hour: defaultdict[int, dict[int, float]] = defaultdict(dict)
    for n, each in enumerate(moments):
        for at in each:
            by_hour[int(at // (12 * HOUR_S))][n] = at
    for moved in by_hour.values():
        times, pairs = list(moved.values()), np.ix_(list(moved), list(moved))
        close = abs(np.subtract.outer(times, times)) <= holdback.ZONE_WAIT_S + POLL_S
        near[pairs] += close
        far[pairs] += ~close
    return [np.minimum(near, 4), near > 1, far > 0]


def window_s(trip: Trip) -> float:
    """The span that surely holds its end, for a reader who knows which steps are one trip's."""
    hour_at = trip.ends_at - trip.ends_at % HOUR_S  # the contexts say that
    longest_s = holdback.SOONEST_S + holdback.TRIP_WAIT_S + holdback.ZONE_WAIT_S + POLL_S
    first, last = max(trip.steps) - longest_s, min(trip.steps) - holdback.SOONEST_S
    return min(last, hour_at + HOUR_S) - max(first, hour_at)


def report_trips(trips: list[Trip]) -> None:
    soonest_s = min(min(trip.steps) - trip.ends_at for trip in trips)
    placed = fmean(window_s(trip) < 600 for trip in trips)
    print(f"\n{len(trips)} trips moved an answer, the soonest {soonest_s:.0f} s after its end.")
    print(f"Placed within 10 minutes for certain: {placed:.1%}.")
    true, before, after = np.log([guess for trip in trips for guess in trip.guesses]).T
    for name, known in (("the answer before", [before]), ("both answers", [before, after])):
        columns = np.stack([np.ones(len(true)), *known], axis=1)
        errors = true - columns @ np.linalg.lstsq(columns, true)[0]
        print(f"Legs timed to 2% from {name}: {fmean(abs(errors) < 0.02):.1%} of {len(true)}.")


def report(cities: list[tuple[list[Piece], Clues]]) -> None:
    print("| The reader reads | Linked | In the worst city |\n" + "| --- " * 3 + "|")
    for name in cities[0][1]:
        pairs = (linking.pairs_of(p, linking.every_field, *clues[name]) for p, clues in cities)
        counts = linking.most_linked([next(pairs)], pairs)
        print(f"| {name} | {fmean(counts) / RIDERS:.1%} | {max(counts) / RIDERS:.1%} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--boxes", type=int, default=24)
    parser.add_argument("--cities", type=int, default=4, help="after one that it learns from")
    parser.add_argument("--days", type=int, default=20)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    cities, trips = [], []
    for seed in range(args.seed, args.seed + args.cities + 1):
        town = Town(args.boxes, seed)
        named = town.sweep()
        pieces = list(named.values())
        clues = {"the map and the figures": [], **network_clues(town, named)}
        clues["the pooled coarse answers"] = coarse_clues(town, pieces)
        later, moved = working_days(town, pieces, args.days)
        cities.append((pieces, clues | later))
        trips += moved
    report(cities)
    report_trips(trips)


if __name__ == "__main__":
    main()
