"""An agent whose word to the keepers is lost, whether or not it has the road's cut-offs already."""

import pytest

from hivewise.routing.greetings import Check, Deliver
from hivewise.routing.params import GRACE_S, TRUST_S
from tests.sim.poor_answers import ROAD, hubs, town
from tests.sim.town import agent_of, any_seed, lose, shares, vouched_for


@any_seed
@pytest.mark.parametrize("lost", [Deliver, Check], ids=["deliveries", "checks"])
def test_a_new_offer_at_any_agent_is_found_or_labelled_for(seed, lost):
    story = town(seed, boxes=12)
    keepers, others = hubs(story)
    story.phone("best", {story.context(200): 0.5}, dialable=False, seeds=others[:1])
    story.sever(["best"], keepers)
    story.run(GRACE_S)
    assert agent_of(story, "best") in others
    lose(story, lost, senders=others)
    story.publish("best", {ROAD: 0.9})
    story.run(GRACE_S)
    asked = story.load(["bob", *keepers], [ROAD], 4, 20)
    assert all(one.node == "best" or (one.node and one.degraded) for one in asked)
    story.network.drops = None
    story.run(GRACE_S / 2)
    assert shares(story.load(keepers, [ROAD], 4, 2))["best"] == 1
    story.run(TRUST_S)
    assert vouched_for(story.load(keepers, [ROAD], 4, 2)) == {"best"}
