"""An erase reaches a keeper that missed it, whatever the phone has been through since."""

from random import Random

import pytest

from hivewise.routing import saved
from hivewise.routing.messages import CheckIn
from hivewise.routing.params import LAST_RESORT_S
from tests.deposits.town import ROAD, Town
from tests.sim.town import listen


def restart(town, how):
    how("ann")
    town.start("ann")


@pytest.mark.parametrize("seed", [1, *[pytest.param(n, marks=pytest.mark.long) for n in (2, 3, 4)]])
def test_a_keeper_that_missed_an_erase_has_it_through_any_restarts_of_the_phone(seed):
    town, draw = Town(seed=seed), Random(seed)
    town.said_for(10, "ann")
    box = town.keepers()[0]
    heal = town.partition(box)
    town.publish("ann", {ROAD: 0})
    town.until_receipt("ann")
    for _ in range(draw.randint(1, 3)):
        town.said_for(draw.randint(1, 20), "ann")
        restart(town, draw.choice([town.kill, town.leave]))
    town.said_for(draw.randint(1, 10), "ann")
    town.kill(*[other for other in town.all_boxes if other != box])
    heal()
    town.said_for(20, "ann")
    assert town.ask(box, ROAD).node == "bob"


def test_a_phone_whose_runs_are_all_short_forgets_the_place_after_three_minutes():
    def names_a_zone():
        return any(key[:1] == saved.OWN and key[1:] for key in town.devices["ann"].shelf)

    town = Town(3)
    town.publish("ann", {ROAD: 0})
    town.until_receipt("ann")
    erased_at = town.now
    while names_a_zone():
        assert town.now < erased_at + LAST_RESORT_S + 30
        town.kill("ann")
        town.run(20)
        town.start("ann")
        town.run(3)
    assert town.now > erased_at + LAST_RESORT_S


def test_an_erase_reaches_a_box_that_was_added_just_after_the_phone_fell_asleep():
    town = Town(3)
    town.run(40)
    said = listen(town)
    town.run_until(lambda: any(by == "ann" and type(one) is CheckIn for by, _, one in said), 90)
    town.run(1)
    town.pause("ann")
    town.add_box("new")
    town.run(50)
    town.partition("new", "ann")
    town.resume("ann")
    town.publish("ann", {ROAD: 0})
    town.run(12)
    assert town.ask("new", ROAD).node == "bob"


@pytest.mark.sweep(quick_every=6)
@pytest.mark.parametrize("offline_s", [9.0, 8.0, 8.5, 9.5, 10.0, 10.5])
def test_the_network_may_return_at_any_moment_of_an_outage(offline_s):
    town = Town(3)
    heal = town.partition("ann")
    town.publish("ann", {ROAD: 0})
    town.network.call(town.devices["ann"], lambda router: router.notify("woke"))
    town.run(offline_s)
    heal()
    town.network.call(town.devices["ann"], lambda router: router.notify("network_changed"))
    town.until_receipt("ann")
    assert town.ask("f0", ROAD).node == "bob"
