"""Rides on running nodes: what is stored, what is refused, and what is never kept."""

import asyncio
import datetime as dt
import logging
import struct
from zoneinfo import ZoneInfo

import pytest
from msgspec.structs import asdict, astuple, replace

from hivewise import BadRequest, BlockingClient, Conflict, embed
from hivewise.files.traces import MAX_FIXES
from hivewise.maps.mapfile import write_map
from hivewise.node.runtime import workload
from tests.client.town import eventually, http
from tests.rides.grid import START, ZIGZAG, drive, grid, segments

ROUTE = segments(ZIGZAG)
FIXES = drive(ZIGZAG, every_s=2)


def as_json(fixes):
    return [asdict(fix) | {"time": fix.time.isoformat()} for fix in fixes]


def past_mondays(corners, **named):
    first = START.replace(year=2024, day=1)
    return [drive(corners, start=first + dt.timedelta(weeks=n), **named) for n in range(3)]


async def test_three_rides_make_an_answer_for_the_citys_hour(box):
    _, client = box
    for fixes in past_mondays(ZIGZAG, block_s=40):
        ride = await client.ride(fixes, "bike", "rain")
        assert [leg.segment for leg in ride.legs] == ROUTE and ride.stored == 8
    assert ride.legs[1].time.isoformat() == "2024-01-15T08:20:40+01:00"
    reply = await client.ask(ROUTE[3], "08:10", "rain", mode="bike", hop_limit=0, deadline_ms=5000)
    assert reply.seconds == pytest.approx(40, rel=0.1)
    assert await client.erase(journeys=[ride.journey]) == 8


@pytest.mark.sweep(quick_every=3)
@pytest.mark.parametrize(("mode", "block_s"), [("bike", 28), ("bike", 50), ("walk", 140)])
async def test_a_ride_with_no_mode_that_is_slow_all_the_way_is_no_cars(box, mode, block_s):
    _, client = box
    fixes = drive(ZIGZAG, block_s, 2, 2)
    with pytest.raises(BadRequest, match="no mode"):
        await client.ride(fixes)
    assert (await client.status()).observations == 0
    assert (await client.ride(fixes, mode)).stored == 8
    assert (await client.ride(fixes)).duplicates == 8


async def test_but_a_jam_on_most_of_the_way_is(box):
    fixes = drive(ZIGZAG[:8], 60)
    fixes += drive(ZIGZAG[7:], start=fixes.pop().time)
    assert (await box[1].ride(fixes)).stored == 8


async def test_a_ride_is_stored_once_in_whatever_form_it_comes_again(box):
    node, client = box
    first = await client.ride(FIXES)
    on_the_clock = [replace(f, time=f.time.replace(hour=8, tzinfo=None)) for f in FIXES]
    untidy = [*FIXES[::-1], *FIXES[:9], (START, None, None)]
    for again in (iter(FIXES), as_json(FIXES), map(astuple, FIXES), on_the_clock, untidy):
        ride = await client.ride(again)
        assert (ride.stored, ride.duplicates, ride.journey) == (0, 8, first.journey)
    body = {"fixes": [fix | {"speed": 10} for fix in as_json(FIXES)], "mode": "car"}
    status, ride = await http(f"{node.api}/v1/rides", "POST", node.token, json=body)
    assert (status, ride["duplicates"], ride["legs"][0]["seconds"]) == (200, 8, None)
    assert (await client.status()).observations == 8


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("minutes", [-2, 58, 118], ids=["into it", "across", "out of it"])
async def test_times_with_no_offset_go_on_through_the_hour_that_autumn_repeats(box, minutes, order):
    start = dt.datetime(2026, 10, 25, tzinfo=dt.UTC) + dt.timedelta(minutes=minutes)
    fixes, zone = drive(ZIGZAG, every_s=2, start=start), ZoneInfo("Europe/Copenhagen")
    fixes = [replace(fix, time=fix.time.astimezone(zone).replace(tzinfo=None)) for fix in fixes]
    legs = (await box[1].ride(fixes[::order])).legs
    assert [leg.segment for leg in legs] == ROUTE
    assert [leg.seconds for leg in legs[1:-1]] == pytest.approx([20] * 8, abs=0.1)
    if minutes == 58:
        with pytest.raises(BadRequest, match="the clocks went back"):
            await box[1].ride(fixes[::2] + fixes[1::2])


