"""The roads that a store has observations on, and what each is on the present map.

An observation points to one of these rows, and the row holds the permanent id. So a new map
rewrites no observation, and any change of map can be undone.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Set
from contextlib import contextmanager
from copy import copy
from itertools import count
from typing import Final, NamedTuple, TypeAlias

from msgspec import msgpack
from msgspec.structs import replace

from hivewise.model.citymap import CityMap, junctions
from hivewise.node.store.rows.new_map import (
    RULES,
    LastMap,
    Road,
    is_part,
    named,
    placed,
    set_aside_under,
)
from hivewise.node.store.rows.new_map import AppIds as AppIds
from hivewise.node.store.rows.new_map import Described as Described
from hivewise.node.store.rows.observation import RoadKey as RoadKey
from hivewise.node.store.rows.observation import Trip
from hivewise.node.store.sqlite.database import Database, sealed, unsealed

_CUT_SHORT: Final = 0.99
"""A CSV with less than this share of the last one's segments draws a warning."""
_IDS_SHOWN: Final = 5
_ROAD: Final = msgpack.Decoder(Road)

_Kinds: TypeAlias = list[tuple[RoadKey, bool]]
"""Rows, each with whether it has times with an offset, or times without. It may have both."""


class Meaning(NamedTuple):
    """Of an id that an app sends."""

    key: RoadKey
    row: Road
    same: _Kinds
    """The rows of that road, whatever ids it has had."""
    former: _Kinds
    """The rows of other roads that the id has named."""
    since: float = 0
    """As `day_of` gives it: until when the id may have named another road."""


class Followed(NamedTuple):
    moves: set[tuple[int, int]]
    """Each `Road.filed_under` before and after, wherever some observations come or go."""
    retold: set[int]
    """Other segments to learn again, as a road that their observations turn into has changed."""
    redrawn: set[int]
    """Those that have the same observations, but another description."""


