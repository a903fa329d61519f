"""A device's model, and the rules for what it may publish.

A context is published from 3 observations on, and moves only by 3 or more that count. Until then
they wait, and affect nothing. Its evidence is worked out anew from its history at every step, so it
depends on the trips and not on how they arrived. journal/history.md shows why some must wait.

No method but `apply` changes a model: the others return a
`Publication`, which the caller stores first, so that a restart cannot publish a smaller step.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from datetime import date
from hashlib import blake2b
from math import log, sqrt
from typing import Final, Self, TypeAlias, TypeVar

import msgspec
from msgspec import msgpack

from hivewise.model.citymap import Segment
from hivewise.model.confidence import estimate
from hivewise.model.context import Context, split
from hivewise.model.estimate import Estimate
from hivewise.model.history import Arrival, extended, trips_of
from hivewise.model.plausibility import driven
from hivewise.model.posterior import (
    NO_EVIDENCE,
    STEP,
    USUAL_SPREAD,
    Evidence,
    evidence_of,
    is_a_step,
)
from hivewise.model.rounding import rounded, rounded_prior
from hivewise.model.sifting import counted

_USUAL_WEIGHT: Final = 12  # in observations. It gives way wholly to twice as many of the device's
_MOST_SAY: Final = 30  # observations' worth that one context has in its device's prior
_NO_ROADS: Final[Mapping[int, Segment]] = {}
_T = TypeVar("_T")

Timed: TypeAlias = tuple[Context, float, float]
"""A `Sample`, whose day may have the time of day as its fraction."""


class Cell(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """All that a model holds about one context."""

    evidence: Evidence = NO_EVIDENCE
    prior: float = 0.0
    """The device's usual variance, as of the last step, backlog, control or midnight.

    A fresh trip elsewhere leaves it alone, or that would move figures in all zones at one moment.
    While trips wait only midnight changes it, so that nothing ever moves on their arrival.
    """
    history: bytes = b""
    waiting: int = 0
    """How many trips have arrived since the last step."""
    waiting_history: bytes = b""


class Pool(msgspec.Struct, frozen=True, gc=False):
    """How much trips vary in this device's published contexts: the prior for its next step."""

    spreads: float = 0.0
    weight: float = 0.0

    @property
    def variance(self) -> float:
        usual = max(_USUAL_WEIGHT - self.weight / 2, 0)
        return rounded_prior(((self.spreads + usual * USUAL_SPREAD) / (self.weight + usual)) ** 2)

    def plus(self, contexts: Iterable[Evidence], sign: int = 1) -> "Pool":
        """Of rounded evidence. Averages spreads, as a few wild contexts would rule variances."""
        spreads, weight = self.spreads, self.weight
        for evidence in contexts:
            freedom = evidence.count - 1
            say = sign * (freedom if freedom < _MOST_SAY else _MOST_SAY)
            # The last factor corrects for how a small sample understates its deviation.
            spreads += say * sqrt(evidence.squares / freedom) * (1 + 0.25 / freedom)
            weight += say
        return Pool(spreads, weight)


class Publication(msgspec.Struct, frozen=True):
    """Store it, then apply it, then tell the router."""

    version: int
    """The same as before if `estimates` is empty."""
    estimates: dict[Context, Estimate | None]
    """The contexts that changed or had three more trips, which may not show. None withdraws one."""
    cells: dict[Context, Cell | None]
    today: date
    pool: Pool
    private: Callable[[int], bool]


class Snapshot:
    """What a model has published, and nothing else. Implements `Published`."""

    __slots__ = ("estimates", "secret", "version")

    def __init__(
        self, version: int, estimates: dict[Context, Estimate], secret: bytes = b""
    ) -> None:
        self.secret = secret
        """Up to 64 random bytes that stay on the device and outlast a restart."""
        self.version = version
        self.estimates = estimates

    def version_of(self, context: Context) -> int:
        """A keyed hash of a published context's figures: it tells of nothing else, nor of time."""
        figures = msgpack.encode((*split(context), self.estimates[context]))
        digest = blake2b(figures, key=self.secret, digest_size=8).digest()
        return int.from_bytes(digest) % (2**53 - 1) + 1

    def apply(self, publication: Publication) -> None:
        self.version = publication.version
        _update(self.estimates, publication.estimates)


def nowhere(segment: int) -> bool:
    return False


