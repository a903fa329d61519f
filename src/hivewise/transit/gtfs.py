"""Reads the buses and trams of a GTFS timetable, from its zip file or its folder."""

import re
import zipfile
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import groupby
from pathlib import Path, PurePosixPath
from shutil import copyfileobj
from tempfile import TemporaryDirectory
from typing import Final, NamedTuple, TypeAlias, TypeVar
from zoneinfo import ZoneInfo

from hivewise.files.numbers import integer, number
from hivewise.files.table import FileError, read_table
from hivewise.model.citymap import project
from hivewise.model.context import Mode
from hivewise.model.offsets import rules_of

Place: TypeAlias = tuple[float, float]
"""A longitude and a latitude."""
_Call: TypeAlias = tuple[int, str, int | None, int | None]
"""Its sequence, its stop, and when the vehicle arrives and leaves."""
_Row = TypeVar("_Row")

_TABLES: Final = "agency", "routes", "trips", "stops", "stop_times", "shapes", "frequencies"
_FILES: Final = {f"{name}.txt" for name in _TABLES}
_MOST_BYTES: Final = 2 << 30
_DWELL_S: Final = 60
"""A wait of up to this long is part of the next hop, as at any stop. A longer one is a rest."""
_MODES: Final[dict[int, Mode]] = {
    **dict.fromkeys((0, 5, *range(900, 907)), "tram"),
    **dict.fromkeys((3, 11, 800, *range(200, 210), *range(700, 717)), "bus"),
}
"""By `route_type`, with its extended values. Trains and ferries are left out."""
_TIME: Final = re.compile(r"(\d{1,3}):([0-5]\d)(?::([0-5]\d))?")


class Pattern(NamedTuple):
    """What the trips of one way through the city share."""

    mode: Mode
    stops: tuple[str, ...]
    shape: str


class Trip(NamedTuple):
    route: str
    headsign: str
    pattern: Pattern
    due_s: tuple[int | None, ...]
    """At each stop that has a time. They count from the start of its day, and may pass 24:00."""
    repeats: bool
    """Whether it runs at a frequency, so that its times are only a pattern for each run."""
    rests: dict[int, int]
    """By their places, the stops on its way at which it rests, and for how many seconds."""
    sequences: tuple[int, ...]
    """Each stop's `stop_sequence`."""


class Timetable(NamedTuple):
    zone: ZoneInfo
    stops: dict[str, Place]
    shapes: dict[str, list[Place]]
    trips: dict[str, Trip]
    others: set[str]
    """The trips that are of no bus or tram, or have no two times."""
    stations: dict[str, str]
    """Of each stop that is a platform."""


def is_gtfs(source: Path) -> bool:
    return source.is_dir() or zipfile.is_zipfile(source)


def read_gtfs(source: Path) -> Timetable:
    """Raises `FileError`."""
    if source.is_dir():
        return _read(source)
    with TemporaryDirectory() as folder:
        try:
            with zipfile.ZipFile(source) as packed:
                for one in packed.infolist():  # people often zip the folder, and not its files
                    if (name := PurePosixPath(one.filename).name) in _FILES:
                        if one.file_size > _MOST_BYTES:
                            raise FileError(source, None, f"{name} is over {_MOST_BYTES >> 30} GB")
                        with packed.open(one) as text, Path(folder, name).open("xb") as copy:
                            copyfileobj(text, copy)
            return _read(Path(folder))
        except FileExistsError:
            raise FileError(source, None, "it holds several timetables; give one") from None
        except (OSError, zipfile.BadZipFile, zlib.error, RuntimeError) as error:
            raise FileError(source, None, f"cannot read it as a GTFS zip: {error}") from None
        except FileError as error:
            path = Path(str(error.path).replace(folder, str(source)))
            raise FileError(path, error.line, error.cause) from None


def _rows(
    path: Path, make: Callable[..., _Row], required: str, optional: str = ""
) -> Iterator[_Row]:
    places = [name for name in required.split() if name.endswith(("_lon", "_lat"))]
    rows = read_table(path, required.split(), optional.split(), measures=places, ragged=True)
    for line, cells in rows:
        try:
            yield make(*cells)
        except ValueError as error:
            raise FileError(path, line, str(error)) from None


