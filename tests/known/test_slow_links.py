"""An expert on a slow link is sometimes given up long before the deadline."""

from tests.known.issues import should, unless_spared
from tests.sim.test_slow_experts import answers_of_a_slow_expert


@unless_spared("a query cannot wait for an ask that was sent again by a way that it may not go")
def test_an_expert_on_a_slow_link_answers_though_it_has_several_homes(struck):
    boxes = 8 if struck else 1
    nodes = [node for seed in range(1, 8) for node in answers_of_a_slow_expert(seed, boxes)]
    should(set(nodes) == {"ann"}, f"it gave {nodes.count('ann')} of {len(nodes)} answers")
