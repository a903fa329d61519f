"""A sick box costs no more than a dead one, and yet hides no offer."""

import pytest

from bench.sick_boxes import MOST_POINTS, SICKNESSES, cost_of
from hivewise.lab.sim.story import Story
from hivewise.model.context import context_of
from hivewise.routing.params import GRACE_S, TRUST_S
from hivewise.routing.records import LIVE_S
from tests.deposits.operator import LABELS_S, declare_lost
from tests.deposits.town import ROAD, Town
from tests.sim.town import any_seed, entry_of

pytestmark = any_seed

ELSEWHERE = Story.context(200)


def sick_town(seed, sickness, boxes=4):
    """The sick box is the asker's entry. Dan knows a road in another zone."""
    town = Town(boxes, seed=seed)
    town.rider("dan", {ELSEWHERE: 0.8})
    town.settle()
    town.said_for(GRACE_S)
    box = entry_of(town, "cat")
    SICKNESSES[sickness](town, box)
    town.said_for(GRACE_S)
    return town, box, [name for name in town.all_boxes if name != box]


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("sickness", SICKNESSES)
def test_answers_are_vouched_for_beside_a_sick_box(seed, sickness):
    town, _, well = sick_town(seed, sickness)
    asked = town.load(["cat", "bob", well[0]], [ROAD], 4, 15)
    assert sum(one.vouched for one in asked) >= 0.98 * len(asked)


@pytest.mark.long
@pytest.mark.parametrize("sickness", ["half-alive", "stalling"])
def test_it_costs_at_most_a_point_more_than_a_dead_one(seed, sickness):
    dead, sick = (cost_of(kind, 4, seed) for kind in ("dead", sickness))
    assert sick.missed <= dead.missed + MOST_POINTS
    assert sick.labelled <= dead.labelled + MOST_POINTS


@pytest.mark.parametrize("sickness", ["half-alive", "other-protocol"])
@pytest.mark.parametrize("expert", ["a phone", "the box"])
def test_an_offer_that_only_it_has_is_labelled_in_that_zone_alone(seed, sickness, expert):
    town, box, well = sick_town(seed, sickness)
    town.sever(["ann"], well)
    town.publish("ann" if expert == "a phone" else box, {ROAD: 0.99})
    town.said_for(GRACE_S, context=ELSEWHERE)
    town.kill(box)
    assert town.said_for(5, context=ELSEWHERE) == {("dan", None)}
    for asker in ["cat", *well[: sickness == "other-protocol"]]:
        assert not any(one.vouched for one in town.load([asker], [ROAD], 1, 20))


def test_its_own_offers_are_asked_for_and_cost_no_label_where_they_are_poorer(seed):
    town, box, _ = sick_town(seed, "half-alive")
    town.publish(box, {ROAD: 0.3, ELSEWHERE: 0.99})
    town.said_for(GRACE_S)
    assert ("ann", None) in town.said_for(5)
    assert town.said_for(5, context=ELSEWHERE) == {(box, "catching_up")}
    town.pause(box)
    assert not any(one.vouched for one in town.load(["cat"], [ELSEWHERE], 4, 10))


@pytest.mark.parametrize("is_old", [False, True])
def test_a_box_that_is_too_slow_for_a_link_warns_of_a_phone_that_has_no_other(seed, is_old):
    town, box, well = sick_town(seed, "slow")
    town.devices["ann"].is_old = is_old
    town.sever([box], well)
    town.sever(["ann"], well)
    town.kill("ann")
    town.models["ann"].publish({ROAD: 0.99})
    town.start("ann")
    town.said_for(GRACE_S)
    assert not any(one.vouched for one in town.load(["cat"], [ROAD], 1, 10))


def slow_town(seed, delay_s, has_ticket, boxes=4):
    """Bob learns the road well, and can reach only a slow box. Returns the others too."""
    town = Town(boxes, seed=seed)
    box, *well = town.all_boxes
    town.run(GRACE_S)
    town.impair(box, delay_s=delay_s)
    town.sever(["bob"], well)
    town.kill("bob")
    if not has_ticket:
        town.devices["bob"].wire_disk.tickets.clear()
    town.models["bob"].publish({ROAD: 0.99})
    town.start("bob")
    town.run(GRACE_S)
    return town, well


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("boxes", [4, 8])
@pytest.mark.parametrize(("delay_s", "has_ticket"), [(0.5, False), (1.5, True), (2.0, True)])
def test_every_asker_labels_for_a_phone_that_a_slow_box_cannot_let_in(
    seed, delay_s, has_ticket, boxes
):
    town, well = slow_town(seed, delay_s, has_ticket, boxes)
    asked = town.load(["cat", *well], [ROAD], 4, 10)
    assert any(one.node == "ann" for one in asked)
    assert not any(one.vouched for one in asked)


def test_a_phone_that_gets_in_at_a_slow_box_in_time_costs_no_label(seed):
    town, well = slow_town(seed, 0.5, True)
    assert {town.says(asker) for asker in well} == {("bob", None)}


def test_labels_end_once_the_stranded_phone_has_its_receipt(seed):
    town, _, well = sick_town(seed, "half-alive")
    mend = town.sever(["ann"], well)
    town.publish("ann", {ROAD: 0.99})
    town.said_for(GRACE_S)
    mend()
    town.said_for(GRACE_S)
    assert town.said_for(5) == {("ann", None)}


