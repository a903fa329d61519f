"""A call is taken for what it is: from whom it came, what it says, and whether it still stands."""

import asyncio
import json
import socket
import time
from urllib.parse import urlsplit

import pytest

from bench.rivals.base import Rival
from hivewise.api.replies import Reply
from hivewise.api.target import Target
from hivewise.model.estimate import Estimate
from hivewise.node.folder import Folder
from hivewise.node.http import connections
from hivewise.node.runtime import ask_stream
from hivewise.node.runtime.withheld import with_answer
from hivewise.routing.interface import Answer, Outcome, Router
from tests.client.test_desk import GOOD, frame, open_stream, replies
from tests.client.town import ASK, answered, eventually, http, trips

TRIP = {"segment": 2, "time": "2026-12-01T08:00:00", "weather": "rain", "seconds": 50}


async def test_only_its_owner_sees_a_phone_count_its_trips(town, box):
    node, _ = await town.start("phone", seeds=(box[0].peer,))
    ask_token = Folder(node.device.config.data).token("ask-token")
    for token, headers, shown in [
        (None, {}, False),
        (ask_token, {}, False),
        (node.token, {"Via": "1.1 proxy"}, False),
        (node.token, {}, True),
    ]:
        _, text = await http(f"{node.api}/metrics", token=token, headers=headers)
        assert "hivewise_ready" in text and ("hivewise_observations" in text) == shown


async def test_every_sign_of_a_proxy_counts(box):
    node, _ = box
    names = "Via X-Real-IP x-forwarded-proto X_Forwarded_For CF-Connecting-IP True-Client-IP"
    names += " X-Envoy-External-Address X-Original-URI CDN-Loop Forwarded"
    signs = [{name: "x"} for name in names.split()]
    signs += [{"Host": host} for host in ("node.example.org", "192.0.2.1:80", "[2001:db8::1]")]
    plain = [{"Host": host} for host in ("localhost:1", "[::1]:7401", "app.localhost")]
    plain += [{"X-Request-Id": "1", "Origin": "https://example.org", "X-Client-Version": "2"}]
    tracing = "X-Amzn-Trace-Id traceparent X-B3-SpanId baggage uberctx-user-ip X-Amzn-RequestId"
    tracing += " ot-baggage-client-ip X-Envoy-Force-Trace X-Original-Request-Id X-Correlation-Id"
    plain += [dict.fromkeys(tracing.split(), "1")]
    signs += [plain[-1] | {"X-Forwarded-For": "192.0.2.9"}]
    for headers in signs + plain:
        status, _ = await http(f"{node.api}/v1/status", token=node.token, headers=headers)
        assert status == (403 if headers in signs else 200), headers


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize(
    ("query", "body", "cause"),
    [
        ("?segments=2", '{"since": "2026-12-01"}', "query string"),
        ("", '{"segments": [2], "segments": [1]}', "given twice"),
        ("", '{"since": "2026-12-01", "segment": 2}', "unknown field"),
        ("", '{"since": 1801011600000}', "since"),
    ],
)
async def test_an_erase_that_could_be_misread_is_refused(box, query, body, cause):
    node, client = box
    status, said = await http(f"{node.api}/v1/erase{query}", "POST", node.token, data=body)
    assert status == 400 and cause in said["error"]
    assert (await client.status()).observations == 6


async def test_a_time_is_read_alike_whatever_else_is_in_the_call(box):
    _, client = box
    trip = TRIP | {"id": "a", "time": "2026-12-01T08:00:00.123456789"}
    await client.observe([trip])
    stored = await client.observe([trip, TRIP | {"id": "b", "segment": "3"}])
    assert (stored.stored, stored.duplicates) == (1, 1)


async def test_an_id_erases_its_trip_as_it_was_sent(box):
    _, client = box
    await client.observe([TRIP | {"id": " a\n"}])
    assert await client.erase(ids=[" a\n"]) == 1


@pytest.mark.parametrize(
    ("call", "body"), [("PATCH /v1/controls", {"share": False}), ("POST /v1/observations", [TRIP])]
)
async def test_a_call_whose_caller_hung_up_before_it_was_read_is_not_carried_out(box, call, body):
    node, client = box
    url, body = urlsplit(node.api), json.dumps(body)
    head = f"{call} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {node.token}\r\n"
    with socket.create_connection((url.hostname, url.port)) as sock:  # the node's loop is held
        sock.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
    await asyncio.sleep(0.2)
    await client.observe(trips(1))  # which goes through the store after it
    status = await client.status()
    assert (status.observations, status.controls.share) == (6, True)


