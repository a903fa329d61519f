"""One real cluster of eight processes, seen through a real browser and through plain HTTP."""

import asyncio
import gc
import re
import shutil
import time
from collections import Counter
from contextlib import suppress
from dataclasses import replace
from datetime import datetime
from functools import partialmethod
from itertools import pairwise, product
from unittest.mock import AsyncMock, Mock

import aiohttp
import msgspec
import pytest
import pytest_asyncio
from playwright.async_api import async_playwright, expect

from hivewise import Client
from hivewise.api.meanings import REASONS
from hivewise.api.replies import Leg, Nearby, Reply, Step, Trip
from hivewise.cli.show import describe_reply
from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.cluster.options import Options
from hivewise.lab.console import serve
from hivewise.lab.console import show as show_module
from hivewise.lab.console.commutes import route_through
from hivewise.lab.console.journey import describe, hops_of, stops_of
from hivewise.lab.console.layout import Layout
from hivewise.lab.console.narration import about_a_route, about_labels
from hivewise.lab.console.show import FRESH_S, Show
from hivewise.lab.console.survey import Survey
from hivewise.lab.world import write_world
from hivewise.lab.world.generate import generate
from hivewise.model.context import slot_of
from tests.client.town import eventually

pytestmark = pytest.mark.asyncio(loop_scope="module")

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser")
OFFLINE = ["--disable-background-networking", "--disable-component-update", "--disable-sync"]
LAPTOP = {"viewport": {"width": 1366, "height": 650}}
MARKUP = "<b>phone</b>"
DESKTOP = {"viewport": {"width": 1280, "height": 800}}
PHONE = {"viewport": {"width": 390, "height": 720}, "has_touch": True, "is_mobile": True}
ANSWER = re.compile(r"[\d.]+ s to drive")
QUESTION = {"segment": "8812", "time": "08:10", "weather": "rain"}


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def console(tmp_path_factory):
    folder = tmp_path_factory.mktemp("console")
    world = generate("rush-hour", 8)
    devices = [d._replace(name=MARKUP) if d.name == "phone-0" else d for d in world.devices]
    write_world(replace(world, devices=devices), folder / "world")
    options = Options(links="none")
    async with Cluster(folder / "world", folder / "run", options) as cluster, serve(cluster) as url:
        with pytest.MonkeyPatch.context() as patch:  # a busy machine may miss the default deadline
            patch.setattr(Client, "ask", partialmethod(Client.ask, deadline_ms=5000))
            yield cluster, url


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def browser():
    if CHROMIUM is None:
        pytest.skip("chromium is not on PATH")
    expect.set_options(timeout=30_000)
    async with async_playwright() as playwright:
        yield await playwright.chromium.launch(executable_path=CHROMIUM, args=OFFLINE)


@pytest_asyncio.fixture(loop_scope="module")
async def page(console, browser, request):
    url, screen = console[1], getattr(request, "param", DESKTOP)
    page = await browser.new_page(reduced_motion="reduce", **screen)
    errors, fetched = [], []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("request", lambda request: fetched.append(request.url))
    await page.goto(url)
    await expect(page.locator("#summary")).to_contain_text("8 devices running")
    yield page
    await page.close()
    assert errors == []
    assert all(address.startswith(url) for address in fetched)


