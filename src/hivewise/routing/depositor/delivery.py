"""Which hubs a phone gives its records to, and the notes that it carries between them.

It stays with the hubs that have a record until the receipt, which any may be about to give.

Hubs that cannot reach each other may together give the receipt that none can give alone. The phone
reads no note, so the rule for receipts can change without it.
hub/entry/split_receipts.py has the hubs' part.
"""

from collections.abc import Sequence
from itertools import chain, combinations
from math import inf
from typing import Final

from msgspec.structs import replace

from hivewise.links.wire import Address
from hivewise.routing.depositor.send_queue import BATCH_BYTES, REFRESH_S
from hivewise.routing.greetings import in_ms
from hivewise.routing.interface import Host
from hivewise.routing.messages import LEVEL, Carry, Deposit, Receipt
from hivewise.routing.params import GRACE_S, HOMES
from hivewise.routing.records import HELD_S, has_figures
from hivewise.routing.revisions import revision_of
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.neighbours import Links
from hivewise.routing.rule import POLL_S

_KEPT: Final = 16
_KEPT_BATCHES: Final = 64
_WIDER: Final = 3
_PING_S: Final = 0.9
_DIAL_S: Final = 0.7
"""Between calls to further hubs. The first may lead to all the others that were named."""


class Deposited:
    """One batch."""

    def __init__(self, batch: Deposit, now: float, to: list[Neighbour]) -> None:
        self.records = {one[0].zone: one for one in batch.records}
        """Those that have no receipt, and that no later record has replaced."""
        self.sent_at, self.to, self.news = now, to, batch.news
        self.unspread = set(self.records)
        """The zones of which no hub has had anything to say."""
        self._is_for_boxes = to[0].session.role == "fog"

    def news_alone(self) -> "Deposited":
        """A copy, which no receipt empties."""
        news = [self.records[zone] for zone in self.news if zone in self.records]
        return Deposited(Deposit(LEVEL, news, news=self.news), self.sent_at, self.to)

    def give(self, link: Neighbour, deposit: Deposit) -> None:
        """A phone that is a hub must hold no rider's figures, and the mere offers that were made
        for one must not replace a deposit.
        """
        records = deposit.records
        if link.session.role != "fog":
            records = [one for one in records if not has_figures(one[0])]
        elif not self._is_for_boxes:
            records = [one for one in records if not one[0].offers]
        if records:
            link.send(replace(deposit, records=records))


