"""A phone keeps the ends of its trips to itself, and where their hour changed."""

from collections import Counter
from datetime import UTC, datetime, timedelta
from random import Random

import pytest
from msgspec.structs import replace

from hivewise.api.device import Switches, Withheld
from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap, project
from hivewise.model.ends import Ends, driven
from hivewise.node.store.learn.freshness import Freshness
from tests.store.commutes import STREET, drive, roads_of
from tests.store.trips import anew, erase, settled, shown

ROUTE = range(10, 40)
MORNING = datetime(2020, 1, 6, 8, 15)
MORNINGS = [MORNING - timedelta(7 * n) for n in range(6)]
COMMUTES = [leg for morning in MORNINGS for leg in drive(ROUTE, morning)]


def hidden(legs, secret=b"s", city=STREET):
    return Ends(secret, city).plus(map(driven, legs)).hidden


@pytest.fixture
def phone(start):
    return lambda city=STREET, **more: start(city=city, freshness=Freshness(UTC, **more))


def test_what_is_hidden_is_secret_and_within_1000_m_of_an_end():
    at_home, at_work = Counter(), Counter()
    for secret in range(400):
        roads = hidden(drive(ROUTE, MORNING), secret.to_bytes(2))
        assert {10, 39} <= roads <= {*range(10, 15), *range(35, 40)}
        at_home[sum(road < 25 for road in roads)] += 1
        at_work[sum(road > 25 for road in roads)] += 1
    assert sorted(at_home) == [1, 2, 3, 4, 5] and max(at_home.values()) < 0.4 * 400
    assert sorted(at_work) == [1, 2]


def test_driving_it_again_or_back_shows_no_more_of_home():
    for secret in range(50):
        once = hidden(drive(ROUTE, MORNING), bytes([secret]))
        back = drive(reversed(ROUTE), MORNING.replace(hour=17))
        assert hidden(COMMUTES + back, bytes([secret])) == once


def test_the_reach_is_in_metres_on_a_map_in_degrees():
    degrees = 200 / 55_597  # of longitude, at 60 degrees north
    places = ((road, project(road.segment * degrees, 60)) for road in STREET.segments.values())
    city = CityMap((replace(road, x=x, y=y) for road, (x, y) in places), geographic=True)
    found = {road for n in range(30) for road in hidden(COMMUTES, bytes([n]), city)}
    assert found & set(range(25)) == set(range(10, 15))


def in_whole_minutes(legs):
    return [replace(leg, time=leg.time.replace(second=0)) for leg in legs]


@pytest.mark.parametrize(
    "legs",
    [
        in_whole_minutes(drive(ROUTE, MORNING, 13)),
        in_whole_minutes(drive(reversed(ROUTE), MORNING, 13)),
        drive(reversed(ROUTE), MORNING),
        drive(ROUTE, MORNING) + drive(ROUTE, MORNING + timedelta(seconds=20), 28),
        [
            *drive(range(10, 25), MORNING),
            replace(drive([25], MORNING + timedelta(seconds=450))[0], seconds=900),
            *drive(range(26, 40), MORNING + timedelta(seconds=1350)),
            *drive(ROUTE, MORNING + timedelta(seconds=10)),
        ],
        drive(ROUTE, MORNING.replace(hour=23, minute=55)),
        drive(ROUTE, MORNING, 1500),
        [leg for leg in drive(ROUTE, MORNING) if leg.segment not in (12, 38)],
    ],
    ids=[
        "minutes",
        "minutes, back",
        "back",
        "two logs",
        "overtaken",
        "midnight",
        "long",
        "lost signal",
    ],
)
def test_a_trip_is_found_however_it_was_logged(legs):
    roads = hidden(legs)
    assert {10, 39} <= roads and not roads & set(range(18, 33))


@pytest.mark.parametrize(
    "legs",
    [
        drive([10, 11], MORNING),
        drive([10, 10, 10, 10], MORNING),
        drive([10, 12, 14, 16], MORNING),
        [replace(leg, seconds=30) for leg in drive(ROUTE, MORNING, 330)],
    ],
    ids=["two legs", "one road", "not joined", "stops"],
)
def test_observations_that_are_no_trip_are_neither_hidden_nor_shifted(legs):
    ends = Ends(b"s", STREET).plus(map(driven, legs))
    assert not ends.hidden and not ends.hours


def test_a_trip_whose_legs_all_have_its_time_of_departure_has_ends_and_no_shift():
    legs = [replace(leg, time=MORNING) for leg in drive(ROUTE, MORNING)]
    ends = Ends(b"s", STREET).plus(map(driven, legs))
    assert {10, 39} <= ends.hidden <= {*range(10, 15), *range(35, 40)} and not ends.hours


@pytest.mark.parametrize("lost", [range(11, 20), range(12, 20), range(12, 38), range(11, 38)])
def test_the_ends_stay_hidden_however_long_the_tunnel(lost):
    roads = hidden([leg for leg in drive(ROUTE, MORNING) if leg.segment not in lost])
    assert {10, 39} <= roads and not roads & set(range(26, 34))


