"""A device's observations, model and controls, on disk.

Every call blocks, so the node makes them from one worker thread. The rider's controls fail closed:
each takes effect at once, whatever the disk says, and `tend` finishes what the disk put off.
Long work is done in slices: a call does the first, and `work` the rest while the store `is_busy`.
"""

import logging
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from datetime import UTC, date, datetime, timedelta, tzinfo
from functools import cache, partial
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from hivewise.api.device import MAX_AREAS, AreaChanges, Erased, Erasure, Switches, Withheld
from hivewise.model.areas import Area
from hivewise.model.calendar import USUAL, Calendar
from hivewise.model.citymap import CityMap
from hivewise.model.confidence import NO_PRIOR
from hivewise.model.context import (
    SLOTS,
    Context,
    Mode,
    context_of,
    slot_distance,
    slots_like,
    split,
)
from hivewise.model.observation import Observation
from hivewise.model.offsets import offsets_of
from hivewise.model.publishing import Model, Publication, Snapshot
from hivewise.model.rounding import REVISION
from hivewise.node.areas import PlacedArea
from hivewise.node.ids import AppIds
from hivewise.node.store import startup
from hivewise.node.store.erase import by_road as erased_roads
from hivewise.node.store.erase import run as erasing
from hivewise.node.store.learn.freshness import Freshness
from hivewise.node.store.learn.stored_model import StoredModel
from hivewise.node.store.rider.controls import ControlFiles
from hivewise.node.store.rider.private_roads import PrivateRoads, with_areas
from hivewise.node.store.rider.settings import Wishes, past_the_gap
from hivewise.node.store.rows.erased import ErasedRows
from hivewise.node.store.rows.ride_legs import StoredLeg, stored_leg
from hivewise.node.store.rows.roads import Roads
from hivewise.node.store.rows.table import Receipt as Receipt
from hivewise.node.store.rows.table import Trip, count_trips, index_again, microseconds
from hivewise.node.store.sqlite.database import READINGS, Database, explained, stored_ids
from hivewise.node.store.sqlite.database import StoreDamaged as StoreDamaged
from hivewise.node.store.sqlite.database import StoreError as StoreError
from hivewise.node.store.sqlite.database import StoreUnwritable as StoreUnwritable
from hivewise.node.store.sqlite.row_count import Tally, new_line
from hivewise.node.store.store_state import State
from hivewise.node.store.upgrade.conversion import load_state
from hivewise.routing.interface import Timed

_LARGE_PHONE: Final = 20_000
"""Rows. A phone goes through them all for any erasure, which then takes over a second."""

_log = logging.getLogger(__name__)


