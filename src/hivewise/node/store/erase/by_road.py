"""Which of a store's roads an erasure names.

Within one register that is a plain list of ids. No maps are compared here. Under another register,
an erasure takes only the roads that the store knew by those ids, or that have their shape.
"""

import struct
from collections import defaultdict
from collections.abc import Collection, Iterable
from datetime import tzinfo
from hashlib import blake2b
from operator import eq
from typing import Final
from zlib import crc32

from msgspec import msgpack
from msgspec.structs import asdict, replace

from hivewise.api.device import Erasure
from hivewise.model.areas import Area
from hivewise.model.carrying import RESURVEY_M, apart_m, reach_of, with_its_junctions
from hivewise.model.citymap import CityMap, Segment, Successor, junctions, unproject
from hivewise.node.areas import PlacedArea, landmarks_of, stands
from hivewise.node.ids import AppIds
from hivewise.node.store.rider.settings import Pinned, Place
from hivewise.node.store.rows.new_map import name_of_frame
from hivewise.node.store.rows.roads import Described, RoadKey, Roads

_SHAPE: Final = struct.Struct("<2q3d")
_MUCH: Final = 0.3
"""Of a retired road or of its heir."""
_MOVED_M: Final = 125
"""The heir's own trips stay if a retired road shares less than both with it."""
_NEARLY_ALL: Final = 0.9
"""If so much of a retired road lies on its successors, their lines stand for its own."""


def check(erasure: Erasure, ids: AppIds, roads: Roads, zone: tzinfo) -> None:
    """Raises ValueError for an erasure that could not do what was meant."""
    if erasure.everything == (replace(erasure, everything=False) != Erasure()):
        raise ValueError(
            "give either filters (ids, segments, area, since, until, sources, journeys)"
            " or everything"
        )
    names = {"id": erasure.ids, "source": erasure.sources, "journey": erasure.journeys}
    for field, some in names.items():
        if not all(name.strip() for name in some or ()):
            raise ValueError(f"nothing was erased, since one {field} is blank")
    if (area := erasure.area) is not None:
        area.check_fits(ids.drawn_on)
        place = PlacedArea(area, ids)
        is_on_a_map = place.roads_to_erase() or any(
            area.crosses(ids.map, id) for id in area.segments(ids.map)
        )
        if not (is_on_a_map or _in_area(place, ids, roads, True) or _near_area(place, ids, roads)):
            raise area.empty_on(ids.drawn_on)
    if erasure.since is not None and erasure.until is not None:
        since, until = erasure.since, erasure.until
        since = since.replace(tzinfo=since.tzinfo or zone)
        if since >= until.replace(tzinfo=until.tzinfo or zone, fold=1):
            raise ValueError(
                "the period is empty, as until is not after since. It ends just before until,"
                " so for a whole day give the midnight that follows it"
            )


def pin(erasure: Erasure, ids: AppIds, roads: Roads, zone: tzinfo) -> tuple[Pinned, list[int]]:
    """From the apps' ids to permanent ones. Raises ValueError for an id that names two roads.

    That needs a plain CSV, which may give a second road the id of one that is set aside. An area
    then says which is meant, by holding its middle. Also returns the ids under which it so spares
    what may be the same road before it was rebuilt.
    """
    pinned = Pinned(**asdict(erasure), lineage=ids.city.lineage, zone=str(zone))
    if area := erasure.area and PlacedArea(erasure.area, ids):
        inside = sorted(area.roads_to_erase())
        pinned = replace(pinned, inside=inside, landmarks=landmarks_of(area.area, ids))
    if erasure.segments is None:
        return pinned, []
    reached = _reached(pinned, ids, roads)
    permanent, others, marks, unclear, spared = [], [], set[int](), [], []
    for id in sorted(set(erasure.segments)):
        if (now := ids.permanent(id)) is None or (road := ids.road(id)) is None:
            others.append(id)
            permanent += _once_called(id, ids, roads)
            continue
        driven, rows = roads.filed(now) & reached, roads.described([id])
        aside = (key for key in rows if key in reached and roads.now(key) is None)
        lost = [row for key in aside if key not in driven and (row := rows[key])]
        rivals = [row for row in lost if junctions(row.seen.road) != junctions(road)]
        may_be_reused = lost or (len(ids.city.lineage) == 1 and driven - {(id, 0)})
        is_meant = True
        if may_be_reused and area and erasure.ids is None:
            is_meant = area.circle.holds(road)
            left = [
                row
                for row in (rivals if is_meant else lost)
                if not area.circle.holds(row.seen.road)
            ]
            lost = [row for row in lost if row not in left]
            spared += [id for s in left if any(map(eq, junctions(s.seen.road), junctions(road)))]
        if not (is_meant or lost) or (driven and rivals and not area and erasure.ids is None):
            unclear.append(id)
        marks.update(_mark(row.road) for row in lost)
        permanent += [now] * is_meant
    if unclear:
        raise ValueError(
            "nothing was erased. The map has changed, so each of these ids may name two roads with"
            f" trips: {', '.join(map(str, unclear))}. Give an area as well that holds the middle"
            " of the one that you mean, or of both, or give the trips' own ids"
        )
    return replace(pinned, segments=others, permanent=permanent, marks=(*sorted(marks),)), spared


