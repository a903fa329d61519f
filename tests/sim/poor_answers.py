"""The cast of the stories in which a poor answer must be labelled."""

from hivewise.lab.sim.story import Story
from hivewise.model.context import SLOT_BITS
from hivewise.routing.peer import Peer

ROADS = [Story.context(7, hour) for hour in range(8, 12)]
ROAD = ROADS[0]


def town(seed, boxes=0, phones=0, riders=(), links="city"):
    """`low` knows the roads best, until `ann` or another learns better. `bob` only asks."""
    story = Story(Peer, seed=seed, links=links)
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
    zone = story.network.city.zone_of[ROAD >> SLOT_BITS]
    running = {name: d.router.hub for name, d in story.devices.items() if d.state == "running"}
    keepers = [name for name, hub in running.items() if hub and zone in hub.keeper.zones]
    return keepers, [name for name, hub in running.items() if hub and name not in keepers]


def ask_for(story, asker, seconds, roads=(ROAD,)):
    return story.load([asker], roads, 4, seconds)


def assert_poor_answers_are_labelled(asked):
    poor = [one for one in asked if one.node == "low"]
    assert poor, "the story no longer leads to a poor answer"
    assert all(one.degraded for one in poor)
