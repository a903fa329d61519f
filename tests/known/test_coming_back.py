"""Faults that have ended, and go on costing answers or labels."""

import pytest

from hivewise.lab.check.durability import READY_WITHIN_S
from hivewise.lab.sim.story import Story
from hivewise.routing.greetings import Goodbye
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from tests.known.issues import should, unless_spared
from tests.sim.poor_answers import ROAD, ask_for, town
from tests.sim.town import listen, named

STABLE_S = 15
"""After so long with no event, 90% of answers must be near the best."""


def should_be_answered_by(expert, asked):
    good = sum(one.node == expert for one in asked)
    should(good >= 0.9 * len(asked), f"{expert} gave {good} of {len(asked)} answers")


@unless_spared("an idle expert learns that its homes were wiped only at its next keep-alive")
def test_an_idle_expert_is_found_again_soon_after_every_box_is_wiped(struck):
    story = town(1, boxes=4)
    story.publish("ann", {ROAD: 0.9})
    story.run(200)
    sent = []
    story.network.on_send = lambda by, *_: sent.extend([by] * (by.name == "ann"))
    story.run_until(lambda: sent, 40)
    story.run(1)
    for box in named(story, "f"):
        story.wipe(box)
    story.start("low")
    if not struck:
        story.ask("ann", ROAD)
    story.run(STABLE_S)
    should_be_answered_by("ann", ask_for(story, "f0", 5))


@pytest.mark.long
@unless_spared("a box that is back quickly while another is not counts as a break for every hub")
def test_two_boxes_of_twenty_restart_and_most_answers_are_soon_unlabelled(struck):
    story = town(1, boxes=20)
    story.kill("f18", "f19")
    story.run(4 if struck else 12)
    story.start("f18")
    story.run(GRACE_S)
    story.start("f19")
    story.run(60)
    asked = story.load(named(story, "f")[:18], [ROAD], 10, 10)
    assert all(one.node == "low" for one in asked)
    labelled = sum(one.degraded for one in asked)
    should(labelled < len(asked) / 2, f"{labelled} of {len(asked)} good answers are labelled")


@unless_spared("one slow seed cannot take a crowd's handshakes in time")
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
    story = town(1, boxes=2)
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


@unless_spared("a phone takes each box that a volunteer advises for the end of a cut")
def test_a_phone_stays_with_the_box_that_a_volunteer_advised(struck):
    story = town(1, boxes=1, phones=2)
    story.publish("ann", {ROAD: 0.9})
    story.run(60)
    story.sever(["ann"], ["f0"])
    story.add_box("f1")
    story.run(0.5)
    if struck:
        story.kill("f0")
    story.run(15)
    said = listen(story)
    asked = story.load(["bob", "ann"], [ROAD], 4, 90)
    assert sum(one.node == "ann" for one in asked) >= 0.9 * len(asked)
    left = sum((by, to) == ("ann", "f1") and isinstance(what, Goodbye) for by, to, what in said)
    should(left <= 1, f"it left the box {left} times")


@unless_spared("an idle expert's first question goes by links that its homes have forgotten (79)")
def test_an_idle_expert_s_first_question_is_answered_after_every_box_is_wiped(struck):
    story = town(1, boxes=4)
    story.publish("ann", {Story.context(200): 0.9})
    story.run(200)
    sent = []
    story.network.on_send = lambda by, *_: sent.extend([by] * (by.name == "ann"))
    story.run_until(lambda: sent, 40)
    story.run(1)
    for box in named(story, "f") * struck:
        story.wipe(box)
    story.start("low")
    story.run(STABLE_S)
    assert story.ask("f0", ROAD).node == "low"
    asked = story.ask("ann", ROAD)
    should(asked.node == "low", asked.outcome.reason)
