"""Boxes that were added on two sides of a cut know nothing of each other's addresses."""

from hivewise.routing.params import GRACE_S
from tests.deposits.town import ROAD, Town
from tests.sim.town import any_seed


@any_seed
def test_a_phone_that_reaches_both_introduces_them(seed):
    town = Town(3, seed=seed)
    for box, known in ("left", "f0"), ("right", "f1"):
        town.add_box(box, seeds=[known], start=False)
    mend = town.sever(["f0", "left"], ["f1", "f2", "right"])
    town.sever(["ann"], ["f1", "f2", "right"])
    town.start("left")
    town.start("right")
    town.load(["ann", "bob", "cat"], [ROAD], 3, 30)
    town.kill(*town.all_boxes)
    mend()
    town.load(["ann", "bob", "cat"], [ROAD], 3, GRACE_S)
    assert town.ask("right", ROAD).node == "ann"
    town.publish("ann", {ROAD: 0})
    town.run(GRACE_S)
    assert town.ask("right", ROAD).node == "bob"
