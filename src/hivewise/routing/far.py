"""The far table: for a zone, what share of the best confidence each hub is expected to lead to.

An estimate starts from summaries (a hub's own card, or the cards that it passed on), falls back on
distance along the line, and is corrected by what replies show.
"""

from collections.abc import Container, Iterable
from math import exp, inf, log, log2
from typing import Final, TypeAlias

from hivewise.model.citymap import LINE
from hivewise.routing.interface import Host
from hivewise.routing.line import distance, holds, width
from hivewise.routing.messages import Card
from hivewise.routing.neighbour import FADE_S, Neighbour
from hivewise.routing.overlay import MANY_LINKS, Overlay

SERVES: Final = 1.0
_CLAIMS: Final = 0.93
_LEADS_TO_KEEPER: Final = 0.85
_PHONE_RELAY: Final = 0.8
_UNTRIED: Final = 0.9
_PER_RELAY: Final = 0.95
_DEAD_END: Final = 0.3
_EXPLORE: Final = 0.02
_LAST: Final = 100.0 * LINE
MAX_ZONES: Final = 512

Way: TypeAlias = tuple[Neighbour, float]


class FarTable:
    def __init__(self, host: Host, overlay: Overlay) -> None:
        self._agenda, self._city, self._random = host.agenda, host.city, host.random.random
        self._overlay = overlay
        self._keepers: dict[int, list[Way]] = {}
        """By zone, the hubs that serve it, each with its capacity for a unit of the line."""
        self._changes_seen = -1
        self._learnt: dict[int, dict[str, tuple[float, float]]] = {}

    def __len__(self) -> int:
        return len(self._keepers) + len(self._learnt)

    def keeper(self, context: int, zone: int, visited: Container[str]) -> Neighbour | None:
        """A neighbour that serves the zone.

        All nodes rank a context's keepers alike, so that its questions meet one lease. Each
        keeper passes traffic down the ranking as it fills up or lets senders down.
        """
        ways = self._keepers.get(zone)
        if ways is None or self._changes_seen != self._overlay.changes:
            ways = self._keepers_of(zone)
        now, chosen, first = self._agenda.now, None, inf
        for hub, weight in ways:
            if hub.suspect_since is None and hub.name not in visited:
                rank = -log(((hash((context, hub.salt)) >> 8 & 0xFFFF) + 0.5) / 65536) / weight
                if rank < first:
                    appeal = hub.appeal(now)
                    if appeal < 1.0 and self._random() >= appeal:
                        hub.retest(now)
                        # Behind every keeper that is willing, and among the rest by its room.
                        room = appeal**3 * (hub.capacity + 1)
                        rank = _LAST * (1 - log(1 - self._random()) / room)
                    if rank < first:
                        chosen, first = hub, rank
        return chosen

    def relay(self, zone: int, visited: Container[str]) -> Way | None:
        """The unvisited hub with the highest estimate, discounted for load and unreliability.

        A hub never hands a query to one that is worse placed than itself.
        """
        own = self._overlay.card
        floor = self.guess(own, zone) if own is not None and own.role != "helper" else 0.0
        now, learnt = self._agenda.now, self._learnt.get(zone, {})
        heard = self._overlay.heard.values()
        leads = {via: None for card, via, _ in heard if holds(card.serves, zone)}
        exploring = self._random() < _EXPLORE
        best: Way | None = None
        for hub in self.candidates(zone, (*learnt, *leads)):
            if hub.card is None or hub.name in visited or hub.absent(now):
                continue
            estimate = self.summary(hub.card, zone, hub.name in leads) or self.guess(hub.card, zone)
            if estimate < floor or (best is not None and estimate <= best[1]):
                continue  # the discounts below can only lower it
            if hub.card.role != "fog" and estimate < _CLAIMS:
                estimate *= _PHONE_RELAY
            correction, at = learnt.get(hub.name, (_UNTRIED, now))
            estimate *= _UNTRIED + (correction - _UNTRIED) * exp((at - now) / (4 * FADE_S))
            estimate *= 0.05 if hub.suspect_since is not None else hub.appeal(now) ** 0.25
            if exploring:
                estimate *= 1 - 0.15 * self._random()
            if best is None or estimate > best[1]:
                best = hub, estimate
        return best

    def candidates(self, zone: int, names: Iterable[str]) -> Iterable[Neighbour]:
        """Among many hubs, those near the zone and those of which something is known."""
        overlay = self._overlay
        if len(overlay.ring) <= MANY_LINKS:
            return overlay.hubs.values()
        known = (overlay.hubs[name] for name in names if name in overlay.hubs)
        return [*overlay.around(self._city.place_of[zone]), *known]

    def summary(self, card: Card, zone: int, leads: bool) -> float:
        if holds(card.span, zone):
            return SERVES if holds(card.serves, zone) else _CLAIMS
        return _LEADS_TO_KEEPER if leads else 0.0

    def guess(self, card: Card, zone: int) -> float:
        doublings = log2(1 + distance(card.place, self._city.place_of[zone]) * 4096 / LINE)
        return 0.8 * (1 - 0.035 * doublings)

    def feedback(self, hub: Neighbour, zone: int, relays: int | None) -> None:
        """The query met a keeper after this many more hubs, or never did."""
        if relays == 0 and zone not in self._learnt and hub.keeps(zone):
            return  # just as its summary said
        if len(self._learnt) >= MAX_ZONES and zone not in self._learnt:
            del self._learnt[next(iter(self._learnt))]
        learnt = self._learnt.setdefault(zone, {})
        seen = _DEAD_END if relays is None else _PER_RELAY**relays
        old, _ = learnt.pop(hub.name, (seen, 0.0))
        learnt[hub.name] = (old + seen) / 2, self._agenda.now
        if len(learnt) > 24:
            del learnt[next(iter(learnt))]

    def _keepers_of(self, zone: int) -> list[Way]:
        if self._changes_seen != self._overlay.changes or len(self._keepers) > MAX_ZONES:
            self._changes_seen = self._overlay.changes
            self._keepers.clear()
        ways = self._keepers.get(zone)
        if ways is None:
            ways = self._keepers[zone] = [
                (hub, (hub.card.capacity + 1) / (width(hub.card.serves, self._city) + 1))
                for hub in self._overlay.hubs.values()
                if hub.card and holds(hub.card.serves, zone)
            ]
        return ways