async def road_at(page, known):
    """A road that is known, or is not, and far from any of the other kind: its id and middle."""
    await expect(page.locator("#good")).to_contain_text(re.compile(r"good \d+%"))
    script = """async (wanted) => {
        const { city, map } = await import("/static/main.js");
        const request = { method: "POST", headers: { "Content-Type": "application/json" } };
        const body = JSON.stringify({ time: "08:10", weather: "clear" });
        const { known } = await (await fetch("/api/state", { ...request, body })).json();
        const roads = city.roads.map(({ id, line: [a, b, c, d] }, n) => (
            { id, known: known[n] > 0, at: map.project([(a + c) / 2, (b + d) / 2]) }));
        const gap = ({ at: [x, y] }) => Math.min(...roads.filter((road) => road.known)
            .map(({ at: [u, v] }) => Math.hypot(x - u, y - v)));
        const fits = (road) => (wanted ? road.known : gap(road) > 25 && gap(road) < 60);
        const { at: [x, y] } = roads.find(fits);
        const same = roads.filter(({ at: [u, v] }) => Math.hypot(x - u, y - v) < 0.01);
        return [same.map(({ id }) => id), { x, y }];
    }"""
    return await page.evaluate(script, known)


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
@pytest.mark.long
async def test_another_site_cannot_press_a_button(console, sent):
    _, url = console
    status, _ = await post(f"{url}/api/press", **sent)
    _, state = await post(f"{url}/api/state", json=QUESTION)
    assert (status, state["cut"]) == (403, [])


@pytest.mark.parametrize("stale", [{"run": "another"}, {"unix_s": -FRESH_S - 1}])
@pytest.mark.long
async def test_a_press_that_waited_or_was_meant_for_another_run_does_nothing(console, stale):
    _, url = console
    seen = (await post(f"{url}/api/state", json=QUESTION))[1]["seen"]
    seen = {name: value + stale.get(name, type(value)()) for name, value in seen.items()}
    status, body = await post(f"{url}/api/press", json={"button": "partition", "seen": seen})
    _, state = await post(f"{url}/api/state", json=QUESTION)
    assert (status, state["cut"]) == (400, [])
    assert "out of date" in body["error"]


async def test_a_retry_is_drawn_from_the_node_that_made_it():
    chosen = [("~a", "fog-1"), ("~a", "fog-2"), ("fog-2", "lost"), ("fog-2", "~b"), ("~b", "")]
    steps = [Step(node, chose, 0.5, "") for node, chose in chosen]
    reply = Reply(1, "answer", ["~a", "fog-1", "fog-2", "~b"], steps=steps)
    hops = hops_of(reply, lambda shown: shown.replace("~", "phone-"))
    assert hops == [("phone-a", "fog-1"), ("phone-a", "fog-2"), ("fog-2", "phone-b")]


@pytest.mark.long
async def test_the_collector_leaves_the_offers_alone_while_the_load_runs(console):
    cluster, url = console
    async with asyncio.timeout(30):
        while not (await post(f"{url}/api/state", json=QUESTION))[1]["seconds"]:
            await asyncio.sleep(0.2)
    assert not any(found is cluster.world.segments for found in gc.get_objects())


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"segment": "-1"}, "not on the map"),
        ({"segment": "High Street"}, "not on the map"),
        ({"time": "25:35"}, "HH:MM"),
        ({"weather": "hail"}, "hail"),
    ],
)
@pytest.mark.long
async def test_a_bad_question_is_refused_with_the_cause(console, change, cause):
    status, body = await post(f"{console[1]}/api/ask", json=QUESTION | change)
    assert status == 400
    assert cause in body["error"]


@pytest.mark.long
async def test_a_reply_says_what_it_is_and_leaves_with_its_question(console, page):
    await page.select_option("#weather", "rain")
    await page.fill("#time", "8:10")
    await page.click("#ask")
    await expect(page.locator("#headline")).to_have_text(ANSWER)
    await expect(page.locator("#asked")).to_have_text("Segment 8812 at 08:10, rain")
    await expect(page.locator("#facts")).to_contain_text(MARKUP)
    await page.locator("#path").evaluate("list => list.style.height = '900px'")
    await expect(page.locator("[data-button=heal]")).to_be_in_viewport(ratio=1)

    await page.select_option("#weather", "snow")
    await expect(page.locator("#reply")).to_be_hidden()
    await page.fill("#time", "3:00")
    await page.click("#ask")
    await expect(page.locator("#meaning")).to_contain_text(REASONS["unknown"], ignore_case=True)
    await page.fill("#segment", "-1")
    await page.click("#ask")
    await expect(page.locator("#reply")).to_contain_text("Segment -1")
    await expect(page.locator("#reply")).to_contain_text("not on the map")


