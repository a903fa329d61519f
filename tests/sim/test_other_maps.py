"""Between nodes with different maps no reply is for another road, and none is lost needlessly."""

from random import Random

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import Story, grid_city
from hivewise.model.aliases import alias
from hivewise.model.citymap import ZONE_M, CityMap, Segment
from hivewise.model.context import SLOTS_A_MODE, context_of
from hivewise.routing.params import GRACE_S, OFFER_MEMORY_S, REST_S
from hivewise.routing.peer import Peer
from tests.sim.test_deputies import HOT, city, deputies, rush
from tests.sim.town import agent_of, any_seed, keepers, named
from tests.store.test_exports_of_a_grid import Grid

pytestmark = any_seed
ROADS = list(grid_city().segments.values())
ROAD, OTHER = Story.context(7), Story.context(248)
RENUMBERED = CityMap(replace(road, segment=255 - road.segment) for road in ROADS)
"""Roads 7 and 248 have each other's ids."""
WITHOUT_THE_ROAD = {
    "longer": [replace(r, length_m=5000.0) if r.segment == 7 else r for r in ROADS],
    "moved": [replace(r, y=r.y + 100) if r.segment == 7 else r for r in ROADS],
    "turned round": [replace(r, from_node=8, to_node=7) if r.segment == 7 else r for r in ROADS],
}


def town(seed, boxes=12, **maps):
    """`van` knows its own ids 7 and 8, and `rider` only asks."""
    story = Story(Peer, seed=seed)
    story.boxes(f"f{n}" for n in range(boxes))
    knows = {ROAD: 0.8, Story.context(8): 0.8}
    story.phone("van", knows, dialable=False, city=maps.get("van"))
    story.phone("rider", dialable=False, city=maps.get("rider"))
    story.settle()
    return story


def replies(story, askers, road):
    return {(one.outcome.answer is not None, one.outcome.reason) for one in
            story.load(askers, [road], 20, 1)}  # fmt: skip


@pytest.mark.parametrize("who", ["van", "rider"])
def test_a_road_is_followed_to_its_id_on_the_other_map(seed, who):
    story = town(seed, **{who: RENUMBERED})
    assert replies(story, ["rider"], OTHER) == {(True, None)}
    assert replies(story, ["rider"], ROAD) == {(False, "unknown")}


@pytest.mark.parametrize("change", WITHOUT_THE_ROAD)
@pytest.mark.parametrize(("who", "reason"), [("van", "unknown"), ("rider", "no_route")])
def test_an_id_that_names_another_road_there_is_refused(seed, who, reason, change):
    story = town(seed, **{who: CityMap(WITHOUT_THE_ROAD[change])})
    in_doubt = who == "van" and change != "longer"
    assert replies(story, ["rider"], ROAD) == {(False, "expert_lost" if in_doubt else reason)}
    assert replies(story, ["rider"], Story.context(8)) == {(True, None)}


def test_a_hub_with_another_length_for_a_road_takes_no_answer_for_the_old_one(seed):
    """A change of length alone goes to the boxes in batches, so they differ for a while."""
    story = town(seed, boxes=4)
    story.remap("f0", CityMap(WITHOUT_THE_ROAD["longer"]))
    story.run(GRACE_S)
    assert not any(answered for answered, _ in replies(story, ["f0"], ROAD))
    assert all(answered for answered, _ in replies(story, ["f0"], Story.context(8)))


def test_a_resting_phone_with_another_origin_is_answered_on_its_first_question(seed):
    story = town(seed, rider=CityMap(replace(road, x=road.x + 100_000) for road in ROADS))
    story.run_until(lambda: not story.status("rider").neighbours, REST_S)
    assert story.ask("rider", ROAD).node == "van"


def test_on_a_grid_that_is_numbered_afresh_roads_are_refused_or_labelled(seed):
    story = town(seed, van=grid_city(20), rider=grid_city(20))
    story.publish("van", {(far := Story.context(100)): 0.8})
    story.run(GRACE_S)
    assert replies(story, ["rider"], far) == {(False, "no_route")}
    assert replies(story, ["f0"], far) == {(False, "expert_lost")}


