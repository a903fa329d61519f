"""Apps go on naming the roads that their node's map lacks, whichever register the network has."""

import random

import pytest
from msgspec.structs import replace

from hivewise.model.citymap import CityMap
from hivewise.node.ids import AppIds
from hivewise.node.runtime.atlas import drawn_map
from tests.maps.towns import streets

ROADS = streets()


@pytest.mark.parametrize("is_csv", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_an_id_that_its_map_lacks_is_the_network_s_only_if_the_two_number_alike(seed, is_csv):
    draw = random.Random(seed)
    added = draw.sample(ROADS, 5)
    known = [road for road in ROADS if road not in added]
    renumbered = draw.sample(known, [0, 0, 1, len(known)][seed])
    own = CityMap(known)
    own.is_csv = is_csv
    city = CityMap(replace(r, segment=r.segment + 10**6 * (r in renumbered)) for r in ROADS)
    ids = AppIds(own, city)
    numbers_alike = len(renumbered) <= (0 if is_csv else 1)
    for road in added:
        assert ids.is_open(road.segment) == numbers_alike
        assert ids.own(road.segment) == (road.segment if numbers_alike else None)
    for road in renumbered:
        assert ids.permanent(road.segment) == road.segment + 10**6
    assert drawn_map(ids) is (own if renumbered else city)


def test_a_csv_with_a_road_that_has_closed_still_names_newer_roads():
    added, closed = ROADS[0], ROADS[-1]
    own = CityMap(ROADS[1:])
    own.is_csv = True
    ids = AppIds(own, CityMap(ROADS[:-1]))
    assert ids.is_open(added.segment) and not ids.is_open(closed.segment)
