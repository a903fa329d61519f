"""Which hours of the city's clock a trip is in, so many seconds after it leaves."""

import datetime as dt
from typing import Final

from hivewise.model.calendar import Calendar
from hivewise.model.context import Mode, Weather, with_mode

_HALF_HOUR_S: Final = 1800
_HALF_HOUR: Final = dt.timedelta(0, _HALF_HOUR_S)
_ROUNDING_S: Final = 5e-7


def in_other_hour(clock: dt.datetime) -> dt.datetime:
    """A time in the nearer of the hours before and after."""
    return clock + _HALF_HOUR if clock.minute >= 30 else clock - _HALF_HOUR


class Span:
    """Whole seconds of a trip that lie in one half of an hour, and so share two slots."""

    def __init__(self, first: int, clock: dt.datetime, slot: int, other_slot: int) -> None:
        self.first, self._clock, self.slot, self.other_slot = first, clock, slot, other_slot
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
        zone: dt.tzinfo,
    ) -> None:  # fmt: skip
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
            span = Span(second, clock, self._slot(clock), self._slot(in_other_hour(clock)))
            if self._clock(span.last) != span.clock(span.last):  # it is changed at an odd minute
                span.last = second
            self._span = span
        return span

    def _clock(self, second: int) -> dt.datetime:
        at = (self.start + dt.timedelta(0, second)).astimezone(self._zone)
        return dt.datetime(at.year, at.month, at.day, at.hour, at.minute, at.second)

    def _slot(self, clock: dt.datetime) -> int:
        return self._first_slot + self._calendar.slot_at(clock, self._weather)
