"""Boxes die, return and are cut off. Answers are labelled where there is doubt, and only there."""

import pytest

from tests.deposits.town import ROAD, Town


@pytest.mark.parametrize("how", ["start", "wipe"])
def test_a_keeper_that_returns_catches_up_and_is_routed_around(how):
    town = Town()
    town.pause("ann", "bob")
    town.run(10)
    keeper = town.ask("cat", ROAD).path[-1]
    town.kill(keeper)
    town.run(5)
    getattr(town, how)(keeper)
    assert town.said_for(12) == {("ann", None)}
    assert town.says(keeper) == ("ann", "catching_up")


def test_the_last_keeper_goes_on_vouching_but_no_receipt_is_given():
    town = Town(12)
    town.pause("ann")
    town.kill(*town.keepers()[:3])
    town.publish("bob", {ROAD: 0.6})
    town.run(5)
    assert town.said_for(20) == {("ann", None)}
    assert town.status("bob").shared_s is not None


def test_with_every_keeper_lost_only_that_zone_is_labelled_and_running_phones_refill_it():
    town = Town(12)
    keepers = town.keepers()
    far = next(c for c in map(town.context, range(256)) if not {*town.keepers(c)} & {*keepers})
    town.pause("ann")
    town.kill(*keepers)
    town.run(65)
    assert town.said_for(3) == {("bob", "catching_up")}
    assert town.said_for(3, context=far) == {(None, "unknown")}


@pytest.mark.parametrize("reset_s", [0, 4 * 86_400, -4 * 86_400])
def test_after_a_power_cut_the_disks_bring_the_sleepers_back_though_a_clock_was_reset(reset_s):
    town = Town(4)
    town.pause("ann", "bob")
    town.run(10)
    town.kill(*town.all_boxes)
    town.devices["f0"].wall_ahead_s = reset_s
    town.run(30)
    for box in town.all_boxes:
        town.start(box)
    town.run(10)
    assert town.says("f0") == town.says() == ("ann", "catching_up")
    town.run(123)
    assert town.says() == ("ann", None)


def test_clocks_that_were_all_reset_alike_are_not_trusted_while_any_box_has_kept_running():
    town = Town(16)
    town.pause("ann", "bob")
    town.run(10)
    keepers = town.keepers()
    fellows = {seat for box in keepers for seat in town.devices[box].router.role.tables.fellows}
    far = [box for box in town.all_boxes if town.devices[box].router.role.mesh.seat not in fellows]
    lone = min(far, key=lambda box: len(town.devices[box].router.role.tables.fellows & fellows))
    near = town.devices[lone].router.role.tables.fellows
    far += [box for box in town.all_boxes if town.devices[box].router.role.mesh.seat in near]
    town.kill(*{*far} - {lone})
    for box in [box for box in town.all_boxes if box not in far]:
        town.devices[box].wall_ahead_s = 4 * 86_400
        town.start(box)
    town.run(10)
    assert {town.says(box) for box in keepers} == {("ann", "catching_up")}


def test_a_lease_runs_on_through_a_power_cut():
    town = Town(4, lease_s=1000)
    town.kill("ann", *town.all_boxes)
    town.pause("bob", "cat")
    town.devices["f0"].wall_ahead_s = -1000
    town.run(1000)
    for box in town.all_boxes:
        town.start(box)
    town.run(10)
    assert town.says("f0") == (None, "catching_up")
    assert town.status("f0").gauges["zones_catching_up"] == 0


def test_each_half_of_a_partition_vouches_for_its_own_news():
    town = Town()
    town.pause("ann")
    heal = town.partition(*town.keepers()[:2], town.others()[0], "bob", "cat")
    town.publish("bob", {ROAD: 0.95})
    town.run(10)
    assert town.said_for(3) == {("bob", None)}
    assert town.status("bob").shared_s is not None
    heal()
    town.until_receipt("bob")


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("boxes_there", [0, 1])
def test_an_asker_that_was_beside_an_unheard_expert_labels_for_two_minutes(boxes_there, restarts):
    town = Town(4)
    town.run(10)
    heal = town.partition(*town.all_boxes[4 - boxes_there :], "bob", "cat")
    town.publish("bob", {ROAD: 0.95})
    town.said_for(12, context=town.context(9))
    town.kill("bob", *town.all_boxes[4 - boxes_there :])
    if restarts:
        town.start("cat")
    heal()
    town.run(3)
    assert town.said_for(3) == {("ann", "catching_up")}
    town.run(130)
    assert town.says() == ("ann", None)


def test_an_asker_that_also_reaches_a_box_which_the_others_cannot_labels():
    town = Town(4)
    town.run(10)
    town.sever(["f3", "bob"], ["f0", "f1", "f2"])
    town.publish("bob", {ROAD: 0.95})
    town.said_for(9, context=town.context(9))
    town.run(0.6)
    assert ("ann", None) not in town.said_for(10)


@pytest.mark.long
@pytest.mark.parametrize("every_s", [45, 95])
def test_a_rider_who_asks_seldom_is_not_labelled_while_three_of_seven_boxes_are_away(every_s):
    town = Town(7)
    town.kill(*town.others())
    town.run(10)
    for _ in range(4):
        assert town.said_for(2) == {("ann", None)}
        town.run(every_s)


def test_new_boxes_take_over_sleepers_with_their_zones():
    town = Town(4)
    town.pause("ann", "bob")
    town.run(10)
    for name in "f4", "f5", "f6":
        town.all_boxes.append(town.add_box(name).name)
        assert town.said_for(12) == {("ann", None)}
    town.run(20)
    holders = [box for box in town.all_boxes if town.status(box).gauges["records_kept"]]
    assert holders == town.keepers() != town.all_boxes[:4]
    assert not any(town.status(box).gauges["zones_catching_up"] for box in town.all_boxes)


def test_a_retired_box_that_runs_on_is_not_taken_for_another_side():
    town = Town()
    town.run(10)
    town.retire(town.others()[0], via=town.keepers()[0])
    assert town.said_for(20) == {("ann", None)}


def test_doubt_ends_for_a_rider_whose_app_always_starts_cold_and_never_runs_for_long():
    town, reasons = Town(2), []
    town.run(10)
    town.wipe("cat")
    for _ in range(4):
        town.run(1)
        reasons.append(town.says()[1])
        town.run(10)
        town.kill("cat")
        town.run(40)
        town.start("cat")
    assert reasons == ["catching_up"] * 3 + [None]


def test_a_deposit_that_all_its_keepers_lost_long_ago_comes_back_when_its_phone_wakes():
    town = Town(2)
    town.run(60)
    town.pause("ann")
    for box in town.all_boxes:
        town.wipe(box)
    town.run(140)
    assert town.says() == ("bob", "catching_up")
    town.resume("ann")
    town.run(3)
    assert town.says() == ("ann", "catching_up")


@pytest.mark.parametrize("old", ["f0", "f1"])
def test_a_young_home_sends_its_phones_to_the_one_box_that_never_stopped(old):
    town = Town(2)
    town.run(10)
    town.pause("ann", "bob", "cat")
    (young,) = {"f0", "f1"} - {old}
    town.start(young)
    town.run(20)
    town.resume("cat")
    town.said_for(3)
    assert town.said_for(3) == {("ann", None)}
