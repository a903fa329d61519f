"""The client gives exactly one reply, whatever becomes of its node."""

import asyncio
import signal
import time

import pytest

from hivewise import BadRequest, Client, NotAllowed, Unavailable
from hivewise.api import stream
from hivewise.api.asker import MAX_UNHEARD
from tests.client.town import answered, eventually, trips


@pytest.mark.long
async def test_a_paused_dead_or_restarted_node_gives_each_question_one_reply(town):
    config = town.configure("box")
    process, client = await town.spawn(config)
    await client.observe(trips(1))
    await answered(client)

    process.send_signal(signal.SIGSTOP)
    replies = []
    for _ in range(50):
        client.submit(1, "08:10", "rain", replies.append)
    assert (await client.ask(1, "08:10", "rain")).reason == "unavailable"
    assert [reply.reason for reply in replies] == ["unavailable"] * 50
    with pytest.raises(Unavailable):
        await client.trip([1, 2], "08:10", "rain")
    shed = []
    for _ in range(MAX_UNHEARD + 1):
        client.submit(1, "08:10", "rain", shed.append)
    assert [reply.reason for reply in shed] == ["unavailable"]  # at once, and with nothing sent

    process.send_signal(signal.SIGCONT)
    await answered(client)
    assert len({reply.id for reply in replies}) == len(replies) == 50  # no late second replies

    # The node may have fallen behind with that backlog, and then the first client sheds questions.
    other = await town.closing.enter_async_context(Client.from_config(config))
    await other.connect()
    process.send_signal(signal.SIGSTOP)
    in_flight = asyncio.ensure_future(other.ask(1, "08:10", "rain", deadline_ms=5000))
    await asyncio.sleep(0.01)
    process.kill()
    process.wait()
    assert (await in_flight).reason == "unavailable"
    assert "cannot reach" in (await other.ask(1, "08:10", "rain")).detail

    await town.spawn(config)
    assert (await answered(client)).node == (await answered(other)).node == "box"
    assert (await client.status()).observations == 6


async def test_a_question_that_is_already_late_is_refused_unsent(box):
    node, client = box
    replies = []
    client.submit(1, "08:10", "rain", replies.append, due=time.monotonic() - 1)
    assert [(reply.reason, reply.path) for reply in replies] == [("timeout", [])]
    assert not node.device.desk.replies


@pytest.mark.parametrize(("lag_s", "second"), [(0.0, "answer"), (0.05, "busy")])
async def test_a_node_that_is_behind_refuses_what_has_waited_most_of_its_time(box, lag_s, second):
    node, client = box
    await answered(client)
    desk, replies = node.device.desk, []
    context = desk.context(1, 8, "rain", None)
    with desk.driver:
        desk.driver.agenda.lag_s = lag_s
        for number, waited_s in enumerate([0.01, 0.3, 0.5]):
            desk.ask(number, context, 0.4, 0, False, replies.append, waited_s)
    ends = [reply.reason if reply.outcome == "refusal" else "answer" for reply in replies]
    assert ends == ["answer", second, "timeout"]
    assert [reply.path for reply in replies] == [["box"]] * 3


async def test_a_burst_gets_its_replies_even_if_one_callback_fails(box):
    _, client = box
    failures, replies = [], []
    asyncio.get_running_loop().set_exception_handler(lambda _, about: failures.append(about))
    client.submit(1, "08:10", "rain", lambda _: 1 / 0, deadline_ms=5000)
    for _ in range(3000):
        client.submit(1, "08:10", "rain", replies.append, deadline_ms=5000, hop_limit=0)
    await client.ask(1, "08:10", "rain", deadline_ms=5000, hop_limit=0)
    assert len({reply.id for reply in replies if reply.outcome == "answer"}) == 3000
    assert len(failures) == 1


async def test_the_apps_own_mistakes_raise_and_name_the_cause(town, box):
    node, client = box
    for question, cause in [
        ((999, "08:10", "rain"), "segment 999"),
        ((1, "25:35", "rain"), "HH:MM"),
        ((1, "08:10", "hail"), "clear, rain, snow, fog"),
        (("1", "08:10", "rain"), "must be an int"),
    ]:
        with pytest.raises(BadRequest, match=cause):
            await client.ask(*question, deadline_ms=5000)
    stranger = await town.client(node.api, "wrong")
    with pytest.raises(NotAllowed):
        await stranger.ask(1, "08:10", "rain", deadline_ms=5000)


@pytest.mark.parametrize("frame", [b"\xff\xff\xff\xff", b"\0\0\0\3abc"])
async def test_a_bad_frame_ends_only_its_own_stream(box, frame):
    node, client = box
    reader, writer = await asyncio.open_connection(*node.api.removeprefix("http://").split(":"))
    writer.write(
        f"GET {stream.PATH} HTTP/1.1\r\nHost: box\r\nAuthorization: Bearer {node.token}\r\n"
        f"Connection: Upgrade\r\nUpgrade: {stream.UPGRADE}\r\n\r\n".encode()
    )
    assert b" 101 " in await reader.readuntil(b"\r\n\r\n")
    writer.write(frame)
    assert await reader.read() == b""
    writer.close()
    await answered(client)


async def test_sigterm_says_goodbye_and_frees_the_data_folder(town, box):
    node, client = box
    config = town.configure("phone", seeds=(node.peer,))
    process, phone = await town.spawn(config)
    await answered(phone)
    with pytest.raises(Unavailable, match="another node is using"):
        await town.start("phone", seeds=(node.peer,))

    process.terminate()
    assert await asyncio.to_thread(process.wait) == 0
    assert "Traceback" not in (config.parent / "log").read_text()

    async def forgotten():
        return "phone" not in (await client.status()).neighbours

    await eventually(forgotten, within_s=5)  # silence alone would take longer
    _, again = await town.start("phone", seeds=(node.peer,))
    await answered(again)
