"""Tells whether a row with too few cells has left out only its last ones.

If it has lost an earlier cell instead, a speed or a delay may stand where its seconds belong. So it
is read only if its cells cannot be those of later columns, by what the rows round it have there.
Likewise a row with empty cells to spare may have had one split by a delimiter that lacks quotes.
"""

import re
from collections.abc import Sequence
from math import asinh, log
from typing import Final, Literal

_TEXT_COLUMNS: Final = re.compile(r"|(note|comment|remark|description)s?|name")
_MEASURES: Final = re.compile(
    r"(^|_)(speed|k[mp]_?h|mph|length|dist(ance)?|count|lat|lon|k?m|m?s)$"
)
"""A column whose name ends with such a word holds numbers, if no cell shows what it holds."""
_DIGITS: Final = re.compile(r"[-+]?[\d.,][\d.,\s]*")
_TIME: Final = re.compile(r"\d.*\d:\d\d")
HABIT: Final = 10
"""So many short rows show a writer that leaves out empty last cells."""
_FAR: Final = log(2)

_Range = tuple[float, float]


class ShortRows:
    def __init__(self, header: Sequence[str], last: int, rows: Sequence[list[str]]) -> None:
        """`last` is the last column that is needed. Every one of `rows` reaches it."""
        self._last, self._width = last, len(header)
        whole = [row for row in rows if len(row) >= len(header)]
        self._is_habit = len(rows) - len(whole) >= HABIT
        self._whole = whole
        self._narrower: dict[int, list[set[str]]] = {}
        self._kinds: dict[int, set[str]] = {}
        self._ranges: dict[int, _Range] = {}
        for column, name in list(enumerate(header))[last:]:
            if _TEXT_COLUMNS.fullmatch(name):
                self._kinds[column] = set()
                continue
            cells = {row[column].strip() for row in rows if column < len(row)} - {""}
            self._kinds[column] = set(map(_kind, cells))
            if not cells and _MEASURES.search(name):
                self._kinds[column] = {"number"}
            if sizes := [size for row in whole if (size := _size(row[column])) is not None]:
                self._ranges[column] = min(sizes), max(sizes)

    def may_have_slipped(self, row: list[str]) -> bool:
        first, *rest = (cell.strip() for cell in row[self._last :])
        if _kind(first) == "text":
            return False  # the weather, which no other column passes for
        return any(
            all(self._fits(cell, to) for to, cell in enumerate((first, *rest), column))
            and not self._is_far_from(first, column)
            for column in range(self._last + 1, self._width - len(rest))
        )

    def is_like_a_later_cell(self, row: list[str]) -> bool:
        """Whether the last number that is needed lies among those of a later column."""
        size, ranges = _size(row[self._last]), self._ranges.items()
        return size is not None and any(a <= size <= b for n, (a, b) in ranges if n > self._last)

    def may_be_split(self, row: list[str]) -> bool:
        """Whether the last needed cell may have been pushed on, and one is out of place."""
        last, more = self._last, len(row) - self._width
        kinds = [_kind(cell) if cell else "" for cell in map(str.strip, row)]
        if kinds[last] == "text" or kinds[last] not in kinds[last + 1 :][:more]:
            return False
        columns = enumerate(zip(kinds, self._kinds_below(len(row)), strict=False))
        return any(
            kind not in usual and (kind == "number" if column > last else kind and usual)
            for column, (kind, usual) in columns
        )

    def _kinds_below(self, width: int) -> list[set[str]]:
        """What each column holds in the narrower whole rows, unless those are the odd ones."""
        if width not in self._narrower:
            rows = [row for row in self._whole if len(row) < width]
            is_odd = len(rows) < min(HABIT, len(self._whole) - len(rows))
            columns = [] if is_odd else [set(map(str.strip, c)) for c in zip(*rows, strict=False)]
            self._narrower[width] = [set(map(_kind, cells - {""})) for cells in columns]
        return self._narrower[width]

    def _fits(self, cell: str, column: int) -> bool:
        return (kind := _kind(cell)) == "text" or kind in self._kinds[column]

    def _is_far_from(self, cell: str, column: int) -> bool:
        """Whether the two columns' numbers lie well apart, and this one is with its own."""
        own, other, size = self._ranges.get(self._last), self._ranges.get(column), _size(cell)
        if not (self._is_habit and own and other) or size is None or _gap(own, other) < _FAR:
            return False
        return _gap((size, size), own) < _gap((size, size), other)


def _kind(cell: str) -> Literal["number", "time", "text"]:
    return "number" if _DIGITS.fullmatch(cell) else "time" if _TIME.match(cell) else "text"


def _size(cell: str) -> float | None:
    """Like the logarithm, but 0 and negative numbers have one too."""
    try:
        return asinh(float(cell.replace(",", "."))) if _kind(cell.strip()) == "number" else None
    except ValueError:
        return None


def _gap(one: _Range, other: _Range) -> float:
    return max(one[0] - other[1], other[0] - one[1], 0)
