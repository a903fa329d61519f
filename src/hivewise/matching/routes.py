"""From the line that a routing engine drew to the roads of this map."""

import re
from itertools import pairwise
from math import dist
from typing import Any, Final, NamedTuple

import msgspec
import polyline

from hivewise.matching.course import Point, Steps, follow, spaced
from hivewise.matching.paths import REACH_M
from hivewise.matching.roads import Roads

_Parts = list[list[list[float]]]
_SAMPLES: Final = 5
_FORMS: Final = "an encoded polyline, or a GeoJSON LineString"


class Planned(NamedTuple):
    segments: list[int]
    shares: list[float]
    """How much of each the line covers. It may begin, end or turn round within one."""
    off_map_m: float


def match_line(roads: Roads, line: object) -> Steps[Planned]:
    """Raises ValueError if it is no line, or if half of it follows none of the roads."""
    readings = [
        [(roads.x_of(lon), roads.y_of(lat)) for lon, lat in places] for places in _readings(line)
    ]
    points, most = readings[0], -1
    for reading in readings if len(readings) > 1 else ():
        if (near := (yield from _near_roads(roads, reading))) > most:
            points, most = reading, near
    runs = yield from follow(roads, points, (yield from spaced(points)))
    passes = [one for run in runs for one in run.passes if one.end > one.start]
    off_map_m = sum(run.off_map_m for run in runs)
    if 2 * off_map_m >= sum(dist(*pair) for pair in pairwise(points)) or not passes:
        raise ValueError(
            "most of the line follows no road of this node's map, in that direction and by that"
            " mode" + ("" if isinstance(line, str) else "; GeoJSON has the longitude first")
        )
    shares = [(one.end - one.start) / one.road.length for one in passes]
    return Planned([one.road.segment.segment for one in passes], shares, off_map_m)


def _near_roads(roads: Roads, points: list[Point]) -> Steps[int]:
    count = 0
    for point in points[:: len(points) // _SAMPLES + 1]:
        count += bool(roads.near(*point, REACH_M))
        yield
    return count


def _readings(line: object) -> list[list[Point]]:
    """A polyline does not say whether it has 5 decimals or 6, but the wrong one is far away."""
    if isinstance(line, str):
        fine = _decoded(line.strip())
        readings = [[(10 * lon, 10 * lat) for lon, lat in fine], fine]
    else:
        readings = [_positions(line)]
    if len(set(readings[0])) < 2:
        raise ValueError("a line needs two different points or more")
    if sound := [r for r in readings if all(abs(x) <= 180 and abs(y) <= 90 for x, y in r)]:
        return sound
    raise ValueError("the line's points are not longitudes and latitudes")


def _decoded(text: str) -> list[Point]:
    try:
        if re.fullmatch(r"(?:[_-~]{0,6}[?-^])*", text):
            return polyline.decode(text, 6, geojson=True)
    except IndexError:  # it ends after a latitude
        pass
    raise ValueError(f"line must be {_FORMS}; {text[:40]!r} is neither, or is cut short")


def _positions(shape: Any) -> list[Point]:
    match shape:
        case {"type": "Feature", "geometry": {"coordinates": _} as geometry}:
            return _positions(geometry)
        case {"type": "FeatureCollection", "features": list(features)}:
            lines = [one for one in features if _is_line(one)]
            if len(lines) != 1:
                raise ValueError(f"the GeoJSON has {len(lines)} lines; give one")
            return _positions(lines[0]["geometry"])
        case {"type": "LineString", "coordinates": part} | list(part):
            parts = [part]
        case {"type": "MultiLineString", "coordinates": parts}:
            pass
        case _:
            raise ValueError(f"line must be {_FORMS}, such as the `geometry` of an engine's route")
    try:
        return [(p[0], p[1]) for part in msgspec.convert(parts, _Parts) for p in part]
    except (msgspec.ValidationError, IndexError):
        raise ValueError("each of the line's points must be [longitude, latitude]") from None


def _is_line(feature: object) -> bool:
    match feature:
        case {"geometry": {"type": "LineString" | "MultiLineString"}}:
            return True
    return False
