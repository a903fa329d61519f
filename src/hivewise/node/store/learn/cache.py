"""The model as a cache of the stored observations.

Whatever changes a road's past leaves a debt: the road must be learned again. `work` pays debts a
slice at a time, so nothing waits long for it, and they outlast a restart. A road is withdrawn
meanwhile if its figures would be wrong, and otherwise goes on answering and learning.

Two things cannot be worked out from the observations, and guard privacy across a relearning: how
many of a context's latest observations wait for a step, and a guarded cell.
"""

from collections import Counter
from collections.abc import Callable, Collection, Generator, Iterable, Iterator, Mapping
from itertools import chain
from typing import Final, NamedTuple, TypeAlias

from msgspec.structs import replace

from hivewise.model.calendar import Calendar
from hivewise.model.context import SLOT_BITS, Context, context_of, split
from hivewise.model.publishing import Cell, Model, Publication, is_doubted, too_like
from hivewise.model.threes import is_few
from hivewise.node.store.learn.cell_log import Changes, Debt, Entry, LogEnd, append_log
from hivewise.node.store.learn.relearning import Samples, ahead_of, refiled, relearn
from hivewise.node.store.rows.false_dates import SetBacks
from hivewise.node.store.rows.new_map import SET_ASIDE
from hivewise.node.store.sqlite.database import Database

SLICE: Final = 10_000
"""Observations that one call of `work` learns."""
_ROAD_COST: Final = 20
"""What a road takes besides its observations, counted in those."""
_READING_COST: Final = 500

Kept: TypeAlias = Entry[Cell | None]
Reader: TypeAlias = Callable[[int, Calendar, frozenset[int] | None], Iterator[Samples]]
"""A road's samples under a calendar, in some slots or all, of what is stored when it is called."""


class Lesson(NamedTuple):
    """What new observations teach. It must be stored before it is applied."""

    publication: Publication
    samples: Samples
    spans_rows: bool = False
    """Whether it depends on other rows than those that its samples name."""


class _Job(NamedTuple):
    segment: int
    steps: Iterator[int]
    later: Samples
    """Those that have come since it began."""


