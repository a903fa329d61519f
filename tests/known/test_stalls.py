"""A process that gets no processor time, or whose loop is held up, cannot even refuse in time."""

import asyncio
import gc
import os
import signal
import time

from hivewise.api.questions import DEADLINE_MS
from hivewise.node.config import load_config
from hivewise.node.folder import Folder
from hivewise.routing.packing import unpack
from tests.client.town import ASK, http, trips
from tests.known.issues import known_issue, should

STALL_S = 1.5 * DEADLINE_MS / 1000


async def should_come_in_time(reply, began):
    await reply
    waited_ms = 1000 * (time.monotonic() - began)
    should(waited_ms < DEADLINE_MS, f"the reply came after {waited_ms:.0f} ms")


@known_issue("over plain HTTP nothing replies for a node that is stalled")
async def test_a_question_over_http_ends_in_time_though_the_node_is_stalled(town):
    config = town.configure("box")
    process, _ = await town.spawn(config)
    folder = Folder(load_config(config).data)
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    began = time.monotonic()
    asyncio.get_running_loop().call_later(STALL_S, process.send_signal, signal.SIGCONT)
    await should_come_in_time(http(folder.url() + ASK, token=folder.read_token()), began)


@known_issue("the client's last timer needs the app's process to run")
async def test_a_question_ends_in_time_though_the_app_is_stalled(town):
    _, client = await town.start("box")
    began = time.monotonic()
    asyncio.get_running_loop().call_soon(time.sleep, STALL_S)
    await should_come_in_time(client.ask(1, "08:10", "rain"), began)


def drop_the_last_road(town):
    path = town.folder / "segments.csv"
    path.write_text("".join(path.read_text().splitlines(keepends=True)[:-1]))


@known_issue("a node with a new map makes all its offers in one turn of the loop")
async def test_the_loop_turns_while_a_new_map_s_offers_are_made(town):
    node, client = await town.start("box")
    await client.observe([trip for segment in range(1, 91) for trip in trips(segment)])
    drop_the_last_road(town)
    desk, made = node.device.desk, [0]
    old, reload = desk.router, asyncio.create_task(node.device.reload())
    while not reload.done():
        await asyncio.sleep(0)
        if desk.router not in (old, None):
            made.append(sum(len(unpack(zone)) for zone in desk.router.summary.offers.values()))
    await reload
    assert made[-1] == 90
    should(set(made) != {0, 90}, "one turn made every offer")


@known_issue("a full collection follows a new map, and no thread runs meanwhile")
async def test_a_new_map_is_loaded_without_a_walk_over_every_object(town):
    node, _ = await town.start("box")
    drop_the_last_road(town)
    gc.collect()  # so that none falls due by itself
    before = gc.get_stats()[-1]["collections"]
    await node.device.reload()
    should(gc.get_stats()[-1]["collections"] == before, "a full collection ran")
