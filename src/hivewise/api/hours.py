"""Which hours of the city's clock a trip is in, so many seconds after it leaves."""

import datetime as dt
from typing import Final

from hivewise.model.calendar import Calendar
from hivewise.model.context import SLOT_MASK, Context, Mode, Weather, with_mode

_HALF_HOUR_S: Final = 1800
_HALF_HOUR: Final = dt.timedelta(0, _HALF_HOUR_S)
_ROUNDING_S: Final = 5e-7
LAP: Final = 1 << 80
"""A call may meet one hour on two dates. So each day that an hour lies beyond the call's first 24
adds this to its contexts, which keeps their replies apart."""


def hour_number(clock: dt.datetime) -> int:
    return 24 * clock.toordinal() + clock.hour


def lap_of(context: Context) -> int:
    return (context + LAP // 2) // LAP


def in_other_hour(clock: dt.datetime) -> dt.datetime:
    """A time in the nearer of the hours before and after."""
    return clock + _HALF_HOUR if clock.minute >= 30 else clock - _HALF_HOUR


class Span:
    """Whole seconds of a trip that lie in one half of an hour, and so share two slots."""

    def __init__(self, first: int, clock: dt.datetime, key: int, other_key: int) -> None:
        self.first, self._clock = first, clock
        self.key, self.other_key = key, other_key
        """Each slot with its laps, as it is added to a context."""
        self.slot, self.other_slot = key & SLOT_MASK, other_key & SLOT_MASK
        self._into_hour = 60 * clock.minute + clock.second
        self.last = first + _HALF_HOUR_S - 1 - self._into_hour % _HALF_HOUR_S

    def clock(self, second: int) -> dt.datetime:
        return self._clock + dt.timedelta(0, second - self.first)

    def weight(self, second: int) -> float:
        """The other hour's share, which grows from the middle of this one to a half."""
        return abs((self._into_hour + second - self.first) / 3600 - 0.5)


class Hours:
    """It works out one date for each half hour, since a date costs more than the rest of a leg."""

    def __init__(
        self, departs: dt.datetime, weather: Weather, mode: Mode, calendar: Calendar,
        zone: dt.tzinfo, first_hour: int | None = None,
    ) -> None:  # fmt: skip
        self._first_hour = first_hour
        # Time is added in UTC, because the city's clock may change during the trip.
        self.start = departs.replace(tzinfo=zone).astimezone(dt.UTC)
        self._fraction_s = departs.microsecond / 1e6 + _ROUNDING_S
        self._weather: Weather = weather
        self._first_slot, self._calendar, self._zone = with_mode(0, mode), calendar, zone
        self._span: Span | None = None

    def second(self, after_s: float) -> int:
        return int(after_s + self._fraction_s)

    def span(self, second: int) -> Span:
        span = self._span
        if span is None or not span.first <= second <= span.last:
            clock = self._clock(second)
            span = Span(second, clock, self._key(clock), self._key(in_other_hour(clock)))
            if self._clock(span.last) != span.clock(span.last):  # it is changed at an odd minute
                span.last = second
            self._span = span
        return span

    def _clock(self, second: int) -> dt.datetime:
        at = (self.start + dt.timedelta(0, second)).astimezone(self._zone)
        return dt.datetime(at.year, at.month, at.day, at.hour, at.minute, at.second)

    def _key(self, clock: dt.datetime) -> int:
        slot, first = (
            self._first_slot + self._calendar.slot_at(clock, self._weather),
            self._first_hour,
        )
        return slot if first is None else slot + (hour_number(clock) - first) // 24 * LAP
