"""A keeper that is full, or whose volunteers are, appoints its strongest willing phones."""

from typing import Final

from hivewise.routing.copies.lending import Lending
from hivewise.routing.copies.messages import Appoint, Referral
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.placement.keepers import Keepers
from hivewise.routing.hub.replica.zones import Tables
from hivewise.routing.params import GRACE_S, PRESENT_S, TRUST_S
from hivewise.routing.parts import Parts
from hivewise.routing.rpc.neighbour import Neighbour

_MOST: Final = 12
_HEADROOM: Final = 2.5
"""Volunteers' capacity over their demand. Askers choose among them by chance."""
_HOT: Final = 0.2
"""A zone that takes this share of a keeper's capacity is lent by it, whoever keeps it first."""


def _capacity(link: Neighbour) -> int:
    return link.hello.capacity if link.hello is not None and link.hello.willing else 0


class Recruiting:
    def __init__(
        self, parts: Parts, members: Membership, keepers: Keepers, tables: Tables, lending: Lending
    ) -> None:
        self._parts, self._agenda, self._members = parts, parts.host.agenda, members
        self._keepers, self._tables, self._lending = keepers, tables, lending
        self.volunteers: dict[Neighbour, float] = {}
        """With when each was appointed."""
        self.zones: list[int] = []
        self._needed_at = self._look_at = self._agenda.now

    def tick(self, heat: dict[int, float]) -> None:
        """`heat` has the questions a second that reach this hub, for each zone that it keeps."""
        now, load, borrowers = self._agenda.now, self._parts.visits.load, self._lending.borrowers
        capacity = self._parts.host.settings.rating
        demand = float(sum([one.demand for one in borrowers.values()]))
        if load.is_full and sum(heat.values()) > _HOT * capacity:
            demand += load.demand
        if demand > _HOT * capacity:
            self._needed_at = now
        for link, since in list(self.volunteers.items()):
            serves = _capacity(link) and (link in borrowers or now < since + PRESENT_S)
            if not serves or now > self._needed_at + GRACE_S:
                del self.volunteers[link]
                borrowers.pop(link, None)
                link.send(Appoint(False))
        lacking = _HEADROOM * demand - sum([_capacity(link) for link in self.volunteers])
        # Lending takes processor time before it saves any.
        if lacking > 0 and self._needed_at == now >= self._look_at and not load.is_starved:
            self._appoint(lacking)
        if not self.volunteers:
            self.zones = []
            return
        hot = [zone for zone, rate in heat.items() if rate > _HOT * capacity]
        self.zones = list(dict.fromkeys([*hot, *(self.zones or self._first_kept())]))

    def _first_kept(self) -> list[int]:
        """If all hubs are full, each zone is so lent once. The best known come first."""
        members, tables, zones = self._members, self._tables.all, []
        for zone in tables:
            if next(filter(members.is_present, self._keepers.of(zone)), -1) == members.seat:
                zones.append(zone)
        return sorted(zones, key=lambda zone: -tables[zone].record_count)

    def _appoint(self, lacking: float) -> None:
        """A phone that has been in touch for long enough to vouch comes first."""
        now, links = self._agenda.now, self._parts.links.all.values()
        phones = [one for one in links if one.member is None and now < one.heard_at + PRESENT_S]
        phones = [one for one in phones if _capacity(one) and not one.foreign]
        phones.sort(key=lambda one: (now < one.opened_at + TRUST_S, -_capacity(one)))
        self._look_at = now + 0.3
        for link in phones:
            if lacking > 0 and len(self.volunteers) < _MOST and link not in self.volunteers:
                self.volunteers[link], lacking = now, lacking - _capacity(link)
                link.send(Appoint(True))

    def referral(self) -> Referral | None:
        room = []
        for link in self.volunteers:
            borrower, hello = self._lending.borrowers.get(link), link.hello
            if borrower is not None and hello is not None and hello.address and link.usable:
                spare = max(0.8 * hello.capacity - borrower.demand, hello.capacity / 50)
                room.append((hello.address, 1 + int(spare)))
        return Referral(self._members.seat, self.zones, room) if room else None
