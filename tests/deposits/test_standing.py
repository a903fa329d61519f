"""Only a table that has been whole is sound. Ann has erased, with a receipt, unless she sleeps."""

import pickle

import pytest
from msgspec import msgpack

from hivewise.lab.sim.story import Story, grid_city
from hivewise.pki.hublist import IN_USE_S, Contents, HubList
from hivewise.pki.identity import key_mark
from hivewise.routing.peer import Peer
from hivewise.routing.ring import FIRST_LISTED, Seating
from tests.deposits import operator
from tests.deposits.operator import FAR, LABELS_S, declare_lost, erase_while_down, listed_keepers
from tests.deposits.test_pasts import revoke
from tests.deposits.town import ROAD, Town

NOT_ANNS = {("bob", "catching_up"), (None, "catching_up")}


@pytest.mark.parametrize("step", ["sector", "switched off"])
@pytest.mark.long
def test_a_new_list_does_not_rewrite_who_kept_a_zone(step):
    town = Town(19)
    keepers, via = listed_keepers(town), town.others()[0]
    erase_while_down(town, keepers[:2], keepers[2:])
    for box in keepers[:2]:
        town.start(box)
    town.run(10)
    if step == "sector":
        operator.put_in_sector(town, via, keepers, "north")
    for box in keepers[2:] if step == "switched off" else ():
        town.retire(box, via, switched_off=True)
    town.run(30)
    assert town.says(keepers[0]) in NOT_ANNS


def test_a_list_tells_its_history_through_strikes_sectors_and_reused_seats_for_a_month():
    contents = Contents().adding("abc", 1).placing({"a": "north"}, 2).retiring("a", 3, True)
    contents = contents.adding("d", 4).retiring("b", 5).forgetting(5)
    assert HubList(contents).history(1) == [(1, 7), (2, 7), (3, 6), (4, 7), (5, 5)]
    seating = Seating(HubList(contents))
    assert [seating.sector_at(FIRST_LISTED, at) for at in range(1, 6)] == ["", "north", "", "", ""]
    later = HubList(contents.retiring("c", 6 + IN_USE_S))
    assert not later.history(4) and len(later.history(5)) == 2 and not later.contents.formers


def test_the_history_of_boxes_that_got_their_sectors_one_by_one_grows_only_with_their_number():
    names = [f"box-{n}" for n in range(300)]
    contents = Contents().adding(names, 1)
    for number, name in enumerate(names, 2):
        contents = contents.adding([], number).placing({name: "north"}, number)
    assert len(pickle.dumps(Seating(HubList(contents)).history(1))) < 100 * len(names)


@pytest.mark.parametrize("reinstalled", [["f0"], ["f0", "f1"]])
def test_boxes_that_are_installed_again_do_not_count_as_sound(reinstalled):
    town = Town(3)
    erase_while_down(town, ["f2"], ["f0", "f1"])
    town.start("f2")
    for box in reinstalled:
        operator.reinstall(town, box)
    town.run(20)
    assert town.says("f2") in NOT_ANNS


def test_nor_does_one_that_was_emptied_by_its_own_revocation():
    town = Town(3)
    erase_while_down(town, ["f2"], ["f1"])
    device = town.devices["f0"]
    unrevoked = device.backup().wire_disk
    revoke(town, "f0", [key_mark(device.alias_key)])
    town.run(2)
    town.kill("f0")
    device.wire_disk = unrevoked  # as with a new key
    town.start("f0")
    town.start("f2")
    town.run(20)
    assert town.says("f2") in NOT_ANNS


def test_a_box_restored_from_just_after_init_does_not_found_the_network_again():
    story = Story(Peer)
    for box in "f0", "f1":
        story.fog(box, start=False)
    story.start("f0")
    story.run(1)
    story.init()
    story.run(1)
    backup = story.backup("f0")
    story.start("f1")
    story.phone("ann", {ROAD: 0.8}, dialable=False)
    story.settle()
    story.kill("ann", "f1")
    story.restore("f0", backup)
    story.run(20)
    assert story.ask("f0", ROAD).outcome.reason == "catching_up"


def test_a_second_init_on_a_wiped_box_excuses_nothing():
    town = Town(3)
    erase_while_down(town, ["f2"], ["f1", "bob", "cat"])
    town.wipe("f0")
    town.run(1)
    town.init()
    town.run(5)
    town.start("f2")
    town.run(20)
    assert town.says("f2") in NOT_ANNS


@pytest.mark.parametrize("boxes", [1, 2])
def test_a_power_cut_between_listing_new_boxes_and_starting_them_loses_nothing(boxes):
    town = Town(boxes)
    town.run(10)
    new = [f"f{n}" for n in range(boxes, 2 * boxes)]
    operator.sign(town, "f0", lambda contents, number: contents.adding(new, number))
    town.run(10)
    town.kill(*town.devices)
    for box in town.all_boxes:
        town.start(box)
    for box in new:
        town.add_box(box)
    town.run(15)
    assert town.says(new[0]) == ("ann", "catching_up")


@pytest.mark.long
def test_three_old_disks_of_six_are_too_few_though_the_list_has_shrunk_to_four_keepers():
    town = Town(20)
    (first, *stale), (spare, via) = listed_keepers(town)[:4], town.others()[-2:]
    erase_while_down(town, stale, [])
    town.retire(spare, via)
    town.run(30)
    town.kill(spare)
    town.kill(*town.keepers())  # with its stand-in
    town.wipe(first)
    for box in stale:
        town.start(box)
    town.run(20)
    assert town.says(first) in NOT_ANNS


