"""What a store's roads are on a new map.

A road's id is told if the new map was built after one on which the store knew it, or if the apps'
map is such a one. Only the rest are compared with the map, by the function that `map build` uses.
"""

import zlib
from array import array
from collections import defaultdict
from collections.abc import Mapping, Sequence
from hashlib import blake2s
from typing import Final, Protocol

import msgspec
from msgspec import msgpack
from msgspec.structs import astuple, replace

from hivewise.model.carrying import ROUNDING_M, STAYS, UNKNOWN, Carry, as_long, with_its_junctions
from hivewise.model.citymap import CityMap, Segment, Successor, junctions
from hivewise.model.comparing import Comparison, Same, compare, witnesses
from hivewise.model.lines import Line
from hivewise.node.store.rows.frame import Frame
from hivewise.node.store.rows.observation import RoadKey

SET_ASIDE: Final = 2**63
"""No segment has an id from here on, so the model's cache files set-aside roads under those."""
RULES: Final = 2
"""Raise it when rows would be placed otherwise, so that a start places them again."""
_ALL: Final = 0.999
_MOST_IDS: Final = 8
_LANDMARKS: Final = 32
_MOST_LISTED: Final = 100_000
"""The roads of a larger CSV would take too much of the store, at 8 bytes each."""


class AppIds(Protocol):
    """How the ids that apps send stand to the permanent ones."""

    @property
    def city(self) -> CityMap:
        """The map that it translates into."""

    @property
    def map(self) -> CityMap:
        """The apps' own."""

    @property
    def carry(self) -> Carry: ...

    def permanent(self, id: int, /) -> int | None: ...

    def own(self, permanent: int, /) -> int | None: ...

    def successors(self, id: int, /) -> Sequence[Successor]: ...


