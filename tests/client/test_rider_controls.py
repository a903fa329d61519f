"""What a rider withholds or erases leaves the network."""

import asyncio
import datetime as dt
import shutil
import sqlite3
from contextlib import closing
from zoneinfo import ZoneInfo

import pytest
from typer.testing import CliRunner

from hivewise import Area, BadRequest, Client, Controls, Observation, embed
from hivewise.cli.app import app
from hivewise.model import holdback
from hivewise.model.estimate import Estimate
from hivewise.node.runtime.withheld import with_answer
from hivewise.routing.interface import Answer, Outcome
from tests.client.town import answered, eventually, http, trips
from tests.editions.publishing import ask
from tests.store.commutes import drive
from tests.store.trips import files_of


async def gone(client, segment):
    async def check():
        reply = await client.ask(segment, "08:10", "rain", deadline_ms=2000)
        return reply.outcome == "refusal" and reply.reason != "timeout"

    await eventually(check)


@pytest.fixture
async def rider(town, box):
    """A phone that only dials out, and is the one expert on segments 10 and 50."""
    _, client = await town.start("ann", seeds=(box[0].peer,))
    await client.observe(trips(10) + trips(50, seconds=77.7))
    rows = await client.shared()
    assert len(rows) == 2
    for row in rows:
        assert (await answered(box[1], row.segment)).node == row.alias
    return client


async def test_a_private_area_is_withdrawn_and_the_rest_stays(box, rider):
    _, asker = box
    home = Area(x=1000, y=0, radius_m=150)
    await rider.set_private_areas([home])
    assert await rider.private_areas() == [home]
    assert [shared.segment for shared in await rider.shared()] == [50]
    await gone(asker, 10)
    await answered(asker, 50)


async def test_only_the_rider_s_own_questions_use_what_is_withheld(town, box, rider):
    monday = dt.datetime(2020, 1, 6, 8, 15)
    await rider.observe(
        [o for n in range(3) for o in drive(range(60, 95), monday - dt.timedelta(7 * n))]
    )
    await rider.set_private_areas([Area(x=1000, y=0, radius_m=150)])
    why = {road.segment: road.why for road in await rider.withheld()}
    assert (why[10], why[60], why[94]) == ("private_area", "trip_end", "trip_end")
    await answered(box[1], 80)
    await gone(box[1], 10)
    ask_only = (town.folder / "ann/data/ask-token").read_text().strip()
    async with Client(rider.url, ask_only) as stranger:
        for segment in (10, 60, 94):
            assert (await answered(rider, segment)).node == "ann"
            assert (await ask(rider, segment, hop_limit=0)).outcome == "refusal"
            for other in (stranger, box[1]):
                await gone(other, segment)
        for client, sources in ((rider, {"answer"}), (stranger, {"free_flow"})):
            trip = await client.trip([60], "08:10", "rain", deadline_ms=3000)
            assert {leg.source for leg in trip.legs} == sources
        assert (await rider.ask(60, "08:10", "snow", deadline_ms=5000)).nearby.node == "ann"
        # Her secret decides whether she shares other roads of that zone, and so their class's pace.
        zone_of, shared = box[0].device.city.zone_of, await rider.shared()
        if guess := (await stranger.ask(60, "08:10", "snow", deadline_ms=5000)).nearby:
            assert (guess.rests_on, guess.coarse.road_trips) == ("class", 0)
            others = {row.segment for row in shared if zone_of.get(row.segment) == zone_of[60]}
            assert len(others) >= 3 and 60 not in others
    words = ["shared", "--config", str(town.folder / "ann/node.toml")]
    assert (
        "at the ends of trips: 60 "
        in (await asyncio.to_thread(CliRunner().invoke, app, words)).output
    )


