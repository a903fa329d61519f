"""A hub holds a table that it no longer keeps until the zone's keepers have it.

It pulls from them meanwhile, to hear what is withdrawn. That has them pull from it in turn, and
their pulls tell how far they have got.
"""

from math import inf
from typing import Final

from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.placement.keepers import Keepers
from hivewise.routing.hub.storage.table import Table
from hivewise.routing.interface import Host
from hivewise.routing.revisions import revision_of
from hivewise.routing.rule import are_half

_SAVED_S: Final = 2.0
"""By then a keeper has saved what it said it had."""
_LIVE_S: Final = 4.0
"""A stand-in holds mere live offers no longer. Their devices send them again, and are asked."""


class Handover:
    def __init__(self, host: Host, members: Membership, keepers: Keepers) -> None:
        self._host, self._members, self._keepers = host, members, keepers
        self._ends: dict[int, int] = {}
        """For each such zone, a place in this hub's log that is after all that it has to give."""
        self._taken: dict[int, tuple[float, int, set[int]]] = {}
        """For each keeper: when it last pulled, how far it had got, and its unsure zones."""
        self._heirs: dict[int, tuple[float, int, list[int]]] = {}
        """For each zone: since when, and by which list, it has had these keepers present."""
        self._done_at: dict[int, float] = {}

    def begin(self, zone: int, cursor: int) -> None:
        self.end(zone)
        self._ends[zone] = cursor

    def pulled(self, seat: int, cursor: int, unsure: list[int], by: tuple[int, int] | None) -> None:
        self._taken.pop(seat, None)
        if self._ends and by == (self._members.seating.number, revision_of(self._host.city)):
            self._taken[seat] = self._host.agenda.now, cursor, set(unsure)

    def _heirs_of(self, table: Table) -> list[int]:
        """A stand-in needs only one, which passes its records on. There are none while the zone is
        not on this hub's map.
        """
        members, zone = self._members, table.zone
        seats = self._keepers.of(zone) if zone in members.ring.place_of else []
        present = [seat for seat in seats if members.is_present(seat)]
        return present if table.owed else sorted(present, key=lambda s: (s < members.seat, s))[:1]

    def _lacking(self, zone: int, heirs: list[int]) -> list[int]:
        number, known = self._members.seating.number, self._heirs.get(zone)
        if known is None or known[1] != number or known[2] != heirs:
            known = self._heirs[zone] = self._host.agenda.now, number, heirs
        end, taken = self._ends.get(zone, inf), self._taken
        return [s for s in heirs if s not in taken or taken[s][0] < known[0] or taken[s][1] < end]

    def to_pull_from(self, table: Table) -> list[int]:
        return self._heirs_of(table) if _matters(table) else []

    def is_done(self, table: Table, lease_s: float) -> bool:
        """Even an empty table tells new keepers that they lack nothing."""
        now, zone = self._host.agenda.now, table.zone
        if not table.record_count and (not table.owed or now > table.left_at + lease_s):
            return True
        if now > table.left_at + _LIVE_S and not _matters(table):
            return True
        if not self._is_taken(table):
            self._done_at.pop(zone, None)
            return False
        return now >= self._done_at.setdefault(zone, now + _SAVED_S)

    def end(self, zone: int) -> None:
        self._ends.pop(zone, None)
        self._heirs.pop(zone, None)
        self._done_at.pop(zone, None)

    def _is_taken(self, table: Table) -> bool:
        zone, heirs = table.zone, self._heirs_of(table)
        if not heirs or self._lacking(zone, heirs):
            return False
        whole = {seat for seat in heirs if zone not in self._taken[seat][2]}
        return not table.owed or are_half(whole, self._keepers.listed(zone))


def _matters(table: Table) -> bool:
    return table.owed or not all(held.is_live for held in table.all_held())
