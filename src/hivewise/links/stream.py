"""A link's stream: messages that arrive once and in order. `link.py` says when to resend.

DATA  1, number, stamp, bytes     a chunk of the stream; an empty one is a probe
ACK   2, number, stamp, next      that chunk arrived, as did all before `next`
"""

from struct import Struct
from typing import Final

import msgspec

from hivewise.links.shared import Shared
from hivewise.links.wire import MAX_PAYLOAD, Session

DATA: Final = Struct("!BIH")
ACK: Final = Struct("!BIHI")
_CHUNK_BYTES: Final = MAX_PAYLOAD - DATA.size
WINDOW: Final = 16
MAX_MESSAGE_BYTES: Final = 8 << 20
MAX_BACKLOG_BYTES: Final = 64 << 20
UNREADABLE: Final = msgspec.MsgspecError, UnicodeError, RecursionError
_encode: Final = msgspec.msgpack.Encoder().encode


class Stream:
    __slots__ = (
        "_acked", "_backlog", "_early", "_endpoint", "_expected", "_flight", "_inbox", "_numbered",
        "name", "open", "session", "window",
    )  # fmt: skip

    def __init__(self, endpoint: Shared, session: Session) -> None:
        self._endpoint = endpoint
        self.session = session
        self.name = session.name
        self.open = True
        self.window = WINDOW
        """The chunks that it may have in flight. Its owner may lower it."""
        self._numbered = self._acked = self._expected = 0
        # Most links are idle, so these exist only while they hold something.
        self._backlog: bytearray | None = None
        self._flight: dict[int, tuple[float, bytes]] | None = None
        self._early: dict[int, bytes] | None = None
        self._inbox: bytearray | None = None

    @property
    def drained(self) -> bool:
        """Whether the peer has all that was sent on the stream."""
        return not self._backlog and not self._flight

    @property
    def delivered(self) -> bool:
        """The same but for probes, of which a large network always has some on their way."""
        return not self._backlog and not any(chunk for _, chunk in (self._flight or {}).values())

    def send(self, message: msgspec.Struct) -> None:
        """Deliver once and in order, unless the link ends first."""
        endpoint = self._endpoint
        if endpoint.tap is not None:
            endpoint.tap(self.name, message)
        self._enqueue(_encode(message))

    def probe(self) -> None:
        """Ask for a sign of life."""
        if self.open and self.drained:
            self._launch(b"")

    def lost(self) -> None:
        self._endpoint.drop(self)

    def release(self) -> None:
        """Free the session. Only the endpoint calls this."""
        self._backlog = self._flight = self._early = self._inbox = None
        self.session.close()

    def _enqueue(self, body: bytes) -> None:
        if not self.open:
            return
        agenda = self._endpoint.agenda
        if self._backlog is None:
            self._backlog = bytearray()
            agenda.at(agenda.now, self._fill_window)  # later, so that a burst shares packets
        elif len(self._backlog) > MAX_BACKLOG_BYTES:
            return  # the link is about to be dropped
        self._backlog += len(body).to_bytes(4) + body
        if len(self._backlog) > MAX_BACKLOG_BYTES:
            agenda.at(agenda.now, self.lost)  # later, since the caller may be going over links

    def _fill_window(self) -> None:
        backlog = self._backlog
        if backlog and len(backlog) > MAX_BACKLOG_BYTES:
            return
        while backlog and self._numbered < self._acked + self.window:
            self._launch(bytes(backlog[:_CHUNK_BYTES]))
            del backlog[:_CHUNK_BYTES]
        if not backlog:
            self._backlog = None

    def _launch(self, chunk: bytes) -> None:
        self._transmit(self._numbered, chunk)
        self._numbered += 1

    def _transmit(self, number: int, chunk: bytes) -> None:
        now = self._endpoint.agenda.now
        if self._flight is None:
            self._flight = {}
        self._flight[number] = now, chunk
        self.session.send(DATA.pack(1, number, int(now * 1000) & 0xFFFF) + chunk)

    def _acknowledged(self, number: int, following: int) -> bool:
        """Returns whether nothing is left in flight."""
        flight = self._flight or {}
        flight.pop(number, None)
        for earlier in range(self._acked, min(following, self._numbered)):
            flight.pop(earlier, None)
        self._acked = min(flight, default=self._numbered)
        self._flight = flight or None
        return not flight

    def _on_data(self, payload: bytes) -> None:
        _, number, stamp = DATA.unpack_from(payload)
        if number >= self._expected + WINDOW:
            self._endpoint.malformed += 1
            return
        early = self._early or {}
        if number >= self._expected:
            early[number] = payload[DATA.size :]
        inbox = self._inbox = self._inbox or bytearray()
        while self._expected in early:
            inbox += early.pop(self._expected)
            self._expected += 1
        self._early = early or None
        self.session.send(ACK.pack(2, number, stamp, self._expected))
        self._deliver(inbox)
        self._inbox = inbox if inbox and self.open else None

    def _deliver(self, inbox: bytearray) -> None:
        endpoint = self._endpoint
        while self.open and len(inbox) >= 4:
            end = 4 + int.from_bytes(inbox[:4])
            if end > MAX_MESSAGE_BYTES:
                endpoint.malformed += 1
                endpoint.drop(self)
                return
            if len(inbox) < end:
                return
            body = inbox[4:end]
            del inbox[:end]
            self._handle(body)

    def _handle(self, body: bytearray | msgspec.Raw) -> None:
        endpoint = self._endpoint
        try:
            message = endpoint.decode(body)
        except UNREADABLE:
            endpoint.malformed += 1  # perhaps a later release's message: skip it
        else:
            endpoint.handlers[type(message)](self, message)
