"""A willing phone that some hubs cannot reach is still asked, and never twice."""

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import Story, grid_city
from hivewise.model.context import SLOT_MASK
from hivewise.model.revising import revise
from hivewise.routing.hub.messages import Carried
from hivewise.routing.messages import Ask, Reply
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, listen, tell

pytestmark = any_seed

ROAD = Story.context(7)
SHIFTED = revise(grid_city(), [replace(r, x=r.x + 100_000) for r in grid_city().segments.values()])


def with_a_relay(seed, *boxes):
    story = Story(Peer, seed=seed, links="none", deposit_s=0)
    story.boxes(boxes)
    story.phone("ann", {ROAD: 0.8})
    story.settle()
    return story


@pytest.mark.parametrize("city", [None, SHIFTED], ids=["same", "another"])
def test_an_asker_on_any_edition_between_a_box_and_a_volunteer_visits_neither_twice(seed, city):
    story = with_a_relay(seed, "box")
    story.phone("bob", dialable=False, city=city)
    story.load(["bob"], [ROAD], 2, GRACE_S)
    story.sever(["box"], ["ann"])
    story.network.call(story.devices["ann"], lambda router: router._step_up())
    address = story.devices["ann"].address
    story.network.call(story.devices["bob"], lambda router: router.parts.links.dial(address))
    asked = story.load(["bob"], [ROAD], 10, 2 * GRACE_S)
    assert story.status("ann").role == "volunteer"
    assert all(one.node == "ann" or one.outcome.reason != "unknown" for one in asked)


def test_a_relay_that_was_cut_off_is_asked_by_way_of_a_third_hub(seed):
    story = with_a_relay(seed, "f0", "f1")
    heal = story.partition("ann")
    story.run(GRACE_S)
    story.sever(["f0"], ["ann"])
    heal()
    story.run(2 * GRACE_S)
    assert story.ask("f0", ROAD).node == "ann"


def test_an_ask_for_a_hub_is_not_answered_by_a_rival_in_its_seat(seed):
    story = with_a_relay(seed, "f0", "f1")
    story.publish("f1", {ROAD: 0.9})
    said = listen(story)
    tell(story, "f0", "f1", Carried(1, 300, "eve", Ask(1, 300, 7, ROAD & SLOT_MASK)))
    story.run(1)
    replies = [(one.answer, one.reason) for _, _, one in said if isinstance(one, Reply)]
    assert replies == [(None, "no_route")]


def test_relays_that_reach_only_the_box_are_asked_by_it(seed):
    story, relays = Story(Peer, seed=seed, deposit_s=0), [f"p{n}" for n in range(10)]
    roads = [Story.context(segment) for segment in range(0, 256, 5)]
    story.fog("box")
    for n, name in enumerate(relays):
        story.phone(name, dict.fromkeys(roads[n::10], 0.9))
    story.phone("poor", dict.fromkeys(roads, 0.3), dialable=False)
    story.phone("bob", dialable=False)
    story.settle()
    story.sever(phones := [*relays, "poor", "bob"], phones)
    story.run(2 * GRACE_S)
    nodes = [story.load(["bob"], [road], 1, 1)[0].node for road in roads]
    assert sum(node in relays for node in nodes) >= 0.9 * len(roads)
