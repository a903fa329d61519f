"""The sender fixes when a record ends. A keeper's own lease limits only what it serves."""

import pytest
from msgspec import msgpack

from tests.deposits.operator import LABELS_S, erase_while_down, roll_out_lease, set_lease
from tests.deposits.town import LEASE_S, ROAD, Town


def test_a_wiped_box_waits_out_the_longest_lease_that_it_hears_of():
    town = Town(3)
    erase_while_down(town, ["f2"], ["f1"])
    set_lease(town, "f0", 100)
    town.wipe("f0")
    town.start("f2")
    town.run(270)
    assert town.says("f2") == ("bob", "catching_up")


@pytest.mark.long
def test_a_phones_guess_at_its_past_gives_no_lease_to_a_network_with_no_deposits():
    town = Town(4, lease_s=0)
    town.restore("bob", town.backup("bob"))
    town.run(20)
    town.wipe("f2")
    town.wipe("f3")
    town.start("f0")
    town.start("f1")
    town.run(270)
    assert town.says("f0") == ("ann", None)


def test_a_shorter_lease_does_not_cut_a_withdrawal_short():
    town = Town(3)
    erase_while_down(town, ["f2"], [])
    roll_out_lease(town, 240, ["f0", "f1"])
    town.run(260)
    town.start("f2")
    town.run(10)
    assert town.says("f0") == ("bob", None)


def test_a_deposit_that_may_be_older_than_the_new_lease_leaves_only_a_label():
    town = Town(2)
    town.pause("ann")
    town.run(25)
    roll_out_lease(town, 20)
    assert town.says("f0")[0] != "ann" and msgpack.encode(0.8) not in town.disks()
    town.run(LABELS_S)
    assert town.says("f0") == ("bob", "expert_lost")


def test_so_does_a_sleepers_deposit_after_deposits_are_turned_off_and_on():
    town = Town(3)
    town.run(10)
    town.pause("ann")
    roll_out_lease(town, 0)
    roll_out_lease(town, LEASE_S)
    town.run(LABELS_S)
    assert town.says("f0")[1] == "expert_lost"


def test_the_first_box_to_turn_deposits_off_labels_the_roads_of_phones_that_still_deposit():
    town = Town(3)
    town.sever(["f2"], ["ann"])
    roll_out_lease(town, 0, ["f2"])
    town.run(LABELS_S)
    assert town.says("f2")[1] == "expert_lost"


@pytest.mark.parametrize("pause_s", [0, 260])
def test_a_receipt_for_a_longer_lease_holds_at_keepers_that_get_that_lease_later(pause_s):
    town = Town(3, lease_s=60)
    town.sever(["f1", "f2"], ["ann"])
    roll_out_lease(town, LEASE_S, ["f0"])
    roll_out_lease(town, LEASE_S, ["ann"])
    town.publish("ann", {ROAD: 0.9})
    town.until_receipt("ann", 20)
    town.pause("ann")
    town.run(pause_s)
    assert town.says("f1") == (("bob", "expert_lost") if pause_s else ("ann", None))
    roll_out_lease(town, LEASE_S, ["f1", "f2"])
    town.run(260)
    assert {town.says(box) for box in town.all_boxes} == {("ann", None)}
