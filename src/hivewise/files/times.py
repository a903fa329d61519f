"""Reads a date and time as people write them, onto the city's clock.

Every time that comes in as text is read here. Libraries differ: one rounds what another cuts off,
and one finds a date in any long number.
"""

import re
from datetime import date, datetime, timedelta, timezone, tzinfo
from typing import Final

_ISO: Final = re.compile(
    r"\d{4}-\d\d-\d\d[T ]\d\d:\d\d(?::\d\d(?:\.\d+)?(?:Z|[-+]\d\d:\d\d)?)?"
    r"|\d{8}T\d{4}(?:\d\d(?:[.,]\d+)?)?(?:Z|[-+]\d\d(?:\d\d)?)?"
)
_DAY_OR_HOUR: Final = re.compile(
    r"(?P<date>\d{4}-\d\d-\d\d|\d{8})(?:[T ](?P<hour>\d\d))?(?P<offset>Z|[-+]\d\d:\d\d)?"
)
_WRITTEN: Final = re.compile(
    r"(?P<date>.+?),?(?P<gap>T|\s+)(?P<hour>\d{1,2}):(?P<rest>\d\d(?::\d\d(?:[.,]\d+)?)?)"
    r"\s*(?:(?P<half>[AP])\.?M\.?)?\s*(?P<utc>Z|UTC|GMT)?\s*(?P<offset>[-+]\d\d(?::?\d\d)?)?"
)
_MONTHS: Final = (
    "JANUARY FEBRUARY MARCH APRIL MAY JUNE JULY AUGUST SEPTEMBER OCTOBER NOVEMBER DECEMBER"
)
_FILLERS: Final = "MONDAY TUESDAY WEDNESDAY THURSDAY FRIDAY SATURDAY SUNDAY ST ND RD TH OF AT"
_COMMENT_MARKS: Final = "#", "//", "--", "%", ";"
_LONGEST_RANGE: Final = timedelta(hours=2)
_EXAMPLE: Final = "write it like 2027-01-04T08:10:00"


def city_time(text: str, zone: tzinfo) -> datetime:
    """A time with an offset is converted to `zone`. One without is already on the city's clock.

    The result has the city's offset if the text had any, so that the moment is still known when
    the city's zone is corrected. The machine's own zone plays no part. Raises ValueError.
    """
    try:
        time = _moment(text, zone)
        if time.tzinfo is None:
            return time
        time = time.astimezone(zone)
        offset = time.utcoffset() or timedelta()
        # A city's old solar time could not be read back.
        return time.replace(tzinfo=timezone(offset) if _is_in_use(offset) else None, fold=0)
    except (ValueError, OverflowError) as error:
        raise _no_time(text, error) from None


def written_time(text: str) -> datetime:
    """It keeps its offset, if it has one. Raises ValueError."""
    try:
        return _moment(text, None)
    except (ValueError, OverflowError) as error:
        raise _no_time(text, error) from None


def _no_time(text: str, error: Exception) -> ValueError:
    return ValueError(f"time {text[:60]!r}: {error}; {_EXAMPLE}" if text else "no time")


def period_edge(edge: date | str | None, *, ends: bool) -> datetime | None:
    """The moment at which a period begins, or just before which it ends. A date is included.

    It keeps its offset, if it has one. Raises ValueError, naming the cause.
    """
    if edge is None or isinstance(edge, datetime):
        return edge
    text = str(edge).strip()
    try:
        if not (whole := _DAY_OR_HOUR.fullmatch(text)):
            return _moment(text, None)
        day, hour = date.fromisoformat(whole["date"]), whole["hour"]
        start = _moment(f"{day}T{hour or '00'}:00:00{whole['offset'] or ''}", None)
        return start + timedelta(days=ends and not hour)
    except (ValueError, OverflowError) as error:
        raise ValueError(
            f"{text[:60]!r}: {error}; write it like 2027-01-04 or 2027-01-04T08:10"
        ) from None


def _moment(text: str, zone: tzinfo | None) -> datetime:
    """Decimals beyond the sixth are dropped. Stored trips are known again by that very time."""
    time = datetime.fromisoformat(text) if _ISO.fullmatch(text) else _written(text, zone)
    offset = time.utcoffset()
    if offset and not _is_in_use(offset):
        raise ValueError("no clock has that offset from UTC, and a range is not one time")
    return time


def _is_in_use(offset: timedelta) -> bool:
    return not offset.seconds % 900 and -12 <= offset.total_seconds() / 3600 <= 14


def _written(text: str, zone: tzinfo | None) -> datetime:
    text = text.upper().replace("\N{MINUS SIGN}", "-")
    if len(text) > 60 or not (written := _WRITTEN.fullmatch(text)):
        raise ValueError("not a date and a time of day")
    hour = int(written["hour"])
    if written["half"]:
        if not 1 <= hour <= 12:
            raise ValueError("hour must be in 1..12")
        hour = hour % 12 + 12 * (written["half"] == "P")
    offset = written["offset"] or ("Z" if written["utc"] else "")
    time = datetime.fromisoformat(f"{_date(written['date'])}T{hour:02}:{written['rest']}{offset}")
    if offset.startswith("-") and not written["utc"] and _may_be_a_range(written, time, zone):
        raise ValueError("ambiguous: a range of times, or an offset from UTC")
    return time


def _may_be_a_range(written: re.Match[str], time: datetime, zone: tzinfo | None) -> bool:
    """08:00-09:00 is an hour in the morning to a person, and 08:00 in Alaska to ISO 8601."""
    offset = time.utcoffset() or timedelta()
    if len(written["rest"]) > 2 or offset == time.replace(tzinfo=zone).utcoffset():
        return False  # a range would have seconds at both ends, or it starts at the same moment
    lasts = (-offset - timedelta(hours=time.hour, minutes=time.minute)) % timedelta(1)
    # A longer range starts at a round time, and is likelier than a clock that is not the city's.
    is_round = zone is not None and not time.minute % 30 and lasts < -offset
    return written["gap"] != "T" or lasts <= _LONGEST_RANGE or is_round


def _date(text: str) -> date:
    """Only where there is one way to read it. MAR is a Tuesday in Spain, so every word counts."""
    if text.startswith(_COMMENT_MARKS):
        raise ValueError("it seems to be commented out")
    numbers, months = re.findall(r"\d+", text), []
    for word in re.findall(r"[^\W\d_]+", text):
        if named := [n for n, name in enumerate(_MONTHS.split(), 1) if _abbreviates(word, name)]:
            months += named
        elif not any(_abbreviates(word, filler) for filler in _FILLERS.split()):
            raise ValueError(f"{word.lower()!r} is not the English name of a month or a day")
    match sorted(numbers, key=len) if months else numbers, months:
        case [day, year], [number] if len(year) == 4:
            return date(int(year), number, int(day))
        case [year, month, day], [] if len(year) == 4:
            return date(int(year), int(month), int(day))
        case [day, month, year], [] if len(year) == 4 and text == f"{day}.{month}.{year}":
            return date(int(year), int(month), int(day))  # with dots, the day is always first
        case [_, _, _], []:
            # Even 25/01/2027, or a file would be half imported: up to the 12th refused, then read.
            raise ValueError("the order of day, month and year is ambiguous")
    raise ValueError("not a date")


def _abbreviates(word: str, name: str) -> bool:
    return word == name or (len(word) >= 3 and name.startswith(word))
