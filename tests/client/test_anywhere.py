"""A client's calls end, and are about the right road, in any thread, process or event loop."""

import asyncio
import signal
import socket
import sys
import textwrap
import threading
import time

import aiohttp
import msgspec
import pytest

from hivewise import BadRequest, BlockingClient, Client, Unavailable, embed
from hivewise.api.asker import CONNECT_S, MAX_UNHEARD
from hivewise.api.line import CALLS_OF_A_KIND
from tests.client.test_desk import GOOD, frame, open_stream, replies
from tests.client.town import OWN_HOST, answered, eventually, trips

PRELUDE = "import asyncio, os, signal, sys, threading, time, hivewise\nconfig = sys.argv[1]\n"


async def app(source, config):
    """What a program printed. It is ended if it hangs."""
    program = PRELUDE + "signal.alarm(60)\n" + textwrap.dedent(source)
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-c", program, config, stdout=-1, stderr=-1
    )
    said, errors = await process.communicate()
    assert process.returncode == 0 and b"Traceback" not in errors, errors.decode()
    return said.decode().split()


@pytest.fixture
def silent():
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield f"http://127.0.0.1:{server.getsockname()[1]}"


async def test_apps_that_choose_the_same_id_each_get_their_own_road(town, box):
    node, client = box
    await client.observe(trips(2, seconds=200))
    phone_node, phone = await town.start("phone", seeds=(node.peer,))
    await answered(phone, 1), await answered(phone, 2)
    replied = node.device.desk.router.parts.visits._recent
    earlier = {*replied.old, *replied.new}
    streams, got = [await open_stream(phone_node) for _ in range(2)], []
    for segment, (_, writer) in enumerate(streams, 1):
        writer.write(frame(msgspec.structs.replace(GOOD, segment=segment)))
    for reader, _ in streams:
        got += await replies(reader, 1)
    reader, writer = streams[0]
    writer.write(frame(msgspec.structs.replace(GOOD, segment=2)))
    got += await replies(reader, 1)
    assert [r.seconds for r in got] == pytest.approx([60, 200, 200], rel=0.2)
    assert {r.id for r in got} == {GOOD.id}
    assert len({*replied.old, *replied.new} - earlier) == 3  # the ids by which the hub knew them
    for _, writer in streams:
        writer.close()


async def test_a_reply_has_the_id_under_which_the_network_knew_it(box, monkeypatch):
    node, client = box
    router, ids = node.device.desk.router, []

    class Listening:
        def ask(self, query_id, *rest):
            ids.append(query_id)
            router.ask(query_id, *rest)

    with monkeypatch.context() as patch:
        patch.setattr(node.device.desk, "router", Listening())
        reply = await client.ask(1, "08:10", "rain", deadline_ms=5000)
    assert ([reply.id], reply.routed) == (ids, None)


async def test_clients_work_in_a_forked_child_and_go_on_working_in_the_parent(town, box):
    await answered(box[1])
    source = """
        blocking = hivewise.BlockingClient.from_config(config)
        plain = hivewise.Client.from_config(config)
        def use():
            question = 1, "08:10", "rain"
            print(blocking.ask(*question, deadline_ms=5000).outcome, blocking.status().node)
            print(asyncio.run(plain.ask(*question, deadline_ms=5000)).outcome, flush=True)
        use()
        for closes in (True, False):
            if not (child := os.fork()):
                signal.alarm(20)
                use()
                sys.exit(blocking.close() if closes else None)
            assert os.waitpid(child, 0)[1] == 0
            use()
    """
    assert await app(source, town.folder / "box/node.toml") == ["answer", "box", "answer"] * 5


async def test_a_client_serves_one_loop_after_another_and_several_at_once(box):
    _, client = box
    await answered(client)

    async def use():
        reply = await client.ask(1, "08:10", "rain", deadline_ms=5000)
        return reply.outcome, (await client.status()).node

    def on_new_loops():
        return [asyncio.run(asyncio.wait_for(use(), 20)) for _ in range(3)]

    said = await asyncio.gather(*(asyncio.to_thread(on_new_loops) for _ in range(3)))
    assert said == [[("answer", "box")] * 3] * 3
    assert await use() == ("answer", "box")


