"""Compares two maps that have lines, by laying one over the other.

An old road and a new one share a stretch where each is the other's nearest that runs the same way.
So a service road that is closed leaves nothing to the main road beside it.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import pairwise
from math import cos, hypot, radians, remainder
from statistics import median
from typing import Final, NamedTuple

from msgspec.structs import replace

from hivewise.model.carrying import RESURVEY_M, as_long
from hivewise.model.citymap import TOUCHING_M, CityMap, Segment, Successor, is_track
from hivewise.model.comparing import Comparison
from hivewise.model.lines import DEGREE_M, Point, between_m, offset_m

_NEAR_M: Final = 10
"""A road that keeps one of its OpenStreetMap ways may move as far as `RESURVEY_M`."""
_TIE_M: Final = 1
"""Of two that are so nearly as close, the one between the same nodes is the nearer."""
_STEP_M: Final = 4
_LEAST_STEPS: Final = 8
_ALIGNED: Final = cos(radians(50))
_ENOUGH: Final = 2 / 3
"""With less of it left, a road's times say too little about that part."""
_ALL: Final = 0.9
_CELL_M: Final = 2 * RESURVEY_M
_PIECE_M: Final = 100


class _Road(NamedTuple):
    id: int
    length_m: float
    kinds: frozenset[str]
    ways: frozenset[int]
    """Unsigned, since a mapper reverses a way to turn a one-way street round."""
    edges: frozenset[tuple[int, int]]
    """Its pairs of nodes. A way may get a new id, and another kind, with none of them changed."""
    points: list[Point]
    ends: tuple[int, int, frozenset[int]]
    """Its first and last node, and its ways."""

    @property
    def step_m(self) -> float:
        return self.length_m / max(self.length_m // _STEP_M, _LEAST_STEPS)


class _Piece(NamedTuple):
    """A straight part of a line. `east` and `north` are the heading, as a unit vector."""

    start: Point
    end: Point
    east: float
    north: float
    length_m: float

    def at(self, metres: float) -> Point:
        (lon, lat), part = self.start, metres / self.length_m
        lon += part * remainder(self.end[0] - lon, 360)
        return remainder(lon, 360), lat + part * (self.end[1] - lat)


class _Stretch(NamedTuple):
    metres: float
    middle: float
    """As a part of its road's length."""


def overlay(old: CityMap, new: CityMap) -> Comparison:
    """It leaves no road in doubt. Tracks are compared apart, since one may lie along a street."""
    roads, tracks = _overlay(old, new, False), _overlay(old, new, True)
    return Comparison(roads.kept | tracks.kept, roads.successors | tracks.successors, {})


def _overlay(old: CityMap, new: CityMap, of_tracks: bool) -> Comparison:
    def lines_of(city: CityMap) -> dict[int, object]:
        found = (one for zone in city.zones for one in city.lines_in(zone))
        return {r.segment: line.fields()[:2] for r, line in found if is_track(r) == of_tracks}

    were, are = lines_of(old), lines_of(new)
    with_line = {line: id for id, line in are.items()}
    kept = {id: with_line.pop(line) for id, line in were.items() if line in with_line}
    before, after = _roads(old, were.keys() - kept), _roads(new, are.keys() - kept.values())
    between = {road.ends: road for road in after.values()}
    before = {id: _slid(road, between.get(road.ends)) for id, road in before.items()}
    forth, back = _lying_on(before, after), _lying_on(after, before)
    shared = {
        was: {
            now: min(on.metres, back[now][was].metres)
            for now, on in forth[was].items()
            if was in back[now]
        }
        for was in before
    }
    # Where two roads meet end to end, a step or two of one may fall on the other.
    for was, some in shared.items():
        shorter_m = {now: min(before[was].length_m, after[now].length_m) for now in some}
        shared[was] = {n: m for n, m in some.items() if m > min(TOUCHING_M, shorter_m[n] / 2)}
    inherited = Counter(now for some in shared.values() for now in some)
    successors = {}
    for was, some in shared.items():
        length_m, found_m = before[was].length_m, sum(some.values())
        if found_m < _ENOUGH * length_m:
            # A survey can turn a road of a few metres any way, so that its line shows nothing.
            same = between.get(before[was].ends)
            if same and length_m <= RESURVEY_M and as_long(length_m, same.length_m):
                is_taken = inherited[same.id] > (same.id in some) or same.id in kept.values()
                kept |= {} if is_taken else {was: same.id}
            continue
        now = next(iter(some))
        is_alone = len(some) == inherited[now] == 1 and found_m >= _ALL * length_m
        if is_alone and as_long(length_m, after[now].length_m):
            kept[was] = now
        else:
            heirs = _successors(before[was], [(after[n], m) for n, m in some.items()])
            successors[was] = tuple(
                _placed(heir, forth[was][heir.segment], back[heir.segment][was]) for heir in heirs
            )
    return Comparison(kept, successors, {})


def _successors(was: _Road, shared: list[tuple[_Road, float]]) -> tuple[Successor, ...]:
    """Steps measure only roughly, so nearly all of the shorter road counts as all of it."""
    parts = []
    for now, metres in shared:
        shorter_m, slack_m = min(was.length_m, now.length_m), was.step_m + now.step_m
        parts.append((now, shorter_m if metres >= shorter_m - slack_m else metres))
    whole_m = max(was.length_m, sum(metres for _, metres in parts))
    return tuple(
        Successor(
            now.id, round(m / whole_m, 6), round(m / whole_m * was.length_m / now.length_m, 6)
        )
        for now, m in parts
    )


def _placed(heir: Successor, on_old: _Stretch, on_new: _Stretch) -> Successor:
    def start(stretch: _Stretch, part: float) -> float:
        return round(max(min(stretch.middle - part / 2, 1 - part), 0.0), 6)

    return replace(heir, starts=(start(on_old, heir.share), start(on_new, heir.covers)))


def _roads(city: CityMap, ids: set[int]) -> dict[int, _Road]:
    roads = {}
    for id in sorted(ids):
        road, line = city.segments[id], city.lines[id]
        names = frozenset(map(abs, line.ways())), frozenset(pairwise(nodes := line.nodes()))
        ends = nodes[0], nodes[-1], names[0]
        roads[id] = _Road(id, road.length_m, _kinds(road), *names, line.points(), ends)
    return roads


def _slid(was: _Road, now: _Road | None) -> _Road:
    """Moved as far as a resurvey moved both of its nodes. A short road would lie on the next."""
    if now is None:
        return was
    pairs = sorted([(was.points[n], now.points[n]) for n in (0, -1)], key=lambda p: between_m(*p))
    less, more = [complex(*offset_m(*pair)) for pair in pairs]
    if abs(less) > RESURVEY_M or (less * more.conjugate()).real <= _ALIGNED * abs(less * more):
        return was
    (lon, lat), (to_lon, to_lat) = pairs[0]
    points = [(remainder(x + to_lon - lon, 360), y + to_lat - lat) for x, y in was.points]
    return was._replace(points=points)


def _kinds(road: Segment) -> frozenset[str]:
    """A street and the pavement beside it must have none in common."""
    return frozenset(("ferry",) if road.ferry else ("car",) if "car" in road.modes else road.modes)


def _lying_on(roads: dict[int, _Road], others: dict[int, _Road]) -> dict[int, dict[int, _Stretch]]:
    """For each road, in its order, the stretch of it that is nearest to each of the others."""
    grid = _Grid(others.values())
    found: dict[int, dict[int, _Stretch]] = {}
    for road in roads.values():
        step_m = road.step_m
        steps, along_m = dict[int, list[float]](), step_m / 2
        passed_m = 0.0
        for piece in _pieces(road.points):
            while along_m < piece.length_m:
                if (other := grid.nearest(road, piece, piece.at(along_m))) is not None:
                    steps.setdefault(other, []).append((passed_m + along_m) / road.length_m)
                along_m += step_m
            along_m, passed_m = along_m - piece.length_m, passed_m + piece.length_m
        found[road.id] = {id: _Stretch(len(at) * step_m, median(at)) for id, at in steps.items()}
    return found


def _pieces(points: list[Point]) -> Iterator[_Piece]:
    """None is long, so each is in few cells, and the Earth is flat round it."""
    for start, end in pairwise(points):
        east, north = offset_m(start, end)
        if length_m := hypot(east, north):
            piece = _Piece(start, end, east / length_m, north / length_m, length_m)
            if length_m <= _PIECE_M:
                yield piece
            else:
                yield from _pieces([start, piece.at(length_m / 2), end])


class _Grid:
    """Each cell lists every piece that may be within reach of a point in it."""

    def __init__(self, roads: Iterable[_Road]) -> None:
        self._cells: dict[tuple[int, int], list[tuple[_Road, _Piece]]] = {}
        tall = RESURVEY_M / DEGREE_M
        for road in roads:
            for piece in _pieces(road.points):
                (lon, lat), entry = piece.start, (road, piece)
                west, east = sorted((lon, lon + remainder(piece.end[0] - lon, 360)))
                south, north = sorted((lat, piece.end[1]))
                wide = tall / cos(radians(lat))
                for column in range(_cell(west - wide), _cell(east + wide) + 1):
                    for row in range(_cell(south - tall), _cell(north + tall) + 1):
                        self._cells.setdefault((column % _cell(360), row), []).append(entry)

    def nearest(self, road: _Road, along: _Piece, point: Point) -> int | None:
        (lon, lat), best, least_m = point, None, float(_NEAR_M)
        degree_east_m = DEGREE_M * cos(radians(lat))
        entries = self._cells.get((_cell(lon) % _cell(360), _cell(lat)), ())
        for other, (start, _, east, north, length_m) in entries:
            if east * along.east + north * along.north < _ALIGNED:
                continue
            x, y = remainder(lon - start[0], 360) * degree_east_m, (lat - start[1]) * DEGREE_M
            on_m = x * east + y * north
            off_m = hypot(x * north - y * east, max(-on_m, on_m - length_m, 0))
            if not road.ways.isdisjoint(other.ways):
                off_m = (off_m - _TIE_M * (road.ends == other.ends)) * _NEAR_M / RESURVEY_M
            elif road.kinds.isdisjoint(other.kinds) and road.edges.isdisjoint(other.edges):
                continue
            if off_m < least_m:
                best, least_m = other.id, off_m
        return best


def _cell(degrees: float) -> int:
    return int(degrees * (DEGREE_M // _CELL_M) // 1)