class Sighting(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A road as the last map that had it described it. It moves with a new origin."""

    map: str
    """Equal for sightings that share their ids and coordinates."""
    geographic: bool
    road: Segment
    witnesses: bytes
    """The roads at its ends, packed, since only a comparison reads them."""
    line: Line | None = None
    """A map drops a retired road's line, which an erase by area still needs."""


class Described(msgspec.Struct, frozen=True, array_like=True, gc=False):
    geographic: bool
    road: Segment
    """As it was when it was driven."""
    seen: Sighting
    is_placed: bool = True
    """False once a map that lacks it had nothing in common with the one before."""
    has_junctions: bool = True
    """False once a map that lacks it has given its junctions to a like road."""


class Road(msgspec.Struct, frozen=True, array_like=True, gc=False):
    described: Described | None = None
    """None until a map has had its id."""
    segment: int | None = None
    """Its permanent id."""
    heirs: tuple[tuple[int, float], ...] = ()
    """The open roads that it counts for, and by how much a time scales on each."""
    aside: int = SET_ASIDE
    ids: tuple[tuple[str, int], ...] = ()
    """The digests of some maps, the latest first, and its id on each."""
    clocks: tuple[int | None, ...] = ()
    """Each `Trip.clock` that it has had. Empty if it is only a road that others turn into."""
    exits: tuple[RoadKey | None, ...] = ()
    """The roads that its observations turn into. One that was erased leaves a blank."""
    covers: tuple[float, ...] = ()
    """How much of each heir it is. Release 0.7.0 did not keep that."""
    renamed_on: float = 0
    """As `day_of` gives it: when the id that it was sent under ceased to name it, if it has."""

    @property
    def successors(self) -> list[Successor]:
        """Its heirs, in full."""
        covers = self.covers if len(self.covers) == len(self.heirs) else ()
        parts = covers or [min(1.0, 1 / scale) for _, scale in self.heirs]
        return [
            Successor(id, by * part, part) for (id, by), part in zip(self.heirs, parts, strict=True)
        ]

    @property
    def filed_under(self) -> list[int]:
        return [segment for segment, _ in self.heirs] or [self.aside]

    @property
    def names(self) -> set[int]:
        return {*self.filed_under, *([] if self.segment is None else [self.segment])}


class LastMap(msgspec.Struct, frozen=True):
    """The map on which the rows lie."""

    lineage: tuple[str, ...] = ()
    apps_map: str = ""
    segments: int = 0
    landmarks: Sighting | None = None
    """Roads from all over it. A store may have too few of its own to show how the next differs."""
    rules: int = 0
    renumbered_on: float = 0
    """When the apps last took a map that may have given some id to another road."""
    changed_on: float = 0
    frame: Frame = Frame()
    apps_ids: bytes = b""
    """For each id of the apps' CSVs since then: a hash of it, and one of its road."""
    adrift_on: float = 0
    """When a map last came that `frame` could not follow."""

    def then(self, city: CityMap, ids: AppIds | None, now: float) -> "LastMap":
        own, marks, was = ids.map if ids else city, city.sample(_LANDMARKS), self.landmarks
        if self.apps_map or was is None:
            keeps_ids = self.apps_map in ("", *own.lineage)
        else:  # a converted store knows only the network's map
            keeps_ids = was.map in city.lineage
        listed = self.apps_ids
        if own.digest != self.apps_map or not listed:
            before, after = set(array("Q", listed)), _listed(own)
            taken = {entry >> 32 for entry in before}
            if before and after and not any(entry >> 32 in taken for entry in after - before):
                keeps_ids, after = True, after | before
            listed = array("Q", sorted(after)).tobytes()
        carry: Carry | None = STAYS
        if was is not None and was.map != name_of_frame(city):
            roads = dict.fromkeys([was.road, *unpacked(was.witnesses)])
            same: Same | None = "ids" if city.shares_ids_with(self.lineage) else None
            carry = compare(roads, city, geographic=was.geographic, same=same).carry
        frame = self.frame.on(city, carry)
        is_followed = carry or not was or frame.finds(unpacked(was.witnesses), self.frame, city)
        return LastMap(
            city.lineage,
            own.digest,
            len(city.segments),
            Sighting(name_of_frame(city), city.geographic, marks[0], packed(marks))
            if marks
            else None,
            RULES,
            self.renumbered_on if keeps_ids else now,
            self.changed_on if was is None or self.lineage[-1:] == (city.digest,) else now,
            frame,
            listed,
            self.adrift_on if is_followed else now,
        )


def _listed(city: CityMap) -> set[int]:
    """Nothing for a map that later ones are built after, since their lineage says as much."""
    if city.lines or len(city.lineage) > 1 or len(city.segments) > _MOST_LISTED:
        return set()
    return {
        zlib.crc32(b"%d" % road.segment) << 32
        | zlib.crc32(b"%d %d %d %d" % (*junctions(road), road.x, road.y))
        for road in city.segments.values()
    }


def is_part(heir: Successor) -> bool:
    """Whether a retired road is less than all of that heir."""
    return heir.covers < _ALL


def describe(city: CityMap, road: Segment) -> Described:
    others = witnesses(city, road) if road.segment in city.segments else []
    seen = Sighting(
        name_of_frame(city), city.geographic, road, packed(others), city.lines.get(road.segment)
    )
    return Described(city.geographic, road, seen)


def named(row: Road, id: int, city: CityMap, ids: AppIds | None) -> Road:
    """Fills in a blank row with the road that an app means by an id, if a map has that.

    `ids` may be those of a map that `city` has just replaced.
    """
    is_current = ids is None or ids.city is city or city.shares_ids_with(ids.city.lineage)
    permanent = id if ids is None else ids.permanent(id) if is_current else None
    own = [(ids.map.digest, id)] if ids else []
    if permanent is not None and (permanent in city.segments or permanent in city.retired):
        road = city.segments.get(permanent) or city.retired[permanent].road
        known = tuple(dict.fromkeys([(city.digest, permanent), *own]))
        return settled(replace(row, described=describe(city, road), ids=known), permanent, (), city)
    if ids is None or id not in ids.map.segments:
        return row
    described = describe(ids.map, ids.map.segments[id])
    if not is_current:
        row = replace(row, described=described, ids=tuple(own))
        return placed({(id, 0): row}, LastMap(), city, None)[id, 0]
    described = _moved(described, None if ids.carry == UNKNOWN else ids.carry, city)
    row = replace(row, described=described, ids=tuple(own))
    return settled(row, None, ids.successors(id) if ids.city.digest == city.digest else (), city)


def packed(roads: Sequence[Segment]) -> bytes:
    return zlib.compress(msgpack.encode([astuple(road)[:7] for road in roads]), wbits=-9)


def unpacked(roads: bytes) -> list[Segment]:
    return [Segment(*road) for road in msgpack.decode(zlib.decompress(roads, wbits=-9))]


def set_aside_under(what: object) -> int:
    return SET_ASIDE | int.from_bytes(blake2s(repr(what).encode(), digest_size=8).digest())


def placed(
    rows: Mapping[RoadKey, Road], last: LastMap, city: CityMap, ids: AppIds | None
) -> dict[RoadKey, Road]:
    if last.landmarks and not last.lineage:
        rows = {key: _unless_misread(row, city) for key, row in rows.items()}
    keeps_ids = city.shares_ids_with(last.lineage)
    digests = {digest for row in rows.values() for digest, _ in row.ids}
    renamings = {digest: city.renaming_of(digest) for digest in digests}

    def told(row: Road) -> int | None:
        if keeps_ids and row.segment is not None:
            return row.segment
        for digest, id in row.ids:
            if renaming := renamings[digest]:
                return renaming.permanent.get(id, id)
            if ids and digest == ids.map.digest and (found := ids.permanent(id)) is not None:
                return found
        return None

    found = {key: told(row) for key, row in rows.items()}
    is_new = last.lineage[-1:] != (city.digest,)  # what this very map left in doubt is so still
    off_map = (rows[key] for key, id in found.items() if id is None or id not in city.segments)
    sought = [row.described.seen for row in off_map if row.described and is_new]
    if last.landmarks and any(seen.map == last.landmarks.map for seen in sought):
        sought.insert(0, last.landmarks)
    results = _compared(sought, city)
    after = dict(rows)
    for key, row in rows.items():
        id, successors, was = found[key], list[Successor](), row.described
        if was is None and not row.ids:
            after[key] = named(row, key[0], city, ids)
            continue
        if was and is_new and (id is None or id not in city.segments):
            result = results[was.seen.map, was.seen.geographic]
            if id is None:
                id = _kept(was, result, last, city)
                successors += result.successors.get(was.seen.road.segment, ())
            if id is None or id not in city.segments:
                row = replace(row, described=_carried(was, result.carry, city))
        if id is None and ids and (own := dict(row.ids).get(ids.map.digest)) is not None:
            successors = [*ids.successors(own)] or successors  # the whole map shows more
        if id is not None or is_new or successors:
            after[key] = settled(row, id, successors, city)
    return after


def _unless_misread(row: Road, city: CityMap) -> Road:
    """Format 3 could take the next carriageway for a road. A conversion has no map to see that."""
    now = None if row.segment is None else city.segments.get(row.segment)
    differs = now and row.described and junctions(now) != junctions(row.described.road)
    return replace(row, ids=()) if differs else row


def _compared(roads: list[Sighting], city: CityMap) -> dict[tuple[str, bool], Comparison]:
    """Once for each map that they were last seen on."""
    maps: defaultdict[tuple[str, bool], dict[int, Segment]] = defaultdict(dict)
    for seen in roads:
        (known := maps[seen.map, seen.geographic])[seen.road.segment] = seen.road
        for other in unpacked(seen.witnesses):
            known.setdefault(other.segment, other)
    return {name: compare(known.values(), city, geographic=name[1]) for name, known in maps.items()}


def _kept(row: Described, result: Comparison, last: LastMap, city: CityMap) -> int | None:
    was, id = row.seen.road, result.kept.get(row.seen.road.segment)
    if id is None or (now := city.segments.get(id)) is None:
        return id
    # Its length may drift by two surveys' worth in all. More would make its times wrong.
    if not as_long(row.road.length_m, (row.road.length_m + now.length_m) / 2):
        return None
    if last.lineage and last.landmarks and row.seen.map == last.landmarks.map:
        return id
    # Its witnesses know nothing of the maps since, on which ids may have passed to like roads.
    was = result.carry(was) if result.carry and row.is_placed else was
    is_named = row.is_placed and was.segment == id
    is_there = is_named or city.distance_m(now, was.x, was.y) <= ROUNDING_M
    kept = (road for road in (was, *unpacked(row.seen.witnesses)) if road.segment in result.kept)
    has_junctions = row.has_junctions and all(
        junctions(road) == junctions(city.segments.get(result.kept[road.segment]) or road)
        for road in kept
    )
    return id if is_there and (has_junctions or not last.lineage) else None


def settled(row: Road, id: int | None, successors: Sequence[Successor], city: CityMap) -> Road:
    described, ids = row.described, row.ids
    if id is not None and (road := city.segments.get(id)):
        successors = [Successor(id, 1.0)]
        if described is None:
            described = describe(city, road)
        elif (seen := described.seen).line != city.lines.get(id) or (seen.map, seen.road) != (
            name_of_frame(city),
            road,
        ):
            described = Described(described.geographic, described.road, describe(city, road).seen)
        if not (ids and ids[0][1] == id and ids[0][0] in city.lineage):
            ids = tuple(dict.fromkeys([(city.digest, id), *ids]))[:_MOST_IDS]
    elif id is not None:
        successors = city.successors(id)
    heirs = tuple((heir.segment, heir.share / heir.covers) for heir in successors)
    # Roads that are set aside together stay together, since they share their waiting counts.
    aside = set_aside_under((city.digest, row.heirs)) if row.heirs and not heirs else row.aside
    covers = tuple(heir.covers for heir in successors if heir.segment != id)
    return replace(
        row, described=described, segment=id, heirs=heirs, aside=aside, ids=ids, covers=covers
    )


def _carried(row: Described, carry: Carry | None, city: CityMap) -> Described:
    """Moves a road that the map lacks as the others moved, so that an area still finds it."""
    if with_its_junctions(city, row.seen.road):
        row = replace(row, has_junctions=False)
    return _moved(row, carry, city)


def _moved(row: Described, carry: Carry | None, city: CityMap) -> Described:
    if carry is None or (road := carry(row.seen.road)) == row.seen.road:
        return replace(row, is_placed=carry is not None)
    others = packed([carry(other) for other in unpacked(row.seen.witnesses)])
    seen = Sighting(f"{row.seen.map}/{city.frame}", city.geographic, road, others, row.seen.line)
    return replace(row, seen=seen, is_placed=True)


def name_of_frame(city: CityMap) -> str:
    return f"{city.register}/{city.frame}"
