"""Sick boxes that can give no account, and so cost more than a dead one, or hide an offer."""

import pytest

from hivewise.routing.params import GRACE_S
from tests.deposits.town import ROAD, Town
from tests.known.issues import should, unless_spared


@pytest.mark.parametrize("which", [["new"], ["f0", "f1"]], ids=["a new box", "a pair"])
@unless_spared("a new box, or a group, that is cut off has phones label every answer")
def test_boxes_that_only_phones_reach_cost_no_label(which, struck):
    town = Town(8)
    town.add_box("new")
    town.said_for(2 * GRACE_S)
    if struck:
        town.sever(which, [box for box in [*town.all_boxes, "new"] if box not in which])
    else:
        town.kill(*which)
    town.said_for(2 * GRACE_S)
    said = town.said_for(5)
    should(said == {("ann", None)}, f"the replies were {said}")


@pytest.mark.parametrize("case", ["a slow phone", "a slow box that restarts", "a slower box"])
@unless_spared("1920, a phone that delay keeps from every box can be missed with no label")
def test_a_phone_that_delay_keeps_out_has_its_label(case, struck):
    town = Town(4)
    box, *well = town.all_boxes
    town.run(GRACE_S)
    town.sever(["bob"], well)
    if struck:
        slow = "bob" if case == "a slow phone" else box
        town.impair(slow, delay_s=3.0 if case == "a slower box" else 1.5)
    if case == "a slow box that restarts":
        town.kill(box)
        town.start(box)
    town.publish("bob", {ROAD: 0.99})
    town.run(GRACE_S)
    missed = [one for one in town.load(well, [ROAD], 4, 5) if one.vouched and one.node != "bob"]
    should(not missed, f"{len(missed)} labels were missing")
