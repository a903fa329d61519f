"""A table that no fellow can make whole: when its labels end, and when they must not."""

from dataclasses import replace

import pytest
from msgspec import msgpack

from hivewise.lab.sim.story import Story, grid_city
from hivewise.pki.identity import key_mark
from hivewise.routing.hub.storage import revoked as seals
from hivewise.routing.messages import Deposit
from hivewise.routing.peer import Peer
from hivewise.routing.records import LIVE_S
from tests.deposits.operator import (
    LABELS_S,
    declare_lost,
    declare_lost_by_clock,
    epochs,
    roll_out_lease,
    sign,
)
from tests.deposits.town import LEASE_S, ROAD, Town
from tests.sim.town import listen


def stuck_zones(town, box):
    return town.devices[box].router.role.tables.stuck()


@pytest.mark.parametrize("one_by_one", [False, True])
@pytest.mark.parametrize("word", ["init", "lost"])
@pytest.mark.long
def test_a_new_network_labels_until_the_operator_speaks_however_late(one_by_one, word):
    story, boxes = Story(Peer), [f"f{n}" for n in range(8)]
    for box in boxes:
        story.fog(box, late=one_by_one)
    story.run(5)
    story.phone("ann", {ROAD: 0.8}, dialable=False)
    story.run(5)
    story.pause("ann")
    story.run(260)
    assert not any(story.ask(box, ROAD).vouched for box in boxes)
    assert all("hivewise init" in story.status(box).warnings[0] for box in boxes)
    story.init() if word == "init" else declare_lost(story, "f0")
    story.run(5)
    story.resume("ann")
    story.run(5)
    assert all(story.ask(box, ROAD).vouched for box in boxes)
    assert not any(story.status(box).gauges["zones_catching_up"] for box in boxes)


def test_boxes_that_come_from_a_release_without_deposits_keep_their_epochs_over_a_restart():
    town = Town()
    town.kill(*town.devices)
    for device in town.devices.values():
        device.shelf, device.memory = {}, b"what another release remembered"
    for name in town.devices:
        town.start(name)
    town.run(2)
    seen = epochs(town)
    for box in town.all_boxes:
        town.start(box)
        town.run(0.2)
    sign(town, "f0", lambda contents, number: contents.losing((), number, seen))
    town.run(LABELS_S)
    assert town.says("f0") == ("ann", None)


@pytest.mark.parametrize(("lease_s", "reason"), [(0, None), (LEASE_S, "catching_up")])
@pytest.mark.long
def test_a_new_register_is_a_loss_unless_there_were_no_deposits(lease_s, reason):
    town = Town(4, lease_s)
    town.run(10)
    for name in town.devices:
        town.remap(name, grid_city(17))
    town.run(LIVE_S + 10)
    assert town.says("f0") == ("ann", reason)
    declare_lost(town, "f0")
    town.run(5)
    assert town.says("f0") == ("ann", None)


@pytest.mark.long
def test_new_boxes_do_not_take_their_empty_disks_for_a_new_network():
    town = Town(4)
    town.pause("ann")
    town.run(10)
    for box in town.all_boxes:
        town.wipe(box)
    town.all_boxes += [town.add_box(f"f{n}").name for n in range(4, 16)]
    town.run(270)
    assert {town.says(box)[1] for box in town.keepers()} == {"catching_up"}


@pytest.mark.parametrize("how", ["wipe", "kill"])
@pytest.mark.long
def test_the_operator_ends_the_labels_of_just_the_zones_that_it_names(how):
    town = Town(12)
    town.pause("ann")
    town.run(10)
    for box in town.keepers():
        getattr(town, how)(box)
    town.run(LABELS_S + 5)
    keeper, zone = town.keepers()[0], town.network.city.zone_of[7]
    stuck = stuck_zones(town, keeper)
    assert town.says(keeper) == ("bob", "catching_up") and zone in stuck
    declare_lost(town, keeper, zone)
    town.run(5)
    assert town.said_for(3) == {("bob", None)}
    assert set(stuck_zones(town, keeper)) == set(stuck) - {zone} != set()


