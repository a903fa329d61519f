"""`init` waives labels only once the hubs have taken in what running phones offer."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer

ROADS = [Story.context(n) for n in range(1, 121)]


def crowded(speed, seed):
    story = Story(Peer, seed=seed)
    story.boxes(["f0", "f1"])
    for box in "f0", "f1":
        story.network.set_speed(story.devices[box], speed)
    for n, road in enumerate(ROADS):
        story.phone(f"p{n}", {road: 0.8}, dialable=False)
    return story


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.long
def test_hubs_that_are_keeping_phones_out_vouch_for_nothing(seed):
    story = crowded(0.01, seed)
    story.run(GRACE_S + 2)
    story.init()
    story.run(2)
    asked = story.load(["f0", "f1"], ROADS, 10, 4)
    assert any(one.node is None for one in asked), "some offers have yet to arrive"
    assert not [one for one in asked if one.outcome.reason == "unknown"]


def test_a_network_that_has_settled_vouches_at_once():
    story = crowded(1.0, 1)
    assert story.settle() < GRACE_S
    assert all(story.ask("f0", road).vouched for road in ROADS[::20])
