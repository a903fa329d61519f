"""The centre's processes: a cluster of NATS servers, and the shards of the directory.

The centre's link to the city is a fog box's. As in the lab, the busier end holds what crosses a
link, in both directions: here the directory does, so a phone needs no timer for each message.
"""

import asyncio
import ctypes
import gc
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from multiprocessing import get_context
from multiprocessing.synchronize import Event
from random import random
from typing import Final

from bench.rivals.base import Machines
from bench.rivals.central import messages as m
from bench.rivals.central.connection import Connect
from bench.rivals.central.device import Device
from bench.rivals.deposits import DepositTable
from hivewise.lab.citylinks import LOST, delay_s
from hivewise.links.agenda import Agenda
from hivewise.links.wire import Address
from hivewise.model.context import context_of
from hivewise.node.runtime import loop
from hivewise.routing.interface import Kind, RouterFactory

TICK_S: Final = 0.004
LOSS_PROBE_S: Final = 0.09
"""Two round trips between a phone and the centre: TCP's shortest wait before it sends again."""
START_S: Final = 60.0
_PR_SET_PDEATHSIG: Final = 1


def find_server() -> str | None:
    return shutil.which("nats-server") or shutil.which("nats-server", path="/usr/sbin")


def tcp_delay_s(kind: Kind) -> float:
    """One way between a device and the centre. A lost segment holds up no later one."""
    waited_s = 0.0
    while (crossing_s := delay_s(kind, "fog", random)) == LOST:
        waited_s += LOSS_PROBE_S
    return waited_s + crossing_s


class _Shard:
    def __init__(self, connect: Connect, address: Address, number: int) -> None:
        self._agenda = Agenda(time.time())
        self._table = DepositTable()
        self._connection = connect(address, [m.shard_subject(number)], self._receive)

    def _receive(self, subject: str, reply_to: str, body: bytes) -> None:
        message = m.decode_upward(body)
        due = time.time() + tcp_delay_s(message.kind)
        if isinstance(message, m.Deposits):
            self._agenda.at(due, partial(self._table.update, message.deposits))
            return
        best = self._table.best
        replies = [(q.id, best.get(context_of(q.segment, q.slot))) for q in message.questions]
        publish = partial(self._connection.publish, reply_to, m.encode(replies))
        self._agenda.at(due + tcp_delay_s(message.kind), publish)

    async def serve(self, ready: Event) -> None:
        while not self._connection.open:
            await asyncio.sleep(0.05)
        ready.set()
        while True:
            await asyncio.sleep(TICK_S)
            self._agenda.run(time.time() + TICK_S / 2)  # rounds each delay to the nearest tick
            self._connection.flush()


def _run_shard(connect: Connect, address: Address, number: int, ready: Event) -> None:
    async def serve() -> None:
        await _Shard(connect, address, number).serve(ready)

    _die_with_parent()
    os.setsid()  # scheduled apart from the crowd of phones, as fog boxes are
    gc.disable()  # it makes no cycles, and a pass over every offer would stall it
    loop.run(serve())


def _die_with_parent() -> None:
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def _wait_for_server(address: Address) -> None:
    until = time.monotonic() + START_S
    while time.monotonic() < until:
        with suppress(ConnectionRefusedError), socket.create_connection(address):
            return
        time.sleep(0.05)
    raise RuntimeError(f"nats-server did not start on port {address[1]}")


def _start_server(addresses: list[Address], own: int) -> subprocess.Popen[bytes]:
    host, port = addresses[own]
    command = [find_server() or "nats-server", "--addr", host, "--port", str(port)]
    if len(addresses) > 1:
        routes = [f"nats://{host}:{port + 1}" for host, port in addresses]
        command += ["--cluster_name", "centre", "--cluster", routes.pop(own)]
        command += ["--routes", ",".join(routes)]
    return subprocess.Popen(
        command, stderr=subprocess.DEVNULL, start_new_session=True, preexec_fn=_die_with_parent
    )


@contextmanager
def centre(
    connect: Connect, machines: Machines, servers: int, shards: int
) -> Iterator[tuple[RouterFactory, list[int]]]:
    """Runs this machine's share. Yields the router for every device, and the process ids."""
    hosts, own, first_port = machines
    addresses = [(socket.gethostbyname(hosts[n]), first_port + 2 * n) for n in range(servers)]
    with ExitStack() as stack:
        address, spawn, pids = addresses[own % servers], get_context("spawn"), []
        if own < servers:
            server = _start_server(addresses, own)
            stack.callback(server.wait)
            stack.callback(server.kill)
            pids.append(server.pid)
        _wait_for_server(address)
        readies = {number: spawn.Event() for number in range(own, shards, len(hosts))}
        for number, ready in readies.items():
            shard = spawn.Process(target=_run_shard, args=(connect, address, number, ready))
            shard.start()
            stack.callback(shard.join)
            stack.callback(shard.kill)
            pids.append(shard.pid)
        if not all(ready.wait(START_S) for ready in readies.values()):
            raise RuntimeError(f"the directory could not reach the NATS server at {address}")
        yield partial(Device, connect=connect, servers=addresses, shards=shards), pids
