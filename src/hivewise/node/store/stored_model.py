"""A model that is kept in step with its trips on the disk.

A step is stored before it is published, so that a restart cannot publish a smaller one. A
withdrawal needs no such care, and takes effect whether or not the disk has room.
"""

import logging
import os
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from datetime import date, tzinfo
from math import inf
from typing import Final, NamedTuple

import msgspec
from msgspec.structs import replace

from hivewise.model.calendar import Calendar
from hivewise.model.citymap import CityMap
from hivewise.model.confidence import NO_PRIOR
from hivewise.model.context import Context, split
from hivewise.model.history import day_of
from hivewise.model.holdback import HoldBack
from hivewise.model.observation import Observation
from hivewise.model.plausibility import is_possible
from hivewise.model.publishing import Cell, Model, Publication, Timed
from hivewise.model.rounding import REVISION
from hivewise.node.store.cell_log import Cells, LogEnd, append_log, entries_of, read_log
from hivewise.node.store.clocks import zones_named
from hivewise.node.store.database import Database, StoreError, StoreUnwritable
from hivewise.node.store.false_dates import after_day_change, after_erase
from hivewise.node.store.freshness import Freshness, uptime_s
from hivewise.node.store.relearning import ahead_of, inherited, relearn, unmoved
from hivewise.node.store.roads import Followed, RoadKey
from hivewise.node.store.store_state import State
from hivewise.node.store.trip_ends import TripEnds
from hivewise.node.store.trip_table import Numbered, Receipt, Trip, TripTable, observations

_COPY_WAIT_S: Final = 5.0
"""New trips wait this long for a reader, such as a backup. What the node retries waits less."""

_log = logging.getLogger(__name__)


class _Change(NamedTuple):
    state: State
    publication: Publication
    ahead: Mapping[Context, int] = {}
    """For `relearn_on`, where 0 removes a context."""


