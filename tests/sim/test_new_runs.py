"""A device's new run voids what its old one said, and lowers no cut-off unnoticed."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.greetings import NewRuns
from hivewise.routing.hub.keeper.offers import EXPERTS
from hivewise.routing.hub.new_runs import ECHO
from hivewise.routing.params import ACTIVE_S, GRACE_S, REST_S, UNAIDED_S
from hivewise.routing.peer import Peer
from tests.sim.town import agent_of, any_seed, keepers, larger_city, listen, named, revoke

pytestmark = any_seed
ROAD = Story.context(7)


@pytest.mark.parametrize("left", [0, 0.3], ids=["nothing", "less"])
def test_experts_that_come_back_with_less_hide_no_offer_that_they_held_back(seed, left):
    story, vans = Story(Peer, seed=seed), [f"van{n}" for n in range(EXPERTS)]
    story.boxes(["f0", "f1"])
    for name in vans:
        story.phone(name, {ROAD: 0.95}, dialable=False)
    story.phone("rider", {ROAD: 0.8}, dialable=False)
    story.settle()
    story.run(REST_S)
    story.run_until(lambda: story.status("rider").neighbours, REST_S)
    story.run_until(lambda: not story.status("rider").neighbours, REST_S)
    for name in vans:
        story.kill(name)
        story.models[name].publish({ROAD: left, Story.context(9): 0.5})
        story.start(name)
    poor = [one for one in story.load(["f0", "f1"], [ROAD], 2, 20) if one.node != "rider"]
    assert poor and not {one.outcome.reason for one in poor} & {None, "unknown"}


def with_a_dissenter(seed, kind="phone", city=None):
    """Returns the story, and a keeper that holds the opinion of `bob` but is not its agent."""
    story = Story(Peer, seed=seed)
    story.boxes(f"f{n}" for n in range(8))
    story.phone("ann", {ROAD: 0.9}, dialable=False)
    story.add("bob", kind, {ROAD: 0.8}, seconds=180, dialable=kind == "fog", city=city)
    story.settle()
    story.run(ACTIVE_S + GRACE_S)
    agent = "bob" if kind == "fog" else agent_of(story, "bob")
    keeper = next(name for name in keepers(story, ROAD) if name != agent)
    held = story.devices[keeper].router.hub.keeper.table.rows[ROAD].entries[1][2]
    told_at = held.told_at
    story.run_until(lambda: held.told_at > told_at, ACTIVE_S)  # the worst moment
    assert story.load([keeper], [ROAD], 4, 1)[-1].outcome.reason == "disputed"
    return story, keeper, agent


def assert_bob_is_forgotten(story, keeper):
    story.load([keeper], [ROAD], 4, GRACE_S - 0.4)
    replies = [one.outcome for one in story.load([keeper], [ROAD], 4, 2)]
    assert {(one.consensus.experts, one.reason == "disputed") for one in replies} == {(1, False)}


def test_a_box_that_erases_after_a_quick_restart_stops_voting(seed):
    story, keeper, _ = with_a_dissenter(seed, "fog")
    story.kill("bob")
    story.models["bob"].publish({ROAD: 0})
    story.start("bob")
    assert_bob_is_forgotten(story, keeper)


@pytest.mark.parametrize("how", ["suspended", "revoked"])
def test_a_phone_that_goes_after_its_agent_s_quick_restart_stops_voting(seed, how):
    story, keeper, agent = with_a_dissenter(seed)
    story.start(agent)
    story.run(1)
    story.leave("bob") if how == "suspended" else revoke(story, "bob", at=keeper)
    assert_bob_is_forgotten(story, keeper)


@pytest.mark.parametrize("how", ["wiped", "erased"])
def test_a_phone_that_restarts_with_less_at_another_home_stops_voting(seed, how):
    story, keeper, agent = with_a_dissenter(seed)
    story.ask("bob", ROAD)  # so that its agent has just heard it
    story.run(1)
    story.sever(["bob"], [agent])
    story.kill("bob")
    story.models["bob"].publish({ROAD: 0})
    said = listen(story)
    story.wipe("bob") if how == "wiped" else story.start("bob")
    story.run_until(lambda: set(story.status("bob").neighbours) & {*named(story, "f")}, GRACE_S)
    assert_bob_is_forgotten(story, keeper)
    runs = [one for _, _, one in said if isinstance(getattr(one, "body", None), NewRuns)]
    told = {one.to for one in runs if not any(mark & ECHO for mark in one.body.phones)}
    assert len(told) == (7 if how == "wiped" else 1)


def test_a_wiped_phone_stops_voting_though_its_agent_misses_the_first_word(seed):
    story, keeper, agent = with_a_dissenter(seed)
    story.ask("bob", ROAD)
    story.run(1)
    story.sever(["bob"], [agent])
    story.network.at(story.now + 1.5, story.partition(agent))
    story.wipe("bob")
    assert_bob_is_forgotten(story, keeper)


def test_a_wiped_phone_stops_voting_though_its_agent_stalls_while_it_probes(seed):
    story, keeper, agent = with_a_dissenter(seed)
    story.ask("bob", ROAD)
    story.run(1)
    story.sever(["bob"], [agent])
    story.wipe("bob")
    story.network.at(story.now + 2, lambda: story.pause(agent))
    story.network.at(story.now + 4, lambda: story.resume(agent))
    assert_bob_is_forgotten(story, keeper)


def test_an_agent_that_wakes_from_a_long_pause_pools_no_opinion_of_a_wiped_phone(seed):
    story = Story(Peer, seed=seed)
    story.boxes(f"f{n}" for n in range(4))
    story.phone("bob", {ROAD: 0.8}, dialable=False)
    story.settle()
    story.run(ACTIVE_S + GRACE_S)
    story.publish(agent := agent_of(story, "bob"), {ROAD: 0.9})
    assert story.load([agent], [ROAD], 2, 2)[-1].outcome.consensus.experts == 2
    story.sever(["bob"], [agent])
    story.wipe("bob")
    story.run(1)
    story.pause(agent)
    story.run(20)
    story.resume(agent)
    for _ in range(40):
        story.run(0.2)
        asked = story.ask(agent, ROAD, hop_limit=1)  # too few to hand it to a surer keeper
        assert asked.outcome.consensus.experts == 1


def test_a_notice_is_not_repeated_once_it_is_echoed(seed):
    story, _, agent = with_a_dissenter(seed)
    said = listen(story)
    story.start(agent)
    for expected in True, False:
        story.run(GRACE_S / 2)
        assert any(isinstance(getattr(one, "body", None), NewRuns) for *_, one in said) == expected
        said.clear()


def test_a_phone_that_leaves_stops_voting_though_its_agent_misses_the_goodbye(seed):
    story, keeper, agent = with_a_dissenter(seed)
    story.ask("bob", ROAD)
    story.sever(["bob"], [agent])
    story.leave("bob")
    assert_bob_is_forgotten(story, keeper)


def test_a_phone_with_another_map_that_erases_at_a_new_agent_stops_voting(seed):
    story, keeper, agent = with_a_dissenter(seed, city=larger_city())
    story.sever(["bob"], [agent])
    story.publish("bob", {ROAD: 0})
    assert_bob_is_forgotten(story, keeper)


def test_an_idle_expert_drops_its_links_to_homes_that_crashed_and_are_back(seed):
    story, roads = Story(Peer, seed=seed), [Story.context(n) for n in range(0, 256, 5)]
    story.boxes(f"f{n}" for n in range(10))
    story.phone("van", dict.fromkeys(roads, 0.9), dialable=False)
    story.settle()
    story.run(REST_S)
    agent = agent_of(story, "van")
    for home in [name for name in story.status("van").neighbours if name != agent]:
        story.start(home)
    story.run(15)
    assert all("van" in story.status(home).neighbours for home in story.status("van").neighbours)
    nodes = [story.load([agent], [road], 1, 1)[0].node for road in roads[::3]]
    assert nodes.count("van") >= 0.9 * len(nodes)


def test_a_keeper_catches_up_though_it_began_under_a_list_that_has_been_dropped(seed):
    story = Story(Peer, seed=seed)
    story.boxes(f"f{n}" for n in range(4))
    story.settle()
    story.run(ACTIVE_S)
    story.start("f0")
    for zone in story.devices["f0"].router.hub.keeper.unsure.values():
        zone.list_number += 1
    assert story.status("f0").gauges["zones_catching_up"]
    story.run_until(lambda: not story.status("f0").gauges["zones_catching_up"], UNAIDED_S)
