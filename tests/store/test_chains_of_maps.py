"""Through any run of maps, erases, imports and failed reads, a trip keeps to its own road."""

import os
import sqlite3
import tarfile
from contextlib import closing, contextmanager, suppress
from datetime import timedelta
from itertools import count
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from hivewise.files.maps import read_map
from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap, Segment, project
from hivewise.model.context import split
from hivewise.model.observation import Observation
from hivewise.node.store.sqlite.database import Database, StoreError, StoreUnwritable
from tests.store import make_mapped
from tests.store.trips import MORNING, add, erase, refusing_commits, sharing, shown


class Exports:
    """A town of one-way streets, two-way streets and dual carriageways, and maps of it.

    Roads are known by their place in `roads`. The nth always takes `seconds(n)`.
    """

    def __init__(self, random):
        self.random, self.roads, self.one_way = random, [], set()
        for n in range(36):
            x, y, length_m = 1500.0 * (n % 6), 1500.0 * (n // 6), 200.0 + 17 * n
            road = Segment(0, 4 * n, 4 * n + 1, x, y, length_m, 40.0)
            back = replace(road, from_node=road.to_node, to_node=road.from_node)
            beside = Segment(0, 4 * n + 2, 4 * n + 3, x + 15, y, length_m + 3, 40.0)
            self.one_way |= {len(self.roads)} if n % 3 == 0 else set()
            self.roads += [[road], [road, back], [road, beside]][n % 3]
        self.ids = list(range(len(self.roads)))
        self.closed, self.junction, self.origin, self.in_degrees = set(), 0, 0, False
        self.off_m = {}

    def change(self):
        random, every = self.random, range(len(self.roads))
        match random.choice(["shuffle", "shift", "junctions", "survey", "origin", "lon", "close"]):
            case "shuffle":
                random.shuffle(self.ids)
            case "shift":
                self.ids = [id + 1 for id in self.ids]
            case "junctions":
                self.junction += random.choice([1, 2, 4, 1000])
            case "survey":
                self.off_m = {road.y + road.x // 1500: random.uniform(-9, 9) for road in self.roads}
            case "origin":
                self.origin += random.choice([30, 1500, -4000])
            case "lon":
                self.in_degrees = not self.in_degrees
            case "close":
                self.closed = set(random.sample(every, random.randint(0, 6)))

    def place(self, n):
        road = self.roads[n]
        x, y = road.x + self.origin, road.y + self.off_m.get(road.y + road.x // 1500, 0)
        return (10 + x / 62_180, 56 + y / 111_195) if self.in_degrees else (x, y)

    def area(self, n):
        x, y = self.place(n)
        return Area(lon=x, lat=y, radius_m=50) if self.in_degrees else Area(x, y, 50)

    def open(self):
        return [n for n in range(len(self.roads)) if n not in self.closed]

    def map(self):
        segments = []
        for n in self.open():
            road, (x, y) = self.roads[n], self.place(n)
            x, y = project(x, y) if self.in_degrees else (x, y)
            ends = road.from_node + self.junction, road.to_node + self.junction
            segments.append(Segment(self.ids[n], *ends, x, y, road.length_m, road.free_flow_s))
        return CityMap(segments, geographic=self.in_degrees)

    def log(self, n):
        days = (MORNING - timedelta(7 * week) for week in range(3))
        return [Observation(self.ids[n], day, "rain", seconds(n), f"{n}/{day}") for day in days]


def seconds(n):
    return 20 * 1.03**n


@contextmanager
def failing_read(monkeypatch, after):
    reads, select = count(), Database.select

    def fallible(database, sql, *values):
        if sql.startswith("SELECT") and next(reads) == after:
            raise StoreUnwritable("the disk is failing")
        return select(database, sql, *values)

    with monkeypatch.context() as patch, suppress(StoreError):
        patch.setattr(Database, "select", fallible)
        yield


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("seed", range(40))
def test_each_trip_stays_with_its_road_or_is_set_aside(start, monkeypatch, seed):
    town = Exports(random := Random(seed))
    store, driven, must_count = start(city=town.map()), set(), set()

    def counted():
        road_of = {town.ids[n]: n for n in town.open()}
        found = {road_of[split(context)[0]]: e.seconds for context, e in shown(store).items()}
        assert found == pytest.approx({n: seconds(n) for n in found}, rel=0.012)
        assert must_count <= found.keys() <= driven and store.count == 3 * len(driven)
        return sorted(found)

    for _ in range(14):
        new = random.sample(sorted(set(town.open()) - driven), 3)
        known = counted()
        store.add(
            [[replace(o, if_erased="store", map_told=True) for o in town.log(n)] for n in new]
        )
        store.add([town.log(n) for n in known])
        driven |= set(new)
        must_count |= town.one_way & set(new)
        town.change()
        must_count -= town.closed
        if random.random() < 0.3:
            store = start(city=town.map())
        with failing_read(monkeypatch, random.randrange(12)):
            store.set_map(town.map())
        store.set_map(town.map())
        if random.random() < 0.3:
            store = start(city=town.map())
        if random.random() < 0.3 and (known := counted()):
            erase(
                store,
                segments=[town.ids[n := random.choice(known)]],
                ids=[o.id for o in town.log(n)],
            )
            driven.discard(n)
        elif random.random() < 0.5:
            here = town.roads[n := random.choice(town.open())]
            erase(store, area=town.area(n))
            roads = enumerate(town.roads)
            driven -= {n for n, road in roads if abs(road.x - here.x) + abs(road.y - here.y) < 99}
        must_count &= driven
        counted()


def unpack(name, data):
    data.mkdir()
    with tarfile.open(Path(__file__).with_name("mapped_3.tar.gz")) as archive:
        (data / "observations.db").write_bytes(archive.extractfile(name).read())


@pytest.mark.parametrize("name", make_mapped.MAPS)
def test_trips_that_an_earlier_release_misplaced_find_their_roads(start, data, name):
    unpack(name, data)
    city = make_mapped.MAPS[name][-1]
    roads = [s for s in city.segments.values() if s != make_mapped.OTHER_CARRIAGEWAY]
    expected = {road.segment: make_mapped.seconds(road.segment % 100) for road in roads}
    for _ in ("converted", "again"):
        found = {split(c)[0]: e.seconds for c, e in shown(sharing(start(city=city))).items()}
        assert found == pytest.approx(expected, rel=0.012)


BOTH_CHANGES = make_mapped.longer(make_mapped.street(100))


@pytest.mark.parametrize("name", ["ids", "lengths"])
def test_an_upgrade_may_come_with_a_further_map(start, data, name):
    unpack(name, data)
    expected = {road.segment: make_mapped.seconds(road.segment % 100) for road in BOTH_CHANGES}
    for _ in ("converted", "again"):
        store = sharing(start(city=CityMap(BOTH_CHANGES)))
        found = {split(c)[0]: e.seconds for c, e in shown(store).items()}
        assert found == pytest.approx(expected, rel=0.012)


@pytest.mark.parametrize("name", ["ids", "lengths"])
def test_an_upgrade_gives_no_closed_roads_trips_to_the_road_beside_it(start, data, name):
    unpack(name, data)
    city = CityMap([replace(BOTH_CHANGES[3], segment=900, y=15.0), *BOTH_CHANGES[4:]])
    assert 900 not in {split(context)[0] for context in shown(sharing(start(city=city)))}


def test_an_upgrade_may_come_with_new_ids_and_a_closed_road_after_a_survey(start, data):
    unpack("lengths", data)
    assert len(shown(sharing(start(city=CityMap(BOTH_CHANGES[1:]))))) == 23


@pytest.mark.parametrize("not_driven", [[], [6], [8], [6, 8]], ids=str)
def test_an_upgrade_may_come_with_a_street_whose_junctions_trade_ids(start, data, not_driven):
    unpack("ids", data)
    with closing(sqlite3.connect(data / "observations.db")) as file, file:
        file.executemany("DELETE FROM roads WHERE segment = ?", zip(not_driven))
    trade, last = {7: 8, 8: 7}, list(make_mapped.street(100))
    roads = [*last, replace(last[6], segment=900, from_node=8, to_node=7)]
    ends = [[trade.get(end, end) for end in (r.from_node, r.to_node)] for r in roads]
    city = CityMap(
        replace(r, from_node=a, to_node=b) for r, (a, b) in zip(roads, ends, strict=True)
    )
    assert 900 not in {split(context)[0] for context in shown(sharing(start(city=city)))}


def test_an_upgrade_may_come_with_two_directions_that_swap_ids(start, data):
    unpack("ids", data)
    roads = list(make_mapped.street(100))
    roads[6:7] = replace(roads[6], segment=900), replace(roads[6], from_node=8, to_node=7)
    counted = {split(context)[0] for context in shown(sharing(start(city=CityMap(roads))))}
    assert 900 in counted and 107 not in counted


def test_two_maps_on_a_full_disk_keep_the_trips_through_a_restart(start, monkeypatch):
    add(store := start(city=CityMap(make_mapped.street())), 55, 60, 65)
    with refusing_commits(monkeypatch):
        store.set_map(CityMap(make_mapped.street(100)))
        store.set_map(city := CityMap(BOTH_CHANGES))
    assert shown(start(city=city)).keys() == shown(store).keys() != set()


def test_a_new_map_of_the_same_size_and_time_is_read(tmp_path):
    header, found = "segment,from_node,to_node,x,y,length_m,free_flow_s\n", []
    for free_flow_s in (36, 60):
        (path := tmp_path / "map.csv").write_text(f"{header}1,1,2,0,0,500,{free_flow_s}\n")
        os.utime(path, (1, 1))
        found.append(read_map(path).segments[1].free_flow_s)
    assert found == [36, 60]