@pytest.mark.parametrize(
    ("found", "reason", "is_own", "label"),
    [
        (None, "unknown", True, None),
        (0.4, None, True, None),
        (0.6, None, False, None),
        (None, "timeout", True, "timeout"),
        (0.4, "expert_lost", True, "expert_lost"),
        (0.4, "disputed", False, "disputed"),
    ],
)
def test_the_rider_gets_the_better_answer_and_an_honest_label(found, reason, is_own, label):
    def answer(name, confidence):
        return confidence and Answer(name, 1, Estimate(60, 50, 70, confidence, 3, 0.1, 0.1))

    own = answer("ann", 0.5)
    outcome = with_answer(Outcome(["ann"], answer("bob", found), reason), own, None, None)
    assert (outcome.answer.node == "ann", outcome.reason) == (is_own, label)


async def test_erased_observations_leave_the_disk_and_the_network(town, box, rider):
    assert b"50-8-rain" in files_of(town.folder / "ann/data")
    with pytest.raises(BadRequest, match="filters"):
        await rider.erase()
    assert await rider.erase(segments=[]) == 0
    assert await rider.erase(area=Area(5000, 0, 10)) == 6
    assert b"50-8-rain" not in files_of(town.folder / "ann/data")
    await gone(box[1], 50)
    await answered(box[1], 10)


@pytest.mark.long
async def test_sharing_and_suspending_take_effect_at_run_time(box, rider):
    _, asker = box
    await rider.control(share=False)
    assert await rider.shared() == []
    await gone(asker, 10)
    await answered(rider, 1)

    await rider.control(share=True, suspended=True)
    assert (await rider.ask(1, "08:10", "rain", deadline_ms=5000)).reason == "unavailable"
    assert (await http(f"{rider.url}/readyz"))[0] == 503
    assert (await rider.observe(trips(20))).stored == 6

    await rider.control(suspended=False)
    assert (await answered(asker, 20)).node in [row.alias for row in await rider.shared()]


async def test_a_phone_relays_only_if_allowed_and_switches_outlast_a_restart(town, box):
    config = town.configure("bob", seeds=(box[0].peer,), advertise="127.0.0.1:0")
    async with embed(config) as bob:
        assert (await bob.status()).controls == Controls(share=True, relay=False, suspended=False)
        await bob.control(relay=True, share=False)
        await bob.control(suspended=True)
    async with embed(config), Client.from_config(config) as bob:
        status = await bob.status()
    assert status.controls == Controls(share=False, relay=True, suspended=True)
    assert status.neighbours == []


@pytest.mark.long
async def test_a_restored_phone_neither_shares_nor_relays_until_it_is_told_to(town, box, tmp_path):
    config = town.configure("bob", seeds=(box[0].peer,), advertise="127.0.0.1:0", relay=True)
    async with embed(config) as bob:
        await bob.observe(trips(10))
    backup = shutil.copytree(town.folder / "bob", tmp_path / "bob's backup")
    async with embed(config) as bob:
        await bob.control(relay=False, share=False)
    shutil.rmtree(town.folder / "bob")
    shutil.copytree(backup, town.folder / "bob")
    async with embed(config) as bob:
        status = await bob.status()
        assert status.controls == Controls(share=False, relay=False, suspended=False)
        assert "control --share" in status.warnings[0] and await bob.shared() == []
        assert await bob.control(share=True) == Controls(share=True, relay=True, suspended=False)
        await answered(box[1], 10)


async def test_a_revoked_device_is_dropped_on_reload_and_a_bad_list_changes_nothing(
    town, box, rider
):
    _, client = box
    listed = town.folder / "box/credentials/revoked.pem"
    listed.write_bytes(b"half a file")
    with pytest.raises(BadRequest, match="revocation list"):
        await client.reload()
    await answered(client, 10)
    listed.write_bytes(town.authority.revoke("ann"))
    assert "ann" not in (await client.reload()).neighbours
    await gone(client, 10)


async def test_a_device_lists_the_alias_and_version_that_others_see(box, rider):
    rows = await rider.shared()
    assert len({row.alias for row in rows}) == len({row.model_version for row in rows}) == 2
    for row in rows:
        assert (await answered(box[1], row.segment)).model_version == row.model_version
    assert [row.alias for row in await box[1].shared()] == ["box"]


