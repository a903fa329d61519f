"""A hub's advice to a phone on which homes to have: those that keep most of what it knows."""

from collections import Counter
from itertools import accumulate
from math import inf
from typing import Final
from zlib import crc32

from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.interface import Host
from hivewise.routing.labels import is_quorum, is_supermajority
from hivewise.routing.messages import MAX_HOMES, Advice, Advise, Member, Roster, Sync, encode
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.next_hop import FILLING
from hivewise.routing.params import EPOCH_S, HOMES, KEEPERS, ROSTER_HUBS, TRUST_S
from hivewise.routing.ring import VOLUNTEERS, draw, seats_in

FEWEST_HOMES: Final = 2
"""For a phone that only asks, and so finds out by itself that they have died. An expert has `HOMES`
in a city of any size: if it loses them all, nothing can reach it before its next keep-alive."""
EARNS_A_LINK: Final = 15_000
"""The weight that a further home must cover. A context weighs its confidence in thousandths."""
_CAPACITY_A_LINK: Final = 25
"""A phone may earn one link for this much of its capacity."""
_COVERED: Final = 0.1
"""What is left of a zone's weight once one home keeps it."""
_WORTH_A_MOVE: Final = 1.3
"""How much better other homes must be. With less, phones move as hubs' crowds come and go."""
_WORTH_A_FIRST_MOVE: Final = 1.03
"""The same before `init`. The first advice went by the few hubs that had then started."""
_SLIGHTED: Final = 0.6
"""A keeper with less than this share of the best merit is down, untrusted, full or crowded."""
_WIDE: Final = 32
"""A home that keeps one zone in so many saves an asker enough hops to be worth a third link."""
_FIT: Final = 0.1
"""A home with less than this share of the best merit is left in any case."""
_LUCK: Final = 0.05
"""Ties fall differently for each phone, or all would go to the same hub."""
_QUERIES_A_HOME: Final = 300
"""After trouble a hub advises one new home for this much of its capacity. A handshake costs as
much as 13 queries, so fewer would keep hubs behind after a loss."""
_ADVISERS: Final = 8
_SAMPLE: Final = 24
_STANDBYS: Final = 32


