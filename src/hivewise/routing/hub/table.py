"""One zone's table: each device's latest record, and for each context a ranking of their offers.

A crowded context is *sifted*: the deposits that no question would hear, even after many of the
others were withdrawn, are cut down to their confidences. Each comes back whole with its renewal.
"""

from heapq import heappop, heappush
from math import inf
from typing import Final

from msgspec.structs import replace

from hivewise.model.calendar import Calendar, digest_until
from hivewise.model.choosing import MOST_POOLED, outline, worth_hearing, worth_keeping
from hivewise.model.citymap import CityMap
from hivewise.model.context import SLOTS, Context, context_of
from hivewise.model.estimate import MOST_TURNS, Estimate
from hivewise.model.news import Verdict
from hivewise.model.rounding import PERIOD_DAYS
from hivewise.routing.clock import AGREED_S
from hivewise.routing.hub.made import Made
from hivewise.routing.interface import Answer
from hivewise.routing.messages import Item, Offered, Record
from hivewise.routing.records import confidence_of, is_sound
from hivewise.routing.rule import Standing

_MOST_LIVE: Final = 32
"""Of a context's live offers, so many of the most confident are ranked. Most may be dead."""
_MOST_CONFIDENT: Final = 6
"""So many of those are asked for their opinions, beside the pool's, as each may come to lead."""
_ALIKE: Final = 1.3
"""Times within this factor are too close for either to be news against the other."""
_SLACK: Final = 48
"""A row is sifted whenever it has grown by this many offers."""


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
        self.outdated = False
        self.renewed_at = -inf
        """When it was last asked ahead of need. One such ask renews all its answers here."""

    @property
    def lapses_at(self) -> float:
        return self.until - self.record.after_ms / 1000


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


def _spare(deposits: list[Offer]) -> list[Offer]:
    """Those that would not be heard even if all who now are withdrew."""
    rest = sorted(deposits, key=_rank)
    for _ in range(2):
        heard = _heard(rest)
        rest = [offer for offer in rest if offer not in heard]
    return rest[MOST_POOLED:]


# Most rows are never asked about, so they share these until they have something of their own.
_NO_COUNTS: Final[dict[int, int]] = {}
_NO_OFFERS: Final[list[Offer]] = []
_NO_PANELS: Final[dict[int | None, list[Offer]]] = {}
_NO_ANSWERS: Final[list[Answer]] = []
_NO_VERDICTS: Final[dict[int | None, Verdict]] = {}
_NONE_HELD: Final[list[Held]] = []


