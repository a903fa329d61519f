"""`map build`, `feed` and `arrivals` against a real box."""

import asyncio
import datetime as dt
import errno
import json
import re
import shlex
import subprocess
import sys
import time
from itertools import cycle
from math import inf
from pathlib import Path

import pytest
from aiohttp import web
from google.transit.gtfs_realtime_pb2 import FeedMessage
from msgspec.structs import replace
from typer.testing import CliRunner

from bench.rides.buses import encoded
from hivewise.cli import transit
from hivewise.cli.app import app
from hivewise.maps.publishing import publish
from hivewise.maps.sources import open_map
from hivewise.node.config import load_config
from hivewise.transit import feeding
from hivewise.transit.courses import Courses
from hivewise.transit.gtfs import read_gtfs
from hivewise.transit.positions import Position
from hivewise.transit.timing import Timing
from tests.client.conftest import town  # noqa: F401
from tests.client.town import OWN_HOST, eventually
from tests.editions.publishing import all_hold, hand_to, hivewise
from tests.rides.grid import place
from tests.transit.agency import MORNING, WAY, files, journey, write_feed, write_gtfs

pytestmark = pytest.mark.long
STARTS = range(8 * 3600, 9 * 3600, 300)
DAY, SECOND = dt.timedelta(1), dt.timedelta(0, 1)
PAGE = (Path(__file__).parents[2] / "docs/transit.md").read_text(encoding="utf-8")


def morning(start=MORNING):
    """Each vehicle takes 90 s for a hop, where the timetable allows 60."""
    return [
        snapshot
        for n in range(8)
        for snapshot in journey(
            start=start + dt.timedelta(0, 300 * n + n), trip=f"t{n}", vehicle=f"v{n}"
        )
    ]


@pytest.fixture
async def agency(town):  # noqa: F811
    write_gtfs(town.folder / "gtfs.zip", starts=STARTS, kind=0)
    await hivewise("map", "build", "gtfs.zip", "--out", "stops.map")
    town.settings = {"map": town.folder / "stops.map", "today": (MORNING + DAY).date()}
    town.config = town.configure("box", **town.settings)
    town.process, town.box = await town.spawn(town.config)
    await town.box.wait_until_ready()
    await town.box.init()
    town.options = "--gtfs", "gtfs.zip", "--config", str(town.config)
    return town


async def failing(*words):
    done = await asyncio.to_thread(CliRunner().invoke, app, list(map(str, words)))
    assert done.exit_code
    return done.output


async def test_the_manuals_three_commands_say_when_a_tram_comes(agency):
    write_feed(agency.folder / "positions", morning())
    now = journey(start=MORNING + DAY)[9]  # it is at the third stop, a minute late
    (agency.folder / "latest.pb").write_bytes(encoded(*now))
    agency.config.with_name("box.toml").symlink_to(agency.config)
    commands = re.findall(r"^hivewise (.*)$", PAGE.partition("\n## ")[0], flags=re.M)
    build, feed, ask = [shlex.split(one.replace("box.toml", "box/box.toml")) for one in commands]
    assert "10 segments" in await hivewise(*build)
    assert "Stored 64 observations" in await hivewise(*feed)

    async def learned():
        [found] = json.loads(await hivewise(*ask, "--json"))
        return found["learned_share"] > 0.7 and found

    found = await eventually(learned)
    left_s = dt.datetime.fromisoformat(found["time"]).timestamp() - now.at_s
    assert left_s == pytest.approx(6 * 81 - 30, abs=15)  # it makes up half a minute
    assert found["scheduled"] == "2027-01-05T08:08:00+01:00"
    assert re.match(r"08:1\d:\d\d \(.*\)  12 Harbour, due 08:08, vehicle v", await hivewise(*ask))
    assert "No bus or tram" in await hivewise("arrivals", "s1", "latest.pb", *agency.options)
    assert "no stop" in await failing("arrivals", "s99", "latest.pb", *agency.options)


async def test_a_tram_waits_out_a_rest_that_earlier_ones_did_not_have(agency):
    await hivewise("feed", write_feed(agency.folder / "positions", morning()), *agency.options)
    texts = files(kind=0)
    times = re.sub(r"8:0([5-9]):00", r"8:2\1:00", texts["stop_times.txt"])
    times = times.replace("8:04:00,8:04:00", "8:04:00,8:24:00").replace("8:10:00", "8:30:00")
    write_gtfs(agency.folder / "gtfs.zip", texts | {"stop_times.txt": times})
    (agency.folder / "latest.pb").write_bytes(encoded(*journey(start=MORNING + DAY)[9]))

    async def learned():
        said = await hivewise("arrivals", "s8", "latest.pb", "--json", *agency.options)
        return json.loads(said)[0]["learned_share"] > 0.4 and json.loads(said)[0]

    time = dt.datetime.fromisoformat((await eventually(learned))["time"])
    leaves = MORNING + DAY + dt.timedelta(minutes=24)
    assert (time - leaves).total_seconds() == pytest.approx(4 * 81, abs=10)