async def test_a_click_finds_a_known_road_even_after_the_map_was_dragged_away(console, page):
    ids, place = await road_at(page, known=True)
    for _ in range(3):
        await page.mouse.move(850, 300)
        await page.mouse.down()
        await page.mouse.move(50, 300, steps=2)
        await page.mouse.up()
    painted = """canvas => new Promise(requestAnimationFrame).then(() => canvas.getContext("2d")
        .getImageData(0, 0, canvas.width, canvas.height).data.filter(Boolean).length)"""
    assert await page.locator("#map").evaluate(painted) > 10_000
    await page.click("#fit")
    await page.click("#map", position=place)
    await expect(page.locator("#headline")).to_have_text(ANSWER)
    assert await page.input_value("#segment") in ids


@pytest.mark.long
async def test_a_grey_road_is_asked_about_once_and_a_green_one_is_offered(page):
    ids, place = await road_at(page, known=False)
    asked = []
    page.on("request", lambda sent: asked.append(sent) if sent.url.endswith("/ask") else None)
    await page.dblclick("#map", position=place, delay=60)
    await expect(page.locator("#headline")).to_have_text("No answer")
    (only,) = asked
    assert only.post_data_json["segment"] in ids
    await page.click("text=nearest green road")
    await expect(page.locator("#headline")).to_have_text(ANSWER)
    await expect(page.locator("#nearest")).to_be_hidden()


@pytest.mark.parametrize(
    ("verdict", "reason", "words"),
    [
        ("catching_up", "catching_up", "replies, and marks it degraded"),
        ("vouched for", "catching_up", "marked degraded on the way back"),
    ],
)
@pytest.mark.long
async def test_a_degraded_answers_path_is_in_words_and_never_vouches(page, verdict, reason, words):
    steps = [
        Step("ann", MARKUP, 0.9, "keeps the zone"),
        Step(MARKUP, "", 0.5, f"replies: {verdict}"),
    ]
    told = {"seconds": 60.0, "low_s": 50.0, "high_s": 70.0, "confidence": 0.5, "count": 9}
    told |= {"node": "bob", "degraded": True, "reason": reason, "age_ms": 95_000, "steps": steps}
    reply = Reply(1, "answer", ["ann", MARKUP], **told)
    body = describe(reply, "ann", str) | {"question": QUESTION, "wait_ms": 40, "best": 0.5}
    await page.route("**/api/ask", lambda route: route.fulfill(body=msgspec.json.encode(body)))
    await page.click("#ask")
    await expect(page.locator("#label")).to_have_text("degraded")
    await expect(page.locator("#facts")).to_contain_text("from 95 s ago")
    await expect(page.locator("#meaning")).to_contain_text(REASONS[reason], ignore_case=True)
    for text in (await page.inner_text("#path"), describe_reply(reply).partition("path:")[2]):
        assert words in text and MARKUP in text
        assert "vouch" not in text and reason not in text


async def test_the_figures_and_the_words_are_explained(page):
    await expect(page.locator("#replies")).to_contain_text(re.compile(r"refused \d+%"))
    shares = re.findall(r"(\d+)%", await page.inner_text("#replies figcaption"))
    assert len(shares) == 3 and abs(sum(map(int, shares)) - 100) <= 1
    for note in await page.locator("figure p").all():
        assert await note.evaluate("p => p.textContent && p.scrollHeight <= p.clientHeight")
    await page.click("text=What is this?")
    for word in ("keeper", "degraded", "refused", "good"):
        await expect(page.locator("dialog dt", has_text=word)).to_be_visible()


@pytest.mark.parametrize(
    ("reason", "since_s", "ending"),
    [
        ("catching_up", None, "may be on the other side."),
        ("catching_up", 40, "usually ends within 100 s."),
        ("catching_up", 140, f"{REASONS['catching_up']}."),
        ("disputed", 40, f"{REASONS['disputed']}."),
        ("disputed", None, f"{REASONS['disputed']}."),
    ],
)
async def test_no_end_to_labels_is_promised_that_is_past_or_unknown(reason, since_s, ending):
    said = about_labels(Counter({reason: 49, "expert_lost": 1}), 100, since_s)
    assert said.startswith("50% of replies") and said.endswith(ending)