class Cache:
    def __init__(
        self, logged: Changes[Cell | None], model_of: Callable[[dict[Context, Cell]], Model]
    ) -> None:
        self.calendar = logged.calendars[-1]
        self._calendars = {calendar.digest: calendar for calendar in logged.calendars}
        self._debts = {segment: debt for segment, debt in logged.replaced.items() if debt}
        self._payable = {segment for segment in self._debts if segment < SET_ASIDE}
        self._redated = {segment for segment in self._payable if self._debts[segment].is_redated}
        self._withdrawn: dict[int, dict[int, Kept]] = {
            segment: {} for segment, debt in self._debts.items() if debt.is_withdrawn
        }
        self._relearn_on: dict[Context, int] = {}
        self._guarded: set[Context] = set()
        self._unpublished: dict[Context, Cell | None] = {}
        """Changes that the model has yet to take."""
        self._unsaved: set[Context] = set()
        self._unsaved_roads: set[int] = set()
        self._saved_calendar: Calendar | None = self.calendar
        self._job: _Job | None = None
        cells: dict[Context, Cell] = {}
        for entry in logged.entries:
            if self._is_withdrawn(entry.segment, entry.slot):
                self._withdrawn[entry.segment][entry.slot] = entry
            elif entry.cell:
                cells[context := context_of(entry.segment, entry.slot)] = entry.cell
                if entry.relearn_on:
                    self._relearn_on[context] = entry.relearn_on
                if entry.is_guarded:
                    self._guarded.add(context)
        self.model = model_of(cells)

    @property
    def is_busy(self) -> bool:
        return bool(self._payable)

    @property
    def dated_by(self) -> Calendar | None:
        """The calendar that sorted all the figures, if one did."""
        return None if self._redated else self.calendar

    def _is_withdrawn(self, segment: int, slot: int) -> bool:
        return segment in self._withdrawn and self._debts[segment].covers(slot)

    def has_waiting(self, context: Context) -> bool:
        """Of a road that is withdrawn until it is learned again."""
        segment, slot = split(context)
        entry = self._withdrawn.get(segment, {}).get(slot)
        return entry is not None and entry.waiting > 0

    def lesson(self, samples: Samples, version: int) -> Lesson:
        live = [sample for _, sample in samples]
        if self._withdrawn:
            live = [sample for sample in live if not self._is_withdrawn(*split(sample[0]))]
        return Lesson(self.model.learn(live, version), samples)

    def take(self, lesson: Lesson) -> None:
        """The caller applies its publication."""
        self._withdrawn |= self._waiting_longer(lesson)
        self._relearn_on |= self._ahead(lesson)
        self._unsaved.update(lesson.publication.cells)
        if job := self._job:
            places = ((one, *split(one[1][0])) for one in lesson.samples)
            covers = self._debts[job.segment].covers
            job.later.extend(one for one, on, slot in places if on == job.segment and covers(slot))

    def note_reviewed(self, publication: Publication) -> None:
        """A review of the whole model may change a few cells too."""
        self._unsaved_roads.update(split(context)[0] for context in publication.cells)

    def _ahead(self, lesson: Lesson) -> dict[Context, int]:
        found = ahead_of(self.model, (sample for _, sample in lesson.samples), self._relearn_on)
        return {c: day for c, day in found.items() if c in lesson.publication.cells}

    def _waiting_longer(self, lesson: Lesson) -> dict[int, dict[int, Kept]]:
        """On a withdrawn road, new observations only join those that wait."""
        roads: dict[int, dict[int, Kept]] = {}
        samples = lesson.samples if self._withdrawn else ()
        counts = Counter(sample[0] for _, sample in samples if not is_doubted(sample))
        for context, count in counts.items():
            segment, slot = split(context)
            if self._is_withdrawn(segment, slot):
                slots = roads.get(segment) or roads.setdefault(
                    segment, {**self._withdrawn[segment]}
                )
                entry = slots.get(slot) or Entry(segment, slot, 0, 0, None)
                slots[slot] = replace(entry, waiting=entry.waiting + count)
        return roads

    def owe(self, segments: Collection[int], *, withdraw: bool) -> None:
        """Has these roads learned again."""
        digest = self.calendar.digest if segments else ""
        shown = [segment for segment in segments if segment not in self._withdrawn]
        in_part = [s for s in segments if s in self._debts and self._debts[s].slots is not None]
        for segment, contexts in self._contexts(in_part + shown * withdraw).items():
            self._withdraw(segment, contexts)
        for segment in in_part:
            self._debts[segment] = replace(self._debts[segment], slots=None)
        for segment in shown:
            self._debts[segment] = Debt(withdraw, digest)
        self._payable.update(segment for segment in shown if segment < SET_ASIDE)
        self._unsaved_roads.update(shown)
        if self._job and self._job.segment in segments:
            self._job = None

    def guarded(self) -> set[int]:
        """The roads with a cell that may hold other observations than their rows now give."""
        withdrawn = self._withdrawn.items()
        found = {s for s, slots in withdrawn if any(entry.is_guarded for entry in slots.values())}
        return found.union(context >> SLOT_BITS for context in self._guarded)

    def guarded_of(self, samples: Samples) -> set[int]:
        """The roads on which those would go into such a cell."""
        contexts = (sample[0] for _, sample in samples) if self._guarded else ()
        return {context >> SLOT_BITS for context in self._guarded.intersection(contexts)}

    def revise(self, segments: Collection[int], *, withdraw: bool) -> None:
        """Has them learned again, but each context moves only if that makes a whole step."""
        self._guarded.update(*self._contexts(segments).values())
        self._unsaved_roads.update(segments)
        self.owe(segments, withdraw=withdraw)

    def _withdraw(self, segment: int, contexts: Collection[Context]) -> None:
        entries = {entry.slot: entry for entry in self._entries(contexts)}
        self._withdrawn[segment] = self._withdrawn.get(segment, {}) | entries
        self._put(dict.fromkeys(contexts), {}, ())
        self._unsaved_roads.add(segment)

    def owe_dates(self) -> None:
        """For observations whose dates have come, or have shown themselves false."""
        today = self.model.today.toordinal()
        due = {c for c, day in self._relearn_on.items() if day <= today} | self.model.misdated()
        self._guarded -= due
        self.owe({split(context)[0] for context in due} - self._debts.keys(), withdraw=False)

    def erase(self, whole: Collection[int], numbers: Mapping[Context, list[int]]) -> None:
        """Drops the cells that lose the learned observations with those numbers.

        So it does all cells of the `whole` roads, and of those whose cells may be sorted otherwise.
        """
        touched: dict[int, set[int]] = {}
        for segment, slot in map(split, numbers):
            touched.setdefault(segment, set()).add(slot)
        unsure = {split(context)[0] for context in self._guarded}
        unsure.update(segment for segment, debt in self._debts.items() if debt.slots is None)
        for segment, contexts in self._contexts(touched).items():
            others = [self._cell(c) for c in contexts if split(c)[1] not in touched[segment]]
            if others and all(cell and is_few(cell) for cell in others):
                unsure.add(segment)  # its answer at any hour rests on all its slots
        self.owe(whole := {*whole, *(unsure & touched.keys())}, withdraw=True)
        segments, digest, self._job = whole | touched.keys(), self.calendar.digest, None
        for segment in segments - whole:
            before = self._debts[segment].slots if segment in self._debts else None
            self._withdraw(segment, [context_of(segment, slot) for slot in touched[segment]])
            self._debts[segment] = Debt(
                True, digest, frozenset(touched[segment].union(before or ()))
            )
            self._payable.add(segment)
        self._unsaved_roads.update(segments)
        for segment in segments:
            self._withdrawn[segment] = {
                slot: Entry(segment, slot, e.waiting, 0, None, False, erased[-e.waiting :])
                for slot, e in self._withdrawn[segment].items()
                if e.waiting
                for erased in [(*sorted({*e.erased, *numbers.get(context_of(segment, slot), ())}),)]
            }

    def drop(self, segments: Collection[int]) -> None:
        """Of roads that have no observations left."""
        self.owe(segments, withdraw=True)
        for segment in segments:
            self._pay(segment)

    def drop_debts_but(self, segments: Collection[int]) -> None:
        self.drop(self._debts.keys() - segments)

    def drop_all(self) -> None:
        self.drop({*self._debts, *(split(context)[0] for context in self.model.cells)})
        self.start_log_anew()

    def move(self, moves: Collection[tuple[int, int]]) -> None:
        """Waiting counts go wherever observations do. Cells go only with a whole road, alone."""
        sources, targets = Counter(a for a, _ in moves), Counter(b for _, b in moves)
        self.owe(sources, withdraw=True)
        before = {a: (self._withdrawn[a], self._debts[a]) for a in sources}
        self.drop(sources | targets)
        self.owe(targets, withdraw=True)
        for a, b in sorted(moves):
            entries, self._debts[b] = before[a]
            for slot, entry in entries.items():
                if sources[a] > 1 or targets[b] > 1:
                    other = self._withdrawn[b].get(slot)
                    waiting = entry.waiting + (other.waiting if other else 0)
                    entry = replace(entry, waiting=waiting, cell=None, is_guarded=False)
                self._withdrawn[b][slot] = replace(entry, segment=b)

    def set_calendar(self, calendar: Calendar, redated: set[int], retimed: set[int]) -> None:
        """Some observations of those roads get another kind of day, or another hour."""
        in_part = {segment for segment, debt in self._debts.items() if debt.slots is not None}
        self.owe(retimed | in_part, withdraw=True)
        self.calendar = self._calendars[calendar.digest] = calendar
        self._job = None
        # Holidays are public, so a smaller step would tell the date of the observation that moved.
        self.revise(redated, withdraw=False)
        for segment in (redated & self._payable) - self._withdrawn.keys():
            self._debts[segment] = replace(self._debts[segment], is_redated=True)
            self._redated.add(segment)

    def work(self, read: Reader, set_backs: SetBacks) -> None:
        """Learns one slice. A failed read leaves its road's debt as it was."""
        left = SLICE
        while self._payable and left > 0:
            if self._job is None:
                self._payable.add(segment := self._payable.pop())
                later: Samples = []
                self._job = _Job(segment, self._relearn(segment, read, later, set_backs), later)
            job, self._job = self._job, None
            if (size := next(job.steps, None)) is not None:
                self._job = job
            # Few of a road's rows may be in the slots that it owes, but all are read.
            in_part = size is not None and self._debts[job.segment].slots is not None
            left -= _ROAD_COST if size is None else size + in_part * _READING_COST

    def _relearn(
        self, segment: int, read: Reader, later: Samples, set_backs: SetBacks
    ) -> Generator[int, None, None]:
        debt = self._debts[segment]
        was, now = self._calendars[debt.calendar], self.calendar
        kept = {context_of(segment, s): e for s, e in self._withdrawn.get(segment, {}).items()}
        erased, shift = {context: e.erased for context, e in kept.items()}, Counter[Context]()
        former = {c: e.cell for c, e in kept.items() if e.cell and (e.is_guarded or was != now)}
        parts = read(segment, now, debt.slots)

        def waiting(context: Context) -> int:
            """As it is by now, since observations may come between two slices."""
            held = self._withdrawn.get(segment, {}).get(split(context)[1]) or self._cell(context)
            return (held.waiting if held else 0) + shift[context]

        if was != now and not former:  # what was published, as far as it can be known
            old = self._empty_model()
            yield from relearn(old, read(segment, was, debt.slots), waiting, erased, set_backs)
            former = old.cells
        if was.offsets != now.offsets:
            counts = {context: waiting(context) for context in kept}
            shift = yield from refiled(
                read(segment, was, debt.slots), read(segment, now, debt.slots), counts
            )
            shift.subtract(counts)
        fresh = self._empty_model()
        steps = relearn(fresh, _drained(parts, later), waiting, erased, set_backs)
        ahead = yield from steps
        shown = {c for c in self._contexts([segment])[segment] if debt.covers(split(c)[1])}
        former |= {c: cell for c in self._guarded & shown if (cell := self._cell(c))}
        guarded = {c: cell for c, cell in former.items() if too_like(cell, fresh.cells.get(c))}
        self._put(dict.fromkeys(shown) | fresh.cells | guarded, ahead, guarded)
        self._pay(segment)

    def _pay(self, segment: int) -> None:
        del self._debts[segment]
        self._withdrawn.pop(segment, None)
        self._payable.discard(segment)
        self._redated.discard(segment)
        self._unsaved_roads.add(segment)

    def _put(
        self,
        cells: Mapping[Context, Cell | None],
        ahead: Mapping[Context, int],
        guarded: Iterable[Context],
    ) -> None:
        self._unpublished.update(cells)
        for context in cells:
            self._relearn_on.pop(context, None)
        self._relearn_on.update(ahead)
        self._guarded.difference_update(cells)
        self._guarded.update(guarded)

    def publication(self, version: int, redrawn: Collection[int] = ()) -> Publication:
        """Of what has changed but for lessons. The caller applies it at once."""
        model, cells, self._unpublished = self.model, self._unpublished, {}
        # A road is learned again by itself, but only the others can show that it has jams.
        judged, slots = model.with_jams(cells)
        cells |= judged
        others = {c: model.cells[c] for c in chain(*self._contexts(redrawn).values())}
        fresh = self._empty_model().review(model.today, 0, replace=others | cells).estimates
        changed = {
            c: fresh.get(c) for c in others | cells if fresh.get(c) != model.estimates.get(c)
        }
        version = version if changed else model.version
        return Publication(version, changed, cells, model.today, model.prior, model.private, slots)

    def _empty_model(self) -> Model:
        model = self.model
        return Model(model.today, 0, None, model.private, model.secret, model.roads, model.prior)

    @property
    def has_only_learned(self) -> bool:
        """Whether the log lacks nothing but what lessons taught."""
        return not self._unsaved_roads and self._saved_calendar == self.calendar

    def start_log_anew(self) -> None:
        self._saved_calendar = None

    def save(
        self, database: Database, end: LogEnd, lesson: Lesson, checkpoint: Callable[[], bytes]
    ) -> LogEnd:
        """Inside a transaction. Call `saved` once that is committed, and the lesson is taken."""
        withdrawn = self._withdrawn | (longer := self._waiting_longer(lesson))
        if anew := self._saved_calendar is None or end.outgrows(
            len(self.model.cells) + len(self._debts)
        ):
            database.delete("cell_log")
            end, roads, contexts = (
                LogEnd(),
                set(self._debts),
                {*self.model.cells, *self._unpublished},
            )
        else:
            roads = self._unsaved_roads | longer.keys()
            contexts = self._unsaved.union(*self._contexts(roads).values())
        first = Changes[Cell | None]({segment: self._debts.get(segment) for segment in roads})
        first.ends = checkpoint() if anew else b""
        if anew or self._saved_calendar != self.calendar:
            named = {debt.calendar for debt in self._debts.values()} - {self.calendar.digest}
            first.calendars = [*map(self._calendars.__getitem__, named), self.calendar]
        entries = chain(
            self._entries(contexts.union(lesson.publication.cells), lesson),
            *(withdrawn[segment].values() for segment in roads & withdrawn.keys()),
        )
        return append_log(database, end, first, entries)

    def saved(self) -> None:
        self._unsaved, self._unsaved_roads, self._saved_calendar = set(), set(), self.calendar

    def _entries(self, contexts: Iterable[Context], lesson: Lesson | None = None) -> Iterator[Kept]:
        taught, ahead = (lesson.publication.cells, self._ahead(lesson)) if lesson else ({}, {})
        ahead = self._relearn_on | ahead if ahead else self._relearn_on
        for context in contexts:
            if cell := taught.get(context) or self._cell(context):
                day = ahead.get(context, 0)
                yield Entry(*split(context), cell.waiting, day, cell, context in self._guarded)

    def _cell(self, context: Context) -> Cell | None:
        return self._unpublished.get(context, self.model.cells.get(context))

    def _contexts(self, segments: Collection[int]) -> dict[int, set[Context]]:
        """Those that have a cell. A few roads' slots are looked up, and many roads' picked out."""
        found: dict[int, set[Context]] = {segment: set() for segment in segments}
        for cells in self.model.cells, self._unpublished:
            held: Iterable[Context] = cells
            if len(found) << SLOT_BITS < 4 * len(cells):
                slots = (range(context_of(s, 0), context_of(s + 1, 0)) for s in found)
                held = filter(cells.__contains__, chain(*slots))
            for context in held:
                if (segment := context >> SLOT_BITS) in found and self._cell(context):
                    found[segment].add(context)
        return found


def _drained(parts: Iterable[Samples], later: Samples) -> Iterator[Samples]:
    yield from parts
    while part := later[:]:
        later.clear()
        yield part
