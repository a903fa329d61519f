"""Ways in which a poor answer once went unlabelled. `spec/` has the same cases in the abstract."""

from dataclasses import replace

import pytest

from hivewise.model.context import SLOT_BITS
from hivewise.routing.hub.messages import Store
from hivewise.routing.params import (
    GRACE_S,
)
from tests.sim.poor_answers import (
    ROAD,
    ROADS,
    ask_for,
    assert_poor_answers_are_labelled,
    hubs,
    town,
)
from tests.sim.town import any_seed, both_ways, entry_of, lose, vouched_for

pytestmark = [any_seed, both_ways, pytest.mark.sweep(quick_every=3)]


def assert_found_or_labelled(asked):
    """A better answer that was deposited is served though its phone is out of reach."""
    assert any(one.node for one in asked) and "low" not in vouched_for(asked)


def test_an_asker_falls_idle_while_it_is_cut_off_with_an_expert(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=5)
    story.ask("bob", ROAD)
    heal = story.partition("bob", "ann")
    story.publish("ann", {ROAD: 0.9})
    story.run(40)
    story.partition("ann")
    heal()
    story.run(3)
    assert_poor_answers_are_labelled(ask_for(story, "bob", 5))


@pytest.mark.long
def test_a_lone_hub_recruits_its_way_to_a_quorum(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, phones=40)
    keepers, others = hubs(story)
    spare = [f"p{n}" for n in range(40) if f"p{n}" not in keepers + others]
    island = [keepers[0], "low", *spare[:18]]
    heal = story.partition(*island)
    story.publish("ann", {ROAD: 0.9})
    ask_for(story, "bob", 25)
    heal()
    story.partition("bob", *island)
    assert_poor_answers_are_labelled(ask_for(story, "bob", 15))


@pytest.mark.long
def test_a_hub_that_asked_in_one_half_comes_back_as_a_phone_in_the_other(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, phones=20)
    keepers, others = hubs(story)
    half, asker = [keepers[0], *others[:5], "ann"], others[-1]
    heal = story.partition(asker, *half)
    story.run(3)
    story.publish("ann", {ROAD: 0.9})
    ask_for(story, asker, 15)
    story.kill(asker)
    heal()
    story.partition(*half)
    story.devices[asker].settings = replace(story.devices[asker].settings, relay=False)
    story.start(asker)
    assert_poor_answers_are_labelled(ask_for(story, asker, 15))


def test_a_home_dies_just_after_a_heal_that_a_paused_keeper_missed(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=12)
    keepers, others = hubs(story)
    story.run_until(lambda: {*keepers} - {*story.status("ann").neighbours}, GRACE_S)
    homes = story.status("ann").neighbours
    keeper = next(name for name in keepers if name not in homes)
    far = [keeper, *[name for name in others if name not in homes][:4]]
    heal, mend = story.partition(*far), story.cut(["ann"], far)
    story.run(3)
    story.publish("ann", {ROAD: 0.9})
    story.run(36)
    story.pause(keeper)
    heal()
    story.run(5.5)
    story.kill(entry_of(story, "ann"))
    story.resume(keeper)
    mend()
    story.run(10)
    story.partition("ann")  # the offer has stood for 10 s on the keeper's side
    assert_found_or_labelled(ask_for(story, keeper, 15))


@pytest.mark.long
def test_offers_that_one_keeper_never_had_hold_another_back(seed, deposit_s):
    six = [f"e{n}" for n in range(6)]
    story = town(seed, deposit_s=deposit_s, boxes=8, riders=six)
    keepers, (home, *others) = hubs(story)
    story.cut(six, keepers + others)
    story.run(35)
    heal = story.partition(*keepers[1:], home, *six)
    story.run(3)
    for name in six:
        story.publish(name, dict.fromkeys(ROADS, 0.95))
    story.run(45)
    story.partition(home, *six)
    heal()
    story.run(3)
    newcomers = [story.phone(f"n{n}", {road: 0.9}, dialable=False) for n, road in enumerate(ROADS)]
    story.run(11)
    story.partition(*[device.name for device in newcomers])
    assert_found_or_labelled(ask_for(story, keepers[0], 8, ROADS))


@pytest.mark.long
def test_an_offer_is_barred_across_a_cut_and_its_home_takes_it_back(seed, deposit_s):
    six = [f"e{n}" for n in range(6)]
    story = town(seed, deposit_s=deposit_s, boxes=8, riders=six)
    keepers, (home, own_home, *others) = hubs(story)
    story.cut(six, [*keepers, own_home, *others])
    story.cut(["ann"], [*keepers, home, *others])
    story.publish("ann", {ROAD: 0.9})
    story.run(55)
    heal = story.partition(*keepers[1:], home, own_home, "ann", *six)
    story.run(3)
    for name in six:
        story.publish(name, {ROAD: 0.95})
    story.run(135)
    story.partition(home, "ann", *six)
    heal()
    story.run(1)
    assert_found_or_labelled(ask_for(story, keepers[0], 12))