async def test_an_id_names_one_ride(box):
    _, client = box
    assert (await client.ride(FIXES, id="é" * 64)).journey == "é" * 64
    with pytest.raises(Conflict, match="names a different ride"):
        await client.ride(drive(ZIGZAG, block_s=30), id="é" * 64)
    assert (await client.status()).observations == 8


async def test_nor_does_it_name_an_export_that_leaves_out_an_early_stop(box):
    _, client = box
    fixes = drive([*ZIGZAG[:3], (2, 0.5), *ZIGZAG[3:]], waits={(2, 0.5): 360})
    stored = (await client.ride(fixes, id="r1")).stored
    with pytest.raises(Conflict, match="names a different ride"):
        await client.ride(fixes[410:], id="r1")
    assert (await client.status()).observations == stored


async def test_a_wrong_ride_is_refused_with_its_cause(box):
    node, client = box
    fix, fixes = as_json(FIXES)[0], as_json(FIXES)
    for body, cause in [
        ({}, "missing required field `fixes`"),
        ({"fixes": 3}, "fixes must be a JSON array"),
        ({"fixes": [fix]}, "two fixes or more"),
        ({"fixes": [fix, fix | {"lat": 51}]}, "2 that are all at one time"),
        ({"fixes": [fix | {"time": 1799047200}]}, "write it like 2027-01-04T08:10:00"),
        ({"fixes": [fix, fix | {"lat": 91}]}, "fix 1: lat must be"),
        ({"fixes": [fix, fix | {"lon": "nan"}]}, "fix 1: lat must be"),
        ({"fixes": [fix, fix | {"time": "08:10"}]}, "fix 1: time '08:10'"),
        ({"fixes": [fix, fix | {"time": "0001-01-01T00:00Z"}]}, "in the year 1"),
        ({"fixes": [fix, {"lat": 1, "lon": 1}]}, "fix 1: Object missing required field `time`"),
        ({"fixes": fixes, "mode": "boat"}, "mode 'boat'"),
        ({"fixes": fixes, "wether": "rain"}, "unknown field `wether`"),
        ({"fixes": fixes, "id": "x" * 129}, "at most 128 bytes"),
        ({"fixes": [f | {"lat": f["lon"], "lon": f["lat"]} for f in fixes]}, "be swapped"),
        ({"fixes": [f | {"lat": 50} for f in fixes]}, "open to mode car; nothing was stored"),
    ]:
        status, failure = await http(f"{node.api}/v1/rides", "POST", node.token, json=body)
        assert status == 400 and cause in failure["error"], failure
    with pytest.raises(BadRequest, match="at most 100,000 fixes"):
        await client.ride([FIXES[0]] * (MAX_FIXES + 1))
    proxied, body = {"X-Forwarded-For": "192.0.2.1"}, {"fixes": fixes}
    assert (await http(f"{node.api}/v1/rides", "POST", node.token, proxied, json=body))[0] == 403
    assert (await client.status()).observations == 0


async def test_the_node_itself_refuses_too_many_fixes(box, monkeypatch):
    monkeypatch.setattr("hivewise.node.http.traces.MAX_FIXES", len(FIXES) - 1)
    with pytest.raises(BadRequest, match="split it"):
        await box[1].ride(FIXES)


async def test_a_map_from_a_csv_takes_no_rides_and_no_lines(town):
    _, client = await town.start("box")
    with pytest.raises(BadRequest, match="OpenStreetMap"):
        await client.ride(FIXES)
    with pytest.raises(BadRequest, match="OpenStreetMap"):
        await client.trip(line=[[1, 1], [2, 2]], time="08:00", deadline_ms=5000)


async def test_a_phone_hides_the_rides_two_ends_and_none_at_a_tunnel(town):
    corners = [(x, 0) for x in range(31)]
    route, path = segments(corners), write_map(grid(31, 2), town.folder / "long.map").path
    _, phone = await town.start("phone", map=path, kind="phone")
    for fixes in past_mondays(corners):
        assert (await phone.ride(fixes[:290] + fixes[330:], "car")).stored == 25

    async def shared():
        return {row.segment for row in await phone.shared()}

    assert set(route[7:14] + route[17:23]) <= await eventually(shared) <= set(route[2:-2])
    hidden = {row.segment for row in await phone.withheld() if row.why == "trip_end"}
    assert {route[1], route[-2]} <= hidden


