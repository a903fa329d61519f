"""A new phone probes one zone for a past of its own, and sweeps the map only if it must."""

from dataclasses import replace

import pytest

from hivewise.routing.params import GRACE_S
from tests.deposits.town import ROAD, Town
from tests.sim.town import any_seed

pytestmark = any_seed


class BeforeInit(Town):
    def init(self):
        """Left to the test."""


def set_up(town):
    eve, make = town.devices["eve"], town.network._router

    def as_new(host):
        host.settings = replace(host.settings, new_key=True, newcomer=True)
        return make(host)

    town.kill("eve")
    eve.shelf, eve.memory, town.network._router = {}, b"", as_new
    town.start("eve")
    town.network._router = make


def restart(town):
    town.kill("eve")
    town.start("eve")


def ledger(town):
    return town.devices["eve"].router.parts.depositing._ledger


@pytest.mark.parametrize("has_past", [True, False])
def test_a_phone_that_restarts_with_an_open_probe_sweeps_only_if_it_has_a_past(seed, has_past):
    town = Town(seed=seed)
    town.rider("eve", start=False)
    roads = [town.context(road) for road in range(0, 256, 16)]
    if has_past:
        set_up(town)
        town.publish("eve", dict.fromkeys(roads, 0.9))
        town.run(GRACE_S)
        assert all(town.ask("cat", road).node for road in roads)
        town.kill("eve")
        town.models["eve"].estimates.clear()
    heal = town.partition("eve")
    set_up(town)
    town.run(2)
    restart(town)
    town.run(2)
    assert len(ledger(town).entries) == 1
    assert town.status("eve").shared_s is not None
    heal()
    town.until_receipt("eve", 30)
    assert (ledger(town)._lost_until > town.now) == has_past
    town.run(GRACE_S)
    assert not any(town.ask("cat", road).node for road in roads)


def test_its_own_earlier_probe_is_no_past_and_init_has_it_probe_again_at_once(seed):
    town = BeforeInit(seed=seed)
    town.rider("eve", start=False)
    set_up(town)
    town.run(3)
    restart(town)
    town.run(2)
    assert ledger(town).probe >= 0
    Town.init(town)
    town.run(2)
    town.ask("eve", ROAD)
    town.until_receipt("eve", 3)
    assert ledger(town)._lost_until < town.now


def test_restarts_do_not_put_off_the_sweep_where_no_table_is_whole(seed):
    town = BeforeInit(seed=seed)
    town.rider("eve", start=False)
    set_up(town)
    for _ in range(3):
        town.run(15)
        assert ledger(town).probe >= 0
        restart(town)
    town.run(25)
    assert ledger(town)._lost_until > town.now
