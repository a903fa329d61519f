"""The operator builds, reviews, exports and publishes maps."""

import csv
import json
import shutil
import time
from datetime import date
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import astuple, replace
from typer.testing import CliRunner

from hivewise.cli.app import app
from hivewise.files.maps import COLUMNS, read_map
from hivewise.links.authority import Authority
from hivewise.maps.mapfile import MapFile, write_map
from hivewise.maps.publishing import publish
from hivewise.maps.sources import open_map
from hivewise.model.calendar import Calendar
from hivewise.model.citymap import Segment
from hivewise.pki.edition import signed_in, verify_edition
from tests.maps.towns import streets

ROADS = streets()
NEW = Segment(9000, 0, 9000, -500, 0, 1000, 60)


@pytest.fixture(autouse=True)
def first(tmp_path, request):
    """An authority, and a first map as `1.csv` and `1.map`, in the working folder."""
    request.getfixturevalue("monkeypatch").chdir(tmp_path)
    run("ca create ca")
    Path("days.toml").write_text('time_zone = "Asia/Dhaka"\nholidays = [2027-02-21]\n')
    return build(1, ROADS)


def run(command, fails=False):
    result = CliRunner().invoke(app, command.split(), catch_exceptions=False)
    assert result.exit_code == fails, result.output
    return result.output


def write(name, roads):
    with open(name, "w", newline="") as file:
        csv.writer(file).writerows([COLUMNS, *(astuple(road)[:7] for road in roads)])


def build(number, roads, options=""):
    write(f"{number}.csv", roads)
    after = f"--after {number - 1}.map" * (number > 1)
    run(f"map build {number}.csv --out {number}.map {after} {options}")
    return MapFile(Path(f"{number}.map"))


def by_rows(roads):
    return [replace(road, segment=row) for row, road in enumerate(roads)]


def review(decide=lambda row: ""):
    with open("2.map.review.csv", newline="") as file:
        rows = list(csv.DictReader(file))
    with open("2.map.review.csv", "w", newline="") as file:
        writer = csv.DictWriter(file, rows[0])
        writer.writeheader()
        writer.writerows(row | {"same_as": decide(row) or row["same_as"]} for row in rows)
    return rows


def published(folder="ca"):
    return verify_edition(Authority(Path(folder)).roots, signed_in(Path(folder, "edition")))


# Building


def test_a_first_map_is_its_csv_to_the_byte_however_the_rows_are_ordered(first):
    assert write_map(read_map("1.csv"), Path("copy")).name == first.name
    assert build(1, ROADS[::-1] + ROADS[:3]).name == first.name


def test_a_large_csv_is_sorted_in_parts_to_the_same_map():
    ids = Random(1).sample(range(-(2**40), 2**40), 40_000)
    built = build(1, [replace(NEW, segment=id, x=id % 9000) for id in ids])
    assert write_map(read_map("1.csv"), Path("copy")).name == built.name


def test_an_id_for_two_roads_is_refused_by_its_line():
    write("2.csv", [*ROADS, replace(NEW, segment=5)])
    said = run("map build 2.csv --out 2.map", fails=True)
    assert f"line {len(ROADS) + 2}: segment 5 is already" in said and not Path("2.map").exists()


def test_traits_are_read_and_a_column_with_other_values_is_ignored():
    rows = ["1,1,2,0,0,9,1,Yes,0,bike;WALK", "2,2,3,9,0,9,1,,TRUE,", "3,3,4,18,0,9,1,S-41,,auto"]
    Path("t.csv").write_text("\n".join([",".join([*COLUMNS, "signal,ferry,modes"]), *rows]))
    said = run("map build t.csv --out t.map")
    assert "line 4: signal 'S-41' is ignored" in said and "modes 'auto' is ignored" in said
    city = MapFile(Path("t.map"))
    assert [(r.signal, r.ferry, len(r.modes)) for r in map(city.segments.get, (1, 2, 3))] == [
        (True, False, 2),
        (False, True, 4),
        (False, False, 4),
    ]
    assert city.marks_stops and city.digest == read_map("t.csv").digest


