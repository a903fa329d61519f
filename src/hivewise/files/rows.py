"""Splits a CSV file into rows, and knows on which line each begins."""

import csv
import re
from collections.abc import Callable, Iterator
from typing import Final

_NUMBER: Final = re.compile(r"\s*[-+]?\d+(?:[.,]\d*)?\s*")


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
        self.starts_quoted = False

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
            if self._read == self.line:
                self.starts_quoted = line.lstrip().startswith('"')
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


def looks_whole(row: list[str], numbered: int, needed: int) -> bool:
    """Whether it has the cells that are needed, and a number in the column that must have one."""
    return len(row) >= needed and _NUMBER.fullmatch(row[numbered]) is not None
