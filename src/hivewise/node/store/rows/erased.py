"""Knows the rows that were erased, so that neither a longer export nor a retry brings them back.

Each leaves a keyed hash of all that makes it one row: its road, time, weather, seconds, mode and
label. So nothing can be read back, and only a guess at the whole of a row can be confirmed.
A road counts by its junctions and rough length, which outlast new ids, and again by its id and
rough place, which outlast new junctions. For a map that keeps neither, it also counts by its
place, length and heading in the store's own frame. A CSV may also move in a way that nothing
shows, so there it counts by its length alone, for rows from before such a move.

Another map cuts a ride into other legs. So an erased leg also leaves a hash of its journey's name
with each few seconds that it took. That name changes if the trace has grown, so it needs both.
Another map may also time more of it, so a ride that is erased whole leaves a hash of its digest.

An erase of everything removes those, but an app may still retry what it once sent. So a second
file keeps one hash for each send and each ride. With an id, that hash has no road in it.
A thief could try every time and road against those. So that erase names the file by its time, and
it is emptied a week later. From then on the time alone keeps out what an app sends from before it.
"""

import os
from collections import Counter
from collections.abc import Callable, Iterable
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
from hivewise.model.context import MODES, Mode, Weather
from hivewise.model.history import day_of
from hivewise.model.observation import Observation
from hivewise.node.store.rows.duplicates import Arrival, is_of_file, whole_id
from hivewise.node.store.rows.former_names import FormerNames
from hivewise.node.store.rows.frame import Frame
from hivewise.node.store.rows.new_map import LastMap, Road, Sighting, unpacked
from hivewise.node.store.rows.observation import Form, Trip, name_of
from hivewise.node.store.rows.ride_legs import is_of_ride, stored_leg
from hivewise.node.store.rows.roads import Roads
from hivewise.node.store.sqlite.database import StoreError, explained
from hivewise.pki.disk import sync_file, sync_folder

_MARK_BYTES: Final = 8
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
_HEAD_BYTES: Final = 4
"""These leave out the label, so that one look passes nearly every other row."""
_TAIL_BITS: Final = 8 * (_MARK_BYTES - _HEAD_BYTES)

_Marks: TypeAlias = dict[bytes, bytearray]
"""By their first two bytes. To sort millions would hold up every thread, and so the replies."""


