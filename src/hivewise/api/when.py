"""When a trip departs or must arrive, from the ways in which an app may say so."""

import datetime as dt
from typing import NamedTuple, Self

from hivewise.api.errors import BadRequest
from hivewise.api.hours import hour_number, lap_of
from hivewise.api.questions import Route, time_of_day
from hivewise.files.times import written_time
from hivewise.model.calendar import Calendar
from hivewise.model.context import SLOT_MASK, Context, describe_slot


class When(NamedTuple):
    time: dt.datetime
    """On the city's clock, with no zone."""
    also_at: list[dt.datetime]
    first_hour: int
    """The `hour_number` of the first of the 24 that its legs most likely lie in."""
    has_date: bool
    has_zone: bool

    @classmethod
    def of(cls, route: Route, today: dt.date, zone: dt.tzinfo) -> Self:
        """Raises `BadRequest`."""
        arrives = route.arrive_by is not None
        if (route.time is not None) == arrives:
            raise BadRequest("give either a time of departure or arrive_by")
        if arrives and route.also_at:
            raise BadRequest("also_at lists further departures, so it does not go with arrive_by")
        text = route.time or route.arrive_by or ""
        time, has_zone = _on_clock(text, route.date or today, zone)
        also_at = [_on_clock(other, time.date(), zone)[0] for other in route.also_at]
        if len(dates := {route.date or time.date(), *(one.date() for one in (time, *also_at))}) > 1:
            raise BadRequest(f"a trip has one date, not both {min(dates)} and {max(dates)}")
        first = hour_number(min([time, *also_at])) - (22 if arrives else 1)
        return cls(time, also_at, first, route.date is not None or _is_full(text), has_zone)

    def date_of(self, context: Context) -> dt.date:
        """That of the very clock for which a leg asks about it."""
        hours = (describe_slot(context & SLOT_MASK)[1] - self.first_hour) % 24
        return dt.date.fromordinal((self.first_hour + hours) // 24 + lap_of(context))


def unix_s_of(text: str, calendar: Calendar, now: float) -> float:
    """Of a date and time, or else the next time that the city's clock shows that."""
    if _is_full(text):
        try:
            return calendar.unix_s(written_time(text))
        except (ValueError, OverflowError) as error:
            raise BadRequest(str(error)) from None
    time = dt.datetime.combine(calendar.local(now).date(), time_of_day(text))
    return calendar.unix_s(time if calendar.unix_s(time) > now else time + dt.timedelta(1))


def _is_full(text: str) -> bool:
    return len(text) >= len("2027-01-04")


def _on_clock(text: str, date: dt.date, zone: dt.tzinfo) -> tuple[dt.datetime, bool]:
    if not _is_full(text):
        return dt.datetime.combine(date, time_of_day(text)), False
    try:
        time = written_time(text).replace(microsecond=0)
        return (time.astimezone(zone).replace(tzinfo=None), True) if time.tzinfo else (time, False)
    except (ValueError, OverflowError) as error:
        raise BadRequest(str(error)) from None
