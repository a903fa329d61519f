"""How a hub reaches any other: by its own link, by a corner of the grid, or back along the way
that word of that hub came.
"""

from math import inf

from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.interface import Host
from hivewise.routing.params import PRESENT_S
from hivewise.routing.ring import corners
from hivewise.routing.rpc.neighbour import Neighbour


class Paths:
    def __init__(self, host: Host, members: Membership) -> None:
        self._agenda, self._members = host.agenda, members

    def first_steps(self, seat: int) -> list[Neighbour]:
        """The link to a hub, or else to those that should lead to it."""
        if (link := self._members.link_to(seat)) is not None:
            return [link]
        source = None if (relays := self._relays(seat)) else self._source(seat)
        return relays if source is None or source.seat < 0 else [source]

    def leads_to(self, link: Neighbour, seat: int) -> bool:
        """Whether it is that hub or has a link to it. On a long list, hubs do not say."""
        if link.seat == seat or link.linked:
            return link.seat == seat or link.may_reach(seat)
        return link.seat in corners(self._members.seat, seat)

    def _relays(self, seat: int) -> list[Neighbour]:
        """The neighbours that say that they have a link to a hub, or else should have one."""
        members = self._members
        links = [] if members.is_neighbour(seat) else corners(members.seat, seat)
        found = [link for corner in links if (link := members.link_to(corner)) is not None]
        found = [link for link in found if link.may_reach(seat)]
        found = [link for link in found if not link.late] or found * self._agenda.behind
        if found or members.is_late(seat):
            return found
        others = [link for link in members.peers if link.linked and link.may_reach(seat)]
        others = [link for link in others if link.usable and link.seat >= 0]
        return sorted(others, key=lambda link: 3 * link.fault + link.rtt_s + link.late)[:2]

    def _source(self, seat: int) -> Neighbour | None:
        """When a hub dies, all have word of it from about then. Only later word shows a way."""
        link = self._members.any_link_to(seat)
        since = -inf if link is None else link.heard_at
        return self._members.source(seat, max(since, self._agenda.now - PRESENT_S))