async def test_a_refusal_at_once_still_lets_the_loop_run(silent):
    async with Client(silent, "token") as client:
        await client.ask(1, "08:10", "rain", deadline_ms=20)
        for _ in range(MAX_UNHEARD):
            client.submit(1, "08:10", "rain", lambda _: None)
        asyncio.get_running_loop().call_soon((turned := asyncio.Event()).set)
        assert (await client.ask(1, "08:10", "rain")).reason == "unavailable"
        assert turned.is_set()


async def test_a_callback_may_ask_again_at_each_refusal(silent):
    got, done = [], asyncio.Event()

    def again(reply=None):
        got.append(reply)
        if len(got) == 3000:
            return done.set()
        client.submit(1, "08:10", "rain", again, due=time.monotonic() - 1)

    async with Client(silent, "token") as client:
        again()
        await asyncio.wait_for(done.wait(), 20)


async def test_a_callback_that_is_cancelled_costs_no_other_question_its_reply(silent):
    failures = []
    asyncio.get_running_loop().set_exception_handler(lambda _, about: failures.append(about))

    def cancelled(_):
        raise asyncio.CancelledError

    async with Client(silent, "token") as client:
        client.submit(1, "08:10", "rain", cancelled, deadline_ms=100)
        reply = await asyncio.wait_for(client.ask(1, "08:10", "rain"), CONNECT_S - 1)
    assert (reply.reason, len(failures)) == ("unavailable", 1)


@pytest.mark.real_clock
def test_closing_a_blocking_client_ends_every_other_threads_call(silent):
    client, ended = BlockingClient(Client(silent, "token")), []

    def until_closed(call):
        try:
            while True:
                call()
        except Unavailable:
            ended.append(call)

    calls = [lambda: client.wait_until_ready(600), client.shared]
    calls += [lambda: client.ask(1, "08:10", "rain", deadline_ms=5)] * 6
    threads = [threading.Thread(target=until_closed, args=[c], daemon=True) for c in calls]
    for thread in threads:
        thread.start()
    time.sleep(0.1)
    client.close()
    for thread in threads:
        thread.join(3)
    assert len(ended) == len(calls)


@pytest.mark.real_clock
def test_a_blocking_call_that_a_signal_interrupts_has_ended_when_it_raises(silent):
    ended, caller = [], threading.get_ident()

    async def interrupted():
        try:
            while True:  # a signal that comes just before the caller's wait does not wake it
                signal.pthread_kill(caller, signal.SIGUSR1)
                await asyncio.sleep(0.05)
        finally:
            ended.append(True)

    def interrupt(*_):
        signal.signal(signal.SIGUSR1, lambda *_: None)
        raise InterruptedError

    before = signal.signal(signal.SIGUSR1, interrupt)
    try:
        with BlockingClient(Client(silent, "token")) as client:
            client._client._call = lambda *_, **__: interrupted()
            with pytest.raises(InterruptedError):
                client.control(share=True)
            assert ended
    finally:
        signal.signal(signal.SIGUSR1, before)


INTERRUPTED = """
    async def work():
        await asyncio.sleep(0.005)

    def interrupt(frame, event, _):
        global left
        if event == "c_return" and (left := left - 1) < 0:  # where a signal's handler may run
            raise KeyboardInterrupt

    runner = hivewise.BlockingClient(hivewise.Client(config, "token"))._runner()
    for left in range(60):
        try:
            sys.setprofile(interrupt)
            runner.wait(work)
            sys.setprofile(None)
        except KeyboardInterrupt:
            pass
        runner.wait(work)
    print("went on")
"""


@pytest.mark.long
async def test_an_interrupt_at_any_point_of_a_blocking_call_leaves_the_client_working(silent):
    assert await app(INTERRUPTED, silent) == ["went", "on"]


async def test_a_blocking_client_goes_through_a_generator_on_the_callers_thread(box):
    node, _ = box

    def work():
        def rows():
            threads.append(threading.current_thread())
            yield from trips(2)

        threads = []
        with BlockingClient(Client(node.api, node.token)) as client:
            assert client.observe(rows()).stored == 6
        assert threads == [threading.current_thread()]

    await asyncio.to_thread(work)


async def test_the_loop_runs_while_many_observations_are_written(box):
    _, client = box
    turns, seen = [0], set()

    async def count():
        while True:
            turns[0] += 1
            await asyncio.sleep(0)

    def rows():
        for _ in range(5000):
            seen.add(turns[0])
            yield trips(1, count=1)[0]
        yield object()

    counting = asyncio.create_task(count())
    with pytest.raises(BadRequest, match="cannot send"):
        await client.observe(rows())
    counting.cancel()
    assert len(seen) >= 5


