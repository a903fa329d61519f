"""Hearsay: what phones offered to a volunteer while they had no box in reach (errands.py).

It has no figures, so it cannot replace a deposit. A keeper strikes out just the answers that differ
from it. The entry keeps nothing, and the volunteer repeats it until a whole table has heeded it.
"""

from functools import partial
from typing import Final

from msgspec.structs import replace

from hivewise.model.confidence import idle_of
from hivewise.routing.hub.keepers import Keepers
from hivewise.routing.hub.seals import resealed
from hivewise.routing.hub.table import Table
from hivewise.routing.hub.tables import Tables
from hivewise.routing.hub.ways import Ways
from hivewise.routing.interface import Host
from hivewise.routing.messages import Hearsay, Item, Leased, Record
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.neighbours import Links

_TAG: Final = 8


def as_hearsay(record: Record, mark: int) -> Record:
    """With both forms of seal that keepers hold. Only a hub that has met the phone knows them."""
    seal = record.seal + resealed(record, mark, b"").seal[:_TAG]
    return Record(record.zone, record.node, seal, record.number, offers=record.offers)


def _still_offered(items: list[Item], told: Record) -> list[Item]:
    offers = {(one.segment, one.slot): (one.confidence, one.count, one.idle) for one in told.offers}
    return [
        one
        for one in items
        if offers.get((one.segment, one.slot))
        == (round(1000 * one.estimate.confidence), one.estimate.count, idle_of(one.estimate))
    ]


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
        """What is left takes the next number, so that it wins at every keeper. The phone is
        already beyond that.
        """
        held, tables = table.held.get(told.node), self._tables
        if held is None or (old := held.record).number >= told.number:
            return
        items = _still_offered(old.items, told)
        if len(items) < len(old.items) and old.seal[:_TAG] in (told.seal[:_TAG], told.seal[_TAG:]):
            kept = {(one.segment, one.slot) for one in items}
            coming = [
                (ms, [i for i in its if (i.segment, i.slot) in kept]) for ms, its in old.coming
            ]
            record = replace(
                old, number=old.number + 1, items=items, coming=coming if items else []
            )
            left_s, told_at = held.until - self._agenda.now, held.told_at
            new = tables.filing.take(
                table, record, left_s, tables.checked_by, held.lease_s, held.doubt_s
            )
            if new is not None:
                new.told_at = told_at
