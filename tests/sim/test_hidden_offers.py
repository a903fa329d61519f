"""An offer that a hub's trouble, or another map, keeps from its keepers is found or allowed for."""

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import Story, grid_city
from hivewise.model.citymap import ZONE_M, CityMap
from hivewise.model.revising import revise
from hivewise.routing.hub.messages import Store
from hivewise.routing.params import GRACE_S, TRUST_S
from hivewise.routing.peer import Peer
from tests.deposits.operator import declare_lost
from tests.sim.poor_answers import ROAD, assert_poor_answers_are_labelled, hubs, town
from tests.sim.town import any_seed, both_ways, larger_city, lose, named, shares, vouched_for

pytestmark = [any_seed, both_ways]
UNAIDED_S = 296
ROADS = [Story.context(segment) for segment in range(0, 256, 5)]


def redrawn(place):
    """An edition with the same roads, all alike, at other places."""
    roads = [(road, place(road.x, road.y)) for road in grid_city().segments.values()]
    return revise(grid_city(), [replace(road, x=x, y=y) for road, (x, y) in roads], edition=1)


MAPS = {
    "shifted": redrawn(lambda x, y: (x + ZONE_M / 2, y)),
    "turned": redrawn(lambda x, y: (y, x)),
    "larger": larger_city(),
}


@pytest.mark.sweep(quick_every=2)
def test_an_offer_that_a_hub_kept_out_is_found_once_it_has_room(seed, deposit_s):
    story = town(seed, boxes=8, deposit_s=deposit_s)
    keepers, (door, *_) = hubs(story)
    story.phone("best", dialable=False, seeds=[door])
    story.sever(["best"], [box for box in named(story, "f") if box != door])
    story.run(GRACE_S)  # a phone that has never joined is not ready, and its offers do not count
    story.kill("best")
    story.devices[door].agenda.waited_s = 0.2
    story.models["best"].publish({ROAD: 0.9})
    story.start("best")
    story.run_until(lambda: story.status("best").ready, 5)
    story.run(GRACE_S)
    story.devices[door].agenda.waited_s = 0.0
    story.run(TRUST_S + GRACE_S)
    assert vouched_for(story.load(keepers, [ROAD], 4, 2)) == {"best"}


@pytest.mark.long
def test_a_hub_that_is_overdue_with_offers_makes_their_keepers_label(seed, deposit_s):
    story = town(seed, boxes=12, deposit_s=deposit_s)
    keepers, others = hubs(story)
    home = others[0]
    story.phone("best", {story.context(200): 0.5}, dialable=False, seeds=[home])
    story.sever(["best"], [hub for hub in keepers + others if hub != home])
    story.run(3 * GRACE_S)
    lose(story, Store, senders=others)
    story.publish("best", {ROAD: 0.9})
    story.run(GRACE_S)
    assert_poor_answers_are_labelled(story.load(["bob", *keepers], [ROAD], 4, 20))
    story.network.drops = None
    story.run(GRACE_S / 2)
    assert shares(story.load(keepers, [ROAD], 4, 2))["best"] == 1
    story.run(TRUST_S)
    assert vouched_for(story.load(keepers, [ROAD], 4, 2)) == {"best"}


def mapped_town(seed, deposit_s, experts_map=None):
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.boxes(f"f{n}" for n in range(10))
    story.phone("best", dict.fromkeys(ROADS, 0.9), dialable=False, city=experts_map)
    story.phone("low", dict.fromkeys(ROADS, 0.5), dialable=False)
    story.settle()
    return story


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("old", MAPS)
def test_an_expert_with_another_map_is_asked(seed, deposit_s, old):
    story = mapped_town(seed, deposit_s, MAPS[old])
    asked = story.load(["low", *named(story, "f")], ROADS, 50, 4)
    assert vouched_for(asked) == {"best"} and shares(asked)["best"] >= 0.98


@pytest.mark.sweep(quick_every=2)
def test_hubs_vouch_throughout_an_edition_that_turns_an_even_grid(seed, deposit_s):
    story, boxes = mapped_town(seed, deposit_s), [f"f{n}" for n in range(10)]
    for name in boxes:
        story.remap(name, MAPS["turned"])
        asked = story.load(boxes, ROADS, 10, 5)
        assert all(one.vouched and one.node == "best" for one in asked)


@pytest.mark.long
def test_hubs_with_different_maps_label_until_all_have_had_one_for_long_enough(seed, deposit_s):
    story, boxes = mapped_town(seed, deposit_s), [f"f{n}" for n in range(10)]
    edited = CityMap(MAPS["turned"].segments.values())  # an unpublished file, so another register
    story.remap("f9", edited)
    story.run(GRACE_S)
    asked = story.load(boxes[:9], ROADS, 2, 2 * GRACE_S)  # one alone gives an account
    assert vouched_for(asked) == {"best"} and sum(one.vouched for one in asked) > 0.9 * len(asked)
    assert not vouched_for(story.load(["f9"], ROADS, 10, 2))
    story.remap("f8", edited)
    story.run(GRACE_S)
    asked = story.load(boxes, ROADS, 2, TRUST_S + GRACE_S)
    assert shares(asked)["best"] and not vouched_for(asked)
    for name in boxes[:8]:
        story.remap(name, edited)
        assert not vouched_for(story.load(boxes, ROADS, 10, 2))
    for name in "best", "low":  # real phones fetch it
        story.remap(name, edited)
    story.run(UNAIDED_S)
    if deposit_s:  # the old map's deposits are lost
        assert not vouched_for(story.load(boxes, ROADS, 50, 1))
        declare_lost(story, "f0")
    story.run(GRACE_S)
    asked = story.load(boxes, ROADS, 50, 2)
    assert all(one.vouched and one.outcome.answer.estimate.confidence == 0.9 for one in asked)


@pytest.mark.long
def test_an_asker_with_another_map_sends_no_query_back_to_a_volunteer_that_refused_it(
    seed, deposit_s
):
    """The story itself fails any question that visits a node twice."""
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    roads = [Story.context(segment) for segment in range(256)]
    for n in range(10):
        story.phone(f"p{n}", dict.fromkeys(roads[n::10], 0.5), capacity=20, lease_s=0)
    moved = redrawn(lambda x, y: (x + 100_000, y))
    story.phone("bob", dialable=False, city=moved)
    story.settle()
    for _ in range(10):  # in bursts, so that it cannot tell from their loads which will refuse
        asked = story.load(["bob", *named(story, "p")], roads, 2000, 0.1)
        assert any(one.node for one in asked) and any(a.outcome.reason == "busy" for a in asked)
        story.run(2)
