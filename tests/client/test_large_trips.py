"""A large trip is in time or refused at once, and others are served while it is worked out."""

import asyncio
import json
import time
from contextlib import nullcontext

import pytest

from bench.rivals.base import Rival
from hivewise import Unavailable
from hivewise.api import trips as trips_module
from hivewise.api.questions import Route
from hivewise.node.runtime import workload
from hivewise.node.runtime.planning import plan
from hivewise.routing.interface import Outcome, Router
from tests.client.town import answered, eventually
from tests.known.issues import known_issue, should

DAY = [f"{minute // 60}:{minute % 60:02}" for minute in range(1, 1440)]


def leg_takes(monkeypatch, seconds):
    async def timed():
        return seconds

    monkeypatch.setattr(workload, "_time_a_leg", timed)


async def test_the_loop_turns_while_a_large_trip_is_worked_out(box, monkeypatch):
    _, client = box
    await answered(client)
    total, turns, seen = trips_module.trip_of, [0], set()
    monkeypatch.setattr(trips_module, "trip_of", lambda *a: seen.add(turns[0]) or total(*a))

    async def count():
        while True:
            turns[0] += 1
            await asyncio.sleep(0)

    counting = asyncio.create_task(count())
    trip = await client.trip([1, 777, 2], "00:00", "rain", deadline_ms=5000, also_at=DAY[:799])
    counting.cancel()
    assert len(seen) > 5
    assert [one.legs[0].enters.minute for one in trip.also] == [m % 60 for m in range(1, 800)]
    assert all(one.off_map == [777] for one in (trip, *trip.also))


async def test_a_trip_stops_asking_in_time_to_work_out_its_departures(box, monkeypatch):
    node, client = box
    leg_takes(monkeypatch, 0.001)
    given_s = []

    class Quick(Router):
        ask_many = Rival.ask_many

        def ask(self, query_id, context, left_s, hop_limit, done, *_):
            given_s.append(left_s)
            done(Outcome(["box"], reason="unknown"))

    with monkeypatch.context() as patch:
        patch.setattr(node.device.desk, "router", Quick())
        await client.trip([1], "00:00", "rain", deadline_ms=5000, also_at=DAY[:999])
    assert max(given_s) < 5 - 1.5


async def test_a_trip_that_this_machine_cannot_finish_is_refused_with_the_cause(box, monkeypatch):
    node, client = box
    leg_takes(monkeypatch, 0.01)
    with pytest.raises(Unavailable, match="raise deadline_ms"):
        await client.trip([1, 2], "00:00", "rain", deadline_ms=5000, also_at=DAY)
    assert not node.device.desk.replies
    assert (await client.trip([1] * 100, "00:00", "rain", deadline_ms=5000)).seconds


async def test_a_trip_that_would_be_late_behind_another_is_refused_until_that_ends(monkeypatch):
    leg_takes(monkeypatch, 0.01)
    work, ends = workload.Workload(), time.monotonic() + 50
    async with work.admit(30, 96, ends):
        with pytest.raises(Unavailable, match="busy with other large trips"):
            await work.admit(30, 96, ends).__aenter__()
        async with work.admit(30, 3, ends) as small:
            assert small.ahead_s() < 0.01
    async with work.admit(30, 96, ends) as job:
        assert job.ahead_s() < 50


async def test_an_earlier_trip_goes_first():
    work, ends = workload.Workload(), time.monotonic() + 1000
    async with work.admit(200, 1, ends) as first, work.admit(200, 1, ends) as second:
        resumed = asyncio.create_task(second.resume())
        await asyncio.sleep(0.01)
        assert not resumed.done()
        first.working = False
        await resumed


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("has_stops", [False, True])
async def test_a_trip_whose_stops_would_make_it_late_is_refused_once_they_are_known(
    box, monkeypatch, has_stops
):
    _, client = box
    row = {"segment": 9, "weather": "rain"}
    await client.observe(
        row | {"time": f"2026-12-{day:02}T08:00", "seconds": 30 + day % 2 * 90 * has_stops}
        for day in range(1, 24)
    )

    async def known():
        return (await client.ask(9, "08:30", "rain")).seconds

    await eventually(known)
    leg_takes(monkeypatch, 0.025)
    trip = client.trip([9] * 10, "08:20", "rain", deadline_ms=5000, also_at=["08:20"] * 10)
    with pytest.raises(Unavailable, match="raise deadline_ms") if has_stops else nullcontext():
        await trip


@known_issue("a large trip over lights that waits for a silent expert is refused (451)")
async def test_a_trip_stops_asking_in_time_for_legs_that_all_have_stops():
    kept_s = workload.Job([], 100, 10, 0.001, time.monotonic() + 1000).will_ask(200)
    should(kept_s > 3, kept_s)


async def test_stops_that_a_trip_may_not_have_leave_its_questions_time_for_a_slow_link():
    assert workload.Job([], 60, 26, 40e-6, time.monotonic() + 1000).will_ask(180) < 0.15


@known_issue("a trip on a processor that slows down is refused only at its deadline (451)")
async def test_a_trip_that_can_no_longer_finish_is_refused_then():
    job = workload.Job([], 100, 10, 1.0, time.monotonic() + 100)
    [result] = await asyncio.gather(job.resume(), return_exceptions=True)
    should(isinstance(result, Unavailable), "it went on")


async def test_totals_come_without_their_legs(box):
    async def planned(**more):
        route = Route(segments=[1, 2], time="08:00", also_at=["09:00"], weather="rain", **more)
        return json.loads(bytes(await plan(box[0].device.desk, route, time.monotonic(), True)))

    whole = await planned(deadline_ms=5000)
    assert len(whole["legs"]) == 2
    totals = await planned(deadline_ms=5000, totals_only=True)
    assert totals == whole | {"legs": [], "also": [whole["also"][0] | {"legs": []}]}
    trip = await box[1].trip([1, 2], "08:00", "rain", deadline_ms=5000, totals_only=True)
    assert (trip.seconds, trip.legs) == (whole["seconds"], [])