@pytest.mark.long
async def test_a_page_that_comes_just_as_the_load_ends_gets_a_load(console, monkeypatch):
    cluster, _ = console
    survey = Survey(cluster)
    show, refresh = Show(cluster, Layout(cluster.world), survey), survey.refresh_some

    async def then_a_page_comes():
        await asyncio.gather(refresh(), asyncio.sleep(0.3))
        monkeypatch.setattr(show_module, "WATCHED_S", 60)
        show.state("08:10", "clear")

    async def watched_for_a_moment():
        monkeypatch.setattr(show_module, "WATCHED_S", 0.1)
        await refresh()
        show.state("08:10", "clear")

    survey.refresh_all, survey.refresh_some = watched_for_a_moment, then_a_page_comes
    monkeypatch.setattr(gc, "collect", lambda: None)
    show.state("08:10", "clear")
    running = asyncio.create_task(show.run())
    async with asyncio.timeout(30):
        while not any(second["rate"] for second in list(show._seconds)[2:]):
            await asyncio.sleep(0.1)
    running.cancel()
    await asyncio.gather(running, return_exceptions=True)
    await survey.close()


async def test_a_city_that_refuses_most_questions_says_that_first():
    assert about_labels(Counter(catching_up=3), 100, 40, 97).startswith("97% of questions are ref")


@pytest.mark.long
async def test_a_second_click_says_that_it_asks_about_the_other_direction(page):
    ids, place = await road_at(page, known=True)
    for words in ("^Segment", "^The other direction")[: len(ids)]:
        await page.click("#map", position=place)
        await expect(page.locator("#asked")).to_have_text(re.compile(words))
    assert len(ids) == 2


async def test_the_nearest_green_road_is_green_at_the_time_that_was_asked(page):
    await road_at(page, known=True)
    script = """() => {
        Object.assign(document.getElementById("time"), { value: "3:00" });
        Object.assign(document.getElementById("weather"), { value: "snow" });
        document.getElementById("question").requestSubmit();
    }"""
    await page.evaluate(script)
    await expect(page.locator("#headline")).to_have_text("No answer")
    assert await page.locator("#nearest").is_hidden()


async def test_in_a_partition_an_answer_is_the_best_in_reach(page):
    async def parted(route):
        told = await (await route.fetch()).json()
        told["reply"] |= {"degraded": False}
        await route.fulfill(json=told | {"parted": True, "meaning": None})

    await page.route("**/api/ask", parted)
    await page.click("#ask")
    await expect(page.locator("#meaning")).to_contain_text("no device on its side of the cut")


async def test_a_plot_names_presses_that_come_close_together(page):
    script = """async () => {
        const { plot } = await import("/static/plot.js");
        const figure = document.body.appendChild(document.querySelector("#load").cloneNode(true));
        const [drawn, pens] = [[], CanvasRenderingContext2D.prototype];
        const { fillText } = pens;
        pens.fillText = (text) => drawn.push(text);
        plot(figure, { unit: "", series: [] })([{ note: "partition" }, { note: "heal" }]);
        pens.fillText = fillText;
        return drawn;
    }"""
    assert "partition, heal" in await page.evaluate(script)


