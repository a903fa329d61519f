"""No timer is set again and again for the present moment, which would spin the node for good."""

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from hivewise.routing.phone.asking import Question

ROADS = [Story.context(segment) for segment in range(6)]


def test_questions_that_wait_on_a_link_with_no_round_trip_look_again_later():
    story = Story(Peer, links="none")
    story.fog("box")
    phone = story.phone("phone", relay=False)
    story.settle()
    story.ask("phone", ROADS[0])
    story.pause("box")
    story.run(0.1)
    asked = [story.send("phone", road) for road in ROADS]
    story.run(0.001)
    question = list(phone.router.asking.pending.values())[-1]
    assert question.in_a_crowd
    question.way.link.rtt_s = 0.0
    story.network.call(phone, lambda _: Question.on_timer(question))
    assert question.timer[0] > phone.agenda.now
    story.run(0.4)
    assert all(one.wait_s is not None for one in asked)
