"""A phone links to three gateways. It asks the first, and the others in turn when a reply is late.

Its links outlast its sleep, so it can ask as soon as it wakes.
"""

from collections.abc import Iterable
from hashlib import sha1
from typing import Final

import msgspec

from bench.rivals.depositor import Pending, Question
from bench.rivals.dht.member import ROUND_S, Boxes, Member, Reply, send_deposits
from hivewise.links.link import Link
from hivewise.links.wire import Address
from hivewise.model.context import Context
from hivewise.routing.interface import Host, Status

GATEWAYS: Final = 3
SHUN_S: Final = 30.0
DIAL_S: Final = 0.5
"""A box that has not answered a dial by then is passed over, for `SHUN_S` or until it does."""
LEAST_PATIENCE_S: Final = 0.075


class Phone(Member):
    def __init__(self, host: Host) -> None:
        super().__init__(host, {Reply: self._on_reply})
        if host.memory:
            self.boxes = msgspec.msgpack.decode(host.memory, type=dict[str, Address])
        self._gateways: list[Link] = []
        self._dialled_at: dict[str, float] = {}
        self._unsent = set(host.model.estimates)
        self._under_way: dict[Link, set[Context]] = {}
        self._resting = True
        self._stir()

    def send(self, question: Question) -> None:
        if self._gateways:
            self._gateways[0].cast(question)

    def patience_s(self) -> float:
        rtt_s = self._gateways[0].rtt_s if self._gateways else 0.0
        # A node that is short of processor time must not add to its work.
        return max(1.5 * rtt_s, LEAST_PATIENCE_S) + 2 * self.agenda.lag_s

    def resend(self, pending: Pending) -> None:
        if gateways := self._gateways:
            gateways[(pending.tries - 1) % len(gateways)].cast(pending.question)
            for tried in gateways[: pending.tries - 1]:
                if tried.heard_at < pending.asked_at:
                    tried.probe()

    def _on_reply(self, link: Link, reply: Reply) -> None:
        if pending := self.pending.get(reply.id):
            if pending.tries == 1:
                link.measured(self.agenda.now - pending.asked_at)
            if reply.reason is None or pending.tries >= GATEWAYS:
                self.finish(reply.id, reply.answer, reply.reason, (link.name,))

    def published(self, contexts: Iterable[Context]) -> None:
        self._unsent.update(contexts)
        self._stir()

    def _rank(self, box: str) -> bytes:
        """Each phone has its own order, which spreads phones evenly."""
        return sha1(f"{self.name} {box}".encode()).digest()

    def _stir(self) -> None:
        links = [link for link in self.links.values() if link.name in self.boxes]
        links.sort(key=lambda link: (link.suspect_since is not None, self._rank(link.name)))
        self._gateways = links[:GATEWAYS]
        if self._resting:
            self._resting = False
            self.agenda.at(self.agenda.now, self._round)

    def _round(self) -> None:
        self._deposit()
        wanted = sorted(filter(self._is_hopeful, self.boxes), key=self._rank)[:GATEWAYS]
        lacking = [box for box in wanted if box not in self.links]
        for box in lacking:
            if self.boxes[box] not in self.endpoint.dialling:
                self._dialled_at[box] = self.agenda.now
                self.endpoint.dial(self.boxes[box])
        if not wanted and not self.endpoint.dialling:
            self.dial_a_seed()
        self._resting = bool(wanted) and not (lacking or self._unsent or self._under_way)
        if not self._resting:
            self.agenda.at(self.agenda.now + ROUND_S, self._round)

    def _is_hopeful(self, box: str) -> bool:
        if link := self.links.get(box):
            return link.suspect_since is None
        return not DIAL_S <= self.agenda.now - self._dialled_at.get(box, -SHUN_S) < SHUN_S

    def _deposit(self) -> None:
        for link in list(self._under_way):
            if not link.open:
                self._unsent |= self._under_way.pop(link)
            elif link.drained:
                del self._under_way[link]
        if self._unsent and self._gateways:
            send_deposits(self._gateways[0], self.own_deposits(self._unsent))
            self._under_way.setdefault(self._gateways[0], set()).update(self._unsent)
            self._unsent.clear()

    def on_boxes(self, link: Link, message: Boxes) -> None:
        if not message.boxes.items() <= self.boxes.items():
            super().on_boxes(link, message)
            self.host.remember(self.memory())
            self._stir()

    def linked(self, link: Link) -> None:
        if not link.session.dialled:  # this phone is a seed
            link.send(Boxes(self.boxes))
        self._stir()

    def unlinked(self, link: Link) -> None:
        self._stir()

    suspected = recovered = unlinked

    def memory(self) -> bytes:
        return msgspec.msgpack.encode(self.boxes)

    def status(self) -> Status:
        return Status(bool(self._gateways), self._resting, "leaf", sorted(self.links))
