"""Knows the rows that were erased, so that neither a longer export nor a retry brings them back.

Each leaves keyed hashes of all that makes it one row: its road, time, weather, seconds, mode and
label. So nothing can be read back, and only a guess at the whole of a row can be confirmed.
A road counts by its junctions and rough length, which outlast new ids, and again by its id and
rough place, which outlast new junctions. For a map that keeps neither, it also counts by its
place, length and heading in the store's own frame. A CSV may also move in a way that nothing
shows, so there it counts by its length alone, for rows from before such a move.

Those names may fit other roads too. So each only unlocks a tag of the very road, and the row's
labels are hashed with that. While a road with that tag is on the map, the row is no other road's.
Up to release 0.9.0 there was no tag, and each label was hashed with each name.

Another map or another export cuts a ride into other legs. Nobody is on two rides at once, so on a
phone a leg also leaves a hash of each few seconds that it took. A box may have a fleet's rides, so
there those have the journey's name in them, and one more has the leg's road, start and end.
Neither has the weather, which a trace does not tell.
Another map may also time more of it, so a ride that is erased whole leaves a hash of its digest.

An erase of everything removes those, but an app may still retry what it once sent. So a second
file keeps one hash for each send and each ride. With an id, that hash has no road in it.
A thief could try every time and road against those. So that erase names the file by its time, and
it is emptied a week later. From then on the time alone keeps out what an app sends from before it.
"""

import os
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from datetime import date, datetime
from functools import lru_cache
from hashlib import blake2b
from itertools import product
from math import floor, log
from pathlib import Path
from typing import Final, TypeAlias

from msgspec.structs import replace

from hivewise.model.citymap import CityMap, Segment, junctions
from hivewise.model.context import MODES, WEATHERS, Mode, Weather
from hivewise.model.history import day_of
from hivewise.model.observation import Observation
from hivewise.node.store.rows.duplicates import Arrival, is_of_file, whole_id
from hivewise.node.store.rows.erased_periods import ErasedPeriods
from hivewise.node.store.rows.former_names import FormerNames
from hivewise.node.store.rows.frame import Frame
from hivewise.node.store.rows.marks import MARK_BYTES, TAIL_BITS, Marks, packed
from hivewise.node.store.rows.new_map import Road, Sighting, describe, unpacked
from hivewise.node.store.rows.observation import Form, Trip, name_of
from hivewise.node.store.rows.ride_legs import is_of_ride, stored_leg
from hivewise.node.store.rows.roads import Roads
from hivewise.node.store.sqlite.database import StoreError, explained
from hivewise.pki.disk import sync_folder

_OF_A_RIDE: Final = ()
_NO_SOURCE: Final = 0
_ANY_ID: Final = 1
"""The two label a row that a log with no source, or one with ids, has yet to list."""
_CELL: Final = 200
"""In a map's units, which are about metres."""
_SPOT: Final = 20
"""A road that has all new ids must lie within one or two of these, or it is another."""
_APPS_ONLY: Final = 1
"""Flipped in the marks of a source that was erased whole. Its files may then be imported anew."""
_REVISION_OF_0_8_0: Final = 10
_RETRY_DAYS: Final = 7
_MOMENT_US: Final = 4_000_000
_AROUND: Final = (0, -1, 1)

_Place: TypeAlias = tuple[object, tuple[int, ...]]
"""A name of a road, and some numbers that may each be one off."""


