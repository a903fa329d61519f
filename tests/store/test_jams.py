"""A jam is known as one, however its roads' rows came."""

import datetime as dt
from contextlib import closing

from hivewise import Erasure, Observation
from hivewise.lab.sim.story import grid_city
from hivewise.node.store.store import Store

START = dt.datetime(2026, 10, 5, 8, 10)


def test_a_road_that_is_learned_again_is_still_a_jam(tmp_path):
    days = [START + dt.timedelta(n) for n in range(84) if n % 7 < 5]
    rows = [
        Observation(road, at, "clear", (140 if n % 6 == 2 else 40) + n % 3, f"{road} {n}")
        for road in (1, 5, 9)
        for n, at in enumerate(days)
    ]
    with closing(Store(tmp_path, grid_city(), days[-1].date())) as store:
        store.add([rows])
        store.erase(Erasure(ids=["5 0"]))
        assert [one.jam for one in store.snapshot().estimates.values()] == [True] * 3
