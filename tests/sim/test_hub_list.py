"""Hubs are added, retired and lost, and every side still knows what it may vouch for."""

from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import Story
from hivewise.lab.sim.wire import SimWire
from hivewise.routing.greetings import Hello
from hivewise.routing.hub.membership.pinging import PINGS_A_SECOND
from hivewise.routing.interface import AlreadyInitialised
from hivewise.routing.messages import CheckIn
from hivewise.routing.params import (
    FULL_MESH,
    GRACE_S,
    PRESENT_S,
    SWEEP_S,
    TRUST_S,
)
from hivewise.routing.peer import Peer
from tests.sim.poor_answers import ROAD, ask_for, assert_poor_answers_are_labelled, town
from tests.sim.town import (
    any_seed,
    both_ways,
    listen,
    named,
    revoke,
    shares,
    vouched_for,
)

pytestmark = [any_seed, both_ways, pytest.mark.sweep(quick_every=3)]


def gauge(story, name, hubs):
    return {story.status(hub).gauges[name] for hub in hubs}


def test_a_box_that_is_busy_as_it_starts_becomes_a_hub(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=15)
    story.add_box("late")
    story.starve("late", stall_s=0.16, for_s=5)
    story.run(5)
    story.publish("late", {ROAD: 0.9})
    story.run(GRACE_S)
    assert story.status("late").role == "fog" and story.status("late").ready
    assert gauge(story, "hubs", named(story, "f")) == {16}
    assert shares(ask_for(story, "f0", 15))["late"] == 1


def test_boxes_that_are_enrolled_one_by_one_and_started_in_any_order_form_one_network(
    seed, deposit_s
):
    story, boxes = Story(Peer, seed=seed, deposit_s=deposit_s), [f"f{n}" for n in range(12)]
    for name in boxes:
        story.add_box(name, seeds=boxes[:1] if name != "f0" else [])
        story.kill(name)
    for name in story.random.sample(boxes, len(boxes)):
        story.start(name)
        story.run(1)
    story.settle()
    assert gauge(story, "hubs", boxes) == {12} and gauge(story, "hubs_missing", boxes) == {0}
    assert gauge(story, "list_number", boxes) == {12}


def test_a_box_that_was_added_while_an_expert_was_off_does_not_vouch_without_it(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=1)
    story.publish("ann", {ROAD: 0.9})
    story.leave("ann")
    story.run(2)
    story.add_box("new")
    story.run(187)
    ask_for(story, "bob", 10)
    story.partition("f0")
    story.run(5)
    story.start("ann")
    ask_for(story, "bob", GRACE_S)
    asked = ask_for(story, "bob", 45)
    assert "low" not in vouched_for(asked) and any(one.node for one in asked)


@pytest.mark.long
def test_volunteers_give_a_lone_box_no_quorum_however_long_the_cut(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=5, phones=10)
    story.publish("ann", {ROAD: 0.9})
    island = ["f4", "low", *[story.phone(f"v{n}").name for n in range(14)]]
    story.run(19)
    heal = story.partition(*island)
    story.run(290)
    assert vouched_for(ask_for(story, "bob", 20)) == {"ann"}
    story.partition("bob", *island)
    heal()
    assert_poor_answers_are_labelled(ask_for(story, "bob", 60))


@pytest.mark.long
def test_boxes_that_are_added_during_a_cut_give_the_small_side_no_quorum(seed, deposit_s):
    """Three of ten would be one. But a phone on the old list would know only one of them."""
    story = town(seed, deposit_s=deposit_s, boxes=8)
    for name in "new", "newer":
        story.fog(name, seeds=["f7"], late=True, start=False)
    story.kill("ann")
    story.partition("f7", "new", "newer", "low", "ann")
    story.start("new")
    story.start("newer")
    story.run(296 + GRACE_S)
    assert gauge(story, "hubs", ["f7"]) == {10}
    story.sever(["ann"], ["f7"])
    story.publish("ann", {ROAD: 0.9})
    story.start("ann")
    story.run(GRACE_S)
    assert_poor_answers_are_labelled(ask_for(story, "new", 10))


