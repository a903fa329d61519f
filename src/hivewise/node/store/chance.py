"""Whether rows equal stored trips because they are those trips, or only by chance.

It is in doubt where a new map has given a road's id to another. The rows may then be an old log in
the former ids, or the other road's log. `matched` are those that equal a trip of the id's former
road, and `differing` are the places where that road has another trip than the row.
"""

from bisect import bisect_left
from collections.abc import Callable
from itertools import groupby, pairwise
from typing import Final, TypeAlias

Content: TypeAlias = tuple[int, int, int, float]
"""A segment's id, time, weather and seconds."""
Place: TypeAlias = tuple[int, int]
"""The first two of those."""

FEWEST_MATCHES: Final = 3
_MOST_CORRECTED: Final = 0.02
"""The share of a coarse log's rows that may have been changed since it was last imported."""
_BEYOND_CHANCE: Final = 30
"""Two roads do not agree in all of so many rows, if their units are fine."""
_ROUND_S: Final = 5
"""Coarse units are multiples of this."""
_PAUSE_US: Final = 900_000_000
"""A gap this long in a log ends a drive."""


def contradict(
    rows: set[Content],
    matched: set[Content],
    differing: set[Place],
    stored_near: Callable[[set[Content]], list[Content]],
) -> bool:
    """Whether so many rows differ from the stored trips that they are another road's.

    Two detectors that log in coarse units agree in most rows. A log agrees with itself in all
    but those that were corrected.
    """
    compared = len(differing) + len(matched)
    if len(differing) < max(FEWEST_MATCHES, int(_MOST_CORRECTED * compared)):
        return False
    if len(differing) >= int(_most_corrected(rows) * compared):
        return True
    return _are_commonplace(matched, stored_near(matched))


def _are_commonplace(matched: set[Content], stored: list[Content]) -> bool:
    """Whether most matches prove nothing, as their seconds would have matched anyway.

    That is so if the road's nearest trip at another time has them too, or if they are round.
    """
    logs = {id: list(log) for id, log in groupby(sorted(stored), lambda trip: trip[0])}

    def is_commonplace(row: Content) -> bool:
        segment, time, _, seconds = row
        log = logs.get(segment, [])
        first, end = bisect_left(log, (segment, time)), bisect_left(log, (segment, time + 1))
        beside = log[max(first - 1, 0) : first] + log[end : end + 1]
        nearest = sorted((abs(trip[1] - time), trip[3]) for trip in beside)
        return seconds % _ROUND_S == 0 or (bool(nearest) and nearest[0][1] == seconds)

    return sum(map(is_commonplace, matched)) > len(matched) / 2


def surely_repeated(
    rows: set[Content], matched: set[Content], differing: set[Place]
) -> set[Content]:
    """The rows that are an old log, whatever else came in the call."""
    repeated = _repeated_start(matched, differing)
    for _, of_a_road in groupby(sorted(rows), lambda row: row[0]):
        if len(log := set(of_a_road)) >= _BEYOND_CHANCE and log <= matched and _is_fine(log):
            repeated |= log
    return repeated


def _repeated_start(matched: set[Content], differing: set[Place]) -> set[Content]:
    """The drives before the first row that differs, if the log goes on in the new ids after them.

    In round values, two roads can agree for hours and then part. Rows of one moment count as one.
    """
    parting = min(time for _, time in differing)
    times = sorted({row[1] for row in matched if row[1] < parting} | {parting})
    end = max((b for a, b in pairwise(times) if b - a >= _PAUSE_US), default=times[0])
    if times.index(end) < _BEYOND_CHANCE:
        return set()
    start = {row for row in matched if row[1] < end}
    is_round = sum(row[3] % _ROUND_S == 0 for row in start) > len(start) / 2
    return start if _is_fine(start) and not is_round else set()


def _is_fine(rows: set[Content]) -> bool:
    return _most_corrected(rows) > _MOST_CORRECTED


def _most_corrected(rows: set[Content]) -> float:
    """The share of a log's rows that may differ from the stored trips, if it is still their log.

    Another road differs from it at least half as often as its own rows do from one to the next, if
    the two vary independently. In coarse units they may not: both can change only at rush hour.
    A further road's first row has none before it, and counts as coarse if it is in whole minutes.
    """
    pairs = pairwise(sorted(rows))
    changes = (a[3] != b[3] if a[0] == b[0] else b[3] % 60 != 0 for a, b in pairs)
    changing: float = sum(changes) / len(rows)
    return changing / 4 if changing > 1 / 2 else _MOST_CORRECTED
