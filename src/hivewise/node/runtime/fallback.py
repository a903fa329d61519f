"""A phone's choice between UDP and TCP, which it makes for each address: see journal/tcp.md.

UDP is in doubt while calls go unanswered there, or while it drops large packets. Packets then go
by both paths, and skip UDP only while that address is answering over TCP. So a wrong doubt costs a
connection, and never a packet. The router goes on knowing each box by its UDP address.
"""

import asyncio
import secrets
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress
from math import inf
from typing import Final

from hivewise.links.handshake import HEADER_BYTES, ID_BYTES, Kind, is_call, knock, packet
from hivewise.links.link import DEAD_S
from hivewise.links.session import AnyAddress
from hivewise.links.wire import DIAL_TIMEOUT_S, MAX_PACKET, halves
from hivewise.node.runtime.nat64 import Gateway
from hivewise.node.runtime.syscalls import clock
from hivewise.node.runtime.tcp import Connection, Deliver, Tcp

BLOCKED_S: Final = 0.3
"""Calls that go unanswered for so long put a path in doubt: two round trips of a waking radio."""
PROBE_S: Final = 0.2
"""Meanwhile a phone that is sending knocks over UDP this often."""
FORGOTTEN_S: Final = 15.0
"""A firewall may have forgotten a connection that has been quiet for so long."""
MOST_DIALLED: Final = 128
"""A whole roster of boxes, and the phone's homes."""
_NEXT_HOST_S: Final = 0.25


class Silence:
    """Of calls, since a running hub answers each. Other packets may rightly get no reply."""

    def __init__(self) -> None:
        self.since, self.last_at = inf, -inf

    def called(self) -> None:
        self.last_at = clock()
        self.since = min(self.since, self.last_at)

    def end(self) -> None:
        self.since = inf

    @property
    def seconds(self) -> float:
        """One call may be lost anywhere, so it takes two."""
        return clock() - self.since if self.last_at > self.since else 0.0

    @property
    def is_long(self) -> bool:
        """Only up to the last call, since a phone that rests hears nothing."""
        return self.last_at - self.since >= BLOCKED_S


class _Paths:
    """What is known of the ways to one address."""

    def __init__(self) -> None:
        self.udp, self.large, self.tcp = Silence(), Silence(), Silence()
        """Of calls by UDP, of full-sized knocks by UDP, and of calls on its connection."""
        self.tests_size = False
        self.knock_at = self.test_at = -inf


class Fallback(Tcp):
    def __init__(
        self,
        deliver: Deliver,
        port: int,
        send_udp: Callable[[bytes, AnyAddress], None],
        gateway: Gateway,
    ) -> None:
        super().__init__(deliver, MOST_DIALLED)
        self.is_blocked = False
        """Whether TCP has answered for a silent UDP, which has not been heard since."""
        self.on_change: Callable[[], None] = lambda: None
        self._port, self._send_udp, self._gateway = port, send_udp, gateway
        self._paths: OrderedDict[AnyAddress, _Paths] = OrderedDict()
        self._everywhere = Silence()
        test_id, self._knock = secrets.token_bytes(ID_BYTES), knock(secrets.token_bytes(ID_BYTES))
        self._test = knock(test_id).ljust(MAX_PACKET, b"\0")
        self._test_passed = packet(Kind.COOKIE, test_id)

    def _paths_to(self, address: AnyAddress) -> _Paths:
        if address in self._paths:
            self._paths.move_to_end(address)
        elif len(self._paths) >= 2 * MOST_DIALLED:
            self._paths.popitem(last=False)
        return self._paths.get(address) or self._paths.setdefault(address, _Paths())

    # Sending

    def takes(self, data: bytes, address: AnyAddress) -> bool:
        paths, now = self._paths_to(address), clock()
        if is_call(data):
            if now > self._everywhere.last_at + DIAL_TIMEOUT_S:  # those were to dead boxes
                self._everywhere.end()
            self._everywhere.called()
            paths.udp.called()
        is_silent = self.is_blocked or self._everywhere.is_long or paths.udp.is_long
        if paths.tests_size and not is_silent and now >= paths.test_at:
            paths.large.called()
            paths.test_at = now + min(max(paths.large.seconds, BLOCKED_S), DEAD_S)
            self._send_udp(self._test, address)
        if not (is_silent or paths.large.is_long):
            return False
        connection = self._connection_to(address, paths, is_call(data))
        connection.send(data)
        if not connection.has_answered or paths.tcp.seconds > BLOCKED_S + connection.round_trip_s:
            return False
        if is_silent and now >= paths.knock_at:
            paths.knock_at = now + PROBE_S
            self._send_udp(self._knock, address)
        return True

    def on_loss(self, address: AnyAddress) -> None:
        paths = self._paths_to(address)
        paths.tests_size |= clock() >= paths.test_at
        self._leave_if_forgotten(address)

    def _leave_if_forgotten(self, address: AnyAddress) -> None:
        if (connection := self.open.get(address)) and clock() > connection.heard_at + FORGOTTEN_S:
            connection.close()

    def _connection_to(self, address: AnyAddress, paths: _Paths, for_call: bool) -> Connection:
        """TCP would go on resending for minutes on one that has died."""
        if for_call:
            self._leave_if_forgotten(address)
            paths.tcp.called()
        connection = self.open.get(address)
        if connection and paths.tcp.seconds > DIAL_TIMEOUT_S + 2 * connection.round_trip_s:
            connection.close()
        if address not in self.open:
            self.add(address, fresh := Connection(self, address))
            paths.tcp.end()
            paths.tcp.called()
            if not for_call:  # the box may reply to other packets by UDP
                fresh.send(self._knock)
            self._open(fresh, address[0])
        return self.open[address]

    def _open(self, connection: Connection, name: str) -> None:
        """By whichever of the box's hosts is first."""
        hosts = [host for host, _ in halves((name, self._port))]
        if ":" not in hosts[-1] and (written := self._gateway.known_host_for(hosts[0])):
            hosts.append(written)

        def won() -> Connection:
            for task in connection.opening:
                if task is not asyncio.current_task():
                    task.cancel()
            return connection

        async def connect(host: str, wait_s: float) -> None:
            await asyncio.sleep(wait_s)
            with suppress(OSError):
                async with asyncio.timeout(DIAL_TIMEOUT_S):
                    await asyncio.get_running_loop().create_connection(won, host, self._port)
                return
            if all(task.done() or task is asyncio.current_task() for task in connection.opening):
                connection.close()

        connection.opening = [
            asyncio.create_task(connect(host, n * _NEXT_HOST_S)) for n, host in enumerate(hosts)
        ]

    # Hearing

    def received(self, packets: list[bytes], address: AnyAddress) -> None:
        self._paths_to(address).tcp.end()
        if self._everywhere.is_long:
            self._note_block(True)
        super().received(packets, address)

    def heard_by_udp(self, data: bytes, address: AnyAddress) -> None:
        self._everywhere.end()
        self._note_block(False)
        if (paths := self._paths.get(address)) is None:
            return
        if paths.udp.is_long and paths.tests_size:  # its size was not why the last test failed
            paths.test_at = -inf
        paths.udp.end()
        if data[:HEADER_BYTES] == self._test_passed:
            paths.large.end()
            paths.tests_size, paths.test_at = False, clock() + DIAL_TIMEOUT_S

    def _note_block(self, is_blocked: bool) -> None:
        if is_blocked != self.is_blocked:
            self.is_blocked = is_blocked
            self.on_change()
