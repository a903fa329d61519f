"""Where each hub is. The list says who they are, and each box makes the record of its own address.

Neighbours compare digests in their heartbeats, and a hub fetches what differs from one at a time.
A false address gains nothing, since a dial checks the name in the certificate.
"""

from collections.abc import Callable
from functools import lru_cache
from hashlib import blake2s
from math import inf
from typing import Final

from msgspec.structs import replace

from hivewise.links.wire import PAIR, Address, halves
from hivewise.pki.hublist import SERVED_DAYS
from hivewise.routing import greetings as m
from hivewise.routing.interface import Host
from hivewise.routing.params import ENOUGH_HUBS, EPOCH_S, SEARCH_S
from hivewise.routing.ring import FIRST_LISTED, seating_of, seats_in
from hivewise.routing.rosters import edition_of
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.neighbours import Links

_RECORDS: Final = 512
"""In one message. A seed that sent each of a city's boxes all of them would serve nobody."""
_MOST: Final = 1 << 32
"""No honest term or version gets so far. One at the end of its range could never be outbid."""
_ROW_SEATS: Final = 64
"""Each row of so many has a digest of its own, so that only those that differ are sent."""
_ROW: Final = (1 << _ROW_SEATS) - 1


def _digest_of(data: bytes) -> int:
    return int.from_bytes(blake2s(data, digest_size=4).digest())


@lru_cache(maxsize=1 << 14)
def _shared(member: m.Member) -> tuple[m.Member, int]:
    """With its digest. Where one process holds many hubs, they share one copy of each record."""
    return member, _digest_of(m.encode(member))


def is_sane(member: m.Member) -> bool:
    return max(member.term, member.version) < _MOST and len(member.standbys) <= m.MAX_STANDBYS


def _rank(member: m.Member) -> tuple[int, str, int, int]:
    return member.term, member.name, member.version, _shared(member)[1]


