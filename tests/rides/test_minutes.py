"""A log in whole minutes has its turns, like one in seconds."""

import datetime as dt
from random import Random

import pytest

from hivewise import Observation
from hivewise.model.exits import with_exits
from tests.rides.grid import ZIGZAG, grid, segments

CITY = grid()


def logged(route, times_s, start):
    for segment, seconds in zip(route, times_s, strict=True):
        yield Observation(segment, start.replace(second=0), "clear", seconds)
        start += dt.timedelta(seconds=seconds)


@pytest.mark.parametrize("seed", range(10))
def test_each_leg_gets_the_next_one_in_any_order_of_rows(seed):
    random, route = Random(seed), segments(ZIGZAG[:: 1 if seed % 2 else -1])
    start = dt.datetime(2027, 1, 4, 8, 10, random.randrange(60))
    rows = list(logged(route, [random.choice([8, 20, 45, 150]) for _ in route], start))
    random.shuffle(rows)
    exits = {o.segment: o.next_segment for o in with_exits(rows, CITY)}
    assert [exits[segment] for segment in route] == [*route[1:], None]


@pytest.mark.parametrize("minute", [10, 15])
def test_a_leg_that_begins_too_soon_or_too_late_is_another_vehicles(minute):
    first, second = segments(ZIGZAG[:3])
    rows = [
        Observation(first, dt.datetime(2027, 1, 4, 8, 10), "clear", 150),
        Observation(second, dt.datetime(2027, 1, 4, 8, minute), "clear", 150),
    ]
    assert with_exits(rows, CITY) == rows


def test_in_a_log_of_many_cars_a_slow_leg_gets_its_exit_as_a_quick_one_does():
    random, route, rows = Random(1), segments(ZIGZAG), []
    for _ in range(40):
        time = dt.datetime(2027, 1, 4, 8) + dt.timedelta(seconds=random.randrange(3000))
        for segment in route:
            rows.append(Observation(segment, time, "clear", random.choice([20, 80])))
            time += dt.timedelta(seconds=rows[-1].seconds)
    found = {(o.segment, o.next_segment) for o in with_exits(rows, CITY)}
    assert found == set(zip(route, [*route[1:], None], strict=True))


def test_a_leg_that_either_of_two_may_follow_gets_no_exit():
    start = dt.datetime(2027, 1, 4, 8, 10)
    ways = ([(0, 1), (1, 1), (2, 1)], [(0, 1), (1, 1), (1, 2)])
    rows = [o for way in ways for o in logged(segments(way), [90, 90], start)]
    assert with_exits(rows, CITY) == rows
