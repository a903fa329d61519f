"""Ready replies: a keeper gives again what it has made, while consulting would give the same.

| A reply rests on                      | So                                                     |
| ------------------------------------- | ------------------------------------------------------ |
| records, their leases and midnights,  | the table drops its ready replies whenever its         |
| revocations and the calendar          | generation rises                                       |
| the edition                           | they are dropped with the map that they were made by   |
| the watermark, witnesses and relays   | the label is judged for each question                  |
| the keeper's model, and live experts  | each is compared with the reply's `Basis`              |

The simulator consults for each such question all the same, and stops if the two replies differ.
"""

from typing import Final

from msgspec import msgpack
from msgspec.structs import replace

from hivewise.model.context import SLOT_MASK, Context, split
from hivewise.routing.hub.answer.choose import Consulting
from hivewise.routing.hub.answer.query import Judged, Query
from hivewise.routing.hub.messages import Passed
from hivewise.routing.hub.replica.zones import Tables
from hivewise.routing.hub.storage.cached_reply import Basis, Made
from hivewise.routing.hub.storage.table import Table
from hivewise.routing.interface import MAX_HOP_LIMIT
from hivewise.routing.messages import LEVEL, Question, Reply, Witnesses
from hivewise.routing.parts import Parts
from hivewise.routing.records import is_of_its_day

_MOST_EXITS: Final = 8
"""For one context. An asker may name any road as its exit."""
_encode: Final = msgpack.Encoder().encode


class Ready:
    def __init__(
        self, parts: Parts, tables: Tables, consulting: Consulting, judged: Judged
    ) -> None:
        self.parts, self.host, self.agenda = parts, parts.host, parts.host.agenda
        self.observer = parts.host.observer
        self._tables, self.consulting, self.judged = tables, consulting, judged
        self.hits = 0
        consulting.on_made = self._keep

    def zone(
        self, zone: int, relays: list[int], witnesses: Witnesses, path: list[str]
    ) -> "ReadyZone | None":
        """For one request, and only at this moment. `path` is all who had it before this hub, and
        `relays` the hubs among them.
        """
        table = self._tables.kept(zone)
        if table is None or not table.standing.is_whole(self.agenda.now):
            return None
        return ReadyZone(self, table, relays, witnesses, path)

    def _keep(self, query: Query, table: Table, reply: Reply, basis: Basis) -> None:
        table.serve_by(self.host.city)
        made = last = Made(query.question.exit, replace(reply), _encode(reply), basis)
        other = table.keep_reply(query.context, made)
        for _ in range(_MOST_EXITS - 1):
            if other is not None:
                if other.exit != made.exit or other.day != made.day:
                    last.other = other
                    last = other
                other = other.other
        last.other = None


class ReadyZone:
    """One zone's ready replies, as one request may have them."""

    def __init__(
        self, ready: Ready, table: Table, relays: list[int], witnesses: Witnesses, path: list[str]
    ) -> None:
        host = ready.host
        self._ready, self._table = ready, table
        self._relays, self._witnesses, self._path = relays, witnesses, path
        self._calendar, self._own = host.calendar(), host.model.estimates
        table.go_by(self._calendar)
        table.serve_by(host.city)
        self._vouches = ready.consulting.vouches(table, relays, witnesses)

    def reply(self, context: Context, exit: int | None, day: int, app_id: int) -> Made | None:
        """None if the keeper must consult. Not for a question that brings answers with it."""
        made = self.find(context, exit, day)
        if made is not None:
            self.give(made, context, day, app_id)
        return made

    def find(self, context: Context, exit: int | None, day: int) -> Made | None:
        made = self._table.reply_for(context)
        while made is not None and (made.exit != exit or made.day not in (None, day)):
            made = made.other
        if made is None:
            return None
        vouches = self._vouches and is_of_its_day(self._calendar, context & SLOT_MASK, day)
        if vouches != made.vouched:
            return None
        if made.of_deposits:
            return None if context in self._own else made
        return made if self._stands(made) else None

    def give(self, made: Made, context: Context, day: int, app_id: int) -> None:
        """Counts and records it, as consulting would."""
        ready = self._ready
        ready.hits += 1
        ready.judged.count(made.reply)
        if ready.parts.double_checks:
            self._consult_too(made, context, day, app_id)
        elif ready.observer is not None:
            if made.basis.pooled is not None:
                ready.observer.pooled(app_id, self._table.zone, made.basis.pooled)
            if made.basis.paced:
                ready.observer.paced(app_id, self._table.zone, made.basis.paced)

    def _stands(self, made: Made) -> bool:
        consulting, basis = self._ready.consulting, made.basis
        for context, own in basis.own:
            if self._ready.parts.expert.answer(context) != own:
                return False
        for expert in basis.live:
            if expert.offer.node in self._path or not consulting.is_as_it_was(self._table, expert):
                return False
        if basis.winner is None:
            return True
        age_ms = consulting.age_ms(basis.winner)
        if made.reply.answer is not None and made.reply.age_ms != age_ms:
            made.reply = replace(made.reply, age_ms=age_ms)
            made.body = _encode(made.reply)
        return not consulting.is_due(basis.winner)

    def _consult_too(self, made: Made, context: Context, day: int, app_id: int) -> None:
        ready, zone, (segment, slot) = self._ready, self._table.zone, split(context)
        question = Question(app_id, 0, LEVEL, 0, segment, slot, MAX_HOP_LIMIT, 0)
        question.day, question.exit, question.witnesses = day, made.exit, self._witnesses
        passed = Passed(app_id, 0, 0, question, self._path, self._relays)
        name, replies = ready.parts.expert.name_in(zone), list[Reply]()
        query = Query(passed, zone, name, -1, ready.agenda.now + 1.0, replies.append, Judged())
        keep, ready.consulting.on_made = ready.consulting.on_made, None
        ready.consulting.consult(query)
        ready.consulting.on_made = keep
        basis = query.basis
        if replies != [made.reply] or basis is None or basis.pooled != made.basis.pooled:
            raise AssertionError(f"{made.reply} was ready, but consulting gives {replies}")
