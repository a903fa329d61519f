"""Array helpers that the checks share."""

from collections.abc import Iterable
from typing import Any, Final, Literal, SupportsFloat, TypeAlias

import numpy as np
import polars as pl
from numpy.typing import NDArray

from hivewise.lab.world import Floats, Ints

Bools: TypeAlias = NDArray[np.bool_]
Section: TypeAlias = dict[str, Any]
"""A part of the report, fit for JSON."""
Parts: TypeAlias = tuple[Ints, Floats, Floats]
"""Stretches of time: each one's key or row, its start and its end."""

_LONG: Final = 100_000


class History:
    """Rows that each have a key and a time, for asking what a key had seen by some time."""

    def __init__(self, keys: Ints, times: NDArray[Any]) -> None:
        self._keys, key_ranks = np.unique(keys, return_inverse=True)
        self._times, time_ranks = np.unique(times, return_inverse=True)
        self._stride = len(self._times) + 1
        places = key_ranks * self._stride + time_ranks
        order = np.argsort(places, kind="stable")
        self._places, self._rows = places[order], np.append(order, -1)

    def count(self, keys: Ints, times: NDArray[Any]) -> Ints:
        """How many rows of each key come at or before each time."""
        first, end = self._range(keys, times)
        return end - first

    def latest(self, keys: Ints, times: NDArray[Any]) -> Ints:
        """The last of those rows, or -1."""
        first, end = self._range(keys, times)
        rows: Ints = np.where(end > first, self._rows[end - 1], -1)
        return rows

    def following(self, keys: Ints, times: NDArray[Any]) -> Ints:
        """The key's first row after the time, or -1."""
        _, end = self._range(keys, times)
        _, last = self._range(keys, np.full(len(keys), np.inf))
        rows: Ints = np.where(end < last, self._rows[end], -1)
        return rows

    def _range(self, keys: Ints, times: NDArray[Any]) -> tuple[Ints, Ints]:
        ranks = position(self._keys, keys)
        base = ranks * self._stride  # an unknown key lands before every row
        passed = search(self._times, times, side="right")
        return search(self._places, base), search(self._places, base + passed)


class Spans:
    """Stretches of time, each from its start up to but not including its end, under a key.

    Those of one key do not overlap.
    """

    def __init__(self, keys: Ints, from_s: Floats, to_s: Floats) -> None:
        order = np.lexsort((from_s, keys))
        self._keys, self._from_s, self._to_s = keys[order], from_s[order], to_s[order]
        self._starts = History(self._keys, self._from_s)
        self._ends = History(self._keys, self._to_s)

    @classmethod
    def union(cls, parts: Iterable[Parts]) -> "Spans":
        """Joins those of a key that overlap or touch."""
        keys, from_s, to_s = joined_parts(parts)
        order = np.lexsort((from_s, keys))
        keys, from_s = keys[order], from_s[order]
        ends = pl.DataFrame({"key": keys, "to_s": to_s[order]})
        to_s = ends.select(pl.col("to_s").cum_max().over("key")).to_series().to_numpy()
        first = ~continues(keys) | (from_s > np.roll(to_s, 1))
        return cls(keys[first], from_s[first], to_s[np.roll(first, -1)])

    def meets(self, keys: Ints, from_s: Floats, to_s: Floats) -> Bools:
        """Whether any part of each window lies in its key's spans."""
        return self._starts.count(keys, to_s) > self._ends.count(keys, from_s)

    def within(self, keys: Ints, from_s: Floats, to_s: Floats) -> Parts:
        """The parts of some windows that lie in their keys' spans: each one's row and its ends."""
        before = search(self._keys, keys)
        first = before + self._ends.count(keys, from_s)
        rows, spans = ranges(first, np.maximum(first, before + self._starts.count(keys, to_s)))
        starts_s = np.maximum(from_s[rows], self._from_s[spans])
        return rows, starts_s, np.minimum(to_s[rows], self._to_s[spans])


def joined_parts(parts: Iterable[Parts]) -> Parts:
    keys, from_s, to_s = zip(*parts, strict=True)
    return np.concatenate(keys), np.concatenate(from_s), np.concatenate(to_s)


def ranges(first: Ints, end: Ints) -> tuple[Ints, Ints]:
    """Every number in each range, beside the row of its range."""
    sizes = end - first
    rows = np.arange(len(first)).repeat(sizes)
    return rows, np.arange(len(rows)) + (end - sizes.cumsum()).repeat(sizes)


def search(
    ordered: NDArray[Any], values: NDArray[Any], side: Literal["left", "right"] = "left"
) -> Ints:
    """`np.searchsorted`. In a long array, values in order miss the processor's cache far less."""
    if len(ordered) < _LONG:
        return np.searchsorted(ordered, values, side)
    order, places = np.argsort(values), np.empty(len(values), np.int64)
    places[order] = np.searchsorted(ordered, values[order], side)
    return places


def position(ordered: NDArray[Any], values: NDArray[Any]) -> Ints:
    """Where each value stands in a sorted array, or -1."""
    if not len(ordered):
        return np.full(len(values), -1)
    places = search(ordered, values).clip(max=len(ordered) - 1)
    return np.where(ordered[places] == values, places, -1)


def take(values: NDArray[Any], rows: Ints, otherwise: float) -> NDArray[Any]:
    """The values at the rows, with another for row -1."""
    return np.where(rows < 0, otherwise, values[rows] if len(values) else values.dtype.type())


def continues(keys: NDArray[Any]) -> Bools:
    """Which rows have the same key as the row before."""
    same = np.zeros(len(keys), bool)
    same[1:] = keys[1:] == keys[:-1]
    return same


def share(part: SupportsFloat, whole: SupportsFloat) -> float | None:
    return round(float(part) / float(whole), 6) if whole else None


def mean(values: NDArray[Any]) -> float | None:
    return share(values.sum(), len(values))


def percentile(values: Floats | Ints, percent: float) -> float | None:
    if not len(values):
        return None
    return round(float(np.percentile(values, percent, method="inverted_cdf")), 6)


def top_share(amounts: Ints) -> float | None:
    """The share of the total that the highest 1% hold."""
    return share(np.sort(amounts)[-max(1, round(len(amounts) / 100)) :].sum(), amounts.sum())
