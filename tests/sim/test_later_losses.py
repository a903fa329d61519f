"""A runner-up is found after several losses in a row, of experts or keepers."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from tests.sim.town import both_ways, keepers, named

pytestmark = both_ways
ROAD, STABLE_S, VANS = Story.context(7), 15, [f"van{n}" for n in range(6)]
RIDERS = [f"r{n}" for n in range(5)]


def go(story, deposit_s, *names):
    """Keepers answer for a phone that has left, so with deposits it withdraws."""
    for name in names:
        story.publish(name, {ROAD: 0}) if deposit_s else story.leave(name)


def resting_at_one_agent(seed, deposit_s):
    """It is no keeper of the road, and the only box that they can reach."""
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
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
    story.run(130 + 40)
    return story, agent


def recalls(deposit_s):
    """Each seed, with the phone that should answer next and the one that does."""
    for seed in range(1, 13):
        story, _ = resting_at_one_agent(seed, deposit_s)
        story.set_speed(*keepers(story, ROAD), speed=0.1)
        go(story, deposit_s, *VANS)
        for name in RIDERS:
            yield seed, name, story.load(named(story, "f"), [ROAD], 4, 8)[-1].node
            go(story, deposit_s, name)


@pytest.mark.long
def test_each_resting_phone_is_recalled_when_the_one_before_it_leaves(deposit_s):
    assert [(seed, name) for seed, name, node in recalls(deposit_s) if name != node] == []


@pytest.mark.sweep(quick_every=2)
def test_the_only_home_of_a_recalled_phone_gets_its_answer_from_behind_six_lost_experts(deposit_s):
    story, agent = resting_at_one_agent(1, deposit_s)
    go(story, deposit_s, *VANS)
    story.run(5)
    asked = story.ask(agent, ROAD)
    assert (asked.node, asked.outcome.reason) == ("r0", None if deposit_s else "expert_lost")


@pytest.mark.parametrize(("seed", "gap_s"), [(2, 2), (3, 0.1)])
@pytest.mark.parametrize("back", [True, False], ids=["restarted", "left down"])
@pytest.mark.long
def test_a_runner_up_is_found_though_its_keepers_have_stopped(back, gap_s, seed, deposit_s):
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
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
    go(story, deposit_s, *VANS)
    story.load([asker], [ROAD], 2, STABLE_S)
    assert {one.node for one in story.load([asker], [ROAD], 2, 5)} == {second}


def answers_after_its_agent_s_cut(seed, deposit_s, cut_s):
    story, agent = resting_at_one_agent(seed, deposit_s)
    heal = story.sever([agent], [box for box in named(story, "f") if box != agent])
    go(story, deposit_s, *VANS)
    story.run(cut_s)
    heal()
    return story.load(named(story, "f"), [ROAD], 4, STABLE_S)[-1].node == "r0"


@pytest.mark.long
@pytest.mark.parametrize("cut_s", [0.3, 1, 5])
@pytest.mark.parametrize("seed", [1, 2])
def test_a_resting_phone_is_recalled_though_its_agent_is_cut_off_as_the_experts_leave(
    seed, deposit_s, cut_s
):
    assert answers_after_its_agent_s_cut(seed, deposit_s, cut_s)
