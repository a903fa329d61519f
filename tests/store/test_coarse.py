"""Coarse answers follow the rules for steps and erasing, and come from stores that are there."""

from datetime import timedelta
from itertools import combinations
from math import exp
from random import Random

import numpy as np
import pytest

from hivewise.model.citymap import CityMap, Segment
from hivewise.model.context import ANY_HOUR, BY_CLASS, context_of, split
from hivewise.model.history import trips_of
from hivewise.model.paces import pace_of
from hivewise.model.publishing import Model
from hivewise.model.rhythm import LEVEL, UNKNOWN
from hivewise.node.store.learn import stored_model
from tests.store.trips import MORNING, TODAY, by_hour, erase, settled, trip

ROAD = context_of(1, ANY_HOUR)
NOON = MORNING.replace(hour=12) - timedelta(days=4)


@pytest.fixture
def city():
    """One zone of like roads."""
    return CityMap(Segment(n, 2 * n, 2 * n + 1, 5.0 * n, 0.0, 200.0, 20.0) for n in range(1, 61))


def drive(store, seconds, hours, segment=1):
    """One trip, so many hours after a weekday's noon, in the rain."""
    store.add([[trip(seconds, segment, NOON + timedelta(hours=hours), f"{segment}@{hours}")]])


def coarse(store):
    model = store.snapshot()
    return {context: model.estimates[context] for context in model.coarse}


def classes(store):
    return [said for context, said in coarse(store).items() if split(context)[1] >= BY_CLASS]


def test_three_trips_in_three_hours_give_a_road_its_pace(start):
    store = start()
    for hours in range(3):
        assert not store.snapshot().estimates
        drive(store, 55.0 + hours, hours)
    assert list(store.snapshot().estimates) == [ROAD]
    assert coarse(store)[ROAD].seconds == pytest.approx(100 * 56 / 20 / 1.2 / 1.15, rel=0.17)


@pytest.mark.parametrize("order", [range(9), range(8, -1, -1), (4, 5, 6, 0, 1, 7, 2, 8, 3)])
def test_it_moves_by_threes_in_any_order_and_through_restarts(start, order):
    seen = []
    for count, hours in enumerate(order, 1):
        drive(start(), 20.0 + 7 * count, hours - 4)
        seen.append(coarse(start()).get(ROAD))
    assert seen == [None, None, *[seen[2]] * 3, *[seen[5]] * 3, seen[8]]
    assert len({seen[2], seen[5], seen[8]}) == 3


def test_it_gives_way_to_an_hour_and_returns_when_that_is_erased(start):
    store = start()
    for hours in 0, 0.1, 1, 2:
        drive(store, 40.0 + hours, hours)
    before = coarse(store)
    drive(store, 45.0, 0.2)
    assert before and not coarse(store) and len(store.snapshot().estimates) == 1
    erase(store, ids=["1@0.2"])
    assert settled(store).snapshot().estimates == before


def test_an_erase_leaves_what_the_other_trips_would_have_given(start, tmp_path):
    store = start()
    for hours in range(4):
        drive(store, 75.0 if hours == 1 else 40.0 + hours, hours)
    before = coarse(store)
    erase(store, ids=["1@1"])
    after, other = coarse(settled(store)), start(tmp_path / "other")
    for hours in 0, 2, 3:
        drive(other, 40.0 + hours, hours)
    assert before != after == coarse(other) != {}


@pytest.mark.parametrize("seed", range(40))
def test_no_sum_of_a_roads_answers_leaves_under_three_trips(city, seed):
    """Every set of trips that was ever behind an answer, with no help from rounding."""
    random, model, sets = Random(seed), Model(TODAY, roads=city.segments), set()
    times = iter(random.sample(range(20, 60), 40))
    for _ in range(10):
        batch = [
            (context_of(1, 4 * random.randrange(5)), TODAY.toordinal() - random.randrange(5), s)
            for _, s in zip(range(random.choice((1, 1, 2, 3))), times, strict=False)
        ]
        model.apply(model.learn(batch, 1))
        histories = [cell.history for cell in model.cells.values()]
        for history in *histories, b"".join(cell.taken for cell in model.cells.values()):
            sets.add(frozenset(round(exp(value)) for _, value in trips_of(history)))
    trips = sorted(frozenset().union(*sets))
    known = np.array([[one in some for one in trips] for some in sets], float)
    rank = np.linalg.matrix_rank(known)
    for two in combinations(np.eye(len(trips)), 2):
        assert np.linalg.matrix_rank([*known, *two]) == rank + 2


def test_a_class_needs_three_roads_and_goes_with_any_of_them(start):
    store = start()
    for segment in 1, 2, 3:
        assert not classes(store)
        for hours in range(3):
            drive(store, 55.0, hours, segment)
    (said,) = classes(store)
    assert said.seconds == pytest.approx(200, rel=0.17) and said.hours is None
    erase(store, segments=[2])
    assert not classes(settled(store)) and len(coarse(store)) == 2


def test_a_store_from_before_has_them_with_no_new_import(start, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(stored_model, "REVISION", stored_model.REVISION - 1)
        patch.setattr("hivewise.model.publishing.with_threes", lambda *_: {})
        store = start()
        for hours in range(3):
            drive(store, 50.0, hours)
        assert not coarse(store)
        store = start()
    assert list(coarse(settled(start()))) == [ROAD]


def rides(days):
    """Along all roads. Hour 13 takes a half longer than hours 12 and 14."""
    return [
        trip(
            seconds,
            segment,
            NOON + timedelta(days=-7 * day, hours=hours),
            f"{segment}:{day}:{hours}",
        )
        for day in range(days)
        for segment in range(1, 61)
        for hours, seconds in ((0, 30.0), (1, 45.0), (2, 30.0))
    ]


def test_a_box_learns_its_hours_and_a_phone_tells_none(start, tmp_path):
    (box := start(is_box=True)).add([rides(3)])
    ((hours,),) = [{said.hours for said in classes(box)}]
    assert pace_of(4 * 12) == pace_of(4 * 13) and hours[3] == UNKNOWN
    assert exp((hours[13] - hours[12]) / 100) == pytest.approx(1.5, rel=0.05) and hours[12] < LEVEL
    (phone := start(tmp_path / "phone")).add([rides(3)])
    assert [said.hours for said in classes(phone)] == [None]
    assert by_hour(phone.snapshot().estimates) == by_hour(box.snapshot().estimates)


def test_an_hour_that_only_two_vehicles_drove_is_not_told(start):
    (box := start(is_box=True)).add([rides(2)])
    assert [said.hours for said in classes(box)] == [None]
