"""Narrow interleavings that random schedules seldom reach."""

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import Story, grid_city
from hivewise.model.context import SLOT_MASK
from hivewise.routing.hub.messages import Changes, Passed, Post, Pull, Store
from hivewise.routing.hub.storage.packing import pack
from hivewise.routing.messages import Deposit, Question
from hivewise.routing.params import GRACE_S, TRUST_S
from hivewise.routing.peer import Peer
from hivewise.routing.records import LIVE_S
from tests.deposits.operator import declare_lost
from tests.sim.town import (
    any_seed,
    both_ways,
    entry_of,
    keepers,
    listen,
    named,
    road,
    shares,
    tell,
    town,
    vouched_for,
)

EIGHT, NINE = Story.context(7, hour=8), Story.context(7, hour=9)


def found_without_receipts(story):
    """With half of the listed boxes away, no phone ever settles."""
    story.run(5)
    story.init()
    story.run(2)


@pytest.fixture
def withdrawal():
    """Two questions are merged at a keeper just as their only expert withdraws."""
    story = Story(Peer, deposit_s=0)
    story.fog("keeper")
    story.phone("ann", {EIGHT: 0.8}, relay=False)
    story.phone("bob", {NINE: 0.8}, relay=False)
    story.settle()
    asked = [story.send("keeper", EIGHT) for _ in range(2)]
    story.run(0.001)
    story.publish("ann", {EIGHT: 0})
    story.run(2)
    return story, asked


def test_a_merged_question_is_never_answered_from_another_hour(withdrawal):
    story, asked = withdrawal
    assert [one.node for one in asked] == [None, None]
    assert story.ask("keeper", EIGHT).outcome.nearby[0] == NINE & SLOT_MASK


def test_a_context_withdrawn_in_mid_query_is_answered_again_once_offered(withdrawal):
    story, _ = withdrawal
    story.publish("ann", {EIGHT: 0.8})
    story.run(2)
    assert story.ask("keeper", EIGHT).node == "ann"


@pytest.mark.long
@both_ways
def test_a_relay_that_leaves_in_mid_query_causes_no_second_visit(deposit_s):
    story = town(fog=24, phones=12, relay=False, deposit_s=deposit_s)
    story.phone("asker", relay=False)
    story.run(30)
    left = []

    def leave_on_forwarding(sender, _, message):
        if isinstance(message, Passed) and sender != "asker" and message.id not in left:
            left.append(message.id)
            story.network.at(story.now, lambda: story.leave(sender))

    story.on_sent = leave_on_forwarding
    for phone in named(story, "p"):
        asked = story.ask("asker", road(phone))
        story.run(8)
        assert len(set(asked.visits)) == len(asked.visits)
    assert left


def test_a_resend_that_waits_out_a_pause_is_still_known_for_a_repeat():
    story = Story(Peer, links="none")
    story.fog("keeper", {EIGHT: 0.8})
    story.phone("asker", relay=False, lease_s=0)
    story.settle()
    for step in range(40):  # so that some pauses begin just after the keeper has tidied up
        story.run(5.3 + 0.01 * step)
        mend = story.cut(["keeper"], ["asker"])
        asked = story.send("asker", EIGHT)
        story.run(0.15)
        story.pause("keeper")
        mend()
        story.run(5.6)
        story.resume("keeper")
        assert asked.visits == ["asker", "keeper"]


def test_a_resend_that_is_read_after_its_query_is_forgotten_is_dropped():
    story = town(fog=1, phones=2, relay=False, links="none")
    said = listen(story)
    asked = story.ask("p0", road("p1"))
    resend = next(message for *_, message in said if isinstance(message, Question))
    story.run(12)
    story.devices["f0"].agenda.waited_s = 12
    tell(story, "p0", "f0", resend)
    story.run(1)
    assert asked.visits.count("f0") == 1


@pytest.mark.sweep(quick_every=2)
@both_ways
def test_a_zone_is_kept_even_when_it_is_the_whole_map(deposit_s):
    story = Story(Peer, city=grid_city(2), deposit_s=deposit_s)
    for n in range(16):
        story.fog(f"f{n}")
        story.run(0.5)
    story.phone("ann", {story.context(1): 0.8}, relay=False)
    story.run(30)
    assert story.ask("f0", story.context(1)).node == "ann"


