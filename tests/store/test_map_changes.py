"""Trips stay with the road that they were made on, or are set aside. They never change road."""

from contextlib import suppress
from datetime import timedelta
from random import Random

import pytest
from msgspec.structs import replace

from hivewise.api.device import Erased
from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap, Segment, project
from hivewise.model.context import split
from hivewise.node.store.erase import run as erasing
from hivewise.node.store.sqlite.database import FILE_NAME, Database, StoreUnwritable
from tests.store.trips import (
    MORNING,
    add,
    add_again,
    erase,
    files_limited_to,
    refusing_commits,
    replace_store,
    shown,
    trip,
)


def times(store):
    """Each shared segment's typical time, to the nearest minute."""
    return {split(context)[0]: round(e.seconds / 60) for context, e in shown(store).items()}


def drive(store, segment, minutes, day=0):
    seconds = [60 * minutes + n for n in (-1, 0, 1)]
    add_again(store, *seconds, segment=segment, time=MORNING - timedelta(7 * day))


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


UNEVEN = street(lambda n: (300 if n % 4 == 0 else 900) + 3 * n)
CHANGES = {
    "ids": lambda road: replace(road, segment=road.segment + 100),
    "survey": lambda road: replace(road, y=road.y + (15 if road.segment % 2 else -15)),
    "junctions": lambda r: replace(r, from_node=r.from_node + 900, to_node=r.to_node + 900),
    "near origin": lambda road: replace(road, x=road.x + 30),
    "far origin": lambda road: replace(road, x=road.x + 5000),
}


@pytest.mark.parametrize("second", CHANGES)
@pytest.mark.parametrize("first", CHANGES)
@pytest.mark.sweep(quick_every=5)
def test_two_changes_that_each_keep_trips_keep_them(start, load, first, second):
    store, roads = start(city=CityMap(UNEVEN)), UNEVEN
    drive(store, 12, 1)
    for change in (first, second):
        store = load(store, CityMap(roads := list(map(CHANGES[change], roads))))
    assert (times(store), store.warnings) == ({roads[11].segment: 1}, [])
    assert times(load(store, CityMap(UNEVEN))) == {12: 1}


def test_small_surveys_do_not_add_up_to_a_road_of_another_length(store, city, load):
    for length_m, expected in ((209, {1: 1, 2: 2}), (218, {1: 1, 2: 2}), (227, {2: 2})):
        store = load(store, edited(city, replace(city.segments[1], length_m=length_m)))
        assert times(store) == expected


def test_a_closed_road_is_carried_to_a_new_origin(start, load):
    store = start(city=CityMap(UNEVEN))
    for segment in (5, 25):
        drive(store, segment, 1)
    moved = list(map(CHANGES["far origin"], UNEVEN))
    for roads in (UNEVEN, moved):
        store = load(store, CityMap(road for road in roads if road.segment not in (5, 25)))
    assert erase(store, area=Area(12_500, 0, 10)) == Erased(0)  # where 25 was, and 15 is
    assert erase(store, area=Area(7500, 0, 10)) == Erased(3)
    assert times(load(store, CityMap(moved))) == {25: 1}


def test_an_area_does_not_take_trips_whose_junction_ids_another_road_now_has(start, load):
    def both_ways(first):
        for r in UNEVEN:
            ends = r.from_node + first, r.to_node + first
            yield replace(r, from_node=ends[0], to_node=ends[1])
            yield replace(r, segment=r.segment + 100, from_node=ends[1], to_node=ends[0])

    drive(store := start(city=CityMap(both_ways(10))), 5, 1)
    store = load(store, CityMap(both_ways(0)))
    assert erase(store, area=Area(7500, 0, 10)) == Erased(0)
    assert erase(store, area=Area(2500, 0, 10)) == Erased(3)


def shifted(city):
    return CityMap(replace(road, segment=n - 1) for n, road in city.segments.items())


@pytest.mark.parametrize("filters", [{"segments": [1]}, {"area": Area(1000, 0, 10)}], ids=str)
def test_an_erase_that_waits_for_the_disk_keeps_to_its_road(
    store, city, load, monkeypatch, filters
):
    def refuse(*_):
        raise StoreUnwritable("the disk is full")

    with monkeypatch.context() as full:
        full.setattr(Database, "transaction", refuse)
        assert erase(store, **filters).pending
        store = load(store, shifted(city))
        assert times(store) == {1: 2}
    store.tend(store.today)
    assert (times(store), store.count) == ({1: 2}, 3)


