"""A log with no `journey` gives a route its true time, however it was kept and sent."""

from datetime import timedelta
from random import Random
from statistics import fmean

import pytest

from hivewise.model.consensus import weigh
from hivewise.model.observation import Observation
from hivewise.model.stops import mean_s
from tests.store.trips import MORNING, shown

ROADS = range(1, 7)


def at_lights(random):
    return 20 * random.lognormvariate(0, 0.08) + (random.random() < 0.35) * random.uniform(45, 75)


def journeys(cars, within_s):
    def legs(random):
        for at_s in [random.uniform(0, within_s) for _ in range(cars)]:
            for road in ROADS:
                yield road, at_s, (seconds := at_lights(random))
                at_s += seconds

    return legs


def on_a_beat(every_s, rows, scale=1):
    """Each road has a sensor of its own, so no row follows another."""
    return lambda random: [
        (road, every_s * n, scale * at_lights(random)) for n in range(rows) for road in ROADS
    ]


LOGS = {
    "a car every 18 s": on_a_beat(18, 24),
    "a row a minute": on_a_beat(60, 24, 3),
    "a row in two minutes": on_a_beat(120, 24),
    "a row in five minutes": on_a_beat(300, 12, 3.5),
    "sparse journeys": journeys(12, 3000),
    "journeys": journeys(24, 1500),
    "dense journeys": journeys(24, 300),
}
ORDERS = {
    "as they begin": lambda o: o.time,
    "as they end": lambda o: o.time + timedelta(seconds=o.seconds),
    "by road": lambda o: (o.time.date(), o.segment, o.time),
}


@pytest.mark.sweep(quick_every=17)
@pytest.mark.parametrize("rows_a_call", [1, 10, 50, 1000])
@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("log", LOGS)
def test_the_legs_that_get_an_exit_are_like_the_rest(start, log, order, rows_a_call):
    random, store = Random(f"{log}{order}{rows_a_call}"), start()
    days = [MORNING.replace(minute=0) - timedelta(weeks=week) for week in range(1, 7)]
    rows = [
        Observation(road, day + timedelta(seconds=at_s), "clear", seconds, mode="car")
        for day in days
        for road, at_s, seconds in LOGS[log](random)
    ]
    rows.sort(key=ORDERS[order])
    for first in range(0, len(rows), rows_a_call):
        store.add([rows[first : first + rows_a_call]])
    published = shown(store)
    said = {o.segment: published[o.context] for o in rows}

    def route_s(ahead):
        legs = [weigh([said[road]], road + 1 if ahead else None)[0] for road in ROADS]
        return fmean(mean_s(leg.stops) if leg.stops else leg.seconds for leg in legs)

    assert route_s(ahead=True) == pytest.approx(route_s(ahead=False), rel=0.05)
