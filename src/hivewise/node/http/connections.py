"""A listening socket that no crowd of connections can fill, stall or keep for ever."""

import asyncio
import errno
import logging
import resource
import socket
import ssl
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from itertools import islice
from typing import Any, Final, TypeAlias, cast

from aiohttp import web

from hivewise.api.forks import keep_from_children

STRANGER_S: Final = 10.0
"""How long a connection may go without showing a token."""
IDLE_S: Final = 75.0
"""How long it may rest between calls. Clients and proxies usually give up first, within 60 s."""
MAX_CONNECTIONS: Final = 8192
MAX_TLS_CONNECTIONS: Final = 2048
"""asyncio gives each a buffer of 256 KiB."""
MAX_STRANGERS: Final = 1024
"""So that callers with no token can tie up only so much memory. With TLS, half as many."""
_PER_TURN: Final = 16
"""Connections accepted or closed between two looks at the questions."""
_HANDSHAKE_GAP_S: Final = 0.001
_RETRY_S: Final = 0.1
_FROZEN_S: Final = 1.0
_RESET_S: Final = 0.01
"""For a closed socket on this machine to answer a byte with a reset. Linux does so at once."""
_QUIET_TURNS: Final = 10
"""Rounds of the loop. aiohttp takes up to three to begin a request that it has parsed."""

_log = logging.getLogger(__name__)

_Pool: TypeAlias = OrderedDict["Connection", float]
"""Each connection with the time at which it entered, oldest first."""


class _Begun:
    """The transport, as seen by a response whose first bytes have been sent ahead of it."""

    def __init__(self, transport: asyncio.Transport, sent: bytes) -> None:
        self._transport, self._sent = transport, sent

    def write(self, data: bytes) -> None:
        sent, self._sent = self._sent, b""
        self._transport.write(data[len(sent) :])

    def writelines(self, pieces: Iterable[bytes]) -> None:
        self.write(b"".join(pieces))

    def __getattr__(self, name: str) -> Any:
        return getattr(self._transport, name)


