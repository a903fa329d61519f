"""A hub's links to other hubs: it dials its neighbours, and missing hubs that answer a ping.

A neighbour that is present is dialled. Any other hub is dialled only after it has answered a ping,
and if it is no neighbour the link is a *bridge*, kept only until the neighbours do the same job.
Dials have a fixed budget, however many hubs are missing.
"""

from math import inf
from typing import Final

from hivewise.links.wire import Address
from hivewise.routing.hub.membership.directory import Directory
from hivewise.routing.hub.membership.pinging import Pinging
from hivewise.routing.interface import Host
from hivewise.routing.params import EPOCH_S, FULL_MESH, GRACE_S, HEARTBEAT_S
from hivewise.routing.ring import FIRST_LISTED, seats_in
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.neighbours import Links
from hivewise.routing.rpc.pressure import Backoff

DIALS: Final = 4
"""Under way at once. More would form a network sooner only where processors are idle."""
_BRIDGES: Final = 3
_GUESTS: Final = 16
"""On a long list, a hub ends the bridges that others can spare until only so many lead to it."""
_LONG_LIST: Final = 2 * FULL_MESH


class Linking:
    def __init__(
        self, host: Host, links: Links, directory: Directory, strangers: list[Address]
    ) -> None:
        self._agenda, self._random = host.agenda, host.random
        self._links, self._directory, self._wire = links, directory, host.wire
        self.by_seat: dict[int, Neighbour] = {}
        self._present = self._linked = self.unreached = 0
        """The last is how many neighbours are present, and yet have no working link to it."""
        self._choose_neighbours()
        self._pinging = Pinging(host, links, directory, strangers)
        self._bridges: list[Neighbour] = []
        self._dials: dict[Address, Backoff] = {}
        self._answered: dict[Address, float] = {}
        self._listed_at = self._dialled_at = -inf
        self._queue: list[int] = []

    def _choose_neighbours(self) -> None:
        self.wanted = self._directory.seating.neighbours(self._directory.own.seat)
        self.wanted_seats = set(seats_in(self.wanted))
        """The same, since testing one bit of a city's copies them all."""

    def reseat(self) -> None:
        """After a change of the list."""
        self._choose_neighbours()
        self.by_seat, self._linked = {}, 0
        for link in self._links.all.values():
            if not link.on_demand:
                self.greeted(link)

    def greeted(self, link: Neighbour) -> None:
        self.parted(link)
        member = link.member
        held = None if member is None else self._directory.members.get(member.seat)
        if member is not None and held is not None and held.name == link.name:
            self.by_seat[member.seat] = link
            self._linked |= 1 << member.seat
            link.seat = member.seat
        if member is not None and link.session.dialled and not self.wanted >> member.seat & 1:
            self._bridges.append(link)
        if link.session.dialled and member is not None:
            self._dials.pop(link.session.address, None)
            self._dial_next()
        elif link.session.dialled and link.hello is not None:
            self._pinging.found_no_hub(link.session.address)

    def parted(self, link: Neighbour) -> None:
        if self.by_seat.get(link.seat) is link:
            del self.by_seat[link.seat]
            self._linked &= ~(1 << link.seat)
        link.seat = -1
        if link in self._bridges:
            self._bridges.remove(link)

    def answered(self, address: Address) -> None:
        self._answered[address] = self._pinging.answered_at = self._agenda.now

    @property
    def complete(self) -> bool:
        """Whether it has a link to every neighbour that is present."""
        due = self.wanted & self._present
        return due & self._linked == due

    @property
    def spares_bridges(self) -> bool:
        return not self.unreached and bool(self._linked & self.wanted)

    def tick(self, present: int, with_most: bool) -> None:
        now = self._agenda.now
        self._present = present
        reached = sum([1 << seat for seat, link in self.by_seat.items() if link.usable])
        self.unreached = (self.wanted & present & ~reached).bit_count()
        if now >= self._listed_at + HEARTBEAT_S:
            self._listed_at = now
            self._list_dials()
            for link in list(self._bridges) if with_most else ():
                if now > link.opened_at + GRACE_S / 2 and self.spares_bridges and link.spares:
                    self._links.close(link)
            if self._directory.seating.count > _LONG_LIST:
                self._make_room()
        self._dial_answered()
        self._dial_next()
        self._pinging.tick(present, with_most, self.wanted, self.by_seat)

    def _make_room(self) -> None:
        """A new city's boxes all begin with a bridge to a seed. If they kept those until they heard
        two thirds, the seeds would be too busy with their heartbeats to let two thirds in.
        """
        others = [link for seat, link in self.by_seat.items() if seat not in self.wanted_seats]
        guests = [link for link in others if link.usable and not link.session.dialled]
        since = self._agenda.now - 2 * EPOCH_S  # by then it knows which neighbours it lacks
        spare = [link for link in guests if link.spares and link.opened_at < since]
        for link in spare[: max(len(guests) - _GUESTS, 0)]:
            self._links.close(link)

    def _list_dials(self) -> None:
        """Each pair has one end that calls first, or their calls would cross."""
        own, members = self._directory.own.seat, self._directory.members
        lacking = self.wanted & self._directory.known & ~self._linked
        if self._linked:  # else it knows nothing yet of who is present
            lacking &= self._present
        first: list[int] = []
        later: list[int] = []
        for seat in seats_in(lacking):
            address, calls = members[seat].address, (own < seat) == bool((own + seat) & 1)
            if address not in self._dials:
                self._dials[address] = Backoff(self._agenda.now + (0.0 if calls else EPOCH_S))
            (first if calls else later).append(seat)
        self._random.shuffle(first)
        self._random.shuffle(later)
        self._queue = [*later, *first]

    def _dial_next(self) -> None:
        while self._queue and self._has_room():
            member = self._directory.members.get(self._queue.pop())
            if member is not None and member.name not in self._links.all:
                self._dial(member.address, brief=not self._present >> member.seat & 1)

    def _dial_answered(self) -> None:
        """A hub that was only slow is heard again on its old link meanwhile."""
        now, members = self._agenda.now, self._directory.members
        ripe = [to for to, at in self._answered.items() if now > at + HEARTBEAT_S / 5]
        if not ripe or not self._has_room():
            return
        heard = {link.session.address for link in self._links.all.values() if link.usable}
        near = {members[s].address for s in seats_in(self.wanted & self._directory.known)}
        bridges = len([link for link in self._bridges if link.usable])
        self._random.shuffle(ripe)
        for address in sorted(ripe, key=self._pinging.rank):
            del self._answered[address]
            bridging = bridges >= _BRIDGES or self._under_way() - near
            is_due = address in near or not bridging or self._skips_the_queue(address)
            if address not in heard and self._has_room() and is_due:
                self._dial(address, brief=False)

    def _skips_the_queue(self, address: Address) -> bool:
        """After an outage, a volunteer's one call can wait for seconds behind all the phones. Its
        riders' changes wait with it, so it also calls a crowded box for which it has a ticket.
        """
        is_volunteer = self._directory.own.seat < FIRST_LISTED
        return is_volunteer and self._wire.is_crowded(address) and self._wire.has_ticket(address)

    def _under_way(self) -> set[Address]:
        """Dials on demand have their own budget."""
        return {address for address in self._links.endpoint.dialling if address in self._dials}

    def _has_room(self) -> bool:
        dialling = len(self._under_way())
        if self._agenda.behind:
            return not dialling and self._agenda.now >= self._dialled_at + HEARTBEAT_S
        return dialling < DIALS

    def _dial(self, address: Address, brief: bool) -> None:
        if self._dials.setdefault(address, Backoff(-inf)).allows(self._agenda.now, self._random):
            self._dialled_at = self._agenda.now
            self._links.dial(address, brief)
