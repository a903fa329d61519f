"""A device, phone or fog box alike, as a client of the centre. It has no links to other devices."""

from collections import defaultdict
from collections.abc import Iterable
from zlib import crc32

from bench.rivals.central import messages as m
from bench.rivals.central.connection import Connect
from bench.rivals.depositor import Depositor, Question
from bench.rivals.deposits import Deposit, in_batches
from hivewise.links.wire import Address
from hivewise.model.context import Context
from hivewise.node.runtime import reactor
from hivewise.routing.interface import Host, Status


class Device(Depositor):
    def __init__(self, host: Host, connect: Connect, servers: list[Address], shards: int) -> None:
        super().__init__(host)
        self._shards, self._inbox, self._kind = shards, m.inbox(self.name), host.settings.kind
        server = servers[crc32(self.name.encode()) % len(servers)]
        self._connection = connect(server, [self._inbox], self._receive)
        self._pacer = reactor.of_this_loop().pacer
        self._unsent = defaultdict[int, list[Question]](list)
        self.published(host.model.estimates)

    def _tell(self, shard: int, message: m.Upward) -> None:
        self._connection.publish(m.shard_subject(shard), m.encode(message), self._inbox)

    def published(self, contexts: Iterable[Context]) -> None:
        by_shard = defaultdict[int, list[Deposit]](list)
        for deposit in self.own_deposits(contexts):
            by_shard[m.shard_of(deposit.segment, self._shards)].append(deposit)
        for shard, deposits in by_shard.items():
            for batch in in_batches(deposits):
                self._tell(shard, m.Deposits(self._kind, batch))

    def send(self, question: Question) -> None:
        self._unsent[m.shard_of(question.segment, self._shards)].append(question)

    def uncork(self) -> None:
        """A turn's questions are one message for each shard, and one write."""
        while self._unsent:
            shard, questions = self._unsent.popitem()
            self._tell(shard, m.Questions(self._kind, questions))
        self._connection.flush()

    def _receive(self, subject: str, reply_to: str, body: bytes) -> None:
        if not body:
            return
        with self.turn:
            # Counted as a packet, so that a starved node naps as it would in any other design.
            self._pacer.turn_ended(self.agenda.now, 1, self.agenda.lag_s, False)
            for query_id, answer in m.decode_replies(body):
                self.finish(query_id, answer)

    def leave(self) -> None:
        super().leave()
        self._connection.task.cancel()

    def status(self) -> Status:
        return Status(self._connection.open, self._connection.drained, "leaf", [])
