"""One device must count once in a consensus, whatever it was called before."""

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from tests.known.issues import should, unless_spared
from tests.sim.poor_answers import ROAD


@unless_spared("a volunteer that was wiped takes its own answer for a second opinion")
def test_a_wiped_volunteer_is_the_only_expert(struck):
    story = Story(Peer)
    for n in range(3):
        story.phone(f"p{n}", {ROAD: 0.8} if n == 1 else {})
    story.settle()
    story.run(140)
    if struck:
        story.devices["p1"].alias_key = b"new key!" * 4
        story.wipe("p1")
    story.run(15)
    story.publish("p1", {ROAD: 0.7})
    story.run(3)
    pooled = story.ask("p1", ROAD).outcome.consensus
    should(pooled.experts == 1, pooled)
