"""A wide deposit on a link of any rate is sent about once, and an erase does not wait for it."""

from random import Random

import pytest

from hivewise.lab.sim.story import Story
from hivewise.model.context import context_of, zone_for
from hivewise.routing.messages import Deposit
from hivewise.routing.params import GRACE_S
from hivewise.routing.records import size_of
from tests.deposits.operator import LABELS_S, give_up_lost_zones, reinstall
from tests.deposits.town import ROAD, Town
from tests.known.issues import should, unless_spared

WIDE = [Story.context(road, hour) for road in range(20, 250) for hour in range(6, 12)]


def town_behind(kbit_s, round_trip_s):
    town = Town(3, links="none")
    town.impair("ann", delay_s=round_trip_s / 2)
    town.narrow("ann", kbit_s)
    town.said_for(3, "ann")
    return town


@pytest.mark.sweep(quick_every=12)
@pytest.mark.parametrize("seed", range(12))
def test_an_erase_overtakes_a_wide_deposit(seed):
    draw = Random(seed)
    kbit_s = 32 * 2 ** draw.uniform(0, 3)
    town, sizes, records = town_behind(kbit_s, draw.uniform(0.05, 0.8)), [], {}

    def note(by, to, one):
        if type(one) is Deposit and by == "ann":
            records.update({record.zone: size_of(record) for record, _ in one.records})

    town.on_sent = note
    town.network.on_send = lambda by, to, size: by.name == "ann" and sizes.append(size)
    town.publish("ann", dict.fromkeys(WIDE, 0.7))
    town.run(draw.uniform(0.2, 3))
    town.publish("ann", {ROAD: 0})
    town.run(GRACE_S / 2)
    assert town.ask("f0", ROAD).node == "bob"
    town.until_receipt("ann", 120)
    assert sum(sizes) < 2.25 * sum(records.values())


@pytest.mark.long
@pytest.mark.parametrize("ending", ["killed", "told of sleep", "stopped"])
def test_runs_that_are_too_short_for_it_each_keep_their_receipts(ending):
    town, ann = town_behind(96, 0.1), "ann"
    town.publish(ann, dict.fromkeys(WIDE, 0.7))
    for _ in range(6):
        town.run(4)
        if ending == "told of sleep":
            town.network.call(town.devices[ann], lambda router: router.notify("will_sleep"))
            town.run(0.05)
        town.leave(ann) if ending == "stopped" else town.kill(ann)
        town.run(0.5)
        town.start(ann)
    assert {town.ask("f0", context).node for context in WIDE[::6]} == {ann}


@unless_spared("3340, an erase sends all that is left of its zone's record")
def test_an_erase_does_not_wait_for_the_rest_of_its_zone(struck):
    town = Town(3, links="none")
    zones = town.network.city.zone_of
    roads = [road for road in zones if zones[road] == zone_for(zones, ROAD)]
    slots = range(96 if struck else 1)
    town.publish("ann", {context_of(road, slot): 0.8 for road in roads for slot in slots})
    town.until_receipt("ann")
    town.narrow("ann", 16)
    town.publish("ann", {ROAD: 0})
    town.run(GRACE_S)
    should(town.ask("f0", ROAD).node == "bob", "its erased answer is still served")


def with_a_wide_deposit(is_lost):
    town = Town(3, links="none")
    town.publish("ann", dict.fromkeys(WIDE, 0.7))
    town.until_receipt("ann", 60)
    town.leave("ann")
    if is_lost:
        town.kill(*town.all_boxes)
        for box in town.all_boxes:
            reinstall(town, box)
    town.run(LABELS_S)
    town.impair("ann", delay_s=0.05)
    town.narrow("ann", 96)
    return town


def is_done_in_short_runs(town, apart_s):
    for _ in range(8):
        town.start("ann")
        town.run(4)
        is_done = town.status("ann").rest_s > 0
        town.leave("ann")
        if is_done:
            return True
        town.run(apart_s)
    return False


@pytest.mark.long
def test_short_runs_each_go_on_with_a_deposit_that_the_operator_has_given_up():
    town = with_a_wide_deposit(is_lost=True)
    give_up_lost_zones(town, "f0")
    town.run(LABELS_S)
    assert is_done_in_short_runs(town, 60)
    assert {town.ask("f0", context).node for context in WIDE[::6]} == {"ann"}


@pytest.mark.long
@unless_spared("3582, each run gives all its records again to keepers that are not whole")
def test_short_runs_end_while_wiped_keepers_wait_for_the_operator(struck):
    should(is_done_in_short_runs(with_a_wide_deposit(struck), 60), "no run is done")
