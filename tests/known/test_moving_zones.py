"""Zones that a new list takes from all their keepers at once."""

import pytest

from tests.deposits.test_heirs import DOWN, FORMER, MOVING, UP, add_the_15th, town_of_14
from tests.known.issues import known_issue, should, unless_spared

pytestmark = pytest.mark.long


@unless_spared("2340, former keepers that have restarted cannot speak for the time between")
def test_a_moving_zone_is_served_though_no_keeper_at_all_ran_through_the_change(struck):
    town = town_of_14()
    town.kill("ann")
    town.kill(*DOWN, "f1")
    town.run(10)
    add_the_15th(town)
    town.kill("f14")
    town.run(5)
    for box in *FORMER, *UP:
        town.start(box)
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