class Row:
    def __init__(self) -> None:
        self.offers: dict[str, Offer] = {}
        self.sift_at = 2 * _SLACK
        self.sifted = _NO_COUNTS
        """How many deposits of each confidence have been sifted out."""
        self.best_sifted = 0
        self.ranking: list[Offer] | None = None
        self.unserved = _NO_OFFERS
        """Those that the ranking leaves out, as the keeper may have missed their withdrawal."""
        self._panels = _NO_PANELS
        self.weighed = _NO_ANSWERS
        self.verdicts = _NO_VERDICTS
        """Of the answers that were last weighed, for each exit."""

    def changed(self) -> None:
        if self.ranking is not None or self.weighed:
            self.ranking, self.unserved, self._panels = None, [], {}
            self.weighed, self.verdicts = [], {}

    def count_sifted(self, confidence: int, more: int) -> None:
        self.sifted = self.sifted or {}
        if count := self.sifted.pop(confidence, 0) + more:
            self.sifted[confidence] = count
            self.best_sifted = max(self.best_sifted, confidence)
        elif confidence == self.best_sifted:
            self.best_sifted = max(self.sifted, default=0)

    def rank(self, unserved: list[Offer]) -> list[Offer]:
        if self.ranking is None or unserved != self.unserved:
            self.ranking = shortlist(list(set(self.offers.values()).difference(unserved)))
            self.unserved, self._panels = unserved, {}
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
        self.generation = 0
        """It rises whenever a record's answers come, go or change."""
        self.ready: dict[Context, Made] = {}
        """The replies that have been made in this generation."""
        self._city: CityMap | None = None
        self._due: list[tuple[float, str]] = []
        """When each record lapses, or reaches a midnight."""
        self._crowded: list[Context] = []
        self._half_sifted: set[Context] = set()
        self._resifted: dict[str, Held] = {}
        self._calendar: Calendar | None = None

    def put(self, record: Record, until: float) -> Held:
        """In place of that device's earlier record. A mere renewal disturbs no row."""
        held = self.held.get(record.node)
        if held is not None and held.until > until + AGREED_S:
            record, until = _outlasting(record, round(1000 * (held.until - until))), held.until
        if held is not None and self._says_the_same(held, record):
            if record.number > held.record.number:  # so its device is running
                held.failed_at = -inf
            held.record, held.until = record, until
        else:
            left = [] if held is None else self._take_out(held)
            held = self.held[record.node] = Held(record, until)
            self._index(held)
            self._prune(left)
        if any(item.day % PERIOD_DAYS for item in record.items):
            self._resifted[record.node] = held  # its news may yet meet what it contradicts
        heappush(self._due, (held.lapses_at, record.node))
        for left_ms, _ in record.coming:
            heappush(self._due, (until - left_ms / 1000, record.node))
        return held

    def _next_generation(self) -> None:
        self.generation += 1
        self.ready.clear()

    def serve_by(self, city: CityMap) -> None:
        """A reply names its edition, and weighs the answers by the road that this describes."""
        if city is not self._city:
            self._city = city
            self.ready.clear()

    def _says_the_same(self, held: Held, record: Record) -> bool:
        old = held.record
        alike = old.digest == record.digest and held.outdated == self._is_outdated(record)
        return alike and old.offers == record.offers and old.items == record.items

    def _is_outdated(self, record: Record) -> bool:
        if self._calendar is None or not record.items:
            return record.outdated
        return record.outdated or record.calendar != digest_until(self._calendar, record.day)

    def _index(self, held: Held) -> None:
        record = held.record
        held.outdated = self._is_outdated(record)
        self._next_generation()
        for item in record.items:
            answer = Answer(record.node, item.version, item.estimate, held.outdated)
            if is_sound(answer) and len(item.estimate.turns) <= MOST_TURNS:
                self._add(item, Offer(held, confidence_of(answer), item.day, item.estimate, answer))
        for one in record.offers:
            if record.homes:
                said = outline(one.count, one.idle, one.exits[:MOST_TURNS])
                self._add(one, Offer(held, one.confidence, one.day, said, None))
            else:
                self._row(_context(one)).count_sifted(one.confidence, 1)

    def _row(self, context: Context) -> Row:
        if context not in self.rows:
            self.rows[context] = Row()
        return self.rows[context]

    def _add(self, one: Item | Offered, offer: Offer) -> None:
        context = _context(one)
        if one.slot < SLOTS and offer.node not in (row := self._row(context)).offers:
            row.offers[offer.node] = offer
            row.changed()
            offer.held.contexts.append(context)
            if len(row.offers) == row.sift_at:
                self._crowded.append(context)

    def _unindex(self, held: Held) -> list[Context]:
        """Returns the rows that it has left, which the caller fills again or prunes."""
        sifted = [] if held.record.homes else held.record.offers
        for context in held.contexts:
            del self.rows[context].offers[held.record.node]
            self.rows[context].changed()
        for one in sifted:
            self.rows[_context(one)].count_sifted(one.confidence, -1)
        left, held.contexts = [*held.contexts, *[_context(one) for one in sifted]], []
        self._next_generation()
        return left

    def _prune(self, contexts: list[Context]) -> None:
        for context in contexts:
            row = self.rows.get(context)
            if row is not None and not (row.offers or row.sifted):
                del self.rows[context]

    def remove(self, held: Held) -> None:
        self._prune(self._take_out(held))

    def _take_out(self, held: Held) -> list[Context]:
        del self.held[held.record.node]
        self._resifted.pop(held.record.node, None)
        left = self._unindex(held)
        # The log may point to it for a while yet, and must not keep withdrawn figures.
        held.logged, held.record = 0, Record(self.zone, held.record.node, b"", 0)
        return left

    def go_by(self, calendar: Calendar) -> None:
        """A sleeper's deposit is outdated once the city's calendar sorts its trips otherwise."""
        if calendar is not self._calendar:
            self._calendar = calendar
            for held in self.held.values():
                if held.outdated != self._is_outdated(held.record):
                    self._unindex(held)
                    self._index(held)

    def lapsed(self, now: float) -> list[Held]:
        """Call it before each use. It also passes midnights, and sifts the rows that have grown."""
        if not (self._crowded or self._half_sifted or (self._due and self._due[0][0] <= now)):
            return _NONE_HELD
        found: dict[str, Held] = {}
        while self._due and self._due[0][0] <= now:
            held = self.held.get(heappop(self._due)[1])
            if held is not None and held.lapses_at <= now:
                found[held.record.node] = held
            elif held is not None:
                self._pass_midnight(held, now)
        if self._half_sifted and self.standing.is_whole(now):
            self._crowded += sorted(self._half_sifted)
            self._half_sifted = set()
        if self._crowded:
            self._sift(self.standing.is_whole(now))
        return list(found.values())

    def _pass_midnight(self, held: Held, now: float) -> None:
        record = held.record
        if record.coming and held.until - record.coming[0][0] / 1000 <= now:
            later = {_context(item): item for item in record.coming[0][1]}
            items = [later.pop(_context(item), item) for item in record.items]
            offers = [one for one in record.offers if _context(one) not in later]
            self._unindex(held)
            items += later.values()
            held.record = replace(record, items=items, offers=offers, coming=record.coming[1:])
            self._index(held)

    def _sift(self, whole: bool) -> None:
        """A keeper that is not whole may come to serve only what running phones have told it."""
        losses: dict[Held, dict[Context, int]] = {}
        for context in self._crowded:
            if (row := self.rows.get(context)) is not None:
                offers = [offer for offer in row.offers.values() if offer.deposited]
                offers = [one for one in offers if not one.held.record.homes]
                for one in _spare([o for o in offers if whole or o.held.told_at == -inf]):
                    del row.offers[one.node]
                    row.count_sifted(one.confidence, 1)
                    losses.setdefault(one.held, {})[context] = one.confidence
                row.changed()
                row.sift_at = len(row.offers) + _SLACK
        for held, lost in losses.items():
            items, bare = [], list(held.record.offers)
            for item in held.record.items:
                if _context(item) in lost:
                    bare.append(Offered(item.segment, item.slot, lost.pop(_context(item))))
                else:
                    items.append(item)
            held.record = replace(held.record, items=items, offers=bare)
            held.contexts = [c for c in held.contexts if held.record.node in self.rows[c].offers]
            self._resifted[held.record.node] = held
        self.ready.clear()
        self._half_sifted.update([] if whole else self._crowded)
        self._crowded = []

    def resifted(self) -> list[Held]:
        """The records whose `for_disk` may have changed since this was last called."""
        found, self._resifted = list(self._resifted.values()), {}
        return found

    def for_disk(self, held: Held) -> Record:
        """Exact days would help a thief to join aliases, so only possible news keeps them."""
        items = held.record.items
        if not any(item.day % PERIOD_DAYS for item in items):
            return held.record
        return replace(held.record, items=[self._undated(item) for item in items])

    def _undated(self, item: Item) -> Item:
        row, seconds = self.rows.get(_context(item)), item.estimate.seconds
        if row is None or not item.day % PERIOD_DAYS:
            return item
        first = min(row.offers.values(), key=_rank, default=None)
        if first is not None and not seconds / _ALIKE <= first.outline.seconds <= seconds * _ALIKE:
            return item
        return replace(item, day=item.day - item.day % PERIOD_DAYS)

    def best_sifted(self, context: Context) -> int:
        return self.rows[context].best_sifted if context in self.rows else 0

    def ranking(self, context: Context, now: float) -> list[Offer]:
        """The offers that may be used. A live one is checked by asking, so any will do."""
        row, serves = self.rows.get(context), self.standing.serves
        if row is None:
            return []
        if serves(-inf, now):
            return row.rank([])
        offers = row.offers.values()
        return row.rank([o for o in offers if o.deposited and not serves(o.held.told_at, now)])


def _context(one: Item | Offered) -> Context:
    return context_of(one.segment, one.slot)


def _outlasting(record: Record, more_ms: int) -> Record:
    """It stays as a withdrawal for so much longer, or an old disk could revive what it replaces."""
    coming = [(left_ms + more_ms, items) for left_ms, items in record.coming]
    return replace(record, after_ms=record.after_ms + more_ms, coming=coming)
