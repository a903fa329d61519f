"""Seating new hubs: fog boxes when they call, and willing phones while hubs are few or full."""

from collections.abc import Container, Iterable
from math import inf
from typing import Final

from hivewise.routing.hub.membership.census import FULL, Census
from hivewise.routing.hub.membership.membership import Membership
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.interface import Host
from hivewise.routing.messages import Recruit
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.params import GRACE_S, SPREAD_S
from hivewise.routing.ring import ENOUGH_HUBS, GRID

_ROOM: Final = 2.1
"""The capacity that full hubs want for each question: its visits, and room for uneven spans."""
_GROWTH: Final = 0.6
"""The most that capacity grows in one round. Each helper must be sent its zones' offers."""
_START_S: Final = 30.0
"""A silent volunteer may only be slow to start. To replace it sooner adds to what slows it."""
_RECRUITERS: Final = 32
_STANDBYS: Final = 2


class Volunteers:
    def __init__(self, host: Host, mesh: Mesh, membership: Membership, census: Census) -> None:
        self._agenda, self._mesh, self._membership = host.agenda, mesh, membership
        self._census = census
        self._random = host.random.random
        self._promised: dict[str, tuple[int, float]] = {}
        """The seats offered lately, and until when each is held."""
        self._few_since = self._spare_since = inf
        self._recruit_at = self._busy_until = self._standbys_at = -inf

    @property
    def busy(self) -> bool:
        """Whether hubs are being recruited, or this one is about to retire."""
        return self._agenda.now < self._busy_until + 1.0 or self._spare_since < inf

    def seat(self, link: Neighbour, skip: int = 0) -> None:
        """Passes over so many free seats, which other hubs are filling."""
        now, directory = self._agenda.now, self._mesh.directory
        self._promised = {n: held for n, held in self._promised.items() if held[1] > now}
        seat = directory.free_seat(skip, frozenset([seat for seat, _ in self._promised.values()]))
        self._promised[link.name] = seat, now + GRACE_S
        link.send(Recruit(seat, list(directory.cards.values()), self._mesh.strangers))

    def tick(self, willing: Iterable[Neighbour], agent_of: Container[str]) -> bool:
        """Returns whether this hub should itself retire."""
        mesh, now, own = self._mesh, self._agenda.now, self._membership.card
        cards, asked, capacity = self._census.cards, self._census.asked, self._census.capacity
        rank = [card.name for card in cards].index(own.name)
        # Each phone has one agent, so no two hubs pick the same one.
        phones = _strongest([link for link in willing if link.name in agent_of])
        if now >= self._standbys_at and own.seat < GRID:  # a roster has room for no more
            self._name_standbys(phones)
        self._few_since = min(self._few_since, now) if len(cards) < ENOUGH_HUBS else inf
        full = self._census.load > FULL and not self._agenda.starved  # or its census is stale
        if full and now >= self._recruit_at and rank < _RECRUITERS and not self._awaiting():
            recruiters = min(len(cards), _RECRUITERS)
            silent = [f.card for n, f in mesh.fellows.items() if 0 < mesh.absent_s(n) < _START_S]
            coming = sum([card.capacity for card in silent if card.alias_key])
            wanting = min(_ROOM * asked - capacity - coming, _GROWTH * capacity) / recruiters
            self._add_capacity(phones, wanting, capacity / len(cards) / 2, rank, recruiters)
        # The strongest makes up the numbers, and then the others in turn. Unless it is new or cut
        # off itself, fog boxes may be about to return.
        wait_s = (GRACE_S if mesh.steady else 0.0) + rank * SPREAD_S / 2
        free = [link for link in willing if link.name not in self._promised]
        if free and self._few_since < inf:
            self._busy_until = max(self._busy_until, now)
        if now >= max(self._recruit_at, self._few_since + wait_s):
            free = _strongest(free)
            for link in free[: 1 if rank else ENOUGH_HUBS - len(cards)]:
                self.seat(link)
                self._recruit_at = self._busy_until = now + SPREAD_S / 2
        spare = rank >= ENOUGH_HUBS and 2 * _ROOM * asked < sum([c.capacity for c in cards[:rank]])
        self._spare_since = min(self._spare_since, now) if spare and own.alias_key else inf
        return now > self._spare_since + SPREAD_S

    def _awaiting(self) -> bool:
        """Whether a phone that was lately offered a seat has yet to take it."""
        since, cards = self._agenda.now + GRACE_S - _START_S, self._mesh.directory.cards
        return any(held[1] > since and name not in cards for name, held in self._promised.items())

    def _add_capacity(
        self, phones: list[Neighbour], wanting: float, least: float, rank: int, recruiters: int
    ) -> None:
        """Seats are alike, so a phone with less than `least` would be overrun in one."""
        if wanting > 0:
            self._recruit_at = self._agenda.now + SPREAD_S
        for turn, link in enumerate(phones):
            capacity = 0 if link.hello is None else link.hello.capacity
            # A small need is met by chance, or all recruiters would meet it at once.
            if capacity < least or wanting <= capacity * self._random():
                return
            self.seat(link, rank + turn * (recruiters - 1))
            wanting -= capacity

    def _name_standbys(self, willing: list[Neighbour]) -> None:
        named = self._membership.card.standbys
        addresses = [link.hello.address for link in willing if link.hello]
        if len(named) < _STANDBYS or not set(named) <= set(addresses[: 4 * _STANDBYS]):
            self._membership.name_standbys(tuple([a for a in addresses[:_STANDBYS] if a]))
        self._standbys_at = self._agenda.now + SPREAD_S * (1 + len(self._mesh.order) // 64)


def _strongest(links: list[Neighbour]) -> list[Neighbour]:
    return sorted(links, key=lambda link: -link.hello.capacity if link.hello else 0)
