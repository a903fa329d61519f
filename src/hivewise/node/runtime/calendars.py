"""This node's `time_zone`, `weekend` and `holidays`, beside those that lead among the hubs."""

import logging
from collections.abc import Callable
from datetime import date, datetime, time, timedelta
from functools import lru_cache, partial
from typing import Final
from zoneinfo import ZoneInfo

from hivewise.model.calendar import DAY_NAMES, Dating
from hivewise.model.context import Context
from hivewise.model.other_days import rests_on
from hivewise.node.config import Config

_log = logging.getLogger(__name__)
_KEPT_DAYS: Final = 4096
_NAMED_DATES: Final = 5


class Calendars:
    """Implements routing's `Dates`."""

    def __init__(self, config: Config) -> None:
        self.own = config.calendar.dating(config.time_zone)
        self.history_of: Callable[[Context], bytes] = lambda context: b""
        self.others: list[Dating] = []
        self._today = config.city_today
        self.disputes: Callable[[int], bool] = partial(_disputed, self.own, [])
        """Whether any of the others has another clock or kind of day on a date, by its ordinal."""

    def follow(self, leading: tuple[Dating, ...]) -> None:
        self.others = [other for other in leading if other != self.own]
        self.disputes = lru_cache(_KEPT_DAYS)(partial(_disputed, self.own, self.others))
        for warning in self.warnings():
            _log.warning("%s", warning)

    def misleads(self, context: Context) -> bool:
        return bool(self.others) and rests_on(self.history_of(context), self.disputes)

    def warnings(self) -> list[str]:
        today = self._today().toordinal()
        found = [text for other in self.others for text in _differences(self.own, other, today)]
        cost = "so this node neither gives nor gets answers that this would change"
        return [f"{text}, {cost}" for text in dict.fromkeys(found)]


def _differences(own: Dating, other: Dating, today: int) -> list[str]:
    found = []
    if any(_clocks_differ(own, other, day) for day in range(today - 364, today + 365, 7)):
        found.append(f"time_zone is {own.zone} here and {other.zone!r} on the hubs")
    if own.weekend != other.weekend:
        days = [[DAY_NAMES[day] for day in one.weekend] for one in (own, other)]
        found.append(f"weekend is {days[0]} here and {days[1]} on the hubs")
    odd = sorted({*own.holidays} ^ {*other.holidays}, reverse=True)
    if dates := [str(date.fromordinal(d)) for d in odd if own.is_free(d) != other.is_free(d)]:
        more = " and earlier" if len(dates) > _NAMED_DATES else ""
        found.append(f"holidays differ from the hubs' on {', '.join(dates[:_NAMED_DATES])}{more}")
    return found


def _disputed(own: Dating, others: list[Dating], day: int) -> bool:
    return any(
        own.is_free(day) != other.is_free(day) or _clocks_differ(own, other, day)
        for other in others
    )


def _clocks_differ(own: Dating, other: Dating, day: int) -> bool:
    return own.zone != other.zone and _offsets(own.zone, day) != _offsets(other.zone, day)


def _offsets(name: str, day: int) -> list[timedelta | None]:
    """At the day's two ends. There are none in a zone that this machine does not know."""
    try:
        zone, when = ZoneInfo(name), date.fromordinal(day)
    except (KeyError, ValueError, OSError):
        return []
    return [datetime.combine(when, clock, zone).utcoffset() for clock in (time.min, time.max)]
