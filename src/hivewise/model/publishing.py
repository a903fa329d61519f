"""A device's model, and the rules for what it may publish.

A context is published from 3 observations on, and moves only by 3 or more that count. Until then
they wait, and affect nothing. Its evidence is worked out anew from its history at every step, so it
depends on the trips and not on how they arrived.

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
from hivewise.model.history import Arrival, as_held, extended, trips_of
from hivewise.model.plausibility import driven
from hivewise.model.posterior import NO_EVIDENCE, STEP, USUAL_SPREAD, Evidence, evidence_of
from hivewise.model.rounding import PERIOD_DAYS, rounded, rounded_prior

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
    """The device's usual variance at the last step, or at the start of the period if later.

    It is fixed in between, so that a trip in another context cannot move this one.
    """
    waiting: tuple[Arrival, ...] = ()
    history: bytes = b""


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
    """The contexts that changed or took a step, which rounding may hide. None withdraws one."""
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
        for context, day, seconds in samples:
            # A wrong date far ahead must not make every real trip look old.
            arrived[context].append((day if day < today + 1 else today + day % 1, log(seconds)))

        cells: dict[Context, Cell | None] = {}
        steps: dict[Context, tuple[Evidence, bytes]] = {}
        for context, trips in arrived.items():
            cell = self.cells.get(context, _EMPTY)
            trips += cell.waiting
            if step := _step(cell.history, trips):
                steps[context] = step
            else:
                cells[context] = Cell(cell.evidence, cell.prior, tuple(trips), cell.history)

        shown = {
            context: evidence
            for context, (exact, _) in steps.items()
            if not self.private(split(context)[0]) and (evidence := self._shown(context, exact))
        }
        pool = self.pool_without(steps).plus(shown.values())
        prior = pool.variance
        cells.update((c, Cell(exact, prior, (), history)) for c, (exact, history) in steps.items())
        estimates: dict[Context, Estimate | None] = {c: None for c in steps if c in self.estimates}
        estimates.update((c, estimate(evidence, prior, today)) for c, evidence in shown.items())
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
    ) -> Publication:
        """Goes over every context: for a new day or map, other private segments or erasures."""
        private, changed, day = private or self.private, dict(replace or {}), today.toordinal()
        cells = {context: cell for context, cell in {**self.cells, **changed}.items() if cell}
        shared = {
            context: evidence
            for context, cell in cells.items()
            if not private(split(context)[0]) and (evidence := self._shown(context, cell.evidence))
        }
        pool = Pool().plus(shared.values())
        if day // PERIOD_DAYS != self.today.toordinal() // PERIOD_DAYS:
            # Every device's figures age on this night, so a change of prior singles nobody out.
            prior = pool.variance
            for context, cell in cells.items():
                if cell.evidence.count and cell.prior != prior:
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
        """Frees most of the memory of a model that will only ever `learn`, and only of these."""
        self.cells = {c: cell for c, cell in self.cells.items() if c in contexts}

    def _shown(self, context: Context, evidence: Evidence) -> Evidence | None:
        if not evidence.count:
            return None
        return driven(self.roads.get(split(context)[0]), rounded(evidence))


_EMPTY: Final = Cell()


def _step(history: bytes, arrivals: list[Arrival]) -> tuple[Evidence, bytes] | None:
    """The evidence and history with these trips, if enough of them count."""
    if len(arrivals) < STEP:
        return None
    history = extended(history, arrivals)
    evidence, absurd = evidence_of(trips_of(history))
    counted = len(arrivals) - (sum([as_held(trip) in absurd for trip in arrivals]) if absurd else 0)
    return (evidence, history) if min(evidence.count, counted) >= STEP else None


def _update(held: dict[Context, _T], changes: Mapping[Context, _T | None]) -> None:
    for context, value in changes.items():
        if value is None:
            held.pop(context, None)
        else:
            held[context] = value