def test_a_longer_export_in_the_new_ids_adds_only_what_is_new(store, city, load):
    log = [replace(trip(200 + n, 3), id=None, repeat=1) for n in range(2)]
    store.add([log])
    store = load(store, shifted(city))
    named = trip(59, 1)
    again = [replace(o, segment=o.segment - 1) for o in (*log, named, trip(203, 3))]
    assert [(r.stored, r.conflict) for r in store.add([again, [named]])[0]] == [
        (1, None),
        (0, None),
    ]
    assert store.count == 9


@pytest.mark.parametrize("away", [False, True])
def test_a_trip_that_waits_for_a_step_goes_on_waiting(store, city, load, away):
    before = list(shown(store).values())
    add(store, 90)
    if away:
        store = load(store, edited(city, without=[1]))
    store = load(store, shifted(city))
    assert sorted(shown(store).values(), key=lambda e: e.seconds) == before


def test_trips_from_before_and_while_a_road_was_away_wait_together(store, city, load):
    before = shown(store)
    add(store, 90)
    add(store := load(store, edited(city, without=[1])), 45)
    assert shown(load(store, city)) == before


def test_an_area_takes_no_trips_by_the_coordinates_of_another_map(start, load):
    drive(store := start(city=CityMap(UNEVEN)), 15, 1)
    moved = map(CHANGES["junctions"], map(CHANGES["far origin"], UNEVEN))
    store = load(store, CityMap(map(CHANGES["ids"], moved)))
    assert erase(store, area=Area(7500, 0, 10)) == Erased(0, unplaced=[15])


def test_roads_that_keep_only_their_ids_show_a_new_origin(start, load):
    drive(store := start(city=CityMap(UNEVEN)), 15, 1)
    store = load(store, CityMap(map(CHANGES["junctions"], map(CHANGES["far origin"], UNEVEN))))
    assert times(store) == {15: 1}
    assert erase(store, area=Area(7500, 0, 10)) == Erased(0)
    assert erase(store, area=Area(12_500, 0, 10)) == Erased(3)


@pytest.mark.parametrize("service_road", ["none", "before", "after it closed"])
def test_new_ids_and_a_survey_at_once_are_followed_but_not_to_a_service_road(
    start, load, service_road
):
    main = next(road for road in UNEVEN if road.segment == 15)
    beside = replace(main, segment=90, y=5.0)
    drive(store := start(city=CityMap(UNEVEN + [beside] * (service_road == "before"))), 15, 1)
    others = [road for road in UNEVEN if road is not main]
    if service_road == "after it closed":
        store = load(store, CityMap(others))
    roads = [*others, main if service_road == "none" else beside]
    store = load(store, CityMap(map(CHANGES["ids"], map(CHANGES["survey"], roads))))
    assert times(store) == ({115: 1} if service_road == "none" else {})


def test_an_erase_of_thousands_of_roads_needs_no_room_to_wait(start, data):
    ids = range(4_100_000_000, 4_100_003_000)
    city = CityMap(Segment(n, n, n + 1, n % 60 * 100.0, 0.0, 90.0, 9.0) for n in ids)
    (store := start(city=city)).add([[trip(12, n) for n in ids]])
    with files_limited_to((data / "controls.1").stat().st_size):
        assert erase(store, area=Area(3000, 0, 4000)).pending
    assert start(city=city).count == 0


def test_a_private_area_holds_through_new_ids_and_then_a_survey(store, city, load):
    store.set_private_areas([Area(1000, 0, 10)])
    store = load(store, new := shifted(city))
    store = load(store, CityMap(replace(road, y=5) for road in new.segments.values()))
    assert (times(store), store.warnings) == ({1: 2}, [])


def test_on_an_even_grid_a_new_origin_sets_trips_aside_and_an_area_s_erase_names_them(start, load):
    """It may be the same street, cut 12 roads further on. Then they are not in that area."""
    drive(store := start(city=CityMap(street(lambda _: 500))), 13, 1)
    store = load(store, CityMap(street(lambda _: 500, east_m=6000)))
    assert not times(store) and "set aside" in store.warnings[0]
    assert erase(store, area=Area(12_500, 0, 10)) == Erased(0, unplaced=[13])
    assert erase(store, segments=[13]) == Erased(3)


def test_an_even_grid_that_moves_by_no_whole_block_keeps_trips_and_an_area_erases_them(start, load):
    drive(store := start(city=CityMap(street(lambda _: 500))), 13, 1)
    store = load(store, CityMap(street(lambda _: 500, east_m=6100)))
    assert times(store) == {13: 1}
    assert erase(store, area=Area(12_600, 0, 10)) == Erased(3)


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