# Editions and registers


def with_edition(town):
    for name in town.devices:
        town.remap(name, operator.edition())
    town.publish("ann", {FAR: 0.8})
    town.until_receipt("ann", 20)


@pytest.mark.parametrize("how", ["wipe", "restore"])
def test_a_zone_that_is_new_only_to_an_emptied_disk_is_not_sound(how):
    town = Town(3)
    town.run(10)
    backup = town.backup("f0")
    with_edition(town)
    erase_while_down(town, ["f2"], ["f0", "f1"], FAR)
    town.remap("f0", None)
    town.wipe("f0") if how == "wipe" else town.restore("f0", backup)
    town.start("f2")
    town.run(10)
    town.remap("f0", operator.edition())
    town.run(20)
    assert town.says("f2", FAR) == (None, "catching_up")


def test_an_edition_that_is_found_at_a_start_is_whole_though_every_disk_was_once_wiped():
    town = Town(2)
    for box in town.all_boxes:
        town.wipe(box)
        town.run(15)
    town.kill("f1")
    for name in town.devices:
        town.remap(name, operator.edition())
    town.start("f1")
    town.run(15)
    assert not town.status("f1").gauges["zones_catching_up"]


def test_a_new_zone_is_labelled_while_some_entry_lacks_it():
    town = Town(6)
    town.run(10)
    city = town.network.city = operator.edition()
    behind = next(box for box in town.all_boxes if box not in listed_keepers(town, FAR))
    keeper, town.network.city = listed_keepers(town, FAR)[0], grid_city()
    town.sever([behind], [keeper])  # as among many hubs
    for box in sorted(set(town.all_boxes) - {behind}):
        town.remap(box, city)
    town.run(LABELS_S)
    assert town.says(keeper, FAR) == (None, "catching_up") and town.says(keeper) == ("ann", None)


def test_a_map_that_forks_from_the_last_serves_none_of_its_deposits_and_labels():
    town = Town(2)
    with_edition(town)
    town.kill("ann", "bob", "cat")
    for box in town.all_boxes:
        town.remap(box, operator.edition(y=9001))
    town.run(LABELS_S + 5)
    assert town.says("f0", FAR) == (None, "catching_up")
    assert "ca lost" in town.status("f0").warnings[0]


def test_an_upgraded_network_that_grew_box_by_box_vouches_once_the_operator_has_spoken():
    town = Town(1)
    town.all_boxes.append(town.add_box("f1").name)
    town.run(10)
    town.kill(*town.devices)
    for name, device in town.devices.items():
        device.shelf, device.memory = {}, b"what another release remembered"
        town.start(name)
    town.run(5)
    declare_lost(town, "f0")
    town.run(LABELS_S - 5)
    assert town.says("f0") == ("ann", None)


# The operator's word


@pytest.mark.parametrize("returns", ["before", "after"])
def test_a_keeper_that_missed_an_erase_does_not_serve_it_once_the_other_disks_are_given_up(returns):
    town = Town(3)
    erase_while_down(town, ["f2"], [])
    town.wipe("f0")
    town.wipe("f1")
    if returns == "before":
        town.start("f2")
    town.run(70)
    declare_lost(town, "f0")
    town.run(10)
    if returns == "after":
        town.start("f2")
    town.run(15)
    assert {town.says(box)[0] for box in town.all_boxes} == {"bob"}
    assert not any(town.status(box).gauges["zones_catching_up"] for box in town.all_boxes)


@pytest.mark.parametrize("down", [["f0"], ["f0", "f1", "f2"]])
def test_that_word_drops_nothing_from_a_zone_that_can_be_made_whole(down):
    town = Town(3)
    town.run(10)
    town.kill("ann", *down)
    declare_lost(town, "f1")
    town.run(5)
    for box in down:
        town.start(box)
    town.run(15)
    assert {town.says(box)[0] for box in town.all_boxes} == {"ann"}


def test_a_box_that_has_yet_to_heed_it_still_hears_of_an_erase():
    town = Town(7)
    late, other = town.keepers()[:2]
    town.kill(late)
    declare_lost(town, other)
    erase_while_down(town, [], [])
    town.partition(late, other)
    town.start(late)
    town.run(20)
    assert msgpack.encode(0.8) not in town.disks()


def test_boxes_that_replace_all_the_others_heed_it():
    town = Town(2)
    town.kill("ann", "bob", "cat", "f0", "f1")
    town.add_box("f2", seeds=[])
    town.add_box("f3", seeds=["f2"])
    town.run(10)
    for box in "f0", "f1":
        town.network.authority.retire(box, switched_off=True)
    declare_lost(town, "f2")
    town.run(LABELS_S + 5)
    assert town.says("f2") == (None, "unknown")


def test_a_list_forgets_no_zones_loss_and_names_each_once():
    contents = Contents().losing([], 1)
    for number in range(2, 42):
        contents = contents.losing([number % 30], number)
    assert [loss.number for loss in contents.losses] == [1, *range(12, 42)]
    assert len(contents.losing([], 42).losses) == 1
