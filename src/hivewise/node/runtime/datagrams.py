"""A UDP socket, read and written in batches."""

import errno
import os
import socket
import struct
import sys
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Final, TypeAlias

from hivewise._build import native
from hivewise.api.forks import keep_from_children
from hivewise.links.handshake import is_call
from hivewise.links.session import AnyAddress
from hivewise.links.wire import Address
from hivewise.node.runtime.families import Families
from hivewise.node.runtime.reserve import HEARD, SILENT, Reserve
from hivewise.node.runtime.syscalls import clock, handle_of

Incoming: TypeAlias = tuple[Any, ...]
"""The data, its sender, its arrival on the wall clock, and the local address called or None."""
Outgoing: TypeAlias = tuple[Any, ...]
"""The data, its receiver, and the local address to send from or None."""

RECEIVE_BUFFER_BYTES: Final = 4 << 20
REMEMBERED_CALLERS: Final = 1 << 16
_LEAST_BUFFER_BYTES: Final = 1 << 17
_TIMEVAL: Final = struct.Struct("ll" if sys.platform != "darwin" else "li")
_IN_PKTINFO_BYTES: Final = 12
_DATAGRAM_BYTES: Final = 1280  # more than any valid packet, so one that is cut short is refused


def _option_numbers() -> tuple[int, int]:
    """SO_TIMESTAMP and IP_PKTINFO, which the socket module lacks."""
    return (29, 8) if sys.platform in ("linux", "android") else (0x400, 26)


def open_socket(address: Address, called: bool = True, shared: bool = False) -> socket.socket:
    """Only the bind must succeed: the node works without any of the options.

    A node that is `called` replies to each peer from the address that it called, or a NAT would
    drop the reply. One that only dials lets the system choose, and so follows a change of network.
    """
    six = ":" in address[0]
    sock = socket.socket(socket.AF_INET6 if six else socket.AF_INET, socket.SOCK_DGRAM)
    keep_from_children(sock)
    try:
        if shared:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        _bind(sock, address, called)
    except OSError:
        sock.close()
        raise
    return sock


def reopen_socket(sock: socket.socket, address: Address, called: bool) -> None:
    """Puts a new socket under the same descriptor. One that nobody calls can do with any port."""
    with socket.socket(sock.family, socket.SOCK_DGRAM) as fresh:
        os.dup2(fresh.fileno(), sock.fileno(), inheritable=False)
    try:
        _bind(sock, address, called)
    except OSError:
        if called:
            raise
        _bind(sock, (address[0], 0), called)


def _bind(sock: socket.socket, address: Address, called: bool) -> None:
    timestamp, pktinfo = _option_numbers()
    sock.setblocking(False)
    size = RECEIVE_BUFFER_BYTES
    while size > _LEAST_BUFFER_BYTES and not _set(sock, socket.SO_RCVBUF, size):
        size //= 2
    _set(sock, timestamp, 1)
    if sock.family == socket.AF_INET6:
        _set(sock, socket.IPV6_V6ONLY, 0, socket.IPPROTO_IPV6)
    sock.bind(address)
    if called and sock.getsockname()[0] == "0.0.0.0":
        _set(sock, pktinfo, 1, socket.IPPROTO_IP)
    elif called and sock.getsockname()[0] == "::":
        _set(sock, socket.IPV6_RECVPKTINFO, 1, socket.IPPROTO_IPV6)


def _set(sock: socket.socket, option: int, value: int, level: int = socket.SOL_SOCKET) -> bool:
    with suppress(OSError):
        sock.setsockopt(level, option, value)
        return True
    return False


def portable_receive(sock: socket.socket, limit: int) -> list[Incoming]:
    """What is waiting. An error is raised only if it comes first."""
    datagrams: list[Incoming] = []
    try:
        while len(datagrams) < limit:
            data, notes, _, address = sock.recvmsg(_DATAGRAM_BYTES, 128)
            arrived, called = 0.0, None
            for level, _, note in notes:
                if level == socket.SOL_SOCKET:
                    seconds, microseconds = _TIMEVAL.unpack_from(note)
                    arrived = seconds + microseconds / 1e6
                else:
                    called = note
            datagrams.append((data, address[:2], arrived, called))
    except OSError as error:
        if error.errno != errno.EAGAIN and not datagrams:
            raise
    return datagrams


def portable_send(sock: socket.socket, datagrams: list[Outgoing]) -> list[Outgoing]:
    """Returns those that failed. No route, no buffer or a bad address is just a lost packet."""
    failed: list[Outgoing] = []
    for data, address, source in datagrams:
        try:
            if source is None:
                sock.sendto(data, address)
            elif len(source) == _IN_PKTINFO_BYTES:
                sock.sendmsg(
                    [data], [(socket.IPPROTO_IP, _option_numbers()[1], source)], 0, address
                )
            else:
                sock.sendmsg(
                    [data], [(socket.IPPROTO_IPV6, socket.IPV6_PKTINFO, source)], 0, address
                )
        except (OSError, OverflowError, ValueError, TypeError):
            failed.append((data, address, source))
    return failed


