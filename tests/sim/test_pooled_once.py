"""One device counts once in a consensus, whatever it is called."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.model.aliases import alias
from hivewise.model.context import SLOT_BITS, split
from hivewise.routing.messages import Offered, Record
from hivewise.routing.peer import Peer
from tests.sim.town import both_ways, mesh_of

pytestmark = both_ways
ROAD = Story.context(7)


def test_a_wiped_volunteer_is_the_only_expert(deposit_s):
    story = Story(Peer, deposit_s=deposit_s)
    for n in range(3):
        story.phone(f"p{n}", {ROAD: 0.8} if n == 1 else {})
    story.settle()
    story.run(140)
    story.wipe("p1")
    story.run(15)
    story.publish("p1", {ROAD: 0.7})
    story.run(3)
    assert story.ask("p1", ROAD).outcome.consensus.experts == 1


@pytest.mark.parametrize("wiped", ["f0", "f1"], ids=["the keeper", "another box"])
def test_a_wiped_box_gives_up_its_place_in_the_consensus(deposit_s, wiped):
    story = Story(Peer, deposit_s=deposit_s)
    for name in "f0", "f1":
        story.fog(name, {ROAD: 0.6} if name == wiped else {})
    for name, confidence in ("ann", 0.9), ("bob", 0.8), ("cy", 0.7), ("di", 0.5):
        story.phone(name, {ROAD: confidence}, dialable=False)
    story.settle()
    story.wipe(wiped)
    story.run(15)
    asked = story.load(["f0"], [ROAD], 1, 5)
    assert {one.outcome.consensus.experts for one in asked[1:]} == {4}


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_wiped_phones_new_key_is_never_pooled_with_its_old_one(deposit_s, seed):
    story, boxes = Story(Peer, seed=seed, deposit_s=deposit_s), [f"f{n}" for n in range(8)]
    story.boxes(boxes)
    story.phone("ann", {ROAD: 0.8}, dialable=False)
    story.settle()
    story.load(boxes, [ROAD], 20, 5)
    story.wipe("ann")
    story.publish("ann", {ROAD: 0.7})
    pools = [one.outcome.consensus for one in story.load(boxes, [ROAD], 100, 5)]
    assert {pool.experts for pool in pools if pool} == {1} and pools[-1]


def test_an_ask_of_a_lost_run_does_not_hide_the_opinion_of_the_present_one(deposit_s):
    story = Story(Peer, deposit_s=deposit_s)
    story.boxes(["f0", "f1"])
    for name, confidence in ("ann", 0.9), ("bob", 0.8):
        story.phone(name, {ROAD: confidence}, dialable=False)
    story.settle()
    assert story.load(["f0"], [ROAD], 4, 2)[-1].outcome.consensus.experts == 2
    zone, offers = story.network.city.zone_of[ROAD >> SLOT_BITS], [Offered(*split(ROAD), 800)]
    lost = Record(
        zone, alias(b"old key!" * 4, zone), b"", 1, [], offers, [mesh_of(story, "f1").seat]
    )
    tables = story.devices["f0"].router.role.tables
    story.network.call(story.devices["f0"], lambda _: tables.take(tables.kept(zone), lost, 100, 0))
    assert story.ask("f0", ROAD, deadline_ms=150).outcome.consensus.experts == 2


@pytest.mark.parametrize("gap_s", [10, 25])
def test_a_new_offer_joins_the_consensus_of_rare_questions_after_another_phone_restarts(
    deposit_s, gap_s
):
    story = Story(Peer, deposit_s=deposit_s)
    story.boxes(f"f{n}" for n in range(4))
    for name, knows in ("ann", {ROAD: 0.9}), ("bob", {}), ("cy", {}):
        story.phone(name, knows, dialable=False)
    story.settle()
    story.start("cy")
    story.run(15)
    story.publish("bob", {ROAD: 0.7})
    story.run(11)
    story.impair("bob", delay_s=0.25)  # no reply can wait for it, so its opinion must be kept
    asked = story.load(["f0"], [ROAD], 1 / gap_s, 3 * gap_s)
    assert asked[-1].vouched and asked[-1].outcome.consensus.experts == 2
