"""Who keeps a zone and who links to whom, as properties that hold for any list and any losses."""

from collections import Counter
from random import Random
from types import SimpleNamespace

import pytest

from hivewise.lab.sim.story import grid_city
from hivewise.pki.hublist import Contents, HubList
from hivewise.routing.hub.placement.keepers import Keepers
from hivewise.routing.params import ALL_LINKED, ENOUGH_HUBS, FULL_MESH, LIVE_KEEPERS, NEIGHBOURS
from hivewise.routing.ring import (
    FIRST_LISTED,
    Ring,
    Seating,
    draw,
    keepers_among,
    seats_in,
)
from hivewise.routing.rule import has_a_third
from tests.sim.town import any_seed

pytestmark = pytest.mark.source
CITY = grid_city(32)
any_size = pytest.mark.parametrize(
    "boxes", [1, 2, 4, 5, 15, 16, 24, 40, FULL_MESH, FULL_MESH + 1, 700]
)


def listing(boxes, retired=(), sectors=()):
    names = [f"f{n}" for n in range(boxes)]
    contents = Contents(oldest=1).adding(names, 1).placing(dict(zip(names, sectors, strict=False)))
    for n in retired:
        contents = contents.retiring(f"f{n}", contents.number + 1)
    return Seating(HubList(contents))


