"""A drill's wires. Each node is known by a port here, where packets are delayed, lost or cut."""

import asyncio
import socket
from collections.abc import MutableSequence
from random import Random

HOST = "127.0.0.1"


def carry(ports: list[tuple[int, int, bool]], sides: MutableSequence[int], seed: int) -> None:
    """Runs for good. A node is (its own port, its port here, whether it is a phone)."""
    asyncio.run(_carry(ports, sides, Random(seed)))


async def _carry(
    ports: list[tuple[int, int, bool]], sides: MutableSequence[int], random: Random
) -> None:
    def arrive(packet: bytes, source: int, target: int) -> None:
        if sides[source] == sides[target]:
            fronts[source].sendto(packet, (HOST, ports[target][0]))

    def read(target: int) -> None:
        packet, (_, port) = fronts[target].recvfrom(65536)
        if (source := numbers.get(port)) is None:
            return
        phones = ports[source][2] + ports[target][2]
        delay_s = sum(0.01 + 0.01 * random.lognormvariate(0, 0.6) for _ in range(phones))
        if random.random() < 0.99**phones:
            loop.call_later(delay_s + 0.002 * (2 - phones), arrive, packet, source, target)

    loop, numbers = asyncio.get_running_loop(), {own: n for n, (own, _, _) in enumerate(ports)}
    fronts = [socket.socket(type=socket.SOCK_DGRAM) for _ in ports]
    for n, front in enumerate(fronts):
        front.bind((HOST, ports[n][1]))
        loop.add_reader(front, read, n)
    await asyncio.Event().wait()