async def test_files_give_each_row_once_whether_they_come_in_parts_or_again(agency):
    snapshots = sorted(morning())
    for number in range(3):
        part = write_feed(agency.folder / f"part{number}", snapshots[number * 130 :][:130])
        await hivewise("feed", part, *agency.options)
    assert (await agency.box.status()).observations == 64
    (agency.folder / "part1/broken.pb").write_bytes(b"<html>")
    said = await failing("feed", "part2", "part0", "part1", *agency.options)
    assert "broken.pb" in said and "Stored 0 observations" in said
    assert (await agency.box.status()).observations == 64


async def test_files_given_again_with_another_weather_hold_up_no_later_ones(agency):
    await hivewise("feed", write_feed(agency.folder / "first", morning()), *agency.options)
    said = await hivewise("feed", "first", "--weather", "rain", "--json", *agency.options)
    assert '"refused":64' in said.replace(" ", "")
    later = write_feed(agency.folder / "later", morning(MORNING + DAY))
    assert "Stored 64 observations" in await hivewise("feed", later, *agency.options)


async def due_at_s5(agency, texts, at, start=""):
    """Of a vehicle that waits at the first stop: the times of the timetable and the network."""
    write_gtfs(agency.folder / "gtfs.zip", texts)
    at_s = int(at.timestamp())
    message = FeedMessage.FromString(
        encoded(at_s, [Position("v", "t0", at_s, place(WAY[0]), True)])
    )
    message.entity[0].vehicle.trip.start_time = start
    (agency.folder / "latest.pb").write_bytes(message.SerializeToString())
    found = json.loads(await hivewise("arrivals", "s5", "latest.pb", "--json", *agency.options))
    return [(one["scheduled"][5:16], one["time"][5:16]) for one in found]


async def test_a_vehicle_that_rests_at_its_first_stop_leaves_at_the_departure_time(agency):
    texts = files(kind=0)
    texts["stop_times.txt"] = texts["stop_times.txt"].replace("t0,8:00:00,", "t0,7:45:00,")
    [(due, time)] = await due_at_s5(agency, texts, MORNING - dt.timedelta(minutes=2))
    assert due == "01-04T08:05" and "01-04T08:04" <= time <= due


async def test_a_trip_that_repeats_goes_by_the_start_of_its_run(agency):
    repeats = "trip_id,start_time,end_time,headway_secs\nt0,08:00:00,23:00:00,600\n"
    texts, at = files(kind=0) | {"frequencies.txt": repeats}, MORNING.replace(hour=20, minute=58)
    [(due, time)] = await due_at_s5(agency, texts, at, "21:00:00")
    assert due == "01-04T21:05" and "01-04T21:04" <= time <= due
    assert await due_at_s5(agency, texts, at) == await due_at_s5(agency, texts, at, "soon") == []


async def test_a_feed_of_other_trips_is_an_error(agency):
    write_feed(agency.folder / "positions", journey(trip="new"))
    assert "is it out of date?" in await failing("feed", "positions", *agency.options)


async def serving(town, reply):  # noqa: F811
    async def handle(request):
        return reply(request)

    await (runner := web.ServerRunner(web.Server(handle))).setup()
    town.closing.push_async_callback(runner.cleanup)
    await web.TCPSite(runner, OWN_HOST, 0).start()
    return "http://{}:{}/positions?key=secret".format(*runner.addresses[0])


@pytest.mark.real_clock
async def test_no_row_is_lost_or_doubled_when_the_feeder_or_the_box_is_killed(agency):
    start = dt.datetime.now(dt.UTC) - dt.timedelta(seconds=280)
    snapshots, served, shown = journey(block_s=14, every_s=14, start=start), [], [0]

    def reply(request):
        served.append(shown[0])
        return web.Response(body=encoded(*snapshots[shown[0]]))

    words = [sys.executable, "-m", "hivewise", "feed", await serving(agency, reply), "--every=0.1"]

    def feeder():
        process = subprocess.Popen([*words, *agency.options])
        agency.closing.callback(process.wait)
        agency.closing.callback(process.kill)
        return process

    async def is_taken():
        return served.count(shown[0]) > 1

    async def has_all():
        return (await agency.box.status()).observations == 8

    process = feeder()
    for shown[0] in range(len(snapshots)):
        await eventually(is_taken, 60)
        if shown[0] == 9:
            agency.process.kill()
        if shown[0] in (5, 13):
            process.kill()
            process.wait()
            process = feeder()
        if shown[0] == 16:
            _, agency.box = await agency.spawn(agency.config)
    await eventually(has_all, 60)
    assert "another `hivewise feed`" in await failing("feed", words[4], *agency.options)
    assert await has_all()


