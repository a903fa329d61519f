"""Sick boxes that can give no account, and so cost more than a dead one."""

import pytest

from hivewise.routing.params import GRACE_S
from tests.deposits.town import Town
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
