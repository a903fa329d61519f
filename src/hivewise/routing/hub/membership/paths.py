"""How a hub reaches any other: by its own link, by a corner of the grid, or back along the way
that word of that hub came.
"""

from collections.abc import Callable
from math import inf
from typing import Final
from zlib import crc32

from msgspec.structs import replace

from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.interface import Host
from hivewise.routing.messages import MAX_STOPS, Deliver, Delivered, Reopen, Routable, Routed
from hivewise.routing.neighbour import UNTRUSTED, Neighbour
from hivewise.routing.next_hop import KEEPS, RELAYS, Way
from hivewise.routing.params import PRESENT_S
from hivewise.routing.ring import corners

_HOPS: Final = 16
_AFFINITY: Final = 0.01
"""Breaks ties alike on every hub, so that a zone's questions meet at one keeper's leases."""


class Paths:
    def __init__(self, host: Host, mesh: Mesh) -> None:
        self._agenda, self._random, self._mesh = host.agenda, host.random, mesh
        self.deliver: Callable[[int, Routable], None] = lambda origin, message: None
        self._ways: dict[int, list[Way]] = {}
        """For the zones that have been asked about since anything changed."""
        self._changes, self._until = -1, -inf

    def __len__(self) -> int:
        return sum([len(ways) for ways in self._ways.values()])

    def send(self, to: int, message: Routable, retrace: bool = False) -> None:
        """It may be lost. `retrace` is for when the usual way has failed."""
        own = self._mesh.seat
        if to == own:
            self._agenda.at(self._agenda.now, lambda: self.deliver(to, message))
        else:
            self._forward(Routed(to, own, _HOPS, message, retrace))

    def pass_along(self, home: int, deliver: Deliver, incarnation: int) -> None:
        """A batch that this keeper has taken goes to its next stop, or the home is answered."""
        mesh, earlier = self._mesh, deliver.earlier
        stops = [stop for stop in deliver.stops[1:] if not mesh.is_doubted(stop[0])]
        if stops and len(earlier) < MAX_STOPS:
            onward = replace(deliver, stops=stops, earlier=[*earlier, (mesh.seat, incarnation)])
            self._forward(Routed(stops[0][0], home, _HOPS, onward))
        else:
            self.send(home, Delivered(deliver.number, incarnation, earlier, deliver.lacking))

    def on_routed(self, routed: Routed) -> None:
        if routed.to == self._mesh.seat:
            self.deliver(routed.origin, routed.body)
        elif routed.hops_left:
            routed.hops_left -= 1
            routed.retrace = True  # it has had its corner, and another could send it back
            self._forward(routed)

    def _forward(self, routed: Routed) -> None:
        link = self._mesh.link_to(routed.to)
        if link is None and not routed.retrace and (relays := self._relays(routed.to)):
            link = self._random.choice(relays)
        link = link or self._source(routed.to) or self._mesh.linking.by_seat.get(routed.to)
        if link is not None and isinstance(routed.body, Reopen):  # nobody would send it again
            link.send(routed)
        elif link is not None:
            link.cast(routed)

    def first_steps(self, seat: int) -> list[Neighbour]:
        """The link to a hub, or else to those that should lead to it."""
        if (link := self._mesh.link_to(seat)) is not None:
            return [link]
        source = None if (relays := self._relays(seat)) else self._source(seat)
        return relays if source is None or source.seat < 0 else [source]

    def leads_to(self, link: Neighbour, seat: int) -> bool:
        """Whether it is that hub or has a link to it. On a long list, hubs do not say."""
        if link.seat == seat or link.linked:
            return link.seat == seat or link.may_reach(seat)
        return link.seat in corners(self._mesh.seat, seat)

    def _relays(self, seat: int) -> list[Neighbour]:
        """The neighbours that say that they have a link to a hub, or else should have one."""
        mesh = self._mesh
        links = [] if mesh.is_neighbour(seat) else corners(mesh.seat, seat)
        found = [link for corner in links if (link := mesh.link_to(corner)) is not None]
        found = [link for link in found if link.may_reach(seat)]
        found = [link for link in found if not link.late] or found * self._agenda.behind
        if found or mesh.is_late(seat):
            return found
        others = [link for link in mesh.peers if link.linked and link.may_reach(seat)]
        others = [link for link in others if link.usable and link.seat >= 0]
        return sorted(others, key=lambda link: link.cost())[:2]

    def _source(self, seat: int) -> Neighbour | None:
        """When a hub dies, all have word of it from about then. Only later word shows a way."""
        link = self._mesh.linking.by_seat.get(seat)
        since = -inf if link is None else link.heard_at
        return self._mesh.presence.source(seat, max(since, self._agenda.now - PRESENT_S))

    def toward(self, zone: int) -> list[Way]:
        """The neighbours that keep a zone, and those that lead to its other keepers."""
        if self._changes != self._mesh.changes or self._agenda.now > self._until:
            self._changes, self._until = self._mesh.changes, self._agenda.now + PRESENT_S / 3
            self._ways = {}
        ways = self._ways.get(zone)
        if ways is None:
            ways = self._ways[zone] = self._find_ways(zone)
        return ways

    def _find_ways(self, zone: int) -> list[Way]:
        mesh, ways = self._mesh, dict[str, Way]()
        keepers = [seat for seat in mesh.ring.keepers(zone) if seat != mesh.seat]
        for seat in keepers:
            if (link := mesh.link_to(seat)) is not None:
                luck = crc32(link.name.encode(), zone & 0xFFFFFFFF) * 2654435761 % 1024 / 1024
                ways[link.name] = Way(link, KEEPS + _AFFINITY * (luck - 1))
        late = [seat for seat in keepers if mesh.is_late(seat)]
        for seat in keepers:
            if mesh.link_to(seat) is None and mesh.is_present(seat):
                # A keeper that must label is no better for being reached by way of another hub.
                doubt = (seat in late) + UNTRUSTED * (not mesh.has_unbroken_contact(seat))
                for link in self.first_steps(seat):
                    way = ways.setdefault(link.name, Way(link, 0.0))
                    way.first = max(way.first, RELAYS - doubt)
        return [way for way in ways.values() if not way.link.foreign]
