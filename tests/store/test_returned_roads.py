"""A road that release 0.5.0 set aside returns with answers a whole step from its last."""

import pytest
from msgspec.structs import replace

from hivewise.model.cells import counted_in
from hivewise.model.citymap import CityMap
from hivewise.node.store.learn.cache import Cache
from tests.store.trips import ROAD, add, erase, shown, trip


@pytest.fixture
def returned(start, city, monkeypatch):
    """As a conversion leaves such a road: with no cells or counts, last seen on a `lost` map."""

    def returned():
        with monkeypatch.context() as earlier:
            earlier.setattr(Cache, "move", lambda cache, moves: cache.drop({a for a, _ in moves}))
            store = start(city=CityMap(road for n, road in city.segments.items() if n != 1))
        roads = store._stored.roads
        (key,) = roads.described()
        row = roads.row(key)
        described = replace(row.described, seen=replace(row.described.seen, map="lost 1"))
        roads._put(key, replace(row, described=described))
        store.tend(store.today)
        return start()

    return returned


def behind(store):
    """The trips that the road's answer rests on."""
    return set(counted_in(store._stored.model.cells[ROAD])) if ROAD in shown(store) else set()


@pytest.mark.sweep(quick_every=7)
@pytest.mark.parametrize("published", [3, 4, 5, 6, 20])
@pytest.mark.parametrize("waiting", [0, 1, 2])
def test_no_later_answer_is_one_or_two_trips_from_its_last(start, returned, published, waiting):
    add(store := start(), *range(50, 50 + published))
    add(store, *range(70, 70 + waiting))
    last, store = behind(store), returned()
    assert len(last) == published and store.count == published + waiting
    assert bool(behind(store)) == (store.count not in (4, 5))
    for seconds in range(72, 78):
        assert not behind(store) or len(behind(store) ^ last) not in (1, 2)
        add(store := start(mode="car" if seconds % 2 else None), seconds)
        store = start()
    assert behind(store)


def test_an_erased_row_s_number_leaves_no_later_one_out(start, returned):
    add(start(), 50, 51, 52, 53)
    erase(store := returned(), ids=[trip(seconds).id for seconds in range(50, 54)])
    add(store, 60, 61, 62, 63)
    erase(store, ids=[trip(63).id])
    assert len(behind(store)) == 3