class Connection(asyncio.Protocol):
    """Stands between a transport and the HTTP parser, to tell the listener when it ends.

    Until its caller says something it is only a socket, so a silent one costs next to nothing.
    """

    _parser: asyncio.Protocol

    def __init__(self, listener: "Listener", sock: socket.socket) -> None:
        self.pool: _Pool | None = None
        self._listener, self._socket = listener, sock
        self._opening: asyncio.Task[None] | None = None
        self._transport: asyncio.Transport | None = None
        self._serving: tuple[web.BaseRequest, asyncio.Task[Any]] | None = None
        self._ending: asyncio.Task[None] | None = None
        keep_from_children(sock)
        listener.loop.add_reader(sock.fileno(), self._heard)

    def _heard(self) -> None:
        self._listener.loop.remove_reader(self._socket.fileno())
        self._listener.open_in_turn(self)

    def open(self) -> None:
        self._opening = self._listener.loop.create_task(self._open())

    async def _open(self) -> None:
        listener = self._listener
        try:
            await listener.loop.connect_accepted_socket(
                lambda: self, self._socket, ssl=listener.tls
            )
        except OSError as error:
            error.__traceback__ = None  # a cycle, which would keep all this for the collector
            listener.move(self, None)

    def begin_call(self) -> None:
        """Only once its token has been accepted."""
        if self.pool is not None:
            self._listener.move(self, self._listener.busy)

    def end_call(self) -> None:
        if self.pool is self._listener.busy:
            self._listener.move(self, self._listener.idle)

    def serve(self, request: web.BaseRequest) -> None:
        """From the task that handles the request, which ends once the response is written."""
        if (task := asyncio.current_task()) is not None:
            self._serving = request, task

    @property
    def input_has_ended(self) -> bool:
        return self._ending is not None

    async def has_hung_up(self, request: web.BaseRequest) -> bool:
        """Once for a request, before its response. Not for TLS.

        A caller that has left looks like one that has only closed its sending side, until it is
        sent something. So the first two letters of the response go ahead of the rest. The second
        finds a caller that left while this waited for a reset.
        """
        if (transport := self._transport) is None or transport.is_closing():
            return True
        if not self._sends_no_more():
            return False
        request.protocol.transport = cast(asyncio.Transport, _Begun(transport, b"HT"))
        transport.write(b"H")
        await asyncio.sleep(_RESET_S)
        if not transport.is_closing():
            transport.write(b"T")
        return transport.is_closing() or bool(
            self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        )

    def _sends_no_more(self) -> bool:
        """Asks the system, which knows before the loop has read that far."""
        try:
            return not self._socket.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        except BlockingIOError:
            return False
        except OSError:
            return True

    def abort(self) -> None:
        self._listener.move(self, None)
        if self._transport is not None:
            self._transport.abort()
        elif self._opening is not None:
            with suppress(OSError):  # the loop owns the socket by now, and closes it on seeing this
                self._socket.shutdown(socket.SHUT_RDWR)
        else:
            self._listener.loop.remove_reader(self._socket.fileno())
            self._socket.close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._parser = self._listener.make_parser()
        self._parser.connection_made(transport)

    def data_received(self, data: bytes) -> None:
        self._parser.data_received(data)

    def eof_received(self) -> bool:
        """The caller may still be reading. But asyncio cannot keep half of a TLS connection."""
        if self._listener.tls is None and self._ending is None:
            self._ending = self._listener.loop.create_task(self._close_once_served())
        return self.input_has_ended

    async def _close_once_served(self) -> None:
        quiet_turns = 0
        while quiet_turns < _QUIET_TURNS:
            if self._serving is not None:
                (request, task), self._serving, quiet_turns = self._serving, None, 0
                if not request.content.is_eof():
                    request.content.set_exception(ConnectionResetError("it ends early"))
                await asyncio.wait([task])
            await asyncio.sleep(0)
            quiet_turns += 1
        if self._transport is not None:
            self._transport.close()

    def pause_writing(self) -> None:
        self._parser.pause_writing()

    def resume_writing(self) -> None:
        self._parser.resume_writing()

    def connection_lost(self, exc: Exception | None) -> None:
        self._listener.move(self, None)
        self._serving = None
        if self._ending is not None:
            self._ending.cancel()
        if self._transport is not None:
            self._transport = None
            self._parser.connection_lost(exc)


def connection_of(request: web.BaseRequest) -> Connection | None:
    protocol = request.transport and request.transport.get_protocol()
    return protocol if isinstance(protocol, Connection) else None


