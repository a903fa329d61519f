"""The roads that one mode may use, on a flat plane in metres. Only the tiles in use are read."""

from math import cos, floor, radians, sqrt
from typing import Final

from hivewise.model.citymap import MAX_LATITUDE, CityMap, Segment, project, units_per_m, unproject
from hivewise.model.lines import DEGREE_M, Line

_CELL_M: Final = 160.0
_TILE_CELLS: Final = 2
_TILE_M: Final = _CELL_M * _TILE_CELLS
_MARGIN_M: Final = 30.0
"""A road's line may begin so far from the end of the one before."""
_ROW: Final = 1 << 20  # more cells than go round the Earth
_OTHER_PASS_M: Final = 90.0
"""A road that passes a point again so much further along, as at a hairpin, is near it twice."""


class Road:
    def __init__(
        self, segment: Segment, line: Line, xs: list[float], ys: list[float], length: float
    ) -> None:
        self.segment, self.line, self.xs, self.ys, self.length = segment, line, xs, ys, length
        self.start_x, self.start_y, self.end_x, self.end_y = xs[0], ys[0], xs[-1], ys[-1]
        self.free_m_s = max(segment.length_m, 0.1) / max(segment.free_flow_s, 0.01)
        self.back: Road | None = None
        """The same street the other way."""
        self.onward: list[Road] | None = None


class Spot:
    """The point of a road that is nearest to a fix."""

    def __init__(self, road: Road, at: float, x: float, y: float, off: float) -> None:
        self.road = road
        self.at = at
        """Metres along the road."""
        self.x, self.y = x, y
        self.off = off
        """Metres from the fix."""


class _Stretch:
    """A road's straight pieces from point `first` to point `last`, which share their cells."""

    def __init__(self, road: Road, first: int, at: float) -> None:
        self.road, self.first, self.last, self.at = road, first, first + 1, at


