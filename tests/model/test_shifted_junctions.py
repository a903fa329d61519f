"""An export has lost a junction, so the later junctions have the next street's ids."""

from random import Random

import pytest

from hivewise.model.citymap import CityMap, Segment
from hivewise.model.same_road import MapChange, Place, landmarks_of


def export(closed, east_m, roads_keep_ids):
    """Streets are 200 m apart, and avenues 90 to 300."""
    random = Random(9)
    gaps = [10 * random.randrange(9, 30) for _ in range(14)]
    at = {n: complex(sum(gaps[: n // 14]) + east_m, 200 * (n % 14)) for n in range(196)}
    pairs = [(n, m) for n in at for m in (n + 1, n + 14) if m in at and (m == n + 14 or m % 14)]
    ways = [way for pair in pairs for way in (pair, pair[::-1]) if closed not in way]
    number = {n: place for place, n in enumerate(n for n in at if n != closed)}
    roads = {}
    for place, (a, b) in enumerate(ways):
        middle, id_ = (at[a] + at[b]) / 2, 200 * a + b if roads_keep_ids else place
        ends = number[a], number[b]
        roads[a, b] = Segment(id_, *ends, middle.real, middle.imag, abs(at[a] - at[b]), 15)
    return roads


@pytest.mark.parametrize("roads_keep_ids", [True, False])
def test_no_road_is_taken_for_the_next_street(roads_keep_ids):
    old, new = export(None, 0, roads_keep_ids), export(0, 3, roads_keep_ids)
    last = CityMap(old.values()).segments
    change = MapChange(CityMap(new.values()), [Place(False, last[n]) for n in landmarks_of(last)])
    for way in [(n, n + 14) for n in range(101, 109)]:
        place = Place(False, old[way])
        assert change.find(change.carried(place) if change.is_redrawn else place) in (
            None,
            new[way],
        )
