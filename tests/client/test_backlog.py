import time

from hivewise.node import pacer
from hivewise.node.driver import BATCH, Driver, open_socket
from hivewise.node.hooks import Hooks
from tests.client.town import eventually


async def test_a_node_does_not_nap_while_packets_wait(monkeypatch):
    received, napped_after, count, sleep = [], [], BATCH + 20, time.sleep
    monkeypatch.setattr(pacer.Pacer, "_sleep", lambda *_: napped_after.append(len(received)))
    monkeypatch.setattr(pacer, "SHORT_NAP_FROM", -1)
    sock = open_socket(("127.0.0.1", 0))
    driver = Driver(sock, Hooks())
    driver.pacer = pacer.Pacer()
    driver.attach(None, driver.agenda, lambda data, _: received.append(data))
    sleep(0.05)  # the kernel takes a moment to start stamping packets
    with open_socket(("127.0.0.1", 0)) as sender:
        for _ in range(count):
            sender.sendto(b"x", sock.getsockname())
    sleep(0.01)  # a fresh first packet would be taken to be alone

    async def napped():
        return napped_after

    await eventually(napped)
    driver.close()
    assert napped_after[0] == count
