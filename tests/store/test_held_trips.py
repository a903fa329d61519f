"""A phone's store keeps a fresh trip out of its model until the hold-back is over."""

import struct
import time
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import pytest
from msgspec.structs import replace

from hivewise.model.calendar import Calendar
from hivewise.node.store.learn.freshness import Freshness
from tests.store.commutes import STREET, drive, roads_of
from tests.store.trips import (
    MORNING,
    OTHER_ROAD,
    ROAD,
    TODAY,
    add,
    add_again,
    erase,
    files_of,
    shown,
    trip,
)

ENDED = MORNING.replace(tzinfo=UTC).timestamp() + 65
LAST_WEEK = MORNING - timedelta(7)


@pytest.fixture
def set_clock(monkeypatch):
    """Lets time pass until then. With `by_hand`, only the wall clock moves."""
    clocks = {"wall": 0.0, "up": 0.0}
    monkeypatch.setattr(time, "time", lambda: clocks["wall"])
    monkeypatch.setattr(time, "clock_gettime", lambda _: clocks["up"])

    def set_clock(now, by_hand=False):
        clocks["up"] += 0 if by_hand or not clocks["wall"] else now - clocks["wall"]
        clocks["wall"] = now

    return set_clock


@pytest.fixture
def phone(start, set_clock):
    """Starts a store to which a third trip on segment 1 has just been added."""

    def phone(**settings):
        return start(freshness=Freshness(UTC), **settings)

    set_clock(ENDED)
    add(store := phone(), 55, 60, time=LAST_WEEK)
    assert not add(store, 65)
    return phone


def test_it_comes_out_between_5_and_20_minutes_whatever_the_restarts(phone, set_clock):
    due = ENDED + phone().next_release_in_s
    assert 300 <= due - ENDED < 1200
    set_clock(due - 1)
    store = phone()
    assert (store.count, store.held_back, shown(store)) == (3, 1, {})
    assert store.next_release_in_s == pytest.approx(1, abs=1e-3)
    set_clock(due + 1e-3)
    store.tend(TODAY)
    assert list(shown(store)) == list(shown(phone())) == [ROAD] and not store.held_back


def test_older_trips_publish_at_once_and_without_the_held_one(phone, start, tmp_path):
    expected = add(start(tmp_path / "never had it"), 55, 60, 70, time=LAST_WEEK)
    assert add(phone(), 70, time=LAST_WEEK) == expected


def test_learning_everything_again_does_not_let_it_out(phone):
    store = phone(calendar=Calendar.of(["fri"]))
    add(store, 99, time=LAST_WEEK - timedelta(hours=1))
    erase(store, ids=[trip(99).id, trip(55).id])
    add_again(store, 55, time=LAST_WEEK)
    assert (shown(store), store.held_back) == ({}, 1)


def test_once_erased_it_never_comes_out(phone, set_clock):
    store = phone()
    assert erase(store, ids=[trip(65).id]).erased == 1
    add(store, 61, time=LAST_WEEK, segment=2)  # takes its place in the table
    add(store, 62, time=LAST_WEEK, segment=2)
    set_clock(ENDED + 1200)
    assert not shown(phone())


def test_a_trip_in_the_second_of_two_equal_hours_is_fresh(start, set_clock):
    zone, night = ZoneInfo("Europe/Copenhagen"), datetime(2026, 10, 25, 2, 30)
    set_clock(night.replace(tzinfo=zone, fold=1).timestamp() + 65)
    assert not add(start(freshness=Freshness(zone)), 55, 60, 65, time=night)


def test_the_hour_that_bounds_a_wait_is_the_city_s(start, set_clock):
    """A trip that ends as its hour begins has the longest wait, and one as it ends the shortest."""
    zone = ZoneInfo("Asia/Kathmandu")
    for segment, minute, waits in ((1, 0, range(1020, 1200)), (2, 58, range(300, 480))):
        began = MORNING.replace(minute=minute)
        set_clock(began.replace(tzinfo=zone).timestamp() + 60)
        (store := start(freshness=Freshness(zone))).tend(TODAY)
        add(store, 60, segment=segment, time=began)
        assert int(store.next_release_in_s) in waits


def test_in_a_time_lapse_todays_trips_end_as_they_arrive(start, set_clock):
    set_clock(ENDED + 1e7)
    store = start(freshness=Freshness(UTC, TODAY, time_lapse=True))
    assert not add(store, 55, 60, 65)
    assert list(add(store, 55, 60, 65, segment=2, time=LAST_WEEK)) == [OTHER_ROAD]
    assert 300 <= store.next_release_in_s < 1200


@pytest.mark.parametrize("step_s", [1800, 10**8, -1800])
@pytest.mark.parametrize("restart", [False, True])
def test_setting_the_clock_leaves_the_wait_as_it_was(phone, set_clock, step_s, restart):
    store = phone()
    wait_s = store.next_release_in_s
    set_clock(ENDED + step_s, by_hand=True)
    (store := phone() if restart else store).tend(TODAY)
    assert not shown(store) and store.next_release_in_s == wait_s
    set_clock(ENDED + step_s + wait_s + 1e-3)
    store.tend(TODAY)
    assert list(shown(store)) == [ROAD]


