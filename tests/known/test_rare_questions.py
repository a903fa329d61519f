"""A hub that is back from a cut keeps each opinion for only a few seconds."""

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from tests.known.issues import should, unless_spared
from tests.sim.poor_answers import ROAD
from tests.sim.town import keepers, named


@unless_spared("an opinion that comes too late for one reply is let go before the next (398)")
def test_a_new_offer_joins_the_consensus_of_rare_questions_after_a_cut(struck):
    story = Story(Peer)
    story.boxes(f"f{n}" for n in range(8))
    story.phone("ann", {ROAD: 0.9}, dialable=False)
    story.settle()
    keeper, *_ = kept_by = keepers(story, ROAD)
    second = next(box for box in named(story, "f") if box not in kept_by)
    if struck:
        heal = story.partition(second)
        story.run(15)
        heal()
    story.run(15)
    story.publish(second, {ROAD: 0.7})
    story.run(11)
    story.impair(second, delay_s=0.25)
    asked = story.load([keeper], [ROAD], 0.1, 50)
    assert all(one.vouched for one in asked)
    should(any(one.outcome.consensus.experts == 2 for one in asked), "it was never pooled")
