"""Among so many hubs that most keepers are no neighbours, deposits and asks still arrive."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.model.context import SLOT_BITS
from hivewise.routing.params import FULL_MESH, GRACE_S
from hivewise.routing.peer import Peer
from tests.sim.town import (
    entry_of,
    keepers,
    members_of,
    mesh_of,
    named,
)

ROADS = [Story.context(segment) for segment in range(256)]


@pytest.fixture(scope="module")
def city():
    return new_city()


def new_city():
    story = Story(Peer)
    story.boxes(f"f{n}" for n in range(130))
    story.phone("ann", {ROADS[0]: 0.9}, dialable=False, seeds=["f129"])
    story.sever(["ann"], [f"f{n}" for n in range(129)])  # the last row has few neighbours
    story.settle()
    return story


def far_roads(story):
    """One in each zone whose keepers all run, and are no neighbours of the phone's entry."""
    members = members_of(story, "f129")
    near = {name for seat, name in members.seating.names.items() if not members.is_far(seat)}
    for road in {story.network.city.zone_of[road >> SLOT_BITS]: road for road in ROADS}.values():
        kept_by = keepers(story, road)
        if len(kept_by) == 8 and near.isdisjoint(kept_by) and not know(story, kept_by, road):
            yield road, kept_by


def know(story, hubs, road):
    return [hub for hub in hubs if road in story.devices[hub].router.entries()]


@pytest.mark.long
def test_a_deposit_reaches_every_keeper_and_each_takes_only_its_own_zones(city):
    offers = dict(list(far_roads(city))[:3])
    city.publish("ann", dict.fromkeys(offers, 0.8))
    city.run(0.5)
    for road, kept_by in offers.items():
        assert know(city, named(city, "f"), road) == kept_by
    assert len(offers) == 3 and city.status("ann").shared_s is None
    city.run_until(lambda: city.status("ann").settled, within_s=GRACE_S)


@pytest.mark.long
def test_a_dead_keeper_holds_up_the_receipt_and_none_of_its_fellows(city):
    road, kept_by = next(far_roads(city))
    first, *others = kept_by
    city.kill(first)
    city.publish("ann", {road: 0.8})
    city.run_until(lambda: know(city, others, road) == others, within_s=1.5)
    assert city.status("ann").shared_s is not None
    assert not city.status("ann").settled


@pytest.mark.long
def test_an_entry_keeps_up_with_a_hundred_keepers_that_lag():
    story = new_city()
    story.impair(*named(story, "f"), delay_s=0.03)
    mesh = mesh_of(story, entry_of(story, "ann"))
    for second in range(12):
        story.publish("ann", dict.fromkeys(ROADS[second % 4 :: 4], 0.5 + second / 100))
        story.run(1)
        assert not mesh.owed


@pytest.mark.long
def test_a_keeper_dials_an_expert_when_both_hubs_between_them_are_dead():
    story = Story(Peer)
    story.boxes(f"f{n}" for n in range(2 * FULL_MESH + 2))
    story.settle()
    kept_by = keepers(story, ROADS[0])
    names = mesh_of(story, "f0").directory.seating.names

    def beside(hub):
        return {name for seat, name in names.items() if not members_of(story, hub).is_far(seat)}

    keeper = kept_by[0]  # eight of them have every box as a neighbour
    near, linked = beside(keeper), {*kept_by, *story.status(keeper).neighbours}
    expert = next(name for name in reversed(named(story, "f")) if name not in near | linked)
    story.kill(*near.intersection(beside(expert)).difference(kept_by))
    story.publish(expert, {ROADS[0]: 0.9})
    story.run(GRACE_S)
    story.load([keeper], ROADS[:1], 8, 3)
    assert {one.node for one in story.load([keeper], ROADS[:1], 8, 2)} == {expert}