@pytest.mark.parametrize("stays", [True, False], ids=["reaches both sides", "changes sides"])
@pytest.mark.long
def test_boxes_that_are_retired_during_a_cut_still_count_as_a_side(seed, deposit_s, stays):
    """They have a quorum of their own list, so an expert that reaches them must tell them."""
    story = town(seed, deposit_s=deposit_s, boxes=8)
    near, far = ["f0", "f1", "f2", "f6", "f7"], ["f3", "f4", "f5"]
    story.publish("f5", {ROAD: 0.5})
    story.sever(near, far)
    mend = story.sever(["ann"], far)
    for name in far:
        story.retire(name, via="f0")
    story.run(296 + GRACE_S)
    assert gauge(story, "hubs", near) == {5} and gauge(story, "hubs", far) == {8}
    story.start("ann")
    story.publish("ann", {ROAD: 0.9})
    story.run(GRACE_S)
    mend()
    if not stays:
        story.sever(["ann"], near)
    story.run(GRACE_S)
    asked = story.load(far, [ROAD], 4, 20)
    assert vouched_for(asked) <= {"ann"} and all(one.node for one in asked)


def test_one_box_of_three_that_is_retired_during_a_cut_is_found_by_an_expert(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=3)
    story.phone("best", {ROAD: 0.3}, dialable=False, seeds=["f0"])
    story.settle()
    heal = story.partition("f2", "low")
    story.retire("f2", via="f0")
    story.run(200)
    story.partition("f2", "low", "best")
    heal()
    story.publish("best", {ROAD: 0.9})
    story.run(15)
    assert shares(ask_for(story, "f2", 30))["best"] == 1


def test_a_phone_that_has_met_only_a_wiped_box_on_an_island_is_not_ready(seed, deposit_s):
    """It knows of no side that can vouch, so its offers could not come to one."""
    story = town(seed, deposit_s=deposit_s, boxes=5)
    story.phone("new", {ROAD: 0.9}, dialable=False, seeds=["f0"], start=False)
    heal = story.partition("f0", "new")
    story.wipe("f0")
    story.start("new")
    story.run(30)
    assert story.status("new").neighbours == ["f0"] and not story.status("new").ready
    heal()
    story.run_until(lambda: story.status("new").ready, within_s=GRACE_S)
    story.run(2)
    assert shares(ask_for(story, "f1", 2))["new"] == 1


def test_a_new_phone_goes_on_to_another_seed_if_its_first_knows_no_other_hub(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=8)
    story.sever(["f1"], [name for name in named(story, "f") if name != "f1"])
    story.wipe("f1")
    new = [story.phone(f"n{n}", dialable=False).name for n in range(12)]
    story.run_until(lambda: all(story.status(name).ready for name in new), within_s=5)


@pytest.mark.long
def test_an_asker_trusts_no_hub_whose_list_is_forgotten(seed, deposit_s):
    """Once the authority has dropped that list, the other side has a supermajority without it."""
    story = town(seed, deposit_s=deposit_s, boxes=8)
    authority, far = story.network.authority, named(story, "f")[:3]
    story.publish("f0", {ROAD: 0.5})
    heal = story.partition(*far, "low")
    for name in far:
        story.retire(name, via="f7")
    contents = authority.current.contents.forgetting(authority.current.number)
    authority._issue(replace(contents, number=contents.number + 1))
    story.hand_list("f7")
    story.publish("ann", {ROAD: 0.9})
    story.run(296)
    assert vouched_for(ask_for(story, "bob", 15)) == {"ann"}
    story.partition(*far, "low", "bob")
    heal()
    asked = ask_for(story, "bob", 15)
    assert any(one.node for one in asked) and vouched_for(asked) <= {"ann"}


