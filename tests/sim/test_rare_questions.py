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


@pytest.mark.parametrize(
    ("told_s", "asked_s", "now_s", "stands"),
    [(20, 15, 25, True), (-1, 15, 25, False), (20, 9, 40, False), (20, -20, 48, True)],
)
def test_an_opinion_stands_once_the_cut_can_hide_no_change(told_s, asked_s, now_s, stands):
    story, keeper, second = after_a_cut()
    device = story.devices[keeper]
    mesh, healed_at = device.router.hub.mesh, device.agenda.now
    story.run(now_s)
    agent = mesh.seat_of(second)
    assert mesh.would_tell(agent, healed_at + told_s, healed_at + asked_s) == stands
    assert mesh.telling() >> agent & 1 == (now_s == 48), "what its deputies are told"
