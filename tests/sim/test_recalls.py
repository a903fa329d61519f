"""When a road's experts are gone, the best of the idle phones behind them answers."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.interface import LONGEST_LEASE_S
from hivewise.routing.messages import Deposit
from hivewise.routing.params import ACTIVE_S
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, both_ways, listen, named

pytestmark = [any_seed, both_ways]
ROAD = Story.context(7)
STABLE_S = 15
REST_S = 120
VANS = [f"van{n}" for n in range(6)]


def held_back(seed, riders, boxes=4, links="city", nat_s=20, deposit_s=LONGEST_LEASE_S):
    """Six vans know the road best, and nobody has asked about it for minutes."""
    story = Story(Peer, seed=seed, deposit_s=deposit_s, links=links)
    story.boxes(f"f{n}" for n in range(boxes))
    for name in VANS:
        story.phone(name, {ROAD: 0.95}, dialable=False)
    story.phone("low", {ROAD: 0.2, Story.context(9): 0.8}, dialable=False)
    for n, confidence in enumerate(riders):
        story.phone(f"r{n}", {ROAD: confidence}, dialable=False, nat_s=nat_s)
    story.settle()
    story.run(2 * REST_S)
    story.run(ACTIVE_S)
    return story


def go(story, how, *names):
    """Keepers answer for a depositing phone that has gone, so it withdraws first."""
    for name in names if story.devices[names[0]].settings.deposit_s else ():
        story.publish(name, {ROAD: 0})
        story.run_until(lambda name=name: story.status(name).shared_s is None, STABLE_S)
    getattr(story, how)(*names)


def is_answered_by_the_best(story, boxes=None):
    boxes = boxes or named(story, "f")
    story.load(boxes[:1], [ROAD], 2, STABLE_S)
    asked = story.load(boxes, [ROAD], 10, 10)
    return sum(one.node == "r0" for one in asked) >= 0.9 * len(asked)


@pytest.mark.parametrize("how", ["leave", "kill", "partition"])
@pytest.mark.parametrize(("boxes", "links"), [(1, "city"), (12, "city"), (4, "mobile")])
@pytest.mark.sweep(quick_every=18)
def test_a_runner_up_behind_a_forgetful_nat_answers(seed, deposit_s, how, boxes, links):
    story = held_back(seed, [0.8, 0.6], boxes, links, deposit_s=deposit_s)
    go(story, how, *VANS)
    assert is_answered_by_the_best(story)


def test_the_next_answers_if_the_best_has_gone_too(seed, deposit_s):
    story = held_back(seed, [0.6, 0.7, 0.8], boxes=1, deposit_s=deposit_s)
    go(story, "kill", "r1", "r2")
    go(story, "leave", *VANS)
    assert is_answered_by_the_best(story)


@pytest.mark.sweep(quick_every=2)
def test_a_phone_that_is_linked_for_its_questions_answers(seed, deposit_s):
    story = held_back(seed, [0.8], deposit_s=deposit_s)
    story.load(["r0"], [Story.context(9)], 1, 5)
    go(story, "leave", *VANS)
    assert is_answered_by_the_best(story)


def test_a_phone_that_says_that_it_has_moved_answers_at_its_new_address(seed, deposit_s):
    story = held_back(seed, [0.8], deposit_s=deposit_s)
    story.move("r0")
    story.network.call(story.devices["r0"], lambda router: router.notify("network_changed"))
    story.run(2)
    go(story, "leave", *VANS)
    assert is_answered_by_the_best(story)


def test_a_crowd_is_not_woken_where_one_will_do(seed, deposit_s):
    story = held_back(seed, [0.8 - n / 200 for n in range(60)], boxes=1, deposit_s=deposit_s)
    said = listen(story)
    go(story, "leave", *VANS)
    story.run(STABLE_S - 1)
    woken = {by for by, _, one in said if isinstance(one, Deposit)} - set(VANS)
    assert story.ask("f0", ROAD).node == "r0" and not (deposit_s and woken)


@pytest.mark.long
def test_a_phone_with_a_poor_offer_answers_when_it_is_the_best_that_is_left(seed, deposit_s):
    story = held_back(seed, [0.25], deposit_s=deposit_s)
    go(story, "leave", *VANS)
    assert is_answered_by_the_best(story)


def test_a_runner_up_answers_though_its_agent_has_restarted(seed, deposit_s):
    story = held_back(seed, [0.8], boxes=1, deposit_s=deposit_s)
    story.start("f0")
    go(story, "leave", *VANS)
    story.run(STABLE_S)
    assert is_answered_by_the_best(story)


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("nat_s", [20, 30])
@pytest.mark.parametrize("after_s", [4, 12])
@pytest.mark.parametrize("how", ["leave", "kill"])
def test_the_next_answers_when_the_runner_up_leaves_too(seed, deposit_s, how, after_s, nat_s):
    story = held_back(seed, [0.6, 0.8], boxes=1, nat_s=nat_s, deposit_s=deposit_s)
    for van in VANS:
        story.publish(van, {ROAD: 0})
    story.run(after_s)
    assert story.ask("f0", ROAD).node == "r1"
    go(story, how, "r1")
    assert is_answered_by_the_best(story)


@pytest.mark.parametrize("rested_s", [13, 16, 20, 34])
@pytest.mark.sweep(quick_every=8)
def test_a_runner_up_answers_behind_a_nat_of_15_s(seed, deposit_s, rested_s):
    story = held_back(seed, [0.8], nat_s=15, deposit_s=deposit_s)
    story.start("r0")
    story.run(5)
    story.run(rested_s)
    go(story, "leave", *VANS)
    assert is_answered_by_the_best(story)