class Directory:
    def __init__(self, host: Host, links: Links, own: m.Member, others: list[m.Member]) -> None:
        self._agenda, self._hubs, self._links = host.agenda, host.hubs, links
        self.seating = seating_of(host.hubs.current)
        self.own = own
        self.members: dict[int, m.Member] = {}
        self.known = self._digest = self.moved = 0
        """The last has the hubs whose addresses are new. Whoever tells phones of them clears it."""
        self.unseated = False
        """Whether this hub's seat has gone to another, or off the list."""
        self.on_change: Callable[[m.Member | None, m.Member], None] = lambda old, new: None
        self._digests = [0] * (m.SEATS // _ROW_SEATS)
        self._sync_at = self._asked_at = -inf
        self._sought: set[Address] | None = None
        self._found: dict[Address, int] = {}
        self._keep(own)
        self.learn(others)

    @property
    def digest(self) -> int:
        return self._digest ^ self._hubs.served_digest

    @property
    def edition(self) -> int:
        return edition_of(self.seating.number, (self.known & self.seating.listed).bit_count())

    @property
    def quorate(self) -> bool:
        listed = self.seating.listed
        return 4 * (self.known & listed).bit_count() > listed.bit_count()

    def seats_at(self, addresses: set[Address]) -> dict[Address, int]:
        """In a city some record is always changing, so it looks again only if one of theirs has."""
        if addresses != self._sought:
            self._sought, members = addresses, self.members
            self._found = {h.address: s for s, h in members.items() if h.address in addresses}
            for seat, hub in members.items():
                if PAIR in hub.address[0]:
                    self._found.update({to: seat for to in halves(hub.address) if to in addresses})
        return self._found

    def adopt_list(self) -> None:
        self.seating = seating = seating_of(self._hubs.current)
        own = self.own
        self.unseated |= seating.seat_of.get(own.name, -1) != (
            own.seat if own.seat >= FIRST_LISTED else -1
        )
        for seat, member in list(self.members.items()):
            if seat >= FIRST_LISTED and seating.holders.get(seat) != member.name:
                self._count(self.members.pop(seat))

    def name_standbys(self, standbys: tuple[tuple[int, tuple[str, int]], ...]) -> None:
        if standbys != self.own.standbys:
            self._publish(replace(self.own, standbys=standbys))

    def learn(self, members: list[m.Member]) -> None:
        names = self.seating.holders
        for member in members:
            seat = member.seat
            if seat >= ENOUGH_HUBS and (names.get(seat) != member.name or member.term):
                continue
            old = self.members.get(seat)
            if old is not None and _rank(member) <= _rank(old):
                continue
            if not is_sane(member):
                continue
            if seat != self.own.seat:
                self._keep(member)
            elif member.name == self.own.name:  # from before a restart
                self._publish(replace(self.own, term=member.term, version=member.version))
            else:
                self.unseated = True

    def compare(self, link: Neighbour, digest: int, list_number: int) -> None:
        now, seating = self._agenda.now, self.seating
        # Every receipt waits until this hub has a new list, so a lost request is soon made again.
        lacks_list = list_number > seating.number
        is_due = now >= self._sync_at or (lacks_list and now >= self._asked_at + EPOCH_S)
        if (lacks_list or digest != self.digest) and is_due and link.drained:
            self._asked_at = now
            # A busy hub puts it off, and new phones cannot join here while it knows too few.
            self._sync_at = now + (SEARCH_S if self.quorate else EPOCH_S)  # or once it is answered
            rows = self._digests[: self.known.bit_length() // _ROW_SEATS + 1]
            link.send(m.Sync(seating.number, m.pack_seats(self.known), rows))

    def on_sync(self, link: Neighbour, sync: m.Sync) -> None:
        """The asker's own neighbours come first, so that it can go on without this hub."""
        if link.session.role == "phone":
            return
        theirs = m.unpack_seats(sync.known)
        wanted = self.known & ~theirs if link.member is not None else 0
        for row, digest in enumerate(sync.digests[: len(self._digests)]):
            seats = self.known & _ROW << row * _ROW_SEATS
            if digest != self._digests[row] and seats == theirs & _ROW << row * _ROW_SEATS:
                wanted |= seats
        near = 0 if link.member is None else wanted & self.seating.neighbours(link.member.seat)
        chosen = [*seats_in(near)]
        for seat in seats_in(wanted & ~near):
            if len(chosen) >= _RECORDS:
                break
            chosen.append(seat)
        signed = self._hubs.current.signed if sync.list_number < self.seating.number else b""
        link.send(m.Members([self.members[seat] for seat in chosen], signed, self._hubs.served))

    def on_members(self, link: Neighbour, message: m.Members) -> None:
        if message.signed_list:  # anyone may bring one, since it is signed
            self._hubs.accept(message.signed_list)
        if link.member is not None:
            self._sync_at = min(self._sync_at, self._agenda.now + EPOCH_S / 2)
            self._hubs.hear(message.served[:SERVED_DAYS])
            self.learn(message.members)

    def _publish(self, own: m.Member) -> None:
        self.own = self._links.member = replace(own, version=own.version + 1)
        self._keep(self.own)
        for link in self._links.all.values():
            if link.seat >= 0:
                link.send(m.Members([self.own]))

    def _keep(self, member: m.Member) -> None:
        old = self.members.get(member.seat)
        if old is not None:
            self._count(old)
        if old is None or old.address != member.address:
            self.moved |= 1 << member.seat
        member = self.members[member.seat] = self._count(member)
        self.on_change(old, member)

    def _count(self, member: m.Member) -> m.Member:
        """Adds it to the digests, or takes it out again."""
        member, digest = _shared(member)
        self._digests[member.seat // _ROW_SEATS] ^= digest
        self._digest ^= digest
        self.known ^= 1 << member.seat
        if self._sought and not self._sought.isdisjoint([member.address, *halves(member.address)]):
            self._sought = None
        return member
