"""The trips that a model holds of one context: a bounded sample of all that it has learned.

Whether a trip is kept depends on the other trips, and never on when it arrived. So the same trips
leave the same history, in any order and in any batches.
"""

from collections.abc import Iterable
from datetime import datetime
from hashlib import blake2s
from itertools import groupby
from struct import pack, unpack
from typing import Final, TypeAlias

MOST_DAYS: Final = 96
"""The latest days with a trip. With a trip every working day, the oldest weighs a fifth."""
MOST_TRIPS: Final = 192
"""Shared equally among the days. It is twice the highest count that is published."""
_ALWAYS_FIT: Final = 24  # however they fall on days

# A trip is packed into 64 bits: its day, a random draw, its log time in fixed point, and marks.
_DAY_SHIFT: Final = 42
_DRAW_SHIFT: Final = 28
_VALUE: Final = (1 << _DRAW_SHIFT) - 1
_DRAW: Final = (1 << _DAY_SHIFT - _DRAW_SHIFT) - 1
_VALUE_SHIFT: Final = 5
_MARKS: Final = bytes([byte % (1 << _VALUE_SHIFT) for byte in range(256)])
TOLD: Final = 16
"""The mark of a trip whose mode the app gave."""
CARRIED: Final = 8
"""The mark of a trip along a road that has since been split or joined."""
EXIT: Final = 7
"""The marks that say which of its cell's exits a trip took, or 0 if that is not known."""
_UNIT: Final = 2**-18
_MOST_COPIES: Final = 10_000  # that are told apart within one second of the day
_LEAST: Final = -8  # under the logarithm of the shortest time

Trip: TypeAlias = tuple[int, float]
"""A date's ordinal and the logarithm of a travel time."""
Arrival: TypeAlias = tuple[float, float, int]
"""The same and its marks. The day's fraction tells equal times apart, so each has its own draw."""


def day_of(time: datetime, copy: int = 0) -> float:
    """An arrival's day. `copy` is which of several equal trips it is, from 0.

    A log in whole minutes has many. With one draw among them all, the commonest time would be
    sampled no more often than the rarest.
    """
    seconds = time.second + copy % _MOST_COPIES / _MOST_COPIES
    return time.toordinal() + (time.hour + (time.minute + seconds / 60) / 60) / 24


def extended(history: bytes, arrivals: Iterable[Arrival]) -> bytes:
    """Each day keeps the trips with the lowest draws. Its share only shrinks as days are added.

    Two histories may be given joined end to end, and are then merged.
    """
    keys = [*_keys(history), *map(_key, arrivals)]
    keys.sort()
    if len(keys) > _ALWAYS_FIT:
        days = [list(own) for _, own in groupby(keys, _day)][-MOST_DAYS:]
        most = MOST_TRIPS // len(days)
        keys = [key for own in days for key in own[:most]]
    return pack(f"<{len(keys)}Q", *keys)


def trips_of(history: bytes, mask: int = 0, marks: int = 0) -> list[Trip]:
    """Those with these marks under the mask. Oldest first, and within a day the quickest first."""
    return sorted([_trip(key) for key in _keys(history) if key & mask == marks])


def one_a_day(history: bytes, latest: int, days: int) -> list[Trip]:
    """Among so many of the latest trips, a random one from each of so many of the last days."""
    keys = {key >> _DAY_SHIFT: key for key in _keys(history[-8 * latest :])}
    return [_trip(key) for key in list(keys.values())[-days:]]


def packed(trips: list[Trip]) -> bytes:
    """All of these, with no marks, for `trips_of`."""
    keys = [day << _DAY_SHIFT | _fixed(value) for day, value in trips]
    return pack(f"<{len(keys)}Q", *keys)


def marks_of(history: bytes) -> set[int]:
    """Each combination of marks that one of its trips has."""
    return set(history[::8].translate(_MARKS))


def stands_for(history: bytes) -> float:
    """About how many trips each kept one stands for: the more a day had, the lower its draws."""
    days = [list(own) for _, own in groupby(_keys(history), _day)]
    most = MOST_TRIPS // max(len(days), 1)
    draws = [key >> _DRAW_SHIFT & _DRAW for own in days if len(own) == most for key in own]
    if not draws:
        return 1.0
    # Of n draws between 0 and 1, the k lowest average (k + 1) / (2 n + 2).
    a_day = (most + 1) * _DRAW * len(draws) / (2 * sum(draws) + 1) - 1
    return 1 + max(a_day / most - 1, 0) * len(draws) / size_of(history)


def size_of(history: bytes) -> int:
    return len(history) // 8


def last_day(history: bytes) -> int:
    """0 if it is empty."""
    return _day(int.from_bytes(history[-8:], "little"))


def _trip(key: int) -> Trip:
    return key >> _DAY_SHIFT, ((key & _VALUE) >> _VALUE_SHIFT) * _UNIT + _LEAST


def _keys(history: bytes) -> tuple[int, ...]:
    return unpack(f"<{size_of(history)}Q", history)


def _key(arrival: Arrival) -> int:
    day, value, marks = arrival
    # With Python's own hash, equal trips were drawn a little too often.
    draw = int.from_bytes(blake2s(pack("<dd", day, value), digest_size=2).digest(), "little") >> 2
    return int(day) << _DAY_SHIFT | draw << _DRAW_SHIFT | _fixed(value) | marks


def _fixed(value: float) -> int:
    return round((value - _LEAST) / _UNIT) << _VALUE_SHIFT


def _day(key: int) -> int:
    return key >> _DAY_SHIFT
