"""Offers that are too low to matter are held back, and found again when the experts go."""

import pytest
from hivewise.routing.hub.keeper.offers import EXPERTS

from hivewise.lab.sim.story import Story
from hivewise.model.context import SLOT_BITS
from hivewise.routing.params import GRACE_S, REFRESH_S, REST_S
from tests.sim.town import agent_of, any_seed, keepers, town, vouched_for

ROAD, OWN = Story.context(7), Story.context(200)
BEST = [f"p{n}" for n in range(EXPERTS + 1)]


def crowded(seed, fog, runner_knows):
    """The runner-up's offer is behind a cut-off at every keeper."""
    story = town(fog, phones=0, seed=seed)
    for name in BEST:
        story.phone(name, {ROAD: 0.9}, relay=False, dialable=False)
    story.phone("asker", relay=False)
    story.settle()
    story.run(GRACE_S + REFRESH_S + 1)
    story.phone("runner", {ROAD: 0.85, **runner_knows}, relay=False, dialable=False)
    story.run(35 + story.random.uniform(0, 30))
    rows = [story.devices[hub].router.hub.keeper.table.rows[ROAD] for hub in keepers(story, ROAD)]
    assert not any(held.expert.name == "runner" for row in rows for *_, held in row.entries)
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


@pytest.mark.parametrize("how", [fall, Story.leave, Story.kill])
@pytest.mark.parametrize("fog", [2, 12])
@any_seed
def test_a_runner_up_that_has_a_link_is_found_within_5_s(seed, fog, how):
    story = crowded(seed, fog, {OWN: 0.8})
    how(story, *BEST)
    ask_until_found(story, 5)


@any_seed
def test_a_runner_up_is_found_by_a_keeper_that_did_not_set_its_cut_off(seed):
    story = crowded(seed, 12, {OWN: 0.8})
    zone, home = story.network.city.zone_of[ROAD >> SLOT_BITS], agent_of(story, "runner")
    zones = {hub: story.devices[hub].router.hub.keeper.zones[zone] for hub in keepers(story, ROAD)}
    keeper = next(hub for hub in zones if hub != home and home not in zones[hub].checkers)
    story.kill(*BEST)
    ask_until_found(story, 5, keeper)


@any_seed
def test_a_runner_up_that_rests_is_allowed_for_until_it_calls_again(seed):
    story = crowded(seed, 2, {})
    assert not story.status("runner").neighbours
    story.devices["runner"].router.links.endpoint.on_nudge = lambda *_: None  # as if all were lost
    fall(story, *BEST)
    story.run(1)
    assert story.ask("asker", ROAD).degraded
    ask_until_found(story, REST_S)


@any_seed
def test_experts_that_all_fall_together_still_answer(seed):
    story = crowded(seed, 2, {})
    story.kill("runner")
    fall(story, *BEST)
    assert all(one.node in BEST for one in story.load(["asker"], [ROAD], 1, REST_S))


@any_seed
def test_a_runner_up_that_becomes_the_best_tells_every_keeper(seed):
    story = crowded(seed, 12, {})
    story.publish("runner", {ROAD: 0.99})
    story.run(2)
    firsts = {story.devices[hub].router.entries()[ROAD] for hub in keepers(story, ROAD)}
    assert firsts == {"runner"}
    assert "runner" in vouched_for(story.load(["asker"], [ROAD], 5, 3))
