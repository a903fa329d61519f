"""This node's `time_zone`, `weekend` and `holidays`, beside those that lead among the hubs."""

import logging
from collections.abc import Callable
from datetime import date, datetime, time, timedelta
from functools import lru_cache, partial
from typing import Final
from zlib import crc32
from zoneinfo import ZoneInfo

import msgspec

from hivewise.model.calendar import DAY_NAMES, Calendar, Dating, ZoneClock
from hivewise.model.context import Context, Days
from hivewise.model.other_days import rests_on
from hivewise.node.config import Config
from hivewise.node.runtime.calendar_vote import elect

_log = logging.getLogger(__name__)
_KEPT_DAYS: Final = 4096
_NAMED_DATES: Final = 5


class Calendars:
    """Implements routing's `Dates`."""

    def __init__(self, config: Config) -> None:
        self.own = config.calendar.dating(config.time_zone)
        self.history_of: Callable[[Context], bytes] = lambda context: b""
        self.others: list[Dating] = []
        self.boxes: dict[str, Dating] = {}
        self.on_unsaved: Callable[[], None] = lambda: None
        self.calendar, self.zone = config.calendar, ZoneInfo(config.time_zone)
        """The city's, by which questions are dated."""
        self._config, self._leading = config, [self.own]
        self.disputes: Callable[[int], bool] = partial(_disputed, self.own, [])
        """Whether any of the others has another clock or kind of day on a date, by its ordinal."""

    def load(self, saved: bytes) -> None:
        """If its own settings have changed since, the others' have most likely done so too."""
        if saved:
            own, boxes = msgspec.msgpack.decode(saved, type=tuple[Dating, dict[str, Dating]])
            self.boxes = boxes if own == self.own else {}

    def save(self) -> bytes:
        return msgspec.msgpack.encode((self.own, self.boxes))

    def clock(self) -> ZoneClock:
        return _clock(self.own.zone, self.today().toordinal())

    def is_alias(self, zone: str, clock: ZoneClock) -> bool:
        return _zone(zone) is None and _clock(self.own.zone, clock.day) == clock

    def note(self, box: str, dating: Dating) -> None:
        if self.boxes.get(box) != dating:
            self.boxes[box] = dating
            self.on_unsaved()

    def forget(self, box: str) -> None:
        if self.boxes.pop(box, None) is not None:
            self.on_unsaved()

    def elect(self, present: list[Dating], away: list[Dating]) -> set[Dating]:
        return elect(present, away, partial(_clock, today=self.today().toordinal()))

    def follow(self, leading: tuple[Dating, ...]) -> None:
        self.others = [other for other in leading if other != self.own]
        self.disputes = lru_cache(_KEPT_DAYS)(partial(_disputed, self.own, self.others))
        self._leading = [*leading] or [self.own]
        first = self.own if self.own in self._leading else self._leading[0]
        self.calendar = Calendar.by(first)
        self.zone = _zone(first.zone) or ZoneInfo(self.own.zone)
        for warning in self.warnings():
            _log.warning("%s", warning)

    def today(self, zone: ZoneInfo | None = None) -> date:
        zone = zone or self.zone
        if zone.key == self.own.zone:
            return self._config.city_today()
        return self._config.today or datetime.now(zone).date()

    def doubts(self, day: date, asked_as: Days) -> bool:
        """Whether the leaders differ on a date, or came only after a question was dated."""
        first, *rest = self._leading
        outdated = asked_as != self.calendar.days_of(day)
        return outdated or _disputed(first, rest, day.toordinal())

    def misleads(self, context: Context) -> bool:
        return bool(self.others) and rests_on(self.history_of(context), self.disputes)

    def warnings(self) -> list[str]:
        today = self.today().toordinal()
        found = [text for other in self.others for text in _differences(self.own, other, today)]
        cost = "so this node withholds the answers that this would change"
        return [f"{text}, {cost}" for text in dict.fromkeys(found)]


def _differences(own: Dating, other: Dating, today: int) -> list[str]:
    found = []
    if _clock(own.zone, today) != _clock(other.zone, today):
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


@lru_cache(64)
def _clock(zone: str, today: int) -> ZoneClock:
    """The same for two zones that agree from a year ago to a year ahead."""
    weeks = [_offsets(zone, day) for day in range(today - 364, today + 365, 7)]
    return ZoneClock(today, crc32(msgspec.msgpack.encode(weeks)))


@lru_cache(64)
def _zone(name: str) -> ZoneInfo | None:
    try:
        return ZoneInfo(name)
    except (KeyError, ValueError, OSError):
        return None


def _offsets(name: str, day: int) -> list[timedelta | None]:
    """At the day's two ends. They are None in a zone that this machine does not know."""
    zone, when = _zone(name), date.fromordinal(day)
    return [datetime.combine(when, clock, zone).utcoffset() for clock in (time.min, time.max)]
