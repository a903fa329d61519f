"""Phones that serve as hubs while the fog boxes in reach are too few to share the ring.

There are `ENOUGH_HUBS` seats for them in the whole network, and they have no vote. Every hub sees
the same vacancies and the same standbys, and matches them alike, so nothing is negotiated.
"""

from collections.abc import Iterable
from math import inf
from typing import Final

from hivewise.links.wire import Address
from hivewise.routing import messages as m
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.interface import Host
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.next_hop import FILLING
from hivewise.routing.params import ENOUGH_HUBS, FULL_MESH, GRACE_S, SPREAD_S
from hivewise.routing.ring import FIRST_LISTED, seats_in

_STRONGER: Final = 1.5
"""A phone must have this many times a hub's capacity to relieve it, which moves its offers."""
_STANDBYS_S: Final = 300.0


class Volunteers:
    def __init__(self, host: Host, mesh: Mesh) -> None:
        self._agenda, self._hubs, self._mesh = host.agenda, host.hubs, mesh
        self._vacant_since: dict[int, float] = {}
        self._offered: dict[int, float] = {}
        """Until when each seat is held for the phone that was last offered it."""
        self._named_at = self._busy_until = -inf
        self._spare_since = inf

    @property
    def busy(self) -> bool:
        """Whether a seat is about to be filled, or this hub to retire."""
        return self._agenda.now < self._busy_until or self._spare_since < inf

    def tick(self, willing: Iterable[Neighbour]) -> bool:
        """Returns whether this hub should itself retire."""
        mesh, now = self._mesh, self._agenda.now
        if mesh.directory.seating.count > FULL_MESH and mesh.seat >= FIRST_LISTED:
            return False
        if mesh.outdated:
            return True
        members = mesh.directory.members
        hubs = [members[seat] for seat in seats_in(mesh.present & mesh.directory.known)]
        fog = any(not hub.alias_key for hub in hubs)
        phones = {link.hello.address: link for link in willing if link.hello and link.hello.address}
        if now >= self._named_at + SPREAD_S / 2:
            self._name_standbys(phones)
        self._fill(hubs, fog, phones)
        spare = mesh.seat < FIRST_LISTED and self._is_spare(fog)
        self._spare_since = min(self._spare_since, now) if spare else inf
        return now > self._spare_since + SPREAD_S

    def _is_a_boxs(self, seat: int, fog: bool) -> bool:
        """Whether a volunteer's seat is best left to the fog boxes, of which some are in reach."""
        directory = self._mesh.directory
        if seat + FIRST_LISTED not in directory.seating.names:
            return fog and directory.seating.count >= ENOUGH_HUBS
        holder = directory.members.get(seat + FIRST_LISTED)
        return fog and (holder is None or not holder.alias_key)

    def _is_spare(self, fog: bool) -> bool:
        mesh = self._mesh
        box = mesh.link_to(mesh.seat + FIRST_LISTED)
        relieves = box is not None and mesh.trust.steady and not box.steady
        # All hubs label while any has another map, and the operator cannot update a rider's phone.
        outdated = {link.foreign for link in mesh.peers if link.seat >= FIRST_LISTED} == {True}
        return outdated or (self._is_a_boxs(mesh.seat, fog) and not relieves)

    def _fill(self, hubs: list[m.Member], fog: bool, phones: dict[Address, Neighbour]) -> None:
        mesh, now = self._mesh, self._agenda.now
        taken = {hub.address for hub in hubs}
        named = {one for hub in hubs for one in hub.standbys}
        standbys = sorted([(capacity, to) for capacity, to in named if to not in taken])
        vouching = mesh.trust.steady or any(link.steady for link in mesh.peers)
        for needed, seat in sorted(self._vacancies(fog, vouching)):
            if not standbys or standbys[-1][0] < needed:
                break
            link, self._busy_until = phones.get(standbys.pop()[1]), now + SPREAD_S / 2
            # A holder that has gone silent may be back, and sooner than another could vouch.
            wait_s = GRACE_S if vouching else 1.0
            waited = self._agenda.listened_s(self._vacant_since[seat]) >= wait_s
            if link is not None and waited and now >= self._offered.get(seat, -inf):
                self._offered[seat] = now + SPREAD_S
                members = list(mesh.directory.members.values())
                link.send(m.Recruit(seat, self._hubs.current.signed, members))

    def _vacancies(self, fog: bool, vouching: bool) -> list[tuple[float, int]]:
        """Each after the capacity that a phone needs for it."""
        mesh, members, found = self._mesh, self._mesh.directory.members, []
        for seat in range(ENOUGH_HUBS):
            held = [s for s in (seat, seat + FIRST_LISTED) if mesh.is_present(s)][:1]
            if self._is_a_boxs(seat, fog) or (held and held[0] not in members):
                continue
            link = mesh.link_to(held[0]) if held else None
            load = mesh.load if held == [mesh.seat] else 0 if link is None else link.load
            if not held:
                found.append((0.0, seat))
            elif not vouching or load > FILLING:
                found.append((_STRONGER * members[held[0]].capacity, seat))
        now, since = self._agenda.now, self._vacant_since
        self._vacant_since = {seat: since.get(seat, now) for _, seat in found}
        return found

    def _name_standbys(self, phones: dict[Address, Neighbour]) -> None:
        """Every hub and phone is told of a change, so that is rare unless a seat needs filling."""
        directory = self._mesh.directory
        needed = bool(self._vacant_since) or self._agenda.now > self._named_at + _STANDBYS_S
        ranked = [(link.hello.capacity, to) for to, link in phones.items() if link.hello]
        best = tuple(sorted(ranked, reverse=True)[: m.MAX_STANDBYS])
        named = directory.own.standbys
        if best == named or (len(named) >= len(best) and not needed):
            return
        gone = len(named) < len(best) or any(one not in ranked for one in named)
        if gone or best[0][0] > _STRONGER * named[-1][0]:
            self._named_at, self._busy_until = self._agenda.now, self._agenda.now + 1.0
            directory.name_standbys(best)
