"""One context at a keeper: which devices offer it, and the ranking of their offers.

Deposits stay packed in their records. They become objects only for a ranking, and a keeper keeps
only its latest rankings.
"""

from collections import deque
from collections.abc import Iterator
from typing import Final

from mypy_extensions import mypyc_attr

from hivewise.model.calendar import Calendar
from hivewise.model.choosing import MOST_POOLED, worth_hearing, worth_keeping
from hivewise.model.context import Context
from hivewise.model.estimate import MOST_TURNS
from hivewise.model.news import times_in
from hivewise.routing.hub.storage import packing
from hivewise.routing.hub.storage.dating import Dating, Glance
from hivewise.routing.hub.storage.held import Held, Offer, hide
from hivewise.routing.interface import Answer
from hivewise.routing.messages import Item
from hivewise.routing.records import confidence_of
from hivewise.routing.saved import Answers

_MOST_LIVE: Final = 32
"""Of a context's live offers, so many of the most confident are ranked. Most may be dead."""
_MOST_CONFIDENT: Final = 6
"""So many of those are asked for their opinions, beside the pool's, as each may come to lead."""
_CROWD: Final = 96
"""A row with more deposits ranks only its *front*, which is sifted when it has gained as many."""
_A_STEP: Final = 256
"""Of sifting."""
MOST_RANKED: Final = 120_000
"""Offers in all of a keeper's rankings. They take about 40 MB."""
_RANKING: Final = 8
"""A ranking itself takes as much memory as so many offers."""


def _rank(offer: Offer) -> tuple[int, str]:
    return -offer.confidence, offer.node


def _heard(ranked: list[Offer]) -> set[Offer]:
    places = worth_keeping([one.outline for one in ranked], [one.day for one in ranked])
    return {ranked[place] for place in places}


def shortlist(offers: list[Offer]) -> list[Offer]:
    """The most confident first, without those that no question would hear."""
    offers = sorted(offers, key=_rank)
    if len(offers) <= MOST_POOLED:
        return offers
    deposits = [offer for offer in offers if offer.deposited]
    kept = _heard(deposits)  # since live experts may not answer
    for some in _with_and_without_lost(offers) if len(deposits) < len(offers) else ():
        kept.update(_heard(some), [offer for offer in some if not offer.deposited][:_MOST_LIVE])
    return [offer for offer in offers if offer in kept]


def _with_and_without_lost(ranked: list[Offer]) -> list[list[Offer]]:
    """Experts that are lost are still tried, and count for labels. But they take nobody's place."""
    others = [offer for offer in ranked if not offer.held.is_lost]
    return [ranked] if len(others) == len(ranked) else [ranked, others]


def _front(deposits: list[Offer]) -> list[Offer]:
    """Without those that would not be heard even if all who now are withdrew."""
    rest = sorted(deposits, key=_rank)
    for _ in range(2):
        heard = _heard(rest)
        rest = [offer for offer in rest if offer not in heard]
    spare = set(rest[MOST_POOLED:])
    return [offer for offer in deposits if offer not in spare]


def _item_in(answers: Answers | None, context: Context) -> Item | None:
    place = None if answers is None else packing.place_of(answers, context)
    return None if answers is None or place is None else packing.item_at(answers, place)


def deposit_in(held: Held, context: Context, now: float | None = None) -> Offer | None:
    """With `now`, it is brought past any midnight ahead of its record."""
    if (item := _item_in(held.answers, context)) is None:
        return None
    day = item.day  # a midnight adds no trips
    if now is not None and held.midnight_at <= now:
        for left_ms, later in held.packed.coming:
            if held.until - left_ms / 1000 <= now:
                item = _item_in(later, context) or item
    answer = Answer(held.node, item.version, item.estimate)
    return Offer(held, confidence_of(answer), day, item.estimate, answer)


def glance_at(held: Held, answers: Answers, place: int) -> Glance:
    confidence, day = packing.confidence_at(answers, place), packing.day_at(answers, place)
    return Glance(held, confidence, day, packing.times_at(answers, place))


def glance_of(offer: Offer) -> Glance:
    return Glance(offer.held, offer.confidence, offer.day, times_in(offer.outline))


class Front:
    """The deposits of a crowded row that may come to be heard, so a question sorts only those."""

    def __init__(self, deposits: list[Held]) -> None:
        self.helds, self.unsifted, self.aged = list[Held](), list(deposits), list[Held]()
        """Those that wait to be sifted may have left the row, and then have no answer for it."""
        self.gone = 0
        for helds in self.helds, self.unsifted, self.aged:
            hide(helds)


class Ranking:
    def __init__(self, offers: list[Offer], unserved: list[Held], as_of: object) -> None:
        self.offers = shortlist(offers)
        self.unserved, self.as_of = unserved, as_of
        """Those that it leaves out, since they have ended or may have been withdrawn."""
        self.best_ended = 0
        """The confidence of the best offer that has ended, or is waiting to be served."""
        self.calendar: Calendar | None = None
        """By which its deposits were found outdated or not."""
        self._panels: dict[int | None, list[Offer]] = {}

    def panel(self, exit: int | None) -> list[Offer]:
        """The live offers whose opinions a question needs."""
        if exit not in self._panels:
            if len(self._panels) > MOST_TURNS:  # an asker may name any road as its exit
                self._panels.clear()
            heard = set[Offer]()
            for some in _with_and_without_lost(self.offers):
                places = worth_hearing([o.outline for o in some], [o.day for o in some], exit)
                heard.update([some[place] for place in places])
                heard.update([offer for offer in some if not offer.deposited][:_MOST_CONFIDENT])
            self._panels[exit] = [o for o in self.offers if o in heard and not o.deposited]
        return self._panels[exit]