def _once_called(id: int, ids: AppIds, roads: Roads) -> list[int]:
    """The permanent ids of roads that were sent under an id, and that the apps have no other for.

    The store may have followed such a road where a comparison of the two maps cannot.
    """
    own = id if id in ids.map.segments else None
    keys = (key for key in roads.described([id]) if roads.own_id(key, ids) == own)
    return [now for key in keys if (now := roads.now(key)) is not None]


def for_this_store(erasure: Pinned, keys: Collection[RoadKey], roads: Roads, room: int) -> Pinned:
    """To wait among the controls, which have `room` for so many roads on a disk that is full."""
    if max(len(keys), len(erasure.inside or ())) > room:
        return replace(erasure, inside=None)
    rows = roads.described({key[0] for key in keys})
    marked = _marked(erasure, (row.road for key in keys if (row := rows.get(key))))
    return replace(marked, has_all_marks=True)


def for_any_store(erasure: Pinned, ids: AppIds) -> Pinned:
    """A store that is away may have observations on any road that it names."""
    lists = [set(some) for some in (erasure.permanent, erasure.inside) if some is not None]
    named = set.intersection(*lists) if lists else ()
    roads = list(filter(None, map(ids.city.segments.get, sorted(named))))
    places = (Place(ids.city.geographic, road) for road in roads)
    return _marked(replace(erasure, places=() if erasure.area else tuple(places)), roads)


def is_told(erasure: Pinned, ids: AppIds) -> bool:
    """Whether its ids and its area mean on this map what they meant on its own."""
    if not _has_ids(erasure, ids):
        return erasure.segments is None and _has_area(erasure, ids)
    return erasure.inside is not None or _has_area(erasure, ids)


def roads_of(erasure: Pinned, ids: AppIds, roads: Roads) -> set[RoadKey] | None:
    """None stands for all."""
    if erasure.segments is None and erasure.area is None:
        return None
    keys = _reached(erasure, ids, roads)
    if (others := erasure.segments) is not None:
        if (permanent := erasure.permanent) is None:  # an earlier release wrote it
            permanent, others = others, [id for id in others if id not in ids.city.segments]
        aside = roads.described(others if _has_ids(erasure, ids) else ())
        named = _named(erasure, permanent, ids, roads) | {k for k in aside if roads.now(k) is None}
        if _has_ids(erasure, ids):
            named |= _become(permanent, others, ids, roads)
        keys &= named
    marks = {*erasure.marks, *(_mark(place.road) for place in erasure.places if not erasure.area)}
    listed = {(sent_as, generation): crc for sent_as, generation, crc in erasure.roads or ()}
    told = is_told(erasure, ids)
    for place in () if told or erasure.area else erasure.places:  # a survey may have redrawn it
        joining = with_its_junctions(ids.city, road := place.road)
        if len(joining) == 1 and apart_m(ids.city, road, joining[0]) <= reach_of(road):
            keys |= roads.filed(joining[0].segment)
    for key, row in roads.described().items() if marks or listed else ():
        if key in listed and (not row or listed[key] in (0, crc32(msgpack.encode(row.road)))):
            keys.add(key)
        has_shape = row and not marks.isdisjoint(map(_mark, (row.road, row.seen.road)))
        if has_shape and (not told or roads.now(key) is None):
            keys.add(key)
    return keys


def unplaced(area: Area, ids: AppIds, roads: Roads) -> set[RoadKey]:
    """Roads that an area may miss, as no map tells whether they run through it."""
    return _in_area(PlacedArea(area, ids), ids, roads, None)


def _has_ids(erasure: Pinned, ids: AppIds) -> bool:
    """Release 0.5.0 named no map."""
    return ids.city.shares_ids_with(erasure.lineage or [erasure.map_digest or ids.city.digest])


def _has_area(erasure: Pinned, ids: AppIds) -> bool:
    if erasure.landmarks is not None:
        return stands(erasure.landmarks, ids)
    if erasure.area is None:
        return True
    is_of_this_map = erasure.map_digest in ("", ids.map.digest, ids.drawn_on.frame)
    return is_of_this_map and erasure.area.fits(ids.drawn_on)


def _named(erasure: Pinned, segments: Iterable[int], ids: AppIds, roads: Roads) -> set[RoadKey]:
    """By their ids on the erasure's map. Predecessors go too, as a road learns from them."""
    named = set(segments)
    if not _has_ids(erasure, ids):
        maps = erasure.lineage or (erasure.map_digest,)
        known = ((key, row.ids) for key in roads.in_use() if (row := roads.row(key)))
        return {key for key, had in known if any(on in maps and id in named for on, id in had)}

    def leads_there(id: int | None) -> bool:
        heirs = () if id is None else ids.city.descendants(id)
        return id in named or any(heir.segment in named for heir in heirs)

    earlier = {key for key in _off_map(roads) if leads_there(roads.now(key))}
    return earlier.union(*map(roads.filed, named))


