"""Makes a segment and a line for each direction of each street."""

import struct
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from hashlib import blake2s
from itertools import groupby
from math import remainder
from typing import Final

from hivewise.maps.building import ID_BYTES
from hivewise.maps.osm.joining import SHORT_M, Street, streets_of, turned
from hivewise.maps.osm.reading import Extract
from hivewise.maps.osm.tags import Rank
from hivewise.model.citymap import Segment, project
from hivewise.model.context import MODES, Mode
from hivewise.model.lines import STEPS, Line

_NAME: Final = struct.Struct("<3q")


def roads_of(extract: Extract) -> Iterator[tuple[Segment, Line]]:
    junction_of = _across_the_date_line(extract)
    used: set[int] = set()
    for street in streets_of(extract):
        points, along_m = _points(extract, street)
        nodes = [extract.nodes[at] for at in points]
        lons, lats = [extract.lons[at] for at in points], [extract.lats[at] for at in points]
        if street[0].way.use.rank == Rank.TRACK:
            junction_of = {}  # tracks come last, and meet no street
        length_m, ends = along_m[-1], [junction_of.get(end, end) for end in (nodes[0], nodes[-1])]
        if len(street) > 1:  # a path that meets it between two edges leads to the nearer end
            for edge in street[:-1]:
                is_far = 2 * along_m[points.index(edge.end)] > length_m
                junction_of[extract.nodes[edge.end]] = ends[is_far]
        ways = [id for id, _ in groupby([-e.way.id if e.is_against else e.way.id for e in street])]
        packed, (x, y) = Line.of(lons, lats, ways, nodes).packed, _middle(lons, lats, along_m)
        is_path = street[0].way.use.rank == Rank.PATH
        lights = extract.signals_on_paths if is_path else extract.signals
        has_lights = not lights.keys().isdisjoint(nodes)
        opens = any(edge.way.use.opens for edge in street)
        is_service = all(edge.way.use.is_service for edge in street)
        for backward in (False, True):
            if modes := _modes(extract, street, nodes, backward):
                hours = [e.length_m / e.way.use.kmh[e.is_against != backward] for e in street]
                road = Segment(
                    _id_of(nodes, used),
                    ends[backward],
                    ends[not backward],
                    x,
                    y,
                    max(round(length_m, 1), 0.1),
                    max(round(3.6 * sum(hours), 2), 0.01),
                    has_lights and _is_stopped(extract, lights, street, backward),
                    opens or not extract.crossings.isdisjoint(nodes[1:]),
                    street[0].way.use.is_ferry,
                    modes,
                )
                last = street[0 if backward else -1].way.id
                banned = sorted(map(abs, extract.banned.get((last, nodes[-1]), ())))
                yield road, Line(packed, backward, is_service, tuple(banned))
            nodes.reverse()


def _modes(extract: Extract, street: Street, nodes: list[int], backward: bool) -> tuple[Mode, ...]:
    """Guests may use it only if they can go all the way."""
    own, each = (
        street[0].modes[backward],
        [e.way.use.guests[e.is_against != backward] for e in street],
    )
    if not all(each):
        return own
    barred = [extract.barriers.get(node, ()) for node in nodes[1:-1]]
    guests = set(MODES).intersection(*each).difference(*barred)
    return tuple(mode for mode in MODES if mode in own or mode in guests)


def _across_the_date_line(extract: Extract) -> dict[int, int]:
    """Mappers end a road at longitude 180, and go on from another node at -180."""
    on_it = [at for at, lon in enumerate(extract.lons) if abs(lon) == 180 * STEPS]
    east = {extract.lats[at]: extract.nodes[at] for at in on_it if extract.lons[at] > 0}
    return {extract.nodes[at]: east.get(extract.lats[at], extract.nodes[at]) for at in on_it}


def _points(extract: Extract, street: Street) -> tuple[list[int], list[float]]:
    """Their places in the extract's arrays, and how far along the street each is."""
    points, along_m, on_way_m = [street[0].start], [0.0], extract.along_m
    for _, start, end, _ in street:
        further = range(start + 1, end + 1) if start < end else range(start - 1, end - 1, -1)
        points += further
        so_far_m, start_m = along_m[-1], on_way_m[start]
        along_m += [so_far_m + abs(on_way_m[at] - start_m) for at in further]
    return points, along_m


def _middle(lons: list[int], lats: list[int], along_m: list[float]) -> tuple[float, float]:
    after = bisect_left(along_m, half_m := along_m[-1] / 2, 1)
    back = (along_m[after] - half_m) / (along_m[after] - along_m[after - 1] or 1)
    lon = lons[after] + back * remainder(lons[after - 1] - lons[after], 360 * STEPS)
    lat = lats[after] + back * (lats[after - 1] - lats[after])
    return project(remainder(lon / STEPS, 360), lat / STEPS)


def _id_of(nodes: Sequence[int], used: set[int]) -> int:
    """By a hash, so that an unchanged road has the same id in any extract."""
    digest = blake2s(_NAME.pack(nodes[0], nodes[1], nodes[-1]), digest_size=ID_BYTES).digest()
    while (id := int.from_bytes(digest)) in used:
        digest = blake2s(digest, digest_size=ID_BYTES).digest()
    used.add(id)
    return id


def _is_stopped(extract: Extract, lights: dict[int, int], street: Street, backward: bool) -> bool:
    """Lights are drawn at a junction, or at the stop lines round it. So those just after the
    start of a road are for the traffic that comes the other way, unless they say otherwise."""
    street = turned(street) if backward else street
    points, along_m = _points(extract, street)
    headings = (-1 if e.is_against else 1 for e in street for _ in range(abs(e.end - e.start)))
    clear_m = min(SHORT_M, along_m[-1] / 2)
    for at, metres, heading in zip(points[1:], along_m[1:], headings, strict=True):
        facing = lights.get(extract.nodes[at])
        if facing == heading or (facing == 0 and metres >= clear_m):
            return True
    return False