# Most rows have neither, so they share these until they have something of their own.
_NO_COUNTS: Final[dict[int, int]] = {}
_NO_OFFERS: Final[dict[Held, Offer]] = {}


@mypyc_attr(acyclic=True)
class Row:
    def __init__(self, context: Context) -> None:
        self.context = context
        self.deposits: list[Held] = []
        self.live = _NO_OFFERS
        self.withheld = _NO_COUNTS
        """How many offers of each confidence count for labels, but have no figures to serve."""
        self.dating: Dating | None = None
        self.ranking: Ranking | None = None
        self.weight = 0
        """What it counts for in `Rankings`."""
        self._front: Front | None = None
        hide(self)
        hide(self.deposits)

    @property
    def count(self) -> int:
        return len(self.deposits) + len(self.live)

    def add(self, held: Held) -> None:
        self.deposits.append(held)
        self.ranking = None
        if self._front is not None:
            self._front.unsifted.append(held)
        elif len(self.deposits) > _CROWD:
            self._front = Front(self.deposits)

    def age(self, held: Held) -> None:
        """A midnight has changed its answer. That moves few, so the front serves meanwhile."""
        self.ranking = None
        if self._front is not None:
            self._front.aged.append(held)

    def add_live(self, offer: Offer) -> None:
        self.live, self.ranking = self.live or {}, None
        self.live[offer.held] = offer

    def remove(self, held: Held) -> None:
        self.ranking = None
        if self.dating is not None:
            self.dating.remove(held)
        if self.live.pop(held, None) is None:
            self.deposits.remove(held)
            if len(self.deposits) <= _CROWD:
                self._front = None
            elif (front := self._front) is not None and held in front.helds:
                front.helds.remove(held)
                front.gone += 1
                self._front = front if self.can_spare(0) else Front(self.deposits)

    def withhold(self, confidence: int, more: int) -> None:
        self.withheld = self.withheld or {}
        if count := self.withheld.pop(confidence, 0) + more:
            self.withheld[confidence] = count

    def helds(self) -> list[Held]:
        return [*self.deposits, *self.live]

    def offers_of(self, helds: list[Held], now: float | None = None) -> list[Offer]:
        offers = [self.live.get(held) or deposit_in(held, self.context, now) for held in helds]
        return [offer for offer in offers if offer is not None]

    def glances(self) -> Iterator[Glance]:
        for offer in self.live.values():
            yield glance_of(offer)
        for held in self.deposits:
            answers = held.answers
            place = None if answers is None else packing.place_of(answers, self.context)
            if answers is not None and place is not None:
                yield glance_at(held, answers, place)

    def on_disk(self, day: int) -> int:
        if self.dating is None:
            self.dating = Dating(self.glances())
        return self.dating.on_disk(day)

    def front(self, now: float | None = None) -> list[Held]:
        """Those whose offers are ranked."""
        if (front := self._front) is None:
            return self.helds()
        while self.is_behind:
            self.sift(now)
        return [*dict.fromkeys(front.helds + front.unsifted), *self.live]

    @property
    def to_rank(self) -> int:
        front = self._front
        return (
            self.count if front is None else len(front.helds) + len(front.unsifted) + len(self.live)
        )

    def can_spare(self, count: int) -> bool:
        """Whether the front still has all who would be heard, if so many of it are left out."""
        return self._front is None or self._front.gone + count < MOST_POOLED

    @property
    def is_behind(self) -> bool:
        """Whether it must be sifted before it is ranked."""
        return self._front is not None and len(self._front.unsifted) > _CROWD

    @property
    def wants_sifting(self) -> bool:
        return self._front is not None and (self.is_behind or bool(self._front.aged))

    def sift(self, now: float | None) -> int:
        """One step. Returns how many offers it read."""
        if (front := self._front) is None:
            return 0
        waiting = front.unsifted or front.aged
        helds = list(dict.fromkeys(front.helds + waiting[-_A_STEP:]))
        del waiting[-_A_STEP:]
        front.helds[:] = [offer.held for offer in _front(self.offers_of(helds, now))]
        self.ranking = None
        return len(helds)


class Rankings:
    """Those of all of a keeper's tables. The oldest are dropped, and made again when needed."""

    def __init__(self) -> None:
        self._rows: deque[Row] = deque()
        self._weight = 0

    def keep(self, row: Row, ranking: Ranking) -> None:
        while self._weight > MOST_RANKED:
            oldest = self._rows.popleft()
            self._weight -= oldest.weight
            oldest.ranking, oldest.weight = None, 0
        if not row.weight:
            self._rows.append(row)
        weight = _RANKING + len(ranking.offers)
        self._weight += weight - row.weight
        row.ranking, row.weight = ranking, weight
