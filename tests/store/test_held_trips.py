"""A phone's store keeps a fresh trip out of its model until the hold-back is over."""

import time
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import pytest

from hivewise.model.calendar import Calendar
from hivewise.node.store.freshness import Freshness
from tests.store.trips import MORNING, OTHER_ROAD, ROAD, TODAY, add, erase, shown, trip

ENDED = MORNING.replace(tzinfo=UTC).timestamp() + 65
LAST_WEEK = MORNING - timedelta(7)


@pytest.fixture
def set_clock(monkeypatch):
    return lambda now: monkeypatch.setattr(time, "time", lambda: now)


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
    due = phone().next_release_at
    assert 300 <= due - ENDED < 1200
    set_clock(due - 1)
    store = phone()
    assert (store.count, store.held_back, shown(store), store.next_release_at) == (3, 1, {}, due)
    set_clock(due)
    store.tend(TODAY)
    assert list(shown(store)) == list(shown(phone())) == [ROAD] and not store.held_back


def test_older_trips_publish_at_once_and_without_the_held_one(phone, start, tmp_path):
    expected = add(start(tmp_path / "never had it"), 55, 60, 70, time=LAST_WEEK)
    assert add(phone(), 70, time=LAST_WEEK) == expected


def test_learning_everything_again_does_not_let_it_out(phone):
    store = phone(calendar=Calendar.of(["fri"]))
    add(store, 99, time=LAST_WEEK - timedelta(hours=1))
    erase(store, ids=[trip(99).id, trip(55).id])
    add(store, 55, time=LAST_WEEK)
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
        set_clock(ended := began.replace(tzinfo=zone).timestamp() + 60)
        (store := start(freshness=Freshness(zone))).tend(TODAY)
        add(store, 60, segment=segment, time=began)
        assert int(store.next_release_at - ended) in waits


def test_in_a_time_lapse_todays_trips_end_as_they_arrive(start, set_clock):
    set_clock(now := ENDED + 1e7)
    store = start(freshness=Freshness(UTC, TODAY, time_lapse=True))
    assert not add(store, 55, 60, 65)
    assert list(add(store, 55, 60, 65, segment=2, time=LAST_WEEK)) == [OTHER_ROAD]
    assert 300 <= store.next_release_at - now < 1200
