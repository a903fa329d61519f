"""A phone carries notes between hubs that it can reach, and that cannot reach each other.

Together they may be able to give the receipt that none can give alone. The phone reads no note,
so the rule for receipts can change without it. hub/gathering.py has the hubs' part.
"""

from itertools import combinations
from math import inf
from typing import Final

from msgspec.structs import replace

from hivewise.links.agenda import Agenda
from hivewise.links.wire import Address
from hivewise.routing.greetings import in_ms
from hivewise.routing.messages import LEVEL, Carry, Deposit, Leased
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.neighbours import Links
from hivewise.routing.pacing import BATCH_BYTES
from hivewise.routing.records import HELD_S, has_figures
from hivewise.routing.rule import POLL_S

_KEPT: Final = 16
_KEPT_BATCHES: Final = 64
_PING_S: Final = 0.9
_DIAL_S: Final = 0.7
"""Between calls to further hubs. The first may lead to all the others that were named."""


def _give(link: Neighbour, deposit: Deposit) -> None:
    """A phone that is a hub must hold no rider's figures."""
    if link.session.role != "fog":
        records = [one for one in deposit.records if not has_figures(one[0])]
        deposit = replace(deposit, records=records)
    if deposit.records:
        link.send(deposit)


class Deposited:
    """One batch."""

    def __init__(self, records: list[Leased], now: float, to: list[Neighbour]) -> None:
        self.records = {one[0].zone: one for one in records}
        """Those that no later record has replaced."""
        self.sent_at, self.to = now, to


class Carrying:
    def __init__(self, agenda: Agenda, links: Links) -> None:
        self._agenda, self._links = agenda, links
        self._deposited: list[Deposited] = []
        self._apart: dict[Address, dict[Address, float]] = {}
        """For each hub, those that it may be unable to reach, each with when that last showed."""
        self._kept: list[tuple[float, list[Neighbour], bytes]] = []
        """Notes for its next entry, each with when it came and who has it."""
        self._pinged_at: dict[Address, float] = {}
        self._noted_at = self._dialled_at = -inf

    def deposit(self, batch: Deposit, entries: list[Neighbour]) -> None:
        now = self._agenda.now
        for link in entries:
            _give(link, batch)
        new = Deposited(batch.records, now, list(entries))
        kept = [old for old in self._deposited if old.records and now < old.sent_at + HELD_S]
        for old in kept:
            for zone in old.records.keys() & new.records.keys():
                del old.records[zone]
        self._deposited = [*kept[-_KEPT_BATCHES:], new]
        for one, other in combinations(entries, 2):
            self._note_apart(one.session.address, other.session.address)
        self._kept = [note for note in self._kept if now < note[0] + HELD_S]
        for _, given, note in self._kept:
            for link in [link for link in entries if link not in given]:
                given.append(link)
                link.send(Carry(note))

    def _note_apart(self, one: Address, other: Address) -> None:
        self._apart.setdefault(one, {})[other] = self._agenda.now
        self._apart.setdefault(other, {})[one] = self._agenda.now

    def needs(self, address: Address) -> bool:
        """Whether a link to that hub should stay open, though it is no home."""
        shown_at = max(self._apart.get(address, {}).values(), default=-inf)
        return self._agenda.now < min(self._noted_at, shown_at) + HELD_S

    def on_carry(self, sender: Neighbour, carry: Carry) -> None:
        if sender.member is None:
            return
        if carry.keep:
            self._kept = [*self._kept[-_KEPT:], (self._agenda.now, [sender], carry.note)]
            return
        now = self._noted_at = self._agenda.now
        self._apart = {to: others for to, others in self._apart.items() if self.needs(to)}
        self._pinged_at = {to: at for to, at in self._pinged_at.items() if now < at + _PING_S}
        hubs = {one.session.address: one for one in self._links.all.values() if one.member}
        for address in carry.hubs:
            self._note_apart(sender.session.address, address)
            if not (address in self._pinged_at or (address in hubs and hubs[address].usable)):
                self._pinged_at[address] = now
                self._links.ping(address)
        for address, at in self._apart.get(sender.session.address, {}).items():
            if (link := hubs.get(address)) is not None and link.usable and now < at + HELD_S:
                self._give_records(link)
                if sender.rtt_s + link.rtt_s < POLL_S:  # or the answer would be too late to count
                    link.send(Carry(carry.note))

    def answered(self, address: Address) -> None:
        now, links = self._agenda.now, self._links.all.values()
        if not self.needs(address) or now < self._dialled_at + _DIAL_S:
            return
        if not any(link.session.address == address and link.usable for link in links):
            self._dialled_at = now
            self._links.dial(address, brief=True)

    def _give_records(self, link: Neighbour) -> None:
        for one in reversed(self._deposited):
            age_ms = in_ms(self._agenda.now - one.sent_at)
            if link not in one.to and age_ms < in_ms(HELD_S) and link.backlog_bytes < BATCH_BYTES:
                one.to.append(link)
                left = [(record, max(ms - age_ms, 0)) for record, ms in one.records.values()]
                _give(link, Deposit(LEVEL, left))
