"""Which links may cross a cut that has just healed.

An offer can rise on one side of a partition, and an asker on that side must then get it or a
label. A keeper from the other side knows nothing of it for some seconds after the heal. So both
ends of a link are *wary*, and nothing is vouched for across it, for 10 s after

- it comes back from a long silence, or replaces a link that ended in one;
- it opens to an address that had not been answering;
- it opens to a hub that was heard of across a wary link. Hearsay passes on what is left of the
  10 s and does not start them again, so wariness cannot circulate.

Those 10 s teach the other side nothing if the keepers that took the offer are now behind a second
cut. So an asker labels the zones of any hub that shared its side and has been *left behind*.
"""

from collections.abc import Iterable
from math import inf
from typing import Final

from hivewise.links.agenda import Agenda
from hivewise.links.calls import DIALS_KEPT_S
from hivewise.links.wire import Address
from hivewise.routing.line import holds
from hivewise.routing.messages import Card
from hivewise.routing.near import UNHEARD_S
from hivewise.routing.neighbour import Neighbour

WARY_S: Final = 10.0
_APART_S: Final = 3.4
_COMPANY_S: Final = 8.0
"""A hub heard this long into a cut may have taken an offer that calls for labels."""
_UNANSWERED_S: Final = 1.0
_APART_KEPT_S: Final = 600.0
_MAX_RUMOURED: Final = 8192


class Reunions:
    def __init__(self, agenda: Agenda) -> None:
        self._agenda = agenda
        self._apart: dict[str, float] = {}
        """Who was lost to a long silence, and when."""
        self._calls: dict[Address, tuple[float, float]] = {}
        """When each address that has yet to answer was first and last dialled."""
        self._rumoured: dict[str, float] = {}
        self._lost_hubs: dict[str, tuple[Card, float]] = {}
        """Each hub that was lost to a long silence, and when it was last heard."""
        self._healed: list[tuple[Neighbour, Card, float, float]] = []
        """Each hub that lately came back: its old card, its last word, and when wariness ends."""

    def dialled(self, address: Address) -> None:
        now = self._agenda.now
        self._calls[address] = self._calls.get(address, (now, now))[0], now

    def heard_of(self, name: str, wary_ms: int) -> None:
        until = self._agenda.now + min(wary_ms / 1000, WARY_S)
        if len(self._rumoured) < _MAX_RUMOURED:
            self._rumoured[name] = max(until, self._rumoured.get(name, until))

    def linked(self, link: Neighbour) -> None:
        now = self._agenda.now
        called_at, _ = self._calls.pop(link.session.address, (now, now))
        link.wary_until = self._rumoured.pop(link.name, -inf)
        if self._apart.pop(link.name, None) is not None or now - called_at > _UNANSWERED_S:
            link.wary_until = now + WARY_S
        if lost := self._lost_hubs.pop(link.name, None):
            self._healed.append((link, *lost, link.wary_until))

    def recovered(self, link: Neighbour) -> None:
        if self._long_silent(link):
            link.wary_until = self._agenda.now + WARY_S
            if link.card is not None:
                self._healed.append((link, link.card, link.heard_at, link.wary_until))

    def unlinked(self, link: Neighbour) -> None:
        if self._long_silent(link):
            self._apart[link.name] = self._agenda.now
            if link.card is not None:
                self._lost_hubs[link.name] = link.card, link.heard_at
        elif wary_ms := self.wary_ms([link]):  # as when two dials cross
            self.heard_of(link.name, wary_ms)

    def wary_ms(self, links: Iterable[Neighbour | None]) -> int:
        """For how much longer news from across any of these links calls for wariness."""
        now = self._agenda.now
        return int(1000 * (max([now, *(link.wary_until for link in links if link)]) - now))

    def across(self, link: Neighbour, wary_ms: int) -> int:
        """The wariness of news once it has crossed this link too."""
        return max(wary_ms, self.wary_ms([link]))

    def left_behind(self, zone: int, suspects: Iterable[Neighbour]) -> bool:
        """Whether a keeper of the zone that shared this node's side of a cut is out of touch."""
        if not self._healed:
            return False
        now = self._agenda.now
        heard = [at for card, at in self._lost_hubs.values() if holds(card.span, zone)]
        heard += (hub.heard_at for hub in suspects if hub.keeps(zone) and hub.absent(now))
        return any(
            began + _COMPANY_S < at < end
            for at in heard
            if now - at < UNHEARD_S
            for hub, old, began, end in self._healed
            if hub.card is None or hub.card.life == old.life  # a restart shows no cut
        )

    def forget_stale(self) -> None:
        now = self._agenda.now
        self._healed = [cut for cut in self._healed if now - cut[-1] < UNHEARD_S]
        self._apart = {name: at for name, at in self._apart.items() if now - at < _APART_KEPT_S}
        self._lost_hubs = {name: h for name, h in self._lost_hubs.items() if name in self._apart}
        self._calls = {to: at for to, at in self._calls.items() if now - at[1] < DIALS_KEPT_S}
        self._rumoured = {name: until for name, until in self._rumoured.items() if until > now}

    def _long_silent(self, link: Neighbour) -> bool:
        now = self._agenda.now
        return link.absent(now) and now - link.heard_at > _APART_S