@pytest.mark.parametrize("driven_before", [False, True])
@pytest.mark.parametrize(("meant_at", "left"), [(2000, {1: 1, 2: 3}), (3000, {1: 1})])
def test_an_erase_by_an_id_that_names_two_roads_must_say_which(
    store, city, load, meant_at, left, driven_before
):
    if driven_before:
        drive(store, 3, 3)
    still_open = edited(city, without=[2]).segments.values()
    store = load(store, CityMap(replace(r, segment=n) for n, r in enumerate(still_open, 1)))
    if not driven_before:
        drive(store, 2, 3)
    with pytest.raises(ValueError, match=r"two roads .*: 2\."):
        erase(store, segments=[1, 2])
    assert (times(store), store.count) == ({1: 1, 2: 3}, 9)
    assert erase(store, segments=[2], area=Area(meant_at, 0, 10)) == Erased(3)
    assert times(store) == left
    assert erase(store, segments=[2]) == Erased(3)


def test_a_missed_erase_by_an_id_of_two_roads_spares_one(store, city, start, stop, data):
    new = edited(city, replace(city.segments[2], segment=1), without=[2])
    store.set_map(new)
    stop()
    copy = (data / FILE_NAME).read_bytes()
    replace_store(data)
    erase(start(city=new), segments=[1])
    stop()
    replace_store(data, copy)
    assert start(city=new).count >= 3


@pytest.mark.parametrize(("area", "erased"), [(Area(2000, 0, 990), 3), (Area(2500, 0, 600), 6)])
def test_an_area_round_a_closed_road_does_not_take_the_next_that_has_its_id(
    store, city, load, area, erased
):
    drive(store, 3, 3)
    still_open = edited(city, without=[2]).segments.values()
    store = load(store, CityMap(replace(r, segment=n) for n, r in enumerate(still_open, 1)))
    with pytest.raises(ValueError, match="holds the middle"):
        erase(store, segments=[2], area=Area(2500, 0, 490))
    assert erase(store, segments=[2], area=area) == Erased(erased)
    assert times(store) == ({1: 1, 2: 3} if erased == 3 else {1: 1})


@pytest.mark.parametrize("driven_before", [False, True])
@pytest.mark.parametrize("meant_at", [2000, 3000])
def test_such_an_erase_spares_the_other_road_when_it_is_repeated(
    store, city, load, meant_at, driven_before
):
    if driven_before:
        drive(store, 3, 3)
    still_open = edited(city, without=[2]).segments.values()
    store = load(store, CityMap(replace(r, segment=n) for n, r in enumerate(still_open, 1)))
    if not driven_before:
        drive(store, 2, 3)
    assert erase(store, segments=[2], area=Area(meant_at, 0, 990)) == Erased(3)
    with suppress(ValueError):  # if the area holds the middle of no road that is left
        assert erase(store, segments=[2], area=Area(meant_at, 0, 990)) == Erased(0)
    assert store.count == 6


def test_such_an_erase_spares_a_parallel_street_that_took_the_id(store, city, load):
    beside = replace(city.segments[2], segment=77, from_node=770, to_node=771, y=40.0)
    store = load(store, CityMap([*city.segments.values(), beside]))
    drive(store, 77, 3)
    store = load(store, edited(city, replace(beside, segment=2)))
    assert erase(store, segments=[2], area=Area(2000, 0, 10)) == Erased(3)
    assert times(store) == {1: 1, 2: 3}


def test_such_an_erase_never_takes_only_a_road_s_later_trips(store, city, load):
    roads = city.segments.values()
    store = load(store, CityMap(replace(r, segment=r.segment + 100) for r in roads))
    drive(store, 102, 2)
    before = store.count
    with pytest.raises(ValueError, match="middle"):
        erase(store, segments=[102], area=Area(2040, 0, 10))
    assert store.count == before


def test_such_an_erase_spares_a_parallel_street_that_was_first_driven_later(store, city, load):
    beside = replace(city.segments[2], from_node=770, to_node=771, y=40.0, length_m=300.0)
    store = load(store, edited(city, beside))
    drive(store, 2, 3)
    assert erase(store, segments=[2], area=Area(2000, 0, 10)) == Erased(3)


