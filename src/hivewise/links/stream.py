"""A link's stream: messages that arrive once and in order. `link.py` says when to resend.

DATA    number, stamp, bytes        a chunk of the stream
URGENT  the same                    its sender waits for the ACK: a probe, which is empty, a
                                    resend, or the chunk that fills the window
ACK     next, early, stamp, held    all before `next` have come, and those after it whose bits are
                                    set in `early`. The latest bore that stamp, `held` ms ago

An ACK leaves with the next packet that goes its way, and alone only if none does in time.
"""

from struct import Struct
from typing import Final

import msgspec

from hivewise.links.agenda import Timer, cancel
from hivewise.links.frames import ACK, DATA, FRAME_BYTES, HEAD_BYTES, URGENT, Frames
from hivewise.links.shared import Shared
from hivewise.links.wire import Session

DATA_FRAME: Final = Struct("!BHIH")
ACK_FRAME: Final = Struct("!BHIHHB")
DATA_BYTES: Final = 9
ACK_BYTES: Final = 12
_CHUNK_BYTES: Final = FRAME_BYTES - DATA_BYTES
ACK_DELAY_S: Final = 0.03
"""The longest that an ACK waits. Longer saves more packets, and delays each first resend."""
_AFTER_TIMERS_S: Final = 1e-5
WINDOW: Final = 16
_BULK_BYTES: Final = 4 * FRAME_BYTES
MAX_MESSAGE_BYTES: Final = 8 << 20
MAX_BACKLOG_BYTES: Final = 64 << 20
UNREADABLE: Final = msgspec.MsgspecError, UnicodeError, RecursionError
_encode: Final = msgspec.msgpack.Encoder().encode


