"""Where a trip ends on another of the rider's routes, the hole does not stop at its junction."""

from datetime import timedelta
from random import Random

from bench.privacy.marks import MORNINGS, city, drive, road, route
from hivewise.model.ends import Ends, driven

DAILY = route((0, 0), 0, 80)


def hidden(seed, *ways):
    days = [list(map(driven, drive(way, MORNINGS[0] + timedelta(n)))) for n, way in enumerate(ways)]
    ends = Ends(Random(seed).randbytes(32), city())
    at_once = ends.plus(legs := [leg for day in days for leg in day])
    Random(seed).shuffle(legs)
    for part in range(3):
        ends = ends.plus(legs[part::3])
    assert ends.hidden == at_once.hidden
    return [place for place in range(20, 60) if DAILY[place] in ends.hidden]


def test_a_route_that_goes_on_is_hidden_up_to_a_secret_point():
    holes = [hidden(seed, DAILY, DAILY[:41]) for seed in range(30)]
    assert all(hole == list(range(hole[0], hole[-1] + 1)) and 40 in hole for hole in holes)
    assert len(edges := {hole[-1] for hole in holes}) >= 4 and 40 < min(edges) < max(edges) <= 45


def test_a_route_that_only_crosses_the_end_stays_whole():
    assert not hidden(1, DAILY, [road((41, y), (41, y - 1)) for y in range(30, 0, -1)])
