"""Hearsay: what phones offered to a volunteer while they had no box in reach.

depositor/hearsay.py has the volunteer's part.

It has no figures, so it cannot replace a deposit. A keeper strikes out each answer whose version
it does not show. The entry keeps nothing, and the volunteer repeats it until a whole table has
heeded it.
"""

from functools import partial
from typing import Final

from msgspec.structs import replace

from hivewise.routing.hub.placement.keepers import Keepers
from hivewise.routing.hub.placement.next_hop import Ways
from hivewise.routing.hub.replica.zones import Tables
from hivewise.routing.hub.storage.revoked import resealed
from hivewise.routing.hub.storage.table import Table
from hivewise.routing.hub.storage.trimming import trimmed
from hivewise.routing.interface import Host
from hivewise.routing.messages import Hearsay, Leased, Record
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.neighbours import Links

_TAG: Final = 8


def as_hearsay(record: Record, mark: int) -> Record:
    """With both forms of seal that keepers hold. Only a hub that has met the phone knows them."""
    seal = record.seal + resealed(record, mark, b"").seal[:_TAG]
    return Record(record.zone, record.node, seal, record.number, offers=record.offers)


def _struck(old: Record, told: Record) -> Record:
    """What is left takes the number of what it was checked against. So it wins at every keeper,
    and two that heard of different changes can tell whose is the later.
    """
    versions = {(one.segment, one.slot, one.version) for one in told.offers}
    left = trimmed(old, lambda one: (one.segment, one.slot, one.version) in versions, told.offers)
    return replace(left, number=told.number)


class Heeding:
    def __init__(
        self, host: Host, links: Links, keepers: Keepers, tables: Tables, ways: Ways
    ) -> None:
        self._host, self._agenda, self._links = host, host.agenda, links
        self._keepers, self._tables, self._ways = keepers, tables, ways

    def on_hearsay(self, link: Neighbour, hearsay: Hearsay) -> None:
        shares, places = dict[int, list[Leased]](), self._host.city.place_of
        for record, left_ms in (
            () if link.foreign or link.session.role == "phone" else hearsay.records
        ):
            for seat in self._keepers.of(record.zone) if record.zone in places else ():
                shares.setdefault(seat, []).append((record, left_ms))
        for seat, records in shares.items():
            self._ways.post(seat, Hearsay(records, via=link.name))

    def on_letter(self, entry: int, hearsay: Hearsay) -> None:
        if hearsay.heeded and (link := self._links.all.get(hearsay.via)) is not None:
            link.send(Hearsay([], hearsay.heeded))
        tables, heeded = self._tables, list[tuple[int, str, int]]()
        for told, _ in hearsay.records:
            if (table := tables.kept(told.zone)) is not None:
                self._strike(table, told)
                if table.standing.is_whole(self._agenda.now):
                    heeded.append((told.zone, told.node, told.number))
        if heeded and tables.saving and not tables.writing.stuck:
            tables.writing.then(partial(self._ways.post, entry, Hearsay([], heeded, hearsay.via)))

    def _strike(self, table: Table, told: Record) -> None:
        held, tables = table.held(told.node), self._tables
        if held is None or (old := held.record).number >= told.number:
            return
        record, is_its = _struck(old, told), old.seal[:_TAG] in (told.seal[:_TAG], told.seal[_TAG:])
        if is_its and len(record.items) < len(old.items):
            left_s, told_at = held.until - self._agenda.now, held.told_at
            new = tables.filing.take(
                table, record, left_s, tables.checked_by, held.lease_s, held.doubt_s
            )
            if new is not None:
                new.told_at = told_at