@pytest.mark.long
async def test_a_phone_holds_a_fresh_trip_back_and_a_fog_box_does_not(box, rider, monkeypatch):
    now = dt.datetime.now(ZoneInfo("Europe/Copenhagen")).replace(tzinfo=None)
    fresh = [Observation(20, now, "rain", seconds, ongoing=False) for seconds in (59, 60, 61)]
    for client in (rider, box[1]):
        await client.observe(fresh)
    assert 20 in [row.segment for row in await box[1].shared()]
    assert 20 not in [row.segment for row in await rider.shared()]
    assert (await rider.status()).held_back == 3

    async def published():
        return 20 in [row.segment for row in await rider.shared()]

    monkeypatch.setattr(holdback, "SOONEST_S", 0)
    monkeypatch.setattr(holdback, "TRIP_WAIT_S", 0)
    monkeypatch.setattr(holdback, "ZONE_WAIT_S", 0)
    await eventually(published)


@pytest.mark.long
async def test_erasing_a_day_from_the_command_line_says_when_the_disk_is_not_yet_clean(town, rider):
    def erase_monday():
        words = ["erase", "--since", "2027-01-04", "--until", "2027-01-04"]
        return CliRunner().invoke(app, [*words, "--config", str(town.folder / "ann/node.toml")])

    async def finished():
        return not (await rider.status()).erase_pending

    with closing(sqlite3.connect(town.folder / "ann/data/observations.db")) as reader:
        reader.executescript("BEGIN; SELECT count(*) FROM trips")
        result = await asyncio.to_thread(erase_monday)
        assert result.exit_code == 1 and "12 observations, but they are still on" in result.output
        assert await rider.shared() == [] and not await finished()
    await eventually(finished)
    assert b"-8-rain" not in files_of(town.folder / "ann/data")


async def command(town, words):
    config = ["--config", str(town.folder / "ann/node.toml")]
    return await asyncio.to_thread(CliRunner().invoke, app, [*words.split(), *config])


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ("private --add 1000 0 10 --add 5000 0 10", "given 2 times"),
        ("erase --area 1000 0 10 --area 5000 0 10", "given 2 times"),
        ("erase --since 2030-01-01 --since 2020-01-01", "given 2 times"),
        ("control --no-share --share", "given 2 times"),
        ("erase --since 1801011600000", "1801011600000"),
        ("erase --segment 1_0", "1_0"),
    ],
)
@pytest.mark.sweep(quick_every=5)
async def test_a_command_that_could_be_misread_does_nothing(town, rider, words, cause):
    result = await command(town, words)
    assert result.exit_code and cause in f"{result.output} {result.exception}"
    assert (await rider.status()).observations == 12 and len(await rider.shared()) == 2


@pytest.mark.long
async def test_adding_an_area_keeps_one_that_another_caller_adds_meanwhile(town, box, monkeypatch):
    node, rider = await town.start("ann", seeds=(box[0].peer,))
    home, work, store = Area(1000, 0, 10), Area(5000, 0, 10), node.device.archive.store
    change = node.device._change

    async def overtaken(job):
        monkeypatch.undo()
        await change(lambda: store.set_private_areas([work]))
        return await change(job)

    monkeypatch.setattr(node.device, "_change", overtaken)
    assert (await command(town, "private --add 1000 0 10")).exit_code == 0
    assert await rider.private_areas() == [work, home]


@pytest.mark.long
async def test_a_new_map_loads_without_a_restart_and_a_bad_one_changes_nothing(town, box, rider):
    path, before = town.folder / "segments.csv", (await rider.status()).map_digest
    roads = path.read_text()
    path.write_text("half a map")
    with pytest.raises(BadRequest, match="keeping the old map"):
        await rider.reload()
    path.write_text(f"{roads}101,101,102,10100,0,100,30\n")
    assert (await box[1].reload()).map_digest == (await rider.reload()).map_digest != before
    await rider.observe(trips(101))
    await answered(box[1], 101)
