"""Where two calendars differ."""

from datetime import date, datetime, time
from functools import lru_cache
from typing import Final

from msgspec.structs import replace

from hivewise.model.calendar import DAY_NAMES, Calendar

EVERY_DAY: Final = 0
LATER_DAYS: Final = 1
"""These stand among ordinals. The second is every day after today."""
_YEAR: Final = 366
_NAMED_DATES: Final = 5


def disputed_days(one: Calendar, other: Calendar, today: date) -> frozenset[int]:
    """As ordinals. A difference in the past is about every day, since it sorts trips otherwise."""
    days = {day.toordinal() for day in _odd_holidays(one, other) + _odd_clocks(one, other, today)}
    in_the_past = any(day < today.toordinal() for day in days)
    return frozenset({EVERY_DAY} if in_the_past or one.weekend != other.weekend else days)


@lru_cache(maxsize=4)
def digest_so_far(calendar: Calendar, today: date) -> str:
    """It names the day, since two clocks may differ on which day it is."""
    holidays = frozenset(day for day in calendar.holidays if day <= today)
    return f"{replace(calendar, holidays=holidays).digest}{today.toordinal():x}"


def rules_differ(one: Calendar, other: Calendar, today: date) -> bool:
    """Then one of two machines has outdated time-zone files, and nothing shows which."""
    return one.zone == other.zone and bool(_odd_clocks(one, other, today))


def differences(own: Calendar, other: Calendar, where: str, today: date) -> dict[str, str]:
    """In words, by the setting. `where` is like "on fog-a"."""
    found = {}
    if _odd_clocks(own, other, today):
        found["time_zone"] = (
            f"this machine's rules for the time_zone {own.zone} differ from those {where}"
            if own.zone == other.zone
            else f"time_zone is {own.zone} here and {other.zone!r:.60} {where}"
        )
    if own.weekend != other.weekend:
        days = [[n for day, n in enumerate(DAY_NAMES) if day in c.weekend] for c in (own, other)]
        found["weekend"] = f"weekend is {days[0]} here and {days[1]} {where}"
    if dates := [str(day) for day in _odd_holidays(own, other)]:
        listed = ", ".join(dates[:_NAMED_DATES]) + " and earlier" * (len(dates) > _NAMED_DATES)
        found["holidays"] = f"holidays differ from those {where} on {listed}"
    return found


def _odd_holidays(one: Calendar, other: Calendar) -> list[date]:
    listed_once = sorted(one.holidays ^ other.holidays, reverse=True)
    return [day for day in listed_once if one.days_of(day) != other.days_of(day)]


@lru_cache(maxsize=16)
def _odd_clocks(one: Calendar, other: Calendar, today: date) -> list[date]:
    """Within a year, since two releases of the time-zone rules may differ on distant dates."""
    if one.offsets == other.offsets:
        return []

    def offsets(calendar: Calendar, day: date) -> list[object]:
        return [
            datetime.combine(day, end, calendar.clock).utcoffset() for end in (time.min, time.max)
        ]

    days = map(date.fromordinal, range(today.toordinal() - _YEAR, today.toordinal() + _YEAR))
    return [day for day in days if offsets(one, day) != offsets(other, day)]
