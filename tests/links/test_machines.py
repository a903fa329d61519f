"""What a real machine does to a node: it sleeps, loses an uplink, or loses a LAN."""

import asyncio
import socket
import sys
from collections import Counter

import pytest

from hivewise.links.handshake import knock
from hivewise.node.runtime import datagrams, loop, reactor
from hivewise.node.runtime.datagrams import Datagrams, open_socket
from tests.client.test_packets import receive

linux = pytest.mark.skipif(sys.platform != "linux", reason="it rests on Linux's sockets")


@pytest.mark.source
@pytest.mark.parametrize("run", [asyncio.run, loop.run])
def test_an_alarm_that_fell_due_during_sleep_rings_with_no_input(monkeypatch, run):
    """Sleep moves the node's clock, but not the one by which the system waits."""
    real, reads = reactor.clock, []
    monkeypatch.setattr(reactor, "LOOK_EVERY_S", 0.01, raising=False)

    async def main():
        rung = asyncio.Event()
        alarm = reactor.of_this_loop().alarm(lambda _: rung.set())
        alarm.set(real() + 600, real())
        began = real()
        monkeypatch.setattr(reactor, "clock", lambda: real() + 600 * (real() > began + 0.3))
        timer = asyncio.get_running_loop().call_later(20, reads.append, "only the test woke it")
        waiting = asyncio.create_task(rung.wait())
        await asyncio.wait([waiting], timeout=21)
        timer.cancel()
        return real() - began

    assert run(main()) < 19 and not reads


@pytest.mark.real_clock
@linux
def test_a_call_leaves_from_the_address_that_the_system_chooses():
    with open_socket(("0.0.0.0", 0)) as box, open_socket(("127.0.0.1", 0)) as peer:
        batches, inbox = Datagrams(box, Counter()), Datagrams(peer, Counter())
        peer.sendto(b"hello", ("127.0.0.2", box.getsockname()[1]))
        receive(box, batches, 1)

        def source_of(data):
            batches.queue(data, peer.getsockname())
            batches.flush()
            return receive(peer, inbox, 1)[0][1][0]

        assert [source_of(each) for each in (knock(bytes(8)), b"reply")] == [
            "127.0.0.1",
            "127.0.0.2",
        ]
        batches.network_changed()
        assert source_of(b"reply") == "127.0.0.1"


@pytest.mark.real_clock
@linux
@pytest.mark.source
def test_dead_neighbours_leave_room_in_the_send_buffer(monkeypatch):
    """As in Linux, packets to a dead LAN stay in the buffer, and a full one refuses all."""
    held, sent = [], []

    def send(_, batch):
        failed = []
        for datagram in batch:
            if 1000 * len(held) >= box.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF):
                failed.append(datagram)
            else:
                (held if datagram[1][0] == "dead" else sent).append(datagram)
        return failed

    monkeypatch.setattr(datagrams, "_send", send)
    monkeypatch.setattr(datagrams.Reserve, "is_needed", lambda _: True)
    monkeypatch.setattr(datagrams, "clock", lambda: 0.0, raising=False)
    with open_socket(("127.0.0.1", 0)) as box, open_socket(("127.0.0.1", 0)) as rider:
        box.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 50_000)
        batches = Datagrams(box, Counter())
        for _ in range(50):
            rider.sendto(b"question", box.getsockname())
            receive(box, batches, 1)
            for port in range(20):
                batches.queue(b"resend", ("dead", port))
            batches.queue(b"answer", rider.getsockname())
            batches.flush()
        batches.queue(b"ask", ("idle", 1))
        batches.flush()
        assert box.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) == 100_000
    assert [each[0] for each in sent] == [b"answer"] * 50 + [b"ask"]
