"""The cast of the stories in which a poor answer must be labelled."""

from hivewise.lab.sim.story import Story
from hivewise.routing.interface import LONGEST_LEASE_S
from hivewise.routing.peer import Peer
from tests.sim.town import keepers

ROADS = [Story.context(7, hour) for hour in range(8, 12)]
ROAD = ROADS[0]


def town(seed, boxes=0, phones=0, riders=(), links="city", deposit_s=LONGEST_LEASE_S):
    """`low` knows the roads best, until `ann` or another learns better. `bob` only asks."""
    story = Story(Peer, seed=seed, links=links, deposit_s=deposit_s)
    for n in range(boxes):
        story.fog(f"f{n}")
    for n in range(phones):
        story.phone(f"p{n}")
    story.phone("low", dict.fromkeys(ROADS, 0.5), dialable=False)
    for name in ("ann", *riders):
        story.phone(name, dict.fromkeys(ROADS, 0.3), dialable=False)
    story.phone("bob", dialable=False)
    story.settle()
    story.run(12)
    return story


def hubs(story):
    """The roads' keepers, and the other hubs."""
    running = [name for name, device in story.devices.items() if device.state == "running"]
    kept_by = [name for name in keepers(story, ROAD) if name in running]
    return kept_by, [n for n in running if n not in kept_by and story.status(n).role != "leaf"]


def ask_for(story, asker, seconds, roads=(ROAD,)):
    return story.load([asker], roads, 4, seconds)


def assert_poor_answers_are_labelled(asked):
    poor = [one for one in asked if one.node == "low"]
    assert poor, "the story no longer leads to a poor answer"
    assert all(one.degraded for one in poor)
