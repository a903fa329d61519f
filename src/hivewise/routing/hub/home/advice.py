"""A hub's advice to a phone on which homes to have: those that keep most of what it knows."""

from math import inf
from typing import Final
from zlib import crc32

from msgspec import msgpack

from hivewise.routing.hub.membership.census import FULL, Census
from hivewise.routing.hub.membership.membership import Membership
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.interface import Host
from hivewise.routing.messages import MAX_HOMES, Advice, Advise, Card, Roster
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.ring import GRID

HOMES: Final = 3
EARNS_A_LINK: Final = 15_000
"""The weight that a further home must cover. A context weighs its confidence in thousandths."""
_CAPACITY_A_LINK: Final = 100
"""A phone may earn one link for this much of its capacity."""
_COVERED: Final = 0.1
"""What is left of a zone's weight once one home keeps it."""
_WORTH_A_MOVE: Final = 1.3
"""How much better other homes must be, since a move costs handshakes and deliveries."""
_FIT: Final = 0.1
"""A home with less than this share of the best merit is left in any case."""
_LUCK: Final = 0.05
"""Ties fall differently for each phone, or all would go to the same hub."""
_ADVISERS: Final = 8
_SAMPLE: Final = 24
ROSTER_HUBS: Final = 256
"""A phone that can reach any of this many hubs will find it."""
ROSTER_STANDBYS: Final = 32