def test_roads_keep_their_ids_when_the_source_numbers_its_rows(first):
    rows = by_rows([*ROADS[:5], *ROADS[6:], NEW])
    second = build(2, rows)
    assert all(second.segments.get(road.segment) == road for road in ROADS[:5] + ROADS[6:])
    (added,) = second.segments.keys() - first.segments.keys()
    assert list(second.retired) == [5] and 2**20 < added < 2**48
    table = {row: row + 1 for row in range(5, len(rows) - 1)} | {len(rows) - 1: added}
    assert second.renaming_of(read_map("2.csv").digest).permanent == table
    assert Path("2.map.ids.csv").read_text().split()[1:] == [f"{a},{b}" for a, b in table.items()]
    assert build(2, rows).name == build(3, rows).name == second.name


def test_a_new_road_keeps_its_own_id_unless_any_road_has_had_it():
    assert build(2, [*ROADS[1:], NEW]).segments[9000] == NEW
    other = replace(NEW, segment=0, to_node=9001, y=-700)
    third = build(3, [*ROADS[1:], NEW, other])
    (drawn,) = third.revisions[-1].turnover
    assert 0 in third.retired and third.segments[drawn].y == -700
    fourth = build(4, [*ROADS[1:], NEW, replace(other, y=-709)])
    assert fourth.segments[drawn].y == -709


def test_a_map_that_is_cut_short_needs_a_flag_and_can_be_put_right(first):
    write("2.csv", ROADS[:400])
    said = run("map build 2.csv --out 2.map --after 1.map", fails=True)
    assert "128 of 528 roads" in said and "--retire-many" in said and not Path("2.map").exists()
    assert len(build(2, ROADS[:400], "--retire-many").retired) == 128
    third = build(3, ROADS)
    assert third.segments == first.segments and third.zone_of == first.zone_of and not third.retired


def test_a_new_origin_keeps_the_zones_and_brings_closed_roads_along(first):
    moved = [replace(road, x=road.x + 70_000) for road in ROADS]
    beside = replace(moved[300], segment=9000, to_node=9000, length_m=20)
    second, third = build(2, ROADS[2:]), build(3, [*moved[2:], beside])
    assert first.frame == second.frame != third.frame and third.place_of == first.place_of
    assert third.zone_of[9000] == first.zone_of[300]
    assert build(4, moved).segments.keys() == first.segments.keys()


def test_a_split_road_names_its_successors_by_their_permanent_ids():
    road = ROADS[0]
    half = replace(road, length_m=road.length_m / 2)
    halves = [replace(half, to_node=-1, x=road.x - 35), replace(half, segment=-5, from_node=-1)]
    second = build(2, [*halves, *ROADS[1:]])
    heirs = [(second.segments[heir.segment].to_node, heir.share) for heir in second.successors(0)]
    assert heirs == [(-1, 0.5), (road.to_node, 0.5)] and 0 not in second.segments
    assert [(row["verdict"], row["new_ids"]) for row in review()] == [("split", "0 -5")]


DOUBTFUL = [replace(ROADS[0], segment=9000, y=ROADS[0].y + 12), *ROADS[1:]]


def test_the_operator_settles_a_doubt_in_the_review_file():
    assert 0 in build(2, DOUBTFUL).retired
    rows = review(lambda row: row["new_ids"] * (row["verdict"] == "doubt"))
    assert [row["verdict"] for row in rows] == ["doubt", "added"]
    assert "your decisions" in run("map build 2.csv --out 2.map --after 1.map", fails=True)
    for _ in range(2):
        settled = build(2, DOUBTFUL, "--review 2.map.review.csv")
        assert settled.segments[0].y == DOUBTFUL[0].y and not settled.retired


def test_the_operator_may_retire_a_road_that_was_kept():
    build(2, roads := [replace(ROADS[0], y=ROADS[0].y + 12), *ROADS[1:]])
    assert [row["verdict"] for row in review(lambda row: "None")] == ["redrawn"]
    assert list(build(2, roads, "--review 2.map.review.csv").retired) == [0]