def test_the_hour_changes_once_in_a_trip_across_midnight():
    for day in range(40):
        legs = drive(range(60), datetime(2020, 1, 1, 23, 45) + timedelta(day))
        ends = Ends(b"s", STREET).plus(map(driven, legs))
        hours = [ends.shifted(leg).time.hour for leg in legs]
        assert hours == sorted(hours, reverse=True)


def test_the_hour_changes_at_a_secret_place_on_each_day():
    errors_s = []
    for day in range(300):
        legs = drive(range(60), datetime(2020, 1, 1, 8, 45) + timedelta(day))
        ends = Ends(b"s", STREET).plus(map(driven, legs))
        hours = [ends.shifted(leg).time.hour for leg in legs]
        assert hours == sorted(hours)
        errors_s.append(abs(30 * (hours.index(9) - 30)))
    assert max(errors_s) <= 600 and sum(error <= 120 for error in errors_s) < 0.3 * 300


def into_the_rain(leaves):
    legs = drive(range(60), leaves)
    return [replace(leg, weather="clear") for leg in legs[:30]] + legs[30:]


def test_the_weather_changes_at_a_secret_place_on_each_day():
    errors_s = []
    for day in range(300):
        legs = into_the_rain(MORNING + timedelta(day))
        ends = Ends(b"s", STREET).plus(map(driven, legs))
        weathers = [ends.shifted(leg).weather for leg in legs]
        assert weathers == sorted(weathers)
        errors_s.append(abs(30 * (weathers.index("rain") - 30)))
    assert max(errors_s) <= 600 and sum(error <= 120 for error in errors_s) < 0.3 * 300


@pytest.mark.parametrize("seed", range(3))
def test_neither_order_nor_a_restart_changes_where_the_weather_does(phone, seed, monkeypatch):
    monkeypatch.setattr(
        "hivewise.node.store.learn.cache.too_like", lambda *_: False
    )  # nothing waits
    store, legs = phone(), [leg for morning in MORNINGS for leg in into_the_rain(morning)]
    Random(seed).shuffle(legs)
    for first in range(0, len(legs), 40):
        store.add([legs[first : first + 40]])
    whole = Ends(store.wishes.secret, STREET).plus(map(driven, legs))
    expected = Counter(whole.shifted(leg).context for leg in legs)
    assert expected != Counter(leg.context for leg in legs)
    for _ in ("running", "restarted"):
        cells = settled(store)._stored.model.cells.items()
        assert {c: cell.evidence.count + cell.waiting for c, cell in cells} == expected
        store = phone()


@pytest.mark.parametrize(("leg_s", "roads"), [(200, range(27, 33)), (30, range(29, 32))])
def test_rows_that_may_have_joined_by_chance_keep_their_weathers(leg_s, roads):
    legs = [replace(leg, seconds=30) for leg in drive(roads, MORNING, leg_s)]
    legs = [replace(leg, weather="fog") if leg.segment < 30 else leg for leg in legs]
    ends = Ends(b"s", STREET).plus(map(driven, legs))
    assert list(map(ends.shifted, legs)) == legs


def test_a_leg_on_a_road_that_no_map_has_is_kept_and_changes_no_end(phone):
    (store := phone()).set_private_areas([Area(5100, 0, 10)])
    store.add([COMMUTES])
    before = roads_of(store)
    store.add([drive([1000, 1001, 1002], MORNING)])
    assert roads_of(store) == before == roads_of(phone())


def test_a_store_withholds_them_and_says_so(phone):
    (store := phone()).add([COMMUTES])
    ends = sorted(set(ROUTE) - roads_of(store))
    assert {10, 39} <= set(ends) and len(ends) <= 7
    assert store.withheld() == [Withheld(road, "trip_end", 1) for road in ends]
    store.set_private_areas([Area(2100, 0, 10)])
    store.switch(Switches(share=False))
    why = {road.segment: road.why for road in store.withheld()}
    assert (why[10], why[25], why[39]) == ("private_area", "not_sharing", "trip_end")


