"""A disk that has lost its past guesses nothing. Only the operator's word, which names it, lets it
begin a zone. And no box is taken for dead because it has been away for long.
"""

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import Story, grid_city
from hivewise.pki.hublist import IN_USE_S, Contents, HubList
from hivewise.routing.peer import Peer
from hivewise.routing.ring import seating_of
from hivewise.routing.rule import Succession
from tests.deposits.operator import (
    LABELS_S,
    declare_lost,
    epochs,
    erase_while_down,
    listed_keepers,
    reinstall,
    set_lease,
    sign,
)
from tests.deposits.town import ROAD, SPARE, Town

UNKNOWN_AND_LABELLED = None, "catching_up"


@pytest.mark.parametrize("lease_s", [None, 100])
@pytest.mark.parametrize("had_a_loss", [False, True])
@pytest.mark.long
def test_boxes_that_are_installed_again_on_their_first_day_do_not_pass_for_new(lease_s, had_a_loss):
    town = Town(2)
    if had_a_loss:
        declare_lost(town, "f0")
    town.run(10)
    town.kill(*town.devices)
    for box in town.all_boxes:
        set_lease(town, box, lease_s or town.lease_s)
        reinstall(town, box)
    town.run(270)
    assert town.says("f0") == UNKNOWN_AND_LABELLED


@pytest.mark.long
def test_a_sleepers_deposit_counts_after_all_boxes_are_wiped_and_given_a_shorter_lease():
    town = Town(2)
    town.run(10)
    town.kill(*town.devices)
    for box in town.all_boxes:
        set_lease(town, box, 100)
        town.wipe(box)
    town.run(270)
    assert town.says("f0") == UNKNOWN_AND_LABELLED
    assert "ca lost" in town.status("f0").warnings[0]
    declare_lost(town, "f0")
    town.run(5)
    assert town.says("f0") == (None, "unknown")


def test_a_sleepers_deposit_counts_after_its_boxes_went_back_to_a_release_with_none():
    town = Town(2)
    town.run(10)
    town.kill(*town.devices)
    for box in town.all_boxes:
        town.devices[box].shelf, town.devices[box].memory = {}, b"another release's"
        town.start(box)
    town.run(LABELS_S)
    assert town.says("f0") == UNKNOWN_AND_LABELLED


@pytest.mark.long
def test_restored_boxes_do_not_vouch_by_a_list_that_has_been_replaced():
    town = Town(2, lease_s=0)
    town.run(10)
    backups = {box: town.backup(box) for box in town.all_boxes}
    for n in range(2, 8):
        town.add_box(f"f{n}")
    town.run(40)
    town.partition("f0", "f1", "ann")
    for box in town.all_boxes:
        town.restore(box, backups[box])
    town.publish("f7", {ROAD: 0.95})
    town.run(2 * LABELS_S)
    assert town.status("f7").shared_s is None
    assert town.says("f0") == ("ann", "catching_up")


@pytest.mark.parametrize("after_s", [0.1, 1, 15])
def test_a_loss_that_is_declared_as_soon_as_the_boxes_run_ends_their_labels(after_s):
    town = Town(4)
    town.run(10)
    for box in town.all_boxes:
        town.wipe(box)
    town.run(after_s)
    declare_lost(town, "f0")
    town.run(30)
    assert not any(town.status(box).gauges["zones_catching_up"] for box in town.all_boxes)


@pytest.mark.parametrize("later_loss", [False, True])
@pytest.mark.long
def test_boxes_that_go_back_to_before_a_loss_do_not_take_it_for_word_of_that(later_loss):
    """Nor does a later loss of another zone, which does name them, make the first one theirs."""
    town = Town(2)
    town.run(10)
    backups = {box: town.backup(box) for box in town.all_boxes}
    declare_lost(town, "f0")
    town.run(5)
    town.publish("bob", {ROAD: 0.95})
    town.until_receipt("bob")
    town.pause("bob")
    for box in town.all_boxes:
        town.restore(box, backups[box])
    town.run(15)
    if later_loss:
        declare_lost(town, "f0", town.network.city.zone_of[100])
    town.hand_list("f0")
    town.run(LABELS_S)
    assert town.says("f0") == ("ann", "catching_up")
    assert town.says("f0", SPARE)[1] == ("unknown" if later_loss else "catching_up")


def test_one_named_disk_with_a_quorum_is_enough_though_another_is_lost_after_the_report():
    town = Town(2)
    for box in town.all_boxes:
        town.wipe(box)
    town.run(15)
    seen = epochs(town)
    town.wipe("f1")
    town.run(15)
    sign(town, "f0", lambda contents, number: contents.losing((), number, seen))
    town.run(5)
    assert town.status("f0").gauges["zones_catching_up"] == 0
    assert len({*seen, *epochs(town)}) == 3


