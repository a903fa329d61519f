"""What each reply teaches about a neighbour, and how a hub goes by it."""

import pytest

from hivewise.model.estimate import Estimate
from hivewise.routing.interface import Answer
from hivewise.routing.messages import LEVEL, Question, Reply
from tests.sim.town import links_of, members_of, town

QUESTION = Question(1, 0, LEVEL, 0, 7, 0, 8, 0)


def answer(confidence):
    return Answer("~a1", 1, Estimate(60.0, 45.0, 80.0, confidence, 12, 0.0625, -1.0))


@pytest.fixture
def hub():
    """Returns a story, how to teach f0 about its first choice, and whether that is still first."""
    story = town(fog=3, phones=0, links="none")
    ways, zones = story.devices["f0"].router.role._ways, story.network.city.zones[:2]
    own = members_of(story, "f0").seat
    seat = ways.keepers_for(zones[0], [own])[0]
    link = links_of(story, "f0")[members_of(story, "f0").seating.names[seat]]
    others = story.network.city.zones[1:]
    zones[1] = next(zone for zone in others if ways.keepers_for(zone, [own])[0] == seat)

    def teach(reply, question=QUESTION):
        reply.keeper = link.name
        ways.learn(link, seat, zones[0], question, reply)

    return story, teach, lambda: [ways.keepers_for(zone, [own])[0] == seat for zone in zones]


def test_an_answer_far_below_the_best_turns_only_that_zone_away_and_is_forgotten(hub):
    story, teach, is_first = hub
    teach(Reply(1, answer=answer(0.9), best=900))
    assert is_first() == [True, True]
    teach(Reply(1, answer=answer(0.4), best=900, reason="expert_lost"))
    assert is_first() == [False, True]
    story.run(120)
    assert is_first() == [True, True]


def test_a_label_turns_every_zone_away_unless_the_asker_had_witnesses(hub):
    story, teach, is_first = hub
    labelled = Reply(1, answer=answer(0.9), best=900, reason="catching_up")
    teach(labelled, Question(1, 0, LEVEL, 0, 7, 0, 8, 0, witnesses=[(40, 0, 0)]))
    assert is_first() == [True, True]
    teach(labelled)
    assert is_first() == [False, False]
    story.run(40)
    assert is_first() == [True, True]
