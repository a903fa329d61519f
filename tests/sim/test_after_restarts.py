"""What a restart or a pause leaves behind must cost no promise, and no answer for long."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.messages import Ask, Reply
from hivewise.routing.params import (
    FULL_MESH,
    GRACE_S,
    PRESENT_S,
)
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, both_ways, keepers, listen, mesh_of, named

pytestmark = [any_seed, both_ways, pytest.mark.sweep(quick_every=3)]

ROAD = Story.context(7)
ELSEWHERE = {Story.context(segment, hour): 0.9 for segment in (200, 201) for hour in range(8)}


def keepers_once_settled(story):
    story.settle()
    return keepers(story, ROAD)


def homes_of(story, phone):
    return story.status(phone).neighbours


def test_an_expert_that_restarts_between_an_ask_and_its_resend_is_not_visited_twice(
    seed, deposit_s
):
    story = Story(Peer, seed=seed, deposit_s=deposit_s, links="none")
    story.boxes(f"f{n}" for n in range(16))
    story.phone("ann", {ROAD: 0.8} | ELSEWHERE, dialable=False, live=True)
    story.sever(["ann"], hidden := keepers_once_settled(story))
    story.run(2 * GRACE_S)
    said = listen(story)
    story.network.drops = lambda *_: bool(said) and isinstance(said[-1][2], Reply)
    asked = story.send(hidden[0], ROAD)
    story.run_until(lambda: "ann" in asked.visits, within_s=0.1, step_s=0.001)
    story.start("ann")
    said.clear()
    story.run(1)
    again = [ask for _, to, ask in said if to == "ann" and isinstance(ask, Ask)]
    assert again, "no ask came to the new run"
    assert asked.visits.count("ann") == 1


def test_an_expert_that_died_with_its_agent_is_asked_by_way_of_its_new_homes(seed, deposit_s):
    story, roads = Story(Peer, seed=seed, deposit_s=deposit_s, links="none"), {}
    story.boxes(f"f{n}" for n in range(16))
    for hour in range(8):  # chance decides which of a device's two runs leads a row
        roads[f"p{hour}"] = Story.context(7, hour)
        story.phone(f"p{hour}", {roads[f"p{hour}"]: 0.8} | ELSEWHERE, dialable=False)
    story.sever([*roads], hidden := keepers_once_settled(story))
    story.run(2 * GRACE_S)
    old_homes = sorted({home for phone in roads for home in homes_of(story, phone)} - {*hidden})
    story.kill(*roads)
    story.sever([*roads], old_homes)
    for name in (*old_homes, *roads):
        story.start(name)
    story.run(2 * GRACE_S)
    assert [story.ask(hidden[0], road).node for road in roads.values()] == [*roads]


def mesh_with_gaps(seed, deposit_s):
    """Each hub lacks its link to one of the keepers, so some other hub always leads further."""
    story = Story(Peer, seed=seed, deposit_s=deposit_s, links="none")
    story.boxes(f"f{n}" for n in range(20))
    story.phone("ann", {ROAD: 0.8}, dialable=False)
    kept_by = keepers_once_settled(story)
    others = [box for box in named(story, "f") if box not in kept_by]
    for number, box in enumerate(others):
        story.sever([box], [kept_by[number % len(kept_by)]])
    story.run(2 * GRACE_S)
    return story, kept_by, others


@pytest.mark.long
def test_a_query_takes_no_detour_to_a_keeper_that_must_label_too(seed, deposit_s):
    story, kept_by, others = mesh_with_gaps(seed, deposit_s)
    story.pause(*kept_by)
    story.run(GRACE_S)
    story.resume(*kept_by)
    story.run(GRACE_S + PRESENT_S)
    for box in others:
        asked = story.ask(box, ROAD)
        assert asked.node == "ann"
        assert asked.path[1] in kept_by


def test_a_query_is_answered_though_every_link_to_a_keeper_has_been_faulty(seed, deposit_s):
    story, kept_by, others = mesh_with_gaps(seed, deposit_s)
    for box in others:
        for link in mesh_of(story, box).peers:
            link.fault = 0.1 * (link.name in kept_by)
    assert story.ask(others[0], ROAD).node == "ann"


def test_a_keeper_does_not_ask_over_a_link_that_the_expert_left_while_it_was_cut_off(
    seed, deposit_s
):
    story = Story(Peer, seed=seed, deposit_s=deposit_s, links="none")
    story.boxes(f"f{n}" for n in range(16))
    story.phone("ann", {ROAD: 0.8}, dialable=False, live=True)
    kept_by = keepers_once_settled(story)
    story.run(GRACE_S)
    keeper = min({*kept_by} & {*homes_of(story, "ann")})
    story.sever(["ann"], [keeper])
    story.network.call(
        story.devices["ann"], lambda router: router.parts.links.all[keeper].suspect()
    )
    story.run(2 * GRACE_S)
    assert keeper not in homes_of(story, "ann") and "ann" in story.status(keeper).neighbours
    said = listen(story)
    assert story.ask(keeper, ROAD).node == "ann"
    assert not [one for by, to, one in said if (by, to) == (keeper, "ann") and isinstance(one, Ask)]


@pytest.mark.long
def test_a_keeper_that_restarts_unnoticed_gets_its_offers_from_fellows_that_are_unsure_too(
    seed, deposit_s
):
    story, roads = (
        Story(Peer, seed=seed, deposit_s=deposit_s),
        [Story.context(7, hour) for hour in range(24)],
    )
    story.boxes(f"f{n}" for n in range(FULL_MESH + 12))
    keeper, *fellows = keepers_once_settled(story)
    for n, road in enumerate(roads):
        story.publish(f"f{5 * n + 3}", {road: 0.8})
    story.run(30)
    for fellow in fellows:
        story.start(fellow)
    story.devices[keeper].shelf.clear()
    story.start(keeper)
    story.run(GRACE_S)
    assert story.devices[keeper].router.entries().keys() == {*roads}


def test_an_answer_is_labelled_if_a_box_with_broken_contact_was_asked_in_vain(seed, deposit_s):
    story = Story(Peer, seed=seed, deposit_s=deposit_s, links="none")
    story.boxes(f"f{n}" for n in range(16))
    story.phone("ann", {ROAD: 0.5}, dialable=False)
    keeper, *fellows = keepers_once_settled(story)
    box = min({*named(story, "f")} - {keeper, *fellows, *homes_of(story, "ann")})
    story.publish(box, {ROAD: 0.9})
    story.run(GRACE_S)
    story.kill(box)
    story.run(2 * GRACE_S)
    story.start(box)
    story.run(GRACE_S)
    asked = story.ask(fellows[0], ROAD)
    assert asked.node == box and asked.vouched
    story.models[box].publish({ROAD: 0})  # no keeper hears, as after a wipe
    story.run(GRACE_S)
    asked = story.ask(keeper, ROAD)
    assert asked.path[:2] == [keeper, box] and asked.node == "ann"
    assert asked.degraded


@pytest.mark.long
def test_a_keeper_dials_an_expert_when_the_only_hub_between_them_brings_the_queries(
    seed, deposit_s
):
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.boxes(f"f{n}" for n in range(FULL_MESH + 2))
    keeper, *fellows = kept_by = keepers_once_settled(story)
    near = {*story.status(keeper).neighbours}
    expert = next(name for name in named(story, "f") if name not in {*near, *kept_by})
    corner, *others = sorted(near.intersection(story.status(expert).neighbours) - {*fellows})
    story.kill(*others, *fellows[1:])
    story.sever(fellows[:1], [corner, keeper])
    story.publish(expert, {ROAD: 0.9})
    story.run(2 * GRACE_S)
    for _ in range(3):
        story.run(2)
        for link in story.devices[corner].router.parts.links.all.values():
            link.fault = 0.5 * (link.name != keeper)
        asked = story.ask(corner, ROAD)
    assert asked.path == [corner, keeper, expert]
    assert expert in story.status(keeper).neighbours  # a referral would give that path too


@pytest.mark.parametrize("offer", [0.7, 0.2])
def test_a_box_that_restarts_with_a_lower_offer_is_asked_as_before(seed, deposit_s, offer):
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.boxes(f"f{n}" for n in range(5))
    story.fog("expert", {ROAD: 0.75})
    story.phone("rider", {ROAD: 0.1}, relay=False)
    story.settle()
    story.start("expert")
    story.publish("expert", {ROAD: offer})
    story.run(15)
    assert {one.node for one in story.load(["rider"], [ROAD], 2, 30)} == {"expert"}


@pytest.mark.parametrize("offers", [(0.75, 0.5, 0), (0.5, 0.75, 0), (0.75, 0.5, 0.2)])
def test_a_box_that_restarts_twice_corrects_both_of_its_old_offers(seed, deposit_s, offers):
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.boxes(f"f{n}" for n in range(5))
    story.fog("expert", {ROAD: offers[0]})
    story.phone("ann", {ROAD: 0.3})
    story.phone("rider", relay=False)
    story.settle()
    for offer in offers[1:]:
        story.start("expert")
        story.publish("expert", {ROAD: offer})
        story.run(15)
    asked = story.load(["rider"], [ROAD], 2, 30)
    assert {one.node for one in asked} == {"ann"}
    assert sum(one.degraded for one in asked) <= 4  # each may have one ask refused
