"""Trips that were stored before the clock was set back are older than those stored since.

Their own dates may be later. Once those have come, nothing but this record shows them false.
"""

from collections.abc import Callable
from datetime import date
from typing import Final, TypeAlias

_LEAP_DAYS: Final = 7

SetBacks: TypeAlias = tuple[tuple[int, int], ...]
"""Each is the number of the last trip before the clock went back, and the ordinal it went to."""


def after_day_change(
    set_backs: SetBacks, before: date, today: date, last_number: Callable[[], int]
) -> SetBacks:
    """A leap forward may show that the clock had been behind, and the dates true after all."""
    if (today - before).days > _LEAP_DAYS:
        return ()
    if (before - today).days > _LEAP_DAYS:
        return *set_backs, (last_number(), today.toordinal())
    return set_backs


def after_erase(set_backs: SetBacks, last_number: int) -> SetBacks:
    """The numbers of the latest trips are given out again, once those are erased."""
    return tuple((min(number, last_number), day) for number, day in set_backs)


def true_day(set_backs: SetBacks, number: int, day: float) -> float:
    """The latest that this trip can have been, at its own time of day."""
    for last_number, latest in set_backs:
        if number <= last_number and day >= latest + 1:
            day = latest + day % 1
    return day
