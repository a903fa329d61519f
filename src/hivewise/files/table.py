"""Reads CSV files as people and spreadsheets save them."""

import csv
import gzip
import re
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import lru_cache
from itertools import islice
from math import isfinite
from pathlib import Path
from typing import Final, NoReturn, TextIO

_DELIMITERS: Final = ",;\t|"
_MAX_TITLE_LINES: Final = 50
_DECIMAL_COMMA: Final = re.compile(r"[-+]?\d+,\d+")
_THOUSANDS_OR_DECIMALS: Final = re.compile(r"[-+]?[1-9]\d{0,2},\d{3}")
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
        reader = csv.reader(text, delimiter=delimiter, skipinitialspace=True)
        line = above + 1
        try:
            for row in reader:
                first, line = line, above + reader.line_num + 1
                if not "".join(row).strip() or row[0].startswith("#"):
                    continue
                if len(row) != width:
                    if len(row) < needed or "".join(row[width:]).strip():
                        cause = f"{len(row)} cells, but the header has {width}"
                        on_error(FileError(path, first, cause))
                        continue
                    row += [""] * (width - len(row))
                row.append("")  # column -1
                cells = [row[column].strip() for column in columns]
                if cells[0].lower() != names[0] or list(map(column_name, cells[:2])) != names[:2]:
                    yield first, cells  # unless it is the header again, as in joined files
        except csv.Error as error:
            raise FileError(path, line, f"{error}; is a quote left open?") from None


def _find_header(path: Path, text: TextIO, required: Sequence[str]) -> tuple[int, str, list[str]]:
    """The first line that names every required column decides the delimiter."""
    nearest, missing = None, list(required)
    for line, content in enumerate(islice(text, _MAX_TITLE_LINES), 1):
        for delimiter in _DELIMITERS:
            cells = next(csv.reader([content[:65536]], delimiter=delimiter, skipinitialspace=True))
            header = [column_name(cell) for cell in cells]
            absent = [name for name in required if name not in header]
            if not absent:
                return line, delimiter, header
            if len(absent) < len(missing):
                nearest, missing = line, absent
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
        either = f"{text.replace(',', '')} or {text.replace(',', '.')}"
        raise ValueError(f"{name} {text!r} is ambiguous; write {either}")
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
        cause = f"{name} {text[:40]!r} is not a whole number in plain digits"
        raise ValueError(cause if text else f"no {name}") from None
