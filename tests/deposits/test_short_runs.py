"""A phone that runs only for `sync`, when that asks it to."""

import asyncio
import datetime as dt
import os
import shutil
import sys
import time
from pathlib import Path
from random import Random

import pytest

import hivewise
from hivewise.api.errors import BadRequest, Unavailable
from hivewise.lab.sim.story import Story
from hivewise.node import syncing
from hivewise.node.config import load_config
from hivewise.node.editions.shelf import Shelf
from hivewise.node.folder import Folder
from tests.client.conftest import box, town
from tests.client.town import answered, trips
from tests.deposits.town import ROAD, Town
from tests.editions.publishing import SPLIT, ask, hand_to, publish, write_map
from tests.editions.publishing import hivewise as run

__all__ = ["box", "town"]

ROADS = [ROAD, *(Story.context(segment) for segment in range(20, 240, 20))]


@pytest.mark.long
@pytest.mark.parametrize("is_frozen", [False, True])
def test_short_runs_keep_a_phones_deposits_for_a_fortnight(is_frozen, boxes=3, lease_s=900):
    """The fortnight shrinks with the lease. Each run is a tenth of a lease late."""
    town, runs = Town(boxes, lease_s), 0
    town.publish("ann", dict.fromkeys(ROADS, 0.8))
    town.kill("bob", "cat")
    ends = town.now + 14 / 3 * lease_s
    while town.now < ends:
        began, runs = town.now, runs + 1
        town.devices["ann"].router.notify("woke")

        def rest_s(since=town.devices["ann"].agenda.now):
            status = town.status("ann")
            return status.rest_s if status.viewed_at >= since else 0.0

        town.run_until(rest_s, 20)
        assert town.now < began + 20
        wait_s = rest_s() + lease_s / 10
        (town.pause if is_frozen else town.leave)("ann")
        town.run(wait_s)
        assert {town.says("f0", road) for road in ROADS} == {("ann", None)}
        (town.resume if is_frozen else town.start)("ann")
    assert runs <= 14


@pytest.mark.sweep(quick_every=10)
@pytest.mark.parametrize("boxes", [3, 9])
@pytest.mark.parametrize("after_s", [3, 0.2, 1, 6, 9])
def test_a_run_just_after_its_keepers_were_wiped_rests_only_with_its_deposit_back(boxes, after_s):
    town = Town(boxes)
    town.run(15)
    town.kill("ann", "bob", *(keepers := town.keepers()))
    town.run(3)
    for name in keepers:
        town.wipe(name)
    town.run(after_s)
    town.start("ann")
    since = town.devices["ann"].agenda.now
    town.run_until(lambda: (told := town.status("ann")).rest_s and told.viewed_at >= since, 20)
    town.kill("ann")
    town.run(5)
    assert town.ask("f0", ROAD).node == "ann"


def locks():
    lines = Path("/proc/locks").read_text().splitlines()
    return {line.split(":")[-1].split()[0] for line in lines}


@pytest.mark.long
async def test_sync_returns_with_the_receipt_and_says_when_to_renew(town, box):
    await box[1].init()
    config = town.configure("phone", seeds=(box[0].peer,), made_up_trips=True, deposit_s=10_000)
    async with hivewise.embed(config, http=False) as phone:
        await phone.observe(trips(2, 90))
        began = time.time()
        synced = await phone.sync(60)
        assert synced.done and synced.shared_until is None
        assert began + 3900 < synced.next_run_at.timestamp() < time.time() + 4100
    assert (await answered(box[1], 2)).deposited


async def test_with_no_hub_it_ends_at_its_budget_and_asks_for_another_try(town, box):
    config = town.configure("phone", seeds=(box[0].peer,), made_up_trips=True)
    box[0].device.driver.detach()
    async with hivewise.embed(config, http=False) as phone:
        await phone.observe(trips(2))
        synced = await phone.sync(0.5)
        left_s = synced.next_run_at.timestamp() - time.time()
        assert not synced.done and syncing.RETRY_S - 60 < left_s < syncing.RETRY_S + 2
        with pytest.raises(BadRequest, match="budget_s"):
            await phone.sync(0)


