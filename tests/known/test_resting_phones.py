"""Runners-up that are not called back. `tests/sim/test_recalls.py` has two more such cases."""

from hivewise.routing.params import REST_S
from tests.known.issues import should, unless_spared
from tests.sim.test_recalls import ROAD, VANS, held_back, is_answered_by_the_best


@unless_spared("keepers do not say a second time that a cut-off has fallen")
def test_the_next_is_recalled_when_the_recalled_runner_up_leaves_too(struck):
    story = held_back(1, [0.6, 0.8], boxes=1)
    if not struck:
        story.leave("r1")
    for van in VANS:
        story.publish(van, {ROAD: 0})
    story.run(12)
    assert story.ask("f0", ROAD).node == ("r1" if struck else "r0")
    if struck:
        story.leave("r1")
    should(is_answered_by_the_best(story), "it rests on")


@unless_spared("a phone that only rests never tries how long its NAT remembers it")
def test_a_runner_up_is_recalled_behind_a_nat_of_15_s(struck):
    story = held_back(1, [0.8], nat_s=15 if struck else 30)
    story.start("r0")  # in this run it has never been an expert
    story.run(5)
    story.run_until(lambda: not story.status("r0").neighbours, 2 * REST_S)
    story.run(20)
    story.leave(*VANS)
    should(is_answered_by_the_best(story), "the nudge does not get in")
