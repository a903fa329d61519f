"""Riders drive streets whose true times are known. What the network says is near, or labelled."""

import datetime as dt
from collections import defaultdict
from collections.abc import Callable
from random import Random
from statistics import fmean, median
from typing import NamedTuple

import pytest

from hivewise.api.outcomes import reply_to
from hivewise.api.trips import ask_trip
from hivewise.model.citymap import Segment
from hivewise.model.context import context_of, slot_of, split
from hivewise.model.dates import judge_on
from hivewise.model.publishing import Model
from hivewise.model.weekdays import bit_of
from hivewise.routing.interface import Answer, Outcome

LEGS, AHEAD, LEFT, RIGHT = 10, 1, 100, 200


class Street(NamedTuple):
    riders: int
    days: int
    seconds: Callable
    """Of a random source, the rider, the working days ago, and the turn. Noise comes on top."""
    turns: Callable = lambda ago: [AHEAD]
    """Those of a rider's trips on one day."""
    asked: int = AHEAD
    mode: str = "car"
    signal: bool = False


def light(share, longest_s, moving_s):
    return lambda random, *_: moving_s + (random.random() < share) * random.uniform(0, longest_s)


def by_turn(random, rider, ago, turn):
    return {AHEAD: 50, LEFT: 180, RIGHT: 21}[turn]


def changed(days):
    return lambda random, rider, ago, turn: 150 if ago < days else 50


STREETS = {
    "plain": Street(5, 12, lambda *_: 50),
    "cyclists of their own pace": Street(12, 24, lambda _, n, *__: 82 + 4 * n, mode="bike"),
    "five walkers": Street(5, 24, lambda _, n, *__: 300 + 25 * n, mode="walk"),
    "lights": Street(4, 20, light(0.4, 120, 8), signal=True),
    "lights and few trips": Street(14, 3, light(0.4, 120, 8), signal=True),
    "short lights and few trips": Street(14, 3, light(0.5, 50, 8), signal=True),
    "long roads, lights and few trips": Street(14, 3, light(0.4, 90, 40), signal=True),
    "a weekly jam": Street(1, 60, lambda _, rider, ago, turn: 140 if ago % 5 == 2 else 40),
    "its day": Street(1, 60, lambda _, rider, ago, turn: 140 if ago % 5 == 4 else 40),
    "three exits": Street(1, 20, by_turn, lambda _: [LEFT] * 2 + [AHEAD, RIGHT] * 3),
    "two left turns": Street(1, 12, by_turn, lambda ago: [LEFT if ago in (3, 8) else AHEAD]),
    "a changed week": Street(1, 15, changed(5), lambda _: [AHEAD] * 10),
    "four changed days": Street(3, 12, changed(4)),
    "a weekly turn after a change": Street(
        1, 55, changed(15), lambda ago: [LEFT if ago % 5 == 2 else AHEAD], LEFT
    ),
}


def drive(street, random, rider, ago, turn):
    return street.seconds(random, rider, ago, turn) * random.lognormvariate(0, 0.05)


def models_of(street, roads, slot, today, random):
    """Each rider's log comes at once, or a road at a time."""
    days = [d.toordinal() for n in range(1, 99) if (d := today - dt.timedelta(n)).weekday() < 5]
    models = [Model(today, roads=roads) for _ in range(street.riders)]
    for rider, model in enumerate(models):
        batches, at_once = defaultdict(list), random.random() < 0.5
        for ago in range(street.days):
            for turn in street.turns(ago):
                for road in roads:
                    trip = days[ago] + random.random(), drive(street, random, rider, ago, turn)
                    sample = context_of(road, slot), *trip, True, False, road + turn
                    batches[0 if at_once else road].append(sample)
        for batch in batches.values():
            model.apply(model.learn(batch, 1))
    return models


