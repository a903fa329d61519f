"""One bad question, packet or timer costs nobody else anything. Dates follow the wall clock."""

import asyncio
import datetime as dt
from math import inf, nan

import msgspec
import pytest

from hivewise import BadRequest
from hivewise.api import stream
from hivewise.api.replies import Reply
from hivewise.model.context import describe_slot, split
from hivewise.node.config import Config, load_config
from hivewise.node.hooks import Hooks
from hivewise.node.runtime import desk, loop
from hivewise.node.runtime.ask_stream import AskStream
from hivewise.node.runtime.datagrams import open_socket
from hivewise.node.runtime.driver import Driver
from tests.client.town import Town, answered, eventually, trips

GOOD = stream.Ask(1, 1, 8, "rain", None, 5.0, 8, False, None)


async def open_stream(node):
    reader, writer = await asyncio.open_connection(*node.api.removeprefix("http://").split(":"))
    writer.write(
        f"GET {stream.PATH} HTTP/1.1\r\nHost: box\r\nAuthorization: Bearer {node.token}\r\n"
        f"Connection: Upgrade\r\nUpgrade: {stream.UPGRADE}\r\n\r\n".encode()
    )
    assert b" 101 " in await reader.readuntil(b"\r\n\r\n")
    return reader, writer


def frame(*asks):
    body = msgspec.msgpack.encode(asks)
    return len(body).to_bytes(4) + body


async def replies(reader, count):
    got = []
    while len(got) < count:
        body = await reader.readexactly(int.from_bytes(await reader.readexactly(4)))
        items = msgspec.msgpack.decode(body, type=list[Reply | float])
        got += [item for item in items if isinstance(item, Reply)]
    return got


async def test_no_number_in_a_frame_affects_the_node_or_its_other_clients(box):
    node, client = box
    await answered(client)
    reader, writer = await open_stream(node)
    wrong = [{name: value} for name in ("sent", "left_s") for value in (nan, inf, -inf)]
    wrong += [{"hour": 24}, {"hour": 1 << 62}, {"hop_limit": -1}, {"id": -1}, {"id": 1 << 63}]
    for change in wrong:
        writer.write(frame(msgspec.structs.replace(GOOD, **change), GOOD))
        assert [r.reason == "invalid" for r in await replies(reader, 2)] == [True, False], change
    lag_s = node.device.driver.lag.mean_s
    asks = AskStream(node.device.desk)
    asks.connection_made(writer.transport)
    for sent in (-1e300, 0.0, 1e300):
        asks.data_received(frame(msgspec.structs.replace(GOOD, sent=sent)))
    assert node.device.driver.lag.mean_s == lag_s
    writer.close()
    await answered(client)


@pytest.mark.real_clock
@pytest.mark.long
def test_on_its_own_loop_a_node_serves_split_frames_and_a_client_that_reads_late(tmp_path):
    async def story():
        town = Town(tmp_path)
        async with town.closing:
            node, client = await town.start("box")
            await client.observe(trips(1))
            await answered(client)
            reader, writer = await open_stream(node)
            for byte in frame(GOOD):
                writer.write(bytes([byte]))
                await asyncio.sleep(0.001)
            assert (await replies(reader, 1))[0].outcome == "answer"
            ids = range(60_000)  # their replies are more than the sockets' buffers hold
            for first in ids[::1000]:
                asks = (msgspec.structs.replace(GOOD, id=n) for n in ids[first : first + 1000])
                writer.write(frame(*asks))
            await asyncio.sleep(0.5)
            await answered(client)
            assert sorted(reply.id for reply in await replies(reader, len(ids))) == list(ids)
            writer.close()

    loop.run(story())


async def test_a_fault_in_one_question_is_a_refusal_of_that_one_alone(box):
    node, client = box
    router, faults, got = node.device.desk.router, [], []
    await answered(client)

    class Faulty:
        def ask(self, query_id, context, *rest):
            router.ask(query_id, context if split(context)[0] == 1 else 1 / 0, *rest)

    asyncio.get_running_loop().set_exception_handler(lambda _, about: faults.append(about))
    node.device.desk.router = Faulty()
    client.submit(2, "08:10", "rain", got.append, deadline_ms=5000)
    assert (await client.ask(1, "08:10", "rain", deadline_ms=5000)).outcome == "answer"
    node.device.desk.router = router
    assert [(reply.reason, reply.path) for reply in got] == [("unavailable", ["box"])]
    assert len(faults) == (await client.status()).counters["faults"] == 1


async def test_a_fault_in_one_packet_or_timer_leaves_the_rest_of_the_turn():
    asyncio.get_running_loop().set_exception_handler(lambda *_: None)
    driver, done = Driver(sock := open_socket(("127.0.0.1", 0)), Hooks()), []
    driver.attach(None, driver.agenda, lambda data, _: done.append(1 / data[0]))
    with driver:
        for number in (0, 1):
            driver.send(bytes([number]), sock.getsockname())
            driver.agenda.at(driver.agenda.now, lambda n=number: done.append(2 / n))

    async def both():
        return sorted(done) == [1, 2]

    await eventually(both)
    driver.close()
    assert driver.counters["faults"] == 2


async def test_the_first_question_after_a_sleep_is_about_the_new_day(town, box, monkeypatch):
    device, now = box[0].device, [0.0]
    config = load_config(town.configure("other", time_zone="UTC", today=None))
    monkeypatch.setattr(desk, "_wall_clock", lambda: now[0])
    monkeypatch.setattr(
        Config, "today_by", lambda *_: dt.datetime.fromtimestamp(now[0], dt.UTC).date()
    )
    own, days = desk.Desk("other", device.ids, config.calendar, config, device.driver, None), []
    for moment in ("2027-01-08T23:59:59.9Z", "2027-01-09T00:00:00Z", "2027-01-08T12:00:00Z"):
        now[0] = dt.datetime.fromisoformat(moment).timestamp()
        days.append(describe_slot(split(own.context(1, 8, "rain", None))[1])[0])
    monkeypatch.undo()
    assert days == ["weekday", "weekend", "weekday"]


async def test_a_trip_over_a_road_that_is_newer_than_the_map_is_filled_and_says_so(box):
    _, client = box
    await answered(client)
    trip = await client.trip([1, 777, 1], "08:10", "rain", deadline_ms=5000)
    assert [leg.source for leg in trip.legs] == ["answer", "free_flow", "answer"]
    assert (trip.off_map, trip.degraded, trip.legs[1].reply.reason) == ([777], True, "invalid")
    with pytest.raises(BadRequest, match="segment 777"):
        await client.trip([1, 777, 778], "08:10", "rain", deadline_ms=5000)
