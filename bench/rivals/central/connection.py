"""Two ways to reach the server, each with subscriptions, `publish` and then `flush`."""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Final, TypeAlias

import nats
from nats.aio.msg import Msg

from hivewise.links.wire import Address
from hivewise.node.runtime import reactor

Receive: TypeAlias = Callable[[str, str, bytes], None]
"""Takes a subject, the subject to reply on, and a body. With no body, it is the server's notice
that nobody listened to a request."""

RETRY_S: Final = 0.01
READ_BYTES: Final = 1 << 16


class Connection:
    """On the makers' client, nats-py."""

    def __init__(self, server: Address, subjects: list[str], receive: Receive) -> None:
        self.open = False
        self._outbox: asyncio.Queue[tuple[str, bytes, str]] = asyncio.Queue()
        self.task = asyncio.ensure_future(self._run(server, subjects, receive))

    def publish(self, subject: str, body: bytes, reply_to: str = "") -> None:
        self._outbox.put_nowait((subject, body, reply_to))

    def flush(self) -> None:
        """The client sends by itself."""

    @property
    def drained(self) -> bool:
        return self.open and self._outbox.empty()

    async def _run(self, server: Address, subjects: list[str], receive: Receive) -> None:
        async def deliver(message: Msg) -> None:
            receive(message.subject, message.reply, message.data)

        url = "nats://{}:{}".format(*server)
        client = await nats.connect(url, connect_timeout=30, max_reconnect_attempts=-1)
        try:
            for subject in subjects:
                await client.subscribe(subject, cb=deliver)
            await client.flush(timeout=30)
            self.open = True
            while True:
                await client.publish(*await self._outbox.get())
        finally:
            self.open = False
            await client.close()


class BareConnection:
    """Speaks the protocol itself, on the same quick path as a node's own socket.

    That saves the makers' client's queues and tasks. It does not reconnect.
    """

    def __init__(self, server: Address, subjects: list[str], receive: Receive) -> None:
        self.open = False
        self._receive = receive
        self._loop = asyncio.get_running_loop()
        self._socket: socket.socket | None = None
        self._unread = b""
        self._unsent = bytearray(b'CONNECT {"verbose":false,"headers":true,"no_responders":true}')
        for number, subject in enumerate(subjects):
            self._unsent += f"\r\nSUB {subject} {number}".encode()
        self._unsent += b"\r\nPING\r\n"
        self._retry: asyncio.TimerHandle | None = None
        self.task = asyncio.ensure_future(self._run(server))

    @property
    def drained(self) -> bool:
        return self.open and not self._unsent

    async def _run(self, server: Address) -> None:
        watcher = reactor.of_this_loop()
        with socket.create_connection(server) as self._socket:
            self._socket.setblocking(False)
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            watcher.watch(self._socket.fileno(), partial(self._read, self._socket))
            try:
                self.flush()
                await self._loop.create_future()
            finally:
                watcher.unwatch(self._socket.fileno())
                self._socket, self.open = None, False

    def publish(self, subject: str, body: bytes, reply_to: str = "") -> None:
        self._unsent += f"PUB {subject} {reply_to} {len(body)}\r\n".encode() + body + b"\r\n"

    def flush(self) -> None:
        if self._unsent and self._socket:
            with suppress(BlockingIOError, ConnectionError):  # the next read ends it
                del self._unsent[: self._socket.send(self._unsent)]
            if self._unsent:
                if self._retry:
                    self._retry.cancel()
                self._retry = self._loop.call_later(RETRY_S, self.flush)

    def _read(self, sock: socket.socket) -> None:
        data = b""
        with suppress(ConnectionError):
            data = sock.recv(READ_BYTES)
        if not data:
            self.task.cancel()
        data, start = self._unread + data, 0
        while (line_end := data.find(b"\r\n", start)) >= 0:
            verb, *fields = data[start:line_end].decode().split()
            body_start = end = line_end + 2
            if verb in ("MSG", "HMSG"):
                end += int(fields[-1]) + 2
                if end > len(data):
                    break
                if verb == "HMSG":  # only the server's notices have headers
                    self._receive(fields[0], "", b"")
                else:
                    reply_to = fields[2] if len(fields) == 4 else ""
                    self._receive(fields[0], reply_to, data[body_start : end - 2])
            elif verb == "PING":
                self._unsent += b"PONG\r\n"
                self.flush()
            elif verb == "PONG":
                self.open = True
            start = end
        self._unread = data[start:]


Connect: TypeAlias = Callable[[Address, list[str], Receive], Connection | BareConnection]
