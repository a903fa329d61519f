from functools import partial

import pytest

from bench.rivals.textbook.router import Textbook, Tuning
from hivewise.lab.sim.story import Story

ROAD = Story.context(7)


def city(router=Textbook):
    story = Story(router)
    for number in range(6):
        story.fog(f"fog-{number}", {story.context(40 * number + 1): 0.5})
    story.phone("expert", {ROAD: 0.8}, dialable=False)
    story.phone("novice", {ROAD: 0.4})
    for number in range(12):
        story.phone(f"asker-{number}", {story.context(20 * number): 0.6})
    story.settle()
    story.run(2)
    return story, [f"asker-{number}" for number in range(12)]


def test_every_phone_reaches_an_expert_that_cannot_be_dialled():
    story, askers = city()
    assert {story.ask(name, ROAD).node for name in [*askers, "novice"]} == {"expert"}


def test_an_unknown_context_is_refused():
    story, askers = city()
    assert story.ask(askers[0], story.context(7, hour=3)).outcome.reason == "unknown"


def test_the_runner_up_answers_once_the_expert_has_left():
    story, askers = city()
    story.leave("expert")
    story.run(3)
    assert story.ask(askers[0], ROAD).node == "novice"


@pytest.mark.parametrize("bounded", [True, False])
def test_a_herd_passes_the_experts_capacity_unless_it_refuses(bounded):
    story, askers = city(partial(Textbook, tuning=Tuning(bounded=bounded)))
    story.load(askers, [ROAD], rate=600, seconds=1)
    assert (story.served["expert"] < 300) == bounded
