"""After a cut, a hub keeps the opinions that it asks for, and none that the cut may outdate."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from tests.sim.poor_answers import ROAD
from tests.sim.town import keepers, named


def after_a_cut():
    story = Story(Peer)
    story.boxes(f"f{n}" for n in range(8))
    story.phone("ann", {ROAD: 0.9}, dialable=False)
    story.settle()
    keeper, *_ = kept_by = keepers(story, ROAD)
    second = next(box for box in named(story, "f") if box not in kept_by)
    heal = story.partition(second)
    story.run(15)
    heal()
    return story, keeper, second


def test_a_new_offer_joins_the_consensus_of_rare_questions_after_a_cut():
    story, keeper, second = after_a_cut()
    story.run(15)
    story.publish(second, {ROAD: 0.7})
    story.run(11)
    story.impair(second, delay_s=0.25)
    asked = story.load([keeper], [ROAD], 0.1, 50)
    assert all(one.vouched for one in asked)
    assert all(one.outcome.consensus.experts == 2 for one in asked[1:])


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("changed_s", [-10, -1, 9, 20])
def test_no_opinion_outlives_a_change_that_was_made_around_a_cut(changed_s):
    """The time of the change is counted from the heal."""
    story, keeper, second = after_a_cut()
    story.publish(second, {ROAD: 0.7})
    story.run(150)
    story.ask(keeper, ROAD)
    assert story.ask(keeper, ROAD).outcome.consensus.experts == 2
    story.network.at(story.now + 15, story.partition(second))
    story.run(15 + changed_s)
    story.publish(second, {ROAD: 0})
    story.run(10 + max(-changed_s, 0))
    assert story.ask(keeper, ROAD).outcome.consensus.experts == 1
