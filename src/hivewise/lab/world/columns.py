"""Reads a CSV file of any length into numpy columns, or names the cell that is wrong."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Any, Final, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import DTypeLike, NDArray

from hivewise.files.table import FileError, read_table

Table: TypeAlias = dict[str, NDArray[Any]]

CHUNK_ROWS: Final = 2048
"""Few enough that a chunk's strings stay in the processor's cache."""
BULK_BYTES: Final = 4 << 20
"""A smaller file is not worth starting polars for: its threads do not survive a fork."""

_BAD_CELL: Final = (ValueError, KeyError, OverflowError)


class Column(NamedTuple):
    parse: Callable[[str], Any]
    """Raises ValueError or KeyError for a bad cell."""
    dtype: DTypeLike
    expected: str
    optional: bool = False

    def convert(self, texts: Sequence[str]) -> NDArray[Any]:
        return np.array(list(map(self.parse, texts)), self.dtype)


def choice(options: Mapping[str, Any], dtype: DTypeLike, expected: str = "") -> Column:
    """The options are in lower case, and a cell may be in any."""
    return Column(
        lambda text: options[text.lower()], dtype, expected or "one of " + ", ".join(options)
    )


def read_columns(path: Path, **columns: Column) -> Table:
    """The optional columns come last. A file that does not exist has no rows."""
    if not path.exists():
        return {name: column.convert([]) for name, column in columns.items()}
    bulk = _read_in_bulk(path, columns) if path.stat().st_size > BULK_BYTES else None
    return bulk or _read_by_row(path, columns)


def _read_in_bulk(path: Path, columns: Mapping[str, Column]) -> Table | None:
    """Parses each distinct text once. None if the file is untidy or wrong in any way."""
    import polars as pl

    with suppress(pl.exceptions.PolarsError, *_BAD_CELL):
        cells = pl.read_csv(path, infer_schema=False, glob=False)
        table = {}
        for name, column in columns.items():
            texts = cells.drop_in_place(name).fill_null("")
            distinct = texts.unique()
            which = texts.replace_strict(distinct, pl.arange(0, len(distinct), eager=True))
            table[name] = column.convert(distinct.to_list())[which.to_numpy()]
        return table
    return None


def _read_by_row(path: Path, columns: Mapping[str, Column]) -> Table:
    parts = {name: [column.convert([])] for name, column in columns.items()}
    required = [name for name, column in columns.items() if not column.optional]
    rows = read_table(path, required, list(columns)[len(required) :])
    while chunk := list(islice(rows, CHUNK_ROWS)):
        lines, cells = zip(*chunk, strict=True)
        for name, texts in zip(columns, zip(*cells, strict=True), strict=True):
            parts[name].append(_convert(texts, lines, columns[name], path, name))
    return {name: np.concatenate(arrays) for name, arrays in parts.items()}


def _convert(
    texts: Sequence[str], lines: Sequence[int], column: Column, path: Path, name: str
) -> NDArray[Any]:
    try:
        return column.convert(texts)
    except _BAD_CELL:
        if len(texts) > 1:  # Convert cell by cell, to name the one at fault.
            for text, line in zip(texts, lines, strict=True):
                _convert([text], [line], column, path, name)
        cause = f"{name} should be {column.expected}, not {texts[0][:200]!r}"
        raise FileError(path, lines[0], cause) from None
