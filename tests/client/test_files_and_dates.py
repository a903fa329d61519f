"""Imports, erasures, reloads and the data folder's small files, on a running node."""

import datetime as dt
import gc

import pytest
from msgspec.structs import replace

from hivewise import Client, Observation
from hivewise.api.errors import BadRequest, Unavailable
from hivewise.cli import observe
from hivewise.model.citymap import CityMap
from hivewise.node.folder import Folder
from hivewise.node.store.rows import erased
from tests.client.test_commands import hivewise_command
from tests.client.town import MONDAY, http

HEADER = "segment,time,weather,seconds\n"


def at(day, hour=8, minute=0, zone=None):
    return Observation(2, dt.datetime(2026, 12, day, hour, minute, tzinfo=zone), "rain", 60)


async def test_a_date_alone_is_erased_whole_in_python_and_over_http(box):
    node, client = box
    await client.observe([at(day, *time) for day in (1, 2, 3, 4) for time in ((0, 0), (23, 59))])
    assert await client.erase(since=dt.date(2026, 12, 2), until=dt.date(2026, 12, 2)) == 2
    period = {"since": "2026-12-03", "until": "2026-12-03"}
    assert await http(f"{node.api}/v1/erase", "POST", node.token, json=period) == (
        200,
        {"erased": 2},
    )
    assert await client.erase(until=dt.datetime(2026, 12, 4)) == 2
    status, failure = await http(f"{node.api}/v1/erase", "POST", node.token, json={"until": "4/12"})
    assert (status, "like 2027-01-04" in failure["error"]) == (400, True)
    with pytest.raises(BadRequest, match="period is empty"):
        await client.erase(since=MONDAY + dt.timedelta(1), until=MONDAY)


async def test_a_time_with_a_zone_is_stored_on_the_citys_clock(box):
    await box[1].observe([at(1, 7, zone=dt.UTC)])
    assert await box[1].erase(since=at(1, 8).time, until=at(1, 8, 1).time) == 1


async def test_a_files_rows_on_new_roads_are_kept_wherever_they_stand(town, box, monkeypatch):
    monkeypatch.setattr(observe, "BATCH", 2)
    segments = [101, 101, 101, 2, 101, 102, 102, 2, 102, 102, 102]
    rows = [f"{s},2027-01-04T08:{n:02},rain,60\n" for n, s in enumerate(segments)]
    command = f"observe {town.folder}/log.csv --config {town.folder}/box/node.toml"
    (town.folder / "log.csv").write_text(HEADER + "".join(rows[:3]))
    refused = await hivewise_command(command)
    assert (refused.exit_code, "line 4: segment 101 is not among" in refused.stderr) == (1, True)
    (town.folder / "log.csv").write_text(HEADER + "".join(rows))
    kept = await hivewise_command(command)
    assert (kept.exit_code, "11 stored" in kept.stdout) == (0, True)
    assert "count once it has them: 101 102" in kept.stderr


@pytest.mark.long
async def test_a_reload_keeps_no_earlier_map_and_shows_its_warnings(town, box):
    path = town.folder / "segments.csv"
    header, *rows = path.read_text().splitlines(keepends=True)
    for size in (97, 93, 89):
        path.write_text(header + "".join(rows[:size]))
        result = await hivewise_command(f"reload --config {town.folder}/box/node.toml")
        assert f"the map has {size} segments" in result.stdout
    maps = [o for o in gc.get_objects() if issubclass(type(o), CityMap)]
    assert [len(m.segments) for m in maps if len(m.segments) in (97, 93, 89)] == [89]


@pytest.mark.sweep(quick_every=3)
@pytest.mark.parametrize("name", ["token", "ask-token", "api-url"])
async def test_a_damaged_small_file_is_named_or_written_anew(town, name):
    config, folder = town.configure("box"), Folder(town.folder / "box/data")
    folder.token()
    (folder.path / name).write_bytes(b"\xe8ttp://127.0.0.1:7401\n")
    if name == "api-url":
        with pytest.raises(Unavailable, match="api-url is damaged"):
            Client.from_config(config)
    else:
        with pytest.raises(Unavailable, match=f"/{name} is damaged"):
            await town.start("box")
        (folder.path / name).unlink()
    node, _ = await town.start("box")
    assert (folder.url(), folder.token()) == (node.api, node.token)


