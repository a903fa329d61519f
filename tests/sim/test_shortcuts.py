"""A phone that keeps asking goes straight to boxes that keep its zones, and misses no label."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.messages import Relayed
from hivewise.routing.params import ACTIVE_S, GRACE_S
from hivewise.routing.peer import Peer
from hivewise.routing.rpc.load import ROOMY
from tests.sim.town import any_seed, entry_of, keepers, links_of, listen, named

pytestmark = pytest.mark.long

ROADS = [Story.context(segment) for segment in range(0, 256, 4)]


def town(seed, **settings):
    """Ann knows the roads, and Bob asks."""
    story = Story(Peer, seed=seed, links="city")
    story.boxes((f"f{n}" for n in range(20)), **settings)
    story.phone("ann", dict.fromkeys(ROADS, 0.6), relay=False)
    story.phone("bob", relay=False)
    story.settle()
    story.run(2 * GRACE_S)
    return story


def hops(asked):
    return sum(len(one.visits) - 1 for one in asked) / len(asked)


def with_a_shortcut(seed):
    """And a road that Bob asks there."""
    story = town(seed)
    story.load(["bob"], ROADS, 5, 8)
    home = entry_of(story, "bob")
    far = [road for road in ROADS if home not in keepers(story, road)]
    asked = {road: story.ask("bob", road) for road in far}
    road = next(road for road in far if asked[road].visits[1] != home)
    return story, asked[road].visits[1], road


@any_seed
def test_a_phone_that_keeps_asking_saves_most_relays_and_then_forgets_its_links(seed):
    story = town(seed)
    first, _, later = (story.load(["bob"], ROADS, 5, seconds) for seconds in (1, 8, 10))
    assert hops(later) < 1.2 and all(one.vouched for one in first + later)
    assert 1 < len(links_of(story, "bob")) <= 6
    story.run(ACTIVE_S)
    assert list(links_of(story, "bob")) == [entry_of(story, "bob")]


@any_seed
def test_five_questions_a_waking_or_a_route_ask_for_no_shortcut(seed):
    story = town(seed)
    said = listen(story)
    for _ in range(4):
        story.load(["bob"], ROADS, 1, 5)
        story.send_route("bob", ROADS)
        story.run(ACTIVE_S)
    assert not [one for _, _, one in said if isinstance(one, Relayed)]


@any_seed
def test_no_shortcut_is_made_to_a_loaded_box(seed):
    story = town(seed, capacity=20)
    home = entry_of(story, "bob")
    for box in set(named(story, "f")) - {home}:
        load = story.devices[box].router.parts.visits.load
        for tenth in range(200):
            story.network.at(story.now + tenth / 10, lambda load=load: load.charge(ROOMY / 32))
    story.run(3)
    said = listen(story)
    asked = story.load(["bob"], ROADS, 3, 15)
    assert any(isinstance(one, Relayed) for _, _, one in said)
    assert sum(one.visits[1] == home for one in asked) > 0.95 * len(asked)


@any_seed
def test_a_shortcut_that_restarts_costs_one_second_try_and_is_not_taken_while_young(seed):
    story, box, road = with_a_shortcut(seed)
    story.start(box)
    asked = story.load(["bob"], [road], 4, 30)
    assert all(one.node == "ann" for one in asked)
    assert sum(not one.vouched for one in asked) <= 1
    assert sum(one.wait_s > 0.2 for one in asked) <= 3


@any_seed
@pytest.mark.parametrize("apart", ["shortcut", "home"])
def test_a_better_offer_beside_a_box_that_is_cut_off_is_given_or_labelled(seed, apart):
    """Bob reaches both sides, so clause (b) holds him to Cat's offer whichever box he asks."""
    story, box, road = with_a_shortcut(seed)
    lone = box if apart == "shortcut" else entry_of(story, "bob")
    others = [name for name in named(story, "f") if name != lone]
    story.phone("cat", relay=False, seeds=[lone])
    story.load(["bob"], [road], 4, 3)
    story.sever([lone, "cat"], [*others, "ann"])
    story.publish("cat", {road: 0.95})
    story.load(["bob"], [road], 4, GRACE_S)
    asked = story.load(["bob"], [road], 4, 2 * GRACE_S)
    assert {one.node for one in asked if one.vouched} <= {"cat"}
    assert sum(one.node is not None for one in asked) > 0.9 * len(asked)


@any_seed
def test_a_shortcut_that_misses_a_better_offer_does_not_vouch_against_it(seed):
    story, box, road = with_a_shortcut(seed)
    story.sever([box], [name for name in story.devices if name not in (box, "bob")])
    story.publish("ann", {road: 0.95})
    story.load(["bob"], [road], 4, GRACE_S)
    asked = story.load(["bob"], [road], 4, GRACE_S)
    answers = [one.outcome.answer for one in asked if one.vouched]
    assert answers and all(answer.estimate.confidence > 0.9 for answer in answers)
