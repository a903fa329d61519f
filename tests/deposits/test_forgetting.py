"""Boxes that have forgotten their past, and may not know it."""

import pytest

from hivewise.model.aliases import alias
from hivewise.pki.identity import key_mark
from hivewise.routing.hub.replica import pages
from hivewise.routing.hub.storage.revoked import AT_ONCE
from tests.deposits.operator import (
    FAR,
    LABELS_S,
    declare_lost,
    edition,
    erase_while_down,
    listed_keepers,
    reinstall,
    set_lease,
    sign,
    zone_of,
)
from tests.deposits.test_pasts import revoke
from tests.deposits.town import ROAD, SPARE, Town


def forget(town, boxes, how):
    """They lose their disks, and the operator wrongly tells them that their network is new."""
    for box in boxes:
        set_lease(town, box, 100 if how == "shorter lease" else town.lease_s)
        town.wipe(box) if how == "shorter lease" else reinstall(town, box)
    town.run(5)
    town.network.call(town.devices[boxes[0]], lambda router: router.init())
    for box in boxes:  # as if no fellow had met their old disks, and could tell them better
        town.devices[box].router.role.tables.past.annals.is_first = False
    town.run(265 if how == "shorter lease" else 15)


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("how", ["reinstall", "shorter lease"])
@pytest.mark.parametrize("returns", ["from off", "from a cut", "in a power cut"])
def test_an_erase_outlasts_the_memory_of_most_keepers(how, returns):
    town = Town(3)
    town.run(10)
    heal = town.partition("f2")
    erase_while_down(town, [] if returns == "from a cut" else ["f2"], ["f0", "f1", "bob", "cat"])
    forget(town, ["f0", "f1"], how)
    heal()
    for box in {"from off": ["f2"], "from a cut": []}.get(returns, town.all_boxes):
        town.start(box)
    town.run(6 * (returns == "from a cut"))  # it has not started since the receipt
    assert "ann" not in {one.node for one in town.load(town.all_boxes, [ROAD], 3, 15)}


def test_a_table_that_gives_way_fetches_again_all_that_the_whole_one_has():
    town = Town(3)
    erase_while_down(town, ["f2"], ["f0", "f1"])
    forget(town, ["f0", "f1"], "reinstall")
    town.publish("bob", {ROAD: 0.9, SPARE: 0.7})
    town.until_receipt("bob", 30)
    town.kill("bob")
    town.start("f2")
    town.run(15)
    town.kill("f0")
    for box in "f1", "f2":
        town.start(box)
    town.run(10)
    assert town.says("f2")[0] == town.says("f2", SPARE)[0] == "bob"


def test_a_table_with_nothing_to_cut_down_fetches_what_it_passed_over_before_it_gave_way():
    town = Town(3)
    town.publish("bob", {ROAD: 0})
    town.publish("ann", {ROAD: 0})
    town.run(10)
    town.kill(*town.all_boxes)
    forget(town, ["f0", "f1"], "reinstall")
    town.publish("bob", {SPARE: 0.7})
    town.until_receipt("bob", 30)
    town.kill("bob")
    for box in town.all_boxes:
        town.start(box)
    town.run(15)
    assert town.says("f2", SPARE)[0] == "bob"


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("confidence", [0.9, 0.6], ids=["renewed", "changed"])
@pytest.mark.parametrize("how", ["heal", "restarts", "many pages"])
@pytest.mark.source
def test_a_deposit_outlasts_its_renewal_at_a_box_with_another_origin(confidence, how, monkeypatch):
    town = Town(3)
    town.run(10)
    town.kill(*town.all_boxes, "bob")
    forget(town, ["f0", "f1"], "reinstall")
    town.publish("f0", {ROAD: 0.1})
    town.run(10)
    town.publish("ann", {ROAD: 0.9})
    town.until_receipt("ann", 20)
    heal = town.partition("f2", "ann")
    town.start("f2")
    if confidence != 0.9:
        town.publish("ann", {ROAD: confidence})
    town.said_for(30, "ann")
    town.pause("ann")
    if how == "many pages":
        monkeypatch.setattr(pages, "_PAGE", 1)
    heal()
    for box in ["f0", "f1"] * (how == "restarts"):
        town.start(box)
    town.run(20)
    answers = [town.ask(box, ROAD) for box in town.all_boxes]
    assert {one.node for one in answers} == {"ann"}
    assert {one.outcome.answer.estimate.confidence for one in answers} == {confidence}


