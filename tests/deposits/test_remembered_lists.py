"""Phones remember a retirement that the boxes have lost with their disks."""

import pytest

from hivewise.pki.hublist import Settlement
from hivewise.routing.greetings import encode
from hivewise.routing.hub.entry import split_receipts
from hivewise.routing.params import GRACE_S
from tests.deposits.operator import sign
from tests.deposits.town import ROAD, SPARE, Town


@pytest.mark.sweep(quick_every=5)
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
def test_a_phone_keeps_a_list_only_if_its_boxes_have_changed(has_shrunk):
    town = Town(3)
    sign(town, "f0", lambda old, n: old.retiring("f2", n) if has_shrunk else old.adding([], n))
    town.run(10)
    town.said_for(5, "bob")
    homes, current = town.devices["bob"].router.role.homes, town.network.authority.current
    word = encode(Settlement(current.number, current.signed))
    assert (homes.settled, homes.signed_list) == (current.number, word * has_shrunk)


@pytest.mark.parametrize("is_long", [False, pytest.param(True, marks=pytest.mark.source)])
def test_one_phone_that_knows_of_a_retirement_gets_another_its_receipt(is_long, monkeypatch):
    if is_long:
        monkeypatch.setattr(split_receipts, "ROSTER_HUBS", 1)  # in place of over 100 boxes
    town = Town(2)
    town.run(10)
    town.pause("bob")
    town.retire("f1", via="f0")
    town.run(20)
    town.kill("f1")
    town.said_for(5, "ann")
    town.wipe("f0")
    town.run(15)
    town.resume("bob")
    for phone in "ann", "bob":
        town.publish(phone, {ROAD: 0 if phone == "bob" else 0.7})
    town.run(15)
    assert town.status("ann").shared_s is None
    assert town.status("bob").shared_s is None
    current = town.network.authority.current
    word = Settlement(current.number, b"" if is_long else current.signed)
    assert town.devices["ann"].router.role.homes.signed_list == encode(word)


@pytest.mark.parametrize("switched_off", [False, True])
def test_a_phone_tells_a_box_that_is_cut_off_only_that_it_was_struck(switched_off):
    town = Town(2)
    town.run(10)
    heal = town.partition("f1")
    town.retire("f1", via="f0", switched_off=switched_off)
    town.publish("ann", {ROAD: 0})
    town.run(15)
    town.said_for(5, "bob")
    town.sever(["f1"], ["f0", "ann"])
    town.sever(["bob"], ["f0"])
    heal()
    town.said_for(GRACE_S, "bob")
    assert (town.status("ann").shared_s is None) == switched_off
    assert (town.says("f1")[0] == "ann") != switched_off


def test_every_box_in_reach_is_restored_to_before_a_retirement():
    town, restored = Town(5), ("f1", "f2", "f4")
    town.run(10)
    backups = {box: town.backup(box) for box in restored}
    town.retire("f3", via="f1")
    town.run(40)
    town.kill("f0", "f3")
    for box in restored:
        town.restore(box, backups[box])
    town.hand_list("f1")
    town.run(3)
    town.publish("bob", {ROAD: 0.95})
    town.run(GRACE_S)
    assert town.status("bob").shared_s is None


@pytest.mark.parametrize("gap_s", [0.2, 0.5, 1.0, 2.0])
def test_a_receipt_comes_though_new_lists_keep_coming(gap_s):
    town = Town(6)
    town.run(10)
    for n in range(int(12 / gap_s)):
        sign(town, f"f{n % 6}", lambda contents, number: contents.adding([], number))
        if n == int(2 / gap_s):
            town.publish("bob", {ROAD: 0.95})
        town.run(gap_s)
    assert town.status("bob").shared_s is None
    town.run(GRACE_S)
    held = {town.devices[box].hubs.current.number for box in town.all_boxes}
    assert held == {town.network.authority.current.number}


def test_one_phone_that_knows_of_new_boxes_gets_another_its_receipt():
    town = Town(1)
    town.run(10)
    town.pause("bob")
    for box in (new := ["f1", "f2", "f3"]):
        town.add_box(box)
        town.run(5)
    town.run(20)
    town.kill("f0")
    town.said_for(15, "ann")
    town.kill(*new)
    for box in new:
        town.wipe(box)
    town.run(15)
    town.resume("bob")
    town.devices["bob"].router.role.homes.search.dial(town.devices["f1"].address)
    for phone in "ann", "bob":
        town.publish(phone, {ROAD: 0 if phone == "bob" else 0.7})
    town.run(20)
    assert town.status("ann").shared_s is None and town.status("bob").neighbours
    assert town.status("bob").shared_s is None