class Adviser:
    def __init__(self, host: Host, mesh: Mesh, membership: Membership, census: Census) -> None:
        self._agenda, self._random, self._zones = host.agenda, host.random, host.city.zones
        self._mesh, self._membership, self._census = mesh, membership, census
        self._roster, self._roster_at, self._roster_of = b"", -inf, -1

    def on_advise(self, link: Neighbour, advise: Advise) -> None:
        capacity = 0 if link.hello is None else link.hello.capacity
        budget = min(HOMES + capacity // _CAPACITY_A_LINK, MAX_HOMES)
        homes = self.choose(dict(advise.weights), advise, budget, link.name)
        roster = self.roster()
        fresh = b"" if crc32(roster) == advise.roster else roster
        links = [self._mesh.link_to(card.name) for card in homes]
        trusted = [other.name for other in links if other is not None and other.trusted]
        link.send(Advice([(card.name, card.address) for card in homes], fresh, trusted))

    def choose(
        self, weights: dict[int, int], advise: Advise, budget: int, phone: str
    ) -> list[Card]:
        if self._census.mostly_phones or self._census.scarce:
            # A detour through a phone takes a quarter of the deadline, so link to the whole line.
            sample = self._zones[:: -(-len(self._zones) // _SAMPLE)]
            weights = {zone: weight // 4 for zone, weight in weights.items()}
            weights.update({zone: weights.get(zone, 0) + EARNS_A_LINK for zone in sample})
            budget = 2 * HOMES + 2 * self._census.scarce
        cards = self._mesh.directory.cards
        homes = self._plan(weights, advise, budget, phone)
        for name in homes:  # until its next pulse, expect that other hubs have advised the same
            if name not in advise.homes and (fellow := self._mesh.fellows.get(name)) is not None:
                fellow.phones += min(len(self._census.cards), _ADVISERS)
        return [cards[name] for name in homes]

    def _plan(self, weights: dict[int, int], advise: Advise, budget: int, phone: str) -> list[str]:
        """The phone stays where it is unless a fresh choice is clearly better."""
        merits = self._candidates(list(weights), advise, phone)
        least = _FIT * max(merits.values(), default=0.0)
        # A new agent delivers everything again, and full hubs can do without that.
        full = self._census.scarce or self._census.load > FULL
        agent = [name for name in advise.homes[:1] if full and name in merits]
        staying = [name for name in advise.homes if merits.get(name, 0.0) > least] + agent
        kept, worth = self._cover(weights, merits, budget, staying, agent)
        if len(self._mesh.order) > GRID and len(staying) >= HOMES and not self._census.scarce:
            return kept  # a move is posted to dozens of keepers there, and saves one short hop
        fresh, fresh_worth = self._cover(weights, merits, budget, agent, agent)
        return fresh if fresh_worth > _WORTH_A_MOVE * worth else kept

    def roster(self) -> bytes:
        """The same on hubs whose directories agree, so that phones seldom need it again."""
        made_from = self._mesh.directory.digest + len(self._mesh.strangers)
        if made_from != self._roster_of and self._agenda.now > self._roster_at + 1.0:
            self._roster_of = made_from
            seats = self._mesh.directory.seats
            cards = [seats[seat] for seat in sorted(seats)]
            hubs = [card.address for card in cards[:: -(-len(cards) // ROSTER_HUBS) or 1]]
            standbys = [c.standbys[n] for n in range(4) for c in cards if n < len(c.standbys)]
            roster = Roster(hubs + self._mesh.strangers, standbys[:ROSTER_STANDBYS])
            self._roster, self._roster_at = msgpack.encode(roster), self._agenda.now
        return self._roster

    def _candidates(self, zones: list[int], advise: Advise, phone: str) -> dict[str, float]:
        mesh, directory = self._mesh, self._mesh.directory
        names = [name for zone in zones for name in directory.keepers(zone)]
        near = self._census.cards
        others = self._random.sample(near, min(len(near), 2 * HOMES))
        names += [*advise.homes, *[card.name for card in others]]
        merits: dict[str, float] = {}
        for name in dict.fromkeys([*names, self._membership.card.name]):
            card = directory.cards.get(name)
            if card is None or card.gone or name == phone or name in advise.failed:
                continue
            if not mesh.unreachable(name):
                luck = crc32(f"{phone} {name}".encode()) * 2654435761 % 1024 / 1024
                merits[name] = self._merit(card) * (1 - _LUCK * luck)
        return merits

    def _merit(self, card: Card) -> float:
        """Fast, trusted hubs with room are better. Where room is scarce, it alone counts."""
        mesh, crowd = self._mesh, self._census.phones / max(self._census.capacity, 1)
        trusted, load, phones = mesh.steady, mesh.load, mesh.phones
        if card.name != self._membership.card.name:
            link, fellow = mesh.link_to(card.name), mesh.fellows.get(card.name)
            if link is None or fellow is None:
                phones, load = int(crowd * card.capacity), 0
            else:
                trusted, load, phones = link.trusted, link.load, fellow.phones
        crowded = phones / (crowd * card.capacity + HOMES)
        load = (
            load * FULL // max(self._census.load, FULL)
        )  # when all are full, a move gains nothing
        if self._census.scarce:
            return 1 / (1 + crowded**8 + (load / 110) ** 8)
        merit = 1 / (1 + (crowded / 2) ** 3 + (load / FULL) ** 6)
        return merit * (0.2 if card.alias_key else 1.0) * (1.0 if trusted else 0.25)

    def _cover(
        self,
        weights: dict[int, int],
        merits: dict[str, float],
        budget: int,
        staying: list[str],
        first: list[str],
    ) -> tuple[list[str], float]:
        """Greedily, those `staying` first. Homes beyond the first few must earn their place."""
        left = {zone: float(weight) for zone, weight in weights.items()}
        zones_of: dict[str, list[int]] = {name: [] for name in merits}
        for zone in left:
            for name in self._mesh.directory.keepers(zone):
                if name in zones_of:
                    zones_of[name].append(zone)
        spare = 1 + _COVERED * sum(left.values())  # what a home is worth that keeps none of it
        homes: list[str] = []
        worth = 0.0
        while len(homes) < budget:
            gains = {name: sum([left[zone] for zone in zones]) for name, zones in zones_of.items()}
            if len(homes) >= HOMES:
                spare = 0.0
                gains = {
                    name: gain
                    for name, gain in gains.items()
                    if gain >= (EARNS_A_LINK / 4 if name in staying else EARNS_A_LINK)
                }
            if not gains:
                break
            _, _, value, name = max(
                [
                    (name in first, name in staying, (gain + spare) * merits[name], name)
                    for name, gain in gains.items()
                ]
            )
            for zone in zones_of.pop(name):
                left[zone] = min(left[zone], EARNS_A_LINK) * _COVERED
            homes.append(name)
            worth += value
        return homes, worth
