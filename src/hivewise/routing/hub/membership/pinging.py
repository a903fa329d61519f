"""A hub's search for the hubs that are missing. `linking.py` dials those that answer.

Any one pair of hubs may be all that joins two groups, and must be found within the grace. Dead
boxes would make that search endless for the large group, so only a group with under two thirds
of the list does it. On a long list it searches its own 512 seats in that way, and pings other
hubs at random.
"""

from collections import deque
from math import inf
from typing import Final

from hivewise.links.wire import Address
from hivewise.routing.hub.membership.directory import Directory
from hivewise.routing.interface import Host
from hivewise.routing.params import EPOCH_S, HEARTBEAT_S, PING_S, SWEEP_S, SWEPT_SEATS, TRUST_S
from hivewise.routing.ring import FIRST_LISTED, VOLUNTEERS, seats_in
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.neighbours import Links
from hivewise.routing.rule import has_two_thirds

PINGS_A_SECOND: Final = 24
"""To its missing neighbours and seeds, and to a few other hubs."""
_FIRST_ROUND_S: Final = EPOCH_S + SWEEP_S
"""The hubs of the epoch that a cut interrupted seem present for an epoch longer than the rest."""


class Pinging:
    def __init__(
        self, host: Host, links: Links, directory: Directory, strangers: list[Address]
    ) -> None:
        self._agenda, self._random, self._seeds = host.agenda, host.random, host.settings.seeds
        self._links, self._directory = links, directory
        self._strangers = strangers
        """Where hubs were by a phone's roster: its own before it stepped up, or a seed's."""
        self._pings: deque[Address] = deque()
        self._round_at = self._pinged_at = self._most_at = -inf
        self.answered_at = self._lonely_at = self._swept_at = host.agenda.now
        self._next_seat = 0
        self._no_hub_until: dict[Address, float] = {}

    def found_no_hub(self, address: Address) -> None:
        """A seed or a former volunteer may be a mere phone, which every hub would keep calling."""
        self._no_hub_until[address] = self._agenda.now + TRUST_S

    def tick(
        self, present: int, with_most: bool, wanted: int, by_seat: dict[int, Neighbour]
    ) -> None:
        now = self._agenda.now
        absent = self._directory.known & ~present & ~(VOLUNTEERS if with_most else 0)
        if not self._pings and now >= self._round_at:
            self._round_at = now + (PING_S if with_most else EPOCH_S)
            spared = self._left_to_others() & ~wanted if with_most and by_seat else 0
            missing = self._missing(absent & ~spared, with_most, wanted, by_seat)
            self._pings = deque([*self._unmet_seeds(present | spared, with_most), *missing])
        due = int(min(now - self._pinged_at, HEARTBEAT_S) * PINGS_A_SECOND)
        for _ in range(min(due, len(self._pings))):
            self._pinged_at = now
            self._links.ping(self._pings.popleft())
        if with_most and has_two_thirds(present, [self._directory.seating.listed]):
            self._most_at = now
        # Hubs that answer are being dialled, or are too busy to take calls. Pings help neither.
        # But they may have been cut off with this one, so the first round after a cut goes on.
        answered = self._most_at + _FIRST_ROUND_S < now < self.answered_at + SWEEP_S
        if with_most or self._agenda.behind or answered:
            self._lonely_at = now
        if self._agenda.listened_s(self._lonely_at) > HEARTBEAT_S:
            self._sweep(absent & ~wanted & ~VOLUNTEERS)
        self._swept_at = now

    def rank(self, address: Address) -> tuple[bool, int]:
        """Lowest for the likeliest hub. A roster has its listed hubs before its standbys."""
        if address not in self._strangers:
            return False, 0
        return not self._may_be_hub(address), self._strangers.index(address)

    def _may_be_hub(self, address: Address) -> bool:
        return self._agenda.now >= self._no_hub_until.get(address, -inf)

    def _left_to_others(self) -> int:
        """All but its own 512 seats and another 512. Whoever pings a hub dials it once it is back,
        and that must not be the whole city.
        """
        last = (self._directory.known.bit_length() - 1 - FIRST_LISTED) // SWEPT_SEATS
        own = max(self._directory.own.seat - FIRST_LISTED, 0) // SWEPT_SEATS
        other, part = self._random.randint(0, last) if last > 0 else own, (1 << SWEPT_SEATS) - 1
        return ~(part << own * SWEPT_SEATS | part << other * SWEPT_SEATS) << FIRST_LISTED

    def _sweep(self, hubs: int) -> None:
        """Goes once round its part of the seats in each `SWEEP_S`. Each hub begins at its own."""
        directory, now, own = self._directory, self._agenda.now, self._directory.own.seat
        first = FIRST_LISTED + max(own - FIRST_LISTED, 0) // SWEPT_SEATS * SWEPT_SEATS
        seats = max(min(directory.known.bit_length() - first, SWEPT_SEATS), 1)
        count = int(min(now - self._swept_at, HEARTBEAT_S) / SWEEP_S * seats) + 1
        for _ in range(count if hubs else 0):
            self._next_seat = (self._next_seat + 1) % seats
            if hubs >> (seat := first + (self._next_seat + own) % seats) & 1:
                self._links.ping(directory.members[seat].address)

    def _missing(
        self, absent: int, with_most: bool, wanted: int, by_seat: dict[int, Neighbour]
    ) -> list[Address]:
        members = self._directory.members
        silent = [s for s, link in by_seat.items() if not link.usable and wanted >> s & 1]
        seats = [*{*[s for s in seats_in(absent & wanted) if s not in by_seat], *silent}]
        others = [*seats_in(absent & ~wanted)]
        most = PINGS_A_SECOND // 4 if with_most and by_seat else PINGS_A_SECOND
        seats += self._random.sample(others, min(len(others), most))
        hubs = [members[seat] for seat in seats if seat in members]
        addresses = [
            h.address for h in hubs if h.seat >= FIRST_LISTED or self._may_be_hub(h.address)
        ]
        self._random.shuffle(addresses)
        return addresses

    def _unmet_seeds(self, present: int, with_most: bool) -> list[Address]:
        """A seed that was wiped knows nobody, and one with a new list is a hub unheard of."""
        directory = self._directory
        # A new hub is taken to hear most hubs for a moment, whoever it has met.
        met = self._strangers and with_most and directory.seating.count
        if met and has_two_thirds(directory.known, directory.seating.lists):
            self._strangers.clear()
        seeds = {*self._seeds, *self._strangers}
        seats = directory.seats_at(seeds)
        seeds = {to for to in seeds if not with_most or self._may_be_hub(to)}
        return sorted([to for to in seeds if to not in seats or not present >> seats[to] & 1])