def test_a_new_keeper_allows_for_runners_up_as_long_as_they_may_hold_back():
    story = Story(Peer, deposit_s=0)
    story.fog("old")
    story.fog("new", start=False)
    experts = [f"p{n}" for n in range(6)]
    for name in experts:
        story.phone(name, {EIGHT: 0.9}, relay=False)
    found_without_receipts(story)
    story.run(45)
    story.phone("runner-up", {EIGHT: 0.8}, relay=False)
    story.phone("novice", {EIGHT: 0.2}, relay=False)
    story.run(3)
    story.kill("old", *experts)
    story.phone("host", seeds=["new", "novice"], relay=False)
    story.start("new")
    for _ in range(90):
        story.run(2)
        asked = story.ask("novice", EIGHT)
        assert asked.node == "runner-up" or asked.outcome.reason is not None
    assert asked.node == "runner-up"


def test_wiped_seeds_that_found_a_network_apart_spread_no_false_certainty():
    story = Story(Peer, deposit_s=0)
    story.fog("f0", seeds=[])
    story.fog("f1")
    story.run(1)
    story.fog("f2")
    story.phone("ann", {EIGHT: 0.9}, relay=False)
    story.phone("bob", {EIGHT: 0.4}, relay=False)
    story.run(30)
    story.partition("ann")
    story.kill("f2")
    heal = story.partition("f0", "f1")
    story.wipe("f0")
    story.wipe("f1")
    story.run(8)
    heal()
    story.start("f2")
    story.run(15)
    asked = story.ask("bob", EIGHT)
    assert asked.node == "bob" and asked.degraded


def test_a_restart_in_a_young_network_makes_no_keeper_start_over():
    story = town()
    story.start("p0")
    for _ in range(80):
        story.run(0.1)
        assert not any(story.status(fog).gauges["zones_catching_up"] for fog in named(story, "f"))


@any_seed
def test_an_expert_that_wakes_to_old_packets_still_finds_that_its_links_have_ended(seed):
    story = town(seed=seed, relay=False, deposit_s=0)
    story.pause("p4")
    story.load(["p5", "p6"], [road("p4")], 50, 12)
    story.resume("p4")
    story.run(2)
    assert story.ask("p0", road("p4")).node == "p4"


@pytest.mark.sweep(quick_every=7)
@pytest.mark.parametrize("cut_s", [8.5, 10, 11.5, 13, 20])
@any_seed
@both_ways
def test_an_asker_notices_a_cut_after_its_last_question_during_which_an_offer_rose(
    seed, cut_s, deposit_s
):
    story = town(phones=0, seed=seed, deposit_s=deposit_s)
    story.phone("ann", {EIGHT: 0.5}, relay=False)
    for name in "asker", "learner":
        story.phone(name, {NINE: 0.3}, relay=False)
    story.run(60 + 1.3 * seed)
    story.ask("asker", EIGHT)
    story.run(story.random.uniform(0, 20))
    heal = story.partition("asker", "learner")
    story.publish("learner", {EIGHT: 0.9})
    story.run(cut_s)
    heal()
    story.run(max(0, 10 - cut_s))
    assert vouched_for([story.ask("asker", EIGHT) for _ in range(20)]) <= {"learner"}
    story.run(15)
    assert story.ask("asker", EIGHT).node == "learner"
    story.run(TRUST_S)
    assert vouched_for(story.load(["asker"], [EIGHT], 5, 2)) == {"learner"}


@pytest.mark.parametrize("name", ["f0", "p0"])
@both_ways
def test_an_error_in_one_tick_does_not_end_the_ticking(name, deposit_s):
    story = town(fog=2, phones=1, relay=False, deposit_s=deposit_s)

    def fail(sender, *_):
        if sender == name:
            raise ZeroDivisionError

    story.on_sent = fail
    with pytest.raises(ZeroDivisionError):
        story.run(10)
    story.on_sent = None
    story.run(100)
    asked = story.ask("f0", road("p0"))
    assert asked.node == "p0" and asked.vouched


