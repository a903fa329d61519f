"""A live expert that misses an ask is asked again in time, and meanwhile hides nobody else."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.model.context import SLOT_BITS
from hivewise.routing.params import ACTIVE_S, GRACE_S, TRUST_S
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, keepers

pytestmark = any_seed
ROAD = Story.context(7)


def outvoted(seed, boxes=1, links="none", **settings):
    """`ann` and `bob` agree against `bike`, the most confident."""
    story = Story(Peer, deposit_s=0, seed=seed, links=links)
    story.boxes([f"f{n}" for n in range(boxes)], **settings)
    for name, confidence, seconds in ("bike", 0.9, 120), ("ann", 0.7, 60), ("bob", 0.6, 61):
        story.phone(name, {ROAD: confidence}, seconds=seconds, dialable=False)
    story.settle()
    story.run(ACTIVE_S + GRACE_S)
    return story


def said(asked):
    return asked.node, asked.outcome.reason


@pytest.mark.parametrize("boxes", [1, 12])
def test_experts_that_missed_an_ask_are_asked_for_their_opinions_again(seed, boxes):
    story = outvoted(seed, boxes)
    keeper = keepers(story, ROAD)[0]
    for name in ("ann", "bob") if boxes > 1 else ():  # so that it can reach them only by a home
        story.sever([name], [keeper])
    story.run(2 * ACTIVE_S if boxes > 1 else 0)
    story.pause("ann", "bob")
    story.load(keepers(story, ROAD), [ROAD], 20, 1)
    story.run(1.5)
    story.resume("ann", "bob")
    story.run(GRACE_S)
    assert {said(story.ask(hub, ROAD)) for hub in keepers(story, ROAD)} == {("ann", "disputed")}


@pytest.mark.parametrize(("dead", "left"), [(["ann"], "bob"), (["ann", "bob"], "bike")])
def test_a_road_is_answered_when_those_who_outvoted_its_best_expert_have_died(seed, dead, left):
    story = outvoted(seed, links="city")
    assert said(story.ask("f0", ROAD)) == ("ann", "disputed")
    story.kill(*dead)
    story.run(2)
    told = [said(one) for one in story.load(["f0"], [ROAD], 4, 3)]
    unsure = 2 * (left == "bike")  # until their asks are given up, both winners may just be slow
    assert set(told[:unsure]) <= {(left, "disputed"), (None, "timeout")}
    assert set(told[unsure:]) == {(left, "disputed")}


def test_a_disputed_answer_is_repeated_for_no_longer_than_the_lease(seed):
    story = outvoted(seed, lease_s=0.1)
    assert said(story.ask("f0", ROAD)) == ("ann", "disputed")
    story.pause("ann", "bob")
    asked = story.load(["f0"], [ROAD], 20, 2)
    assert {one.node for one in asked} >= {"ann", "bike"}
    assert max(one.outcome.age_ms for one in asked if one.node != "bike") <= 100


@pytest.mark.parametrize("how", ["leave", "kill"])
def test_a_lost_expert_hides_no_other_s_nearby_answer(seed, how):
    story = Story(Peer, deposit_s=0, seed=seed, links="none")
    story.fog("f0")
    story.phone("ann", {Story.context(7, hour=9): 0.8}, dialable=False)
    story.phone("bob", {Story.context(7, hour=11): 0.8}, dialable=False, seconds=90)
    story.settle()
    assert story.ask("f0", ROAD).outcome.nearby[1].estimate.seconds == 60
    getattr(story, how)("ann")
    story.run(2)
    story.load(["f0"], [ROAD], 4, 1)
    for one in story.load(["f0"], [ROAD], 4, 3):
        assert one.outcome.reason == "unknown" and one.outcome.nearby[1].estimate.seconds == 90


def test_an_answer_that_its_asker_labels_has_the_best_confidence(seed):
    story = Story(Peer, deposit_s=0, seed=seed, links="none")
    story.fog("f0", {ROAD: 0.8})
    story.phone("ann", {ROAD: 0.3}, dialable=False)
    story.settle()
    heal = story.partition("ann")
    alone = story.load(["ann"], [ROAD], 1, GRACE_S)[-1].outcome
    assert alone.answer and alone.reason and alone.best_confidence == 0.3
    heal()
    back = story.load(["ann"], [ROAD], 1, GRACE_S)[-1].outcome
    assert (back.reason, back.best_confidence) == ("catching_up", 0.8)
    assert story.status("ann").gauges["labelling"]
    assert story.load(["ann"], [ROAD], 1, TRUST_S)[-1].vouched
    assert not story.status("ann").gauges["labelling"]


@pytest.mark.parametrize("links", ["none", "city"])
def test_what_a_full_expert_cannot_take_is_refused_and_not_answered_poorly(seed, links):
    story, roads = (
        Story(Peer, deposit_s=0, seed=seed, links=links),
        [Story.context(n) for n in range(256)],
    )
    for n in range(4):
        story.fog(f"f{n}", dict.fromkeys(roads[n::4], 0.3))
    story.phone("van", dict.fromkeys(roads, 0.9), dialable=False, capacity=20)
    askers = [story.phone(f"p{n}", dialable=False).name for n in range(6)]
    story.settle()
    asked = story.load(askers, roads, 100, 10)
    reasons = [one.outcome.reason for one in asked]
    assert reasons.count("timeout") <= 0.02 * reasons.count("busy")
    nodes = [one.node for one in asked if one.node]
    assert nodes.count("van") >= max(0.9 * len(nodes), 150)


def test_a_resting_phone_is_asked_soon_after_all_the_road_s_experts_have_left(seed):
    story, vans = Story(Peer, deposit_s=0, seed=seed), [f"van{n}" for n in range(6)]
    story.boxes(["f0", "f1"])
    for name in vans:
        story.phone(name, {ROAD: 0.95}, dialable=False)
    story.phone("rider", {ROAD: 0.8}, dialable=False)
    story.settle()
    story.run(TRUST_S)
    story.leave(*vans)
    story.run(15)
    assert story.ask("f0", ROAD).node == "rider"


def test_a_full_expert_costs_a_phone_no_answer_about_other_roads(seed):
    story, roads = (
        Story(Peer, deposit_s=0, seed=seed, links="none"),
        [Story.context(n) for n in range(256)],
    )
    story.fog("f0", {roads[0]: 0.8})
    story.phone("van", dict.fromkeys(roads[4:], 0.9), dialable=False, capacity=5)
    story.phone("ann", dialable=False)
    story.settle()
    nodes = []
    for _ in range(20):
        for road in story.random.sample(roads[4:], 20):
            story.send("ann", road)
            story.run(0.01)
        nodes.append(story.ask("ann", roads[0]).node)
    assert set(nodes) == {"f0"}


@pytest.mark.parametrize("how", ["leave", "kill", "erase"])
def test_a_refusal_has_a_nearby_answer_once_the_context_s_last_expert_is_gone(seed, how):
    story, riders = Story(Peer, deposit_s=0, seed=seed), ["ann", "bob", "cy"]
    story.boxes(["f0", "f1"])
    story.publish("f1", {Story.context(ROAD >> SLOT_BITS, hour=9): 0.7})
    for name in riders:
        story.phone(name, {ROAD: 0.9}, dialable=False)
    story.settle()
    for name in riders:
        story.publish(name, {ROAD: 0}) if how == "erase" else getattr(story, how)(name)
    for one in story.load(["f0", "f1"], [ROAD], 2, 20)[-10:]:
        assert one.outcome.answer is None
        assert one.outcome.reason == ("unknown" if how == "erase" else "expert_lost")
        assert one.outcome.nearby[1].node == "f1"
