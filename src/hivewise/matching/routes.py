"""From the line that a routing engine drew to the roads of this map."""

import re
from collections.abc import Iterator
from itertools import pairwise
from math import dist
from typing import Any, Final, NamedTuple

import msgspec
import polyline

from hivewise.matching.course import Point, Steps, follow, spaced
from hivewise.matching.paths import REACH_M, SPACING_M
from hivewise.matching.roads import Roads
from hivewise.model.lines import between_m

_Parts = list[list[list[float]]]
_SAMPLES: Final = 5
_POINTS_A_STEP: Final = 256
_PIECE: Final = re.compile(rf"(?:(?:[_-~]{{0,6}}[?-^]){{2}}){{1,{_POINTS_A_STEP}}}")
_FORMS: Final = "an encoded polyline, or a GeoJSON LineString"


class Planned(NamedTuple):
    segments: list[int]
    shares: list[float]
    """How much of each the line covers. It may begin, end or turn round within one."""
    off_map_m: float


def match_line(roads: Roads, line: object) -> Steps[Planned]:
    """Raises ValueError if it is no line, or if half of it follows none of the roads."""
    readings = yield from _readings(roads, line)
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


def _readings(roads: Roads, line: object) -> Steps[list[list[Point]]]:
    """A polyline does not say whether it has 5 decimals or 6, but the wrong one is far away."""
    pieces = _decoded(line.strip()) if isinstance(line, str) else _in_pieces(_positions(line))
    readings = {scale: list[Point]() for scale in ((10, 1) if isinstance(line, str) else (1,))}
    different: set[Point] = set()
    for piece in pieces:
        if len(different) < 2:
            different.update(piece)
        for scale, points in list(readings.items()):
            if all(scale * abs(lon) <= 180 and scale * abs(lat) <= 90 for lon, lat in piece):
                points += [(roads.x_of(scale * lon), roads.y_of(scale * lat)) for lon, lat in piece]
            else:
                del readings[scale]
        yield
    if len(different) < 2:
        raise ValueError("a line needs two different points or more")
    if not readings:
        raise ValueError("the line's points are not longitudes and latitudes")
    return list(readings.values())


def _in_pieces(points: list[Point]) -> Iterator[list[Point]]:
    return (points[at : at + _POINTS_A_STEP] for at in range(0, len(points), _POINTS_A_STEP))


def _decoded(text: str) -> Iterator[list[Point]]:
    """Each piece of a polyline is itself one, which counts from the end of the piece before."""
    at, lon, lat = 0, 0.0, 0.0
    while at < len(text):
        if (piece := _PIECE.match(text, at)) is None:
            raise ValueError(f"line must be {_FORMS}; {text[:40]!r} is neither, or is cut short")
        moves = polyline.decode(piece[0], 6, geojson=True)
        points = [(round(lon + east, 6), round(lat + north, 6)) for east, north in moves]
        at, (lon, lat) = piece.end(), points[-1]
        yield points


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
        lines = [[(p[0], p[1]) for p in part] for part in msgspec.convert(parts, _Parts) if part]
    except (msgspec.ValidationError, IndexError):
        raise ValueError("each of the line's points must be [longitude, latitude]") from None
    for number, (one, later) in enumerate(pairwise(lines), 2):
        if between_m(one[-1], later[0]) > SPACING_M:
            raise ValueError(
                f"part {number} of the MultiLineString does not begin where the one before it ends;"
                " give the parts in the order and the direction of travel, or one LineString"
            )
    return [point for line in lines for point in line]


def _is_line(feature: object) -> bool:
    match feature:
        case {"geometry": {"type": "LineString" | "MultiLineString"}}:
            return True
    return False
