"""A box that is back from a restart costs the other hubs no labels, whoever is still away."""

import pytest

from hivewise.routing.params import GRACE_S
from tests.sim.poor_answers import ROAD, town
from tests.sim.town import any_seed, named

pytestmark = any_seed


@pytest.mark.long
@pytest.mark.parametrize("down_s", [4, 12])
def test_two_boxes_of_twenty_restart_and_most_answers_are_soon_unlabelled(seed, down_s):
    story = town(seed, boxes=20)
    story.kill("f18", "f19")
    story.run(down_s)
    story.start("f18")
    story.run(GRACE_S)
    story.start("f19")
    story.run(60)
    asked = story.load(named(story, "f")[:18], [ROAD], 10, 10)
    assert all(one.node == "low" for one in asked)
    assert sum(one.degraded for one in asked) < len(asked) / 2


@pytest.mark.parametrize("down_s", [2.5, 4, 6])
def test_one_of_two_boxes_that_stopped_together_comes_back(seed, down_s):
    story = town(seed, boxes=4)
    story.run(GRACE_S)
    story.kill("f2", "f3")
    story.run(down_s)
    story.start("f2")
    story.run(2 * GRACE_S)
    assert [story.status(name).gauges["steady"] for name in ("f0", "f1", "f2")] == [1, 1, 0]
