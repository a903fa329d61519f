"""Queries end once and in time, and tables learn the right lessons from what goes wrong."""

import time
from collections import Counter
from itertools import count, pairwise

import pytest

from hivewise.lab.sim.story import Story, grid_city
from hivewise.pki.certs import MAX_NAME_BYTES
from hivewise.routing.hub.messages import Carried, Passed
from hivewise.routing.interface import LONGEST_LEASE_S, MAX_HOP_LIMIT
from hivewise.routing.messages import Ask, Question, Reply
from hivewise.routing.params import HOMES, TRUST_S
from hivewise.routing.peer import Peer
from tests.sim.town import (
    SPARE,
    any_seed,
    both_ways,
    entry_of,
    keepers,
    links_of,
    listen,
    named,
    road,
    shares,
    survey,
    town,
    visit_share,
    vouched_for,
)

HUB_TROUBLES = {"slow": {"delay_s": 0.13}, "lossy": {"loss": 0.3}}


@pytest.fixture(params=[True, False], ids=["phones relay", "fog only"])
def live(request):
    """No leases or deposits, so that every question reaches an expert."""
    return {"lease_s": 0, "relay": request.param, "deposit_s": 0}


@pytest.fixture(params=[0, LONGEST_LEASE_S], ids=["live", "deposits"])
def plain(request):
    return {"lease_s": 0, "deposit_s": request.param}


def favourite_hub(story, asker, context):
    """The hub that its questions go to first."""
    story.load([asker], [context], 20, 5)
    asked = story.load([asker], [context], 20, 2)
    hub = Counter(one.visits[1] for one in asked).most_common(1)[0][0]
    assert hub != asked[0].node
    return hub


def far_apart(story):
    """An asker and an expert, neither of which keeps the expert's road."""
    phones = [name for name in named(story, "p") if story.devices[name].nat is None]
    expert = next(name for name in phones[3:] if name not in keepers(story, road(name)))
    return next(name for name in phones if name not in keepers(story, road(expert))), expert


@pytest.mark.parametrize("hop", [0, 1, -1], ids=["asker", "hub", "expert"])
def test_a_hop_frozen_in_mid_query_costs_no_reply_and_its_late_answer_is_dropped(live, hop):
    story = town(**live)
    story.ask("p0", road("p4"))
    asked = story.send("p0", road("p4"))
    story.run_until(lambda: "p4" in asked.visits or 0 <= hop < len(asked.visits), 0.4, 0.0005)
    frozen = asked.visits[hop]
    story.pause(frozen)
    story.run(0.4)
    assert asked.wait_s < 0.4
    reply = asked.outcome
    story.resume(frozen)
    story.run(5)  # a second reply, or a second visit, would raise here
    assert asked.outcome is reply
    assert story.ask("p0", road("p4")).node == "p4"


@pytest.mark.parametrize("lost", range(4))
@pytest.mark.sweep(quick_every=5)
def test_losing_any_one_packet_of_a_query_costs_neither_the_answer_nor_a_neighbour(live, lost):
    story = town(links="none", **live)
    story.load(["p0"], [road("p4")], 1, 10)
    said, packets = listen(story), count()

    def drops(*_):
        of_query = said and isinstance(said.pop()[2], Question | Passed | Carried | Ask | Reply)
        said.clear()
        return of_query and next(packets) == lost

    story.network.drops = drops
    asked = story.ask("p0", road("p4"))
    assert asked.node == "p4" and next(packets) > lost
    hops = list(pairwise(asked.visits))
    links = [links_of(story, one)[other] for hop in hops for one, other in (hop, hop[::-1])]
    story.run(10)
    assert all(link.usable for link in links)


def test_a_silent_favourite_loses_its_queries_at_once(plain):
    story = town(HOMES, **plain)
    asker, expert = far_apart(story)
    story.pause(favourite_hub(story, asker, road(expert)))
    asked = story.load([asker], [road(expert)], 5, 4)
    assert shares(asked[3:])[expert] == 1


