"""Nodes find each other, and find each other again, with no help."""

from dataclasses import replace

import pytest

from hivewise.lab.sim.medium import NAT_EXPIRY_S
from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from tests.sim.town import SPARE, any_seed, both_ways, named, road, survey, town


def test_a_node_started_before_its_seed_is_not_ready_and_then_joins_unaided():
    story = Story(Peer)
    story.fog("seed", {SPARE: 0.8}, start=False)
    story.phone("early", dialable=False)
    story.run(60)
    assert not story.status("early").ready
    assert story.ask("early", SPARE).outcome.reason == "no_route"
    story.start("seed")
    story.run_until(lambda: story.status("early").ready, within_s=15)
    assert story.ask("early", SPARE).node == "seed"


@both_ways
def test_a_node_whose_seeds_are_all_gone_rejoins_through_the_peers_that_it_saved(deposit_s):
    story = town(fog=6, deposit_s=deposit_s)
    story.kill("f0", "f1", "f2")
    story.run(20)
    story.start("p5")
    story.run_until(lambda: story.status("p5").ready, within_s=5)
    assert survey(story, askers=["p5"]) >= 0.98
    assert survey(story, experts=["p5"]) >= 0.98


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize(
    "inside",
    [
        pytest.param("f0 f3 p0 p1 p2 p3 p4 p5 p6 p7", id="halves"),
        pytest.param("p5", id="one phone"),
        pytest.param("f3", id="one fog box"),
        pytest.param("f3 p0 p1 p2 p3 p4 p5 p6 p7 p8", id="no seed"),
        pytest.param("p0 p1 p2 p3 p4 p5 p6 p7", id="no seed and no fog box"),
    ],
)
@pytest.mark.long
@both_ways
def test_sides_merge_within_15_s_of_a_partition_in_which_they_forgot_each_other(inside, deposit_s):
    story, inside = town(deposit_s=deposit_s), inside.split()
    heal = story.partition(*inside)
    story.run(220)  # until links, offers and trust have all run out
    heal()
    story.run(15)
    within = [name for name in inside if name[0] == "p"]
    without = [name for name in named(story, "p") if name not in inside]
    assert survey(story, askers=inside, experts=without) >= 0.98
    assert survey(story, askers=without, experts=within) >= 0.98


@both_ways
def test_a_newcomer_at_an_old_address_is_not_taken_for_the_node_that_moved(deposit_s):
    story = town(deposit_s=deposit_s)
    old_address = story.devices["f3"].address
    story.kill("f3")
    story.move("f3")
    story.start("f3")
    story.fog("newcomer", start=False)
    story.move("newcomer", old_address)
    story.start("newcomer")
    story.run(15)
    for name in named(story, "f")[:3]:
        neighbours = story.status(name).neighbours
        assert neighbours.count("f3") == neighbours.count("newcomer") == 1
    assert survey(story) >= 0.98


@both_ways
def test_a_newcomer_at_an_expert_s_old_address_inherits_none_of_its_offers(deposit_s):
    story = town(deposit_s=deposit_s)
    old_address = story.devices["p3"].address
    story.move("p3")
    story.phone("newcomer", start=False)
    story.move("newcomer", old_address)
    story.start("newcomer")
    story.run(25)
    asked = story.load(["p0", "p1", "p2"], [road("p3")], 20, 3)
    assert {one.node for one in asked} == {"p3"}
    assert not any("newcomer" in one.visits for one in asked)
    entries = [one for device in story.devices.values() for one in device.router.entries().items()]
    assert "newcomer" not in [story.resolve(node, context) for context, node in entries]


@pytest.mark.sweep(quick_every=2)
@both_ways
def test_an_expert_behind_a_nat_is_reached_after_any_idle_time(deposit_s):
    story = town(relay=False, deposit_s=deposit_s)
    assert story.devices["p2"].nat is not None
    for idle_s in (NAT_EXPIRY_S - 1, NAT_EXPIRY_S + 1, 10 * NAT_EXPIRY_S):
        story.run(idle_s)
        asked = story.ask("f0", road("p2"))
        assert asked.node == "p2" and not asked.degraded


def test_a_listed_box_that_finds_no_other_is_a_hub_and_knows_what_it_is_missing():
    story = town(fog=2, phones=0)
    story.partition("f1")
    story.wipe("f1")
    story.run(10)
    status = story.status("f1")
    assert (status.role, status.gauges["hubs"], status.gauges["hubs_missing"]) == ("fog", 2, 1)


def test_a_phone_that_finds_no_hub_becomes_one_for_another():
    """It changes roles in the middle of a tick, which the compiled build once could not."""
    story = town(fog=15, phones=2)
    story.run(30)
    assert story.status("p0").role == "leaf"
    story.partition("p0", "p1")
    story.load(["p0", "p1"], [SPARE], 1, 40)
    assert "volunteer" in [story.status(name).role for name in ("p0", "p1")]
    assert survey(story) >= 0.98


@any_seed
def test_a_network_of_phones_forms_again_after_all_its_hubs_are_wiped(seed):
    story, seeds = Story(Peer, seed=seed), ["s0", "s1"]
    addresses = [story.phone(name, start=False).address for name in seeds]
    story.start("s0")
    for name in seeds:  # once it has been founded, every device has the same seeds
        story.devices[name].settings = replace(story.devices[name].settings, seeds=addresses)
    story.start("s1")
    for name in "p0", "p1":
        story.phone(name, {road(name): 0.8}, dialable=False)
    story.settle()
    for name in seeds:
        story.wipe(name)
    story.run(15)
    assert survey(story) >= 0.98


def test_a_phone_calls_again_when_a_seed_that_was_no_hub_yet_has_restarted():
    story = Story(Peer, links="none")
    story.fog("absent", start=False)
    story.phone("box", {SPARE: 0.8})  # it is not listed, and waits for its own seed
    story.phone("ann", dialable=False, seeds=["box"])
    story.run(1)
    assert story.status("ann").neighbours == ["box"] and not story.status("ann").ready
    story.wipe("box")
    story.start("absent")
    story.run_until(lambda: story.status("ann").ready, within_s=10)


def test_a_new_box_joins_through_a_seed_that_is_only_a_phone():
    story = town(fog=2, phones=1)
    story.add_box("new", {SPARE: 0.8}, seeds=["p0"])
    story.run_until(lambda: story.status("new").ready, within_s=5)
    story.run(10)
    assert story.ask("f0", SPARE).node == "new"
