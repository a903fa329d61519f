"""Offers that were held back are found after several losses in a row, of experts or keepers."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.params import REST_S
from hivewise.routing.peer import Peer
from tests.sim.test_recalls import ROAD, STABLE_S, VANS
from tests.sim.town import keepers, named

RIDERS = [f"r{n}" for n in range(5)]


def resting_at_one_agent(seed):
    """It is no keeper of the road, and the only box that they can reach."""
    story = Story(Peer, seed=seed)
    story.boxes(f"f{n}" for n in range(7))
    for name in VANS:
        story.phone(name, {ROAD: 0.95}, dialable=False)
    story.settle()
    boxes = named(story, "f")
    agent = next(box for box in boxes if box not in keepers(story, ROAD))
    for n, name in enumerate(RIDERS):
        story.phone(name, {ROAD: 0.8 * 0.75**n}, dialable=False)
        story.sever([name], [box for box in boxes if box != agent])
        story.devices[name].settings.seeds[:] = [story.devices[agent].address]
        story.start(name)
    story.run(REST_S + 40)
    return story, agent


def recalls():
    """Each seed, with the phone that should answer next and the one that does."""
    for seed in range(1, 13):
        story, _ = resting_at_one_agent(seed)
        story.set_speed(*keepers(story, ROAD), speed=0.1)
        story.leave(*VANS)
        for name in RIDERS:
            yield seed, name, story.load(named(story, "f"), [ROAD], 4, 8)[-1].node
            story.leave(name)


@pytest.mark.long
def test_each_resting_phone_is_recalled_when_the_one_before_it_leaves():
    assert [(seed, name) for seed, name, node in recalls() if name != node] == []


def test_the_only_home_of_a_recalled_phone_gets_its_answer_from_behind_six_lost_experts():
    story, agent = resting_at_one_agent(1)
    story.leave(*VANS)
    story.run(5)
    asked = story.ask(agent, ROAD)
    assert (asked.node, asked.outcome.reason) == ("r0", "expert_lost")


@pytest.mark.parametrize(("seed", "gap_s"), [(2, 2), (3, 0.1)])
@pytest.mark.parametrize("back", [True, False], ids=["restarted", "left down"])
@pytest.mark.sweep(quick_every=4)
def test_a_runner_up_is_found_though_the_keepers_that_held_it_back_have_stopped(back, gap_s, seed):
    story = Story(Peer, seed=seed)
    story.boxes(f"f{n}" for n in range(16))
    for name in VANS:
        story.phone(name, {ROAD: 0.95}, dialable=False)
    story.settle()
    story.run(50)
    stopped = keepers(story, ROAD)
    second, asker, *_ = (box for box in named(story, "f") if box not in stopped)
    story.publish(second, {ROAD: 0.8, Story.context(9): 0.8})
    story.run(3)
    for box in stopped:
        story.leave(box)
        story.run(gap_s)
        if back:
            story.start(box)
        story.run(gap_s)
    story.run(6)
    story.leave(*VANS)
    story.load([asker], [ROAD], 2, STABLE_S)
    assert {one.node for one in story.load([asker], [ROAD], 2, 5)} == {second}


def answers_after_its_agent_s_cut(seed, cut_s):
    story, agent = resting_at_one_agent(seed)
    heal = story.sever([agent], [box for box in named(story, "f") if box != agent])
    story.leave(*VANS)
    story.run(cut_s)
    heal()
    return story.load(named(story, "f"), [ROAD], 4, STABLE_S)[-1].node == "r0"


@pytest.mark.long
@pytest.mark.parametrize("cut_s", [0.3, 1, 5])
@pytest.mark.parametrize("seed", [1, 2])
def test_a_resting_phone_is_recalled_though_its_agent_is_cut_off_as_the_experts_leave(seed, cut_s):
    assert answers_after_its_agent_s_cut(seed, cut_s)
