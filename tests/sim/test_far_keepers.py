"""Among so many hubs that most keepers are two links away, they share one batch."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.model.context import SLOT_BITS
from hivewise.routing.greetings import Deliver
from hivewise.routing.params import FULL_MESH, GRACE_S, OVERDUE_S
from hivewise.routing.peer import Peer
from tests.sim.town import agent_of, keepers, listen, named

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
    """One in each zone whose keepers all run, and have no link to the phone's agent."""
    agent = agent_of(story, "ann")
    near = {agent, *story.status(agent).neighbours}
    for road in {story.network.city.zone_of[road >> SLOT_BITS]: road for road in ROADS}.values():
        kept_by = keepers(story, road)
        if len(kept_by) == 4 and near.isdisjoint(kept_by) and not know(story, kept_by, road):
            yield road, kept_by


def know(story, hubs, road):
    return [hub for hub in hubs if road in story.devices[hub].router.entries()]


@pytest.mark.long
def test_one_batch_calls_at_every_keeper_and_each_takes_only_its_own_zones(city):
    offers = dict(list(far_roads(city))[:3])
    said, agent = listen(city), agent_of(city, "ann")
    city.publish("ann", dict.fromkeys(offers, 0.8))
    city.run(0.5)
    for road, kept_by in offers.items():
        assert know(city, named(city, "f"), road) == kept_by
    batches = [m for by, _, m in said if by == agent and isinstance(getattr(m, "body", 0), Deliver)]
    assert len(offers) == 3 and len(batches) < len(set().union(*offers.values())) / 2
    assert city.devices["ann"].router.homes.delivered
    # Only a dial to one of the boxes that it is blocked from may keep it unsettled.
    endpoint = city.devices["ann"].router.links.endpoint
    assert city.status("ann").settled == (not endpoint.dialling)
    city.run_until(lambda: city.status("ann").settled, within_s=GRACE_S)


def test_a_dead_stop_holds_the_others_up_for_less_than_would_label(city):
    road, kept_by = next(far_roads(city))
    seating = city.devices["f0"].router.hub.mesh.ring.seating
    first, *others = sorted(kept_by, key=lambda hub: seating.order.index(seating.seat_of[hub]))
    city.kill(first)
    city.publish("ann", {road: 0.8})
    city.run(0.4)
    assert not know(city, others, road)
    city.run_until(lambda: know(city, others, road) == others, within_s=OVERDUE_S / 2)
    assert not city.devices["ann"].router.homes.delivered
    assert not city.status("ann").settled


@pytest.mark.long
def test_an_agent_keeps_up_with_a_hundred_keepers_that_lag():
    story = new_city()
    story.impair(*named(story, "f"), delay_s=0.03)
    mesh = story.devices[agent_of(story, "ann")].router.hub.mesh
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
    near = {hub for keeper in kept_by for hub in story.status(keeper).neighbours}
    expert = next(name for name in reversed(named(story, "f")) if name not in near)
    story.kill(*near.intersection(story.status(expert).neighbours).difference(kept_by))
    story.publish(expert, {ROADS[0]: 0.9})
    story.run(GRACE_S)
    story.load(kept_by, ROADS[:1], 8, 3)
    assert {one.node for one in story.load(kept_by, ROADS[:1], 8, 2)} == {expert}
