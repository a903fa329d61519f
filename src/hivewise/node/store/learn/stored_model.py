"""Keeps the model's cache in step with the observations on the disk.

A step is stored before it is published, so that a restart cannot publish a smaller one. A
withdrawal needs no such care, and takes effect whether or not the disk has room.
"""

import logging
import os
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from datetime import date, datetime, timedelta, tzinfo
from functools import partial
from itertools import chain, compress
from math import inf
from typing import Final

from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from hivewise.model.app_clock import without_times
from hivewise.model.calendar import Calendar
from hivewise.model.citymap import CityMap
from hivewise.model.coarse import Coarse
from hivewise.model.confidence import NO_PRIOR
from hivewise.model.context import Context, Mode, describe_slot, split
from hivewise.model.ends import MOST_SHIFT_S
from hivewise.model.exits import with_exits
from hivewise.model.history import day_of
from hivewise.model.holdback import HoldBack
from hivewise.model.observation import Observation
from hivewise.model.publishing import Cell, Model, Publication, is_doubted, nowhere
from hivewise.model.rounding import REVISION
from hivewise.node.store.learn.cache import Cache, Lesson
from hivewise.node.store.learn.cell_log import Changes, LogEnd, read_log, without_cells
from hivewise.node.store.learn.freshness import Freshness, uptime_s
from hivewise.node.store.learn.present_times import Timing
from hivewise.node.store.learn.relearning import Samples
from hivewise.node.store.learn.returned_roads import lost_roads, to_leave_out
from hivewise.node.store.learn.sampling import gained, samples_of
from hivewise.node.store.learn.trip_ends import Checkpoint, TripEnds
from hivewise.node.store.rows.duplicates import Arrival
from hivewise.node.store.rows.erased import ErasedRows
from hivewise.node.store.rows.false_dates import after_day_change, after_erase
from hivewise.node.store.rows.new_map import SET_ASIDE
from hivewise.node.store.rows.observation import on_clock
from hivewise.node.store.rows.roads import AppIds, RoadKey, Roads
from hivewise.node.store.rows.table import Receipt, Trip, TripTable, put_trips
from hivewise.node.store.sqlite.database import Database, StoreError, StoreUnwritable
from hivewise.node.store.store_state import State

_COPY_WAIT_S: Final = 5.0
"""New observations wait this long for a reader, such as a backup. What is retried waits less."""
_LEGS_JOINED: Final = 16
"""So many of the last legs may get their exit from a new one, and two more for each in its call."""
_MOST_JOINED: Final = 2000
"""A larger call is part of an import. Only its named journeys are joined to earlier legs."""
_LEARNED_AT_ONCE: Final = 2000
"""A road with fewer rows is learned again within the call, so nobody sees it withdrawn."""
_MOST_UNLOGGED: Final = 16
"""So many observations are learned before their cells are logged. Their list fits one page."""

_log = logging.getLogger(__name__)


