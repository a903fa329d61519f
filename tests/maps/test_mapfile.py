"""A built map reads as the same map in memory does, and travels whole or as its changes."""

import gc
import weakref
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from hivewise.files.table import FileError
from hivewise.maps.body import install, write_body
from hivewise.maps.mapfile import MapFile, write_map
from hivewise.model.citymap import CityMap, Segment, Successor, project
from hivewise.model.revising import revise
from hivewise.pki.edition import signed_in
from tests.maps.towns import streets


def three_revisions() -> list[CityMap]:
    """Road 7 is split and 8 closed. Then a half is joined to 9, 8 reopens, and a suburb comes."""
    roads = {road.segment: road for road in streets()}
    roads[3] = replace(roads[3], signal=True, modes=("bus", "bike"))
    roads[-(2**63)] = replace(roads[4], segment=-(2**63), to_node=2**63 - 1, ferry=True)
    first = CityMap(roads.values())
    seven, eight = roads.pop(7), roads.pop(8)
    roads |= {id: replace(seven, segment=id) for id in (7001, 7002)}
    halves = [Successor(7001, 0.25), Successor(7002, 0.75)]
    second = revise(first, roads.values(), {7: halves}, permanent={7: 7001, 5: 5}, edition=100)
    roads |= {9001: replace(roads.pop(9), segment=9001), 8: eight, 5: replace(roads[5], x=600)}
    roads |= {
        n: Segment(n, n, n + 1, 400.0 * (n - 5000), -3000, 400, 30) for n in range(5000, 5009)
    }
    del roads[7002]
    joined = {7002: [Successor(9001, 1, 0.5)], 9: [Successor(9001, 1, 0.5)]}
    return [first, second, revise(second, roads.values(), joined, edition=200)]


@pytest.fixture
def built(tmp_path: Path) -> list[MapFile]:
    files: list[MapFile] = []
    for index, city in enumerate(three_revisions()):
        files.append(write_map(city, tmp_path / f"{index}.map", files[-1] if files else None))
    return files


def test_a_file_gives_what_the_map_in_memory_does(built: list[MapFile]) -> None:
    for city, file in zip(three_revisions(), built, strict=True):
        for name in ("segments", "zone_of", "retired", "place_of", "lineage", "frame", "register"):
            assert getattr(file, name) == getattr(city, name), name
        assert {j: set(roads) for j, roads in file.meeting().items()} == {
            j: set(roads) for j, roads in city.meeting().items()
        }
        assert [(r.renaming, list(r.turnover)) for r in file.revisions] == [
            (r.renaming, list(r.turnover)) for r in city.revisions
        ]
        assert file.zone_of.get(10**30, -1) == -1 and 123456 not in file.segments


@pytest.mark.parametrize("place", [None, (10.2, 56.1), (179.99, -16.8), (15.6, 78.2)])
def test_roads_are_found_by_place(tmp_path: Path, place: tuple[float, float] | None) -> None:
    random, roads = Random(1), [*streets(), Segment(-1, 0, 1, 5000, 900, 9000, 1200)]
    if place:
        for index, road in enumerate(roads):
            lon = (place[0] + road.x / 60_000 + 180) % 360 - 180
            x, y = project(lon, place[1] + road.y / 111_000)
            roads[index] = replace(road, x=x, y=y)
    city = CityMap(roads, geographic=bool(place))
    file = write_map(city, tmp_path / "map")
    for at in random.sample(roads, 40):
        reach_m = random.choice([0, 25, 300, 1e9])
        within = {r for r in roads if city.distance_m(r, at.x, at.y) <= reach_m + r.length_m / 2}
        assert set(city.near(at.x, at.y, reach_m)) == set(file.near(at.x, at.y, reach_m)) == within


def test_no_road_changes_its_zone_and_no_zone_its_place() -> None:
    first, _, third = three_revisions()
    assert third.place_of.items() > first.place_of.items()
    assert all(third.zone_of.get(id, zone) == zone for id, zone in first.zone_of.items())
    assert third.zones == sorted(third.zones)
    assert list(third.place_of.values()) == sorted(third.place_of.values())


def test_successors_are_followed_through_later_revisions(built: list[MapFile]) -> None:
    assert built[2].successors(7) == (Successor(7001, 0.25, 1), Successor(9001, 0.75, 0.5))
    assert built[1].successors(8) == built[2].successors(8) == ()


def test_only_roads_that_came_or_went_have_changed() -> None:
    _, second, third = (set(one.turnover) for one in three_revisions()[2].revisions)
    assert third == {8, 9, 7002, 9001, *range(5000, 5009)} and second - third == {7, 7001}


@pytest.mark.parametrize("held", [None, 0, 1, 2])
def test_a_body_gives_the_very_file(built: list[MapFile], tmp_path: Path, held: int | None) -> None:
    base, body, newest = None if held is None else built[held], tmp_path / "body", built[2]
    write_body(newest, body, since=base.digest if base else "", signed=b"header")
    assert signed_in(body) == b"header" and signed_in(newest.path) is None
    copy = install(body, newest.name, tmp_path / "copy", base)
    assert copy.path.read_bytes() == newest.path.read_bytes()
    assert base is None or body.stat().st_size < 1000


def test_a_damaged_body_is_refused_and_leaves_nothing(built: list[MapFile], tmp_path: Path) -> None:
    body, folder = tmp_path / "body", tmp_path / "maps"
    folder.mkdir()
    write_body(built[2], body, since=built[1].digest)
    sound = body.read_bytes()
    with pytest.raises(FileError, match="changes since another map"):
        install(body, built[2].name, folder / "copy", built[0])
    for at in range(len(sound) - 12):
        for damaged in (sound[:at], sound[:at] + bytes([sound[at] ^ 4]) + sound[at + 1 :]):
            body.write_bytes(damaged)
            try:
                copy = install(body, built[2].name, folder / "copy", built[1])
            except FileError:
                assert not list(folder.iterdir())
            else:  # gzip has a few bits that mean nothing
                assert copy.name == built[2].name
                copy.path.unlink()


def test_a_damaged_file_is_refused(built: list[MapFile], tmp_path: Path) -> None:
    sound, path = built[0].path.read_bytes(), tmp_path / "damaged"
    for at in [*range(0, len(sound), 997), *range(len(sound) - 60, len(sound)), 16, 20]:
        for damaged in (sound[:at], sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :]):
            path.write_bytes(damaged)
            with pytest.raises(FileError):
                MapFile(path)


def test_a_map_outlives_its_file_and_is_freed_with_no_collection(built: list[MapFile]) -> None:
    city = MapFile(built[0].path)
    city.path.unlink()
    assert city.meeting()[0] and list(city.near(0, 0, 100)) and city.segments[3].signal
    rows = weakref.ref(city._rows)
    gc.disable()
    try:
        del city
        assert rows() is None
    finally:
        gc.enable()
