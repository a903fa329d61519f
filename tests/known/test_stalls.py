"""A process that gets no processor time, or whose loop is held up, cannot even refuse in time."""

import asyncio
import os
import signal
import time

from hivewise.api.questions import DEADLINE_MS
from hivewise.node.config import load_config
from hivewise.node.folder import Folder
from tests.client.town import ASK, http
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