def test_a_table_that_gives_way_spares_no_deposit_that_is_older_than_the_whole_ones():
    """The erase between the two is forgotten, and the later one never reaches it."""
    town = Town(3)
    erase_while_down(town, ["f2"], ["f0", "f1", "bob"])
    forget(town, ["f0", "f1"], "reinstall")
    town.start("ann")
    town.publish("ann", {town.context(6): 0.7})
    town.until_receipt("ann", 30)
    town.kill("ann")
    town.start("f2")
    tables = town.devices["f2"].router.role.tables
    whole = town.devices["f0"].router.role.tables.all[zone_of(town)]
    town.run_until(lambda: tables.is_loaded, 10, step_s=0.001)
    table = tables.all[zone_of(town)]
    town.run_until(lambda: table.origin == whole.origin, 10, step_s=0.001)
    assert not table._rows[ROAD].count


def test_a_keeper_of_other_zones_tells_a_box_that_its_image_has_been_rolled_back():
    town = Town(8)
    town.run(10)
    rolled, cut_off, *stale = town.keepers()
    image = town.backup(rolled)
    erase_while_down(town, stale, [])
    town.run(5)
    town.kill(rolled)
    town.partition(cut_off)
    town.run(10)
    town.devices[rolled].restore(image)
    town.devices[rolled].restored = False
    for box in rolled, *stale:
        town.start(box)
    assert "ann" not in {node for node, _ in town.said_for(15, rolled)}


def test_a_lease_that_reset_clocks_have_stretched_ends_once_a_box_that_ran_on_is_heard():
    town = Town(3, lease_s=100)
    town.run(10)
    town.kill("ann", "bob", "cat", "f1", "f2")
    town.run(150)
    heal = town.partition("f0")
    for box in "f1", "f2":
        town.devices[box].wall_ahead_s = -150
        town.start(box)
    town.run(10)
    heal()
    town.run(10)
    assert [town.says(box)[0] for box in town.all_boxes] == [None] * 3


def test_clocks_that_are_behind_their_own_disks_outvote_no_other():
    town = Town(3, lease_s=100)
    town.run(10)
    town.kill(*town.devices)
    town.run(150)
    for box in town.all_boxes:
        town.devices[box].wall_ahead_s = -3600 * (box != "f0")
        town.start(box)
    town.run(15)
    assert town.says("f2")[0] is None


@pytest.mark.parametrize(("boxes", "restored"), [(4, ["f2"]), (7, ["f1", "f2", "f4"])])
@pytest.mark.long
def test_restored_boxes_do_not_vouch_with_one_that_missed_a_new_list(boxes, restored):
    town = Town(boxes, lease_s=0)
    town.run(10)
    backups = {box: town.backup(box) for box in restored}
    heal = town.partition("f3", "ann")
    for n in range(boxes, 2 * boxes + 2):
        town.add_box(f"f{n}")
    town.run(40)
    town.partition(*restored, "f3", "ann")
    heal()
    for box, backup in backups.items():
        town.restore(box, backup)
    town.publish("bob", {ROAD: 0.95})
    town.until_receipt("bob", 30)
    town.run(2 * LABELS_S)
    assert town.status("bob").shared_s is None
    assert town.said_for(5, "f3") == {("ann", "catching_up")}


@pytest.mark.long
@pytest.mark.parametrize("then", ["nothing", "a restart"])
def test_a_box_that_missed_a_new_list_waits_out_no_lease_beside_restored_ones(then):
    town = Town(3, lease_s=0)
    town.run(10)
    backup = town.backup("f1")
    heal = town.partition("f0", "ann")
    for n in range(3, 9):
        town.add_box(f"f{n}", seeds=["f2"])
    town.run(40)
    mend = town.partition("f0", "f1", "ann")
    heal()
    town.restore("f1", backup)
    town.publish("f8", {ROAD: 0.95})
    if then == "a restart":
        town.run(20)
        town.start("f1")
    town.run(2 * LABELS_S)
    assert town.status("f8").shared_s is None
    assert town.says("f0") == town.says("f1") == ("ann", "catching_up")
    mend()
    town.run(LABELS_S + 10)
    assert town.says("f0") == town.says("f1") == ("f8", None)


