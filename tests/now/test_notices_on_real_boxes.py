"""Notices on real nodes: on the command line, in Python, over HTTP, in trips and in the export."""

import asyncio
import datetime as dt
import json
import shutil
from zoneinfo import ZoneInfo

import pytest
from typer.testing import CliRunner

from hivewise import BadRequest, NotAllowed, Unavailable
from hivewise.cli.app import app
from hivewise.node.folder import Folder
from hivewise.node.runtime import exporting
from hivewise.routing.hub.notices import giving
from hivewise.routing.hub.notices.serving import Notices
from tests.client.conftest import box, town  # noqa: F401
from tests.client.test_export import export, streets  # noqa: F401
from tests.client.town import ASK, OWN_HOST, answered, eventually, http, trips
from tests.editions.publishing import hivewise

# ruff: noqa: F811

CITY = ZoneInfo("Europe/Copenhagen")


def later(**delta):
    then = dt.datetime.now(dt.UTC) + dt.timedelta(**delta)
    return then.astimezone(CITY).replace(microsecond=0, tzinfo=None)


async def command(words, name="box"):
    return await hivewise(*words.split(), "--config", f"{name}/node.toml")


async def notice_at(client, segment=1):
    return (await client.ask(segment, "08:10", "rain", deadline_ms=2000)).notice


async def test_the_command_gives_lists_and_clears_them_and_every_client_is_told(town, box):
    node, client = box
    await client.wait_until_ready()
    await client.init()
    _, cat = await town.start("cat", seeds=(node.peer,))
    await answered(cat)
    until = later(hours=23).replace(second=0)
    assert "with a receipt. Segments: 3." in await command(
        f"notice 1,2 3 --closed --until {until:%H:%M}"
    )
    await command(f"notice 3 --factor 2.5 --mode bus --until {until.isoformat()}")

    reply = await answered(cat)
    assert (reply.degraded, reply.reason, reply.worth_a_retry) == (True, "notice", False)
    assert (reply.notice.closed, reply.notice.until, reply.notice.node) == (True, until, "box")
    assert (await notice_at(cat, 2)).closed and not await notice_at(cat, 3)
    _, body = await http(node.api + ASK, token=node.token)
    assert body["notice"]["until"] == until.isoformat()
    closed = f"closed until {until:%Y-%m-%d %H:%M}, given at box"
    assert closed in await command("ask 2 08:10 rain --deadline-ms 5000", "cat")
    listed = await command("notice --list")
    assert f"segment 1: {closed}" in listed and "3: 2.5 times the usual time for bus" in listed

    await command("notice 1 2 --clear")
    assert (await answered(cat)).vouched_by == "box"
    found = json.loads(await command("notice --list --json"))
    assert [one["segment"] for one in found["notices"]] == [3] and not found["unheard_zones"]


@pytest.mark.long
async def test_a_trip_meets_those_that_hold_when_it_reaches_their_roads(box):
    _, client = box
    await client.wait_until_ready()
    route, until = [1, 2, 3, 4], later(days=1)

    async def trips_at(*minutes):
        times = [until + dt.timedelta(minutes=more) for more in minutes]
        leaving = [await client.trip(route, time, "rain", deadline_ms=5000) for time in times]
        return *leaving, await client.trip(route, arrive_by=times[0], deadline_ms=5000)

    usual = await trips_at(-30, 1)
    await client.notice([2], until, factor=4)
    await client.notice([4], until.replace(tzinfo=CITY).astimezone(dt.UTC), closed=True)
    during, after, arriving = await trips_at(-30, 1)
    assert during.closed == arriving.closed == [4] and after.closed == []
    assert during.legs[1].seconds == pytest.approx(4 * usual[0].legs[1].seconds, rel=0.05)
    assert after.seconds == usual[1].seconds
    assert (usual[2].leave_at - arriving.leave_at).total_seconds() > 60
    (just_ended, _) = await trips_at(-0.5)
    assert just_ended.closed == []
    totals = await client.trip(route, later(hours=1), totals_only=True, deadline_ms=5000)
    assert totals.closed == [4]
    words = f"trip 1,2,3,4 {later(hours=1).isoformat()} rain --deadline-ms 5000"
    assert "CLOSED, so take another route: segment 4" in await command(words)


@pytest.mark.long
async def test_it_is_beside_an_answer_from_trips_that_the_rider_withholds(town, box):
    node, client = box
    await client.wait_until_ready()
    await client.init()
    _, cat = await town.start("cat", seeds=(node.peer,))
    await cat.control(share=False)
    await cat.observe(trips(9))
    await client.notice([9], later(hours=1), closed=True)

    async def told():
        reply = await answered(cat, 9)
        return reply.notice and reply

    reply = await eventually(told)
    assert (reply.node, reply.reason, reply.vouched_by) == ("cat", "notice", None)
    assert reply.best_confidence == reply.confidence


@pytest.mark.long
async def test_the_export_closes_and_slows_roads_while_they_hold(streets):
    _, client, roads = streets
    await client.wait_until_ready()
    await client.observe(trips(roads[101, 2].segment))
    await answered(client, roads[101, 2].segment)

    async def speeds(days=0):
        said = await export(f"08:10 rain --date {later(days=days):%Y-%m-%d}")
        rows = [row.split(",") for row in said.stdout.splitlines()]
        return {(int(a), int(b)): float(kmh) for a, b, kmh, _ in rows}

    await client.notice([roads[101, 102].segment], later(days=2), closed=True)
    await client.notice([roads[1312, 1313].segment], later(days=2), factor=3)
    during, after = await speeds(), await speeds(7)
    assert during[101, 102] == 0 < after[101, 102]
    assert during[1312, 1313] == pytest.approx(after[1312, 1313] / 3, rel=0.1)
    assert during[1313, 1312] == after[1313, 1312]


