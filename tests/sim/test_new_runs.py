"""A device's new run voids what its old one said, and lowers no cut-off unnoticed."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.hub.keeper.offers import EXPERTS
from hivewise.routing.params import REST_S
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed

pytestmark = any_seed
ROAD = Story.context(7)


@pytest.mark.parametrize("left", [0, 0.3], ids=["nothing", "less"])
def test_experts_that_come_back_with_less_hide_no_offer_that_they_held_back(seed, left):
    story, vans = Story(Peer, seed=seed), [f"van{n}" for n in range(EXPERTS)]
    story.boxes(["f0", "f1"])
    for name in vans:
        story.phone(name, {ROAD: 0.95}, dialable=False)
    story.phone("rider", {ROAD: 0.8}, dialable=False)
    story.settle()
    story.run(REST_S)
    story.run_until(lambda: story.status("rider").neighbours, REST_S)
    story.run_until(lambda: not story.status("rider").neighbours, REST_S)
    for name in vans:
        story.kill(name)
        story.models[name].publish({ROAD: left, Story.context(9): 0.5})
        story.start(name)
    poor = [one for one in story.load(["f0", "f1"], [ROAD], 2, 20) if one.node != "rider"]
    assert poor and not {one.outcome.reason for one in poor} & {None, "unknown"}
