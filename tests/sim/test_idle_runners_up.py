"""An idle phone whose hub fails is still heard when a road's better experts leave."""

import pytest

from tests.sim.test_recalls import ROAD, STABLE_S, VANS, go, held_back, is_answered_by_the_best
from tests.sim.town import both_ways, named

pytestmark = both_ways


def next_called(story, phone):
    called = []
    story.network.on_send = lambda by, to, _: called.extend([to.name] * (by.name == phone))
    story.run_until(lambda: called, 61)
    return called[0]


@pytest.mark.long
def test_a_runner_up_answers_though_its_entry_is_dead(deposit_s):
    story = held_back(1, [0.8], boxes=6, deposit_s=deposit_s)
    story.kill(entry := next_called(story, "r0"))
    go(story, "leave", *VANS)
    story.run(STABLE_S)
    assert is_answered_by_the_best(story, [box for box in named(story, "f") if box != entry])


def test_a_runner_up_answers_in_time_though_its_entry_has_just_restarted(deposit_s):
    story = held_back(1, [0.8], boxes=1, nat_s=60, deposit_s=deposit_s)
    next_called(story, "r0")
    story.run(0.5)
    story.start("f0")
    go(story, "leave", *VANS)
    story.load(["f0"], [ROAD], 2, STABLE_S)
    assert story.ask("f0", ROAD).node == "r0"
