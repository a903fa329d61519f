"""Where a trip crosses the edge of a private area, a secret stretch beyond it is hidden too."""

from collections import Counter
from datetime import UTC, timedelta
from random import Random

import pytest
from msgspec.structs import replace

from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap, Segment, distance_m
from hivewise.model.context import split
from hivewise.model.ends import Ends, driven
from hivewise.node.store.learn.freshness import Freshness
from tests.store.commutes import STREET, drive, roads_of
from tests.store.test_trip_ends import MORNING, MORNINGS
from tests.store.trips import anew, erase, refusing_commits

AREA, INSIDE = Area(6100, 0, 60), {29, 30, 31, 32, 33}
"""It reaches only road 30, and is widened round the middle of its square."""
COMMUTES = [leg for morning in MORNINGS for leg in drive(range(60), morning)]


def beyond(secret, legs=COMMUTES[:60]):
    ends = Ends(secret, STREET, UTC, INSIDE.__contains__).plus(map(driven, legs))
    return ends.hidden & set(range(10, 50))


@pytest.fixture
def phone(start, monkeypatch):
    monkeypatch.setattr("secrets.token_bytes", bytes)
    return lambda: start(city=STREET, freshness=Freshness(UTC))


def test_each_stretch_is_secret_and_the_same_on_the_way_back():
    found = Counter()
    for secret in (n.to_bytes(2) for n in range(300)):
        roads = beyond(secret)
        assert roads == beyond(secret, drive(range(59, -1, -1), MORNING)) <= set(range(24, 39))
        found[sum(road < 31 for road in roads) - sum(road > 31 for road in roads)] += 1
    assert max(found.values()) < 0.3 * 300


def test_the_stretches_do_not_crowd_at_the_edge():
    ends = Counter(max(beyond(n.to_bytes(2)) | {33}) for n in range(500))
    assert max(ends.values()) < 0.27 * 500  # each of five roads has a fifth


def test_they_come_and_go_with_the_area_whatever_the_disk_says(phone, monkeypatch):
    (store := phone()).add([COMMUTES])
    before = roads_of(store)
    expected = before - INSIDE - beyond(store.wishes.secret)
    assert expected < before - INSIDE
    with refusing_commits(monkeypatch):
        store.set_private_areas([AREA])
    assert roads_of(store) == expected == roads_of(phone())
    store = phone()
    erase(store)
    store.add([anew(COMMUTES)])
    assert roads_of(store) == expected
    store.set_private_areas([])
    assert roads_of(store) == before


def test_a_map_with_other_ids_does_not_show_them_even_for_a_moment(phone):
    (store := phone()).set_private_areas([AREA])
    store.add([COMMUTES])
    before, published = roads_of(store), []
    store.publish_to(published.append)
    store.set_map(CityMap(replace(s, segment=s.segment + 100) for s in STREET.segments.values()))
    ever = {split(c)[0] for one in published for c, figures in one.estimates.items() if figures}
    assert ever == roads_of(store) == {road + 100 for road in before}


def test_an_area_that_no_trip_enters_has_no_stretches(phone):
    (store := phone()).set_private_areas([AREA])
    store.add([3 * drive([road], MORNING - timedelta(road)) for road in range(25, 36)])
    assert roads_of(store) == set(range(25, 36)) - INSIDE


LONE = [leg for road in range(60) for leg in 3 * drive([road], MORNING - timedelta(road))]
"""No trip joins these, so the hole in them has the exact shape of what is withheld."""


def test_the_hole_is_the_same_wherever_in_its_square_the_centre_is(phone, start, tmp_path):
    holes = set()
    for x in 6010, 6250, 6490:
        store = start(tmp_path / str(x), city=STREET, freshness=Freshness(UTC))
        store.add([LONE])
        store.set_private_areas([area := Area(x, 0, 300)])
        holes.add(hole := frozenset(range(60)) - roads_of(store))
        assert hole >= area.segments(STREET)
        store.set_private_areas([area, Area(6400, 40, 300), Area(6100, 0, 100)])
        holes.add(frozenset(range(60)) - roads_of(store))
    assert holes == {frozenset(range(28, 35))}


def test_an_area_that_was_stored_exact_is_widened_and_listed_as_given(phone, start):
    (store := start(city=STREET)).add([LONE])
    store.set_private_areas([AREA])
    assert set(range(60)) - roads_of(store) == {30}
    store = phone()
    assert set(range(60)) - roads_of(store) == INSIDE and store.wishes.areas == (AREA,)


def test_the_wider_circle_holds_the_one_that_was_asked_for_anywhere_on_earth():
    random = Random(1)
    edges = [(lon, lat) for lon in (-180, 0, 180) for lat in (-85, 0, 85)]
    places = [(random.uniform(-180, 180), random.uniform(-85, 85)) for _ in range(2000)]
    for lon, lat in edges + places:
        for area in Area(None, None, 100, lon, lat), Area(lon * 1000, lat * 1000, 100):
            wider, centre = area.blurred(), Segment(0, 0, 0, *area.centre(), 1, 1)
            assert distance_m(centre, *wider.centre(), area.x is None) + 100 <= wider.radius_m