class ErasedRows:
    def __init__(self, folder: Path, secret: bytes) -> None:
        self._rows, self._sends = folder / "erased-rows", folder / "erased-sends"
        self._former, self._unhashed = FormerNames(folder), folder / "erased-unhashed"
        self._keyed = blake2b(key=secret, digest_size=_MARK_BYTES, person=b"erased rows")
        self._marks: _Marks | None = None
        """Once an import has needed them."""
        self._horizon = 0.0
        """An app's trips from before this `day_of` are left out."""

    def note_day(self, today: date) -> None:
        """Deletes the hashes that an erase of everything left a week ago."""
        self._horizon = 0.0
        with suppress(OSError, ValueError):  # tomorrow or the next start tries again
            for path in self._dated():
                at, size = datetime.fromisoformat(path.name[10:27]), path.stat().st_size
                if size and (today - at.date()).days >= _RETRY_DAYS:
                    os.truncate(path, size := 0)
                    self._marks = None
                if not size and at.date() <= today:  # a clock may have leapt ahead, and back
                    # With a clock that was behind, hashes stood for trips until that day's end.
                    end = 0 if path.suffix else min(at.toordinal() + 1, today.toordinal())
                    self._horizon = max(self._horizon, day_of(at), end)

    def _dated(self) -> list[Path]:
        return sorted(self._sends.parent.glob("erased-on-*"))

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
        marks, starts, ends = list[int](), set[int](), set[int]()
        for trip in filter(Trip.content, trips):
            if apps_only and not (trip.sent or trip.id):
                continue
            if is_of_ride(trip):
                moments = range(_moment(trip, 0) + 1, _moment(trip, 1))
                marks += [self._of_ride(trip, n, trip.mode) for n in {*moments, _moment(trip, 0.5)}]
                starts.add(self._of_ride(trip, _moment(trip, 0), trip.mode))
                ends.add(self._of_ride(trip, _moment(trip, 1), trip.mode))
            labels, form, row = _labels(trip), trip.form(), roads.row(trip.road)
            flip = _APPS_ONLY * (apps_only and not is_of_ride(trip))
            places = _places(trip, row) + _spots(row, roads.last.frame, (0,))
            if row and row.described and row.described.seen.line is None:
                places += _anywhere(row, (0,))
            for place, rough in places:
                head, what = self._head(form, place)
                tails = (self._tail(what, rough, trip.mode, label) for label in labels)
                marks += [head | tail ^ flip for tail in tails]
        if marks and not self._rows.exists():
            self._former.keep(None, roads.last.frame)
        self._append(self._rows, _packed([*marks, *starts & ends]))
        self.keep_sends(self.of_sends(trips, is_gone))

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
        return _packed(marks)

    def keep_sends(self, content: bytes) -> None:
        """Raises StoreError."""
        self._append(self._sends, content)

    def _append(self, path: Path, content: bytes) -> None:
        if not content:
            return
        known, self._marks = self._marks, None
        with explained(path):
            with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
                size = file.seek(0, os.SEEK_END)
                file.seek(size - size % _MARK_BYTES)  # a crash may have cut the last one short
                file.write(content)
                sync_file(file)
            sync_folder(path.parent)
        if known is not None:
            _add(known, content)
            self._marks = known

    def has(
        self, arrival: Arrival, row: Road, last: LastMap, forms: Iterable[Form], taken: Counter[int]
    ) -> bool:
        """Whether it is an erased row in one of these forms, by the rules of `duplicates.py`.

        As a stored row does, an erased one takes only one arrival with a label that it lacked.
        `taken` counts those. Raises StoreError.
        """
        o = arrival.observation
        if self._horizon and day_of(o.time) < self._horizon and not is_of_file(o):
            return True
        if not (marks := self._loaded()):
            return False
        forms = list(forms)
        modes, (labels, room) = _modes(o.mode), _sought(o)
        if not is_of_file(o):
            sent = whole_id(name_of(o.source, o.id)) if o.id else (o.source, o.segment)
            if any(_count(marks, self._of_send(sent, f, mode)) for f in forms for mode in modes):
                return True
        if o.journey and is_of_ride(trip := replace(arrival.trip, id=o.id)):
            middles = (self._of_ride(trip, _moment(trip, 0.5), mode) for mode in modes)
            if any(_count(marks, mark) for mark in middles):
                return True
            labels, room = [_OF_A_RIDE], []
        places = dict.fromkeys([*_places(arrival.trip, row), (o.segment, (0,))])
        if o.logged_road:
            places |= dict.fromkeys(_names(Segment(*o.logged_road, 0)))
        is_adrift = day_of(o.time) < last.adrift_on + 1
        if day_of(o.time) < last.changed_on + 1:  # or it cannot have been erased on an earlier map
            places |= dict.fromkeys(_spots(row, last.frame, (0, -1, 1)))
            if row.described:
                for road in self._former.of(row.described.seen, last.frame, is_adrift):
                    places |= dict.fromkeys(_names(road))
        if is_adrift:
            places |= dict.fromkeys(_anywhere(row, (0, -1, 1)))
        flips = (0,) if is_of_file(o) else (0, _APPS_ONLY)
        near = [
            (head, what, size)
            for form in forms
            for place, rough in places
            for head, what in [self._head(form, place)]
            if _count(marks, head, _HEAD_BYTES)
            for size in product(*[(n, n - 1, n + 1) for n in rough])
        ]
        for label in *labels, *room:
            tries = (h | self._tail(w, size, m, label) for h, w, size in near for m in modes)
            if found := [m ^ flip for m in tries for flip in flips if _count(marks, m ^ flip)]:
                if label in labels:
                    return True
                if taken[found[0]] < _count(marks, found[0]):
                    taken[found[0]] += 1
                    return True
        return False

    def has_ride(self, names: Iterable[str], weather: Weather, mode: Mode | None) -> bool:
        """Whether a trace with one of these digests was erased whole. Raises StoreError."""
        marks = (self._of_trace(name, weather, one) for name in names for one in _modes(mode))
        return any(_count(self._loaded(), mark) for mark in marks)

    def forget_rows(self) -> None:
        self._marks = None
        with explained(self._rows):
            self._rows.unlink(missing_ok=True)
            self._former.path.unlink(missing_ok=True)

    def date_sends(self, at: datetime) -> None:
        """At an erase of everything, for `note_day`. With any unhashed, `at` counts at once."""
        self._marks, dated = None, self._sends.with_name(f"erased-on-{at:%Y-%m-%dT%H%M%S}")
        with explained(self._sends):
            with suppress(OSError, StoreError):  # the erase goes ahead without them
                self._append(dated, self._sends.read_bytes())
            with suppress(OSError):
                self._unhashed.rename(dated.with_suffix(".unhashed"))
                sync_folder(dated.parent)
            self._sends.unlink(missing_ok=True)

    def _loaded(self) -> _Marks:
        if self._marks is None:
            marks = _Marks()
            for path in self._rows, self._sends, *self._dated():
                with explained(path), suppress(FileNotFoundError):
                    _add(marks, path.read_bytes())
            self._marks = marks
        return self._marks

    def _of_send(self, label: object, form: Form, mode: object) -> int:
        return self._hash(repr((label, form[1:], mode)))

    def _of_ride(self, trip: Trip, moment: int, mode: object) -> int:
        return self._hash(repr((trip.journey, moment, trip.weather, mode)))

    def _of_trace(self, name: str, weather: Weather, mode: object) -> int:
        return self._hash(repr((name, weather, mode)))

    def _head(self, form: Form, place: object) -> tuple[int, str]:
        what = repr((place, form[1:]))
        return self._hash(what) >> _TAIL_BITS << _TAIL_BITS, what

    def _tail(self, *parts: object) -> int:
        return self._hash(repr(parts)) % (1 << _TAIL_BITS)

    def _hash(self, text: str) -> int:
        (keyed := self._keyed.copy()).update(text.encode())
        return int.from_bytes(keyed.digest())


