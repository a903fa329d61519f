"""Whose knowledge is newer. journal/news.md has the measurements.

A day goes with each estimate, as a date's ordinal. It is never after the last trip behind it.

| The day                | Means                                                                  |
| ---------------------- | ---------------------------------------------------------------------- |
| 0                      | nothing: such an expert is neither newer nor older than another        |
| a period's first       | a span: the last trip is somewhere in that period                      |
| any other              | that very day                                                          |

Only `as_of` may compare them.
"""

from collections.abc import Iterable, Sequence
from typing import Final

from hivewise.model.posterior import STEP
from hivewise.model.rounding import PERIOD_DAYS

WEEK_DAYS: Final = 7
"""A regular rider's figures take this long to follow a change."""


def exact(day: int) -> int:
    """A period's first day would be read as the whole period, so the day before stands in."""
    return day if day % PERIOD_DAYS else day - 1


def coarse(day: int) -> int:
    """It tells only the week, so many riders share it.

    A span comes to be read as its first week's end, so a trip in that week must not give one.
    """
    into = day % PERIOD_DAYS
    return day - into - (into < WEEK_DAYS)


def blurred(day: int) -> int:
    """Only its period, for a keeper's disk. The eve of a period has stood in for a day of it."""
    return day + 1 - (day + 1) % PERIOD_DAYS


def shared_day(days: Iterable[int]) -> int:
    """The last day that three of their exact ones have reached, or 0. It is no one rider's."""
    latest = sorted([day for day in days if day > blurred(day)])[-STEP:]
    return latest[0] if len(latest) == STEP else 0


def as_of(days: Sequence[int], today: int) -> list[int]:
    """The date of the road that each expert tells of. The greater is the newer.

    A span counts as a week before its last day so far. By that day itself a regular rider would
    outrank true news, and by its first day news that is long over would outrank the rider.
    """
    today = max([today, *days])
    return [
        day
        if day % PERIOD_DAYS or not day
        else max(day, min(day + PERIOD_DAYS - 1, today) - WEEK_DAYS)
        for day in days
    ]
