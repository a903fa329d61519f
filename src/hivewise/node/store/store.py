"""A device's observations, model and controls, on disk.

Every call blocks, so the node makes them from one worker thread. The rider's controls fail closed:
each takes effect at once, whatever the disk says, and `tend` finishes what the disk put off.
"""

import logging
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from datetime import UTC, date, tzinfo
from functools import partial
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from hivewise.api.device import MAX_AREAS, AreaChanges, Erased, Erasure, Switches, Withheld
from hivewise.model.areas import Area
from hivewise.model.calendar import USUAL, Calendar
from hivewise.model.citymap import CityMap
from hivewise.model.confidence import NO_PRIOR
from hivewise.model.context import SLOTS, Context, context_of, slot_distance, slots_like, split
from hivewise.model.observation import Observation
from hivewise.model.offsets import offsets_of
from hivewise.model.publishing import Publication, Snapshot
from hivewise.model.rounding import REVISION
from hivewise.node.store import erasing
from hivewise.node.store.controls import ControlFiles, Wishes, past_the_gap
from hivewise.node.store.conversion import load_state
from hivewise.node.store.database import READINGS, Database, explained, stored_ids
from hivewise.node.store.database import StoreDamaged as StoreDamaged
from hivewise.node.store.database import StoreError as StoreError
from hivewise.node.store.database import StoreUnwritable as StoreUnwritable
from hivewise.node.store.freshness import Freshness
from hivewise.node.store.private_roads import PrivateRoads, with_areas
from hivewise.node.store.roads import AppIds, Roads
from hivewise.node.store.store_state import State
from hivewise.node.store.stored_model import StoredModel
from hivewise.node.store.tally import Tally, new_line
from hivewise.node.store.trip_table import Receipt as Receipt
from hivewise.node.store.trip_table import Trip, count_trips, index_again