def test_a_road_that_is_just_within_the_tolerance_one_way_is_the_same_both_ways(seed):
    longer = CityMap(replace(r, length_m=r.length_m / 0.951) for r in ROADS)
    assert replies(town(seed, van=longer, rider=longer), ["rider", "f0"], ROAD) == {(True, None)}


def two_way_town(seed, swap=0):
    """The hub's map has new junction ids. With `swap`, each direction has the other's id too."""
    back = [replace(r, segment=r.segment + 256, from_node=r.to_node, to_node=r.from_node)
            for r in ROADS]  # fmt: skip
    old = [*ROADS, *back]
    new = [replace(r, from_node=r.from_node + 1000, to_node=r.to_node + 1000) for r in old]
    story = Story(Peer, seed=seed, city=CityMap(replace(r, segment=r.segment ^ swap) for r in new))
    story.fog("f0")
    story.phone("van", {ROAD: 0.8}, relay=False, city=CityMap(old))
    story.settle()
    return story


def test_a_street_with_two_directions_keeps_its_expert_under_new_junction_ids(seed):
    story = two_way_town(seed)
    assert replies(story, ["f0"], ROAD) == {(True, None)}
    assert replies(story, ["f0"], Story.context(7 + 256)) == {(False, "unknown")}


def test_directions_that_swap_ids_under_new_junction_ids_are_not_mistaken(seed):
    story = two_way_town(seed, swap=256)
    assert replies(story, ["f0"], ROAD) == {(False, "unknown")}
    assert replies(story, ["f0"], Story.context(7 + 256)) == {(True, None)}


def renamed(roads):
    return [replace(r, from_node=r.from_node + 1000, to_node=r.to_node + 1000) for r in roads]


ALONE = [replace(r, from_node=700, to_node=701) if r.segment == 7 else r for r in ROADS]
BESIDE = [*ROADS, replace(ROADS[7], segment=256, y=ROADS[7].y + 15)]
SWAPS = {7: 256, 256: 7}
MISLEADING = {
    "a one-way street is turned round": (ROADS, renamed(WITHOUT_THE_ROAD["turned round"])),
    "no road meets it": (ALONE, renamed(ALONE)),
    "it swaps ids with a service road": (
        BESIDE,
        renamed(replace(r, segment=SWAPS.get(r.segment, r.segment)) for r in BESIDE),
    ),
}


@pytest.mark.parametrize("change", MISLEADING)
def test_under_new_junction_ids_a_road_s_id_alone_is_not_believed(seed, change):
    old, new = map(CityMap, MISLEADING[change])
    story = Story(Peer, seed=seed, city=new)
    story.fog("f0", {ROAD: 0.3})
    story.phone("van", {ROAD: 0.8}, relay=False, city=old)
    story.phone("rider", relay=False, city=old)
    story.settle()
    assert story.ask("f0", ROAD).node == "f0" and story.ask("rider", ROAD).node is None


def test_one_road_that_meets_another_by_chance_puts_no_new_origin_in_doubt(seed):
    stray = replace(ROADS[40], segment=256, from_node=900, to_node=901, x=ROADS[40].x + 200)
    story = Story(Peer, seed=seed, city=CityMap([*ROADS[:100], stray]))
    story.fog("f0")
    moved = CityMap(replace(r, x=r.x + 200) for r in ROADS[:100])
    story.phone("van", {ROAD: 0.8}, relay=False, city=moved)
    story.settle()
    assert replies(story, ["f0"], ROAD) == {(True, None)}


