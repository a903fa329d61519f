"""The public map: its roads, the zone of each, and where each zone lies on the line.

A map's ids belong to a *register*, in which an id means one road for ever. A register begins with
one map, whose ids it takes. Each later *revision* is built after the one before, and may add,
redraw and retire roads. It never moves a road to another zone, nor a zone to another place. An
*edition* is a revision and a calendar that the authority has numbered and signed.
"""

import struct
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from copy import copy
from functools import cached_property, lru_cache
from hashlib import blake2s
from itertools import chain, islice
from math import asin, asinh, cos, cosh, degrees, hypot, inf, pi, radians, remainder, tan, tanh
from operator import attrgetter
from typing import Final, NamedTuple, Self

import msgspec

from hivewise.model.boxes import Box, BoxIndex
from hivewise.model.context import MODES, ROAD_MODES, Mode
from hivewise.model.lines import Line

ZONE_M: Final = 500
_SIDE: Final = 1 << 17  # zones along each axis: enough for any projection of the Earth
ZONES: Final = _SIDE * _SIDE
LINE: Final = 1 << 32
"""Places on the line are integers below this. The line's ends are joined."""

MAX_ROADS: Final = 16_000_000
"""Retired ones included. A built map's indexes number its roads in 24 bits."""
MAX_LATITUDE: Final = 85
TOUCHING_M: Final = 10
"""Two roads that share no more than this, and under half of the shorter, only meet end to end."""
_ALL: Final = 0.999
_TRUE_AT: Final = cos(radians(45))
_RADIUS: Final = 6_371_009 * _TRUE_AT
_ROAD: Final = struct.Struct("<3q4d")
_X: Final = attrgetter("x")
_Y: Final = attrgetter("y")