@pytest.mark.parametrize("trouble", HUB_TROUBLES.values(), ids=HUB_TROUBLES)
def test_a_slow_or_lossy_hub_is_routed_around(plain, trouble):
    story = town(HOMES, **plain)
    asker, expert = far_apart(story)
    hub = favourite_hub(story, asker, road(expert))
    story.impair(hub, **trouble)
    story.load([asker], [road(expert)], 20, 5)
    asked = story.load([asker], [road(expert)], 20, 10)
    assert visit_share(asked, hub) < 0.2
    assert shares(asked)[expert] >= 0.95


@pytest.mark.parametrize("trouble", ["silent", *HUB_TROUBLES])
@any_seed
@pytest.mark.sweep(quick_every=5)
def test_the_nearest_hub_is_returned_to_once_it_recovers(seed, plain, trouble):
    """Among equal hubs an asker has no lasting favourite, so all but one are further off."""
    story = town(HOMES, seed=seed, **plain)
    asker, expert = far_apart(story)
    hub = favourite_hub(story, asker, road(expert))

    def share_after(seconds):
        story.load([asker], [road(expert)], 20, seconds)
        return visit_share(story.load([asker], [road(expert)], 20, 10), hub)

    story.impair(*set(story.devices) - {asker, hub, expert}, delay_s=0.045)
    assert share_after(10) > 0.5
    if trouble == "silent":
        story.pause(hub)
        story.load([asker], [road(expert)], 5, 4)
        story.resume(hub)
    else:
        story.impair(hub, **HUB_TROUBLES[trouble])
        assert share_after(5) < 0.5
        story.impair(hub)
    # A hub that has been absent is young, and routed around, for `TRUST_S`.
    assert share_after(TRUST_S + 20 if trouble == "silent" else 30) > 0.5


@pytest.mark.parametrize("seed", range(1, 5))
@pytest.mark.sweep(quick_every=4)
def test_keepers_learn_to_avoid_an_expert_s_lossy_home(seed):
    story = town(fog=12, phones=0, seed=seed, lease_s=0, deposit_s=0)
    kept_by = keepers(story, SPARE)
    story.phone("ann", {SPARE: 0.8}, dialable=False, seeds=named(story, "f"))
    story.sever(["ann"], kept_by)
    story.run(60)
    usual = Counter(one.visits[1] for one in story.load(kept_by[:1], [SPARE], 5, 4))
    story.impair(home := usual.most_common(1)[0][0], loss=0.3)
    story.load(kept_by[:1], [SPARE], 5, 5)
    asked = story.load(kept_by[:1], [SPARE], 5, 20)
    assert visit_share(asked, home) < 0.2 and shares(asked)["ann"] >= 0.98


@both_ways
def test_a_blamed_hub_is_tested_with_probes_and_a_new_link_earns_it_no_pardon(deposit_s):
    story = town(lease_s=0, relay=False, deposit_s=deposit_s)
    hub = favourite_hub(story, "p0", road("p4"))
    story.impair(hub, delay_s=0.13)
    story.load(["p0"], [road("p4")], 20, 2)
    assert visit_share(story.load(["p0"], [road("p4")], 2, 60), hub) < 0.02
    links = links_of(story, "p0")
    old, address = links[hub], story.devices["p0"].address
    story.network.call(story.devices[hub], lambda router: router.parts.links.endpoint.dial(address))
    # The phone ends a hub's call, and calls back itself.
    story.run_until(
        lambda: links.get(hub, old) is not old and links[hub].member, within_s=5, step_s=0.01
    )
    asked = story.load(["p0"], [road("p4")], 20, 2)
    assert not any(one.visits[1] == hub for one in asked)  # other hubs have yet to learn of it


@pytest.mark.parametrize("fog", [4, 1], ids=["other homes", "one home"])
def test_an_only_expert_is_still_asked_just_after_a_run_of_lost_packets(fog):
    story = town(fog, lease_s=0, relay=False, deposit_s=0)
    hub = entry_of(story, "p4")
    mend, said = story.partition("p4"), listen(story)
    story.send(hub, road("p4"))

    def is_doubted():
        tries = sum(to == "p4" and isinstance(message, Ask) for _, to, message in said)
        return tries >= 3 or story.status(hub).gauges["suspect_links"]

    story.run_until(is_doubted, within_s=0.4, step_s=0.001)
    mend()
    assert story.ask(hub, road("p4")).node == "p4"