def _packed(marks: list[int]) -> bytes:
    """Sorted, so that they do not show the order of the trips."""
    return b"".join(mark.to_bytes(_MARK_BYTES) for mark in sorted(marks))


def _add(marks: _Marks, content: bytes) -> None:
    for end in range(_MARK_BYTES, len(content) + 1, _MARK_BYTES):
        mark = content[end - _MARK_BYTES : end]
        marks.setdefault(mark[:2], bytearray()).extend(mark)


def _count(marks: _Marks, mark: int, size: int = _MARK_BYTES) -> int:
    """Of those that begin with so many of its bytes."""
    sought = mark.to_bytes(_MARK_BYTES)[:size]
    return marks.get(sought[:2], b"").count(sought)


def _moment(trip: Trip, share: float) -> int:
    """At which that share of its time had passed."""
    return (trip.form()[2] + int(share * trip.seconds * 1e6)) // _MOMENT_US


def _modes(mode: Mode | None) -> list[Mode | None]:
    return [None, *([mode] if mode else MODES)]


def _places(trip: Trip, row: Road | None) -> list[tuple[object, tuple[int, ...]]]:
    """A road that no map had yet is known only by its id."""
    if row is None or row.described is None:
        return [(trip.sent_as, (0,))]
    return _names(row.described.seen.road)


def _names(road: Segment) -> list[tuple[object, tuple[int, ...]]]:
    """Its junctions with its length in steps of 5%, and its id with roughly where it lies."""
    return [
        (junctions(road), (_length(road),)),
        (road.segment, (int(road.x // _CELL), int(road.y // _CELL))),
    ]


def _spots(
    row: Road | None, frame: Frame, steps: tuple[int, ...]
) -> list[tuple[object, tuple[int, ...]]]:
    """The squares so many `steps` from its own, each with its length and rough heading."""
    if row is None or row.described is None:
        return []
    x, y, *rough = _spot(row.described.seen, frame)
    return [(("at", x + east, y + north), tuple(rough)) for east in steps for north in steps]


def _anywhere(row: Road, steps: tuple[int, ...]) -> list[tuple[object, tuple[int, ...]]]:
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
