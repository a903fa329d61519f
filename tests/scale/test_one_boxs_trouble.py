"""One box's wipe, return or absence costs only the boxes that deal with it."""

import pytest

from hivewise.lab.sim.story import Story, grid_city
from hivewise.routing.hub.membership.on_demand import OnDemand
from hivewise.routing.hub.messages import Give, Store
from hivewise.routing.hub.replica.zones import Tables
from hivewise.routing.params import GRACE_S, TRUST_S
from hivewise.routing.peer import Peer
from tests.deposits.town import Town
from tests.sim.town import any_seed, listen


def hub(story, name):
    return story.devices[name].router.role


def test_boxes_that_wait_long_for_init_stay_settled():
    story = Story(Peer, links="none")
    story.boxes(["f0", "f1", "f2"])
    story.run(TRUST_S + GRACE_S)
    assert all(story.status(name).settled for name in story.devices)


def test_a_box_under_a_new_key_sends_no_records_for_zones_that_it_does_not_know():
    town = Town()
    said = listen(town)
    town.wipe("f5")
    town.run(GRACE_S)
    bodies = [getattr(one, "body", None) for by, _, one in said if by == "f5"]
    assert not [one for one in bodies if isinstance(one, Give | Store) and one.records]


@pytest.mark.long
@any_seed
def test_no_box_labels_for_a_slow_one_that_sweeps_every_zone(seed):
    story = Story(Peer, seed=seed, city=grid_city(80))
    boxes = [f"f{n}" for n in range(12)]
    story.boxes(boxes)
    story.settle()
    story.run(GRACE_S)
    story.network.wipe(story.devices["f11"])  # it keeps its key
    story.impair("f11", delay_s=0.3)
    story.start("f11")
    for _ in range(20):
        story.run(1)
        assert not [box for box in boxes[:-1] if hub(story, box).tables.doubts()]


@pytest.fixture(scope="module")
def town():
    return Town(140)


@pytest.mark.long
@pytest.mark.source
def test_only_the_boxes_near_one_that_comes_and_goes_place_their_zones_again(town, monkeypatch):
    placed, place = set(), Tables.place
    monkeypatch.setattr(Tables, "place", lambda tables: (placed.add(tables), place(tables)))
    for box in town.random.sample(town.all_boxes[3:], 3):
        for event in town.kill, town.start:
            placed.clear()
            event(box)
            town.run(5)
            assert 0 < len(placed) < 40
            for tables in [hub(town, one).tables for one in town.all_boxes if one != box]:
                kept = {zone for zone in tables.all if tables.kept(zone) is not None}
                assert kept == set(tables._keepers.own_zones())


@pytest.mark.long
@pytest.mark.source
def test_a_review_looks_at_a_slice_of_a_boxs_links(town, monkeypatch):
    far, looked, seat_of = hub(town, "f9")._far, [], OnDemand._seat_of
    for seat in town.devices["f9"].router.role.mesh.directory.members:
        town.network.call(town.devices["f9"], lambda _, s=seat: far.dial(s, 1e9, lambda _: None))
        town.run(0.02)
    town.run(1)
    assert len(far.by_seat) > 100
    monkeypatch.setattr(
        OnDemand, "_seat_of", lambda own, link: (looked.append(own), seat_of(own, link))[1]
    )
    town.run(3)
    assert 0 < looked.count(far) <= 64
