"""A gap in a journey is no end of it, and each leg's exit is the journey's next road."""

from datetime import UTC, datetime, timedelta
from itertools import product
from random import Random

import pytest
from msgspec.structs import replace

from hivewise.model.citymap import CityMap, Segment
from hivewise.model.ends import Ends, driven
from hivewise.model.exits import with_exits
from hivewise.node.store.learn.freshness import Freshness
from tests.store.commutes import STREET, drive, roads_of
from tests.store.trips import erase

ROUTE = range(5, 55)
MORNING = datetime(2020, 1, 6, 8, 15)


def hidden(legs, secret=b"s"):
    return Ends(secret, STREET).plus(map(driven, legs)).hidden


def ride(journey, lost=(), leaves=MORNING, route=ROUTE):
    return [replace(o, journey=journey) for o in drive(route, leaves) if o.segment not in lost]


@pytest.mark.parametrize("journey", [None, "to work"])
@pytest.mark.parametrize("lost", [[30], [20, 30, 40], [29, 31], range(25, 33)], ids=str)
def test_lost_legs_withhold_nothing_more(journey, lost):
    for secret in map(int.to_bytes, range(20)):
        assert hidden(ride(journey, lost), secret) == hidden(ride(None), secret)


@pytest.mark.parametrize("lost", [range(15, 45), range(12, 48, 2)], ids=["tunnel", "sparse"])
def test_a_named_journey_goes_on_through_any_gap_that_the_rider_can_have_spent_moving(lost):
    assert hidden(ride("to work", lost)) == hidden(ride(None))


def test_a_named_journey_has_ends_though_none_of_its_legs_join():
    assert {5, 53} <= hidden(ride("to work", range(6, 55, 2))) <= {5, 7, 9, 51, 53}


@pytest.mark.parametrize("journey", [None, "errands"])
@pytest.mark.parametrize("lost", [[], [30]], ids=str)
def test_a_place_where_the_rider_stood_is_an_end_whatever_the_name(journey, lost):
    there = ride(journey, route=range(5, 30))
    on = ride(journey, lost, there[-1].time + timedelta(minutes=12), range(30, 55))
    assert {5, 29, on[0].segment, 54} <= hidden(there + on)


@pytest.mark.parametrize("in_minutes", [False, True])
@pytest.mark.parametrize("way", [1, -1])
def test_legs_with_no_name_are_a_journey_though_its_short_links_are_left_out(way, in_minutes):
    city = CityMap(Segment(n, 2 * n, 2 * n + 1, 210.0 * n, 0.0, 200.0, 30.0) for n in range(60))
    legs = [replace(leg, seconds=29) for leg in drive(ROUTE[::way], MORNING)]
    legs = [replace(leg, time=leg.time.replace(second=0)) for leg in legs] if in_minutes else legs
    roads = Ends(b"s", city).plus(map(driven, legs)).hidden
    assert {5, 54} <= roads and not roads & set(range(12, 48))


def test_scattered_rows_on_winding_roads_that_never_meet_are_no_journey():
    places = enumerate(product(range(0, 2000, 400), range(0, 1600, 400)))
    city = CityMap(Segment(n, 2 * n, 2 * n + 1, x, y, 700.0, 50.0) for n, (x, y) in places)
    mistaken = 0
    for random in map(Random, range(100)):
        times = (MORNING + timedelta(seconds=random.randrange(1080)) for _ in range(20))
        legs = [leg for road, time in enumerate(times) for leg in drive([road], time, 60)]
        mistaken += bool(Ends(b"s", city).plus(map(driven, legs)).hidden)
    assert mistaken <= 5  # three may follow each other to the second by chance


def test_two_legs_after_a_long_stop_are_the_end_of_a_named_journey():
    on = ride("errands", leaves=MORNING + timedelta(minutes=50), route=[30, 31])
    assert {30, 31} <= hidden(ride("errands", route=range(5, 30)) + on)


def test_a_journey_ends_where_the_app_says_though_the_next_begins_at_once():
    legs = [replace(o, journey="to school" if o.segment < 30 else "to work") for o in ride(None)]
    assert {29, 30} <= hidden(legs)


def test_a_log_that_names_each_leg_apart_has_its_ends_hidden_all_the_same():
    assert hidden([replace(o, journey=str(o.segment)) for o in ride(None)]) == hidden(ride(None))


@pytest.mark.parametrize("journey", [None, "commute"])
@pytest.mark.parametrize("seed", range(3))
def test_a_store_shares_as_much_after_rides_with_gaps_in_any_order(start, journey, seed):
    days = [MORNING - timedelta(7 * n) for n in range(9)]
    store = start(city=STREET, freshness=Freshness(UTC))
    store.add([[leg for day in days[:6] for leg in ride(journey, leaves=day)]])
    before = roads_of(store)
    legs = [leg for n, day in enumerate(days[6:]) for leg in ride(journey, [20 + 10 * n], day)]
    Random(seed).shuffle(legs)
    for first in range(0, len(legs), 25):
        store.add([legs[first : first + 25]])
    assert set(range(10, 53)) <= before == roads_of(store)
    assert roads_of(start(city=STREET, freshness=Freshness(UTC))) == before


def test_the_hole_that_an_erase_leaves_is_hidden_as_two_ends_are(start):
    days = [MORNING - timedelta(7 * n) for n in range(6)]
    store = start(city=STREET, freshness=Freshness(UTC))
    store.add([[leg for day in days for leg in ride("commute", leaves=day)]])
    erase(store, segments=[30])
    sides = (ride(None, route=side) for side in (range(5, 30), range(31, 55)))
    expected = set(ROUTE).difference([30], *(hidden(legs, store.wishes.secret) for legs in sides))
    assert roads_of(store) == expected == roads_of(start(city=STREET, freshness=Freshness(UTC)))


def exits(legs):
    return {o.segment: o.next_segment for o in with_exits(legs, STREET)}


@pytest.mark.parametrize("journey", [None, "to work"])
def test_a_legs_exit_is_the_next_road_unless_that_leg_was_lost(journey):
    legs = ride(journey, [8], route=range(5, 11))
    assert exits(legs) == exits(legs[::-1]) == {5: 6, 6: 7, 7: None, 9: 10, 10: None}


def test_an_exit_is_taken_from_no_other_vehicle_and_a_told_one_stands():
    five, six = drive([5, 6], MORNING)
    assert exits([replace(five, journey="a"), replace(six, journey="b")])[5] is None
    assert exits([five, replace(six, time=six.time + timedelta(seconds=20))])[5] is None
    assert exits([five, replace(six, time=five.time)])[5] is None
    assert exits([replace(five, next_segment=4), six])[5] == 4
