"""Has release 0.5.0 take stores through maps that it misread:  PYTHON make_mapped.py OUT.tar.gz

PYTHON is that of an installed 43d7d4b. Road n has three trips of about `seconds(n)`.
"""

import sys
import tarfile
import tempfile
from datetime import date, datetime
from pathlib import Path

from msgspec.structs import replace

from hivewise.model.citymap import CityMap, Segment
from hivewise.model.observation import Observation
from hivewise.node.store.store import Store

ROADS = range(1, 25)


def seconds(n):
    return 40 * 1.04**n


def street(first_id=0, first_junction=0, east_m=0):
    for n in ROADS:
        ends, length_m = (
            (first_junction + n, first_junction + n + 1),
            300 + 600 * (n % 4 > 0) + 3 * n,
        )
        yield Segment(first_id + n, *ends, 1000.0 * n + east_m, 0.0, float(length_m), 40.0)


def surveyed(roads):
    return [replace(road, y=road.segment % 2 * 12.0 - 6) for road in roads]


def longer(roads):
    return [replace(road, length_m=1.02 * road.length_m) for road in roads]


OTHER_CARRIAGEWAY = Segment(4, 82, 81, 4000.0, 15.0, 315.0, 40.0)
MAPS = {
    "ids_then_survey": [street(100), street(100, east_m=3)],
    "survey_then_ids": [street(east_m=3), street(100, east_m=3)],
    "ids_then_junctions": [street(100), street(100, 900)],
    "junctions_then_survey": [street(0, 900), surveyed(street(0, 900))],
    "ids": [street(100)],
    "lengths": [longer(street())],
    "near_origin": [street(east_m=30)],
    "other_carriageway": [[OTHER_CARRIAGEWAY if s.segment == 4 else s for s in street()]],
}
MAPS = {name: list(map(CityMap, maps)) for name, maps in MAPS.items()}

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as home, tarfile.open(sys.argv[1], "w:gz") as archive:
        for name, maps in MAPS.items():
            store = Store(Path(home, name), CityMap(street()), date(2027, 1, 4))
            times = [datetime(2027, 1, 4, 8, minute) for minute in (10, 20, 30)]
            store.add([[Observation(n, t, "rain", seconds(n)) for n in ROADS for t in times]])
            for city in maps:
                store.set_map(city)
                if name == "junctions_then_survey" and city is maps[0]:  # rows of both kinds
                    store.add([[Observation(n, times[0], "fog", seconds(n)) for n in ROADS]])
            print(name, len(store.snapshot().estimates), "roads count")
            store.close()
            archive.add(Path(home, name, "observations.db"), name)
