"""A home that has been away may have missed word that one of its phones has restarted."""

import pytest

from hivewise.lab.sim.story import Story
from tests.sim.town import both_ways, entry_of, town

ROAD = Story.context(7)


@pytest.mark.parametrize("restarts", [True, False])
@both_ways
def test_a_home_that_was_paused_pools_no_opinion_of_a_wiped_phone(restarts, deposit_s):
    story = town(3, phones=0, seed=1, deposit_s=deposit_s)
    for name, confidence in ("ann", 0.9), ("bob", 0.6):
        story.phone(name, {ROAD: confidence}, relay=False, dialable=False)
    story.settle()
    home = entry_of(story, "bob")
    assert story.load([home], [ROAD], 2, 2)[-1].outcome.consensus.experts == 2
    story.pause(home)
    heal = story.partition(home)
    story.load(["bob"], [Story.context(8)], 1, 20)
    next_home = entry_of(story, "bob")
    story.wipe("bob")
    if restarts:
        story.start(next_home)  # so it never reports the loss
    story.run(50)
    heal()
    story.resume(home)
    story.run(26)
    experts = {one.outcome.consensus.experts for one in story.load([home], [ROAD], 2, 20)}
    assert experts == {1}