@pytest.mark.parametrize("page", [PHONE], ids=["390x720"], indirect=True)
async def test_on_a_phone_the_answer_and_the_end_are_in_view_and_a_pinch_zooms(page):
    area, legend = [await page.locator(part).bounding_box() for part in ("#map", "#legend")]
    assert legend["y"] >= area["y"] + area["height"]
    assert await page.evaluate("document.documentElement.scrollWidth") == 390
    await page.tap("#map", position=(await road_at(page, known=True))[1])
    await expect(page.locator("#headline")).to_have_text(ANSWER)
    for part in ("#map", "#gist"):
        await expect(page.locator(part)).to_be_in_viewport(ratio=0.99)

    scale = """async () => {
        await new Promise(requestAnimationFrame);
        const { map } = await import("/static/main.js");
        return map.project([1000, 0])[0] - map.project([0, 0])[0];
    }"""
    before, touch = await page.evaluate(scale), await page.context.new_cdp_session(page)
    for kind, gap in (("touchStart", 30), ("touchMove", 60), ("touchMove", 90), ("touchEnd", 0)):
        points = [{"x": 195 + side * gap, "y": 200, "id": side + 1} for side in (-1, 1) if gap]
        await touch.send("Input.dispatchTouchEvent", {"type": kind, "touchPoints": points})
    assert await page.evaluate(scale) == pytest.approx(3 * before, rel=0.02)

    await page.locator("#load").scroll_into_view_if_needed()
    await page.tap("#ask")
    await expect(page.locator("#gist")).to_be_in_viewport(ratio=0.99)
    await page.locator("#load").scroll_into_view_if_needed()
    await page.route("**/api/state", lambda route: route.abort())
    await expect(page.locator("#problem")).to_contain_text("It has stopped")
    await expect(page.locator("#problem")).to_be_in_viewport(ratio=1)


@pytest.mark.long
async def test_a_phone_is_drawn_beside_the_nearest_hub_that_it_links_to(page):
    places, roles = [[0, 0], [300, 0], [600, 0], [10, 0]], ["hub", "hub", "hub", "leaf"]
    script = """async (city) => (await import("/static/gather.js")).gather(...city, [], 7).points"""
    *hubs, (x, y) = await page.evaluate(script, [places, roles, [[2, 3], [3, 1], [0, 1]]])
    assert hubs == places[:3]
    assert 0 < abs(x - 300) + abs(y) < 40


@pytest.mark.long
async def test_a_frozen_city_looks_frozen_and_another_run_replaces_it(page):
    async def as_another_run(route):
        state = await (await route.fetch()).json()
        await route.fulfill(json=state | {"seen": {"run": "another", "unix_s": 0}})

    await page.route("**/api/state", lambda route: None)  # never answered
    await expect(page.locator("#problem")).to_contain_text("not replying")
    await expect(page.locator("aside")).to_have_js_property("inert", True)
    async with page.expect_event("load"):
        await page.unroute("**/api/state")
        await page.route("**/api/state", as_another_run, times=1)
    await expect(page.locator("#summary")).to_contain_text("8 devices running")
    await expect(page.locator("#problem")).to_be_empty()


@pytest.mark.long
@pytest.mark.parametrize("page", [LAPTOP], ids=["1366x650"], indirect=True)
async def test_on_a_small_laptop_a_long_path_and_the_buttons_are_in_view(page):
    names = ["phone-1", "fog-0", "fog-1", "fog-2", "fog-3"]
    steps = [Step(one, other, 0.9, "leads to a keeper") for one, other in pairwise(names)]
    told = {"seconds": 60.0, "low_s": 50.0, "high_s": 70.0, "confidence": 0.5, "count": 9}
    reply = Reply(1, "answer", names, "catching_up", node="fog-3", steps=steps, **told)
    body = describe(reply, "phone-1", str) | {"question": QUESTION, "wait_ms": 40, "best": 0.5}
    await page.route("**/api/ask", lambda route: route.fulfill(body=msgspec.json.encode(body)))
    await page.click("#ask")
    for part in ("#ask", "#gist", "#path", "[data-button=heal]", "#load"):
        await expect(page.locator(part)).to_be_in_viewport(ratio=0.99)


@pytest.mark.long
async def test_the_hours_show_where_there_is_data_and_a_click_goes_there(page):
    hours = page.locator("#hours button")
    await expect(hours.nth(8)).to_have_attribute("title", re.compile(r"8:00: [1-9]\S* roads known"))
    await expect(hours.nth(3)).to_have_attribute("title", "3:00: 0 roads known")
    await hours.nth(17).click()
    await expect(page.locator("#moment")).to_have_text("at 17:30, clear")
    await expect(hours.nth(17)).to_have_attribute("aria-pressed", "true")


