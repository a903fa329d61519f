"""A runner-up that is not called back. `tests/sim/test_recalls.py` has those that are."""

from tests.known.issues import should, unless_spared
from tests.sim.test_recalls import ROAD, STABLE_S, VANS, held_back, is_answered_by_the_best
from tests.sim.town import named


@unless_spared("only its agent can recall a resting phone")
def test_a_runner_up_is_recalled_though_its_agent_is_dead(struck):
    story = held_back(1, [0.8], boxes=6)
    nudged = []
    story.network.on_send = lambda by, to, _: nudged.extend([to.name] * (by.name == "r0"))
    story.run_until(lambda: nudged, 30)
    agent = nudged[0]
    boxes = [box for box in named(story, "f") if box != agent]
    story.kill(agent if struck else boxes.pop())
    story.leave(*VANS)
    story.run(STABLE_S)
    should(is_answered_by_the_best(story, boxes), "it rests on")


@unless_spared("an agent that has restarted must wait for a resting phone's next nudge (58)")
def test_a_runner_up_is_recalled_in_time_though_its_agent_has_just_restarted(struck):
    story = held_back(1, [0.8], boxes=1, nat_s=60)
    nudged = []
    story.network.on_send = lambda by, *_: nudged.extend([by] * (by.name == "r0"))
    story.run_until(lambda: nudged, 35)
    story.run(0.5)
    if struck:
        story.start("f0")
    story.leave(*VANS)
    story.load(["f0"], [ROAD], 2, STABLE_S)
    should(story.ask("f0", ROAD).node == "r0", "it rests on")