def test_a_hub_that_floods_a_keeper_costs_it_bounded_work_and_memory():
    story = town(fog=2, phones=4, relay=False, deposit_s=0)
    said, usual = listen(story), story.status("f0").gauges["records_kept"]
    story.publish("p0", {road("p0"): 0.7})
    story.run(GRACE_S)
    (record, _), *_ = next(one for _, _, one in said if isinstance(one, Deposit)).records
    posts = [one for by, _, one in said if by == "f1" and isinstance(one, Post)]
    pull = next(post for post in posts if isinstance(post.body, Pull))
    said.clear()
    tell(story, "f1", "f0", *[pull] * 1000)
    story.run(3)
    bodies = [(by, type(getattr(message, "body", None))) for by, _, message in said]
    assert 0 < bodies.count(("f0", Changes)) < 150
    boast = replace(record, offers=[replace(record.offers[0], confidence=900)])
    ghosts = [(pack(replace(boast, node=f"ghost{n}")), int(1000 * LIVE_S)) for n in range(900)]
    tell(story, "f1", "f0", replace(pull, body=Store(ghosts, 0)))
    story.run(3)
    assert story.ask("f0", road("p0")).outcome.reason is not None
    assert story.ask("p2", road("p1")).node == "p1"
    story.run(LIVE_S + 10)
    assert story.status("f0").gauges["records_kept"] == usual


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("seeds", [["f3"], ["f3", "f0", "f1", "f2"]], ids=["hearsay", "seeds"])
@any_seed
@both_ways
def test_a_first_link_across_a_healed_cut_carries_no_vouching(seed, seeds, deposit_s):
    story = town(fog=6, phones=6, seed=seed, relay=False, deposit_s=deposit_s)
    story.phone("ann", {EIGHT: 0.5}, relay=False)
    story.phone("learner", {EIGHT: 0.9}, relay=False, seeds=["f3"], start=False)
    story.phone("asker", relay=False, lease_s=0, seeds=seeds, start=False)
    story.run(10)
    heal = story.partition("f3", "asker", "learner")
    story.run(15)
    story.start("learner")
    story.start("asker")
    story.run(20)
    assert story.ask("asker", EIGHT).node == "learner"
    strangers = set(keepers(story, EIGHT)) - {"f3"}
    story.cut(["learner", "f3"], strangers)  # the asker is the first to reach them
    heal()
    asked = story.load(["asker"], [EIGHT], 20, 7)
    assert any(set(one.visits) & strangers for one in asked)
    assert all(one.node == "learner" or one.outcome.reason is not None for one in asked)


@any_seed
@both_ways
@pytest.mark.long
def test_a_zone_outlives_any_three_of_its_keepers(seed, deposit_s):
    story = town(fog=24, phones=0, seed=seed, deposit_s=deposit_s)
    story.phone("ann", {EIGHT: 0.8}, relay=False)
    story.phone("asker", relay=False)
    story.run(30)
    story.kill(*story.random.sample(keepers(story, EIGHT), 3))
    story.run(8)
    asked = story.ask("asker", EIGHT)
    assert asked.node == "ann" and not asked.degraded


@any_seed
@pytest.mark.long
@both_ways
def test_newcomers_that_died_do_not_keep_an_expert_from_those_that_serve(seed, deposit_s):
    story = town(fog=30, phones=0, seed=seed, lease_s=0, deposit_s=deposit_s)
    contexts = [Story.context(segment) for segment in range(0, 256, 2)]
    story.phone("ann", dict.fromkeys(contexts, 0.5), relay=False)
    story.phone("bob", dict.fromkeys(contexts, 0.3), relay=False)
    story.run(15)
    newcomers = [story.fog(f"n{n}", lease_s=0).name for n in range(60)]
    story.run(2.5)
    story.kill(*newcomers[:20])
    story.publish("bob", dict.fromkeys(contexts, 0.9))
    story.run(6)
    asked = [story.send(name, context) for name in newcomers[20:] for context in contexts[::2]]
    story.run(1)
    assert not any(one.node == "ann" and not one.degraded for one in asked)


