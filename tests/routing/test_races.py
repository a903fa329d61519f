"""Narrow interleavings that random schedules seldom reach."""

from itertools import pairwise

import pytest

from hivewise.lab.sim.story import Story, grid_city
from hivewise.routing.joining import FEW_HUBS
from hivewise.routing.line import holds
from hivewise.routing.messages import CatchUp, Confidences, Handover, Query
from hivewise.routing.peer import Peer
from tests.sim.town import named, road, town

EIGHT, NINE = Story.context(7, hour=8), Story.context(7, hour=9)
MANY = FEW_HUBS + 16
"""Enough fog boxes that a phone links to only some of them."""


@pytest.fixture
def withdrawal():
    """Two questions are merged at a keeper just as their only expert withdraws."""
    story = Story(Peer)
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
    _, asked = withdrawal
    assert [one.node for one in asked] == [None, None]
    assert [one.outcome.nearby[0] for one in asked] == [NINE & 255] * 2


def test_a_context_withdrawn_in_mid_query_is_answered_again_once_offered(withdrawal):
    story, _ = withdrawal
    story.publish("ann", {EIGHT: 0.8})
    story.run(2)
    assert story.ask("keeper", EIGHT).node == "ann"


def keepers(story, segment):
    zone = story.network.city.zone_of[segment]
    cards = (story.devices[fog].router.overlay.card for fog in named(story, "f"))
    return {card.name for card in cards if holds(card.span, zone)}


def test_a_runner_up_that_becomes_the_best_tells_every_keeper():
    story = town(fog=MANY, phones=0)
    for n in range(4):
        story.phone(f"p{n}", {EIGHT: 0.6}, relay=False)
    story.settle()
    wanted = keepers(story, 7)
    assert len(wanted) >= 3
    next_door = next(n for n in range(256) if len(keepers(story, n) & wanted) == 1)
    story.phone("learner", {EIGHT: 0.3, story.context(next_door): 0.5}, relay=False)
    story.run(40)
    assert 0 < len(wanted & set(story.status("learner").neighbours)) < 3
    story.publish("learner", {EIGHT: 0.95})
    story.run(10)
    firsts = [story.devices[fog].router.entries().get(EIGHT) for fog in named(story, "f")]
    assert [name for name in firsts if name] == ["learner"] * len(wanted)


def test_a_relay_that_leaves_in_mid_query_causes_no_second_visit():
    story = town(fog=MANY, phones=12, relay=False)
    story.phone("asker", relay=False)
    story.run(30)
    left = []

    def leave_on_forwarding(sender, _, message):
        if isinstance(message, Query) and sender != "asker" and message.id not in left:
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


def test_a_zone_is_kept_even_when_it_is_the_whole_map():
    story = Story(Peer, city=grid_city(2))
    for n in range(16):
        story.fog(f"f{n}")
        story.run(0.5)
    story.phone("ann", {story.context(1): 0.8}, relay=False)
    story.run(30)
    assert story.ask("f0", story.context(1)).node == "ann"


def test_a_new_keeper_allows_for_runners_up_as_long_as_they_may_hold_back():
    story = Story(Peer)
    story.fog("old")
    story.fog("new", start=False)
    experts = [f"p{n}" for n in range(4)]
    for name in experts:
        story.phone(name, {EIGHT: 0.9}, relay=False)
    story.settle()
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
    story = Story(Peer)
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
    story.run(5)
    assert not any(story.status(fog).gauges["zones_catching_up"] for fog in named(story, "f"))


@pytest.mark.parametrize("seed", range(8))
def test_an_expert_that_wakes_to_old_packets_still_finds_that_its_links_have_ended(seed):
    story = town(seed=seed, relay=False)
    story.pause("p4")
    story.load(["p5", "p6"], [road("p4")], 50, 12)
    story.resume("p4")
    story.run(2)
    assert story.ask("p0", road("p4")).node == "p4"


@pytest.mark.parametrize("cut_s", [8.5, 10, 11.5, 13, 20])
@pytest.mark.parametrize("seed", range(4))
def test_an_idle_asker_notices_a_cut_during_which_an_offer_rose_on_its_side(seed, cut_s):
    story = town(phones=0, seed=seed)
    story.phone("ann", {EIGHT: 0.5}, relay=False)
    for name in "asker", "learner":
        story.phone(name, {NINE: 0.3}, relay=False)
    story.run(60 + 1.3 * seed)
    heal = story.partition("asker", "learner")
    story.publish("learner", {EIGHT: 0.9})
    story.run(cut_s)
    heal()
    story.run(max(0, 10 - cut_s))
    for _ in range(20):
        asked = story.ask("asker", EIGHT)
        assert asked.node == "learner" or asked.outcome.reason is not None
    story.run(15)
    asked = story.ask("asker", EIGHT)
    assert asked.node == "learner" and not asked.degraded


def test_an_error_in_one_tick_does_not_end_the_ticking(monkeypatch):
    story = town(phones=0)
    gossip = story.devices["f0"].router.gossip
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(gossip, "tick", lambda: 1 / 0)
        story.run(1)
    ticks = []
    monkeypatch.setattr(gossip, "tick", lambda: ticks.append(story.now))
    story.status("f0")
    story.ask("f0", EIGHT)
    story.run(3)
    assert len(ticks) >= 10