class StoredModel:
    def __init__(
        self,
        database: Database,
        state: State,
        city: CityMap,
        today: date,
        calendar: Calendar,
        private: Callable[[int], bool],
        freshness: Freshness | None,
        erased_rows: ErasedRows,
        ids: AppIds | None = None,
        in_areas: frozenset[int] = frozenset(),
        is_box: bool = False,
    ) -> None:
        """`private` is what the rider withholds. The ends of journeys are added to it here, and
        the ways on from `in_areas`, which are the roads in private areas.

        The model is loaded as it was left. The day, the map and the calendar then change as they
        would in a running node.
        """
        self.state, self.city = state, city
        self.on_published: Callable[[Publication], None] = lambda _: None
        self._database, self._secret = database, state.wishes.secret
        self._private, self._in_areas, self._freshness = private, in_areas, freshness
        self._saved: State | None = None
        self._withholding: tuple[object, object, Callable[[int], bool]] = None, None, private
        self.roads, self.erased_rows = Roads(database, city), erased_rows
        self.timing = Timing(self.roads.row, self.roads.exit_of)
        self._load(calendar)
        self.state = replace(self._with_set_backs(today), revision=REVISION)
        if today != state.today or state.revision != REVISION:
            self.state = replace(self.state, today=today, owes_prior=True)
            self.model.apply(self.model.review(today, state.version))
        self._coarse = Coarse(self.model, city, is_box)
        if not self.roads.is_on(city, ids):
            redrawn = self._follow(city, ids)
            self._review(today)
            self._publish(redrawn)
        self._set_calendar(calendar)
        self.work()

    def _load(self, calendar: Calendar) -> None:
        state, is_current = self.state, self.state.revision == REVISION
        logged = read_log(self._database, state.log, with_cells=is_current)
        is_whole = logged is not None and is_current and not self.roads.is_damaged
        if logged is None:
            _log.warning("the stored model is damaged; learning it again from the trips")
            logged = Changes()
        logged.calendars = logged.calendars or [calendar]
        self.table = TripTable(self._database, self.roads, logged.calendars[-1].clock)
        if state.has_old_holes and self._freshness is not None:  # so every gap counts as one
            none = TripEnds(self._secret, self.roads, self.table.zone, state.cut_loose)
            kept = none.cut_loose(none.plus(self.table.scan()), self.table.scan())
            self.state = state = replace(state, cut_loose=kept, has_old_holes=False)
        offsets = logged.calendars[-1].offsets
        resumed = is_whole and self._resume_ends(logged.ends, state, offsets)
        self.ends = resumed or self._find_ends(state)
        if not (is_whole := is_whole and state.shifts == self._shifts):
            logged = without_cells(logged, state.log, self.roads.filed_under())
        self._cache = Cache(logged, self._model_of)
        self.model = self._cache.model
        for numbers in state.log.batches if is_whole else ():
            self._learn_again(self.table.numbered(numbers))
        if not is_whole or not state.log.checksum:
            self._cache.start_log_anew()

    def _learn_again(self, batch: list[Trip]) -> None:
        """By the roads as they were then, so that it takes the same steps under any map."""
        rows = (self.roads.row(trip.road) for trip in batch)
        roads = {
            segment: road
            for row in filter(None, rows)
            for segment, _ in row.heirs
            for own in [row.described and segment == row.segment and row.described.seen.road]
            if (road := own or self.city.segments.get(segment))
        }
        model, private = self.model, self.model.private
        model.roads, model.private = roads, nowhere
        lesson = self._cache.lesson(self._samples(batch), model.version)
        model.roads, model.private = self.city.segments, private
        self._cache.take(lesson)
        model.apply(lesson.publication)
        model.apply(self._cache.publication(model.version, roads))

    def _model_of(self, cells: dict[Context, Cell]) -> Model:
        state, private, roads = self.state, self._withheld(), self.city.segments
        return Model(state.today, state.version, cells, private, self._secret, roads, state.prior)

    def adopt(self, on_disk: State | None) -> None:
        """Call it once loaded. Anything that differs from the disk's state takes a new version."""
        self._saved = on_disk
        if not self._is_saved():
            self.model.version = self._next_version()
            self.state = replace(self.state, version=self.model.version)

    def succeed(self, former: "StoredModel") -> None:
        """Takes over its reader, and tells that the difference."""
        self.on_published, model = former.on_published, self.model
        estimates = {**dict.fromkeys(former.model.estimates), **model.estimates}
        self.on_published(replace(model.learn((), model.version), estimates=estimates))

    @property
    def calendar(self) -> Calendar:
        return self._cache.calendar

    def add(
        self, batches: Sequence[Sequence[Observation]], ids: AppIds | None = None
    ) -> tuple[list[Receipt], Publication]:
        """Their segments are by `ids`, or else by the store's own map."""
        with suppress(StoreUnwritable):  # it needs far more room than the batches do
            self.table.tidy()
        batches = [with_exits(batch, ids.map if ids else self.city) for batch in batches]
        held, ends, lags = self._held(), self.ends, self.state.lags
        try:
            with self.roads.on_trial(), self._database.transaction(wait_s=_COPY_WAIT_S):
                receipts, arrivals, retold = self.table.admit(batches, ids, self.erased_rows)
                new = [one.trip for one in arrivals]
                if joined := self._joined(new):
                    new = [joined.get(trip.number, trip) for trip in new]
                    learned = (t for n, t in joined.items() if n < new[0].number)
                    unlearned = held.keys()
                    retold.update(
                        self.table.worth_learning_again(
                            t for t in learned if t.number not in unlearned
                        )
                    )
                if self._freshness is not None:
                    told = [(one.trip.number, _as_mapped(one)) for one in arrivals]
                    lags = self._freshness.lags_after(told, lags)
                    old = dict(self._freshness.hold(told, held, self.city, ends, lags))
                    taken = compress(batches, (not r.is_refusal for r in receipts))
                    self._freshness.end_journeys(chain(*taken), held)
                    free, ended = held.release(uptime_s())
                    legs = [trip for trip in new if trip.number in old]
                    more = ends.plus([legs + self.table.numbered(ended)])
                    if retold:  # stored legs may now be of other journeys
                        more = self._find_ends(replace(self.state, held=held.trips))
                        self._cache.start_log_anew()  # its checkpoint has them as they were
                    self._follow_ends(more, new[0].number if new else inf)
                    new = legs + self.table.numbered(free)
                if not (arrivals or retold) and held.trips == self.state.held:
                    return receipts, self.model.learn((), self.model.version)
                self._cache.revise(self.roads.filed_under(retold), withdraw=False)
                state = _recounted(self.state, self.state.count + len(arrivals))
                state = replace(state, added_under=state.wishes.serial, held=held.trips, lags=lags)
                # A later batch of the same commit may have told one of them its mode.
                sent = {
                    a.trip.number: o for a in arrivals if (o := a.observation).mode == a.trip.mode
                }
                state = self._write(state, lesson := self._lesson(state, new, sent, joined))
        except StoreError:
            self._follow_ends(ends)  # legs that are not stored must not move an end
            raise
        self._commit(state, lesson)
        if self._freshness is None:
            self.timing.add(new, self.calendar, state.mode, self.model.private)
        if retold or (lesson.spans_rows and self.is_busy):
            with suppress(StoreError):
                self.work()
        return receipts, lesson.publication

    def _joined(self, new: list[Trip]) -> dict[int, Trip]:
        """A journey may come a leg at a time, or a log a road at a time."""
        numbers = self.table.journeys_going_on(new)
        if 0 < len(new) <= _MOST_JOINED and new[0].number > 1:
            numbers.update(range(new[0].number - 2 * len(new) - _LEGS_JOINED, new[-1].number + 1))
        return {trip.number: trip for trip in self.table.join(sorted(numbers), self.city)}

    def release(self) -> None:
        """Learns the observations whose hold-back is over."""
        held = self._held()
        free, ended = held.release(uptime_s())
        if self._freshness is not None:
            self._freshness.watch_clock()
            self._follow_ends(self.ends.plus([self.table.numbered(ended)]))
        if held.trips != self.state.held:
            self._store(replace(self.state, held=held.trips), self.table.numbered(free))
            if self.is_busy:
                self.work()

    def next_release_in_s(self) -> float:
        return self._held().next_at(now := uptime_s()) - now

    @property
    def hidden_ends(self) -> frozenset[int]:
        return self.ends.hidden if self._freshness and self._freshness.hide_ends else frozenset()

    def review(
        self,
        today: date,
        private: Callable[[int], bool],
        in_areas: frozenset[int] = frozenset(),
        *,
        shares: bool,
    ) -> None:
        """For a new day or other private segments. It writes nothing: see `save`."""
        self._in_areas, self.ends = in_areas, self.ends.with_areas(in_areas)
        self._private, state = private, self.state.with_pause(shares)
        self.state = replace(state, paused=None) if shares else state
        self._review(today, renew_prior=shares and state.lost_prior)

    def renew_prior(self) -> None:
        self._review(self.model.today, renew_prior=True)

    def _review(self, today: date, *, renew_prior: bool = False) -> None:
        model, private = self.model, self._withheld()
        if renew_prior or today != model.today:
            publication = model.review(
                today, self._next_version(), private=private, renew_prior=True
            )
            self.state = replace(self._with_set_backs(today), today=today, owes_prior=self.is_busy)
            self._cache.note_reviewed(publication)
            self._apply(publication)
        else:
            segments = () if private is model.private else self.roads.segments()
            changed = {s for s in segments if private(s) != model.private(s)}
            model.private = private
            self._publish(changed | self.roads.leading_to(changed))

    def _with_set_backs(self, today: date) -> State:
        if (state := self.state).today == today:
            return state
        found = after_day_change(state.set_backs, state.today, today, self.table)
        return replace(state, set_backs=found)

    def follow(
        self,
        city: CityMap,
        private: Callable[[int], bool],
        ids: AppIds | None = None,
        in_areas: frozenset[int] = frozenset(),
    ) -> None:
        """Takes a new map, and what the rider withholds on it. If it raises, nothing changed."""
        redrawn = self._follow(city, ids)
        self._private, self._in_areas, self.ends = private, in_areas, self.ends.with_areas(in_areas)
        with suppress(StoreError):  # those roads are withdrawn until `work` can read them
            self._work_and_review(redrawn)

    def _follow(self, city: CityMap, ids: AppIds | None) -> set[int]:
        clock, today = self.calendar.local(time.time()), self.state.today
        now = day_of(clock) if clock.date() == today else today.toordinal()  # as in a replay
        lost = lost_roads(self.roads)
        with self.roads.on_trial():
            followed = self.roads.follow(city, ids, now)
            ends = self._find_ends(self.state)
            found = filter(self.roads.counts_for, lost)
            returned = (t for key in found for some in self.table.on_roads([key]) for t in some)
            samples = samples_of(returned, self.roads, ends, self.calendar, city, self.state.mode)
        self.city, self.model.roads = city, city.segments
        self.timing.follow()
        self._cache.move(followed.moves)
        uncounted = [one for one in samples if not self._cache.has_waiting(one[1][0])]
        self.state = replace(self.state, left_out=(*self.state.left_out, *to_leave_out(uncounted)))
        self._cache.owe(followed.retold, withdraw=True)
        self._take_ends(ends)
        return followed.redrawn

    def set_calendar(self, calendar: Calendar) -> None:
        """Only roads with observations on the dates or hours that it changes are learned again."""
        self._set_calendar(calendar)
        with suppress(StoreError):
            self.work()

    def set_mode(self, mode: Mode | None) -> None:
        """For observations that were stored with none. No row changes, so it can be undone."""
        if mode != self.state.mode:
            sql = "SELECT DISTINCT sent_as, generation FROM trips WHERE mode IS NULL"
            untold = [(row[0], row[1]) for row in self._database.select(sql)]
            self.state = replace(self.state, mode=mode)
            self._cache.revise(self.roads.filed_under(untold), withdraw=True)
            self.work()

    def _set_calendar(self, calendar: Calendar) -> None:
        if calendar == (old := self.calendar):
            return
        shift = timedelta(seconds=MOST_SHIFT_S if self._freshness else 0)
        edges = -shift, timedelta(minutes=59) + shift

        def is_retimed(hour: datetime) -> bool:
            times = [on_clock(hour + edge, c.clock) for edge in edges for c in (old, calendar)]
            offsets = [time.utcoffset() for time in times]
            return hour.tzinfo is not None and offsets[::2] != offsets[1::2]

        def is_redated(hour: datetime) -> bool:
            hour = on_clock(hour, calendar.clock) if hour.tzinfo else hour
            days = ((hour + edge).date() for edge in edges)
            return any(old.days_of(day) != calendar.days_of(day) for day in days)

        redated = self.roads.filed_under(self.table.roads_at(is_redated))
        retimed, ends = set[int](), self.ends
        if old.offsets != calendar.offsets:
            retimed = self.roads.filed_under(self.table.roads_at(is_retimed))
            ends = self._find_ends(self.state, calendar)
        self._take_ends(ends)
        self.table.zone = calendar.clock
        if self._freshness is not None:
            self._freshness.zone = calendar.clock
        self._cache.set_calendar(calendar, redated, retimed)

    def _find_ends(self, state: State, calendar: Calendar | None = None) -> TripEnds:
        """A journey that is held back has none yet, or hiding them would show where it is."""
        zone = calendar.clock if calendar else self.table.zone
        ends = self._no_ends(zone, state.cut_loose)
        if self._freshness is None:
            return ends
        unended = HoldBack(self._secret, state.held).unended()
        found = self.table.by_clock(zone).scan()
        return ends.plus([t for t in some if t.number not in unended] for some in found)

    def _resume_ends(self, checkpoint: bytes, state: State, offsets: object) -> TripEnds | None:
        """What `_find_ends` would give, if the checkpoint still applies."""
        try:
            was = msgpack.decode(checkpoint, type=Checkpoint)
        except DecodeError:  # there is none, or it is another release's
            return None
        ends = self._no_ends(self.table.zone, state.cut_loose)
        if self._freshness is None or not ends.resume(was, (offsets, state.erased)):
            return None
        unended = HoldBack(self._secret, state.held).unended()
        later = chain([self.table.numbered(was.skipped)], self.table.scan(after=was.last))
        ends = ends.plus([t for t in some if t.number not in unended] for some in later)
        # A late leg may have put a journey that it has back among the unended.
        return ends if ends.rows == state.count - len(unended) else None

    def _checkpoint(self, state: State) -> bytes:
        unended, basis = HoldBack(self._secret, state.held).unended(), self.calendar.offsets
        return self.ends.checkpoint(self.table.last_number(), unended, (basis, state.erased))

    def _no_ends(self, zone: tzinfo, kept: Collection[int] = ()) -> TripEnds:
        hides = self._freshness is not None and self._freshness.hide_ends
        return TripEnds(self._secret, self.roads, zone, kept, self._in_areas, hides)

    def _take_ends(self, ends: TripEnds) -> None:
        """Some legs may now be shifted into another hour, or left out."""
        moved, self.ends = self.ends.moved(ends), ends
        self._cache.revise(moved, withdraw=True)

    def _follow_ends(self, ends: TripEnds, first_new: float = inf) -> None:
        """The rows from that number on are in the table, but have yet to be learned."""
        if ends is not self.ends:
            self._take_ends(ends)
            self._work_and_review(first_new=first_new)

    @property
    def _shifts(self) -> int:
        return self.ends.found.digest

    def _withheld(self) -> Callable[[int], bool]:
        """The same function while nothing changes, which spares a review every road."""
        hidden, private = self.hidden_ends, self._private
        if hidden is not self._withholding[0] or private is not self._withholding[1]:
            self._withholding = hidden, private, lambda road: road in hidden or private(road)
        return self._withholding[2] if hidden else private

    def relearn_due(self) -> None:
        self._cache.owe_dates()
        if self.is_busy:
            self.work()

    @property
    def is_busy(self) -> bool:
        """Whether some roads have yet to be learned again. Any thread may read it."""
        return self._cache.is_busy

    @property
    def dated_by(self) -> Calendar | None:
        return self._cache.dated_by

    def work(self) -> None:
        """Learns a slice of those roads."""
        self._work_and_review()

    def _work_and_review(self, redrawn: Collection[int] = (), first_new: float = inf) -> None:
        unlearned = self._held().keys().union(self.state.left_out)

        def read(
            segment: int, calendar: Calendar, slots: frozenset[int] | None
        ) -> Iterator[Samples]:
            hours = {describe_slot(slot)[1] for slot in slots or ()}
            found = self.table.by_clock(calendar.clock).on_roads(self.roads.filed(segment), hours)
            if calendar.offsets not in ends:
                ends[calendar.offsets] = self._find_ends(self.state, calendar)
            by = self.roads, ends[calendar.offsets], calendar, self.city, self.state.mode, segment
            parts = (
                [t for t in some if t.number < first_new and t.number not in unlearned]
                for some in found
            )
            if self.roads.parts_of(segment):  # one vehicle's legs may lie far apart
                parts = (list(chain(*all_parts)) for all_parts in [parts])
            near = (samples_of(trips, *by) for trips in parts)
            if slots is None:
                return near
            return ([one for one in some if split(one[1][0])[1] in slots] for some in near)

        ends = {self.calendar.offsets: self.ends}
        try:
            self._cache.work(read, self.state.set_backs)
        finally:
            self._review(self.model.today)
            self._publish(redrawn)
        if self.state.owes_prior and not self.is_busy:
            self.renew_prior()

    def delete(
        self,
        found: Iterable[list[Trip]],
        record: Callable[[list[Trip]], int],
        turning: Sequence[Trip] = (),
        *,
        more: bool = False,
        whole_roads: bool = False,
    ) -> int:
        """In one commit. Returns how many there were. Their roads are withdrawn, for `work`.

        `record` is given the rows before the commit, and last none. It returns `State.erased`.
        Unless `more` are about to go, one slice of that work is done at once. If `whole_roads`
        go, the rows' contexts need not be worked out. The `turning` rows only lose their exits.
        """
        held, count, ways = self._held(), 0, set[tuple[RoadKey, int | None]]()
        unlearned, is_damaged = held.keys(), False
        numbers: defaultdict[Context, list[int]] = defaultdict(list)
        before = self.ends
        try:
            with self.roads.on_trial(), self._database.transaction():
                whole = self.ends.plus([self.table.numbered(sorted(held.unended()))])
                for trips in filter(None, found):
                    self.timing.erase(trips, self.state.mode)
                    self.table.delete(trips)
                    record(trips)
                    count += len(trips)
                    ways.update((trip.road, trip.exit) for trip in trips)
                    is_damaged |= not all(map(Trip.content, trips))
                    held.forget({trip.number for trip in trips})
                    learned = () if whole_roads else (t for t in trips if t.number not in unlearned)
                    for n, sample in self._samples(learned):
                        numbers[sample[0]] += [] if is_doubted(sample) else [n]
                # An upload that was undone leaves rows too, so even an empty erase is scrubbed.
                state = replace(self.state, erased=record([]), held=held.trips, scrub_due=True)
                put_trips(self._database, [replace(trip, exit=None) for trip in turning])
                ways.update((trip.road, trip.exit) for trip in turning)
                if turning:
                    self._cache.erase(self.roads.filed_under(t.road for t in turning), {})
                if count or turning:
                    state = self._without(state, count, whole)
                    if is_damaged:  # that row may have counted on any road
                        ways.update((key, None) for key in self.roads.in_use())
                    self._forget(ways, numbers, is_damaged or whole_roads)
                state = self._write(state, lesson := self._lesson(state))
            self._commit(state, lesson)
        except BaseException:
            self._take_ends(before)
            raise
        finally:
            with suppress(StoreError):
                self._review(self.model.today) if more else self.work()
        return count

    def _without(self, state: State, count: int, whole: TripEnds) -> State:
        """`whole` are the ends of all journeys, held back or not, from before the erase."""
        state = _recounted(state, state.count - count)
        set_backs = after_erase(state.set_backs, self.table.last_number())
        # Erased observations must not go on counting in the usual spread.
        owes_prior = state.owes_prior or state.prior != NO_PRIOR
        state = replace(state, set_backs=set_backs, owes_prior=owes_prior, cut_loose=())
        left_out = tuple(trip.number for trip in self.table.numbered(state.left_out))
        state = replace(state, left_out=left_out)
        if self._freshness is not None:
            state = replace(state, lags=without_times(state.lags))
            left = TripEnds(self._secret, self.roads, self.table.zone).plus(self.table.scan())
            state = replace(state, cut_loose=whole.cut_loose(left, self.table.scan()))
        self._take_ends(self._find_ends(state))
        return state

    def _forget(
        self,
        ways: set[tuple[RoadKey, int | None]],
        numbers: dict[Context, list[int]],
        is_unsure: bool,
    ) -> None:
        """`ways` are the roads and exits of the erased rows."""
        # A leg's context may depend on others: by a journey's shift, or on a road that was joined.
        is_unsure = is_unsure or self._freshness is not None
        rows = ((key, row) for key, _ in ways if (row := self.roads.row(key)))
        segments = self.roads.filed_under(
            key for key, row in rows if is_unsure or row.heirs != ((row.segment, 1.0),)
        )
        segments |= self._cache.guarded() & self.roads.filed_under(key for key, _ in ways)
        untaken = {way for way in ways if not self.table.has_any(*way)}
        leading = self.roads.drop({k for k, _ in untaken if not self.table.has_any(k)}, untaken)
        self._cache.erase(segments | self.roads.filed_under(leading), numbers)

    def purge(self) -> None:
        """Writes the cache anew, with no trace of erased observations. Call it once not busy."""
        self._cache.drop_debts_but(self.roads.filed_under())
        self._cache.start_log_anew()
        self._store(self.state)

    def forget_all(self) -> None:
        """In memory only."""
        self.timing = Timing(self.roads.row, self.roads.exit_of)
        self._cache.drop_all()
        self.roads.forget_all()
        self.ends = self._no_ends(self.table.zone)
        self.state = replace(self.state, count=0, log=LogEnd(), held=(), cut_loose=(), set_backs=())
        self.state = replace(self.state, lags=(), left_out=())
        self._publish()
        self.renew_prior()

    def note_emptied(self, emptied: int, erased: int) -> None:
        """Only once the file is gone. Saved in that, this state would spare its observations."""
        state = _recounted(self.state, 0)
        self.state = replace(state, emptied=emptied, erased=erased, scrub_due=False)

    def save(self) -> None:
        """Stores whatever has changed only in memory, if the disk lets it."""
        with suppress(StoreError):
            if not self._is_saved() or self.ends.needs_checkpoint:
                self._store(self.state)

    def close(self) -> None:
        """Logs the cells of the last few observations, if the disk lets it."""
        if self.state.log.batches:
            with suppress(StoreError):
                self._store(self.state)

    def _is_saved(self) -> bool:
        is_same = self.state == self._saved and self.state.shifts == self._shifts
        return is_same and self._cache.has_only_learned and self.roads.is_saved()

    def _store(self, state: State, new: Collection[Trip] = ()) -> None:
        with self._database.transaction():
            state = self._write(state, lesson := self._lesson(state, new))
        self._commit(state, lesson)

    def _samples(
        self, trips: Iterable[Trip], sent: Mapping[int, Observation] = {}, only: int | None = None
    ) -> Samples:
        by = self.roads, self.ends, self.calendar, self.city, self.state.mode
        return samples_of(trips, *by, only, sent)

    def _on_joined_road(
        self, segment: int, new: Collection[Trip], state: State, given_exits: Collection[int]
    ) -> Samples:
        """A leg there may go on from a stored one, so it is learned with those round it."""
        parts = self.roads.parts_of(segment)
        own = [trip for trip in new if trip.road in parts and trip.content()]
        unlearned = {*HoldBack(self._secret, state.held).keys(), *(trip.number for trip in new)}
        # It may also end the wait of the last named journeys, if they lack a leg.
        last = self.table.last_on(parts, unlearned)
        near = self.table.near_in_time(own + last[:1], parts)
        earlier = list({t.number: t for t in near + last if t.number not in unlearned}.values())
        as_learned = (replace(t, exit=None) if t.number in given_exits else t for t in earlier)
        before = self._samples(as_learned, only=segment)
        samples, has_changed = gained(before, self._samples([*earlier, *new], only=segment))
        if has_changed and (
            (quick := self._is_quick(segment)) or self.table.worth_learning_again(own)
        ):
            self._cache.revise([segment], withdraw=quick)
        return samples

    def _is_quick(self, segment: int) -> bool:
        return self.table.has_fewer(self.roads.filed(segment), _LEARNED_AT_ONCE)

    def _lesson(
        self, state: State, new: Collection[Trip] = (), sent: Mapping[int, Observation] = {},
        given_exits: Collection[int] = (),
    ) -> Lesson:  # fmt: skip
        """`given_exits` are the numbers of rows that have just been given theirs."""
        keys = {trip.road for trip in new}
        samples, segments = self._samples(new, sent), self.roads.filed_under(keys)
        if joined := {segment: list[Trip]() for segment in self.roads.joined_into(keys)}:
            samples = [one for one in samples if split(one[1][0])[0] not in joined]
            for trip in new:
                for segment in joined.keys() & self.roads.counts_for(trip.road):
                    joined[segment].append(trip)
            for segment, trips in joined.items():
                samples += self._on_joined_road(segment, trips, state, given_exits)
        # New observations may make up the step for which a guarded cell waits.
        guarded = list(filter(self._is_quick, self._cache.guarded_of(samples)))
        self._cache.revise(guarded, withdraw=True)
        self._cache.owe([segment for segment in segments if segment >= SET_ASIDE], withdraw=True)
        publication = self._cache.lesson(samples, self._next_version()).publication
        # Figures are rounded, so some steps change none. Those keep the version.
        shown = self.model.estimates
        if all(estimate == shown.get(c) for c, estimate in publication.estimates.items()):
            publication = replace(publication, version=self.model.version)
        return Lesson(publication, samples, bool(joined or guarded))

    def _write(self, state: State, lesson: Lesson) -> State:
        """Inside a transaction. A few observations are only listed, and a start learns them."""
        if self.ends.needs_checkpoint:
            self._cache.start_log_anew()
        saved, end = self._saved, state.log
        batches = (*end.batches, tuple({number: 0 for number, _ in lesson.samples}))
        is_alike = saved and (saved.today, saved.map_digest) == (state.today, self.city.digest)
        is_small = batches[-1] and sum(map(len, batches)) <= _MOST_UNLOGGED
        if is_alike and is_small and self._cache.has_only_learned and not lesson.spans_rows:
            cells = lesson.publication.cells.items()
            waiting = (*end.waiting, *((*split(c), cell.waiting) for c, cell in cells if cell))
            end = replace(end, batches=batches, waiting=waiting)
        else:
            end = self._cache.save(self._database, end, lesson, partial(self._checkpoint, state))
        self.roads.save()
        state = replace(state, version=lesson.publication.version, log=end, shifts=self._shifts)
        (state := replace(state, map_digest=self.city.digest)).save(self._database, saved)
        return state

    def _commit(self, state: State, lesson: Lesson) -> None:
        """Once what `_write` wrote is on the disk."""
        self._cache.take(lesson)
        if not state.log.batches:
            self._cache.saved()
        self.roads.saved()
        self.state = self._saved = state
        self._apply(lesson.publication)

    def _publish(self, segments: Collection[int] = ()) -> None:
        """What the cache has changed, and the figures of these roads."""
        self._apply(self._cache.publication(self._next_version(), segments))

    def _apply(self, publication: Publication) -> None:
        self.model.apply(publication)
        publication = self._coarse.follow(publication, self.city)
        self.state = replace(self.state, version=publication.version, prior=publication.prior)
        if publication.estimates:
            self.on_published(publication)

    def _held(self) -> HoldBack:
        return HoldBack(self._secret, self.state.held)

    def _next_version(self) -> int:
        """The clock, as a counter would start again on a wiped disk or a restored one.

        While the clock is behind the disk, a random leap keeps two futures of that disk apart.
        """
        now_us, last = time.time_ns() // 1000, self.model.version
        return now_us if last < now_us < 2**52 else last + 1 + int.from_bytes(os.urandom(3))


def _as_mapped(arrival: Arrival) -> Observation:
    o, segment = arrival.observation, arrival.trip.segment
    return o if segment == o.segment else replace(o, segment=segment)


def _recounted(state: State, count: int) -> State:
    """An erase moves the time too, or that would show when the erased observations came."""
    return replace(state, count=count, changed_at=max(state.changed_at, time.time_ns() // 1000))
