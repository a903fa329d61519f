"""Who this node links to and has heard of. Other parts say whom they want; this one dials."""

from bisect import bisect_left
from collections.abc import Container, Iterable
from math import inf
from operator import attrgetter
from typing import Final, Protocol

import msgspec

from hivewise.links.endpoint import Endpoint
from hivewise.links.wire import Address
from hivewise.routing.interface import NEW_NETWORK_S, Host
from hivewise.routing.line import NOTHING, overlap
from hivewise.routing.messages import Card, Cards, Gone, Goodbye, Hello, Message, Release
from hivewise.routing.near import UNHEARD_S
from hivewise.routing.neighbour import ABSENT_S, Neighbour
from hivewise.routing.reunions import Reunions

MANY_LINKS: Final = 64
"""A hub that links to more hubs than this is in a city too large to see whole."""
PLACE: Final = attrgetter("place")
_AROUND: Final = 10
MAX_HEARD: Final = 192
MAX_LOST: Final = 32
HEARD_S: Final = 20.0
LEISURE_S: Final = 0.4
_YOUNG_S: Final = 3.0
_ANCIENT_S: Final = 1e6


class Events(Protocol):
    def greeted(self, neighbour: Neighbour) -> None: ...

    def card_changed(self, neighbour: Neighbour, old: Card | None) -> None: ...

    def parted(self, neighbour: Neighbour, cleanly: bool) -> None: ...

    def went_silent(self, neighbour: Neighbour) -> None: ...

    def missed_offers(self) -> None: ...

    def wake(self) -> None:
        """Something changed that the next tick should see soon."""