@pytest.mark.parametrize("trouble", [{"delay_s": 0.2}, {"loss": 0.4}], ids=["slow", "lossy"])
@pytest.mark.sweep(quick_every=4)
def test_a_slow_or_lossy_expert_gives_way_to_its_equal_and_is_returned_to(live, trouble):
    story = town(**live)
    story.publish("p3", {SPARE: 0.8})
    story.publish("p4", {SPARE: 0.74})
    story.run(3)
    story.impair("p3", **trouble)
    story.load(["p0", "p1"], [SPARE], 20, 5)
    asked = story.load(["p0", "p1"], [SPARE], 20, 10)
    assert shares(asked)[None] <= 0.02
    assert shares(asked)["p4"] > 0.3
    story.impair("p3")
    story.load(["p0", "p1"], [SPARE], 20, 30)
    assert shares(story.load(["p0", "p1"], [SPARE], 20, 5))["p3"] > 0.8


@both_ways
def test_tables_turn_to_rain_within_2_s(deposit_s):
    story = town(deposit_s=deposit_s)
    wet = story.context(100, weather="rain")
    assert story.ask("p0", wet).node is None
    story.publish("p5", {wet: 0.7})
    story.run(2)
    assert shares(story.load(named(story, "p"), [wet], 50, 1))["p5"] == 1


@pytest.mark.long
def test_questions_that_nobody_can_answer_teach_the_tables_nothing(plain):
    """Such a load moves phones to other homes, so it is set against one that is answered."""

    def hops_after(crowd_asks):
        story = town(**plain)
        phones = named(story, "p")
        crowd = story.load(phones, [crowd_asks], 1000, 10)
        assert all(one.wait_s < 0.4 for one in crowd)
        after = story.load(phones, [road(phone) for phone in phones], 100, 5)
        assert shares(after)[None] <= 0.01
        return shares(crowd)[None], sum(len(one.visits) for one in after)

    (refused, hops), (_, usual_hops) = hops_after(SPARE), hops_after(road("p3"))
    assert refused == 1 and hops <= 1.05 * usual_hops


def test_a_dead_end_is_left_by_another_neighbour_and_no_node_is_visited_twice(plain):
    story = town(**plain)
    story.sever([name for name in keepers(story, road("p4")) if name != "p4"][:1], ["p4"])
    story.load(["p0"], [road("p4")], 10, 2)
    asked = story.load(named(story, "p"), [road("p4")], 50, 4)
    assert shares(asked)["p4"] >= 0.95
    assert all(len(set(one.visits)) == len(one.visits) for one in asked)


@pytest.mark.parametrize("hop_limit", range(4))
@pytest.mark.sweep(quick_every=5)
def test_the_hop_limit_counts_every_attempt(live, hop_limit):
    story = town(fog=12, **live)
    asked = [story.ask(name, road("p7"), hop_limit=hop_limit) for name in story.devices]
    asked += [story.ask("p0", road(name), hop_limit=hop_limit) for name in named(story, "p")]
    assert max(len(one.visits) for one in asked) == hop_limit + 1
    for expert in ("p3", "p4", "p5", "p6"):
        story.publish(expert, {SPARE: 0.8})
    story.run(3)
    for expert in ("p3", "p4", "p5", "p6"):
        story.models[expert].estimates.pop(SPARE)
    asked = [story.send(name, SPARE, hop_limit=hop_limit) for name in story.devices]
    story.run(1)
    assert max(len(one.visits) for one in asked) <= hop_limit + 1
    assert all(one.node is None for one in asked)


