"""The deputies to which a phone's homes have referred it. Each is trusted as far as its home is."""

from math import inf
from typing import Final

from hivewise.links.wire import Address
from hivewise.routing import messages as m
from hivewise.routing.interface import Host
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.neighbours import Links
from hivewise.routing.next_hop import KEEPS, Way
from hivewise.routing.params import ACTIVE_S
from hivewise.routing.phone.home import STEP_S, Home
from hivewise.routing.pressure import Backoff
from hivewise.routing.ring import holds

_PREFERRED: Final = 0.15
"""A deputy is further away than its hub, but the hub's capacity is needed for asks."""


class _Referral:
    __slots__ = ("address", "dials", "name")

    def __init__(self, name: str, address: Address) -> None:
        self.name, self.address, self.dials = name, address, Backoff(-inf, 2.0)


class Referrals:
    __slots__ = ("_dial_at", "_host", "_links", "_named", "acting", "serves", "ways")

    def __init__(self, host: Host, links: Links) -> None:
        self._host, self._links, self._dial_at = host, links, -inf
        self._named: dict[Home, _Referral] = {}
        self.acting: dict[Neighbour, str] = {}
        """The hub that each says that it serves."""
        self.ways: dict[Home, Way] = {}
        self.serves: Neighbour | None = None
        """The home whose deputy this phone is itself."""

    def refer(self, home: Home, refer: m.Refer) -> None:
        self._named.pop(home, None)
        if refer.address is not None:
            self._named[home] = _Referral(refer.name, refer.address)
        else:
            self.ways.pop(home, None)

    def on_acting(self, link: Neighbour, acting: m.Acting) -> None:
        if link.session.role == "relay":
            self.acting[link] = acting.hub
            self._match()

    def needs(self, link: Neighbour) -> bool:
        """A home with deputies seems full to advisers, but is kept while it refers this phone."""
        if link is self.serves or (link.member is None and (link.calls or self.serves)):
            return True
        named = any(link.name in (one.name, home.link.name) for home, one in self._named.items())
        return named or any(way.link is link for way in self.ways.values())

    def toward(self, zone: int) -> list[Way]:
        found = []
        for home, way in self.ways.items():
            if holds(home.zones, zone) and home.link.usable and way.link.member is None:
                way.link.trusted = home.link.trusted
                found.append(way)
        return found

    def tend(self, asking: bool) -> float:
        """Dials one at a time, and only for a phone that asks often. Returns when to go on."""
        if not (self._named or self.acting):
            return inf
        now, random, links = self._host.agenda.now, self._host.random, self._links
        self._match()
        for way in self.ways.values() if asking else ():
            way.link.retest()
        lacking = [one for one in self._named.values() if asking and one.name not in links.all]
        for one in lacking:
            if now >= self._dial_at and one.dials.allows(now, random, ACTIVE_S):
                self._dial_at = now + STEP_S * (0.5 + random.random())
                links.dial(one.address, brief=True)
        return max(self._dial_at, min([one.dials.at for one in lacking], default=inf))

    def _match(self) -> None:
        """An earlier deputy serves on until the one that was named last is ready."""
        self._named = {home: one for home, one in self._named.items() if home.link.open}
        self.acting = {link: hub for link, hub in self.acting.items() if link.open}
        for home, one in self._named.items():
            link = self._links.all.get(one.name)
            if link is not None and self.acting.get(link) == home.link.name:
                self.ways[home] = Way(link, KEEPS + _PREFERRED)
        self.ways = {h: way for h, way in self.ways.items() if h in self._named and way.link.open}
