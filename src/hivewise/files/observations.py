"""Reads observations from CSV and JSON Lines, and from the objects that apps send."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from datetime import datetime, tzinfo
from heapq import heappop, heappush, heappushpop
from pathlib import Path
from typing import Any, Final
from zlib import crc32

import msgspec

from hivewise.files.table import (
    FileError,
    column_name,
    integer,
    number,
    open_text,
    read_table,
    stop,
)
from hivewise.files.times import city_time
from hivewise.model.citymap import CityMap
from hivewise.model.context import WEATHERS, Weather
from hivewise.model.observation import Observation

COLUMNS: Final = ("segment", "time", "weather", "seconds")

_WEATHERS: Final[dict[str, Weather]] = {weather: weather for weather in WEATHERS}
_JSON_SUFFIXES: Final = (".jsonl", ".ndjson", ".json")
_MAX_LINE_CHARS: Final = 1 << 20
_OBJECT: Final = msgspec.json.Decoder(dict[str, Any], float_hook=str)  # keeps a long id exact


class _Documented(msgspec.Struct, forbid_unknown_fields=True, gc=False):
    segment: int
    time: str
    weather: Weather
    seconds: float
    id: str = ""


def read_observations(
    path: Path,
    city: CityMap | None,
    zone: tzinfo,
    on_error: Callable[[FileError], None] = stop,
) -> Iterator[Observation]:
    """Yields the good rows as it reads. A bad row goes to `on_error`; a bad file raises.

    Each gets an id made from what it says and from how often the file has said it. So the same
    rows are the same observations in any file and any order, and a true repeat is another one.
    A file's own id only tells rows apart, since two files may well both count from 1.
    """
    if path.name.lower().removesuffix(".gz").endswith(_JSON_SUFFIXES):
        rows = _json_rows(path, on_error)
    else:
        rows = read_table(path, COLUMNS, ["id"], on_error)
    seen: dict[int, int] = {}  # by hash, which is half the memory of the names
    for line, cells in rows:
        try:
            o = _observation(cells, city, zone, None)
        except ValueError as error:
            on_error(FileError(path, line, str(error)))
            continue
        # Time comes first, so that a file in time order fills the store's index in order.
        name = f"{o.time.isoformat()}/{o.segment}/{o.weather[0]}/{o.seconds}"
        if cells[4]:
            name = f"{name}/x{crc32(cells[4].encode()):08x}"
        else:
            times = seen[hash(name)] = seen.get(hash(name), 0) + 1
            name = f"{name}/{times}"
        yield Observation(o.segment, o.time, o.weather, o.seconds, name)


def toward_time_order(
    observations: Iterable[Observation], window: int = 250_000
) -> Iterator[Observation]:
    """Sorts as far as holding `window` rows back allows, since a store files ordered rows faster.

    The window grows only at a step back in time, so a sorted file passes straight through. If the
    file turns out to be bad, the rows before the fault come first, and then its `FileError`.
    """
    held: list[tuple[datetime, int, Observation]] = []
    previous, fault = datetime.min, None
    try:
        for row, o in enumerate(observations):
            if o.time < previous and len(held) < window:
                heappush(held, (o.time, row, o))
            else:
                yield heappushpop(held, (o.time, row, o))[2]
            previous = o.time
    except FileError as error:
        fault = error
    while held:
        yield heappop(held)[2]
    if fault is not None:
        raise fault


def parse_observation(fields: object, city: CityMap | None, zone: tzinfo) -> Observation:
    """From a decoded JSON object, whose id is kept. Raises ValueError, naming the cause."""
    if not isinstance(fields, dict):
        raise ValueError(f"an observation is an object with {', '.join(COLUMNS)}")
    try:  # most come exactly as documented, which is several times quicker to read
        o = msgspec.convert(fields, _Documented)
    except msgspec.ValidationError:
        pass
    else:
        segment, time = _on_map(o.segment, city), city_time(o.time.strip(), zone)
        return Observation(segment, time, o.weather, o.seconds, o.id.strip() or None)
    cells = _cells(fields)
    return _observation(cells, city, zone, cells[4] or None)


def parse_segment(text: str, city: CityMap | None) -> int:
    return _on_map(integer(text, "segment"), city)


def _on_map(segment: int, city: CityMap | None) -> int:
    if city and segment not in city.segments:
        raise ValueError(
            f"segment {segment} is not among the {len(city.segments):,} on this device's map;"
            " check the id, or update the map"
        )
    return segment


def parse_weather(text: str) -> Weather:
    if weather := _WEATHERS.get(text.lower()):
        return weather
    like = "".join(f" (did you mean {w}?)" for w in WEATHERS if text.lower().startswith(w[:3]))
    raise ValueError(f"weather {text[:40]!r} is not one of {', '.join(WEATHERS)}{like}")


def _observation(
    cells: Sequence[str], city: CityMap | None, zone: tzinfo, id: str | None
) -> Observation:
    return Observation(
        parse_segment(cells[0], city),
        city_time(cells[1], zone),
        parse_weather(cells[2]),
        number(cells[3], "seconds"),
        id,
    )


def _cells(fields: Mapping[str, object]) -> list[str]:
    """An object's values as a row of text, so that both formats obey the same rules."""
    named = {column_name(key[:64]): value for key, value in fields.items()}
    cells = []
    for name in (*COLUMNS, "id"):
        if (value := named.get(name)) is None:
            if name != "id":
                raise ValueError(f"no {name}")
            value = ""
        if type(value) not in (str, int, float):
            raise ValueError(f"{name} must be a number or a string")
        cells.append(str(value).strip())
    return cells


def _json_rows(
    path: Path, on_error: Callable[[FileError], None]
) -> Iterator[tuple[int, list[str]]]:
    with open_text(path) as text:
        for line, content in enumerate(iter(lambda: text.readline(_MAX_LINE_CHARS), ""), 1):
            if content.lstrip().startswith("[") or len(content) == _MAX_LINE_CHARS:
                raise FileError(path, line, "JSON Lines has one object on each line, and no array")
            try:
                if content.strip():
                    yield line, _cells(_OBJECT.decode(content))
            except (ValueError, RecursionError, msgspec.DecodeError) as error:
                on_error(FileError(path, line, str(error)))
