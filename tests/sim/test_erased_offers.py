"""Offers that their device has withdrawn cost no labels, however often it restarts."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer

ROAD = Story.context(7)


@pytest.mark.parametrize("times", [1, 2, 4])
def test_an_expert_restarts_and_withdraws_its_offer(times):
    story = Story(Peer, seed=1)
    story.boxes(["f0"])
    story.phone("ann", {ROAD: 0.6}, dialable=False)
    story.phone("van", {}, dialable=False)
    story.settle()
    story.run(12)
    for confidence in (0.9, 0.85, 0.8, 0.95)[:times]:
        story.publish("van", {ROAD: confidence})
        story.run(4)
        story.ask("f0", ROAD)
        story.start("van")
        story.run(1)
        story.publish("van", {ROAD: 0})
        story.run(0.5)
    story.run(GRACE_S)
    asked = story.load(["f0"], [ROAD], 4, 5)
    assert all(one.node == "ann" for one in asked)
    assert sum(one.degraded for one in asked) < len(asked) / 2
