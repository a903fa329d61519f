"""Keepers reach a phone by the homes that it reports, so one of those must be able to reach it."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from tests.sim.poor_answers import ROAD, ask_for
from tests.sim.town import named


def live_expert(seed):
    story = Story(Peer, seed=seed, deposit_s=0)
    story.boxes(f"f{n}" for n in range(8))
    for name, confidence in ("low", 0.5), ("ann", 0.9):
        story.phone(name, {ROAD: confidence}, dialable=False)
    story.settle()
    story.run(72)
    return story


@pytest.mark.parametrize("seed", [1, 2])
def test_an_expert_that_has_found_a_new_home_does_not_name_its_dead_ones_again(seed):
    story = live_expert(seed)
    dead = story.status("ann").neighbours
    asker = next(box for box in named(story, "f") if box not in dead)
    story.kill(*dead)
    story.run(6)
    story.ask("ann", story.context(9))
    story.run_until(lambda: story.ask(asker, ROAD).node == "ann", 10)
    assert {one.node for one in ask_for(story, asker, 5)} == {"ann"}


def test_an_expert_that_is_back_from_a_cut_reports_the_homes_that_it_has_now():
    story = live_expert(1)
    heal = story.partition("ann")
    ask_for(story, "ann", 5)
    heal()
    ask_for(story, "ann", 3)
    story.run(4)
    assert {story.ask(box, ROAD).node for box in named(story, "f")} == {"ann"}
