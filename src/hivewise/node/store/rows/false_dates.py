"""Trips that were stored before the clock was set back are older than those stored since.

Their own dates may be later. Once those have come, nothing but this record shows them false.
"""

from datetime import date
from typing import Final, TypeAlias

import msgspec
from msgspec.structs import replace

from hivewise.node.store.rows.table import TripTable

_LEAP_DAYS: Final = 7


class SetBack(msgspec.Struct, frozen=True, array_like=True):
    last_number: int
    """Of the last trip before the clock went back."""
    to_day: int
    by_days: int = 0
    pushed_days: int = 0
    """How far the trips before `to_day` must move, to stay before those that go back."""


SetBacks: TypeAlias = tuple[SetBack, ...]


def after_day_change(set_backs: SetBacks, before: date, today: date, table: TripTable) -> SetBacks:
    """A leap forward may put right a clock that was behind, so it undoes that much of each."""

    def set_back(last_number: int, to_day: int, by_days: int) -> SetBack:
        # A clock that was ahead left a gap as it leapt, and then no other trip has to move.
        pushed_days = max(0, by_days - table.gap_days(to_day, last_number))
        return SetBack(last_number, to_day, by_days, pushed_days)

    if (days := (today - before).days) > _LEAP_DAYS:
        left = (one for one in set_backs if one.by_days - days > _LEAP_DAYS)
        return tuple(set_back(s.last_number, s.to_day + days, s.by_days - days) for s in left)
    if -days > _LEAP_DAYS:
        return *set_backs, set_back(table.last_number(), today.toordinal(), -days)
    return set_backs


def after_erase(set_backs: SetBacks, last_number: int) -> SetBacks:
    """The numbers of the latest trips are given out again, once those are erased."""
    return tuple(replace(one, last_number=min(one.last_number, last_number)) for one in set_backs)


def true_day(set_backs: SetBacks, number: int, day: float) -> float:
    """Trips that the clock went back over go back with it, and so keep their order."""
    for one in set_backs:
        if number <= one.last_number and day >= one.to_day + 1:
            day = min(day - one.by_days, one.to_day + day % 1)
        elif number <= one.last_number:
            day = max(day - one.pushed_days, 1 + day % 1)
    return day
