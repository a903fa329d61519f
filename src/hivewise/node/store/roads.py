"""Keeps each trip with the road that it was made on, whatever the map does.

A segment's id means something only on one map. So a trip is stored with the id that it was sent
under and a generation, and the two name a row that describes the road as the map then had it.
Each new map is searched for those roads, and the row gains what is found, so that the next search
starts from there. A road's trips count for the segment that is found, and are set aside while there
is none. No trip is rewritten, so any change of map can be undone.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Set
from contextlib import contextmanager
from itertools import chain, count
from typing import Final, NamedTuple

import msgspec
from msgspec import msgpack
from msgspec.structs import replace

from hivewise.model.citymap import CityMap, Segment, junctions
from hivewise.model.context import Context, context_of, split
from hivewise.model.same_road import MapChange, Place, Twin, Way, as_long, landmarks_of, sample_of
from hivewise.node.store.database import Database, sealed, unsealed
from hivewise.node.store.lost_cells import Groups, Lost
from hivewise.node.store.lost_cells import RoadKey as RoadKey

_CUT_SHORT: Final = 0.99
"""A map with less than this share of the last one's segments draws a warning."""
_IDS_SHOWN: Final = 5
_MOST_LATER: Final = 6
"""Descriptions of a road after the first. They find it again if an earlier map is put back."""
_SURVEYS: Final = 2
"""A road's length may drift by this many surveys' worth. More would make its trips' times wrong."""
_REVISION: Final = 1
"""Of the rules for finding a road. Under new ones, the same map is searched again."""


