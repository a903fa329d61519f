"""Offers that their device has withdrawn go on costing labels."""

from hivewise.lab.sim.story import Story
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from tests.known.issues import should, unless_spared

ROAD = Story.context(7)


@unless_spared("after two restarts, an expert's withdrawn offers label its former roads")
def test_an_expert_restarts_and_withdraws_its_offer_twice(struck):
    story = Story(Peer, seed=1)
    story.boxes(["f0"])
    story.phone("ann", {ROAD: 0.6}, dialable=False)
    story.phone("van", {}, dialable=False)
    story.settle()
    story.run(12)
    for confidence in (0.9, 0.85)[: 1 + struck]:
        story.publish("van", {ROAD: confidence})
        story.run(4)
        story.ask("f0", ROAD)
        story.start("van")
        story.run(1)
        story.publish("van", {ROAD: 0})
        story.run(0.5)
    story.run(GRACE_S)
    asked = story.load(["f0"], [ROAD], 4, 5)
    assert all(one.node == "ann" for one in asked)
    labelled = sum(one.degraded for one in asked)
    should(labelled < len(asked) / 2, f"{labelled} of {len(asked)} good answers are labelled")
