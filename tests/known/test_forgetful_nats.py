"""Experts whose asks come just too often for a trial of their NATs."""

from functools import partial

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from tests.known.issues import should, unless_spared

ROADS = [Story.context(20 * n) for n in range(10)]


@unless_spared("each ask spoils a trial, so the phone keeps trying periods that are too long")
def test_an_expert_that_is_asked_every_20_s_soon_misses_next_to_no_ask(struck):
    story = Story(Peer)
    story.fog("f0")
    for n, road in enumerate(ROADS):
        story.phone(f"e{n}", {road: 0.8}, nat_s=15 if struck else 35)
    story.settle()
    began = story.now
    for road in ROADS:
        at_s = 0.0
        while at_s < 600:
            at_s += story.random.uniform(*((4, 8) if at_s < 30 else (17, 23)))
            story.network.at(began + at_s, partial(story.send, "f0", road))
    story.run(630)
    late = [one.vouched for one in story.asked.values() if one.asked_s > began + 180]
    assert len(late) > 200
    should(late.count(False) <= 0.02 * len(late), f"{late.count(False)} of {len(late)} were missed")