class StoredModel:
    def __init__(
        self,
        database: Database,
        state: State,
        city: CityMap,
        today: date,
        calendar: Calendar,
        zone: tzinfo,
        private: Callable[[int], bool],
        freshness: Freshness | None,
    ) -> None:
        """`private` is what the rider withholds. The ends of trips are added to it here."""
        self.state, self.city = state, city
        self._private, self._freshness = private, freshness
        former_zones = zones_named(name for name in state.zones if name != str(zone))
        self.table = TripTable(database, city, zone, former_zones)
        self.roads = self.table.roads
        self.state = self._with_set_backs(today)
        self.on_published: Callable[[Publication], None] = lambda _: None
        self._database, self._secret = database, state.wishes.secret
        self._saved: State | None = None
        self._relearn_on: dict[Context, int] = {}
        self._log_is_behind = False
        followed = None if self.roads.is_on(city) else self.roads.follow(city, self._were_waiting())
        self.ends = self._find_ends(state)
        private = self._withheld()
        cells = self._load(today, calendar, private, followed)
        learned_afresh = self._log_is_behind
        self.model = Model(
            state.today, state.version, cells, private, self._secret, city.segments, state.prior
        )
        if renew_prior := today != state.today or state.revision != REVISION:
            self.model.apply(self.model.review(today, state.version, renew_prior=True))
        if followed and not learned_afresh:
            self._apply(self._followed(followed), saved=False)
            if renew_prior:  # only now are the cells under this map's ids
                self.model.apply(self.model.review(today, self.model.version, renew_prior=True))

    def _load(
        self,
        today: date,
        calendar: Calendar,
        private: Callable[[int], bool],
        followed: Followed | None,
    ) -> dict[Context, Cell]:
        state = self.state
        stored: dict[Context, Cell] = {}
        zones = self._zones() if state.zones else ()
        is_whole = (state.revision, state.shifts) == (REVISION, self._shifts)
        if state.revision == REVISION:
            if (entries := read_log(self._database, state.log, Cell)) is None:
                _log.warning("the stored model is damaged; learning it again from the trips")
                entries, is_whole = [], False
            stored = {entry.context: entry.cell for entry in entries}
            if is_whole and (state.calendar, state.zones) == (calendar, zones):
                ahead = {entry.context: entry.relearn_on for entry in entries}
                self._relearn_on = {context: day for context, day in ahead.items() if day}
                return stored
        else:  # another program may have removed trips
            self.roads.lost_cells = []
        if not is_whole:  # of the cells, only those count that the trips cannot give again
            behind = set(state.by_old_calendar)
            stored = {c: cell for c, cell in stored.items() if split(c)[0] in behind}
        waiting = followed.waiting if followed else self._were_waiting()
        if followed:
            stored = self._inherited(stored, followed, {split(c)[0] for c in stored})
        if (followed or not is_whole) and state.calendar != calendar and state.zones == zones:
            before = Model(today, private=private, roads=self.city.segments)
            samples = self._samples(self.table.scan(), self._held().keys())
            relearn(before, samples, waiting, {}, state.set_backs)
            stored = before.cells | stored  # what the old calendar gives on this map and release
        if state.zones != zones:
            for former in zones_named(state.zones[-1:]):
                waiting = self._waiting_since(former, waiting)
        self.state = replace(state, revision=REVISION, calendar=calendar, zones=zones)
        model = Model(today, private=private, roads=self.city.segments)
        samples = self._samples(self.table.scan(), self._held().keys())
        self._relearn_on = relearn(model, samples, waiting, {}, state.set_backs)
        self._log_is_behind = True
        # Holidays are public, so a smaller step would also tell the date of the trip that moved.
        kept = unmoved(stored, model.cells)
        self.state = replace(self.state, by_old_calendar=tuple({split(c)[0] for c in kept}))
        return model.cells | kept

    @property
    def _zone(self) -> tzinfo:
        return self.table.zone

    def _zones(self) -> tuple[str, ...]:
        name = str(self._zone)
        return *(other for other in self.state.zones if other != name), name

    def _waiting_since(self, former: tzinfo, waiting: Mapping[Context, int]) -> Counter[Context]:
        """The trips that waited for a step by another zone's hours go on waiting in their new."""
        latest = {context: deque[int](maxlen=trips) for context, trips in waiting.items()}
        zone, ends, self.table.zone = self._zone, self.ends, former
        self.ends = self._find_ends(self.state)
        found = self.table.scan({split(context)[0] for context in waiting})
        for number, (context, _, _) in self._samples(found, self._held().keys()):
            if context in latest:
                latest[context].append(number)
        self.table.zone, self.ends = zone, ends
        trips = self.table.numbered([number for some in latest.values() for number in some])
        return Counter(self._sample(o)[0] for _, o in observations(trips))

    def _were_waiting(self) -> dict[Context, int]:
        entries = read_log(self._database, self.state.log, msgspec.Raw) or ()
        latest = {entry.context: entry.waiting for entry in entries}
        return {context: trips for context, trips in latest.items() if trips}

    def adopt(self, on_disk: State | None) -> None:
        """Call it once loaded. Anything that differs from the disk's state takes a new version."""
        self._saved = on_disk
        self.state = replace(self.state, today=self.model.today, prior=self.model.prior)
        if self.state != on_disk or self._log_is_behind or self._map_is_new():
            self.model.version = self._next_version()
            self.state = replace(self.state, version=self.model.version)

    def succeed(self, former: "StoredModel") -> None:
        """Takes over its reader, and tells that the difference."""
        self.on_published, model = former.on_published, self.model
        estimates = {**dict.fromkeys(former.model.estimates), **model.estimates}
        self.on_published(
            Publication(model.version, estimates, {}, model.today, model.prior, model.private)
        )

    def add(self, batches: Sequence[Sequence[Observation]]) -> tuple[list[Receipt], Publication]:
        with suppress(StoreUnwritable):  # it needs far more room than the batches do
            self.table.tidy()
        held, ends = self._held(), self.ends
        try:
            with self._database.transaction(wait_s=_COPY_WAIT_S):
                receipts, new = self.table.admit(batches)
                if not new:
                    return receipts, self.model.learn((), self.model.version)
                count, first = self.state.count + len(new), new[0][0]
                zones = self._zones() if any(o.time.tzinfo for _, o in new) else self.state.zones
                if self._freshness is not None:
                    new = self._freshness.hold(new, held, self.city, ends)
                    self._freshness.end_journeys((o for some in batches for o in some), held)
                    free, ended = held.release(uptime_s())
                    legs = self.table.numbered([number for number, _ in new] + ended)
                    self._follow_ends(ends.plus([legs]), first)
                    new += observations(self.table.numbered(free))
                state = replace(_recounted(self.state, count), zones=zones)
                state = replace(state, added_under=state.wishes.serial)
                change = self._write(self._learn(new, state, held))
        except StoreError:
            self._follow_ends(ends)  # legs that are not stored must not move an end
            raise
        self._apply(change, saved=True)
        return receipts, change.publication

    def release(self) -> None:
        """Learns the trips whose hold-back is over."""
        held = self._held()
        free, ended = held.release(uptime_s())
        if self._freshness is not None:
            self._freshness.watch_clock()
            self._follow_ends(self.ends.plus([self.table.numbered(ended)]))
        if held.trips != self.state.held:
            with self._database.transaction():
                due = observations(self.table.numbered(free))
                change = self._write(self._learn(due, self.state, held))
            self._apply(change, saved=True)

    def next_release_in_s(self) -> float:
        return self._held().next_at(now := uptime_s()) - now

    @property
    def hidden_ends(self) -> frozenset[int]:
        return self.ends.hidden if self._freshness and self._freshness.hide_ends else frozenset()

    def review(self, today: date, private: Callable[[int], bool], *, shares: bool) -> None:
        """For a new day or other private segments. It writes nothing: see `save`."""
        self._private, state = private, self.state.with_pause(shares)
        self.state = replace(state, paused=None) if shares else state
        self._review(today, renew_prior=shares and state.lost_prior)

    def renew_prior(self) -> None:
        self._review(self.model.today, renew_prior=True)

    def _review(self, today: date, *, renew_prior: bool = False) -> None:
        publication = self.model.review(
            today, self._next_version(), private=self._withheld(), renew_prior=renew_prior
        )
        state = replace(self._with_set_backs(today), today=today)
        self._apply(_Change(state, publication), saved=False)

    def _with_set_backs(self, today: date) -> State:
        if (state := self.state).today == today:
            return state
        found = after_day_change(state.set_backs, state.today, today, self.table.last_number)
        return replace(state, set_backs=found)

    def follow(self, city: CityMap) -> None:
        """Each trip counts for its road, under the id that this map gives it, or is set aside."""
        waiting = {c: cell.waiting for c, cell in self.model.cells.items() if cell.waiting}
        with self._on_trial():
            self.city, self.model.roads = city, city.segments
            followed = self.roads.follow(city, waiting)
            followed.changed.update(self._take_ends(self._find_ends(self.state)))
            change = self._followed(followed)
        self._apply(change, saved=False)

    def _followed(self, followed: Followed) -> _Change:
        """A cell that an old calendar or zone left goes with its road."""
        behind = self.state.by_old_calendar
        former = self._inherited(self.model.cells, followed, behind)
        state = replace(self.state, by_old_calendar=tuple(followed.groups.heirs(behind).values()))
        contexts = self._contexts(followed.changed)
        return self._relearned(contexts, state, {}, followed.waiting, former=former)

    def _inherited(
        self, cells: Mapping[Context, Cell], followed: Followed, segments: Collection[int]
    ) -> dict[Context, Cell]:
        """Under the new ids: the cells of these segments, and those of roads that have returned."""
        groups, lost = followed.groups, self.roads.lost_cells
        self.roads.lost_cells = groups.still_lost(lost, cells)
        return inherited(cells, groups.heirs(segments)) | groups.returned(lost)

    @contextmanager
    def _on_trial(self) -> Iterator[None]:
        """The map and the ends go back to what they were unless the model is learned by them."""
        city, ends = self.city, self.ends
        try:
            with self.roads.on_trial():
                yield
        except BaseException:
            self.city, self.model.roads, self.ends = city, city.segments, ends
            raise

    def _find_ends(self, state: State) -> TripEnds:
        """A trip that is held back has none yet, or hiding them would show where the rider is."""
        ends = TripEnds(self._secret, self.roads, self._zone, state.cut_loose)
        if self._freshness is None:
            return ends
        unended = HoldBack(self._secret, state.held).unended()
        return ends.plus([t for t in some if t.number not in unended] for some in self.table.scan())

    def _take_ends(self, ends: TripEnds) -> frozenset[int]:
        """Returns the segments on which legs change their hour, to be learned again."""
        moved, self.ends = self.ends.moved(ends), ends
        return moved

    def _follow_ends(self, ends: TripEnds, first_new: float = inf) -> None:
        """The trips from that number on are in the table, but have yet to be learned."""
        hidden = self.hidden_ends
        with self._on_trial():
            if not (moved := self._take_ends(ends)) and self.hidden_ends == hidden:
                return
            change = self._relearned(self._contexts(moved), self.state, {}, first_new=first_new)
        self._apply(change, saved=False)

    @property
    def _shifts(self) -> int:
        return self.ends.found.digest

    def _withheld(self) -> Callable[[int], bool]:
        hidden, private = self.hidden_ends, self._private
        return (lambda segment: segment in hidden or private(segment)) if hidden else private

    def _contexts(self, segments: Collection[int]) -> set[Context]:
        """Those that the model has on these segments, and those that their trips are in."""
        if not segments:
            return set()
        contexts = {context for context in self.model.cells if split(context)[0] in segments}
        for trips in self.table.scan(segments):
            contexts.update(self._sample(o)[0] for _, o in observations(trips))
        return contexts

    def relearn_due(self) -> None:
        today = self.model.today.toordinal()
        due = {context for context, day in self._relearn_on.items() if day <= today}
        if due := due | self.model.misdated():
            self._apply(self._relearned(due, self.state, {}), saved=False)

    @property
    def is_busy(self) -> bool:
        """Whether some roads have yet to be learned again. Any thread may read it."""
        return False

    def work(self) -> None:
        """Learns a slice of those roads."""

    def purge(self) -> None:
        """Writes the cache anew, with no trace of erased observations. Call it once not busy."""

    def delete(self, found: Iterable[list[Trip]], record: Callable[[list[Trip]], int]) -> int:
        """In one commit, which also learns their contexts again. Returns how many there were.

        `record` is given the trips before the commit, and last none. It returns `State.erased`.
        """
        held = self._held()
        unlearned, count, roads = held.keys(), 0, set[RoadKey]()
        latest: defaultdict[Context, list[int]] = defaultdict(list)
        with self._on_trial(), self._database.transaction():
            whole = self.ends.plus([self.table.numbered(sorted(held.unended()))])
            for trips in filter(None, found):
                self.table.delete(trips)
                record(trips)
                count += len(trips)
                roads.update(trip.road for trip in trips)
                if not all(map(Trip.content, trips)):  # it may have counted in any context
                    latest |= {context: [] for context in self.model.cells.keys() - latest.keys()}
                held.forget({trip.number for trip in trips})
                for number, o in observations(trips):
                    if number not in unlearned:
                        context = self._sample(o)[0]
                        latest[context].append(number)
                        del latest[context][: -self._waiting(context) - 1]
            state = replace(self.state, erased=record([]), held=held.trips)
            state = replace(state, scrub_due=True)  # an upload that was undone leaves rows too
            contexts = set(latest)
            # There an erased trip may still count on the other kind of day.
            behind, touched = set(state.by_old_calendar), {split(c)[0] for c in latest}
            contexts |= self._contexts(behind & touched)
            state = replace(state, by_old_calendar=tuple(behind - touched))
            if count:
                state = _recounted(state, state.count - count)
                set_backs = after_erase(state.set_backs, self.table.last_number())
                state = replace(state, cut_loose=self._cut_loose(whole), set_backs=set_backs)
                contexts |= self._contexts(self._take_ends(self._find_ends(state)))
                self.roads.drop_unused(roads)
            change = self._relearned(contexts, state, latest)
            change = self._write(change, anew=count > 0)
        self._apply(change, saved=True)
        return count

    def _cut_loose(self, whole: TripEnds) -> tuple[int, ...]:
        """`whole` are the ends of all trips, held back or not, from before an erase."""
        if self._freshness is None:
            return ()
        left = TripEnds(self._secret, self.roads, self._zone).plus(self.table.scan())
        return whole.cut_loose(left, self.table.scan())

    def forget_all(self) -> None:
        """In memory only."""
        cells = dict.fromkeys(self.model.cells)
        today, version = self.model.today, self._next_version()
        publication = self.model.review(today, version, replace=cells, renew_prior=True)
        state = replace(self.state, count=0, log=LogEnd(), held=(), cut_loose=())
        state = replace(state, set_backs=(), by_old_calendar=())
        self._apply(_Change(state, publication, dict.fromkeys(self._relearn_on, 0)), saved=False)
        self.ends = TripEnds(self._secret, self.roads, self._zone)
        self._review(self.model.today)

    def note_emptied(self, emptied: int, erased: int) -> None:
        """Only once the file is gone. Saved in that, this state would spare its trips."""
        state = _recounted(self.state, 0)
        self.state = replace(state, emptied=emptied, erased=erased, scrub_due=False)

    def save(self) -> None:
        """Stores whatever has changed only in memory, if the disk lets it."""
        with suppress(StoreError):
            is_stale = self._log_is_behind or self.state.shifts != self._shifts
            if self.state != self._saved or is_stale or not self.roads.is_saved():
                with self._database.transaction():
                    change = self._write(self._learn((), self.state, self._held()))
                self._apply(change, saved=True)

    def _learn(self, new: Iterable[Numbered], state: State, held: HoldBack) -> _Change:
        samples = [self._sample(o) for _, o in new]
        publication = self.model.learn(samples, self._next_version())
        # Figures are rounded, so some steps change none. Those keep the version.
        shown = self.model.estimates
        if all(estimate == shown.get(c) for c, estimate in publication.estimates.items()):
            publication = replace(publication, version=self.model.version)
        ahead = ahead_of(self.model, samples, self._relearn_on)
        return _Change(replace(state, held=held.trips), publication, ahead)

    def _relearned(
        self,
        contexts: Collection[Context],
        state: State,
        erased: Mapping[Context, Sequence[int]],
        waiting: Mapping[Context, int] | None = None,
        first_new: float = inf,
        former: Mapping[Context, Cell] = {},
    ) -> _Change:
        """`waiting` takes the place of the model's own counts, which are by another map's ids.

        A cell in `former` stays, unless the trips would move it by a whole step.
        """
        remaining = self.table.scan({split(context)[0] for context in contexts}) if contexts else ()
        fresh = Model(self.model.today, private=self.model.private, roads=self.city.segments)
        samples = self._samples(remaining, HoldBack(self._secret, state.held).keys())
        wanted = ((n, sample) for n, sample in samples if sample[0] in contexts and n < first_new)
        if waiting is None:
            waiting = {context: self._waiting(context) for context in contexts}
        ahead = dict.fromkeys(contexts, 0)
        ahead |= relearn(fresh, wanted, waiting, erased, state.set_backs)
        cells = {context: fresh.cells.get(context) for context in contexts}
        if kept := unmoved(former, fresh.cells):
            behind = {*state.by_old_calendar, *(split(context)[0] for context in kept)}
            cells, state = cells | kept, replace(state, by_old_calendar=tuple(behind))
        today, version, private = self.model.today, self._next_version(), self._withheld()
        # Erased trips must not go on counting in the usual spread.
        renew = bool(erased) and self.model.prior != NO_PRIOR
        publication = self.model.review(
            today, version, private=private, replace=cells, renew_prior=renew
        )
        return _Change(state, publication, ahead)

    def _samples(self, found: Iterable[list[Trip]], held: set[int]) -> Iterator[tuple[int, Timed]]:
        """Leaves out times that are impossible for their road, which earlier releases stored."""
        roads = self.city.segments
        for trips in found:
            for number, o in observations(trips):
                road = roads.get(o.segment)
                if number not in held and (road is None or is_possible(road, o.seconds)):
                    yield number, self._sample(o)

    def _sample(self, o: Observation) -> Timed:
        """The shift chooses its context. Its time stays, and keeps the trips in their order."""
        context = self.ends.found.shifted(o).context_in(self.state.calendar)
        return context, day_of(o.time, o.repeat), o.seconds

    def _write(self, change: _Change, *, anew: bool = False) -> _Change:
        """Inside a transaction. The log starts `anew` to forget, or once it is mostly stale."""
        state, publication, ahead = change
        cells: Cells = publication.cells
        if self._relearn_on:
            ahead = {**self._relearn_on, **ahead}
        log = state.log
        if anew or self._log_is_behind or log.outgrows(len(self.model.cells)):
            self._database.delete("cell_log")
            cells, log = {**self.model.cells, **cells}, LogEnd()
        log = append_log(self._database, log, entries_of(cells, ahead))
        self.roads.save()
        state = replace(state, version=publication.version, log=log, map_digest=self.city.digest)
        state = replace(state, shifts=self._shifts)
        state.save(self._database)
        return change._replace(state=state)

    def _apply(self, change: _Change, *, saved: bool) -> None:
        state, publication, ahead = change
        self.model.apply(publication)
        for context, day in ahead.items():
            if day:
                self._relearn_on[context] = day
            else:
                self._relearn_on.pop(context, None)
        self.state = replace(state, version=publication.version, prior=publication.prior)
        if saved:
            self._saved, self._log_is_behind = self.state, False
        elif publication.cells:
            self._log_is_behind = True
        if publication.estimates:
            self.on_published(publication)

    def _held(self) -> HoldBack:
        return HoldBack(self._secret, self.state.held)

    def _waiting(self, context: Context) -> int:
        cell = self.model.cells.get(context)
        return cell.waiting if cell else 0

    def _map_is_new(self) -> bool:
        return self.state.map_digest != self.city.digest

    def _next_version(self) -> int:
        """The clock, as a counter would start again on a wiped disk or a restored one.

        While the clock is behind the disk, a random leap keeps two futures of that disk apart.
        """
        now_us, last = time.time_ns() // 1000, self.model.version
        return now_us if last < now_us < 2**52 else last + 1 + int.from_bytes(os.urandom(3))


def _recounted(state: State, count: int) -> State:
    """An erase moves the time too, or that would show when the erased trips came."""
    return replace(state, count=count, changed_at=max(state.changed_at, time.time_ns() // 1000))