class Store:
    """Only one may be open on a folder. Its properties are safe to read from any thread."""

    def __init__(
        self,
        folder: Path,
        city: CityMap,
        today: date,
        *,
        calendar: Calendar = USUAL,
        zone: tzinfo = UTC,
        freshness: Freshness | None = None,
        stamp: Path | None = None,
        ids: AppIds | None = None,
        mode: Mode | None = None,
        is_box: bool = False,
    ) -> None:
        """`today` is the city's date. Without `freshness`, no trip is held back or trimmed.

        `stamp` is a file outside the folder, by which a replaced folder is noticed.
        Without `ids`, apps use those of `city`. `mode` is that of stored rows that have none.
        """
        self.erased_ids: list[str] | None = None
        """If it is a list, the id of each erased trip is added to it."""
        self.delay: StoreError | None = None
        """Why an erasure has not yet left the disk, if so."""
        if zone is not UTC:
            calendar = replace(calendar, zone=str(zone), offsets=offsets_of(str(zone)))
        self.ids, self._freshness, self._mode = ids or AppIds(city, city), freshness, mode
        self._is_box = is_box
        self._to_erase: set[int] | None = set()
        """The segments of erasures that are put off. None stands for all."""
        self._coming: dict[object, set[int] | None] = {}
        """The same, of each erasure that has yet to begin."""
        self._uncounted: Wishes | None = None
        """The wishes when the file was opened, until it has been checked against the tally."""
        with explained(folder):
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._database, self._controls = Database(folder), ControlFiles(folder, stamp)
        self._tally, self._is_open = Tally(folder), False
        try:
            if not (self._controls.exist() or self._database.path.exists()):
                self._database.open()  # with no room, a first start ends before it leaves a mark
            self._open(self.ids, today, calendar)
            self._is_open = True
        except BaseException as error:
            if isinstance(error, StoreDamaged) and not self._controls.exist():
                self._controls.mark_outdated()  # a store of format 1 had the only copy of them
            self.close()
            raise

    def _open(self, ids: AppIds, today: date, calendar: Calendar) -> None:
        for _ in range(READINGS - 1):
            with suppress(StoreDamaged):
                return self._read_file(ids, today, calendar)
            self._database.read_through()
        return self._read_file(ids, today, calendar)

    def _read_file(self, ids: AppIds, today: date, calendar: Calendar) -> None:
        # Format 1 had its controls inside, and no record of what was erased after a copy was made.
        if self._database.has_format_1() and (self._controls.exist() or self._database.is_copy()):
            self._controls.mark_outdated()
        on_disk = load_state(self._database)
        rows = count_trips(self._database)
        state = self._controls.load(on_disk, rows, self._tally.is_copy)
        self._fit_controls_to_map(state)
        wishes = self.wishes
        state = state or State(today, wishes, wishes.emptied, wishes.erased, revision=REVISION)
        if rows != state.count:
            state = self._recounted(state, rows)
        self._private = private = self._private_roads(ids)
        state = replace(startup.obeying(state, wishes), line=state.line or new_line())
        state = state.with_pause(private.shares).with_rides_key()
        erased_rows = ErasedRows(self._tally.path.parent, wishes.secret, self._is_box)
        if on_disk is not None and (wishes.emptied or wishes.erased):
            erased_rows.note_erases(on_disk.revision)
        self._stored = stored = StoredModel(
            self._database,
            state,
            ids.city,
            today,
            calendar,
            private,
            self._freshness,
            erased_rows,
            ids,
            private.inside,
            self._is_box,
        )
        stored.set_mode(self._mode)
        stored.adopt(on_disk)
        self._database.accept()
        stored.erased_rows.note_day(today)
        with suppress(StoreError):  # the next start tries again
            stored.erased_rows.note_map(ids.city, stored.roads.last.frame)
        # A phone goes through all its journeys for each slice, to find their ends anew.
        slice_rows = erasing.SLICE if self._freshness is None else 2**32
        self._eraser = erasing.Eraser(self._database, self._controls, stored, ids, slice_rows)
        self._eraser.on_erased = self._note_erased
        if self._eraser.is_behind:
            _log.warning("the store is older than the rider's last erasure, which is done again")
        self._to_erase = self._doomed()
        if self._to_erase != set() or wishes.areas or (state.paused and private.shares):
            self._review(today)
        self._uncounted = wishes
        self._tend(today)
        self._make_room()
        self._follow_tally()

    def _fit_controls_to_map(self, state: State | None) -> None:
        """They may have been given on another map."""
        wishes, city = self.wishes, self.ids.map
        if len(wishes.landmarks) < len(wishes.areas):  # an earlier release made them
            former = None
            if state is not None and state.map_digest not in ("", city.digest):
                known = Roads(self._database, city).described().values()
                former = [row.road for row in known if row]
            wishes = with_areas(wishes, wishes.areas, self.ids, former)
        if state is not None and state.count:
            may_be_another = startup.serial_of(state) < wishes.gap_at
            by_marks = [e for e in wishes.pending if not erased_roads.is_told(e, self.ids)]
            names_other_rows = any(e.rows and e.rows[0] != state.line for e in wishes.pending)
            if names_other_rows or any(
                may_be_another or not (e.has_all_marks or e.roads is not None) for e in by_marks
            ):
                wishes = replace(wishes, share=False, lost=True)
        if wishes != self.wishes:
            self._controls.change(wishes)

    def _follow_file(self) -> None:
        """Starts again from a file that has changed, so that no trip counts that is not there."""
        if not self._database.has_changed():
            return
        former = self._stored
        self._database.close()
        try:
            self._open(self.ids, self.today, former.calendar)
        finally:
            if self._stored is not former:
                self._stored.succeed(former)

    def _recounted(self, state: State, rows: int) -> State:
        """Another program changed the trips, or the file is pieced together from two moments."""
        _log.warning("the store has %d trips, not %d; learning them again", rows, state.count)
        with suppress(StoreUnwritable), self._database.transaction(on_any_file=True):
            index_again(self._database)
        return replace(state, count=rows, revision=0)

    @property
    def wishes(self) -> Wishes:
        return self._controls.wishes

    @property
    def count(self) -> int:
        """How many observations are stored."""
        return self._stored.state.count

    @property
    def held_back(self) -> int:
        return sum(len(keys) for trip in self._stored.state.held for keys in trip.keys.values())

    @property
    def next_release_in_s(self) -> float:
        """Until `tend` will next have a held trip to publish."""
        return self._stored.next_release_in_s()

    @property
    def hides_ends(self) -> bool:
        return self._freshness is not None and self._freshness.hide_ends

    @property
    def city(self) -> CityMap:
        return self._stored.city

    @property
    def today(self) -> date:
        return self._stored.model.today

    @property
    def unsaved(self) -> StoreError | None:
        """Why the latest controls are in force but not on the disk, if so."""
        return self._controls.unsaved

    @property
    def warnings(self) -> list[str]:
        found = list(self._private.warnings)
        if self.wishes.lost:
            found.append(
                "sharing is off, since the node's files were restored, copied or damaged, and may"
                " lack the latest controls and erasures; make those again, and then turn it on"
                " with `hivewise control --share`"
            )
        if self.delay and self.is_erasing:
            found.append(f"erased trips are withheld, but still on the disk: {self.delay}")
        elif self.delay:
            found.append(f"some roads have yet to be learned again: {self.delay}")
        if self.unsaved:
            found.append(f"the controls hold, but a restart would stop sharing: {self.unsaved}")
        return found + self._database.warnings + self._tally.warnings + self._stored.roads.warnings

    def publish_to(self, reader: Callable[[Publication], None]) -> Snapshot:
        """A copy of all that is shared. The reader is given each change to it from now on."""
        self._stored.on_published = reader
        return self.snapshot()

    def snapshot(self) -> Snapshot:
        return self._stored.model.snapshot()

    def model_apart(self) -> Model:
        """A copy that another thread may work with while the store goes on."""
        model = self._stored.model
        private = set(filter(model.private, {split(context)[0] for context in model.cells}))
        copy = Model(model.today, 0, None, private.__contains__, model.secret, model.roads)
        copy.cells, copy.estimates = dict(model.cells), dict(model.estimates)
        copy.days, copy.prior = dict(model.days), model.prior
        return copy

    def withheld(self) -> list[Withheld]:
        stored, private, known = self._stored, self._private, Counter[int]()
        for context in stored.model.cells:
            if stored.model.private(segment := split(context)[0]) and self._may_use(segment):
                known[segment] += stored.model.own_estimate(context) is not None
        return [
            Withheld(segment, private.why(segment, stored.hidden_ends), contexts)
            for segment, contexts in sorted(known.items())
        ]

    def withheld_model(self, context: Context) -> Snapshot | None:
        """Of a withheld road, that one context or the nearest known. Any thread may call this."""
        model, (segment, slot) = self._stored.model, split(context)
        if not model.private(segment) or not self._may_use(segment) or self.wishes.lost:
            return None
        held = [other for other in slots_like(slot) if context_of(segment, other) in model.cells]
        for other in sorted(held, key=partial(slot_distance, slot)):
            if estimate := model.own_estimate(near := context_of(segment, other)):
                return Snapshot(model.version, {near: estimate}, model.secret)
        return None

    def published_model(self, segment: int) -> Snapshot:
        """Of one road. Any thread may call this."""
        model = self._stored.model
        slots = SLOTS if self._may_use(segment) and not self.wishes.lost else 0
        first = context_of(segment, 0)
        # This runs for each refused leg of a trip, so the search is left to built-ins.
        contexts = filter(model.estimates.__contains__, range(first, first + slots))
        known = {c: estimate for c in contexts if (estimate := model.estimates.get(c))}
        return Snapshot(model.version, known, model.secret)

    def timed(self) -> list[Timed]:
        """The roads that have a `now`. Any thread may call this."""
        return self._stored.timing.roads(self._stored.model.private, self._stored.model)

    @property
    def rides_key(self) -> bytes:
        return self._stored.state.rides_key

    def legs_of_ride(self, journeys: Sequence[str], ids: AppIds) -> list[StoredLeg]:
        """Of the first of those journeys that is a stored ride."""
        self._make_way()
        stored, legs = self._stored, list[StoredLeg | None]()
        for journey in journeys:
            trips = () if any(legs) else stored.table.of_ride(journey)
            legs += (stored_leg(trip, stored.roads.own_id(trip.road, ids)) for trip in trips)
        return list(filter(None, legs))

    def count_unnamed(self, since: datetime | None, until: datetime | None) -> int:
        return self._stored.table.count_unnamed(since, until)

    def fed_ids(self, stems: Sequence[str]) -> list[str]:
        return self._stored.table.fed_ids(stems)

    def was_erased(self, traces: Sequence[str], mode: Mode | None) -> bool:
        """Whether a ride with one of these digests was, as a whole."""
        return self._stored.erased_rows.has_ride(traces, mode)

    def has_former_erases(self) -> bool:
        """By a release that kept no doubted legs, and so left no hash of any."""
        return self._controls.fingerprints.has_former()

    def legs_of_rides_around(self, first: datetime, last: datetime) -> list[StoredLeg]:
        """From a day before to a day after, since a row may have another offset."""
        day = timedelta(days=1) // timedelta.resolution
        found = self._stored.table.scan(microseconds(first) - day, microseconds(last) + day)
        return [leg for some in found for trip in some if (leg := stored_leg(trip))]

    def _may_use(self, segment: int) -> bool:
        doomed = self._to_erase
        return doomed is not None and segment not in doomed and segment in self.city.segments

    def add(
        self, batches: Sequence[Sequence[Observation]], ids: AppIds | None = None
    ) -> tuple[list[Receipt], Publication]:
        """Stores many callers' batches in one commit, and gives each its own receipt.

        Their segments are by `ids`, or else by those that the store was last given.
        """
        self._make_way()
        if self.unsaved:
            raise self.unsaved.with_traceback(None)
        self._eraser.keep_bounds()
        added = self._stored.add(batches, ids or self.ids)
        self._make_room()
        self._follow_tally()
        if self._stored.model.misdated():
            with suppress(StoreError):  # the trips are stored, and `tend` tries again
                self._stored.relearn_due()
                self._stored.save()
        return added

    def _make_room(self) -> None:
        state = self._stored.state
        self._controls.make_room(state.count + state.erased)  # no row has a higher number

    def _make_way(self) -> None:
        """For new observations. Raises StoreError while a confirmed erasure has rows left."""
        self._follow_file()
        self._controls.retry()
        while self._eraser.goes_first:
            self.work()
            if self.delay and self._eraser.goes_first:
                raise self.delay.with_traceback(None)

    def tend(self, today: date) -> None:
        """Follows the date, publishes the trips that are due, and retries what the disk refused."""
        with suppress(StoreUnwritable):
            self._follow_file()
        self._tend(today)
        if self._uncounted is not None:
            self._follow_tally()
        self._tally.settle()

    def _tend(self, today: date) -> None:
        self._controls.retry()
        self._work()
        if today != self.today:
            self._review(today)
        with suppress(StoreError):  # a step waits until it can be stored
            self._stored.relearn_due()
            self._stored.release()
        self._stored.save()

    def renew_prior(self) -> None:
        """As midnight does. It is for a history that is put on the disk before the node starts."""
        self._stored.renew_prior()
        self._stored.save()

    def switch(self, changes: Switches) -> None:
        before = self.wishes
        self._wish(
            replace(
                before,
                share=before.share if changes.share is None else changes.share,
                relay=before.relay if changes.relay is None else changes.relay,
                suspended=before.suspended if changes.suspended is None else changes.suspended,
                live=before.live if changes.live is None else changes.live,
            )
        )
        if changes.suspended is False:  # also one that was given in a former folder
            self._controls.lift_outer_marks()
        if self.wishes.share != before.share:
            self._review(self.today)
        self._stored.save()

    def assume_restore(self) -> None:
        """For one that the files cannot show."""
        self._controls.note_gap()
        key = self.wishes.key and self.wishes.key.after_restore()
        self._wish(replace(self.wishes, share=False, lost=True, key=key))
        self._review(self.today)
        self._stored.save()

    def set_private_areas(self, areas: Sequence[Area]) -> None:
        """Replaces the list. Raises ValueError for a new area that would hide nothing."""
        for area in areas:
            if area not in self.wishes.areas:
                area.check_fits(drawn_on := self.ids.drawn_on)
                if not (PlacedArea(area, self.ids).roads_to_hide() or area.segments(self.ids.map)):
                    raise area.empty_on(drawn_on)
        self._wish(with_areas(self.wishes, areas, self.ids))
        self._review(self.today)
        self._stored.save()

    def change_private_areas(self, changes: AreaChanges) -> list[Area]:
        """Returns the list. Raises ValueError, having changed nothing, as `set_private_areas`."""
        for area in changes.remove:
            if area not in self.wishes.areas:
                raise ValueError(f"no private area is exactly that circle, {area}")
        kept = [area for area in self.wishes.areas if area not in changes.remove]
        if len(areas := list(dict.fromkeys(kept + changes.add))) > MAX_AREAS:
            raise ValueError(f"a device may have at most {MAX_AREAS} private areas")
        self.set_private_areas(areas)
        return areas

    def set_map(self, city: CityMap, ids: AppIds | None = None) -> None:
        """If it raises, the last map is still in force."""
        ids = ids or AppIds(city, city)
        self._stored.follow(city, self._withholding(ids), ids, self._private_roads(ids).inside)
        self.ids = ids
        self._review(self.today)
        self._stored.save()

    def set_calendar(self, calendar: Calendar) -> None:
        self._stored.set_calendar(calendar)
        self._stored.save()

    @property
    def dated_by(self) -> Calendar | None:
        """The calendar that sorted all its figures. None while some are still an earlier one's."""
        return self._stored.dated_by

    def erase(self, erasure: Erasure) -> Erased:
        """Raises ValueError for filters that cannot be meant. What remains is learned afresh."""
        reply = self.begin_erase(erasure)
        while self.is_erasing and self.is_busy:
            self.work()
        return reply()

    def expect_erase(self, token: object, erasure: Erasure) -> None:
        """Withholds its roads until `stop_expecting`, and writes nothing. Raises ValueError."""
        try:
            self._coming[token] = self._eraser.foresee(erasure, self.ids)
        except StoreError:
            self._coming[token] = None
        self._follow_doomed(self.wishes.share)

    def stop_expecting(self, token: object) -> None:
        self._coming.pop(token, None)
        self._follow_doomed(self.wishes.share)

    def begin_erase(self, erasure: Erasure) -> Callable[[], Erased]:
        """It takes effect at once. Call what it returns when no longer both erasing and busy."""
        with suppress(StoreError):  # the erasure then waits
            self._follow_file()
        reply = self._eraser.begin(erasure, self.ids)
        if erasure.everything and self.erased_ids is not None:
            self.erased_ids += stored_ids(self._tally.path.parent)
        self.work()
        return lambda: reply(self.delay)

    @property
    def erases_slowly(self) -> bool:
        """Whether even the first slice of an erasure may take seconds."""
        return self._freshness is not None and self.count > _LARGE_PHONE

    @property
    def is_erasing(self) -> bool:
        """Whether anything that was erased is still on the disk."""
        return self._eraser.has_rows_left or self._stored.state.scrub_due

    @property
    def is_busy(self) -> bool:
        """Whether `work` has more to do. After an error it is `tend` that tries again."""
        return not self.delay and (self.is_erasing or self._stored.is_busy)

    def work(self) -> None:
        """Does one slice. `delay` tells of an error."""
        with suppress(StoreError):
            self._follow_file()
        self._work()
        self._stored.save()
        self._follow_tally()

    def _work(self) -> None:
        shared = self.wishes.share
        try:
            self._eraser.work()
            self.delay = None
        except StoreError as error:
            self.delay = error
        self._follow_doomed(shared)

    def _doomed(self) -> set[int] | None:
        some = self._eraser.doomed(), *self._coming.values()
        return None if None in some else set[int]().union(*filter(None, some))

    def _follow_doomed(self, shared: bool) -> None:
        if (doomed := self._doomed()) != self._to_erase or shared != self.wishes.share:
            self._review(self.today)
            # Any usual spread was last taken without the withheld roads.
            if doomed == set() and self._stored.model.prior != NO_PRIOR:
                self._stored.renew_prior()

    def _note_erased(self, trips: list[Trip]) -> None:
        if self.erased_ids is not None:
            self.erased_ids += [trip.name for trip in trips if trip.name]

    def close(self) -> None:
        if self._is_open:
            self._is_open = False
            self._stored.close()
        self._tally.settle()
        self._database.close()

    def _follow_tally(self) -> None:
        """An old copy is counted only once the erasures that it missed are done again."""
        if self._eraser.is_behind:
            return
        stored, at_start, self._uncounted = self._stored, self._uncounted, None

        def has_lost_some() -> bool:
            state = stored.state
            return self._tally.follow(state.emptied, state.count + state.erased, state.line)

        if has_lost_some() and at_start is not None:
            stored.state = replace(stored.state, line=new_line())
            has_lost_some()
            self._controls.note_gap()
            # An erasure that was waiting has not seen the missing trips either.
            has_waited = at_start.pending or at_start.erased_at != self.wishes.erased_at
            self._wish(past_the_gap(self.wishes) if has_waited else self.wishes)
            stored.save()

    def _wish(self, wishes: Wishes) -> None:
        self._controls.change(wishes)
        self._stored.state = self._controls.noted_in(self._stored.state)

    def _review(self, today: date) -> None:
        private, doomed = self._withhold(self.ids)
        self._stored.erased_rows.note_day(today)
        self._stored.review(
            today,
            lambda s: doomed is None or s in doomed or private(s),
            private.inside,
            shares=private.shares and doomed == set(),
        )

    def _withholding(self, ids: AppIds) -> Callable[[int], bool]:
        """It is worked out at its first use, by when the store's roads lie on that map."""
        found = cache(partial(self._withhold, ids))
        return lambda s: (doomed := found()[1]) is None or s in doomed or found()[0](s)

    def _private_roads(self, ids: AppIds) -> PrivateRoads:
        return PrivateRoads(ids, self.wishes, has_rider=self._freshness is not None)

    def _withhold(self, ids: AppIds) -> tuple[PrivateRoads, set[int] | None]:
        private = self._private_roads(ids)
        private.cover_successors(self._stored.roads)
        self._private, self._to_erase = private, self._doomed()
        return private, self._to_erase
