"""Passes on which a rider lost time that may have been no traffic, as in a car park.

They never count. But only slow passes are doubted, so where many are, the rest are too quick, and
the answer is labelled. See journal/doubted-passes.md.
"""

from collections import Counter
from typing import Final

import msgspec

from hivewise.model.history import Arrival, extended, last_day, stands_for, trips_of
from hivewise.model.posterior import STEP

_MANY: Final = 0.25
_DATES: Final = 30
"""The share is of the passes on so many of the latest dates."""


class Doubts(msgspec.Struct, frozen=True, array_like=True, gc=False):
    history: bytes = b""
    waiting: tuple[Arrival, ...] = ()
    """They join the history in whole threes, so that a label never tells of a single trip."""


def with_more(doubts: Doubts | None, arrivals: list[Arrival]) -> Doubts:
    doubts = doubts or Doubts()
    every = [*doubts.waiting, *arrivals]
    whole = len(every) - len(every) % STEP
    return Doubts(extended(doubts.history, every[:whole]), tuple(every[whole:]))


def are_many(doubts: Doubts | None, history: bytes) -> bool:
    """Beside a history of the passes that count. It is enough that the latest were all doubted."""
    if doubts is None:
        return False
    doubted, timed = (Counter(day for day, _ in trips_of(h)) for h in (doubts.history, history))
    if sum([count for day, count in doubted.items() if day > last_day(history)]) >= STEP:
        return True
    dates = sorted(doubted.keys() | timed.keys())[-_DATES:]
    lost = stands_for(doubts.history) * sum([doubted[day] for day in dates])
    kept = stands_for(history) * sum([timed[day] for day in dates])
    return lost >= max(_MANY * (lost + kept), STEP)
