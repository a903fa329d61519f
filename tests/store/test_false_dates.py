"""Trips that were stored before the clock was set back."""

from datetime import timedelta

import pytest

from tests.known.issues import should, unless_spared
from tests.store.trips import MORNING, ROAD, add, erase, shown

DAYS = [day for n in range(92) if (day := MORNING + timedelta(n)).weekday() < 5]


def drive(store, n, seconds, time):
    add(store, seconds + n % 5 / 4 + n / 1000, time=time)


@pytest.mark.parametrize("restarts", [True, False])
def test_trips_from_a_clock_that_was_ahead_do_not_come_back(start, restarts):
    store = start(today=DAYS[39].date())
    for n, day in enumerate(DAYS):
        clock = day + timedelta(28 * (40 <= n < 48))
        if n >= 39 and restarts:
            store = start(today=clock.date())
        elif n >= 39:
            store.tend(clock.date())
        drive(store, n, 15 if n < 48 else 25, clock)
        assert n < 59 or shown(store)[ROAD].seconds > 22


@unless_spared("a week off looks like a clock that was behind and is put right")
def test_nor_do_they_after_the_node_was_off_for_over_a_week(start, struck):
    store = start(today=DAYS[39].date())
    for n in range(90):
        day = MORNING + timedelta(n // 5 * 7 + n % 5)
        clock = day + timedelta(56 * (40 <= n < 48))
        if not (struck and 50 <= n < 56):
            store.tend(max(clock, DAYS[39]).date())
            drive(store, n, 15 if n < 48 else 25, clock)
        if n >= 75:
            should((seconds := shown(store)[ROAD].seconds) > 22, f"it says {seconds} s")


def test_dates_count_again_once_a_clock_that_was_behind_is_put_right(start):
    store = start(today=DAYS[-1].date())
    for n, day in enumerate(DAYS):
        drive(store, n, 15 if n < 48 else 25, day)
    before = shown(store)
    store.tend(DAYS[20].date())
    add(store, 40, time=DAYS[0] + timedelta(minutes=1))
    erase(store, since=DAYS[0] + timedelta(seconds=30), until=DAYS[0] + timedelta(minutes=2))
    assert shown(store) != before
    store.tend(DAYS[-1].date())
    assert shown(store)[ROAD].seconds == before[ROAD].seconds


def test_trips_that_take_the_numbers_of_erased_ones_keep_their_dates(start):
    store = start(today=DAYS[-1].date())
    add(store, *range(15, 75), time=DAYS[-1])
    store.tend(DAYS[0].date())
    erase(store, since=DAYS[-1] - timedelta(1))
    for n, day in enumerate(DAYS[:60]):
        store.tend(day.date())
        drive(store, n, 15 if n < 45 else 25, day)
    erase(store, until=DAYS[0] + timedelta(1))
    assert shown(store)[ROAD].seconds > 22
