"""Phones remember a retirement that the boxes have lost with their disks."""

import pytest

from hivewise.routing.params import GRACE_S
from tests.deposits.operator import sign
from tests.deposits.town import ROAD, SPARE, Town


@pytest.mark.parametrize("how", ["restore", "restore and hand", "wipe"])
@pytest.mark.parametrize(("boxes", "switched_off"), [(2, False), (2, True), (5, False)])
def test_receipts_come_though_every_box_in_reach_has_forgotten(boxes, switched_off, how):
    town = Town(boxes)
    left = ["f0"] if boxes == 2 else ["f0", "f2", "f4"]
    town.run(10)
    backups = {box: town.backup(box) for box in left}
    town.retire("f1", via="f0", switched_off=switched_off)
    town.run(30)
    town.kill(*set(town.all_boxes) - set(left))
    town.said_for(5, "bob")
    town.run(5)
    town.kill("bob")
    for box in left:
        town.wipe(box) if how == "wipe" else town.restore(box, backups[box])
    if how == "restore and hand":
        town.hand_list("f0")
    town.run(3)
    town.start("bob")
    town.publish("bob", {ROAD: 0})
    town.run(GRACE_S)
    assert town.status("bob").shared_s is None
    town.publish(entry := town.status("bob").neighbours[0], {SPARE: 0.7})
    town.until_receipt(entry)


def test_a_phone_that_lies_about_a_list_gets_no_other_phone_a_receipt():
    town = Town(2)
    town.run(10)
    town.partition("f1")
    town.retire("f1", via="f0")
    town.run(10)
    town.devices["bob"].router.role.homes.settled = town.network.authority.current.number
    town.said_for(5, "bob")
    for name in "ann", "bob":
        town.publish(name, {ROAD: 0})
    town.run(2 * GRACE_S)
    assert town.status("bob").shared_s is None, "its word was heard"
    assert town.status("ann").shared_s is not None and town.says("f1")[0] == "ann"


@pytest.mark.parametrize("has_shrunk", [False, True])
def test_a_phone_keeps_only_a_list_that_some_box_has_left(has_shrunk):
    town = Town(3)
    sign(town, "f0", lambda old, n: old.retiring("f2", n) if has_shrunk else old.adding([], n))
    town.run(10)
    town.said_for(5, "bob")
    homes, current = town.devices["bob"].router.role.homes, town.network.authority.current
    assert (homes.settled, homes.signed_list) == (current.number, current.signed * has_shrunk)
