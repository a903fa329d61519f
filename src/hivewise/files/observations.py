"""Reads observations from CSV and JSON Lines, and from the objects that apps send."""

import json
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from datetime import datetime, tzinfo
from decimal import Decimal
from heapq import heappop, heappush, heappushpop
from math import inf
from pathlib import Path
from typing import Any, Final, Literal, TypeAlias

import msgspec
from msgspec.structs import replace

from hivewise.files.numbers import MAX_EXACT, DecimalMark, integer, number, with_decimal_point
from hivewise.files.table import FileError, check_intact, column_name, open_lines, read_table, stop
from hivewise.files.times import city_time
from hivewise.files.words import parse_mode, parse_weather
from hivewise.model.citymap import CityMap
from hivewise.model.context import Mode, Weather
from hivewise.model.holdback import STOP_S
from hivewise.model.observation import Observation
from hivewise.model.plausibility import check_possible

COLUMNS: Final = ("segment", "time", "weather", "seconds")
OPTIONAL: Final = ("id", "mode", "source", "journey", "paused", "ongoing", "next_segment")

Row: TypeAlias = tuple[int, Observation]
"""With the line on which it begins."""
_Told: TypeAlias = tuple[Mode | None, str | None, str | None, bool, bool | None, int | None]
"""The optional columns after `id`."""

_KEYS: Final = (*COLUMNS, *OPTIONAL)
_NO_COLUMN: Final = "-"  # `column_name` never gives this
_ABOUT_A_TOLD: Final = re.compile(rf"(?:two \w+ are named )?({'|'.join(OPTIONAL[1:])})\b", re.I)
_REMEDY: Final = "; if that column means something else, give --ignore-column"
_TRUE: Final = ("true", "t", "yes", "y", "1", "1.0")
_FALSE: Final = ("false", "f", "no", "n", "0", "0.0")
_RARELY_FASTER: Final = 0.7
"""Times a road's free-flow time, or its last time in the log if that is less."""
_JSON_SUFFIXES: Final = (".jsonl", ".ndjson", ".json")
_OBJECT: Final = msgspec.json.Decoder(dict[str, Any], float_hook=Decimal)  # keeps a long id exact


class _OfImport(msgspec.Struct, kw_only=True, gc=False):
    """The fields that no file has as a column."""

    repeat: int = 0
    map_told: bool = False
    if_erased: Literal["store"] | None = None
    logged_road: tuple[int | str, int | str, int | str, float, float, float] | None = None


class _Documented(_OfImport, forbid_unknown_fields=True, gc=False):
    segment: int | str
    time: str
    weather: Weather
    seconds: float
    id: str = ""
    mode: Mode | None = None
    source: str = ""
    journey: str = ""
    paused: bool = False
    ongoing: bool | None = None
    next_segment: int | str = ""


def read_observations(path: Path, city: CityMap | None, zone: tzinfo) -> Iterator[Observation]:
    """Raises `FileError` at the first bad row."""
    return (observation for _, observation in read_rows(path, city, zone))


def read_rows(
    path: Path,
    city: CityMap | None,
    zone: tzinfo,
    on_error: Callable[[FileError], None] = stop,
    *,
    decimal: DecimalMark | None = None,
    source: str | None = None,
    mode: Mode | None = None,
    ragged: bool = False,
    hash_rows: bool = False,
    ignored: Collection[str] = (),
) -> Iterator[Row]:
    """Yields the good rows as it reads. A bad row goes to `on_error`; a bad file raises.

    A row with no id is numbered among the file's equal rows. So a longer export of the same log
    adds only what is new, and a true repeat is another trip. `source` replaces a column of that
    name, and `mode` is for rows that have none. A road that `city` lacks may be a new one, so its
    rows are good.
    """
    unread = {*ignored, "source"} if source else ignored
    optional = [_NO_COLUMN if name in unread else name for name in OPTIONAL]

    last_s = defaultdict[int, float](lambda: inf)

    def refuse(error: FileError) -> None:
        on_error(_with_remedy(error))

    def is_unlikely(column: str, cells: list[str]) -> bool:
        """Of a row that lacks a cell: whether its `seconds` may be another column's number."""
        with suppress(ValueError):
            if column == "seconds" and city and (road := city.segments.get(integer(cells[0], ""))):
                return int(cells[3]) < _RARELY_FASTER * min(road.free_flow_s, last_s[road.segment])
        return False

    check_intact(path)
    if path.name.lower().removesuffix(".gz").endswith(_JSON_SUFFIXES):
        rows = _json_rows(path, optional, refuse, decimal)
    else:
        rows = read_table(
            path, COLUMNS, optional, refuse, measures=["seconds"], decimal=decimal,
            may_be_cut={*COLUMNS, *optional} - {"weather", "mode", "paused", "ongoing"},
            is_unlikely=is_unlikely, ragged=ragged, hash_rows=hash_rows,
        )  # fmt: skip
    seen = _EqualRows()
    try:
        for line, cells in rows:
            try:
                segment, time, weather, seconds = _trip(cells, zone)
                told = _told(cells, mode, source)
                own_mode, _, _, paused, _, _ = told
                if city is not None and not paused and (road := city.segments.get(segment)):
                    check_possible(road, seconds, own_mode)
                id, repeat = cells[4] or None, 0
                if id is None:
                    # A time with an offset counts as its moment, whatever the city's clock shows.
                    written = time.timestamp() if time.tzinfo else time.isoformat()
                    key = hash(f"{written}/{segment}/{weather}/{seconds}/{cells[6] or source}")
                    repeat = seen.count(key, own_mode)
                observation = Observation(segment, time, weather, seconds, id, repeat, *told)
            except ValueError as error:
                refuse(FileError(path, line, str(error)))
            else:
                last_s[segment] = seconds
                yield line, observation
    except FileError as error:
        raise _with_remedy(error) from None


