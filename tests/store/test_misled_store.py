"""What release 0.7.0 got wrong is put right at the first start. See `make_misled.py`."""

from pytest import approx

from hivewise.maps.mapfile import MapFile
from hivewise.node.ids import AppIds
from tests.store.make_misled import EARLY, FIRST, JOINED, PLAIN, times_of
from tests.store.test_former_releases import unpack
from tests.store.trips import settled


def test_its_trips_count_for_the_right_roads_and_its_private_area_holds(start, tmp_path):
    unpack("misled_5", tmp_path)
    city = MapFile(tmp_path / "city.map")
    for _ in ("upgraded", "restarted"):
        store = settled(start(city=city, ids=AppIds(FIRST, city)))
        assert (store.count, store.warnings) == (42, [])
        assert times_of(store) == approx({JOINED: 240, EARLY: 60, PLAIN: 60}, rel=0.1)