async def test_a_phone_hides_a_stop_of_six_minutes_in_the_middle_of_a_ride(town):
    corners = [(x, 0) for x in range(31)]
    route, path = segments(corners), write_map(grid(31, 2), town.folder / "long.map").path
    _, phone = await town.start("phone", map=path, kind="phone")
    corners.insert(16, (15.5, 0))
    for fixes in past_mondays(corners, every_s=5, waits={(15.5, 0): 360}):
        ride = await phone.ride(fixes, "car")

    async def shared():
        return {route[8], route[22]} <= {row.segment for row in await phone.shared()}

    await eventually(shared)
    assert {route[14], route[16]} <= {row.segment for row in await phone.withheld()}
    assert await phone.erase(journeys=[ride.journey]) == ride.stored == 27


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("id", [None, "r-17"])
async def test_a_ride_is_known_again_on_a_map_that_has_changed(city_map, box, id):
    _, client = box
    await client.ride(FIXES, id=id)
    write_map(grid(without=[ROUTE[4]]), city_map)
    await client.reload()
    again = await client.ride(FIXES, id=id)
    assert ROUTE[4] not in [leg.segment for leg in again.legs]
    assert again.stored == 0 < again.duplicates
    for mode, weather in [("bus", "clear"), ("car", "rain")]:
        with pytest.raises(Conflict, match="erase"):
            await client.ride(FIXES, mode, weather, id=id)
    with pytest.raises(Conflict):
        await client.ride(past_mondays(ZIGZAG)[0], id=again.journey)
    assert (await client.status()).observations == 8


async def test_a_phone_keeps_a_ride_that_is_all_ends_to_itself(town, city_map, box):
    """With no box it would use its whole deadline, and race the client's own timer."""
    _, phone = await town.start("phone", map=city_map, seeds=(box[0].peer,))
    for fixes in past_mondays(ZIGZAG[:5]):
        assert (await phone.ride(fixes, "car")).stored == 2
    hidden = {row.segment for row in await phone.withheld() if row.why == "trip_end"}
    assert hidden == set(ROUTE[1:3]) and not await phone.shared()
    await phone.wait_until_ready()
    reply = await phone.ask(ROUTE[1], "08:20", "clear", deadline_ms=5000)
    assert reply.seconds == pytest.approx(20, rel=0.2)


async def test_a_ride_between_two_tracks_of_one_file_is_no_overlap(town, city_map):
    _, phone = await town.start("phone", map=city_map, kind="phone")
    first, between, last = past_mondays(ZIGZAG)
    await phone.ride(between)
    assert (await phone.ride(first + last)).stored == 16
    with pytest.raises(Conflict, match="overlaps"):
        await phone.ride(last[::2])


async def test_no_fix_reaches_the_disk_or_the_log(town, city_map, caplog):
    caplog.set_level(logging.DEBUG)
    config, fixes = town.configure("box", map=city_map), drive(ZIGZAG, error_m=4)

    def ride():
        with BlockingClient(embed(config)) as node:
            return node.ride(fixes, "car")

    assert (await asyncio.to_thread(ride)).stored >= 8
    files = [path for path in config.parent.rglob("*") if path.is_file()]
    kept = caplog.text.encode() + b"".join(path.read_bytes() for path in files)
    for value in [degrees for fix in fixes for degrees in (fix.lat, fix.lon)]:
        forms = str(value)[:9].encode(), struct.pack("<d", value), struct.pack(">d", value)
        assert not any(form in kept for form in forms)


async def test_each_round_of_the_loop_has_one_slice_however_much_is_matched(monkeypatch):
    now, rounds, seen = [0.0], [0], []

    def steps():
        for _ in range(20):
            now[0] += workload.SLICE_S
            seen.append(rounds[0])
            yield
        return "done"

    monkeypatch.setattr(workload, "time", type("Clock", (), {"monotonic": lambda: now[0]}))
    work = workload.Workload()
    matching = asyncio.gather(*(work.spread(steps()) for _ in range(5)))
    while not matching.done():
        rounds[0] += 1
        await asyncio.sleep(0)
    assert await matching == ["done"] * 5 and len(set(seen)) == len(seen) == 100