@pytest.mark.parametrize("step_s", [1800, 10**8])
def test_a_trip_that_was_timed_before_the_clock_was_set_is_fresh(start, set_clock, step_s):
    set_clock(ENDED)
    store = start(freshness=Freshness(UTC))
    set_clock(ENDED + step_s, by_hand=True)
    add(store, 55, 60, 65)
    assert store.held_back == 3 and store.next_release_in_s >= 300


LEG_S, LEGS = 60, 40
"""From 08:10 to 08:50, so that no shift changes an hour."""
ARRIVED = MORNING.replace(tzinfo=UTC).timestamp() + LEGS * LEG_S


@pytest.fixture
def commuter(start, set_clock):
    """Knows a trip of 40 minutes. One more would put each of its roads on offer."""

    def commuter(now):
        set_clock(now)
        store = start(city=STREET, freshness=Freshness(UTC))
        store.add([drive(range(LEGS), MORNING - timedelta(7 * n), LEG_S) for n in range(1, 3)])
        return store

    return commuter


def wait(store, set_clock, seconds):
    set_clock(time.time() + seconds)
    store.tend(TODAY)


@pytest.mark.parametrize(("size", "gap_s"), [(1, 0.5), (15, 0), (15, 100), (-15, 100)])
def test_a_trip_that_is_uploaded_in_pieces_waits_as_one(commuter, set_clock, size, gap_s):
    store, legs = commuter(ARRIVED), drive(range(LEGS), MORNING, LEG_S)
    firsts = range(0, LEGS, abs(size))
    for first in firsts if size > 0 else reversed(firsts):
        store.add([legs[first : first + abs(size)]])
        wait(store, set_clock, min(gap_s, ARRIVED + 299 - time.time()))
        assert not shown(store)
    wait(store, set_clock, ARRIVED + 299 - time.time())
    assert not shown(store)
    wait(store, set_clock, 900)
    assert roads_of(store) >= set(range(5, LEGS - 5))


def test_a_whole_trip_that_ended_long_enough_ago_is_on_offer_within_2_s(commuter, set_clock):
    store = commuter(ARRIVED + 1200)
    store.add([drive(range(LEGS), MORNING, LEG_S)])
    wait(store, set_clock, 1.5)
    assert roads_of(store) >= set(range(5, LEGS - 5))


def test_a_clock_that_is_set_on_the_way_does_not_cut_the_trip_in_two(commuter, set_clock):
    store, ahead = commuter(ARRIVED - LEGS * LEG_S), timedelta()
    for n, leg in enumerate(drive(range(LEGS), MORNING, LEG_S)):
        wait(store, set_clock, LEG_S)
        store.add([[replace(leg, time=leg.time + ahead)]])
        if n == 10:
            set_clock(time.time() + 1800, by_hand=True)
            ahead = timedelta(seconds=1800)
    assert not shown(store)


def test_the_ends_of_a_fresh_trip_are_withdrawn_no_sooner_than_it_comes_out(
    commuter, set_clock, start
):
    store = commuter(ARRIVED)
    store.add([drive([19], MORNING - timedelta(21), LEG_S)])
    before = roads_of(store)
    store.add([drive(range(20), MORNING + timedelta(minutes=20), LEG_S)])
    assert roads_of(store) == before and 19 in before
    store = start(city=STREET, freshness=Freshness(UTC))
    assert roads_of(store) == before
    wait(store, set_clock, 1200)
    assert 19 not in roads_of(store)


def test_a_trip_whose_legs_all_have_its_time_of_departure_waits_from_its_end(start, set_clock):
    set_clock(MORNING.replace(tzinfo=UTC).timestamp() + 1800)
    store = start(city=STREET, freshness=Freshness(UTC))
    store.add([[replace(leg, time=MORNING) for leg in drive(range(60), MORNING)]])
    assert store.next_release_in_s >= 300


def test_erasing_most_of_a_trip_that_is_held_back_keeps_where_it_began(start, set_clock):
    set_clock(began := MORNING.replace(tzinfo=UTC).timestamp() + 900)
    store = start(city=STREET, freshness=Freshness(UTC))
    add(store, 29, 30, 31, segment=10, time=LAST_WEEK)
    store.add([drive(range(10, 40), MORNING)])
    erase(store, segments=list(range(12, 40)))
    assert roads_of(store) == {10}  # withdrawing it now would show the trip
    set_clock(began + 1200)
    store.tend(TODAY)
    assert not roads_of(store)


def under_way(legs):
    return [replace(leg, ongoing=True) for leg in legs]


def unmarked(legs):
    return [replace(leg, ongoing=None) for leg in legs]