async def test_a_device_that_is_not_admitted_vouches_for_nothing(box):
    node, client = box
    await client.init()

    async def vouched():
        return (await answered(client)).vouched_by

    await eventually(vouched)
    node.device.desk.admitted = lambda: False
    reply = await answered(client)
    assert (reply.reason, reply.degraded, reply.vouched_by) == ("not_admitted", True, None)
    assert (await http(node.api + ASK, token=node.token))[1]["reason"] == "not_admitted"
    assert (await client.ask(2, "08:10", "rain", deadline_ms=5000)).reason == "not_admitted"


async def test_idle_connections_are_closed_one_after_another_on_a_loop_like_uvloop(
    box, monkeypatch
):
    loop = asyncio.get_running_loop()
    call_later = loop.call_later
    monkeypatch.setattr(connections, "STRANGER_S", 0.05)
    monkeypatch.setattr(  # whose handle has no `when`
        loop, "call_later", lambda s, *a, **k: call_later(s, *a, **k) if s else loop.call_soon(*a)
    )
    listener = connections.Listener(("127.0.0.1", 0), asyncio.Protocol)
    crowd = [await asyncio.open_connection(*listener.socket.getsockname()) for _ in range(60)]
    for reader, writer in crowd:
        assert await asyncio.wait_for(reader.read(), 20) == b""
        writer.close()
    listener.close()


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("way", ["ask", "trip"])
async def test_a_far_node_is_told_to_reply_a_round_trip_sooner(town, box, monkeypatch, way):
    node, _ = box
    loop, given_s, passed_at = asyncio.get_running_loop(), [], []

    def pass_on(writer, data):
        writer.write(data)
        passed_at.append(time.monotonic())

    async def pump(reader, writer):
        while data := await reader.read(1 << 16):
            loop.call_later(0.1, pass_on, writer, data)

    async def relay(reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", urlsplit(node.api).port)
        town.closing.callback(far_writer.close)
        town.closing.callback(writer.close)
        await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))

    class Quick(Router):
        ask_many = Rival.ask_many

        def ask(self, query_id, context, left_s, hop_limit, done, *_):
            began = passed_at[-1] - 0.1  # had the way here taken no longer than it should
            given_s.append(time.monotonic() + left_s - began)
            done(Outcome(["box"], reason="unknown"))

    server = await asyncio.start_server(relay, "127.0.0.1", 0)
    town.closing.callback(server.close)
    client = await town.client(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", node.token)
    with monkeypatch.context() as patch:
        patch.setattr(node.device.desk, "router", Quick())
        for _ in range(3):
            road = 1 if way == "ask" else [1]
            said = await getattr(client, way)(road, "08:30", "rain", deadline_ms=5000)
    assert (said if isinstance(said, Reply) else said.legs[0].reply).reason == "unknown"
    assert 2 < given_s[-1] < 5 - 0.025 - 0.1  # which leaves time for the way back


@pytest.mark.source
async def test_a_full_listener_drops_the_stream_that_was_used_least(town, monkeypatch):
    monkeypatch.setattr(connections, "MAX_CONNECTIONS", 8)
    monkeypatch.setattr(ask_stream, "NOTE_USE_S", 0.0)
    node, _ = await town.start("box")
    streams = []
    for _ in range(9):
        streams.append(await open_stream(node))
        town.closing.callback(streams[-1][1].close)
        streams[0][1].write(frame(GOOD))
        await replies(streams[0][0], 1)
    assert await asyncio.wait_for(streams[1][0].read(), 20) == b""


def test_the_riders_own_labelled_answer_says_what_the_best_is():
    own = Answer("ann", 1, Estimate(60, 50, 70, 0.5, 6, 0.1, 0.1))
    for best, said in [(None, 0.5), (0.9, 0.9)]:
        outcome = Outcome(["ann"], reason="expert_lost", best_confidence=best)
        assert with_answer(outcome, own, None, None).best_confidence == said


def test_one_stall_is_not_taken_for_distance():
    target = Target("https://box", "token", None)
    for seconds in (0.06, 0.07, 3.0):
        target.saw_round_trip(seconds)
    assert target.round_trip_s() == 0.12
    target.saw_round_trip(0.001)
    assert target.round_trip_s() == 0
