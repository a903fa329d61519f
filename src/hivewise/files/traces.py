"""Reads GPS fixes from GPX, or from a CSV with `time,lat,lon`."""

import codecs
import datetime as dt
from pathlib import Path
from typing import Final, TypeAlias
from xml.parsers import expat

from hivewise.files.numbers import number
from hivewise.files.table import FileError, open_text, read_table
from hivewise.files.times import written_time

MAX_FIXES: Final = 100_000
TOO_MANY: Final = f"a ride may have at most {MAX_FIXES:,} fixes; split it"
_MAX_GPX_BYTES: Final = 64 << 20
_BEFORE_XML: Final = "\xef\xbb\xbf\xfe\xff\0 \t\r\n"
"""The bytes of a byte order mark and of white space."""

Read: TypeAlias = tuple[dt.datetime, float, float]
"""A fix's time, latitude and longitude."""


def read_fixes(path: Path) -> list[Read]:
    """Gzipped or not. Raises `FileError`."""
    with open_text(path, "latin-1") as file:  # byte for byte
        start = file.read(4096)
        xml = start + file.read(_MAX_GPX_BYTES) if start.lstrip(_BEFORE_XML)[:1] == "<" else None
    fixes = _from_csv(path) if xml is None else _from_gpx(path, xml.encode("latin-1"))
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
            fixes.append(_fix(time, lat, lon))
        except ValueError as error:
            raise FileError(path, line, str(error)) from None
    return fixes


def _from_gpx(path: Path, content: bytes) -> list[Read]:
    """Places and times are ASCII, so the encoding that it declares, often wrongly, is no matter."""
    if len(content) >= _MAX_GPX_BYTES:
        raise FileError(path, None, f"a GPX file may have at most {_MAX_GPX_BYTES >> 20} MiB")
    is_wide = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    xml = content.decode("utf-16" if is_wide else "utf-8-sig", "ignore").lstrip()
    gpx, parser = _Gpx(), expat.ParserCreate()
    parser.StartElementHandler, parser.EndElementHandler = gpx.start, gpx.end
    parser.CharacterDataHandler = gpx.text
    try:
        parser.Parse(xml, True)
    except expat.ExpatError as error:
        raise FileError(path, None, f"not valid GPX: {error}") from None
    except ValueError as error:
        raise FileError(path, None, str(error)) from None
    if not gpx.points:
        other = "; waypoints and planned routes are no ride" if gpx.has_plans else ""
        raise FileError(path, None, f"it has no GPX track points{other}")
    if not gpx.fixes:
        raise FileError(path, None, "its track points have no times; export the recording itself")
    return gpx.fixes


class _Gpx:
    """Goes by local names, since XML tools declare a namespace in many ways."""

    def __init__(self) -> None:
        self.fixes: list[Read] = []
        self.points, self.has_plans = 0, False
        self._open: list[str] = []
        self._place: dict[str, str] = {}
        self._time: list[str] = []

    def _is_in(self, *names: str) -> bool:
        return tuple(self._open[-len(names) :]) == names

    def start(self, name: str, attributes: dict[str, str]) -> None:
        self._open.append(name.rpartition(":")[2])
        self.has_plans |= self._is_in("wpt") or self._is_in("rte")
        if self._is_in("trkpt"):
            self.points, self._place, self._time = self.points + 1, attributes, []
            if self.points > MAX_FIXES:
                raise ValueError(TOO_MANY)

    def text(self, text: str) -> None:
        if self._is_in("trkpt", "time"):
            self._time.append(text)

    def end(self, name: str) -> None:
        if self._is_in("trkpt", "time"):
            self._time.append("\0")  # which no XML has. The first of several times counts
        if self._is_in("trkpt") and (time := "".join(self._time).partition("\0")[0].strip()):
            try:
                at, lat, lon = _fix(time, self._place.get("lat", ""), self._place.get("lon", ""))
            except ValueError as error:
                raise ValueError(f"track point {self.points}: {error}") from None
            self.fixes.append((at if at.tzinfo else at.replace(tzinfo=dt.UTC), lat, lon))
        self._open.pop()


def _fix(time: str, lat: str, lon: str) -> Read:
    """No place reaches a thousand degrees, so a comma is a decimal mark."""
    lat, lon = (degrees.strip().replace(",", ".") for degrees in (lat, lon))
    place = number(lat, "lat"), number(lon, "lon")
    check_fix(*(fix := (written_time(time), *place)))
    return fix
