"""A real phone lives through random steps. Whenever it says that no change lacks a receipt, its
keeper must hold just what it offers."""

import asyncio
import shutil
from contextlib import AsyncExitStack
from random import Random

import pytest

from hivewise import Client
from hivewise.api.device import Switches
from hivewise.model.context import split
from hivewise.node.config import load_config
from hivewise.node.runtime import kept, peering, rowfile
from hivewise.node.runtime.assembly import serve
from hivewise.routing.hub.entry import errands
from tests.client.conftest import town  # noqa: F401
from tests.client.town import eventually, trips
from tests.deposits.test_shelf import no_room
from tests.editions.publishing import ROADS, hand_to, publish

pytestmark = [pytest.mark.long, pytest.mark.source]

STEPS = (
    "ride ride ride erase back_up restore wipe suspend resume resume live deposit edition restart "
    "fill_disk free_disk lose_receipts hear_receipts live_and_suspend swap reinstall"
)


class Machine:
    def __init__(self, town, monkeypatch, seed):  # noqa: F811
        self.town, self.random, self.running = town, Random(seed), AsyncExitStack()
        self.roads, self.data = dict(ROADS), town.folder / "ann/data"
        self.is_full = self.is_deaf = False
        write, tell = rowfile.RowFile.write, errands.tell

        def write_unless_full(file, changes):
            if self.is_full and file.path.parent == self.data:
                with file._editing():
                    no_room()
            write(file, changes)

        def tell_unless_deaf(link, receipts):
            """A phone that never hears that it is outbid cannot bring its keeper up to date."""
            if heard := [one for one in receipts if one.reason or not self.is_deaf]:
                tell(link, heard)

        monkeypatch.setattr(rowfile.RowFile, "write", write_unless_full)
        monkeypatch.setattr(errands, "tell", tell_unless_deaf)
        monkeypatch.setattr(peering, "GOODBYE_S", 0.02)
        monkeypatch.setattr(peering, "_CONFIRM_S", 0.05)
        monkeypatch.setattr(kept, "WRITE_EVERY_S", 0.02)

    async def play(self, steps):
        self.box, self.operator = await self.town.start("box")
        await self.operator.wait_until_ready()
        await self.operator.init()
        config = self.town.configure("ann", seeds=(self.box.peer,))
        shutil.copytree(config.parent, self.town.folder / "issued")
        async with self.running:
            await self.restart()
            for step in steps:
                print(step)
                await getattr(self, step)()
                await eventually(self.is_done, 15)

    async def is_done(self):
        device, status = self.node.device, self.node.device.status()
        offers = () if status.controls.suspended else device.archive.model.estimates
        tables = self.box.device.desk.router.role.tables.all.values()
        records = [held.record for table in tables for held in table.all_held()]
        held = {(one.segment, one.slot) for r in records for one in [*r.items, *r.offers]}
        agrees = held == set(map(split, offers))
        assert agrees or status.shared_until, f"the keeper holds {held}"
        if any(one.items if status.controls.live else one.offers for one in records):
            return False
        if self.is_deaf:  # an edition may then never come
            return agrees or status.edition < self.box.device.status().edition
        return status.shared_until is None

    async def restart(self, meanwhile=lambda: None):
        await self.running.aclose()
        meanwhile()
        config = self.town.configure("ann", seeds=(self.box.peer,), hide_ends=False)
        self.node = await self.running.enter_async_context(serve(load_config(config)))
        self.app = await self.running.enter_async_context(Client(self.node.api, self.node.token))

    async def ride(self):
        """On the newest road that its map has, and on another."""
        roads = sorted(self.node.device.city.segments)
        for road in roads[-1], self.random.choice(roads):
            await self.app.observe(trips(road, hour=self.random.randrange(24)))

    async def erase(self):
        shared = [one.segment for one in await self.app.shared()]
        await self.app.erase(segments=[self.random.choice(shared or [1])])

    async def back_up(self):
        shutil.rmtree(self.data.with_name("backup"), ignore_errors=True)
        await self.restart(lambda: shutil.copytree(self.data, self.data.with_name("backup")))

    async def restore(self):
        def put_back():
            shutil.rmtree(self.data)
            shutil.copytree(self.data.with_name("backup"), self.data)

        if self.data.with_name("backup").exists():
            await self.restart(put_back)

    async def wipe(self):
        await self.restart(lambda: shutil.rmtree(self.data))

    async def reinstall(self):
        def put_back():
            shutil.rmtree(self.data.parent)
            shutil.copytree(self.town.folder / "issued", self.data.parent)

        await self.restart(put_back)

    async def swap(self):
        """Between two data folders, as when a volume is not mounted at one boot."""

        def move():
            (other := self.data.with_name("other")).mkdir(exist_ok=True)
            self.data.rename(aside := self.data.with_name("aside"))
            other.rename(self.data)
            aside.rename(other)

        await self.restart(move)

    async def suspend(self):
        await self.app.control(suspended=True)

    async def resume(self):
        await self.app.control(suspended=False, share=True)

    async def live(self):
        await self.app.control(live=True)

    async def deposit(self):
        await self.app.control(live=False)

    async def live_and_suspend(self):
        device = self.node.device
        turning = asyncio.create_task(self.app.control(live=not device.controls.live))
        while device.desk.router is not None and not turning.done():
            await asyncio.sleep(0)
        await asyncio.gather(device.control(Switches(suspended=True)), turning)
        assert device.driver.router or not device.status().shared_until, "it is telling no hub"

    async def edition(self):
        """It adds a road in a zone of its own."""

        async def has_come():
            status = await self.app.notify("woke")
            return status.edition == number or status.controls.suspended

        road = max(self.roads) + 1
        self.roads[road] = (10 * road, 10 * road + 1, 100, 1000 * (road - 100), 100, 30)
        await publish(self.town, self.roads)
        number = await hand_to(self.town, "box", self.operator)
        await eventually(has_come)

    async def fill_disk(self):
        self.is_full = True

    async def free_disk(self):
        self.is_full = False

    async def lose_receipts(self):
        self.is_deaf = True

    async def hear_receipts(self):
        await self.restart(lambda: setattr(self, "is_deaf", False))


@pytest.mark.parametrize("seed", range(8))
async def test_keepers_hold_just_what_a_settled_phone_offers(town, monkeypatch, seed):  # noqa: F811
    steps = ["ride", "back_up", *Random(seed).choices(STEPS.split(), k=25)]
    await Machine(town, monkeypatch, seed).play(steps)


@pytest.mark.parametrize(
    "steps",
    [
        "back_up edition ride restore",
        "edition ride wipe",
        "suspend back_up resume ride restore",
        "suspend back_up resume edition ride restore",
        "ride lose_receipts live deposit hear_receipts",
        "ride fill_disk lose_receipts live deposit hear_receipts",
        "fill_disk ride restart suspend",
        "ride live_and_suspend",
        "ride reinstall",
        "ride swap resume ride swap resume",
    ],
    ids=lambda steps: steps.replace(" ", "-"),
)
async def test_the_orders_that_once_went_wrong(town, monkeypatch, steps):  # noqa: F811
    await Machine(town, monkeypatch, 0).play(steps.split())