async def test_a_route_is_joined_up_and_passes_through_the_chosen_road():
    world = generate("rush-hour", 8)
    roads = [world.city.segments[id] for id in route_through(world, 8812, 8)]
    assert len(roads) == len(set(roads)) > 3 and world.city.segments[8812] in roads
    assert all(one.to_node == other.from_node for one, other in pairwise(roads))


@pytest.mark.long
async def test_a_route_is_shown_with_its_time(page):
    async with asyncio.timeout(120):  # a busy machine may miss the route's deadline
        while not (await page.text_content("#asked")).startswith("A route through 8812"):
            await page.click("#route")
            await expect(page.locator("#reply")).to_be_visible()
    await expect(page.locator("#headline")).to_have_text(re.compile(r"[\d.]+ (s|min) to drive"))


@pytest.mark.long
async def test_a_keeper_answers_for_a_phone_that_sleeps(console, page):
    cluster, url = console
    run = (await post(f"{url}/api/state", json=QUESTION))[1]["seen"]["run"]

    async def press():
        seen = {"run": run, "unix_s": time.time() + FRESH_S}
        assert await post(f"{url}/api/press", json={"button": "sleep", "seen": seen}) == (200, {})

    async def from_a_keeper():
        _, told = await post(f"{url}/api/ask", json=QUESTION)
        return any(f"what {MARKUP} left" in stop["did"] for stop in told["stops"]) and told

    await press()
    try:
        await expect(page.locator("#summary")).to_contain_text("4 devices running, 4 asleep")
        await expect(page.locator("[data-button=sleep]")).to_have_text("Phones wake")
        told = await eventually(from_a_keeper, 60)
        assert told["answered_by"] == MARKUP not in cluster.running
    finally:
        await press()
        await expect(page.locator("#summary")).to_contain_text("8 devices running")


@pytest.mark.long
@pytest.mark.parametrize(("cause", "words"), [(None, "has ended"), (OSError, "not replying")])
async def test_a_clean_stop_is_told_from_a_failure(console, browser, cause, words):
    page = await browser.new_page()
    with suppress(OSError):
        async with serve(console[0]) as url:
            await page.goto(url)
            await expect(page.locator("#good")).to_contain_text(re.compile(r"good \d+%"))
            if cause:
                raise cause
    await expect(page.locator("#problem")).to_contain_text(words)
    await page.close()


@pytest.mark.long
async def test_a_refusal_names_the_cut_only_if_that_may_be_its_cause(console):
    cluster, _ = console
    survey = Survey(cluster)
    show = Show(cluster, Layout(cluster.world), survey)
    async with asyncio.timeout(60):
        while len(survey.statuses) < len(cluster.nodes):
            await survey.refresh_all()
    show._an_asker = lambda: "phone-1"

    async def cause(west, reason, time="08:10"):
        show._parted, show._west = bool(west), west
        survey.clients["phone-1"].ask = AsyncMock(return_value=Reply(1, "refusal", [], reason))
        return (await show.ask("8812", time, "rain")).get("cause")

    alone, with_a_hub = {"phone-1"}, {"phone-1", "fog-0"}
    survey.offers[slot_of(cluster.world.days, 8, "rain")][8812] = {MARKUP: 0.5}
    assert "phone-1 in the west, and every hub is on the other" in await cause(alone, "no_route")
    assert "every device that knows this road is on" in await cause(with_a_hub, "catching_up")
    assert await cause(with_a_hub, "unknown", "03:00") is None
    assert await cause(set(), "timeout") is None
    await survey.close()


@pytest_asyncio.fixture(loop_scope="module")
async def surveyed(console):
    cluster, _ = console
    survey = Survey(cluster)
    async with asyncio.timeout(60):
        while len(survey.statuses) < len(cluster.nodes):
            await survey.refresh_all()
    yield survey, Show(cluster, Layout(cluster.world), survey)
    await survey.close()


