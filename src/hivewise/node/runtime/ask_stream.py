"""The node's end of the stream over which the Python client asks."""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from math import isfinite
from types import GenericAlias
from typing import Any, Final

import msgspec

from hivewise.api import stream
from hivewise.api.errors import BadRequest
from hivewise.api.frames import Frames
from hivewise.api.replies import Reply
from hivewise.node.runtime import syscalls
from hivewise.node.runtime.desk import Desk, invalid
from hivewise.node.runtime.driver import Driver, Output
from hivewise.routing.interface import MAX_DEADLINE_S, MAX_HOP_LIMIT

NOTE_USE_S: Final = 1.0
ASKS_A_TURN: Final = 1024
_DECODER: Final[Any] = msgspec.msgpack.Decoder(GenericAlias(list, (stream.Ask,)))
_fields: Final = msgspec.structs.astuple
"""Compiled code reads a tuple without looking up names."""
_monotonic: Final = time.monotonic


class _Replies(Output):
    def __init__(self, frames: Frames, driver: Driver) -> None:
        self._frames = frames
        self._driver = driver
        self._unsent: list[object] = []
        self._due = False
        self._asked: dict[int, tuple[int, float]] = {}
        """By the query's id: the client's id for it, and when it came."""
        self.open_tags: set[int] = set()

    def expect(self, query_id: int, tag: int, now: float) -> None:
        self._asked[query_id] = tag, now
        self.open_tags.add(tag)

    def __call__(self, reply: Reply) -> None:
        query_id: int = reply.id
        tag, came = self._asked.pop(query_id)
        self.open_tags.remove(tag)
        reply.id, reply.routed = tag, (query_id, _monotonic() - came)
        self.add(reply)

    def add(self, reply: Reply) -> None:
        self._unsent.append(reply)
        self.flush_soon()

    def flush_soon(self) -> None:
        if not self._due:
            self._due = True
            self._driver.after_turn.append(self)

    def flush(self) -> None:
        items, self._unsent, self._due = self._unsent, [], False
        if lag_s := self._driver.behind_s():
            items.insert(0, lag_s)
        self._frames.send(items)


class AskStream(Frames):
    """The node's end of one client's stream."""

    def __init__(self, desk: Desk, by_rider: bool = False) -> None:
        super().__init__(_DECODER.decode)
        self.closed = asyncio.Event()
        self.on_use: Callable[[], None] | None = None
        """Called now and then while questions come, so that a full listener spares this stream."""
        self._noted_at = 0.0
        self._desk = desk
        self._by_rider = by_rider
        self._replies = _Replies(self, desk.driver)
        self._descriptor = -1
        """The socket, while it is used directly. Anything unusual is left to the transport."""
        self._queued = self._is_reading = True
        self._is_unread = False
        self._later: deque[tuple[list[Any], float]] = deque()
        """Questions for the next turns, and when they came. Nothing more is read meanwhile."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        plain = transport.get_extra_info("sslcontext") is None
        if self._desk.driver.reactor.direct and plain and not transport.is_closing():
            self.transport.pause_reading()
            self._descriptor = transport.get_extra_info("socket").fileno()
            self._desk.driver.reactor.watch(self._descriptor, self._read)

    def _read(self) -> None:
        data = syscalls.read(self._descriptor)
        if data:
            self.data_received(data)
        elif data is not None:
            self._let_go()
            self.transport.abort()

    def write(self, data: bytes) -> None:
        if self._descriptor >= 0 and not (self._queued and self.transport.get_write_buffer_size()):
            written = syscalls.write(self._descriptor, data)
            self._queued = written < len(data)
            if not self._queued:
                return
            data = data[written:]
        super().write(data)

    def received(self, items: list[Any]) -> None:
        now = _monotonic()
        if now > self._noted_at + NOTE_USE_S and self.on_use is not None:
            self._noted_at = now
            self.on_use()
        if len(items) <= ASKS_A_TURN and not self._later:
            self._ask_all(items, now, now)
            return
        if not self._later:
            asyncio.get_running_loop().call_soon(self._go_on)
        for start in range(0, len(items), ASKS_A_TURN):
            self._later.append((items[start : start + ASKS_A_TURN], now))
        self._read_if_free()

    def _go_on(self) -> None:
        if self.closed.is_set():
            return
        items, came = self._later.popleft()
        if self._later:
            asyncio.get_running_loop().call_soon(self._go_on)
        self._read_if_free()
        self._ask_all(items, came, _monotonic())

    def _ask_all(self, items: list[Any], came: float, now: float) -> None:
        driver = self._desk.driver
        driver.begin()
        try:
            for ask in items:
                self._ask(_fields(ask), came, now)
            if driver.behind_s():
                self._replies.flush_soon()  # the client must hear that at once
        finally:
            driver.end()

    def _ask(self, ask: tuple[Any, ...], came: float, now: float) -> None:
        tag: int
        hour: int
        hop_limit: int
        left_s: float
        tag, segment, hour, weather, date, left_s, hop_limit, explain, sent, mode = ask
        desk = self._desk
        # The client's stamp may be false, so it affects only its own question, and not the lag.
        waited_s: float = now - (came if sent is None else float(sent))
        try:
            if tag < 0 or tag >> 63 or tag in self._replies.open_tags:
                raise BadRequest("id must be below 2**63, and not in use on this stream")
            if not (0 <= hour < 24 and 0 <= hop_limit <= MAX_HOP_LIMIT):
                raise BadRequest(f"hour must be from 0 to 23, and hop_limit to {MAX_HOP_LIMIT}")
            if not isfinite(left_s - waited_s):
                raise BadRequest("left_s and sent must be finite")
            context = desk.context(segment, hour, weather, date, mode)
        except ValueError as error:
            self._replies.add(invalid(tag, error))
            return
        left_s, waited_s = min(left_s, MAX_DEADLINE_S), min(max(waited_s, 0.0), MAX_DEADLINE_S)
        query_id = desk.new_id(tag)
        self._replies.expect(query_id, tag, came)
        replies, rider = self._replies, self._by_rider
        desk.ask(query_id, context, left_s, hop_limit, explain, replies, waited_s, rider, date)

    def pause_writing(self) -> None:
        """A client that does not read its replies is not read from either."""
        self._is_unread = True
        self._read_if_free()

    def resume_writing(self) -> None:
        self._is_unread = False
        self._read_if_free()

    def _read_if_free(self) -> None:
        was_reading, self._is_reading = self._is_reading, not (self._is_unread or self._later)
        if was_reading == self._is_reading or self.hand_over is not None:
            return
        if self._descriptor >= 0 and was_reading:
            self._desk.driver.reactor.unwatch(self._descriptor)
        elif self._descriptor >= 0:
            self._desk.driver.reactor.watch(self._descriptor, self._read)
        elif was_reading:
            self.transport.pause_reading()
        else:
            self.transport.resume_reading()

    def connection_lost(self, exc: Exception | None) -> None:
        self._let_go()
        self.closed.set()

    def _let_go(self) -> None:
        if self._descriptor >= 0:
            self._desk.driver.reactor.unwatch(self._descriptor)
            self._descriptor = -1