class ErasedRows:
    def __init__(self, folder: Path, secret: bytes, is_box: bool) -> None:
        self._rows, self._sends = folder / "erased-rows", folder / "erased-sends"
        self._former, self._unhashed = FormerNames(folder), folder / "erased-unhashed"
        self._keyed = blake2b(key=secret, digest_size=MARK_BYTES, person=b"erased rows")
        self._of_rows, self._of_sends = Marks(lambda: [self._rows]), Marks(lambda: [self._sends])
        self._of_dated, self._is_box = Marks(self._dated), is_box
        self.periods = ErasedPeriods(folder)
        self._horizon = 0.0
        """An app's trips from before this `day_of` are left out."""
        self._tags: tuple[object, set[int]] = None, set()
        """A map, and the tags of all its roads."""

    def note_day(self, today: date) -> None:
        """Deletes the hashes that an erase of everything left a week ago."""
        self._horizon = 0.0
        with suppress(OSError, ValueError, StoreError):  # tomorrow or the next start tries again
            for path in self._dated():
                if (at := _time_in(path)).date() > today and path.stat().st_size:
                    # One clock or the other is wrong, so the week counts from now.
                    self._move(path, self._dated_at(datetime.combine(today, at.time())))
                    path.touch(0o600)
            for path in self._dated():
                at, size = _time_in(path), path.stat().st_size
                if size and (today - at.date()).days >= _RETRY_DAYS:
                    os.truncate(path, size := 0)
                    self._of_dated.reread()
                if not size and at.date() <= today:  # a clock may have leapt ahead, and back
                    # With a clock that was behind, hashes stood for trips until that day's end.
                    end = 0 if path.suffix else min(at.toordinal() + 1, today.toordinal())
                    self._horizon = max(self._horizon, day_of(at), end)

    def _dated(self) -> list[Path]:
        return sorted(self._sends.parent.glob("erased-on-*"))

    def _dated_at(self, at: datetime) -> Path:
        return self._sends.with_name(f"erased-on-{at:%Y-%m-%dT%H%M%S}")

    def _move(self, path: Path, dated: Path) -> None:
        self._of_sends.reread()
        self._of_dated.reread()
        if dated.exists():
            self._of_dated.append(dated, path.read_bytes())
            path.unlink()
        else:  # which needs no room
            path.rename(dated)

    def note_map(self, city: CityMap, frame: Frame) -> None:
        """At each start, in case that is the first since 0.8.0. Raises StoreError."""
        if self._rows.exists():
            self._former.keep(city, frame)

    def note_erases(self, revision: int) -> None:
        """For a store that has had some, and was last open under that revision of the model."""
        if revision <= _REVISION_OF_0_8_0:  # which kept no hash of a send
            with suppress(OSError):
                self._unhashed.touch(0o600)

    def keep(
        self, trips: list[Trip], roads: Roads, is_gone: Callable[[str], bool], apps_only: bool
    ) -> None:
        """Before their deletion is committed. `is_gone` tells of a ride. Raises StoreError."""
        marks, names, starts, ends = list[int](), set[int](), set[int](), set[int]()
        for trip in filter(Trip.content, trips):
            if apps_only and not (trip.sent or trip.id):
                continue
            form, row, frame = trip.form(), roads.row(trip.road), roads.last.frame
            if is_of_ride(trip):
                whose, mode = trip.journey if self._is_box else None, trip.mode
                moments = {*range(_moment(form, 0) + 1, _moment(form, 1)), _moment(form, 0.5)}
                marks += [self._of_ride(whose, n, form, mode) for n in moments]
                starts.add(self._of_ride(whose, _moment(form, 0), form, mode))
                ends.add(self._of_ride(whose, _moment(form, 1), form, mode))
                marks += self._of_pass(trip, row, form, (0,), [mode]) if self._is_box else ()
            flip = _APPS_ONLY * (apps_only and not is_of_ride(trip))
            places = _places(trip, row) + _spots(row, frame, (0,))
            if row and row.described and row.described.seen.line is None:
                places += _anywhere(row, (0,))
            tag = _tag(row.described.seen.road, frame) if row and row.described else trip.sent_as
            for place, rough in places:
                head, what = self._head(form, place)
                names.add(head | self._tail(what, rough) ^ tag % (1 << TAIL_BITS))
            marks += [self._of_row(tag, form, trip.mode, label) ^ flip for label in _labels(trip)]
        if marks and not self._rows.exists():
            self._former.keep(None, roads.last.frame)
        self._of_rows.append(self._rows, packed([*marks, *names, *starts & ends]))
        self._of_sends.append(self._sends, self.of_sends(trips, is_gone))

    def sizes(self) -> list[int]:
        """Of the files that `keep` adds to. Raises StoreError."""
        with explained(self._rows):
            return [p.stat().st_size if p.exists() else 0 for p in (self._rows, self._sends)]

    def cut_back(self, sizes: list[int]) -> None:
        """Raises StoreError."""
        files = (self._rows, self._of_rows), (self._sends, self._of_sends)
        for (path, marks), size, now in zip(files, sizes, self.sizes(), strict=True):
            if size < now:
                marks.reread()
                with explained(path):
                    os.truncate(path, size)

    def of_sends(self, trips: Iterable[Trip], is_gone: Callable[[str], bool]) -> bytes:
        """What is left of these even after an erase of everything."""
        marks, rides = list[int](), dict[str, Trip]()
        for trip in trips:
            if (trip.id or trip.sent) and trip.content():
                names = {whole_id(name) for name in (trip.name, trip.alias) if name}
                labels: list[object] = [*names, *[(trip.source or None, trip.sent_as)] * trip.sent]
                marks += [self._of_send(label, trip.form(), trip.mode) for label in labels]
                if is_of_ride(trip):
                    rides[trip.journey or ""] = trip
        for journey, trip in rides.items():
            if is_gone(journey) and (leg := stored_leg(trip)):
                weather = leg.observation.weather
                marks.append(self._of_trace(leg.digest or journey, weather, trip.mode))
        return packed(marks)

    def has(
        self, arrival: Arrival, row: Road, roads: Roads, forms: Iterable[Form], taken: Counter[int]
    ) -> bool:
        """Whether it is an erased row in one of these forms, by the rules of `duplicates.py`.

        As a stored row does, an erased one takes only one arrival with a label that it lacked.
        `taken` counts those. Raises StoreError.
        """
        o, marks = arrival.observation, self._of_rows
        if self._horizon and day_of(o.time) < self._horizon and not is_of_file(o):
            return True
        if not (marks or self._of_dated):
            return False
        forms = list(forms)
        modes, (labels, room) = _modes(o.mode), _sought(o)
        if not is_of_file(o):
            sent = whole_id(name_of(o.source, o.id)) if o.id else (o.source, o.segment)
            # With an id that hash has no road, so it counts only once the row's others have gone.
            files = [one for one in [self._of_dated, *[self._of_sends] * (not o.id)] if one]
            if any(
                one.count(self._of_send(sent, *it)) for one in files for it in product(forms, modes)
            ):
                return True
        if o.journey and is_of_ride(leg := replace(arrival.trip, id=o.id)):
            if any(map(marks.count, self._of_leg_sought(leg, row, forms, modes))):
                return True
            labels, room = [_OF_A_RIDE], []
        near = [
            (form, head, what, size, tails)
            for form, (place, rough) in product(forms, self._places_sought(arrival, row, roads))
            for head, what in [self._head(form, place)]
            if (tails := set(marks.tails(head)))
            for size in product(*[(n, n - 1, n + 1) for n in rough])
        ]
        flips = (0,) if is_of_file(o) else (0, _APPS_ONLY)

        def found(label: object) -> Iterator[int]:
            for (form, head, what, size, tails), mode in product(near, modes):
                for flip in flips:
                    if (tail := self._tail(what, size, mode, label) ^ flip) in tails:
                        rivals = self._untagged_on_others(row, roads, form, mode, label, flip)
                        yield from [head | tail] * (rivals < marks.count(head | tail))
                for tag in map(self._tail(what, size).__xor__, tails):
                    mark = self._of_row(tag, form, mode, label)
                    for one in filter(marks.count, (mark ^ flip for flip in flips)):
                        yield from [one] * (not self._is_another_road(tag, row, roads))

        for label in (*labels, *room) if near else ():
            if (mark := next(found(label), None)) is not None:
                if label in labels:
                    return True
                if taken[mark] < marks.count(mark):
                    taken[mark] += 1
                    return True
        return False

    def _of_leg_sought(
        self, leg: Trip, row: Road, forms: list[Form], modes: list[Mode | None]
    ) -> Iterator[int]:
        for form in forms:
            for whose, mode in product((leg.journey, None), modes):
                yield self._of_ride(whose, _moment(form, 0.5), form, mode)
            yield from self._of_pass(leg, row, form, _AROUND, modes) if self._is_box else ()
        for weather, mode in product(range(len(WEATHERS)), modes):  # as up to release 0.9.0
            yield self._hash(repr((leg.journey, _moment(leg.form(), 0.5), weather, mode)))

    def _places_sought(self, arrival: Arrival, row: Road, roads: Roads) -> list[_Place]:
        o, last = arrival.observation, roads.last
        places = [*_places(arrival.trip, row), (o.segment, (0,))]
        if o.logged_road:
            places += _names(Segment(*o.logged_road, 0))
        is_adrift = day_of(o.time) < last.adrift_on + 1
        if day_of(o.time) < last.changed_on + 1:  # or it cannot have been erased on an earlier map
            places += _spots(row, last.frame, _AROUND)
            if row.described:
                for road in self._former.of(row.described.seen, last.frame, is_adrift):
                    places += _names(road)
        if is_adrift:
            places += _anywhere(row, _AROUND)
        return list(dict.fromkeys(places))

    def _is_another_road(self, tag: int, row: Road, roads: Roads) -> bool:
        """Whether the map has both this road and, as it was then, the one with that tag."""
        city, frame = roads.city, roads.last.frame
        if (own := _on_map(row, city)) is None or tag == _tag(own, frame):
            return False
        if self._tags[0] != (city.digest, frame):
            self._tags = (city.digest, frame), {_tag(one, frame) for one in city.segments.values()}
        return tag in self._tags[1]

    def _untagged_on_others(
        self, row: Road, roads: Roads, form: Form, mode: object, label: object, flip: int
    ) -> int:
        """How many roads nearby have that row of 0.9.0 by every name, unless this one has it so."""
        city, frame = roads.city, roads.last.frame

        def has_it(one: Road) -> bool:
            places = (
                [*_names(one.described.seen.road), *_spots(one, frame, (0,))]
                if one.described
                else []
            )
            heads = ((*self._head(form, place), rough) for place, rough in places)
            marks = (h | self._tail(what, rough, mode, label) ^ flip for h, what, rough in heads)
            return all(map(self._of_rows.count, marks))

        if (road := _on_map(row, city)) is None or has_it(row):
            return 0
        return sum(
            has_it(Road(describe(city, one))) for one in city.near(road.x, road.y, 3 * _SPOT)
        )

    def is_unsure_of(self, o: Observation, forms: Iterable[Form]) -> bool:
        """Whether it may be a row that left no hash."""
        return o.if_erased != "store" and self.periods.hold(forms, is_of_file(o))

    def has_ride(self, names: Iterable[str], mode: Mode | None) -> bool:
        """Whether a trace with one of these digests was erased whole. Raises StoreError."""
        marks = (self._of_trace(*it) for it in product(names, WEATHERS, _modes(mode)))
        return any(self._of_sends.count(mark) or self._of_dated.count(mark) for mark in marks)

    def forget_rows(self) -> None:
        self._of_rows.reread()
        with explained(self._rows):
            self._rows.unlink(missing_ok=True)
            self._former.path.unlink(missing_ok=True)
        self.periods.change(self.periods.kept, ())

    def date_sends(self, at: datetime) -> None:
        """At an erase of everything, for `note_day`. With any unhashed, `at` counts at once."""
        dated = self._dated_at(at)
        with explained(self._sends):
            with suppress(OSError, StoreError):  # the erase goes ahead without them
                self._move(self._sends, dated)
            with suppress(OSError):
                if self.periods.kept or self._unhashed.exists():
                    self._unhashed.touch(0o600)
                    self._unhashed.rename(dated.with_suffix(".unhashed"))
                sync_folder(dated.parent)
            self._sends.unlink(missing_ok=True)

    def keep_dated(self, at: datetime, sends: bytes) -> None:
        """Raises StoreError."""
        self._of_dated.append(self._dated_at(at), sends)

    def _of_row(self, tag: int, form: Form, mode: object, label: object) -> int:
        return self._hash(repr((tag % (1 << TAIL_BITS), form[1:], mode, label)))

    def _of_send(self, label: object, form: Form, mode: object) -> int:
        return self._hash(repr((label, form[1:], mode)))

    def _of_ride(self, journey: str | None, moment: int, form: Form, mode: object) -> int:
        """It says which clock the moment is by, or UTC would pass for the city's time."""
        return self._hash(repr((journey, form[1], moment, mode)))

    def _of_pass(
        self,
        leg: Trip,
        row: Road | None,
        form: Form,
        steps: tuple[int, ...],
        modes: list[Mode | None],
    ) -> list[int]:
        """By its road, and the seconds so many `steps` from those in which it began and ended."""
        road, start_s = _places(leg, row)[0][0], form[2] / 1e6
        ends = ([round(at_s) + step for step in steps] for at_s in (start_s, start_s + leg.seconds))
        return [self._hash(repr((road, form[1], it))) for it in product(*ends, modes)]

    def _of_trace(self, name: str, weather: Weather, mode: object) -> int:
        return self._hash(repr((name, weather, mode)))

    def _head(self, form: Form, place: object) -> tuple[int, str]:
        """It leaves out the label, so that one look passes nearly every other row."""
        what = repr((place, form[1:]))
        return self._hash(what) >> TAIL_BITS << TAIL_BITS, what

    def _tail(self, *parts: object) -> int:
        return self._hash(repr(parts)) % (1 << TAIL_BITS)

    def _hash(self, text: str) -> int:
        (keyed := self._keyed.copy()).update(text.encode())
        return int.from_bytes(keyed.digest())