@pytest.mark.parametrize(
    ("roads", "same_as", "cause"),
    [
        ([*DOUBTFUL, replace(NEW, segment=-1)], "9000", "line 2: this review is of other maps"),
        (DOUBTFUL, "9001", "line 2: same_as 9001 is no segment"),
        (DOUBTFUL, "9.0E+03", "line 2: same_as '9.0E+03' is not a whole number"),
        (DOUBTFUL, "9000", "line 3: fill in same_as on the old road's line"),
    ],
)
def test_a_review_that_may_name_a_wrong_road_is_refused(roads, same_as, cause):
    build(2, DOUBTFUL)
    review(lambda row: same_as)
    write("2.csv", roads)
    assert cause in run("map build 2.csv --out 2.map --after 1.map --review 2.map.review.csv", True)


def test_a_build_overwrites_nothing_that_is_still_needed(first):
    write("2.csv", DOUBTFUL)
    assert "not overwritten" in run("map build 2.csv --out 1.csv", fails=True)
    assert "another --out" in run("map build 2.csv --out 1.map --after 1.map", fails=True)
    assert MapFile(Path("1.map")).digest == read_map("1.csv").digest == first.digest


def test_a_map_is_exported_in_degrees():
    header = "segment,from_node,to_node,lon,lat,length_m,free_flow_s\n"
    Path("t.csv").write_text(header + "7,1,2,10.2,56.15,90,9\n8,2,3,10.21,56.15,90,9\n")
    run("map build t.csv --out t.map")
    features = json.loads(run("map export t.map --geojson"))["features"]
    points = {each["properties"]["segment"]: each["geometry"]["coordinates"] for each in features}
    assert points.keys() == {7, 8} and points[7] == pytest.approx([10.2, 56.15], abs=2e-5)


# Publishing


def test_each_edition_keeps_what_the_operator_leaves_out(first):
    run("ca publish ca")
    assert not Path("ca/edition").exists()
    editions, calendar = [], Calendar.of(holidays=[date(2027, 2, 21)], zone="Asia/Dhaka")
    Path("utc.toml").write_text('time_zone = "UTC"\nseeds = []\n')
    for options in ("--calendar days.toml", "--map 1.csv", "--calendar utc.toml"):
        run(f"ca publish ca {options}")
        editions.append(published())
    assert [(each.map, each.calendar) for each in editions] == [
        (None, calendar),
        (first.name, calendar),
        (first.name, Calendar()),
    ]
    assert editions[0].number < editions[1].number < editions[2].number
    assert open_map(Path("ca/edition")).segments == first.segments
    run("ca create other")
    assert verify_edition(Authority(Path("other")).roots, signed_in(Path("ca/edition"))) is None


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("holidays = []", "time_zone"),
        ('time_zone = "CEST"', "not a zone name"),
        ('time_zone = "UTC"\nholiday = [2027-01-01]', "unknown field `holiday`"),
        ('time_zone = "UTC"\nholidays = ["1/2/2027"]', "holidays[0]"),
        ('time_zone = "UTC"\nweekend = ["sa"]', "not one of mon"),
    ],
)
def test_a_bad_calendar_is_refused_with_its_cause(text, cause):
    Path("days.toml").write_text(text)
    assert cause in run("ca publish ca --map 1.map --calendar days.toml", fails=True)
    assert not Path("ca/edition").exists()


def test_only_a_map_that_was_built_after_the_last_edition_may_follow_it():
    build(2, [*ROADS, replace(NEW, y=-900)]).path.rename("fork.map")
    build(2, [*ROADS, NEW])
    run("ca publish ca --map 2.map")
    before = published()
    for other in ("1.map", "fork.map", "2.csv"):
        assert "--after ca/edition" in run(f"ca publish ca --map {other}", fails=True)
    assert published() == before
    run("map build 1.csv --out 3.map --after ca/edition")
    run("ca publish ca --map 3.map")
    city = MapFile(Path("3.map"))
    assert published().map == city.name and list(city.revisions[-1].turnover) == [9000]
    run("ca publish ca --map 2.csv --new-register")
    assert published().map.register != before.map.register


