"""Zones that a new list takes from all their keepers at once."""

import pytest

from tests.deposits.operator import LABELS_S, listed_keepers, sign
from tests.deposits.town import Town
from tests.known.issues import known_issue, should, unless_spared

pytestmark = pytest.mark.long

MOVING = Town.context(38)
FORMER, DOWN, UP = ["f10", "f2", "f5", "f7"], ["f9", "f4"], ["f1", "f14"]
"""Its keepers among 14 boxes, and the two halves of its keepers among 15."""


def town_of_14():
    town = Town(14)
    town.publish("ann", {MOVING: 0.9})
    town.until_receipt("ann")
    town.run(10)
    assert listed_keepers(town, MOVING) == FORMER
    return town


def add_the_15th(town):
    town.all_boxes.append(town.add_box("f14").name)
    assert listed_keepers(town, MOVING) == DOWN + UP


def stall_the_handover(town):
    town.kill(*DOWN)
    town.run(10)
    add_the_15th(town)
    town.run(20)


def give_up_stuck_zones(town):
    """As `ca lost --fleet` does."""
    tables = [town.devices[box].router.role.tables for box in town.all_boxes]
    zones = sorted({zone for one in tables for zone in one.stuck()})
    epochs = [one.past.annals.disk for one in tables if one.unsure]
    assert zones
    sign(town, "f0", lambda contents, number: contents.losing(zones, number, epochs))


@unless_spared("2340, former keepers cannot speak for the time since the list changed")
def test_a_moving_zone_is_served_though_half_of_its_new_keepers_lose_their_disks(struck):
    town = town_of_14()
    town.kill("ann")
    stall_the_handover(town)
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


@pytest.mark.parametrize("struck", [True, False])
def test_an_erase_holds_though_a_moving_zone_is_given_up(struck):
    town = town_of_14()
    stall_the_handover(town)
    town.publish("ann", {MOVING: 0})
    town.run(0.05)
    town.until_receipt("ann")
    town.kill("ann")
    if not struck:
        town.run(5)  # the former keepers pull the erase
    for box in UP:
        town.wipe(box)
    for box in DOWN:
        town.start(box)
    town.run(60)
    give_up_stuck_zones(town)
    town.run(30 + LABELS_S)
    said = town.says("cat", MOVING)
    should(said == (None, "unknown"), f"it says {said}")
