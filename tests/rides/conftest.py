import pytest

from hivewise.maps.mapfile import write_map
from tests.client.conftest import town as town
from tests.rides.grid import grid


@pytest.fixture
def city_map(town):
    return write_map(grid(), town.folder / "city.map").path


@pytest.fixture
async def box(town, city_map):
    """A lone fog box on the grid, and its client."""
    return await town.start("box", map=city_map)
