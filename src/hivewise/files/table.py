"""Reads CSV files as people and spreadsheets save them."""

import csv
import gzip
import re
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import lru_cache
from itertools import chain, islice
from math import isfinite
from pathlib import Path
from typing import Final, NoReturn, TextIO

_DELIMITERS: Final = ",;\t|"
_MAX_TITLE_LINES: Final = 50
_DECIMAL_COMMA: Final = re.compile(r"[-+]?\d+,\d+")
_THOUSANDS_OR_DECIMALS: Final = re.compile(r"[-+]?[1-9]\d{0,2}([.,])\d{3}")
_SURELY_DECIMALS: Final = re.compile(r"(?<![\d:.,])\d+([.,])(?:\d\d?|\d{4,})(?![\d.,])")
_SAMPLE_LINES: Final = 1000
_GROUPED: Final = re.compile(r"[-+]?[1-9]\d{0,2}([,.' \xa0\u202f])\d{3}(\1\d{3})*(?!\1)([.,]\d+)?")
_WHOLE: Final = re.compile(r"([-+]?\d+)[.,]0{1,2}")


class FileError(ValueError):
    """Says where a file is wrong, and why."""

    def __init__(self, path: Path, line: int | None, cause: str) -> None:
        super().__init__(path, line, cause)
        self.path, self.line, self.cause = path, line, cause

    def __str__(self) -> str:
        return f"{self.path}{f', line {self.line}' if self.line else ''}: {self.cause}"


def stop(error: FileError) -> NoReturn:
    raise error


@contextmanager
def open_text(path: Path) -> Iterator[TextIO]:
    """UTF-8, gzipped if the name says so. A failure to open or read it is a `FileError`."""
    opener = gzip.open if path.suffix.lower() == ".gz" else open
    try:
        with opener(path, "rt", encoding="utf-8-sig", newline="") as text:
            yield text
    except UnicodeDecodeError:
        raise FileError(path, None, "not UTF-8 text; save it as UTF-8") from None
    except (EOFError, zlib.error, gzip.BadGzipFile) as error:
        raise FileError(path, None, f"not a complete gzip file ({error})") from None
    except OSError as error:
        raise FileError(path, None, error.strerror or str(error)) from None


def read_table(
    path: Path,
    required: Sequence[str],
    optional: Sequence[str] = (),
    on_error: Callable[[FileError], None] = stop,
) -> Iterator[tuple[int, list[str]]]:
    """Yields each row's line and its cells, stripped, in the order asked for.

    An absent optional column reads as empty. A row of the wrong shape goes to `on_error`.
    """
    with open_text(path) as text:
        above, delimiter, header = _find_header(path, text, required)
        names, width = [*required, *optional], len(header)
        if twice := [name for name in names if header.count(name) > 1]:
            raise FileError(path, above, f"two columns are named {twice[0]}")
        columns = [header.index(name) if name in header else -1 for name in names]
        needed = 1 + max(columns[: len(required)])
        sample = list(islice(text, _SAMPLE_LINES))
        marks = set(_SURELY_DECIMALS.findall("".join(sample)))
        for line, row in _records(path, chain(sample, text), delimiter, above):
            if row[0].startswith("#") and (len(row) != width or row[0].startswith("# ")):
                continue  # a comment, where #N/A is a bad cell
            try:
                if len(row) != width:
                    if len(row) < needed or "".join(row[width:]).strip():
                        raise ValueError(f"the header has {width} cells, but this row {len(row)}")
                    row += [""] * (width - len(row))
                row.append("")  # column -1
                cells = [row[column].strip() for column in columns]
                if delimiter != ",":
                    cells = [_settled(cell, marks, delimiter) for cell in cells]
            except ValueError as error:
                on_error(FileError(path, line, str(error)))
                continue
            if cells[0].lower() != names[0] or list(map(column_name, cells[:2])) != names[:2]:
                yield line, cells  # unless it is the header again, as in joined files


def _records(
    path: Path, lines: Iterator[str], delimiter: str, above: int
) -> Iterator[tuple[int, list[str]]]:
    """The rows that are not empty, each with the line on which it begins."""
    # Unless it is strict, a quote left open silently swallows every row after it.
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    line = above + 1
    try:
        for row in reader:
            if "".join(row).strip():
                yield line, row
            line = above + reader.line_num + 1
    except csv.Error as error:
        raise FileError(path, line, f"{error}; is a quote misplaced or left open?") from None


def _settled(cell: str, marks: set[str], delimiter: str) -> str:
    """Reads 1.250 or 1,250 by the decimal mark that the file's other numbers use."""
    if not (match := _THOUSANDS_OR_DECIMALS.fullmatch(cell)):
        return cell
    if len(marks) == 1:
        return cell.replace(match[1], "." if match[1] in marks else "")
    if delimiter == ";":  # the delimiter of countries that write either way
        raise ValueError(_ambiguous(cell))
    return cell


def _ambiguous(text: str) -> str:
    whole, decimal = re.sub("[.,]", "", text), text.replace(",", ".")
    return f"{text!r} is ambiguous; write {whole} or {decimal}0"


def _find_header(path: Path, text: TextIO, required: Sequence[str]) -> tuple[int, str, list[str]]:
    """The first line that names every required column decides the delimiter."""
    line, nearest, missing = 0, None, list(required)
    for line, content in enumerate(islice(text, _MAX_TITLE_LINES), 1):
        for delimiter in _DELIMITERS:
            cells = next(csv.reader([content[:65536]], delimiter=delimiter, skipinitialspace=True))
            header = [column_name(cell) for cell in cells]
            absent = [name for name in required if name not in header]
            if not absent:
                return line, delimiter, header
            if len(absent) < len(missing):
                nearest, missing = line, absent
    if not line:
        raise FileError(path, None, "the file is empty")
    cause = f"no column named {', '.join(missing)}; the header must name {', '.join(required)}"
    raise FileError(path, nearest, cause)


@lru_cache(maxsize=256)
def column_name(text: str) -> str:
    """'Free flow (s)' and 'freeFlowS' are both free_flow_s."""
    return "_".join(re.findall(r"[^\W_]+", re.sub(r"(?<=[a-z])(?=[A-Z])", " ", text).lower()))


def number(text: str, name: str) -> float:
    """A finite number, with a decimal point or comma. Raises ValueError, naming the column."""
    try:
        value = float(text)
    except ValueError:
        value = _local_number(text.replace("\N{MINUS SIGN}", "-"), name)
    if not isfinite(value):
        raise ValueError(f"{name} {text!r} is not a number")
    return value


def _local_number(text: str, name: str) -> float:
    if _THOUSANDS_OR_DECIMALS.fullmatch(text):
        raise ValueError(f"{name} {_ambiguous(text)}")
    if not _DECIMAL_COMMA.fullmatch(text):
        if not (grouped := _GROUPED.fullmatch(text)):
            raise ValueError(f"{name} {text[:40]!r} is not a number" if text else f"no {name}")
        text = text.replace(grouped[1], "")
    return float(text.replace(",", "."))


def integer(text: str, name: str) -> int:
    """Never by way of a float, which would change a long id."""
    try:
        return int(text)
    except ValueError:
        if whole := _WHOLE.fullmatch(text):
            return int(whole[1])
        grouped = _GROUPED.fullmatch(text)
        if grouped and not grouped[3] and not re.fullmatch(r"[-+]?\d+[.,]000", text):
            return int(text.replace(grouped[1], ""))
        cause = f"{name} {text[:40]!r} is not a whole number in plain digits"
        raise ValueError(cause if text else f"no {name}") from None
