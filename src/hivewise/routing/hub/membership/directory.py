"""The latest card of every hub, and from them the keepers of each zone."""

from collections.abc import Callable
from functools import lru_cache
from hashlib import blake2s
from typing import Final
from zlib import crc32

from hivewise.model.citymap import CityMap
from hivewise.routing.messages import MAX_HUBS, Card
from hivewise.routing.ring import NOTHING

BUCKETS: Final = 128
"""Two directories are compared by this many digests, so that only what differs is sent."""
_NOBODY: Final[list[str]] = []


@lru_cache(maxsize=1 << 14)
def _shared(card: Card) -> Card:
    """Where one process holds many hubs, they share one copy of each card."""
    return card


@lru_cache(maxsize=1 << 14)
def _bucket_of(name: str) -> int:
    return crc32(name.encode()) % BUCKETS


def _bucket(card: Card) -> int:
    return _bucket_of(card.name)


def _digest(card: Card) -> int:
    """Not a checksum: those are linear, so like changes to two cards would cancel."""
    text = f"{card.name} {card.version} {card.life}".encode()
    return 0 if card.gone else int.from_bytes(blake2s(text, digest_size=4).digest())


def _rank(card: Card) -> tuple[bool, int, str]:
    return bool(card.alias_key), card.seniority, card.name


def newer(card: Card, old: Card) -> bool:
    return (card.version, card.gone, card.life) > (old.version, old.gone, old.life)


class Directory:
    def __init__(self, city: CityMap) -> None:
        self.cards: dict[str, Card] = {}
        """Of hubs that have gone too, until they are forgotten."""
        self.seats: dict[int, Card] = {}
        """Each seat's rightful holder."""
        self.unseated: set[str] = set()
        """Hubs that have yet to leave a seat which is another's."""
        self.digests = [0] * BUCKETS
        self.digest = 0
        self.on_change: Callable[[Card | None, Card], None] = lambda old, new: None
        self._city = city
        self._keepers: dict[int, list[str]] = {}

    def keepers(self, zone: int) -> list[str]:
        """Whether or not they can be reached."""
        return self._keepers.get(zone, _NOBODY)

    def learn(self, card: Card) -> bool:
        """Returns whether that was news."""
        old = self.cards.get(card.name)
        if old is None:
            if card.gone or len(self.cards) >= MAX_HUBS:
                return False
        elif not newer(card, old):
            return False
        card = self.cards[card.name] = _shared(card)
        change = _digest(card) ^ (0 if old is None else _digest(old))
        self.digests[_bucket(card)] ^= change
        self.digest ^= change
        self._index(old, card)
        self._seat(old, card)
        self.on_change(old, card)
        return True

    def forget(self, name: str) -> None:
        """Only a card that says that its hub has gone."""
        del self.cards[name]

    def differing(self, digests: list[int]) -> list[Card]:
        pairs = enumerate(zip(digests, self.digests, strict=False))
        buckets = {bucket for bucket, (theirs, ours) in pairs if theirs != ours}
        return [card for card in self.cards.values() if _bucket(card) in buckets] if buckets else []

    def free_seat(self, skip: int = 0, promised: frozenset[int] = frozenset()) -> int:
        for seat in range(MAX_HUBS):
            if seat not in self.seats and seat not in promised:
                if not skip:
                    return seat
                skip -= 1
        return MAX_HUBS - 1

    def _index(self, old: Card | None, card: Card) -> None:
        was, now = NOTHING if old is None else old.span, card.span
        if was != now:
            for zone in self._city.zones_between(*was):
                self._keepers[zone].remove(card.name)
            for zone in self._city.zones_between(*now):
                self._keepers.setdefault(zone, []).append(card.name)

    def _seat(self, old: Card | None, card: Card) -> None:
        self.unseated.discard(card.name)
        if old is not None and self.seats.get(old.seat) is old:
            del self.seats[old.seat]
            for name in [n for n in self.unseated if self.cards[n].seat == old.seat]:
                self.unseated.remove(name)
                self._claim(self.cards[name])
        if not card.gone:
            self._claim(card)

    def _claim(self, card: Card) -> None:
        rival = self.seats.setdefault(card.seat, card)
        if rival is not card:
            if _rank(card) < _rank(rival):
                self.seats[card.seat], card = card, rival
            self.unseated.add(card.name)
