"""Trips that were stored before the clock was set back."""

from datetime import timedelta
from functools import partial

import pytest

from tests.known.issues import should, unless_spared
from tests.store.trips import MORNING, ROAD, add, erase, shown

DAYS = [day for n in range(92) if (day := MORNING + timedelta(n)).weekday() < 5]


def drive(store, n, seconds, time):
    add(store, seconds + n % 5 / 4 + n / 1000, time=time)


@pytest.mark.sweep(quick_every=2)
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


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("is_off", [True, False])
def test_nor_do_they_after_the_node_was_off_for_over_a_week(start, is_off):
    store = start(today=DAYS[39].date())
    for n in range(90):
        day = MORNING + timedelta(n // 5 * 7 + n % 5)
        clock = day + timedelta(56 * (40 <= n < 48))
        if not (is_off and 50 <= n < 56):
            store.tend(max(clock, DAYS[39]).date())
            drive(store, n, 15 if n < 48 else 25, clock)
        assert n < 75 or shown(store)[ROAD].seconds > 22


def with_a_changed_road(start):
    store = start(today=DAYS[-1].date())
    for n, day in enumerate(DAYS):
        drive(store, n, 15 if n < len(DAYS) - 12 else 25, day)
    return store


def test_a_clock_that_is_a_year_behind_does_not_turn_an_answer_back(start):
    store = with_a_changed_road(start)
    for n in range(1, 4):
        store.tend((clock := DAYS[-1] + timedelta(n - 364)).date())
        drive(store, 100 + n, 25, clock)
        assert shown(store)[ROAD].seconds > 22


@pytest.mark.sweep(quick_every=3)
@pytest.mark.parametrize("weeks", [0, 4, 8])
def test_nor_does_one_that_is_weeks_behind_when_the_road_is_learned_again(start, weeks):
    days = [MORNING + timedelta(n // 5 * 7 + n % 5) for n in range(100)]
    store = start(today=days[-1].date())
    for n, day in enumerate(days):
        drive(store, n, 15 if n < 88 else 25, day)
    store.tend(days[-1].date() - timedelta(weeks=weeks))
    erase(store, until=days[1])
    assert shown(store)[ROAD].seconds > 22


@pytest.mark.parametrize("wrong_by", [(3000, -20_000), (-20_000, -3000), (364, -30)], ids=str)
@pytest.mark.sweep(quick_every=3)
def test_true_dates_count_again_after_the_clock_was_wrong_in_two_ways(start, tmp_path, wrong_by):
    def after(errors):
        store = with_a_changed_road(partial(start, tmp_path / str(errors)))
        for days in (*errors, 0):
            store.tend(DAYS[-1].date() + timedelta(days))
        erase(store, until=DAYS[1])
        return store._stored.model.cells[ROAD].history

    assert after(wrong_by) == after(())


def test_dates_count_again_once_a_clock_that_was_behind_is_put_right(start):
    store = start(today=DAYS[-1].date())
    for n, day in enumerate(DAYS):
        drive(store, n, 15 if n < 48 else 25, day)
    before = shown(store)
    store.tend(DAYS[20].date())
    add(store, 40, time=DAYS[0] + timedelta(minutes=1))
    erase(store, since=DAYS[0] + timedelta(seconds=30), until=DAYS[0] + timedelta(minutes=2))
    moved = store._stored.model.cells[ROAD]
    store.tend(DAYS[-1].date())
    assert shown(store)[ROAD].seconds == before[ROAD].seconds
    assert store._stored.model.cells[ROAD] != moved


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


@unless_spared("nothing shows that it was the app's clock that was wrong, and not the node's")
def test_trips_from_an_app_whose_clock_was_ahead_do_not_come_back(start, struck):
    store = start(today=DAYS[39].date())
    for n, day in enumerate(DAYS):
        store.tend(max(day, DAYS[39]).date())
        drive(store, n, 15 if n < 48 else 25, day + timedelta(28 * (struck and 40 <= n < 48)))
        if n >= 59:
            should((seconds := shown(store)[ROAD].seconds) > 22, f"it says {seconds} s")


@pytest.mark.sweep(quick_every=2)
@unless_spared("a node that was off for so long has seen the dates of a clock put right (244)")
def test_misdated_trips_do_not_come_back_after_as_long_off_as_the_clock_was_ahead(start, struck):
    store = start(today=DAYS[39].date())
    for n in range(90):
        day = MORNING + timedelta(n // 5 * 7 + n % 5)
        clock = day + timedelta(28 * (40 <= n < 48))
        if not (struck and 60 <= n < 80):
            store.tend(max(clock, DAYS[39]).date())
            drive(store, n, 15 if n < 48 else 25, clock)
        if n >= 80:
            should((seconds := shown(store)[ROAD].seconds) > 22, f"it says {seconds} s")