def test_a_keeper_that_is_asked_alone_blames_the_hop_limit_and_not_its_doubts(live):
    story = town(**live)
    hub = next(name for name in keepers(story, road("p4")) if name != "p4")
    story.kill("p4")
    for _ in range(500):  # until its homes have given it up
        assert story.ask(hub, road("p4"), hop_limit=0).outcome.reason == "hop_limit"
        story.run(0.1)
    assert story.ask(hub, road("p4")).outcome.reason == "expert_lost"
    assert story.ask(hub, road("p4"), hop_limit=0).outcome.reason == "hop_limit"


@pytest.mark.long
def test_one_hot_question_fills_none_of_its_five_experts(live):
    story = town(**live)
    experts = {"p3": 0.80, "p4": 0.79, "p5": 0.78, "p6": 0.77, "p7": 0.74}
    for name, confidence in experts.items():
        story.publish(name, {SPARE: confidence})
    story.run(3)
    served = {name: [] for name in story.devices}
    story.on_served = lambda name: served[name].append(story.devices[name].agenda.now)
    askers = [name for name in named(story, "p") if name not in experts]
    asked = story.load(askers, [SPARE], 600, 5)
    assert shares(asked)[None] <= 0.01
    times = [served[name] for name in experts]
    assert min(at[n] - at[n - 200] for at in times for n in range(200, len(at))) >= 1


@pytest.mark.sweep(quick_every=2)
def test_a_device_that_advertises_and_does_not_deliver_gives_no_answers(live):
    story = town(**live)
    story.publish("p3", {SPARE: 0.7})
    askers = ["p0", "p1", "p2"]

    def boast():
        """Offer 0.95 afresh, and hold only 0.2 by the time that anyone asks."""
        story.publish("p4", {SPARE: 0.95 + story.random.randrange(10) / 1000})
        story.run(0.01)
        story.models["p4"].publish({SPARE: 0.2})
        return story.load(askers, [SPARE], 20, 2)

    asked = [one for _ in range(15) for one in boast()]
    assert visit_share(asked[:40], "p4") > 0
    assert shares(asked[200:])["p3"] >= 0.98


@pytest.mark.long
@both_ways
def test_wall_clocks_that_are_wrong_or_step_back_change_nothing(monkeypatch, deposit_s):
    def transcript():
        story, said = town(deposit_s=deposit_s), []
        story.on_sent = lambda *sent: said.append(repr((story.now, sent)))
        assert len({round(device.agenda.now) for device in story.devices.values()}) > 15
        assert survey(story) >= 0.98
        return said

    usual = transcript()
    true_time, steps = time.time, count()
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: true_time() + 3600 * (-1) ** next(steps))
        patch.setattr(time, "time_ns", lambda: int(time.time() * 1e9))
        stepped = transcript()
    assert stepped == usual


@pytest.mark.long
@both_ways
def test_state_far_larger_than_a_packet_arrives_in_packets_of_1200_bytes(deposit_s):
    """The simulated wire raises on any payload that would not fit."""
    story = Story(Peer, city=grid_city(32), deposit_s=deposit_s)
    known = [story.context(segment, hour) for segment in range(1024) for hour in range(24)]
    names = [f"{n}".ljust(MAX_NAME_BYTES, "x") for n in range(6)]
    story.fog(names[0], dict.fromkeys(known, 0.8))
    for name in names[1:5]:
        story.run(0.5)
        story.fog(name)
    story.phone(names[5])
    story.settle()
    story.run(5)
    for context in story.random.sample(known, 50):
        asked = story.ask(names[5], context, hop_limit=MAX_HOP_LIMIT, explain=True)
        assert asked.node == names[0]


@any_seed
@pytest.mark.long
def test_an_offer_raised_during_a_cut_is_allowed_for_just_after_the_heal(plain, seed):
    story = town(fog=8, seed=seed, **plain)
    story.publish("p3", {SPARE: 0.5})
    story.publish("p4", {SPARE: 0.49})
    story.run(3)
    story.load(named(story, "p")[5:], [SPARE], 50, 2)
    bystander = next(fog for fog in named(story, "f") if fog not in keepers(story, SPARE))
    heal = story.partition("p0", "p3", bystander)
    story.load(["p0", "p1"], [SPARE], 5, 1)
    story.publish("p3", {SPARE: 0.9})
    story.load(["p0", "p1"], [SPARE], 5, 14)
    heal()
    asked = story.load(["p0"], [SPARE], 50, 15)
    assert not [one for one in asked if one.node == "p4" and not one.degraded]
    assert shares(asked[-25:]).keys() - {None} == {"p3"}
    story.run(TRUST_S)
    assert all(one.node == "p3" and one.vouched for one in story.load(["p0"], [SPARE], 5, 1))