class Described(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    geographic: bool
    road: Segment
    """As it was when its trips were made."""
    later: tuple[Place, ...] = ()
    """As later maps had it, the latest first."""
    lost_at: Place | None = None
    """While the map lacks it: where it would lie, if the coordinates have changed since."""
    is_placed: bool = True
    """False once a map that lacks it had nothing in common with the one before."""
    has_double: bool = False
    """Whether it was lost among roads like it, one of which may later be alone and have its id."""
    has_old_junctions: bool = False
    """Whether the junctions were given new ids while it was lost."""
    ways: tuple[Way, Way] = (None, None)
    is_alone: bool = False
    twins: tuple[Twin, ...] = ()
    """These three are of its first `Place`."""

    @property
    def places(self) -> tuple[Place, ...]:
        first = Place(self.geographic, self.road, 0.0, self.ways, self.is_alone, self.twins)
        return *self.later, first

    @property
    def lies_at(self) -> Place:
        return self.lost_at or self.places[0]

    def seen_at(self, place: Place) -> "Described":
        if not self.later and (place.geographic, place.road) == (self.geographic, self.road):
            return replace(self, ways=place.ways, is_alone=place.is_alone, twins=place.twins)
        earlier = (p for p in self.later if p.road != place.road)
        return replace(self, later=(place, *earlier)[:_MOST_LATER])


class Followed(NamedTuple):
    changed: set[int]
    """The segments that gain or lose trips, to be learned again."""
    waiting: Mapping[Context, int]
    """How many of each context's trips wait for a step, under the new ids."""
    groups: Groups = Groups()


class _LastMap(msgspec.Struct, frozen=True):
    """The map under which the stored model was learned."""

    segments: int = 0
    landmarks: list[Place] = []
    moved: list[tuple[int, int, int | None]] = []
    waiting: list[tuple[int, int, dict[int, int]]] = []
    revision: int = 0
    lost: list[Lost] = []


_DESCRIBED: Final = msgpack.Decoder(Described)


class Roads:
    def __init__(self, database: Database, city: CityMap) -> None:
        """Call `follow` before the model is used: until then, trips lie as on the last map."""
        self._database, self._city = database, city
        self._name, last = "", _LastMap(revision=_REVISION)
        self._in_doubt = False
        """Whether it is not known where the stored model took the trips to lie."""
        for name, value in database.select("SELECT digest, CAST(value AS BLOB) FROM last_map"):
            if content := unsealed(value):
                self._name, last = name, msgpack.decode(content, type=_LastMap)
            self._in_doubt = content is None
        self._segments, self._segments_before = last.segments, 0
        self._landmarks, self._revision = last.landmarks, last.revision
        self._described: dict[RoadKey, bytes] = {}
        """Rows that `follow` has described anew, for `save` to write."""
        self.moved: dict[RoadKey, int | None] = {(s, g): now for s, g, now in last.moved}
        """The roads that now have another id, and, with None, those that the map has lost."""
        self._waiting = {(s, g): by_slot for s, g, by_slot in last.waiting}
        """Of each lost road, how many trips were waiting for a step in each slot."""
        self.lost_cells = last.lost
        self._set_aside = ""
        self._count_set_aside()

    @property
    def warnings(self) -> list[str]:
        found = [self._set_aside] if self._set_aside else []
        if self._segments < _CUT_SHORT * self._segments_before:
            found.append(
                f"the map has {self._segments:,} segments, and the last one had"
                f" {self._segments_before:,}; was the file cut short?"
            )
        return found

    @contextmanager
    def on_trial(self) -> Iterator[None]:
        """Undoes a `follow` if the block fails. That replaces each field, and changes none."""
        before = dict(vars(self))
        try:
            yield
        except BaseException:
            vars(self).update(before)
            raise

    def follow(self, city: CityMap, waiting: Mapping[Context, int]) -> Followed:
        """`waiting` is under the last map's ids. It writes nothing."""
        self._city = city
        if self.is_on(city):
            return Followed(set(), waiting)
        described = {} if self.is_saved() else dict(self._described)
        rows = dict(self._rows())
        changes = [MapChange(city, self._landmarks)]
        traced: dict[Place, Segment] = {}
        driven = CityMap([])
        if self._revision != _REVISION or not self._landmarks:
            # The rows may be of a map before the last, and are all that is left of it.
            known = [row.lies_at for row in map(_decoded, rows.values()) if row]
            changes.append(MapChange(city, landmarks_of(known)))
            traced = changes[-1].by_neighbours(known)
            driven = CityMap(replace(place.road, segment=n) for n, place in enumerate(known))
        was_searched = self._name == city.digest  # by release 0.5.0, whose name had no revision
        is_renumbered = self._revision != _REVISION and self._is_copied(changes[0], city)
        changed: set[int | None] = set(city.segments) if self._in_doubt else set()
        moves: dict[RoadKey, tuple[int | None, int | None]] = {}
        for key, value in rows.items():
            before = now = self.moved.get(key, key[0])
            if value is None:
                if row := _describe(key[0], city):
                    described[key] = _encoded(row)
                    changed.add(now)  # its trips could not be checked against it before
            elif (row := _decoded(value)) is None:
                now = None
            else:
                clue = traced.get(row.lies_at)
                if was_searched and before is not None and not clue:
                    clue = changes[0].bears_out(row.lies_at, before)
                elif self._revision != _REVISION and before is not None and not clue:
                    clue = _past_the_last_map(row.lies_at, before, changes[0], is_renumbered)
                now, after = _followed(_directed(row, before, city, driven), changes, clue, city)
                if after != row:
                    described[key] = _encoded(after)
            moves[key] = before, now
            if now != before:
                changed |= {before, now}
        waiting = self._carry_waiting(waiting, moves)
        groups = Groups() if self._in_doubt else Groups.of(moves)
        self.moved = {key: now for key, (_, now) in moves.items() if now != key[0]}
        self._name, self._revision, self._in_doubt = _name_of(city), _REVISION, False
        self._segments, self._segments_before = len(city.segments), self._segments
        self._landmarks = [Place(city.geographic, r) for r in sample_of(city)]
        self._described = described
        self._count_set_aside()
        return Followed({segment for segment in changed if segment is not None}, waiting, groups)

    def _is_copied(self, change: MapChange, city: CityMap) -> bool:
        """Whether a map is the last one again, but for ids, as far as the store can tell."""
        copies = [any(map(mark.is_copied_by, change.alike(mark))) for mark in self._landmarks]
        return self._segments == len(city.segments) and bool(copies) and all(copies)

    def _carry_waiting(
        self, waiting: Mapping[Context, int], moves: Mapping[RoadKey, tuple[int | None, int | None]]
    ) -> Mapping[Context, int]:
        """Trips that waited for a step go on waiting, or the new map would publish them alone."""
        by_segment: dict[int, dict[int, int]] = {}
        for context, trips in waiting.items():
            segment, slot = split(context)
            by_segment.setdefault(segment, {})[slot] = trips
        # A segment's roads share its counts, and so do those that were lost with each other.
        carried: dict[int | None, Counter[Context]] = {}
        aside = {}
        for key, (before, now) in moves.items():
            by_slot = self._waiting.get(key, {}) if before is None else by_segment.get(before, {})
            if by_slot and now is not None:
                counts = carried.setdefault(before, Counter())
                for slot, trips in by_slot.items():
                    counts[context_of(now, slot)] = max(counts[context_of(now, slot)], trips)
            elif by_slot:
                aside[key] = by_slot
        self._waiting = aside
        total = Counter[Context]()
        for counts in carried.values():
            total.update(counts)
        return total

    def is_on(self, city: CityMap) -> bool:
        return _name_of(city) == self._name

    def is_saved(self) -> bool:
        return self._database.select("SELECT digest FROM last_map") == [(self._name,)]

    def save(self) -> None:
        """Inside the transaction that stores the model which was learned under this map."""
        if not self.is_saved():
            rows = [(*key, place) for key, place in self._rows() if key in self._described]
            self._database.put("roads", rows)
            self._save_last_map()

    def generations(self, segments: Iterable[int]) -> dict[int, int]:
        """Inside a transaction: for new trips on these segments of the present map."""
        self.save()
        city, fresh = self._city, set(segments)
        sql = "SELECT segment, generation, place FROM roads WHERE segment IN"
        rows = list(self._database.where_in(sql, list(fresh)))
        found = {s: g for s, g, row in rows if (s, g) not in self.moved and _is(row, s, city)}
        taken = {(s, g) for s, g, _ in rows} | self._described.keys()
        new = {
            s: next(g for g in count() if (s, g) not in taken and (s, g) not in self.moved)
            for s in fresh - found.keys()
        }
        put = [(s, g, (row := _describe(s, city)) and _encoded(row)) for s, g in new.items()]
        self._database.put("roads", put)
        return found | new

    def now(self, key: RoadKey) -> int | None:
        """A road's id on the present map. None if its trips are set aside."""
        return self.moved.get(key, key[0])

    def counts_for(self, key: RoadKey) -> tuple[int, ...]:
        """The segments that learn from a road's observations: itself, its successors or none."""
        return () if (now := self.now(key)) is None else (now,)

    def has(self, segment: int) -> bool:
        """Whether the present map has that id."""
        return segment in self._city.segments

    def former_ids(self) -> dict[int, set[int]]:
        """For each segment with trips that were sent under other ids, those ids."""
        found: dict[int, set[int]] = {}
        for (sent, _), now in self.moved.items():
            if now is not None:
                found.setdefault(now, set()).add(sent)
        return found

    def in_use(self) -> set[RoadKey]:
        rows = self._database.select("SELECT DISTINCT sent_as, generation FROM trips")
        return {(sent, generation) for sent, generation in rows}

    def sent_as(self, segments: Collection[int]) -> set[int]:
        """The ids under which trips on these segments may be stored."""
        return {*segments, *(sent for (sent, _), now in self.moved.items() if now in segments)}

    def drop_unused(self, erased_on: Set[RoadKey]) -> None:
        """Inside the transaction that erased trips: a road's row would show where they were."""
        self.lost_cells = [one for one in self.lost_cells if erased_on.isdisjoint(one.roads)]
        self.save()
        used = self.in_use()
        unused = [key for key, _ in self._rows() if key not in used]
        self._database.delete("roads", "segment = ? AND generation = ?", unused)
        if self.moved:
            self._save_last_map()
            self._count_set_aside()

    def forget_all(self) -> None:
        self._set_aside, self.lost_cells = "", []

    def described(self, ids: Collection[int] | None = None) -> dict[RoadKey, Described | None]:
        """The roads with trips, or those sent under these ids. None if no map has had one."""
        return {key: _decoded(value) for key, value in self._rows(ids)}

    def _rows(self, ids: Collection[int] | None = None) -> Iterator[tuple[RoadKey, object]]:
        sql, database = "SELECT * FROM roads", self._database
        some = () if ids is None else database.where_in(f"{sql} WHERE segment IN", list(ids))
        for segment, generation, value in database.select(sql) if ids is None else some:
            yield (segment, generation), self._described.get((segment, generation), value)

    def _save_last_map(self) -> None:
        keys = [key for key, _ in self._rows() if key in self.moved] if self.moved else []
        moved = [(*key, self.moved[key]) for key in keys]
        waiting = [(*key, self._waiting[key]) for key in keys if key in self._waiting]
        last = _LastMap(
            self._segments, self._landmarks, moved, waiting, self._revision, self.lost_cells
        )
        self._database.delete("last_map")
        self._database.put("last_map", [(self._name, sealed(msgpack.encode(last)))])

    def _count_set_aside(self) -> None:
        lost = {key for key, now in self.moved.items() if now is None}
        ids = sorted({key[0] for key, _ in self._rows() if key in lost}) if lost else []
        shown = ", ".join(map(str, ids[:_IDS_SHOWN])) + ", ..." * (len(ids) > _IDS_SHOWN)
        self._set_aside = shown and (
            f"the trips on {len(ids):,} of the roads are set aside, since the map no longer has"
            f" them with the same place, length and direction (their ids were {shown}). They count"
            " again under a map that does, or can be erased"
        )


def _followed(
    row: Described, changes: list[MapChange], clue: Segment | None, city: CityMap
) -> tuple[int | None, Described]:
    """A road's id on the new map, if it has one, and its row from then on."""
    change, last = changes[0], row.places[0]
    for found in chain(_candidates(row, changes), [clue]):
        if found and as_long(found, row.road, _SURVEYS):
            row = replace(
                row, lost_at=None, is_placed=True, has_double=False, has_old_junctions=False
            )
            return found.segment, row.seen_at(Place.of(city, found))
    lies_at = change.carried(row.lies_at)
    row = replace(row, has_double=row.has_double or change.has_alike(lies_at))
    row = replace(row, has_old_junctions=row.has_old_junctions or change.renames_junctions)
    # A road that comes between its junctions on a later map may be another.
    lost = change.carried(last) if change.is_redrawn else last
    row = row.seen_at(lost._replace(is_alone=False))
    named = city.segments.get(last.road.segment)
    if lies_at.geographic != city.geographic and named and junctions(named) == junctions(last.road):
        return None, replace(row, lost_at=Place(city.geographic, named))  # no other clue is left
    lost_at = None if lies_at.road == row.places[0].road else lies_at
    return None, replace(row, lost_at=lost_at, is_placed=row.is_placed and change.is_placed)


def _directed(row: Described, last_id: int | None, city: CityMap, driven: CityMap) -> Described:
    """Release 0.5.0 kept no `ways`. If id and junctions disagree, other stored roads give them."""
    named = None if last_id is None else city.segments.get(last_id)
    if not driven.segments or row.later or row.lost_at or any(row.ways) or named is None:
        return row
    is_traded = junctions(named) == junctions(row.road)[::-1]
    return replace(row, ways=Place.of(driven, row.road).ways) if is_traded else row


def _past_the_last_map(
    first: Place, last_id: int, change: MapChange, is_renumbered: bool
) -> Segment | None:
    """Release 0.5.0 kept a road's first description, and of the last map only the road's id."""
    alike = change.alike(first)
    if len(alike) != 1 or junctions(alike[0]) != junctions(first.road) or change.renames_junctions:
        return None
    return alike[0] if is_renumbered or alike[0].segment == last_id else None


def _candidates(row: Described, changes: list[MapChange]) -> Iterator[Segment | None]:
    last = row.places[0]
    for change in changes:
        place = change.carried(last) if change.is_redrawn else last
        found = change.find(place, exactly=row.has_old_junctions)
        if found and (not row.has_double or junctions(found) == junctions(last.road)):
            yield found
    # These may be in other coordinates, where a road that is merely like one proves nothing.
    yield from map(changes[0].unchanged, row.places)


def _name_of(city: CityMap) -> str:
    return f"{city.digest}/{_REVISION}"


def _describe(segment: int, city: CityMap) -> Described | None:
    road = city.segments.get(segment)
    return Described(city.geographic, road).seen_at(Place.of(city, road)) if road else None


def _is(value: object, segment: int, city: CityMap) -> bool:
    """Whether a row was made for the road as the present map has it."""
    road = city.segments.get(segment)
    if value is None or road is None:
        return value is road
    row = _decoded(value)
    return row is not None and (row.geographic, row.road) == (city.geographic, road)


def _encoded(row: Described) -> bytes:
    return sealed(msgpack.encode(row))


def _decoded(value: object) -> Described | None:
    content = unsealed(value)
    return _DESCRIBED.decode(content) if content else None
