"""One ride that is exported several ways counts once on its rider's phone."""

import asyncio
import datetime as dt

import pytest
from msgspec.structs import replace

from hivewise import Conflict
from tests.rides.grid import ZIGZAG, drive

WHOLE = drive(ZIGZAG, every_s=2)
SHORT = WHOLE[:-20]
ROUNDED = [replace(fix, lat=round(fix.lat, 4), lon=round(fix.lon, 4)) for fix in WHOLE]
LATE = [replace(fix, time=fix.time + dt.timedelta(seconds=31)) for fix in WHOLE]


async def test_another_export_is_refused_until_the_first_is_erased(town, city_map):
    _, phone = await town.start("phone", map=city_map, kind="phone")
    first = await phone.ride(SHORT)
    for fixes, id in [(WHOLE, None), (ROUNDED, None), (LATE, None), (SHORT, "new id")]:
        with pytest.raises(Conflict, match=f"overlaps journey '{first.journey}'"):
            await phone.ride(fixes, id=id)
    assert (await phone.ride(SHORT)).duplicates == first.stored == 6
    assert await phone.erase(journeys=[first.journey]) == 6
    again = await phone.ride(SHORT)
    assert (again.stored, again.duplicates, again.erased) == (0, 0, 6)
    assert (await phone.ride(WHOLE, with_erased=True)).stored == 8
    assert (await phone.ride(drive(ZIGZAG[::-1], start=WHOLE[-1].time))).stored == 8


async def test_of_exports_that_come_at_once_only_one_is_stored(town, city_map):
    _, phone = await town.start("phone", map=city_map, kind="phone")
    rides = await asyncio.gather(*map(phone.ride, (WHOLE, ROUNDED, LATE)), return_exceptions=True)
    assert sum(isinstance(ride, Conflict) for ride in rides) == 2
    assert (await phone.status()).observations == 8


async def test_a_box_takes_the_rides_of_vehicles_that_follow_each_other(box):
    assert [(await box[1].ride(fixes)).stored for fixes in (WHOLE, LATE)] == [8, 8]
