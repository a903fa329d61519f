"""After new ids, logs with one or two rows a road count once, and whole."""

from datetime import timedelta

import pytest

from hivewise.model.citymap import CityMap, Segment
from hivewise.model.observation import Observation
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


@pytest.mark.parametrize("unit_s", [60, known(30, 470)])
def test_a_feed_in_half_minutes_is_told_from_the_other_roads(start, city, unit_s):
    observe(store := start(), [(n, 0, unit_s) for n in range(31, 61)])
    store.set_map(raised(city, 30))
    assert observe(store, [(n, 0, unit_s * (1 + (n % 10 == 3))) for n in range(31, 61)]) == (30, 0)


@pytest.mark.parametrize("detected_at", [100.5, known(100, 471)])
def test_a_van_s_log_may_go_on_in_the_new_ids_beside_detectors(start, city, detected_at):
    observe(store := start(), old := [(n, n, 40 + n % 7) for n in range(2, 40)])
    observe(store, [(n, detected_at + n, 55) for n in range(40, 60)])
    store.set_map(raised(city, 1))
    assert observe(store, old + [(n, 100 + n, 40 + n % 7) for n in range(40, 60)]) == (20, 38)
