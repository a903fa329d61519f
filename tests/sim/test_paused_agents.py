"""An agent that has been away may have missed word that one of its phones has restarted."""

import pytest

from hivewise.lab.sim.story import Story
from tests.sim.town import agent_of, named, town

ROAD = Story.context(7)


@pytest.mark.parametrize("restarts", [True, False])
def test_an_agent_that_was_paused_pools_no_opinion_of_a_wiped_phone(restarts):
    story = town(3, phones=0, seed=1)
    for name, confidence in ("ann", 0.9), ("bob", 0.6):
        story.phone(name, {ROAD: confidence}, relay=False, dialable=False)
    story.settle()
    agent = agent_of(story, "bob")
    assert story.load([agent], [ROAD], 2, 2)[-1].outcome.consensus.experts == 2
    story.pause(agent)
    heal = story.partition(agent)
    story.load(["bob"], [Story.context(8)], 1, 20)
    others = {box: story.devices[box].router.hub for box in named(story, "f") if box != agent}
    next_agent = next(box for box, hub in others.items() if "bob" in hub.agent.registrations)
    story.wipe("bob")
    if restarts:
        story.start(next_agent)  # so it never reports the loss
    story.run(50)
    heal()
    story.resume(agent)
    story.run(26)
    experts = {one.outcome.consensus.experts for one in story.load([agent], [ROAD], 2, 20)}
    assert experts == {1}
