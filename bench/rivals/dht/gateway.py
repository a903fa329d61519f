"""A fog box: it writes its phones' answers to their replicas, and reads for those who ask it.

It repeats what it has read elsewhere for a second, and merges identical look-ups.
"""

from collections import defaultdict
from collections.abc import Iterable
from functools import partial
from typing import Final

from bench.rivals.depositor import Question
from bench.rivals.deposits import Deposit
from bench.rivals.dht.kademlia_index import KademliaIndex, Then
from bench.rivals.dht.member import ROUND_S, Boxes, Datagram, Deposits, Member, Reply, send_deposits
from bench.rivals.dht.phone import Phone
from hivewise.links.link import Link
from hivewise.links.wire import Address
from hivewise.model.context import Context, context_of
from hivewise.routing.interface import Answer, Host, Reason, Status

STEADY_S: Final = 2.0
"""Answers are placed anew once the set of boxes has stood still for this long."""
LARGEST_CAST: Final = 1100


class Gateway(Member):
    def __init__(self, host: Host, address: Address, replicas: int) -> None:
        handlers = {Question: self._on_question, Deposits: self._on_deposits}
        super().__init__(host, {Datagram: self._on_datagram, **handlers})
        self._index = KademliaIndex(self.name, self._carry, replicas)
        self._members = {self.name: address}
        self._place_at: float | None = self.agenda.now + STEADY_S
        self._taken = defaultdict[int, dict[tuple[int, str], Deposit]](dict)
        self._written_to: dict[int, list[str]] = {}
        """For each segment, the boxes that have all that was taken."""
        self._cache: dict[Context, tuple[Answer | None, float]] = {}
        self._looking: dict[Context, list[Then]] = {}
        self.published(host.model.estimates)
        self.agenda.at(self.agenda.now, self._round)

    def send(self, question: Question) -> None:
        self._read(question, partial(self.finish, question.id))

    def _on_question(self, link: Link, question: Question) -> None:
        def reply(answer: Answer | None, reason: Reason | None) -> None:
            link.cast(Reply(question.id, answer, reason))

        served = self.admit()
        self.observer.visited(question.id, served)
        if served:
            self._read(question, reply)
        else:
            reply(None, "busy")

    def _read(self, question: Question, then: Then) -> None:
        context = context_of(question.segment, question.slot)
        if self.name in self._index.replicas_of(question.segment):
            then(self._index.table.best.get(context), None)
        elif (held := self._cache.get(context)) and self.agenda.now < held[1]:
            then(held[0], None)
        elif context in self._looking:
            self._looking[context].append(then)
        else:
            self._looking[context] = [then]
            self._index.read(context, partial(self._found, context))

    def _found(self, context: Context, answer: Answer | None, reason: Reason | None) -> None:
        with self.turn:
            if reason is None:
                self._cache[context] = answer, self.agenda.now + self.host.settings.lease_s
            for then in self._looking.pop(context):
                then(answer, reason)

    def published(self, contexts: Iterable[Context]) -> None:
        self._take(self.own_deposits(contexts))

    def _on_deposits(self, link: Link, message: Deposits) -> None:
        if link.name in self._members:
            self._index.table.update(message.deposits)
        else:
            self._take(message.deposits)

    def _take(self, deposits: list[Deposit]) -> None:
        for deposit in deposits:
            self._taken[deposit.segment][deposit.slot, deposit.node] = deposit
        self._write((box, [d]) for d in deposits for box in self._holders(d.segment))

    def _holders(self, segment: int) -> list[str]:
        if segment not in self._written_to and self._place_at is None:
            self._written_to[segment] = list(self._index.replicas_of(segment))
        return self._written_to.get(segment, [])

    def _write(self, parcels: Iterable[tuple[str, Iterable[Deposit]]]) -> None:
        by_box = defaultdict[str, list[Deposit]](list)
        for box, deposits in parcels:
            by_box[box] += deposits
        self._index.table.update(by_box.pop(self.name, ()))
        for box in by_box.keys() & self.links.keys():
            send_deposits(self.links[box], by_box[box])

    def _round(self) -> None:
        self.agenda.at(self.agenda.now + ROUND_S, self._round)
        if len(self._members) == 1 or self._place_at is not None:
            self.dial_a_seed()
        for name in self.boxes.keys() - self.links.keys() - {self.name}:
            self.endpoint.dial(self.boxes[name])
        if self._place_at is not None and self.agenda.now >= self._place_at:
            self._place_at, before, self._written_to = None, self._written_to, {}
            self._write(
                (box, taken.values())
                for segment, taken in self._taken.items()
                for box in self._holders(segment)
                if box not in before.get(segment, ())
            )
            for link in self.links.values():
                link.send(Boxes(self._members))

    def on_boxes(self, link: Link, message: Boxes) -> None:
        super().on_boxes(link, message)
        if link.name in message.boxes and link.name not in self._members:
            self._members[link.name] = message.boxes[link.name]
            self._index.join(link.name)
            self._place_at = self.agenda.now + STEADY_S

    def linked(self, link: Link) -> None:
        link.send(Boxes(self._members))

    def suspected(self, link: Link) -> None:
        self._index.silent.add(link.name)

    def recovered(self, link: Link) -> None:
        self._index.silent.discard(link.name)

    def unlinked(self, link: Link) -> None:
        """A lost box keeps its place, so reads go to replicas that have the answers."""
        if self._members.pop(link.name, None):
            self.suspected(link)
            for holders in self._written_to.values():
                if link.name in holders:
                    holders.remove(link.name)

    def _carry(self, data: bytes, name: str) -> None:
        if link := self.links.get(name):
            with self.turn:
                (link.cast if len(data) <= LARGEST_CAST else link.send)(Datagram(data))
                if self.agenda.now > link.heard_at + link.resend_s:
                    link.probe()

    def _on_datagram(self, link: Link, message: Datagram) -> None:
        self._index.receive(message.data, link.name)

    def status(self) -> Status:
        return Status(True, self._place_at is None and self.drained(), "hub", sorted(self.links))


def with_gateways(replicas: int, host: Host) -> Phone | Gateway:
    """It needs a running asyncio loop, so it runs on real processes and not in the simulator."""
    address = host.settings.address
    if host.settings.kind == "fog" and address:
        return Gateway(host, address, replicas)
    return Phone(host)
