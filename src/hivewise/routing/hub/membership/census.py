"""A hub and its present neighbours taken together: how strong they are, and how much is asked."""

from typing import Final

from hivewise.routing.hub.membership.membership import Membership
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.messages import Card
from hivewise.routing.ring import ENOUGH_HUBS

FULL: Final = 80
"""Hubs are full when their load, taken together, is over this many percent."""
_SCARCE: Final = 4
"""Capacity for each question. Below this, hubs that lean on phones have too little room."""


def _strength(card: Card) -> tuple[bool, int, int, str]:
    """Of equals the last seat is the first to retire, so that the line is left with no gap."""
    return not card.alias_key, card.capacity, -card.seat, card.name


class Census:
    def __init__(self, mesh: Mesh, membership: Membership) -> None:
        self._mesh, self._membership = mesh, membership
        self.cards: list[Card] = []
        """The strongest first."""
        self.helpers: set[str] = set()
        """The volunteers that are there only for their capacity."""
        self.capacity = self.asked = self.phones = self.load = 0
        self.mostly_phones = self.scarce = False

    def take(self) -> None:
        mesh, own = self._mesh, self._membership.card
        present = [fellow for name, fellow in mesh.fellows.items() if not mesh.absent_s(name)]
        links = [(f.card.capacity, mesh.link_to(f.card.name)) for f in present]
        self.cards = sorted([own, *[f.card for f in present]], key=_strength, reverse=True)
        self.helpers = {card.name for card in self.cards[ENOUGH_HUBS:] if card.alias_key}
        self.capacity = max(sum([card.capacity for card in self.cards]), 1)
        self.asked = mesh.asked + sum([fellow.asked for fellow in present])
        self.phones = mesh.phones + sum([fellow.phones for fellow in present])
        demand = sum([capacity * link.load for capacity, link in links if link is not None])
        self.load = (demand + own.capacity * mesh.load) // self.capacity
        self.mostly_phones = bool(self.cards[len(self.cards) // 2].alias_key)
        helped = bool(self.helpers) and (self.scarce or self.load > FULL)
        self.scarce = (self.mostly_phones or helped) and _SCARCE * self.asked > self.capacity
        for capacity, link in links:
            if link is not None:
                link.share = capacity if self.scarce else 0
