"""Carries a phone's packets over TCP where its network blocks UDP: see journal/tcp.md.

They are the same encrypted packets, each after its length and its sender's clock. A phone has a
connection to each box that it sends to, so it reaches the same boxes as over UDP, and no box relays
for it. To the layers above a connection is only another path, on which packets may be lost.
"""

import asyncio
import resource
import secrets
import socket
import struct
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress
from math import inf
from typing import Final, cast

from hivewise.api.forks import keep_from_children
from hivewise.links.handshake import ID_BYTES, is_call, knock
from hivewise.links.session import AnyAddress
from hivewise.links.wire import DIAL_TIMEOUT_S, MAX_PACKET, Address, halves
from hivewise.node.runtime.nat64 import Gateway
from hivewise.node.runtime.syscalls import clock

BLOCKED_S: Final = 0.3
"""UDP counts as blocked once calls have gone so long with no packet from anyone. That is two
round trips of a waking radio. A wrong guess costs a connection, and the next probe ends it."""
PROBE_S: Final = 0.2
"""Meanwhile a phone that is sending knocks over UDP this often."""
CONNECT_S: Final = 1.0
"""For each of a box's hosts."""
IDLE_S: Final = 90.0
"""A phone with deposits checks in each minute, and so keeps its connection."""
MOST_DIALLED: Final = 128
"""A whole roster of boxes, and the phone's homes."""
MOST_CALLERS: Final = 4096
QUEUE_BYTES: Final = 1 << 16
"""Packets beyond this are dropped, as a full link would drop them."""
CALLER: Final = 1 << 16
"""Added to a TCP caller's port, so that it is not taken for a UDP caller behind the same NAT."""
LATE_S: Final = 1.5
"""A packet that has taken so much longer than the quickest is dropped. TCP delivers what was sent
before a cut or a freeze, and the router would take that for news."""
_DRIFT: Final = 0.001
"""More than two clocks drift apart in a second."""
_HEAD: Final = struct.Struct("!Hd")
"""The packet's bytes, and the seconds since its sender opened the connection."""

Deliver = Callable[[list[bytes], AnyAddress], None]


class Silence:
    """Of calls, since a running hub answers each. Other packets may rightly get no reply."""

    def __init__(self) -> None:
        self._calls, self._since = 0, 0.0

    def called(self) -> None:
        self._since = self._since if self._calls else clock()
        self._calls += 1

    def end(self) -> None:
        self._calls = 0

    @property
    def seconds(self) -> float:
        """One call may be lost anywhere, so it takes two."""
        return clock() - self._since if self._calls > 1 else 0.0


class _Connection(asyncio.Protocol):
    def __init__(self, owner: "Tcp", address: AnyAddress | None = None) -> None:
        self.silence = Silence()
        self.opening: asyncio.Task[None] | None = None
        self._owner, self._address = owner, address
        self._transport: asyncio.Transport | None = None
        self._unsent, self._unread = bytearray(), b""
        self._heard_at = self._opened_at = clock()
        self._least_delay_s = inf
        """It includes the difference between the two ends' clocks."""
        self._timer = asyncio.get_running_loop().call_later(IDLE_S, self._close_if_idle)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._transport.write(bytes(self._unsent))
        self._unsent.clear()
        if self._address is None:
            if (peer := transport.get_extra_info("peername")) is None:  # it has hung up already
                return self.close()
            self._address = peer[0].removeprefix("::ffff:"), peer[1] + CALLER
            self._owner.add(self._address, self)
        else:  # the box's clock starts about now, so even its first packet can be judged
            self._least_delay_s = clock()

    def send(self, data: bytes) -> None:
        if is_call(data):
            self.silence.called()
        framed = _HEAD.pack(len(data), clock() - self._opened_at) + data
        transport = self._transport
        if transport is None:
            if len(self._unsent) < QUEUE_BYTES:
                self._unsent += framed
        elif transport.get_write_buffer_size() < QUEUE_BYTES and not transport.is_closing():
            transport.write(framed)

    def data_received(self, data: bytes) -> None:
        data, at, packets, now = self._unread + data, 0, [], clock()
        while len(data) >= at + _HEAD.size:
            size, sent_s = _HEAD.unpack_from(data, at)
            if not 0 < size <= MAX_PACKET:  # as from a browser
                return self.close()
            if len(data) < (end := at + _HEAD.size + size):
                break
            drifted_s = self._least_delay_s + _DRIFT * (now - self._heard_at)
            self._least_delay_s, self._heard_at = min(drifted_s, now - sent_s), now
            if now - sent_s < self._least_delay_s + LATE_S:
                packets.append(data[end - size : end])
            at = end
        self._unread = data[at:]
        if packets and self._address is not None:
            self.silence.end()
            self._owner.received(packets, self._address)

    def connection_lost(self, error: Exception | None) -> None:
        self.close()

    def close(self) -> None:
        self._timer.cancel()
        if self.opening is not None:
            self.opening.cancel()
        if self._transport is not None:
            self._transport.abort()
        if self._address is not None and self._owner.open.get(self._address) is self:
            del self._owner.open[self._address]

    def _close_if_idle(self) -> None:
        if (left_s := self._heard_at + IDLE_S - clock()) <= 0:
            return self.close()
        self._timer = asyncio.get_running_loop().call_later(left_s, self._close_if_idle)