_receive: Final[Callable[[Any, int], list[Incoming]]] = (
    portable_receive if native is None else native.receive
)
_send: Final[Callable[[Any, list[Outgoing]], list[Outgoing]]] = (
    portable_send if native is None else native.send
)


class Datagrams:
    def __init__(self, sock: socket.socket, counters: Counter[str]) -> None:
        self._handle = handle_of(sock)
        self._counters = counters
        self._outbox: list[Outgoing] = []
        self._open = True
        self._reserve = Reserve(sock)
        self._families = Families(sock.family == socket.AF_INET6)
        self.gateway = self._families.gateway
        # Two generations bound the table. Each packet from a peer puts it in the newer one.
        self._sources: dict[AnyAddress, bytes] | None = None
        self._older_sources: dict[AnyAddress, bytes] = {}

    def receive(self, limit: int, twin: object = None) -> list[Incoming]:
        """`twin` is the handle of another socket on the same port, to read instead."""
        handle = self._handle if twin is None else twin
        try:
            datagrams = _receive(handle, limit) if self._open else []
        except OSError:
            self._counters["receive_errors"] += 1
            return []
        for datagram in datagrams:
            if datagram[3] is not None:
                self._note_source(datagram[1], datagram[3])
        if self._reserve.short:
            now = clock()
            for datagram in datagrams:
                self._reserve.heard(datagram[1], now)
        families = self._families
        if families.translates:
            return [(one[0], families.for_router(one[1]), one[2], one[3]) for one in datagrams]
        return datagrams

    def queue(self, data: bytes, address: AnyAddress) -> None:
        """A call goes from whichever address the system chooses. The one that was last called
        may be on an interface that is down, from which Linux sends without an error."""
        if self._families.translates and is_call(data):
            self._families.note_call(address)
        source, address = None, self._families.for_socket(address)
        if self._sources is not None and not is_call(data):
            source = self._sources.get(address) or self._older_sources.get(address)
        self._outbox.append((data, address, source))

    def flush(self) -> None:
        if self._outbox:
            failed = _send(self._handle, self._outbox) if self._open else []
            self._outbox.clear()
            if failed:
                lost = self._send_from_any_address(self._send_from_reserve(failed))
                self._counters["send_errors"] += len(lost) - self._send_the_other_way(lost)

    def network_changed(self) -> None:
        self._families.network_changed()
        self._sources, self._older_sources = None, {}

    def close(self) -> None:
        """The descriptor may soon be another file's."""
        self._open = False
        self.gateway.forget()

    def _send_from_reserve(self, failed: list[Outgoing]) -> list[Outgoing]:
        """Returns those that have still not gone."""
        if not self._reserve.is_needed():
            return failed
        now = clock()
        by_share: dict[float, list[Outgoing]] = {HEARD: [], SILENT: [], 0.0: []}
        for datagram in failed:
            by_share[self._reserve.share_for(datagram[1], now)].append(datagram)
        left = by_share.pop(0.0)
        for share, datagrams in by_share.items():
            if datagrams:
                with self._reserve.opened(share):
                    left += _send(self._handle, datagrams)
        return left

    def _send_from_any_address(self, failed: list[Outgoing]) -> list[Outgoing]:
        """The address that a peer called may have left this machine. Returns those still unsent."""
        again: list[Outgoing] = [(data, peer, None) for data, peer, source in failed if source]
        lost = _send(self._handle, again)
        if self._sources is not None:  # where that failed too, the address was not the cause
            for peer in {each[1] for each in again} - {each[1] for each in lost}:
                self._sources.pop(peer, None)
                self._older_sources.pop(peer, None)
        return [each for each in failed if not each[2]] + lost

    def _send_the_other_way(self, failed: list[Outgoing]) -> int:
        """This machine may have a route for one family only. Returns how many went."""
        if not self._families.translates or self._reserve.is_needed():
            return 0
        again: list[Outgoing] = []
        for data, peer, _ in failed:
            if (other := self._families.other_way(peer)) is not None:
                again.append((data, other, None))
        return len(again) - len(_send(self._handle, again))

    def _note_source(self, peer: AnyAddress, called: bytes) -> None:
        if self._sources is None or len(self._sources) >= REMEMBERED_CALLERS:
            self._older_sources, self._sources = self._sources or {}, {}
        # The interface's index is cleared, since a reply may rightly leave by another.
        four = len(called) == _IN_PKTINFO_BYTES
        self._sources[peer] = b"\0\0\0\0" + called[4:] if four else called[:16] + b"\0\0\0\0"


def arrival_of(datagram: Incoming) -> float:
    """Now, if the system did not stamp it."""
    arrived: float = datagram[2]
    return arrived or time.time()
