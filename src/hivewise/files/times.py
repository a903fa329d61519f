"""Reads a date and time as people write them, onto the city's clock."""

import re
from datetime import datetime, tzinfo
from typing import Final

_ISO: Final = re.compile(r"\d{4}-\d\d-\d\d[T ]\d\d:\d\d|\d{8}T\d{4}")
_WRITTEN: Final = re.compile(
    r"(?P<date>.+?),?(?:T|\s+)(?P<hour>\d{1,2}):(?P<rest>\d\d(?::\d\d(?:[.,]\d+)?)?)"
    r"\s*(?:(?P<half>[AP])\.?M\.?)?\s*(?P<utc>Z|UTC|GMT)?\s*(?P<offset>[-+]\d\d(?::?\d\d)?)?"
)
_MONTHS: Final = "JAN FEB MAR APR MAY JUN JUL AUG SEP OCT NOV DEC"
_EXAMPLE: Final = "write it like 2027-01-04T08:10:00"


def city_time(text: str, zone: tzinfo) -> datetime:
    """A time with an offset is converted to `zone`. One without is already on the city's clock.

    The machine's own zone plays no part. Raises ValueError, naming the cause.
    """
    try:
        time = _parse(text)
        return time.astimezone(zone).replace(tzinfo=None, fold=0) if time.tzinfo else time
    except (ValueError, OverflowError) as error:
        raise ValueError(
            f"time {text[:60]!r}: {error}; {_EXAMPLE}" if text else "no time"
        ) from None


def _parse(text: str) -> datetime:
    if _ISO.match(text):  # alone, fromisoformat would take a bare date for midnight
        try:
            return datetime.fromisoformat(text)
        except ValueError:
            pass
    if len(text) > 60 or not (written := _WRITTEN.fullmatch(text.upper())):
        raise ValueError("not a date and a time of day")
    hour = int(written["hour"])
    if written["half"]:
        if not 1 <= hour <= 12:
            raise ValueError("hour must be in 1..12")
        hour = hour % 12 + 12 * (written["half"] == "P")
    year, month, day = _date(written["date"])
    offset = written["offset"] or ("Z" if written["utc"] else "")
    return datetime.fromisoformat(f"{year}-{month:02}-{day:02}T{hour:02}:{written['rest']}{offset}")


def _date(text: str) -> tuple[str, int, int]:
    """The year, month and day, where there is only one way to read them."""
    numbers = re.findall(r"\d+", text)
    months = [
        _MONTHS.split().index(word[:3]) + 1
        for word in re.findall(r"[A-Z]{3,}", text)
        if word[:3] in _MONTHS.split()
    ]
    match sorted(numbers, key=len) if months else numbers, months:
        case [day, year], [named] if len(year) == 4:
            return year, named, int(day)
        case [year, month, day], [] if len(year) == 4:
            return year, int(month), int(day)
        case [day, month, year], [] if len(year) == 4 and text == f"{day}.{month}.{year}":
            return year, int(month), int(day)  # with dots, the day comes first everywhere
        case [_, _, _], []:
            # Even 25/01/2027, or a file would be half imported: up to the 12th refused, then read.
            raise ValueError("the order of day, month and year is ambiguous")
    raise ValueError("not a date")
