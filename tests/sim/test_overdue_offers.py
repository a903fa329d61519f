"""An entry whose word to the keepers is lost, or theirs to it."""

import pytest

from hivewise.routing.hub.messages import Store, Stored
from hivewise.routing.params import (
    GRACE_S,
    TRUST_S,
)
from tests.sim.poor_answers import ROAD, hubs, town
from tests.sim.town import (
    any_seed,
    both_ways,
    entry_of,
    lose,
    shares,
    vouched_for,
)


@any_seed
@both_ways
@pytest.mark.parametrize("lost", [Store, Stored], ids=["records", "their confirmations"])
@pytest.mark.long
def test_a_new_offer_at_any_agent_is_found_or_labelled_for(seed, deposit_s, lost):
    story = town(seed, deposit_s=deposit_s, boxes=12)
    keepers, others = hubs(story)
    story.phone("best", {story.context(200): 0.5}, dialable=False, seeds=others[:1])
    story.sever(["best"], keepers)
    story.run(GRACE_S)
    assert entry_of(story, "best") in others
    lose(story, lost, senders=others if lost is Store else keepers)
    story.publish("best", {ROAD: 0.9})
    story.run(GRACE_S)
    asked = story.load(["bob", *keepers], [ROAD], 4, 20)
    assert all(one.node == "best" or (one.node and one.degraded) for one in asked)
    story.network.drops = None
    story.run(GRACE_S / 2)
    assert shares(story.load(keepers, [ROAD], 4, 2))["best"] == 1
    story.run(TRUST_S)
    assert vouched_for(story.load(keepers, [ROAD], 4, 2)) == {"best"}
