"""The stored observations, and the keys by which they are found.

A row has a key for its road and time, and one for each name. The latest rows have none yet,
and are searched one by one, so that storing one observation changes as few pages as it can.
"""

from collections import Counter, OrderedDict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from datetime import datetime, timedelta, tzinfo
from itertools import pairwise
from typing import Final, NamedTuple
from zlib import crc32

from msgspec.structs import astuple, replace

from hivewise.model.citymap import CityMap
from hivewise.model.exits import with_exits
from hivewise.model.history import day_of
from hivewise.model.observation import Observation
from hivewise.model.posterior import STEP
from hivewise.node.store.rows.duplicates import Admission, Arrival, hashed_id
from hivewise.node.store.rows.duplicates import Receipt as Receipt
from hivewise.node.store.rows.erased import ErasedRows
from hivewise.node.store.rows.observation import Form, RoadKey, name_of, on_clock, time_of
from hivewise.node.store.rows.observation import Numbered as Numbered
from hivewise.node.store.rows.observation import Trip as Trip
from hivewise.node.store.rows.observation import microseconds as microseconds
from hivewise.node.store.rows.ride_legs import MAY_BE_OF_RIDE, is_of_ride
from hivewise.node.store.rows.roads import AppIds, Meaning, Roads
from hivewise.node.store.sqlite.database import Database, Row
from hivewise.node.store.sqlite.schema import KEY_TABLES, NAME

_MOST_KEYS: Final = (50_000, 1_000_000)
"""In the first two key tables. Keys that went straight to a large table would each rewrite a page
of it at every commit, so they move there in sorted bulk."""
_KEYED_EVERY: Final = 1024
"""Every row has its keys, up to the last whose number is a multiple of this."""
_UNKEYED: Final = (
    f"FROM trips WHERE number > (SELECT max(number) FROM trips) / {_KEYED_EVERY} * {_KEYED_EVERY}"
)
_RELEARNED_AN_EXIT: Final = 256
_MOST_JOURNEYS: Final = 50_000
"""So many may be under way at once."""
_ROWS_A_PUT: Final = 1000
"""So many stay in the processor's cache while they are turned into columns and back."""
_ROWS_A_SCAN: Final = 10_000
_NAMES_A_STATEMENT: Final = 1000
_HOUR_US: Final = 3_600_000_000
_ROAD_SHIFT: Final = 39
_COLUMNS: Final = Trip.__struct_fields__[: Trip.__struct_fields__.index("segment")]


class Admitted(NamedTuple):
    receipts: list[Receipt]
    new: list[Arrival]
    retold: set[RoadKey]
    """The roads of stored observations that have now been told a mode, pause, source or journey."""


