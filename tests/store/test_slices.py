"""Only what has changed is learned again, in slices that writes and restarts may come between."""

import shutil
from datetime import UTC, timedelta
from random import Random

import pytest

from hivewise.model.calendar import Calendar
from hivewise.model.context import split
from hivewise.node.store.learn import cache, stored_model
from hivewise.node.store.rows import table as trip_table
from tests.store.trips import MORNING, TODAY, add, sharing, shown, trip

FRIDAY = MORNING - timedelta(3)


@pytest.fixture
def filled(start):
    """Each road has 30 published observations and one that waits."""
    store = start()
    for segment in range(1, 10):
        add(store, *range(40, 70), segment=segment, time=FRIDAY if segment == 2 else MORNING)
        add(store, 95, segment=segment, time=FRIDAY if segment == 2 else MORNING)
    store.renew_prior()
    return shown(store)


@pytest.fixture
def new_release(monkeypatch):
    monkeypatch.setattr(stored_model, "REVISION", stored_model.REVISION + 1)
    monkeypatch.setattr(cache, "SLICE", 10)
    monkeypatch.setattr(trip_table, "_ROWS_A_SCAN", 10)


def finish(store):
    while store._stored.is_busy:
        store.tend(store.today)
    return shown(store)


def test_a_holiday_relearns_only_the_roads_that_were_driven_on_it(filled, start, reads):
    assert shown(start(calendar=Calendar.of(holidays=[TODAY + timedelta(30)]))) == filled
    assert not reads
    after = shown(start(calendar=Calendar.of(holidays=[FRIDAY.date()])))
    assert set().union(*reads) == {(2, 0)}
    assert {split(context)[0] for context in after.keys() ^ filled.keys()} == {2}


def test_new_offsets_relearn_only_the_roads_whose_hours_they_change(filled, start, reads):
    add(start(), 55.5, 60.5, 65.5, segment=3, time=MORNING.replace(tzinfo=UTC))
    add(start(), 55.5, 60.5, 65.5, segment=4, time=MORNING.replace(2026, 7, 6, tzinfo=UTC))
    start(calendar=Calendar.of(zone="Europe/London"))
    assert set().union(*reads) == {(4, 0)}


def test_a_start_does_not_wait_for_a_relearning_which_outlasts_restarts(filled, new_release, start):
    store = start()
    assert not shown(store)
    while len(shown(store)) < 4:
        store.tend(TODAY)
    store = start()
    assert 4 <= len(shown(store)) < 9
    assert finish(store) == filled


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("slices", range(6))
def test_observations_that_come_between_slices_count_and_make_no_small_step(
    filled, new_release, start, slices
):
    store = start()
    for _ in range(slices):
        store.tend(TODAY)
    for segment in (1, *range(3, 10)):
        assert not add(store, 96, segment=segment)
    assert finish(store) == filled
    for segment in (1, *range(3, 10)):  # with the two that wait, one more makes a step
        assert add(store, 97, segment=segment)


@pytest.mark.sweep(quick_every=3)
@pytest.mark.parametrize("seed", range(3))
def test_a_kill_loses_no_step_whose_cells_were_not_yet_logged(start, stop, data, tmp_path, seed):
    random, store, seen = Random(seed), start(), []
    for n in range(25):
        segment = random.randint(1, 3)
        store.add([[trip(random.uniform(50, 70), segment) for _ in range(random.randint(1, 4))]])
        shutil.copytree(data, tmp_path / str(n))
        seen.append((shown(store), dict(store._stored.model.cells)))
    for n, before in enumerate(seen):
        store = sharing(start(tmp_path / str(n)))
        assert (shown(store), store._stored.model.cells) == before