async def test_it_backs_off_from_a_feed_that_is_down_stale_or_broken(agency, monkeypatch):
    def at(age_s):
        at_s = int(time.time()) - age_s
        return encoded(at_s, [journey()[0].positions[0]._replace(at_s=at_s)])

    replies = [
        *[web.Response(status=503) for _ in range(3)], web.Response(text="<html>"),
        web.Response(body=at(3600)), web.Response(body=at(0)), web.Response(status=404),
    ]  # fmt: skip
    keys, waits_s = [], []

    def reply(request):
        keys.append(request.headers["x-key"])
        return replies.pop(0)

    class Time:
        time = time.time

        def sleep(self, seconds):
            waits_s.append(seconds)
            if not replies:
                raise KeyboardInterrupt

    monkeypatch.setattr(transit, "time", Time())
    url = await serving(agency, reply)
    said = await failing("feed", url, "--header", "x-key: 12", *agency.options)
    assert waits_s == [30, 60, 120, 240, 240, 15, 30] and set(keys) == {"12"}
    assert all(cause in said for cause in ("503", "a web page", "60 minutes old"))
    assert "secret" not in said


async def test_positions_that_have_frozen_under_a_fresh_header_are_named(agency):
    now_s = int(time.time())
    old = encoded(now_s, [journey()[0].positions[0]._replace(at_s=now_s - 1800)])
    url = await serving(agency, lambda request: web.Response(body=old))
    assert "30 minutes old" in await failing("arrivals", "s5", url, *agency.options)


async def test_a_feed_goes_on_after_the_disk_was_full(agency, monkeypatch):
    start = dt.datetime.now(dt.UTC) - dt.timedelta(seconds=280)
    snapshots, replacing = journey(block_s=14, every_s=14, start=start), feeding.replacing

    def write(path):
        if 5 < len(snapshots) < 15:
            raise OSError(errno.ENOSPC, "No space left on device")
        return replacing(path)

    class Time:
        time = time.time

        def sleep(self, seconds):
            if not snapshots:
                raise KeyboardInterrupt

    monkeypatch.setattr(transit, "time", Time())
    monkeypatch.setattr(feeding, "replacing", write)
    url = await serving(agency, lambda request: web.Response(body=encoded(*snapshots.pop(0))))
    said = await failing("feed", url, *agency.options)
    assert said.count("No space left") == said.count("All is well again") == 1
    assert (await agency.box.status()).observations == 8


async def test_a_station_stands_for_its_platforms(agency):
    texts = files(kind=0)
    header, *rows = texts["stops.txt"].splitlines()
    rows += [rows[5].replace("s5", name) for name in ("central", "unused")]
    rows[5] += ",central"
    texts["stops.txt"] = "\n".join([f"{header},parent_station", *rows, ""])
    write_gtfs(agency.folder / "gtfs.zip", texts)
    (agency.folder / "latest.pb").write_bytes(encoded(*journey()[9]))
    assert "due 08:05" in await hivewise("arrivals", "central", "latest.pb", *agency.options)
    assert "calls at" in await failing("arrivals", "unused", "latest.pb", *agency.options)


async def test_hops_are_timed_on_the_edition_of_a_new_timetable(agency):
    """The line grows by two stops and one moves, while the config keeps its map."""
    way = [*WAY[:4], (4.2, 0), *WAY[5:], (0, 5), (0, 6), (0, 7), (0, 8)]
    write_gtfs(agency.folder / "gtfs.zip", way=way, kind=0)
    write_feed(agency.folder / "first", journey(way=way))
    assert "lacks 2 of these trips' hops" in await hivewise("feed", "first", *agency.options)
    before = (await agency.box.status()).observations
    await hivewise(
        "map", "build", "gtfs.zip", "--out=new.map", "--after=stops.map", "--retire-many"
    )
    for name in "stops.map", "new.map":
        publish(agency.authority, open_map(agency.folder / name))
    await all_hold(await hand_to(agency, "box", agency.box), agency.box)
    write_feed(agency.folder / "next", journey(way=way, start=MORNING + DAY))
    assert "warning" not in await hivewise("feed", "next", *agency.options)
    assert (await agency.box.status()).observations == before + 10


async def test_what_0_9_0_fed_is_not_stored_again_though_it_reckoned_other_seconds(agency):
    timetable = read_gtfs(agency.folder / "gtfs.zip")
    timing = Timing(Courses(timetable, open_map(agency.folder / "stops.map")), {}, "clear", inf)
    rows = [row for one in sorted(morning()) for row in timing.take(one)]
    then = [
        replace(row, id=f"{row.id[:-8]}{int(row.id[-8:], 16) + n:x}", time=row.time + n * SECOND)
        for row, n in zip(rows[:40], cycle([0, 1, -3, 70]), strict=False)
    ]
    await agency.box.observe(then)
    (load_config(agency.config).data / "feed-1.json").write_text('{"seen": {}, "unsent": []}')
    write_feed(agency.folder / "positions", morning())
    said = json.loads(await hivewise("feed", "positions", "--json", *agency.options))
    assert (said["stored"], said["duplicates"], said["refused"]) == (len(rows) - 40, 40, 0)
