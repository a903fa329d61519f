"""One context at a keeper: every device's offer for it, and the ranking of those.

A keeper has millions of these, and none is in a cycle. They are hidden from the garbage
collector, which would stall the node to visit them all.
"""

from math import inf
from typing import Final

from mypy_extensions import mypyc_attr

from hivewise.model.calendar import Calendar
from hivewise.model.choosing import MOST_POOLED, worth_hearing, worth_keeping
from hivewise.model.context import Context
from hivewise.model.estimate import Estimate
from hivewise.model.news import Verdict, may_hold_news, times_in
from hivewise.model.recency import blurred, shared_day
from hivewise.routing.interface import LONGEST_LEASE_S, Answer
from hivewise.routing.messages import Record

_MOST_LIVE: Final = 32
"""Of a context's live offers, so many of the most confident are ranked. Most may be dead."""
_MOST_CONFIDENT: Final = 6
"""So many of those are asked for their opinions, beside the pool's, as each may come to lead."""
_ALIKE: Final = 1.3
"""Times within this factor are too close for either to be news against the other."""
_CROWD: Final = 96
"""A row with more offers ranks only its *front*, which is cut back when it has gained as many."""


@mypyc_attr(acyclic=True)
class Held:
    """One device's record, as a keeper has it."""

    def __init__(self, record: Record, until: float) -> None:
        self.record, self.until = record, until
        self.lease_s = LONGEST_LEASE_S
        """It was sent no longer than this before it lapses."""
        self.doubt_s = 0.0
        """The clock's doubt when that was added to its lease, until most keepers have voted."""
        self.cut_at = inf
        """When this keeper's own lease ends for it, if that comes before it lapses."""
        self.told_at = -inf
        """When the device last sent it here, if that was in this run."""
        self.is_as_read = False
        """Whether it came from the disk, which so has all that is known of its days."""
        self.logged = 0
        """Its place in the keeper's log of changes, or 0 once it is gone."""
        self.failed_at, self.failures = -inf, 0
        """When it missed an ask, unless it has answered since, and how many it has missed."""
        self.contexts: list[Context] = []
        self.renewed_at = -inf
        """When it was last asked ahead of need. One such ask renews all its answers here."""

    @property
    def lapses_at(self) -> float:
        return self.until - self.record.after_ms / 1000

    @property
    def due_at(self) -> float:
        """When it next lapses, is cut down or reaches a midnight."""
        coming = self.record.coming
        return min(self.lapses_at, self.cut_at, self.until - coming[0][0] / 1000 if coming else inf)


@mypyc_attr(acyclic=True)
class Offer:
    """One device's confidence in one context."""

    def __init__(
        self, held: Held, confidence: int, day: int, outline: Estimate, deposit: Answer | None
    ) -> None:
        self.held, self.node, self.confidence, self.day = held, held.record.node, confidence, day
        self.outline = outline
        """What it is chosen by. For a deposit, that is its estimate."""
        self.deposited = deposit is not None
        self.answer = deposit
        self.asked_at = -inf
        """For a live offer: when the device was asked for `answer`, which may be none."""
        self._original: Offer | None = None

    def copy(self) -> "Offer":
        """For a question that shares its ask with no other."""
        copy = Offer(self.held, self.confidence, self.day, self.outline, None)
        copy._original = self
        return copy

    def in_place_of(self, offer: "Offer") -> "Offer":
        """This, if it is that offer's copy. The offer then learns its answer."""
        if self._original is not offer:
            return offer
        if self.asked_at > offer.asked_at:
            offer.answer, offer.asked_at = self.answer, self.asked_at
        return self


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
    kept, live = _heard(offers), [offer for offer in offers if not offer.deposited]
    if live:  # they may not answer
        kept |= {*live[:_MOST_LIVE], *_heard([offer for offer in offers if offer.deposited])}
    return [offer for offer in offers if offer in kept]


def _front(offers: list[Offer]) -> list[Offer]:
    """Without the deposits that would not be heard even if all who now are withdrew."""
    rest = sorted([offer for offer in offers if offer.deposited], key=_rank)
    for _ in range(2):
        heard = _heard(rest)
        rest = [offer for offer in rest if offer not in heard]
    spare = set(rest[MOST_POOLED:])
    return [offer for offer in offers if offer not in spare]