class Roads:
    """It changes in memory, and `save` stores the changes."""

    def __init__(self, database: Database, city: CityMap) -> None:
        """Until `follow` is called, the rows lie as on the map of `last`."""
        self._database, self._city = database, city
        self._rows: dict[RoadKey, Road] = {}
        self._sent_as: defaultdict[int, set[RoadKey]] = defaultdict(set)
        self._filed: defaultdict[int, set[RoadKey]] = defaultdict(set)
        self._unsaved: set[RoadKey] = set()
        self._undo: dict[RoadKey, Road | None] | None = None
        self._meant_by: AppIds | None = None
        self._meanings: dict[int, Meaning] = {}
        self.last = LastMap()
        self.is_damaged = False
        """Whether it is not known where the stored model took the observations to lie."""
        for (value,) in database.select("SELECT CAST(value AS BLOB) FROM last_map"):
            if content := unsealed(value):
                self.last = msgpack.decode(content, type=LastMap)
        self._saved_last, self._segments_before = self.last, 0
        sql = "SELECT sent_as, generation, segment, CAST(value AS BLOB) FROM roads"
        for sent_as, generation, segment, value in database.select(sql):
            if content := unsealed(value):
                self._put((sent_as, generation), _ROAD.decode(content))
            elif all(type(number) is int for number in (sent_as, generation, segment)):
                ids = tuple((digest, segment) for digest in self.last.lineage[-1:])
                self._put((sent_as, generation), Road(segment=segment, ids=ids, clocks=(None,)))
                self.is_damaged = True
        self._unsaved.clear()
        self._count_set_aside()

    @property
    def city(self) -> CityMap:
        return self._city

    @property
    def warnings(self) -> list[str]:
        found = [self._set_aside] if self._set_aside else []
        if self.last.segments < _CUT_SHORT * self._segments_before:
            found.append(
                f"the map has {self.last.segments:,} segments, and the last one had"
                f" {self._segments_before:,}; was the file cut short?"
            )
        return found

    def now(self, key: RoadKey) -> int | None:
        """A road's permanent id, which may be a retired one. None if it has none."""
        return row.segment if (row := self._rows.get(key)) else None

    def own_id(self, key: RoadKey, ids: AppIds) -> int | None:
        """What those apps call a road, if anything."""
        if (now := self.now(key)) is not None and (id := ids.own(now)) is not None:
            return id
        row, road = self._rows.get(key), ids.map.segments.get(key[0])
        if not (row and row.described and road):
            return None
        return key[0] if row.described.road == road or (ids.map.digest, key[0]) in row.ids else None

    def row(self, key: RoadKey) -> Road | None:
        return self._rows.get(key)

    def counts_for(self, key: RoadKey) -> tuple[int, ...]:
        """The segments that learn from a road's observations: itself, its successors or none."""
        return tuple(segment for segment, _ in row.heirs) if (row := self._rows.get(key)) else ()

    def exit_of(self, key: RoadKey, place: int | None) -> RoadKey | None:
        exits = row.exits if (row := self._rows.get(key)) else ()
        return exits[place] if place is not None and 0 <= place < len(exits) else None

    def joined_into(self, keys: Iterable[RoadKey]) -> set[int]:
        """The segments of which those roads are now only parts."""
        rows = (row for key in keys if (row := self._rows.get(key)))
        retired = (row for row in rows if row.heirs and row.heirs[0][0] != row.segment)
        return {heir.segment for row in retired for heir in row.successors if is_part(heir)}

    def parts_of(self, segment: int) -> set[RoadKey]:
        return {key for key in self.filed(segment) if segment in self.joined_into([key])}

    def leading_to(self, segments: Iterable[int]) -> set[int]:
        """Those whose observations turn into these."""
        keys = {key for segment in segments for key in self._filed.get(segment, ())}
        return self.filed_under(keys | self.turning_into(keys))

    def turning_into(self, keys: Set[RoadKey]) -> set[RoadKey]:
        rows = self._rows.items() if keys else ()
        return {key for key, row in rows if not keys.isdisjoint(row.exits)}

    def with_exits_in_use(self) -> "Roads":
        """A view in which a road that observations only turn into is found like any other."""
        view = copy(self)
        exits = {k: replace(row, clocks=(None,)) for k, row in self._rows.items() if not row.clocks}
        view._rows = self._rows | exits
        return view

    def filed_under(self, keys: Iterable[RoadKey] | None = None) -> set[int]:
        rows = self._rows.values() if keys is None else filter(None, map(self._rows.get, keys))
        return {segment for row in rows if row.clocks for segment in row.filed_under}

    def filed(self, segment: int) -> set[RoadKey]:
        return {key for key in self._filed.get(segment, ()) if self._rows[key].clocks}

    def segments(self) -> set[int]:
        """All that observations count for, or turn into."""
        return {segment for row in self._rows.values() for segment, _ in row.heirs}

    def in_use(self) -> set[RoadKey]:
        return {key for key, row in self._rows.items() if row.clocks}

    def described(self, ids: Collection[int] | None = None) -> dict[RoadKey, Described | None]:
        """The roads with observations, or those sent under these ids. None if no map had one."""
        keys = self._rows if ids is None else (k for id in ids for k in self._sent_as.get(id, ()))
        return {key: row.described for key in keys if (row := self._rows[key]).clocks}

    def clocks(self, sent_as: int) -> set[int | None]:
        return {clock for key in self._sent_as.get(sent_as, ()) for clock in self._rows[key].clocks}

    def meaning(self, id: int, ids: AppIds | None) -> Meaning:
        """It changes nothing: `note` keeps the row, if it is a new one and is used."""
        if self._meant_by is not ids:
            self._meant_by, self._meanings = ids, {}
        return self._meanings.get(id) or self._meanings.setdefault(id, self._meaning(id, ids))

    def _meaning(self, id: int, ids: AppIds | None) -> Meaning:
        rows = {key: self._rows[key] for key in self._sent_as.get(id, ())}
        key, row = self._row_for(id, ids, rows)
        same = {k for k, other in rows.items() if _may_be_one(row, other)}
        if row.segment is not None:
            same |= {k for k in self.filed(row.segment) if self.now(k) == row.segment}
        former = rows.keys() - same
        since = max([self.last.renumbered_on, *[rows[k].renamed_on for k in former]])
        return Meaning(key, row, self._kinds(same), self._kinds(former), since)

    def _row_for(
        self, id: int, ids: AppIds | None, rows: Mapping[RoadKey, Road]
    ) -> tuple[RoadKey, Road]:
        free = next((id, generation) for generation in count() if (id, generation) not in rows)
        new = named(Road(aside=set_aside_under(free)), id, self._city, ids)
        for key, row in rows.items():
            is_alike = (row.described and row.described.road) == (
                new.described and new.described.road
            )
            if is_alike and new.segment in (None, row.segment):
                return key, row
        return free, new

    def _kinds(self, keys: Iterable[RoadKey]) -> _Kinds:
        return sorted({(k, clock is not None) for k in keys for clock in self._rows[k].clocks})

    def note(self, new: Iterable[Trip], meanings: Iterable[Meaning]) -> None:
        """Keeps the rows that new observations point to."""
        drafts = {meaning.key: meaning.row for meaning in meanings}
        for key, clock in {(trip.road, trip.clock) for trip in new}:
            if clock not in (row := self._rows.get(key) or drafts[key]).clocks:
                self._put(key, replace(row, clocks=(*row.clocks, clock)))
        if any(row.described and not row.heirs and not row.clocks for row in drafts.values()):
            self._count_set_aside()

    def note_exit(self, key: RoadKey, exit: RoadKey, draft: Road | None = None) -> int:
        if draft and exit not in self._rows:
            self._put(exit, draft)
        if exit not in (row := self._rows[key]).exits:
            self._put(key, row := replace(row, exits=(*row.exits, exit)))
        return row.exits.index(exit)

    def is_on(self, city: CityMap, ids: AppIds | None) -> bool:
        is_same = self.last.lineage[-1:] == (city.digest,) and not self.is_damaged
        return is_same and (self.last.apps_map, self.last.rules) == (
            (ids.map if ids else city).digest,
            RULES,
        )

    def follow(self, city: CityMap, ids: AppIds | None, now: float = 0) -> Followed:
        self._meant_by, self._meanings = None, {}  # they would keep the last map open
        if self.is_on(city, ids):
            self._city = city
            return Followed(set(), set(), set())
        before, after = dict(self._rows), placed(self._rows, self.last, city, ids)
        self._segments_before = 0 if len(city.lineage) > 1 else self.last.segments
        self._city, self.last, self.is_damaged = city, self.last.then(city, ids, now), False
        changed = {key for key, row in after.items() if row != before[key]}
        for key in changed:
            self._put(key, after[key])
        for key, row in after.items():
            is_called = (self.own_id(key, ids) if ids else row.segment) == key[0]
            if (day := 0 if is_called else before[key].renamed_on or now) != row.renamed_on:
                self._put(key, replace(row, renamed_on=day))
        self._count_set_aside()
        moved = {key for key in changed if before[key].heirs != after[key].heirs}
        driven = [(before[key], row) for key, row in after.items() if row.clocks]
        pairs = [(old, new) for old, new in driven if old.heirs != new.heirs]
        moves = {(a, b) for old, new in pairs for a in old.filed_under for b in new.filed_under}
        touched = {segment for move in moves for segment in move}
        stay = {s for old, new in driven if old.heirs == new.heirs for s in old.filed_under}
        turning = self.filed_under(k for k, row in after.items() if not moved.isdisjoint(row.exits))
        return Followed(
            moves | {(s, s) for s in stay & touched}, turning, self.filed_under(changed)
        )

    def drop(self, emptied: Set[RoadKey], untaken: Set[tuple[RoadKey, int | None]]) -> set[RoadKey]:
        """Rows and exits would show where erased observations were.

        Returns the roads that have lost an exit.
        """
        leading, exits = set[RoadKey](), set[RoadKey | None]()
        if not untaken:
            return leading
        for key in emptied & self._rows.keys():
            self._put(key, replace(self._rows[key], clocks=(), exits=()))
        # A road may have several rows, and is gone only once all of them are empty.
        alike = [self._same_as(key) for key in emptied]
        in_use = self.in_use()
        emptied = set[RoadKey]().union(*(keys for keys in alike if in_use.isdisjoint(keys)))
        for key, row in list(self._rows.items()):
            numbered = enumerate(row.exits)
            left = tuple(None if to in emptied or (key, n) in untaken else to for n, to in numbered)
            exits.update(left)
            if left != row.exits:
                self._put(key, replace(row, exits=left))
                leading.add(key)
        for key in self._rows.keys() - in_use - exits:
            self._put(key, None)
        self._count_set_aside()
        return leading

    def _same_as(self, key: RoadKey) -> set[RoadKey]:
        if (now := self.now(key)) is None:
            return {key}
        return {other for other in self._filed[now] if self.now(other) == now}

    def forget_all(self) -> None:
        """For a file that is about to be destroyed."""
        for key in list(self._rows):
            self._put(key, None)
        self._saved_last, self._set_aside = LastMap(), ""

    @contextmanager
    def on_trial(self) -> Iterator[None]:
        """Undoes the block's changes if it fails. Put it round their transaction."""
        before = self._city, self.last, self._segments_before
        self._undo = undo = dict[RoadKey, Road | None]()
        try:
            yield
        except BaseException:
            self._undo, (self._city, self.last, self._segments_before) = None, before
            for key, row in undo.items():
                self._put(key, row)
            self._count_set_aside()
            raise
        finally:
            self._undo = None

    def is_saved(self) -> bool:
        return not self._unsaved and self._saved_last is self.last

    def save(self) -> None:
        """Inside a transaction. Call `saved` once that has been committed."""
        gone = [key for key in self._unsaved if key not in self._rows]
        self._database.delete("roads", "sent_as = ? AND generation = ?", gone)
        kept = {key: self._rows[key] for key in sorted(self._unsaved) if key in self._rows}
        put_roads(self._database, kept, None if self._saved_last is self.last else self.last)

    def saved(self) -> None:
        self._unsaved, self._saved_last = set(), self.last

    def _put(self, key: RoadKey, row: Road | None) -> None:
        old = self._rows.pop(key, None)
        if self._undo is not None:
            self._undo.setdefault(key, old)
        self._unsaved.add(key)
        self._meanings.clear()
        self._sent_as[key[0]].discard(key)
        for segment in old.names if old else ():
            self._filed[segment].discard(key)
        if row is not None:
            self._rows[key] = row
            self._sent_as[key[0]].add(key)
            for segment in row.names:
                self._filed[segment].add(key)

    def _count_set_aside(self) -> None:
        rows = self._rows.items()
        ids = sorted(
            {key[0] for key, row in rows if row.clocks and row.described and not row.heirs}
        )
        shown = ", ".join(map(str, ids[:_IDS_SHOWN])) + ", ..." * (len(ids) > _IDS_SHOWN)
        self._set_aside = shown and (
            f"the observations on {len(ids):,} of the roads are set aside, since the map lacks"
            f" those roads or leaves them in doubt (their ids were {shown}). They count again under"
            " a map that has them. To say which road is which, use a map from `hivewise map build"
            " NEW --after OLD`"
        )


def put_roads(database: Database, rows: Mapping[RoadKey, Road], last: LastMap | None) -> None:
    values = [(*key, row.segment, sealed(msgpack.encode(row))) for key, row in rows.items()]
    database.put("roads", values)
    if last is not None:
        database.delete("last_map")
        database.put("last_map", [(sealed(msgpack.encode(last)),)])


def _may_be_one(row: Road, other: Road) -> bool:
    """Of two rows with one app id: whether a log's equal rows on both are the same leg.

    They are unless the id has gone to another road. One that was split, joined, or rebuilt between
    the same junctions is no other road to its log.
    """
    if row.described is None or other.described is None or not row.names.isdisjoint(other.names):
        return True
    return not other.heirs and junctions(row.described.seen.road) == junctions(
        other.described.seen.road
    )