def _on_map(row: Road, city: CityMap) -> Segment | None:
    return None if row.segment is None else city.segments.get(row.segment)


def _time_in(dated: Path) -> datetime:
    return datetime.fromisoformat(dated.name[10:27])


@lru_cache(maxsize=4096)
def _tag(road: Segment, frame: Frame) -> int:
    """It changes with the road's id, junctions, place or length."""
    at = frame.place(road) / _SPOT
    what = road.segment, junctions(road), floor(at.real), floor(at.imag), _length(road)
    return int.from_bytes(blake2b(repr(what).encode(), digest_size=TAIL_BITS // 8).digest())


def _moment(form: Form, share: float) -> int:
    """At which that share of its time had passed."""
    return (form[2] + int(share * form[4] * 1e6)) // _MOMENT_US


def _modes(mode: Mode | None) -> list[Mode | None]:
    return [None, *([mode] if mode else MODES)]


def _places(trip: Trip, row: Road | None) -> list[_Place]:
    """A road that no map had yet is known only by its id."""
    if row is None or row.described is None:
        return [(trip.sent_as, (0,))]
    return _names(row.described.seen.road)


def _names(road: Segment) -> list[_Place]:
    """Its junctions with its length in steps of 5%, and its id with roughly where it lies."""
    return [
        (junctions(road), (_length(road),)),
        (road.segment, (int(road.x // _CELL), int(road.y // _CELL))),
    ]


def _spots(row: Road | None, frame: Frame, steps: tuple[int, ...]) -> list[_Place]:
    """The squares so many `steps` from its own, each with its length and rough heading."""
    if row is None or row.described is None:
        return []
    x, y, *rough = _spot(row.described.seen, frame)
    return [(("at", x + east, y + north), tuple(rough)) for east in steps for north in steps]


def _anywhere(row: Road, steps: tuple[int, ...]) -> list[_Place]:
    """The lengths so many `steps` from its own."""
    lengths = [_length(row.described.seen.road)] if row.described else []
    return [(("long", length + step), ()) for length in lengths for step in steps]


@lru_cache(maxsize=4096)
def _spot(seen: Sighting, frame: Frame) -> tuple[int, ...]:
    """The two directions of a street differ by 2 in one of the last two numbers."""
    at = frame.place(seen.road) / _SPOT
    way = 1.4 * frame.heading(seen.road, unpacked(seen.witnesses))
    return floor(at.real), floor(at.imag), _length(seen.road), round(way.real), round(way.imag)


def _length(road: Segment) -> int:
    return round(20 * log(max(road.length_m, 1)))


def _labels(trip: Trip) -> set[object]:
    """Under which a log may list it. A ride numbers its legs anew when it comes again."""
    if is_of_ride(trip):
        return {_OF_A_RIDE}
    source = trip.source or None
    counts = [one for one in ((None, trip.repeat), (source, trip.nth)) if one[1]]
    names = map(whole_id, filter(None, (trip.name, trip.alias)))
    labels: set[object] = {*names, *counts}
    if not counts and (source or not trip.id):
        labels.add((source, trip.copy + 1))
    if (source or trip.id) and not trip.repeat:
        labels.add(_NO_SOURCE)
    if source and trip.id:
        labels.add((_NO_SOURCE, whole_id(trip.id)))
    if not trip.id and (counts or not trip.sent):
        labels.add((_ANY_ID, source))
    return labels


def _sought(o: Observation) -> tuple[list[object], list[object]]:
    """The labels that name it, and those of rows that had room for it."""
    sources = dict.fromkeys((o.source, None))
    if not o.id:
        nth = o.repeat or 1  # a send with no id is known only by what it says
        return [(source, nth) for source in sources], [] if o.source else [_NO_SOURCE]
    names: list[object] = [whole_id(name_of(source, o.id)) for source in sources]
    names += [] if o.source else [(_NO_SOURCE, whole_id(o.id))]
    return names, [(_ANY_ID, source) for source in sources]