@pytest.mark.long
async def test_it_asks_to_run_when_a_fresh_trip_is_due(town, box):
    await box[1].init()
    config = town.configure("phone", seeds=(box[0].peer,), today=None)
    entered = dt.datetime.now(dt.UTC) - dt.timedelta(seconds=70)
    async with hivewise.embed(config, http=False) as phone:
        await phone.observe([hivewise.Observation(2, entered, "rain", 60.0, ongoing=False)])
        synced = await phone.sync(60)
        assert synced.done and (await phone.status()).held_back
        assert 200 < synced.next_run_at.timestamp() - time.time() < 1201


@pytest.mark.skipif(sys.platform != "linux", reason="reads /proc/locks")
async def test_a_sleeping_phone_holds_no_lock_and_still_keeps_others_out(town, box):
    config = town.configure("phone", seeds=(box[0].peer,), made_up_trips=True)
    data = load_config(config).data
    async with hivewise.embed(config, http=False) as phone:
        await phone.observe(trips(2))
        assert str((data / "lock").stat().st_ino) in locks()
        for _ in range(2):
            await phone.notify("will_sleep")
            assert locks().isdisjoint(str(file.stat().st_ino) for file in data.rglob("*"))
            with pytest.raises(Unavailable, match="another node"), Folder(data).lock():
                pass
    await asyncio.to_thread(shutil.copytree, data, town.folder / "backup")
    os.mkfifo(data / "in-use")  # as if it had been killed in its sleep
    async with hivewise.embed(config, http=False) as phone:
        assert (await phone.status()).observations == 6


@pytest.mark.long
async def test_a_check_in_within_the_millisecond_in_which_it_began_counts(town, box):
    await box[1].init()
    node, phone = await town.start("phone", seeds=(box[0].peer,), made_up_trips=True)
    assert (await phone.sync(60)).done
    box[0].device.driver.detach()
    with node.device.driver:
        stamp_s = node.device.desk.router.status().viewed_at
    assert await syncing._rest_s(node.device, stamp_s + 0.0009) > 0
    assert await syncing._rest_s(node.device, stamp_s + 1) == 0


async def go_on_as_before(town, authority):
    await publish(town, SPLIT)


async def start_a_new_register(town, authority):
    source, built = write_map(town, "next.csv", SPLIT), town.folder / "next.map"
    await run("map", "build", source, "--out", built)
    await run("ca", "publish", authority, "--map", built, "--new-register")


@pytest.mark.long
@pytest.mark.parametrize("seed", range(6))
async def test_a_phone_that_is_killed_after_done_has_left_nothing_undone(
    town, box, monkeypatch, seed
):
    """Each run follows some trips, erases, editions and failed fetches."""
    draw, owner, known = Random(seed), box[1], {2: True}
    await owner.init()
    await publish(town, {n: road for n, road in SPLIT.items() if n != 173})
    edition = await hand_to(town, "box", owner)
    config = town.configure("phone", seeds=(box[0].peer,), made_up_trips=True)
    add_part, failures = Shelf.add_part, []

    def fail_or_add(*part):
        if failures:
            raise failures.pop()
        return add_part(*part)

    monkeypatch.setattr(Shelf, "add_part", fail_or_add)
    for step, change in enumerate([None, [go_on_as_before, start_a_new_register][seed % 2], None]):
        if change:
            await change(town, town.authority.folder)
            edition = await hand_to(town, "box", owner)
            failures += [OSError("no room")] * (seed % 3 == 0)
        async with hivewise.embed(config, http=False) as phone:
            if step and draw.random() < 0.5:
                await phone.erase(segments=[road := draw.choice(sorted(known))])
                known[road] = False
            for road in {2, 20 + step} if not step else {20 + step}:
                await phone.observe(trips(road))
                known[road] = True
            assert (await phone.sync(60)).done
            assert (await phone.status()).edition == edition
            for road, is_known in known.items():
                assert ((await ask(owner, road)).outcome == "answer") == is_known, road


@pytest.mark.long
async def test_a_run_whose_last_save_does_not_end_is_not_done(town, box, monkeypatch):
    await box[1].init()
    node, phone = await town.start("phone", seeds=(box[0].peer,))
    assert (await phone.sync(60)).done
    monkeypatch.setattr(node.device, "notify", lambda event: asyncio.sleep(3))
    assert not (await phone.sync(2)).done
