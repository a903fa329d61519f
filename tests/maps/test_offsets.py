"""A calendar's clock keeps its zone's time with no help from the device's files."""

from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import msgspec
import pytest

from hivewise.model.calendar import USUAL, Calendar

ZONES = ["Europe/Copenhagen", "Africa/Casablanca", "Australia/Lord_Howe", "Asia/Almaty", "UTC"]


@pytest.mark.parametrize("name", [*ZONES, "America/Sao_Paulo", "Asia/Kathmandu"])
def test_the_clock_agrees_with_the_zone_both_ways(name: str) -> None:
    sent = msgspec.structs.replace(Calendar.of(zone=name), zone="Nowhere/Known")
    calendar = msgspec.msgpack.decode(msgspec.msgpack.encode(sent), type=Calendar)
    start = datetime(2024, 1, 1, tzinfo=UTC)
    for hours in [*range(366 * 24), *range(-200_000, 400_000, 997)]:
        moment = start + timedelta(hours=hours, minutes=15)
        shown, own = moment.astimezone(ZoneInfo(name)), calendar.local(moment.timestamp())
        assert (own.isoformat(), own.fold) == (shown.isoformat(), shown.fold)
        assert calendar.unix_s(shown.replace(tzinfo=None)) == moment.timestamp()


@pytest.mark.parametrize("name", ["Europe/Copenhagen", "Australia/Lord_Howe", "Asia/Almaty"])
def test_summer_time_is_known_as_such(name: str) -> None:
    clock = Calendar.of(zone=name).clock
    for day in (datetime(2027, 1, 4), datetime(2027, 7, 4)):
        assert clock.dst(day) == ZoneInfo(name).dst(day)


def test_calendars_differ_by_what_they_do_and_not_by_name() -> None:
    assert Calendar.of() == USUAL
    assert Calendar.of(zone="Europe/Kyiv").digest == Calendar.of(zone="Europe/Kiev").digest
    assert len({Calendar.of(zone=name).digest for name in ZONES}) == len(ZONES)
