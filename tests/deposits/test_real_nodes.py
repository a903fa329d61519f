"""The router inside real nodes, on real sockets and certificates."""

from contextlib import AsyncExitStack
from dataclasses import replace

import pytest

from hivewise.node.config import load_config
from hivewise.node.runtime.assembly import serve
from hivewise.routing.peer import Peer
from tests.client.conftest import town  # noqa: F401
from tests.client.town import eventually, trips
from tests.deposits.town import LEASE_S


def with_deposits(host):
    host.settings = replace(host.settings, deposit_s=LEASE_S)
    return Peer(host)


@pytest.mark.long
async def test_a_rider_is_answered_from_a_phone_that_has_been_switched_off(town):  # noqa: F811
    async def start(stack, name, **settings):
        config = load_config(town.configure(name, **settings))
        node = await stack.enter_async_context(serve(config, router=with_deposits))
        client = await town.client(node.api, node.token)
        await client.wait_until_ready()
        return node, client

    box, operator = await start(town.closing, "box")
    await operator.init()
    _, cat = await start(town.closing, "cat", seeds=[box.peer])

    async def answer():
        reply = await cat.ask(1, "08:10", "rain", deadline_ms=2000)
        return reply.outcome == "answer" and reply

    async with AsyncExitStack() as while_on:
        _, ann = await start(while_on, "ann", seeds=[box.peer])
        await ann.observe(trips(1))
        before = await eventually(answer)
    reply = await answer()
    assert (reply.node, reply.seconds) == (before.node, before.seconds)
    assert (reply.vouched_by, reply.path, reply.age_ms) == ("box", ["cat", "box"], LEASE_S * 1000)