def test_a_new_keeper_allows_for_an_expert_that_is_cut_off_before_it_can_offer():
    story = Story(Peer, deposit_s=0)
    story.fog("old")
    story.fog("new", start=False)
    story.phone("ann", {EIGHT: 0.9}, relay=False)
    story.phone("bob", {EIGHT: 0.4}, relay=False)
    found_without_receipts(story)
    story.kill("old")
    story.cut(["ann"], ["new"])
    story.phone("host", seeds=["new", "bob"], relay=False)
    story.start("new")
    story.run_until(lambda: story.status("new").gauges.get("zones_kept"), within_s=10)
    story.run(9)
    story.partition("ann")
    story.run(119)
    assert story.ask("bob", EIGHT).degraded
    declare_lost(story, "new")  # it has never met a whole table
    story.run(296 - 119)
    assert vouched_for(story.load(["bob"], [EIGHT], 5, 1)) == {"bob"}


@any_seed
def test_a_box_is_answered_while_it_becomes_a_hub(seed):
    story = town(fog=4, phones=0, seed=seed)
    roads = [Story.context(segment) for segment in range(256)]
    story.publish("f0", dict.fromkeys(roads, 0.8))
    story.run(1)
    story.add_box("ann")
    story.run_until(lambda: story.status("ann").gauges["hub_links"] == 4, within_s=2, step_s=0.001)
    asked = story.load(["ann"], roads, 100, 1)
    assert shares(asked)["f0"] >= 0.98


@any_seed
@both_ways
def test_a_keeper_that_missed_deliveries_but_no_heartbeats_is_not_given_up(seed, deposit_s):
    story = town(fog=4, phones=0, seed=seed, deposit_s=deposit_s)
    story.phone("ann", {EIGHT: 0.5}, relay=False)
    story.settle()
    said = listen(story)
    story.network.drops = lambda *_: bool(said) and isinstance(said.pop()[2], Post)
    story.publish("f0", {EIGHT: 0.9})
    story.run(12)
    story.network.drops = None
    story.run(5)
    assert vouched_for(story.load(named(story, "f"), [EIGHT], 20, 1)) == {"f0"}


@any_seed
@both_ways
@pytest.mark.long
def test_a_keeper_with_nobody_to_catch_up_from_labels_what_it_may_lack(seed, deposit_s):
    """Its contact is unbroken, so only its tenure says that it may lack an offer."""
    story = town(fog=12, phones=0, seed=seed, deposit_s=deposit_s)
    story.phone("ann", {EIGHT: 0.9}, relay=False)
    story.phone("bob", {EIGHT: 0.4}, relay=False)
    story.run(20)
    story.partition("ann")
    story.kill(*keepers(story, EIGHT), entry_of(story, "ann"))
    asked = story.load(["bob"], [EIGHT], 2, 115)
    assert shares(asked)["bob"] == 1 and not vouched_for(asked)


def test_an_expert_that_failed_is_waited_for_once_it_is_heard_again():
    story = town(fog=1, phones=2, relay=False, links="none", deposit_s=0)
    story.pause("p1")
    assert story.ask("f0", road("p1")).node is None
    story.run(2)
    story.resume("p1")
    story.run(2)
    assert story.ask("f0", road("p1")).node == "p1"


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("stall_s", [0.1, 1.0])
@any_seed
@both_ways
def test_a_starved_expert_still_leaves_homes_that_are_cut_off(seed, stall_s, deposit_s):
    story = town(fog=8, phones=0, seed=seed, deposit_s=deposit_s)
    story.phone("ann", {EIGHT: 0.5}, relay=False)
    story.phone("bob", {NINE: 0.5}, relay=False)
    story.run(40)
    homes = story.status("bob").neighbours
    story.starve("bob", stall_s=stall_s, for_s=30)
    story.run(1)
    story.partition(*homes)
    story.publish("bob", {EIGHT: 0.9})
    story.run(10)
    others = [name for name in named(story, "f") if name not in homes]
    assert "ann" not in vouched_for(story.load(others, [EIGHT], 10, 5))