_MOST_UNPLACED: Final = 100
_PIECES: Final = 16
"""Of an erasure that the disk has no room for. Each has to learn its contexts again."""
_FEWEST_IN_A_PIECE: Final = 50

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
    ) -> None:
        """`today` is the city's date. Without `freshness`, no trip is held back or trimmed.

        `stamp` is a file outside the folder, by which a replaced folder is noticed.
        """
        self.erased_ids: list[str] | None = None
        """If it is a list, the id of each erased trip is added to it."""
        self.delay: StoreError | None = None
        """Why an erasure has not yet left the disk, if so."""
        if zone is not UTC:
            calendar = replace(calendar, zone=str(zone), offsets=offsets_of(str(zone)))
        self._zone, self._freshness, self._ids = calendar.clock, freshness, ids
        self._to_erase: set[int] | None = set()
        """The segments of erasures that are put off. None stands for all."""
        with explained(folder):
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._database, self._controls = Database(folder), ControlFiles(folder, stamp)
        self._tally, self._is_open = Tally(folder), False
        try:
            if self._database.is_restored_format_1():
                self._controls.store_lost()
            if not (self._controls.exist() or self._database.path.exists()):
                self._database.open()  # with no room, a first start ends before it leaves a mark
            self._open(city, today, calendar)
            self._is_open = True
        except BaseException as error:
            if isinstance(error, StoreDamaged):
                self._controls.store_lost()
            self.close()
            raise

    def _open(self, city: CityMap, today: date, calendar: Calendar) -> None:
        for _ in range(READINGS - 1):
            with suppress(StoreDamaged):
                return self._read_file(city, today, calendar)
            self._database.read_through()
        return self._read_file(city, today, calendar)

    def _read_file(self, city: CityMap, today: date, calendar: Calendar) -> None:
        state = on_disk = load_state(self._database)
        if state is not None and not self.unsaved:
            self._controls.load(state.wishes, state.version, state.added_under, self._tally.is_copy)
        elif not self.unsaved:
            self._controls.load(went_back=self._tally.is_copy)
        if state is not None and (rows := count_trips(self._database)) != state.count:
            state = self._recounted(state, rows)
        if state is not None:
            self._controls.drop_missed_by_others(state.wishes)
            self._controls.drop_overtaken(state.added_under)
            state = self._spared_if_it_ran_on(state)
        if state is not None and self._may_have_erased_trips(state):
            self._stop_sharing()  # since some erasures may have left no trace
            self._controls.take_up_missed(state.wishes, state.changed_at)
        if len(self.wishes.landmarks) < len(self.wishes.areas):  # an earlier release made them
            former = None
            if state is not None and state.map_digest not in ("", city.digest):
                known = Roads(self._database, city).described().values()
                former = [row.road for row in known if row]
            self._controls.change(with_areas(self.wishes, self.wishes.areas, city, former))
        if self.wishes.pending and state is not None:
            self._keep_erasures_to_their_roads(city, state)
        wishes = self.wishes
        if state is None:
            state = State(today, wishes, revision=REVISION)
        if on_disk is None or state.wishes.secret not in (b"", wishes.secret):
            # No erasure that was asked of this folder was about this store.
            state = replace(state, emptied=wishes.emptied, erased=wishes.erased)
        elif (state.emptied, state.erased) < (wishes.emptied, wishes.erased):
            _log.warning("the store is older than the rider's last erasure, which is done again")
        elif state.emptied > wishes.emptied or not wishes.pending:
            # It is ahead if an erasure has only just been committed, and otherwise if it is from
            # a past that a restore has undone.
            state = replace(state, emptied=wishes.emptied, erased=wishes.erased)
        state = replace(state, wishes=replace(wishes, pending=()), line=state.line or new_line())
        self._private = private = PrivateRoads(city, wishes)
        state = state.with_pause(private.shares)
        self._stored = StoredModel(
            self._database, state, city, today, calendar, private, self._freshness, self._ids
        )
        self._stored.adopt(on_disk)
        self._database.accept()
        self._to_erase = set()
        if wishes.pending:
            self._withhold_doomed()
        if state.paused and private.shares:
            self._review(today)
        self._tend(today, in_pieces=False)  # those take too long for a start
        if self._follow_tally():
            self._stored.state = replace(self._stored.state, line=new_line())
            self._follow_tally()
            self._controls.note_gap()
            # An erasure that was waiting has not seen the missing trips either.
            self._wish(past_the_gap(self.wishes) if wishes.pending else self.wishes)
            self._stored.save()

    def _keep_erasures_to_their_roads(self, city: CityMap, state: State) -> None:
        roads = Roads(self._database, city)
        found = [erasing.at_start(e, city, roads, state.map_digest) for e in self.wishes.pending]
        may_miss = _serial_of(state) < self.wishes.gap_at and any(
            erasure.is_listed_for_another(city) for erasure in self.wishes.pending
        )
        if (None in found or may_miss) and state.count:
            self._stop_sharing()
        if (pending := tuple(filter(None, found))) != self.wishes.pending:
            self._controls.change(replace(self.wishes, pending=pending))

    def _spared_if_it_ran_on(self, state: State) -> State:
        """An erasure of everything did not mean the trips that a copy got later, elsewhere."""
        wishes = self.wishes
        ran_on = state.emptied < wishes.emptied and 0 < wishes.emptied_at < state.changed_at
        if ran_on and state.count and state.wishes.secret == wishes.secret:
            self._stop_sharing()
            return replace(state, emptied=wishes.emptied, erased=0)
        return state

    def _may_have_erased_trips(self, state: State) -> bool:
        """Whether the store may have some that doing the erasures again would miss."""
        is_old = _serial_of(state) < self.wishes.trusted_from
        is_own = state.wishes.secret in (b"", self.wishes.secret)
        will_be_emptied = is_own and state.emptied < self.wishes.emptied
        return is_old and state.count > 0 and not will_be_emptied

    def _stop_sharing(self) -> None:
        self._controls.change(replace(self.wishes, share=False, lost=True))

    def _follow_file(self) -> None:
        """Starts again from a file that has changed, so that no trip counts that is not there."""
        if not self._database.has_changed():
            return
        former = self._stored
        self._database.close()
        try:
            self._open(former.city, self.today, former.calendar)
        finally:
            if self._stored is not former:
                self._stored.succeed(former)

    def _recounted(self, state: State, rows: int) -> State:
        """Another program changed the trips, or the file is pieced together from two moments."""
        _log.warning("the store has %d trips, not %d; learning them again", rows, state.count)
        if self.wishes.erased:  # whatever the state says, some of those may be back
            self._stop_sharing()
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
        if self.delay:
            found.append(f"erased trips are withheld, but still on the disk: {self.delay}")
        if self.unsaved:
            found.append(f"the controls hold, but a restart would stop sharing: {self.unsaved}")
        return found + self._database.warnings + self._tally.warnings + self._stored.roads.warnings

    def publish_to(self, reader: Callable[[Publication], None]) -> Snapshot:
        """A copy of all that is shared. The reader is given each change to it from now on."""
        self._stored.on_published = reader
        return self.snapshot()

    def snapshot(self) -> Snapshot:
        return self._stored.model.snapshot()

    def withheld(self) -> list[Withheld]:
        stored, private, known = self._stored, self._private, Counter[int]()
        for context in stored.model.cells:
            if stored.model.private(segment := split(context)[0]) and self._may_use(segment):
                known[segment] += stored.model.own_estimate(context) is not None
        return [
            Withheld(segment, private.why(segment, stored.hidden_ends), contexts)
            for segment, contexts in sorted(known.items())
        ]

    def history_of(self, context: Context) -> bytes:
        """The trips behind a context's published figures. Any thread may call this."""
        cell = self._stored.model.cells.get(context)
        return b"" if cell is None else cell.history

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

    def _may_use(self, segment: int) -> bool:
        doomed = self._to_erase
        return doomed is not None and segment not in doomed and segment in self.city.segments

    def add(
        self, batches: Sequence[Sequence[Observation]], ids: AppIds | None = None
    ) -> tuple[list[Receipt], Publication]:
        """Stores many callers' batches in one commit, and gives each its own receipt."""
        self._follow_file()
        if self._erasure_waits() or self.unsaved:
            self.tend(self.today)
            # An erasure that was carried out later would take these with it.
            if error := (self.delay if self._erasure_waits() else self.unsaved):
                raise error.with_traceback(None)
        added = self._stored.add(batches, ids)
        self._follow_tally()
        if self._stored.model.misdated():
            with suppress(StoreError):  # the trips are stored, and `tend` tries again
                self._stored.relearn_due()
                self._stored.save()
        return added

    def tend(self, today: date) -> None:
        """Follows the date, publishes the trips that are due, and retries what the disk refused."""
        with suppress(StoreUnwritable):
            self._follow_file()
        self._tend(today, in_pieces=True)
        self._tally.settle()

    def _tend(self, today: date, *, in_pieces: bool) -> None:
        self._controls.retry()
        self._carry_out_erasures(in_pieces=in_pieces)
        if today != self.today:
            self._review(today)
        with suppress(StoreError):  # a step waits until it can be stored
            self._stored.relearn_due()
            self._stored.release()
        self._stored.save()

    @property
    def is_busy(self) -> bool:
        return self._stored.is_busy

    def work(self) -> None:
        """One slice of whatever is too long to do at once."""
        self._stored.work()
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
            )
        )
        if changes.suspended is False:  # also one that was given in a former folder
            self._controls.lift_outer_marks()
        if self.wishes.share != before.share:
            self._review(self.today)
        self._stored.save()

    def set_private_areas(self, areas: Sequence[Area]) -> None:
        """Replaces the list. Raises ValueError for a new area that would hide nothing."""
        for area in areas:
            if area not in self.wishes.areas:
                area.check(self._stored.city)
        self._wish(with_areas(self.wishes, areas, self._stored.city))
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
        if self.wishes.pending:
            self._wish(replace(self.wishes, pending=tuple(map(self._pinned, self.wishes.pending))))
        self._stored.follow(
            city,
            (lambda _: True) if self._erasure_waits() else PrivateRoads(city, self.wishes),
            ids,
        )
        self._ids, self._to_erase = ids, self._doomed()
        self._review(self.today)
        self._stored.save()

    def set_calendar(self, calendar: Calendar) -> None:
        self._stored.set_calendar(calendar)
        self._zone = calendar.clock
        self._stored.save()

    def erase(self, erasure: Erasure) -> Erased:
        """Raises ValueError for filters that cannot be meant. What remains is learned afresh."""
        with suppress(StoreError):  # the erasure then waits
            self._follow_file()
        city, roads = self._stored.city, self._stored.roads
        erasing.check(erasure, city, roads, self._zone)
        meant = erasing.as_meant(erasure, city, self._zone)
        with suppress(StoreError):
            erasing.check_ids(meant, city, self._stored.table)
        wishes = self._controls.erasing(meant, city)
        before, by_area = self.count, erasure.area is not None
        erasure = erasing.to_wait(meant, city, roads, wishes.pending)
        if erasure.everything:
            if self.erased_ids is not None:
                self.erased_ids += stored_ids(self._tally.path.parent)
            emptied_at = max(wishes.emptied_at, wishes.erased_at, self._stored.state.changed_at)
            wishes = replace(past_the_gap(wishes), emptied_at=emptied_at)
            self._wish(replace(wishes, emptied=wishes.emptied + 1, erased=0, pending=()))
        else:
            others = [e for e in wishes.pending if replace(e, given_at=0) != erasure]
            given_at = max(wishes.erased_at, self._stored.state.added_under)
            self._wish(replace(wishes, pending=(*others, replace(erasure, given_at=given_at))))
        self._carry_out_erasures(in_pieces=True)
        self._stored.save()
        self._follow_tally()
        count = before - self.count
        if self._erasure_waits():
            if self.unsaved:
                raise StoreUnwritable(
                    f"{self.unsaved}. The trips are withheld, and will be erased once there is"
                    " room; if the node restarts before that, erase them again"
                )
            count += 0 if erasure.everything else self._count_waiting(erasure)
        unplaced = erasing.unplaced(city, roads)[:_MOST_UNPLACED] if by_area else []
        return Erased(count, str(self.delay) if self.delay else None, unplaced)

    def _count_waiting(self, erasure: erasing.Pinned) -> int:
        try:
            return sum(map(len, self._matching(erasure)))
        except StoreError as error:
            raise StoreUnwritable(
                f"{error}. The trips are withheld, and will be erased once the store can be read"
            ) from error

    def close(self) -> None:
        if self._is_open:
            self._is_open = False
            self._stored.close()
        self._tally.settle()
        self._database.close()

    def _follow_tally(self) -> bool:
        """Whether that shows that trips have gone missing."""
        state = self._stored.state
        is_current = state.emptied == self.wishes.emptied
        return is_current and self._tally.follow(
            state.emptied, state.count + state.erased, state.line
        )

    def _wish(self, wishes: Wishes) -> None:
        self._controls.change(wishes)
        self._stored.state = replace(self._stored.state, wishes=replace(self.wishes, pending=()))

    def _review(self, today: date) -> None:
        self._private = private = PrivateRoads(self._stored.city, self.wishes)
        doomed = self._to_erase
        shares = private.shares and doomed == set()
        self._stored.review(
            today, lambda s: doomed is None or s in doomed or private(s), shares=shares
        )

    def _erasure_waits(self) -> bool:
        state, wishes = self._stored.state, self.wishes
        behind = (state.emptied, state.erased) < (wishes.emptied, wishes.erased)
        return behind or bool(wishes.pending)

    def _carry_out_erasures(self, *, in_pieces: bool) -> None:
        stored = self._stored
        try:
            if stored.state.emptied < self.wishes.emptied:
                self._empty()
            if stored.state.erased < self.wishes.erased:
                self._erase_again(in_pieces)
            while self.wishes.pending:
                erasure = self.wishes.pending[0]
                delete = partial(self._delete, erasure=erasure)
                self._in_the_room_left(partial(self._matching, erasure), delete, delete, in_pieces)
                wishes = past_the_gap(self.wishes)  # not sooner, as the store must have saved it
                self._wish(replace(wishes, erased=stored.state.erased, pending=wishes.pending[1:]))
            if stored.state.scrub_due:
                while stored.is_busy:
                    stored.work()
                stored.purge()
                self._database.scrub()
                stored.state = replace(stored.state, scrub_due=False)
            self.delay = None
        except StoreError as error:
            self.delay = error
        self._withhold_doomed()

    def _in_the_room_left(
        self,
        find: Callable[[], Iterable[list[Trip]]],
        delete_some: Callable[[Iterable[list[Trip]]], object],
        delete_rest: Callable[[Iterable[list[Trip]]], object],
        in_pieces: bool,
    ) -> None:
        """One road's trips may lie on every page, and a commit needs room for those twice."""
        try:
            delete_rest(find())
        except StoreUnwritable:
            if not in_pieces:
                raise
            numbers = [trip.number for trips in find() for trip in trips]
            if len(numbers) <= (size := max(_FEWEST_IN_A_PIECE, len(numbers) // _PIECES)):
                raise
            self._withhold_doomed()
            for first in range(0, len(numbers) - size, size):
                delete_some([self._stored.table.numbered(numbers[first : first + size])])
            delete_rest(find())

    def _withhold_doomed(self) -> None:
        if (doomed := self._doomed()) != self._to_erase:
            self._to_erase = doomed
            self._review(self.today)
            # Any usual spread was last taken without the withheld roads.
            if doomed == set() and self._stored.model.prior != NO_PRIOR:
                self._stored.renew_prior()

    def _doomed(self) -> set[int] | None:
        """The segments that must be withheld until the erasures that wait are carried out."""
        state, wishes = self._stored.state, self.wishes
        if (state.emptied, state.erased) < (wishes.emptied, wishes.erased):
            return None
        try:
            found = (trips for erasure in wishes.pending for trips in self._matching(erasure))
            return {trip.segment for trips in found for trip in trips}
        except StoreError:
            return None

    def _empty(self) -> None:
        stored, wishes = self._stored, self.wishes
        stored.forget_all()
        stored.roads.forget_all()
        self._database.destroy()
        if not wishes.erased:
            self._controls.drop_fingerprints()
        stored.note_emptied(wishes.emptied, wishes.erased)

    def _erase_again(self, in_pieces: bool) -> None:
        """An old copy of the store has come back, with trips that were erased since."""
        controls, table = self._controls, self._stored.table
        erased = controls.fingerprints(self._stored.state.erased)
        if not erased:
            self._wish(replace(self.wishes, share=False, lost=True))
            self._review(self.today)

        def was_erased(trip: Trip) -> bool:
            names = trip.content(), trip.numbered_content(), trip.counted_content()
            return any(controls.fingerprint(name) in erased for name in names)

        self._in_the_room_left(
            lambda: (list(filter(was_erased, trips)) for trips in table.scan()),
            partial(self._stored.delete, record=lambda _: self._stored.state.erased),
            partial(self._stored.delete, record=lambda _: self.wishes.erased),
            in_pieces,
        )

    def _delete(self, found: Iterable[list[Trip]], erasure: erasing.Pinned) -> None:
        """Only ids, zones and maps tell equal rows apart. Fingerprints spare those that stay."""
        erased, ids, table = self._stored.state.erased, list[str](), self._stored.table

        def record(trips: list[Trip]) -> int:
            nonlocal erased
            if trips:
                stay = table.contents_like(trips)
                alone = Trip.counted_content if erasure.ids else Trip.content
                names = (t.numbered_content() if t.content() in stay else alone(t) for t in trips)
                if erasure.missed_at:  # they only count: a later copy may have these trips anew
                    names = (b"missed" for _ in trips)
                self._controls.keep_fingerprints(erased, names)
                erased += len(trips)
            if self.erased_ids is not None:
                ids.extend(trip.name for trip in trips if trip.name)
            return erased

        self._stored.delete(found, record)
        if self.erased_ids is not None:
            self.erased_ids += ids

    def _pinned(self, erasure: erasing.Pinned) -> erasing.Pinned:
        return erasing.pinned(erasure, self._stored.city, self._stored.roads)

    def _matching(self, erasure: erasing.Pinned) -> Iterator[list[Trip]]:
        return erasing.matching(self._pinned(erasure), self._stored.table)


def _serial_of(state: State) -> int:
    return max(state.wishes.serial, state.wishes.gap_at)