class _EqualRows:
    """Counts a file's rows by their hash, which is half the memory of their text."""

    def __init__(self) -> None:
        self._by_mode: dict[Mode | None, dict[int, int]] = {}

    def count(self, key: int, mode: Mode | None) -> int:
        """With this one. Rows whose modes are told and differ are not equal."""
        own = self._by_mode.setdefault(mode, {})
        own[key] = own.get(key, 0) + 1
        if len(self._by_mode) == 1:
            return own[key]
        modes = self._by_mode.keys() & (mode, None) if mode else self._by_mode
        return sum(self._by_mode[other].get(key, 0) for other in modes)


def _with_remedy(error: FileError) -> FileError:
    """A log's own column may happen to have one of our names, and mean something else."""
    if (about := _ABOUT_A_TOLD.match(error.cause)) and _REMEDY not in error.cause:
        return FileError(error.path, error.line, f"{error.cause}{_REMEDY} {about[1]}")
    return error


def not_on_map(segment: int, city: CityMap) -> str:
    return (
        f"segment {segment} is not among the {len(city.segments):,} on this device's map;"
        " check the id, or update the map"
    )


def toward_time_order(rows: Iterable[Row], window: int = 250_000) -> Iterator[Row]:
    """Sorts as far as holding `window` rows back allows, since a store files ordered rows faster.

    The window grows only at a step back in time, so a sorted file passes straight through. If the
    file turns out to be bad, the rows before the fault come first, and then its `FileError`.
    """
    held: list[tuple[datetime, int, Observation]] = []
    previous, fault = datetime.min, None
    try:
        for line, o in rows:
            if o.wall_time < previous and len(held) < window:
                heappush(held, (o.wall_time, line, o))
            else:
                yield heappushpop(held, (o.wall_time, line, o))[1:]
            previous = o.wall_time
    except FileError as error:
        fault = error
    while held:
        yield heappop(held)[1:]
    if fault is not None:
        raise fault


def in_time_order(rows: Iterable[Row]) -> Iterator[Row]:
    """For a phone, which can hide a trip's ends only if it is given the trip's legs together.

    If the file turns out to be bad, the rows before the fault come first, and then its `FileError`.
    """
    held: list[Row] = []
    fault = None
    try:
        for row in rows:
            held.append(row)
    except FileError as error:
        fault = error
    yield from sorted(held, key=lambda row: row[1].wall_time)
    if fault is not None:
        raise fault


def with_ends_marked(rows: Iterable[Row], *, is_closed: bool) -> Iterator[Row]:
    """Of rows in time order. A trip is over if the log goes on after a stop, or `is_closed`.

    So only the last trip of a log that may still be growing is left for a phone to wait for.
    """
    trip: list[Row] = []
    ends_s = -inf

    def over() -> Iterator[Row]:
        return ((n, replace(o, ongoing=False) if o.ongoing is None else o) for n, o in trip)

    try:
        for line, o in rows:
            if (starts_s := (o.wall_time - datetime.min).total_seconds()) >= ends_s + STOP_S:
                yield from over()
                trip = []
            trip.append((line, o))
            ends_s = max(ends_s, starts_s + o.seconds)
    except FileError:
        yield from trip
        raise
    yield from over() if is_closed else trip