async def said_and_true(street, seed):
    """A trip along the street, and the legs' times in 200 journeys on that day of the week."""
    random, slot = Random(seed), slot_of("weekday", 8, "clear", street.mode)
    today = dt.date(2027, 1, 4) + dt.timedelta(seed % 5 + seed % 2 * 7)
    free_s = min(drive(street, random, 0, 99, AHEAD) for _ in range(20))
    roads = {n: Segment(n, n, n + 1, 0, 0, 500, free_s, signal=street.signal) for n in range(LEGS)}
    models = models_of(street, roads, slot, today, random)

    def reply(road):
        context = context_of(road, slot)
        experts = [model for model in models if context in model.estimates]
        experts.sort(key=lambda model: -model.estimates[context].confidence)
        said, days = [m.estimates[context] for m in experts], [m.day_of(context) for m in experts]
        day = today.toordinal()
        found = judge_on(bit_of(day), said, days, road + street.asked, roads[road], day)
        answer, reason = Answer("best", 1, said[found.winners[0]]), "disputed" * found.disputed
        return reply_to(0, Outcome([], answer, reason or None, consensus=found.consensus))

    async def ask_all(contexts):
        return {context: reply(split(context)[0]) for context in contexts}

    departs, how = dt.datetime.combine(today, dt.time(8, 20)), {"mode": street.mode}
    trip = await ask_trip([*roads.values()], departs, "clear", ask_all, marks_stops=True, **how)
    journeys = [
        (n % street.riders, -1 - 5 * (n // street.riders), street.asked) for n in range(200)
    ]
    return trip, [[drive(street, random, *journey) for _ in roads] for journey in journeys]


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("name", STREETS)
async def test_roads_and_routes_are_near_the_truth_and_intervals_cover_most_trips(name):
    runs = [await said_and_true(STREETS[name], seed) for seed in range(8)]
    assert fmean(trip.vouched_share for trip, _ in runs) > 0.9
    ratios = [trip.seconds / median(map(sum, true)) for trip, true in runs]
    roads = fmean(
        leg.low_s <= seconds <= leg.high_s
        for trip, true in runs
        for journey in true
        for leg, seconds in zip(trip.legs, journey, strict=True)
    )
    routes = fmean(trip.low_s <= sum(one) <= trip.high_s for trip, true in runs for one in true)
    print(f"{name}: {fmean(ratios):.2f} of the time, {roads:.0%} and {routes:.0%} covered")
    assert fmean(ratios) == pytest.approx(1, abs=0.15 if STREETS[name].signal else 0.05)
    assert 0.7 < roads < 0.97 and routes > 0.7


@pytest.mark.parametrize("wait_s", [50, 120])
@pytest.mark.parametrize("green", [2, 3, 4])
def test_a_lone_stop_among_a_few_trips_leaves_the_typical_time_within_the_rounding(green, wait_s):
    today = dt.date(2027, 1, 4)
    trips = [
        (seconds, today.toordinal() - ago, seconds + wait_s * (ago == 1))
        for seconds in range(8, 70)
        for ago in range(green + 1)
    ]
    said = Model.from_history(trips, today).estimates
    assert max(abs(said[seconds].seconds / seconds - 1) for seconds in range(8, 70)) < 0.18


@pytest.mark.parametrize("count", [3, 4, 5])
def test_a_few_varied_trips_give_a_time_within_the_rounding_of_their_median(count):
    random, today = Random(count), dt.date(2027, 1, 4)
    roads = [[random.lognormvariate(4, 0.35) for _ in range(count)] for _ in range(300)]
    day = today.toordinal()
    trips = [(n, day - ago, s) for n, own in enumerate(roads) for ago, s in enumerate(own)]
    said = Model.from_history(trips, today).estimates.items()
    assert max(abs(one.seconds / median(roads[n]) - 1) for n, one in said if not one.stops) < 0.18


async def test_a_guessed_route_is_on_time_nine_days_in_ten_where_the_rush_is_not_the_maps():
    """Its pace differs from the guess as in Porto, on all of its roads together."""
    route, random = [Segment(n, n, n + 1, 0, 0, 200, 15) for n in range(40)], Random(1)

    async def ask_all(contexts):
        return dict.fromkeys(contexts, reply_to(0, Outcome([], reason="unknown")))

    trip = await ask_trip(route, dt.datetime(2027, 1, 4, 9, 20), "clear", ask_all, marks_stops=True)
    true_s = [trip.seconds * random.lognormvariate(0.12, 0.35) for _ in range(1000)]
    assert 0.9 < fmean(seconds <= trip.high_s for seconds in true_s) < 0.97
