"""Faults that are each too short to matter, and together hide an offer for a whole grace."""

import pytest

from hivewise.routing.params import (
    GRACE_S,
)
from tests.sim.poor_answers import ROAD, ask_for, assert_poor_answers_are_labelled, hubs, town
from tests.sim.town import both_ways, entry_of, vouched_for

pytestmark = [pytest.mark.parametrize("seed", [1, 2]), both_ways, pytest.mark.sweep(quick_every=3)]


def keep_asking(story, seconds):
    """Unlike `Story.load`, it does not wait for the last reply."""
    end = story.now + seconds
    while story.now < end - 1e-6:
        story.send("bob", ROAD)
        story.run(min(0.25, end - story.now))


def homes(story, *phones):
    return [home for name in phones for home in story.status(name).neighbours]


def begin_alone_with_the_expert(story):
    """Returns the entry that each of the two had."""
    story.ask("ann", ROAD)
    keep_asking(story, 8)
    entries = {name: entry_of(story, name) for name in ("ann", "bob")}
    heal = story.partition("ann", "bob")
    story.publish("ann", {ROAD: 0.9})
    keep_asking(story, 4.6)
    heal()
    return entries


def assert_no_poor_answer_is_vouched_for(asked):
    assert any(one.node for one in asked) and "low" not in vouched_for(asked)


@pytest.mark.long
def test_an_asker_is_alone_with_an_expert_and_then_the_keepers_are_cut_off(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=20)
    keepers, _ = hubs(story)
    begin_alone_with_the_expert(story)
    heal = story.partition(*keepers)
    keep_asking(story, 5.6)
    story.partition("ann", *{*homes(story, "ann")} - {*keepers})
    heal()
    assert_no_poor_answer_is_vouched_for(ask_for(story, "bob", 40))


def test_an_asker_is_alone_with_an_expert_and_then_with_one_home_too(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=4)
    home = begin_alone_with_the_expert(story)["bob"]
    heal = story.partition("ann", "bob", home)
    keep_asking(story, 5.5)
    story.partition("ann", home)
    heal()
    assert_no_poor_answer_is_vouched_for(ask_for(story, "bob", 30))


def test_an_asker_reaches_an_expert_s_island_for_just_over_a_grace(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=12)
    keep_asking(story, 8)
    keepers, others = hubs(story)
    island = [name for name in others if name not in homes(story, "bob", "low")][-1]
    story.sever([island, "ann"], [name for name in [*keepers, *others, "low"] if name != island])
    story.publish("ann", {ROAD: 0.9})
    keep_asking(story, GRACE_S + 0.5)
    story.kill(island)
    assert_no_poor_answer_is_vouched_for(ask_for(story, "bob", 30))


@pytest.mark.parametrize("cut_s", [2.5, 5.0])
def test_an_asker_catches_moments_of_contact_that_an_expert_misses(seed, deposit_s, cut_s):
    story = town(seed, deposit_s=deposit_s, boxes=1)
    ask_for(story, "bob", 5)
    story.partition("ann")
    story.publish("ann", {ROAD: 0.9})
    began, phone = story.now, story.devices["bob"].router
    while story.now < began + GRACE_S:
        heal = story.partition("bob")
        ask_for(story, "bob", cut_s - 0.4)
        heal()
        story.run_until(lambda: phone.role.homes.usable(), within_s=3)
        ask_for(story, "bob", 0.25)
    assert_poor_answers_are_labelled(ask_for(story, "bob", 5))


@pytest.mark.long
def test_the_keepers_are_back_from_a_cut_but_the_hub_that_had_the_offer_has_restarted(
    seed, deposit_s
):
    story = town(seed, deposit_s=deposit_s, boxes=16)
    keepers, _ = hubs(story)
    begin_alone_with_the_expert(story)
    heal = story.partition(*keepers)
    keep_asking(story, 5.6)
    story.partition("ann")
    for home in homes(story, "ann"):
        story.start(home)
    heal()
    assert_no_poor_answer_is_vouched_for(ask_for(story, "bob", 40))


@pytest.mark.parametrize(
    ("boxes", "cut_s"),
    [(8, 2.0), (8, 3.0), (8, 5.5), pytest.param(104, 3.5, marks=pytest.mark.long)],
)
def test_a_keeper_whose_cuts_heal_only_for_moments_hides_no_offer(seed, deposit_s, boxes, cut_s):
    story = town(seed, deposit_s=deposit_s, boxes=boxes)
    keeper = hubs(story)[0][0]
    for turn in range(int(GRACE_S / cut_s) + 1):
        heal = story.sever(
            [keeper], [name for name in story.devices if name not in (keeper, "ann")]
        )
        if not turn:
            story.publish("ann", {ROAD: 0.9})
        story.run(cut_s)
        heal()
        story.run(0.3)
    assert_no_poor_answer_is_vouched_for(ask_for(story, keeper, 5))
