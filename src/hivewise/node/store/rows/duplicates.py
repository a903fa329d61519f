"""When an arriving observation is one that the store has already.

Its sender says who it is: by `(source, id)`, or for a file's row with no id, by its source, its
content and which of the equal rows it is. A send with neither is always another observation,
though a log that is imported later may list it.

One leg may come with several labels, as when a log is imported again with a source. So a
stored row has room for one label of each way, and an observation with a new label takes an equal
row that has that room free. Told modes that differ are never equal.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import count, islice
from typing import TypeAlias
from zlib import crc32

import msgspec

from hivewise.model.context import Mode
from hivewise.model.observation import Observation
from hivewise.node.store.rows.observation import Form, Trip, name_of
from hivewise.node.store.rows.ride_legs import is_of_ride

_Label: TypeAlias = tuple[str | int | None, ...]


class Receipt(msgspec.Struct, frozen=True):
    stored: int
    duplicates: int
    conflict: str | None = None
    """An id that already names a different observation. If so, none of the batch was stored."""
    conflicts: list[int] = []
    """The places in the batch of all such observations."""
    known: list[int] = []
    """The places of the duplicates, if they are among new observations."""
    ambiguous: list[int] = []
    """The places of rows whose id may mean either of two roads. None of the batch was stored."""
    erased: list[int] = []
    """The places of those that were erased. They count among the duplicates."""
    unsure: list[int] = []
    """The places of those that may have been erased. None of the batch was stored."""

    @property
    def is_refusal(self) -> bool:
        return bool(self.conflict or self.ambiguous or self.unsure)


class Arrival(msgspec.Struct, gc=False):
    observation: Observation
    trip: Trip
    """Its row, if it is new."""
    forms: Sequence[Form]
    """In which it may be stored already, on the road that its id names now. Its own first."""
    former_forms: Sequence[Form] = ()
    """The same, on other roads that its id has named."""
    may_be_former: bool = False
    """Whether it is from the time when its source gave that id to another road."""


class _Equal:
    """Stored rows of one form. A log in whole minutes may have thousands."""

    __slots__ = ("labelled", "modes", "searched", "trips")

    def __init__(self, trips: list[Trip]) -> None:
        self.trips = trips
        self.labelled: dict[_Label, list[Trip]] = {}
        self.modes: set[Mode | None] = set()
        self.searched: dict[_Label, int] = {}
        """For each way of sending, how many of the rows are known to have no room for it."""
        for trip in trips:
            self.index(trip)

    def index(self, trip: Trip) -> None:
        self.modes.add(trip.mode)
        for label in _labels(trip):
            self.labelled.setdefault(label, []).append(trip)

    def with_room(self, o: Observation) -> Trip | None:
        way = bool(o.id), bool(o.repeat), o.source, o.mode
        for place in range(self.searched.get(way, 0), len(self.trips)):
            if _has_room(self.trips[place], o):
                return self.trips[place]
            self.searched[way] = place + 1
        return None


class Admission:
    """Matches arrivals with the stored rows that they may be, and with each other."""

    def __init__(
        self,
        stored: Iterable[Trip],
        last_number: int,
        is_erased: Callable[[Arrival], bool],
        is_unsure: Callable[[Arrival], bool],
    ) -> None:
        self._is_erased, self._is_unsure, self._erased = is_erased, is_unsure, set[int]()
        self.new: list[Arrival] = []
        self.relabelled: dict[int, Trip] = {}
        """The stored rows that have changed, as they were before."""
        self._numbers, self._last_stored = count(last_number + 1), last_number
        self._named: dict[str, list[Trip]] = {}
        self._trips: dict[Form, Trip] = {}
        """The first of each form. Most have no equal, and are spared an `_Equal`."""
        self._indexed: dict[Form, _Equal] = {}
        for trip in stored:
            self._keep(trip, trip.form())
            if name := trip.name:
                self._named.setdefault(name, []).append(trip)

    def add(self, batch: Sequence[Arrival]) -> Receipt:
        if conflicts := self._conflicts(batch):
            o = batch[conflicts[0]].observation
            return Receipt(0, 0, name_of(o.source, o.id or ""), conflicts)
        if doubtful := self._doubtful(batch):
            return Receipt(0, 0, ambiguous=doubtful)
        early = ((place, one) for place, one in enumerate(batch) if self._is_unsure(one))
        if unsure := [n for n, one in early if not self._labelled(one.observation, one.forms)]:
            return Receipt(0, 0, unsure=unsure)
        known = [place for place, arrival in enumerate(batch) if not self._is_stored_anew(arrival)]
        stored = len(batch) - len(known)
        erased = [place for place in known if id(batch[place]) in self._erased]
        return Receipt(stored, len(known), known=known if stored else [], erased=erased)

    def _conflicts(self, batch: Sequence[Arrival]) -> list[int]:
        found, first = [], dict[tuple[str | None, str], Trip]()
        for place, one in enumerate(batch):
            if (o := one.observation).id:
                own, known = one.trip, self._named.get(name_of(o.source, o.id))
                named = known and [t for t in known if _may_be(t, o)]
                named = named or [first.setdefault((o.source, o.id), own)]
                if named[0] is not own:
                    forms = *one.forms, *one.former_forms
                    if not any(_has_form(t, forms) and _modes_agree(t, o) for t in named):
                        found.append(place)
        return found

    def _doubtful(self, batch: Sequence[Arrival]) -> list[int]:
        """An app's own ids are the present map's, unless something shows an old log."""
        early = {
            place: one
            for place, one in enumerate(batch)
            if one.may_be_former and not self._labelled(one.observation, one.forms)
        }
        named = {n: (a.observation, a.former_forms) for n, a in early.items() if a.observation.id}
        retries = {place for place, (o, former) in named.items() if self._labelled(o, former)}
        # A log that had no ids may have been sent again with them.
        unnamed = (e.with_room(o) for o, former in named.values() for e in self._equals(former))
        is_old_log = retries or any(trip and (trip.repeat or trip.nth) for trip in unnamed)
        in_files = {place for place, one in early.items() if is_of_file(one.observation)}
        return sorted(in_files.union(named if is_old_log else ()) - retries)

    def _is_stored_anew(self, arrival: Arrival) -> bool:
        o, trip = arrival.observation, arrival.trip
        forms, former_forms = arrival.forms, arrival.former_forms
        if o.id and (named := self._named.get(name_of(o.source, o.id))):
            forms = [*forms, *(t.form() for t in named if _has_form(t, forms))]
        if former_forms or not self._trips.keys().isdisjoint(forms):
            equals = self._equals(forms)
            same = self._labelled(o, (*forms, *former_forms) if o.id else forms)
            if same := same or next(filter(None, (e.with_room(o) for e in equals)), None):
                before = msgspec.structs.replace(same)
                self._label(same, o)
                if same != before and same.number <= self._last_stored:
                    self.relabelled.setdefault(same.number, before)
                return False
            trip.copy = max((equal.trips[-1].copy + 1 for equal in equals), default=0)
        if o.if_erased != "store" and self._is_erased(arrival):
            self._erased.add(id(arrival))
            return False
        trip.number = next(self._numbers)
        self._keep(trip, forms[0])
        self._label(trip, o)
        self.new.append(arrival)
        return True

    def _keep(self, trip: Trip, form: Form) -> None:
        if self._trips.setdefault(form, trip) is not trip:
            (equal,) = self._equals([form])
            equal.trips.append(trip)
            equal.index(trip)

    def _equals(self, forms: Iterable[Form]) -> list[_Equal]:
        for form in forms:
            if form in self._trips and form not in self._indexed:
                self._indexed[form] = _Equal([self._trips[form]])
        return [self._indexed[form] for form in forms if form in self._indexed]

    def _labelled(self, o: Observation, forms: Iterable[Form]) -> Trip | None:
        """The stored row that its sender's own label names."""
        labels: list[_Label] = [("nth", o.source, o.repeat)]
        if o.id:
            name = name_of(o.source, o.id)
            # A log may gain its source or lose it.
            labels = [("name", whole_id(name)), ("plain" if o.source else "own", whole_id(o.id))]
            labels += [("plain", hashed_id(name)), ("plain", hashed_id(o.id))]
        equals = self._equals(forms)
        if o.repeat and not o.id and len({o.mode}.union(*(e.modes for e in equals)) - {None}) > 1:
            # Earlier releases numbered a file's equal rows whatever their modes, so count them.
            listed = (t for e in equals for t in e.trips if _is_listed(t, o) and _modes_agree(t, o))
            return next(islice(listed, o.repeat - 1, None), None)
        found = (t for label in labels for equal in equals for t in equal.labelled.get(label, ()))
        return next((t for t in found if _may_be(t, o) and _modes_agree(t, o)), None)

    def _label(self, trip: Trip, o: Observation) -> None:
        trip.mode, trip.paused = trip.mode or o.mode, trip.paused or o.paused or None
        if o.journey and not (trip.journey != o.journey and is_of_ride(trip)):
            trip.journey = o.journey  # exports may number their journeys anew
        if o.id:
            name, had = name_of(o.source, o.id), trip.name
            if name not in (had, trip.alias):
                if had is None or had in (hashed_id(name), hashed_id(o.id)):
                    trip.source, trip.id = o.source, o.id
                    trip.alias = o.id if o.source and had == hashed_id(o.id) else None
                elif o.source and not trip.source:
                    trip.source, trip.id, trip.alias = o.source, o.id, had
                else:
                    trip.alias = trip.alias or name
                if trip.name == name:
                    self._named.setdefault(name, []).append(trip)
            elif name == had and o.source and trip.source == "":
                trip.source, trip.id = o.source, o.id
        elif o.repeat and o.source:
            trip.source, trip.nth = o.source, o.repeat
        elif o.repeat:
            trip.repeat = o.repeat
        else:
            trip.source, trip.sent = o.source or trip.source, 1
        if self._indexed and (equal := self._indexed.get(trip.form())):
            equal.index(trip)


