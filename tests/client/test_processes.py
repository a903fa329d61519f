"""Faults that first showed on nodes in processes of their own, through the API alone."""

import asyncio
import datetime as dt
import os
import shutil
import signal
import sqlite3
import subprocess
import sys
from contextlib import closing, suppress
from pathlib import Path
from random import Random
from statistics import mean

import pytest

from hivewise import Client, Observation, Unavailable
from tests.client.town import MONDAY, OWN_HOST, answered, eventually, trips

pytestmark = [pytest.mark.long, pytest.mark.skipif(sys.platform != "linux", reason="reads /proc")]

EMBEDDING_APP = """
import asyncio, datetime as dt, pathlib, shutil, sys, hivewise
async def main(config):
    async with hivewise.embed(config) as node:
        for n in range(101):
            at = dt.datetime(2027, 1, 4, 8, 10)
            await node.observe([hivewise.Observation(5, at, "clear", 60.0 + n % 9, f"t-{n}")])
            if n == 0:
                for file in config.parent.glob("data/observations.db*"):
                    shutil.copy(file, config.parent)
                print("copied", flush=True)
                await asyncio.to_thread(sys.stdin.readline)
        print((await node.status()).observations, flush=True)
        await asyncio.sleep(600)
asyncio.run(main(pathlib.Path(sys.argv[1])))
"""


def mornings(count):
    """08:10 on the last working days, oldest first."""
    days = (MONDAY - dt.timedelta(back) for back in range(2 * count))
    chosen = [day for day in days if day.weekday() < 5][:count]
    return [dt.datetime.combine(day, dt.time(8, 10)) for day in reversed(chosen)]


def lay_a_street(town, length_m, free_flow_s):
    header = "segment,from_node,to_node,x,y,length_m,free_flow_s\n"
    rows = (f"{n},{n},{n + 1},{n * length_m},250,{length_m},{free_flow_s}\n" for n in range(1, 41))
    (town.folder / "segments.csv").write_text(header + "".join(rows))


def kill(process):
    process.kill()
    process.wait()


async def founded(town):
    """A box's process, its client, and the seeds by which phones join it."""
    process, box = await town.spawn(town.configure("box", bind=f"{OWN_HOST}:0"))
    await box.init()
    return process, box, ((await box.status()).advertised,)


async def lone_phone(town, name):
    """Its trips are made up of whole routes, which it would otherwise withhold."""
    return (await town.spawn(town.configure(name, kind="phone", hide_ends=False)))[1]


async def test_a_revocation_that_is_copied_in_while_a_box_opens_its_store_is_obeyed(town):
    process, box, seeds = await founded(town)
    await box.observe(trips(1))
    _, van = await town.spawn(town.configure("van", seeds=seeds))
    await answered(van)
    process.terminate()
    process.wait()
    config = town.configure("box", bind=seeds[0])
    store, log = config.parent / "data/observations.db", config.parent / "log"
    with closing(sqlite3.connect(store, isolation_level=None)) as lock, log.open("w") as errors:
        lock.executescript("PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE")
        command = [sys.executable, "-m", "hivewise", "node", "--config", config]
        town.closing.callback(kill, process := subprocess.Popen(command, stderr=errors))

        async def is_opening():
            assert process.poll() is None, log.read_text()
            with suppress(FileNotFoundError):
                return store in map(Path.readlink, Path(f"/proc/{process.pid}/fd").iterdir())

        await eventually(is_opening)
        assert " is up" not in log.read_text()
        (config.parent / "credentials/revoked.pem").write_bytes(town.authority.revoke("van"))
        process.send_signal(signal.SIGHUP)

    async def is_shut_out():
        return (await van.ask(1, "08:10", "rain")).reason == "not_admitted"

    async def is_up():
        return " is up" in log.read_text()

    await eventually(is_shut_out, within_s=60)
    await eventually(is_up)
    async with Client.from_config(config) as box:
        assert "van" not in (await box.status()).neighbours


async def test_an_app_that_copies_its_store_loses_nothing_to_a_reader_and_a_kill(town):
    config = town.configure("box")
    command, pipe = [sys.executable, "-c", EMBEDDING_APP, config], subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as app:
        try:
            assert app.stdout.readline() == "copied\n"
            with closing(sqlite3.connect(config.parent / "data/observations.db")) as reader:
                assert reader.execute("SELECT count(*) FROM trips").fetchall() == [(1,)]
            print(file=app.stdin, flush=True)
            assert app.stdout.readline() == "101\n"
        finally:
            app.kill()
    _, box = await town.spawn(config)
    assert (await box.status()).observations == 101