@pytest.mark.long
def test_a_keeper_that_began_in_one_half_misses_no_offer_that_the_other_held_back(seed, deposit_s):
    """Its unaided wait ends soon after the heal, when those that set the cut-off have gone."""
    six = [f"e{n}" for n in range(6)]
    story = town(seed, deposit_s=deposit_s, boxes=8, riders=six)
    keepers, others = hubs(story)
    story.start(keepers[0])
    heal = story.partition(keepers[0], *others[:3], "low")
    for name in six:
        story.publish(name, {ROAD: 0.95})
    story.run(60)
    story.publish("ann", {ROAD: 0.9})
    story.run(296 - 70)
    story.kill(*six)
    heal()
    story.run(GRACE_S)
    asked = story.load([keepers[0]], [ROAD], 1, 150)
    assert set() < vouched_for(asked) <= ({*six} if deposit_s else {"ann"})


def outward(story):
    """The boxes, going outward from the roads' zone: its keepers, and then its stand-ins."""
    ring = story.devices["f0"].router.role.mesh.ring
    seats = ring.seating.nearest(
        ring.place_of[story.network.city.zone_of[ROAD >> SLOT_BITS]], ring.seating.listed
    )
    return [ring.seating.names[seat] for seat in seats if seat in ring.seating.names]


@pytest.mark.parametrize("place", [4, 11], ids=["stands in", "relays"])
@pytest.mark.long
def test_a_hub_that_was_in_an_expert_s_half_takes_no_certainty_from_the_other(
    seed, deposit_s, place
):
    story = town(seed, deposit_s=deposit_s, boxes=12)
    boxes = outward(story)
    witness, lost = boxes[place], [*boxes[:3], boxes[10]]
    story.sever(["ann"], [witness])
    heal = story.partition(witness, *lost, "ann")
    story.publish("ann", {ROAD: 0.9})
    story.run(30)
    story.kill(*lost)
    story.partition("ann")
    heal()
    assert_poor_answers_are_labelled(ask_for(story, witness, 60))


@pytest.mark.long
def test_a_keeper_that_was_owed_an_offer_hands_over_no_certainty(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=12)
    boxes = outward(story)
    story.sever(["ann"], boxes[:-1])
    story.load(["ann"], [ROAD], 1, 15)
    lose(story, Store, senders=boxes[-1:])
    story.publish("ann", {ROAD: 0.9})
    story.run(15)
    story.kill(*boxes[:3], boxes[-1])
    assert_poor_answers_are_labelled(ask_for(story, boxes[4], 60))


def test_short_cuts_that_pile_up_hide_no_offer(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=4)
    rest = ["f0", "f1", "f2"]
    mend = story.cut(["ann"], ["f3"])
    story.run(19)
    mend()
    story.run(0.5)
    asked = []
    for turn in range(4):
        mend = story.sever(rest, ["f3"])
        if not turn:
            story.publish("ann", {ROAD: 0.9})
        story.run(0.2)
        asked += ask_for(story, "f3", 4.4 if turn < 3 else 10)
        mend()
        story.run(0.3)
    late = [one for one in asked if one.asked_s > asked[0].asked_s + GRACE_S]
    assert "low" not in vouched_for(late) and any(one.node for one in late)


def test_a_phone_whose_files_are_restored_is_wary_of_a_cut_that_they_do_not_show(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=5)
    ask_for(story, "bob", 5)
    backup = story.backup("bob")
    heal = story.partition("bob", "ann")
    story.publish("ann", {ROAD: 0.9})
    ask_for(story, "bob", 20)
    story.partition("ann")
    heal()
    story.restore("bob", backup)
    assert_poor_answers_are_labelled(ask_for(story, "bob", 115))


@pytest.mark.parametrize(("lost", "may_sleep"), [(6, True), (7, False)])
def test_experts_get_receipts_only_while_two_thirds_are_heard(seed, deposit_s, lost, may_sleep):
    story = town(seed, deposit_s=deposit_s, boxes=20)
    keepers, others = hubs(story)
    story.kill(*others[-lost:])
    story.run(4)
    story.publish("ann", {ROAD: 0.9})
    story.run(GRACE_S)
    assert story.status(keepers[0]).gauges["steady"]
    assert (story.status("ann").shared_s is None) == may_sleep
