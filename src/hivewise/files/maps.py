"""Reads a segments CSV."""

import re
from array import array
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import lru_cache
from hashlib import file_digest
from itertools import islice, starmap
from math import inf, isfinite
from pathlib import Path
from typing import Annotated, Final, TypeAlias

import msgspec
from msgspec.structs import replace

from hivewise.files.numbers import DecimalMark, integer, number
from hivewise.files.table import FileError, open_lines, read_header, read_table
from hivewise.model.citymap import MAX_ROADS, CityMap, Segment, project
from hivewise.model.context import MODES, ROAD_MODES, Mode

_IDS: Final = ("segment", "from_node", "to_node")
_SIZES: Final = ("length_m", "free_flow_s")
COLUMNS: Final = (*_IDS, "x", "y", *_SIZES)
_IN_DEGREES: Final = (*_IDS, "lon", "lat", *_SIZES)
TRAITS: Final = ("signal", "crossing", "ferry", "modes")
_MARKS: Final = dict.fromkeys(("1", "1.0", "true", "t", "yes", "y"), True)
_MARKS.update(dict.fromkeys(("", "0", "0.0", "false", "f", "no", "n"), False))
_Id: TypeAlias = Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)]
_Size: TypeAlias = Annotated[float, msgspec.Meta(ge=0)]
_DECODE_BARE: Final = msgspec.json.Decoder(
    list[tuple[_Id, _Id, _Id, float, float, _Size, _Size]]
).decode
_BATCH: Final = 256


def read_map(path: Path | str, decimal: DecimalMark | None = None, ragged: bool = False) -> CityMap:
    """Raises `FileError`. An unchanged file is read once, so forked nodes can share one map."""
    path = Path(path)
    try:
        with path.open("rb") as file:
            # A new map may have the old one's size and time, if packages fix their files' times.
            state = file_digest(file, "sha256").digest(), path.stat().st_ctime_ns
    except OSError as error:
        raise FileError(path, None, error.strerror or str(error)) from None
    return _read(path.resolve(), decimal, ragged, state)


@lru_cache(maxsize=1)  # any more would keep the maps that a process has left behind
def _read(path: Path, decimal: DecimalMark | None, ragged: bool, _: tuple[bytes, int]) -> CityMap:
    table, segments = SegmentTable(path, decimal, ragged), dict[int, Segment]()
    for lines, roads in table:
        for line, road in zip(lines, roads, strict=True):
            if segments.setdefault(road.segment, road) != road:
                raise table.repeated(line, road.segment)
    return CityMap(segments.values(), geographic=table.geographic)


class SegmentTable:
    """Yields some rows' lines and segments at a time, and keeps none. Raises `FileError`."""

    def __init__(self, path: Path, decimal: DecimalMark | None = None, ragged: bool = False):
        self._path, self._decimal, self._ragged = path, decimal, ragged
        header = read_header(path, (*_IDS, *_SIZES))
        self.geographic = not set(header).issuperset(COLUMNS)
        if self.geographic and not set(header).issuperset(_IN_DEGREES):
            raise FileError(path, None, "the header must name x and y, or lon and lat")
        self.traits = [name for name in TRAITS if header.count(name) == 1]
        self.on_unread: Callable[[str, FileError], object] = lambda column, error: None
        """For a trait that is not understood. That is no error: the column may be the map's own."""

    def __iter__(self) -> Iterator[tuple[Sequence[int], list[Segment]]]:
        path, spread, count = self._path, _Spread(), 0
        for lines, roads in self._batches():
            if (count := count + len(roads)) > MAX_ROADS:
                raise FileError(path, None, f"a map may have at most {MAX_ROADS:,} segments")
            for road in roads if spread.is_small and not self.geographic else ():
                spread.add(road)
            yield lines, roads
        if not count:
            raise FileError(path, None, "the map has no segments")
        if spread.is_plainly_degrees:
            cause = "x and y look like degrees, not metres; name those columns lon and lat"
            raise FileError(path, None, cause)

    def _batches(self) -> Iterator[tuple[Sequence[int], list[Segment]]]:
        """It is much quicker for as long as the file is just as a program would write it."""
        columns, count = _IN_DEGREES if self.geographic else COLUMNS, 0
        with open_lines(self._path) as text:
            if self._decimal is None and next(text, "").rstrip() == ",".join(columns):
                while roads := _bare(some := list(islice(text, _BATCH)), self.geographic):
                    yield range(count + 2, count + 2 + len(roads)), roads
                    count += len(roads)
                if not some:
                    return
        # No longitude or latitude reaches a thousand, so 10.204 leaves no doubt.
        measures = _SIZES if self.geographic else columns[3:]
        rows = read_table(
            self._path,
            columns,
            self.traits,
            measures=measures,
            decimal=self._decimal,
            ragged=self._ragged,
        )
        rest = islice(rows, count, None)
        while batch := list(islice(rest, _BATCH)):
            lines, cells = zip(*batch, strict=True)
            roads = _plain(cells, self.geographic) or list(map(self._written, lines, cells))
            yield lines, list(map(self._marked, roads, lines, cells)) if self.traits else roads

    def repeated(self, line: int, segment: int) -> FileError:
        return FileError(self._path, line, f"segment {segment} is already on the map")

    def _written(self, line: int, cells: list[str]) -> Segment:
        try:
            return _segment(cells, self.geographic)
        except ValueError as error:
            raise FileError(self._path, line, str(error)) from None

    def _marked(self, segment: Segment, line: int, cells: list[str]) -> Segment:
        traits = {}
        for name, cell in zip(self.traits, cells[len(COLUMNS) :], strict=True):
            if (value := (_modes if name == "modes" else _MARKS.get)(cell.lower())) is not None:
                traits[name] = value
            else:
                usual = f"some of {' '.join(MODES)}" if name == "modes" else "1 or 0"
                cause = f"{name} {cell[:40]!r} is ignored, since it is not {usual}"
                self.on_unread(name, FileError(self._path, line, cause))
        return replace(segment, **traits)