class Adviser:
    def __init__(self, host: Host, mesh: Mesh) -> None:
        self._agenda, self._random, self._mesh = host.agenda, host.random, mesh
        self._trouble_at = self._add_at = -inf
        self._gap_s = _QUERIES_A_HOME / host.settings.capacity
        self.deputised = False
        """Whether this hub would be full but for its deputies."""
        self._rosters: dict[int, bytes] = {}
        self._digest, self._counted_at = -1, -inf
        # Of this hub and its neighbours together:
        self._near: list[int] = []
        self._crowd, self._load, self._mostly_phones = 0.0, 0, False
        self._sent: dict[int, int] = {}
        """The phones that each is expected to have gained since."""
        self._named: Counter[int] = Counter()
        self._drawn_from = -1, 0
        self._seats: list[int] = []
        self._shares: list[int] = []

    def tick(self) -> None:
        """A new network's first rush is no trouble, or phones would keep the homes that it gave."""
        if self._mesh.age.initialised and not self._mesh.prompt:
            self._trouble_at = self._agenda.now

    def on_advise(self, link: Neighbour, advise: Advise) -> None:
        """A hub that is behind moves no phone that has homes. The phone will ask again."""
        if not link.open or (advise.homes and self._agenda.behind):
            return
        self._count()
        mesh, capacity = self._mesh, 0 if link.hello is None else link.hello.capacity
        budget = min(HOMES + capacity // _CAPACITY_A_LINK, MAX_HOMES)
        on_map = mesh.ring.place_of
        known = {zone: weight for zone, weight in advise.weights if zone in on_map}
        homes, lasting = self.choose(known, advise, budget, link.name)
        roster = self.roster(link.name)
        fresh = b"" if crc32(roster) == advise.roster else roster
        trusted = [h.name for h in homes if mesh.trust.steady and mesh.has_unbroken_contact(h.seat)]
        link.send(Advice([(home.name, home.address) for home in homes], fresh, trusted, lasting))

    def on_sync(self, link: Neighbour, _: Sync) -> None:
        """Even a hub that is behind gives its roster, which it has ready."""
        if link.open:
            link.send(Advice([], self.roster(link.name)))

    def _count(self) -> None:
        mesh, now = self._mesh, self._agenda.now
        if now < self._counted_at + EPOCH_S / 2:
            return
        links = [link for link in mesh.peers if link.usable and link.seat >= 0]
        hubs = [(link.member, link.phones, link.load) for link in links if link.member is not None]
        hubs.append((mesh.directory.own, mesh.phones, mesh.load))
        hubs = [hub for hub in hubs if mesh.ring.has_place(hub[0].seat)] or hubs
        capacity = max(sum([member.capacity for member, _, _ in hubs]), 1)
        self._counted_at, self._sent, self._near = now, {}, [member.seat for member, _, _ in hubs]
        self._crowd = sum([phones for _, phones, _ in hubs]) / capacity
        self._load = sum([member.capacity * load for member, _, load in hubs]) // capacity
        self._mostly_phones = 2 * sum([bool(hub[0].alias_key) for hub in hubs]) > len(hubs)

    def choose(
        self, weights: dict[int, int], advise: Advise, budget: int, phone: str
    ) -> tuple[list[Member], bool]:
        """The phone stays where it is unless a fresh choice is clearly better.

        Also returns whether the choice will last: no keeper was passed over for a passing reason.
        """
        mesh, now = self._mesh, self._agenda.now
        full = self._load > FILLING or self.deputised
        if self._mostly_phones or full:
            # A detour through a phone takes a quarter of the deadline, and one through a full hub
            # is refused, so the phone links to the whole ring.
            sample = self._sample(_SAMPLE)
            weights = {zone: weight // 4 for zone, weight in weights.items()}
            weights.update({zone: weights.get(zone, 0) + EARNS_A_LINK for zone in sample})
            budget = 2 * HOMES
        had = [mesh.seat_of(name) for name in advise.homes]
        left = [seat for seat in had if seat in mesh.directory.members and mesh.is_present(seat)]
        rationed = now < self._trouble_at + TRUST_S and not (self._mostly_phones or full)
        if rationed and left and now < self._add_at:
            return [mesh.directory.members[seat] for seat in left], False
        far = {zone for zone in weights if any(map(mesh.is_far, mesh.ring.keepers(zone)))}
        if far and not (advise.expert or full):
            weights = self._quietest(weights, far)
        keepers = [seat for zone in weights for seat in mesh.ring.keepers(zone)]
        merits = self._merits([*keepers, *had, *self._strangers(), mesh.seat], advise, phone)
        best = max(merits.values(), default=0.0)
        staying = [seat for seat in had if merits.get(seat, 0.0) > _FIT * best]
        # A new agent delivers everything again. That is dear for far keepers, and for full hubs.
        agent = [seat for seat in had[:1] if far and seat in staying]
        agent = [seat for seat in had[:1] if seat in merits] if self._load > FILLING else agent
        wide = mesh.directory.seating.count <= KEEPERS * _WIDE
        least = HOMES if wide or advise.expert else FEWEST_HOMES
        homes, worth = self._cover(weights, merits, least, budget, staying + agent, agent)
        if staying and not rationed:
            fresh, fresh_worth = self._cover(weights, merits, least, budget, agent, agent)
            margin = _WORTH_A_MOVE if mesh.age.initialised else _WORTH_A_FIRST_MOVE
            homes = fresh if fresh_worth > margin * worth else homes
        if full and not self._mostly_phones:
            homes = self._fill_out([seat for seat in had if seat in merits], homes, merits)
        for seat in homes if had or advise.expert else homes[:1]:  # a new phone dials only one
            if seat not in had:
                self._add_at = max(self._add_at, now) + self._gap_s * bool(rationed and left)
                # Until its next heartbeat, expect that other hubs advise the same.
                self._sent[seat] = self._sent.get(seat, 0) + min(len(self._near), _ADVISERS)
        slighted = any(merits.get(seat, 0.0) < _SLIGHTED * best for seat in keepers)
        return [mesh.directory.members[s] for s in homes], not (slighted or rationed or full)

    def _sample(self, count: int) -> list[int]:
        zones = self._mesh.ring.zones
        return zones[:: -(-len(zones) // count)]

    def _quietest(self, weights: dict[int, int], far: set[int]) -> dict[int, int]:
        """One zone, by preference one that few phones have named. This hub cannot see far crowds.

        An agent must be near its phones' roads, so that they share its checks and batches. But most
        phones know the centre, and would all go to its keepers.
        """
        self._named.update(far)
        zones = sorted(far)
        zone = self._random.choices(zones, [self._named[z] ** -2 for z in zones])[0]
        return {zone: weights[zone]}

    def _fill_out(self, homes: list[int], best: list[int], merits: dict[int, float]) -> list[int]:
        """Among full hubs a phone only adds homes: for the zones that it lacks, then the `best`."""
        keepers = self._mesh.ring.keepers
        gaps = [keepers(zone) for zone in self._sample(4 * _SAMPLE)]
        homes = homes or best
        while len(homes) < MAX_HOMES:
            gaps = [seats for seats in gaps if not any(seat in homes for seat in seats)]
            gains = Counter([seat for seats in gaps for seat in seats if seat in merits])
            if not gains:
                break
            homes.append(max([(gain, s in best, merits[s], s) for s, gain in gains.items()])[-1])
        others = [seat for seat in best if seat not in homes]
        return homes + others[: max(3 * HOMES - len(homes), 0)]

    def roster(self, phone: str) -> bytes:
        """Phones get different parts of a long list, and each the same part from every hub."""
        directory = self._mesh.directory
        members, seats = directory.members, directory.seating.shuffled
        if self._digest != directory.digest + directory.edition:
            self._digest, self._rosters = directory.digest + directory.edition, {}
        part = crc32(phone.encode()) % (-(-len(seats) // ROSTER_HUBS) or 1)
        if part not in self._rosters:
            start = part * ROSTER_HUBS
            known = [seat for seat in seats[start:] + seats[:start] if seat in members]
            drawn = draw(known, directory.seating.lists)
            drawn += seats_in(directory.known & VOLUNTEERS)  # absent ones may be serving a cut
            standbys = sorted({one for seat in drawn for one in members[seat].standbys})
            self._rosters[part] = encode(
                Roster(
                    [(seat, members[seat].address) for seat in drawn],
                    [address for _, address in standbys[-_STANDBYS:]],
                    is_supermajority(directory.known, directory.seating.lists),
                    directory.edition,
                    is_quorum(directory.known, directory.seating.lists[:1]),
                )
            )
        return self._rosters[part]

    def _strangers(self) -> list[int]:
        """A few of all the hubs, by their capacities. A seed's neighbours would soon be crowded."""
        directory, present = self._mesh.directory, self._mesh.ring.present
        if self._drawn_from != (directory.digest, present):
            self._drawn_from = directory.digest, present
            seats = [s for s in directory.members if present >> s & 1 or s == self._mesh.seat]
            self._seats = [seat for seat in seats if self._mesh.ring.has_place(seat)] or seats
            self._shares = list(
                accumulate([directory.members[s].capacity + 1 for s in self._seats])
            )
        return self._random.choices(self._seats, cum_weights=self._shares, k=2 * HOMES)

    def _merits(self, seats: list[int], advise: Advise, phone: str) -> dict[int, float]:
        mesh = self._mesh
        merits: dict[int, float] = {}
        for seat in dict.fromkeys(seats):
            member = mesh.directory.members.get(seat)
            if member is None or member.name == phone or member.name in advise.failed:
                continue
            if mesh.is_present(seat):
                luck = crc32(f"{phone} {member.name}".encode()) * 2654435761 % 1024 / 1024
                coming = 0 if member.name in advise.homes else self._sent.get(seat, 0)
                merits[seat] = self._merit(member, coming) * (1 - _LUCK * luck)
        return merits

    def _merit(self, member: Member, coming: int) -> float:
        """Fast, trusted hubs with room are better."""
        mesh, fair = self._mesh, self._crowd * member.capacity
        trusted, load, phones = mesh.trust.steady, mesh.load, mesh.phones
        if (link := mesh.linking.by_seat.get(member.seat)) is not None:
            trusted, load, phones = link.trusted, link.load, link.phones
        elif member.seat != mesh.seat:
            trusted, load, phones = trusted and mesh.has_unbroken_contact(member.seat), 0, int(fair)
        crowded = (phones + coming) / (fair + HOMES)
        full = load / max(self._load, FILLING)  # when all are full, a move gains nothing
        merit = 1 / (1 + (crowded / 2) ** 3 + full**6)
        return merit * (0.2 if member.alias_key else 1.0) * (1.0 if trusted else 0.25)

    def _cover(
        self,
        weights: dict[int, int],
        merits: dict[int, float],
        least: int,
        budget: int,
        staying: list[int],
        first: list[int],
    ) -> tuple[list[int], float]:
        """Greedily, those `staying` first. Homes beyond the first few must earn their place."""
        left = {zone: float(weight) for zone, weight in weights.items()}
        zones_of: dict[int, list[int]] = {seat: [] for seat in merits}
        for zone in left:
            for seat in self._mesh.ring.keepers(zone):
                if seat in zones_of:
                    zones_of[seat].append(zone)
        spare = 1 + _COVERED * sum(left.values())  # what a home is worth that keeps none of it
        homes: list[int] = []
        worth = 0.0
        while len(homes) < budget:
            gains = {seat: sum([left[zone] for zone in zones]) for seat, zones in zones_of.items()}
            if len(homes) >= least:
                spare = 0.0
                gains = {
                    seat: gain
                    for seat, gain in gains.items()
                    if gain >= (EARNS_A_LINK / 4 if seat in staying else EARNS_A_LINK)
                }
            if not gains:
                break
            _, _, value, seat = max(
                [
                    (seat in first, seat in staying, (gain + spare) * merits[seat], seat)
                    for seat, gain in gains.items()
                ]
            )
            for zone in zones_of.pop(seat):
                left[zone] = min(left[zone], EARNS_A_LINK) * _COVERED
            homes.append(seat)
            worth += value
        return homes, worth
