"""A few real nodes on loopback, in this process or in their own."""

import asyncio
import datetime as dt
import os
import subprocess
import sys
import time
from contextlib import AsyncExitStack

import aiohttp

from hivewise import Client, Observation
from hivewise.links.authority import Authority
from hivewise.node.config import Config, load_config, write_config
from hivewise.node.runtime.assembly import serve

MONDAY = dt.date(2027, 1, 4)
FREE_FLOW_S = 30
ASK = "/v1/ask?segment=1&time=08:10&weather=rain"
OWN_HOST = "127.{}.{}.{}".format(*(os.getpid() + (8 << 16)).to_bytes(3))
"""For a port that is chosen ahead, or used again: on 127.0.0.1 another test may take it."""
if sys.platform != "linux":
    OWN_HOST = "127.0.0.1"


def trips(segment, seconds=60.0, hour=8, weather="rain", count=6):
    """Enough to publish a context whose typical time is close to `seconds`."""
    return [
        Observation(
            segment,
            dt.datetime.combine(MONDAY, dt.time(hour, minute)),
            weather,
            seconds * (1 + (minute % 3 - 1) / 50),
            f"{segment}-{hour}-{weather}-{minute}",
        )
        for minute in range(count)
    ]


async def eventually(check, within_s=30):
    """The first true result of an async check."""
    end = time.monotonic() + within_s
    while not (result := await check()):
        assert time.monotonic() < end, "it never came true"
        await asyncio.sleep(0.05)
    return result


async def answered(client, segment=1):
    async def check():
        reply = await client.ask(segment, "08:10", "rain", deadline_ms=2000)
        return reply.outcome == "answer" and reply

    return await eventually(check)


async def confirmed(phone):
    """Until the keepers have all its changes."""

    async def check():
        return (await phone.status()).shared_until is None

    await eventually(check)


async def rest(node):
    """An idle phone forgets its links without a word, as it does after a long freeze."""

    async def is_idle():
        return node.device.status().settled and parts.depositing.due_at > parts.host.agenda.now

    parts = node.device.desk.router.parts
    await eventually(is_idle)
    with node.device.driver:
        for link in list(parts.links.all.values()):
            link.heard_at -= 3600
            parts.links.endpoint.drop(link)


class Town:
    """Segments 1 to 100 lie in a row, 100 m apart."""

    def __init__(self, folder):
        self.folder = folder
        self.closing = AsyncExitStack()
        self.authority = Authority.create(folder / "authority")
        rows = [f"{n},{n},{n + 1},{n * 100},0,100,{FREE_FLOW_S}\n" for n in range(1, 101)]
        header = "segment,from_node,to_node,x,y,length_m,free_flow_s\n"
        (folder / "segments.csv").write_text(header + "".join(rows))

    def configure(self, name, **settings):
        """A fog box that founds a network, unless it is given seeds."""
        home = self.folder / name
        defaults = {
            "map": self.folder / "segments.csv",
            "time_zone": "Europe/Copenhagen",
            "today": MONDAY,
            "seeds": (),
            "credentials": home / "credentials",
            "data": home / "data",
            "kind": "phone" if settings.get("seeds") else "fog",
            "bind": "127.0.0.1:0",
            "lease_ms": 0,
        }
        config = Config(**defaults | settings)
        if not home.exists():
            role = "fog" if config.kind == "fog" else "relay" if config.advertise else "phone"
            self.authority.provision(name, home / "credentials", role=role)
        write_config(config, home / "node.toml")
        return home / "node.toml"

    async def start(self, name, **settings):
        node = await self.closing.enter_async_context(
            serve(load_config(self.configure(name, **settings)))
        )
        return node, await self.client(node.api, node.token)

    async def client(self, *args, **named):
        return await self.closing.enter_async_context(Client(*args, **named))

    async def spawn(self, config, python=sys.executable):
        """`hivewise node` in a process of its own, once its API answers."""
        with (config.parent / "log").open("w") as log:
            command = [python, "-m", "hivewise", "node", "--config", config]
            process = subprocess.Popen(command, stderr=log)
        self.closing.callback(process.wait)
        self.closing.callback(process.kill)

        async def up():
            assert process.poll() is None, (config.parent / "log").read_text()
            return " is up" in (config.parent / "log").read_text()

        await eventually(up)
        return process, await self.closing.enter_async_context(Client.from_config(config))


async def http(url, method="GET", token=None, headers=None, **named):
    """The status, and the body as JSON or text."""
    headers = (headers or {}) | ({"Authorization": f"Bearer {token}"} if token else {})
    async with aiohttp.request(method, url, headers=headers, **named) as response:
        is_json = response.content_type == "application/json"
        return response.status, await (response.json() if is_json else response.text())
