"""Trips in the nights on which the city's clocks change."""

import time
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import pytest
from msgspec.structs import replace

from hivewise.api.device import Erased
from hivewise.files.times import city_time
from hivewise.model.context import split
from hivewise.node.store.learn.freshness import Freshness
from tests.store.commutes import STREET, drive
from tests.store.trips import erase, shown, trip

ZONE = ZoneInfo("Europe/Copenhagen")
SPRING, AUTUMN = datetime(2026, 3, 29, 1, tzinfo=UTC), datetime(2026, 10, 25, 1, tzinfo=UTC)


def sent(legs, zone=ZONE):
    """As the node reads them, from an app that gives offsets."""
    return [replace(leg, time=city_time(leg.time.isoformat(), zone)) for leg in legs]


@pytest.mark.parametrize("minutes_before", [1, 15])
@pytest.mark.parametrize("change", [SPRING, AUTUMN], ids=["spring", "autumn"])
def test_a_drive_across_the_change_is_one_trip(start, change, minutes_before):
    store = start(city=STREET, zone=ZONE, freshness=Freshness(ZONE))
    store.add([sent(drive(range(60), change - timedelta(minutes=minutes_before)))])
    withheld = {road.segment for road in store.withheld()}
    assert {0, 59} <= withheld <= {*range(5), *range(55, 60)}


@pytest.mark.parametrize("with_offsets", [True, False])
def test_a_drive_that_ends_in_the_repeated_hour_waits_whole(start, monkeypatch, with_offsets):
    arrives = AUTUMN - timedelta(minutes=12)
    monkeypatch.setattr(time, "time", arrives.timestamp)
    legs = sent(drive(range(60), arrives - timedelta(minutes=90), 90))
    store = start(city=STREET, zone=ZONE, freshness=Freshness(ZONE))
    store.add([legs if with_offsets else [replace(leg, time=leg.wall_time) for leg in legs]])
    assert store.next_release_in_s >= 299


def test_an_erase_with_offsets_tells_the_two_hours_apart(start):
    times = [AUTUMN + timedelta(minutes=minutes) for minutes in (-50, -45, 10)]
    (store := start(zone=ZONE)).add([sent(trip(60 + n, time=at) for n, at in enumerate(times))])
    since = AUTUMN - timedelta(hours=1)
    assert erase(store, since=since, until=since + timedelta(minutes=30)) == Erased(2)


def test_trips_with_offsets_follow_a_corrected_time_zone(start):
    log = [trip(60 + n, time=datetime(2027, 1, 4, 7, 20, tzinfo=UTC)) for n in range(3)]
    start(zone=UTC).add([sent(log, UTC)])
    (context,) = shown(start(zone=ZONE))
    assert split(context)[1] == split(sent(log)[0].context)[1]
