from datetime import date

import pytest

from hivewise.model.citymap import CityMap, Segment
from hivewise.node.store import Store


@pytest.fixture
def city():
    """Segment n lies n kilometres east."""
    return CityMap(Segment(n, n, n + 1, 1000.0 * n, 0.0, 200.0, 20.0) for n in range(1, 10))


@pytest.fixture
def start(tmp_path, city):
    """Each call stops the store that the last one started."""
    running = []

    def start(folder=tmp_path / "data", today=date(2027, 1, 4), city=city):
        while running:
            running.pop().close()
        running.append(Store(folder, city, today))
        return running[0]

    yield start
    for store in running:
        store.close()
