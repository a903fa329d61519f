"""Rules that another one backs up, so that no whole story misses them."""

from hivewise.routing.hub.storage.packing import pack
from hivewise.routing.hub.storage.table import Table
from hivewise.routing.messages import Deposit, Record
from hivewise.routing.rule import Standing
from tests.deposits.town import ROAD, Town
from tests.sim.town import listen


def test_a_record_is_kept_for_as_long_as_the_one_that_it_replaces():
    table = Table(1, Standing(0.0, False), 0)
    table.put(pack(Record(1, "~ann", b"", 1)), 5000.0)
    assert table.put(pack(Record(1, "~ann", b"", 2)), 200.0).until == 5000.0


def test_a_new_entry_is_given_a_change_that_has_just_had_its_receipt():
    town = Town(4, links="none")
    town.publish("ann", {ROAD: 0})
    town.run(1)
    town.until_receipt("ann")
    said, depositing = listen(town), town.devices["ann"].router.parts.depositing
    town.network.call(town.devices["ann"], lambda _: depositing.entry_changed(False))
    town.network.call(town.devices["ann"], lambda _: depositing.on_change())
    town.run(0.5)
    assert any(by == "ann" and isinstance(one, Deposit) and one.records for by, _, one in said)
