"""A row that only looks like an erased one is stored."""

from datetime import timedelta
from zoneinfo import ZoneInfo

import pytest
from msgspec.structs import replace

from hivewise.model.citymap import CityMap
from hivewise.model.observation import Observation
from hivewise.node.store.store import Receipt
from tests.store.trips import MORNING, erase

UTC, BERLIN = ZoneInfo("UTC"), ZoneInfo("Europe/Berlin")
STORED = [Receipt(1, 0)]


def row(segment=3, time=MORNING, source=None, repeat=1):
    return Observation(segment, time, "rain", 40.0, None, repeat, source=source)


@pytest.mark.parametrize(
    ("erased", "other"),
    [
        (row(source="north"), row(source="south")),
        (replace(row(), id="a"), replace(row(), id="b")),
        (row(), row(repeat=2)),
    ],
    ids=["source", "id", "repeat"],
)
def test_an_equal_row_is_another_trip(start, erased, other):
    start().add([[erased]])
    erase(start(), segments=[3])
    assert start().add([[other]])[0] == STORED


@pytest.mark.parametrize("source", [None, "van"])
@pytest.mark.parametrize("stored_by", [UTC, BERLIN], ids=str)
def test_the_next_hour_is_another_trip_after_a_corrected_zone(start, source, stored_by):
    time = MORNING.replace(tzinfo=BERLIN)
    start(zone=UTC).add([[row(1, MORNING.replace(tzinfo=UTC))]])
    start(zone=stored_by).add([[row(3, time.astimezone(stored_by), source)]])
    erase(store := start(zone=BERLIN), segments=[3])
    rows = [row(3, time + timedelta(hours=hours), source) for hours in (1, -1)]
    assert store.add([rows])[0] == [Receipt(2, 0)]


def test_a_road_that_once_had_the_id_is_another_road(start, city):
    start().add([[row(3, MORNING - timedelta(3))]])
    store = start(city=CityMap(replace(road, segment=n + 1) for n, road in city.segments.items()))
    store.add([[row(3)]])
    erase(store, segments=[3])
    assert store.add([[row(4)]])[0] == STORED