@pytest.mark.parametrize(
    ("roads", "is_refused"),
    [
        ([replace(road, segment=ROADS[n - 1].segment) for n, road in enumerate(ROADS)], True),
        ([*ROADS[1:], replace(NEW, segment=ROADS[0].segment)], True),
        ([replace(road, segment=road.segment + 10**6) for road in ROADS], False),
        ([replace(road, x=road.x + 5000) for road in [*ROADS, NEW]], False),
        ([replace(ROADS[0], length_m=2 * ROADS[0].length_m), *ROADS[1:]], False),
    ],
    ids=["all shifted", "a closed road's", "all unused", "another origin", "one rebuilt"],
)
def test_a_new_register_may_give_no_id_to_another_road(roads, is_refused):
    run("ca publish ca --map 1.map")
    before = published()
    write("new.csv", roads)
    said = run("ca publish ca --map new.csv --new-register", fails=is_refused)
    assert ("may mean other roads" in said) == (published() == before) == is_refused


def test_a_new_register_may_give_a_retired_road_s_id_to_its_successor():
    half = replace(road := ROADS[0], length_m=road.length_m / 2)
    first = replace(half, to_node=9001, x=road.x - road.length_m / 4)
    second = replace(half, segment=9000, from_node=9001, x=road.x + road.length_m / 4)
    run("ca publish ca --map 1.map")
    assert build(2, [first, second, *ROADS[1:]]).successors(road.segment)
    run("ca publish ca --map 2.map")
    run("ca publish ca --map 2.csv --new-register")


def test_a_restored_authority_publishes_only_once_it_has_the_edition_in_use():
    run("ca publish ca --map 1.map")
    Authority(Path("ca")).list_hubs(["box"])
    shutil.copytree("ca", "backup")
    build(2, [*ROADS, replace(NEW, y=-900)]).path.rename("fork.map")
    lost = publish(Authority(Path("ca"), lambda: time.time() + 9999), build(2, [*ROADS, NEW]))
    assert "ca recover" in run("ca publish backup --map fork.map", fails=True)
    run("ca recover backup ca/revoked.pem")
    assert "ca recover" in run("ca publish backup --calendar days.toml", fails=True)
    run("ca recover backup ca/revoked.pem ca/edition")
    assert "was not built after" in run("ca publish backup --map fork.map", fails=True)
    run("ca publish backup --calendar days.toml")
    assert published("backup").number > lost.number and published("backup").map == lost.map


def test_an_authority_and_its_successor_publish_one_series(first):
    run("ca publish ca --map 1.map")
    run("ca create heir --replaces ca")
    assert published("heir") == published()
    second = build(2, [*ROADS, NEW])
    run("ca publish heir --map 2.map")
    run("ca publish ca --calendar days.toml")
    assert published("heir") == published() and open_map(Path("ca/edition")).name == second.name


def test_an_authority_whose_edition_file_is_gone_still_knows_the_last_map():
    build(2, [*ROADS, NEW])
    run("ca publish ca --map 2.map")
    Path("ca/edition").unlink()
    assert "give --map again" in run("ca publish ca --calendar days.toml", fails=True)
    run("ca publish ca --map 1.map", fails=True)
    run("ca publish ca --map 2.map --calendar days.toml")


def test_an_authority_whose_files_change_their_mode_is_no_copy():
    for file in Path("ca").iterdir():
        file.chmod(0o600)
    assert "copy" not in run("ca publish ca --map 1.map")


@pytest.mark.parametrize("release", ["0_3_0", "0_4_0", "0_5_0"])
def test_an_authority_of_an_earlier_release_publishes(first, release):
    shutil.copytree(Path(__file__).parents[1] / f"secure/made_by_{release}/ca", "old")
    run("ca recover old --nothing-lost")
    run("ca publish old --map 1.map")
    assert published("old").map == first.name