class Segment(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    segment: int
    from_node: int
    to_node: int
    x: float
    y: float
    length_m: float
    free_flow_s: float
    signal: bool = False
    """Whether it ends at traffic lights."""
    crossing: bool = False
    """Whether a railway crosses it, or a bridge on it opens."""
    ferry: bool = False
    modes: tuple[Mode, ...] = ROAD_MODES
    """Who may use it, in the order of `MODES`."""


class Successor(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A road that took over some of a retired one. A time scales by `share / covers`."""

    segment: int
    share: float
    """How much of the retired road lies on it: under 1 after a split."""
    covers: float = 1.0
    """How much of it was the retired road: under 1 after a join."""
    starts: tuple[float, float] | None = None
    """How far along each the stretch that they share begins, as a part of its length: first the
    retired road. A map of release 0.7.0 does not say."""

    def then(self, later: "Successor", overlap: float | None) -> "Successor":
        """For a successor that was itself retired. `overlap` is the part of it that the first road
        and the last both have, for when `starts` cannot tell."""
        starts = None
        if self.starts and later.starts:
            here, there = self.starts[1], later.starts[0]
            first = max(here, there)
            overlap = min(here + self.covers, there + later.share) - first
            starts = (
                self.starts[0] + self.share * (first - here) / self.covers,
                later.starts[1] + later.covers * (first - there) / later.share,
            )
        if overlap is None:
            overlap = self.covers * later.share
        overlap = max(min(overlap, self.covers, later.share), 0.0)
        share, covers = self.share * overlap / self.covers, later.covers * overlap / later.share
        return Successor(later.segment, share, covers, starts)


class Retired(msgspec.Struct, frozen=True, gc=False):
    road: Segment
    """As the last map that had it described it."""
    zone: int
    successors: tuple[Successor, ...] = ()
    """These may have been retired since. `CityMap.successors` follows them."""


class Renaming(NamedTuple):
    """Between a source file's ids and the register's. Ids that are the same are left out."""

    permanent: Mapping[int, int]
    own: Mapping[int, int]

    @classmethod
    def of(cls, permanent: Mapping[int, int]) -> "Renaming":
        differing = {own: id for own, id in permanent.items() if own != id}
        return cls(differing, {id: own for own, id in differing.items()})


class Revision(NamedTuple):
    digest: str
    source: str
    """The digest of the file that it was built from, read as a map in its own ids."""
    renaming: Renaming | None = Renaming({}, {})
    """None once that file is too old for its table to be worth carrying."""
    turnover: Sequence[int] = ()
    """The roads that it added or retired."""


def project(lon: float, lat: float) -> tuple[float, float]:
    """Degrees to x and y, by the Mercator projection that is true to scale at 45 degrees.

    It has no origin or scale of the map's own, or a new road could move every other one's zone.
    The price is that a unit is a metre only at 45 degrees: measure with `CityMap.distance_m`.
    Whole units hide the last digit, in which two machines' maths libraries may differ.
    """
    if not (abs(lon) <= 180 and abs(lat) <= MAX_LATITUDE):
        raise ValueError(
            f"lon {lon}, lat {lat} is no place: they are degrees, with lon from -180 to 180 and"
            f" lat from -{MAX_LATITUDE} to {MAX_LATITUDE}; are the two swapped?"
        )
    return float(round(_RADIUS * radians(lon))), float(round(_RADIUS * asinh(tan(radians(lat)))))


def unproject(x: float, y: float) -> tuple[float, float]:
    """The longitude and the latitude."""
    return degrees(x / _RADIUS), degrees(asin(tanh(y / _RADIUS)))


def units_per_m(y: float, geographic: bool) -> float:
    return _TRUE_AT * cosh(min(abs(y) / _RADIUS, pi)) if geographic else 1.0


def zone_at(x: float, y: float) -> int:
    """The zone's index along a Hilbert curve. It depends on the coordinates alone."""
    return _hilbert(x // ZONE_M, y // ZONE_M)


def zones_of(roads: Iterable[Segment]) -> list[int]:
    return [_hilbert(road.x // ZONE_M, road.y // ZONE_M) for road in roads]


@lru_cache(maxsize=1 << 15)
def _hilbert(zones_east: float, zones_north: float) -> int:
    column, row = ((int(count) + _SIDE // 2) % _SIDE for count in (zones_east, zones_north))
    index = 0
    for level in reversed(range(_SIDE.bit_length() - 1)):
        east, north = column >> level & 1, row >> level & 1
        index = index << 2 | east << 1 | east ^ north
        if not north:
            column, row = (~row, ~column) if east else (row, column)
    return index


def first_places(sizes: Mapping[int, int]) -> dict[int, int]:
    """Each zone takes up as much of the line as it has segments, so empty land takes none."""
    places, before, total = {}, 0, sum(sizes.values())
    for zone in sorted(sizes):
        places[zone] = (2 * before + sizes[zone]) * LINE // (2 * total)
        before += sizes[zone]
    return places


class CityMap:
    """A map in memory. `maps.mapfile.MapFile` is the same, read in part from a file.

    So a node looks roads up by id, junction, zone or place, and never goes through them all.
    """

    edition = 0
    """The number of the edition that it was published in, or 0."""
    is_csv = False
    """Whether it was given as a CSV, whose ids are its own, and not as a built map."""

    def __init__(
        self,
        segments: Iterable[Segment],
        *,
        geographic: bool = False,
        lines: Mapping[int, Line] | None = None,
    ) -> None:
        """The first map of a register. `revising.revise` makes the later ones."""
        self.segments: Mapping[int, Segment] = {s.segment: s for s in segments}
        self.retired: Mapping[int, Retired] = {}
        """These are in neither `segments` nor `zone_of`. A road that reopens leaves it again."""
        self.geographic = geographic
        """Whether x and y came from `project`, so that a longitude and latitude can be found."""
        self.lines: Mapping[int, Line] = lines or {}
        """Of every open road, or of none if the map came from a CSV."""
        roads = (spelling(self.segments[id]) for id in sorted(self.segments))
        drawn = (self.lines[id].spelling() for id in sorted(self.lines))
        self.digest = digest_of(chain(roads, drawn))
        """Twelve hex digits: equal for the same roads, however a file orders or spells them."""
        self.frame = self.digest
        """Within a register it changes only if the coordinates do, as with a new origin."""
        self.revisions: Sequence[Revision] = [Revision(self.digest, self.digest)]
        self.zone_of: Mapping[int, int] = {n: zone_at(s.x, s.y) for n, s in self.segments.items()}
        self.lay_out(first_places(Counter(self.zone_of.values())))

    def lay_out(self, places: dict[int, int]) -> None:
        """For whatever makes a map. The zones are in order, and so are their places."""
        self.place_of, self.zones, self._places = places, list(places), list(places.values())

    @property
    def register(self) -> str:
        """The digest of its first map. So a CSV, and a map that is built from it, share one."""
        return self.revisions[0].digest

    @property
    def lineage(self) -> tuple[str, ...]:
        """The digests of the maps that it was built after, oldest first, and then its own."""
        return tuple(revision.digest for revision in self.revisions)

    def shares_ids_with(self, lineage: Sequence[str]) -> bool:
        """Whether one was built after the other. Two built after a third may differ on new ids."""
        return bool(lineage) and (lineage[-1] in self.lineage or self.digest in lineage)

    def renaming_of(self, digest: str) -> Renaming | None:
        """For the ids of an earlier revision, or of a file that one was built from."""
        for revision in reversed(self.revisions):
            if digest == revision.source and revision.renaming is not None:
                return revision.renaming
        return Renaming({}, {}) if digest in self.lineage else None

    def as_edition(self, number: int) -> Self:
        numbered = copy(self)
        numbered.edition = number
        return numbered

    def successors(self, segment: int) -> tuple[Successor, ...]:
        """The roads of this map that a retired one became, through any number of revisions."""
        found: dict[int, Successor] = {}
        for heir in self.descendants(segment):
            if heir.segment in self.segments:
                so_far = found.get(heir.segment, Successor(heir.segment, 0, 0))
                parts = so_far.share + heir.share, so_far.covers + heir.covers
                found[heir.segment] = Successor(heir.segment, *parts)
        return tuple(found.values())

    def descendants(self, segment: int) -> Iterator[Successor]:
        """Every road that has had a stretch of a retired one, in their order along it."""
        if (first := self.retired.get(segment)) is None:
            return
        left = list(first.successors[::-1])
        while left:
            yield (heir := left.pop())
            if (middle := self.retired.get(heir.segment)) and heir.covers:
                later = (self._through(first.road, heir, middle.road, s) for s in middle.successors)
                left += reversed(list(filter(None, later)))

    def _through(
        self, first: Segment, heir: Successor, middle: Segment, later: Successor
    ) -> Successor | None:
        """After a join and a split, most of the first roads have nothing of most of the last."""
        last, overlap = self.segments.get(later.segment) or self.retired[later.segment].road, None
        if max(heir.covers, later.share) < _ALL and middle.length_m:
            apart_m = self.distance_m(first, last.x, last.y)
            overlap = ((first.length_m + last.length_m) / 2 - apart_m) / middle.length_m
        if not later.share:
            return None
        both = heir.then(later, overlap)
        least_m = min(TOUCHING_M, first.length_m / 2, last.length_m / 2)
        return both if round(both.share * first.length_m, 3) > least_m else None

    def zone_from(self, place: int) -> int:
        """The first zone at or after a place, going round the end of the line."""
        return self.zones[bisect_left(self._places, place % LINE) % len(self.zones)]

    def meeting(self) -> Mapping[int, list[Segment]]:
        """The segments at each junction."""
        return self._meeting

    @cached_property
    def _meeting(self) -> Mapping[int, list[Segment]]:
        meeting: dict[int, list[Segment]] = {}
        for segment in self.segments.values():
            for junction in junctions(segment):
                meeting.setdefault(junction, []).append(segment)
        return meeting

    @cached_property
    def outline(self) -> Sequence[Segment]:
        return outline_of(self.segments.values())

    @cached_property
    def marks_stops(self) -> bool:
        """Whether any road has a signal or a crossing. If so, the others are taken to have none."""
        return any(road.signal or road.crossing for road in self.segments.values())

    def in_zone(self, zone: int, south: float = -inf, north: float = inf) -> list[Segment]:
        return [road for road in self._by_zone.get(zone, ()) if south <= road.y <= north]

    @cached_property
    def _by_zone(self) -> dict[int, list[Segment]]:
        by_zone: dict[int, list[Segment]] = {}
        for id, segment in self.segments.items():
            by_zone.setdefault(self.zone_of[id], []).append(segment)
        return by_zone

    def sample(self, count: int) -> list[Segment]:
        """Up to so many roads, from all over it."""
        zones = self.zones[:: len(self.zones) // count + 1]
        return [road for zone in zones for road in self.in_zone(zone)[: count // len(zones)]]

    def near(self, x: float, y: float, reach_m: float) -> Iterator[Segment]:
        """The roads of which some part may be so near, going by their midpoints and lengths."""
        for zone in self.zones_near(x, y, reach_m):
            for road in self.in_zone(zone):
                if distance_m(road, x, y, self.geographic) <= reach_m + road.length_m / 2:
                    yield road

    def lines_in(self, zone: int, mode: str | None = None) -> list[tuple[Segment, Line]]:
        roads = [road for road in self.in_zone(zone) if mode is None or mode in road.modes]
        return [(road, self.lines[road.segment]) for road in roads if self.lines]

    def around(self, x: float, y: float, reach_m: float) -> Iterator[Segment]:
        """The roads whose midpoints are so near."""
        reach = _span(y, reach_m, self.geographic)
        for zone in self.zones_near(x, y, reach_m):
            for road in self.in_zone(zone, y - reach, y + reach):
                if distance_m(road, x, y, self.geographic) <= reach_m:
                    yield road

    def zones_near(self, x: float, y: float, reach_m: float) -> list[int]:
        """All that may have such a road."""
        reach = _span(y, reach_m, self.geographic)
        xs = (x, x - 2 * pi * _RADIUS, x + 2 * pi * _RADIUS) if self.geographic else (x,)
        boxes = (Box(at - reach, y - reach, at + reach, y + reach) for at in xs)
        return sorted({zone for box in boxes for zone in self._extents.touching(box)})

    @cached_property
    def _extents(self) -> BoxIndex:
        boxes = {}
        for zone, roads in self._by_zone.items():
            xs, ys = [s.x for s in roads], [s.y for s in roads]
            boxes[zone] = extent_of(xs, ys, max(s.length_m for s in roads), self.geographic)
        return BoxIndex(list(boxes), [edge for box in boxes.values() for edge in box])

    def distance_m(self, segment: Segment, x: float, y: float) -> float:
        return distance_m(segment, x, y, self.geographic)


def distance_m(segment: Segment, x: float, y: float, geographic: bool) -> float:
    """Over the ground, from a segment's midpoint to a point in its map's coordinates."""
    if not geographic:
        return hypot(segment.x - x, segment.y - y)
    east = remainder(segment.x - x, 2 * pi * _RADIUS)  # the shorter way round the Earth
    return hypot(east, segment.y - y) / units_per_m((segment.y + y) / 2, geographic)


def _span(y: float, reach_m: float, geographic: bool) -> float:
    """The most units that so many metres can take. The scale grows towards the poles."""
    poleward = abs(y) + 2 * reach_m * units_per_m(y, geographic)
    return reach_m * units_per_m(poleward, geographic)


def extent_of(xs: Sequence[float], ys: Sequence[float], longest_m: float, geographic: bool) -> Box:
    """Holds all of each road with such a midpoint. Whole units hide machines' last digits."""
    radius = _span(max(max(ys), -min(ys)), longest_m / 2, geographic) // 1 + 1
    return Box(min(xs) - radius, min(ys) - radius, max(xs) + radius, max(ys) + radius)


def outline_of(roads: Iterable[Segment]) -> list[Segment]:
    """Those that lie farthest west, south, east and north."""
    outline: list[Segment] = []
    rest = iter(roads)
    while some := list(islice(rest, 4096)):  # one long call would hold up other threads
        some = outline + some
        outline = [min(some, key=_X), min(some, key=_Y), max(some, key=_X), max(some, key=_Y)]
    return outline


def is_track(road: Segment) -> bool:
    return road.modes == ("tram",)


def junctions(road: Segment) -> tuple[int, int]:
    return road.from_node, road.to_node


def traits_of(road: Segment) -> int:
    """Its signal, crossing and ferry, and its unusual modes, as the bits of one byte."""
    marks = road.signal | road.crossing << 1 | road.ferry << 2
    if road.modes == ROAD_MODES:
        return marks
    unusual = set(road.modes).symmetric_difference(ROAD_MODES)
    return marks | sum(8 << bit for bit, mode in enumerate(MODES) if mode in unusual)


@lru_cache(maxsize=256)
def traits_in(bits: int) -> tuple[bool, bool, bool, tuple[Mode, ...]]:
    modes = tuple(one for n, one in enumerate(MODES) if bool(bits & 8 << n) != (one in ROAD_MODES))
    return bool(bits & 1), bool(bits & 2), bool(bits & 4), modes


def digest_of(spellings: Iterable[bytes | bytearray]) -> str:
    digest = blake2s(digest_size=6)
    for road in spellings:
        digest.update(road)
    return digest.hexdigest()


def spelling(s: Segment) -> bytes:
    """Stores of every format hold a map's digest, so a road with no traits has no byte for them."""
    plain = _ROAD.pack(  # the sums turn -0.0 into 0.0
        s.segment, s.from_node, s.to_node, s.x + 0.0, s.y + 0.0, abs(s.length_m), abs(s.free_flow_s)
    )
    has_traits = s.signal or s.crossing or s.ferry or s.modes != ROAD_MODES
    return plain + bytes([traits_of(s)]) if has_traits else plain
