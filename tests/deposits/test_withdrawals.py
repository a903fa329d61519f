"""A rider takes her answers back, and nothing revives them."""

import struct
from dataclasses import replace

import pytest

from hivewise.lab.sim.story import Story, grid_city
from hivewise.pki.identity import key_mark
from hivewise.routing.peer import Peer
from hivewise.routing.records import LIVE_S
from tests.deposits.town import LEASE_S, REPEAT_S, ROAD, SPARE, Town

ANNS_FIGURE = struct.pack(">d", 0.8)


def erase(town):
    town.publish("ann", {ROAD: 0})
    town.until_receipt("ann")
    town.kill("ann")


def test_an_erase_leaves_answers_pools_and_disks():
    town = Town()
    assert ANNS_FIGURE in town.disks()
    assert town.says() == ("ann", None)
    erase(town)
    asked = town.ask(town.keepers()[0], ROAD)
    assert (asked.node, asked.vouched, asked.outcome.consensus.experts) == ("bob", True, 1)
    assert ANNS_FIGURE not in town.disks()
    town.run(REPEAT_S)
    asked = town.ask("cat", ROAD)
    assert (asked.node, asked.vouched, asked.outcome.consensus.experts) == ("bob", True, 1)


def test_offline_she_is_told_how_long_it_may_be_served_and_a_crash_does_not_lose_the_erase():
    town = Town()
    heal = town.partition("ann")
    town.publish("ann", {ROAD: 0})
    town.run(5)
    assert 0.75 * LEASE_S < town.status("ann").shared_s <= LEASE_S
    town.start("ann")
    heal()
    town.until_receipt("ann")
    assert town.says() == ("bob", None)


@pytest.mark.parametrize("how", ["start", "restore"])
def test_a_keeper_that_missed_the_erase_and_starts_alone_does_not_serve_it(how):
    town = Town()
    keeper = town.keepers()[0]
    backup = town.backup(keeper)
    town.kill(keeper)
    erase(town)
    heal = town.partition(keeper, "cat")
    town.start(keeper) if how == "start" else town.restore(keeper, backup)
    assert town.said_for(20) == {(None, "catching_up")}
    heal()
    town.run(12)
    assert town.says(keeper)[0] == "bob"
    assert ANNS_FIGURE not in town.disks()


def test_old_and_empty_disks_together_do_not_outvote_the_erase():
    town = Town()
    old, older, wiped, dead = town.keepers()
    town.kill(old, older)
    erase(town)
    town.kill(dead)
    town.wipe(wiped)
    town.start(old)
    town.start(older)
    said = town.said_for(70)
    assert ("bob", "catching_up") in said and "ann" not in dict(said)


def test_a_side_that_cannot_vouch_serves_sleepers_for_three_minutes():
    town = Town(4)
    town.partition("f3", "cat", "bob")
    erase(town)
    assert town.said_for(20) == {("ann", "catching_up")}
    town.run(155)
    assert town.said_for(5) == {("bob", "catching_up")}


def test_revoking_a_sleeping_phone_takes_its_deposit_back():
    town = Town()
    town.pause("ann")
    box = town.devices[town.others()[0]]
    for key in b"an earlier one", town.devices["ann"].alias_key:
        item = f" {key_mark(key):x}"
        town.network.call(box, lambda _, item=item: box.wire.revocations.revoke(item, False))
        town.run(5)
    assert town.says() == ("bob", None)
    assert ANNS_FIGURE not in town.disks()


def test_a_restored_phone_overrules_what_it_deposited_after_the_backup():
    town = Town()
    backup = town.backup("ann")
    for confidence in 0.85, 0.9, 0.95:
        town.publish("ann", {ROAD: confidence})
        town.until_receipt("ann")
    town.models["ann"].publish({ROAD: 0.8})
    town.restore("ann", backup)
    town.until_receipt("ann")
    assert town.ask("cat", ROAD).outcome.answer.estimate.confidence == 0.8


