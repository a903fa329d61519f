"""Reads CSV files as people and spreadsheets save them."""

import csv
import gzip
import os
import re
import zlib
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import lru_cache, partial
from itertools import islice
from pathlib import Path
from typing import Final, NoReturn, TextIO

from hivewise.files.numbers import DecimalMark, with_decimal_point
from hivewise.files.rows import MANY_ROWS, Rows, form_of, is_only_short_one, looks_cut, looks_whole
from hivewise.files.short_rows import HABIT, ShortRows

_DELIMITERS: Final = ",;\t|"
_MAX_TITLE_LINES: Final = 50
_MAX_LINE_CHARS: Final = 1 << 20
_BLOCK: Final = 4096
_NEARBY: Final = 2000
"""A short row is judged by so many rows above it and below."""
_MARK: Final = re.compile(r'[\s"\ufeff]*((?:[^\w\s"\ufeff]|_)*)')
"""Any punctuation at the start of a line may comment it out."""
_IF_LONG: Final = "quote a cell that holds the delimiter"
_IF_SHORT: Final = "keep the delimiter of each empty cell"
_SYNONYMS: Final = {"longitude": "lon", "lng": "lon", "long": "lon", "latitude": "lat"}


class FileError(ValueError):
    """Says where a file is wrong, and why."""

    def __init__(self, path: Path, line: int | None, cause: str) -> None:
        super().__init__(path, line, cause)
        self.path, self.line, self.cause = path, line, cause

    def __str__(self) -> str:
        name = os.fsencode(self.path).decode(errors="replace")  # printable in any locale
        return f"{name}{f', line {self.line}' if self.line else ''}: {self.cause}"


def stop(error: FileError) -> NoReturn:
    raise error


@contextmanager
def open_lines(path: Path) -> Iterator[Iterator[str]]:
    """UTF-8, gzipped if the name says so. A failure to open or read it is a `FileError`."""
    opener = gzip.open if path.suffix.lower() == ".gz" else open
    try:
        with opener(path, "rt", encoding="utf-8-sig", newline="") as text:
            yield _lines(path, text)
    except UnicodeDecodeError:
        raise FileError(path, None, "not UTF-8 text; save it as UTF-8") from None
    except (EOFError, zlib.error, gzip.BadGzipFile) as error:
        raise FileError(path, None, f"not a complete gzip file ({error})") from None
    except OSError as error:
        raise FileError(path, None, error.strerror or str(error)) from None


def _lines(path: Path, text: TextIO) -> Iterator[str]:
    """A file with no line breaks, such as the zeros that a power cut leaves, is not read whole."""
    for line, content in enumerate(iter(partial(text.readline, _MAX_LINE_CHARS + 1), ""), 1):
        if len(content) > _MAX_LINE_CHARS:
            cause = f"a line may have at most {_MAX_LINE_CHARS:,} characters; put one row on each"
            raise FileError(path, line, cause)
        yield content


def read_header(path: Path, required: Sequence[str]) -> list[str]:
    with open_lines(path) as text:
        return _find_header(path, text, required)[2]