def stale_keepers_meet_restored_boxes(restored=3):
    """Three of a zone's four keepers miss a new list. With three more they are two thirds."""
    town = Town(9, lease_s=0)
    town.run(10)
    stale = listed_keepers(town)[:3]
    others = [box for box in town.all_boxes if box not in stale]
    backups, expert = {box: town.backup(box) for box in others[:restored]}, others[-1]
    heal = town.partition(*stale, "ann")
    town.run(10)
    for box in [*stale, *backups]:
        town.retire(box, via=expert)
    town.run(30)
    town.partition(*stale, *backups, "ann")
    heal()
    for box, backup in backups.items():
        town.restore(box, backup)
    town.publish(expert, {ROAD: 0.95})
    town.run(LABELS_S + 10)
    assert town.status(expert).shared_s is None
    return town, stale[0]


@pytest.mark.long
def test_most_of_a_zones_keepers_do_not_vouch_by_an_old_list_beside_restored_boxes():
    town, keeper = stale_keepers_meet_restored_boxes()
    assert town.says(keeper) == ("ann", "catching_up")


@pytest.mark.long
def test_a_restored_box_gives_no_quorum_to_keepers_that_missed_a_list():
    town, keeper = stale_keepers_meet_restored_boxes(restored=1)
    assert not town.devices[keeper].router.role.hearing.spell.lasts(town.now)
    assert town.says(keeper) == ("ann", "catching_up")


@pytest.mark.long
def test_sound_keepers_vouch_again_at_the_operators_word_though_most_boxes_were_wiped():
    town = Town(9)
    town.run(10)
    kept = listed_keepers(town)[:3]
    town.kill(*town.all_boxes)
    for box in town.all_boxes:
        town.start(box) if box in kept else town.wipe(box)
    town.run(40)
    assert any("ca lost" in line for line in town.status(kept[0]).warnings)
    declare_lost(town, kept[0])
    town.run(LABELS_S + 20)
    assert town.says(kept[0]) == ("ann", None)


@pytest.mark.long
def test_a_box_that_cannot_wait_out_its_lease_asks_for_the_operators_word():
    town = Town(3, lease_s=0)
    town.run(10)
    town.kill("f1", "f2")
    town.run(10)
    for box in "f1", "f2":
        town.wipe(box)
    town.run(2 * LABELS_S)
    assert any("ca lost" in line for line in town.status("f0").warnings)
    declare_lost(town, "f0")
    town.run(LABELS_S + 15)
    assert town.says("f0") == ("ann", None)


@pytest.mark.long
def test_a_wiped_box_that_has_had_a_quorum_counts_in_the_next():
    town = Town(4)
    town.wipe("f0")
    town.run(15)
    town.kill("f2", "f3")
    town.run(LABELS_S)
    assert town.says("f0") == ("ann", None)


@pytest.mark.parametrize("seats_are_reused", [False, True])
def test_new_boxes_do_not_speak_for_the_past_of_those_that_are_switched_off(seats_are_reused):
    town = Town(2)
    town.run(10)
    town.kill(*town.devices)
    if not seats_are_reused:
        sign(town, "f0", lambda contents, number: contents.adding(["f2", "f3"], number))
    for box in town.all_boxes:
        town.retire(box, box, switched_off=True)
    for box in "f2", "f3":
        town.add_box(box, seeds=["f2"] * (box == "f3"))
    town.run(40)
    assert "hivewise ca lost" in town.status("f2").warnings[0]
    declare_lost(town, "f2")
    town.run(5)
    assert not town.status("f2").gauges["zones_catching_up"]


def test_a_record_from_a_fellow_that_is_far_behind_is_not_served_until_it_is_checked():
    town = Town(1)
    town.run(5)
    town.kill("ann")
    box, zone = town.devices["f0"], zone_of(town)
    table = box.router.role.tables.all[zone]
    record = table.held(alias(town.devices["ann"].alias_key, zone)).record
    later = range(1 << 64, (1 << 64) + AT_ONCE)
    revoke(town, "f0", [key_mark(town.devices["ann"].alias_key), *later])
    town.run(5)
    town.network.call(box, lambda router: router.role.tables.take(table, record, 100.0, 0))
    assert {one.node for one in town.load(["f0"], [ROAD], 50, 2)} == {"bob"}


