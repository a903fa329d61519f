"""The TypeScript client, as an app installs it, against real boxes that are killed and paused."""

import asyncio
import json
import os
import shutil
import signal
import socket
from contextlib import asynccontextmanager
from typing import get_args

import pytest
from aiohttp import test_utils, web
from playwright.async_api import async_playwright

from hivewise.api.replies import WORTH_A_RETRY, Reason
from hivewise.node.config import PublicApi
from hivewise.node.http import openapi
from tests.client.test_http_api import self_signed
from tests.client.town import answered, eventually, trips
from tests.console.test_console import CHROMIUM, OFFLINE
from tests.fleet.test_browsers import KEY, signed, write_keys
from tests.installs.test_installs import ROOT, run

pytestmark = pytest.mark.timeout(600)

APP = """
import { Hivewise } from "./node_modules/hivewise/dist/index.js";

let client, posts;
const fetched = globalThis.fetch;
globalThis.fetch = (request, options) => {
  if (request.method === "POST") posts.push(new URL(request.url).origin);
  return fetched(request, options);
};

// Timers ring in order however busy the machine is, so `late` does not depend on its speed.
export async function step([call, argument]) {
  if (call === "new") return void (client = new Hivewise(argument)) ?? null;
  posts = [];
  const ended = client[call](argument).catch(({ status, message }) => ({ status, message }));
  let late = false;
  const timer = setTimeout(() => (late = true), argument.deadline_ms ?? 400);
  const result = await ended;
  clearTimeout(timer);
  return { ...result, posts, late };
}
"""
IN_NODE = """
import { createInterface } from "node:readline";
import { step } from "./app.mjs";
for await (const line of createInterface(process.stdin)) {
  console.log(JSON.stringify(await step(JSON.parse(line))));
}
"""
FITS = """
import type * as ours from "hivewise";
import type { components } from "./api.js";

type Theirs = components["schemas"];
/** Compiles only if the node's type has every field of ours. */
type Fields<Ours, Of> = Exclude<keyof Ours, keyof Of> extends never ? true : never;
const fits: [
  Fields<ours.Answer, Theirs["Reply"]>, Fields<ours.Refusal, Theirs["Reply"]>,
  Fields<ours.Trip, Theirs["Trip"]>, Fields<ours.Leg, Theirs["Leg"]>,
  Fields<ours.Route, Theirs["Route"]>,
  Fields<ours.Question, Theirs["Questions"] & Theirs["ShortQuestion"]>,
] = [true, true, true, true, true, true];
const mode: ours.Mode = null! as NonNullable<Theirs["Route"]["mode"]>;
const weather: ours.Weather = null! as Theirs["Route"]["weather"];
"""
QUESTION = {"segment": 1, "time": "08:10", "weather": "rain", "deadline_ms": 5000}


@pytest.fixture(scope="module")
def app(tmp_path_factory):
    source, folder = tmp_path_factory.mktemp("source"), tmp_path_factory.mktemp("app")
    shutil.copytree(ROOT / "clients/typescript", source, dirs_exist_ok=True)
    run("npm", "install", cwd=source)
    package = source / run("npm", "pack", "--silent", cwd=source).strip()
    (folder / "package.json").write_text('{"type": "module"}')
    run("npm", "install", package, "openapi-typescript@7.13.0", "typescript@5.9.3", cwd=folder)
    (folder / "app.mjs").write_text(APP)
    (folder / "index.html").write_text("<title>App</title>")
    return folder


def test_its_types_fit_the_openapi_file(app):
    (app / "openapi.json").write_bytes(openapi.document())
    (app / "fits.ts").write_text(FITS)
    run("npx", "openapi-typescript", "openapi.json", "-o", "api.d.ts", cwd=app)
    run("npx", "tsc", "--strict", "--noEmit", "--module", "nodenext", "fits.ts", cwd=app)


@asynccontextmanager
async def in_node(app, certificate):
    node = await asyncio.create_subprocess_exec(
        *("node", "--input-type=module", "-e", IN_NODE),
        cwd=app,
        env=os.environ | {"NODE_EXTRA_CA_CERTS": str(certificate)},
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
    )

    async def step(*words):
        node.stdin.write(json.dumps(words).encode() + b"\n")
        return json.loads(await node.stdout.readline())

    try:
        yield step
    finally:
        node.kill()
        await node.wait()


@asynccontextmanager
async def in_chromium(app, _):
    site = web.Application()
    site.router.add_static("/", app)
    async with test_utils.TestServer(site) as server, async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=CHROMIUM, args=OFFLINE)
        page = await browser.new_page(ignore_https_errors=True)
        await page.goto(str(server.make_url("/index.html")))
        script = "async words => (await import('/app.mjs')).step(words)"
        yield lambda *words: page.evaluate(script, list(words))
        await browser.close()