def test_an_unchanged_crossing_keeps_its_direction_when_the_roads_at_its_ends_are_split(seed):
    """It is 20 m long, and joins the two sides of a dual carriageway."""
    crossing = [Segment(300, 500, 501, 0, 10, 20, 2), Segment(301, 501, 500, 0, 10, 20, 2)]
    south, north = Segment(302, 502, 500, -100, 0, 200, 9), Segment(303, 501, 503, 100, 20, 200, 9)
    others = [Segment(304, 500, 504, 100, 0, 200, 9), Segment(305, 505, 501, -100, 20, 200, 9)]
    split = [replace(r, x=r.x / 4, length_m=50) for r in (south, north)]
    story = Story(Peer, seed=seed, city=CityMap([*ROADS, *crossing, *split, *others]))
    story.fog("f0", {Story.context(300): 0.8})
    story.phone("rider", relay=False, city=CityMap([*ROADS, *crossing, south, north, *others]))
    story.settle()
    assert replies(story, ["rider"], Story.context(300)) == {(True, None)}
    assert replies(story, ["rider"], Story.context(301)) == {(False, "unknown")}


def test_a_two_way_street_is_followed_though_only_some_junctions_have_new_ids(seed):
    back = [replace(r, segment=r.segment + 256, from_node=r.to_node, to_node=r.from_node)
            for r in ROADS]  # fmt: skip
    old = [*ROADS, *back]
    new = [replace(r, from_node=r.from_node + (r.from_node > 180),
                   to_node=r.to_node + (r.to_node > 180)) for r in old]  # fmt: skip
    story = Story(Peer, seed=seed, city=CityMap(new))
    story.fog("f0")
    story.phone("van", {Story.context(200): 0.8}, relay=False, city=CityMap(old))
    story.settle()
    assert replies(story, ["f0"], Story.context(200)) == {(True, None)}
    assert replies(story, ["f0"], Story.context(200 + 256)) == {(False, "unknown")}


def test_ids_that_shift_by_a_block_on_a_grid_that_is_surveyed_again_are_not_believed(seed):
    def surveyed(draw, shift_m):
        error = Random(draw).uniform
        return CityMap(
            replace(r, x=r.x + shift_m + error(-3, 3), length_m=250 + error(-5, 5)) for r in ROADS
        )

    story = Story(Peer, seed=seed, city=surveyed(1, 0))
    story.fog("f0")
    story.phone("van", {ROAD: 0.8}, relay=False, city=surveyed(2, 250))
    story.settle()
    assert story.ask("f0", ROAD).node is None


AFRESH = {
    "by columns": lambda x, y: (y, x),
    "from the other corner": lambda x, y: (4000 - x, 4000 - y),
    "one block further east": lambda x, y: (x + 250, y),
    "ten blocks further west": lambda x, y: (x - 2500, y),
    "by columns, with a new origin": lambda x, y: (y + 100_000, x),
}


@pytest.mark.parametrize("boxes", [3, 0], ids=["boxes", "volunteers"])
@pytest.mark.parametrize("numbering", AFRESH)
@pytest.mark.sweep(quick_every=5)
def test_an_even_grid_with_the_same_ids_at_other_places_gives_no_other_road_s_answer(
    seed, numbering, boxes
):
    """Each file is also that of a grid that has only moved, so nothing can tell."""
    places = [AFRESH[numbering](road.x, road.y) for road in ROADS]
    other = CityMap(replace(r, x=x, y=y) for r, (x, y) in zip(ROADS, places, strict=True))
    story, roads = Story(Peer, seed=seed), [Story.context(n) for n in range(1, 256, 17)]
    story.boxes(f"f{n}" for n in range(boxes))
    for n in range(4):
        knows = dict.fromkeys(roads[n::4], 0.8)
        story.phone(f"a{n}", knows, seconds=100, dialable=n < 3)
        story.phone(f"b{n}", knows, seconds=200, dialable=n < 3, city=other)
    story.run(3 * GRACE_S)
    story.init()
    story.run(3 * GRACE_S)
    for side, own_s in ("a", 100), ("b", 200):
        answers = [one.outcome.answer for one in story.load(named(story, side), roads, 50, 3)]
        assert {answer.estimate.seconds for answer in answers if answer} == {own_s}


