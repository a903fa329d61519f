"""The legs that a lost signal may have parted from a trip are found without trying them all."""

import random

import pytest

from hivewise.model.citymap import Segment, distance_m, project
from hivewise.model.ends import Ends
from hivewise.model.loose_legs import LooseLegs, away_m

MORNING_S = 739_000 * 86_400 + 8 * 3600.0


class Grid:
    """Streets 100 m apart. In degrees, it lies across longitude 180 in the far north."""

    def __init__(self, side, in_degrees=False):
        self.segments, self.measured, self._in_degrees = {}, 0, in_degrees
        for junction in range(side * side):
            for other in (junction + 1, junction + side):
                x, y = (100.0 * (steps - side / 2) for steps in divmod(junction, side))
                if in_degrees:
                    x, y = project(x / 38_000 % 360 - 180, 70 + y / 111_000)
                id = len(self.segments)
                self.segments[id] = Segment(id, junction, other, x, y, 100.0, 10.0)

    def distance_m(self, segment, x, y):
        self.measured += 1
        return distance_m(segment, x, y, self._in_degrees)

    def log(self, rows, spread_s):
        draw = random.Random(1)
        roads = draw.sample(list(self.segments), rows)
        return [(MORNING_S + draw.randint(0, spread_s), road, 20.0, 0, 0, False) for road in roads]


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("spread_s", [0, 2])
def test_a_log_of_many_roads_at_one_time_costs_little_for_each_row(spread_s):
    city = Grid(150)
    assert Ends(bytes(32), city).plus(city.log(4000, spread_s)).hidden
    assert city.measured < 100 * 4000


@pytest.mark.parametrize("in_degrees", [False, True])
@pytest.mark.parametrize("spread_s", [2, 30, 3000])
def test_a_search_finds_what_trying_every_leg_would(in_degrees, spread_s):
    city = Grid(40, in_degrees)
    legs = sorted(city.log(200, spread_s))
    loose = LooseLegs(legs, city)
    for end in legs:
        assert loose.first_before([end]) == [n for n in legs if loose._may_lead_to(n, end)][:1]
        assert loose.last_after([end]) == [n for n in legs if loose._may_lead_to(end, n)][-1:]
        near = [n for n in legs if abs(n[0] - end[0]) <= 900 and away_m(city, n, end) <= 1000]
        assert loose.around([end], [end], 1000.0) == [n for n in near if n != end]


def test_a_log_of_many_roads_in_one_minute_costs_little_for_each_row():
    city = Grid(60)
    Ends(bytes(32), city).plus(city.log(1000, 60))
    assert city.measured < 100 * 1000


@pytest.mark.parametrize("spread_s", [30, 3000])
def test_searches_that_share_what_they_gave_find_the_same_legs_once_each(spread_s):
    city, given, so_far = Grid(40), set(), set()
    legs = city.log(200, spread_s)
    loose = LooseLegs(legs, city)
    for end in legs:
        new = set(loose.around([end], [end], 1000.0)) - so_far
        assert loose.around([end], [end], 1000.0, given) == sorted(new)
        so_far |= new


@pytest.mark.long
def test_a_log_of_many_roads_in_one_hour_costs_little_for_each_row():
    city = Grid(160)
    Ends(bytes(32), city).plus(city.log(10_000, 3000))
    assert city.measured < 100 * 10_000