def flip_a_bit(file):
    if content := bytearray(file.read_bytes()):
        content[len(content) // 10] ^= 1
        file.write_bytes(content)


async def test_no_trip_rests_on_a_file_beside_the_store_after_a_kill(town):
    config, random = town.configure("phone", kind="phone"), Random(1)
    process, phone = await town.spawn(config)
    for at in mornings(60):
        await phone.observe(Observation(n, at, "clear", random.gauss(60, 5)) for n in range(1, 21))
    kill(process)
    data = config.parent / "data"
    crashed = shutil.copytree(data, town.folder / "crashed")
    for spoil in flip_a_bit, Path.unlink:
        shutil.rmtree(data)
        shutil.copytree(crashed, data)
        for file in data.glob("observations.db-*"):
            spoil(file)
        process, phone = await town.spawn(config)
        assert (await phone.status()).observations == 1200
        kill(process)


def busy_s(process):
    user, system = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


async def test_five_large_trips_hold_no_other_question_up_for_a_deadline(town):
    """Waits are counted in the box's own processor time, so a busy machine does not add to them.

    This process may be held up too. So a wait runs from when it has surely sent the question, until
    it last looked in vain for the reply. That is up to two looks too short.
    """
    process, box, seeds = await founded(town)
    roads, quarters = range(1, 31), [f"{q // 4}:{15 * (q % 4):02}" for q in range(1, 96)]
    await box.observe(trip for road in roads for trip in trips(road, count=12))
    _, phone = await town.start("phone", seeds=seeds)
    await answered(phone, 3)
    served, refused, waits_s = [], [], []

    async def plan():
        with suppress(Unavailable):
            served.append(
                await box.trip(roads, "00:00", "rain", deadline_ms=5000, also_at=quarters)
            )

    async def waits(asking):
        for _ in range(10):  # more rounds than a question or its reply spends here
            await asyncio.sleep(0)
        return not (await asyncio.wait([asking], timeout=0.005))[0]

    async def ride(client, plans):
        while not plans.done():
            asking = asyncio.create_task(client.ask(3, "08:10", "rain", deadline_ms=5000))
            looks_s = []
            while await waits(asking):
                looks_s.append(busy_s(process))
            waits_s.extend(at_s - looks_s[0] for at_s in looks_s[:-1])
            if (reply := asking.result()).outcome != "answer":
                refused.append(reply.reason)
            await asyncio.sleep(0.02)

    for _ in range(3):
        plans = asyncio.gather(*(plan() for _ in range(5)))
        await asyncio.gather(plans, ride(box, plans), ride(phone, plans))
    assert served and not refused and max(waits_s, default=0) <= 0.38


async def test_a_route_of_red_lights_takes_as_long_as_it_really_does(town):
    """A road takes 4 s on green, and 20 to 60 s more for a third of its trips."""
    lay_a_street(town, length_m=50, free_flow_s=4)
    random, daily, imported = Random(1), range(1, 21), range(21, 41)

    def drive():
        wait_s = random.uniform(20, 60) if random.random() < 1 / 3 else 0
        return 4 * random.lognormvariate(0, 0.1) + wait_s

    real = [sum(drive() for _ in daily) for _ in range(2000)]
    _, box, seeds = await founded(town)
    configs = [town.configure(name, seeds=seeds, hide_ends=False) for name in "abc"]
    phones = [(await town.spawn(config))[1] for config in configs]

    async def assert_covered(roads):
        async def pooled_by_all():
            own = [await box.ask(road, "08:10", "clear", deadline_ms=2000) for road in roads]
            return all(one.consensus and one.consensus.experts > 1 for one in own)

        await asyncio.sleep(2)  # in which every trip must be on offer
        await eventually(pooled_by_all)
        trip = await box.trip(roads, "08:10", "clear", deadline_ms=5000)
        assert mean(trip.low_s <= seconds <= trip.high_s for seconds in real) >= 0.6

    for phone in phones:
        for at in mornings(40):
            await phone.observe(Observation(road, at, "clear", drive()) for road in daily)
    await assert_covered(daily)
    first, second, *_ = mornings(40)
    assert await phones[0].erase(since=first, until=second) == len(daily)
    await assert_covered(daily)
    for phone in phones:
        await phone.observe(
            Observation(road, at, "clear", drive()) for at in mornings(40) for road in imported
        )
    await assert_covered(imported)


async def test_the_same_trips_give_the_same_time_in_whatever_order_they_come(town):
    """A road took 60 s for 100 working days, and 100 s for the last 25."""
    lay_a_street(town, length_m=500, free_flow_s=36)
    random = Random(1)
    rows = [
        Observation(1, at, "clear", (60 if day < 100 else 100) * random.lognormvariate(0, 0.12))
        for day, at in enumerate(mornings(125))
    ]
    weeks, times_s = [rows[n : n + 5] for n in range(0, 125, 5)], []
    log = [(row.time, 1, row.seconds) for row in rows]
    log += [
        (at + dt.timedelta(hours=hours), road, seconds)
        for at, _, seconds in log
        for road in range(2, 41)
        for hours in range(8)
    ]
    for n, order in enumerate([weeks, [rows], weeks[::-1], [rows[100:], rows[:100]], False, True]):
        phone = await lone_phone(town, f"phone{n}")
        if isinstance(order, list):
            for some in order:
                await phone.observe(some)
        else:
            lines = (
                f"{r},{at.isoformat()},clear,{s:.3f}\n" for at, r, s in sorted(log, reverse=order)
            )
            (file := town.folder / "log.csv").write_text(
                "segment,time,weather,seconds\n" + "".join(lines)
            )
            config = town.folder / f"phone{n}/node.toml"
            command = [sys.executable, "-m", "hivewise", "observe", file, "--config", config]
            subprocess.run(command, check=True)
            await asyncio.sleep(2)  # in which every trip must be on offer
        reply = await phone.ask(1, "08:10", "clear", deadline_ms=5000, hop_limit=0)
        times_s.append(reply.seconds)
    assert times_s == pytest.approx([100] * 6, abs=12)
