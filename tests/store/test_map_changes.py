"""Trips stay with the road that they were made on, or are set aside. They never change road."""

from datetime import timedelta
from random import Random

import pytest
from msgspec.structs import replace

from hivewise.api.device import Erased
from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap, Segment, project
from hivewise.model.context import split
from tests.store.trips import MORNING, add, erase, files_limited_to, shown


def times(store):
    """Each shared segment's typical time, to the nearest minute."""
    return {split(context)[0]: round(e.seconds / 60) for context, e in shown(store).items()}


def drive(store, segment, minutes, day=0):
    seconds = [60 * minutes + n for n in (-1, 0, 1)]
    add(store, *seconds, segment=segment, time=MORNING - timedelta(7 * day))


def edited(city, *roads, without=()):
    kept = {n: road for n, road in city.segments.items() if n not in without}
    return CityMap((kept | {road.segment: road for road in roads}).values())


@pytest.fixture
def city(city):
    """So slow when empty that a trip of some minutes is not taken for a walk."""
    return CityMap(replace(road, free_flow_s=200.0) for road in city.segments.values())


@pytest.fixture(params=["reload", "restart"])
def load(request, start):
    """Gives a store a new map in one of the two ways, and returns the store that has it."""

    def load(store, city):
        if request.param == "restart":
            return start(city=city)
        store.set_map(city)
        return store

    return load


@pytest.fixture
def store(start):
    store = start()
    drive(store, 1, 1)
    drive(store, 2, 2)
    return store


FAR = Segment(1, 41, 42, 24_000.0, 0.0, 900.0, 200.0)


def test_trips_follow_their_road_to_a_new_id_and_leave_the_old_id_free(store, city, load, start):
    new = edited(city, FAR, replace(city.segments[1], segment=41))
    store = load(store, new)
    assert (times(store), store.warnings) == ({41: 1, 2: 2}, [])
    drive(store, 1, 3)
    assert times(store) == times(start(city=new)) == {41: 1, 2: 2, 1: 3}
    store = start(city=new)
    assert erase(store, segments=[41]) == Erased(3) and times(store) == {2: 2, 1: 3}


@pytest.mark.parametrize(
    "change", [{"length_m": 400}, {"y": 300}, {"from_node": 2, "to_node": 1}], ids=str
)
def test_a_changed_road_has_its_trips_set_aside_until_it_is_back(store, city, load, start, change):
    new = edited(city, replace(city.segments[1], **change))
    store = load(store, new)
    assert (times(store), store.count) == ({2: 2}, 6)
    drive(store, 1, 3)
    store = start(city=new)
    assert times(store) == {1: 3, 2: 2}
    (warning,) = store.warnings
    assert "1 of the roads are set aside" in warning and "ids were 1)" in warning
    assert times(load(store, city)) == {1: 1, 2: 2}


def test_a_road_that_was_only_surveyed_again_keeps_its_trips(store, city, load):
    store = load(store, edited(city, replace(city.segments[1], x=1009, length_m=204)))
    assert (times(store), store.warnings) == ({1: 1, 2: 2}, [])


def test_a_map_that_is_cut_short_is_warned_of_and_loses_nothing(store, city, load):
    store = load(store, edited(city, without=range(5, 10)))
    assert store.warnings == [
        "the map has 4 segments, and the last one had 9; was the file cut short?"
    ]
    store = load(store, edited(city, without=range(2, 10)))
    assert times(store) == {1: 1} and len(store.warnings) == 2
    store = load(store, city)
    assert (times(store), store.warnings) == ({1: 1, 2: 2}, [])


def test_trips_on_a_new_road_stay_with_the_first_road_to_have_its_id(store, city, load):
    drive(store, 41, 3)
    store = load(store, edited(city, replace(FAR, segment=41)))
    assert times(store)[41] == 3
    assert 41 not in times(load(store, edited(city, replace(FAR, segment=41, y=5000))))


def test_an_area_erases_the_trips_that_were_made_there_whatever_has_their_id(store, city, load):
    store = load(store, edited(city, FAR))
    drive(store, 1, 3)
    drive(store, 1, 4)
    assert erase(store, area=Area(24_000, 0, 10)) == Erased(6) and store.warnings
    drive(store, 1, 3)
    assert erase(store, area=Area(1000, 0, 10)) == Erased(3)
    assert (times(store), store.warnings) == ({1: 3, 2: 2}, [])


def test_erasing_everything_leaves_nothing_set_aside(store, city, load, start):
    store = load(store, new := edited(city, FAR))
    erase(store)
    drive(store, 1, 3)
    assert (times(store), store.warnings) == (times(start(city=new)), []) == ({1: 3}, [])


def test_a_new_map_takes_effect_on_a_full_disk(store, city, start):
    with files_limited_to(0):
        store.set_map(new := edited(city, FAR))
        assert times(store) == {2: 2}
    assert times(start(city=new)) == {2: 2} and times(start()) == {1: 1, 2: 2}


def street(length_m, east_m=0):
    return [Segment(n, n, n + 1, 500.0 * n + east_m, 0.0, length_m(n), 30.0) for n in range(1, 41)]


@pytest.mark.parametrize("degrees", [False, True])
def test_trips_stay_through_a_change_of_coordinates(start, load, degrees):
    drive(store := start(city=CityMap(street(lambda n: 300 + 5 * n))), 13, 1)
    roads = street(lambda n: 300 + 5 * n, east_m=6000)
    if degrees:
        roads = [replace(road, x=project(10 + road.segment / 120, 56)[0]) for road in roads]
    store = load(store, CityMap(roads, geographic=degrees))
    assert (times(store), store.warnings) == ({13: 1}, [])
    store = load(store, CityMap(roads[:-1], geographic=degrees))
    assert times(store) == {13: 1}
    roads[12] = replace(roads[12], y=900)
    assert not times(load(store, CityMap(roads, geographic=degrees)))


def test_on_an_even_grid_a_new_origin_sets_trips_aside_and_an_area_still_erases_them(start, load):
    drive(store := start(city=CityMap(street(lambda _: 500))), 13, 1)
    store = load(store, CityMap(street(lambda _: 500, east_m=6000)))
    assert not times(store) and "set aside" in store.warnings[0]
    assert erase(store, area=Area(12_500, 0, 10)) == Erased(3)


@pytest.mark.parametrize("seed", range(4))
def test_under_any_run_of_maps_each_segment_has_its_own_roads_time(start, city, seed):
    """Road n always takes n minutes. Each map has some of the roads, under shuffled ids."""
    random, store, driven = Random(seed), start(), set()
    for day in range(12):
        roads = random.sample(sorted(city.segments), random.randint(3, 9))
        road_of = dict(zip(random.sample(range(1, 10), len(roads)), roads, strict=True))
        new = CityMap(replace(city.segments[road], segment=id) for id, road in road_of.items())
        if random.random() < 0.5:
            store = start(city=new)
        store.set_map(new)
        id, gone = random.sample(sorted(road_of), 2)
        seconds = [60 * road_of[id] + day / 10 + n for n in (-1, 0, 1)]
        add(store, *seconds, segment=id, time=MORNING - timedelta(7 * (day % 2)))
        driven.add(road_of[id])
        if random.random() < 0.3:
            erase(store, area=Area(1000.0 * road_of[gone], 0, 10))
            driven.discard(road_of[gone])
        found = {split(context)[0]: e.seconds for context, e in shown(store).items()}
        expected = {id: 60 * road for id, road in road_of.items() if road in driven}
        assert found == pytest.approx(expected, rel=0.05)
