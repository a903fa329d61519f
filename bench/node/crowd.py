"""A crowd dials one hub at once, while a linked peer pings it.  python -m bench.node.crowd

The hub is the real wire and driver in a process of its own, with an echo in place of routing.
Everything that it sends is held for a mobile round trip. Linux only.
"""

import argparse
import asyncio
import logging
import multiprocessing
import statistics
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import uvloop

from hivewise.links.agenda import Agenda
from hivewise.links.authority import Authority
from hivewise.links.handshake import MAX_ANSWERING
from hivewise.links.secure import SecureWire
from hivewise.node.hooks import Hooks
from hivewise.node.runtime.datagrams import open_socket
from hivewise.node.runtime.driver import Driver
from hivewise.node.runtime.reactor import clock
from hivewise.pki.certs import Credentials

ROUND_TRIP_S = 0.05
WORKERS = 2
PING_S = 0.002
LENGTH_S = 4.0
NO_ROUTER = SimpleNamespace(cork=lambda: None, uncork=lambda: None)


class End:
    """A wire on its own socket. It dials again after a failure, as routing would."""

    def __init__(self, credentials, sock=None, **options):
        self.driver, agenda = (
            Driver(sock or open_socket(("127.0.0.1", 0)), Hooks()),
            Agenda(clock()),
        )
        self.wire = SecureWire(credentials, agenda, self.send, **options)
        self.wire.listener = self
        self.driver.attach(NO_ROUTER, agenda, self.wire.receive)
        self.linked_at = asyncio.get_running_loop().create_future()
        self.waits_s = []

    def send(self, packet, address):
        self.driver.send(packet, address)

    def dial(self, address):
        with self.driver:
            self.wire.dial(address)

    dial_failed = dial

    def opened(self, session):
        self.session, session.receiver = session, self
        self.linked_at.set_result(time.time())

    def receive(self, payload):
        self.waits_s.append(time.time() - float(payload) - ROUND_TRIP_S)


class Hub(End):
    def send(self, packet, address):
        asyncio.get_running_loop().call_later(ROUND_TRIP_S, self.driver.send, packet, address)

    def opened(self, session):
        session.receiver = SimpleNamespace(receive=session.send)


def peak_kib():
    return int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0])


async def answer(credentials, sock, slots, at):
    Hub(credentials, sock, max_answering=slots)
    await asyncio.sleep(at - 0.1 - time.time())
    before_kib = peak_kib()
    await asyncio.sleep(2 * LENGTH_S)
    return (peak_kib() - before_kib) / 1024


async def dial(credentials, hub, count, at):
    ends = [End(credentials) for _ in range(count)]
    await asyncio.sleep(at - time.time())
    for end in ends:
        end.dial(hub)
    return [await end.linked_at - at for end in ends]


async def ping(credentials, hub, at):
    (end := End(credentials)).dial(hub)
    await end.linked_at
    await asyncio.sleep(at - time.time())
    while time.time() < at + LENGTH_S:
        end.session.send(str(time.time()).encode())
        await asyncio.sleep(PING_S)
    return end.waits_s


def spawn(job, *arguments):
    """Returns a function that waits for the result."""
    forking = multiprocessing.get_context("fork")
    results, result = forking.Pipe(duplex=False)
    forking.Process(target=lambda: result.send(uvloop.run(job(*arguments))), daemon=True).start()
    result.close()
    return results.recv


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phones", type=int, default=1000)
    parser.add_argument("--slots", type=int, default=MAX_ANSWERING)
    given = parser.parse_args()
    logging.disable()  # the crowd shares one key, which the hub would report as cloned
    with tempfile.TemporaryDirectory() as scratch:
        Authority.create(Path(scratch, "ca")).provision(
            "device", Path(scratch, "device"), role="fog"
        )
        credentials = Credentials.load(Path(scratch, "device"))
    sock, at = open_socket(("127.0.0.1", 0)), time.time() + 2
    hub = sock.getsockname()
    # A fork does not inherit a node's socket, but it does a copy.
    growth_mib = spawn(answer, credentials, sock.dup(), given.slots, at)
    crowds = [spawn(dial, credentials, hub, given.phones // WORKERS, at) for _ in range(WORKERS)]
    pings_s = uvloop.run(ping(credentials, hub, at))
    links_s = [wait_s for crowd in crowds for wait_s in crowd()]
    print(
        f"linked: median {statistics.median(links_s):.2f} s, last {max(links_s):.2f} s; "
        f"pings: longest extra wait {max(pings_s) * 1000:.0f} ms, "
        f"{sum(wait_s > 0.05 for wait_s in pings_s)} of {len(pings_s)} over 50 ms; "
        f"the hub grew by {growth_mib():.1f} MiB"
    )


if __name__ == "__main__":
    main()
