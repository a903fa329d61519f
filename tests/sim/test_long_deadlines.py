"""A long deadline is used to wait for a slow expert, and loses no runner-up."""

import pytest

from hivewise.api.questions import DEADLINE_MS
from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from tests.sim.test_slow_experts import answers_of_a_slow_expert


@pytest.mark.parametrize("deadline_ms", [DEADLINE_MS, 2000])
def test_the_runner_up_answers_for_a_frozen_expert_whatever_the_deadline(deadline_ms):
    story = Story(Peer, links="none", deposit_s=0)
    roads = [story.context(segment) for segment in range(10)]
    story.fog("depot")
    for name, confidence in ("ann", 0.8), ("low", 0.4):
        story.phone(name, dict.fromkeys(roads, confidence))
    story.phone("rider")
    story.settle()
    story.pause("ann")
    asked = [story.send("rider", road, deadline_ms) for road in roads]
    story.run(deadline_ms / 1000 + 0.1)
    assert {one.node for one in asked} == {"low"}


@pytest.mark.parametrize("boxes", [1, 8])
@pytest.mark.parametrize("seed", range(1, 8))
@pytest.mark.sweep(quick_every=7)
def test_an_expert_on_a_slow_link_answers_though_it_has_several_homes(seed, boxes):
    assert set(answers_of_a_slow_expert(seed, boxes)) == {"ann"}