@lru_cache(maxsize=256)
def _modes(cell: str) -> tuple[Mode, ...] | None:
    words = set(re.findall(r"\w+", cell)) or set(ROAD_MODES)
    return tuple(mode for mode in MODES if mode in words) if words.issubset(MODES) else None


def _bare(lines: list[str], geographic: bool) -> list[Segment]:
    """Lines of sound, bare numbers are JSON but for the brackets. Empty if any line is not."""
    with suppress(ValueError, msgspec.DecodeError):
        rows = _DECODE_BARE(f"[[{'],['.join(lines)}]]")
        if geographic:
            rows = [(*row[:3], *project(*row[3:5]), *row[5:]) for row in rows]
        if len(rows) == len(lines):
            return list(starmap(Segment, rows))
    return []


def _plain(rows: Sequence[list[str]], geographic: bool) -> list[Segment]:
    """Reads whole columns at once. Empty unless all are sound, and as a program writes them."""
    columns = list(zip(*rows, strict=True))[: len(COLUMNS)]
    with suppress(ValueError, OverflowError):
        ids = [array("q", map(int, column)) for column in columns[:3]]
        xs, ys, *sizes = measures = [tuple(map(float, column)) for column in columns[3:]]
        if geographic:
            xs, ys = zip(*map(project, xs, ys), strict=True)
        is_sound = isfinite(sum(map(sum, measures))) and min(map(min, sizes)) >= 0
        if is_sound and "_" not in "".join(map("".join, columns)):
            return list(starmap(Segment, zip(*ids, xs, ys, *sizes, strict=True)))
    return []


def _segment(cells: list[str], geographic: bool) -> Segment:
    segment, from_node, to_node = ids = list(map(integer, cells, _IDS))
    for name, id in zip(_IDS, ids, strict=True):
        if not -(2**63) <= id < 2**63:
            raise ValueError(f"{name} {id} does not fit in 64 bits with a sign")
    if geographic:
        x, y = project(_degrees(cells[3], "lon"), _degrees(cells[4], "lat"))
    else:
        x, y = number(cells[3], "x"), number(cells[4], "y")
    length_m, free_flow_s = map(number, cells[5:], _SIZES)
    if length_m < 0 or free_flow_s < 0:
        raise ValueError("length_m and free_flow_s cannot be negative")
    return Segment(segment, from_node, to_node, x, y, length_m, free_flow_s)


def _degrees(text: str, name: str) -> float:
    return number(text.replace(",", ".").removesuffix("\N{DEGREE SIGN}"), name)


class _Spread:
    """Of midpoints that are all within 180 of zero."""

    def __init__(self) -> None:
        self.is_small, self._has_fractions, self._length_m = True, False, 0.0
        self._least, self._most = [inf, inf], [-inf, -inf]

    def add(self, road: Segment) -> None:
        self._length_m += road.length_m
        for axis, value in enumerate((road.x, road.y)):
            self.is_small &= abs(value) <= 180
            self._has_fractions |= bool(value % 1)
            self._least[axis] = min(self._least[axis], value)
            self._most[axis] = max(self._most[axis], value)

    @property
    def is_plainly_degrees(self) -> bool:
        """Fractions which, as metres, would crowd every road into one spot."""
        span = max(most - least for least, most in zip(self._least, self._most, strict=True))
        return self.is_small and self._has_fractions and 0 < 1000 * span < self._length_m
