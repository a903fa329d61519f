"""A device's new run voids what its old one said."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.pki.identity import key_mark
from hivewise.routing.params import (
    ACTIVE_S,
    GRACE_S,
)
from hivewise.routing.peer import Peer
from tests.sim.town import (
    any_seed,
    both_ways,
    entry_of,
    keepers,
    larger_city,
    named,
    revoke,
)

pytestmark = [any_seed, both_ways, pytest.mark.sweep(quick_every=3)]
ROAD = Story.context(7)


@pytest.mark.parametrize("left", [0, 0.3], ids=["nothing", "less"])
def test_experts_that_come_back_with_less_hide_no_offer_that_they_held_back(seed, deposit_s, left):
    story, vans = Story(Peer, seed=seed, deposit_s=deposit_s), [f"van{n}" for n in range(6)]
    story.boxes(["f0", "f1"])
    for name in vans:
        story.phone(name, {ROAD: 0.95}, dialable=False)
    story.phone("rider", {ROAD: 0.8}, dialable=False)
    story.settle()
    story.run(130)
    for name in vans:
        story.kill(name)
        story.models[name].publish({ROAD: left, Story.context(9): 0.5})
        story.start(name)
    asked = story.load(["f0", "f1"], [ROAD], 2, 20)
    poor = [a for a in asked if not a.node or a.outcome.answer.estimate.confidence < 0.8]
    assert not {one.outcome.reason for one in poor} & {None, "unknown"}
    assert asked[-1].node == "rider"


def with_a_dissenter(seed, deposit_s, kind="phone", city=None):
    """Returns the story, and a keeper that holds the opinion of `bob` but is not its agent."""
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.boxes(f"f{n}" for n in range(8))
    story.phone("ann", {ROAD: 0.9}, dialable=False)
    story.add("bob", kind, {ROAD: 0.8}, seconds=180, dialable=kind == "fog", city=city)
    story.settle()
    story.run(ACTIVE_S + GRACE_S)
    story.ask("bob", ROAD)
    agent = "bob" if kind == "fog" else entry_of(story, "bob")
    keeper = next(name for name in keepers(story, ROAD) if name != agent)
    assert story.load([keeper], [ROAD], 4, 1)[-1].outcome.reason == "disputed"
    return story, keeper, agent


def wipe(story, name):
    """Enrolling it again revokes its old key, and the operator tells the boxes."""
    shut_out(story, name, *named(story, "f")[:3])
    story.devices[name].alias_key = story.random.randbytes(32)
    story.wipe(name)


def shut_out(story, name, *at):
    for device in map(story.devices.get, at):
        mark, revocations = f" {key_mark(story.devices[name].alias_key):x}", device.wire.revocations
        story.network.call(device, lambda _, m=mark, r=revocations: r.revoke(m, hub=False))


def suspend(story, name):
    """As a node does: it withdraws, and leaves once it has the receipt or has waited 5 s."""
    story.publish(name, {ROAD: 0})
    story.network.at(story.now + 5, lambda: story.leave(name))


def assert_bob_is_forgotten(story, keeper):
    story.load([keeper], [ROAD], 4, GRACE_S - 0.4)
    replies = [one.outcome for one in story.load([keeper], [ROAD], 4, 2)]
    assert {(one.consensus.experts, one.reason == "disputed") for one in replies} == {(1, False)}


def test_a_box_that_erases_after_a_quick_restart_stops_voting(seed, deposit_s):
    story, keeper, _ = with_a_dissenter(seed, deposit_s, "fog")
    story.kill("bob")
    story.models["bob"].publish({ROAD: 0})
    story.start("bob")
    assert_bob_is_forgotten(story, keeper)


@pytest.mark.parametrize("how", ["suspended", "revoked"])
def test_a_phone_that_goes_after_its_agent_s_quick_restart_stops_voting(seed, deposit_s, how):
    story, keeper, agent = with_a_dissenter(seed, deposit_s)
    story.start(agent)
    story.run(1)
    if how == "suspended":
        suspend(story, "bob")
    else:
        revoke(story, "bob", at=keeper)
        shut_out(story, "bob", keeper)
    assert_bob_is_forgotten(story, keeper)


@pytest.mark.parametrize("how", ["wiped", "erased"])
def test_a_phone_that_restarts_with_less_at_another_home_stops_voting(seed, deposit_s, how):
    story, keeper, agent = with_a_dissenter(seed, deposit_s)
    story.ask("bob", ROAD)  # so that its agent has just heard it
    story.run(1)
    story.sever(["bob"], [agent])
    story.kill("bob")
    story.models["bob"].publish({ROAD: 0})
    wipe(story, "bob") if how == "wiped" else story.start("bob")
    story.run_until(lambda: set(story.status("bob").neighbours) & {*named(story, "f")}, GRACE_S)
    assert_bob_is_forgotten(story, keeper)


def test_a_wiped_phone_stops_voting_though_its_agent_misses_the_first_word(seed, deposit_s):
    story, keeper, agent = with_a_dissenter(seed, deposit_s)
    story.ask("bob", ROAD)
    story.run(1)
    story.sever(["bob"], [agent])
    story.network.at(story.now + 1.5, story.partition(agent))
    wipe(story, "bob")
    assert_bob_is_forgotten(story, keeper)


def test_a_wiped_phone_stops_voting_though_its_agent_stalls_while_it_probes(seed, deposit_s):
    story, keeper, agent = with_a_dissenter(seed, deposit_s)
    story.ask("bob", ROAD)
    story.run(1)
    story.sever(["bob"], [agent])
    wipe(story, "bob")
    story.network.at(story.now + 2, lambda: story.pause(agent))
    story.network.at(story.now + 4, lambda: story.resume(agent))
    assert_bob_is_forgotten(story, keeper)


def test_an_agent_that_wakes_from_a_long_pause_pools_no_opinion_of_a_wiped_phone(seed, deposit_s):
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.boxes(f"f{n}" for n in range(4))
    story.phone("bob", {ROAD: 0.8}, dialable=False)
    story.settle()
    story.run(ACTIVE_S + GRACE_S)
    story.ask("bob", ROAD)
    story.publish(agent := entry_of(story, "bob"), {ROAD: 0.9})
    assert story.load([agent], [ROAD], 2, 2)[-1].outcome.consensus.experts == 2
    story.sever(["bob"], [agent])
    wipe(story, "bob")
    story.run(1)
    story.pause(agent)
    story.run(20)
    story.resume(agent)
    for _ in range(40):
        story.run(0.2)
        asked = story.ask(agent, ROAD, hop_limit=1)  # too few to hand it to a surer keeper
        assert asked.outcome.consensus.experts == 1


def test_a_phone_that_leaves_stops_voting_though_its_agent_misses_the_goodbye(seed, deposit_s):
    story, keeper, agent = with_a_dissenter(seed, deposit_s)
    story.ask("bob", ROAD)
    story.sever(["bob"], [agent])
    suspend(story, "bob")
    assert_bob_is_forgotten(story, keeper)


def test_a_phone_with_another_map_that_erases_at_a_new_agent_stops_voting(seed, deposit_s):
    story, keeper, agent = with_a_dissenter(seed, deposit_s, city=larger_city())
    story.sever(["bob"], [agent])
    story.publish("bob", {ROAD: 0})
    assert_bob_is_forgotten(story, keeper)


@pytest.mark.long
def test_an_idle_expert_drops_its_links_to_homes_that_crashed_and_are_back(seed, deposit_s):
    story, roads = (
        Story(Peer, seed=seed, deposit_s=deposit_s),
        [Story.context(n) for n in range(0, 256, 5)],
    )
    story.boxes(f"f{n}" for n in range(10))
    story.phone("van", dict.fromkeys(roads, 0.9), dialable=False, live=True)
    story.settle()
    story.run(130)
    agent = entry_of(story, "van")
    for home in [name for name in story.status("van").neighbours if name != agent]:
        story.start(home)
    story.run(15)
    assert all("van" in story.status(home).neighbours for home in story.status("van").neighbours)
    nodes = [story.load([agent], [road], 1, 1)[0].node for road in roads[::3]]
    assert nodes.count("van") >= 0.9 * len(nodes)
