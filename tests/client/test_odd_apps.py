"""Apps that fork, or go on collecting, during a call, and an import before a reload."""

import asyncio
import datetime as dt
import multiprocessing
import time
from collections import deque
from contextlib import suppress

from hivewise import Client, Observation
from tests.client.test_commands import hivewise_command


async def test_a_forked_worker_keeps_no_abandoned_call_open():
    arrived, hung_up = asyncio.Event(), asyncio.Event()

    async def silent(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        arrived.set()
        await reader.read()
        hung_up.set()
        writer.close()

    async with await asyncio.start_server(silent, "127.0.0.1", 0) as server:
        client = Client(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", "token")
        call = asyncio.create_task(client.control(share=True))
        await arrived.wait()
        (
            worker := multiprocessing.get_context("fork").Process(target=time.sleep, args=(60,))
        ).start()
        try:
            call.cancel()
            with suppress(asyncio.CancelledError):
                await call
            await asyncio.wait_for(hung_up.wait(), 10)
        finally:
            worker.kill()
            worker.join()
            await client.close()


async def test_a_buffer_may_grow_while_it_is_sent(box):
    first = dt.datetime(2026, 1, 5, 8)
    buffer = deque(Observation(1, first + dt.timedelta(seconds=n), "rain", 60) for n in range(2500))
    sending = asyncio.create_task(box[1].observe(buffer))
    while not sending.done():
        await asyncio.sleep(0)
        buffer.append(buffer[0])
    assert sending.result().stored == 2500


async def test_a_bad_row_is_named_while_a_new_map_waits_for_its_reload(town, box):
    with (town.folder / "segments.csv").open("a") as file:
        file.write("101,101,102,10100,0,100,30\n")
    rows = [f"1,2027-01-04T08:1{n}:00,rain,{60_000 if n == 2 else 60}\n" for n in range(5)]
    (town.folder / "log.csv").write_text("segment,time,weather,seconds\n" + "".join(rows))
    result = await hivewise_command("observe log.csv --config box/node.toml")
    assert "4 stored" in result.stdout and "line 4: 60000 seconds" in result.stderr