def test_sides_with_different_lists_agree_after_the_heal_and_vouch_again(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=8)
    story.fog("new", seeds=["f7"], late=True, start=False)
    heal = story.partition("f5", "f6", "f7", "new", "ann")
    story.start("new")
    story.kill("f4")
    story.retire("f4", via="f0", switched_off=True)
    story.publish("ann", {ROAD: 0.9})
    story.run(30)
    heal()
    story.run(GRACE_S)
    boxes = [*named(story, "f")[:4], "f5", "f6", "f7", "new"]
    assert gauge(story, "hubs", boxes) == {8} and gauge(story, "hubs_missing", boxes) == {0}
    assert shares(story.load(["bob", *boxes], [ROAD], 4, 10))["ann"] == 1
    story.run(TRUST_S)
    assert all(one.vouched for one in story.load(boxes, [ROAD], 4, 10))


@pytest.mark.parametrize("revoked", [False, True], ids=["dead", "revoked"])
def test_one_dead_box_in_four_labels_nothing_and_keeps_no_phone_awake(seed, deposit_s, revoked):
    story, packets = town(seed, deposit_s=deposit_s, boxes=4), []
    story.devices["low"].on_packet = packets.append
    story.run(40)
    story.kill("f3")
    if revoked:
        story.retire("f3", via="f0")
        revoke(story, "f3", at="f0")
    story.run(160)
    packets.clear()
    said = listen(story)
    for _ in range(3):
        story.run(40)
        assert story.ask("bob", ROAD).vouched
    check_ins = Counter(to for by, to, one in said if by == "low" and isinstance(one, CheckIn))
    # A live phone keeps its radio awake. In doubt it would check in with one hub 60 times.
    assert 0 < (len(packets) if deposit_s else max(check_ins.values())) < 40
    assert gauge(story, "hubs_missing", ["f0", "f1", "f2"]) == {0 if revoked else 1}


@pytest.mark.long
def test_retired_boxes_do_not_return_with_a_box_that_was_away(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=16)
    story.leave("f15")
    for name in named(story, "f")[10:15]:
        story.run(5)
        story.leave(name)
        story.retire(name, via="f0", switched_off=True)
    story.run(30)
    story.start("f15")
    story.run(30)
    boxes = [*named(story, "f")[:10], "f15"]
    assert gauge(story, "hubs", boxes) == {11} and gauge(story, "hubs_missing", boxes) == {0}
    story.run(TRUST_S)
    story.ask("bob", ROAD)  # its homes may be among those that have gone
    story.run(60)
    assert story.ask("bob", ROAD).vouched


@pytest.mark.parametrize("box", ["f4", "f7"], ids=["a middle seat", "the last seat"])
def test_a_retired_box_that_still_runs_is_an_expert_like_any_phone(seed, deposit_s, box):
    story = town(seed, deposit_s=deposit_s, boxes=8)
    story.publish(box, {ROAD: 0.9})
    story.retire(box, via="f0")
    others = [name for name in named(story, "f") if name != box]
    assert "low" not in vouched_for(story.load(others, [ROAD], 4, 30)[40:])
    assert story.status(box).role == "leaf"
    assert vouched_for(ask_for(story, "bob", 5)) == {box}


def test_labels_end_after_every_hub_has_lost_power(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=4)
    story.kill(*named(story, "f"))
    story.run(5)
    for name in named(story, "f"):
        story.start(name)
    assert_poor_answers_are_labelled(ask_for(story, "f0", GRACE_S))
    story.run(296 - GRACE_S)
    assert all(one.vouched for one in story.load(["bob", *named(story, "f")], [ROAD], 4, 5))


@pytest.mark.parametrize("hub", ["f0", "f1"], ids=["the same hub", "another"])
def test_a_second_init_is_refused_though_every_hub_has_restarted(seed, deposit_s, hub):
    story = town(seed, deposit_s=deposit_s, boxes=2)
    story.publish("ann", {ROAD: 0.9})
    story.run(GRACE_S)
    story.partition("ann")
    for name in "f0", "f1":
        story.start(name)
    with pytest.raises(AlreadyInitialised):
        story.network.call(story.devices[hub], lambda router: router.init())
    asked = ask_for(story, hub, 35)
    assert any(one.node for one in asked) and not vouched_for(asked)


