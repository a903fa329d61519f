"""Which homes a phone should have: hubs that keep many of the zones that it knows, and have room.

So phones that drive the same roads gather at the same hubs, which can answer most of their
questions, and ask them directly. A box's share of them follows its capacity. Where the hubs are
phones, each hop takes a quarter of the deadline. A phone then has enough homes to keep every zone
between them. journal/value.md has the other rules that were tried.
"""

from bisect import bisect_left
from collections import Counter
from functools import partial
from itertools import groupby, product
from math import inf, log
from statistics import fmean, median, median_low
from typing import Final
from zlib import crc32

from hivewise.links.wire import Address
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.membership.volunteers import is_relieved
from hivewise.routing.hub.placement.keepers import Keepers
from hivewise.routing.hub.placement.next_hop import Ways
from hivewise.routing.interface import Host
from hivewise.routing.params import EPOCH_S, GRACE_S, HOMES, PRESENT_S
from hivewise.routing.records import MOST_HOMES
from hivewise.routing.rpc.load import FILLING, FULL
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.pressure import STRAINED, Backoff

_SPREAD: Final = 2654435761
"""Multiplying by this spreads checksums that are nearly alike."""
_LIGHTER: Final = 15
"""A box has more room if its load is so much lower."""
_CROWD: Final = 10
"""A box with so many phones over its share gets no more."""
_KNOWN_ZONES: Final = 24
_LIKENESS: Final = 10
"""A hub's odds rise by this power of the phone's zones that it keeps. With less, similar phones
part. With more, capacity would only break ties."""
_UNASKED: Final = 1 / 16
"""The share of check-ins that are advised anyway. So hubs that return get phones back gradually."""


