"""Each planted fault is named by one reply, or by one line of a box's log."""

import logging

import pytest

from bench.sick_boxes import SICKNESSES
from hivewise.api.outcomes import reply_to
from hivewise.cli.show import describe_reply
from hivewise.routing.params import GRACE_S, TRUST_S
from tests.deposits.town import ROAD, Town
from tests.sim.town import any_seed, entry_of

pytestmark = any_seed


@pytest.fixture
def log(caplog):
    caplog.set_level(logging.INFO, "hivewise.routing.hub.replica.zones")
    return caplog


def calm_town(seed, boxes=4):
    town = Town(boxes, seed=seed)
    town.run(2 * GRACE_S)
    assert not any(town.status(box).doubts for box in town.all_boxes)
    return town


def detail(town, asker, context=ROAD):
    return town.ask(asker, context, explain=True).outcome.detail


def test_a_box_that_is_cut_off_names_those_that_it_misses_and_then_the_cut(seed, log):
    town = calm_town(seed)
    log.clear()
    heal = town.partition("f0")
    town.run(GRACE_S)
    why = "it hears too few of the boxes, or some have a newer list (waiting for f1, f2, f3)"
    assert log.messages == [f"not vouching: {why}"]
    assert town.status("f0").doubts == {"no_quorum": why}
    assert detail(town, "f0") == f"f0: {why}"
    heal()
    town.run(2 * GRACE_S)
    assert log.messages[-1].startswith("not vouching: it was lately cut off")
    town.run(TRUST_S)
    assert log.messages[-1] == "vouching in all its zones"
    assert detail(town, "f0") is None


def test_a_box_that_has_restarted_says_so(seed, log):
    town = calm_town(seed)
    town.start("f2")
    town.run(2 * GRACE_S)
    assert log.messages[-1] == "not vouching: it has lately started"
    assert detail(town, "f2") == "f2: it has lately started"
    assert town.ask("f2", ROAD).outcome.detail == "it came from f2"


def test_after_a_power_cut_a_box_names_the_disks_that_it_waits_for(seed, log):
    town = calm_town(seed)
    town.kill(*town.all_boxes)
    town.start("f0")
    town.start("f1")
    town.run(TRUST_S + 2 * GRACE_S)
    why = "it is catching up on some zones (waiting for f2, f3)"
    assert log.messages[-1] == f"not vouching: {why}"
    assert detail(town, "f1") in (f"f0: {why}", f"f1: {why}")


def test_a_reply_names_the_expert_that_has_died(seed):
    town = calm_town(seed)
    town.publish("f3", {ROAD: 0.99})
    town.run(GRACE_S)
    town.kill("f3")
    town.run(GRACE_S)
    asked = town.ask("cat", ROAD, explain=True)
    assert asked.outcome.reason == "expert_lost"
    assert asked.outcome.detail.endswith(": it could not get the better answer that f3 offers")


@pytest.mark.long
def test_a_keeper_that_vouches_names_the_entry_that_was_cut_off(seed):
    town = calm_town(seed, 12)
    entry = town.others()[0]
    heal = town.partition(entry)
    town.run(GRACE_S)
    heal()
    town.run(GRACE_S)
    keeper, _, why = detail(town, entry).partition(": ")
    assert keeper in town.keepers() and not town.status(keeper).doubts
    assert why.endswith(f"lately out of touch with it (waiting for {entry})")


@pytest.mark.parametrize("sickness", ["stalling", "other-protocol"])
def test_keepers_that_lack_a_change_point_at_the_sick_box_that_has_it(seed, sickness):
    town = calm_town(seed)
    town.says()
    sick = entry_of(town, "cat")
    well = [box for box in town.all_boxes if box != sick]
    SICKNESSES[sickness](town, sick)
    town.run(GRACE_S)
    town.sever(["ann"], well)
    town.publish("ann", {ROAD: 0.99})
    town.run(2 * GRACE_S)
    assert detail(town, well[0]).endswith(f"(look first at {sick})")


def test_a_phone_that_was_cut_off_names_itself(seed):
    town = calm_town(seed)
    town.says()
    heal = town.partition("cat")
    town.run(2 * GRACE_S)
    heal()
    town.run(2 * GRACE_S)
    assert town.ask("cat", ROAD).outcome.detail.startswith("cat: it was lately cut off")


def test_the_times_of_the_hops_show_the_slow_link(seed):
    town = calm_town(seed, 12)
    asker = town.others()[0]
    town.impair(asker, delay_s=0.05)
    asked = town.ask(asker, ROAD, explain=True)
    first, last = asked.outcome.steps
    assert first.node == asker and first.ms == pytest.approx(1000 * asked.wait_s, abs=2)
    assert last.node in town.keepers() and last.ms < 5 and first.ms >= 50
    assert f"keeps the zone ({first.ms} ms)" in describe_reply(reply_to(1, asked.outcome))
