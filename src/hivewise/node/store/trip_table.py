"""The stored trips, and the rule for when two observations are the same trip.

Observations with equal segment, time, weather and seconds are one trip, unless one way of sending
tells them apart: different ids, equal rows within a file, or separate sends with no id. So a row
has a label for each of the three ways, and an observation takes a row whose label is still free.
A segment is its road, under the id that it was sent with or the one that it has now. A time is on
the city's clock as it is now.
Two ids do not differ if one is the other with a source before it: that is one log, imported with
its source and without. Nor do 1 and 1.0, as an export may write either.
"""

import logging
import re
import struct
from collections.abc import Collection, Iterable, Iterator, Sequence
from datetime import datetime, timedelta, tzinfo
from itertools import chain, count, pairwise
from typing import Final, TypeAlias
from zlib import crc32

import msgspec
from msgspec.structs import astuple, replace

from hivewise.model.citymap import CityMap
from hivewise.model.context import WEATHERS
from hivewise.model.observation import Observation, row_name, row_text
from hivewise.node.store import chance
from hivewise.node.store.chance import FEWEST_MATCHES, Content, Place
from hivewise.node.store.clocks import clock_of, moments_like, offset_of, on_clock
from hivewise.node.store.database import KEY_TABLES, Database, Row
from hivewise.node.store.roads import RoadKey, Roads

_CONTENT: Final = struct.Struct("<qqBd")
_MICROSECOND: Final = timedelta(microseconds=1)
_WEATHER_CODES: Final = {weather: code for code, weather in enumerate(WEATHERS)}
_MOST_KEYS: Final = (50_000, 1_000_000)
"""In the first two key tables. Keys that went straight to a large table would each rewrite a page
of it at every commit, so they move there in sorted bulk."""
_MADE_NAME: Final = re.compile(r"/[0-9a-f]{16}/(?=\d+$)")
"""Any `_name`, in the id that an import with a source gives a row."""
_MOST_NEAR: Final = 50_000
"""Stored trips that are read to see how a call's roads vary: ten for each row of an import's."""
_ROWS_A_SCAN: Final = 10_000
_SEGMENTS_A_SCAN: Final = 5000
"""More than this are not written into the statement, but picked out of all the rows."""

_log = logging.getLogger(__name__)

Numbered: TypeAlias = tuple[int, Observation]
"""A stored trip. Its `repeat` is `Trip.copy`."""


class Receipt(msgspec.Struct, frozen=True):
    stored: int
    duplicates: int
    conflict: str | None = None
    """An id that already names a different observation. If so, none of the batch was stored."""
    conflicts: list[int] = []
    """The places in the batch of all such observations."""
    known: list[int] = []
    """The places of the duplicates, if they are among new observations."""


class Trip(msgspec.Struct, gc=False):
    """One row. Numbers follow the order of arrival."""

    number: int
    sent_as: int
    """Its segment's id on the map of the time."""
    time: int
    weather: int
    seconds: float
    checksum: int
    id: str | None = None
    repeat: int = 0
    sent: bool = False
    generation: int = 0
    """With `sent_as`, it names the road."""
    copy: int = 0
    """Which of the equal trips it is."""
    clock: int | None = None
    """What `time` is on, if it was sent with an offset. The fields after it are not stored."""
    segment: int = 0
    """The road's id on the present map, or `sent_as` if it has none."""
    set_aside: bool = False
    """Whether the map has lost the road, so that the trip counts for nothing."""
    zone: tzinfo | None = None
    """The city's, in which it is read."""

    @classmethod
    def of(cls, o: Observation) -> "Trip":
        content = o.segment, microseconds(o.wall_time), _WEATHER_CODES[o.weather], float(o.seconds)
        checksum = crc32(_CONTENT.pack(*content))
        return cls(0, *content, checksum, clock=clock_of(o.time), segment=o.segment)

    @property
    def road(self) -> RoadKey:
        return self.sent_as, self.generation

    def content(self) -> bytes:
        """Empty if the row is damaged."""
        try:
            content = _CONTENT.pack(self.sent_as, self.time, self.weather, self.seconds)
        except struct.error:
            return b""
        return content if crc32(content) == self.checksum else b""

    def numbered_content(self) -> bytes:
        """Tells it from its equals in every copy of the store, whatever ids it had in each."""
        return self.content() + self.number.to_bytes(8)

    def counted_content(self) -> bytes:
        """Tells it from equals that came later, even in a store that numbers its trips anew."""
        return self.content() + f"copy {self.copy}".encode()

    def observation(self) -> Observation:
        time = datetime.min + self.time * _MICROSECOND
        if self.clock is not None and (offset := offset_of(self.clock)):
            time = on_clock(time.replace(tzinfo=offset), self.zone or offset)
        return Observation(
            self.segment, time, WEATHERS[self.weather], self.seconds, None, self.copy
        )

    def key(self) -> int:
        """The minute comes first, so that trips in time order fill the key tables in order."""
        return self.time // 60_000_000 << 29 | self.checksum >> 3


