"""After new ids, logs with one or two rows a road count once, and whole."""

from datetime import timedelta
from random import Random

import pytest

from hivewise.model.citymap import CityMap, Segment
from hivewise.model.observation import Observation
from tests.store.repeated_logs import CHANGES, NAMING, SHAPES, UNITS_S, Story, play
from tests.store.test_logs_and_new_ids import raised
from tests.store.trips import MORNING


def known(value, bug):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, reason=f"known issue {bug}"))


@pytest.fixture
def city():
    return CityMap(Segment(n, n, n + 1, 1000.0 * n, 0.0, 200.0 + 5 * n, 20.0) for n in range(1, 61))


def observe(store, rows):
    batch = [
        Observation(n, MORNING + timedelta(minutes=at), "rain", float(s), None, 1)
        for n, at, s in rows
    ]
    (receipt,), _ = store.add([batch])
    return receipt.stored, receipt.duplicates


@pytest.mark.parametrize("unit_s", [60, 30])
def test_a_feed_in_half_minutes_is_told_from_the_other_roads(start, city, unit_s):
    observe(store := start(), [(n, 0, unit_s) for n in range(31, 61)])
    store.set_map(raised(city, 30))
    assert observe(store, [(n, 0, unit_s * (1 + (n % 10 == 3))) for n in range(31, 61)]) == (30, 0)


@pytest.mark.parametrize("detected_at", [100.5, 100])
def test_a_van_s_log_may_go_on_in_the_new_ids_beside_detectors(start, city, detected_at):
    observe(store := start(), old := [(n, n, 40 + n % 7) for n in range(2, 40)])
    observe(store, [(n, detected_at + n, 55) for n in range(40, 60)])
    store.set_map(raised(city, 1))
    assert observe(store, old + [(n, 100 + n, 40 + n % 7) for n in range(40, 60)]) == (20, 38)


@pytest.mark.parametrize("log", [(30, 1), known((29, 1), 471), known((30, 10), 471)], ids=str)
def test_its_first_new_row_may_equal_a_detector_s_by_chance(start, city, log):
    rows, unit_s = log
    observe(store := start(), old := [(n, n, 40 + n % 7 * unit_s) for n in range(2, 2 + rows)])
    observe(store, [(n, 100 + n, 50) for n in range(40, 60)])
    store.set_map(raised(city, 1))
    new = [(n, 100 + n, 50 + (n - 40) * unit_s) for n in range(40, 60)]
    assert [observe(store, old + new) for _ in range(2)] == [(20, rows), (0, rows + 20)]


@pytest.mark.parametrize(("unit_s", "pause"), [(1, 0), (10, 100)])
def test_another_road_s_log_may_agree_until_a_jam(start, city, unit_s, pause):
    old = [(n, n + pause * (n >= 40), 40 + n % 7 * unit_s) for n in range(2, 60)]
    observe(store := start(), old)
    store.set_map(raised(city, 1))
    assert observe(store, [(n, at, s + 100 * (n >= 40)) for n, at, s in old]) == (58, 0)


@pytest.mark.long
@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("second", ["other", "longer", "corrected", "old"])
def test_no_row_of_a_seeded_story_is_lost_or_doubled(tmp_path, second, shape):
    draw = Random(second + shape)
    for unit_s in UNITS_S[:3] if second == "other" else UNITS_S:  # coarser logs may be equal
        story = Story(second, shape, "noisy", unit_s, draw.choice(NAMING), draw.choice(CHANGES), 0)
        assert play(story, tmp_path / str(unit_s)) == (0, 0), story


@pytest.mark.parametrize(("is_steady", "receipt"), [(True, (30, 0)), (False, (3, 27))])
def test_stored_trips_show_whether_a_feed_would_agree_by_chance(start, city, is_steady, receipt):
    roads = range(31, 61)
    old = [(n, at, n + 0.5 + at * (not is_steady)) for n in roads for at in (0, 1)]
    observe(store := start(), old)
    store.set_map(raised(city, 30))
    rows = [(n, 0, n + 0.5 + 60 * (n % 10 == 3)) for n in roads]
    assert [observe(store, rows) for _ in range(2)] == [receipt, (0, 30)]


@pytest.mark.parametrize("seconds", [30, known(31, 470)])
def test_two_roads_may_change_together_at_every_row(start, city, seconds):
    observe(store := start(), old := [(31, at, seconds * (1 + at % 2)) for at in range(50)])
    store.set_map(raised(city, 30))
    assert observe(store, [(n, at, s + 60 * (at % 10 == 3)) for n, at, s in old]) == (50, 0)
