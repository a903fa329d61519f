"""A phone whose sockets the system took back. Shutting them down leaves them as useless."""

import socket
from contextlib import suppress

import pytest

from hivewise import Client
from hivewise.node.runtime.datagrams import open_socket, reopen_socket
from tests.client.town import answered, trips


async def test_woke_reopens_both_sockets_on_their_ports(town, box):
    node, client = await town.start("phone", seeds=(box[0].peer,))
    await answered(client)
    await box[1].observe(trips(2))
    await answered(box[1], 2)
    peering, for_peers = node.device.peering, node.device.driver._socket
    address = for_peers.getsockname()
    with suppress(OSError):  # Linux complains that it is not connected, but does it
        for_peers.shutdown(socket.SHUT_WR)
    assert (await client.ask(2, "08:10", "rain")).outcome == "refusal"
    peering.reopen_listeners[0].__self__.socket.shutdown(socket.SHUT_RD)
    for _ in range(2):  # the second time, they are sound
        await peering.notify("woke")
        async with Client(node.api, node.token) as later:
            assert (await answered(later, 2)).node == "box"
        assert for_peers.getsockname() == address


@pytest.mark.real_clock
def test_only_a_node_that_nobody_calls_takes_another_port_if_its_own_is_gone():
    with open_socket(("127.0.0.1", 0)) as sock, open_socket(("127.0.0.1", 0)) as other:
        with pytest.raises(OSError, match="in use"):
            reopen_socket(sock, other.getsockname(), called=True)
        reopen_socket(sock, other.getsockname(), called=False)
        sock.sendto(b"here", other.getsockname())
        other.settimeout(30)
        assert other.recvfrom(9) == (b"here", sock.getsockname())
