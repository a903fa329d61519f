"""A list that one side passes over may have been settled on another."""

import pytest
from msgspec.structs import replace

from hivewise.pki.hublist import IN_USE_S
from hivewise.routing import saved
from hivewise.routing.greetings import encode
from hivewise.routing.hub.messages import Annals
from tests.deposits.operator import LABELS_S, listed_keepers, sign
from tests.deposits.town import ROAD, Town

OLD, NEW = ["f0", "f1", "f2"], ["f3", "f4", "f5", "f6"]


def grow(town):
    """Four boxes join three, and the operator says that phones know them."""
    sign(town, "f0", lambda contents, number: contents.adding(NEW, number).closing(number))
    for box in NEW:
        town.add_box(box)


def settled(town, boxes):
    return {town.devices[box].router.role.hearing.lists.settled for box in boxes}


def replace_the_new_boxes(town):
    def change(contents, number):
        for box in NEW:
            contents = contents.retiring(box, number)
        return contents.adding(["f7"], number)

    sign(town, "f0", change)
    town.add_box("f7")


@pytest.mark.long
def test_an_erase_has_no_receipt_while_a_list_that_restored_boxes_forgot_has_a_quorum():
    town = Town(3)
    town.run(10)
    backups = {box: town.backup(box) for box in OLD}
    grow(town)
    town.run(LABELS_S)
    heal = town.partition(*NEW)
    town.kill(*OLD)
    for box, backup in backups.items():
        town.restore(box, backup)
    replace_the_new_boxes(town)
    town.publish("ann", {ROAD: 0})
    town.run(30)
    assert town.says("f3") == ("ann", None)
    assert town.status("ann").shared_s is not None
    heal()
    town.until_receipt("ann", 30)
    town.run(10)
    assert "ann" not in {town.says(box)[0] for box in OLD + NEW}


@pytest.mark.long
def test_no_receipt_comes_while_only_the_new_boxes_know_that_their_list_is_settled():
    town = Town(3, lease_s=0)
    town.run(10)
    grow(town)
    town.run(1)
    mend = town.cut(NEW, OLD)
    town.run(4)
    heal = town.partition(*NEW, "bob")
    mend()
    town.run(5)
    assert max(settled(town, OLD)) < min(settled(town, NEW))
    replace_the_new_boxes(town)
    town.publish("ann", {ROAD: 0.95})
    town.run(2 * LABELS_S)
    assert town.says("f3") == ("bob", None)
    assert town.status("ann").shared_s is not None
    heal()
    town.until_receipt("ann", 30)


def a_month_passes(town, boxes):
    for box in boxes:
        hubs = town.devices[box].hubs
        hubs.current = hubs.current.aged(hubs.current.number + IN_USE_S)
        town.network.call(town.devices[box], lambda router, hubs=hubs: hubs.on_change())


def grow_quietly(town):
    sign(town, "f0", lambda contents, number: contents.adding(NEW, number))
    for box in NEW:
        town.add_box(box)
    town.run(20)


@pytest.mark.long
def test_a_side_whose_list_was_passed_over_does_not_vouch_a_month_later():
    town = Town(3, lease_s=0)
    town.run(10)
    backups = {box: town.backup(box) for box in OLD}
    town.pause("ann", "cat")  # or they would tell the restored boxes of that list
    grow_quietly(town)
    town.partition(*NEW, "bob")
    town.kill(*OLD)
    for box in OLD:
        town.restore(box, backups[box])
    replace_the_new_boxes(town)
    town.resume("ann")
    town.publish("ann", {ROAD: 0.95})
    town.run(30)
    a_month_passes(town, NEW)
    town.run(2 * LABELS_S)
    assert town.status("ann").shared_s is None
    assert town.says("f3") != ("bob", None)


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("how", ["running", "restarted", "one wiped", "upgraded"])
def test_the_first_boxes_are_not_needed_once_they_have_seen_the_month_out(how):
    town = Town(3, lease_s=0)
    town.run(10)
    grow_quietly(town)
    if how == "upgraded":
        town.kill(*OLD)
        town.run(5)
    a_month_passes(town, NEW)
    town.run(5)
    town.kill(*OLD * (how != "upgraded"), *NEW * (how != "running"))
    for box in NEW * (how != "running"):
        device = town.devices[box]
        if how == "upgraded":
            annals = saved.read(device.shelf[saved.ANNALS], Annals)
            device.shelf[saved.ANNALS] = encode(replace(annals, outlived=None))
        town.wipe(box) if (how, box) == ("one wiped", "f6") else town.start(box)
        a_month_passes(town, [box])
    town.run(15)
    assert all(town.devices[box].router.role.hearing.spell.lasts(town.now) for box in NEW)


@pytest.mark.long
def test_keepers_that_missed_a_long_list_do_not_vouch_with_restored_boxes():
    """A third are cut off, with all but one of a zone's keepers. Another third join them."""
    town = Town(66, lease_s=0)
    town.run(10)
    *keepers, last = listed_keepers(town)
    boxes = [*keepers, *(box for box in town.all_boxes if box not in (*keepers, last)), last]
    stale, expert = boxes[:22], boxes[-2]
    backups = {box: town.backup(box) for box in boxes[22:44]}

    def change(contents, number):
        for box in boxes[:44]:
            contents = contents.retiring(box, number)
        return contents

    heal = town.partition(*stale, "ann")
    town.run(10)
    sign(town, expert, change)
    town.run(30)
    town.partition(*stale, *backups, "ann")
    heal()
    for box, backup in backups.items():
        town.restore(box, backup)
    town.publish(expert, {ROAD: 0.95})
    town.run(LABELS_S + 10)
    assert town.status(expert).shared_s is None
    assert town.says(keepers[0]) == ("ann", "catching_up")
