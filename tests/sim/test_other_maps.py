"""Between nodes with different maps no reply is for another road, and none is lost needlessly."""

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import Story, grid_city
from hivewise.model.aliases import alias
from hivewise.model.citymap import CityMap
from hivewise.model.context import SLOTS_A_MODE, context_of
from hivewise.model.revising import revise
from hivewise.routing.params import GRACE_S, TRUST_S
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, both_ways, entry_of, keepers, named

pytestmark = [any_seed, both_ways]
REST_S, UNAIDED_S = 120, 296
OLD = grid_city()
ROADS = list(OLD.segments.values())
RETIRED, KEPT = Story.context(7), Story.context(8)
REBUILT, FAR = Story.context(300), Story.context(301)
NEW_ROADS = [replace(ROADS[7], segment=300, length_m=500), replace(ROADS[7], segment=301, y=9000)]
NEW = revise(OLD, [*ROADS[:7], *ROADS[8:], *NEW_ROADS], edition=1)
"""Road 7 is rebuilt as 300, and 301 opens in a zone of its own."""
MOVED = revise(OLD, [replace(road, x=road.x + 100_000) for road in ROADS], edition=1)
FOREIGN = {
    "renumbered": CityMap(replace(road, segment=255 - road.segment) for road in ROADS),
    "a larger grid": grid_city(20),
    "by columns": CityMap(replace(road, x=road.y, y=road.x) for road in ROADS),
    "a block further east": CityMap(replace(road, x=road.x + 250) for road in ROADS),
    "turned round": CityMap(replace(r, from_node=r.to_node, to_node=r.from_node) for r in ROADS),
    "one longer": CityMap(replace(r, length_m=5000.0) if r.segment == 7 else r for r in ROADS),
}
any_new_road = pytest.mark.parametrize("road", [REBUILT, FAR], ids=["old zone", "new zone"])


def town(seed, deposit_s, boxes=12, hubs=None, van=None, rider=None):
    """`van` knows its own ids 7 and 8, and `rider` only asks."""
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.boxes((f"f{n}" for n in range(boxes)), city=hubs)
    story.settle()
    story.phone("van", {RETIRED: 0.8, KEPT: 0.8}, dialable=False, city=van)
    story.phone("rider", dialable=False, city=rider)
    story.run(GRACE_S / 2)  # a foreign phone has no receipt, and so never settles
    return story


def replies(story, askers, road, seconds=1):
    asked = story.load(askers, [road], 20 / seconds, seconds)
    return {(one.node, one.outcome.reason) for one in asked}


def remap(story, names, new=NEW):
    for name in names:
        story.remap(name, new)


@pytest.mark.parametrize("boxes", [1, 12, pytest.param(140, marks=pytest.mark.long)])
def test_an_edition_goes_out_under_load_with_no_restart_and_labels_only_new_roads(
    seed, deposit_s, boxes
):
    story, kept = town(seed, deposit_s, boxes), [Story.context(n) for n in range(8, 256, 5)]
    story.publish("van", dict.fromkeys([*kept, REBUILT, FAR], 0.8))
    story.load(["rider"], kept, 2, GRACE_S)
    names, asked = story.random.sample(list(story.devices), len(story.devices)), []
    for name in names:
        story.remap(name, NEW)
        asked += story.load(["rider", "f0"], kept, 20, GRACE_S / len(names))
    assert all(one.vouched and one.node == "van" for one in asked)
    story.run(GRACE_S)
    for road, reason in (REBUILT, None), (FAR, "catching_up"):
        assert replies(story, ["rider", "f0"], road) == {("van", reason)}
    assert not any(RETIRED in device.router.entries() for device in story.devices.values())
    assert {device.starts for device in story.devices.values()} == {1}
    if boxes == 1:
        story.run(UNAIDED_S)
        assert replies(story, ["rider", "f0"], FAR) == {("van", None)}


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("edition", [NEW, MOVED], ids=["rebuilt", "another origin"])
@pytest.mark.parametrize("who", ["van", "rider", "hubs"])
def test_nodes_on_different_editions_ask_and_answer_about_a_shared_road(
    seed, deposit_s, who, edition
):
    story = town(seed, deposit_s, 5, **{who: edition})
    assert replies(story, ["rider", "f0"], KEPT) == {("van", None)}
    listed = alias(story.devices["van"].alias_key, edition.zone_of[8])
    assert story.ask("rider", KEPT).outcome.answer.node == listed


@pytest.mark.parametrize(("who", "reason"), [("van", "unknown"), ("hubs", "no_route")])
def test_a_retired_road_is_refused_and_never_given_its_successor_s_time(
    seed, deposit_s, who, reason
):
    story = town(seed, deposit_s, 5, **{who: NEW})
    story.publish("van" if who == "van" else "f0", {REBUILT: 0.9})
    story.run(GRACE_S)
    assert replies(story, ["rider"], RETIRED) == {(None, reason)}


