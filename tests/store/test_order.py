"""Controls take effect in the order in which they came, and say so only if they will last."""

import asyncio
import threading
from contextlib import contextmanager

import pytest

from hivewise.api.device import AreaChanges, Erasure, Switches
from hivewise.files.maps import read_map
from hivewise.model.areas import Area
from hivewise.node.config import load_config
from hivewise.node.hooks import Hooks
from hivewise.node.ids import AppIds
from hivewise.node.store.archive import Archive
from hivewise.node.store.store import StoreUnwritable
from tests.client.town import Town, eventually, trips
from tests.store.trips import files_limited_to

HOME, WORK = Area(1000, 0, 10), Area(5000, 0, 10)


@pytest.fixture
async def device(tmp_path):
    town = Town(tmp_path)
    async with town.closing:
        yield (await town.start("box"))[0].device


@contextmanager
def store_is_busy(device):
    done = threading.Event()
    device.archive._worker.submit(done.wait)
    try:
        yield
    finally:
        done.set()


async def begin(*calls):
    tasks = []
    for call in calls:
        tasks.append(asyncio.create_task(call))
        for _ in range(5):
            await asyncio.sleep(0)
    return tasks


async def test_a_suspension_waits_for_no_other_control(device):
    async def has_left():
        return device.desk.router is None

    with store_is_busy(device):
        calls = await begin(*map(device.control, [Switches(share=False), Switches(suspended=True)]))
        await eventually(has_left, 5)
    await calls[0]
    assert await has_left() and (await calls[1]).suspended and await has_left()


async def test_a_resumption_is_not_undone_by_the_suspension_before_it(device):
    changes = [Switches(suspended=True), Switches(suspended=False)]
    await asyncio.gather(*map(device.control, changes))
    assert not device.controls.suspended and device.desk.router is not None


async def test_an_erase_takes_the_trips_that_came_before_it_and_no_others(device):
    def observe(segment):
        return device.observe(trips(segment), device.ids)

    with store_is_busy(device):
        erase = device.erase_trips(Erasure(everything=True))
        calls = await begin(observe(1), observe(2), erase, observe(3))
    assert (await asyncio.gather(*calls))[2].erased == 12 and device.status().observations == 6


async def test_areas_that_are_added_at_once_all_hold(device):
    with store_is_busy(device):
        calls = await begin(*(device.change_private_areas(AreaChanges([a])) for a in (HOME, WORK)))
    await asyncio.gather(*calls)
    assert device.private_areas == [HOME, WORK]


async def test_a_control_that_cannot_be_saved_holds_and_is_not_confirmed(device):
    with files_limited_to(0):
        for call in (
            lambda: device.control(Switches(share=False)),
            lambda: device.set_private_areas([HOME]),
            lambda: device.change_private_areas(AreaChanges([WORK])),
        ):
            with pytest.raises(StoreUnwritable, match="in force"):
                await call()
        assert not device.controls.share and device.private_areas == [HOME, WORK]


async def test_a_close_that_is_cancelled_leaves_no_work_under_way(tmp_path):
    config = load_config(Town(tmp_path).configure("box"))
    city = read_map(config.map)
    archive = await Archive.load(config, AppIds(city, city), config.calendar, Hooks())
    done = threading.Event()
    work = archive._worker.submit(done.wait)
    (closing,) = await begin(archive.close())
    closing.cancel()
    threading.Timer(0.05, done.set).start()
    await asyncio.wait([closing])
    assert work.done()
