"""A phone carries notes between hubs that it can reach, and that cannot reach each other.

Together they may be able to give the receipt that none can give alone. The phone reads no note,
so the rule for receipts can change without it. hub/gathering.py has the hubs' part.
"""

from math import inf
from typing import Final

from hivewise.links.agenda import Agenda
from hivewise.links.wire import Address
from hivewise.routing.greetings import in_ms
from hivewise.routing.messages import LEVEL, Carry, Deposit, Leased, Record
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.neighbours import Links
from hivewise.routing.records import HELD_S

_DIAL_S: Final = 0.7
"""Between calls to further hubs. The first may lead to all the others that were named."""


class Deposited:
    def __init__(self, record: Record, left_ms: int, now: float, to: list[Neighbour]) -> None:
        self.record, self.sent_at, self.until, self.to = record, now, now + left_ms / 1000, to


class Carrying:
    def __init__(self, agenda: Agenda, links: Links) -> None:
        self._agenda, self._links = agenda, links
        self._deposited: dict[int, Deposited] = {}
        self._entries: dict[Address, float] = {}
        """The hubs that have been given records or were named, each with when."""
        self._noted_at = self._dialled_at = -inf

    def deposited(self, records: list[Leased], entries: list[Neighbour]) -> None:
        now = self._agenda.now
        for record, left_ms in records:
            self._deposited[record.zone] = Deposited(record, left_ms, now, list(entries))
        for link in entries if records else ():
            self._entries[link.session.address] = now

    def needs(self, address: Address) -> bool:
        """Whether a link to that hub should stay open, though it is no home."""
        return self._agenda.now < min(self._noted_at, self._entries.get(address, -inf)) + HELD_S

    def on_carry(self, sender: Neighbour, carry: Carry) -> None:
        if sender.member is None:
            return
        now = self._noted_at = self._agenda.now
        self._entries = {to: at for to, at in self._entries.items() if self.needs(to)}
        self._entries.update(dict.fromkeys(carry.hubs, now))
        hubs = {one.session.address: one for one in self._links.all.values() if one.member}
        for address, link in hubs.items():
            if link is not sender and link.usable and address in self._entries:
                self._give_records(link)
                link.send(Carry(carry.note))
        for address in carry.hubs:
            if address not in hubs or not hubs[address].usable:
                self._links.ping(address)

    def answered(self, address: Address) -> None:
        now, links = self._agenda.now, self._links.all.values()
        if not self.needs(address) or now < self._dialled_at + _DIAL_S:
            return
        if not any(link.session.address == address and link.usable for link in links):
            self._dialled_at = now
            self._links.dial(address, brief=True)

    def _give_records(self, link: Neighbour) -> None:
        now, records = self._agenda.now, list[Leased]()
        for one in self._deposited.values():
            # A phone that is a hub must hold no rider's figures.
            fit = link.session.role == "fog" or not (one.record.items or one.record.coming)
            if fit and link not in one.to and now < one.sent_at + HELD_S:
                one.to.append(link)
                records.append((one.record, in_ms(one.until - now)))
        if records:
            link.send(Deposit(LEVEL, records))