class Overlay:
    def __init__(self, host: Host, events: Events) -> None:
        self.settings, self.agenda, self.random = host.settings, host.agenda, host.random
        self._events = events
        tap = host.observer.sent if host.observer else None
        self.endpoint = Endpoint(host.settings.name, host.agenda, host.wire, self, Neighbour, tap)
        self.neighbours = self.endpoint.links
        self.hubs: dict[str, Neighbour] = {}
        self.suspects: dict[str, Neighbour] = {}
        self.heard: dict[str, tuple[Card, str, float]] = {}
        """Hubs known only by hearsay, with who said so and when. They count for nothing until
        they answer a dial, so a dead hub's card cannot circulate."""
        self.lost: dict[Address, tuple[str, float]] = {}
        """Where hubs were last seen and when, to be retried for ever."""
        self.card: Card | None = None
        self.relay = host.settings.relay
        self.born_at = -inf if host.memory else None
        """When the network began, if known."""
        self.network = Memory.load(host.memory).network
        self.changes = 0
        """Counts changes to the linked hubs, so that others can tell when to think again."""
        self.leaving = False
        self.ring: list[Card] = []
        """On a hub, the linked hubs in order of place. Gossip keeps it."""
        self._shared = NOTHING
        self._fellows: dict[str, Neighbour] = {}
        """The hubs whose spans overlap `_shared`."""
        self.reunions = Reunions(host.agenda)
        self.calls = host.wire.calls
        self._leisure_at = -inf
        self._link_budget = 1024 + 8 * host.settings.capacity

    @property
    def seeds(self) -> list[Address]:
        return [seed for seed in self.settings.seeds if seed != self.settings.address]

    @property
    def willing(self) -> bool:
        settings = self.settings
        able = settings.address is not None and settings.capacity > 0
        return able and (settings.kind == "fog" or self.relay)

    def present_hubs(self) -> list[Neighbour]:
        now = self.agenda.now
        return [hub for hub in self.hubs.values() if not hub.absent(now)]

    def present_cards(self) -> list[Card]:
        return [hub.card for hub in self.present_hubs() if hub.card]

    def fellows(self) -> list[Card]:
        """The hubs present that keep some zone with this one."""
        now, span = self.agenda.now, self.card.span if self.card else NOTHING
        if span != self._shared:
            self._shared = span
            self._fellows = {
                name: hub
                for name, hub in self.hubs.items()
                if hub.card and overlap(hub.card.span, span)
            }
        return [hub.card for hub in self._fellows.values() if hub.card and not hub.absent(now)]

    def around(self, place: int) -> Iterable[Neighbour]:
        """The hubs nearest a place as of the last tick, or all of them if they are not many."""
        ring, hubs = self.ring, self.hubs
        if len(ring) <= MANY_LINKS:
            return hubs.values()
        middle = bisect_left(ring, place, key=PLACE)
        names = (ring[i % len(ring)].name for i in range(middle - _AROUND, middle + _AROUND))
        return [hubs[name] for name in names if name in hubs]

    def stranded(self) -> bool:
        now = self.agenda.now
        return all(hub.absent(now) for hub in self.hubs.values())

    def next_absence(self) -> float:
        """When the next suspect hub will count as absent."""
        times = (
            n.suspect_since + ABSENT_S for n in self.suspects.values() if n.card and n.suspect_since
        )
        return min((at for at in times if at >= self.agenda.now), default=inf) + 0.01

    def dial(self, address: Address, name: str | None = None, pause_s: float = 0.5) -> None:
        known_as = name or self.endpoint.name_at.get(address)
        linked = self.neighbours.get(known_as or "")
        if (linked and not linked.suspect_since) or known_as == self.settings.name or self.leaving:
            return
        own = address == self.settings.address
        if not own and self.calls.take_turn(address, pause_s, self.random.random):
            self.reunions.dialled(address)
            self.endpoint.dial(address)

    def dial_hubs(self, cards: Iterable[Card]) -> None:
        for card in cards:
            self.dial(card.address, card.name)

    def dial_at_leisure(self, card: Card) -> None:
        """For links that can wait. All phones want them at once, and a handshake is costly."""
        now = self.agenda.now
        if now >= self._leisure_at and card.address not in self.endpoint.dialling:
            self.dial(card.address, card.name)
            if card.address in self.endpoint.dialling:
                self._leisure_at = max(self._leisure_at, now - LEISURE_S) + LEISURE_S

    def retry_lost(self) -> None:
        for address, (name, since) in self.lost.items():
            self.dial(address, name, 0.5 if self.agenda.now - since < 300 else 12.0)

    def release_unless(self, needed: Container[str]) -> None:
        old = self.agenda.now - _YOUNG_S
        for neighbour in [n for n in self.neighbours.values() if n.owned and n.opened_at < old]:
            if neighbour.name in needed:
                neighbour.released = False  # by now its other end may want it again
            elif neighbour.released or (self.card is None and neighbour.card is not None):
                self.part(neighbour)  # a hub would end it at once, perhaps under the next query
            else:
                neighbour.owned = False
                neighbour.send(Release())

    def part(self, neighbour: Neighbour) -> None:
        neighbour.send(Goodbye(staying=not self.leaving))
        self._close(neighbour)

    def announce(self) -> None:
        self.changes += 1
        self.broadcast(self._hello())

    def broadcast(self, message: Message) -> None:
        for neighbour in self.neighbours.values():
            neighbour.send(message)

    def tell(self, cards: list[Card], *neighbours: Neighbour) -> None:
        wary_ms = self.wary_ms(cards)
        for neighbour in neighbours:
            neighbour.send(Cards(cards, self.reunions.across(neighbour, wary_ms)))

    def wary_ms(self, cards: Iterable[Card]) -> int:
        return self.reunions.wary_ms(self.hubs.get(card.name) for card in cards)

    def hear(self, cards: Iterable[Card], source: Neighbour, wary_ms: int) -> None:
        for card in cards:
            if card.retiring:
                self.heard.pop(card.name, None)
                continue
            linked = self.hubs.get(card.name)
            if linked is not None and linked.card is not None:
                if linked.card.life == card.life:
                    continue
                linked.suspect()  # it has restarted, unless this is old news
            elif leaf := self.neighbours.get(card.name):
                self.probe_all([leaf])  # a link from before its restart would hold up the dial
            if card.name != self.settings.name:
                known = self.heard.pop(card.name, None)
                self.heard[card.name] = card, source.name, self.agenda.now
                if wary_ms:
                    self.reunions.heard_of(card.name, wary_ms)
                if known is None or known[0] != card:
                    self._events.wake()
        while len(self.heard) > MAX_HEARD:
            del self.heard[next(iter(self.heard))]

    def forget_stale(self) -> None:
        now = self.agenda.now
        self.heard = {name: h for name, h in self.heard.items() if now - h[2] < HEARD_S}
        self.reunions.forget_stale()
        self.calls.forget_stale()

    def probe_all(self, neighbours: Iterable[Neighbour]) -> None:
        for neighbour in neighbours:
            if self.agenda.now - neighbour.heard_at > 0.5:
                neighbour.probe()

    # Messages

    def on_hello(self, neighbour: Neighbour, hello: Hello) -> None:
        card, old = hello.card, neighbour.card
        if card is not None and card.name != neighbour.name:
            card = None
        if hello.network_age_ms is not None:
            self._meet_network(hello.network, hello.network_age_ms / 1000)
        neighbour.capacity, neighbour.address = hello.capacity, hello.address
        neighbour.willing, neighbour.card = hello.willing, card
        if hello.address is not None:
            self.lost.pop(hello.address, None)
        self.heard.pop(neighbour.name, None)
        if card is None:
            self.hubs.pop(neighbour.name, None)
        else:
            self.hubs[neighbour.name] = neighbour
        if card is not None and overlap(card.span, self._shared):
            self._fellows[neighbour.name] = neighbour
        else:
            self._fellows.pop(neighbour.name, None)
        if not neighbour.greeted:
            neighbour.greeted = True
            self._events.greeted(neighbour)
        if card != old:
            self.changes += 1
            self._events.card_changed(neighbour, old)
        if card is None or old is None or card.span != old.span:
            self._events.wake()

    def on_cards(self, neighbour: Neighbour, message: Cards) -> None:
        self.hear(message.cards, neighbour, self.reunions.across(neighbour, message.wary_ms))

    def on_gone(self, _: Neighbour, gone: Gone) -> None:
        hub = self.hubs.get(gone.name)
        if hub is not None and self.agenda.now - hub.heard_at > 0.1:
            hub.suspect()  # hearsay earns only a probe: a live hub clears itself in a round trip

    def on_release(self, neighbour: Neighbour, _: Release) -> None:
        neighbour.owned = neighbour.released = True
        if self.card is not None and neighbour.card is None:
            self.part(neighbour)  # a hub needs a phone only for as long as the phone needs it
        self._events.wake()

    def on_goodbye(self, neighbour: Neighbour, goodbye: Goodbye) -> None:
        neighbour.left = not goodbye.staying
        self._close(neighbour)

    # The endpoint's owner

    def linked(self, link: Neighbour) -> None:
        if self.leaving:
            self.part(link)
        elif len(self.neighbours) > self._link_budget and not link.owned:
            self._events.missed_offers()
            self.part(link)
        else:
            self.reunions.linked(link)
            link.send(self._hello())

    def unlinked(self, link: Neighbour) -> None:
        self.reunions.unlinked(link)
        self._remember(link)
        self._forget(link, cleanly=False)

    def suspected(self, link: Neighbour) -> None:
        self.suspects[link.name] = link
        self._events.went_silent(link)

    def recovered(self, link: Neighbour) -> None:
        del self.suspects[link.name]
        self.reunions.recovered(link)
        if link.absent(self.agenda.now):
            link.fault = 0.0  # it was away, which is not the same as being unreliable
        self.heard.pop(link.name, None)
        if link.card is not None:
            self._events.wake()

    def _meet_network(self, network: int, age_s: float) -> None:
        """Wiped nodes may found a network while cut off. It was wrong to think it had no past."""
        now = self.agenda.now
        if self.born_at is None:
            self.network, self.born_at = network, now - age_s
            return
        own_age_s = min(now - self.born_at, _ANCIENT_S)
        self.born_at = min(self.born_at, now - age_s)
        if network == self.network or age_s < own_age_s - NEW_NETWORK_S:
            return
        older = age_s > own_age_s + NEW_NETWORK_S
        if older and own_age_s < UNHEARD_S + NEW_NETWORK_S:
            self._events.missed_offers()
        if older or network < self.network:
            self.network = network
            self.announce()

    def _hello(self) -> Hello:
        settings, age_ms = self.settings, None
        if self.born_at is not None:
            age_ms = int(1000 * min(self.agenda.now - self.born_at, _ANCIENT_S))
        return Hello(
            settings.capacity, settings.address, self.willing, age_ms, self.card, self.network
        )

    def _close(self, neighbour: Neighbour) -> None:
        self.endpoint.close(neighbour)
        self._forget(neighbour, cleanly=True)

    def _remember(self, neighbour: Neighbour) -> None:
        if neighbour.card is not None:
            self.lost[neighbour.card.address] = neighbour.name, self.agenda.now
            if len(self.lost) > MAX_LOST:
                # At random, or a long run of volunteers would push out the other side's hubs.
                del self.lost[self.random.choice(list(self.lost))]

    def _forget(self, neighbour: Neighbour, cleanly: bool) -> None:
        self.suspects.pop(neighbour.name, None)
        self._fellows.pop(neighbour.name, None)
        if self.hubs.pop(neighbour.name, None) is not None:
            self.changes += 1
        self._events.parted(neighbour, cleanly)
        self._events.wake()


class Memory(msgspec.Struct):
    """What is kept on disk between starts."""

    format: int = 1
    place: int | None = None
    hubs: list[tuple[str, Address]] = []
    standbys: list[Address] = []
    network: int = 0

    @classmethod
    def load(cls, stored: bytes) -> "Memory":
        return msgspec.msgpack.decode(stored, type=cls) if stored else cls()

    def dump(self) -> bytes:
        return msgspec.msgpack.encode(self)
