"""Routing shows a rider nothing that joins one phone's aliases in two zones."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer

HOME, NEXT_DOOR, WORK = Story.context(0), Story.context(1), Story.context(255)


def ann_commutes():
    story = Story(Peer, links="none", deposit_s=0)
    story.fog("keeper")
    story.phone("ann", dict.fromkeys([HOME, NEXT_DOOR, WORK], 0.8), relay=False)
    story.phone("reader", relay=False)
    story.settle()
    for road in (HOME, NEXT_DOOR, WORK):
        story.ask("reader", road)
    story.run(2)
    return story


def test_a_question_renews_the_lease_in_its_own_zone_alone():
    story = ann_commutes()
    story.ask("reader", HOME)
    story.run(0.3)
    assert story.ask("reader", NEXT_DOOR).outcome.age_ms >= 300
    assert story.ask("reader", WORK).outcome.age_ms == 0


def test_a_step_ends_the_lease_in_its_own_zone_alone():
    story = ann_commutes()
    story.ask("reader", HOME)
    story.publish("ann", {WORK: 0.9})
    story.run(0.75)
    assert story.ask("reader", HOME).outcome.age_ms >= 750  # which renews it
    story.run(0.1)
    assert story.ask("reader", NEXT_DOOR).outcome.age_ms > 0


@pytest.mark.long
def test_a_path_names_no_home_of_the_expert_outside_the_zone():
    story = Story(Peer, links="none", deposit_s=0)
    for n in range(40):
        story.fog(f"f{n}")
        story.run(0.25)
    roads = [story.context(n) for n in range(0, 256, 6)]
    story.phone("ann", dict.fromkeys(roads, 0.1), relay=False)
    story.phone("reader", relay=False)
    story.settle(120)
    asked = [story.ask("reader", road) for road in roads]
    assert all(one.path[-1 - ("ann" in one.path)] == one.outcome.vouched_by for one in asked)
    assert any(one.visits[-1] == "ann" and one.visits[-2] not in one.path for one in asked)