def read_table(
    path: Path,
    required: Sequence[str],
    optional: Sequence[str] = (),
    on_error: Callable[[FileError], None] = stop,
    *,
    measures: Collection[str] | None = None,
    decimal: DecimalMark | None = None,
    may_be_cut: Collection[str] = (),
    may_slip: bool = False,
) -> Iterator[tuple[int, list[str]]]:
    """Yields each row's line and its cells, stripped, in the order asked for.

    An absent optional column reads as empty. A row of the wrong shape goes to `on_error`.
    `measures` names the columns that may hold fractions, which is all of them by default.
    `may_be_cut` names those that would still be valid if a running writer had left them short.
    Such a log's short or long rows are refused if a cell may have slipped into another column.
    With `may_slip`, such rows of another file are named at its end, if it has only a few.
    """
    with open_lines(path) as text:
        above, delimiter, header, mark = _find_header(path, text, required)
        names = [*required, *optional]
        columns = _columns(path, above, header, names)
        needed = 1 + max(columns[: len(required)])
        # A comma as the delimiter implies a decimal point. Other delimiters imply nothing.
        in_doubt = decimal is not None or delimiter != ","
        unsettled = [i for i, n in enumerate(names) if in_doubt and n in (measures or names)]
        recent: deque[list[str]] = deque(maxlen=MANY_ROWS)
        earlier: deque[list[str]] = deque(maxlen=_NEARBY)
        survey: tuple[int, ShortRows] | None = None  # with the line up to which it holds
        first_cells: tuple[int, set[str]] | None = None  # their forms, and likewise
        odd: list[FileError | None] = []  # with `may_slip`, for each row of another width

        def is_header(row: list[str]) -> bool:
            return set(required) <= {column_name(cell[:64]) for cell in row}

        def is_comment(row: list[str]) -> bool:
            """Of a line that starts with #. An id, a note or #N/A may start so too."""
            if is_header(row):
                return False  # that of a joined file
            may_be_row = header[0] not in required and looks_whole(row, columns[0], needed)
            if not (row[0].startswith("# ") or (may_be_row and is_commented_out(row))):
                return not "".join(row[1:]).strip()
            if may_be_row:
                cause = f"{row[0][:40]!r} may start a comment or be a cell; delete or quote it"
                on_error(FileError(path, rows.line, cause))
            return True

        def is_commented_out(row: list[str]) -> bool:
            """Whether it would start like other rows of a log, but for its #."""
            nonlocal first_cells
            if not may_be_cut:
                return False
            if first_cells is None or first_cells[0] < rows.line:
                forms = {form_of(other[0]) for other in (*recent, *rows_below())}
                first_cells = rows.line + _NEARBY // 2, forms
            return form_of(row[0].lstrip("#")) in first_cells[1]

        def rows_below() -> Iterator[list[str]]:
            for one in lines.peek(_NEARBY):
                other = next(csv.reader([one], delimiter=delimiter, skipinitialspace=True))
                if looks_whole(other, columns[0], needed):
                    yield other
                elif is_header(other):
                    return

        def check_finished(row: list[str]) -> None:
            last = len(row) - 1
            above = [other[last].strip() if last < len(other) else "" for other in recent]
            is_cut = looks_cut(row[last].strip(), above) or _ends_with_a_block(path)
            is_cut |= is_only_short_one(row, earlier)
            if header[last] in may_be_cut and is_cut:
                raise ValueError(
                    f"the file ends in {header[last]} {row[last][:40]!r}, which may be half"
                    " written; if it is whole, end the file with a line break"
                )

        def may_have_slipped(row: list[str]) -> bool:
            nonlocal survey
            if needed == len(header):
                return False
            if survey is None or survey[0] < rows.line:
                nearby = [*earlier, row, *rows_below()]
                survey = rows.line + _NEARBY // 2, ShortRows(header, needed - 1, nearby)
            if len(row) > len(header):
                return survey[1].may_be_split(row)
            is_suspect = bool(may_be_cut) or survey[1].is_like_a_later_cell(row)
            return is_suspect and survey[1].may_have_slipped(row)

        def check_width(row: list[str]) -> None:
            cause = f"the header has {len(header)} cells, but this row {len(row)}"
            if len(row) < needed or "".join(row[len(header) :]).strip():
                raise ValueError(cause)
            is_long = len(row) > len(header)
            cause += f"; {_IF_LONG if is_long else _IF_SHORT}"
            if may_be_cut and may_have_slipped(row):
                raise ValueError(cause)
            if may_slip and len(odd) < HABIT:
                odd.append(FileError(path, rows.line, cause) if may_have_slipped(row) else None)

        # The limit is the whole process's, so it is only ever raised.
        csv.field_size_limit(max(csv.field_size_limit(), _MAX_LINE_CHARS))
        lines = _Peekable(text)
        rows = Rows(lines, delimiter, above, is_comment)
        for row in _checked(path, rows):
            line = rows.line
            if rows.swallows_rows(row, columns[0], needed):
                raise FileError(path, line, "a quote here takes in the rows below it; remove it")
            if row[0].startswith("#") and not "".join(row[1:]).strip():
                continue  # a comment that a spreadsheet has put in quotes
            # Nearly every row has a number there, and need not be looked at any closer.
            is_data = looks_whole(row, columns[0], columns[0] + 1)
            # It may give that one's units, unless that one may be a comment.
            under = header if line == above + 1 and not mark else None
            if not is_data and (again := _header_again(path, line, row, required, under)):
                if (own := _mark_of(row, header)) not in ("", mark) and again != header:
                    cause = f"this may be a comment or a further header; delete it, or its {own}"
                    raise FileError(path, line, cause)
                mark = mark if own else ""
                header, columns = again, _columns(path, line, again, names)
                needed = 1 + max(columns[: len(required)])
                recent.clear()
                earlier.clear()
                survey = first_cells = None
                continue
            if len(row) != len(header) and _ends_in_a_header(row, required):
                raise FileError(
                    path, line, "a further header starts within this line; break it there"
                )
            try:
                if rows.is_unended and len(row) <= len(header):
                    check_finished(row)
                if len(row) != len(header):
                    check_width(row)
                whole = [*row, *[""] * (len(header) - len(row)), ""]  # the last is column -1
                cells = [whole[column].strip() for column in columns]
                for index in unsettled:
                    cells[index] = with_decimal_point(cells[index], names[index], decimal)
            except ValueError as error:
                on_error(FileError(path, line, str(error)))
            else:
                recent.append(row)
                yield line, cells
            if needed < len(header) and looks_whole(row, columns[0], needed):
                earlier.append(row)
        for doubt in filter(None, odd if len(odd) < HABIT else ()):
            on_error(doubt)


