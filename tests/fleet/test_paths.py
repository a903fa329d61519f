"""If either UDP or TCP can carry it, a phone's erase arrives."""

import asyncio
from dataclasses import dataclass
from math import inf
from random import Random

import pytest

from hivewise.node.config import load_config
from hivewise.node.hooks import Hooks
from hivewise.node.runtime import tcp
from hivewise.node.runtime.assembly import serve
from tests.client.town import OWN_HOST, answered, confirmed, eventually, trips
from tests.fleet.test_tcp import free_port

pytestmark = pytest.mark.long

ROADS = range(2, 40)


@dataclass
class Way:
    """Between a phone and its box. The sizes are of the largest UDP packets that pass."""

    most_up: float = inf
    most_down: float = inf
    carries_tcp: bool = True
    round_trip_s: float = 0.0

    @classmethod
    def draw(cls, seed):
        random = Random(seed)
        size = random.randint(500, 1100)
        up, down = [(inf, inf), (0, 0), (size, inf), (inf, size), (inf, 0), (size, size)][seed % 6]
        return cls(up, down, min(up, down) < inf, random.choice([0.02, 0.3, 1.2]))


class Network(Hooks):
    """At the box."""

    way = Way()

    def wrap(self, send, receive, turn):
        def carry(most, data, address, deliver):
            if self.way.carries_tcp if address[1] >= tcp.CALLER else len(data) <= most:
                asyncio.get_running_loop().call_later(self.way.round_trip_s / 2, deliver)

        def leave(data, to):
            carry(self.way.most_down, data, to, lambda: send(data, to))

        def arrive(data, by, at):
            later = at + self.way.round_trip_s / 2
            carry(self.way.most_up, data, by, lambda: receive(data, by, later))

        return leave, arrive


@pytest.mark.parametrize("seed", range(12))
async def test_an_erase_arrives_by_whichever_path_works(town, monkeypatch, seed):
    port, network, loop = free_port(), Network(), asyncio.get_running_loop()
    config = load_config(town.configure("box", bind=f"{OWN_HOST}:0", tcp_port=port))
    box = await town.closing.enter_async_context(serve(config, hooks=network))
    owner, connect = await town.client(box.api, box.token), loop.create_connection

    async def connect_slowly(protocol, *to, **more):
        await asyncio.sleep(network.way.round_trip_s * (to[1:] == (port,)))
        return await connect(protocol, *to, **more)

    async def is_gone():
        return (await owner.ask(2, "08:10", "rain")).outcome == "refusal"

    monkeypatch.setattr(loop, "create_connection", connect_slowly)
    await owner.init()
    seeds = f"{OWN_HOST}:{free_port()}", box.peer  # the first is dead
    _, phone = await town.start("phone", seeds=seeds, tcp_port=port, made_up_trips=True)
    await phone.observe(trips(2))
    await answered(owner, 2)
    network.way = Way.draw(seed) if seed < 6 else Way(0, 0, False)  # or it is offline at first
    await phone.observe([t for road in ROADS[1:] for h in (7, 8, 9) for t in trips(road, hour=h)])
    await phone.erase(segments=[2])
    network.way = Way.draw(seed)
    await eventually(is_gone)
    await confirmed(phone)
    assert (await answered(owner, ROADS[-1])).deposited