async def test_time_that_nobody_watched_is_no_part_of_a_hubs_load(surveyed):
    survey, _ = surveyed
    survey.loads["fog-0"], survey._arrived["fog-0"] = 50.0, (0, time.monotonic() - 1e6)
    await survey.refresh_all()
    assert survey.loads["fog-0"] == 50


async def test_no_link_is_drawn_across_a_partition(console, surveyed):
    (_, show), cut_off = surveyed, console[0].world.index_of["fog-0"]
    assert any(cut_off in link for link in show.state("08:10", "clear")["links"])
    show._parted, show._west = True, {"fog-0"}
    assert not any(cut_off in link for link in show.state("08:10", "clear")["links"])


async def test_dead_keepers_are_not_said_to_answer(surveyed):
    survey, show = surveyed
    show._asleep, survey.hubs = {"phone-1"}, dict
    assert "no keeper runs" in show.state("08:10", "clear")["story"][0]


@pytest.mark.long
async def test_a_short_degraded_route_has_its_length_and_its_reason(page, surveyed):
    survey, show = surveyed
    leg = Leg(8812, datetime.min, "answer", 5, 4, 6, Reply(1, "answer", [], "catching_up"))
    survey.clients["phone-1"].trip = AsyncMock(return_value=Trip(5, 4, 6, 0, 0, True, [leg]))
    show._an_asker = lambda: "phone-1"
    body = msgspec.json.encode(await show.route("8812", "08:10", "rain") | {"length_m": 22.2})
    await page.route("**/api/route", lambda route: route.fulfill(body=body))
    await page.click("#route")
    await expect(page.locator("#meaning")).to_contain_text(REASONS["catching_up"])
    await expect(page.locator("#facts")).to_contain_text("22 m")


async def test_with_no_box_nothing_keeps_recovers_or_knows_what_boxes_did(surveyed, monkeypatch):
    survey, show = surveyed
    monkeypatch.setattr(show, "_cluster", Mock(running={"phone-2"}))
    show._asleep, survey.hubs = {"phone-1"}, lambda: {"phone-2": None}
    show._latest.append(show_module._Tally(labels=Counter(catching_up=9), waits_ms=[1.0] * 9))
    show._trouble = "kill", time.monotonic()
    state = show.state("08:10", "clear")
    assert "no keeper runs" in state["story"][0] and "until they return" in state["story"][1]
    assert state["hours"][8] == sum(map(bool, state["known"]))


async def test_a_hop_that_refuses_each_retry_is_said_to_once():
    steps = [Step("fog", "", 0, f"replies: {why}") for why in ("unknown", "vouched for", "unknown")]
    reply = Reply(1, "refusal", ["ann", "fog"], "unknown", steps=steps)
    assert stops_of(reply, "ann", str)[1]["did"] == "replies with no answer"


async def test_a_route_whose_legs_are_all_vouched_for_is_not_said_to_lack_that():
    leg = Leg(8812, datetime.min, "answer", 5, 4, 6, Reply(1, "answer", []))
    assert "another queue" in about_a_route(Trip(5, 4, 6, 0, 0, True, [leg]))


@pytest.mark.long
async def test_a_guess_says_what_it_rests_on(page, surveyed):
    survey, show = surveyed
    nearby = Nearby("weekday", 8, "rain", 29, 20, 40, "fog-0", 0, 0.1, rests_on="class")
    reply = Reply(1, "refusal", ["ann"], "unknown", nearby=nearby)
    leg = Leg(8812, datetime.min, "nearby", 5, 4, 6, reply, rests_on="other_hour")
    survey.clients["phone-1"].trip = AsyncMock(return_value=Trip(5, 4, 6, 1, 0, True, [leg]))
    show._an_asker = lambda: "phone-1"
    asked = describe(reply, "ann", str) | {"question": QUESTION, "wait_ms": 40, "best": 0}
    await page.route("**/api/ask", lambda route: route.fulfill(body=msgspec.json.encode(asked)))
    await page.click("#ask")
    await expect(page.locator("#facts")).to_contain_text("29 s, going by like roads")
    await expect(page.locator("#facts")).not_to_contain_text("Nearest known")
    body = msgspec.json.encode(await show.route("8812", "08:10", "snow"))
    await page.route("**/api/route", lambda route: route.fulfill(body=body))
    await page.click("#route")
    await expect(page.locator("#facts")).to_contain_text("From other hours or weather")