_COLUMNS: Final = Trip.__struct_fields__.index("segment")
_Known: TypeAlias = tuple[Trip, dict[bytes, str | None]]
"""A sound trip, and how it may come again."""


class TripTable:
    """Its writes belong in a transaction, all but `tidy`. It reads by the map of `roads`."""

    def __init__(
        self, database: Database, city: CityMap, zone: tzinfo, former_zones: Sequence[tzinfo]
    ) -> None:
        self._database, self.zone, self.former_zones = database, zone, former_zones
        self.roads = Roads(database, city)

    def admit(
        self, batches: Sequence[Sequence[Observation]]
    ) -> tuple[list[Receipt], list[Numbered]]:
        """Stores each batch whole or not at all. Also returns the observations that were new."""
        trips = [[Trip.of(o) for o in batch] for batch in batches]
        keys = {trip.key() for some in trips for trip in some}
        if (former := self.roads.former_ids()) or self.former_zones:
            for o in chain.from_iterable(batches):
                if o.segment in former or self.former_zones:
                    forms = self._forms(o, former.get(o.segment, ()))
                    keys.update(Trip.of(form).key() for form in forms)
        keys.update(_id_key(o.id) for batch in batches for o in batch if o.id)
        sound = [trip for trip in self._with_keys(keys) if trip.content()]
        chosen = _chosen_names(batches) if any(t.repeat and t.id for t in sound) else set()
        known = [(trip, self._as_sent_again(trip, chosen)) for trip in sound]
        if self.former_zones:
            _number_again(known, [self.zone, *self.former_zones])
        for batch in batches if self.roads.moved else ():
            self._drop_coincidences(known, batch)
        admission = _Admission(known, self.last_number())
        receipts = [admission.add(*pair) for pair in zip(batches, trips, strict=True)]
        generations = self.roads.generations(o.segment for _, o in admission.new)
        for number, o in admission.new:
            admission.changed[number].generation = generations[o.segment]
        self._drop_keys(admission.former_keys)
        put_trips(self._database, admission.changed.values(), KEY_TABLES[0])
        self._database.put(KEY_TABLES[0], admission.plain_keys)
        return receipts, admission.new

    def _forms(self, o: Observation, former_ids: Iterable[int]) -> list[Observation]:
        """As it is, and as it may have been stored under an earlier map or zone."""
        moments = moments_like(o.time, self.zone) if self.former_zones else []
        times = [o.time, *(on_clock(at, zone) for at in moments for zone in self.former_zones)]
        return [replace(o, segment=id, time=at) for id in (o.segment, *former_ids) for at in times]

    def _as_sent_again(self, trip: Trip, chosen: set[str]) -> dict[bytes, str | None]:
        """Each content with which a sound trip may come again, and the id that it would then have.

        A retry has the road's id as it was, and a later export has it as it is now.
        """
        is_as_sent = trip.segment == trip.sent_as and (trip.clock is None or not self.former_zones)
        if is_as_sent and not (trip.repeat and trip.id):
            return {trip.content(): trip.id}
        o, found = trip.observation(), dict[bytes, str | None]()
        names = [_name(form) for form in self._forms(o, [trip.sent_as])]
        if trip.repeat and trip.id:  # it got its id later, perhaps under a third map
            names += [name for name in _MADE_NAME.findall(trip.id) if name not in chosen]
        for form in (replace(o, segment=trip.sent_as), o):
            id = trip.id
            for name in names:
                id = id and id.replace(name, _name(form))
            found[Trip.of(form).content()] = id
        return found

    def _drop_coincidences(self, known: list[_Known], batch: Sequence[Observation]) -> None:
        """Where a road has taken over an id, its rows may equal the last holder's by chance.

        If both the row and the trip have an id, the ids tell whether they are one.
        """
        for are_named in (False, True):
            if rows := [o for o in batch if bool(o.id and _name(o) not in o.id) == are_named]:
                for trip, ids in self._coincidences(known, rows):
                    if not (are_named and trip.id):
                        ids.pop(trip.content(), None)

    def _coincidences(self, known: list[_Known], batch: Sequence[Observation]) -> list[_Known]:
        """The trips that equal some of the rows under a former id, but are not those rows.

        Rows are those trips only in a log from before the change, where most rows match, up to the
        last that does. Rows that match by the present ids may be of another part or file, so they
        count against it only if the matches are few. Few matches must also be a possible retry.
        """
        now = self.roads.now
        present = {c for trip, ids in known for c in ids if _segment_in(c) == now(trip.road)}
        moved = [(trip, ids) for trip, ids in known if now(trip.road) != trip.sent_as]
        former = {trip.content() for trip, _ in moved if self.roads.has(trip.sent_as)}
        taken = {_segment_in(content) for content in former}
        judged = [o for o in batch if o.segment in taken]
        rows = [(o.wall_time, Trip.of(o).content()) for o in judged]
        if not (matches := [(time, content) for time, content in rows if content in former]):
            return []
        until = max(matches)[0]
        rivals = [content for time, content in rows if time <= until]
        others = [content in former for content in rivals if content not in present]
        matched = {content for _, content in matches}
        equals = [(trip, ids) for trip, ids in moved if trip.content() in matched]
        is_new_source = all(o.id for o in judged) and not any(trip.id for trip, _ in equals)
        is_old = (sum(others) >= FEWEST_MATCHES and sum(others) > len(others) / 2) or (
            len(matches) > max(len(rivals) / 2, len(rivals) - len(others)) and not is_new_source
        )
        if not is_old:
            return equals
        compared = set(rivals)
        if len(judged) < FEWEST_MATCHES * len({o.segment for o in judged}):
            # With so few rows a road, most of those that differ are on roads with no match.
            compared.update(Trip.of(o).content() for o in batch if o.segment not in taken)
        by_chance = self._by_chance(set(map(_unpacked, compared)), set(map(_unpacked, matched)))
        return [(trip, ids) for trip, ids in equals if _unpacked(trip.content()) in by_chance]

    def _by_chance(self, rows: set[Content], matched: set[Content]) -> set[Content]:
        """The matches that are no repeats, though most rows match."""
        differing = self._differing(rows, matched)
        if not chance.contradict(rows, matched, differing, self._former_near):
            return set()
        return matched - chance.surely_repeated(rows, matched, differing)

    def _differing(self, rows: set[Content], matched: set[Content]) -> set[Place]:
        """Where they stand in the place of other trips, of a road that had their id."""
        if len(places := {(row[0], row[1]) for row in rows - matched}) < FEWEST_MATCHES:
            return set()
        sql = "SELECT sent_as, time, weather, seconds, generation FROM trips"
        ids = ",".join({str(place[0]) for place in places})
        sql += f" WHERE time BETWEEN ? AND ? AND sent_as IN ({ids})"
        times = [place[1] for place in places]
        stored = self._database.select(sql, min(times), max(times))
        former = (row[:4] for row in stored if self.roads.now((row[0], row[4])) != row[0])
        return places & {row[:2] for row in former if row not in rows}

    def _former_near(self, rows: set[Content]) -> list[Content]:
        """The trips nearest to their times, of the roads that had their ids."""
        ids, times = ",".join({str(row[0]) for row in rows}), sorted(row[1] for row in rows)
        sql = f"SELECT * FROM trips WHERE sent_as IN ({ids}) ORDER BY abs(time - ?) LIMIT ?"
        found = self._database.select(sql, times[len(times) // 2], _MOST_NEAR)
        former = (t for t in self._read(found) if self.roads.now(t.road) != t.sent_as)
        return [_unpacked(content) for trip in former if (content := trip.content())]

    def delete(self, trips: Sequence[Trip]) -> None:
        self._database.delete("trips", "number = ?", [(trip.number,) for trip in trips])
        sound = [trip for trip in trips if trip.content()]
        plain = [(_id_key(id), t.number) for t in sound if t.id for id in _shorter_ids(t.id)]
        self._drop_keys(_keys(sound) + plain)

    def last_number(self) -> int:
        return self._database.select("SELECT max(number) FROM trips")[0][0] or 0

    def tidy(self) -> None:
        for (table, larger), most in zip(pairwise(KEY_TABLES), _MOST_KEYS, strict=True):
            if self._database.select(f"SELECT count(*) FROM {table}")[0][0] <= most:
                return
            with self._database.transaction():
                if larger == KEY_TABLES[-1]:
                    self._database.may_change_all()
                self._database.select(f"INSERT OR IGNORE INTO {larger} SELECT * FROM {table}")
                self._database.select(f"DELETE FROM {table}")

    def named(self, ids: Iterable[str]) -> list[Trip]:
        """A trip that was sent both with its source and without has a key for each id."""
        names = {name for id in ids for name in (id, hashed_id(id))}
        found = self._with_keys(map(_id_key, names))
        return [t for t in found if t.id and not names.isdisjoint((t.id, *_shorter_ids(t.id)))]

    def contents_like(self, trips: Iterable[Trip]) -> set[bytes]:
        """Includes the content of each of those that has an equal in the table."""
        return {t.content() for t in self._with_keys({t.key() for t in trips if t.content()})}

    def numbered(self, numbers: Sequence[int]) -> list[Trip]:
        return self._read(self._database.where_in("SELECT * FROM trips WHERE number IN", numbers))

    def scan(
        self, segments: Collection[int] | None = None, since: int = -(2**63), until: int = 2**63 - 1
    ) -> Iterator[list[Trip]]:
        """In order of arrival, a few at a time. The caller may delete them as it goes."""
        sql = "SELECT * FROM trips WHERE number > ? AND time BETWEEN ? AND ?"
        if segments is not None:
            segments = set(segments)
            if len(stored := self.roads.sent_as(segments)) <= _SEGMENTS_A_SCAN:
                sql += f" AND sent_as IN ({','.join(map(str, stored))})"
        sql, after = f"{sql} ORDER BY number LIMIT {_ROWS_A_SCAN}", 0
        while rows := self._database.select(sql, after, since, until):
            trips = self._read(rows)
            yield trips if segments is None else [t for t in trips if t.segment in segments]
            after = max(after + 1, rows[-1][0])

    def _read(self, rows: Iterable[Row]) -> list[Trip]:
        trips, moved = [Trip(*row) for row in rows], self.roads.moved
        for trip in trips:
            now = moved.get((trip.sent_as, trip.generation), trip.sent_as)
            trip.segment, trip.set_aside = (trip.sent_as, True) if now is None else (now, False)
            trip.zone = self.zone
        return trips

    def _drop_keys(self, keys: list[tuple[int, int]]) -> None:
        for table in KEY_TABLES:
            self._database.delete(table, "key = ? AND number = ?", sorted(keys))

    def _with_keys(self, keys: Iterable[int]) -> list[Trip]:
        wanted, found = sorted(keys), dict[int, Row]()
        for table in KEY_TABLES:
            if self._database.select(f"SELECT 1 FROM {table} LIMIT 1"):
                sql = f"SELECT trips.* FROM {table} CROSS JOIN trips USING (number) WHERE key IN"
                found |= {row[0]: row for row in self._database.where_in(sql, wanted)}
        return self._read(found.values())


class _Admission:
    """Matches arriving observations with the stored trips that they may be, and with each other."""

    def __init__(self, known: Iterable[_Known], last_number: int) -> None:
        self.changed: dict[int, Trip] = {}
        self.new: list[Numbered] = []
        self.former_keys: list[tuple[int, int]] = []
        """Those of ids that were replaced."""
        self.plain_keys: list[tuple[int, int]] = []
        """Those of ids that were sent with no source, for trips that are stored with one."""
        self._numbers = count(last_number + 1)
        self._named: dict[str, set[bytes]] = {}
        self._equal: dict[bytes, list[Trip]] = {}
        self._repeats: set[tuple[bytes, int]] = set()
        self._by_id: dict[tuple[bytes, str], Trip] = {}
        self._sourced: dict[tuple[bytes, str], int] = {}
        """The ids that stored trips would have without their source, and their numbers."""
        self._taken: dict[tuple[bytes, str], int] = {}
        """How many of the equal trips are known to have this label already."""
        for trip, ids in sorted(known, key=lambda one: one[0].number):
            if trip.id and trip.clock is None and trip.content() in ids:
                # Release 0.5.0 rounded a seventh decimal up, where it is now cut off.
                cut = _CONTENT.pack(trip.sent_as, trip.time - 1, trip.weather, trip.seconds)
                ids[cut] = trip.id
            for content, id in ids.items():
                self._equal.setdefault(content, []).append(trip)
                self._repeats.add((content, trip.repeat))
                if id:
                    self._named.setdefault(id, set()).add(content)
                    self._index(trip, content, id)

    def _index(self, trip: Trip, content: bytes, id: str) -> None:
        self._by_id[content, id] = trip
        for plain in _shorter_ids(id, content):
            self._sourced.setdefault((content, plain), trip.number)

    def add(self, batch: Sequence[Observation], trips: Sequence[Trip]) -> Receipt:
        contents = [_CONTENT.pack(t.sent_as, t.time, t.weather, t.seconds) for t in trips]
        named: dict[str, bytes] = {}
        conflicts = [
            place
            for place, (o, content) in enumerate(zip(batch, contents, strict=True))
            if o.id and content not in (self._named.get(o.id) or [named.setdefault(o.id, content)])
        ]
        if conflicts:
            return Receipt(0, 0, batch[conflicts[0]].id, conflicts)
        known = []
        for place, (o, trip, content) in enumerate(zip(batch, trips, contents, strict=True)):
            before = len(self.new)
            if content in self._equal:
                self._match(o, trip, content)
            else:
                self._store(o, trip, content)
            if len(self.new) == before:
                known.append(place)
        stored = len(batch) - len(known)
        return Receipt(stored, len(known), known=known if stored else [])

    def _store(self, o: Observation, trip: Trip, content: bytes) -> None:
        trip.number = number = next(self._numbers)
        equal = self._equal.setdefault(content, [])
        trip.copy = equal[-1].copy + 1 if equal else 0
        equal.append(trip)
        self.new.append((number, o if o.repeat == trip.copy else replace(o, repeat=trip.copy)))
        self._label(o, trip, content)

    def _match(self, o: Observation, trip: Trip, content: bytes) -> None:
        label = "id" if o.id else "repeat" if o.repeat else "sent"
        if o.id in self._named or (label == "repeat" and (content, o.repeat) in self._repeats):
            return
        if o.id and (number := self._sourced.get((content, o.id))):
            self.plain_keys.append((_id_key(o.id), number))
            return
        if same := (o.id and self._renamed(o.id, content)) or self._without(label, content):
            self._label(o, same, content)
        else:
            self._store(o, trip, content)

    def _renamed(self, id: str, content: bytes) -> Trip | None:
        """The stored trip that has this id with no source, or hashed. It takes the whole id."""
        plain = _shorter_ids(id, content)
        hashed = ((hashed_id(name), name) for name in (id, *plain))
        for former, name in (*zip(plain, plain, strict=True), *hashed):
            if trip := self._by_id.pop((content, former), None):
                self.former_keys.append((_id_key(trip.id or former), trip.number))
                self.plain_keys.append((_id_key(name), trip.number))
                return trip
        return None

    def _label(self, o: Observation, trip: Trip, content: bytes) -> None:
        if o.id:
            trip.id, self._named[o.id] = o.id, {content}
            self._index(trip, content, o.id)
        elif o.repeat:
            trip.repeat = o.repeat
            self._repeats.add((content, o.repeat))
        else:
            trip.sent = True
        self.changed[trip.number] = trip

    def _without(self, label: str, content: bytes) -> Trip | None:
        equal, place = self._equal[content], self._taken.get((content, label), 0)
        while place < len(equal) and getattr(equal[place], label):
            place += 1
        self._taken[content, label] = place
        return equal[place] if place < len(equal) else None


def _number_again(known: list[_Known], zones: Sequence[tzinfo]) -> None:
    """A file's equal rows are numbered by the city's clock, on which autumn repeats an hour.

    So trips of that hour which another zone numbered take the lowest numbers that are free.
    The first of `zones` is the present one.
    """

    def is_misnumbered(trip: Trip) -> bool:
        time = trip.observation().time
        repeats = [len(moments_like(on_clock(time, zone), zone)) > 1 for zone in zones]
        is_as_sent = trip.clock is None or (trip.clock == clock_of(time) and repeats[0])
        return any(repeats) and not is_as_sent

    taken: set[tuple[bytes, str, str]] = set()

    def number(content: bytes, series: str, own: str | None) -> str:
        wanted = chain([own] if own else [], map(str, count(1)))
        free = next(n for n in wanted if (content, series, n) not in taken)
        taken.add((content, series, free))
        return free

    for anew, _, trip, ids in sorted((is_misnumbered(t), t.number, t, ids) for t, ids in known):
        if trip.repeat:
            content = Trip.of(trip.observation()).content()
            trip.repeat = int(number(content, "", None if anew else str(trip.repeat)))
        for content, id in ids.items():
            if id and _made_name(id, content):
                series, own = id.rsplit("/", 1)
                ids[content] = f"{series}/{number(content, series, None if anew else own)}"


def put_trips(database: Database, trips: Collection[Trip], key_table: str) -> None:
    database.put("trips", [astuple(trip)[:_COLUMNS] for trip in trips])
    database.put(key_table, sorted(_keys(trips)))


def count_trips(database: Database) -> int:
    rows: int = database.select("SELECT count(*) FROM trips")[0][0]
    return rows


def index_again(database: Database) -> None:
    """Inside a transaction."""
    database.may_change_all()
    for table in KEY_TABLES:
        database.delete(table)
    for rows in database.stream("SELECT * FROM trips"):
        sound = [trip for row in rows if (trip := Trip(*row)).content()]
        database.put(KEY_TABLES[-1], sorted(_keys(sound)))


def observations(trips: Iterable[Trip]) -> list[Numbered]:
    """Leaves out those that are set aside, and those whose checksum fails."""
    sound = []
    for trip in trips:
        if not trip.content():
            _log.warning("stored trip %d is damaged, and does not count", trip.number)
        elif not trip.set_aside:
            sound.append((trip.number, trip.observation()))
    return sound


def microseconds(time: datetime) -> int:
    return (time - datetime.min) // _MICROSECOND


def hashed_id(id: str) -> str:
    """All that store format 1 kept of an id that came from a file."""
    return f"imported/x{crc32(id.encode()):08x}"


def _name(o: Observation) -> str:
    """The part of an id that an import with a source makes from a row that has none."""
    return f"/{row_name(row_text(o.segment, o.time, o.weather, o.seconds))}/"


def _made_name(id: str, content: bytes) -> re.Match[str] | None:
    """Where the id has that row's name. A sender's own id may merely look as if it did."""
    if not (found := _MADE_NAME.search(id)):
        return None
    segment, time, weather, seconds = _CONTENT.unpack(content)
    o = Observation(segment, datetime.min + time * _MICROSECOND, WEATHERS[weather], seconds)
    return found if found[0] == _name(o) else None


def _chosen_names(batches: Sequence[Sequence[Observation]]) -> set[str]:
    """The parts of their ids that look like a row's name, but are the sender's own."""
    sent = chain.from_iterable(batches)
    ids = ((o, "/" + o.id.removesuffix(".0")) for o in sent if o.id)  # as a source would have them
    return {name for o, id in ids for name in _MADE_NAME.findall(id) if name != _name(o)}


def _unpacked(content: bytes) -> Content:
    return _CONTENT.unpack(content)


def _segment_in(content: bytes) -> int:
    return int(_CONTENT.unpack(content)[0])


def _shorter_ids(id: str, content: bytes = b"") -> list[str]:
    """What follows each slash, as a source's name may have some too, with or without a `.0`.

    In an id that an import made from `content`, all that comes before the row's name is the source.
    """
    made = _made_name(id, content) if content else None
    parts = id[made.start() if made else 0 :].split("/")
    found = ["/".join(parts[first:]) for first in range(1, len(parts))]
    if id.endswith(".0") and parts[-1][:-2].isdigit():
        found += [name[:-2] for name in (id, *found)]
    elif parts[-1].isdigit() and not made:
        found += [f"{name}.0" for name in found]
    return found


def _id_key(id: str) -> int:
    return ~crc32(id.encode())


def _keys(trips: Collection[Trip]) -> list[tuple[int, int]]:
    by_content = [(trip.key(), trip.number) for trip in trips]
    return by_content + [(_id_key(trip.id), trip.number) for trip in trips if trip.id]
