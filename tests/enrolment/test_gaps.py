"""Copies of the service are wiped, restored and refilled, under wrong clocks."""

import asyncio
import json
import random
import shutil
import sqlite3
import time
from contextlib import AsyncExitStack, closing

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from hivewise.enrolment import register, server
from hivewise.enrolment.orders import Orders
from hivewise.pki.identity import DAY_S
from hivewise.pki.keys import new_key
from tests.enrolment.machine import Install


class Copy:
    def __init__(self, city):
        self.city, self._serving = city, AsyncExitStack()
        self.folder, self.backup = city.new_folder(), None
        self.wipe_folder()

    async def start(self, meanwhile=lambda: None, copies=()):
        await self.stop()
        meanwhile()
        self.service = server.Service(self.folder, ("a:1",), 90 * DAY_S)
        self._serving.callback(self.service._register.close)
        client = TestClient(TestServer(self.service.app(copies)))
        self.client = await self._serving.enter_async_context(client)
        return self

    async def stop(self):
        await self._serving.aclose()

    @property
    def called(self):
        self.city._client = self.client
        return self.city

    @property
    def url(self):
        return str(self.client.make_url(""))

    async def read(self, other):
        await self.service._follow(other.client.session, other.url, lambda: True)

    async def refuses(self):
        return bool((await self.called.health())["warnings"])

    def enrolled(self):
        """A phone that only came to renew shows nothing of the others."""
        return {phone.name for phone in self.service._register if phone.enrolled_at}

    def wipe_folder(self):
        self.folder = self.city.new_folder()
        shutil.copytree(self.city.service, self.folder, ignore=shutil.ignore_patterns("enrolled.*"))

    def wipe_file(self):
        (self.folder / "enrolled.db").unlink()

    def back_up(self):
        self.backup = shutil.copytree(self.folder, self.city.new_folder())

    def restore(self):
        self.folder = shutil.copytree(self.backup or self.folder, self.city.new_folder())

    def roll_back(self):
        """As with a disk's image, the file does not look like a copy."""
        if self.backup:
            shutil.copyfile(self.backup / "enrolled.db", self.folder / "enrolled.db")


@pytest.fixture
async def copies(city):
    found = [await Copy(city).start() for _ in range(3)]
    yield found
    for copy in found:
        await copy.stop()


@pytest.fixture
def set_clock(monkeypatch):
    true_ns = time.time_ns
    return lambda ahead_s: monkeypatch.setattr(time, "time_ns", lambda: true_ns() + ahead_s * 10**9)


@pytest.mark.sweep(quick_every=30)
@pytest.mark.parametrize("seed", range(30))
async def test_a_copy_refuses_only_while_a_phone_is_missing(
    city, copies, set_clock, monkeypatch, seed
):
    draw, phones, witnessed = random.Random(seed), [], set()
    for module in register, server:
        monkeypatch.setattr(module, "PAGE", 2)
    for step in range(60):
        copy, other = draw.sample(copies[: 2 + seed % 2], 2)
        set_clock(draw.choice([0, 0, -7200, 7200]))
        action = draw.choice(["enrol", "renew", "visit", "visit", "read", "read", "fault"])
        if action == "enrol":
            phone, is_first = Install(f"p{step}", new_key()), draw.random() < 0.5
            is_refused = await copy.refuses() and not is_first
            assert bool(await copy.called.enrol(phone, is_first)) != is_refused
            phones += [phone] * (not is_refused)
        elif action == "renew" and phones:
            assert await copy.called.renew(draw.choice(phones))
        elif action == "visit":
            await copy.called.box_visits()
            witnessed |= copy.enrolled()
            assert witnessed <= copy.enrolled() or await copy.refuses(), step
        elif action == "read":
            await copy.read(other)
            assert other.enrolled() <= copy.enrolled(), step
        elif action == "fault":
            faults = [copy.wipe_folder, copy.wipe_file, copy.restore, copy.roll_back]
            await copy.start(draw.choice([*faults, copy.back_up, copy.back_up]))
        assert len(copy.enrolled()) < len(phones) or not await copy.refuses(), step


async def test_a_copy_reads_what_a_rolled_back_one_enrols_with_its_clock_behind(copies, set_clock):
    own, other, _ = copies
    assert await own.called.enrol(Install("early", new_key()))
    await own.start(own.back_up)
    assert await own.called.enrol(Install("lost", new_key()))
    await other.read(own)
    await own.start(own.roll_back)
    set_clock(-7200)
    assert await own.called.enrol(Install("later", new_key()))
    await other.read(own)
    assert other.enrolled() == {"early", "lost", "later"}