class Tcp:
    def __init__(self, deliver: Deliver, most: int) -> None:
        self.open: OrderedDict[AnyAddress, _Connection] = OrderedDict()
        """The one that has been silent longest is first, and gives way to a new one."""
        self._deliver, self._most = deliver, most

    def takes(self, data: bytes, address: AnyAddress) -> bool:
        """If not, the packet is for UDP."""
        raise NotImplementedError

    def add(self, address: AnyAddress, connection: _Connection) -> None:
        if len(self.open) >= self._most:
            next(iter(self.open.values())).close()
        self.open[address] = connection

    def received(self, packets: list[bytes], address: AnyAddress) -> None:
        if address in self.open:
            self.open.move_to_end(address)
            self._deliver(packets, address)

    def hang_up(self) -> None:
        for connection in list(self.open.values()):
            connection.close()


class Callers(Tcp):
    """A box's end."""

    def __init__(self, deliver: Deliver) -> None:
        files = resource.getrlimit(resource.RLIMIT_NOFILE)[0]  # HTTP may take two thirds of them
        super().__init__(deliver, MOST_CALLERS if files < 0 else min(MOST_CALLERS, files // 6))

    async def listen(self, host: str, port: int) -> asyncio.Server:
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        sock = socket.create_server((host, port), family=family, dualstack_ipv6=host == "::")
        keep_from_children(sock)
        return await asyncio.get_running_loop().create_server(lambda: _Connection(self), sock=sock)

    def takes(self, data: bytes, address: AnyAddress) -> bool:
        if address[1] < CALLER:
            return False
        if (connection := self.open.get(address)) is not None:
            connection.send(data)
        return True


class Fallback(Tcp):
    """A phone's end. The router goes on knowing each box by its UDP address."""

    def __init__(
        self,
        deliver: Deliver,
        port: int,
        udp: Silence,
        send_udp: Callable[[bytes, AnyAddress], None],
        gateway: Gateway,
    ) -> None:
        super().__init__(deliver, MOST_DIALLED)
        self._port, self._udp, self._send_udp, self._gateway = port, udp, send_udp, gateway
        self._probed_at = -inf

    def takes(self, data: bytes, address: AnyAddress) -> bool:
        if self._udp.seconds < BLOCKED_S:
            return False
        if clock() > self._probed_at + PROBE_S:
            self._probed_at = clock()
            self._send_udp(knock(secrets.token_bytes(ID_BYTES)), address)
        connection = self.open.get(address)
        # A NAT may have forgotten it, and TCP would go on resending for minutes.
        if connection is not None and connection.silence.seconds > DIAL_TIMEOUT_S:
            connection.close()
        if address not in self.open:
            self.add(address, fresh := _Connection(self, address))
            fresh.opening = asyncio.create_task(self._connect(fresh, (address[0], address[1])))
        self.open[address].send(data)
        return True

    async def _connect(self, connection: _Connection, address: Address) -> None:
        hosts = [host for host, _ in halves(address)]
        if ":" not in hosts[-1] and (written := self._gateway.known_host_for(hosts[0])):
            hosts.append(written)
        for host in hosts:
            with suppress(OSError):
                async with asyncio.timeout(CONNECT_S):
                    loop = asyncio.get_running_loop()
                    await loop.create_connection(lambda: connection, host, self._port)
                return
        connection.close()
