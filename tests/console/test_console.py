"""One real cluster of eight processes, seen through a real browser and through plain HTTP."""

import asyncio
import re
import shutil
from dataclasses import replace

import aiohttp
import pytest
import pytest_asyncio
from playwright.async_api import async_playwright, expect

from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.cluster.options import Options
from hivewise.lab.console import serve
from hivewise.lab.generate import generate
from hivewise.lab.world import write_world

pytestmark = pytest.mark.asyncio(loop_scope="module")

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser")
OFFLINE = ["--disable-background-networking", "--disable-component-update", "--disable-sync"]
MARKUP = "<b>phone</b>"
QUESTION = {"segment": "8812", "time": "08:10", "weather": "rain"}


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def console(tmp_path_factory):
    folder = tmp_path_factory.mktemp("console")
    world = generate("rush-hour", 8)
    devices = [d._replace(name=MARKUP) if d.name == "phone-0" else d for d in world.devices]
    write_world(replace(world, devices=devices), folder / "world")
    options = Options(links="none")
    async with Cluster(folder / "world", folder / "run", options) as cluster, serve(cluster) as url:
        yield cluster, url


async def post(url, **request):
    async with aiohttp.ClientSession() as session, session.post(url, **request) as response:
        return response.status, await response.json()


@pytest.mark.parametrize(
    "sent",
    [
        {"json": {"button": "partition"}, "headers": {"Origin": "http://elsewhere.example"}},
        {"json": {"button": "partition"}, "headers": {"Origin": "null"}},
        {"json": {"button": "partition"}, "headers": {"Host": "elsewhere.example"}},
        {"data": '{"button": "partition"}', "headers": {"Content-Type": "text/plain"}},
    ],
)
async def test_another_site_cannot_press_a_button(console, sent):
    _, url = console
    status, _ = await post(f"{url}/api/press", **sent)
    _, state = await post(f"{url}/api/state", json=QUESTION)
    assert (status, state["cut"]) == (403, [])


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"segment": "-1"}, "not on the map"),
        ({"time": "25:35"}, "HH:MM"),
        ({"weather": "hail"}, "hail"),
    ],
)
async def test_a_bad_question_is_refused_with_the_cause(console, change, cause):
    status, body = await post(f"{console[1]}/api/ask", json=QUESTION | change)
    assert status == 400
    assert cause in body["error"]


@pytest.mark.skipif(CHROMIUM is None, reason="chromium is not on PATH")
async def test_a_reader_asks_the_city_and_makes_trouble(console):
    cluster, url = console
    expect.set_options(timeout=30_000)
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=CHROMIUM, args=OFFLINE)
        page = await browser.new_page(reduced_motion="reduce")
        errors, fetched = [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: fetched.append(request.url))
        await page.goto(url)
        await expect(page.locator("#summary")).to_contain_text("8 devices running")
        await expect(page.locator("#good")).to_contain_text(re.compile(r"good (9\d|100)%"))
        await expect(page.locator("#wait")).to_contain_text(re.compile(r"p50 \d+ ms"))
        await expect(page.locator("#load")).to_contain_text(re.compile(r"busiest [1-9]"))

        await page.select_option("#weather", "rain")
        await page.click("#ask")
        await expect(page.locator("#headline")).to_have_text(re.compile(r"[\d.]+ s"))
        await expect(page.locator("#facts")).to_contain_text(MARKUP)
        await page.click("#map")
        await expect(page.locator("#segment")).not_to_have_value("8812")
        assert int(await page.input_value("#segment")) in cluster.world.city.segments

        await page.click("text=Start rain")
        await expect(page.locator("[data-button=rain]")).to_have_text("Stop rain")
        await page.click("text=Kill a hub")
        await expect(page.locator("#summary")).to_contain_text("7 devices running")
        assert len(cluster.running) == 7
        await page.click("text=Restart it")
        await expect(page.locator("#summary")).to_contain_text("8 devices running")
        await page.click("text=Partition")
        await expect(page.locator("[data-button=heal]")).to_be_enabled()
        assert len(set(cluster.board.side)) == 2
        await page.click("text=Heal")
        await expect(page.locator("[data-button=heal]")).to_be_disabled()
        assert len(set(cluster.board.side)) == 1

        seen, phones = cluster.world.observations, list(cluster.nodes)[2:]
        history = (seen.is_history & (seen.device >= 2)).sum()
        async with asyncio.timeout(30):  # until the rain has brought some phone new observations
            while sum([(await cluster.status(n)).observations for n in phones]) == history:
                await asyncio.sleep(0.1)
        await browser.close()
    assert errors == []
    assert all(address.startswith(url) for address in fetched)