def any_list(boxes, random):
    retired = random.sample(range(boxes), random.choice([0, boxes // 8, boxes // 3]))
    sectors = random.choice([[""], "ab", "abcdef", "aaaaaaaab", ["", "a", "b"]])
    return listing(boxes, retired, random.choices(sectors, k=boxes))


def any_presence(seating, random):
    """Some of the boxes, and some volunteers."""
    share, volunteers = random.choice([0.1, 0.5, 0.9, 1.0]), random.choice([0, 3, ENOUGH_HUBS])
    present = sum(1 << seat for seat in seats_in(seating.listed) if random.random() < share)
    for seat in random.sample(range(ENOUGH_HUBS), volunteers):
        present |= 1 << seat
    return present


def seen_by(seat, seating, present, city=CITY):
    mesh = SimpleNamespace(ring=Ring(city, seating, present), seat=seat)
    mesh.has_boxes = seating.count > ENOUGH_HUBS and bool(present >> FIRST_LISTED)
    return Keepers(SimpleNamespace(city=city), mesh)


def keepers_of(seating, present, city=CITY):
    return dict(
        zip(city.zones, map(seen_by(0, seating, present, city).of, city.zones), strict=True)
    )


@pytest.mark.sweep(quick_every=5)
@any_size
@pytest.mark.parametrize("city", [CITY, grid_city(2), grid_city(5)], ids=["256", "1", "9"])
@any_seed
def test_a_hub_s_range_is_exactly_the_zones_that_name_it_as_a_keeper(seed, city, boxes):
    """Otherwise offers would be delivered to a hub that does not keep them."""
    random = Random(seed)
    for _ in range(6):
        seating = any_list(boxes, random)
        hubs = [*seats_in(present := any_presence(seating, random))]
        keepers = keepers_of(seating, present, city) if hubs else {}
        for seat in random.sample(hubs, min(len(hubs), 20)):
            own = seen_by(seat, seating, present, city).own_zones()
            assert set(own) == {zone for zone in city.zones if seat in keepers[zone]}


@any_size
@any_seed
def test_each_hub_is_a_neighbour_of_its_own_neighbours(seed, boxes):
    seating = any_list(boxes, Random(seed))
    near = {seat: seating.neighbours(seat) for seat in (*seating.names, *range(ENOUGH_HUBS))}
    for seat, others in near.items():
        assert not others >> seat & 1
        assert all(near[other] >> seat & 1 for other in seats_in(others))


@pytest.mark.parametrize("boxes", [ALL_LINKED + 1, 700, 4000])
@any_seed
def test_few_neighbours_join_nearly_all_boxes_in_few_hops_though_60_percent_are_dead(seed, boxes):
    seating = listing(boxes)
    alive = Random(seed).sample(sorted(seating.names), boxes * 2 // 5)
    near = {seat: seating.neighbours(seat) for seat in alive}
    assert max(hubs.bit_count() for hubs in near.values()) <= NEIGHBOURS
    reached = {alive[0]}
    for _ in range(7):
        reached |= {other for seat in reached for other in seats_in(near[seat]) if other in near}
    assert len(reached) > 0.99 * len(alive)


def test_a_new_box_changes_only_its_own_neighbours_links():
    before, after = listing(700), listing(701)
    changed = {seat for seat in before.names if before.neighbours(seat) != after.neighbours(seat)}
    assert changed == set(seats_in(after.neighbours(max(after.names))))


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
        keepers_among(boxes) * len(keepers) / boxes,
    )
    assert {len(seats) for seats in keepers} == {keepers_among(boxes)} and len(kept) == boxes
    assert 0.7 * fair <= min(kept.values()) and max(kept.values()) <= 1.3 * fair


@pytest.mark.parametrize("boxes", [20, 24, 30, 39, 40])
def test_eight_keepers_share_a_busy_district_with_the_other_boxes(boxes):
    """Nearly all offers lie in a third of the city, and the sectors are unlucky for some box."""
    seating, zones = listing(boxes, sectors=Random(1).choices("abcdef", k=boxes)), CITY.zones
    keepers = keepers_of(seating, seating.listed)
    assert {len(seats) for seats in keepers.values()} == {8}
    for first in range(0, len(zones), 16):
        district = (zones + zones)[first : first + len(zones) // 3]
        held = Counter(seat for zone in district for seat in keepers[zone])
        assert max(held.values()) - 1 <= len(district) / 2


@pytest.mark.parametrize(("boxes", "side"), [(30, 4), (118, 8), (121, 10), (172, 12)])
@any_seed
def test_stand_ins_on_a_small_side_keep_within_the_cap(seed, boxes, side):
    seating, random = listing(boxes), Random(seed)
    for _ in range(10):
        present = sum(1 << seat for seat in random.sample(sorted(seating.names), side))
        kept = [[s for s in of if present >> s & 1] for of in keepers_of(seating, present).values()]
        held = Counter(seat for seats in kept for seat in seats)
        assert all(kept) and max(held.values()) <= min(0.5, 20 / boxes) * len(kept)


@pytest.mark.parametrize("boxes", [8, 24, 60, 120])
def test_a_box_that_is_added_takes_zones_and_hands_none_to_another(boxes):
    old, new = listing(boxes), listing(boxes + 1)
    before, after = keepers_of(old, old.listed), keepers_of(new, new.listed)
    assert {seat for z in before for seat in {*after[z]} - {*before[z]}} == {FIRST_LISTED + boxes}


@pytest.mark.parametrize("boxes", [15, 17, 19, 39, 40, 50, 59])
def test_while_zones_are_wound_or_unwound_a_box_gains_few_beside_those_that_it_has(boxes):
    """It holds both until it has handed over. With 20 boxes the keepers double too."""
    old, new = listing(boxes), listing(boxes + 1)
    before, after = keepers_of(old, old.listed), keepers_of(new, new.listed)
    held = Counter(seat for zone in before for seat in {*before[zone], *after[zone]})
    assert max(held.values()) <= min(0.5, 20 / boxes) * len(before)
    moved = sum(not {*before[zone]} <= {*after[zone], *before[zone][-1:]} for zone in before)
    assert moved <= len(before) / (4 if boxes < 20 else 10)


@pytest.mark.parametrize("first", [1, 3, 40])
@any_seed
def test_a_roster_has_a_hub_of_any_quorum_of_a_list_from_before_the_city_grew(seed, first):
    small = Contents(oldest=1).adding([f"f{n}" for n in range(first)], 1)
    seating, random = Seating(HubList(small.adding(map(str, range(2000)), 2))), Random(seed)
    roster = sum(1 << seat for seat in set(draw(seating.shuffled, seating.lists)))
    for members in seating.lists:
        seats = [*seats_in(members)]
        side = sum(1 << seat for seat in random.sample(seats, len(seats) // 3 + 1))
        assert has_a_third(side, [members]) and side & roster


def test_a_volunteer_that_is_left_over_among_boxes_moves_no_zone():
    seating, volunteers = listing(ENOUGH_HUBS + 1), (1 << ENOUGH_HUBS) - 1
    assert keepers_of(seating, seating.listed | volunteers) == keepers_of(seating, seating.listed)


@pytest.mark.parametrize(("boxes", "sectors", "mean"), [(16, 4, 3), (60, 6, 5), (200, 8, 6.5)])
@any_seed
def test_keepers_lie_in_different_sectors_in_any_order_of_enrolment(seed, boxes, sectors, mean):
    seating = listing(
        boxes, sectors=Random(seed).sample([f"s{n % sectors}" for n in range(boxes)], boxes)
    )
    plain = listing(boxes)
    spread, by_chance = (
        [
            len({seating.sector_of[s] for s in seats})
            for seats in keepers_of(one, one.listed).values()
        ]
        for one in (seating, plain)
    )
    assert all(map(int.__ge__, spread, by_chance)) and sum(spread) > sum(by_chance)
    assert sum(spread) / len(spread) >= mean


@pytest.mark.parametrize(
    "sizes", [(14, 1), (4, 4, 4, 3), (11, 4), (4, 4, 3, 3, 3, 3), (97, 1, 1, 1), (25,) * 8]
)
def test_no_box_is_a_central_index_for_being_in_a_small_sector(sizes):
    sectors, boxes = [f"s{n}" for n, size in enumerate(sizes) for _ in range(size)], sum(sizes)
    for seed in range(10):
        seating = listing(boxes, sectors=Random(seed).sample(sectors, boxes))
        kept = Counter(s for seats in keepers_of(seating, seating.listed).values() for s in seats)
        assert max(kept.values()) / len(CITY.zones) < min(0.45, 20 / boxes)


def test_a_box_knows_of_the_zones_that_a_list_which_it_never_saw_took_from_it():
    first = Contents(oldest=1).adding([f"f{n}" for n in range(8)], 1)
    lists = first, first.adding(["new"], 2), first.adding(["new"], 2).retiring("new", 3)
    lost = 0
    for seat in range(FIRST_LISTED, FIRST_LISTED + 8):
        _, between, last = (
            seen_by(seat, Seating(HubList(one)), -1 << FIRST_LISTED) for one in lists
        )
        kept = {zone for zone in last.own_zones() if last.has_kept(zone, 1)}
        assert kept == set(between.own_zones())
        lost += len(last.own_zones()) - len(between.own_zones())
    assert lost
