"""A question with a long deadline waits for an expert on a slow link, but not for a dead one."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.links.link import PAGING_S
from hivewise.routing.peer import Peer
from tests.sim.town import SPARE, any_seed

pytestmark = any_seed


def two_experts(seed, boxes):
    story = Story(Peer, seed=seed, deposit_s=0)
    story.boxes(f"f{n}" for n in range(boxes))
    for name, confidence in ("ann", 0.8), ("low", 0.4):
        story.phone(name, {SPARE: confidence}, dialable=False)
    story.settle()
    return story


def answers_of_a_slow_expert(seed, boxes):
    story = two_experts(seed, boxes)
    story.impair("ann", delay_s=0.45)
    for n in range(8):
        story.run(3)
        yield story.ask(f"f{n % boxes}", SPARE, deadline_ms=5000).node


def test_an_expert_on_a_slow_link_answers_within_a_long_deadline(seed):
    assert set(answers_of_a_slow_expert(seed, boxes=1)) == {"ann"}


@pytest.mark.parametrize("boxes", [1, 8])
def test_a_dead_expert_does_not_use_up_a_long_deadline(seed, boxes):
    story = two_experts(seed, boxes)
    story.kill("ann")
    asked = story.ask("f0", SPARE, deadline_ms=5000)
    assert (asked.node, asked.outcome.reason) == ("low", "expert_lost")
    assert asked.wait_s < PAGING_S + 0.1
