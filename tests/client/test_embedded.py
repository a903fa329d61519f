"""A node in the app's own process, used from Python and through `bridge.call`."""

import asyncio
import json
import socket

import msgspec
import pytest
from msgspec.structs import replace

from hivewise import Area, BadRequest, Conflict, HivewiseError, Unavailable, bridge, embed
from hivewise.node.store.archive import Archive
from tests.client.town import answered, eventually, trips

QUESTION = {"segment": 1, "time": "08:10", "weather": "rain"}


async def test_an_embedded_client_opens_no_connection(town, monkeypatch):
    dialled, connect = [], socket.socket.connect

    def noted(sock, address):
        dialled.append(sock.type)
        return connect(sock, address)

    monkeypatch.setattr(socket.socket, "connect", noted)
    async with embed(town.configure("box")) as client:
        assert (await client.observe(trips(1))).stored == 6
        reply = await answered(client)
        await client.close()  # which a later call outlasts
        trip = await client.trip([1], "08:30", "rain", deadline_ms=5000)
        assert trip.legs[0].reply.seconds == reply.seconds == (await answered(client)).seconds
        with pytest.raises(Conflict) as conflict:
            await client.observe([trips(2)[0], replace(trips(1)[0], seconds=70.0)])
        assert conflict.value.positions == [1]
        with pytest.raises(BadRequest, match="999"):
            await client.ask(999, "08:10", "rain", deadline_ms=5000)
        assert socket.SOCK_STREAM not in dialled
        elsewhere = await asyncio.to_thread(asyncio.run, answered(client))
        assert elsewhere.seconds == reply.seconds and socket.SOCK_STREAM in dialled
    assert (await client.ask(**QUESTION, deadline_ms=5000)).reason == "unavailable"
    with pytest.raises(Unavailable):
        await client.status()
    await client.close()


async def test_a_call_that_has_begun_is_finished_though_its_caller_gives_up(town, monkeypatch):
    async with embed(town.configure("box")) as client:
        device, begun, go_on = client._home.device, asyncio.Event(), asyncio.Event()
        observe = device.observe

        async def slowly(*args):
            begun.set()
            await go_on.wait()
            return await observe(*args)

        async def stored():
            return (await client.status()).observations

        monkeypatch.setattr(device, "observe", slowly)
        call = asyncio.create_task(client.observe(trips(1)))
        await begun.wait()
        call.cancel()
        await asyncio.wait([call])
        go_on.set()
        assert await eventually(stored) == 6


async def call(name, argument=None):
    text = argument if isinstance(argument, str) else msgspec.json.encode(argument).decode()
    return json.loads(await asyncio.to_thread(bridge.call, name, text))


async def test_an_app_in_another_language_needs_one_function(town):
    async def answer():
        return (await call("ask", QUESTION | {"segment": "1", "deadline_ms": 5000})).get("seconds")

    start = {"config": str(town.configure("box"))}
    town.closing.push_async_callback(call, "stop")
    assert (await call("ask", QUESTION))["status"] == 503
    assert (await call("start", {"config": "missing.toml"}))["status"] == 400
    assert (await call("start", start))["node"] == "box"
    assert (await call("observe", trips(1)))["stored"] == 6
    assert (seconds := await eventually(answer)) == pytest.approx(60, rel=0.1)
    many = await call("ask_many", {"questions": [QUESTION] * 2, "deadline_ms": 5000})
    assert [reply["seconds"] for reply in many] == [seconds] * 2
    for name, argument, status, cause in [
        ("start", start, 400, "running already"),
        ("key_id", {"credentials": ""}, 400, "credentials"),
        ("aks", QUESTION, 400, "ask_many"),
        ("ask", QUESTION | {"weather": 3}, 400, "weather"),
        ("ask", "{", 400, "truncated"),
        ("trip", " " * (1 << 20), 413, "at most"),
        ("observe", [replace(trips(1)[0], seconds=70.0)], 409, "different"),
    ]:
        failure = await call(name, argument)
        assert failure["status"] == status and cause in failure["error"]
    assert await call("stop") == {}
    assert (await call("start", start))["observations"] == 6


async def test_without_http_nothing_listens_and_a_caller_out_of_reach_is_told_why(town):
    async with embed(town.configure("box"), http=False) as client:
        async with client:  # which must not part it from its node
            await client.observe(trips(1))
        await answered(client)
        assert not (town.folder / "box/data/api-url").exists()
        assert (await asyncio.to_thread(asyncio.run, client.status())).observations == 6
        assert (await asyncio.to_thread(asyncio.run, answered(client))).seconds
    reply = await client.ask(**QUESTION, deadline_ms=5000)
    assert reply.reason == "unavailable" and "http=False" in reply.detail


async def test_a_call_that_a_stop_cuts_short_is_told_so(town, monkeypatch):
    begun, stopped = asyncio.Event(), asyncio.Event()

    async def slowly(_):
        begun.set()
        await stopped.wait()

    monkeypatch.setattr(Archive, "finish_erasing", slowly)
    async with embed(town.configure("box"), http=False) as client:
        await client.observe(trips(1))
        erasing = asyncio.create_task(client.erase(segments=[1]))
        await begun.wait()
    stopped.set()
    with pytest.raises(Unavailable, match="stopped during this call"):
        await erasing


async def test_a_suspended_device_lists_nothing_as_shared(town):
    async with embed(town.configure("box"), http=False) as client:
        await client.observe(trips(1))
        shared = await eventually(client.shared)
        await client.control(suspended=True)
        assert await client.shared() == []
        await client.control(suspended=False)
        assert await client.shared() == shared


async def test_an_erase_that_may_have_missed_trips_does_not_return_as_done(town):
    async with embed(town.configure("box"), http=False) as client:
        await client.observe([*trips(1), *trips(777)])
        with pytest.raises(HivewiseError, match=r"Withdrew 6 .* by segment: 777"):
            await client.erase(area=Area(100, 0, 10))
        assert await client.erase(segments=[777]) == 6