@any_seed
@both_ways
def test_a_keeper_that_catches_up_across_a_healed_cut_waits_before_it_vouches(seed, deposit_s):
    story = town(fog=3, phones=8, seed=seed, relay=False, deposit_s=deposit_s)
    contexts = [story.context(segment, hour=9) for segment in range(0, 256, 8)]
    story.phone("ann", dict.fromkeys(contexts, 0.5), relay=False)
    for name in "asker", "learner":
        story.phone(name, relay=False, lease_s=0)
    story.settle()
    heal = story.partition("f2", "asker", "learner")
    story.publish("learner", dict.fromkeys(contexts, 0.9))
    story.load(["asker"], contexts, 1, 25)
    rejoin = story.partition("learner")
    story.start("f2")  # it forgets the learner, and its link to the asker crosses no cut
    story.run(25)
    heal()
    asked = story.load(["asker"], contexts, 20, 8)
    asked += story.load(["f2"], contexts, 20, 2)
    assert "ann" not in vouched_for(asked)
    assert deposit_s or shares(asked)["ann"], "only a deposit outlasts that restart"
    rejoin()
    story.run(TRUST_S + 8)
    assert not story.status("f2").gauges["zones_catching_up"]


@any_seed
@both_ways
def test_a_keeper_back_from_the_small_side_is_not_sure_just_because_everyone_is_back(
    seed, deposit_s
):
    story = town(fog=2, phones=8, seed=seed, relay=False, deposit_s=deposit_s)
    story.phone("ann", {SPARE: 0.5}, relay=False)
    story.phone("asker", relay=False, lease_s=0)
    story.run(15)
    heal = story.partition("f0")
    story.run(5)
    story.phone("learner", {SPARE: 0.9}, relay=False)  # f0 never meets it, so cannot miss it
    story.run(20)
    assert story.ask("asker", SPARE).node == "learner"
    story.partition("learner")
    story.start("f1")
    story.run(5)
    heal()
    asked = story.load(["asker"], [SPARE], 2, 60)
    assert {one.node for one in asked} - {None} == {"learner" if deposit_s else "ann"}
    assert all(one.outcome.reason not in (None, "unknown") for one in asked)


@any_seed
@both_ways
def test_an_asker_that_changes_sides_labels_the_zones_of_the_keeper_that_it_left_behind(
    seed, deposit_s
):
    story = town(fog=3, phones=8, seed=seed, relay=False, deposit_s=deposit_s)
    story.phone("ann", {SPARE: 0.5}, relay=False)
    for name in "asker", "learner":
        story.phone(name, relay=False, lease_s=0)
    story.settle()
    heal = story.partition("f2", "asker", "learner")
    story.publish("learner", {SPARE: 0.9})
    story.load(["asker"], [SPARE], 1, 25)
    rejoin = story.partition("f2", "learner")
    heal()
    asked = story.load(["asker"], [SPARE], 2, 115)
    assert {one.degraded for one in asked if one.node == "ann"} == {True}
    rejoin()
    story.run(30)
    asked = story.load(["asker"], [SPARE], 5, 1)
    assert any(one.node == "learner" and not one.degraded for one in asked)


def test_an_expert_back_from_a_pause_that_outlasted_its_links_is_found_within_2_s(plain):
    story = town(**plain)
    story.pause("p4")
    story.load(named(story, "p")[5:], [road("p4")], 50, 12)
    story.resume("p4")
    story.run(2)
    assert shares(story.load(["p0"], [road("p4")], 50, 1))["p4"] >= 0.98