@pytest.mark.long
@pytest.mark.parametrize("sleep", ["pause", "kill"])
def test_a_phone_whose_receipt_a_loss_has_voided_is_stranded(seed, sleep):
    town = Town(4, seed=seed)
    *well, box = town.all_boxes
    town.run(GRACE_S)
    getattr(town, sleep)("ann")
    town.kill(*town.all_boxes)
    for name in town.all_boxes:
        town.wipe(name)
    town.run(30)
    declare_lost(town, box)
    town.run(LABELS_S)
    town.sever([box, "ann"], well)
    town.said_for(2 * GRACE_S)
    assert town.said_for(3) == {("bob", None)}
    town.resume("ann") if sleep == "pause" else town.start("ann")
    town.said_for(GRACE_S)
    assert not any(one.vouched for one in town.load(["cat"], [ROAD], 1, 20))


@pytest.mark.long
def test_a_live_phone_is_stranded_two_minutes_before_its_keepers_forget_it(seed):
    """Its offer counts for so long after the asker last reached it, and leaves no mark."""
    town = Town(4, seed=seed, live=True)
    *well, box = town.all_boxes
    town.run(GRACE_S)
    town.sever([box, "ann"], well)
    town.said_for(LIVE_S - TRUST_S + GRACE_S)
    town.run(TRUST_S)
    assert town.says() == ("bob", "catching_up")


def test_a_box_on_another_protocol_does_not_answer_for_a_box_that_only_it_reaches(seed):
    town = Town(7, seed=seed)
    odd, behind, *well = town.all_boxes
    town.run(GRACE_S)
    SICKNESSES["other-protocol"](town, odd)
    town.run(GRACE_S)
    assert town.said_for(3, well[0]) == {("ann", None)}
    town.sever([behind], well)
    town.publish(behind, {ROAD: 0.99})
    town.run(GRACE_S)
    assert not any(one.vouched for one in town.load(well, [ROAD], 1, 10))


def test_a_box_that_was_added_lately_may_be_unknown_to_an_expert_and_is_not_excused(seed):
    town = Town(4, seed=seed)
    town.sever(["ann"], town.all_boxes)
    town.add_box("new")
    town.said_for(2 * GRACE_S)
    town.sever(["new"], town.all_boxes)
    town.publish("ann", {ROAD: 0.99})
    town.said_for(GRACE_S)
    assert not any(one.vouched for one in town.load(["cat"], [ROAD], 1, 5))


def test_a_box_that_turns_callers_away_spoils_only_itself(seed):
    town = Town(4, seed=seed)
    box, *well = town.all_boxes
    town.run(GRACE_S)
    for _ in range(2 * int(GRACE_S)):
        town.devices[box].wire.turned_away += 1
        town.run(0.5)
    assert town.says(box) == ("ann", "catching_up")
    assert {town.says(asker) for asker in well} == {("ann", None)}


def busy_town(seed, boxes=4):
    """Ann calls as a phone of 0.8.0 does. She is off, and one box takes no new caller."""
    town = Town(boxes, seed=seed)
    box, *well = town.all_boxes
    town.run(GRACE_S)
    town.kill("ann")
    town.devices["ann"].is_old = True
    town.devices["ann"].wire_disk.tickets.clear()
    town.devices[box].agenda.waited_s = 0.2
    town.models["ann"].publish({ROAD: 0.99})
    return town, box, well


@pytest.mark.parametrize("boxes", [4, 8])
def test_an_old_phone_that_reaches_only_a_busy_box_has_its_label(seed, boxes):
    town, _, well = busy_town(seed, boxes)
    town.sever(["ann"], well)
    town.start("ann")
    town.run(GRACE_S)
    assert not any(one.vouched for one in town.load(["cat", *well], [ROAD], 4, 20))


def test_an_old_phone_whose_knocks_are_dropped_unread_has_its_label(seed):
    town, box, well = busy_town(seed)
    town.sever(["ann"], well)
    town.start("ann")
    assert town.run_until(lambda: town.devices[box].wire.turned_away, 3)
    town.sever(["ann"], [box])
    for _ in range(2 * int(GRACE_S)):
        town.devices[box].agenda.dropped_at = town.devices[box].agenda.now
        town.run(0.5)
    assert not any(one.vouched for one in town.load(well, [ROAD], 4, 5))


def test_an_old_phone_that_finds_another_box_costs_no_label(seed):
    town, box, well = busy_town(seed)
    town.start("ann")
    for _ in range(2 * int(GRACE_S)):
        town.devices[box].wire.turned_away += 1
        town.run(0.5)
    assert {town.says(asker) for asker in well} == {("ann", None)}


def test_a_keeper_that_is_still_fetching_passes_questions_on(seed):
    town = Town(3, seed=seed)
    town.rider("van", {context_of(road, slot): 0.5 for road in range(256) for slot in range(96)})
    town.settle()
    town.run(GRACE_S)
    town.impair("f2", delay_s=0.15)
    town.wipe("f2")
    town.run(GRACE_S + 1)
    assert town.status("f2").gauges["zones_catching_up"]
    asked = town.load(["f2"], [context_of(road, 0) for road in range(256)], 20, 2)
    assert {one.node for one in asked} == {"van"}
