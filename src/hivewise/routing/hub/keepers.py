"""Which hubs keep each zone: the nearest listed ones on the ring, present or not.

So a death moves nothing. Only while too few of those are present do the next hubs *stand in*.
"""

from bisect import bisect_left
from collections.abc import Callable
from itertools import islice

from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.membership.volunteers import volunteers_for
from hivewise.routing.interface import Host
from hivewise.routing.params import FULL_MESH, LIVE_KEEPERS
from hivewise.routing.ring import FIRST_LISTED, VOLUNTEERS, candidates_among, place_of


class Keepers:
    def __init__(self, host: Host, mesh: Mesh) -> None:
        self._host, self._mesh = host, mesh
        self._listed: dict[int, list[int]] = {}
        self._seating = mesh.ring.seating

    def listed(self, zone: int) -> list[int]:
        """By the list alone, so every hub that has it names the same, in the same order."""
        ring = self._mesh.ring
        if ring.seating is not self._seating:
            self._listed, self._seating = {}, ring.seating
        found = self._listed.get(zone)
        if found is None:
            found = ring.seating.keepers(ring.place_of[zone], ring.seating.listed)
            self._listed[zone] = found
        return found

    def of(self, zone: int) -> list[int]:
        """With the volunteers, which serve where there is no box, and the stand-ins."""
        ring, listed = self._mesh.ring, self.listed(zone)
        present = ring.present
        if present & VOLUNTEERS and not self._mesh.has_boxes:
            listed = [*listed, *volunteers_for(ring.place_of[zone], listed, present)]
        lacking = LIVE_KEEPERS - len([seat for seat in listed if present >> seat & 1])
        if lacking <= 0:
            return listed
        nearest = islice(ring.seating.nearest(ring.place_of[zone], ring.seating.listed), FULL_MESH)
        stand_ins = [s for s in nearest if present >> s & 1 and s not in listed]
        return [*listed, *stand_ins[:lacking]]

    def own_zones(self) -> list[int]:
        return [zone for zone in self._around(self._may_keep) if self._mesh.seat in self.of(zone)]

    def own_run(self) -> list[int]:
        """Those of its zones that lie together. Sectors may give it others beyond."""
        return self._around(lambda zone: self._mesh.seat in self.of(zone))

    def _may_keep(self, zone: int) -> bool:
        ring, own = self._mesh.ring, self._mesh.seat
        if ring.present & VOLUNTEERS and not self._mesh.has_boxes:
            return True  # they spare it some zones, so the rest need not lie together
        nearest = ring.seating.nearest(ring.place_of[zone], ring.seating.listed)
        return own in self.of(zone) or own in islice(nearest, candidates_among(ring.seating.count))

    def _around(self, holds: Callable[[int], bool]) -> list[int]:
        """The zones on both sides of this hub's place, as far as that holds, in order."""
        city = self._host.city
        zones, found = city.zones, list[int]()
        start = bisect_left(zones, city.zone_from(place_of(self._mesh.seat)))
        for index, step in (start, 1), (start - 1, -1):
            while len(found) < len(zones) and holds(zone := zones[index % len(zones)]):
                found.append(zone)
                index += step
            found.reverse()
        return found

    def kept_since(self, zones: list[int], number: int) -> list[int]:
        """Those of these zones that this hub has kept by every list since that one.

        It may not have seen them all, but its own list tells who was on each.
        """
        ring, own = self._mesh.ring, self._mesh.seat
        seating = ring.seating
        for members in seating.lists_since(number):
            zones = [zone for zone in zones if own in seating.keepers(ring.place_of[zone], members)]
        return zones if own >= FIRST_LISTED else []
