"""Which zones a hub keeps: each zone falls to the `KEEPERS` nearest hubs that are present.

A hub that can vouch gives way only to seasoned ones. So while hubs that have returned cannot yet
vouch, the zones that they take on stay with those that can.

Nobody gives way to a *helper*, a volunteer that is there only for its capacity. Narrower spans
would have questions take more hops, and so use that capacity up.
"""

from bisect import bisect_left
from math import inf
from typing import Final

from hivewise.model.citymap import LINE
from hivewise.routing import ring as line
from hivewise.routing.hub.membership.census import Census
from hivewise.routing.hub.membership.membership import Membership
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.interface import Host
from hivewise.routing.messages import Span
from hivewise.routing.params import BREAK_S, PULSE_S, SPREAD_S

_BEHIND_S: Final = 0.08
_HAND_OVER_S: Final = 3 * SPREAD_S
"""A span shrinks only after this long, so that the next keeper has someone to catch up from."""


class Spans:
    def __init__(self, host: Host, mesh: Mesh, membership: Membership, census: Census) -> None:
        self._agenda, self._city = host.agenda, host.city
        self._mesh, self._membership, self._census = mesh, membership, census
        self._place = -1
        self._behind_until = -inf
        self._reach = [0, 0]
        """How far the span goes, before and after the hub's place."""
        self._needed_at = [-inf, -inf]

    @property
    def shrinking(self) -> bool:
        return min(self._needed_at) < self._agenda.now - PULSE_S / 2

    def review(self, vouching: bool) -> Span:
        """`vouching` is whether the hub is sure of any zone."""
        mesh, now = self._mesh, self._agenda.now
        place = line.place_of(self._membership.card.seat)
        if place != self._place:
            self._place, self._reach = place, [0, 0]
        if self._agenda.lag_s > _BEHIND_S:
            self._behind_until = now + SPREAD_S
        seasoned = vouching and mesh.quorum.seasoned(now, mesh.born_at)
        for side, step in enumerate((-1, 1)):
            reach = self._reach_toward(step, seasoned)
            waited_s = now - self._needed_at[side]
            if reach >= self._reach[side] or waited_s > (_HAND_OVER_S if seasoned else PULSE_S):
                self._reach[side], self._needed_at[side] = reach, now
        return line.span_between(self._city, place, self._reach[0], self._reach[1])

    def _gone(self, name: str) -> bool:
        """A hub that is behind may be the cause of the silence, and more zones would deepen it."""
        if self._agenda.now < self._behind_until:
            return self._mesh.absent_s(name) > BREAK_S
        return self._mesh.unreachable(name)

    def _reach_toward(self, step: int, seasoned: bool) -> int:
        """Half way to the last of the hubs on that side that would be nearer to a zone there."""
        mesh, now, place = self._mesh, self._agenda.now, self._place
        order = mesh.order
        here, rivals, far = bisect_left(order, (place, "")), 0, 0
        for count in range(1, line.NEAR + 1):
            if count >= len(order):
                return LINE // 2
            there, name = order[(here + step * count) % len(order)]
            far, fellow = (there - place) * step % LINE, mesh.fellows.get(name)
            if fellow is None or name in self._census.helpers or self._gone(name):
                continue
            contact = fellow.contact
            rivals += not seasoned or (contact is not None and contact.seasoned(now, mesh.born_at))
            if rivals == line.KEEPERS:
                break
        return far // 2 + 1
