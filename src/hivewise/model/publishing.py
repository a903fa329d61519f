"""A device's model, and the rules for what it may publish.

A context is published from 3 observations on, and moves only by 3 or more that count. Until then
they wait, and affect nothing. Its evidence is worked out anew from its history at every step, so it
depends on the trips and not on how they arrived. journal/history.md shows why some must wait.

A trip never moves another context. All that contexts share is the device's prior, which stands from
one midnight to the next, and the test for jams, which a context takes then or at its own step.

No method but `apply` changes a model: the others return a
`Publication`, which the caller stores first, so that a restart cannot publish a smaller step.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from datetime import date, timedelta
from hashlib import blake2b
from itertools import filterfalse, pairwise
from math import log
from typing import Any, Final, Self, TypeAlias, TypeVar

import msgspec
from msgspec import msgpack

from hivewise.model.cells import (
    EMPTY,
    Newcomer,
    after,
    day_known,
    is_guessed,
    shown,
    still_waiting,
    with_none_waiting,
)
from hivewise.model.cells import Cell as Cell
from hivewise.model.cells import too_like as too_like
from hivewise.model.citymap import Segment
from hivewise.model.confidence import NO_PRIOR, Prior, estimate, mode_number, prior_of
from hivewise.model.context import SLOT_BITS, Context, is_coarse, split
from hivewise.model.dates import in_lull
from hivewise.model.doubts import with_more
from hivewise.model.estimate import EVERY_DAY, MOST_ODD_DAYS, Estimate, Figures, Turn, Weekdays
from hivewise.model.history import CARRIED, TOLD, Arrival, last_day, trips_of
from hivewise.model.jams import Days, group_of, is_judged, jammed
from hivewise.model.moments import evidence_of
from hivewise.model.observation import Observation
from hivewise.model.posterior import STEP, Evidence
from hivewise.model.rounding import PERIOD_DAYS, rounded
from hivewise.model.threes import with_threes
from hivewise.model.turns import queues_for_a_withheld_exit, turns_of

_NO_ROADS: Final[Mapping[int, Segment]] = {}
_GAP_DAYS: Final = (7, 30)
"""Between two trips. A shorter gap never shows that the clock jumped, and a longer always does."""
_IMPORTED_DAYS: Final = 7
_MOST_JUDGED: Final = 20_000
"""A model with more cells tests only those with stops for jams. To read all would hold up new
observations for seconds at each midnight."""
_T = TypeVar("_T")

Timed: TypeAlias = tuple[Any, ...]
"""A context, a day with the time as its fraction, and seconds. The functions below add more."""


def sample_of(o: Observation, context: Context, day: float, carried: bool = False) -> Timed:
    """It is `carried` if its road has since been split or joined, and its time scaled to suit."""
    return context, day, o.seconds, o.mode is not None, carried, o.next_segment


def as_doubted(sample: Timed) -> Timed:
    return *sample[:3], None


def is_doubted(sample: Timed) -> bool:
    """Such a pass never counts, and is not among those that wait for a step."""
    return len(sample) == 4


class Publication(msgspec.Struct, frozen=True):
    """Store it, then apply it, then tell the router."""

    version: int
    """The same as before if `estimates` is empty."""
    estimates: dict[Context, Estimate | None]
    """The contexts that changed or had three more trips, which may not show. None withdraws one."""
    cells: dict[Context, Cell | None]
    today: date
    prior: Prior
    private: Callable[[int], bool]
    slots: dict[int, Days] = {}
    """For the test for jams, once these cells are in the model."""


class Snapshot:
    """What a model has published, and nothing else. Implements `Published`."""

    __slots__ = ("coarse", "coming", "days", "estimates", "secret", "version")

    def __init__(
        self, version: int, estimates: dict[Context, Estimate], secret: bytes = b"",
        days: dict[Context, int] | None = None,
    ) -> None:  # fmt: skip
        self.secret = secret
        """Up to 64 random bytes that stay on the device and outlast a restart."""
        self.version = version
        self.estimates = estimates
        self.coarse = set(filter(is_coarse, estimates))
        """Those of its contexts that `coarse.py` has added."""
        self.days = {} if days is None else days
        self.coming: Sequence[tuple[float, Snapshot]] = ()

    def day_of(self, context: Context) -> int:
        return self.days.get(context, 0)

    def version_of(self, context: Context) -> int:
        """A keyed hash of a published context's figures: it tells of nothing else, nor of time."""
        figures = msgpack.encode((*split(context), self.estimates[context]))
        digest = blake2b(figures, key=self.secret, digest_size=8).digest()
        return int.from_bytes(digest) % (2**53 - 1) + 1

    def apply(self, publication: Publication) -> None:
        self.version = publication.version
        self.put(publication.estimates)

    def put(self, changes: Mapping[Context, Estimate | None]) -> None:
        _update(self.estimates, changes)
        for context in filter(is_coarse, changes):
            (self.coarse.add if changes[context] else self.coarse.discard)(context)
        for _, later in self.coming:
            for context in changes:
                later.estimates.pop(context, None)