@pytest.mark.long
def test_a_rider_who_turns_deposits_off_takes_them_back_for_their_whole_lease():
    town = Town(4)
    town.kill("f3")
    ann = town.devices["ann"]
    ann.settings = replace(ann.settings, live=True)
    town.start("ann")
    town.run(10)
    assert town.says("f0") == ("ann", None) and not town.ask("f0", ROAD).outcome.deposited
    town.kill("ann")
    town.run(LIVE_S)
    town.start("f3")
    town.run(10)
    assert (town.says("f0"), town.says("f3")[0]) == (("bob", None), "bob")
    assert ANNS_FIGURE not in town.disks()


@pytest.mark.parametrize("how", ["restore", "lose its data"])
def test_a_phone_takes_back_deposits_in_zones_that_its_disk_does_not_remember(how):
    town = Town()
    backup = town.backup("ann")
    town.publish("ann", {SPARE: 0.9})
    town.until_receipt("ann")
    town.kill("ann")
    town.models["ann"].publish({SPARE: 0})
    if how == "restore":
        town.restore("ann", backup)
    else:
        town.devices["ann"].shelf.clear()
        town.start("ann", memory=b"")
    town.until_receipt("ann")
    assert town.says("cat", SPARE) == (None, "unknown")


@pytest.mark.long
@pytest.mark.parametrize("is_restored", [True, False])
def test_she_does_so_in_a_city_of_any_size_and_through_a_restart(is_restored):
    story = Story(Peer, city=grid_city(102))
    story.fog("box")
    story.phone(
        "ann", {story.context(road): 0.8 for road in range(0, 102 * 102, 5)}, dialable=False
    )
    story.settle()
    story.kill("ann")
    story.devices["ann"].shelf.clear()
    story.models["ann"].estimates.clear()
    story.devices["ann"].restored = is_restored
    story.start("ann", memory=None if is_restored else b"")
    story.run(0.5)
    story.start("ann")
    assert story.status("ann").shared_s > LEASE_S / 2
    story.run(10)
    assert (story.status("ann").shared_s, story.status("box").gauges["contexts_kept"]) == (None, 0)


@pytest.mark.long
def test_a_short_live_record_does_not_cut_short_the_withdrawal_before_it():
    town = Town(4)
    town.kill("f3")
    erase(town)
    ann = town.devices["ann"]
    ann.settings = replace(ann.settings, live=True)
    town.start("ann")
    town.publish("ann", {ROAD: 0.1})
    town.until_receipt("ann")
    town.kill("ann")
    town.run(LIVE_S)
    town.start("f3")
    town.run(10)
    assert town.says("f3")[0] == "bob" and ANNS_FIGURE not in town.disks()


def test_offline_a_rider_who_turns_deposits_off_is_told_how_long_they_stand():
    town = Town(2)
    town.partition("ann")
    ann = town.devices["ann"]
    ann.settings = replace(ann.settings, live=True)
    town.start("ann")
    assert town.status("ann").shared_s > 0.75 * LEASE_S


def test_a_restored_phone_repeats_no_number_after_the_hubs_clock_was_put_back():
    town = Town(1)
    town.kill("f0")
    town.devices["f0"].wall_ahead_s = -9000
    town.start("f0")
    town.publish("ann", {ROAD: 0.8})
    town.run(30)
    backup = town.backup("ann")
    town.publish("ann", {ROAD: 0.9})
    town.until_receipt("ann")
    town.models["ann"].publish({ROAD: 0})
    town.restore("ann", backup)
    town.until_receipt("ann")
    assert town.says("f0")[0] == "bob"


def test_an_erase_reaches_a_box_that_the_others_cannot():
    town = Town(4)
    town.run(70)
    lone = next(box for box in town.all_boxes if box != town.ask("ann", ROAD).path[1])
    town.run(70)
    town.sever([lone], [box for box in town.all_boxes if box != lone])
    town.run(20)
    town.publish("ann", {ROAD: 0})
    town.run(10)
    assert town.says(lone) == ("bob", "catching_up")
