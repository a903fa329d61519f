"""One zone's table: each device's latest record, and for each context a ranking of their offers.

A deposit that may not be served is *cut down* to its confidences, which still count for labels.
"""

import ctypes
import gc
from collections.abc import Collection, Iterator
from heapq import heappop, heappush
from math import inf
from typing import Final

from msgspec.structs import replace

from hivewise.model.calendar import Calendar, digest_until
from hivewise.model.choosing import outline
from hivewise.model.citymap import CityMap
from hivewise.model.context import SLOTS, Context, context_of, split
from hivewise.model.estimate import MOST_ODD_DAYS, MOST_TURNS
from hivewise.model.news import Verdict
from hivewise.model.recency import blurred
from hivewise.routing.clock import AGREED_S
from hivewise.routing.hub.storage.cached_reply import Made
from hivewise.routing.hub.storage.row import Held as Held
from hivewise.routing.hub.storage.row import Offer as Offer
from hivewise.routing.hub.storage.row import Row
from hivewise.routing.interface import Answer
from hivewise.routing.messages import Item, Offered, Record
from hivewise.routing.origin import Origin
from hivewise.routing.params import TRUST_S
from hivewise.routing.records import confidence_of, is_sound
from hivewise.routing.rule import Standing

_MOST_VERDICTS: Final = 16
"""A row remembers its verdicts for so many. An asker may name any road as its exit."""
_SPARE_REPLIES: Final = 1024
"""A zone has replies for up to twice its rows and so many more, since refusals are kept too."""