def _become(permanent: list[int], others: list[int], ids: AppIds, roads: Roads) -> set[RoadKey]:
    """Rides over a retired road are stored under its successors, which the app may not know."""
    later = {heir for id in others for heir in _main(ids.successors(id), ids.city)}
    later.update(
        heir for id in [*permanent, *later] for heir in _main(ids.city.descendants(id), ids.city)
    )
    return {key for key in roads.in_use() if roads.now(key) in later} if later else set()


def _main(heirs: Iterable[Successor], city: CityMap) -> set[int]:
    """Not a neighbour that got a few metres when a junction moved. One may be listed in parts."""
    parts: defaultdict[int, list[tuple[float, float]]] = defaultdict(list)
    for heir in heirs:
        parts[heir.segment].append((heir.share, heir.covers))

    def is_main(id: int, share: float, covers: float) -> bool:
        road = city.segments.get(id) or city.retired[id].road
        return max(share, covers) >= _MUCH or covers * road.length_m >= _MOVED_M

    return {id for id, some in parts.items() if is_main(id, *map(sum, zip(*some, strict=True)))}


def _reached(erasure: Pinned, ids: AppIds, roads: Roads) -> set[RoadKey]:
    if (area := erasure.area) is None:
        return roads.in_use()
    keys = _named(erasure, erasure.inside or (), ids, roads)
    if not _has_area(erasure, ids):
        return keys
    on_map = (place := PlacedArea(area, ids)).roads_to_erase()
    if erasure.inside is None or not _has_ids(erasure, ids):
        keys.update(*map(roads.filed, on_map))
    keys.update(key for id in on_map for key in roads.filed(id) if roads.now(key) == id)
    # A long road that runs through it may have been joined from one that lies far off.
    former = _off_map(roads).items()
    keys -= {
        k
        for k, row in former
        if k in keys and row and _is_clear_of(area, row, roads.own_id(k, ids), ids)
    }
    keys |= _in_area(place, ids, roads, True)
    # Coordinates that may be another map's count only if the area means nothing on this one.
    for key, row in () if on_map else former:
        if (
            row
            and not _is_placed(row, ids)
            and area.reaches(row.seen.road, row.seen.geographic, row.seen.line)
        ):
            keys.add(key)
    return keys


def _in_area(place: PlacedArea, ids: AppIds, roads: Roads, verdict: bool | None) -> set[RoadKey]:
    """The roads with that verdict of `PlacedArea.has`, of those that the map alone cannot judge."""

    def judged(key: RoadKey, row: Described | None) -> bool | None:
        if row is None:
            return None
        road, now = row.seen.road if _is_placed(row, ids) else None, roads.now(key)
        if road and now is not None and now in ids.city.retired:
            road = ids.city.retired[now].road
        found, whole = place.has(road, roads.own_id(key, ids), row.seen.line), roads.row(key)
        if found is None and place.circle.is_placed and road and whole and whole.heirs:
            return None if sum(heir.share for heir in whole.successors) < _NEARLY_ALL else False
        return found

    rows = _off_map(roads)
    found = {key for key, row in rows.items() if judged(key, row) is verdict}
    for key in roads.in_use() - rows.keys() if verdict is None and ids.carry.slack_m else ():
        (id,) = roads.counts_for(key)
        if place.has(ids.city.segments.get(id), ids.own(id)) is None:
            found.add(key)
    return found


def _is_clear_of(area: Area, row: Described, own_id: int | None, ids: AppIds) -> bool:
    """Whether its own line passes further outside than a survey could have moved it."""
    line = row.seen.line or (None if own_id is None else ids.map.lines.get(own_id))
    if line is None or not ids.city.geographic:
        return False
    circle = PlacedArea(area, ids).circle
    return line.away_m(unproject(*circle.centre)) > circle.radius_m + circle.slack_m + RESURVEY_M


def _near_area(place: PlacedArea, ids: AppIds, roads: Roads) -> bool:
    """Whether it may be meant for a road that is in doubt."""
    rows = roads.described()
    return any(
        place.circle.may_reach(row.seen.road)
        if _is_placed(row, ids)
        else place.area.reaches(row.seen.road, row.seen.geographic)
        for key in _in_area(place, ids, roads, None)
        if (row := rows[key])
    )


def _is_placed(row: Described, ids: AppIds) -> bool:
    is_carried = row.is_placed and row.seen.geographic == ids.city.geographic
    return is_carried or row.seen.map == name_of_frame(ids.city)


def _off_map(roads: Roads) -> dict[RoadKey, Described | None]:
    rows = roads.described().items()
    return {key: row for key, row in rows if roads.counts_for(key) != (roads.now(key),)}


def _marked(erasure: Pinned, more: Iterable[Segment]) -> Pinned:
    return replace(erasure, marks=tuple(sorted({*erasure.marks, *map(_mark, more)})))


def _mark(road: Segment) -> int:
    shape = _SHAPE.pack(*junctions(road), road.x + 0.0, road.y + 0.0, road.length_m)
    return int.from_bytes(blake2b(shape, digest_size=7).digest())
