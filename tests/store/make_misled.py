"""Has release 0.7.0 write a folder that it got wrong:  PYTHON make_misled.py OUT.tar.gz

PYTHON is that of an installed 7ddd110f. `test_misled_store.py` opens the result, `misled_5.tar.gz`.
"""

import sys
import tarfile
import tempfile
from datetime import date, datetime, timedelta
from pathlib import Path

from msgspec.structs import replace

from hivewise.api.device import Erasure
from hivewise.maps.building import build_after, match_roads
from hivewise.maps.mapfile import write_map
from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.context import split
from hivewise.model.observation import Observation
from hivewise.node.ids import AppIds
from hivewise.node.store.store import Store

TODAY = date(2027, 1, 4)
MORNINGS = [datetime(2026, 12, day, 8, 20) for day in (7, 8, 9, 10, 11, 14)]
JOINED, EARLY, PRIVATE, ERASED, PLAIN = 50, 60, 70, 10, 12
FIRST = CityMap(Segment(n, n, n + 1, 400.0 * n + n * n, 0.0, 400.0 + 2 * n, 30) for n in range(30))


def times_of(store):
    return {
        split(c)[0]: estimate.seconds
        for c, estimate in store.snapshot().estimates.items()
        if split(c)[1] < 768
    }


def live(home):
    def send(*legs):
        store.add(
            [[Observation(road, time, "clear", s, journey=f"{time:%d}") for road, time, s in legs]]
        )

    store = Store(home / "data", FIRST, TODAY)
    store.set_private_areas([Area(8400.0, 0.0, 300)])
    for road in (EARLY, ERASED, PLAIN):
        send(*((road, time, 60) for time in MORNINGS))
    store.erase(Erasure(segments=[ERASED]))
    roads = [replace(s, x=s.x + 0.3) for n, s in FIRST.segments.items() if n not in (5, 6)]
    roads.append(Segment(JOINED, 5, 7, 2231.0, 0.0, 822.0, 60))
    roads += [
        Segment(EARLY, 1, 100, 200, 150, 300, 30),
        Segment(PRIVATE, 20, 101, 8180, 150, 300, 30),
    ]
    source = CityMap(roads)
    city = build_after(FIRST, source, match_roads(FIRST, source, None, {}))
    city = write_map(city, home / "city.map")
    store.set_map(city, AppIds(FIRST, city))
    send(*((PRIVATE, time + timedelta(minutes=n), 60) for time in MORNINGS for n in range(3)))
    for time in MORNINGS:
        send((5, time, 200), (6, time + timedelta(seconds=200), 40))
    store._database.close()  # as a kill leaves it
    store = Store(home / "data", city, TODAY, ids=AppIds(FIRST, city))
    print(times_of(store))
    store.close()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, tarfile.open(sys.argv[1], "w:gz") as archive:
        live(home := Path(folder))
        for path in filter(Path.is_file, sorted(home.rglob("*"))):
            if ".original" not in path.name:
                archive.add(path, path.relative_to(home))
