"""A hub finds out that a volunteer has become slow before it sends questions there."""

import pytest

from hivewise.routing.messages import Query
from tests.sim.town import SPARE, listen, shares, town


def slowed(seed, relay=True):
    story = town(seed=seed, lease_s=0, relay=relay)
    story.publish("p3", {SPARE: 0.8})
    story.publish("p4", {SPARE: 0.74})
    story.run(3)
    assert bool(story.devices["p3"].router.hub) == relay
    story.impair("p3", delay_s=0.2)
    story.load(["p0", "p1"], [SPARE], 20, 5)
    return story


@pytest.mark.parametrize("relay", [True, False])
def test_a_keeper_that_slows_while_it_is_not_used_costs_few_questions(relay):
    story = slowed(25, relay)
    assert shares(story.load(["p0", "p1"], [SPARE], 20, 10))[None] <= 0.02


@pytest.mark.parametrize("seed", [2, 3, 25])
def test_no_question_is_sent_to_that_keeper(seed):
    story = slowed(seed)
    said = listen(story)
    story.load(["p0", "p1"], [SPARE], 20, 10)
    assert not [by for by, to, message in said if to == "p3" and isinstance(message, Query)]