class Table:
    def __init__(self, zone: int, standing: Standing, keepers: int) -> None:
        self.zone, self.standing = zone, standing
        self.keepers = keepers
        """The most that the zone has had since this table was last whole."""
        self.whole_list = 0
        """The earliest list under which this table, or one that it has merged, was last whole."""
        self.origin = Origin()
        self.proved: dict[int, dict[str, int]] = {}
        """For each other origin: the number of each device's figures in a table that has it."""
        self.left_at = inf
        """Since when this hub no longer keeps the zone."""
        self.last_watermark = -inf
        """Its standing's, when that was."""
        self.owed = False
        """Whether some list has made this hub a keeper, so that receipts may rest on the table."""
        self.revision = 0
        """Of the map that brought the zone, if this hub saw it come."""
        self._held: dict[str, Held] = {}
        self._rows: dict[Context, Row] = {}
        self.generation = 0
        """It rises whenever a record's answers come, go or change."""
        self._ready: dict[Context, Made] = {}
        """The replies that have been made in this generation."""
        self._city: CityMap | None = None
        self._due: list[tuple[float, str]] = []
        self._due_at: dict[str, float] = {}
        """When to look at each device again. The heap may have later entries too."""
        self._lapsed: dict[str, tuple[float, list[Offered]]] = {}
        """An asker may just have been given these deposits, so they count for labels until then."""
        self._redated: dict[str, Held] = {}
        """Records whose exact days have come to matter since they were saved."""
        self._waiting: set[str] = set()
        """New aliases that are not yet served, since they may replace a key that is revoked."""
        self._doubted: set[str] = set()
        """Deposits that are not served, but keep their figures, since only some clocks end them."""
        self.today = 0
        self._calendar: Calendar | None = None

    # The records

    def held(self, node: str) -> Held | None:
        return self._held.get(node)

    def all_held(self) -> list[Held]:
        return list(self._held.values())

    @property
    def record_count(self) -> int:
        return len(self._held)

    def keep_waiting(self, node: str) -> None:
        self._waiting.add(node)

    def end_waiting(self) -> None:
        self._waiting.clear()
        self.next_generation()

    def is_doubted(self, node: str) -> bool:
        return node in self._doubted

    def count_from(self, whole_list: int, keepers: int) -> None:
        self.keepers = max(self.keepers, keepers)
        self.whole_list = min(self.whole_list or whole_list, whole_list or self.whole_list)

    def put(self, record: Record, until: float, cut_at: float = inf) -> Held:
        """In place of that device's earlier record. A mere renewal disturbs no row."""
        self._forget_lapsed(record.node)
        if record.node in self._doubted:
            self._doubted.remove(record.node)
            self.next_generation()
        held = self._held.get(record.node)
        if held is not None and held.until > until + AGREED_S:
            record, until = _outlasting(record, round(1000 * (held.until - until))), held.until
        if held is not None and self._says_the_same(held.record, record):
            if record.number > held.record.number:  # so its device is running
                held.failed_at = -inf
            held.record, held.until = record, until
            _hide(held)
        else:
            left = [] if held is None else self._take_out(held)
            held = self._held[record.node] = Held(record, until)
            self._index(held)
            self._prune(left)
        held.cut_at = cut_at
        self._look_again(record.node, held.due_at)
        return held

    def next_generation(self) -> None:
        self.generation += 1
        self._ready.clear()

    def serve_by(self, city: CityMap) -> None:
        """A reply names its edition, and weighs the answers by the road that this describes."""
        if city is not self._city:
            self._city = city
            self._ready.clear()

    def judge_on(self, today: int) -> None:
        """Which of two experts is the newer may depend on the date."""
        if today != self.today:
            self.today = today
            self.next_generation()

    def _says_the_same(self, old: Record, new: Record) -> bool:
        alike = old.digest == new.digest and self._is_outdated(old) == self._is_outdated(new)
        return alike and old.offers == new.offers and old.items == new.items

    def _is_outdated(self, record: Record) -> bool:
        if self._calendar is None or not record.items:
            return record.outdated
        return record.outdated or record.calendar != digest_until(self._calendar, record.day)

    def _index(self, held: Held) -> None:
        record = held.record
        self.next_generation()
        for item in record.items:
            if (offer := self._offer(held, item)) is not None:
                self._add(item, offer)
        for one in record.offers if record.homes else ():
            said = outline(one.count, one.idle, one.exits[:MOST_TURNS])
            self._add(one, Offer(held, one.confidence, one.day, said, None))
        if is_cut(record):
            self._withhold(record.offers, 1)
        _hide(held)

    def _offer(self, held: Held, item: Item) -> Offer | None:
        answer = Answer(held.record.node, item.version, item.estimate, held.record.outdated)
        turns, weekdays = item.estimate.turns, item.estimate.weekdays
        if not is_sound(answer) or len(turns) > MOST_TURNS or len(weekdays) > MOST_ODD_DAYS:
            return None
        return Offer(held, confidence_of(answer), item.day, item.estimate, answer)

    def _row(self, context: Context) -> Row:
        if context not in self._rows:
            self._rows[context] = Row()
        return self._rows[context]

    def _add(self, one: Item | Offered, offer: Offer) -> None:
        context = _context(one)
        if one.slot < SLOTS and offer.node not in (row := self._row(context)).offers:
            self._enter(row, offer)
            offer.held.contexts.append(context)

    def _enter(self, row: Row, offer: Offer) -> None:
        if row.add(offer):
            exact = [o for o in row.offers.values() if o.deposited and o.day != blurred(o.day)]
            self._redated.update({o.node: o.held for o in exact if o is not offer})
        if offer.deposited and gc.is_tracked(offer):  # only if uncompiled
            _untrack(offer, row, row.offers)

    def _withhold(self, offers: list[Offered], more: int) -> list[Context]:
        for one in offers:
            self._row(_context(one)).withhold(one.confidence, more)
        return [_context(one) for one in offers]

    def _unindex(self, held: Held) -> list[Context]:
        """Returns the rows that it has left, which the caller fills again or prunes."""
        left, held.contexts = held.contexts, []
        for context in left:
            self._rows[context].remove(held.record.node)
        self.next_generation()
        return left + self._withhold(held.record.offers, -1) if is_cut(held.record) else left

    def _prune(self, contexts: list[Context]) -> None:
        for context in contexts:
            row = self._rows.get(context)
            if row is not None and not (row.offers or row.withheld):
                del self._rows[context]

    def remove(self, held: Held) -> None:
        self._prune(self._take_out(held))

    def _take_out(self, held: Held) -> list[Context]:
        del self._held[held.record.node]
        self._redated.pop(held.record.node, None)
        self._doubted.discard(held.record.node)
        left = self._unindex(held)
        # Others may point to it for a while yet, and must not keep withdrawn figures.
        held.logged, held.record = 0, Record(self.zone, held.record.node, b"", 0)
        return left

    def go_by(self, calendar: Calendar) -> None:
        """A sleeper's deposit is outdated once the city's calendar sorts its trips otherwise."""
        if calendar is not self._calendar:
            self._calendar = calendar
            self.next_generation()

    def _sort_by(self, row: Row, calendar: Calendar) -> None:
        row.calendar = calendar
        for offer in row.ranking or ():
            answer, outdated = offer.answer, self._is_outdated(offer.held.record)
            if offer.deposited and answer is not None and answer.outdated != outdated:
                offer.answer = replace(answer, outdated=outdated)

    # The passing of time, a record at a time

    def is_due(self, now: float) -> bool:
        return bool(self._due) and self._due[0][0] <= now

    def _look_again(self, node: str, at: float) -> None:
        if at < self._due_at.get(node, inf):
            self._due_at[node] = at
            heappush(self._due, (at, node))

    def pop_due(self, now: float) -> Held | None:
        """The caller passes its midnight, cuts it down or lets it lapse."""
        at, node = heappop(self._due)
        if self._due_at.get(node) != at:
            return None
        del self._due_at[node]
        if node in self._lapsed and self._lapsed[node][0] > now:
            self._look_again(node, self._lapsed[node][0])
        else:
            self._forget_lapsed(node)
        held = self._held.get(node)
        if held is not None and held.due_at > now:
            self._look_again(node, held.due_at)
            return None
        return held

    def pass_midnight(self, held: Held) -> None:
        record = held.record
        later = {_context(item): item for item in record.coming[0][1]}
        # A midnight adds no trips, and phones of 0.7.0 leave its items undated.
        items = [replace(later.pop(_context(one), one), day=one.day) for one in record.items]
        offers = [one for one in record.offers if _context(one) not in later]
        self._unindex(held)
        items += later.values()
        held.record = replace(record, items=items, offers=offers, coming=record.coming[1:])
        self._index(held)
        self._look_again(record.node, held.due_at)

    def doubt(self, held: Held, cut_at: float) -> None:
        self._doubted.add(held.record.node)
        held.cut_at = cut_at
        self._look_again(held.record.node, held.due_at)
        self.next_generation()

    def note_lapse(self, record: Record, at: float) -> None:
        if not record.homes and (offers := cut_down(record).offers):
            self._lapsed[record.node] = at + TRUST_S, offers
            self._withhold(offers, 1)
            self._look_again(record.node, at + TRUST_S)

    def _forget_lapsed(self, node: str) -> None:
        if node in self._lapsed:
            self._prune(self._withhold(self._lapsed.pop(node)[1], -1))
            self.next_generation()

    def _hurry(self, row: Row, context: Context, now: float) -> list[Offer]:
        """Brings one row past midnight ahead of its records. Returns the offers that have ended."""
        (segment, slot), ended = split(context), []
        for offer in [one for one in row.offers.values() if one.held.due_at <= now]:
            held = offer.held
            if min(held.lapses_at, held.cut_at) <= now:
                ended.append(offer)
            passed = [items for ms, items in held.record.coming if held.until - ms / 1000 <= now]
            later = [
                i for items in passed for i in items if i.segment == segment and i.slot == slot
            ]
            is_new = bool(later) and later[-1].estimate is not offer.outline
            if is_new and (newer := self._offer(held, later[-1])) is not None:
                row.remove(offer.node)
                newer.day = offer.day
                self._enter(row, newer)
        return ended

    def freeing(self) -> Iterator[Held | int]:
        """Empties it in steps. Each gives the number of offers that it freed, or a record."""
        self.next_generation()
        while self._rows:
            yield len(self._rows.popitem()[1].offers)
        while self._held:
            yield self._held.popitem()[1]

    # The disk

    @property
    def has_redated(self) -> bool:
        return bool(self._redated)

    def pop_redated(self) -> Held:
        return self._redated.popitem()[1]

    def for_disk(self, held: Held) -> Record:
        """Exact days would help a thief to join aliases, so only contested rows keep them."""
        record = held.record
        coming = [(left_ms, self._blurred(items)) for left_ms, items in record.coming]
        return replace(record, items=self._blurred(record.items), coming=coming)

    def _blurred(self, items: list[Item]) -> list[Item]:
        items = list(items)
        for place, item in enumerate(items):
            if (day := blurred(item.day)) != item.day:
                row = self._rows.get(_context(item))
                items[place] = replace(item, day=day if row is None else row.on_disk(item.day))
        return items

    # The contexts

    def has(self, context: Context) -> bool:
        return context in self._rows

    def contexts(self) -> Collection[Context]:
        return self._rows

    @property
    def context_count(self) -> int:
        return len(self._rows)

    def offer_count(self, context: Context) -> int:
        return len(self._rows[context].offers)

    def offer_by(self, node: str, context: Context) -> Offer | None:
        row = self._rows.get(context)
        return None if row is None else row.offers.get(node)

    # Questions

    def panel(self, context: Context, exit: int | None) -> list[Offer]:
        """The live offers whose opinions a question needs. Call it after `ranking`."""
        return self._rows[context].panel(exit)

    def verdicts(
        self, context: Context, answers: list[Answer]
    ) -> dict[tuple[int | None, int], Verdict]:
        """What has been judged of just these answers today, by exit and day. Callers add to it."""
        if (row := self._rows.get(context)) is None:
            return {}
        if len(row.verdicts) > _MOST_VERDICTS:
            row.changed()
        if row.weighed != answers or row.judged_on != self.today:
            row.weighed, row.verdicts, row.judged_on = answers, {}, self.today
        return row.verdicts

    def reply_for(self, context: Context) -> Made | None:
        return self._ready.get(context)

    def keep_reply(self, context: Context, made: Made) -> Made | None:
        """Until the next generation. Returns the reply that it replaces."""
        if len(self._ready) > 2 * len(self._rows) + _SPARE_REPLIES:
            self._ready.clear()
        other = self._ready.get(context)
        self._ready[context] = made
        return other

    def best_withheld(self, context: Context) -> int:
        """Call it after `ranking`."""
        row = self._rows.get(context)
        if row is None or not (row.withheld or row.unserved):
            return 0
        return max([*row.withheld, row.best_ended])

    def ranking(self, context: Context, now: float) -> list[Offer]:
        """The offers that may be used. A live one is checked by asking, so any will do."""
        row, serves = self._rows.get(context), self.standing.serves
        if row is None:
            return []
        unserved = self._hurry(row, context, now) if self.is_due(now) else []
        if self._waiting:
            unserved += [row.offers[node] for node in sorted(self._waiting) if node in row.offers]
        if self._doubted:
            unserved += [offer for node, offer in row.offers.items() if node in self._doubted]
        row.best_ended = max([offer.confidence for offer in unserved]) if unserved else 0
        if not serves(-inf, now):
            offers = row.offers.values()
            unserved += [o for o in offers if o.deposited and not serves(o.held.told_at, now)]
        ranking = row.rank(unserved)
        if self._calendar is not None and row.calendar is not self._calendar:
            self._sort_by(row, self._calendar)
        return ranking