def is_of_file(o: Observation) -> bool:
    return bool(o.repeat or o.if_erased)


def hashed_id(id: str) -> str:
    """All that format 1 kept of an id that came from a file. No conversion can undo that."""
    return f"imported/x{crc32(id.encode()):08x}"


def _labels(trip: Trip) -> Iterator[_Label]:
    if trip.repeat:
        yield "nth", None, trip.repeat
    if trip.nth:
        yield "nth", trip.source, trip.nth
    for name in filter(None, (trip.name, trip.alias)):
        yield "name", whole_id(name)
    if id := trip.id and whole_id(trip.id):
        yield "own" if trip.source else "plain", id
        while trip.source == "" and (id := id.partition("/")[2]):
            yield "own", id


def _is_listed(trip: Trip, o: Observation) -> bool:
    """Whether a file of that one's source has had it."""
    return bool(trip.nth and trip.source == o.source if o.source else trip.repeat)


def _may_be(trip: Trip, o: Observation) -> bool:
    """Two sources that were both told must agree. An alias is a whole name, with no source."""
    if trip.alias and o.id and trip.alias == name_of(o.source, o.id):
        return True
    return not trip.source or not o.source or trip.source == o.source


def _modes_agree(trip: Trip, o: Observation) -> bool:
    return trip.mode is None or o.mode is None or trip.mode == o.mode


def _has_form(trip: Trip, forms: Sequence[Form]) -> bool:
    """To a microsecond, as a seventh decimal may have been rounded or cut off."""
    road, has_offset, time, *rest = form = trip.form()
    return form in forms or (road, has_offset, time - 1, *rest) in forms


def _has_room(trip: Trip, o: Observation) -> bool:
    takes_source = trip.source == o.source or (trip.source is None and trip.id is None)
    if not _modes_agree(trip, o) or ((o.id or o.source) and not takes_source):
        return False
    if o.id:
        return trip.id is None and bool(trip.repeat or trip.nth or not trip.sent)
    return bool(o.repeat) and not (trip.nth if o.source else trip.repeat)


def whole_id(id: str) -> str:
    """An export may write the id 1 as 1.0."""
    return id[:-2] if id.endswith(".0") and id[:-2].rpartition("/")[2].isdigit() else id
