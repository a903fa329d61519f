"""Knows the rows of a log that were erased, so that a longer export does not bring them back.

Each leaves a keyed hash of all that makes it one row: its road, time, weather, seconds, mode and
label. So nothing can be read back, and only a guess at the whole of a row can be confirmed.
A road counts by its junctions and rough length, which outlast a survey and new ids.

Another map cuts a ride into other legs. So an erased leg also leaves a hash of its journey's name
with each few seconds that it took. That name changes if the trace has grown, so it needs both.
"""

import os
from array import array
from bisect import bisect_left
from collections.abc import Iterable
from contextlib import suppress
from hashlib import blake2b
from math import log
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from hivewise.model.citymap import junctions
from hivewise.model.context import MODES
from hivewise.node.store.database import explained
from hivewise.node.store.identity import Arrival, whole_id
from hivewise.node.store.placing import Road
from hivewise.node.store.ride_legs import is_of_ride
from hivewise.node.store.roads import Roads
from hivewise.node.store.trip import Trip, name_of
from hivewise.pki.disk import sync_folder

_MARK_BYTES: Final = 8
_OF_A_RIDE: Final = ()
_MOMENT_US: Final = 4_000_000
_TAIL_BITS: Final = 40
"""The bits before these leave out the label, so that one look passes nearly every other row."""


class ErasedRows:
    def __init__(self, folder: Path, secret: bytes) -> None:
        self._path = folder / "erased-rows"
        self._keyed = blake2b(key=secret, digest_size=_MARK_BYTES, person=b"erased rows")
        self._marks: array[int] | None = None
        """Sorted, once an import has needed them."""

    def keep(self, trips: Iterable[Trip], roads: Roads) -> None:
        """Before they are deleted. Raises StoreError."""
        marks, starts, ends = list[int](), set[int](), set[int]()
        for trip in filter(Trip.content, trips):
            if is_of_ride(trip):
                moments = range(_moment(trip, 0) + 1, _moment(trip, 1))
                marks += [self._of_ride(trip, n, trip.mode) for n in {*moments, _moment(trip, 0.5)}]
                starts.add(self._of_ride(trip, _moment(trip, 0), trip.mode))
                ends.add(self._of_ride(trip, _moment(trip, 1), trip.mode))
            place, length = _places(trip, roads.row(trip.road))[0]
            head, what = self._head(trip, place)
            marks += [head | self._tail(what, length, trip.mode, label) for label in _labels(trip)]
        marks += starts & ends
        if not marks:
            return
        self._marks = None
        with explained(self._path):
            with open(os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
                size = file.seek(0, os.SEEK_END)
                file.seek(size - size % _MARK_BYTES)  # a crash may have cut the last one short
                file.write(b"".join(mark.to_bytes(_MARK_BYTES) for mark in sorted(marks)))
                file.flush()
                os.fsync(file.fileno())
            sync_folder(self._path.parent)

    def has(self, arrival: Arrival, row: Road) -> bool:
        """Raises StoreError. As with stored rows, a log may have gained its source or its mode."""
        if not (marks := self._loaded()):
            return False
        o = arrival.observation
        modes = None, *([o.mode] if o.mode else MODES)
        labels: set[object] = {
            whole_id(name_of(source, o.id)) if o.id else (source, o.repeat)
            for source in (o.source, None)
        }
        if o.journey and is_of_ride(trip := replace(arrival.trip, id=o.id)):
            middles = (self._of_ride(trip, _moment(trip, 0.5), mode) for mode in modes)
            if any(_next(marks, mark) == mark for mark in middles):
                return True
            labels = {_OF_A_RIDE}
        for place, length in _places(arrival.trip, row):
            head, what = self._head(arrival.trip, place)
            if _next(marks, head) >> _TAIL_BITS != head >> _TAIL_BITS:
                continue
            tries = (
                head | self._tail(what, length + off, mode, label)
                for label in labels
                for mode in modes
                for off in (0, -1, 1)
            )
            if any(_next(marks, mark) == mark for mark in tries):
                return True
        return False

    def forget(self) -> None:
        self._marks = None
        with explained(self._path):
            self._path.unlink(missing_ok=True)

    def _loaded(self) -> "array[int]":
        if self._marks is None:
            content = b""
            with explained(self._path), suppress(FileNotFoundError):
                content = self._path.read_bytes()
            ends = range(_MARK_BYTES, len(content) + 1, _MARK_BYTES)
            self._marks = array(
                "Q", sorted(int.from_bytes(content[n - _MARK_BYTES : n]) for n in ends)
            )
        return self._marks

    def _of_ride(self, trip: Trip, moment: int, mode: object) -> int:
        return self._hash(repr((trip.journey, moment, trip.weather, mode)))

    def _head(self, trip: Trip, place: object) -> tuple[int, str]:
        what = repr((place, trip.form()[1:]))
        return self._hash(what) >> _TAIL_BITS << _TAIL_BITS, what

    def _tail(self, *parts: object) -> int:
        return self._hash(repr(parts)) % (1 << _TAIL_BITS)

    def _hash(self, text: str) -> int:
        (keyed := self._keyed.copy()).update(text.encode())
        return int.from_bytes(keyed.digest())


def _next(marks: "array[int]", least: int) -> int:
    return marks[min(bisect_left(marks, least), len(marks) - 1)]


def _moment(trip: Trip, share: float) -> int:
    """At which that share of its time had passed."""
    return (trip.form()[2] + int(share * trip.seconds * 1e6)) // _MOMENT_US


def _places(trip: Trip, row: Road | None) -> list[tuple[object, int]]:
    """Each with a length, in steps of 5%. A road that no map had yet is known only by its id."""
    if row is None or row.described is None:
        return [(trip.sent_as, 0)]
    road = row.described.seen.road
    return [(junctions(road), round(20 * log(max(road.length_m, 1)))), (trip.sent_as, 0)]


def _labels(trip: Trip) -> set[object]:
    """Under which a log may list it. A ride numbers its legs anew when it comes again."""
    if is_of_ride(trip):
        return {_OF_A_RIDE}
    source = trip.source or None
    counts = [one for one in ((None, trip.repeat), (source, trip.nth)) if one[1]]
    names = map(whole_id, filter(None, (trip.name, trip.alias)))
    return {*names, *(counts or [(source, trip.copy + 1)])}
