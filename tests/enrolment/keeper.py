"""As much of a keeper as finds the records of revoked devices."""

from types import SimpleNamespace

from hivewise.links.agenda import Agenda
from hivewise.model.aliases import alias
from hivewise.pki.identity import key_mark
from hivewise.routing.hub.storage.packing import pack
from hivewise.routing.hub.storage.revoked import Seals, resealed
from hivewise.routing.hub.storage.table import Table
from hivewise.routing.interface import Host, Settings
from hivewise.routing.messages import Offered, Record
from hivewise.routing.records import seal_of
from hivewise.routing.rule import Standing

_OFFER = Offered(segment=1, slot=0, confidence=500)


class Keeper:
    def __init__(self, revocations):
        self.agenda, self.tables, self._ever = Agenda(0.0), {}, {}
        host = Host.__new__(Host)  # compiled code checks its type, and needs only these of it
        host.wire, host.agenda = SimpleNamespace(revocations=revocations), self.agenda
        host.settings = Settings("box", "fog", 1, None, (), alias_key=b"own")
        self.seals = Seals(host)
        self.seals.watch(self.tables, lambda table, held: table.remove(held), self._withdraw)

    def deposit(self, device, zone=1, *, as_in_0_7_0=False):
        """From a hub that knows of no revocation. Returns whether it was taken."""
        mark = key_mark(device.alias_key)
        record = Record(
            zone, _node(device, zone), seal_of(mark, zone), 1, offers=[_OFFER], homes=[0]
        )
        if not as_in_0_7_0:
            record = resealed(record, mark, device.signer, device.pseudonym)
        return self._take(record)

    def _withdraw(self, table, held):
        table.put(pack(self.seals.shown(held.record)), held.until)

    def _take(self, record):
        self._ever[record.node] = record
        record = self.seals.shown(record)
        if self.seals.is_revoked(record, 0):
            return False
        if record.zone not in self.tables:
            self.tables[record.zone] = Table(record.zone, Standing(0.0, False), 0)
        self.tables[record.zone].put(pack(record), 1000.0)
        return bool(record.offers)

    def serves(self, device, zone=1):
        return bool((held := self.holds(device, zone)) and held.record.offers)

    def holds(self, device, zone=1):
        return zone in self.tables and self.tables[zone].held(_node(device, zone))

    def catch_up(self):
        self.seals.follow()
        while len(self.agenda):
            self.agenda.run(self.agenda.due())

    def refilled(self, revocations):
        """A new run, to which a fellow gives each device's last deposit."""
        keeper = Keeper(revocations)
        for record in self._ever.values():
            keeper._take(record)
        return keeper


def _node(device, zone):
    return device.name if device.role == "fog" else alias(device.alias_key, zone)
