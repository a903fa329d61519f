"""A question with a short deadline is sent, however slow its link last seemed."""

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, links_of

ROAD = Story.context(7)


@any_seed
def test_a_slow_moment_costs_no_question_with_a_short_deadline(seed):
    story = Story(Peer, seed=seed, links="none")
    story.fog("box", {ROAD: 0.8})
    story.phone("rider", relay=False)
    story.settle()
    assert story.ask("rider", ROAD).node == "box"
    story.run(0.1)
    links_of(story, "rider")["box"].rtt_s = 0.04  # as a burst leaves it
    assert story.ask("rider", ROAD, deadline_ms=50).node == "box"
    story.run(0.02)
    assert story.ask("rider", ROAD, deadline_ms=50).node == "box"
