"""Faults that have ended, and go on costing answers or labels."""

import pytest

from hivewise.lab.check.durability import READY_WITHIN_S
from hivewise.lab.sim.story import Story
from hivewise.routing.interface import LONGEST_LEASE_S
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from tests.known.issues import should, unless_spared
from tests.sim.poor_answers import ROAD, ask_for, town
from tests.sim.test_aftermaths import after_every_box_is_wiped
from tests.sim.test_recovery import answered, commuting_town

STABLE_S = 15
"""After so long with no event, 90% of answers must be near the best."""


def should_be_answered_by(expert, asked):
    good = sum(one.node == expert for one in asked)
    should(good >= 0.9 * len(asked), f"{expert} gave {good} of {len(asked)} answers")


@unless_spared(
    "an idle phone that deposits learns that its keepers were wiped only when it checks in"
)
def test_an_idle_expert_is_found_again_soon_after_every_box_is_wiped(struck):
    story = after_every_box_is_wiped(ROAD, LONGEST_LEASE_S)
    if not struck:
        story.ask("ann", ROAD)
    story.run(STABLE_S)
    should_be_answered_by("ann", ask_for(story, "f0", 5))


@unless_spared("one slow seed cannot take a crowd's handshakes in time")
@pytest.mark.long
def test_a_crowd_of_wiped_devices_that_reach_one_seed_is_ready_in_time(struck):
    story = Story(Peer, seed=1)
    story.boxes(f"f{n}" for n in range(30))
    for n in range(30):
        story.phone(f"p{n}", dialable=False)
    story.settle()
    story.set_speed(*story.devices, speed=0.02 if struck else 1)
    story.partition("f0", "f1")
    crowd = list(story.devices)[2:]
    for name in crowd:
        story.wipe(name)
    story.run(READY_WITHIN_S)
    late = [name for name in crowd if not story.status(name).ready]
    should(not late, f"{len(late)} of {len(crowd)} are not ready")


@pytest.mark.long
@unless_spared("an expert with no ticket waits its turn behind a crowd of new phones")
def test_an_expert_that_is_ready_is_heard_though_a_crowd_calls_its_slow_boxes(struck):
    for seed in 1, 2, 3:
        hear_an_expert_in_a_crowd(seed, struck)


def hear_an_expert_in_a_crowd(seed, struck):
    story = town(seed, boxes=2, deposit_s=0)
    story.publish("ann", {ROAD: 0.9})
    story.run(5)
    story.set_speed("f0", "f1", speed=0.01)
    story.kill("ann")
    story.run(200)
    story.devices["ann"].wire_disk.tickets.clear()
    for n in range(200 * struck):
        story.phone(f"n{n}", dialable=False)
    story.run(0.03)
    story.start("ann")
    story.run_until(lambda: story.status("ann").ready, READY_WITHIN_S)
    story.run(GRACE_S)
    assert all(
        one.degraded for one in ask_for(story, "f0", STABLE_S - GRACE_S) if one.node == "low"
    )
    should_be_answered_by("ann", ask_for(story, "f0", 10))


@pytest.mark.parametrize("struck", [True, False])
@pytest.mark.long
def test_boxes_that_slow_down_just_after_many_deposits_come_back(struck):
    story, boxes, phones, known = commuting_town(20, 60)
    story.run(0 if struck else 5)
    story.set_speed(*boxes, speed=0.01)
    story.load(phones, known, 20, STABLE_S)
    should(answered(story.load(phones, known, 20, 5)) >= 0.9, "most questions are refused")
