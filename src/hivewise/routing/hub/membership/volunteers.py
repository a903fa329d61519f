"""Phones that serve as hubs where no fog box is in reach. They have no vote.

Each volunteer's seat has the same place on the ring as one of the list's first seats. A listed
phone may be far too weak for its share, so it asks a stronger one to *relieve* it. That keeps the
same zones, and riders are advised to go there.
"""

from collections.abc import Collection
from math import inf
from typing import Final

from hivewise.model.citymap import LINE
from hivewise.routing.greetings import Recruit
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.interface import Host
from hivewise.routing.params import ENOUGH_HUBS, GRACE_S, PRESENT_S
from hivewise.routing.ring import FIRST_LISTED, VOLUNTEERS, keepers_among, place_of, seats_in
from hivewise.routing.rpc.load import FILLING
from hivewise.routing.rpc.neighbour import Neighbour

_STRONGER: Final = 1.5
"""A phone must have this many times a hub's capacity to relieve it, which moves all its riders."""


def volunteers_for(place: int, listed: list[int], present: int) -> list[int]:
    """Those that keep the zone at a place on the ring, whose keepers by the list are given."""
    if present >> FIRST_LISTED:
        return [s - FIRST_LISTED for s in listed if (present & VOLUNTEERS) >> s - FIRST_LISTED & 1]
    gaps = [((place_of(seat) - place) % LINE, seat) for seat in seats_in(present & VOLUNTEERS)]
    nearest = sorted([(min(gap, LINE - gap), seat) for gap, seat in gaps])
    return [seat for _, seat in nearest[: keepers_among(ENOUGH_HUBS)]]


def is_relieved(members: Membership, seat: int) -> bool:
    """A volunteer that must label does not relieve a hub that need not."""
    volunteer = seat - FIRST_LISTED
    if members.has_boxes or not 0 <= volunteer < ENOUGH_HUBS or members.is_late(volunteer):
        return False
    known = volunteer in members.directory
    return known and (members.is_young(seat) or not members.is_young(volunteer))


class Volunteers:
    def __init__(self, host: Host, mesh: Mesh) -> None:
        self._agenda, self._hubs, self._random, self._mesh = (
            host.agenda,
            host.hubs,
            host.random,
            mesh,
        )
        self._due_at = self._moved_at = inf
        self._present = 0

    @property
    def settled(self) -> bool:
        """Whether nobody is to be recruited, and riders have had the time to follow the last."""
        return self._due_at == inf and not 0 <= self._agenda.now - self._moved_at < GRACE_S

    def tick(self, phones: Collection[Neighbour]) -> None:
        """A need must last a while. By then stronger phones may have called."""
        mesh, now, best, capacity = self._mesh, self._agenda.now, None, 0
        if mesh.has_boxes:
            self._due_at, mesh.forming = inf, False
            return
        if mesh.present != self._present:
            self._present, self._moved_at = mesh.present, now
        for link in phones:
            if link.usable and link.hello and link.hello.willing and link.hello.capacity > capacity:
                best, capacity = link, link.hello.capacity
        seat = -1 if best is None or best.foreign else self._seat_for(capacity)
        self._due_at = inf if seat < 0 else min(self._due_at, now + PRESENT_S)
        if best is not None and now >= self._due_at:
            members = list(mesh.directory.members.values())
            best.send(Recruit(seat, self._hubs.current.signed, members))
            self._due_at, self._moved_at = inf, now
        if mesh.forming and self._due_at == inf and now > self._moved_at + PRESENT_S:
            mesh.forming, self._moved_at = False, now
        mesh.forming &= not mesh.age.initialised

    def _seat_for(self, capacity: int) -> int:
        """-1 if such a phone is not needed. Where nobody can vouch yet, a change costs no label."""
        mesh, full = self._mesh, self._mesh.load > FILLING
        if full and (vacant := VOLUNTEERS & ~(mesh.present | mesh.present >> FIRST_LISTED)):
            if mesh.present >> FIRST_LISTED:
                vacant &= mesh.directory.seating.listed >> FIRST_LISTED
            if vacant:
                return self._random.choice(list(seats_in(vacant)))
        seat = mesh.seat - FIRST_LISTED if mesh.seat >= FIRST_LISTED else mesh.seat
        free = seat < ENOUGH_HUBS and (seat == mesh.seat or not mesh.present >> seat & 1)
        new = mesh.is_young(mesh.seat) and not any(link.steady for link in mesh.peers)
        stronger = capacity >= _STRONGER * mesh.directory.own.capacity
        return seat if free and stronger and (full or new) else -1
