"""No timer is set again and again for the present moment, which would spin the node for good."""

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from tests.sim.town import links_of, listen

ROADS = [Story.context(segment) for segment in range(6)]


def test_questions_that_wait_on_a_link_with_no_round_trip_look_again_later():
    story = Story(Peer, links="none")
    story.fog("box")
    story.phone("phone", relay=False)
    story.settle()
    story.ask("phone", ROADS[0])
    story.pause("box")
    story.run(0.1)
    asked = [story.send("phone", road) for road in ROADS]
    story.run(0.001)
    links_of(story, "phone")["box"].rtt_s = 0.0
    said = listen(story)
    story.run(0.4)
    assert all(one.wait_s is not None for one in asked) and len(said) < 6 * len(asked)
