"""A phone runs again after a copy of it has, and its receipts are no longer true."""

from dataclasses import replace

import pytest

from hivewise.routing.params import GRACE_S
from tests.deposits.town import ROAD, Town
from tests.sim.town import any_seed

pytestmark = any_seed


def test_a_phone_with_no_change_finds_that_its_copy_has_withdrawn_its_deposits(seed):
    town, told = Town(3, seed=seed), []
    town.run(15)
    first, model = dict(town.devices["ann"].shelf), town.models["ann"]
    estimates, model.estimates = model.estimates, {}
    town.restore("ann", town.backup("ann"))
    town.run(GRACE_S)
    town.kill("ann")
    assert town.says()[0] == "bob"
    town.devices["ann"].shelf, model.estimates = first, estimates
    town.start("ann")
    town.devices["ann"].router._host.rolled_back = lambda: told.append(town.now)
    town.run(GRACE_S)
    assert len(told) == 1
    assert town.says()[0] == "ann"


@pytest.mark.parametrize("copy_has_run", [True, False])
def test_so_does_one_whose_entry_keeps_none_of_its_zones(seed, copy_has_run):
    town, told = Town(8, seed=seed), []
    town.run(15)
    first, model = dict(town.devices["ann"].shelf), town.models["ann"]
    if copy_has_run:
        estimates, model.estimates = model.estimates, {}
        town.restore("ann", town.backup("ann"))
        town.run(GRACE_S)
        model.estimates = estimates
    town.kill("ann")
    town.sever(["ann"], town.keepers())
    town.devices["ann"].shelf, disks = first, town.disks()
    alias = town.ask(town.keepers()[0], ROAD).outcome.answer.node
    town.start("ann")
    town.devices["ann"].router._host.rolled_back = lambda: told.append(town.now)
    town.run(GRACE_S)
    assert (len(told), town.says()[0]) == (copy_has_run, "ann")
    if not copy_has_run:
        shelves = [town.devices[box].shelf.items() for box in town.keepers()]
        rows = [key + row for shelf in shelves for key, row in shelf if alias.encode() in key]
        assert rows
        assert all(row in disks for row in rows), "no keeper's disk shows the start"


@pytest.mark.parametrize("are_back", [True, False])
def test_a_phone_that_is_set_up_again_trusts_no_table_that_is_not_whole(seed, are_back):
    town = Town(seed=seed)
    eve, make = town.rider("eve", start=False), town.network._router

    def as_new(host):
        host.settings = replace(host.settings, new_key=True, newcomer=True)
        return make(host)

    def set_up():
        town.kill("eve")
        eve.shelf, eve.memory, town.network._router = {}, b"", as_new
        town.start("eve")
        town.network._router = make
        return eve.router.parts.depositing._ledger.probe

    zone = set_up()
    town.until_receipt("eve")
    roads = [town.context(road) for road in range(0, 256, 16)]
    town.publish("eve", dict.fromkeys(roads, 0.9))
    town.until_receipt("eve")
    keepers = [box for box in town.all_boxes if town.devices[box].router.role.tables.kept(zone)]
    town.kill("eve", *keepers[:2])
    for box in keepers[2:]:
        town.wipe(box)
    town.run(12)
    town.models["eve"].estimates.clear()
    set_up()
    town.run(GRACE_S)
    assert town.status("eve").shared_s is not None
    for box in keepers[:2] * are_back:
        town.start(box)
    town.until_receipt("eve", 25 if are_back else 80)
    assert not any(town.ask(keepers[2], road).node for road in roads)


def test_a_new_phone_takes_the_zone_that_it_probed_for_no_longer_shared_than_others(seed):
    town = Town(seed=seed, lease_s=3600)
    town.rider("eve", start=False)
    make = town.network._router

    def as_new(host):
        host.settings = replace(host.settings, new_key=True, newcomer=True)
        return make(host)

    town.network._router = as_new
    town.start("eve")
    zone_of, zone = (
        town.network.city.zone_of,
        town.devices["eve"].router.parts.depositing._ledger.probe,
    )
    road = town.context(next(road for road in zone_of if zone_of[road] == zone))
    town.publish("eve", {road: 0.9})
    town.until_receipt("eve")
    town.partition("eve")
    town.publish("eve", {road: 0})
    town.run(1)
    assert 1800 < town.status("eve").shared_s <= 3600