def test_a_fleet_may_turn_it_off_and_stored_trips_are_covered_when_it_is_on(phone, start):
    start(city=STREET).add([COMMUTES])
    assert not {10, 39} & roads_of(phone())
    assert roads_of(phone(hide_ends=False)) == set(ROUTE)


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("may_wait", [0, 4])  # two that moved, and two new ones
def test_neither_order_nor_pieces_nor_a_restart_change_what_is_hidden_or_its_hour(
    phone, seed, monkeypatch, may_wait
):
    """The trips cross 09:00, and a leg may be learned before it is known to be part of one."""
    if not may_wait:  # otherwise legs that change their hour wait for a step
        monkeypatch.setattr("hivewise.node.store.learn.cache.too_like", lambda *_: False)
    monkeypatch.setattr("secrets.token_bytes", Random(seed).randbytes)
    random, store = Random(seed), phone()
    legs = [replace(leg, time=leg.time + timedelta(minutes=38)) for leg in COMMUTES]
    random.shuffle(legs)
    for first in range(0, len(legs), 7):
        store.add([legs[first : first + 7]])
    whole = Ends(store.wishes.secret, STREET).plus(map(driven, legs))
    expected = Counter(whole.shifted(leg).context for leg in legs)
    for _ in ("running", "restarted"):
        cells = store._stored.model.cells.items()
        counts = Counter({c: cell.evidence.count + cell.waiting for c, cell in cells})
        assert max(abs(counts[c] - expected[c]) for c in counts | expected) <= may_wait
        assert {road.segment for road in store.withheld()} == whole.hidden
        store = phone()


def test_stored_trips_are_given_their_shift_when_the_defences_come_on(phone, start):
    legs = [replace(leg, time=leg.time + timedelta(minutes=38)) for leg in COMMUTES]
    start(city=STREET).add([legs])
    store = phone()
    ends = Ends(store.wishes.secret, STREET).plus(map(driven, legs))
    assert store._stored.model.cells.keys() == {ends.shifted(leg).context for leg in legs}


def test_ends_go_with_the_trips_that_are_erased_and_come_with_what_is_left(phone):
    lone = [leg for road in (45, 50) for leg in 3 * drive([road], MORNING - timedelta(road))]
    (store := phone()).add([COMMUTES, lone, drive(range(45, 51), MORNING.replace(hour=13))])
    assert not {45, 50} & roads_of(store)
    erase(store, since=MORNING.replace(hour=12))
    assert {45, 50} <= roads_of(store)
    erase(store, segments=list(range(10, 20)))
    assert 20 not in roads_of(store) and 25 in roads_of(store)
    erase(store)
    store.add([anew(leg for leg in COMMUTES if leg.segment == 20)])
    assert roads_of(store) == {20}


def test_erasing_where_trips_went_keeps_where_they_began_until_that_is_erased_too(phone):
    (store := phone()).add([COMMUTES])
    erase(store, segments=list(range(12, 40)))
    assert 10 not in roads_of(store)
    erase(store := phone(), since=MORNINGS[1])
    assert 10 not in roads_of(store)
    store = phone()
    assert 10 not in roads_of(store)
    erase(store, segments=[10])
    store.add([[replace(leg, if_erased="store") for leg in COMMUTES if leg.segment == 10]])
    assert 10 in roads_of(store)


@pytest.mark.parametrize("by_restart", [False, True])
def test_a_map_that_loses_the_middle_of_a_trip_moves_none_of_its_ends(phone, by_restart):
    (store := phone()).add([COMMUTES])
    before, gone = roads_of(store), set(range(11, 20)) | {25, 38}
    new = CityMap(road for n, road in STREET.segments.items() if n not in gone)
    store = phone(new) if by_restart else store
    store.set_map(new)
    assert roads_of(store) == before - gone


def test_ends_follow_their_roads_to_other_ids(phone):
    (store := phone()).add([COMMUTES])
    before = roads_of(store)
    store.set_map(CityMap(replace(s, segment=59 - s.segment) for s in STREET.segments.values()))
    assert roads_of(store) == {59 - road for road in before}


@pytest.mark.parametrize(
    "change",
    [
        lambda road: replace(road, segment=road.segment + 1000),
        lambda road: replace(road, segment=road.segment + 1),
        lambda road: replace(road, length_m=road.length_m + 1),
    ],
    ids=["new ids", "shifted ids", "surveyed"],
)
def test_passes_of_one_road_under_two_maps_are_no_trip(phone, change):
    (store := phone()).add([drive([10] * 3, MORNING, 60)])
    store.set_map(city := CityMap(map(change, STREET.segments.values())))
    now = change(STREET.segments[10]).segment
    store.add([drive([now] * 3, MORNING + timedelta(seconds=30), 60)])
    assert not store.withheld() and not phone(city).withheld()
    assert not phone(CityMap(r for n, r in city.segments.items() if n != now))._stored.hidden_ends


def test_a_trip_goes_on_by_the_road_that_has_taken_over_an_id(phone):
    (store := phone()).add([drive([12, 11], MORNING)])
    store.set_map(CityMap(replace(r, segment=n + 1) for n, r in STREET.segments.items()))
    store.add([drive([11], MORNING + timedelta(seconds=60))])
    assert {11, 13} <= {road.segment for road in store.withheld()}


def test_the_rider_alone_has_the_withheld_figures(phone):
    (store := phone(hide_ends=False)).add([COMMUTES])
    home, middle, figures = COMMUTES[0].context, COMMUTES[15].context, shown(store)
    store = phone()
    assert store.withheld_model(home).estimates == {home: figures[home]}
    assert store.withheld_model(middle) is None