@pytest.mark.parametrize("how", ["wipe", "restore"])
def test_that_word_does_not_cover_disks_that_are_lost_later(how):
    town = Town(2)
    town.run(10)
    backups = {box: town.backup(box) for box in town.all_boxes}
    declare_lost(town, "f0")
    town.run(5)
    town.publish("bob", {ROAD: 0.95})
    town.until_receipt("bob")
    town.pause("bob")
    for box in town.all_boxes:
        town.wipe(box) if how == "wipe" else town.restore(box, backups[box])
    town.hand_list("f0")
    town.run(LABELS_S)
    assert town.says("f0") == ("ann", "catching_up")


def test_a_box_that_is_told_to_take_no_deposits_serves_none_from_its_disk():
    town = Town(1)
    town.run(5)
    town.pause("ann", "bob")
    box = town.devices["f0"]
    box.settings = replace(box.settings, deposit_s=0)
    town.start("f0")
    town.run(8)
    assert town.says("f0")[0] is None and msgpack.encode(0.8) not in town.disks()


@pytest.mark.parametrize("wakes", ["resume", "start"])
def test_a_deposit_that_was_given_up_comes_back_when_its_phone_next_runs_and_only_once(wakes):
    town = Town(2)
    town.run(40)
    town.pause("ann")
    for box in town.all_boxes:
        town.wipe(box)
    town.run(70)
    declare_lost(town, "f0")
    town.run(20)
    getattr(town, wakes)("ann")
    town.run(3)
    assert town.says("f0")[0] == "ann"
    town.run(70)
    said = listen(town)
    town.start("ann")
    town.run(20)
    assert not [one for _, _, one in said if isinstance(one, Deposit)]


def revoke(town, box, marks):
    device = town.devices[box]
    for mark in marks:
        town.network.call(
            device, lambda _, m=mark: device.wire.revocations.revoke(f" {m:x}", False)
        )


@pytest.mark.source
def test_a_start_hashes_no_revoked_key(monkeypatch):
    town, hashed = Town(4), []
    revoke(town, "f0", range(1, 50))
    town.run(10)
    monkeypatch.setattr(seals.Seals, "_seals", lambda *given: hashed.append(given) or b"")
    town.start("f0")
    town.publish("bob", {ROAD: 0.95})
    town.run(10)
    assert town.says("f0")[0] == "bob" and not hashed


def test_a_fellow_that_missed_a_revocation_does_not_bring_the_deposit_back_after_a_start():
    town = Town(2)
    town.run(10)
    town.kill("ann", "f1")
    revoke(town, "f0", [key_mark(town.devices["ann"].alias_key)])
    town.run(5)
    town.start("f0")
    town.start("f1")
    assert "ann" not in {node for box in town.all_boxes for node, _ in town.said_for(8, box)}


def test_a_box_that_learns_that_it_is_revoked_keeps_no_deposit():
    town = Town(2)
    town.pause("ann", "bob")
    revoke(town, "f0", [key_mark(town.devices["f0"].alias_key)])
    town.run(5)
    assert msgpack.encode(0.8) not in town.disks("f0")
    assert msgpack.encode(0.8) in town.disks()


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("ahead_s", [0, 20, 3600, -3600])
def test_boxes_that_go_back_to_before_a_loss_do_not_take_it_for_word_of_that(ahead_s):
    town = Town(4)
    backups = {box: town.backup(box) for box in town.all_boxes}
    declare_lost_by_clock(town, "f0", ahead_s)
    town.run(20)
    town.kill("ann")
    for box in town.all_boxes:
        town.restore(box, backups[box])
    town.run(1)
    town.hand_list("f0")
    town.run(30)
    assert all(town.status(box).gauges["zones_catching_up"] for box in town.all_boxes)


def test_a_phone_heeds_a_loss_whose_number_is_behind_the_hubs_clock():
    town = Town(2)
    roll_out_lease(town, LEASE_S / 2)
    roll_out_lease(town, LEASE_S)
    town.said_for(10, "ann")
    town.pause("ann")
    for box in town.all_boxes:
        town.wipe(box)
    town.run(70)
    declare_lost(town, "f0")
    town.run(20)
    town.resume("ann")
    town.run(5)
    assert town.says("f0")[0] == "ann"