class Model(Snapshot):
    """Each `version` given to it must be new for this node. `private` tells of a segment.

    Walks are told from drives only on the segments that are among `roads`.
    """

    __slots__ = ("cells", "pool", "private", "roads", "today")

    def __init__(
        self,
        today: date,
        version: int = 0,
        cells: dict[Context, Cell] | None = None,
        private: Callable[[int], bool] = nowhere,
        secret: bytes = b"",
        roads: Mapping[int, Segment] = _NO_ROADS,
    ) -> None:
        super().__init__(version, {}, secret)
        self.today, self.private, self.roads = today, private, roads
        self.cells = cells or {}
        self.pool = Pool()
        self.apply(self.review(today, version))

    @classmethod
    def from_history(
        cls,
        samples: Iterable[Timed],
        today: date,
        version: int = 1,
        secret: bytes = b"",
        roads: Mapping[int, Segment] = _NO_ROADS,
    ) -> Self:
        model = cls(today, secret=secret, roads=roads)
        model.apply(model.learn(samples, version))
        return model

    def learn(self, samples: Iterable[Timed], version: int) -> Publication:
        today = self.today.toordinal()
        arrived: defaultdict[Context, list[Arrival]] = defaultdict(list)
        is_backlog = False
        for context, day, seconds in samples:
            # A wrong date far ahead must not make every real trip look old.
            arrived[context].append((day if day < today + 1 else today + day % 1, log(seconds)))
            is_backlog = is_backlog or day < today

        cells: dict[Context, Cell | None] = {}
        steps: dict[Context, tuple[Evidence, bytes]] = {}
        estimates: dict[Context, Estimate | None] = {}
        for context, trips in arrived.items():
            cell = self.cells.get(context, _EMPTY)
            if step := _step(cell, trips):
                steps[context] = step
            else:
                waiting = cell.waiting + len(trips), extended(cell.waiting_history, trips)
                cells[context] = Cell(cell.evidence, cell.prior, cell.history, *waiting)
                # Every third trip is answered for, so that a record shows that none was overlooked.
                if waiting[0] // STEP > cell.waiting // STEP and context in self.estimates:
                    estimates[context] = self.estimates[context]

        shown = {
            context: evidence
            for context, (exact, _) in steps.items()
            if not self.private(split(context)[0]) and (evidence := self._shown(context, exact))
        }
        pool = self.pool_without(steps).plus(shown.values())
        prior = pool.variance
        cells.update((c, Cell(exact, prior, history)) for c, (exact, history) in steps.items())
        estimates.update((c, None) for c in steps if c in self.estimates)
        estimates.update((c, estimate(evidence, prior, today)) for c, evidence in shown.items())
        for context in _with_other_prior(self.cells, prior) if is_backlog else ():
            if context not in arrived and not (cell := self.cells[context]).waiting:
                cells[context] = msgspec.structs.replace(cell, prior=prior)
                if context in self.estimates and (evidence := self._shown(context, cell.evidence)):
                    estimates[context] = estimate(evidence, prior, today)
        version = version if estimates else self.version
        return Publication(version, estimates, cells, self.today, pool, self.private)

    def estimate_of(self, context: Context) -> Estimate | None:
        """What it would publish if the segment were not private. Any thread may call it."""
        cell = self.cells.get(context, _EMPTY)
        evidence = self._shown(context, cell.evidence)
        return estimate(evidence, cell.prior, self.today.toordinal()) if evidence else None

    def review(
        self,
        today: date,
        version: int,
        *,
        private: Callable[[int], bool] | None = None,
        replace: Mapping[Context, Cell | None] | None = None,
        renew_priors: bool = False,
    ) -> Publication:
        """Goes over every context: for a new day or map, other private segments or erasures.

        A new day renews the priors too. A restart must not, as it would move published figures.
        """
        private, changed, day = private or self.private, dict(replace or {}), today.toordinal()
        cells = {context: cell for context, cell in {**self.cells, **changed}.items() if cell}
        shared = {
            context: evidence
            for context, cell in cells.items()
            if not private(split(context)[0]) and (evidence := self._shown(context, cell.evidence))
        }
        pool = Pool().plus(shared.values())
        prior, is_new_day = pool.variance, today != self.today
        for context in _with_other_prior(cells, prior) if renew_priors or is_new_day else ():
            if not (cell := cells[context]).waiting or is_new_day:
                changed[context] = cells[context] = msgspec.structs.replace(cell, prior=prior)
        estimates: dict[Context, Estimate | None] = {
            context: None for context in self.estimates if context not in shared
        }
        for context, evidence in shared.items():
            if (new := estimate(evidence, cells[context].prior, day)) != self.estimates.get(
                context
            ):
                estimates[context] = new
        version = version if estimates else self.version
        return Publication(version, estimates, changed, today, pool, private)

    def apply(self, publication: Publication) -> None:
        super().apply(publication)
        _update(self.cells, publication.cells)
        self.today, self.pool = publication.today, publication.pool
        self.private = publication.private

    def pool_without(self, contexts: Iterable[Context]) -> Pool:
        """For learning these contexts anew, so that their trips do not count twice in the prior."""
        published = (self.cells[c].evidence for c in contexts if c in self.estimates)
        return self.pool.plus(map(rounded, published), -1)

    def snapshot(self) -> Snapshot:
        return Snapshot(self.version, dict(self.estimates), self.secret)

    def keep_learning(self, contexts: Collection[Context]) -> None:
        """Frees most of the memory of a model that will only `learn`, of these and of today."""
        self.cells = {c: cell for c, cell in self.cells.items() if c in contexts}

    def _shown(self, context: Context, evidence: Evidence) -> Evidence | None:
        if not evidence.count:
            return None
        return driven(self.roads.get(split(context)[0]), rounded(evidence))


_EMPTY: Final = Cell()


def _step(cell: Cell, arrivals: list[Arrival]) -> tuple[Evidence, bytes] | None:
    """The evidence and history with these trips and those that wait, if that is a whole step."""
    if cell.waiting + len(arrivals) < STEP:
        return None
    history = extended(cell.history + cell.waiting_history, arrivals)
    trips = counted(trips_of(history))
    if len(trips) < STEP or (
        cell.history and not is_a_step(counted(trips_of(cell.history)), trips)
    ):
        return None
    return evidence_of(trips), history


def _with_other_prior(cells: Mapping[Context, Cell], prior: float) -> list[Context]:
    return [context for context, cell in cells.items() if cell.prior != prior and cell.history]


def _update(held: dict[Context, _T], changes: Mapping[Context, _T | None]) -> None:
    for context, value in changes.items():
        if value is None:
            held.pop(context, None)
        else:
            held[context] = value
