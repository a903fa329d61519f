"""A home that restarts forgets which asks it has carried, but the hub before it does not."""

from copy import deepcopy

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.hub.messages import Carried
from hivewise.routing.peer import Peer
from tests.sim.test_far_keepers import far_roads
from tests.sim.town import named, tell


@pytest.mark.long
def test_a_copy_that_is_held_up_while_a_far_home_restarts_is_no_second_visit():
    story, home, said = Story(Peer, deposit_s=0), "f129", []
    story.boxes(f"f{n}" for n in range(130))
    story.phone("ann", dialable=False, seeds=[home])
    story.sever(["ann"], named(story, "f")[:-1])
    story.settle()
    road, (keeper, *_) = next(far_roads(story))
    story.sever([keeper], [home])
    story.publish("ann", {road: 0.8})
    story.load([keeper], [road], 0.5, 12)
    story.on_sent = lambda *sent: said.append(deepcopy(sent))
    asked = story.ask(keeper, road)
    story.on_sent = None
    _, between, copy = next(one for one in said if isinstance(one[2], Carried))
    assert asked.visits == [keeper, between, home, "ann"]
    story.start(home)
    story.run(2.5)
    tell(story, keeper, between, copy)
    story.run(1)
    assert asked.visits == [keeper, between, home, "ann"]