async def test_calls_that_wait_for_the_store_hold_up_no_trip(box):
    node, client = box
    await answered(client)
    busy = asyncio.ensure_future(node.device.archive.call((free := threading.Event()).wait))
    try:
        rows = [trips(2, count=1)] * (CALLS_OF_A_KIND + 20)
        waiting = asyncio.gather(*map(client.observe, rows))
        await asyncio.sleep(0.1)
        trip = await client.trip([1], "08:10", "rain", deadline_ms=5000)
    finally:
        free.set()
    await busy, await waiting
    assert trip.legs[0].source == "answer"


async def test_a_long_call_is_cut_short_by_no_timer_but_its_own(box, monkeypatch):
    node, client = box
    monkeypatch.setattr(aiohttp.client, "DEFAULT_TIMEOUT", aiohttp.ClientTimeout(total=0.01))
    await client.close()
    busy = asyncio.ensure_future(node.device.archive.call(lambda: time.sleep(0.2)))
    assert await client.erase(segments=[1]) == 6
    await busy


async def test_a_client_follows_its_node_to_a_new_port_and_token(town):
    config = town.configure("box", api=f"{OWN_HOST}:0")
    process, client = await town.spawn(config)
    await client.observe(trips(1))
    await answered(client)
    process.send_signal(signal.SIGKILL)
    process.wait()
    (config.parent / "data/token").unlink()
    with pytest.raises(Unavailable, match="start the node"):
        Client.from_config(config)
    assert not (config.parent / "data/token").exists()
    with socket.create_server((OWN_HOST, int(client.url.rpartition(":")[2]))):
        await town.spawn(config)
        assert (await client.status()).observations == 6
        await answered(client)


async def test_an_app_that_has_forked_can_embed_its_node_again_on_the_same_ports(town):
    with socket.create_server((OWN_HOST, 0)) as spare:
        address = f"{OWN_HOST}:{spare.getsockname()[1]}"
    source = """
        import multiprocessing
        with hivewise.BlockingClient(hivewise.embed(config)) as node:
            pool = multiprocessing.get_context("fork").Pool(1)
            pool.apply(abs, [1])
        with pool, hivewise.BlockingClient(hivewise.embed(config)) as node:
            print(node.status().node)
    """
    assert await app(source, town.configure("box", api=address)) == ["box"]


async def test_a_client_looks_up_names_after_the_main_thread_has_returned(town, box):
    source = f"""
        def work():
            threading.main_thread().join()
            print(node.status().node, node.ask(2, "08:10", "rain", deadline_ms=5000).path[0])
        url = {box[0].api.replace("127.0.0.1", "localhost")!r}
        node = hivewise.BlockingClient(hivewise.Client(url, {box[0].token!r}))
        threading.Thread(target=work).start()
    """
    assert await app(source, "") == ["box", "box"]


async def test_a_question_goes_to_the_path_of_the_clients_url(town):
    lines = []

    async def serve(reader, writer):
        lines.append(await reader.readline())
        writer.close()

    async def heard():
        return lines

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as proxy:
        client = await town.client(
            f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}/north/", "token"
        )
        await client.ask(1, "08:10", "rain")
        assert await eventually(heard) == [b"GET /north/v1/stream HTTP/1.1\r\n"]


async def test_an_embedded_node_stores_after_the_main_thread_has_returned(town):
    source = """
        async def main():
            async with hivewise.embed(config) as node:
                started.set()
                while threading.main_thread().is_alive():
                    await asyncio.sleep(0.01)
                trip = {"segment": 1, "time": "2026-12-01T08:00", "weather": "rain", "seconds": 50}
                print((await node.observe([trip])).stored, (await node.control(share=False)).share)
        started = threading.Event()
        threading.Thread(target=asyncio.run, args=[main()]).start()
        started.wait()
    """
    assert await app(source, town.configure("box")) == ["1", "False"]


async def test_an_embedded_node_that_is_cancelled_as_it_leaves_still_closes_its_store(town):
    def stores():
        return {thread for thread in threading.enumerate() if thread.name.startswith("store")}

    async def use():
        async with embed(town.configure("box")):
            leaving.set()

    before, leaving = stores(), asyncio.Event()
    task = asyncio.create_task(use())
    await leaving.wait()
    while task.cancel():
        await asyncio.sleep(0)
    assert task.cancelled() and stores() <= before
