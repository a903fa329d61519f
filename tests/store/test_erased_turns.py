"""A leg that stays after an erase does not show that the rider went on into the erased place."""

from contextlib import nullcontext
from datetime import timedelta

import pytest
from msgspec.structs import replace

from hivewise.model.areas import Area
from tests.store.trips import MORNING, ROAD, erase, full_disk, replace_store, shown, trip

PLACES = [{"area": Area(2000.0, 0, 10)}, {"segments": [2]}]
LAST_WEEK = MORNING - timedelta(7)


def turns_into(exit, time=MORNING):
    return [
        replace(trip(60 + n + exit / 10, time=time), id=None, next_segment=exit) for n in range(3)
    ]


def stored_exits(store):
    trips = (trip for some in store._stored.table.scan() for trip in some)
    return [
        exit and exit[0] for t in trips for exit in [store._stored.roads.exit_of(t.road, t.exit)]
    ]


@pytest.mark.parametrize("disk", [nullcontext, full_disk])
@pytest.mark.parametrize("place", PLACES)
def test_a_road_that_was_only_turned_into_is_forgotten(start, place, disk):
    (store := start()).add([turns_into(2) + turns_into(5)])
    with disk():
        assert erase(store, **place).erased == 0
        assert 2 not in [turn.exit for turn in shown(store)[ROAD].turns]
    store = start()
    assert stored_exits(store) == [None] * 3 + [5] * 3
    assert store._database.select("SELECT sent_as FROM roads") == [(1,), (5,)]
    assert store._stored.model.cells[ROAD].exits == (5,)


@pytest.mark.parametrize("place", PLACES)
def test_only_the_turns_that_meet_the_other_filters_go(start, place):
    (store := start()).add([[*turns_into(2, LAST_WEEK), *turns_into(2), trip(9, 2, LAST_WEEK)]])
    assert erase(store, since=MORNING - timedelta(1), **place).erased == 0
    assert stored_exits(start()) == [2] * 3 + [None] * 4


def test_an_older_store_that_is_put_back_loses_those_turns_again(start, stop, data):
    start().add([[*turns_into(2), *turns_into(5), trip(9, 3)]])
    stop()
    older = (data / "observations.db").read_bytes()
    assert erase(start(), segments=[2, 3]).erased == 1
    stop()
    replace_store(data, older)
    assert stored_exits(store := start()) == [None] * 3 + [5] * 3
    assert shown(store) and not store.warnings