@pytest.mark.long
def test_a_second_init_on_a_wiped_box_excuses_nothing_once_it_meets_the_others(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=8)
    half = ["f4", "f5", "f6", "f7"]
    heal = story.partition(*half, "ann")
    story.publish("ann", {ROAD: 0.9})
    story.run(296 + GRACE_S)
    story.kill(*half)
    story.partition("ann")
    heal()
    story.wipe("f7")
    story.network.call(story.devices["f7"], lambda router: router.init())
    assert_poor_answers_are_labelled(ask_for(story, "f7", 35))


@pytest.mark.long
def test_the_first_init_hides_no_offer_in_a_network_of_phones(seed, deposit_s):
    story, best = Story(Peer, seed=seed, deposit_s=deposit_s), {}
    roads = [story.context(segment) for segment in range(0, 256, 4)]
    for n in range(40):
        knows = {road: story.random.randrange(200, 900) / 1000 for road in roads[n % 5 :: 5]}
        story.phone(f"p{n}", knows, capacity=story.random.choice([200, 400, 1000]))
        best |= {road: max(best.get(road, 0), offer) for road, offer in knows.items()}
    story.run_until(lambda: all(story.status(name).settled for name in story.devices), 60, 0.5)
    story.init()
    phones = named(story, "p")
    asked = []
    for _ in range(1200):
        road = story.random.choice(roads)
        asked.append((road, story.send(story.random.choice(phones), road)))
        story.run(1 / 400)
    story.run(0.4)
    vouched = [(road, one.outcome.answer) for road, one in asked if one.vouched]
    assert len(vouched) > len(asked) / 2
    assert all(answer.estimate.confidence >= 0.9 * best[road] for road, answer in vouched)


@pytest.mark.long
def test_a_box_that_only_one_other_can_reach_is_found_among_many_dead_ones(
    seed, deposit_s, monkeypatch
):
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.boxes(names := [f"f{n}" for n in range(FULL_MESH + 2)])
    story.settle()
    lone, mesh = names[-1], story.devices[names[-1]].router.role.mesh
    seat_of = mesh.directory.seating.seat_of
    far = [name for name in names[3:-1] if not mesh.linking.wanted >> seat_of[name] & 1]
    story.kill(*far[:30])
    for bridge in far[30:33]:
        mend = story.sever([lone], [name for name in names[:-1] if name != bridge])
        story.run(PRESENT_S + 1)
        story.run_until(lambda: mesh.hearing.has_most(mesh._agenda.now), within_s=SWEEP_S + 1)
        mend()
    story.partition(lone)
    story.run(GRACE_S)
    pinged = defaultdict(list)
    monkeypatch.setattr(SimWire, "knock", lambda wire, to: pinged[wire.station.name].append(to))
    story.run(seconds := SWEEP_S + 0.2)
    assert set(pinged[lone]) >= {story.devices[name].address for name in far}
    usual = PINGS_A_SECOND * (seconds + 0.5)
    assert len(pinged.pop(lone)) <= usual + 1.25 * len(names)
    assert max(map(len, pinged.values())) <= usual, "the others do not sweep"


def test_a_phone_brings_its_list_to_a_box_that_was_enrolled_before_the_others(seed, deposit_s):
    """The first box has never met the rest, so it would take itself for the whole network."""
    story = town(seed, deposit_s=deposit_s, boxes=1)
    later = [story.fog(f"f{n}", late=True, start=False) for n in range(1, 8)]
    story.network.authority.found(["f0", *[box.name for box in later]])
    assert story.status("f0").gauges["steady"]
    story.phone("new", dialable=False, seeds=["f0"])
    story.run(GRACE_S)
    assert story.status("f0").gauges["list_number"] == story.network.authority.current.number
    assert_poor_answers_are_labelled(ask_for(story, "new", 5))


def test_hubs_do_not_keep_calling_a_seed_that_is_no_hub(seed, deposit_s):
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.fog("f0")
    story.phone("rider", relay=False)
    story.boxes((f"f{n}" for n in range(1, 9)), seeds=["f0", "rider"])
    story.settle()
    story.run(GRACE_S)
    said = listen(story)
    story.run(60)
    hellos = [to for by, to, message in said if by == "rider" and isinstance(message, Hello)]
    assert len(hellos) <= bool(deposit_s)  # its own check-in