def _place(lon: str, lat: str) -> Place:
    place = number(lon, "the longitude"), number(lat, "the latitude")
    project(*place)  # which refuses what is no place
    return place


def seconds_of(time: str) -> int | None:
    if time and not (found := _TIME.fullmatch(time)):
        raise ValueError(f"{time[:20]!r} is no time such as 08:10:00 or 25:10:00")
    return (
        3600 * int(found[1]) + 60 * int(found[2]) + int(found[3] or 0) if time and found else None
    )


def _visits(calls: list[_Call]) -> list[_Call]:
    """In order. A wait may be written as two rows of one stop, to arrive and to leave."""
    visits = list[_Call]()
    for stop, group in groupby(sorted(calls, key=lambda one: one[0]), lambda one: one[1]):
        rows = list(group)
        timed = [one for one in rows if one[2] is not None] or rows
        visits.append((rows[0][0], stop, timed[0][2], timed[-1][3]))
    return visits


def _read(folder: Path) -> Timetable:
    def stop(id: str, lon: str, lat: str, station: str) -> None:
        if lon or lat:  # a node within a station has none
            stops[id] = _place(lon, lat)
        if station:
            stations[id] = station

    def route(id: str, kind: str, short: str, long: str) -> tuple[str, tuple[str, Mode | None]]:
        return id, (short or long or id, _MODES.get(integer(kind, "route_type")))

    def call(trip: str, place: str, stop: str, arrives: str, leaves: str) -> None:
        if stop and stop not in stops:
            raise ValueError(f"stop {stop[:40]!r} has no place in stops.txt")
        if stop:  # or it is an area in which the bus comes when called
            times = seconds_of(arrives or leaves), seconds_of(leaves or arrives)
            calls[trip].append((integer(place, "stop_sequence"), stop, *times))

    def point(shape: str, place: str, lon: str, lat: str) -> None:
        points[shape].append((integer(place, "shape_pt_sequence"), _place(lon, lat)))

    zone = next(_rows(folder / "agency.txt", rules_of, "agency_timezone"), None)
    stops, stations = dict[str, Place](), dict[str, str]()
    any(_rows(folder / "stops.txt", stop, "stop_id stop_lon stop_lat", "parent_station"))
    names = "route_short_name route_long_name"
    routes = dict(_rows(folder / "routes.txt", route, "route_id route_type", names))
    calls = defaultdict[str, list[_Call]](list)
    columns = "trip_id stop_sequence stop_id arrival_time"
    any(_rows(folder / "stop_times.txt", call, columns, "departure_time"))
    points = defaultdict[str, list[tuple[int, Place]]](list)
    if (path := folder / "shapes.txt").exists() and path.stat().st_size:
        any(_rows(path, point, "shape_id shape_pt_sequence shape_pt_lon shape_pt_lat"))
    shapes = {id: [place for _, place in sorted(its)] for id, its in points.items() if its[1:]}
    repeated = set[str]()
    if (path := folder / "frequencies.txt").exists() and path.stat().st_size:
        repeated.update(_rows(path, str, "trip_id"))

    trips, others, patterns = dict[str, Trip](), set[str](), dict[Pattern, Pattern]()
    rows = _rows(
        folder / "trips.txt", lambda *row: row, "trip_id route_id", "trip_headsign shape_id"
    )
    for id, route_id, headsign, shape in rows:
        (name, mode), its = routes.get(route_id, ("", None)), _visits(calls.pop(id, []))
        if mode is None or len(its) < 2 or None in (its[0][2], its[-1][2]):
            others.add(id)
            continue
        pattern = Pattern(mode, tuple(one[1] for one in its), shape if shape in shapes else "")
        due_s = its[0][3], *(one[2] for one in its[1:])  # it may rest before it leaves
        pattern = patterns.setdefault(pattern, pattern)
        waits_s = enumerate([(one[3] or 0) - (one[2] or 0) for one in its[1:-1]], 1)
        rests = {place: wait_s for place, wait_s in waits_s if wait_s > _DWELL_S}
        sequences = tuple(one[0] for one in its)
        trips[id] = Trip(name, headsign, pattern, due_s, id in repeated, rests, sequences)
    if zone is None or not trips:
        raise FileError(folder, None, "it has no agency, or no trip of a bus or tram")
    return Timetable(zone, stops, shapes, trips, others, stations)