class Stream(Frames):
    __slots__ = (
        "_ack_timer", "_acked", "_backlog", "_early", "_expected", "_flight", "_inbox", "_numbered",
        "_stamp", "_stamp_at", "_unsent", "window",
    )  # fmt: skip

    def __init__(self, endpoint: Shared, session: Session) -> None:
        super().__init__(endpoint, session)
        self.window = WINDOW
        """The chunks that it may have in flight. Its owner may lower it."""
        self._numbered = self._acked = self._expected = 0
        self._stamp, self._stamp_at = -1, 0.0
        """Of the latest chunk, until that has been acknowledged."""
        self._ack_timer: Timer | None = None
        # Most links are idle, so these exist only while they hold something.
        self._backlog: bytearray | None = None
        self._flight: dict[int, tuple[float, bytes]] | None = None
        """Each chunk, after the time by which its ACK would have left over a link with no delay."""
        self._unsent: list[bytes] | None = None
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

    @property
    def begun(self) -> bool:
        """Whether the peer has acknowledged the first chunk."""
        return self._acked > 0

    @property
    def backlog_bytes(self) -> int:
        return len(self._backlog or b"")

    @property
    def flight_bytes(self) -> int:
        return sum([len(chunk) for _, chunk in self._flight.values()]) if self._flight else 0

    def send(self, message: msgspec.Struct) -> None:
        """Deliver once and in order, unless the link ends first."""
        endpoint = self._endpoint
        if endpoint.tap is not None:
            endpoint.tap(self.name, message)
        self._enqueue(_encode(message))

    def probe(self) -> None:
        """Ask for a sign of life."""
        if self.open and self.drained:
            self._launch(b"", urgent=True)
            self._flush_in_turn()

    def lost(self) -> None:
        self._endpoint.drop(self)

    def release(self) -> None:
        """Free the session. Only the endpoint calls this."""
        self._backlog = self._flight = self._early = self._inbox = self._unsent = None
        self.flush()  # the peer's last message is still to be acknowledged
        self.session.close()

    def _enqueue(self, body: bytes) -> None:
        if not self.open:
            return
        agenda = self._endpoint.agenda
        if self._backlog is None:
            self._backlog = bytearray()
            if self._endpoint.corked:
                self._flush_in_turn()
            else:
                agenda.at(agenda.now, self._flush_in_turn)  # later, so that a burst shares packets
        elif len(self._backlog) > MAX_BACKLOG_BYTES:
            return  # the link is about to be dropped
        self._backlog += len(body).to_bytes(4) + body
        if len(self._backlog) > MAX_BACKLOG_BYTES:
            agenda.at(agenda.now, self.lost)  # later, since the caller may be going over links

    def _is_in_bulk(self) -> bool:
        return self.backlog_bytes + self.flight_bytes > _BULK_BYTES

    def _write_ack(self) -> None:
        early = 0
        for number in self._early or ():
            early |= 1 << number - self._expected
        held_ms = int(1000 * min(self._endpoint.agenda.now - self._stamp_at, ACK_DELAY_S))
        length = ACK_BYTES - HEAD_BYTES
        self._add(ACK_FRAME.pack(ACK, length, self._expected, early, self._stamp, held_ms))
        cancel(self._ack_timer)
        self._stamp, self._ack_timer = -1, None

    def _write_chunks(self) -> None:
        backlog = self._backlog
        if backlog is not None and len(backlog) <= MAX_BACKLOG_BYTES:
            end = self._acked + self.window
            while backlog and self._numbered < end:
                self._launch(bytes(backlog[:_CHUNK_BYTES]), urgent=self._numbered + 1 == end)
                del backlog[:_CHUNK_BYTES]
            self._backlog = backlog or None
        if (unsent := self._unsent) is not None:
            self._unsent = None
            for frame in unsent:
                self._add(frame)

    def _launch(self, chunk: bytes, urgent: bool) -> None:
        self._transmit(self._numbered, chunk, urgent)
        self._numbered += 1

    def _transmit(self, number: int, chunk: bytes, urgent: bool) -> None:
        now = self._endpoint.agenda.now
        if self._flight is None:
            self._flight = {}
        self._flight[number] = now if urgent else now + ACK_DELAY_S, chunk
        kind, length = URGENT if urgent else DATA, DATA_BYTES - HEAD_BYTES + len(chunk)
        if self._unsent is None:
            self._unsent = []
        self._unsent.append(DATA_FRAME.pack(kind, length, number, int(now * 1000) & 0xFFFF) + chunk)

    def _acknowledged(self, following: int, early: int) -> bool:
        """Returns whether nothing is left in flight."""
        flight = self._flight or {}
        for number in list(flight):
            if number < following or early >> number - following & 1:
                del flight[number]
        self._acked = min(flight) if flight else self._numbered
        self._flight = flight or None
        return not flight

    def _on_data(self, payload: bytes, start: int, end: int) -> None:
        kind, _, number, stamp = DATA_FRAME.unpack_from(payload, start)
        if number >= self._expected + WINDOW:
            self._endpoint.malformed += 1
            return
        early = self._early or {}
        if number >= self._expected:
            early[number] = payload[start + DATA_BYTES : end]
        inbox = self._inbox = self._inbox or bytearray()
        while self._expected in early:
            inbox += early.pop(self._expected)
            self._expected += 1
        self._early = early or None
        self._stamp, self._stamp_at = stamp, self._endpoint.agenda.now
        try:
            self._deliver(inbox)
        finally:
            self._inbox = inbox if inbox and self.open else None
            if self._stamp >= 0 and not self._held:
                self._acknowledge(urgent=kind == URGENT)

    def _acknowledge(self, urgent: bool) -> None:
        """A phone waits only for the timers that the message has set off, which may answer it."""
        agenda = self._endpoint.agenda
        if urgent:
            self._flush_in_turn()
        elif self._ack_timer is None:
            busy = self._endpoint.delays_acks
            when = agenda.beat(ACK_DELAY_S / 1.5) if busy else agenda.now + _AFTER_TIMERS_S
            self._ack_timer = agenda.at(when, self._flush_in_turn)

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