def parse_observation(fields: Mapping[str, object], zone: tzinfo) -> Observation:
    """From a decoded JSON object. Raises ValueError, naming the cause."""
    try:  # most come exactly as documented, which is several times quicker to read
        o = msgspec.convert(fields, _Documented)
    except msgspec.ValidationError:
        cells = _cells(fields, OPTIONAL)
        for key in fields:
            if column_name(key[:64]) not in _Documented.__struct_fields__:
                raise ValueError(f"field {key[:40]!r} is not one of {', '.join(_KEYS)}") from None
        segment, time, weather, seconds = _trip(cells, zone)
        given = {column_name(key[:64]): value for key, value in fields.items() if value is not None}
        how = msgspec.convert(given, _OfImport)  # its error is a ValueError that names the field
        told = _told(cells)
        id = cells[4] or None
        return Observation(segment, time, weather, seconds, id, how.repeat, *told, *_of_a_file(how))
    segment = o.segment if isinstance(o.segment, int) else integer(o.segment, "segment")
    time, id = city_time(o.time.strip(), zone), o.id.strip() or None
    exit = None if o.next_segment == "" else integer(str(o.next_segment), "next_segment")
    told = o.mode, o.source.strip() or None, o.journey.strip() or None, o.paused, o.ongoing, exit
    return Observation(segment, time, o.weather, o.seconds, id, o.repeat, *told, *_of_a_file(o))


def _of_a_file(
    o: _OfImport,
) -> tuple[bool, Literal["store"] | None, tuple[int, int, int, float, float, float] | None]:
    was = o.logged_road  # long ids come as strings
    return o.map_told, o.if_erased, was and (int(was[0]), int(was[1]), int(was[2]), *was[3:])


def _trip(cells: Sequence[str], zone: tzinfo) -> tuple[int, datetime, Weather, float]:
    return (
        integer(cells[0], "segment"),
        city_time(cells[1], zone),
        parse_weather(cells[2]),
        number(cells[3], "seconds"),
    )


def _told(cells: Sequence[str], mode: Mode | None = None, source: str | None = None) -> _Told:
    own_mode, own_source, journey, paused, ongoing, next_segment = cells[5:]
    return (
        parse_mode(own_mode) if own_mode else mode,
        source or own_source or None,
        journey or None,
        _flag(paused, "paused") if paused else False,
        _flag(ongoing, "ongoing") if ongoing else None,
        integer(next_segment, "next_segment") if next_segment else None,
    )


def _flag(text: str, name: str) -> bool:
    if text.lower() not in (*_TRUE, *_FALSE):
        raise ValueError(f"{name} {text[:40]!r} is not true or false")
    return text.lower() in _TRUE


def _cells(
    fields: Mapping[str, object], optional: Sequence[str], decimal: DecimalMark | None = None
) -> list[str]:
    """An object's values as a row of text, so that both formats obey the same rules."""
    cells = dict.fromkeys((*COLUMNS, *optional), "")
    named: dict[str, object] = {}
    for key, value in fields.items():
        if value is None or (name := column_name(key[:64])) not in cells:
            continue
        if named.setdefault(name, value) != value:
            raise ValueError(f"two keys are named {name}")
        is_flag = type(value) is bool and name in ("paused", "ongoing")
        if type(value) not in (str, int, float, Decimal) and not is_flag:
            raise ValueError(f"{name} must be a number or a string")
        if isinstance(value, float) and abs(value) > MAX_EXACT and name != "seconds":
            raise ValueError(f"{name} {value!r} has lost digits; write it as a string")
        cells[name] = str(value).strip()
    if missing := [name for name in COLUMNS if name not in named]:
        raise ValueError(f"no {missing[0]}")
    if decimal is not None and isinstance(named["seconds"], str):
        cells["seconds"] = with_decimal_point(cells["seconds"], "seconds", decimal)
    return [cells[name] for name in (*COLUMNS, *optional)]


def _object(content: str) -> dict[str, Any]:
    """A decoder keeps the last of two equal keys, so a line that may have them is read again."""
    fields = _OBJECT.decode(content)
    if any(content.count(f'"{key}"') > 1 for key in fields):
        for key, value in json.loads(content, object_pairs_hook=list, parse_float=Decimal):
            if column_name(key[:64]) in _KEYS and value != fields[key]:
                raise ValueError(f"two keys are named {key[:40]}")
    return fields


def _json_rows(
    path: Path,
    optional: Sequence[str],
    on_error: Callable[[FileError], None],
    decimal: DecimalMark | None,
) -> Iterator[tuple[int, list[str]]]:
    line = 0
    with open_lines(path) as lines:
        for line, content in enumerate(lines, 1):
            if content.lstrip().startswith("["):
                raise FileError(path, line, "JSON Lines has one object on each line, and no array")
            try:
                if content.strip():
                    yield line, _cells(_object(content), optional, decimal)
            except (ValueError, RecursionError) as error:
                on_error(FileError(path, line, str(error)))
    if not line:
        raise FileError(path, None, "the file is empty")
