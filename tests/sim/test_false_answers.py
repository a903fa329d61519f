"""Whatever answers pings at a missing box's address is not taken for that box for good."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.params import TRUST_S
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, both_ways, revoke

ROAD = Story.context(7)


@pytest.mark.sweep(quick_every=5)
@any_seed
@both_ways
@pytest.mark.parametrize("how", ["retired", "revoked"])
def test_a_box_that_is_left_running_keeps_no_answer_labelled(seed, deposit_s, how):
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.boxes(["f0", "f1"])
    story.phone("van", {ROAD: 0.8}, dialable=False)
    story.phone("rider", dialable=False)
    story.settle()
    story.load(["rider"], [ROAD], 1, 10)
    story.retire("f1", via="f0") if how == "retired" else revoke(story, "f1", at="f0")
    story.load(["rider"], [ROAD], 1, TRUST_S + 30)
    asked = story.load(["rider"], [ROAD], 1, 90)
    assert not any(one.degraded for one in asked) and sum(one.vouched for one in asked) > 85