@pytest.mark.parametrize("sent", [unmarked, under_way])
def test_a_jam_on_a_daily_route_shows_nothing_until_the_trip_is_over(start, set_clock, sent):
    set_clock(jammed := MORNING.replace(tzinfo=UTC).timestamp() + 450)
    store = start(city=STREET, freshness=Freshness(UTC))
    store.add([drive(range(10, 40), MORNING - timedelta(7 * n)) for n in range(1, 6)])
    before = shown(store)
    legs = drive(range(10, 25), MORNING, 31)
    store.add([sent(legs)])
    set_clock(jammed + 3000)
    store.tend(TODAY)
    assert shown(store) == before and store.held_back == 15
    store.add([sent(drive([25], MORNING + timedelta(seconds=465), 2985))])
    set_clock(jammed + 3450)
    store.add([drive(range(26, 40), MORNING + timedelta(seconds=3450))])
    set_clock(jammed + 3450 + 1200)
    store.tend(TODAY)
    assert not store.held_back


@pytest.mark.parametrize("ended", [False, True], ids=["app died", "last leg sent again"])
def test_an_ongoing_journey_outlasts_a_restart_and_comes_out_once_it_ends(start, set_clock, ended):
    set_clock(now := MORNING.replace(tzinfo=UTC).timestamp() + 450)
    legs = drive(range(10, 25), MORNING)
    legs = [replace(leg, id=str(leg.segment), journey="to work") for leg in legs]
    start(city=STREET, freshness=Freshness(UTC)).add([under_way(legs)])
    set_clock(now := now + (1800 if ended else 7200))
    store = start(city=STREET, freshness=Freshness(UTC))
    store.add([unmarked(legs[-1:]) * ended])
    for later_s, held in ((299, 15), (1200, 0)):
        set_clock(now + later_s)
        store.tend(TODAY)
        assert store.held_back == held


@pytest.mark.parametrize("after_s", [0, 360])
@pytest.mark.parametrize("label", ["journey", "source"])
def test_another_journey_neither_ends_an_ongoing_one_nor_waits_for_it(
    commuter, set_clock, label, after_s
):
    store = commuter(ARRIVED)
    store.add([[replace(leg, **{label: "car"}) for leg in under_way(drive(range(20), MORNING))]])
    stroll = drive(range(50, 53), MORNING + timedelta(seconds=600 + after_s), 200)
    store.add([[replace(leg, **{label: "watch"}) for leg in stroll]])
    wait(store, set_clock, 1200)
    assert store.held_back == 20


def test_a_journey_in_whole_minutes_is_over_though_its_last_leg_is_short(commuter, set_clock):
    store, legs = commuter(ARRIVED + 1200), drive(range(41, 55), MORNING, 100)
    legs = [replace(leg, time=leg.time.replace(second=0), journey="errand") for leg in legs]
    store.add([[*legs[:-1], replace(legs[-1], seconds=10)]])
    wait(store, set_clock, 1.5)
    assert not store.held_back


def test_an_ongoing_journey_ends_though_the_clock_was_set_back_on_the_way(commuter, set_clock):
    store = commuter(ARRIVED)
    store.add([under_way(drive(range(LEGS), MORNING, LEG_S))])
    set_clock(ARRIVED - 1800, by_hand=True)
    wait(store, set_clock, 30)
    store.add([drive([LEGS], MORNING + timedelta(minutes=10))])
    for later_s, held in ((299, LEGS + 1), (901, 0)):
        wait(store, set_clock, later_s)
        assert store.held_back == held


def test_a_call_that_is_refused_ends_no_journey(commuter, set_clock):
    store = commuter(ARRIVED)
    legs = [replace(leg, id=str(leg.segment)) for leg in drive(range(LEGS), MORNING, LEG_S)]
    store.add([under_way(legs)])
    assert store.add([[replace(legs[-1], seconds=5)]])[0][0].conflict
    wait(store, set_clock, 1200)
    assert store.held_back == LEGS


def test_the_legs_before_a_long_tunnel_wait_for_the_end_of_their_journey(start, set_clock):
    legs = drive(range(10, 15), MORNING) + drive(range(45, 50), MORNING + timedelta(minutes=25))
    set_clock(arrived := legs[-1].time.replace(tzinfo=UTC).timestamp() + 30)
    store = start(city=STREET, freshness=Freshness(UTC))
    store.add([[replace(leg, journey="to work") for leg in legs]])
    set_clock(arrived + 299)
    store.tend(TODAY)
    assert store.held_back == 10


def test_an_erased_leg_leaves_no_times_in_the_record_of_its_trip(start, set_clock, data):
    set_clock((began := MORNING.replace(tzinfo=UTC).timestamp() + 7) + 150)
    store = start(city=STREET, freshness=Freshness(UTC))
    store.add([drive(range(10, 15), MORNING + timedelta(seconds=7))])
    erase(store, segments=[10, 14])
    assert store.held_back == 3 and 300 <= store.next_release_in_s <= 1200
    assert not any(struct.pack(">d", began + s) in files_of(data) for s in (0, 120, 150))