async def three_boxes(town, tls):
    """Their processes by their public URLs. Each knows roads 1 and 2."""
    keys, seeds, boxes = write_keys(town.folder / "keys.pem", KEY), (), {}
    for name in "abc":
        with socket.create_server(("127.0.0.1", 0)) as sock:
            bind = f"127.0.0.1:{sock.getsockname()[1]}"
        public = PublicApi(bind, *tls, ("*",), keys)
        config = town.configure(name, kind="fog", seeds=seeds, public_api=public)
        boxes[f"https://{bind}"], owner = await town.spawn(config)
        await owner.observe(trips(1) + trips(2))
        await answered(owner)
        seeds = seeds or ((await owner.status()).advertised,)
    return boxes


@pytest.mark.parametrize("runtime", [in_node, in_chromium])
async def test_each_call_goes_to_one_box_and_ends_in_time_as_boxes_fail(town, app, runtime):
    tls = self_signed(town.folder)
    boxes = await three_boxes(town, tls)
    async with runtime(app, tls[0]) as step:

        async def call(name, argument):
            result = await step(name, argument)
            assert not result["late"] and len(result["posts"]) <= 1
            return result

        async def answering_box():
            async def ask():
                reply = await call("ask", QUESTION)
                return reply["outcome"] == "answer" and reply

            reply = await eventually(ask)
            assert reply["seconds"] == pytest.approx(60, rel=0.1)
            return reply["posts"][0]

        await step("new", {"boxes": list(boxes), "token": signed(rate=1000)})
        paused = await answering_box()
        route = {"segments": [1, 2], "time": "08:10", "weather": "rain", "deadline_ms": 5000}
        assert (await call("trip", route))["seconds"] == pytest.approx(120, rel=0.1)
        assert (await call("ask", QUESTION | {"time": "noon"}))["status"] == 400
        assert (await call("ask", QUESTION | {"explain": True}))["steps"]

        # After a rest, the very first question passes over a paused box, and then over a dead one.
        boxes[paused].send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.3)
        assert (await call("ask", QUESTION))["posts"] not in ([], [paused])
        boxes[killed := await answering_box()].kill()
        await asyncio.sleep(0.3)
        (last,) = boxes.keys() - {paused, killed}
        assert (await call("ask", QUESTION))["posts"] == [last]

        # With no rest the question may be on its way to a box that stops. It is not sent again.
        assert await answering_box() == last
        boxes[last].send_signal(signal.SIGSTOP)
        for _ in range(2):
            reply = await call("ask", QUESTION | {"deadline_ms": 400})
            assert reply["reason"] == ("timeout" if reply["posts"] else "unavailable")
        assert (await call("trip", route | {"deadline_ms": 400}))["status"] == 503
        boxes[paused].send_signal(signal.SIGCONT)
        assert await answering_box() == paused

        await step("new", {"boxes": [paused], "token": signed(exp=1)})
        assert "expired" in (await call("ask", QUESTION))["message"]


def refusals():
    for reason in get_args(Reason):
        reply = {"outcome": "refusal", "reason": reason}
        leaves = reason in {*WORTH_A_RETRY, "not_admitted", "upgrade_required"}
        yield "ask", 200, [reply], leaves
        yield "trip", 200, {"legs": [{"reply": reply}]}, leaves


@pytest.mark.parametrize(
    ("call", "status", "said", "leaves"),
    [
        *refusals(),
        ("trip", 200, {"legs": [], "vouched_share": 0}, True),
        ("trip", 200, {"legs": [], "vouched_share": 0.5}, False),
        *[("ask", status, {}, status not in (400, 429)) for status in (400, 401, 404, 429, 503)],
    ],
)
async def test_it_leaves_a_ready_box_that_refuses_through_its_own_trouble(
    app, call, status, said, leaves
):
    async def respond(request):
        return web.json_response(said, status=status if request.method == "POST" else 200)

    def box():
        site = web.Application()
        site.router.add_route("*", "/{path:.*}", respond)
        return test_utils.TestServer(site)

    async with box() as one, box() as other, in_node(app, "") as step:
        urls = [str(each.make_url("/")) for each in (one, other)]
        await step("new", {"boxes": urls, "token": "any"})
        first, second = [(await step(call, QUESTION))["posts"] for _ in range(2)]
        assert len(first) == len(second) == 1 and (first != second) == leaves
