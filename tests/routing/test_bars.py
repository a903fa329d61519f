"""Offers that are too low to matter are found when the experts go."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.params import GRACE_S
from tests.sim.test_recalls import go
from tests.sim.town import any_seed, both_ways, keepers, town, vouched_for

ROAD, OWN = Story.context(7), Story.context(200)
BEST = [f"p{n}" for n in range(7)]


def crowded(seed, deposit_s, fog, runner_knows):
    """Seven experts were there long before the runner-up."""
    story = town(fog, phones=0, seed=seed, deposit_s=deposit_s)
    for name in BEST:
        story.phone(name, {ROAD: 0.9}, relay=False, dialable=False)
    story.phone("asker", relay=False)
    story.settle()
    story.run(GRACE_S + 31)
    story.phone("runner", {ROAD: 0.85, **runner_knows}, relay=False, dialable=False)
    story.run(35 + story.random.uniform(0, 30))
    return story


def fall(story, *names):
    for name in names:
        story.publish(name, {ROAD: 0.4})


def ask_until_found(story, within_s, asker="asker"):
    """Returns how long it took. No poorer answer may go unlabelled meanwhile."""
    began, asked = story.now, []
    while not any(one.node == "runner" for one in asked):
        assert story.now - began <= within_s
        asked.append(story.send(asker, ROAD))
        story.run(0.2)
    poor = [one for one in asked if one.vouched and one.outcome.answer.estimate.confidence < 0.7]
    assert not poor
    return story.now - began


@pytest.mark.parametrize("how", ["fall", "leave", "kill"])
@pytest.mark.parametrize("fog", [2, 12])
@any_seed
@both_ways
@pytest.mark.sweep(quick_every=12)
def test_a_runner_up_that_has_a_link_is_found_within_5_s(seed, deposit_s, fog, how):
    story = crowded(seed, deposit_s, fog, {OWN: 0.8})
    fall(story, *BEST) if how == "fall" else go(story, how, *BEST)
    ask_until_found(story, 5)


@any_seed
@both_ways
@pytest.mark.long
def test_a_runner_up_is_found_by_a_keeper_that_is_asked_itself(seed, deposit_s):
    story = crowded(seed, deposit_s, 12, {OWN: 0.8})
    keeper = keepers(story, ROAD)[-1]
    go(story, "kill", *BEST)
    ask_until_found(story, 5, keeper)


@any_seed
@both_ways
def test_a_runner_up_that_knows_no_other_road_is_found_as_soon(seed, deposit_s):
    story = crowded(seed, deposit_s, 2, {})
    fall(story, *BEST)
    ask_until_found(story, 5)


@any_seed
@both_ways
def test_experts_that_all_fall_together_still_answer(seed, deposit_s):
    story = crowded(seed, deposit_s, 2, {})
    go(story, "kill", "runner")
    fall(story, *BEST)
    assert all(one.node in BEST for one in story.load(["asker"], [ROAD], 1, 120))


@any_seed
@both_ways
@pytest.mark.long
def test_a_runner_up_that_becomes_the_best_tells_every_keeper(seed, deposit_s):
    story = crowded(seed, deposit_s, 12, {})
    story.publish("runner", {ROAD: 0.99})
    story.run(2)
    firsts = {story.devices[hub].router.entries()[ROAD] for hub in keepers(story, ROAD)}
    assert {story.resolve(first, ROAD) for first in firsts} == {"runner"}
    assert "runner" in vouched_for(story.load(["asker"], [ROAD], 5, 3))
