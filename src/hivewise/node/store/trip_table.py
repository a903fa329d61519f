"""The stored trips, and the rule for when two observations are the same trip.

Observations with equal segment, time, weather and seconds are one trip, unless one way of sending
tells them apart: different ids, equal rows within a file, or separate sends with no id. So a row
has a label for each of the three ways, and an observation takes a row whose label is still free.
"""

import logging
import struct
from collections.abc import Collection, Iterable, Iterator, Sequence
from datetime import datetime, timedelta
from itertools import count, pairwise
from typing import Final, TypeAlias
from zlib import crc32

import msgspec
from msgspec.structs import astuple

from hivewise.model.context import WEATHERS
from hivewise.model.observation import Observation
from hivewise.node.store.database import KEY_TABLES, Database

_CONTENT: Final = struct.Struct("<qqBd")
_MICROSECOND: Final = timedelta(microseconds=1)
_WEATHER_CODES: Final = {weather: code for code, weather in enumerate(WEATHERS)}
_MOST_KEYS: Final = (50_000, 1_000_000)
"""In the first two key tables. Keys that went straight to a large table would each rewrite a page
of it at every commit, so they move there in sorted bulk."""
_ROWS_A_SCAN: Final = 10_000

_log = logging.getLogger(__name__)

Numbered: TypeAlias = tuple[int, Observation]


class Receipt(msgspec.Struct, frozen=True):
    stored: int
    duplicates: int
    conflict: str | None = None
    """An id that already names a different observation. If so, none of the batch was stored."""
    conflicts: list[int] = []
    """The places in the batch of all such observations."""


class Trip(msgspec.Struct, gc=False):
    """One row. Numbers follow the order of arrival."""

    number: int
    segment: int
    time: int
    weather: int
    seconds: float
    checksum: int
    id: str | None = None
    repeat: int = 0
    sent: bool = False

    @classmethod
    def of(cls, o: Observation) -> "Trip":
        content = o.segment, microseconds(o.time), _WEATHER_CODES[o.weather], float(o.seconds)
        return cls(0, *content, crc32(_CONTENT.pack(*content)))

    def content(self) -> bytes:
        """Empty if the row is damaged."""
        try:
            content = _CONTENT.pack(self.segment, self.time, self.weather, self.seconds)
        except struct.error:
            return b""
        return content if crc32(content) == self.checksum else b""

    def observation(self) -> Observation:
        time = datetime.min + self.time * _MICROSECOND
        return Observation(self.segment, time, WEATHERS[self.weather], self.seconds)

    def key(self) -> int:
        """The minute comes first, so that trips in time order fill the key tables in order."""
        return self.time // 60_000_000 << 29 | self.checksum >> 3


class TripTable:
    """Its writes belong in a transaction, all but `tidy`."""

    def __init__(self, database: Database) -> None:
        self._database = database

    def admit(
        self, batches: Sequence[Sequence[Observation]]
    ) -> tuple[list[Receipt], list[Numbered]]:
        """Stores each batch whole or not at all. Also returns the observations that were new."""
        trips = [[Trip.of(o) for o in batch] for batch in batches]
        keys = {trip.key() for some in trips for trip in some}
        keys.update(_id_key(o.id) for batch in batches for o in batch if o.id)
        admission = _Admission(self._with_keys(keys), self.last_number())
        receipts = [admission.add(*pair) for pair in zip(batches, trips, strict=True)]
        self.put(admission.changed.values())
        return receipts, admission.new

    def put(self, trips: Collection[Trip]) -> None:
        self._database.put("trips", [astuple(trip) for trip in trips])
        self._database.put(KEY_TABLES[0], sorted(_keys(trips)))

    def delete(self, trips: Sequence[Trip]) -> None:
        self._database.delete("trips", "number = ?", [(trip.number,) for trip in trips])
        keys = sorted(_keys([trip for trip in trips if trip.content()]))
        for table in KEY_TABLES:
            self._database.delete(table, "key = ? AND number = ?", keys)

    def last_number(self) -> int:
        return self._database.select("SELECT max(number) FROM trips")[0][0] or 0

    def tidy(self) -> None:
        for (table, larger), most in zip(pairwise(KEY_TABLES), _MOST_KEYS, strict=True):
            if self._database.select(f"SELECT count(*) FROM {table}")[0][0] <= most:
                return
            with self._database.transaction():
                self._database.select(f"INSERT OR IGNORE INTO {larger} SELECT * FROM {table}")
                self._database.select(f"DELETE FROM {table}")

    def named(self, ids: Iterable[str]) -> list[Trip]:
        names = {name for id in ids for name in (id, hashed_id(id))}
        return [trip for trip in self._with_keys(map(_id_key, names)) if trip.id in names]

    def numbered(self, numbers: Sequence[int]) -> list[Numbered]:
        rows = self._database.where_in("SELECT * FROM trips WHERE number IN", numbers)
        return observations(Trip(*row) for row in rows)

    def scan(
        self, segments: Collection[int] | None = None, since: int = -(2**63), until: int = 2**63 - 1
    ) -> Iterator[list[Trip]]:
        """In order of arrival, a few at a time. The caller may delete them as it goes."""
        sql = "SELECT * FROM trips WHERE number > ? AND time BETWEEN ? AND ?"
        values: list[object] = [since, until]
        if segments is not None:
            sql += " AND segment IN (SELECT value FROM json_each(?))"
            values.append(msgspec.json.encode(list(segments)).decode())
        sql, after = f"{sql} ORDER BY number LIMIT {_ROWS_A_SCAN}", 0
        while rows := self._database.select(sql, after, *values):
            yield [Trip(*row) for row in rows]
            after = max(after + 1, rows[-1][0])

    def _with_keys(self, keys: Iterable[int]) -> list[Trip]:
        wanted, found = sorted(keys), dict[int, Trip]()
        for table in KEY_TABLES:
            if self._database.select(f"SELECT 1 FROM {table} LIMIT 1"):
                sql = f"SELECT trips.* FROM {table} CROSS JOIN trips USING (number) WHERE key IN"
                found |= {row[0]: Trip(*row) for row in self._database.where_in(sql, wanted)}
        return list(found.values())