class Listener:
    """A new connection is always accepted. If there is no room, the least used is closed."""

    def __init__(
        self,
        address: tuple[str, int],
        make_parser: Callable[[], asyncio.Protocol],
        tls: ssl.SSLContext | None = None,
    ) -> None:
        self.socket = _listening_socket(address)
        self._bound = self.socket.getsockname()[:2]
        self.tls = tls
        """For the connections to come. Replace it to change the certificate."""
        self.strangers: _Pool = OrderedDict()
        self.idle: _Pool = OrderedDict()
        self.busy: _Pool = OrderedDict()
        # A third for each of two listeners leaves a third of the process's files for the store.
        files = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        most = MAX_CONNECTIONS if tls is None else min(MAX_CONNECTIONS, MAX_TLS_CONNECTIONS)
        self._limit = most if files < 0 else min(most, files // 3)
        self._most_strangers = MAX_STRANGERS if tls is None else MAX_STRANGERS // 2
        self.make_parser = make_parser
        self.loop = asyncio.get_running_loop()
        self._unopened: deque[Connection] = deque()
        self._sweep: asyncio.TimerHandle | None = None
        self._sweep_at = 0.0
        self._listen()

    def close(self) -> None:
        """Calls that are under way may finish."""
        self.loop.remove_reader(self.socket)
        self.socket.close()
        for connection in list(self.strangers):
            connection.abort()
        if self._sweep is not None:
            self._sweep.cancel()

    def reopen(self) -> None:
        """If the system has taken the socket back. One that still listens keeps its port taken."""
        if self.socket.fileno() < 0:
            return
        try:
            fresh = _listening_socket(self._bound)
        except OSError as error:
            if error.errno == errno.EADDRINUSE:
                return
            raise
        self.loop.remove_reader(self.socket)
        self.socket.close()
        self.socket = fresh
        self._listen()

    def move(self, connection: Connection, pool: _Pool | None) -> None:
        if connection.pool is not None:
            del connection.pool[connection]
        connection.pool = pool
        if pool is not None:
            pool[connection] = time.monotonic()
            if self._sweep is None:
                self._sweep_in(STRANGER_S / 2)

    def _sweep_in(self, wait_s: float) -> None:
        self._sweep_at = self.loop.time() + wait_s  # not every loop's handles tell their time
        self._sweep = self.loop.call_later(wait_s, self._close_overdue)

    def open_in_turn(self, connection: Connection) -> None:
        """A TLS handshake takes a millisecond or two, so they go one at a time."""
        if self.tls is None:
            return connection.open()
        self._unopened.append(connection)
        if len(self._unopened) == 1:
            self.loop.call_later(_HANDSHAKE_GAP_S, self._open_next)

    def _open_next(self) -> None:
        while self._unopened:
            if (connection := self._unopened.popleft()).pool is not None:
                connection.open()
                break
        if self._unopened:
            self.loop.call_later(_HANDSHAKE_GAP_S, self._open_next)

    def _listen(self) -> None:
        if self.socket.fileno() >= 0:
            self.loop.add_reader(self.socket, self._accept)

    def _accept(self) -> None:
        for _ in range(_PER_TURN):
            try:
                sock, _ = self.socket.accept()
            except BlockingIOError:
                return
            except ConnectionError:
                continue
            except OSError as error:  # out of files or memory: the socket would stay readable
                _log.warning("cannot accept a connection: %s", error)
                self._make_room()
                self.loop.remove_reader(self.socket)
                self.loop.call_later(_RETRY_S, self._listen)
                return
            total = len(self.strangers) + len(self.idle) + len(self.busy)
            if total >= self._limit or len(self.strangers) >= self._most_strangers:
                self._make_room()
            self.move(Connection(self, sock), self.strangers)

    def _make_room(self) -> None:
        """A quarter of the places are for callers yet to show a token, or each would go at once."""
        crowded = len(self.strangers) >= min(self._limit // 4, self._most_strangers)
        pool = self.strangers if crowded else self.idle or self.busy or self.strangers
        if pool:
            next(iter(pool)).abort()

    def _close_overdue(self) -> None:
        now, late_s, self._sweep = time.monotonic(), self.loop.time() - self._sweep_at, None
        # After a freeze, a connection that looks idle may hold a call that is not yet read.
        most = 0 if late_s > _FROZEN_S else _PER_TURN
        overdue = [
            connection
            for pool, allowed_s in ((self.strangers, STRANGER_S), (self.idle, IDLE_S))
            for connection, since in islice(pool.items(), most)
            if now - since >= allowed_s
        ]
        for connection in overdue:
            connection.abort()
        if self.strangers or self.idle:
            self._sweep_in(0 if overdue else STRANGER_S / 2)


def _listening_socket(address: tuple[str, int]) -> socket.socket:
    family = socket.AF_INET6 if ":" in address[0] else socket.AF_INET
    both = address[0] == "::"
    sock = socket.create_server(address, family=family, backlog=1024, dualstack_ipv6=both)
    sock.setblocking(False)
    keep_from_children(sock)
    return sock


def prepare_for_many_connections() -> None:
    """Changes the whole process, so it is only for a node that has one to itself."""
    # The usual limit of 1,024 open files is for programs that use select().
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = 3 * MAX_CONNECTIONS if hard < 0 else min(hard, 3 * MAX_CONNECTIONS)
    if 0 <= soft < wanted:
        with suppress(ValueError, OSError):
            resource.setrlimit(resource.RLIMIT_NOFILE, (wanted, hard))