def test_a_road_that_reopens_is_offered_again(seed, deposit_s):
    story = town(seed, deposit_s, 2)
    for edition in NEW, revise(NEW, ROADS, edition=2):
        remap(story, story.devices, edition)
        story.run(GRACE_S)
    assert story.ask("rider", RETIRED).node == "van"


def test_a_phone_that_rested_through_an_edition_is_answered_on_its_first_question(seed, deposit_s):
    story = town(seed, deposit_s, 5)
    story.run(REST_S - 20)
    remap(story, named(story, "f"), MOVED)
    asked = story.ask("rider", KEPT)
    assert asked.node == "van" and asked.vouched


@pytest.mark.sweep(quick_every=5)
@any_new_road
@pytest.mark.parametrize(("lagging", "lag_s"), [("entry", 20), ("keeper", 20), ("keeper", 5)])
def test_an_offer_for_a_road_that_one_hub_lacks_is_never_vouched_past(
    seed, deposit_s, lagging, lag_s, road
):
    story, boxes = town(seed, deposit_s, 4, van=NEW), [f"f{n}" for n in range(4)]
    entry = entry_of(story, "van")
    keeper = next(name for name in boxes if name != entry)
    story.sever(["van"], [name for name in boxes if name != entry])
    last = entry if lagging == "entry" else keeper
    remap(story, updated := [name for name in boxes if name != last])
    story.publish("van", {road: 0.9, KEPT: 0})
    story.publish(updated[0], {road: 0.2})
    story.run(GRACE_S)
    assert all(node == "van" or reason for node, reason in replies(story, updated, road, lag_s))
    story.remap(last, NEW)
    assert all(node == "van" or reason for node, reason in replies(story, boxes, road, GRACE_S))
    assert {node for node, _ in replies(story, boxes, road)} == {"van"}


@pytest.mark.long
def test_a_keeper_that_restarts_after_an_edition_does_not_vouch_past_an_offer_for_a_new_road(
    seed, deposit_s
):
    story = town(seed, deposit_s, 5)
    story.run(GRACE_S)
    remap(story, story.devices)
    story.publish("van", {REBUILT: 0.9})
    story.run(60)
    story.start(keeper := keepers(story, RETIRED)[0])
    story.publish(keeper, {REBUILT: 0.5, (beside := Story.context(6)): 0.5})
    story.run(TRUST_S + 2 * GRACE_S)
    assert replies(story, [keeper], beside) == {(keeper, None)}
    assert replies(story, [keeper], REBUILT) == {("van", None)}


@pytest.mark.sweep(quick_every=2)
def test_an_offer_for_a_retired_road_reaches_the_keepers_that_still_have_it(seed, deposit_s):
    story = town(seed, deposit_s, 4)
    entry = entry_of(story, "van")
    others = [name for name in named(story, "f") if name != entry]
    story.sever(["van"], others)
    story.remap(entry, NEW)
    story.run(UNAIDED_S)
    assert replies(story, others, RETIRED) == {("van", None)}
    refused = story.ask(entry, REBUILT).outcome
    assert refused.answer is None and refused.nearby is None


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("entry", ["f0", "f3"], ids=["new entry", "old entry"])
def test_experts_on_a_road_as_it_was_hide_none_on_the_road_as_it_is(seed, deposit_s, entry):
    """There are more of them than a row needs for a cut-off, for long enough to set one."""
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.boxes(f"f{n}" for n in range(4))
    for n in range(7):
        story.phone(f"old{n}", {RETIRED: 0.9 - n / 100}, dialable=False)
    story.settle()
    story.run(REST_S)
    story.remap("f0", NEW)
    story.phone("van", {REBUILT: 0.5}, dialable=False, city=NEW, seeds=[entry])
    story.sever(["van"], [name for name in named(story, "f") if name != entry])
    story.run(2 * GRACE_S)
    for one in story.load(["f0"], [REBUILT], 20, 1):
        assert one.node == "van" and not any(name.startswith("old") for name in one.visits)
    best = {("old0", None)} if deposit_s else {("old0", None), ("old1", None)}  # a tie, within 2%
    assert replies(story, ["f1", "f3"], RETIRED) <= best


def test_every_offer_of_a_large_summary_arrives_from_another_edition(seed, deposit_s):
    story = Story(Peer, seed=seed, deposit_s=deposit_s, links="none")
    story.fog("f0")
    knows = {context_of(road, slot): 0.5 for road in range(64) for slot in range(SLOTS_A_MODE)}
    story.phone("van", knows, relay=False, city=MOVED)
    story.settle()
    assert story.status("f0").gauges["contexts_kept"] == len(knows)


class NotToBeWalked(dict):
    def values(self):
        raise AssertionError("a pass over the whole map")

    __iter__ = items = keys = values


