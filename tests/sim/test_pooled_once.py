"""One device counts once in a consensus, whatever it is called."""

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from tests.sim.poor_answers import ROAD


def test_a_wiped_volunteer_is_the_only_expert():
    story = Story(Peer)
    for n in range(3):
        story.phone(f"p{n}", {ROAD: 0.8} if n == 1 else {})
    story.settle()
    story.run(140)
    story.devices["p1"].alias_key = b"new key!" * 4
    story.wipe("p1")
    story.run(15)
    story.publish("p1", {ROAD: 0.7})
    story.run(3)
    assert story.ask("p1", ROAD).outcome.consensus.experts == 1
