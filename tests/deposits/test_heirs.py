"""Zones that a new list takes from all their keepers at once."""

import pytest

from hivewise.routing.ring import seating_of
from tests.deposits.operator import LABELS_S, give_up_lost_zones, listed_keepers, zone_of
from tests.deposits.town import Town
from tests.sim.town import listen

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


def move_with_heirs_down(town, late=()):
    """The `late` ones start just after the change. The box that is added has no past either."""
    town.kill(*DOWN, *late)
    town.run(10)
    add_the_15th(town)
    town.run(5)
    for box in late:
        town.start(box)
    town.run(15)


def test_a_moving_zone_is_served_though_half_of_its_new_keepers_lose_their_disks():
    town = town_of_14()
    town.kill("ann")
    move_with_heirs_down(town)
    assert town.says("cat", MOVING)[0] == "ann"
    for box in DOWN:
        town.wipe(box)
    town.run(60)
    assert town.says("cat", MOVING)[0] == "ann"


@pytest.mark.parametrize("late_s", [5, 60])
def test_a_moving_zone_is_served_though_no_heir_that_kept_its_disk_saw_the_change(late_s):
    town = town_of_14()
    town.kill("ann", *DOWN, "f1")
    town.run(10)
    add_the_15th(town)
    town.run(1)
    town.kill("f14")
    town.run(late_s)
    for box in UP + DOWN:
        town.wipe(box) if box in DOWN else town.start(box)
    town.run(20)
    assert town.says("cat", MOVING)[0] == "ann"


def test_a_former_keeper_is_given_no_change_once_it_has_released_the_zone():
    town = town_of_14()
    add_the_15th(town)
    town.run(20)
    said = listen(town)
    for confidence in 0.8, 0.7, 0.6:
        said.clear()
        town.publish("ann", {MOVING: confidence})
        town.run(5)
        assert town.status("ann").shared_s is None
    given = {to for _, to, one in said if "Store(" in str(one)}
    assert given and given.isdisjoint(FORMER)


def test_a_sleeper_is_answered_for_within_two_seconds_of_a_move():
    town = town_of_14()
    town.kill("ann")
    add_the_15th(town)
    town.run(2)
    assert {one.node for one in town.load(["cat"], [MOVING], 4, 10)} == {"ann"}


def test_no_former_keeper_revives_an_erase_that_an_heir_missed():
    """Only two heirs have the erase, and the other two were down for it."""
    town = town_of_14()
    town.kill(*DOWN, "f1")
    town.run(10)
    add_the_15th(town)
    town.run(10)
    town.kill("f14")
    town.run(10)
    for box in DOWN:
        town.start(box)
    town.run(1)
    town.publish("ann", {MOVING: 0})
    town.run(0.05)
    town.until_receipt("ann")
    town.kill("ann", *DOWN)
    for box in UP:
        town.start(box)
    town.run(10)
    assert "ann" not in {node for node, _ in town.said_for(20, "cat", MOVING)}


@pytest.mark.parametrize("late", [[], ["f1"]])
@pytest.mark.parametrize("struck", [True, False])
def test_an_erase_holds_though_a_moving_zone_is_given_up(struck, late):
    town = town_of_14()
    move_with_heirs_down(town, late)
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
    assert give_up_lost_zones(town, "f0")
    town.run(30 + LABELS_S)
    assert town.says("cat", MOVING) == (None, "unknown")


def test_one_new_disk_hides_no_sleeper_though_two_heirs_were_down_in_the_handover():
    town = Town(8)
    town.run(10)
    retired, place = listed_keepers(town)[:2], town.network.city.place_of[zone_of(town)]
    seating = seating_of(town.network.authority.current)
    left = seating.listed - sum(1 << seating.seat_of[box] for box in retired)
    keepers = [seating.names[seat] for seat in seating.keepers(place, left)]
    stayer, heirs = keepers[0], [box for box in keepers if box not in listed_keepers(town)]
    town.kill("ann", *heirs)
    town.run(8)
    for box in retired:
        town.retire(box, via=stayer)
    town.run(20)
    town.kill(*town.all_boxes)
    for box in town.all_boxes:
        town.wipe(box) if box == heirs[0] else town.start(box)
    town.run(30)
    assert len(heirs) == 2
    assert town.says(stayer)[0] == "ann"