def test_a_hub_that_floods_a_keeper_costs_it_bounded_work_and_memory():
    story = town(fog=2, phones=4, relay=False)
    zone, handovers = story.network.city.zone_of[0], []
    story.on_sent = lambda by, _, message: handovers.append((by, type(message)))

    def flood(messages):
        def send(router):
            for message in messages:
                router.overlay.neighbours["f0"].send(message)

        story.network.call(story.devices["f1"], send)
        story.run(3)

    claims = [(f"ghost{n}", 60_000, Confidences.of([(road("p0"), 100 + n)])) for n in range(900)]
    flood([Handover(zone, 0, claims)])
    near = story.devices["f0"].router.keeper.near
    assert near.doubted(road("p0")) == 999 and len(near.doubted_names()) <= 64
    flood([CatchUp([zone], only_if_sure=False)] * 1000)
    assert 0 < handovers.count(("f0", Handover)) < 150
    story.run(20)
    assert story.ask("p2", road("p1")).node == "p1"


def test_a_slow_retry_of_an_address_does_not_hold_up_an_urgent_dial():
    story = town(fog=1, phones=0)
    story.phone("ann", relay=False)
    address = story.phone("bob", relay=False, seeds=["f0"], start=False).address
    story.run(1)
    story.network.call(story.devices["ann"], lambda peer: peer.overlay.dial(address, pause_s=1e3))
    story.run(4)
    story.start("bob")
    story.network.call(story.devices["ann"], lambda peer: peer.overlay.dial(address))
    story.run(1)
    assert "bob" in story.status("ann").neighbours


@pytest.mark.parametrize("seeds", [["f3"], ["f3", "f0", "f1", "f2"]], ids=["hearsay", "seeds"])
@pytest.mark.parametrize("seed", range(3))
def test_a_first_link_across_a_healed_cut_carries_no_vouching(seed, seeds):
    story = town(fog=6, phones=6, seed=seed, relay=False)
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
    strangers = keepers(story, 7) - {"f3"}
    story.cut(["learner", "f3"], strangers)  # the asker is the first to reach them
    heal()
    asked = story.load(["asker"], [EIGHT], 20, 7)
    assert any(set(one.visits) & strangers for one in asked)
    assert all(one.node == "learner" or one.outcome.reason is not None for one in asked)


def servers(story, segment):
    zone = story.network.city.zone_of[segment]
    cards = (story.devices[fog].router.overlay.card for fog in named(story, "f"))
    return {card.name for card in cards if card and holds(card.serves, zone)}


@pytest.mark.parametrize("seed", range(3))
def test_on_a_short_line_a_zone_outlives_the_three_hubs_that_serve_it(seed):
    story = town(fog=24, phones=0, seed=seed)
    story.phone("ann", {EIGHT: 0.8}, relay=False)
    story.phone("asker", relay=False)
    story.run(30)
    doomed = servers(story, 7)
    assert len(doomed) == 3
    story.kill(*doomed)
    story.run(8)
    asked = story.ask("asker", EIGHT)
    assert asked.node == "ann" and not asked.degraded


def test_hubs_that_return_together_are_dialled_in_turn_and_cost_no_answers():
    story = town(fog=20, phones=0)
    for n in range(8):
        knows = {Story.context(segment): 0.8 for segment in range(n, 256, 8)}
        story.phone(f"p{n}", knows, relay=False, lease_s=0)
    story.run(20)
    away = named(story, "f")[4:16]
    story.kill(*away)
    story.run(25)
    for name in away:
        story.start(name)
    asked, links = [], [len(story.status("p0").neighbours)]
    for _ in range(12):
        asked += story.load(named(story, "p"), [Story.context(n) for n in range(256)], 100, 0.6)
        links.append(len(story.status("p0").neighbours))
    assert set(away) <= set(story.status("p0").neighbours)
    assert max(after - before for before, after in pairwise(links)) <= 5
    assert sum(one.node is not None for one in asked) >= 0.99 * len(asked)


@pytest.mark.parametrize("seed", range(2))
def test_newcomers_that_died_do_not_keep_an_expert_from_those_that_serve(seed):
    story = town(fog=30, phones=0, seed=seed, lease_s=0)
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
    story = Story(Peer)
    story.fog("old")
    story.fog("new", start=False)
    story.phone("ann", {EIGHT: 0.9}, relay=False)
    story.phone("bob", {EIGHT: 0.4}, relay=False)
    story.settle()
    story.kill("old")
    story.cut(["ann"], ["new"])
    story.phone("host", seeds=["new", "bob"], relay=False)
    story.start("new")
    story.run_until(lambda: story.status("new").gauges["zones_kept"], within_s=10)
    story.run(9)
    story.partition("ann")
    story.run(119)
    assert story.ask("bob", EIGHT).degraded
    story.run(6)
    assert not story.ask("bob", EIGHT).degraded
