"""Offers that their device has withdrawn cost no labels, however often it restarts."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.params import GRACE_S, TRUST_S
from hivewise.routing.peer import Peer
from tests.sim.town import both_ways

ROAD = Story.context(7)


@pytest.mark.parametrize("times", [1, 2, 4])
@both_ways
def test_an_expert_restarts_and_withdraws_its_offer(times, deposit_s):
    story = Story(Peer, seed=1, deposit_s=deposit_s)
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


@both_ways
def test_labels_end_in_time_after_experts_restart_with_less_confidence(deposit_s):
    story, phones = Story(Peer, seed=1, deposit_s=deposit_s), ["ann", "bob", "cat", "dan"]
    story.boxes(["f0"])
    for phone in phones:
        story.phone(phone, {ROAD: 0.8}, relay=False)
    story.settle()
    for phone in phones:
        story.leave(phone)
        story.run(0.5)
        story.models[phone].publish({ROAD: 0.6})
        story.start(phone)
    story.run(TRUST_S)
    asked = story.load(["f0"], [ROAD], 1, 340)
    assert all(one.node in phones for one in asked) and asked[-1].vouched
    assert not any(one.outcome.reason == "expert_lost" for one in asked)