def size_of(record: Record) -> int:
    """The work that it takes to file, send or save, in answers."""
    coming = sum([len(items) for _, items in record.coming])
    return 2 + len(record.items) + len(record.offers) + coming // 2


def is_cut(record: Record) -> bool:
    return bool(record.offers) and not record.homes


def cut_down(record: Record) -> Record:
    sound = [item for item in record.items if 0 < item.estimate.confidence <= 1]
    bare = [Offered(i.segment, i.slot, round(1000 * i.estimate.confidence)) for i in sound]
    return replace(record, items=[], coming=[], offers=[*record.offers, *bare])


def _hide(held: Held) -> None:
    record = held.record
    if record.items:
        _untrack(record.items, held.contexts, *[items for _, items in record.coming])


def _untrack(*objects: object) -> None:
    """They are in no cycle, and the garbage collector would walk every answer."""
    for one in objects:
        if gc.is_tracked(one):
            ctypes.pythonapi.PyObject_GC_UnTrack(ctypes.py_object(one))


def _context(one: Item | Offered) -> Context:
    return context_of(one.segment, one.slot)


def _outlasting(record: Record, more_ms: int) -> Record:
    """It stays as a withdrawal for so much longer, or an old disk could revive what it replaces."""
    coming = [(left_ms + more_ms, items) for left_ms, items in record.coming]
    return replace(record, after_ms=record.after_ms + more_ms, coming=coming)
