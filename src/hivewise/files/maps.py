"""Reads the public map."""

from collections.abc import Collection
from functools import lru_cache
from hashlib import file_digest
from pathlib import Path
from typing import Final

from hivewise.files.numbers import DecimalMark, integer, number
from hivewise.files.table import FileError, read_header, read_table
from hivewise.model.citymap import CityMap, Segment, project

_IDS: Final = ("segment", "from_node", "to_node")
_SIZES: Final = ("length_m", "free_flow_s")
COLUMNS: Final = (*_IDS, "x", "y", *_SIZES)
_IN_DEGREES: Final = (*_IDS, "lon", "lat", *_SIZES)


def read_map(path: Path | str, decimal: DecimalMark | None = None) -> CityMap:
    """Raises `FileError`. An unchanged file is read once, so forked nodes can share one map."""
    path = Path(path)
    try:
        with path.open("rb") as file:
            # A new map may have the old one's size and time, if packages fix their files' times.
            state = file_digest(file, "sha256").digest(), path.stat().st_ctime_ns
    except OSError as error:
        raise FileError(path, None, error.strerror or str(error)) from None
    return _read(path.resolve(), decimal, state)


@lru_cache(maxsize=1)  # any more would keep the maps that a node has left behind
def _read(path: Path, decimal: DecimalMark | None, state: tuple[bytes, int]) -> CityMap:
    columns = _columns(path)
    # No longitude or latitude reaches a thousand, so 10.204 leaves no doubt.
    measures = _SIZES if columns is _IN_DEGREES else columns[3:]
    segments: dict[int, Segment] = {}
    for line, cells in read_table(path, columns, measures=measures, decimal=decimal, may_slip=True):
        try:
            segment = _segment(cells, columns)
        except ValueError as error:
            raise FileError(path, line, str(error)) from None
        if segments.setdefault(segment.segment, segment) != segment:
            raise FileError(path, line, f"segment {segment.segment} is already on the map")
    if not segments:
        raise FileError(path, None, "the map has no segments")
    if columns is COLUMNS and _plainly_degrees(segments.values()):
        cause = "x and y look like degrees, not metres; name those columns lon and lat"
        raise FileError(path, None, cause)
    return CityMap(segments.values(), geographic=columns is _IN_DEGREES)


def _columns(path: Path) -> tuple[str, ...]:
    header = set(read_header(path, (*_IDS, *_SIZES)))
    for columns in (COLUMNS, _IN_DEGREES):
        if header.issuperset(columns):
            return columns
    raise FileError(path, None, "the header must name x and y, or lon and lat")


def _segment(cells: list[str], columns: tuple[str, ...]) -> Segment:
    segment, from_node, to_node = ids = list(map(integer, cells, _IDS))
    for name, id in zip(_IDS, ids, strict=True):
        if not -(2**63) <= id < 2**63:
            raise ValueError(f"{name} {id} does not fit in 64 bits with a sign")
    if columns is _IN_DEGREES:
        x, y = project(_degrees(cells[3], "lon"), _degrees(cells[4], "lat"))
    else:
        x, y = number(cells[3], "x"), number(cells[4], "y")
    length_m, free_flow_s = map(number, cells[5:], _SIZES)
    if length_m < 0 or free_flow_s < 0:
        raise ValueError("length_m and free_flow_s cannot be negative")
    return Segment(segment, from_node, to_node, x, y, length_m, free_flow_s)


def _degrees(text: str, name: str) -> float:
    return number(text.replace(",", ".").removesuffix("\N{DEGREE SIGN}"), name)


def _plainly_degrees(segments: Collection[Segment]) -> bool:
    """Fractions within 180 of zero, which as metres would crowd every road into one spot."""
    xs, ys = [s.x for s in segments], [s.y for s in segments]
    span = max(max(xs) - min(xs), max(ys) - min(ys))
    return (
        0 < 1000 * span < sum(s.length_m for s in segments)
        and all(abs(value) <= 180 for value in xs + ys)
        and any(value % 1 for value in xs + ys)
    )