def test_a_zone_that_comes_while_the_other_box_is_dead_needs_no_disk_of_that():
    town = Town(2)
    town.run(10)
    town.kill("f1")
    town.run(10)
    for box in town.all_boxes:
        town.remap(box, edition())
    town.run(10)
    town.wipe("f1")
    town.run(15)
    assert not town.status("f1").gauges["zones_catching_up"]


def test_a_zone_that_comes_with_a_list_is_whole_though_every_box_was_once_wiped():
    town, city = Town(6), edition()
    for box in town.all_boxes:
        town.wipe(box)
        town.run(12)
    for box in town.all_boxes:
        town.devices[box].city = town.network.city
    town.network.city = city
    *going, first, _ = listed_keepers(town, FAR)
    town.remap(first, city)
    town.run(1)
    for box in going:
        town.retire(box, first)
    town.run(2)
    for box in (staying := [box for box in town.all_boxes if box not in (*going, first)]):
        town.remap(box, city)
    town.run(20)
    assert not any(town.status(box).gauges["zones_catching_up"] for box in staying)


def test_a_box_that_is_restored_before_it_is_missed_labels_what_it_asks():
    town = Town(6)
    town.run(10)
    box = town.others()[0]
    town.restore(box, town.backup(box))
    town.run(10)
    assert town.says(box) == ("ann", "catching_up")


def test_a_zone_that_comes_to_two_boxes_apart_has_one_origin():
    town = Town(2)
    town.run(15)
    heal = town.partition("f1")
    for box in town.all_boxes:
        town.run(15)
        town.remap(box, edition())
    town.run(10)
    town.kill(*town.all_boxes)
    heal()
    for box in town.all_boxes:
        town.start(box)
    town.run(15)
    assert not town.status("f0").gauges["zones_catching_up"]


def test_a_zone_that_comes_late_to_half_of_its_keepers_may_have_had_receipts():
    town = Town(4)
    town.run(10)
    town.kill("f3")
    town.run(10)
    town.kill("f0", "f1")
    town.start("f3")
    town.run(15)
    town.remap("f3", edition())
    town.run(10)
    assert town.status("f3").gauges["zones_catching_up"] == 1


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("cut_off", [["f0"], []])
def test_word_that_phones_know_the_new_boxes_is_no_word_that_the_old_ones_do(cut_off):
    town = Town(2)
    town.run(10)
    for n in range(2, 6):
        town.add_box(f"f{n}", seeds=["f1"])
    heal = town.partition(*cut_off, "bob")
    town.run(20)
    sign(town, "f1", lambda old, number: old.closing(old.number).adding([], number))
    town.run(10)
    town.publish("ann", {ROAD: 0})
    town.run(25)
    if cut_off:
        assert town.says("f0")[0] == "ann" and town.status("ann").shared_s is not None
        heal()
    town.until_receipt("ann", 20)
    town.kill("f0", "f1")
    town.publish("ann", {ROAD: 0.3})
    town.until_receipt("ann", 20)


def test_a_withdrawal_lets_in_no_later_deposit_from_a_box_that_has_yet_to_give_it_up():
    town = Town(6)
    early, late, *lost = listed_keepers(town)
    for confidence, stopped in (0, [early]), (0.8, [late]), (0, [*lost, "ann"]):
        town.publish("ann", {ROAD: confidence})
        town.until_receipt("ann", 20)
        town.run(2)
        town.kill(*stopped)
    town.start(early)
    for box in lost:
        town.wipe(box)
    town.run(10)
    declare_lost(town, early)
    town.run(30)
    town.start(late)
    assert "ann" not in {node for node, _ in town.said_for(30, early)}


@pytest.mark.parametrize("restarts", [False, True])
def test_a_disk_that_comes_back_after_another_has_run_in_its_place_counts_as_lost(restarts):
    town = Town(3)
    town.run(10)
    original = town.backup("f0")
    town.restore("f0", original)
    erase_while_down(town, ["f2"], ["f0", "f1"]) if restarts else erase_while_paused(town)
    town.devices["f0"].restore(original)
    town.devices["f0"].restored = False
    town.start("f0")
    town.start("f2") if restarts else town.resume("f2")
    said = town.said_for(20, "f2")
    assert town.status("f2").gauges["zones_catching_up"], "or a paused box would serve it for ever"
    assert not restarts or "ann" not in {node for node, _ in said}


def erase_while_paused(town):
    town.run(10)
    town.pause("f2")
    erase_while_down(town, [], ["f0", "f1"])
