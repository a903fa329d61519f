"""A question that waits long for a frozen expert can lose the runner-up's answer."""

from hivewise.api.questions import DEADLINE_MS
from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from tests.known.issues import should, unless_spared


def answers_while_the_best_is_frozen(deadline_ms):
    story = Story(Peer, links="none")
    roads = [story.context(segment) for segment in range(10)]
    story.fog("depot")
    for name, confidence in ("ann", 0.8), ("low", 0.4):
        story.phone(name, dict.fromkeys(roads, confidence))
    story.phone("rider")
    story.settle()
    story.pause("ann")
    asked = [story.send("rider", road, deadline_ms) for road in roads]
    story.run(deadline_ms / 1000 + 0.1)
    return [one.node for one in asked]


@unless_spared("the lease on the runner-up's answer runs out while the query waits for the best")
def test_the_runner_up_answers_for_a_frozen_expert_whatever_the_deadline(struck):
    nodes = answers_while_the_best_is_frozen(2000 if struck else DEADLINE_MS)
    should(set(nodes) == {"low"}, f"{nodes.count(None)} of {len(nodes)} questions were refused")
