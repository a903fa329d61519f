"""A device, phone or fog box alike, as a client of the centre. It has no links to other devices."""

from collections.abc import Callable, Iterable
from functools import partial
from zlib import crc32

from bench.rivals.base import Rival
from bench.rivals.central import messages as m
from bench.rivals.central.connection import Connect
from bench.rivals.offers import in_messages, own_confidences
from hivewise.links.agenda import Timer, cancel
from hivewise.links.wire import Address
from hivewise.model.context import SLOT_BITS, Context, context_of, split
from hivewise.node.runtime import reactor
from hivewise.routing.interface import Answer, Host, Outcome, Status


class Device(Rival):
    def __init__(self, host: Host, connect: Connect, servers: list[Address], shards: int) -> None:
        super().__init__(host)
        self._shards, self._inbox = shards, m.inbox(self.name)
        server = servers[crc32(self.name.encode()) % len(servers)]
        self._connection = connect(server, [self._inbox], self._receive)
        self._pacer = reactor.of_this_loop().pacer
        self._asked: dict[int, tuple[Callable[[Outcome], None], Answer | None, Timer]] = {}
        self.published(host.model.estimates)

    def _header(self, query_id: int) -> tuple:
        return query_id, self.name, self.host.settings.kind

    def _tell(self, shard: int, message: m.Upward) -> None:
        self._connection.publish(m.shard_subject(shard), m.encode(message), self._inbox)

    def published(self, contexts: Iterable[Context]) -> None:
        by_shard: dict[int, list[Context]] = {}
        for context in contexts:
            by_shard.setdefault(m.shard_of(context >> SLOT_BITS, self._shards), []).append(context)
        for shard, there in by_shard.items():
            for offers in in_messages(own_confidences(self.host.model, there)):
                self._tell(shard, m.Offers(*self._header(0), offers))

    def ask(
        self,
        query_id: int,
        context: Context,
        deadline_s: float,
        hop_limit: int,
        done: Callable[[Outcome], None],
        explain: bool = False,
        exit: int | None = None,
        day: int = 0,
    ) -> None:
        self.observer.visited(query_id, None)
        own = self.own_answer(context)
        if not hop_limit:
            done(Outcome([self.name], own, None if own else "hop_limit"))
            return
        timer = self.agenda.at(self.agenda.now + deadline_s, partial(self._give_up, query_id))
        self._asked[query_id] = done, own, timer
        question = m.Question(*self._header(query_id), *split(context), hop_limit, own)
        self._tell(m.shard_of(question.segment, self._shards), question)

    def _give_up(self, query_id: int) -> None:
        self._finish(m.Reply(query_id, None, "timeout", 0, []))

    def _receive(self, subject: str, reply_to: str, body: bytes) -> None:
        if not body:
            return
        with self.turn:
            # Counted as a packet, so that a starved node naps as it would in any other design.
            self._pacer.turn_ended(self.agenda.now, 1, self.agenda.lag_s, False)
            message = m.decode_downward(body)
            if isinstance(message, m.Reply):
                self._finish(message)
                return
            served = self.admit()
            self.observer.visited(message.id, served)
            answer = self.own_answer(context_of(message.segment, message.slot)) if served else None
            opinion = m.Opinion(*self._header(message.id), answer, not served)
            self._connection.publish(reply_to, m.encode(opinion))

    def _finish(self, reply: m.Reply) -> None:
        if reply.id not in self._asked:
            return
        done, own, timer = self._asked.pop(reply.id)
        cancel(timer)
        answer, age_ms = reply.answer, reply.age_ms
        if own and (answer is None or own.estimate.confidence >= answer.estimate.confidence):
            answer, age_ms = own, 0
        done(Outcome([self.name, *reply.reached], answer, reply.reason, age_ms))

    def uncork(self) -> None:
        self._connection.flush()

    def leave(self) -> None:
        for query_id in list(self._asked):
            self._give_up(query_id)
        self._connection.task.cancel()

    def status(self) -> Status:
        return Status(self._connection.open, self._connection.drained, "leaf", [])