@pytest.mark.long
def test_a_box_that_missed_an_erase_labels_it_and_soon_stops_though_the_rest_lost_it():
    town = Town(3)
    town.run(10)
    heal = town.partition("f2")
    erase_while_down(town, [], ["f0", "f1", "bob", "cat"])
    for box in "f0", "f1":
        reinstall(town, box)
    town.run(15)
    heal()
    assert {reason for _, reason in town.said_for(150, "f2")} == {"catching_up"}
    town.run(10)
    assert town.said_for(5, "f2") == {UNKNOWN_AND_LABELLED}


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_a_box_stops_sharing_when_its_fellows_show_that_its_image_went_back(is_rolled_back):
    town, told = Town(3), []
    town.publish("f0", {SPARE: 0.7})
    town.run(15)
    image = town.backup("f0")
    town.publish("f0", {SPARE: 0})
    town.until_receipt("f0")
    town.run(5)
    town.kill("f0")
    if is_rolled_back:
        town.devices["f0"].restore(image)
        town.devices["f0"].restored = False
    town.start("f0")
    host, sent = town.devices["f0"].router._host, []
    host.rolled_back = lambda: told.append(town.now)
    host.observer.deposited = lambda zone, number: sent.append(town.now)
    town.publish("f0", {SPARE: 0.7})
    began = town.now
    town.run(10)
    assert bool(told) == is_rolled_back and sent[0] < began + 2
    assert all(at <= sent[0] for at in told), "it offers nothing before it has been told"


@pytest.mark.parametrize("months", [1, 12])
def test_boxes_that_never_heard_of_their_retirement_go_on_counting(months):
    contents = Contents().adding("ab", 1).adding("cd", 2).retiring("a", 2).retiring("b", 2)
    seating = seating_of(HubList(contents).aged(months * IN_USE_S + 2))
    assert not Succession().has_most(seating.listed, seating)
    (heard := Succession()).hear((2, {}, 2))
    assert heard.has_most(seating.listed, seating) and heard.held(seating) == [seating.listed]


@pytest.mark.parametrize("is_recorded", [False, True])
def test_a_list_that_records_a_retirement_as_settled_outlasts_every_disk(is_recorded):
    town = Town(2)
    town.run(10)
    town.pause("ann", "bob", "cat")  # or they would remember it
    town.retire("f1", via="f0")
    town.run(20)
    town.kill("f1")
    settled = town.devices["f0"].router.role.hearing.lists.settled * is_recorded
    sign(town, "f0", lambda old, number: replace(old, number=number, settled=settled))
    town.wipe("f0")
    town.run(5)
    town.resume("bob")
    town.publish("bob", {ROAD: 0.95})
    town.run(10)
    assert (town.status("bob").shared_s is None) == is_recorded


@pytest.mark.long
def test_a_wiped_box_that_kept_no_zone_does_not_wait_out_its_own_lease_when_it_gains_one():
    story, boxes = Story(Peer, city=grid_city(2)), [f"f{n}" for n in range(8)]
    story.boxes(boxes)
    story.phone("ann", {(road := Story.context(1)): 0.8}, dialable=False)
    story.settle()
    story.run(10)
    story.kill(*story.devices)
    for box in boxes:
        set_lease(story, box, 100)
        story.wipe(box)
    story.run(20)
    for box in listed_keepers(story, road)[:2]:
        story.retire(box, via="f0")
    story.run(270)
    assert {story.ask(box, road).outcome.reason for box in listed_keepers(story, road)} == {
        "catching_up"
    }


@pytest.mark.long
def test_an_answer_that_a_loss_has_dropped_is_labelled_for_those_who_were_just_given_it():
    town = Town(4)
    kept, *wiped = town.all_boxes
    town.run(10)
    town.kill("ann", *wiped)
    town.run(10)
    for box in wiped:
        town.wipe(box)
    town.run(60)
    assert town.says(kept) == ("ann", "catching_up")
    declare_lost(town, kept)
    assert not any(one.vouched for one in town.load([kept], [ROAD], 1, 120))
    town.run(30)
    assert town.says(kept) == ("bob", None)


@pytest.mark.long
def test_boxes_that_are_installed_again_do_not_wait_out_a_shorter_lease():
    """They take themselves for new, so their quorum needs no box that is known to be wiped."""
    town = Town(2)
    town.run(10)
    town.kill(*town.devices)
    for box in town.all_boxes:
        set_lease(town, box, 100)
        reinstall(town, box)
    town.run(270)
    assert town.says("f0") == UNKNOWN_AND_LABELLED
