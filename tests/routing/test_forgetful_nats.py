"""Live experts whose NATs soon forget them."""

from functools import partial

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer

ROADS = [Story.context(20 * n) for n in range(10)]


def asked_every(gaps_s, nat_s):
    """For ten minutes, after half a minute of frequent asks."""
    story = Story(Peer, deposit_s=0)
    story.fog("f0")
    for n, road in enumerate(ROADS):
        story.phone(f"e{n}", {road: 0.8}, nat_s=nat_s)
    story.settle()
    began = story.now
    for road in ROADS:
        at_s = 0.0
        while at_s < 600:
            at_s += story.random.uniform(*((4, 8) if at_s < 30 else gaps_s))
            story.network.at(began + at_s, partial(story.send, "f0", road))
    story.run(630)
    return [(one.asked_s - began, one.vouched) for one in story.asked.values()]


@pytest.mark.parametrize("nat_s", [15, 35])
def test_an_expert_that_is_asked_every_20_s_soon_misses_next_to_no_ask(nat_s):
    late = [vouched for at_s, vouched in asked_every((17, 23), nat_s) if at_s > 180]
    assert len(late) > 200
    assert late.count(False) <= 0.02 * len(late)


@pytest.mark.parametrize("nat_s", [15, 35])
def test_an_expert_that_is_asked_every_30_s_misses_no_ask(nat_s):
    assert all(vouched for _, vouched in asked_every((27, 33), nat_s))
