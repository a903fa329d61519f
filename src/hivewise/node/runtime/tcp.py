"""Carries a phone's packets over TCP where its network blocks UDP: see journal/tcp.md.

They are the same encrypted packets, each after its length and its sender's clock. A phone has a
connection to each box that it sends to, so it reaches the same boxes as over UDP, and no box relays
for it. To the layers above a connection is only another path, on which packets may be lost.
fallback.py has the phone's end.
"""

import asyncio
import resource
import socket
import struct
from collections import OrderedDict, deque
from collections.abc import Callable
from math import inf
from typing import Final, cast

from hivewise.api.forks import keep_from_children
from hivewise.links.link import DEAD_S
from hivewise.links.session import AnyAddress
from hivewise.links.wire import DIAL_TIMEOUT_S, MAX_PACKET
from hivewise.node.runtime.syscalls import clock

IDLE_S: Final = 90.0
"""A phone with deposits checks in each minute, and so keeps its connection."""
MOST_CALLERS: Final = 4096
QUEUE_BYTES: Final = 1 << 16
"""Packets beyond this are dropped, as a full link would drop them."""
CALLER: Final = 1 << 16
"""Added to a TCP caller's port, so that it is not taken for a UDP caller behind the same NAT."""
LATE_S: Final = 1.5
"""A packet that has taken so much longer than the last is dropped. TCP delivers what was sent
before a cut or a freeze, and the router would take that for news."""
_DRIFT: Final = 0.001
"""More than two clocks drift apart in a second."""
_HEAD: Final = struct.Struct("!Hd")
"""The packet's bytes, and the seconds since its sender opened the connection."""

Deliver = Callable[[list[bytes], AnyAddress], None]


class Connection(asyncio.Protocol):
    def __init__(self, owner: "Tcp", address: AnyAddress | None = None) -> None:
        self.opening: list[asyncio.Task[None]] = []
        self.heard_at = self._opened_at = clock()
        self.has_answered, self.round_trip_s = False, inf
        """The latter is how long it took to open."""
        self._owner, self._address = owner, address
        self._transport: asyncio.Transport | None = None
        self._unsent: deque[tuple[float, bytes]] = deque(maxlen=QUEUE_BYTES // MAX_PACKET)
        self._unread = b""
        self._least_delay_s = self._last_delay_s = inf
        """Of the packets that were taken. They include the difference between the two clocks."""
        self._timer = asyncio.get_running_loop().call_later(IDLE_S, self._close_if_idle)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport, now = cast(asyncio.Transport, transport), clock()
        transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._transport.write(b"".join([one for at, one in self._unsent if now < at + LATE_S]))
        self._unsent.clear()
        if self._address is None:
            if (peer := transport.get_extra_info("peername")) is None:  # it has hung up already
                return self.close()
            self._address = peer[0].removeprefix("::ffff:"), peer[1] + CALLER
            self._owner.add(self._address, self)
        else:  # the box's clock starts about now, so even its first packet can be judged
            self.round_trip_s = min(now - self._opened_at, DIAL_TIMEOUT_S)
            self._least_delay_s = self._last_delay_s = now + self.round_trip_s

    def send(self, data: bytes) -> None:
        framed = _HEAD.pack(len(data), clock() - self._opened_at) + data
        transport = self._transport
        if transport is None:
            self._unsent.append((clock(), framed))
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
            if self._is_timely(now - sent_s, now):
                packets.append(data[end - size : end])
            at = end
        self._unread = data[at:]
        if packets and self._address is not None:
            self.has_answered = True
            self._owner.received(packets, self._address)

    def _is_timely(self, delay_s: float, now: float) -> bool:
        """A slow link's queue grows a packet at a time, and would deliver as late over UDP."""
        drift_s, self.heard_at = _DRIFT * (now - self.heard_at), now
        self._least_delay_s = min(self._least_delay_s + drift_s, delay_s)
        usual_s = max(self._last_delay_s, self._least_delay_s)
        if is_timely := delay_s < min(usual_s + LATE_S, self._least_delay_s + DEAD_S):
            self._last_delay_s = delay_s
        return is_timely

    def connection_lost(self, error: Exception | None) -> None:
        self.close()

    def close(self) -> None:
        self._timer.cancel()
        for task in self.opening:
            task.cancel()
        if self._transport is not None:
            self._transport.abort()
        if self._address is not None and self._owner.open.get(self._address) is self:
            del self._owner.open[self._address]

    def _close_if_idle(self) -> None:
        if (left_s := self.heard_at + IDLE_S - clock()) <= 0:
            return self.close()
        self._timer = asyncio.get_running_loop().call_later(left_s, self._close_if_idle)


class Tcp:
    def __init__(self, deliver: Deliver, most: int) -> None:
        self.open: OrderedDict[AnyAddress, Connection] = OrderedDict()
        """The one that has been silent longest is first, and gives way to a new one."""
        self._deliver, self._most = deliver, most

    def takes(self, data: bytes, address: AnyAddress) -> bool:
        """If not, the packet is for UDP."""
        raise NotImplementedError

    def add(self, address: AnyAddress, connection: Connection) -> None:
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
        return await asyncio.get_running_loop().create_server(lambda: Connection(self), sock=sock)

    def takes(self, data: bytes, address: AnyAddress) -> bool:
        if address[1] < CALLER:
            return False
        if (connection := self.open.get(address)) is not None:
            connection.send(data)
        return True
