"""Carries out erasures, a slice at a time, so that observations can be stored in between.

An erasure is first saved among the controls, and its roads are withheld for as long as any of its
rows is left. The rows are deleted, the model learns their roads again, and last the file is blanked
wherever they lay. A restart takes it up at any point.
"""

import shutil
import zlib
from bisect import bisect_right
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime, tzinfo
from functools import cached_property, partial
from typing import Final
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

from msgspec import json
from msgspec.structs import replace

from hivewise.api.device import Erased, Erasure
from hivewise.node.ids import AppIds
from hivewise.node.store.erase import by_road as erased_roads
from hivewise.node.store.erase.by_name import Names, has_plain_ids, in_full
from hivewise.node.store.learn.stored_model import StoredModel
from hivewise.node.store.rider.controls import ControlFiles
from hivewise.node.store.rider.settings import Pinned, Wishes, past_the_gap
from hivewise.node.store.rows.erased_periods import Period, spanning
from hivewise.node.store.rows.observation import time_of
from hivewise.node.store.rows.roads import RoadKey, Roads
from hivewise.node.store.rows.table import Trip, microseconds
from hivewise.node.store.sqlite.database import Database, StoreError, StoreUnwritable, explained

SLICE: Final = 5000
"""The most rows that one commit deletes."""
_SMALLEST_SLICE: Final = 50
"""One road's rows may lie on every page, so a disk with little room gets smaller slices."""
_SEARCHED_A_ROW: Final = 100
"""A slice looks through so many rows for each that it may delete."""
_ZONES_APART_US: Final = 26 * 3_600_000_000
_DAY_US: Final = 24 * 3_600_000_000
_MOST_LISTED: Final = 400
"""Roads, of all the erasures that wait. So many fit in the room that the controls have reserved."""
_LONG_BYTES: Final = 4096
_MOST_UNPLACED: Final = 100
_ROADS_A_STATEMENT: Final = 5000
_SPARE_BYTES: Final = 1 << 20
"""An erasure's hashes must leave so much of the disk for its commits, and a fifth of its room."""


@dataclass(eq=False)
class _Job:
    erasure: Pinned
    roads: set[RoadKey] | None
    """None stands for all."""
    exits: set[RoadKey] = field(default_factory=set)
    """A leg that stays, but meets the other filters, must no longer show a turn into these."""
    leading: set[RoadKey] = field(default_factory=set)
    """The roads that have such legs."""
    last: int | None = None
    """The number of the last row that was stored before it. None until the store can be read."""
    done: int = 0
    """The number of the last row that it has dealt with."""
    count: int = 0
    is_answered: bool = True
    """Whether its caller may have been told that the rows are erased."""
    doomed: set[RoadKey] | None = None
    """The roads that may still have some of its rows, once that has been looked up."""
    was_erased: Callable[[bytes], bool] | None = None
    """If it is for erasures that are done again, it takes the rows whose fingerprints pass this."""
    numbers: list[int] | None = None
    """Of the rows that may have its ids, once that has been looked up."""
    sizes: list[int] | None = None
    """Of the files of erased rows, before it added to them."""
    periods: list[Period] = field(default_factory=list)
    """In which the rows lay that it has deleted."""
    is_cramped: bool = False
    """Whether those stand in for its hashes, for lack of room."""

    @cached_property
    def names(self) -> Names:
        return Names(self.erasure)


def _job_for(erasure: Pinned, ids: AppIds, roads: Roads) -> _Job:
    if (place := erased_roads.roads_of(erasure, ids, roads.with_exits_in_use())) is None:
        return _Job(erasure, None)
    return _Job(erasure, place & roads.in_use(), place, roads.turning_into(place))


def _has_only_a_place(e: Pinned) -> bool:
    return all(value is None for value in (e.ids, e.since, e.until, e.sources, e.journeys))


def _is_of_whole_logs(e: Pinned) -> bool:
    """Such a log may be imported anew, as when it is to be corrected."""
    filters = e.ids, e.segments, e.area, e.since, e.until, e.journeys
    return all(value is None for value in filters)


