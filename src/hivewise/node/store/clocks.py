"""Puts a trip that was sent with an offset on the city's clock, whatever its zone was at the time.

No trip is rewritten when `time_zone` is corrected, so a correction needs no room and can be undone.
A trip that was sent with no offset was on the city's clock already, and stays as it is.
"""

from collections.abc import Iterable
from contextlib import suppress
from datetime import datetime, timedelta, timezone, tzinfo
from functools import lru_cache
from typing import Final
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

_DAY_S: Final = 86_400
_STEP_S: Final = 900


def clock_of(time: datetime) -> int | None:
    """Its offset in seconds, plus a day, so that one bad bit cannot make another valid clock."""
    return None if (offset := time.utcoffset()) is None else offset // timedelta(seconds=1) + _DAY_S


@lru_cache(maxsize=256)
def offset_of(clock: object) -> timezone | None:
    if type(clock) is int and 0 < clock < 2 * _DAY_S and not clock % _STEP_S:
        return timezone(timedelta(seconds=clock - _DAY_S))
    return None


def on_clock(time: datetime, zone: tzinfo) -> datetime:
    """The same moment, with the offset that the zone has then."""
    with suppress(OverflowError):
        offset = time.astimezone(zone).utcoffset()
        if offset is not None and offset != time.utcoffset():
            return time.astimezone(timezone(offset))
    return time


def moments_like(time: datetime, zone: tzinfo) -> list[datetime]:
    """The moment, and any other at which the zone's clock shows the same, as autumn repeats it."""
    moment = time.replace(tzinfo=time.tzinfo or zone)
    first, second = (time.replace(tzinfo=zone, fold=fold) for fold in (0, 1))
    return [moment] if first.utcoffset() == second.utcoffset() else [moment, first, second]


def zones_named(names: Iterable[str]) -> list[tzinfo]:
    """Those that this machine still knows."""
    zones: list[tzinfo] = []
    for name in names:
        with suppress(ZoneInfoNotFoundError, ValueError):
            zones.append(ZoneInfo(name))
    return zones