class _Peekable(Iterator[str]):
    """A fault among the lines that were looked at is raised when its turn comes."""

    def __init__(self, text: Iterator[str]) -> None:
        self._text, self._ahead = text, deque[str]()
        self._fault: Exception | None = None

    def __next__(self) -> str:
        if self._ahead:
            return self._ahead.popleft()
        if self._fault is not None:
            raise self._fault
        return next(self._text)

    def peek(self, most: int) -> Iterable[str]:
        try:
            self._ahead.extend(islice(self._text, most - len(self._ahead)))
        except (ValueError, EOFError, OSError, zlib.error) as error:
            self._fault = error
        return self._ahead


def _mark_of(row: list[str], earlier: Sequence[str] = ()) -> str:
    """The punctuation with which it starts, or a word before the name of an `earlier` column."""
    word, _, rest = row[0].strip().partition(" ")
    is_added = rest and column_name(rest) in earlier and column_name(row[0]) not in earlier
    return str(_MARK.findall(row[0])[0] or (word if is_added else ""))[:10]


def _ends_in_a_header(row: list[str], required: Sequence[str]) -> bool:
    """As where a file with no last line break was joined to another. One name is then spoilt."""
    names = {column_name(cell[:64]) for cell in row if not cell[:1].isdigit()}
    return len(names.intersection(required)) >= max(len(required) - 1, 2)


def _ends_with_a_block(path: Path) -> bool:
    """A writer's buffer, a full disk and a power cut all leave whole blocks."""
    return path.is_file() and path.suffix.lower() != ".gz" and not path.stat().st_size % _BLOCK


def _checked(path: Path, rows: Rows) -> Iterator[list[str]]:
    try:
        yield from rows
    except csv.Error as error:
        raise FileError(path, rows.line, f"{error}; is a quote misplaced or left open?") from None


def _columns(path: Path, line: int, header: list[str], names: Sequence[str]) -> list[int]:
    if twice := [name for name in names if header.count(name) > 1]:
        raise FileError(path, line, f"two columns are named {twice[0]}")
    return [header.index(name) if name in header else -1 for name in names]


def _header_again(
    path: Path, line: int, row: list[str], required: Sequence[str], under: list[str] | None
) -> list[str]:
    """Empty if the row is no header. In joined files, each says how its own rows are read."""
    header = [column_name(cell[:64]) for cell in row]
    missing = [name for name in required if name not in header]
    if len(required) - len(missing) < min(len(required), 2):
        return []
    if (
        missing
        and under
        and all(header.index(n) == under.index(n) for n in required if n in header)
    ):
        return []
    if missing:
        raise FileError(path, line, f"this further header has no column named {', '.join(missing)}")
    return header


def _find_header(
    path: Path, text: Iterator[str], required: Sequence[str]
) -> tuple[int, str, list[str], str]:
    """The first line that names every required column decides the delimiter.

    Also returns the mark with which it starts, if it looks like a comment.
    """
    line, nearest, missing = 0, None, list(required)
    for line, content in enumerate(islice(text, _MAX_TITLE_LINES), 1):
        for delimiter in _DELIMITERS:
            cells = next(csv.reader([content[:65536]], delimiter=delimiter, skipinitialspace=True))
            header = [column_name(cell) for cell in cells]
            absent = [name for name in required if name not in header]
            if not absent:
                return line, delimiter, header, _mark_of(cells)
            if len(absent) < len(missing):
                nearest, missing = line, absent
    if not line:
        raise FileError(path, None, "the file is empty")
    cause = f"no column named {', '.join(missing)}; the header must name {', '.join(required)}"
    raise FileError(path, nearest, cause)


@lru_cache(maxsize=256)
def column_name(text: str) -> str:
    """'Free flow (s)' and 'freeFlowS' are both free_flow_s."""
    name = "_".join(re.findall(r"[^\W_]+", re.sub(r"(?<=[a-z])(?=[A-Z])", " ", text).lower()))
    return _SYNONYMS.get(name, name)