class _Admission:
    """Matches arriving observations with the stored trips that they may be, and with each other."""

    def __init__(self, known: Iterable[Trip], last_number: int) -> None:
        self.changed: dict[int, Trip] = {}
        self.new: list[Numbered] = []
        self._numbers = count(last_number + 1)
        self._named: dict[str, bytes] = {}
        self._equal: dict[bytes, list[Trip]] = {}
        self._repeats: set[tuple[bytes, int]] = set()
        self._hashed: dict[tuple[bytes, str], Trip] = {}
        self._taken: dict[tuple[bytes, str], int] = {}
        """How many of the equal trips are known to have this label already."""
        for trip in known:
            if content := trip.content():
                self._equal.setdefault(content, []).append(trip)
                self._repeats.add((content, trip.repeat))
                if trip.id:
                    self._named[trip.id] = content
                    self._hashed[content, trip.id] = trip

    def add(self, batch: Sequence[Observation], trips: Sequence[Trip]) -> Receipt:
        contents = [_CONTENT.pack(t.segment, t.time, t.weather, t.seconds) for t in trips]
        named: dict[str, bytes] = {}
        conflicts = [
            place
            for place, (o, content) in enumerate(zip(batch, contents, strict=True))
            if o.id and (self._named.get(o.id) or named.setdefault(o.id, content)) != content
        ]
        if conflicts:
            return Receipt(0, 0, batch[conflicts[0]].id, conflicts)
        before = len(self.new)
        for o, trip, content in zip(batch, trips, contents, strict=True):
            if content in self._equal:
                self._match(o, trip, content)
            else:
                self._store(o, trip, content)
        stored = len(self.new) - before
        return Receipt(stored, len(batch) - stored)

    def _store(self, o: Observation, trip: Trip, content: bytes) -> None:
        trip.number = number = next(self._numbers)
        self._equal.setdefault(content, []).append(trip)
        self.new.append((number, o))
        self._label(o, trip, content)

    def _match(self, o: Observation, trip: Trip, content: bytes) -> None:
        label = "id" if o.id else "repeat" if o.repeat else "sent"
        if o.id in self._named or (label == "repeat" and (content, o.repeat) in self._repeats):
            return
        same = self._hashed.pop((content, hashed_id(o.id)), None) if o.id else None
        if same := same or self._without(label, content):
            self._label(o, same, content)
        else:
            self._store(o, trip, content)

    def _label(self, o: Observation, trip: Trip, content: bytes) -> None:
        if o.id:
            trip.id, self._named[o.id] = o.id, content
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


def observations(trips: Iterable[Trip]) -> list[Numbered]:
    """Leaves out those whose checksum fails."""
    sound = []
    for trip in trips:
        if trip.content():
            sound.append((trip.number, trip.observation()))
        else:
            _log.warning("stored trip %d is damaged, and does not count", trip.number)
    return sound


def microseconds(time: datetime) -> int:
    return (time - datetime.min) // _MICROSECOND


def hashed_id(id: str) -> str:
    """All that store format 1 kept of an id that came from a file."""
    return f"imported/x{crc32(id.encode()):08x}"


def _id_key(id: str) -> int:
    return ~crc32(id.encode())


def _keys(trips: Collection[Trip]) -> list[tuple[int, int]]:
    by_content = [(trip.key(), trip.number) for trip in trips]
    return by_content + [(_id_key(trip.id), trip.number) for trip in trips if trip.id]
