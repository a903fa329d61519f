"""Two nodes set up by the documented commands alone. One is then revoked."""

import asyncio
import shutil
import socket
import subprocess
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from bench.audit.city import HIVEWISE, OFFERED_WITHIN_S, hivewise
from bench.audit.letter import WITHDRAWN_WITHIN_S
from bench.audit.record import Record
from hivewise import Client

CONFIG = """
map = "../segments.csv"
time_zone = "Europe/Copenhagen"
today = "2027-01-04"
credentials = "."
data = "data"
seeds = {seeds}
kind = "{kind}"
bind = "{bind}"
"""
MAP = "segment,from_node,to_node,x,y,length_m,free_flow_s\n1,1,2,250,0,500,36\n2,2,3,750,0,500,36\n"


@asynccontextmanager
async def node(home: Path, **settings: object) -> AsyncIterator[Client]:
    authority, config = home.parent / "ca", home / "hivewise.toml"
    await asyncio.to_thread(hivewise, "ca", "request", home.name, home)
    await asyncio.to_thread(hivewise, "ca", "enrol", authority, home / "device.csr", home)
    config.write_text(CONFIG.format(**settings))
    with (home / "log").open("w") as log:
        process = subprocess.Popen([*HIVEWISE, "node", "--config", config], stderr=log)
    try:
        give_up_s = time.monotonic() + 60
        while not (home / "data/api-url").exists() and time.monotonic() < give_up_s:
            await asyncio.sleep(0.1)
        async with Client.from_config(config) as client:
            await client.wait_until_ready()
            yield client
    finally:
        process.kill()
        process.wait()


async def revocation(folder: Path, record: Record) -> None:
    async def heard() -> list[bool]:
        """Whether each gets the other's answer, and whether they are linked."""
        replies = [
            await client.ask(road, "08:10", "rain", deadline_ms=2000) for client, road in asks
        ]
        linked = "van" in (await fog.status()).neighbours
        return [*(reply.outcome == "answer" for reply in replies), linked]

    folder.mkdir()
    (folder / "segments.csv").write_text(MAP)
    await asyncio.to_thread(hivewise, "ca", "create", folder / "ca")
    with socket.socket(type=socket.SOCK_DGRAM) as free:
        free.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{free.getsockname()[1]}"
    async with (
        node(folder / "fog", kind="fog", bind=address, seeds=[]) as fog,
        node(folder / "van", kind="phone", bind="127.0.0.1:0", seeds=[address]) as van,
    ):
        trip = {"time": "2027-01-04T08:10:00", "weather": "rain", "seconds": 60}
        await fog.observe([trip | {"segment": 1}] * 3)
        await van.observe([trip | {"segment": 2}] * 3)
        asks = (van, 1), (fog, 2)
        await asyncio.sleep(OFFERED_WITHIN_S)
        before = await heard()
        record.expect("revocation: enrolled devices answer each other", all(before), before)
        await asyncio.to_thread(hivewise, "ca", "revoke", folder / "ca", "van")
        shutil.copy(folder / "ca/revoked.pem", folder / "fog")
        await fog.reload()
        await asyncio.sleep(WITHDRAWN_WITHIN_S)
        after = await heard()
        record.expect(
            "revocation: a revoked device neither asks nor answers", not any(after), after
        )
