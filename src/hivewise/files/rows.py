"""Splits a CSV file into rows, and tells those that may not mean what they seem to."""

import csv
import re
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Final

_NUMBER: Final = re.compile(r"\s*[-+]?\d+(?:[.,]\d*)?\s*")
_FEWEST_ROWS: Final = 2  # above the last, for it to stand out
MANY_ROWS: Final = 20
"""Among so many, one cell is seldom the shortest by chance."""
_CUT_DIGIT: Final = 5  # times smaller. A lost digit makes it 10


class Rows:
    """The rows that are neither empty nor comments. Raises `csv.Error`."""

    def __init__(
        self,
        text: Iterator[str],
        delimiter: str,
        above: int,
        is_comment: Callable[[list[str]], bool],
    ) -> None:
        self._text, self._delimiter, self._is_comment = text, delimiter, is_comment
        self._read = above
        self.line = above + 1
        """On which the present row begins."""
        self.is_unended = False
        """Whether the file ends in the present row's last cell, with no line break or quote."""

    def __iter__(self) -> Iterator[list[str]]:
        # Unless it is strict, a quote left open silently swallows every row after it.
        for row in self._reader(self._lines(), strict=True):
            if "".join(row).strip():
                yield row
            self.line = self._read + 1

    def swallows_rows(self, row: list[str], numbered: int, needed: int) -> bool:
        """Whether it is several rows between two stray quotes, and not a cell with line breaks."""
        if self._read == self.line:
            return False
        lines = [line.split(self._delimiter) for line in self._delimiter.join(row).splitlines()]
        return sum(looks_whole(cells, numbered, needed) for cells in lines) > 1

    def _lines(self) -> Iterator[str]:
        # Being strict, the reader would refuse spaces after a closing quote.
        padding = re.compile(rf'" +(?=[{self._delimiter}\r\n]|\Z)')
        for line in self._text:
            self._read += 1
            self.is_unended = line[-1] not in '\r\n" '
            # A comment is never parsed in earnest, since its quotes mean nothing.
            may_be = line[0] in "# " and self._read == self.line and line.lstrip().startswith("#")
            if may_be and self._is_comment(self._cells_after_hash(line.lstrip())):
                yield "\n"
            else:
                yield padding.sub('"', line) if '" ' in line else line

    def _cells_after_hash(self, line: str) -> list[str]:
        """A quote after the # opens the first cell, as in a row that was commented out."""
        rest = line.lstrip("# ")
        first, *others = next(self._reader(iter([rest]), strict=False)) or [""]
        return [line.removesuffix(rest) + first, *others]

    def _reader(self, lines: Iterator[str], *, strict: bool) -> Iterator[list[str]]:
        return csv.reader(lines, delimiter=self._delimiter, skipinitialspace=True, strict=strict)


def is_number(cell: str) -> bool:
    return _NUMBER.fullmatch(cell) is not None


def looks_whole(row: list[str], numbered: int, needed: int) -> bool:
    """Whether it has the cells that are needed, and a number in the column that must have one."""
    return len(row) >= needed and is_number(row[numbered])


def is_only_short_one(row: list[str], above: Collection[list[str]]) -> bool:
    """Whether the rows above show a writer that would have gone on, be it with an empty cell."""
    is_clear = len(above) >= MANY_ROWS or any(not other[-1].strip() for other in above)
    return is_clear and all(len(row) < len(other) for other in above)


def looks_cut(cell: str, above: Sequence[str]) -> bool:
    """Of a file's very last cell. Finished files often lack a line break too, so it takes more."""
    if len(above) < _FEWEST_ROWS or not all(len(cell) < len(other) for other in above):
        return False
    if len(above) >= MANY_ROWS:
        return True
    if all(map(is_number, (cell, *above))):
        value, *others = (abs(float(text.replace(",", "."))) for text in (cell, *above))
        return _CUT_DIGIT * value < min(others)
    return len(set(map(len, above))) == 1


def form_of(cell: str) -> str:
    """What the cells of one column are likely to share: `t3` is like `van`, and unlike `N/A`."""
    cell = cell.strip()
    return "9" if cell.isdigit() else re.sub(r"\w+", "a", cell)