class TripTable:
    """Its writes belong in a transaction, all but `tidy`."""

    def __init__(self, database: Database, roads: Roads, zone: tzinfo) -> None:
        self._database, self.roads, self.zone = database, roads, zone
        self._last_times: dict[RoadKey, dict[str | None, int]] = {}
        self._late_exits = Counter[RoadKey]()
        self._last_legs = OrderedDict[int, int]()
        self._latest: int | None = None
        """No stored time is later than this."""
        self._rides: dict[str, tuple[int, int]] | None = None
        """The numbers between which each ride's rows lie, once a ride has been looked up."""

    def by_clock(self, zone: tzinfo) -> "TripTable":
        """For reading the rows as another calendar would."""
        return TripTable(self._database, self.roads, zone)

    def admit(
        self, batches: Sequence[Sequence[Observation]], ids: AppIds | None, erased: ErasedRows
    ) -> Admitted:
        """Stores each batch whole or not at all."""
        sent = {id for batch in batches for o in batch for id in (o.segment, o.next_segment)}
        meant = {id: self.roads.meaning(id, ids) for id in sent if id is not None}
        arrivals = [[self._arrival(o, meant[o.segment]) for o in batch] for batch in batches]
        every = self._not_after_all([one for some in arrivals for one in some])
        forms = [form for one in every for form in one.forms]
        forms += [form for one in every for form in one.former_forms]
        names = [name_of(o.source, o.id) for batch in batches for o in batch if o.id]
        stored = {trip.number: trip for trip in self._find(forms, names) if trip.content()}
        last, taken = self.last_number(), Counter[int]()

        def both(one: Arrival) -> Iterator[Form]:
            for has_offset in False, True:
                yield from self._forms(one.observation, one.trip, one.trip.road, has_offset)

        def is_erased(one: Arrival) -> bool:
            return erased.has(one, meant[one.trip.sent_as].row, self.roads, both(one), taken)

        def is_unsure(one: Arrival) -> bool:
            return bool(erased.periods.kept) and erased.is_unsure_of(one.observation, both(one))

        admission = Admission(stored.values(), last, is_erased, is_unsure)
        receipts = [admission.add(some) for some in arrivals]
        new, before = [one.trip for one in admission.new], admission.relabelled.values()
        changed = [stored[trip.number] for trip in before]
        self.roads.note(new, meant.values())
        for one in admission.new:
            if (exit := one.observation.next_segment) is not None:
                one.trip.exit = self.roads.note_exit(one.trip.road, *meant[exit][:2])
        self._drop_keys(before)
        keys = keys_of(changed)
        if last // _KEYED_EVERY < (last + len(new)) // _KEYED_EVERY:
            unkeyed = self._read(self._database.select(f"SELECT * {_UNKEYED}"))
            keys += keys_of(trip for trip in unkeyed if trip.number not in admission.relabelled)
            keys += [(_key(one.forms[0]), one.trip.number) for one in admission.new]
            keys += _name_keys(new)
        put_trips(self._database, changed + new)
        self._database.put(KEY_TABLES[0], sorted(keys))
        for trip in changed + new if self._last_times else ():
            self._last_times.pop(trip.road, None)
        if self._rides is not None:
            for trip in filter(is_of_ride, changed + new):
                numbers = *self._rides.get(trip.journey or "", ()), trip.number
                self._rides[trip.journey or ""] = min(numbers), max(numbers)
        pairs = zip(before, changed, strict=True)
        retold = {a.road for a, b in pairs if _told(a) != _told(b)}
        return Admitted(receipts, admission.new, retold)

    def _not_after_all(self, arrivals: list[Arrival]) -> list[Arrival]:
        """Most of a log that is imported in order is later than any stored row, and so is new."""
        if self._latest is None and len(arrivals) > _KEYED_EVERY:  # worth a pass over the table
            self._latest = self.last_time()
        if (latest := self._latest) is None:
            return arrivals
        self._latest = max([latest, *(one.trip.time for one in arrivals)])
        # A row with an offset may be stored by another clock.
        return [
            a
            for a in arrivals
            if a.trip.time <= latest or a.trip.clock or len(a.forms) > 1 or a.former_forms
        ]

    def _arrival(self, o: Observation, meaning: Meaning) -> Arrival:
        if o.time.tzinfo and (time := on_clock(o.time, self.zone)) is not o.time:
            o = replace(o, time=time)
        trip = Trip.of(o)
        trip.generation, trip.zone = meaning.key[1], self.zone
        if meaning.row.segment is not None:
            trip.segment = meaning.row.segment
        own = trip.form()
        forms: tuple[Form, ...] = (own,)
        for road, has_offset in meaning.same:
            if road != own[0] or has_offset != own[1]:
                forms = *forms, *self._forms(o, trip, road, has_offset)
        if o.map_told or not (meaning.former or meaning.since):
            return Arrival(o, trip, forms)
        former = [form for kind in meaning.former for form in self._forms(o, trip, *kind)]
        is_early = day_of(o.time) < meaning.since or any(
            trip.time <= last and (not source or not o.source or source == o.source)
            for road, _ in meaning.former
            for source, last in self._last_on(road).items()
        )
        return Arrival(o, trip, forms, former, is_early)

    def _forms(self, o: Observation, trip: Trip, road: RoadKey, has_offset: bool) -> list[Form]:
        """A time with an offset equals one without if the city's clock shows both alike."""
        times = {trip.form()[2] if has_offset else trip.time}
        if has_offset and trip.clock is None:  # autumn repeats an hour
            offsets = (self.zone.utcoffset(o.time.replace(fold=fold)) for fold in (0, 1))
            times = {trip.time - (by or timedelta()) // timedelta.resolution for by in offsets}
        return [(road, has_offset, time, trip.weather, trip.seconds) for time in sorted(times)]

    def _last_on(self, road: RoadKey) -> dict[str | None, int]:
        """The time of each source's last observation on a road, by the city's clock."""
        if road not in self._last_times:
            last = dict[str | None, int]()
            for trips in self.on_roads([road]):
                for trip in filter(Trip.content, trips):
                    time = microseconds(trip.observation().wall_time) if trip.clock else trip.time
                    last[trip.source] = max(last.get(trip.source, 0), time)
            self._last_times[road] = last
        return self._last_times[road]

    def journeys_going_on(self, new: Sequence[Trip]) -> set[int]:
        """The last stored leg and the first new one of each, however many rows lie between."""
        firsts, lasts = dict[int, Trip](), dict[int, Trip]()
        for trip in sorted((trip for trip in new if trip.journey), key=lambda trip: trip.time):
            firsts.setdefault(name := hash((trip.source, trip.journey, trip.mode)), trip)
            lasts[name] = trip
        known = self._last_legs
        found = {
            n for name in firsts if name in known for n in (known.pop(name), firsts[name].number)
        }
        known.update((name, trip.number) for name, trip in lasts.items() if trip.exit is None)
        while len(known) > _MOST_JOURNEYS:
            known.popitem(last=False)
        return found

    def join(self, numbers: Sequence[int], city: CityMap) -> list[Trip]:
        """Gives exits to legs that came in separate calls, and returns those legs."""
        trips = [
            t for t in self.numbered(numbers) if t.content() and self.roads.now(t.road) is not None
        ]
        keys, joined = {trip.segment: trip.road for trip in trips}, []
        for trip, o in zip(trips, with_exits([t.observation() for t in trips], city), strict=True):
            if trip.exit is None and o.next_segment is not None:
                trip.exit = self.roads.note_exit(trip.road, keys[o.next_segment])
                joined.append(trip)
        put_trips(self._database, joined)
        return joined

    def worth_learning_again(self, joined: Iterable[Trip]) -> list[RoadKey]:
        """Of the roads of legs that change what was learned, as by showing an exit.

        A road waits for a step's worth of them, and a busy one for more, to bound the work.
        """
        self._late_exits.update(roads := [trip.road for trip in joined])
        late = {road: self._late_exits[road] for road in roads}
        most = {road: _RELEARNED_AN_EXIT * legs for road, legs in late.items() if legs >= STEP}
        due = [road for road, rows in most.items() if self.has_fewer([road], rows)]
        for road in due:
            del self._late_exits[road]
        return due

    def delete(self, trips: Sequence[Trip]) -> None:
        if any(is_of_ride(trip) for trip in trips if trip.content()):
            self._all_rides()  # with these, in case their deletion is undone
        self._database.delete("trips", "number = ?", [(trip.number,) for trip in trips])
        self._drop_keys(trips)
        self._last_times.clear()

    def last_time(self) -> int:
        sql = "SELECT max(time) FROM trips WHERE typeof(time) = 'integer'"
        return self._database.select(sql)[0][0] or 0

    def last_number(self) -> int:
        return self._database.select("SELECT max(number) FROM trips")[0][0] or 0

    def gap_days(self, day: int, last_number: int) -> int:
        """From the last observation up to that day, to the first after it. Huge if none."""
        sql = (
            f"(SELECT {{}}(time) / {24 * _HOUR_US} FROM trips WHERE time {{}} ?1 AND number <= ?2)"
        )
        sql = f"SELECT {sql.format('min', '>=')} - {sql.format('max', '<')}"
        return int(self._database.select(sql, day * 24 * _HOUR_US, last_number)[0][0] or 2**31)

    def tidy(self) -> None:
        for (table, larger), most in zip(pairwise(KEY_TABLES), _MOST_KEYS, strict=True):
            if self._database.select(f"SELECT count(*) FROM {table}")[0][0] <= most:
                return
            with self._database.transaction():
                if larger == KEY_TABLES[-1]:
                    self._database.may_change_all()
                self._database.select(f"INSERT OR IGNORE INTO {larger} SELECT * FROM {table}")
                self._database.select(f"DELETE FROM {table}")

    def named(self, ids: Iterable[str]) -> list[int]:
        """The numbers of the rows that may have those ids, in order. It trusts no key."""
        names = {name.encode() for id in ids for name in (id, hashed_id(id))}
        columns = [f"CAST({column} AS BLOB)" for column in ("id", NAME, "alias")]
        test = "id NOT NULL"
        if len(names) <= _NAMES_A_STATEMENT:
            among = f"IN ({','.join(f'x{name.hex()!r}' for name in names)})"
            test = " OR ".join([*(f"{c} {among}" for c in columns), "source = ''"])
        sql = f"SELECT number, source = '', {','.join(columns)} FROM trips WHERE {test}"
        return [
            number
            for rows in self._database.stream(f"{sql} ORDER BY number")
            for number, is_former, *own in rows
            if not names.isdisjoint(_endings(own[0] or b"") + own if is_former else own)
        ]

    def count_unnamed(self, since: datetime | None, until: datetime | None) -> int:
        """The rows of files that have neither a source nor an id, strictly between those times."""
        sql = "SELECT count(*) FROM trips WHERE repeat AND source IS NULL AND id IS NULL"
        edges = (since or datetime.min, until or datetime.max)
        period = (microseconds(edge.replace(tzinfo=None)) for edge in edges)
        return int(self._database.select(f"{sql} AND time > ? AND time < ?", *period)[0][0])

    def fed_ids(self, stems: Sequence[str]) -> list[str]:
        """Those that are one of the stems, a dash and a second in eight hexadecimal digits."""
        sql = "SELECT id FROM trips WHERE source = 'gtfs' AND substr(id, 1, length(id) - 9) IN"
        rows = self._database.select(f"{sql} ({', '.join('?' * len(stems))})", *stems)
        return [row[0] for row in rows]

    def has_ids_with_no_source(self) -> bool:
        sql = "SELECT 1 FROM trips WHERE id NOT NULL AND source IS NULL"
        return bool(self._database.select(f"{sql} AND NOT ({MAY_BE_OF_RIDE}) LIMIT 1"))

    def of_ride(self, journey: str) -> list[Trip]:
        sql = "SELECT * FROM trips WHERE journey = ? AND number BETWEEN ? AND ?"
        numbers = self._all_rides().get(journey, (0, 0))
        return self._read(self._database.select(sql, journey, *numbers))

    def _all_rides(self) -> dict[str, tuple[int, int]]:
        """Only the first call reads the whole table, since a box may be sent a fleet's rides."""
        if self._rides is None:
            sql = f"SELECT journey, min(number), max(number) FROM trips WHERE {MAY_BE_OF_RIDE}"
            rows = self._database.select(f"{sql} GROUP BY journey")
            self._rides = {name: (first, last) for name, first, last in rows}
        return self._rides

    def contents_like(self, trips: Iterable[Trip]) -> set[bytes]:
        """Includes the content of each of those that has an equal in the table."""
        clocks = {t.sent_as: self.roads.clocks(t.sent_as) for t in trips if t.content()}
        alike = (replace(t, clock=c) for t in trips if t.content() for c in clocks[t.sent_as])
        return {trip.content() for trip in self._find([t.form() for t in alike], ())}

    def numbered(self, numbers: Sequence[int]) -> list[Trip]:
        return self._read(self._database.where_in("SELECT * FROM trips WHERE number IN", numbers))

    def on_roads(
        self, roads: Iterable[RoadKey], hours: Collection[int] = ()
    ) -> Iterator[list[Trip]]:
        """Those stored by now, in order of arrival. It takes no longer in a larger store.

        With `hours` of the day, it leaves out the rows that are surely in others.
        """
        test = f"clock OR time / {_HOUR_US} % 24 IN ({','.join(map(str, hours))})" if hours else "1"
        numbers = sorted({n for road in roads for n in self._numbers_on(road, test=test)})
        parts = (numbers[n : n + _ROWS_A_SCAN] for n in range(0, len(numbers), _ROWS_A_SCAN))
        return map(self.numbered, parts)

    def near_in_time(self, trips: Collection[Trip], roads: Iterable[RoadKey]) -> list[Trip]:
        """The rows on those roads that may be of the same journeys as these."""
        hours = {
            t.time // _HOUR_US + n for t in trips for n in range(-2, 3 + int(t.seconds) // 3600)
        }
        test = f"time / {_HOUR_US} IN ({','.join(map(str, hours))})"
        return self.numbered(
            sorted({n for road in roads for n in self._numbers_on(road, test=test)})
        )

    def last_on(self, roads: Collection[RoadKey], but: Collection[int]) -> list[Trip]:
        """The last row to arrive there, and the last that is over two hours from it."""
        found: list[Trip] = []
        test = f"number NOT IN ({','.join(map(str, but))}) AND typeof(time) = 'integer'"
        for _ in range(2):
            if numbers := [n for road in roads for n in self._numbers_on(road, test=test)]:
                found += self.numbered([max(numbers)])
                test += f" AND abs(time - {found[0].time}) > {2 * _HOUR_US}"
        return found

    def has_fewer(self, roads: Iterable[RoadKey], rows: int) -> bool:
        return sum(len(self._numbers_on(road, rows)) for road in roads) < rows

    def has_any(self, road: RoadKey, exit: int | None = None) -> bool:
        return bool(self._numbers_on(road, 1, exit))

    def _numbers_on(
        self, road: RoadKey, most: int = -1, exit: int | None = None, test: str = "1"
    ) -> list[int]:
        keyed = "CROSS JOIN trips USING (number) WHERE key BETWEEN ?3 AND ?4"
        sql = " UNION ALL ".join(
            f"SELECT number {rows} AND sent_as = ?1 AND generation = ?2"
            f" AND (?6 IS NULL OR exit = ?6) AND ({test})"
            for rows in (_UNKEYED, *(f"FROM {table} {keyed}" for table in KEY_TABLES))
        )
        keys = _road_key(road[0]), _road_key(road[0]) + (1 << _ROAD_SHIFT) - 1
        return [
            number
            for (number,) in self._database.select(f"{sql} LIMIT ?5", *road, *keys, most, exit)
        ]

    def roads_at(self, matters: Callable[[datetime], bool]) -> set[RoadKey]:
        """Those with an observation in an hour that matters. That is given the hour's start."""
        hour, hours = f"time / {_HOUR_US}", dict[int, list[int]]()
        for start, clock in self._database.select(f"SELECT DISTINCT {hour}, clock FROM trips"):
            with suppress(OverflowError, TypeError, ValueError):  # the row is damaged
                if matters(time_of(start * _HOUR_US, clock, None)):
                    hours.setdefault(int(clock or 0), []).append(start)
        where = " OR ".join(
            f"ifnull(clock, 0) = {clock} AND {hour} IN ({','.join(map(str, some))})"
            for clock, some in hours.items()
        )
        sql = f"SELECT DISTINCT sent_as, generation FROM trips WHERE {where or 0}"
        return {(sent_as, generation) for sent_as, generation in self._database.select(sql)}

    def scan(
        self, since: int = -(2**63), until: int = 2**63 - 1, *, after: int = 0
    ) -> Iterator[list[Trip]]:
        """In order of arrival, a few at a time. It trusts no key, so it misses nothing."""
        sql = "SELECT * FROM trips WHERE number > ? AND time BETWEEN ? AND ? ORDER BY number"
        while rows := self._database.select(f"{sql} LIMIT {_ROWS_A_SCAN}", after, since, until):
            yield self._read(rows)
            after = max(after + 1, rows[-1][0])

    def _read(self, rows: Iterable[Row]) -> list[Trip]:
        trips, now = [Trip(*row) for row in rows], self.roads.now
        for trip in trips:
            segment = now((trip.sent_as, trip.generation))
            trip.segment, trip.zone = trip.sent_as if segment is None else segment, self.zone
        return trips

    def _drop_keys(self, trips: Collection[Trip]) -> None:
        keys = keys_of(trips)
        damaged = [(n,) for n in {trip.number for trip in trips} - {number for _, number in keys}]
        for table in KEY_TABLES if trips else ():
            if not self._database.select(f"SELECT 1 FROM {table} LIMIT 1"):
                continue
            self._database.delete(table, "key = ? AND number = ?", keys)
            self._database.delete(table, "number = ?", damaged)

    def _find(self, forms: Collection[Form], names: Sequence[str]) -> list[Trip]:
        """The rows with those forms or names, and perhaps others, in order of arrival."""
        wanted = sorted({*map(_key, forms), *map(_name_key, names)})
        found = {row[0]: row for row in self._unkeyed(forms, names)}
        for table in KEY_TABLES:
            if self._database.select(f"SELECT 1 FROM {table} LIMIT 1"):
                sql = f"SELECT trips.* FROM {table} CROSS JOIN trips USING (number) WHERE key IN"
                found |= {row[0]: row for row in self._database.where_in(sql, wanted)}
        return self._read(found[number] for number in sorted(found))

    def _unkeyed(self, forms: Collection[Form], names: Sequence[str]) -> Iterator[Row]:
        if len(forms) + len(names) > _KEYED_EVERY:  # to read them all is then the quicker
            yield from self._database.select(f"SELECT * {_UNKEYED}")
            return
        seconds = list({form[-1] for form in forms})
        for column, values in ("seconds", seconds), (NAME, names), ("alias", names):
            yield from self._database.where_in(f"SELECT * {_UNKEYED} AND {column} IN", values)


def _endings(name: bytes) -> list[bytes]:
    return [name.split(b"/", cuts)[-1] for cuts in range(1, name.count(b"/") + 1)]


def put_trips(database: Database, trips: Sequence[Trip]) -> None:
    """Columns that all of them leave empty are not sent, as that is much of the cost."""
    for start in range(0, len(trips), _ROWS_A_PUT):
        rows = map(astuple, trips[start : start + _ROWS_A_PUT])
        columns = zip(_COLUMNS, zip(*rows, strict=True), strict=False)
        used = {name: cells for name, cells in columns if cells != (None,) * len(cells)}
        database.put(f"trips ({','.join(used)})", list(zip(*used.values(), strict=True)))


def count_trips(database: Database) -> int:
    rows: int = database.select("SELECT count(*) FROM trips")[0][0]
    return rows


def index_again(database: Database) -> None:
    """Inside a transaction."""
    database.may_change_all()
    for table in KEY_TABLES:
        database.delete(table)
    keys: list[tuple[int, int]] = []
    for rows in database.stream("SELECT * FROM trips"):
        keys += keys_of(Trip(*row) for row in rows)
        if len(keys) > _MOST_KEYS[-1] / 2:
            database.put(KEY_TABLES[-1], sorted(keys))
            keys = []
    database.put(KEY_TABLES[-1], sorted(keys))


def keys_of(trips: Iterable[Trip]) -> list[tuple[int, int]]:
    sound = list(filter(Trip.content, trips))
    return sorted([(_key(trip.form()), trip.number) for trip in sound] + _name_keys(sound))


def _told(trip: Trip) -> object:
    return trip.mode, trip.paused, trip.source or None, trip.journey


def _name_keys(trips: Iterable[Trip]) -> list[tuple[int, int]]:
    return [(_name_key(str(n)), t.number) for t in trips if t.id for n in (t.name, t.alias) if n]


def _road_key(sent_as: int) -> int:
    return sent_as % 16_777_213 << _ROAD_SHIFT  # the largest prime of 24 bits


def _key(form: Form) -> int:
    """The road, 25 bits of the minute, and 14 of the rest. Unequal forms may share a key."""
    road, _, time, weather, seconds = form
    rest = (time + weather + int(seconds * 4000)) % 16_381
    return _road_key(road[0]) | (time // 60_000_000 & 0x1FFFFFF) << 14 | rest


def _name_key(name: str) -> int:
    return ~crc32(name.encode())