async def test_a_log_in_another_maps_ids_is_stored_under_the_nodes(town, box):
    header, *roads = (town.folder / "segments.csv").read_text().splitlines(keepends=True)
    shifted = [f"{n},{road.partition(',')[2]}" for n, road in enumerate(roads, 11)]
    (town.folder / "old.csv").write_text(header + "".join(shifted) + "5,900,901,0,5000,70,9\n")
    rows = [f"{s},2027-01-04T08:{n:02},rain,60\n" for n, s in enumerate([12, 12, 12, 5, 6])]
    (town.folder / "log.csv").write_text(HEADER + "".join(rows))
    for counts in ("3 stored, 0 already", "0 stored, 3 already"):
        result = await hivewise_command("observe log.csv --map old.csv --config box/node.toml")
        assert counts in result.stdout and result.exit_code == 1
        assert "line 5: segment 5 of --map is no single road" in result.stderr
        assert "line 6: segment 6 is not on the map" in result.stderr
    assert [await box[1].erase(segments=[id]) for id in (12, 2)] == [0, 3]


async def test_the_options_that_refusals_name_read_the_log(town, box):
    (town.folder / "log.csv").write_text(
        f"id,{HEADER[:-1]},Mode,delay\n#1,2,2027-01-04T08:10,rain,60,,\n"
        "2,2,2027-01-04T08:11,rain,60,eco,\n3,2,2027-01-04T08:12,rain,60,7,,\n"
    )
    command = "observe log.csv --config box/node.toml"
    options = "--hash-rows", "--ignore-column mode", "--ragged"
    refused = await hivewise_command(command)
    assert "0 stored" in refused.stdout and all(option in refused.stderr for option in options)
    stored = await hivewise_command(" ".join([command, *options]))
    assert (stored.exit_code, "3 stored" in stored.stdout) == (0, True)


async def test_old_rows_wait_for_the_users_word_once_an_id_has_named_two_roads(town, box):
    path, command = town.folder / "segments.csv", "observe log.csv --config box/node.toml"
    (town.folder / "log.csv").write_text(HEADER + "12,2027-01-04T08:10,rain,60\n" * 3)
    assert "3 stored" in (await hivewise_command(command)).stdout
    header, *roads = path.read_text().splitlines(keepends=True)
    path.rename(town.folder / "old.csv")
    path.write_text(header + "".join(f"{n},{r.partition(',')[2]}" for n, r in enumerate(roads, 11)))
    await box[1].reload()
    (town.folder / "more.csv").write_text(
        (town.folder / "log.csv").read_text() + "12,2027-01-05T08:10,rain,60\n"
    )
    refused = await hivewise_command(command.replace("log.csv", "more.csv"))
    assert "1 stored, 0 already there, 3 bad rows" in refused.stdout
    assert "line 4: " in refused.stderr and "--map" in refused.stderr
    assert "0 stored, 3 already" in (await hivewise_command(f"{command} --map old.csv")).stdout
    assert "3 stored" in (await hivewise_command(f"{command} --map segments.csv")).stdout


@pytest.mark.long
async def test_a_logs_own_map_finds_the_rows_that_0_8_0_erased(town, box, monkeypatch):
    """That release knew a road only by its id and its junctions, and the new map has neither."""
    path, command = town.folder / "segments.csv", "observe log.csv --config box/node.toml"
    rows = "12,2026-12-04T08:10,rain,60\n13,2026-12-04T08:10,rain,60\n"
    (town.folder / "log.csv").write_text(HEADER + rows)
    await hivewise_command(command)
    with monkeypatch.context() as earlier:
        earlier.setattr(erased, "_spots", lambda *_: [])
        assert await box[1].erase(segments=[12]) == 1
    header, *roads = path.read_text().splitlines()
    path.rename(town.folder / "old.csv")
    cells = (road.split(",") for road in roads)
    renumbered = (",".join([*(str(int(id) + 5000) for id in c[:3]), *c[3:]]) for c in cells)
    path.write_text("\n".join([header, *renumbered, ""]))
    await box[1].reload()
    done = await hivewise_command(f"{command} --map old.csv")
    assert "0 stored, 1 already" in done.stdout and "they were erased" in done.stderr


async def test_a_source_or_a_journey_is_erased_through_every_interface(box):
    node, client = box
    await client.observe(replace(at(1), source=s, journey=j) for s in "abc" for j in "xyz")
    assert await client.erase(sources=["a"], journeys=["x", "y"]) == 2
    _, said = await http(f"{node.api}/v1/erase", "POST", node.token, json={"journeys": [" z"]})
    assert said == {"erased": 3}
    for words, count in (("--source b --journey x", 1), ("--source b --source c", 3)):
        result = await hivewise_command(f"erase {words} --config box/node.toml")
        assert f"Erased {count} " in result.stdout
    with pytest.raises(BadRequest, match="not one string"):
        await client.erase(sources="abc")
    assert (await client.status()).observations == 6