class Roads:
    def __init__(self, city: CityMap, mode: str) -> None:
        """Raises ValueError for a map with no lines."""
        self._leaving: dict[int, list[Road]] = {}
        if not city.lines:
            raise ValueError(
                "this map does not say where its roads run; build one from OpenStreetMap,"
                " with `hivewise map build`"
            )
        self.city, self._mode = city, mode
        self.are_driven = mode in ("car", "bus")
        """Only then does a road's class say how fast a rider goes on it."""
        west, south, _, north = city.outline
        # The plane is true to scale in the map's middle. Across a country it errs by a few percent.
        self._lon, self._lat = unproject(west.x, (south.y + north.y) / 2)
        self._east_m = DEGREE_M * cos(radians(self._lat))
        self._unread: dict[int, list[tuple[Segment, Line]]] = {}
        """By zone: the roads that no tile has needed yet."""
        self._one_way: dict[bytes, Road] = {}
        self._tiles: set[int] = set()
        self._unindexed: list[Road] = []
        self._cells: dict[int, list[_Stretch]] = {}
        self.size = 0
        """How many roads and tiles it holds."""

    def __del__(self) -> None:
        """Roads refer to each other, and a node's garbage collector seldom looks for such rings."""
        for roads in self._leaving.values():
            for road in roads:
                road.back = road.onward = None

    def x_of(self, lon: float) -> float:
        return ((lon - self._lon + 180.0) % 360.0 - 180.0) * self._east_m

    def y_of(self, lat: float) -> float:
        return (lat - self._lat) * DEGREE_M

    def place_of(self, x: float, y: float) -> tuple[float, float]:
        return self._lon + x / self._east_m, self._lat + y / DEGREE_M

    def after(self, road: Road) -> list[Road]:
        onward = road.onward
        if onward is None:
            self._read(floor(road.end_x / _TILE_M), floor(road.end_y / _TILE_M))
            onward = road.onward = self._leaving.setdefault(road.segment.to_node, [])
        return onward

    def is_banned(self, road: Road, onward: Road) -> bool:
        banned = road.line.banned
        return bool(banned) and self._mode == "car" and abs(onward.line.ways()[0]) in banned

    def near(self, x: float, y: float, reach: float) -> list[Spot]:
        """Of a two-way street, only one direction is given. The other is its `back`."""
        spots: list[Spot] = []
        for column in range(floor((x - reach) / _CELL_M), floor((x + reach) / _CELL_M) + 1):
            for row in range(floor((y - reach) / _CELL_M), floor((y + reach) / _CELL_M) + 1):
                self._read(column // _TILE_CELLS, row // _TILE_CELLS)
                while self._unindexed:
                    self._index(self._unindexed.pop())
                stretches = self._cells.get(column * _ROW + row)
                if stretches is not None:
                    for stretch in stretches:
                        _add_nearest(spots, stretch, x, y, reach)
        return spots

    def _read(self, column: int, row: int) -> None:
        tile = column * _ROW + row
        if tile in self._tiles:
            return
        self._tiles.add(tile)
        self.size += 1
        lon = (self._lon + (column + 0.5) * _TILE_M / self._east_m + 180.0) % 360.0 - 180.0
        lat = self._lat + (row + 0.5) * _TILE_M / DEGREE_M
        if abs(lat) > MAX_LATITUDE:
            return
        x, y = project(lon, lat)
        half_m, scale = _TILE_M / 2 + _MARGIN_M, units_per_m(y, True)
        for zone in self.city.zones_near(x, y, half_m):
            unread = self._unread.get(zone)
            if unread is None:
                unread = self.city.lines_in(zone, self._mode)
                self.size += len(unread)
            left = self._unread[zone] = []
            for pair in unread:
                segment = pair[0]
                reach = (half_m + segment.length_m / 2) * scale
                if abs(segment.x - x) <= reach and abs(segment.y - y) <= reach:
                    self._add(segment, pair[1])
                else:
                    left.append(pair)

    def _add(self, segment: Segment, line: Line) -> None:
        back = self._one_way.pop(line.packed, None)
        if back is None:
            points = line.points()
            xs, ys = [self.x_of(p[0]) for p in points], [self.y_of(p[1]) for p in points]
            length = 0.0
            for n in range(1, len(xs)):
                length += distance(xs[n] - xs[n - 1], ys[n] - ys[n - 1])
            road = self._one_way[line.packed] = Road(segment, line, xs, ys, length)
            self._unindexed.append(road)
        else:
            road = back.back = Road(segment, line, back.xs[::-1], back.ys[::-1], back.length)
            road.back = back
        self._leaving.setdefault(segment.from_node, []).append(road)

    def _index(self, road: Road) -> None:
        xs, ys, at = road.xs, road.ys, 0.0
        for n in range(len(xs) - 1):
            x, y = xs[n], ys[n]
            east, north = xs[n + 1] - x, ys[n + 1] - y
            size = distance(east, north)
            # Steps this short miss only a cell whose very corner the piece cuts.
            steps = int(3 * size / _CELL_M) + 1
            for step in range(steps + 1):
                part = step / steps
                column = floor((x + east * part) / _CELL_M)
                cell = column * _ROW + floor((y + north * part) / _CELL_M)
                stretches = self._cells.get(cell)
                if stretches is None:
                    self._cells[cell] = [_Stretch(road, n, at)]
                elif stretches[-1].road is road and stretches[-1].last >= n:
                    stretches[-1].last = n + 1
                else:
                    stretches.append(_Stretch(road, n, at))
            at += size


def distance(east: float, north: float) -> float:
    """`math.hypot`, which compiled code would have to call through Python."""
    return sqrt(east * east + north * north)


def _add_nearest(spots: list[Spot], stretch: _Stretch, x: float, y: float, reach: float) -> None:
    road, at = stretch.road, stretch.at
    xs, ys = road.xs, road.ys
    for n in range(stretch.first, stretch.last):
        from_x, from_y = xs[n], ys[n]
        east, north = xs[n + 1] - from_x, ys[n + 1] - from_y
        square = east * east + north * north
        size = sqrt(square)
        part = (x - from_x) * east + (y - from_y) * north
        part = 0.0 if part <= 0.0 else 1.0 if part >= square else part / square
        on_x, on_y = from_x + part * east, from_y + part * north
        off = sqrt((on_x - x) * (on_x - x) + (on_y - y) * (on_y - y))
        if off < reach:
            along = at + part * size
            for spot in spots:
                if spot.road is road and abs(spot.at - along) < _OTHER_PASS_M:
                    if off < spot.off:
                        spot.at, spot.x, spot.y, spot.off = along, on_x, on_y, off
                    break
            else:
                spots.append(Spot(road, along, on_x, on_y, off))
        at += size
