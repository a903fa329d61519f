"""A box's summaries, for phones that keep asking. phone/first_hop.py says how they are used."""

from collections import Counter
from typing import Final

from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.placement.keepers import Keepers
from hivewise.routing.hub.placement.next_hop import Ways
from hivewise.routing.interface import Host
from hivewise.routing.messages import MOST_RELAYED, Relayed, Summary
from hivewise.routing.rpc.load import ROOMY
from hivewise.routing.rpc.neighbour import Neighbour

_NAMED: Final = 6
"""Enough that the phone probably has a ticket for one."""
_GAP_S: Final = 0.25
_BURST_S: Final = 0.5
"""Between two phones that are given shortcuts. When a surge begins they all ask together, before
any box's load shows it."""


class Shortcuts:
    def __init__(self, host: Host, members: Membership, keepers: Keepers, ways: Ways) -> None:
        self._host, self._members, self._keepers, self._ways = host, members, keepers, ways
        self._given_until = host.agenda.now
        self._bounds_for, self._bounds = (0, 0), list[int]()

    def on_relayed(self, link: Neighbour, relayed: Relayed) -> None:
        members, agenda = self._members, self._host.agenda
        if not relayed.zones:
            wants_more = members.load < 2 * ROOMY and not members.is_young(members.seat)
            link.send(Summary(self._own_bounds() if wants_more else []))
        elif not (members.is_strained or agenda.now < self._given_until - _BURST_S):
            self._given_until = max(self._given_until, agenda.now) + _GAP_S
            if seats := self._best_for(relayed.zones[:MOST_RELAYED]):
                link.send(Summary([], [(s, members.directory[s].address, n) for s, n in seats]))

    def _own_bounds(self) -> list[int]:
        zones, members = self._host.city.zones, self._members
        if (state := (members.seating.number, len(zones))) != self._bounds_for:
            own = {z for z in self._keepers.own_zones() if members.seat in self._keepers.listed(z)}
            self._bounds_for, self._bounds = state, []
            for zone in zones:
                if (zone in own) != len(self._bounds) % 2:
                    self._bounds.append(zone)
        return self._bounds

    def _best_for(self, zones: list[int]) -> list[tuple[int, int]]:
        known = [zone for zone in zones if zone in self._host.city.place_of]
        counts = Counter([seat for zone in known for seat in self._keepers.listed(zone)])
        return [one for one in counts.most_common() if self._has_room(one[0])][:_NAMED]

    def _has_room(self, seat: int) -> bool:
        """By its own word. A box to which this one has no link has given none."""
        members, link = self._members, self._ways.link_to(seat)
        if link is None or link.foreign or seat not in members.directory:
            return False
        is_sure = not (members.is_young(seat) or members.is_late(seat) or members.is_flapping(seat))
        return is_sure and link.load < ROOMY
