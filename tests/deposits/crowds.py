"""A stage with many riders on one road, each with figures of its own."""

from hivewise.lab.sim.story import Story
from hivewise.model.confidence import entropy_of
from hivewise.model.estimate import Estimate
from hivewise.routing.peer import Peer

ROAD = Story.context(7)


def figures(seconds=60, confidence=0.8, count=24, turns=(), **more):
    times = seconds * 1.0, seconds * 0.8, seconds * 1.25
    return Estimate(*times, confidence, count, 0.03, entropy_of(0.03, count), None, turns, **more)


def crowd(riders, boxes=1, **options):
    """Each rider is the arguments of its `figures`, and perhaps the `day` of its knowledge."""
    story = Story(Peer, links="none", **options)
    story.boxes(f"f{n}" for n in range(boxes))
    for n, rider in enumerate(map(dict, riders)):
        model = story.phone(f"p{n}", dialable=False, start=False).model
        model.day, model.estimates[ROAD] = rider.pop("day", 0), figures(**rider)
        story.start(f"p{n}")
    story.phone("asker", dialable=False)
    story.settle()
    return story
