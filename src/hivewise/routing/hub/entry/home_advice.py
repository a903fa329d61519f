"""Which homes a phone should have: keepers of the zones that it knows best.

So phones that drive the same roads gather at the same hubs, which can answer most of their
questions, and ask them directly. Where the hubs are phones, each hop takes a quarter of the
deadline. A phone then has enough homes to keep every zone between them.
"""

from bisect import bisect_left
from functools import partial
from itertools import groupby, product
from math import inf
from typing import Final
from zlib import crc32

from hivewise.links.wire import Address
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.membership.volunteers import is_relieved
from hivewise.routing.hub.placement.keepers import Keepers
from hivewise.routing.hub.placement.next_hop import Ways
from hivewise.routing.interface import Host
from hivewise.routing.params import HOMES, PRESENT_S
from hivewise.routing.records import MOST_HOMES
from hivewise.routing.rpc.load import FILLING, FULL, load_of
from hivewise.routing.rpc.pressure import STRAINED

_SPREAD: Final = 2654435761
"""Multiplying by this spreads checksums that are nearly alike."""
_LIGHTER: Final = 15
_CROWD: Final = 10
"""A box has more room if its load is so much lower. One with so many phones over the mean gets no
more, and with a third more again it hands some over."""
_UNASKED: Final = 1 / 16
"""The share of check-ins that are advised anyway. So hubs that return get phones back gradually."""


class Advice:
    def __init__(self, host: Host, members: Membership, keepers: Keepers, ways: Ways) -> None:
        self._host, self._members, self._keepers, self._ways = host, members, keepers, ways
        self._arcs_for, self._starts = (0, 0, 0), list[int]()

    def is_due(self) -> bool:
        """Whether to advise a phone that has not asked. Each move costs a handshake."""
        members = self._members
        if self._host.agenda.listened_s(-inf) < PRESENT_S:  # what it knows of the others is stale
            return False
        if self._host.agenda.behind:
            return self._host.random.random() < 4 * _UNASKED and bool(self._lighter(members.seat))
        # It hands over its surplus in one round of check-ins, if others have plenty of room.
        surplus = members.load >= FILLING and self._host.random.random() * members.load > STRAINED
        if surplus and any(2 * self._load(seat) < FULL for seat in self._lighter(members.seat)):
            return True
        young = members.is_young(members.seat)  # then it may know few others, unless all are new
        due = not members.initialised if young else self._host.random.random() < _UNASKED
        due &= 2 * members.load < FILLING or (
            members.load >= STRAINED and bool(self._lighter(members.seat))
        )
        return due or is_relieved(members, members.seat)

    def homes(self, phone: str, known: list[int]) -> list[tuple[int, Address]]:
        """The best first. A live phone needs several, since a question may have visited one."""
        luck, zones = crc32(phone.encode()), self._host.city.zones
        most = 1 if self._members.forming else HOMES if self._members.has_boxes else MOST_HOMES
        wanted = (HOMES * known[:most])[:most] + [zones[luck * n % len(zones)] for n in (1, 7, 49)]
        seats = self._cover(wanted[0]) if most == MOST_HOMES else []
        for choosy, zone in product((True, False), wanted):  # any steady hub beats a young keeper
            fit = self._fit(zone, seats) if len(seats) < most else []
            if fit := [seat for seat in fit if not (choosy and self._doubt(seat))]:
                seats.append(max(fit, key=partial(self._draw, luck)))
        seats.sort(key=self._doubt)
        if seats and (lighter := self._lighter(seats[0])):
            own = self._members.seat
            first = own if own in lighter else max(lighter, key=partial(self._draw, luck))
            seats = list(dict.fromkeys([first, *seats]))[:most]
        directory = self._members.directory
        return [
            (seat, directory[seat].address) for seat in seats[:MOST_HOMES] or [self._members.seat]
        ]

    def _lighter(self, seat: int) -> list[int]:
        """The boxes with far more room than that one, if it is over half full or has a crowd of
        phones. Riders who all know the same roads would otherwise fill those roads' keepers.
        """
        members, load = self._members, self._load(seat)
        phones = {
            link.seat: link.phones for link in members.peers if link.usable and link.seat >= 0
        }
        phones[members.seat] = members.phones
        mean = sum(phones.values()) / len(phones)
        if 2 * load >= FULL:
            most = max(min(load - _LIGHTER, STRAINED), min(load - 20, FILLING))
            seats = [one for one in phones if self._load(one) < most]
        elif phones.get(seat, 0) > _CROWD + mean * (1.3 if seat == members.seat else 1.0):
            seats = [one for one in phones if phones[one] < mean and 2 * self._load(one) < FULL]
        else:
            return []
        return [one for one in seats if members.has_boxes and self._doubt(one) <= self._doubt(seat)]

    def _load(self, seat: int) -> int:
        link, now = self._ways.link_to(seat), self._host.agenda.now
        return (
            self._members.load if seat == self._members.seat else load_of(link, now) if link else 0
        )

    def _cover(self, first: int) -> list[int]:
        """Few hubs that keep every zone between them, going round from the `first`."""
        zones, seats = self._arcs(), list[int]()
        start = bisect_left(zones, first)
        zones = [first, *zones[start:], *zones[:start]]
        for place, zone in enumerate(zones):
            kept = any(seat in seats for seat in self._keepers.of(zone))
            if not kept and (fit := self._fit(zone, seats)):
                seats.append(max(fit, key=partial(self._reach, zones[place:])))
        return seats

    def _arcs(self) -> list[int]:
        """The first zone of each run that has the same keepers."""
        ring, zones = self._members.ring, self._host.city.zones
        if (state := (ring.present, ring.seating.number, len(zones))) != self._arcs_for:
            self._arcs_for = state
            self._starts = [next(run) for _, run in groupby(zones, self._keepers_of)]
        return self._starts

    def _keepers_of(self, zone: int) -> set[int]:
        return set(self._keepers.of(zone))

    def _fit(self, zone: int, taken: list[int]) -> list[int]:
        """Its other keepers that are there. If some are neither young nor full, only those."""
        members, choice = self._members, []
        seats = [seat for seat in self._keepers.of(zone) if seat in members.directory]
        seats = [seat for seat in seats if seat not in taken and members.is_present(seat)]
        seats = [seat for seat in seats if not is_relieved(members, seat)]
        for seat in seats:
            if not self._doubt(seat) and self._load(seat) < FILLING:
                choice.append(seat)
        return choice or [seat for seat in seats if not members.is_late(seat)] or seats

    def _doubt(self, seat: int) -> int:
        shaky = self._members.is_flapping(seat) or self._members.is_late(seat)
        return 2 if shaky else int(self._members.is_young(seat))

    def _reach(self, zones: list[int], seat: int) -> int:
        """How many of these it keeps, from the first on."""
        for count, zone in enumerate(zones):
            if seat not in self._keepers.of(zone):
                return count
        return len(zones)

    def _draw(self, luck: int, seat: int) -> float:
        """Rendezvous hashing: each hub wins phones in proportion to its capacity."""
        share = ((crc32(b"%d" % seat, luck) * _SPREAD >> 8) % 65521 + 1) / 65522
        return float(share ** (1 / (self._members.directory[seat].capacity + 1)))