def nowhere(segment: int) -> bool:
    return False


class Model(Snapshot):
    """Each `version` given to it must be new for this node. `private` tells of a segment.

    Walks are told from drives only on the segments that are among `roads`.
    """

    __slots__ = ("_ahead", "_slots", "cells", "prior", "private", "roads", "today")

    def __init__(
        self,
        today: date,
        version: int = 0,
        cells: dict[Context, Cell] | None = None,
        private: Callable[[int], bool] = nowhere,
        secret: bytes = b"",
        roads: Mapping[int, Segment] = _NO_ROADS,
        prior: Prior = NO_PRIOR,
    ) -> None:
        super().__init__(version, {}, secret)
        self.today, self.private, self.roads = today, private, roads
        self.cells = cells or {}
        self.prior = prior
        """The usual variance of the contexts that were published when the day began."""
        self._ahead = self._dated_ahead(self.cells)
        self._slots: dict[int, Days] = {}
        self.apply(self.review(today, version))

    @classmethod
    def from_history(
        cls,
        samples: Iterable[Timed],
        today: date,
        version: int = 1,
        secret: bytes = b"",
        roads: Mapping[int, Segment] = _NO_ROADS,
        private: Callable[[int], bool] = nowhere,
    ) -> Self:
        """As if it had held these trips when the day began."""
        model = cls(today, private=private, secret=secret, roads=roads)
        model.cells = model._with(samples := list(samples))
        model.cells |= model._with_doubts(samples, {})
        model.apply(model.review(today, version, renew_prior=True))
        return model

    def learn(self, samples: Iterable[Timed], version: int) -> Publication:
        cells = self._with(samples := list(samples))
        judged, slots = self.with_jams({c: cell for c, cell in cells.items() if not cell.waiting})
        cells |= judged
        estimates: dict[Context, Estimate | None] = {}
        for context, cell in cells.items():
            before = self.estimates.get(context)
            if cell.waiting:
                # Every third trip is answered for, so that a record shows that none was overlooked.
                if before and cell.waiting // STEP > self.cells[context].waiting // STEP:
                    estimates[context] = before
            elif not self.private(split(context)[0]):
                new = self._estimate(context, cell, self.private)
                if new or before:
                    estimates[context] = new
        # Only an import does this. A new trip that moved other roads would link a phone's aliases.
        jams = [group_of(c, x) for c, x in judged.items() if x.jam > self.cells.get(c, EMPTY).jam]
        is_import = jams and min([s[1] for s in samples]) < self.today.toordinal() - _IMPORTED_DAYS
        # A jam's first roads had too few like them to be known by, so they are judged again.
        if is_import and (due := {group for group in jams if slots[group].doubles()}):
            every = {c: x for c, x in self.cells.items() if group_of(c, x) in due} | cells
            again, _ = self.with_jams(every)
            cells |= (late := {c: x for c, x in again.items() if x.jam > every[c].jam})
            estimates |= {c: self._estimate(c, cell, self.private) for c, cell in late.items()}
        cells |= (doubting := self._with_doubts(samples, cells))
        for context, cell in doubting.items():
            if not self.private(split(context)[0]):
                new = self._estimate(context, cell, self.private)
                if new != estimates.get(context, self.estimates.get(context)):
                    estimates[context] = new
        version = version if estimates else self.version
        return Publication(
            version, estimates, {**cells}, self.today, self.prior, self.private, slots
        )

    def with_jams(
        self, cells: Mapping[Context, Cell | None]
    ) -> tuple[dict[Context, Cell], dict[int, Days]]:
        """Of cells that are to replace its own, those that may be jams, judged among all its roads.

        Also returns a publication's `slots`.
        """
        size = max(len(self.cells), len(cells))
        new = _judged(cells, self.private, size)
        old = _judged({context: self.cells.get(context) for context in cells}, self.private, size)
        slots = self._days_of({group_of(*one) for one in (*new.items(), *old.items())})
        for context, cell in old.items():
            slots[group_of(context, cell)].add(cell, -1)
        jams = jammed(new, slots)
        return {c: msgspec.structs.replace(cell, jam=c in jams) for c, cell in new.items()}, slots

    def own_estimate(self, context: Context) -> Estimate | None:
        """From every trip, those that wait included, so it must not leave the device.

        Any thread may call it.
        """
        cell = with_none_waiting(self.cells.get(context, EMPTY), self._driven(context))
        return self._estimate(context, cell, nowhere)

    def misdated(self) -> set[Context]:
        """Those to learn again: trips from when the clock was ahead outweigh their real ones.

        It may instead be now that the clock is behind. So one is left alone if it has no trip up to
        today, or if its trips go on through today with no unusual gap.
        """
        today, self._ahead = self.today.toordinal(), self._dated_ahead(self._ahead)
        return {
            context
            for context in self._ahead
            for cell in [self.cells[context]]
            if _jumps([day for day, _ in trips_of(cell.history + cell.waiting_history)], today)
        }

    def review(
        self,
        today: date,
        version: int,
        *,
        private: Callable[[int], bool] | None = None,
        replace: Mapping[Context, Cell | None] | None = None,
        renew_prior: bool = False,
    ) -> Publication:
        """Goes over every context: for a new day or map, other private segments or erasures.

        A new day renews the prior too. That moves figures in all of a phone's zones at once, which
        would link its aliases at any moment but the one at which every other phone's move.
        """
        private, changed, day = private or self.private, dict(replace or {}), today.toordinal()
        cells, renews = {**self.cells, **changed}, renew_prior or today != self.today
        if renews:  # a step does not judge again the roads that came before it
            jams = jammed(_judged(cells, private, len(cells)), {})
            for context, cell in cells.items():
                if cell and cell.jam != (context in jams):
                    changed[context] = msgspec.structs.replace(cell, jam=not cell.jam)
            cells |= changed
        shared = {
            context: (cell, evidence)
            for context, cell in cells.items()
            if cell and not private(context >> SLOT_BITS)
            if (evidence := shown(cell, self._driven(context)))
        }
        prior = self.prior
        if renews:
            prior = prior_of((context, evidence) for context, (_, evidence) in shared.items())
        estimates: dict[Context, Estimate | None] = {
            c: None for c in self.estimates if c not in shared and not is_coarse(c)
        }
        for context, (cell, evidence) in shared.items():
            new = self._said(context, cell, evidence, prior, day, private)
            redated = context in changed and day_known(cell) != self.days.get(context)
            if redated or new != self.estimates.get(context):
                estimates[context] = new
        version = version if estimates else self.version
        return Publication(version, estimates, changed, today, prior, private)

    def apply(self, publication: Publication) -> None:
        super().apply(publication)
        if publication.private is not self.private:
            self._slots = {}
        for context, cell in publication.cells.items() if self._slots else ():
            was, now = self.cells.get(context, EMPTY), cell or EMPTY
            for one in filter(is_judged, (was, now) if was.evidence != now.evidence else ()):
                self._slots.pop(group_of(context, one), None)
        self._slots |= publication.slots
        _update(self.cells, publication.cells)
        for context in publication.estimates.keys() | publication.cells.keys():
            if context not in self.estimates:
                self.days.pop(context, None)
            elif (cell := self.cells.get(context)) is not None:
                self.days[context] = day_known(cell)
        went_back = publication.today < self.today
        self.today, self.prior = publication.today, publication.prior
        self.private = publication.private
        if went_back:
            self._ahead = self._dated_ahead(self.cells)

    def snapshot(self) -> Snapshot:
        # The days are shared, since one that is read a moment early does no harm.
        return Snapshot(self.version, dict(self.estimates), self.secret, self.days)

    def at_midnights(self, nights: int) -> list[tuple[date, Snapshot]]:
        """The days on which its answers will change if it learns nothing more, and those answers.

        The prior is renewed on the first, and ages move only when a period begins.
        """
        found: list[tuple[date, Snapshot]] = []
        before = self.estimates
        for night in range(1, nights + 1):
            day = self.today + timedelta(night)
            if night == 1 or not day.toordinal() % PERIOD_DAYS:
                then = dict(self.estimates)
                _update(then, self.review(day, 0).estimates)
                if changed := {c: said for c, said in then.items() if said != before.get(c, said)}:
                    days = {context: self.days[context] for context in changed}
                    found.append((day, Snapshot(0, changed, self.secret, days)))
                before = then
        return found

    def keep_learning(self, segments: Collection[int]) -> None:
        """Frees most of the memory of a model that will only `learn`, and only on these roads."""
        self.cells = {c: cell for c, cell in self.cells.items() if c >> SLOT_BITS in segments}

    def _with(self, samples: Iterable[Timed]) -> dict[Context, Cell]:
        """The cells of these trips' contexts, once the trips are in them."""
        today = self.today.toordinal()
        arrived: defaultdict[Context, list[Newcomer]] = defaultdict(list)
        for sample in filterfalse(is_doubted, samples):
            day, marks, exit = sample[1], 0, None
            if len(sample) == 6:
                marks, exit = TOLD * sample[3] | CARRIED * sample[4], sample[5]
            # A wrong date far ahead must not make every real trip look old.
            day = day if day < today + 1 else today + day % 1
            arrived[sample[0]].append((day, log(sample[2]), marks, exit))
        cells = {context: self._cell_with(context, trips) for context, trips in arrived.items()}
        return cells | with_threes(cells, self.cells, self.roads)

    def _with_doubts(
        self, samples: Iterable[Timed], changed: Mapping[Context, Cell]
    ) -> dict[Context, Cell]:
        """The cells of the doubted passes among them, once the others have `changed` some."""
        arrived: defaultdict[Context, list[Arrival]] = defaultdict(list)
        for context, day, seconds, _ in filter(is_doubted, samples):
            arrived[context].append((min(day, self.today.toordinal() + day % 1), log(seconds), 0))
        return {
            context: msgspec.structs.replace(cell, doubts=with_more(cell.doubts, passes))
            for context, passes in arrived.items()
            for cell in [changed.get(context) or self.cells.get(context, EMPTY)]
        }

    def _days_of(self, slots: set[int]) -> dict[int, Days]:
        """Copies. Each group's are worked out when first needed, and then follow its steps."""
        if missing := slots - self._slots.keys():
            self._slots |= {slot: Days() for slot in missing}
            near = {c: cell for c, cell in self.cells.items() if group_of(c, cell) in missing}
            for context, cell in _judged(near, self.private, 0).items():
                self._slots[group_of(context, cell)].add(cell)
        return {slot: self._slots[slot].copy() for slot in slots}

    def _cell_with(self, context: Context, trips: list[Newcomer]) -> Cell:
        """Trips wait while their road is off the map, which alone can tell if they are walks."""
        cell, segment = self.cells.get(context, EMPTY), context >> SLOT_BITS
        if self.roads.get(segment) is None and self.roads and self.private(segment):
            return still_waiting(cell, trips)
        return after(cell, trips, self._driven(context))

    def _driven(self, context: Context) -> Segment | None:
        """Its road, if it may hold untold walks. They count as cars, and nobody walks a ferry."""
        road = self.roads.get(context >> SLOT_BITS)
        return None if mode_number(context) or (road is not None and road.ferry) else road

    def _dated_ahead(self, contexts: Iterable[Context]) -> list[Context]:
        today = self.today.toordinal()
        return [
            context
            for context in contexts
            if (cell := self.cells.get(context))
            and (last_day(cell.history) > today or last_day(cell.waiting_history) > today)
        ]

    def _estimate(
        self, context: Context, cell: Cell, private: Callable[[int], bool]
    ) -> Estimate | None:
        if (evidence := shown(cell, self._driven(context))) is None:
            return None
        return self._said(context, cell, evidence, self.prior, self.today.toordinal(), private)

    def _said(
        self, context: Context, cell: Cell, evidence: Evidence, prior: Prior, day: int,
        private: Callable[[int], bool],
    ) -> Estimate:  # fmt: skip
        usual = prior[mode_number(context)]
        whole = estimate(evidence, usual, day)
        if is_guessed(cell, self._driven(context)):
            whole = msgspec.structs.replace(whole, guessed=True)
        if cell.unsettled:
            whole = msgspec.structs.replace(whole, unsettled=cell.unsettled)
        if cell.weekdays or cell.only_on or cell.lull:
            whole, days = in_lull(whole, cell.lull), []
            for mask, trips in cell.weekdays[1:]:
                said = estimate(rounded(evidence_of(trips_of(trips))), usual, day)
                days.append(Weekdays(mask, _figures(in_lull(said, cell.lull))))
            if cell.only_on and len(days) < MOST_ODD_DAYS:
                days.append(Weekdays(cell.only_on))
            elif cell.only_on:  # with no room to say which days it knows, it doubts the others
                unsettled = cell.unsettled | EVERY_DAY - cell.only_on
                whole = msgspec.structs.replace(whole, unsettled=unsettled)
            whole = msgspec.structs.replace(whole, weekdays=tuple(days), lull=cell.lull)
        if not (cell.exits or cell.jam):
            return whole
        turns = [
            Turn(exit, None if own is None else _figures(estimate(own, usual, day)))
            for exit, own in turns_of(cell, self._driven(context), private)
        ]
        road = None if turns or mode_number(context) > 1 else self.roads.get(context >> SLOT_BITS)
        if road is not None and queues_for_a_withheld_exit(cell, whole, road, private):
            turns = [Turn(road.segment)]  # which no route takes
        is_as_judged = is_judged(cell) and (whole.stops is None) == (cell.evidence.waits is None)
        return msgspec.structs.replace(whole, turns=tuple(turns), jam=cell.jam and is_as_judged)


def _judged(
    cells: Mapping[Context, Cell | None], private: Callable[[int], bool], size: int
) -> dict[Context, Cell]:
    """`size` is how many cells the model has."""
    return {
        context: cell
        for context, cell in cells.items()
        if cell and (cell.evidence.waits or (size <= _MOST_JUDGED and is_judged(cell)))
        if not private(context >> SLOT_BITS)
    }


def _figures(said: Estimate) -> Figures:
    return Figures(*msgspec.structs.astuple(said)[: len(Figures.__struct_fields__)])


def _jumps(days: list[int], today: int) -> bool:
    """Whether sorted days leap over today, by twice as much as they ever did otherwise."""
    gaps = {early: late - early for early, late in pairwise(days)}
    leap = gaps.pop(max([day for day in days if day <= today], default=0), 0)
    least, most = _GAP_DAYS
    return leap > min(max([least, *[2 * gap for gap in gaps.values()]]), most)


def _update(held: dict[Context, _T], changes: Mapping[Context, _T | None]) -> None:
    for context, value in changes.items():
        if value is None:
            held.pop(context, None)
        else:
            held[context] = value
