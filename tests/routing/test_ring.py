"""Who keeps a zone and who links to whom, as properties that hold for any list and any losses."""

from collections import Counter
from random import Random

import pytest

from hivewise.lab.sim.story import grid_city
from hivewise.pki.hublist import Contents, HubList
from hivewise.routing.labels import is_quorum
from hivewise.routing.params import ENOUGH_HUBS, FULL_MESH, GRID, KEEPERS, LIVE_KEEPERS
from hivewise.routing.ring import (
    FIRST_LISTED,
    IN_CHARGE,
    Ring,
    Seating,
    corners,
    draw,
    holds,
    seats_in,
)
from tests.sim.town import any_seed

CITY = grid_city(32)
any_size = pytest.mark.parametrize("boxes", [1, 2, 4, 5, 15, 16, 40, FULL_MESH, FULL_MESH + 1, 700])


def listing(boxes, retired=()):
    contents = Contents(oldest=1).adding([f"f{n}" for n in range(boxes)], 1)
    for n in retired:
        contents = contents.retiring(f"f{n}", contents.number + 1)
    return Seating(HubList(contents))


def any_list(boxes, random):
    return listing(boxes, random.sample(range(boxes), random.choice([0, boxes // 8, boxes // 3])))


def any_presence(seating, random):
    """Some of the boxes, and some volunteers, of which some are in charge."""
    share, volunteers = random.choice([0.1, 0.5, 0.9, 1.0]), random.choice([0, 3, ENOUGH_HUBS])
    present = sum(1 << seat for seat in seats_in(seating.listed) if random.random() < share)
    for seat in random.sample(range(ENOUGH_HUBS), volunteers):
        present |= (1 | (random.random() < 0.7) << IN_CHARGE) << seat
    return present


def keepers_of(seating, present, city=CITY):
    ring = Ring(city, seating, present)
    return {zone: ring.keepers(zone) for zone in city.zones}


@any_size
@pytest.mark.parametrize("city", [CITY, grid_city(2), grid_city(5)], ids=["256", "1", "9"])
@any_seed
def test_a_hub_s_range_is_exactly_the_zones_that_name_it_as_a_keeper(seed, city, boxes):
    """Otherwise offers would be delivered to a hub that does not keep them."""
    random = Random(seed)
    for _ in range(6):
        seating = any_list(boxes, random)
        ring = Ring(city, seating, present := any_presence(seating, random))
        hubs = [*seats_in(present & (seating.listed | (1 << ENOUGH_HUBS) - 1))]
        for seat in random.sample(hubs, min(len(hubs), 40)):
            kept, zones = {z for z in city.zones if seat in ring.keepers(z)}, ring.range_of(seat)
            assert {zone for zone in city.zones if holds(zones, zone)} == kept
            assert set(city.zones_between(*zones)) == kept


@any_size
@any_seed
def test_each_hub_is_a_neighbour_of_its_own_neighbours(seed, boxes):
    seating = any_list(boxes, Random(seed))
    near = {seat: seating.neighbours(seat) for seat in (*seating.names, *range(ENOUGH_HUBS))}
    for seat, others in near.items():
        assert not others >> seat & 1
        assert all(near[other] >> seat & 1 for other in seats_in(others))


@pytest.mark.parametrize("boxes", [FULL_MESH + 1, 700, 4000])
@any_seed
def test_any_two_boxes_share_a_link_or_a_corner(seed, boxes):
    seating, random = listing(boxes), Random(seed)
    for _ in range(200):
        one, other = random.sample(sorted(seating.names), 2)
        near, shared = seating.neighbours(one), seating.neighbours(other)
        assert near.bit_count() <= GRID + boxes // GRID + 2 * KEEPERS
        assert near >> other & 1 or any((near & shared) >> c & 1 for c in corners(one, other))


@pytest.mark.parametrize("boxes", [4, 15, 40, 700])
@any_seed
def test_no_zone_moves_while_two_of_its_keepers_live(seed, boxes):
    seating, random = any_list(boxes, Random(seed)), Random(seed)
    before = keepers_of(seating, seating.listed)
    for count in 1, 1, 2, 2, boxes // 3, boxes // 2:
        dead = set(random.sample(sorted(seating.names), count))
        after = keepers_of(seating, seating.listed & ~sum(1 << seat for seat in dead))
        for zone, keepers in before.items():
            assert after[zone][: len(keepers)] == keepers
            living, left = set(after[zone]) - dead, seating.count - count
            assert len(living) == max(len(set(keepers) - dead), min(LIVE_KEEPERS, left))


@pytest.mark.parametrize("boxes", [ENOUGH_HUBS, 16, 20, 33, 64, 120, 250])
def test_boxes_keep_even_shares(boxes):
    seating, city = listing(boxes), grid_city(96)
    keepers = keepers_of(seating, seating.listed, city).values()
    kept, fair = (
        Counter(seat for seats in keepers for seat in seats),
        KEEPERS * len(keepers) / boxes,
    )
    assert {len(seats) for seats in keepers} == {KEEPERS} and len(kept) == boxes
    assert 0.7 * fair <= min(kept.values()) and max(kept.values()) <= 1.3 * fair


@pytest.mark.parametrize("boxes", [15, 40, 120])
def test_a_box_that_is_added_takes_zones_and_hands_none_to_another(boxes):
    old, new = listing(boxes), listing(boxes + 1)
    before, after = keepers_of(old, old.listed), keepers_of(new, new.listed)
    assert {seat for z in before for seat in {*after[z]} - {*before[z]}} == {FIRST_LISTED + boxes}


@any_size
@any_seed
def test_a_ring_that_is_updated_agrees_with_a_new_one_and_names_each_gain(seed, boxes):
    random = Random(seed)
    seating = any_list(boxes, random)
    ring = Ring(CITY, seating, present := any_presence(seating, random))
    before = {zone: ring.keepers(zone) for zone in CITY.zones}
    for step in range(12):
        if step % 4 == 3:
            seating = any_list(boxes, random)
            present = any_presence(seating, random)
        present ^= 1 << random.choice([*seating.names, *range(FIRST_LISTED)])
        gained, after = ring.update(seating, present), keepers_of(seating, present)
        assert {zone: ring.keepers(zone) for zone in CITY.zones} == after
        assert set(gained) == {(z, s) for z in after for s in after[z] if s not in before[z]}
        before = after


@pytest.mark.parametrize("first", [1, 3, 40])
@any_seed
def test_a_roster_has_a_hub_of_any_quorum_of_a_list_from_before_the_city_grew(seed, first):
    small = Contents(oldest=1).adding([f"f{n}" for n in range(first)], 1)
    seating, random = Seating(HubList(small.adding(map(str, range(2000)), 2))), Random(seed)
    roster = sum(1 << seat for seat in set(draw(seating.shuffled, seating.lists)))
    for members in seating.lists:
        seats = [*seats_in(members)]
        side = sum(1 << seat for seat in random.sample(seats, len(seats) // 4 + 1))
        assert is_quorum(side, [members]) and side & roster


def test_a_volunteer_that_is_left_over_among_enough_boxes_moves_no_zone():
    seating = listing(ENOUGH_HUBS + 1)
    ring, volunteers = Ring(CITY, seating, seating.listed), (1 << ENOUGH_HUBS) - 1
    before = [ring.keepers(zone) for zone in CITY.zones]
    assert ring.update(seating, seating.listed | volunteers | volunteers << IN_CHARGE) == []
    assert [ring.keepers(zone) for zone in CITY.zones] == before