# Most rows are never asked about, so they share these until they have something of their own.
_NO_COUNTS: Final[dict[int, int]] = {}
_NO_OFFERS: Final[list[Offer]] = []
_NO_PANELS: Final[dict[int | None, list[Offer]]] = {}
_NO_ANSWERS: Final[list[Answer]] = []
_NO_VERDICTS: Final[dict[tuple[int | None, int], Verdict]] = {}


class Front:
    """The offers of a crowded row that may come to be heard, so that a change sorts only those."""

    def __init__(self, offers: list[Offer]) -> None:
        self.offers = {offer.node: offer for offer in _front(offers)}
        self.most, self.gone = len(self.offers) + _CROWD, 0


@mypyc_attr(acyclic=True)
class Row:
    def __init__(self) -> None:
        self.offers: dict[str, Offer] = {}
        self.withheld = _NO_COUNTS
        """How many offers of each confidence count for labels, but have no figures to serve."""
        self.best_ended = 0
        """The same of the best offer that has ended, or is waiting to be served."""
        self.calendar: Calendar | None = None
        """By which the deposits of its ranking were found outdated or not."""
        self._front: Front | None = None
        self.ranking: list[Offer] | None = None
        self.unserved = _NO_OFFERS
        """Those that the ranking leaves out: they have ended, or may have been withdrawn."""
        self._panels = _NO_PANELS
        self.weighed = _NO_ANSWERS
        self.verdicts = _NO_VERDICTS
        """Of the answers that were last weighed, for each exit and day of the week."""
        self.judged_on = 0
        self.contested = False
        """Whether its times have lain so far apart that it may matter which are the newer."""
        self._least_s, self._most_s, self._shared_day = inf, 0.0, 0

    def changed(self) -> None:
        if self.ranking is not None or self.weighed:
            self.ranking, self.unserved, self._panels = None, [], {}
            self.weighed, self.verdicts = [], {}

    def add(self, offer: Offer) -> bool:
        """Returns whether that changes `on_disk` for the others."""
        self.offers[offer.node] = offer
        self.changed()
        if (front := self._front) is not None:
            front.offers[offer.node] = offer
        least_s, most_s = times_in(offer.outline)
        self._least_s, self._most_s = min(self._least_s, least_s), max(self._most_s, most_s)
        if self.contested or len(self.offers) == 1:
            return False
        before = self._shared_day
        if offer.day > max(before, blurred(offer.day)):
            self._shared_day = max(before, shared_day([one.day for one in self.front()]))
        if self._most_s > _ALIKE * self._least_s:
            self.contested = may_hold_news([one.outline for one in sorted(self.front(), key=_rank)])
        return self.contested or self._shared_day != before

    def on_disk(self, day: int) -> int:
        """Where all agree, the newest keep one day between them, and the rest their period.

        That is enough for old news that comes late not to seem the newer.
        """
        if self.contested:
            return day
        return self._shared_day if blurred(day) < self._shared_day <= day else blurred(day)

    def remove(self, node: str) -> None:
        del self.offers[node]
        self.changed()
        if (front := self._front) is not None and front.offers.pop(node, None) is not None:
            front.gone += 1

    def front(self) -> list[Offer]:
        front = self._front
        if len(self.offers) <= _CROWD:
            self._front = None
            return list(self.offers.values())
        if front is None or front.gone >= MOST_POOLED:
            front = Front(list(self.offers.values()))
        elif len(front.offers) > front.most:
            gone, front = front.gone, Front(list(front.offers.values()))
            front.gone = gone
        self._front = front
        return list(front.offers.values())

    def withhold(self, confidence: int, more: int) -> None:
        self.withheld = self.withheld or {}
        if count := self.withheld.pop(confidence, 0) + more:
            self.withheld[confidence] = count

    def rank(self, unserved: list[Offer]) -> list[Offer]:
        if self.ranking is None or unserved != self.unserved:
            offers = list(set(self.offers.values()) - set(unserved)) if unserved else self.front()
            self.ranking, self.unserved, self._panels = shortlist(offers), unserved, {}
            self.calendar = None
        return self.ranking

    def panel(self, exit: int | None) -> list[Offer]:
        """The live offers of its ranking whose opinions a question needs."""
        if exit not in self._panels:
            ranked = self.ranking or []
            heard = worth_hearing([o.outline for o in ranked], [o.day for o in ranked], exit)
            live = [place for place, offer in enumerate(ranked) if not offer.deposited]
            heard.update(live[:_MOST_CONFIDENT])
            self._panels = self._panels | {exit: [ranked[n] for n in live if n in heard]}
        return self._panels[exit]
