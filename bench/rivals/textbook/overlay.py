"""Growth by popularity and similarity: each newcomer draws the nodes that it attaches to.

The chance of a node is capacity x degree ** `preference` / distance between the two nodes'
knowledge. Fog boxes are hubs, and also attach to each other, as Gnutella's ultrapeers do.
A phone's first link goes to a hub.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from heapq import nsmallest
from math import dist
from statistics import median
from typing import Final

import msgspec

from bench.rivals.relay import Message, Relay
from hivewise.links.link import Link
from hivewise.links.wire import Address
from hivewise.model.citymap import ZONE_M
from hivewise.model.context import SLOT_BITS, is_coarse
from hivewise.routing.interface import Host

HUB_LINKS: Final = 32
SIMILAR_CARDS: Final = 8
ROUND_S: Final = 0.5
IDLE_ROUND_S: Final = 5.0
GOSSIP_ROUNDS: Final = 4
JOIN_ROUNDS: Final = 20


class Card(msgspec.Struct, frozen=True, array_like=True):
    name: str
    address: Address | None
    capacity: int
    degree: int
    centre: tuple[float, float]
    hub: bool


class Meet(Message, tag=10):
    centre: tuple[float, float]


class Cards(Message, tag=11):
    cards: list[Card]


class Attach(Message, tag=12):
    """Makes a link part of the overlay. Sent again when the sender's degree has moved."""

    card: Card


@dataclass(slots=True, eq=False)
class Neighbour:
    link: Link
    card: Card | None = None
    chosen: bool = False
    """Whether this end drew the other."""
    reach: dict[int, int] = field(default_factory=dict)
    """Its summary."""
    learned: dict[int, float] = field(default_factory=dict)
    """Feedback, which overrides the summary until it is forgotten."""


def _centre(host: Host) -> tuple[float, float]:
    known = [host.city.segments[c >> SLOT_BITS] for c in host.model.estimates if not is_coarse(c)]
    known = known or [host.random.choice(list(host.city.segments.values()))]
    return median(s.x for s in known), median(s.y for s in known)


class Overlay:
    def __init__(
        self,
        relay: Relay,
        degree: int,
        preference: float,
        attached: Callable[[Neighbour], None],
    ) -> None:
        settings = relay.host.settings
        centre, hub = _centre(relay.host), settings.kind == "fog"
        address = settings.address if hub or settings.relay else None  # others answer no handshake
        self.card = Card(settings.name, address, settings.rating, 0, centre, hub)
        self.peers: dict[str, Neighbour] = {}
        """One for each link, whether or not it is part of the overlay."""
        self.neighbours: dict[str, Neighbour] = {}
        self._relay, self._random = relay, relay.host.random
        self._degree, self._preference, self._attached = degree, preference, attached
        self._candidates: dict[str, Card] = {}
        self._drawn: set[str] = set()
        self._rounds = 0
        relay.agenda.at(relay.agenda.now, self._round)

    @property
    def complete(self) -> bool:
        return not self._candidates or not self._vacancies()

    def _hubs(self) -> list[Neighbour]:
        return [peer for peer in self.neighbours.values() if peer.card and peer.card.hub]

    def _vacancies(self) -> int:
        wanted = HUB_LINKS if self.card.hub else self._degree
        vacancies = wanted - sum(peer.chosen for peer in self.neighbours.values())
        lacks_hub = not self._hubs() and any(card.hub for card in self._candidates.values())
        return max(int(lacks_hub), vacancies)

    def _round(self) -> None:
        relay = self._relay
        if relay.left:
            return
        self._rounds += 1
        content = self._rounds > JOIN_ROUNDS and self.neighbours and not self._vacancies()
        relay.agenda.at(relay.agenda.now + (IDLE_ROUND_S if content else ROUND_S), self._round)
        self._drop_introducers()
        self._announce_degree()
        if not relay.endpoint.dialling:
            self._attach_more()

    def _attach_more(self) -> None:
        hub, vacancies = self.card.hub, self._vacancies()
        gossips = self._rounds % GOSSIP_ROUNDS == 1
        # Nodes that start together may have met only each other, so each tries other seeds too.
        joining = self._rounds < JOIN_ROUNDS and (hub or not self._hubs())
        adrift = joining or not self.neighbours
        if adrift and (gossips or hub):
            self._relay.dial_a_seed()
        for _ in range(min(vacancies if hub else min(vacancies, 1), len(self._candidates))):
            self._draw()
        informants = self._hubs() if hub else list(self.neighbours.values())
        if informants and (vacancies or adrift) and (gossips or not hub):
            self._random.choice(informants).link.send(Meet(self.card.centre))

    def _draw(self) -> None:
        cards = list(self._candidates.values())
        if not self._hubs():
            cards = [card for card in cards if card.hub] or cards
        [card] = self._random.choices(cards, [self._attraction(card) for card in cards])
        del self._candidates[card.name]
        if peer := self.peers.get(card.name):
            self._choose(peer)
        elif card.address:
            self._drawn.add(card.name)
            self._relay.endpoint.dial(card.address)

    def _attraction(self, card: Card) -> float:
        distance_m = dist(card.centre, self.card.centre) + ZONE_M
        return float(card.capacity * (card.degree + 1) ** self._preference / distance_m)

    def _choose(self, peer: Neighbour) -> None:
        peer.chosen = True
        peer.link.send(Attach(self.card))

    def _drop_introducers(self) -> None:
        if any(peer.chosen for peer in self.neighbours.values()):
            for peer in list(self.peers.values()):
                if peer.link.session.dialled and not peer.chosen and peer.card is None:
                    self._relay.part_from(peer.link)
                    del self.peers[peer.link.name]

    def _announce_degree(self) -> None:
        degree = len(self.neighbours)
        if abs(degree - self.card.degree) > self.card.degree / 4:
            self.card = msgspec.structs.replace(self.card, degree=degree)
            for peer in self.neighbours.values():
                peer.link.send(Attach(self.card))

    def linked(self, link: Link) -> None:
        peer = self.peers[link.name] = Neighbour(link)
        if link.name in self._drawn:
            self._drawn.remove(link.name)
            self._choose(peer)
        elif link.session.dialled:
            link.send(Meet(self.card.centre))

    def unlinked(self, link: Link) -> Neighbour:
        self.neighbours.pop(link.name, None)
        return self.peers.pop(link.name)

    def on_meet(self, link: Link, meet: Meet) -> None:
        cards = [n.card for n in self.neighbours.values() if n.card and n.card.address]
        hubs = [card for card in cards if card.hub][:HUB_LINKS]
        others = (card for card in cards if not card.hub)
        similar = nsmallest(SIMILAR_CARDS, others, key=lambda card: dist(card.centre, meet.centre))
        link.send(Cards([self.card, *hubs, *similar]))

    def on_cards(self, _: Link, message: Cards) -> None:
        for card in message.cards:
            suits = card.address and (card.hub or not self.card.hub)
            if suits and card.name != self.card.name and card.name not in self.neighbours:
                self._candidates[card.name] = card

    def on_attach(self, link: Link, attach: Attach) -> None:
        peer = self.peers[link.name]
        peer.card = attach.card
        self._candidates.pop(link.name, None)
        if link.name not in self.neighbours:
            self.neighbours[link.name] = peer
            if not peer.chosen:
                link.send(Attach(self.card))
            self._attached(peer)