class Eraser:
    def __init__(
        self,
        database: Database,
        controls: ControlFiles,
        stored: StoredModel,
        ids: AppIds,
        slice_rows: int,
    ) -> None:
        self._database, self._controls, self._stored = database, controls, stored
        self._most = self._slice_rows = slice_rows
        self.on_erased: Callable[[list[Trip]], None] = lambda _: None
        self._again: _Job | None = None
        self._is_purged = False
        self._sends = list[bytes]()
        """For an erase of everything: what is to be left of each slice that has been read."""
        bounds = dict(stored.state.erasing)
        self._jobs = [_job_for(e, ids, stored.roads) for e in controls.wishes.pending]
        for job in self._jobs:
            job.last = bounds.get(job.erasure.given_at)
            if rows := job.erasure.rows:
                job.numbers = _unpacked(rows[1]) if rows[0] == stored.state.line else []

    @property
    def is_behind(self) -> bool:
        """Whether the store is older than an erasure that is over, or has yet to be emptied."""
        state, wishes = self._stored.state, self._controls.wishes
        return (state.emptied, state.erased) < (wishes.emptied, wishes.erased)

    @property
    def has_rows_left(self) -> bool:
        return self.is_behind or bool(self._jobs)

    @property
    def goes_first(self) -> bool:
        """A row that is sent again after its erasure was confirmed must not pass for a repeat."""
        return self.is_behind or any(job.is_answered or job.last is None for job in self._jobs)

    def begin(self, erasure: Erasure, ids: AppIds) -> Callable[[StoreError | None], Erased]:
        """Saves it. Returns what gives the reply, from the error that holds the work up, if any."""
        stored, controls = self._stored, self._controls
        roads, zone = stored.roads, stored.table.zone
        erased_roads.check(erasure, ids, roads, zone)
        pinned, spared = erased_roads.pin(erasure, ids, roads, zone)
        keys = (job := _job_for(pinned, ids, roads)).roads
        plain = controls.wishes.has_erased_plain_ids
        if erasure.ids is not None and erasure.sources is None:
            pinned = replace(pinned, in_any_source=True)
            with suppress(StoreError):  # the erasure then waits
                found = self._find(_Job(pinned, keys), 0, 2**32)[0]
                plain = plain or has_plain_ids(erasure.ids, found)
                names = in_full(erasure.ids, found, plain or stored.table.has_ids_with_no_source())
                pinned = replace(pinned, ids=names, in_any_source=False)
        wishes = controls.erasing(partial(erased_roads.for_any_store, pinned, ids))
        wishes = replace(wishes, has_erased_plain_ids=plain and not erasure.everything)
        if erasure.everything:
            emptied_at = max(wishes.emptied_at, wishes.erased_at, stored.state.changed_at)
            wishes = replace(past_the_gap(wishes), emptied_at=emptied_at)
            wishes = replace(wishes, emptied=wishes.emptied + 1, erased=0)
            job, self._jobs = _Job(pinned, None, count=stored.state.count), []
        else:
            listed = sum(max(len(e.marks), len(e.inside or ())) for e in wishes.pending)
            pinned = erased_roads.for_this_store(pinned, keys or (), roads, _MOST_LISTED - listed)
            # One that is given again and again on a full disk must not use up the controls' room.
            same = [j for j in self._jobs if replace(j.erasure, given_at=0) == pinned]
            others = [j for j in self._jobs if not (j.is_answered and j in same)]
            given_at = max(wishes.erased_at, stored.state.added_under)
            job.erasure, job.is_answered = replace(pinned, given_at=given_at), False
            self._jobs = [*others, job]
        self._wish(wishes)
        if controls.unsaved and len(json.encode(job.erasure)) > _LONG_BYTES:
            with suppress(StoreError):
                self._save_as_rows(job)
        unplaced = erased_roads.unplaced(erasure.area, ids, roads) if erasure.area else set()
        return partial(
            self._reply, job, unplaced.difference(keys or ()).union(roads.described(spared))
        )

    def foresee(self, erasure: Erasure, ids: AppIds) -> set[int] | None:
        """What `doomed` would gain if it began now. Raises as `begin` does, and StoreError."""
        roads, zone = self._stored.roads, self._stored.table.zone
        erased_roads.check(erasure, ids, roads, zone)
        if erasure.everything:
            return None
        pinned = replace(erased_roads.pin(erasure, ids, roads, zone)[0], in_any_source=True)
        keys = self._doomed_by(_job_for(pinned, ids, roads))
        return {segment for key in keys for segment in roads.counts_for(key)}

    def _save_as_rows(self, job: _Job) -> None:
        """The controls have little room on a full disk, and a list may be of any length."""
        numbers, done = list[int](), 0
        while done < self._last_for(job):
            trips, done = self._find(job, done, SLICE)
            numbers += sorted(trip.number for trip in trips)
        rows = self._stored.state.line, _packed(numbers)
        job.erasure, job.numbers = Pinned(ids=[], given_at=job.erasure.given_at, rows=rows), numbers
        self._wish(self._controls.wishes)

    def _reply(self, job: _Job, unplaced: set[RoadKey], delay: StoreError | None) -> Erased:
        job.is_answered, count, done = True, job.count, job.done
        if self.has_rows_left and (unsaved := self._controls.unsaved):
            raise StoreUnwritable(
                f"{unsaved}. The trips are withheld, and will be erased once there is"
                " room; if the node restarts before that, erase them again"
            )
        try:
            while job in self._jobs and done < self._last_for(job):
                trips, done = self._find(job, done, SLICE)
                count += len(trips)
        except StoreError as error:
            raise StoreUnwritable(
                f"{error}. The trips are withheld, and will be erased once the store can be read"
            ) from error
        left = sorted({id for id, _ in unplaced & self._stored.roads.in_use()})
        return Erased(count, str(delay) if delay else None, left[:_MOST_UNPLACED])

    def work(self) -> None:
        """One slice, which is all that a small erasure needs. Raises StoreError."""
        stored = self._stored
        if stored.state.emptied < self._controls.wishes.emptied:
            if not self._read_sends():
                return
            self._empty()
        if self.is_behind:
            self._again = self._again or self._erasing_again()
            if not self._delete_slice(self._again):
                return
        self._again = None
        self.keep_bounds()
        while self._jobs:
            if not self._delete_slice(self._jobs[0]):
                return
            self._jobs = self._jobs[1:]
            wishes = past_the_gap(self._controls.wishes)  # only now has the store saved it
            self._wish(replace(wishes, erased=stored.state.erased))
            self.keep_bounds()
        self._most = self._slice_rows
        if stored.is_busy:
            stored.work()
        if stored.state.scrub_due and not stored.is_busy:
            if not self._is_purged:
                stored.purge()
                self._is_purged = True
            if self._database.scrub():
                stored.state = replace(stored.state, scrub_due=False)

    def keep_bounds(self) -> None:
        """Call it before rows are added. They take the numbers after the last that is left."""
        bounds = [(job.erasure.given_at, self._last_for(job)) for job in self._jobs]
        erasing = tuple(bound for bound in bounds if bound[0])
        self._stored.state = replace(self._stored.state, erasing=erasing)

    def doomed(self) -> set[int] | None:
        """The segments to withhold until the rows that wait are gone. None stands for all."""
        if self.is_behind:
            return None
        try:
            keys = [key for job in self._jobs for key in self._doomed_by(job)]
        except StoreError:
            return None
        return {segment for key in keys for segment in self._stored.roads.counts_for(key)}

    def _doomed_by(self, job: _Job) -> set[RoadKey]:
        if job.doomed is None:
            trips, done = self._find(job, job.done, SLICE)
            rest = job.roads if done < self._last_for(job) else set()
            if rest is None:
                sql = f"SELECT DISTINCT sent_as, generation FROM trips WHERE {_roughly(job)}"
                rest = {(row[0], row[1]) for row in self._database.select(sql, done, job.last)}
            job.doomed = rest | {t.road for t in trips} | job.exits.difference(job.roads or ())
        return job.doomed

    def _wish(self, wishes: Wishes) -> None:
        self._controls.change(replace(wishes, pending=tuple(job.erasure for job in self._jobs)))
        self._stored.state = self._controls.noted_in(self._stored.state)

    def _last_for(self, job: _Job) -> int:
        last = self._stored.table.last_number()
        job.last = last if job.last is None else min(job.last, last)
        return job.last

    def _find(self, job: _Job, after: int, most: int) -> tuple[list[Trip], int]:
        """Some of its rows that come after that number, and the number that the search reached."""
        trips, reached = self._find_with_leading(job, after, most)
        return [trip for trip in trips if self._takes(job, trip)], reached

    def _find_with_leading(self, job: _Job, after: int, most: int) -> tuple[list[Trip], int]:
        erasure, table, end = job.erasure, self._stored.table, self._last_for(job)
        if erasure.ids is not None:
            job.numbers = table.named(erasure.ids) if job.numbers is None else job.numbers
            first, last = (bisect_right(job.numbers, number) for number in (after, end))
            numbers = job.numbers[first : min(last, first + most)]
        else:
            end = min(end, after + most * _SEARCHED_A_ROW)
            sql = f"SELECT number FROM trips WHERE {_roughly(job)} ORDER BY number LIMIT {most}"
            numbers = [n for (n,) in self._database.select(sql, after, end)]
        zone = table.zone
        if erasure.zone != str(zone):
            with suppress(ZoneInfoNotFoundError, ValueError):
                zone = ZoneInfo(erasure.zone)
        # By the numbers that were tried, since an erasure ahead may have taken some of their rows.
        reached = numbers[-1] if len(numbers) == most else end
        return [trip for trip in table.numbered(numbers) if _matches(job, trip, zone)], reached

    def _takes(self, job: _Job, trip: Trip) -> bool:
        if job.was_erased is None:
            return job.roads is None or trip.road in job.roads
        names = trip.content(), trip.numbered_content(), trip.counted_content()
        return any(map(job.was_erased, names))

    def _takes_turn(self, job: _Job, trip: Trip) -> bool:
        if trip.exit is None or not trip.content():
            return False
        if job.was_erased is None:
            return self._stored.roads.exit_of(trip.road, trip.exit) in job.exits
        return job.was_erased(_turn_of(trip))

    def _delete_slice(self, job: _Job) -> bool:
        """Returns whether that was the last."""
        roads, self._is_purged = self._stored.roads, False
        is_whole = job.roads is not None and _has_only_a_place(job.erasure)
        is_whole = is_whole and all(
            roads.filed(s) <= (job.roads or set()) for s in roads.filed_under(job.roads)
        )
        self._mind_room(job)
        while True:
            near, done = self._find_with_leading(job, job.done, self._most)
            found = [trip for trip in near if self._takes(job, trip)]
            turning = [t for t in near if self._takes_turn(job, t) and not self._takes(job, t)]
            is_last = done >= self._last_for(job)
            try:
                if found or turning or is_last:
                    self._commit(job, found, turning, is_last, is_whole)
                break
            except StoreUnwritable:
                if len(found + turning) <= _SMALLEST_SLICE:
                    self._most = self._slice_rows
                    raise
                self._most = max(_SMALLEST_SLICE, len(found + turning) // 4)
        job.done, job.count = done, job.count + len(found)
        if job is not self._again:
            self.on_erased(found)
        return is_last

    def _commit(
        self, job: _Job, found: list[Trip], turning: list[Trip], is_last: bool, is_whole: bool
    ) -> None:
        stored, record = self._stored, self._recorder(job, found, turning, is_last)
        sizes, before = stored.erased_rows.sizes(), stored.state.erased
        job.sizes = job.sizes or sizes
        # A false date must not shut out all that is to come.
        end, apps_only = stored.model.today.toordinal() * _DAY_US, _is_of_whole_logs(job.erasure)
        forms = (trip.form() for trip in found if trip.content() and trip.time < end)
        periods = spanning([*job.periods, *(Period(apps_only, f[1], f[2], f[2]) for f in forms)])
        if job.is_cramped:
            stored.erased_rows.periods.change(job.periods, periods)
        job.periods = periods
        try:
            stored.delete([found], record, turning, more=not is_last, whole_roads=is_whole)
        except StoreUnwritable:
            # The next try writes them again. But a commit may fail when it is already in the file.
            if job is not self._again and not self._database.has_changed():
                stored.erased_rows.cut_back(sizes)
                self._controls.fingerprints.drop(before)
            raise

    def _mind_room(self, job: _Job) -> None:
        """Deleted rows free no room on the disk. So before hashes fill it, they are given up."""
        if job.count and job.sizes and not job.is_cramped:
            erased = self._stored.erased_rows
            taken = sum(erased.sizes()) - sum(job.sizes)
            if taken and self._free_bytes() < max(_SPARE_BYTES, taken // 4):
                erased.periods.change((), job.periods)
                erased.cut_back(job.sizes)
                job.is_cramped = True

    def _free_bytes(self) -> int:
        with explained(self._database.path):
            return shutil.disk_usage(self._database.path.parent).free

    def _recorder(
        self, job: _Job, found: list[Trip], turning: list[Trip], is_last: bool
    ) -> Callable[[list[Trip]], int]:
        """What keeps a slice's fingerprints, and says how many the store has then obeyed."""
        erasure, erased = job.erasure, self._stored.state.erased
        if job is self._again:
            return lambda _: self._controls.wishes.erased if is_last else erased

        def keep(first: int, names: list[bytes]) -> None:
            # Those of a missed erasure only count: a later copy may have these rows anew.
            names = [b"missed"] * len(names) if erasure.missed_at else names
            if job.is_cramped and self._free_bytes() < _SPARE_BYTES:
                self._controls.fingerprints.drop(first)  # an old copy is then not shared unasked
            else:
                self._controls.fingerprints.keep(first, names)

        def is_gone(ride: str) -> bool:
            """With any part that could not be timed. An erase by place says nothing of that."""
            is_by_place = erasure.segments is not None or erasure.area is not None
            return not (is_by_place or self._stored.table.of_ride(ride))

        def record(trips: list[Trip]) -> int:
            if trips:
                # They must spare an equal row that stays, or that the filter would have spared.
                by_label, roads = (
                    erasure.ids or erasure.rows or erasure.sources or erasure.journeys,
                    self._stored.roads,
                )
                may_differ = by_label or any(
                    len(roads.described([id])) > 1 or len(roads.clocks(id)) > 1
                    for id in {trip.sent_as for trip in trips}
                )
                stay = self._stored.table.contents_like(trips) if may_differ else set()
                alone = Trip.counted_content if by_label else Trip.content
                names = [
                    t.numbered_content() if stay and t.content() in stay else alone(t)
                    for t in trips
                ]
                keep(erased, names)
                if not job.is_cramped:
                    self._stored.erased_rows.keep(trips, roads, is_gone, _is_of_whole_logs(erasure))
            elif turning:
                keep(erased + len(found), list(map(_turn_of, turning)))
            return erased + len(found) + len(turning)

        return record

    def _read_sends(self) -> bool:
        """Returns whether that slice was the last. Everything is withheld meanwhile."""
        table, sends = self._stored.table, self._sends
        with suppress(StoreError):  # a damaged store is erased all the same
            done = len(sends) * SLICE
            trips = table.numbered(range(done + 1, done + SLICE + 1))
            sends.append(self._stored.erased_rows.of_sends(trips, lambda ride: True))
            return done + SLICE >= table.last_number()
        return True

    def _empty(self) -> None:
        """The store goes last, since a start with none takes the erasure for done."""
        stored, wishes, erased = self._stored, self._controls.wishes, self._stored.erased_rows
        sends, at = b"".join(self._sends), self._time_of_emptying()
        erased.date_sends(at)
        with suppress(StoreError):
            erased.keep_dated(at, sends)
            sends = b""
        if not wishes.erased:
            self._controls.fingerprints.drop()
            erased.forget_rows()
        self._sends = []
        stored.forget_all()
        self._database.destroy()
        with suppress(StoreError):  # a disk that was full has the store's room now
            erased.keep_dated(at, sends)
        erased.note_day(stored.model.today)
        stored.note_emptied(wishes.emptied, wishes.erased)

    def _time_of_emptying(self) -> datetime:
        """The clock may be behind. That shows if both a trip and the last change are later."""
        stored, zone = self._stored, self._stored.table.zone
        given = datetime.fromtimestamp(self._controls.wishes.emptied_at / 1e6, zone)
        at = microseconds(datetime.combine(stored.model.today, given.time()))
        changed = datetime.fromtimestamp(stored.state.changed_at / 1e6, zone).replace(tzinfo=None)
        with suppress(StoreError):
            at = max(at, min(microseconds(changed), stored.table.last_time() + 1_000_000))
        return time_of(at, None, None)

    def _erasing_again(self) -> _Job:
        """An old copy of the store has come back, with rows that were erased since."""
        missed = range(self._stored.state.erased, self._controls.wishes.erased)
        if not (was_erased := self._controls.fingerprints.test_for(missed)):
            self._wish(replace(self._controls.wishes, share=False, lost=True))
        return _Job(Pinned(), None, was_erased=was_erased or (lambda _: False))


def _turn_of(trip: Trip) -> bytes:
    return b"turn" + trip.counted_content()


def _packed(numbers: list[int]) -> bytes:
    """A bit for each stored row, at most."""
    bits = bytearray(max(numbers, default=0) // 8 + 1)
    for number in numbers:
        bits[number // 8] |= 1 << number % 8
    return zlib.compress(bits, 9)


def _unpacked(packed: bytes) -> list[int]:
    used = ((8 * place, byte) for place, byte in enumerate(zlib.decompress(packed)) if byte)
    return [first + bit for first, byte in used for bit in range(8) if byte >> bit & 1]


def _roughly(job: _Job) -> str:
    """SQL for its rows between two numbers, and some others. It trusts no key, so misses none."""
    erasure = job.erasure
    since, until = erasure.since or datetime.min, erasure.until or datetime.max
    first, last = (microseconds(time.replace(tzinfo=None)) for time in (since, until))
    tests = ["number > ? AND number <= ?"]
    if erasure.since or erasure.until:
        tests.append(f"time BETWEEN {first - _ZONES_APART_US} AND {last + _ZONES_APART_US}")
    if job.roads is not None and len(roads := job.roads | job.leading) <= _ROADS_A_STATEMENT:
        tests.append(f"sent_as IN ({','.join(str(sent_as) for sent_as, _ in roads)})")
    return " AND ".join(tests + job.names.sql())


def _matches(job: _Job, trip: Trip, zone: tzinfo) -> bool:
    """On any road."""
    erasure = job.erasure
    return (erasure.rows is not None or job.names.match(trip)) and _within(
        trip, erasure.since, erasure.until, zone
    )


def _within(trip: Trip, since: datetime | None, until: datetime | None, zone: tzinfo) -> bool:
    """A time in the hour that autumn repeats has two readings. With no offset, either counts."""
    if not ((since or until) and trip.content()):
        return True  # a damaged row's time cannot be trusted, and it counts for nothing
    o = replace(trip, zone=zone).observation()
    time, zone = o.wall_time, o.time.tzinfo or zone
    return any(
        (since is None or since <= (reading if since.tzinfo else time))
        and (until is None or (reading if until.tzinfo else time) < until)
        for fold in (0, 1)
        for reading in [time.replace(tzinfo=zone, fold=fold)]
    )
