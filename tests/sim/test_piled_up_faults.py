"""Faults that are each too short to matter, and together hide an offer for a whole grace."""

import pytest

from hivewise.routing.params import GRACE_S
from tests.sim.poor_answers import ROAD, ask_for, assert_poor_answers_are_labelled, hubs, town
from tests.sim.town import agent_of, vouched_for

pytestmark = pytest.mark.parametrize("seed", [1, 2])


def keep_asking(story, seconds):
    """Unlike `Story.load`, it does not wait for the last reply."""
    end = story.now + seconds
    while story.now < end - 1e-6:
        story.send("bob", ROAD)
        story.run(min(0.25, end - story.now))


def homes(story, *phones):
    return [home.link.name for name in phones for home in story.devices[name].router.homes.all]


def begin_alone_with_the_expert(story):
    keep_asking(story, 8)
    heal = story.partition("ann", "bob")
    story.publish("ann", {ROAD: 0.9})
    keep_asking(story, 4.6)
    heal()


def assert_no_poor_answer_is_vouched_for(asked):
    assert any(one.node for one in asked) and "low" not in vouched_for(asked)


@pytest.mark.long
def test_an_asker_is_alone_with_an_expert_and_then_the_keepers_are_cut_off(seed):
    story = town(seed, boxes=20)
    keepers, _ = hubs(story)
    begin_alone_with_the_expert(story)
    heal = story.partition(*keepers)
    keep_asking(story, 5.6)
    story.partition("ann", *{agent_of(story, "ann")} - {*keepers})
    heal()
    assert_no_poor_answer_is_vouched_for(ask_for(story, "bob", 40))


def test_an_asker_is_alone_with_an_expert_and_then_with_one_home_too(seed):
    story = town(seed, boxes=4)
    begin_alone_with_the_expert(story)
    theirs = [agent_of(story, "ann"), *homes(story, "ann")]
    home = next(name for name in theirs if name in homes(story, "bob"))
    heal = story.partition("ann", "bob", home)
    keep_asking(story, 5.5)
    story.partition("ann", home)
    heal()
    assert_no_poor_answer_is_vouched_for(ask_for(story, "bob", 30))


def test_an_asker_reaches_an_expert_s_island_for_just_over_a_grace(seed):
    story = town(seed, boxes=12)
    keep_asking(story, 8)
    keepers, others = hubs(story)
    island = [name for name in others if name not in homes(story, "bob", "low")][-1]
    story.sever([island, "ann"], [name for name in [*keepers, *others, "low"] if name != island])
    story.publish("ann", {ROAD: 0.9})
    keep_asking(story, GRACE_S + 0.5)
    story.kill(island)
    assert_no_poor_answer_is_vouched_for(ask_for(story, "bob", 30))


@pytest.mark.parametrize("cut_s", [2.5, 5.0])
def test_an_asker_catches_moments_of_contact_that_an_expert_misses(seed, cut_s):
    story = town(seed, boxes=1)
    ask_for(story, "bob", 5)
    story.partition("ann")
    story.publish("ann", {ROAD: 0.9})
    began, phone = story.now, story.devices["bob"].router
    while story.now < began + GRACE_S:
        heal = story.partition("bob")
        ask_for(story, "bob", cut_s - 0.4)
        heal()
        story.run_until(lambda: any(home.link.usable for home in phone.homes.all), within_s=3)
        ask_for(story, "bob", 0.25)
    assert_poor_answers_are_labelled(ask_for(story, "bob", 5))


@pytest.mark.long
def test_the_keepers_are_back_from_a_cut_but_the_hub_that_had_the_offer_has_restarted(seed):
    story = town(seed, boxes=16)
    keepers, _ = hubs(story)
    begin_alone_with_the_expert(story)
    heal = story.partition(*keepers)
    keep_asking(story, 5.6)
    story.partition("ann")
    story.start(agent_of(story, "ann"))
    heal()
    assert_no_poor_answer_is_vouched_for(ask_for(story, "bob", 40))