def test_joining_and_a_new_edition_take_no_pass_over_the_map(seed, deposit_s):
    old, new = grid_city(), revise(OLD, NEW.segments.values())
    for one in old, new:
        one.segments, one.zone_of = NotToBeWalked(one.segments), NotToBeWalked(one.zone_of)
    story = town(seed, deposit_s, 2, old, old, old)
    remap(story, story.devices, new)
    assert replies(story, ["rider"], KEPT, GRACE_S) == {("van", None)}


@pytest.mark.parametrize("asker", ["rider", "f0", "van"])
def test_an_answer_by_an_outdated_calendar_is_labelled_until_its_node_has_the_new_one(
    seed, deposit_s, asker
):
    story = town(seed, deposit_s, 2)
    assert story.ask(asker, KEPT).vouched
    for outdated, reason in (True, "catching_up"), (False, None):
        story.devices["van"].outdated = outdated
        story.network.call(story.devices["van"], lambda router: router.published(()))
        story.run(1)
        assert replies(story, [asker], KEPT) == {("van", reason)}


def test_an_opinion_by_an_outdated_calendar_is_not_pooled(seed, deposit_s):
    story = town(seed, deposit_s, 2)
    story.phone("ann", {KEPT: 0.7}, dialable=False, seconds=66, start=False).outdated = True
    story.start("ann")
    story.settle()
    asked = story.load(["f0"], [KEPT], 5, 2)[-1]
    assert asked.vouched and asked.outcome.consensus.experts == 1
    story.devices["ann"].outdated = False
    story.network.call(story.devices["ann"], lambda router: router.published(()))
    assert story.load(["f0"], [KEPT], 2, GRACE_S)[-1].outcome.consensus.experts == 2


# Maps that were not built one after the other


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("other", FOREIGN)
@pytest.mark.parametrize(("who", "reason"), [("van", "unknown"), ("rider", "no_route")])
def test_a_foreign_phone_s_ids_are_not_used_until_it_has_the_boxes_map(
    seed, deposit_s, who, reason, other
):
    story = town(seed, deposit_s, 3, **{who: FOREIGN[other]})
    assert story.status(who).ready
    for road in RETIRED, Story.context(248):
        assert replies(story, ["rider"], road) == {(None, reason)}
    story.remap(who, None)
    story.run(GRACE_S / 2)
    assert replies(story, ["rider"], RETIRED) == {("van", None)}


def test_a_foreign_phone_links_each_minute_so_that_it_can_fetch_the_map(seed, deposit_s):
    story = town(seed, deposit_s, 1, rider=FOREIGN["renumbered"])
    for _ in range(3):
        story.run_until(lambda: story.status("rider").gauges["other_maps"] == 1, 60)
        story.run(2 * GRACE_S)


def test_a_question_that_overtakes_a_foreign_phone_s_greeting_is_refused(seed, deposit_s):
    story = town(seed, deposit_s, 1)
    story.run(REST_S - 20)
    remap(story, ["f0", "van"], FOREIGN["renumbered"])
    story.run(GRACE_S)
    assert story.ask("f0", RETIRED).node == "van"
    story.impair("rider", reordering=0.5, straggle_s=0.05)
    for one in story.load(["rider"], [RETIRED], 100, 0.5):
        assert one.outcome.answer is None and "van" not in one.visits


@pytest.mark.parametrize("later", [False, True], ids=["same revision", "a later one"])
def test_two_maps_that_were_built_after_a_third_share_no_new_id(seed, deposit_s, later):
    fork = revise(OLD, [*ROADS, replace(ROADS[6], segment=300)])
    story = town(
        seed, deposit_s, 2, hubs=NEW, van=revise(fork, fork.segments.values()) if later else fork
    )
    story.publish("van", {REBUILT: 0.9})
    story.run(GRACE_S)
    assert replies(story, ["f0"], REBUILT) == {(None, "unknown")}


@pytest.mark.parametrize("boxes", [3, 0], ids=["boxes", "volunteers"])
@pytest.mark.parametrize("other", FOREIGN)
@pytest.mark.sweep(quick_every=15)
def test_a_map_with_the_same_ids_for_other_roads_gives_no_other_road_s_answer(
    seed, deposit_s, other, boxes
):
    story, roads = (
        Story(Peer, seed=seed, deposit_s=deposit_s),
        [Story.context(n) for n in range(1, 256, 17)],
    )
    story.boxes(f"f{n}" for n in range(boxes))
    for n in range(4):
        knows = dict.fromkeys(roads[n::4], 0.8)
        story.phone(f"a{n}", knows, seconds=100, dialable=n < 3)
        story.phone(f"b{n}", knows, seconds=200, dialable=n < 3, city=FOREIGN[other])
    story.run(3 * GRACE_S)
    story.init()
    story.run(3 * GRACE_S)
    for side, own_s in ("a", 100), ("b", 200):
        answers = [one.outcome.answer for one in story.load(named(story, side), roads, 50, 3)]
        assert {answer.estimate.seconds for answer in answers if answer} == {own_s}
