"""A node never serves more than its capacity, and never refuses much less."""

from bisect import bisect_right
from random import Random

import pytest

from hivewise.routing.load import Load


@pytest.mark.parametrize("capacity", [1, 7, 49, 200, 1000])
@pytest.mark.parametrize("seed", range(3))
def test_no_second_holds_more_than_capacity(capacity, seed):
    random, now = Random(seed), 1e5
    load, served = Load(capacity, now), []
    for _ in range(150):
        now += random.choice([0.001, 0.05, 0.0999, 0.1, 0.5, 0.999, 1.0, 1.1, 1e4])
        for _ in range(random.choice([1, capacity // 3, 2 * capacity])):
            now += random.random() * 1e-4
            served += [now] * load.admit(now, merged=random.random() < seed / 2)
    fullest = max(bisect_right(served, at + 1) - index for index, at in enumerate(served))
    assert fullest == capacity


@pytest.mark.parametrize(("rate", "least"), [(180, 180), (400, 190), (4000, 190)])
def test_overload_does_not_reduce_what_is_served(rate, least):
    load = Load(200, 0.0)
    assert sum(load.admit(n / rate) for n in range(22 * rate)) >= 22 * least


def test_demand_counts_refusals_and_fades_when_they_stop():
    load = Load(200, 0.0)
    for n in range(1200):
        load.admit(n / 400)
    assert load.demand(3.0) == pytest.approx(400, rel=0.05)
    assert load.percent == pytest.approx(200, rel=0.05)
    assert load.demand(8.0) < 1 and load.percent == 0
