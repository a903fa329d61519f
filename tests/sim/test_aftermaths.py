"""Faults that have ended soon stop costing answers and labels."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.greetings import Goodbye
from hivewise.routing.params import GRACE_S
from tests.sim.poor_answers import ROAD, ask_for, town
from tests.sim.town import both_ways, entry_of, keepers, listen, named, shares

STABLE_S = 15
CHECK_IN_S = 60


def after_every_box_is_wiped(road, deposit_s):
    """That happens just after `ann`, who is idle and knows this road best, has been in touch."""
    story = town(1, boxes=4, deposit_s=deposit_s)
    story.publish("ann", {road: 0.9})
    story.run(200)
    sent = []
    story.network.on_send = lambda by, *_: sent.extend([by] * (by.name == "ann"))
    story.run_until(lambda: sent, CHECK_IN_S + 1)
    story.run(1)
    for box in named(story, "f"):
        story.wipe(box)
    story.start("low")
    return story


@pytest.mark.sweep(quick_every=2)
@both_ways
def test_an_idle_expert_is_found_again_after_every_box_is_wiped(deposit_s):
    story = after_every_box_is_wiped(ROAD, deposit_s)
    story.run(CHECK_IN_S if deposit_s else STABLE_S)
    assert shares(ask_for(story, "f0", 5))["ann"] >= 0.9


@pytest.mark.sweep(quick_every=2)
@both_ways
def test_an_idle_expert_s_first_question_is_answered_after_every_box_is_wiped(deposit_s):
    story = after_every_box_is_wiped(Story.context(200), deposit_s)
    story.run(STABLE_S)
    assert story.ask("f0", ROAD).node == story.ask("ann", ROAD).node == "low"


@pytest.mark.long
def test_an_idle_expert_is_called_by_its_entry_when_their_side_has_no_keeper():
    story = town(1, boxes=12)
    far = next(
        c
        for c in map(story.context, range(256))
        if not {*keepers(story, c)} & {*keepers(story, ROAD)}
    )
    story.publish("ann", {far: 0.9})
    story.run(200)
    entry, sent = entry_of(story, "ann"), []
    story.network.on_send = lambda by, *_: sent.extend([by] * (by.name == "ann"))
    story.run_until(lambda: sent, CHECK_IN_S + 1)
    story.run(1)
    story.partition(*keepers(story, far))
    story.run(STABLE_S)
    assert shares(ask_for(story, entry, 5, [far]))["ann"] >= 0.9


@pytest.mark.long
@both_ways
@pytest.mark.parametrize("away_s", [4, 12])
def test_two_boxes_of_twenty_restart_and_most_answers_are_soon_unlabelled(away_s, deposit_s):
    story = town(1, boxes=20, deposit_s=deposit_s)
    story.kill("f18", "f19")
    story.run(away_s)
    story.start("f18")
    story.run(GRACE_S)
    story.start("f19")
    story.run(60)
    asked = story.load(named(story, "f")[:18], [ROAD], 10, 10)
    assert all(one.node == "low" for one in asked)
    assert sum(one.degraded for one in asked) < len(asked) / 2


@both_ways
@pytest.mark.parametrize("old_box_dies", [True, False])
def test_a_phone_stays_with_the_box_that_a_volunteer_advised(old_box_dies, deposit_s):
    story = town(1, boxes=1, phones=2, deposit_s=deposit_s)
    story.publish("ann", {ROAD: 0.9})
    story.run(60)
    story.sever(["ann"], ["f0"])
    story.add_box("f1")
    story.run(0.5)
    if old_box_dies:
        story.kill("f0")
    story.run(15)
    said = listen(story)
    assert shares(story.load(["bob", "ann"], [ROAD], 4, 90))["ann"] >= 0.9
    assert sum((by, to) == ("ann", "f1") and isinstance(one, Goodbye) for by, to, one in said) <= 1