@pytest.mark.long
async def test_a_small_window_that_opens_in_the_rain_shows_it_and_the_words_from_the_top(page):
    async def in_rain(route):
        await route.fulfill(json=await (await route.fetch()).json() | {"raining": True})

    await page.set_viewport_size({"width": 390, "height": 400})
    await page.route("**/api/state", in_rain)
    await page.reload()
    await expect(page.locator("#moment")).to_have_text("at 08:10, rain")
    await page.unroute_all(behavior="ignoreErrors")
    await page.click("text=What is this?")
    await expect(page.locator("#about")).to_be_in_viewport()


@pytest.mark.long
async def test_an_overlong_segment_is_not_blamed_on_the_city(page):
    await page.fill("#segment", "9" * 5000)
    await page.click("#ask")
    await expect(page.locator("#meaning")).to_contain_text("too long")


@pytest.mark.long
async def test_every_plot_has_room_in_any_window(page):
    await expect(page.locator("#replies")).to_contain_text(re.compile(r"refused \d+%"))
    for width, height in product([390, 861, 960, 1100, 1201, 1366], [600, 800, 900]):
        await page.set_viewport_size({"width": width, "height": height})
        for plot in await page.locator("figure canvas").all():
            assert (await plot.bounding_box())["height"] >= 30, (width, height)


async def test_a_reader_watches_the_city_and_makes_trouble(console, page):
    cluster, _ = console
    await expect(page.locator("#good")).to_contain_text(re.compile(r"good (9\d|100)%"))
    await expect(page.locator("#wait")).to_contain_text(re.compile(r"typical \d+ ms"))
    await expect(page.locator("#load")).to_contain_text(re.compile(r"busiest [1-9]"))

    await page.dblclick("text=Start rain", delay=150)
    await expect(page.locator("[data-button=rain]")).to_have_text("Stop rain")
    await page.dblclick("text=Kill a hub", delay=150)
    await expect(page.locator("#summary")).to_contain_text("7 devices running")
    (killed,) = cluster.nodes.keys() - cluster.running
    await expect(page.locator("#story")).to_contain_text(f"You killed {killed},")
    await page.click("text=Restart it")
    await expect(page.locator("#summary")).to_contain_text("8 devices running")
    await page.click("[data-button=partition]")
    await expect(page.locator("#labels")).to_contain_text("on the other side")
    await page.click("[data-button=heal]")
    ending = re.compile(r"healed.*( within \d+ s|(No|Hardly any) answer is marked degraded)")
    await expect(page.locator("#story")).to_contain_text(ending)
    await page.click("[data-button=partition]")
    await expect(page.locator("[data-button=heal]")).to_be_enabled()
    assert len(set(cluster.board.side)) == 2
    await expect(page.locator("#labels")).to_contain_text("on the other side")
    await asyncio.sleep(10)  # a cut that is shorter than the grace need leave no labels
    await page.click("[data-button=heal]")
    await expect(page.locator("#story")).to_contain_text(re.compile(r"healed.* within \d+ s"))
    await expect(page.locator("[data-button=partition]")).to_be_enabled()
    assert len(set(cluster.board.side)) == 1

    seen, phones = cluster.world.observations, list(cluster.nodes)[2:]
    history = (seen.is_history & (seen.device >= 2)).sum()
    async with asyncio.timeout(30):  # until the rain has brought some phone new observations
        while sum([(await cluster.status(n)).observations for n in phones]) == history:
            await asyncio.sleep(0.1)
