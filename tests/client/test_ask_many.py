"""Many questions in one call, from Python and over HTTP."""

import asyncio
import subprocess
import sys

import pytest

from hivewise import BadRequest, BlockingClient, Client, NotAllowed
from hivewise.api.many import MAX_QUESTIONS
from tests.client.town import answered, http, trips

ASKED = [(2, "08:10", "rain"), (999, "08:10", "rain"), (1, "08:10", "rain"), (2, "08:59", "rain")]
SLOW = {"deadline_ms": 5000}


async def over_http(node, questions):
    rows = [dict(zip(("segment", "time", "weather"), q, strict=False)) for q in questions]
    body = {"questions": rows, **SLOW}
    return await http(f"{node.api}/v1/ask-many", "POST", node.token, json=body)


async def test_replies_keep_their_order_and_a_strange_road_costs_only_its_own(box):
    node, client = box
    await client.observe(trips(2, seconds=90))
    one, two = [(await answered(client, segment)).seconds for segment in (1, 2)]

    def blocking():
        with BlockingClient(Client(node.api, node.token)) as other:
            return other.ask_many(iter(ASKED), **SLOW)

    for replies in (await client.ask_many(ASKED, **SLOW), await asyncio.to_thread(blocking)):
        assert [reply.seconds for reply in replies] == [two, None, one, two]
        assert replies[1].reason == "invalid" and "999" in replies[1].detail
    status, replies = await over_http(node, [*ASKED, ("1", "8:00", "rain")])
    assert status == 200 and replies[1]["reason"] == "invalid"
    assert [reply.get("seconds") for reply in replies] == [two, None, one, two, one]
    assert await client.ask_many([]) == [] and await over_http(node, []) == (200, [])


async def test_questions_about_one_context_share_a_query(box):
    node, client = box
    await answered(client)
    before = node.device.desk.replies.total()
    replies = await client.ask_many(ASKED * 5, **SLOW)
    assert node.device.desk.replies.total() == before + 2
    assert replies == [*replies[:3], replies[0]] * 5


async def test_a_malformed_call_asks_nothing(box):
    node, client = box
    for more, cause in [
        ([(1, "25:00", "rain")], "25:00"),
        ([(1, "08:10", "hail")], "hail"),
        ([(1.5, "08:10", "rain")], "segment"),
        ([(1, "08:10")], "question"),
        ([ASKED[0]] * MAX_QUESTIONS, "at most 1,000"),
    ]:
        with pytest.raises(BadRequest, match=cause):
            await client.ask_many([ASKED[0], *more])
        status, body = await over_http(node, [ASKED[0], *more])
        assert status == 400 and cause in body["error"]
    assert not node.device.desk.replies


async def test_each_is_refused_with_no_node_and_a_wrong_token_raises(town, box):
    node, client = box
    with pytest.raises(NotAllowed):
        await (await town.client(node.api, "wrong")).ask_many(ASKED, **SLOW)
    await town.closing.aclose()
    async with client:
        replies = await client.ask_many(ASKED, **SLOW)
    assert [reply.reason for reply in replies] == ["unavailable"] * len(ASKED)


async def test_the_ask_command_loads_no_web_or_certificate_library(town, box):
    await answered(box[1])
    command = [sys.executable, "-X", "importtime", "-m", "hivewise", "ask", "1", "08:10", "rain"]
    command += ["--json", "--deadline-ms", "5000", "--config", town.folder / "box/node.toml"]
    done = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    assert '"outcome": "answer"' in done.stdout and "hivewise.asking" in done.stderr
    assert not [name for name in ("aiohttp", "cryptography", "typer") if name in done.stderr]