@pytest.mark.long
async def test_a_copy_that_only_lags_reads_the_other_before_it_refuses(copies, monkeypatch):
    own, other, _ = copies
    monkeypatch.setattr(server, "_LOOK_S", 0.5)
    monkeypatch.setattr(server, "_LAG_S", 30)
    await own.start(copies=[other.url])
    await asyncio.sleep(0.1)
    assert await other.called.enrol(Install("van", new_key()))
    await other.called.box_visits()
    await own.called.box_visits()
    assert not await own.refuses()
    assert await own.called.enrol(Install("van", new_key()))


async def test_a_copy_with_a_gap_warns_without_waiting_for_the_other(copies, monkeypatch):
    own, other, lost = copies
    monkeypatch.setattr(server, "_LAG_S", 10**6)
    assert await lost.called.enrol(Install("van", new_key()))
    for copy in lost, own:
        await copy.called.box_visits()
    await own.start(copies=[other.url])
    assert await own.refuses()


@pytest.mark.parametrize("loss", [None, "unnoticed", "noted"])
async def test_a_register_and_a_box_s_mark_of_0_9_0_count_as_they_did(city, copies, loss):
    own, other, _ = copies
    assert await own.called.enrol(Install("van", new_key()))
    id, row = own.service._register.id, own.service._register.latest() + bool(loss)

    def as_in_0_9_0():
        with closing(sqlite3.connect(own.folder / "enrolled.db")) as db, db:
            db.execute("DELETE FROM state WHERE key IN ('marks', 'runs')")
            if loss == "noted":  # and it has written since
                missing = json.dumps({id: row}).encode()
                db.execute("INSERT INTO state VALUES ('missing', ?)", (missing,))
                db.execute("UPDATE phones SET id = ?", (row + 1,))

    await own.start(as_in_0_9_0)
    assert await own.called.enrol(Install("newcomer", new_key()), first=True)
    city.read_to = {f"phones of {Orders(own.folder).own_mark:x} in {id}": row}
    await other.read(own)
    for copy in own, other:
        await copy.called.box_visits()
        assert await copy.refuses() == bool(loss)


def edit(copy, *statements):
    with closing(sqlite3.connect(copy.folder / "enrolled.db")) as db, db:
        for statement in statements:
            db.execute(*statement)


@pytest.mark.parametrize("has_lost", [False, True])
async def test_rows_count_that_0_9_0_wrote_after_an_upgrade_was_undone(city, copies, has_lost):
    own = copies[0]
    assert await own.called.enrol(Install("van", new_key()))
    id, row = own.service._register.id, own.service._register.latest() + 5
    await own.start(lambda: edit(own, ("UPDATE phones SET id = ?", (row,))))
    assert await own.called.enrol(Install("newcomer", new_key()), first=True)
    city.read_to = {f"phones of {Orders(own.folder).own_mark:x} in {id}": row + has_lost}
    await own.called.box_visits()
    assert await own.refuses() == has_lost


@pytest.mark.parametrize("has_read", [True, False])
async def test_a_copy_refills_from_one_of_0_9_0_that_has_its_phones(city, copies, has_read):
    own, read_to, rows = copies[0], {}, {}

    async def signed(request):
        """As 0.9.0 answers."""
        wanted = {k.split(" in ")[1]: n for k, n in (await request.json()).items() if " in " in k}
        headers = {server._HAS_GAPS: "yes"} if register.beyond(wanted, read_to) else {}
        phones = [register.Phone(*row[:4], n) for n, row in enumerate(rows.values(), 1)]
        return web.Response(body=msgspec.json.encode(("old", phones)), headers=headers)

    for name in "early", "late":
        assert await own.called.enrol(Install(name, new_key()))
        for _ in range(4 * (has_read or name == "early")):
            copy, phones = own.service._page(own.service._issuer, read_to)
            read_to |= {copy: phones[-1].id} if phones else {}
            rows |= {phone.key: phone for phone in phones}
    await own.called.box_visits()
    await own.start(own.wipe_file)
    await own.called.box_visits()
    (app := web.Application()).router.add_post("/v1/signed", signed)
    async with TestClient(TestServer(app)) as old:
        await own.service._follow(old.session, str(old.make_url("")), lambda: True)
    assert len(own.enrolled()) == 1 + has_read and await own.refuses() != has_read
