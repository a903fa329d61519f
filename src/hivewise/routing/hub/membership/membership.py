"""This hub's own card, and the gossip that keeps every hub's directory alike."""

from math import inf
from typing import Final

from msgspec.structs import replace

from hivewise.links.wire import Address
from hivewise.routing.hub.membership.directory import Directory, newer
from hivewise.routing.interface import Host
from hivewise.routing.messages import Card, Cards, Recruit, Span, Sync
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.neighbours import Links
from hivewise.routing.ring import NOTHING

_FANOUT: Final = 4
"""A card that is news goes on to this many neighbours, which reaches 98% of hubs."""
_UNINVITED: Final = 1 << 40
"""The seniority of a hub that took a seat without finding the network, so it unseats nobody."""
_LEAP: Final = 1 << 32
"""No honest version is further ahead. One at the end of its range could never be outbid."""
_SYNC_S: Final = 1.0
"""The rest find out by comparing directories with one neighbour this often."""


class Membership:
    def __init__(self, host: Host, links: Links, recruit: Recruit) -> None:
        """Given no seat, it takes the one that its own old card names, or a free one."""
        self._agenda, self._random, self._links = host.agenda, host.random, links
        self.directory = directory = Directory(host.city)
        self._news: dict[str, Card] = {}
        self._sync_at = -inf
        settings = host.settings
        assert settings.address is not None
        old, cards, seat = None, recruit.cards, recruit.seat
        for card in [card for card in cards if card.version < _LEAP << 16]:
            if card.name == settings.name:
                old = card
            else:
                directory.learn(card)
        seniority = _UNINVITED if recruit.strangers and not cards else self._next_seniority()
        if old is not None and old.seat not in directory.seats:
            seat, seniority = old.seat, old.seniority
        self.card = Card(
            settings.name,
            0 if old is None else old.version + 1,
            host.random.getrandbits(32),
            settings.address,
            settings.capacity,
            b"" if settings.kind == "fog" else settings.alias_key or settings.name.encode()[:32],
            directory.free_seat() if seat is None else seat,
            seniority,
            NOTHING,
        )
        self._publish(self.card)

    def keep(self, span: Span) -> None:
        if span != self.card.span and not self.card.gone:
            self._publish(replace(self.card, span=span))

    def name_standbys(self, standbys: tuple[Address, ...]) -> None:
        if standbys != self.card.standbys:
            self._publish(replace(self.card, standbys=standbys))

    def start_over(self) -> None:
        self._publish(replace(self.card, life=self._random.getrandbits(32)))

    def retire(self) -> None:
        self._publish(replace(self.card, span=NOTHING, standbys=(), gone=True))

    def write_off(self, card: Card) -> None:
        """Says in a silent hub's name that it has gone. If it lives, it will answer that."""
        self.learn([replace(card, version=card.version + 1, span=NOTHING, standbys=(), gone=True)])

    def learn(self, cards: list[Card]) -> None:
        for card in cards:
            known = self.directory.cards.get(card.name)
            if card.version > _LEAP + (0 if known is None else known.version):
                continue
            if card.name != self.card.name:
                if self.directory.learn(card):
                    self._news[card.name] = card
            elif newer(card, self.card):  # from an earlier life, or written by another
                self._publish(replace(self.card, version=card.version))

    def tell(self, neighbours: list[Neighbour]) -> None:
        """Sends this hub's own changes to all, and other news to a few."""
        self._give_up_seat()
        if self._news.pop(self.card.name, None) is not None:
            self._links.broadcast(neighbours, Cards([self.card]))
        if self._news:
            few = self._random.sample(neighbours, min(_FANOUT, len(neighbours)))
            self._links.broadcast(few, Cards(list(self._news.values())))
            self._news.clear()

    def compare(self, link: Neighbour, digest: int) -> None:
        now = self._agenda.now
        if digest != self.directory.digest and now >= self._sync_at and link.drained:
            self._sync_at = now + _SYNC_S * (0.5 + self._random.random())
            link.send(Sync(self.directory.digests))

    def on_cards(self, link: Neighbour, cards: Cards) -> None:
        if link.card is not None:
            self.learn(cards.cards)
            held = self.directory.cards.get(link.name)
            if held and any(card.name == link.name and newer(held, card) for card in cards.cards):
                link.send(Cards([held]))  # it was written off, and must say that it lives

    def on_sync(self, link: Neighbour, sync: Sync) -> None:
        if link.card is not None and (cards := self.directory.differing(sync.digests)):
            link.send(Cards(cards))

    def _give_up_seat(self) -> None:
        """All who must move see the same free seats, and take them in the order of their names."""
        directory, name = self.directory, self.card.name
        if name in directory.unseated:
            seat = directory.free_seat(sorted(directory.unseated).index(name))
            self._publish(replace(self.card, seat=seat, seniority=self._next_seniority()))

    def _next_seniority(self) -> int:
        cards = self.directory.cards.values()
        return 1 + max([card.seniority % _UNINVITED for card in cards], default=0)

    def _publish(self, card: Card) -> None:
        self.card = self._links.card = self._news[card.name] = replace(
            card, version=card.version + 1
        )
        self.directory.learn(self.card)
