"""A hub holds a table that it no longer keeps until the zone's keepers have it.

It pulls from them meanwhile, to hear what is withdrawn. That has them pull from it in turn, and
their pulls tell how far they have got.
"""

from math import inf
from typing import Final

from hivewise.routing.hub.keepers import Keepers
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.table import Table
from hivewise.routing.interface import Host
from hivewise.routing.revisions import revision_of
from hivewise.routing.rule import are_half

_SAVED_S: Final = 2.0
"""By then a keeper has saved what it said it had."""


class Handover:
    def __init__(self, host: Host, mesh: Mesh, keepers: Keepers) -> None:
        self._host, self._mesh, self._keepers = host, mesh, keepers
        self._ends: dict[int, int] = {}
        """For each such zone, a place in this hub's log that is after all that it has to give."""
        self._taken: dict[int, tuple[int, set[int]]] = {}
        """For each keeper, how far it has got, and its zones that are not whole."""
        self._done_at: dict[int, float] = {}

    def begin(self, zone: int, cursor: int) -> None:
        self._ends[zone], self._taken, self._done_at = cursor, {}, {}

    def keepers_changed(self) -> None:
        self._taken, self._done_at = {}, {}

    def pulled(self, seat: int, cursor: int, unsure: list[int], by: tuple[int, int] | None) -> None:
        self._taken.pop(seat, None)
        if self._ends and by == (self._mesh.directory.seating.number, revision_of(self._host.city)):
            self._taken[seat] = cursor, set(unsure)

    def heirs(self, zone: int) -> list[int]:
        """There are none while the zone is not on this hub's map."""
        seats = self._keepers.of(zone) if zone in self._mesh.ring.place_of else []
        return [seat for seat in seats if self._mesh.is_present(seat)]

    def is_done(self, table: Table, lease_s: float) -> bool:
        """Even an empty table tells new keepers that they lack nothing."""
        now, zone = self._host.agenda.now, table.zone
        if not table.held and (not table.owed or now > table.left_at + lease_s):
            return True
        if not self._is_taken(table):
            self._done_at.pop(zone, None)
            return False
        return now >= self._done_at.setdefault(zone, now + _SAVED_S)

    def end(self, zone: int) -> None:
        self._ends.pop(zone, None)

    def _is_taken(self, table: Table) -> bool:
        zone, heirs = table.zone, self.heirs(table.zone)
        end = self._ends.get(zone, inf)
        if not heirs or any(s not in self._taken or self._taken[s][0] < end for s in heirs):
            return False
        whole = {seat for seat in heirs if zone not in self._taken[seat][1]}
        return not table.owed or are_half(whole, self._keepers.listed(zone))
