"""One zone's table: each device's latest record, and for each context a ranking of their offers."""

from heapq import heappop, heappush
from math import inf
from typing import Final

from hivewise.model.choosing import worth_keeping
from hivewise.model.context import SLOTS, Context, context_of
from hivewise.model.estimate import Consensus
from hivewise.routing.interface import Answer
from hivewise.routing.messages import Record
from hivewise.routing.records import confidence_of, is_sound
from hivewise.routing.rule import Standing

_MOST_LIVE: Final = 32
"""Of a context's live offers, only so many are looked at. Most of the best may be dead."""


class Held:
    """One device's record, as a keeper has it."""

    def __init__(self, record: Record, until: float) -> None:
        self.record, self.until = record, until
        self.told_at = -inf
        """When the device last sent it here, if that was in this run."""
        self.logged = 0
        """Its place in the keeper's log of changes, or 0 once it is gone."""
        self.failed_at, self.failures = -inf, 0
        """When it missed an ask, unless it has answered since, and how many it has missed."""
        self.contexts: list[Context] = []

    @property
    def lapses_at(self) -> float:
        return self.until - self.record.after_ms / 1000


class Offer:
    """One device's confidence in one context."""

    def __init__(self, held: Held, confidence: int, deposit: Answer | None) -> None:
        self.held, self.node, self.confidence = held, held.record.node, confidence
        self.deposited = deposit is not None
        self.answer = deposit
        self.asked_at = -inf
        """For a live offer: when the device was asked for `answer`, which may be none."""


def _rank(offer: Offer) -> tuple[int, str]:
    return -offer.confidence, offer.node


def shortlist(offers: list[Offer]) -> list[Offer]:
    """The most confident first, without those that no question would hear."""
    offers = sorted(offers, key=_rank)
    deposits = [offer for offer in offers if offer.deposited]
    places = worth_keeping([one.answer.estimate for one in deposits if one.answer is not None])
    live = [offer for offer in offers if not offer.deposited][:_MOST_LIVE]
    return sorted([*[deposits[place] for place in places], *live], key=_rank)


class Row:
    def __init__(self) -> None:
        self.offers: dict[str, Offer] = {}
        self.ranking: list[Offer] | None = None
        self.weighed: list[Answer] = []
        self.verdicts: dict[int | None, tuple[Consensus, int, bool]] = {}
        """Of the answers that were last weighed, for each exit."""


class Table:
    def __init__(self, zone: int, standing: Standing, keepers: int) -> None:
        self.zone, self.standing = zone, standing
        self.keepers = keepers
        """The most that the zone has had since this table was last whole."""
        self.left_at = inf
        """Since when this hub no longer keeps the zone."""
        self.held: dict[str, Held] = {}
        self.rows: dict[Context, Row] = {}
        self.revoked: set[bytes] = set()
        """The seals of revoked keys."""
        self._lapses: list[tuple[float, str]] = []

    def put(self, record: Record, until: float) -> Held:
        """In place of that device's earlier record. A mere renewal disturbs no row."""
        held = self.held.get(record.node)
        if held is not None and _says_the_same(held.record, record):
            if record.homes != held.record.homes:
                held.failed_at = -inf
            held.record, held.until = record, until
        else:
            if held is not None:
                self.remove(held)
            held = self.held[record.node] = Held(record, until)
            self._index(held)
        heappush(self._lapses, (held.lapses_at, record.node))
        return held

    def _index(self, held: Held) -> None:
        for item in held.record.items:
            answer = Answer(held.record.node, item.version, item.estimate)
            if is_sound(answer):
                self._add(item.segment, item.slot, Offer(held, confidence_of(answer), answer))
        for segment, slot, confidence in held.record.offers:
            self._add(segment, slot, Offer(held, confidence, None))

    def _add(self, segment: int, slot: int, offer: Offer) -> None:
        context = context_of(segment, slot)
        row = self.rows.get(context) or Row()
        if slot < SLOTS and offer.node not in row.offers:
            self.rows[context], row.offers[offer.node], row.ranking = row, offer, None
            offer.held.contexts.append(context)

    def remove(self, held: Held) -> None:
        del self.held[held.record.node]
        for context in held.contexts:
            row = self.rows[context]
            del row.offers[held.record.node]
            row.ranking, row.weighed, row.verdicts = None, [], {}
            if not row.offers:
                del self.rows[context]
        # The log may point to it for a while yet, and must not keep withdrawn figures.
        held.logged, held.record = 0, Record(self.zone, held.record.node, b"", 0)

    def lapsed(self, now: float) -> list[Held]:
        found: dict[str, Held] = {}
        while self._lapses and self._lapses[0][0] <= now:
            held = self.held.get(heappop(self._lapses)[1])
            if held is not None and held.lapses_at <= now:
                found[held.record.node] = held
        return list(found.values())

    def ranking(self, context: Context, now: float) -> list[Offer]:
        """The offers that may be used. A live one is checked by asking, so any will do."""
        row = self.rows.get(context)
        if row is None:
            return []
        if not self.standing.serves(-inf, now):
            serves, offers = self.standing.serves, row.offers.values()
            return shortlist([o for o in offers if not o.deposited or serves(o.held.told_at, now)])
        if row.ranking is None:
            row.ranking = shortlist(list(row.offers.values()))
        return row.ranking


def _says_the_same(one: Record, other: Record) -> bool:
    return one.digest == other.digest and one.offers == other.offers and one.items == other.items
