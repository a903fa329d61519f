"""Reads GPS fixes from GPX, or from a CSV with `time,lat,lon`."""

import datetime as dt
from pathlib import Path
from typing import Final, TypeAlias

from hivewise.files.numbers import number
from hivewise.files.table import FileError, open_text, read_table
from hivewise.files.times import written_time

MAX_FIXES: Final = 100_000
TOO_MANY: Final = f"a ride may have at most {MAX_FIXES:,} fixes; split it"
_MAX_GPX_CHARS: Final = 64 << 20

Read: TypeAlias = tuple[dt.datetime, float, float]
"""A fix's time, latitude and longitude."""


def read_fixes(path: Path) -> list[Read]:
    """Gzipped or not. Raises `FileError`."""
    with open_text(path) as file:
        start = file.read(4096).lstrip()
        xml = start + file.read(_MAX_GPX_CHARS) if start.startswith("<") else None
    fixes = _from_csv(path) if xml is None else _from_gpx(path, xml)
    if all(fix[0] == fixes[0][0] for fix in fixes):
        raise FileError(path, None, too_few(len(fixes)))
    return fixes


def too_few(count: int) -> str:
    has = f"{count:,} that are all at one time" if count > 1 else count
    return f"a ride needs two fixes or more, and this has {has}"


def check_fix(time: dt.datetime, lat: float, lon: float) -> None:
    """The cause leaves the place out, since an app may log it."""
    if not (abs(lat) <= 90 and abs(lon) <= 180):
        raise ValueError("lat must be from -90 to 90 degrees, and lon from -180 to 180")
    if not 1900 <= time.year < 3000:
        raise ValueError(f"no receiver gives a time in the year {time.year}")


def _from_csv(path: Path) -> list[Read]:
    fixes: list[Read] = []
    for line, (lat, lon, time) in read_table(path, ("lat", "lon", "time"), measures=()):
        if {lat.lower(), lon.lower()} <= {"", "nan"}:  # a logger goes on writing rows in a tunnel
            continue
        if len(fixes) == MAX_FIXES:
            raise FileError(path, None, TOO_MANY)
        try:
            # No place reaches a thousand degrees, so a comma is a decimal mark.
            place = number(lat.replace(",", "."), "lat"), number(lon.replace(",", "."), "lon")
            fixes.append((written_time(time), *place))
            check_fix(*fixes[-1])
        except ValueError as error:
            raise FileError(path, line, str(error)) from None
    return fixes


def _from_gpx(path: Path, xml: str) -> list[Read]:
    import gpxpy.gpx  # a node never needs it

    if len(xml) >= _MAX_GPX_CHARS:
        raise FileError(path, None, f"a GPX file may have at most {_MAX_GPX_CHARS >> 20} MiB")
    if xml.count("trkpt") - xml.count("trkpt>") > MAX_FIXES:  # before the slow part
        raise FileError(path, None, TOO_MANY)
    try:
        gpx = gpxpy.parse(xml)
    except (gpxpy.gpx.GPXException, ValueError) as error:
        raise FileError(path, None, f"not valid GPX: {error}") from None
    points = [point for track in gpx.tracks for part in track.segments for point in part.points]
    if not points:
        other = "; waypoints and planned routes are no ride" if gpx.waypoints or gpx.routes else ""
        raise FileError(path, None, f"it has no GPX track points{other}")
    fixes: list[Read] = []
    for place, point in enumerate(points, 1):
        try:
            if time := point.time:
                zone = dt.timezone(time.utcoffset() or dt.timedelta())  # GPX's default is UTC
                fixes.append((time.replace(tzinfo=zone), point.latitude, point.longitude))
                check_fix(*fixes[-1])
        except ValueError as error:
            raise FileError(path, None, f"track point {place}: {error}") from None
    if not fixes:
        raise FileError(path, None, "its track points have no times; export the recording itself")
    return fixes