def test_such_an_erase_takes_all_of_a_rebuilt_road_though_it_had_another_id(store, city, load):
    rebuilt = edited(city, replace(city.segments[2], x=2060.0, length_m=400.0))
    other_ids = CityMap(replace(r, segment=r.segment + 100) for r in rebuilt.segments.values())
    for then, segment in (rebuilt, 2), (other_ids, 102):
        drive(store := load(store, then), segment, 3 + segment // 100)
    assert erase(load(store, rebuilt), segments=[2], area=Area(2060, 0, 10)) == Erased(9)


def test_such_an_erase_need_only_reach_the_road_if_it_names_its_trips(store, city, load):
    store.add([[replace(trip(70, segment=2), id="mine")]])
    roads = city.segments.values()
    store = load(store, CityMap(replace(r, segment=r.segment + 100) for r in roads))
    assert erase(store, ids=["mine"], segments=[102], area=Area(2040, 0, 10)) == Erased(1)


def test_such_an_erase_names_what_it_left_of_a_road_that_grew_at_each_end_in_turn(
    store, city, load
):
    once = replace(city.segments[2], to_node=771, x=2080.0, length_m=360.0)
    twice = replace(once, from_node=770, x=2030.0, length_m=460.0)
    for road, minutes in (once, 3), (twice, 4):
        drive(store := load(store, edited(city, road)), 2, minutes)
    assert erase(store, segments=[2], area=Area(2030, 0, 10)) == Erased(3, unplaced=[2])
    assert erase(store, segments=[2]) == Erased(6)


def test_such_an_erase_spares_a_fork_of_the_closed_road(store, city, load):
    fork = replace(city.segments[2], to_node=771, y=60.0, length_m=300.0)
    drive(store := load(store, edited(city, fork)), 2, 3)
    assert erase(store, segments=[2], area=Area(2000, 0, 10)) == Erased(3)


def test_before_any_new_ids_an_area_need_only_reach_a_named_road(store):
    assert erase(store, segments=[2], area=Area(3000, 0, 990)) == Erased(3)


def test_an_erase_takes_a_rebuilt_roads_old_and_new_trips(store, city, load):
    store = load(store, edited(city, replace(city.segments[1], length_m=400.0)))
    drive(store, 1, 3)
    assert erase(store, segments=[1]) == Erased(6)


def test_an_erase_by_a_map_that_the_disk_refused_keeps_to_its_road(
    store, city, load, start, monkeypatch
):
    new = shifted(city)
    with refusing_commits(monkeypatch):
        store = load(store, new)
        assert times(store) == {0: 1, 1: 2} and erase(store, segments=[1]).pending
    store = start(city=new)
    assert (times(store), store.count) == ({0: 1}, 3)


@pytest.fixture(params=[False, True], ids=["few roads", "too many to list"])
def is_listed(request, monkeypatch):
    if request.param:
        monkeypatch.setattr(erasing, "_MOST_LISTED", 0)
    return not request.param


@pytest.mark.parametrize("filters", [{"segments": [1]}, {"area": Area(2000, 0, 10)}])
@pytest.mark.parametrize("map_put_back", [False, True])
def test_a_waiting_erase_keeps_to_its_road_in_a_copy_from_before_the_map(
    store, city, start, stop, data, monkeypatch, is_listed, map_put_back, filters
):
    copy = (data / FILE_NAME).read_bytes()
    store.set_map(new := shifted(city))
    with refusing_commits(monkeypatch):
        assert times(store) == {0: 1, 1: 2} and erase(store, **filters).pending
    stop()
    replace_store(data, copy)
    store = start(city=city if map_put_back else new)
    if map_put_back and not is_listed and "segments" in filters:  # nothing tells what it meant
        assert (times(store), store.count, store.wishes.lost) == ({}, 6, True)
    else:
        assert (times(store), store.count) == ({1: 1} if map_put_back else {0: 1}, 3)


def test_a_waiting_erase_spares_another_road_that_a_copy_has_under_the_same_key(
    start, stop, city, data, monkeypatch
):
    start()
    empty = (data / FILE_NAME).read_bytes()
    drive(start(), 1, 1)
    stop()
    copy = (data / FILE_NAME).read_bytes()
    replace_store(data, empty)
    drive(store := start(city=(new := shifted(city))), 1, 2)
    with refusing_commits(monkeypatch):
        erase(store, segments=[1])
        store.set_map(edited(new, without=[8]))
    stop()
    replace_store(data, copy)
    assert start(city=new).count == 3


def test_trips_that_a_waiting_erase_missed_in_an_old_copy_are_not_shared_on_their_return(
    store, start, stop, data, monkeypatch
):
    copy = (data / FILE_NAME).read_bytes()
    drive(store, 3, 3)
    latest = (data / FILE_NAME).read_bytes()
    with refusing_commits(monkeypatch):
        assert erase(store, segments=[3]).pending
    for content in (copy, latest):
        stop()
        replace_store(data, content)
        assert 3 not in times(start())