@pytest.mark.long
@pytest.mark.source
async def test_the_export_closes_a_road_whose_reply_lacks_its_notice(streets, monkeypatch):
    _, client, roads = streets
    await client.wait_until_ready()
    await client.notice([roads[101, 102].segment], later(days=2), closed=True)
    monkeypatch.setattr(
        Notices, "add_to", lambda _, reply, *__: setattr(reply, "reason", "no_route")
    )
    assert (await export(f"08:10 rain --date {later(days=1):%Y-%m-%d}")).stdout == "101,102,0,\n"


@pytest.mark.source
async def test_a_box_that_may_lack_a_notice_exports_nothing(streets, monkeypatch):
    await streets[1].wait_until_ready()
    monkeypatch.setattr(Notices, "is_sure", lambda _: False)
    monkeypatch.setattr(exporting, "_RESTS_S", (0,))
    with pytest.raises(Unavailable, match="which roads are closed"):
        await streets[1].speeds("08:10", "rain")
    assert (await streets[1].notices()).unheard_zones


@pytest.mark.long
@pytest.mark.source
async def test_one_past_the_limit_is_refused(box, monkeypatch):
    await box[1].wait_until_ready()
    monkeypatch.setattr(giving, "MOST_ROADS", 2)
    await box[1].notice([1, 2], later(hours=1), closed=True)
    with pytest.raises(BadRequest, match="at most 100,000 different segments"):
        await box[1].notice([2, 3], later(hours=1), closed=True)
    await box[1].notice([2], clear=True)


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ("1 --until 18:00", "just one of"),
        ("1 --until 18:00 --closed --factor 2", "just one of"),
        ("1 --closed", "until when"),
        ("--closed --until 18:00", "1 to 1,000 segments"),
        ("1 777 --closed --until 18:00", "segment 777 is not among"),
        ("1 --closed --until soon", "HH:MM"),
        ("1 --closed --until 2020-01-01T08:00", "next 30 days"),
        ("1 --closed --until 9999-12-31T23:59", "next 30 days"),
        ("1 --factor 0 --until 18:00", "over 1"),
        ("1 --factor nan --until 18:00", "factor"),
        ("1 --clear --mode bus", "all modes"),
        ("1 --list", "takes no segments"),
    ],
)
async def test_a_mistake_is_named_and_gives_nothing(box, words, cause):
    await box[1].wait_until_ready()
    line = f"notice {words} --config box/node.toml"
    done = await asyncio.to_thread(CliRunner().invoke, app, line, catch_exceptions=False)
    assert done.exit_code and cause in done.output
    assert not (await box[1].notices()).notices


async def test_it_takes_a_box_and_its_owners_token(town, box):
    node, _ = box
    _, phone = await town.start("cat", seeds=(node.peer,))
    app_only = await town.client(node.api, Folder(node.device.config.data).token("ask-token"))
    for client in phone, app_only:
        with pytest.raises(NotAllowed):
            await client.notice([1], "18:00", closed=True)
    with pytest.raises(BadRequest, match="no hub"):
        await phone.notices()


@pytest.mark.long
async def test_it_outlives_a_wipe_and_a_power_cut_and_no_old_disk_brings_one_back(town):
    names, running = ["a", "b", "c", "d"], {}
    binds = {name: f"{OWN_HOST}:{21_500 + n}" for n, name in enumerate(names)}
    settings = {"kind": "fog", "seeds": tuple(binds.values())}
    configs = {name: town.configure(name, bind=binds[name], **settings) for name in names}

    async def start(*some):
        for name in some:
            running[name] = await town.spawn(configs[name])

    def kill(*some):
        for name in some:
            running[name][0].kill()
            running[name][0].wait()

    async def all_say(*closed, among=(1, 2, 3, 4)):
        async def check():
            said = [[n for n in among if await notice_at(c, n)] for _, c in running.values()]
            assert not any(2 in one and 2 not in closed for one in said)
            return said == [list(closed)] * len(names)

        await eventually(check)

    async def is_founded():
        every = [await client.status() for _, client in running.values()]
        return all(one.settled and not one.gauges["zones_catching_up"] for one in every)

    await start(*names)
    await running["a"][1].wait_until_ready()
    await running["a"][1].init()
    await eventually(is_founded)
    await running["b"][1].notice([1, 2], later(hours=1), closed=True)
    await all_say(1, 2)
    kill("d")
    await running["c"][1].notice([2], clear=True)
    await running["b"][1].notice([4], soon := later(seconds=25), closed=True)
    await running["b"][1].notice([3], later(minutes=5), closed=True)
    kill("a", "b", "c")
    shutil.rmtree(town.folder / "b" / "data")
    await start("d", "a", "b", "c")
    await all_say(1, 3, among=(1, 2, 3))
    if later(seconds=10) < soon:  # slow starts may have used up its time
        await all_say(1, 3, 4)
    await all_say(1, 3)
