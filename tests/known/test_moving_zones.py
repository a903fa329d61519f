"""Zones that a new list takes from all their keepers at once."""

import pytest

from tests.deposits.test_heirs import DOWN, MOVING, add_the_15th, move_with_heirs_down, town_of_14
from tests.known.issues import known_issue, should, unless_spared

pytestmark = pytest.mark.long


@unless_spared("2340, former keepers cannot speak for the time before an heir was heard")
def test_a_moving_zone_is_served_though_no_heir_that_kept_its_disk_saw_the_change(struck):
    town = town_of_14()
    town.kill("ann")
    move_with_heirs_down(town, late=["f1"])
    for box in DOWN:
        town.wipe(box) if struck else town.start(box)
    town.run(60)
    should(town.says("cat", MOVING)[0] == "ann", "the sleeper has no answer")


@known_issue("2341, new keepers are asked before they have merged")
def test_a_sleeper_is_answered_for_while_a_box_is_added():
    town = town_of_14()
    town.kill("ann")
    assert town.said_for(2, "cat", MOVING) == {("ann", None)}
    add_the_15th(town)
    said = town.said_for(10, "cat", MOVING)
    assert town.says("cat", MOVING)[0] == "ann"
    should((None, "catching_up") not in said, "some questions are refused")