class Carrying:
    def __init__(self, host: Host, links: Links) -> None:
        self._host, self._agenda, self._links = host, host.agenda, links
        self._called: set[Address] = set()
        """The hubs that it has turned to because others took nothing."""
        self._lost: set[Address] = set()
        self.heard_again_at = -inf
        """When a link that had fallen silent last came back."""
        self._deposited: list[Deposited] = []
        self._apart: dict[Address, dict[Address, float]] = {}
        """For each hub, those that it may be unable to reach, each with when that last showed."""
        self._kept: list[tuple[float, list[Neighbour], bytes]] = []
        """Notes for its next entry, each with when it came and who has it."""
        self._passed: dict[Address, list[Deposited]] = {}
        """Keepers that a receipt has left out, each with what it is yet to be given."""
        self._backlog: set[int] = set()
        """The zones that are still to come."""
        self._awaiting: dict[Neighbour, float] = {}
        """The hubs that have been told of those, each with when."""
        self._backlog_since = self._batch_at = -inf
        self._pinged_at: dict[Address, float] = {}
        self._noted_at = self._dialled_at = self._called_since = -inf

    def deposit(self, batch: Deposit, entries: list[Neighbour], strained: bool = False) -> None:
        now, kept = self._agenda.now, self._under_way()
        new = Deposited(batch, now, list(entries))
        if not kept or now > self._called_since + GRACE_S:
            self._called, self._lost, self._called_since = set(), set(), now
        for old in chain(*self._passed.values()):
            old.records = {
                zone: one for zone, one in old.records.items() if zone not in new.records
            }
        for old in kept:
            replaced = old.records.keys() & new.records.keys()
            for zone in replaced:
                del old.records[zone]
            if replaced and not strained:  # or what they have would be outbid
                able = [link for link in old.to if link.usable and not self._lacks_zones(link)]
                room = max(HOMES - len(new.to), 0)  # each polls all the others through the phone
                new.to += [link for link in able if link not in new.to][:room]
        if not self._backlog or now > self._batch_at + GRACE_S:  # it slept, or had no hub in reach
            self._backlog_since = now
        self._batch_at = now
        self._backlog = {*(self._backlog if batch.more else ()), *batch.backlog}.difference(
            new.records
        )
        for link in new.to:
            new.give(link, replace(batch, waited_ms=self._waited_ms()))
            self._note_told(link, bool(self._backlog))
        self._deposited = [*kept[-_KEPT_BATCHES:], new]
        self._join(entries)

    def _note_told(self, link: Neighbour, has_backlog: bool) -> None:
        if has_backlog:
            self._awaiting[link] = self._agenda.now
        else:
            self._awaiting.pop(link, None)

    def _release(self, taken: Deposited) -> None:
        """A later entry has that batch, and so answers for the backlog. An earlier one would
        otherwise wait for it, and then have its zones labelled as lost.
        """
        for link, told_at in list(self._awaiting.items()):
            if link not in taken.to and told_at <= taken.sent_at:
                del self._awaiting[link]
                link.send(Deposit(LEVEL, []))

    def _waited_ms(self) -> int | None:
        return in_ms(self._agenda.now - self._backlog_since) if self._backlog else None

    def hand_to(self, entries: list[Neighbour]) -> bool:
        """Returns whether they have now been given all that is under way."""
        batches = self._under_way()
        for link in entries:
            self._give_records(link, backlog=sorted(self._backlog))
        if batches:
            self._join(entries)
        given = all(link in one.to for one in batches for link in entries)
        return given and len(batches) < _KEPT_BATCHES

    def _join(self, entries: list[Neighbour]) -> None:
        for one, other in combinations(entries, 2):
            self._note_apart(one.session.address, other.session.address)
        self._kept = [note for note in self._kept if self._agenda.now < note[0] + HELD_S]
        for _, given, note in self._kept:
            for link in [link for link in entries if link not in given]:
                given.append(link)
                link.send(Carry(note))

    def _under_way(self) -> list[Deposited]:
        since = self._agenda.now - HELD_S
        return [one for one in self._deposited if one.records and one.sent_at > since]

    def on_receipts(self, receipts: list[Receipt]) -> None:
        safe = {receipt.zone: receipt.number for receipt in receipts if receipt.safe}
        named = {receipt.zone for receipt in receipts}
        for one in self._deposited:
            if not one.unspread.isdisjoint(named):
                one.unspread -= named
                self._release(one)
            for zone in one.records.keys() & safe.keys():
                if one.records[zone][0].number == safe[zone]:
                    del one.records[zone]

    def awaits(self, link: Neighbour) -> bool:
        """Whether a receipt may yet come from that hub."""
        return any(link in one.to[:HOMES] for one in self._under_way())

    def widen(self, hubs: list[Address], is_pressing: bool) -> None:
        """Gives its records to more hubs at once, the more have taken its call and then not them.

        One that falls silent has most likely died. After two, any number may be blocked in turn.
        A mere renewal is not pressing while its receipt lasts, and can wait for the next home.
        """
        now, more = self._agenda.now, 0
        for one in [one for one in self._under_way() if one.unspread & one.records.keys()]:
            self._lost |= {to.session.address for to in one.to if to.suspect_since is not None}
            heard = [to for to in one.to if to.usable and to.delivered]
            if not heard:
                more = max(more, _WIDER * (len(self._lost) - 1) if is_pressing else 0)
            elif all(map(self._lacks_zones, heard)) and now > one.sent_at + POLL_S:
                more = max(more, int(len(heard) <= _WIDER))
        if now < self.heard_again_at + REFRESH_S:  # so hubs are slow, and not blocked
            more = min(more, self._links.spare_dials())
        untried = [to for to in hubs if to not in self._called and to not in self._lost]
        for address in self._host.random.sample(untried, min(more, len(untried))):
            self._called.add(address)
            links = [to for to in self._links.all.values() if to.session.address == address]
            if links and links[0].usable:
                self.greeted(links[0])
            else:
                self._links.dial(address, brief=True)

    def _lacks_zones(self, link: Neighbour) -> bool:
        """Whether its map is older. It drops the records of zones that are not on it."""
        return link.hello is not None and link.hello.map.revision < revision_of(self._host.city)

    def greeted(self, link: Neighbour) -> None:
        if link.member is not None:
            self._give_records(link, self._passed.pop(link.session.address, []))
            if link.session.address in self._called:
                self._give_records(link)

    def _tell_passed(self, hubs: list[Address]) -> None:
        """Their entry cannot get to them, and they would go on serving what has been replaced."""
        since, passed = self._agenda.now - HELD_S, self._passed
        self._passed = {to: its for to, its in passed.items() if its and its[-1].sent_at > since}
        links = {one.session.address: one for one in self._links.all.values() if one.usable}
        for address in hubs:
            owed = [one for one in self._passed.get(address, ()) if one.sent_at > since]
            self._passed[address] = [*owed, *[one.news_alone() for one in self._under_way()]]
            if address in links:
                self.greeted(links[address])
            elif self._links.spare_dials():
                self._links.dial(address, brief=True)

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
        if not carry.note:
            return self._tell_passed(carry.hubs)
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
        is_linked = any(link.session.address == address and link.usable for link in links)
        if not is_linked and self._links.spare_dials():
            self._dialled_at = now
            self._links.dial(address, brief=True)

    def _give_records(
        self, link: Neighbour, batches: list[Deposited] | None = None, backlog: Sequence[int] = ()
    ) -> None:
        for one in reversed(self._deposited if batches is None else batches):
            age_ms = in_ms(self._agenda.now - one.sent_at)
            if link not in one.to and age_ms < in_ms(HELD_S) and link.backlog_bytes < BATCH_BYTES:
                one.to.append(link)
                left = [(record, max(ms - age_ms, 0)) for record, ms in one.records.values()]
                waited_ms = self._waited_ms() if backlog else None
                one.give(link, Deposit(LEVEL, left, list(backlog), one.news, False, waited_ms))
                self._note_told(link, bool(backlog))
