from datetime import date
from random import Random

import pytest

from hivewise.model.citymap import CityMap, Segment
from hivewise.node.store.rows.table import TripTable
from hivewise.node.store.store import Store


@pytest.fixture(autouse=True)
def seeded_secrets(request, monkeypatch):
    """A store's secret draws which roads it hides, so each test has the same ones every time."""
    if not request.node.get_closest_marker("real_clock"):
        monkeypatch.setattr("secrets.token_bytes", Random(request.node.nodeid).randbytes)


@pytest.fixture
def city():
    """Segment n lies n kilometres east."""
    return CityMap(Segment(n, n, n + 1, 1000.0 * n, 0.0, 200.0, 20.0) for n in range(1, 10))


@pytest.fixture
def data(tmp_path):
    return tmp_path / "data"


@pytest.fixture
def stop():
    def stop():
        while stop.running:
            stop.running.pop().close()

    stop.running = []
    yield stop
    stop()


@pytest.fixture
def start(data, city, stop):
    """Each call stops the store that the last one started."""

    def start(folder=data, today=date(2027, 1, 4), city=city, **settings):
        stop()
        stop.running.append(Store(folder, city, today, **settings))
        return stop.running[0]

    return start


@pytest.fixture
def reads(monkeypatch):
    """The roads whose observations are read from now on, to be learned again."""
    found, read = [], TripTable.on_roads
    monkeypatch.setattr(
        TripTable, "on_roads", lambda t, keys, *hours: found.append(keys) or read(t, keys, *hours)
    )
    return found