class Advice:
    def __init__(self, host: Host, members: Membership, keepers: Keepers, ways: Ways) -> None:
        self._host, self._members, self._keepers, self._ways = host, members, keepers, ways
        self._arcs_for, self._starts = (0, 0, 0), list[int]()
        self._calls = Backoff(-inf, GRACE_S / 2)
        self._surveyed_at, self._usual_load, self._density, self._mean = -inf, 0, 0.0, 0.0
        """The last two are phones for each unit of capacity: the median, and the mean if more."""
        self._needs_young = False
        """Whether the steady boxes would be strained if they had everyone's load. A phone then does
        better at a young box, which labels, than in the crowd at a steady one."""

    def is_due(self) -> bool:
        """Whether to advise a phone that has not asked. Each move costs a handshake."""
        members = self._members
        if self._host.agenda.listened_s(-inf) < PRESENT_S:  # what it knows of the others is stale
            return False
        if (crowd := self._crowd()) and self._host.random.random() * members.phones < crowd:
            return True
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

    def calls_phones(self) -> bool:
        """Whether to have them all check in. Those that joined a seed before it knew the other
        boxes may be at rest for minutes. Ever less often, since some may reach no other.
        """
        now = self._host.agenda.now
        if not self._crowd():
            self._calls = Backoff(now, GRACE_S / 2)
            return False
        return not self._members.is_strained and self._calls.allows(now, self._host.random, inf)

    def _crowd(self) -> float:
        """How many of its phones to hand over at once: those beyond twice the mean. When most boxes
        have just come back the median is nought, and every phone would move together.
        """
        self._survey()
        members = self._members
        crowd = members.phones - _CROWD - 2 * self._mean * self._capacity(members.seat)
        return crowd if crowd > 0 and self._lighter(members.seat) else 0.0

    def homes(self, phone: str, known: list[int]) -> list[tuple[int, Address]]:
        """The best first. A live phone needs several, since a question may have visited one."""
        self._survey()
        luck, zones = crc32(phone.encode()), self._host.city.zones
        most = 1 if self._members.forming else HOMES if self._members.has_boxes else MOST_HOMES
        wanted = (HOMES * known[:most])[:most] + [zones[luck * n % len(zones)] for n in (1, 7, 49)]
        seats = self._cover(wanted[0]) if most == MOST_HOMES else []
        choices = [known[:_KNOWN_ZONES]] * HOMES * (most == HOMES) + [[zone] for zone in wanted]
        for choosy, some in product((True, False), choices):  # any steady hub beats a young keeper
            if len(seats) >= most:
                break
            unkept = [zone for zone in some if set(seats).isdisjoint(self._keepers.of(zone))]
            fit = self._fit(unkept or some, seats)
            draws = [
                (self._draw(luck, seat) / count**_LIKENESS, seat)
                for seat, count in fit.items()
                if not (choosy and self._doubt(seat))
            ]
            seats += [max(draws)[1]] if draws else []
        seats.sort(key=self._doubt)
        if seats and (lighter := self._lighter(seats[0])):
            own = self._members.seat
            first = own if own in lighter else max(lighter, key=partial(self._draw_by_room, luck))
            seats = list(dict.fromkeys([first, *seats]))[:most]
        directory = self._members.directory
        return [
            (seat, directory[seat].address) for seat in seats[:MOST_HOMES] or [self._members.seat]
        ]

    def _neighbours(self) -> list[Neighbour]:
        directory = self._members.directory
        return [link for link in self._members.peers if link.usable and link.seat in directory]

    def _survey(self) -> None:
        """What is usual among this hub and its neighbours. A median ignores a few crowds."""
        members, now = self._members, self._host.agenda.now
        if now >= self._surveyed_at + EPOCH_S:
            hubs = [(link.seat, link.phones, link.load) for link in self._neighbours()]
            hubs.append((members.seat, members.phones, members.load))
            densities = [phones / self._capacity(seat) for seat, phones, _ in hubs]
            self._density, self._mean = median(densities), max(fmean(densities), median(densities))
            self._usual_load, self._surveyed_at = median_low([hub[2] for hub in hubs]), now
            work = sum([load * self._capacity(seat) for seat, _, load in hubs])
            steady = [hub[0] for hub in hubs if not members.is_young(hub[0])] or [members.seat]
            room = STRAINED * sum([self._capacity(seat) for seat in steady])
            self._needs_young = members.has_boxes and work > room

    def _capacity(self, seat: int) -> int:
        """A box whose seat a list has just struck is no longer in its own directory."""
        member = self._members.directory.get(seat)
        return 1 if member is None else member.capacity + 1

    def _share(self, seat: int) -> float:
        """How many phones it should have."""
        return self._density * self._capacity(seat)

    def _lighter(self, seat: int) -> list[int]:
        """The boxes with far more room than that one, if it is over half full or has a crowd of
        phones. Riders who all know the same roads would otherwise fill those roads' keepers.
        """
        members, load = self._members, self._load(seat)
        phones = {link.seat: link.phones for link in self._neighbours()}
        phones[members.seat], slack = members.phones, 1.5 if seat == members.seat else 1.2
        if 2 * load >= FULL:
            most = max(min(load - _LIGHTER, STRAINED), min(load - 20, FILLING))
            seats = [one for one in phones if self._load(one) < most]
        elif phones.get(seat, 0) > _CROWD + slack * self._share(seat):
            seats = [s for s in phones if phones[s] <= self._share(s) and 2 * self._load(s) < FULL]
        else:
            return []
        return [one for one in seats if members.has_boxes and self._doubt(one) <= self._doubt(seat)]

    def _load(self, seat: int) -> int:
        """If a far hub were taken to be idle, a full one would hand it phones in any crowd."""
        if seat == self._members.seat:
            return self._members.load
        link, now = self._ways.link_to(seat), self._host.agenda.now
        if link is None or (link.on_demand and now > link.load_at + PRESENT_S):
            return self._usual_load
        return link.load

    def _cover(self, first: int) -> list[int]:
        """Few hubs that keep every zone between them, going round from the `first`."""
        zones, seats = self._arcs(), list[int]()
        start = bisect_left(zones, first)
        zones = [first, *zones[start:], *zones[:start]]
        for place, zone in enumerate(zones):
            kept = any(seat in seats for seat in self._keepers.of(zone))
            if not kept and (fit := self._fit([zone], seats)):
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

    def _fit(self, zones: list[int], taken: list[int]) -> Counter[int]:
        """Their other keepers that are there, each with how many of them it keeps. If some are
        neither young nor full, only those.
        """
        members = self._members
        counts = Counter([seat for zone in zones for seat in self._keepers.of(zone)])
        seats = [seat for seat in counts if seat in members.directory and seat not in taken]
        seats = [s for s in seats if members.is_present(s) and not is_relieved(members, s)]
        choice = [seat for seat in seats if not self._doubt(seat) and self._load(seat) < FILLING]
        choice = choice or [seat for seat in seats if not members.is_late(seat)] or seats
        return Counter({seat: counts[seat] for seat in choice})

    def _doubt(self, seat: int) -> int:
        """Before `init` all are young, but only linked ones say so. The rest would seem better."""
        members = self._members
        shaky = members.is_flapping(seat) or members.is_late(seat)
        shuns_young = members.initialised and not self._needs_young
        return 2 if shaky else int(shuns_young and members.is_young(seat))

    def _reach(self, zones: list[int], seat: int) -> int:
        """How many of these it keeps, from the first on."""
        for count, zone in enumerate(zones):
            if seat not in self._keepers.of(zone):
                return count
        return len(zones)

    def _draw(self, luck: int, seat: int) -> float:
        """Rendezvous hashing: each hub wins phones in proportion to its capacity."""
        share = ((crc32(b"%d" % seat, luck) * _SPREAD >> 8) % 65521 + 1) / 65522
        return log(share) / self._capacity(seat)

    def _draw_by_room(self, luck: int, seat: int) -> float:
        return self._draw(luck, seat) / (FULL - self._load(seat))
