"""A later extract is built after the last map."""

import csv
from pathlib import Path

import pytest
from pytest import approx
from typer.testing import CliRunner

from hivewise.cli.app import app
from hivewise.maps.body import install, write_body
from hivewise.maps.mapfile import MapFile
from tests.maps.extracts import grid, way, write_extract

NODES, WAYS = grid(4)
SIDE_STREET = (
    NODES | {1: (450, 400), 2: (450, 480)},
    WAYS | {2: way(201, 202, 1, 203, 204), 50: way(1, 2)},
)


@pytest.fixture(autouse=True)
def _here(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def updated(before, after, origin=(12.0, 51.0)):
    """Both maps, and the review's verdict for each old road that changed, by its junctions."""
    for name, town, options in (("1", before, ""), ("2", after, "--after 1.map --retire-many")):
        write_extract(f"{name}.osm", *town, origin)
        run(f"map build {name}.osm --out {name}.map {options}")
    old, new = MapFile(Path("1.map")), MapFile(Path("2.map"))
    with open("2.map.review.csv") as file:
        rows = [row for row in csv.DictReader(file) if row["old_id"]]
    return old, new, {ends(old.segments[int(row["old_id"])]): row["verdict"] for row in rows}


def run(command):
    result = CliRunner().invoke(app, command, catch_exceptions=False)
    assert result.exit_code == 0, result.output


def ends(road):
    return road.from_node, road.to_node


def heirs(old, new, junctions):
    (id,) = [road.segment for road in old.segments.values() if ends(road) == junctions]
    return {ends(new.segments[h.segment]): (h.share, h.covers) for h in new.successors(id)}


@pytest.mark.parametrize("origin", [(12.0, 51.0), (179.996, -16.8), (15.6, 78.2)])
def test_a_side_street_splits_a_road_and_each_direction_keeps_its_own(origin):
    old, new, verdicts = updated((NODES, WAYS), SIDE_STREET, origin)
    assert verdicts == {(202, 203): "split", (203, 202): "split"}
    quarter, rest = approx((0.25, 1), abs=0.01), approx((0.75, 1), abs=0.01)
    assert heirs(old, new, (202, 203)) == {(202, 1): quarter, (1, 203): rest}
    assert heirs(old, new, (203, 202)) == {(203, 1): rest, (1, 202): quarter}


def test_roads_are_joined_when_it_goes():
    old, new, verdicts = updated(SIDE_STREET, (NODES, WAYS))
    assert (verdicts[202, 1], verdicts[1, 203], verdicts[1, 2]) == ("joined", "joined", "closed")
    assert heirs(old, new, (202, 1)) == {(202, 203): approx((1, 0.25), abs=0.01)}


def test_a_town_that_is_drawn_afresh_keeps_every_id():
    nodes = {9000 - id: (x + 4, y - 3) for id, (x, y) in NODES.items()}
    ways = {id + 500: way(*(9000 - n for n in refs[::-1])) for id, (refs, _) in WAYS.items()}
    old, new, _ = updated((NODES, WAYS), (nodes, ways))
    for id, road in old.segments.items():
        assert new.lines[id].nodes() == [9000 - road.from_node, 9000 - road.to_node]


@pytest.mark.parametrize("kind", ["residential", "cycleway"])
def test_a_closed_road_leaves_nothing_to_the_redrawn_one_beside_it(kind):
    before = NODES | {1: (410, 407), 2: (590, 407)}, WAYS | {50: way(1, 2, highway=kind)}
    after = NODES | {3: (500, 401)}, WAYS | {2: way(201, 202, 3, 203, 204)}
    _, new, verdicts = updated(before, after)
    assert verdicts == {(1, 2): "closed", (2, 1): "closed"} and len(new.retired) == 2


def test_a_road_that_is_rebuilt_elsewhere_loses_its_history():
    after = NODES | {3: (420, 460), 4: (580, 460)}, WAYS | {2: way(201, 202, 3, 4, 203, 204)}
    assert updated((NODES, WAYS), after)[2] == {(202, 203): "closed", (203, 202): "closed"}


def test_the_same_extract_gives_the_same_map():
    old, new, _ = updated(SIDE_STREET, SIDE_STREET)
    assert old.name == new.name


def test_a_change_to_lines_alone_travels_to_a_node():
    renumbered = NODES, {id + 500 * (id == 2): each for id, each in WAYS.items()}
    old, new, verdicts = updated((NODES, WAYS), renumbered)
    write_body(new, Path("changes"), since=old.digest)
    got = install(Path("changes"), new.name, Path("got"), old)
    assert not verdicts and dict(got.segments) == dict(old.segments)
    assert sum(line.ways() == [502] for line in got.lines.values()) == 3


def test_the_operator_overrules_a_verdict():
    after = NODES | {3: (420, 460), 4: (580, 460)}, WAYS | {2: way(201, 202, 3, 4, 203, 204)}
    updated((NODES, WAYS), after)
    with open("2.map.review.csv") as file:
        closed, *_, added = csv.DictReader(file)
    Path("mine.csv").write_text(f"key,same_as\n{closed['key']},{added['new_ids']}\n")
    run("map build 2.osm --out 3.map --after 1.map --review mine.csv")
    assert len(MapFile(Path("3.map")).lines[int(closed["old_id"])].nodes()) == 4


@pytest.mark.parametrize(
    "now",
    [
        {2: way(204, 203, 202, 201, oneway="yes")},
        {60: way(201, 202, 203, 204, highway="pedestrian")},
    ],
    ids=["turned round", "pedestrian"],
)
def test_a_street_keeps_its_ids_when_cars_lose_it_and_the_review_says_so(now):
    others = {id: each for id, each in WAYS.items() if id != 2}
    before = others | {2: way(201, 202, 203, 204, oneway="yes")}
    old, new, verdicts = updated((NODES, before), (NODES, others | now))
    assert verdicts[202, 203] == "modes"
    assert {id for id, line in old.lines.items() if line.ways() in ([2], [-2])} <= set(new.segments)


@pytest.mark.parametrize("by_m", [1, 7, 12, -12, 20])
def test_a_short_road_that_slid_along_itself_keeps_its_trips(tmp_path, monkeypatch, by_m):
    def town(by_m):
        junctions = {n: (420 + 12 * n + by_m, 400) for n in (1, 2, 3)}
        beyond = {10 + n: (x, 400 + 80 * (-1) ** n) for n, (x, _) in junctions.items()}
        sides = {50 + n: way(n, 10 + n) for n in junctions}
        return NODES | junctions | beyond, WAYS | sides | {2: way(201, 202, 1, 2, 3, 203, 204)}

    monkeypatch.chdir(tmp_path)
    old, new, _ = updated(town(0), town(by_m))
    (id,) = [road.segment for road in old.segments.values() if ends(road) == (1, 2)]
    now = [id] if id in new.segments else [heir.segment for heir in new.successors(id)]
    heirs = {ends(new.segments[heir]) for heir in now}
    assert heirs == {(1, 2)}


def test_so_does_one_of_a_few_metres_that_a_survey_has_turned():
    def town(east_m, north_m):
        nodes = {1: (440, 400), 2: (440 + east_m, 400 + north_m), 11: (440, 320), 12: (450, 480)}
        ways = {2: way(201, 202, 1, 2, 203, 204), 51: way(1, 11), 52: way(2, 12)}
        return NODES | nodes, WAYS | ways

    old, new, _ = updated(town(6, 0), town(3, 5))
    assert {road.segment for road in old.segments.values() if ends(road) == (1, 2)} <= {
        *new.segments
    }
