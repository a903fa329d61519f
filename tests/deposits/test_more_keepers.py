"""A network that was founded with six keepers to a zone gets eight, and loses nothing."""

from zlib import crc32

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.authority import Authority
from hivewise.lab.sim.story import grid_city
from hivewise.pki.hublist import Contents, HubList
from hivewise.routing.ring import Seating
from tests.deposits.operator import LABELS_S, listed_keepers, sign
from tests.deposits.test_handover import is_caught_up
from tests.deposits.town import Town

ROADS = [Town.context(road) for road in range(0, 256, 4)]


def first_list_of_0_8(names, number=1):
    return replace(Contents(oldest=number).adding(names, number), wide_from=0)


def placement(boxes):
    names, city = [f"f{n}" for n in range(boxes)], grid_city(32)
    sectors = {name: f"s{crc32(name.encode()) % 6}" for name in names}
    seating = Seating(HubList(first_list_of_0_8(names).placing(sectors)))
    return [seating.keepers(city.place_of[zone], seating.listed) for zone in city.zones]


def test_a_list_of_0_8_places_every_zone_as_that_release_did():
    digests = {n: crc32(repr(placement(n)).encode()) for n in (19, 20, 30, 128, 129)}
    assert digests == {
        19: 2294073357,
        20: 1423756824,
        30: 4236433535,
        128: 3941203595,
        129: 3819800112,
    }


@pytest.fixture
def old_town(monkeypatch):
    def found(self, names):
        self._issue(first_list_of_0_8(names, self.current.number + 1))

    def make(boxes):
        monkeypatch.setattr(Authority, "found", found)
        town = Town(boxes, links="none")
        town.publish("ann", dict.fromkeys(ROADS, 0.8))
        town.publish("bob", dict.fromkeys(ROADS, 0.5))
        town.run(3)
        town.until_receipt("ann", 20), town.until_receipt("bob", 20)
        assert len(listed_keepers(town)) == 6
        return town

    return make


def said(town):
    return {town.says("cat", road) for road in ROADS}


@pytest.mark.long
@pytest.mark.parametrize("boxes", [20, 40])
def test_a_sleepers_deposits_reach_all_eight_keepers(old_town, boxes):
    town = old_town(boxes)
    town.kill("ann", *town.all_boxes)
    for box in town.all_boxes:  # from the disks that the old placement wrote
        town.start(box)
    town.run(20)
    sign(town, "f0", Contents.widening)
    for _ in range(3):
        assert {node for node, reason in said(town) if reason is None} <= {"ann"}
    town.run_until(lambda: is_caught_up(town, town.all_boxes), 60, 1)
    town.run(LABELS_S)
    assert said(town) == {("ann", None)}
    for road in ROADS:
        keepers = listed_keepers(town, road)
        assert len(keepers) == 8 and set(town.keepers(road)) == set(keepers)
        assert {town.says(box, road) for box in keepers} == {("ann", None)}


@pytest.mark.long
def test_new_keepers_label_while_the_disks_with_a_deposit_are_away(old_town):
    town = old_town(20)
    former = {road: set(listed_keepers(town, road)) for road in ROADS}
    wide = Seating(HubList(town.network.authority.current.contents.widening(9)))
    city = town.network.city

    def heirs(road):
        place = city.place_of[city.zone_of[4 * ROADS.index(road)]]
        return {wide.names[seat] for seat in wide.keepers(place, wide.listed)}

    road = next(road for road in ROADS if not former[road] & heirs(road))
    town.kill("ann", *former[road])
    sign(town, min(heirs(road)), Contents.widening)
    town.run(LABELS_S + 30)
    assert all(reason not in (None, "unknown") for _, reason in town.said_for(10, "cat", road))
    for box in former[road]:
        town.start(box)
    town.run(LABELS_S + 30)
    assert town.said_for(5, "cat", road) == {("ann", None)}
