"""A keeper as the giver for other entries. It knows each of their phones only by a ticket.

It replies at its next tick, by when most records have their receipts too. While it is short of
time it takes little but news. The entries keep the rest, and have those zones labelled meanwhile.
"""

from functools import partial
from typing import TypeAlias

from hivewise.routing.hub.entry import receipts
from hivewise.routing.hub.entry.outbox import Pending, Sender
from hivewise.routing.hub.entry.receipts import Intake
from hivewise.routing.hub.entry.split_receipts import Gathering
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.messages import BOX, HOLDS, LACKS, SPREAD, Give, Given
from hivewise.routing.hub.placement.next_hop import Ways
from hivewise.routing.interface import Host
from hivewise.routing.messages import Carry, Receipt
from hivewise.routing.records import HELD_S

_From: TypeAlias = tuple[int, int]
"""An entry and a ticket."""


class Giving:
    def __init__(
        self, host: Host, members: Membership, ways: Ways, intake: Intake, gathering: Gathering
    ) -> None:
        self._host, self._agenda, self._members, self._ways = host, host.agenda, members, ways
        self._intake, self._gathering = intake, gathering
        self._senders: dict[_From, tuple[Sender, float]] = {}
        """Each with when it last sent a record. The earliest is first."""
        self._replies: dict[int, Given] = {}
        self._asked: dict[int, Give] = {}

    def on_give(self, entry: int, give: Give) -> None:
        for ticket, note in give.notes:
            if (entry, ticket) in self._senders:
                self._gathering.on_note(self._senders[entry, ticket][0], note)
        if give.stamp:
            self._asked[entry] = give
            self._take(entry, give)
        elif entry in self._replies:  # a poll cannot wait
            self._ways.post(entry, self._replies.pop(entry))

    def _take(self, entry: int, give: Give) -> None:
        now, intake, taken = self._agenda.now, self._intake, list[Pending]()
        has_time, has_room = self._has_time(), intake.bytes < 2 * receipts.MOST_BYTES
        for (record, left_ms), about in zip(give.records, give.about, strict=False):
            ticket, settled, waited_ms, is_news = about
            sender = self._sender((entry, ticket))
            sender.settled, sender.checked_by = settled, give.checked_by
            sender.aliases[record.zone] = record.node
            old = intake.pending.get((record.zone, record.node))
            if old is not None and (highest := old.record.number) > record.number:
                sender.tell([Receipt(record.zone, record.number, reason="outbid", highest=highest)])
            elif old is not None and old.record.number == record.number:
                if old.sender is not sender:
                    old.sender, old.others = sender, [old.sender, *old.others[:1]]
            elif record.zone in self._host.city.place_of and (has_room if is_news else has_time):
                taken.append(Pending(sender, record, left_ms / 1000, is_news, now))
                taken[-1].stuck_since -= waited_ms / 1000
        intake.take(taken)

    def _has_time(self) -> bool:
        if self._members.is_strained:
            return not self._intake.is_sending()
        return self._intake.bytes < receipts.MOST_BYTES

    def _sender(self, key: _From) -> Sender:
        known = self._senders.pop(key, None)
        tell, carry = partial(self._tell, key), partial(self._carry, key[0], key[1])
        sender = known[0] if known else Sender(tell, carry, key[1] != BOX, None)
        self._senders[key] = sender, self._agenda.now
        return sender

    def _reply(self, entry: int) -> Given:
        if entry not in self._replies:
            self._replies[entry] = Given(self._intake.is_able(), self._has_time())
        return self._replies[entry]

    def _tell(self, key: _From, told: list[Receipt]) -> None:
        if (known := self._senders.get(key)) is not None:
            aliases, (entry, ticket) = known[0].aliases, key
            self._reply(entry).receipts += [(ticket, aliases[one.zone], one) for one in told]

    def _carry(self, entry: int, ticket: int, carry: Carry) -> None:
        self._reply(entry).notes.append((ticket, carry))

    def tick(self) -> None:
        """Call it after the intake's."""
        for entry, give in self._asked.items():
            given = self._reply(entry)
            done = {(node, one.zone, one.number) for _, node, one in given.receipts if one.safe}
            sent = [(one.zone, one.node, one.number) for one, _ in give.records]
            given.stamp, given.held = (
                give.stamp,
                [
                    (zone, node, number, self._state(zone, node, number))
                    for zone, node, number in [*sent, *give.asked]
                    if (node, zone, number) not in done
                ],
            )
        replies, self._replies, self._asked = self._replies, {}, {}
        for entry, given in replies.items():
            self._ways.post(entry, given)
        senders = self._senders
        while senders and self._agenda.now > senders[key := next(iter(senders))][1] + 6 * HELD_S:
            del senders[key]

    def _state(self, zone: int, node: str, number: int) -> int:
        one = self._intake.pending.get((zone, node))
        if one is None or one.record.number != number:
            return LACKS
        return SPREAD if one.have and not self._intake.owe(one) else HOLDS
