"""Sick boxes that can give no account, and so cost more than a dead one, or hide an offer."""

import pytest

from hivewise.routing.params import GRACE_S
from tests.deposits.town import ROAD, Town
from tests.known.issues import should, unless_spared
from tests.sim.test_pleas import kept_out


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


@pytest.mark.parametrize(
    ("slow", "delay_s", "more"),
    [
        ("phone", 8.0, {}),
        ("phone", 8.0, {"has_ticket": False}),
        ("box", 4.0, {}),
        ("box", 3.0, {"restarts": True}),
    ],
)
@unless_spared("1920, a phone that a very long delay keeps out can be missed with no label")
def test_a_phone_that_delay_keeps_out_has_its_label(slow, delay_s, more, struck):
    town, well = kept_out(1, slow, delay_s * struck, **more)
    missed = [one for one in town.load(well, [ROAD], 4, 5) if one.vouched and one.node != "bob"]
    should(not missed, f"{len(missed)} labels were missing")