@pytest.mark.parametrize("known", [7, 7 + 256])
def test_two_directions_in_doubt_count_for_the_better_of_their_offers(seed, known):
    back = [replace(r, segment=r.segment + 256, from_node=r.to_node, to_node=r.from_node)
            for r in ROADS]  # fmt: skip
    old = [*ROADS, *back]
    renamed = {7: {"from_node": 9000}, 7 + 256: {"to_node": 9000}}
    story = Story(
        Peer, seed=seed, city=CityMap(replace(r, **renamed.get(r.segment, {})) for r in old)
    )
    story.fog("f0")
    road, other = Story.context(known), Story.context(known ^ 256)
    story.phone("van", {road: 0.9, other: 0.2}, relay=False, city=CityMap(old))
    story.phone("poor", {road: 0.4}, relay=False)
    story.settle()
    assert all(one.node == "van" or one.outcome.reason for one in story.load(["f0"], [road], 20, 1))


def test_every_offer_of_a_large_summary_arrives_from_another_map(seed):
    """The last road of each of its zones is in the hubs' next one."""
    roads = [replace(r, x=r.segment // 4 * ZONE_M + (495 if r.segment % 4 == 3 else 250), y=0)
             for r in ROADS[:64]]  # fmt: skip
    story = Story(
        Peer, seed=seed, links="none", city=CityMap(replace(r, x=r.x + 10) for r in roads)
    )
    story.fog("f0")
    knows = {context_of(road, slot): 0.5 for road in range(64) for slot in range(SLOTS_A_MODE)}
    story.phone("van", knows, relay=False, city=CityMap(roads))
    story.settle()
    assert story.status("f0").gauges["contexts_kept"] == len(knows)


def test_a_phone_with_another_map_is_no_deputy(seed):
    moved = CityMap(replace(r, x=r.x + 20, length_m=r.length_m + 1) for r in ROADS)
    story = city(seed, city=moved)
    asked = rush(story, 5)
    assert not deputies(story) and "unknown" not in {one.outcome.reason for one in asked}
    assert story.load(named(story, "s"), [HOT], 1, 3)[-1].node == "expert"


@pytest.mark.parametrize("newer", ["agent", "keeper"])
def test_an_offer_for_a_rebuilt_road_reaches_the_keepers_that_have_it_so(seed, newer):
    longer = CityMap(WITHOUT_THE_ROAD["longer"])
    story = town(seed, boxes=4, van=longer if newer == "keeper" else None)
    agent = agent_of(story, "van")
    keeper = next(name for name in keepers(story, ROAD) if name != agent)
    story.sever(["van"], [name for name in named(story, "f") if name not in (agent, keeper)])
    mend = story.sever(["van"], [keeper])  # so that it keeps its agent
    story.remap(agent if newer == "agent" else keeper, longer)
    story.run(2 * GRACE_S)
    mend()
    story.load([keeper], [ROAD], 1, OFFER_MEMORY_S + GRACE_S)
    assert agent_of(story, "van") == agent and story.ask(keeper, ROAD).node == "van"
    assert not any(story.ask(agent, road).node for road in (ROAD, ROAD + 4))
    assert story.ask(agent, ROAD + 4).outcome.nearby is None
    for name in named(story, "f"):  # once all have the agent's map, the offer is withdrawn
        if name != agent:
            story.remap(name, story.devices[agent].city)
    story.run(2 * GRACE_S)
    assert ROAD not in story.devices[agent].router.entries()


def test_an_offer_for_a_rebuilt_road_reaches_a_keeper_that_has_no_link_to_its_agent(seed):
    longer = CityMap(WITHOUT_THE_ROAD["longer"])
    story = town(seed, boxes=4, van=longer)
    agent = agent_of(story, "van")
    keeper = next(name for name in named(story, "f") if name != agent)
    story.sever(["van"], [name for name in named(story, "f") if name != agent])
    story.remap(keeper, longer)
    story.publish(keeper, {ROAD: 0.2})
    story.run(REST_S + 2 * GRACE_S)
    assert story.ask(keeper, ROAD).node == "van"
    story.sever([keeper], [agent])
    asked = story.load([keeper], [ROAD], 1, 45)
    assert all(one.node == "van" or one.outcome.reason for one in asked)
    assert asked[-1].node == "van"


EARLIER = {
    "other ids": RENUMBERED,
    "other junctions": CityMap(renamed(ROADS)),
}


@pytest.mark.parametrize("earlier", EARLIER)
@pytest.mark.parametrize("moved_m", [0, 60])
def test_an_offer_for_a_rebuilt_road_is_passed_on_under_any_ids(seed, earlier, moved_m):
    """Three boxes of four have the road's new length, and the van has an earlier map than any."""
    rebuilt = {"length_m": 370.0, "y": ROADS[7].y + moved_m}
    longer = CityMap(replace(r, **rebuilt) if r.segment == 7 else r for r in ROADS)
    story = Story(Peer, seed=seed)
    story.boxes(["f0", "f1", "f2"], city=longer)
    story.fog("f3", {ROAD: 0.2})
    known = OTHER if earlier == "other ids" else ROAD
    story.phone("van", {known: 0.9}, dialable=False, relay=False, city=EARLIER[earlier])
    story.sever(["van"], ["f3"])
    story.settle()
    story.run(GRACE_S)
    assert all(one.node == "van" or one.outcome.reason for one in story.load(["f3"], [ROAD], 5, 2))
    assert story.ask("f3", ROAD).node == "van"
    assert replies(story, ["f0"], ROAD) == {(False, "unknown")}


def test_a_hub_passes_a_query_about_a_rebuilt_road_to_one_with_the_asker_s_map(seed):
    story = town(seed, boxes=4)
    newer = next(name for name in named(story, "f") if name != agent_of(story, "van"))
    story.sever(["rider"], [name for name in named(story, "f") if name != newer])
    story.remap(newer, CityMap(WITHOUT_THE_ROAD["longer"]))
    story.run(1)
    story.publish(newer, {ROAD: 0.99})  # for the road as it has it
    story.load(["rider"], [ROAD], 1, 2 * GRACE_S)
    assert {one.node for one in story.load(["rider"], [ROAD], 10, 1)} == {"van"}
    assert story.ask(newer, ROAD).node == newer


def old_experts(story, road, city):
    """More of them than a row needs for a cut-off, for long enough that it would have one."""
    for n in range(7):
        story.phone(f"old{n}", {road: 0.9 - n / 100}, dialable=False, city=city)
    story.settle()
    story.run(REST_S)


def test_offers_in_doubt_hold_back_no_offer_that_can_be_used_and_take_no_hops(seed):
    """The new map has made the street one-way, and the old phones know the direction that went."""
    gone = replace(ROADS[7], segment=256, from_node=8, to_node=7)
    story = Story(Peer, seed=seed)
    story.boxes(f"f{n}" for n in range(3))
    old_experts(story, Story.context(256), CityMap([*ROADS, gone]))
    story.phone("van", {ROAD: 0.5}, dialable=False)
    story.run(2 * GRACE_S)
    for one in story.load(["f0"], [ROAD], 20, 1):
        assert one.node == "van" and one.degraded and one.outcome.best_confidence == 0.9
        assert not any(name.startswith("old") for name in one.visits)


@pytest.mark.parametrize("length_m", [265.0, 1250.0])
@pytest.mark.parametrize("agent", ["f0", "f3"], ids=["new agent", "old agent"])
def test_experts_on_a_road_s_old_length_hide_none_on_its_new_one(seed, agent, length_m):
    longer = CityMap(replace(r, length_m=length_m) if r.segment == 7 else r for r in ROADS)
    story = Story(Peer, seed=seed)
    story.boxes(f"f{n}" for n in range(4))
    old_experts(story, ROAD, None)
    story.remap("f0", longer)
    story.run(REST_S)
    story.phone("van", {ROAD: 0.5}, dialable=False, city=longer, seeds=[agent])
    story.sever(["van"], [name for name in named(story, "f") if name != agent])
    story.run(2 * GRACE_S)
    for one in story.load(["f0"], [ROAD], 20, 1):
        assert one.node == "van" and (one.vouched or length_m < 275)
        assert not any(name.startswith("old") for name in one.visits)
    assert {one.node for one in story.load(["f1", "f3"], [ROAD], 20, 1)} == {"old0"}


@pytest.mark.xfail(strict=True, reason="an offer names its road's length, but not its place")
def test_experts_on_a_road_s_old_place_hide_none_on_its_new_one(seed):
    moved = CityMap(WITHOUT_THE_ROAD["moved"])
    story = Story(Peer, seed=seed)
    story.boxes(f"f{n}" for n in range(4))
    old_experts(story, ROAD, None)
    story.remap("f0", moved)
    story.run(REST_S)
    story.phone("van", {ROAD: 0.5}, dialable=False, city=moved)
    story.run(2 * GRACE_S)
    assert {one.node for one in story.load(["f0"], [ROAD], 20, 1)} == {"van"}


def test_a_keeper_with_the_old_map_asks_about_a_road_that_a_newer_agent_doubts(seed):
    story = town(seed, boxes=4)
    agent = agent_of(story, "van")
    keeper = next(name for name in named(story, "f") if name != agent)
    story.sever(["van"], [name for name in named(story, "f") if name != agent])
    story.remap(agent, CityMap(WITHOUT_THE_ROAD["moved"]))
    story.run(OFFER_MEMORY_S + GRACE_S)
    assert story.ask(keeper, ROAD).node == "van" and story.ask(agent, ROAD).node is None


def test_a_street_whose_junctions_trade_ids_keeps_its_direction(seed):
    both = [
        *ROADS,
        *(
            replace(r, segment=r.segment + 256, from_node=r.to_node, to_node=r.from_node)
            for r in ROADS
        ),
    ]
    trade = {7: 8, 8: 7}
    new = [
        replace(
            r,
            from_node=trade.get(r.from_node, r.from_node),
            to_node=trade.get(r.to_node, r.to_node),
        )
        for r in both
    ]
    story = Story(Peer, seed=seed, city=CityMap(new))
    story.fog("f0")
    story.phone("van", {ROAD: 0.8}, relay=False, city=CityMap(both))
    story.settle()
    assert replies(story, ["f0"], Story.context(7 + 256)) == {(False, "unknown")}
    assert replies(story, ["f0"], ROAD) == {(True, None)}


@pytest.mark.parametrize("move", ["nudge", "new origin"])
def test_an_expert_whose_road_is_in_doubt_by_a_block_has_poorer_answers_labelled(seed, move):
    grid = Grid(Random(1))
    grid.ids_follow_junctions = True
    old, grid.closed = grid.export(), {0}
    grid.change(move)
    new = grid.export()
    theirs, own = (Story.context(roads[104, 118].segment) for roads in (old, new))
    story = Story(Peer, seed=seed, city=CityMap(new.values()))
    story.fog("f0", {own: 0.3})
    story.phone("van", {theirs: 0.9}, relay=False, city=CityMap(old.values()))
    story.settle()
    assert all(one.node == "van" or one.outcome.reason for one in story.load(["f0"], [own], 20, 1))


def unrelated(kind):
    """The hubs' map, and one of the same town that shares no id and no coordinate with it."""
    grid = Grid(Random(1))
    even = {"even": ROADS, "part of an even grid": ROADS[:12]}.get(kind)
    own = ROADS if even else list(grid.export().values())
    for change in {"surveyed": ["survey"], "smaller": ["lose an edge"]}.get(kind, []):
        grid.change(change)
    roads = renamed(even or grid.export().values())
    if turn := {"turned": -1, "mirrored": 1}.get(kind):
        roads = [replace(r, x=turn * r.y, y=r.x) for r in roads]
    theirs = [replace(r, segment=r.segment + 10**6, x=r.x + 50_000, y=r.y - 7000) for r in roads]
    return CityMap(own), CityMap(theirs), 7 if even else 200 * 104 + 118


ANYWHERE = pytest.param(
    "part of an even grid", marks=pytest.mark.xfail(strict=True, reason="272: it fits anywhere")
)


@pytest.mark.parametrize(
    "kind", ["even", "uneven", "surveyed", "smaller", "turned", "mirrored", ANYWHERE]
)
def test_an_expert_whose_map_shares_no_id_or_origin_has_poorer_answers_labelled(seed, kind):
    own, theirs, segment = unrelated(kind)
    road, far = Story.context(segment), Story.context(max(own.segments))
    story = Story(Peer, seed=seed, city=own)
    story.fog("f0", {road: 0.3, far: 0.3})
    story.phone("van", {Story.context(segment + 10**6): 0.9}, relay=False, city=theirs)
    story.settle()
    assert all(one.node == "f0" and one.degraded for one in story.load(["f0"], [road], 20, 1))
    assert all(one.vouched for one in story.load(["f0"], [far], 20, 1))


def test_a_phone_warns_while_it_can_tell_no_road_of_its_hubs_map(seed):
    own, theirs, _ = unrelated("uneven")
    story = Story(Peer, seed=seed, city=own)
    story.fog("f0")
    story.phone("van", relay=False, city=theirs)
    story.phone("ann", relay=False, city=CityMap(renamed(own.segments.values())))
    story.settle()
    story.run_until(lambda: not story.status("van").neighbours, 2 * REST_S)
    assert "load the hubs' map" in story.status("van").warnings[0]
    assert not story.status("ann").warnings and not story.status("f0").warnings
    story.remap("f0", theirs)
    story.load(["van"], [Story.context(min(theirs.segments))], 1, GRACE_S)
    assert not story.status("van").warnings


def test_an_offer_from_a_map_in_doubt_is_filed_under_a_few_roads_only(seed):
    """The new export of an even grid has another origin and one more avenue."""

    def grid(avenues, east_m):
        return CityMap(
            Segment(n, n, n + 1, east_m + n // 20 * 100, n % 20 * 100, 100, 9)
            for n in range(20 * avenues)
        )

    story = Story(Peer, seed=seed, city=grid(21, 200))
    story.fog("f0")
    story.phone("van", {(road := Story.context(210)): 0.9}, relay=False, city=grid(20, 0))
    story.settle()
    assert story.ask("f0", road).outcome.reason == "expert_lost"
    assert story.status("f0").gauges["contexts_kept"] <= 4


def test_a_fit_that_is_out_by_kilometres_files_no_offer_under_another_road(seed):
    """Two editions each lack half of the roads, and give the same new ids to different new ones."""

    def edition(draw, east_m):
        random = Random(draw)
        roads = [r for r in ROADS if r.segment % 8 == 7 or random.random() < 0.5]
        places = {n: [random.uniform(0, 5000) for _ in "xy"] for n in range(300, 400)}
        roads += [Segment(n, n, n + 1, x, y, 250, 20) for n, (x, y) in places.items()]
        return CityMap(replace(r, x=r.x + east_m) for r in roads)

    story, known = Story(Peer, seed=seed, city=edition(1, 0)), range(7, 256, 8)
    story.fog("f0")
    knows = dict.fromkeys(map(Story.context, known), 0.9)
    story.phone("van", knows, relay=False, city=edition(2, 200))
    story.settle()
    assert story.status("f0").gauges["contexts_kept"] == len(knows)


@pytest.mark.xfail(strict=True, reason="435: the hub names it by the zone on its own map")
def test_a_phone_with_another_origin_answers_under_an_alias_that_it_lists(seed):
    theirs = CityMap(replace(road, x=road.x + 100_000) for road in ROADS)
    story = town(seed, van=theirs)
    listed = alias(story.devices["van"].alias_key, theirs.zone_of[7])
    assert story.ask("rider", ROAD).outcome.answer.node == listed
