"""A drill's wires. Each node is known by a port here, where packets are delayed, lost or cut."""

import asyncio
import os
import socket
from collections.abc import Sequence
from math import inf
from multiprocessing import get_context, parent_process
from multiprocessing.process import BaseProcess
from random import Random
from typing import NamedTuple

import uvloop

HOST = "127.0.0.1"
IDLE_S, PAGING_S, WAKING_S = 10.0, 1.28, 0.1
BOXES_A_PROCESS = 25


class Station(NamedTuple):
    own_port: int
    port_here: int
    phone: bool
    nat_s: float = inf
    """It hears only from those that it has sent to this recently."""


def start(
    stations: list[Station], cuts: Sequence[int], mobile: bool, seed: int
) -> list[BaseProcess]:
    """`cuts` counts those that stand on each way, in a row for each sender.

    Mobile links get one process, since radios and NATs remember packets of both directions.
    """
    fronts = [socket.socket(type=socket.SOCK_DGRAM) for _ in stations]
    for front, station in zip(fronts, stations, strict=True):
        front.bind((HOST, station.port_here))
    count = 1 if mobile else 1 + sum(not one.phone for one in stations) // BOXES_A_PROCESS
    shares = [(range(n, len(stations), count), Random(seed + n)) for n in range(count)]
    processes = [
        get_context("spawn").Process(target=_run, args=(stations, fronts, cuts, mobile, *share))
        for share in shares
    ]
    for process in processes:
        process.start()
    for front in fronts:
        front.close()
    return processes


def _run(*arguments: object) -> None:
    os.setsid()  # Linux shares processors out by session, and each node has its own
    uvloop.run(_carry(*arguments))


async def _carry(
    stations: list[Station],
    fronts: list[socket.socket],
    cuts: Sequence[int],
    mobile: bool,
    targets: range,
    random: Random,
) -> None:
    def radio_s(number: int, paged: bool) -> float:
        """How long a packet waits for a phone's radio."""
        if not (mobile and stations[number].phone):
            return 0.0
        now_s = loop.time()
        if now_s > used_s[number] + IDLE_S:
            awake_s[number] = inf
        if now_s < awake_s[number]:
            turn_s = paged * (-(now_s + number / 10) % PAGING_S)
            awake_s[number] = min(awake_s[number], now_s + turn_s + WAKING_S)
        used_s[number] = now_s
        return max(0.0, awake_s[number] - now_s)

    def arrive(packet: bytes, source: int, target: int) -> None:
        forgotten = loop.time() - sent_s.get((target, source), -inf) > stations[target].nat_s
        if not (forgotten or cuts[source * len(stations) + target]):
            address = HOST, stations[target].own_port
            if wait_s := radio_s(target, paged=True):
                loop.call_later(wait_s, fronts[source].sendto, packet, address)
            else:
                fronts[source].sendto(packet, address)

    def read(target: int) -> None:
        packet, (_, port) = fronts[target].recvfrom(65536)
        if (source := numbers.get(port)) is None:
            return
        sent_s[source, target] = loop.time()
        phones = stations[source].phone + stations[target].phone
        delay_s = sum(0.01 + 0.01 * random.lognormvariate(0, 0.6) for _ in range(phones))
        delay_s += 0.002 * (2 - phones) + radio_s(source, paged=False)
        if random.random() < 0.99**phones:
            loop.call_later(delay_s, arrive, packet, source, target)

    loop, numbers = asyncio.get_running_loop(), {s.own_port: n for n, s in enumerate(stations)}
    sent_s, used_s, awake_s = {}, [-inf] * len(stations), [inf] * len(stations)
    for target in targets:
        loop.add_reader(fronts[target], read, target)
    await asyncio.to_thread(parent_process().join)
