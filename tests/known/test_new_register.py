"""What a new register still takes from a phone whose map is a CSV."""

from hivewise.model.citymap import CityMap, Segment
from hivewise.node.ids import AppIds
from tests.known.issues import should, unless_spared


@unless_spared("after a new register, a CSV with a road that was split names no newer one (3568)")
def test_a_csv_names_newer_roads_though_one_of_its_own_has_been_split(struck):
    *known, last = [Segment(n, n, n + 1, 500 * n + 250, 0, 500, 36) for n in range(16)]
    halves = [Segment(50, 15, 99, 7625, 0, 250, 18), Segment(51, 99, 16, 7875, 0, 250, 18)]
    own = CityMap([*known, last])
    own.is_csv = True
    added = Segment(100, 900, 901, 20_000, 0, 500, 36)
    ids = AppIds(own, CityMap([*known, *(halves if struck else [last]), added]))
    should(ids.is_open(added.segment), "the newer road is refused")
