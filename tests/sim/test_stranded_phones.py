"""A phone whose only way to the keepers is a box that is busy, or that it has never heard of."""

import pytest

from hivewise.routing.messages import View
from hivewise.routing.params import GRACE_S, TRUST_S
from tests.sim.poor_answers import ROAD, ask_for, town
from tests.sim.town import any_seed

pytestmark = any_seed


@pytest.mark.parametrize("box", ["added", "moved"])
def test_a_box_at_a_new_address_calls_a_dialable_phone_that_no_other_can_reach(seed, box):
    story = town(seed, boxes=4, phones=1)
    story.sever(["p0"], [name for name in story.devices if name not in ("p0", "f3")])
    if box == "added":
        story.sever(["p0"], ["f3"])
        story.run(TRUST_S)
        story.add_box("new")
    else:
        story.move("f3")
        story.start("f3")
    story.run(GRACE_S)
    story.publish("p0", {ROAD: 0.9})
    story.run(GRACE_S)
    assert {one.node for one in ask_for(story, "f0", 3)} == {"p0"}


@pytest.mark.parametrize("after_s", [0, 1, 2, 3, 4])
def test_a_phone_hears_of_a_new_box_as_soon_as_its_entry_does(seed, after_s):
    story = town(seed, boxes=1)
    story.ask("ann", ROAD)
    story.run(after_s)
    story.add_box("new")
    known = story.devices["f0"].router.role.mesh.directory.members
    story.run_until(lambda: len(known) == 2, 5, 0.05)
    story.run(0.3)
    story.sever(["ann"], ["f0"])
    story.run(TRUST_S)
    story.publish("ann", {ROAD: 0.9})
    story.run(GRACE_S)
    assert {one.node for one in ask_for(story, "bob", 3)} == {"ann"}


def test_a_new_box_that_has_lost_the_old_ones_calls_a_restored_dialable_phone(seed):
    story = town(seed, boxes=1, phones=3)
    story.publish("p2", {ROAD: 0.9})
    story.run(5)
    backup = story.backup("p2")
    story.add_box("new")
    story.run(GRACE_S)
    story.kill("f0", "p0", "p1")
    ask_for(story, "p2", GRACE_S)
    story.kill("p2")
    story.models["p2"].publish({ROAD: 0})
    story.restore("p2", backup)
    story.run(GRACE_S)
    assert story.ask("new", ROAD).node == "low"


def test_a_new_phone_learns_of_the_boxes_from_a_seed_that_has_become_a_volunteer(seed):
    story = town(seed, boxes=2, phones=1)
    story.phone("new", dialable=False, start=False)
    story.partition("p0", "bob", "new")
    ask_for(story, "bob", 20)
    assert story.status("p0").role == "volunteer"
    story.start("new")
    story.run_until(lambda: story.status("new").ready, 5)


def test_a_new_phone_keeps_asking_a_slow_box_that_knows_too_few_others(seed):
    story = town(seed, boxes=8)
    story.phone("new", dialable=False, start=False)
    story.partition("f0", "new")
    story.wipe("f0")
    said = []

    def slow(by, to, message):
        if to == "new" and isinstance(message, View):
            message.load, message.wait_ms = 90, 10
            said.append(message)

    story.on_sent = slow
    story.start("new")
    story.run(5)
    assert not story.status("new").ready and len(said) >= 4
