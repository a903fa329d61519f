"""A phone that can end no handshake still has its own zones labelled, and no others."""

import pytest

from hivewise.routing.apart import STRANDED
from hivewise.routing.greetings import Plea, encode
from hivewise.routing.params import GRACE_S, ROSTER_HUBS
from tests.deposits.test_delivery import HEAVY_LOSS
from tests.deposits.town import ROAD, SPARE, Town
from tests.sim import poor_answers
from tests.sim.town import any_seed, named


def kept_out(seed, slow, delay_s, boxes=4, restarts=False, has_ticket=True):
    """Bob learns the road well, and can reach only one box. Returns the others too."""
    town = Town(boxes, seed=seed)
    box, *well = town.all_boxes
    town.run(GRACE_S)
    town.sever(["bob"], well)
    if not has_ticket:
        town.kill("bob")
        town.devices["bob"].wire_disk.tickets.pop(town.devices[box].address)
        town.start("bob")
    town.impair(box if slow == "box" else "bob", delay_s=delay_s)
    if restarts:
        town.kill(box)
        town.start(box)
    town.publish("bob", {ROAD: 0.99})
    town.run(GRACE_S)
    return town, well


def assert_no_label_is_missing(town, askers):
    asked = town.load(askers, [ROAD], 4, 5)
    assert any(one.node for one in asked)
    assert not [one for one in asked if one.vouched and one.node != "bob"]


@any_seed
@pytest.mark.parametrize(
    ("delay_s", "more"),
    [
        (1.5, {}),
        (3.0, {"restarts": True}),
        (0.7, {"has_ticket": False}),
        (1.5, {"has_ticket": False}),
        (5.5, {}),
        (4.5, {"has_ticket": False}),
    ],
)
def test_a_slow_phone_has_its_own_zone_labelled(seed, delay_s, more):
    town, well = kept_out(seed, "phone", delay_s, **more)
    assert_no_label_is_missing(town, well)
    assert "unknown" in {one.outcome.reason for one in town.load(well, [SPARE], 2, 2)}


@any_seed
@pytest.mark.parametrize(("delay_s", "restarts"), [(3.0, False), (1.5, True), (2.5, True)])
def test_a_box_that_is_too_slow_for_the_others_passes_the_call_on(seed, delay_s, restarts):
    assert_no_label_is_missing(*kept_out(seed, "box", delay_s, restarts=restarts))


@pytest.mark.parametrize(
    ("boxes", "lag_s"),
    [(8, 0.0), *[pytest.param(102, lag_s, marks=pytest.mark.long) for lag_s in (0.0, 0.2)]],
)
def test_a_hub_keeps_out_an_expert_that_can_reach_no_other(boxes, lag_s):
    story, road = poor_answers.town(1, boxes=boxes), poor_answers.ROAD
    keepers, (door, *_) = poor_answers.hubs(story)
    story.sever(["ann"], [box for box in named(story, "f") if box != door])
    story.kill("ann")
    story.devices[door].agenda.waited_s, story.devices[door].agenda.lag_s = 0.2, lag_s
    story.models["ann"].publish({road: 0.9})
    story.start("ann")
    story.run_until(lambda: story.status("ann").ready, 5)
    story.run(GRACE_S)
    asked = story.load(["bob", *keepers], [road], 4, 5)
    assert any(one.node for one in asked)
    assert not [one for one in asked if one.vouched and one.node == "low"]
    if boxes > ROSTER_HUBS:
        others = story.load(["bob"], [story.context(n) for n in range(20, 260, 6)], 20, 4)
        assert sum(one.outcome.reason == "unknown" for one in others) > 0.75 * len(others)


@any_seed
@pytest.mark.parametrize("cut_s", [3, 5, 8, 30])
def test_the_pleas_that_get_through_as_a_cut_ends_cost_no_lasting_label(seed, cut_s):
    town = Town(4, seed=seed)
    town.run(GRACE_S)
    heal = town.partition("bob")
    town.publish("bob", {ROAD: 0.99})
    town.run(cut_s)
    heal()
    town.run(GRACE_S)
    assert town.said_for(3, "f0") == {("bob", None)}


@any_seed
@pytest.mark.parametrize("idle_s", [0, 0.5, 1, 2])
def test_an_idle_phone_s_change_costs_no_label_whenever_it_last_ran(seed, idle_s):
    town = Town(1, seed=seed, links="none")
    town.run(idle_s)
    town.publish("bob", {SPARE: 0.6})
    town.run(2)
    assert town.says("f0", SPARE) == ("bob", None)


@any_seed
def test_a_stranger_s_calls_cost_no_label(seed):
    town = Town(4, seed=seed)
    wire, box = town.devices["cat"].router.parts.host.wire, town.devices["f0"].address
    for_another = wire.seal(town.devices["f1"].address, encode(Plea(town.network.city.zones)))
    assert for_another
    for _ in range(2 * int(GRACE_S)):
        wire.nudge(box, STRANDED)
        wire.tell(box, 0, for_another)
        town.run(0.5)
    assert town.said_for(3, "f0") == {("ann", None)}


def misses_a_label_in_heavy_loss(seed):
    town = Town(5, seed=seed)
    town.said_for(3, "bob")
    town.impair("bob", *town.all_boxes[1:], **HEAVY_LOSS)
    town.run(2.5)
    town.publish("bob", {ROAD: 0.95})
    town.run(GRACE_S + 0.02)
    vouched = [node for node, reason in map(town.says, town.keepers()) if reason is None]
    return not set(vouched) <= {"bob"}


@pytest.mark.long
@pytest.mark.parametrize("first", range(1, 601, 120))
def test_a_phone_and_four_of_five_boxes_lose_most_packets(first):
    """With no pleas, one seed in 60 lacked its label."""
    assert not list(filter(misses_a_label_in_heavy_loss, range(first, first + 120)))


@pytest.mark.long
def test_an_expert_with_changes_queued_loses_most_packets():
    """With one change in each resend, one seed in 14 lacked its label."""
    for seed in range(1501, 1561):
        story = poor_answers.town(seed, boxes=2)
        story.impair("ann", **HEAVY_LOSS)
        for n in range(12):
            story.publish("ann", {story.context(20 + n * 9): 0.5})
            story.run(0.2)
        story.publish("ann", {poor_answers.ROAD: 0.9})
        story.run(GRACE_S)
        asked = poor_answers.ask_for(story, "bob", 1.5)
        assert not any(one.vouched and one.node == "low" for one in asked), seed
