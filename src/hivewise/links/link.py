"""One link: casts that may be lost, a stream that may not, and the sense that the peer is there.

A payload is one of

    CAST  0, messages                 a MessagePack array
    DATA  1, number, stamp, bytes     a chunk of the stream; an empty one is a probe
    ACK   2, number, stamp, next      that chunk arrived, as did all before `next`
    COPY  3, count, a CAST            one of two copies; the second to arrive is dropped
"""

from collections.abc import Callable, Iterator
from math import inf
from struct import Struct
from typing import Any, Final, Protocol

import msgspec

from hivewise.links.agenda import Agenda, Timer, cancel
from hivewise.links.wire import MAX_PAYLOAD, Session

_DATA: Final = Struct("!BIH")
_ACK: Final = Struct("!BIHI")
_COPY: Final = Struct("!BI")
_CHUNK_BYTES: Final = MAX_PAYLOAD - _DATA.size
_WINDOW: Final = 16
MAX_MESSAGE_BYTES: Final = 8 << 20
MAX_BACKLOG_BYTES: Final = 64 << 20
SUSPECT_TRIES: Final = 3
_SLOW_RESEND_S: Final = 0.75
_LONGEST_RESEND_S: Final = 1.5
_SAMPLE_S: Final = 5.0
_UNHEEDED_S: Final = 2.0
"""A peer that acknowledges nothing for this long is suspect until it does, even if it is heard."""
DEAD_S: Final = 8.0
_MOST_TRIES: Final = 40
_UNREADABLE: Final = msgspec.MsgspecError, UnicodeError, RecursionError
_encode: Final = msgspec.msgpack.Encoder().encode
_CAST_BYTES: Final = MAX_PAYLOAD - _COPY.size - 4
_COPY_WINDOW: Final = 256
_split: Final = msgspec.msgpack.Decoder(list[msgspec.Raw]).decode


class Owner(Protocol):
    def linked(self, link: Any) -> None: ...

    def unlinked(self, link: Any) -> None:
        """The link ended other than by `Endpoint.close`."""

    def suspected(self, link: Any) -> None: ...

    def recovered(self, link: Any) -> None: ...


class Shared:
    """What all the links of one node have in common."""

    decode: Callable[[Any], Any]
    decode_many: Callable[[Any], Any]

    def __init__(
        self, agenda: Agenda, owner: Owner, tap: Callable[[str, msgspec.Struct], None] | None
    ) -> None:
        self.agenda, self.owner, self.tap = agenda, owner, tap
        self.corked = False
        self.holding: list[Link] = []
        """The links that have casts waiting for `uncork`."""
        self.handlers: dict[type, Callable[[Any, Any], None]] = {}
        self.malformed = 0
        self.last_sample = 0.0, -inf
        """The latest round trip on any link, and when. A new link goes by it."""

    def drop(self, link: Any) -> None:
        raise NotImplementedError


class Link:
    __slots__ = (
        "_acked",
        "_backlog",
        "_copies_seen",
        "_copies_sent",
        "_early",
        "_endpoint",
        "_expected",
        "_flight",
        "_heeded_at",
        "_held",
        "_inbox",
        "_newest_copy",
        "_numbered",
        "_sample_s",
        "_sampled_at",
        "_send",
        "_timer",
        "_tries",
        "heard_at",
        "name",
        "open",
        "opened_at",
        "rtt_s",
        "session",
        "suspect_since",
        "twice",
    )

    def __init__(self, endpoint: Shared, session: Session) -> None:
        self._endpoint = endpoint
        self.session = session
        self._send: Callable[[bytes], None] = session.send
        self._held: list[bytes] | None = None
        self.name = session.name
        self.open = True
        self.opened_at = self.heard_at = endpoint.agenda.now
        self.rtt_s = 0.09
        self.suspect_since: float | None = None
        """Set while the peer owes a sign of life."""
        self.twice = False
        """Whether each cast is sent in two packets, so that losing one costs no time."""
        self._copies_sent = self._copies_seen = self._newest_copy = 0
        self._sample_s = 0.0
        self._sampled_at = self._heeded_at = -inf
        self._numbered = self._acked = self._expected = self._tries = 0
        self._timer: Timer | None = None
        # Most links are idle, so these exist only while they hold something.
        self._backlog: bytearray | None = None
        self._flight: dict[int, tuple[float, bytes]] | None = None
        self._early: dict[int, bytes] | None = None
        self._inbox: bytearray | None = None

    @property
    def resend_s(self) -> float:
        """A peer that has just acknowledged late has a queue, which resends would lengthen."""
        endpoint = self._endpoint
        sample_s, at = (self._sample_s, self._sampled_at) if self._acked else endpoint.last_sample
        recent = endpoint.agenda.now < at + _SAMPLE_S
        slow_s = min(1.25 * sample_s, _LONGEST_RESEND_S) if recent else 0.0
        return max(1.5 * self.rtt_s, slow_s, 0.03)

    @property
    def drained(self) -> bool:
        """Whether the peer has all that was sent on the stream."""
        return not self._backlog and not self._flight

    @property
    def delivered(self) -> bool:
        """The same but for probes, of which a large network always has some on their way."""
        return not self._backlog and not any(self._chunks())

    def cast(self, message: msgspec.Struct, twice: bool = False) -> bytes:
        """Send once, or in two packets. Returns the encoded message, for `recast`."""
        endpoint = self._endpoint
        if endpoint.tap is not None:
            endpoint.tap(self.name, message)
        body = _encode(message)
        if twice and self.open and len(body) <= _CAST_BYTES:
            self._cast_packet(b"\x00\x91" + body, twice)
        else:
            self.recast(body)
        return body

    def recast(self, body: bytes) -> None:
        if len(body) > _CAST_BYTES:
            self._enqueue(body)
        elif not self._endpoint.corked:
            self._cast_packet(b"\x00\x91" + body)
        elif self._held is not None:
            self._held.append(body)
        else:
            self._held = [body]
            self._endpoint.holding.append(self)

    def cast_held(self) -> None:
        bodies, self._held = self._held or [], None
        if len(bodies) == 1:
            self._cast_packet(b"\x00\x91" + bodies[0])
            return
        start = size = 0
        for index, body in enumerate(bodies):
            if size + len(body) > _CAST_BYTES:
                self._cast_array(bodies[start:index])
                start, size = index, 0
            size += len(body)
        self._cast_array(bodies[start:])

    def _cast_array(self, bodies: list[bytes]) -> None:
        self._cast_packet(b"\x00\xdc" + len(bodies).to_bytes(2) + b"".join(bodies))

    def _cast_packet(self, payload: bytes, twice: bool = False) -> None:
        if (twice or self.twice) and not self._endpoint.agenda.behind:
            self._copies_sent += 1
            payload = _COPY.pack(3, self._copies_sent & 0xFFFFFFFF) + payload
            self._send(payload)
        self._send(payload)

    def _is_first_copy(self, count: int) -> bool:
        """One that is too far behind to tell counts as lost."""
        behind = self._newest_copy - count
        if behind < 0:
            kept = self._copies_seen << min(-behind, _COPY_WINDOW) & (1 << _COPY_WINDOW) - 1
            self._newest_copy, self._copies_seen = count, kept | 1
            return True
        first = behind < _COPY_WINDOW and not self._copies_seen >> behind & 1
        if first:
            self._copies_seen |= 1 << behind
        return first

    def keep_alive(self) -> None:
        """The smallest packet, which draws no reply."""
        self.session.send(b"\x00\x90")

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

    def doubt(self) -> None:
        """Count the peer as silent until it is next heard. That only steers, and costs nothing."""
        if self.open and self.suspect_since is None:
            self.suspect_since = self._endpoint.agenda.now
            self._endpoint.owner.suspected(self)

    def nudge(self) -> None:
        """The peer has been heard of, so what is waiting to be resent need wait no longer."""
        if self.open and self._flight and self._tries > SUSPECT_TRIES:
            cancel(self._timer)
            self._resend()
        else:
            self.probe()

    def suspect(self) -> None:
        """Doubt it, and ask for a sign of life."""
        self.probe()
        self.doubt()

    @property
    def silent_s(self) -> float:
        """How long this node has listened in vain since it began to doubt."""
        since = self.suspect_since
        return 0.0 if since is None else self._endpoint.agenda.listened_s(since)

    def measured(self, rtt_s: float) -> None:
        """A stall must not spoil the estimate, so it rises a step at a time and falls at once."""
        usual_s = min(self.rtt_s, 2 * rtt_s + 0.002)
        self.rtt_s = usual_s + (min(rtt_s, 1.5 * usual_s + 0.01) - usual_s) * 0.2

    def receive(self, payload: bytes) -> None:
        endpoint = self._endpoint
        if endpoint.agenda.is_stale():
            return
        kind = payload[0] if payload else -1
        if self.suspect_since is not None and self.open and (kind == 2 or not self._unheeded()):
            self.suspect_since = None
            endpoint.owner.recovered(self)
        self.heard_at = endpoint.agenda.now
        if kind == 3 and len(payload) > _COPY.size:
            if not self._is_first_copy(_COPY.unpack_from(payload)[1]):
                return
            kind, payload = 0, payload[_COPY.size :]
        if kind == 0:
            try:
                messages = endpoint.decode_many(payload[1:])
            except _UNREADABLE:
                self._salvage(payload[1:])
                return
            for message in messages:
                if self.open:
                    endpoint.handlers[type(message)](self, message)
        elif kind == 1 and len(payload) >= _DATA.size:
            self._on_data(payload)
        elif kind == 2 and len(payload) == _ACK.size:
            self._on_ack(payload)
        else:
            endpoint.malformed += 1

    def _unheeded(self) -> bool:
        """As across a one-way cut. A peer that has been silent too is given a fresh chance."""
        now = self._endpoint.agenda.now
        if now > self.heard_at + _UNHEEDED_S:
            self._heeded_at = now
        return bool(self._flight) and now > self._heeded_at + _UNHEEDED_S

    def lost(self) -> None:
        self._endpoint.drop(self)

    def release(self) -> None:
        """Free the session. Only the endpoint calls this."""
        cancel(self._timer)
        self._backlog = self._flight = self._early = self._inbox = self._timer = None
        self.session.close()

    def _chunks(self) -> Iterator[bytes]:
        return (chunk for _, chunk in (self._flight or {}).values())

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
        while backlog and self._numbered < self._acked + _WINDOW:
            self._launch(bytes(backlog[:_CHUNK_BYTES]))
            del backlog[:_CHUNK_BYTES]
        if not backlog:
            self._backlog = None

    def _launch(self, chunk: bytes) -> None:
        self._transmit(self._numbered, chunk)
        self._numbered += 1
        if self._timer is None:
            self._tries = 1
            self._arm()

    def _transmit(self, number: int, chunk: bytes) -> None:
        now = self._endpoint.agenda.now
        if self._flight is None:
            self._flight, self._heeded_at = {}, now
        self._flight[number] = now, chunk
        self.session.send(_DATA.pack(1, number, int(now * 1000) & 0xFFFF) + chunk)

    def _resend(self) -> None:
        agenda = self._endpoint.agenda
        if (unread_s := self._unread_s()) > 0:
            wait_s = min(max(unread_s, self.resend_s), _SLOW_RESEND_S)  # it may catch up sooner
            self._timer = agenda.at(agenda.now + wait_s, self._resend)
            return
        silent_s = agenda.now - self.heard_at
        silent = silent_s > SUSPECT_TRIES * self.resend_s
        if self._tries >= SUSPECT_TRIES and (silent or self._unheeded()):
            self.suspect()
        if self._given_up():
            self._endpoint.drop(self)
            return
        overdue = agenda.now - 0.9 * self.resend_s
        late = [(n, chunk) for n, (at, chunk) in (self._flight or {}).items() if at <= overdue]
        # A peer that is still heard is behind a lossy link, which one chunk a try would not cross.
        lossy = silent_s < _SLOW_RESEND_S and self._tries > SUSPECT_TRIES
        for number, chunk in late[: _WINDOW if self._tries == 1 or lossy else 1]:
            self._transmit(number, chunk)
        self._tries += 1
        self._arm()

    def _arm(self) -> None:
        agenda = self._endpoint.agenda
        backoff = 1.6 ** min(max(self._tries - SUSPECT_TRIES, 0), 8)
        wait_s = min(self.resend_s * backoff, _LONGEST_RESEND_S)
        if self._tries == 1 or self.resend_s > _SLOW_RESEND_S:
            when = agenda.now + wait_s
        elif self.silent_s > _UNHEEDED_S:
            when = agenda.beat(3 * _SLOW_RESEND_S)
        elif wait_s >= _SLOW_RESEND_S / 2:
            when = agenda.beat(_SLOW_RESEND_S)
        elif self.suspect_since is not None:  # many may be, and each wake-up is costly
            when = agenda.beat(_SLOW_RESEND_S / (4 if wait_s >= _SLOW_RESEND_S / 6 else 8))
        else:
            when = agenda.now + wait_s
        self._timer = agenda.at(when, self._resend)

    def _unread_s(self) -> float:
        """How long until this node has read as far as where the acknowledgement should be.

        A hub that resent to all its phones meanwhile would only lengthen its own queue.
        """
        agenda = self._endpoint.agenda
        if agenda.waited_s < self.resend_s / 2 or not self._flight:
            return 0.0
        sent_at = min(at for at, _ in self._flight.values())
        return sent_at + self.resend_s + agenda.waited_s - agenda.now

    def _given_up(self) -> bool:
        if not self.open:
            return self._tries > SUSPECT_TRIES
        if self._tries > _MOST_TRIES:
            return True  # it may still be heard, but it does not hear us
        return self.silent_s > DEAD_S

    def _on_ack(self, payload: bytes) -> None:
        _, number, stamp, following = _ACK.unpack(payload)
        rtt_s = ((int(self.heard_at * 1000) - stamp) & 0xFFFF) / 1000
        self._sample_s, self._sampled_at = rtt_s - self._endpoint.agenda.waited_s, self.heard_at
        self._endpoint.last_sample = self._sample_s, self._sampled_at
        flight, self._heeded_at = self._flight, self.heard_at
        if not flight:
            return
        if self._acked:
            self.measured(rtt_s)
        else:
            self.rtt_s = min(rtt_s, 0.1)
        flight.pop(number, None)
        for earlier in range(self._acked, min(following, self._numbered)):
            flight.pop(earlier, None)
        self._acked = min(flight, default=self._numbered)
        self._tries = 1
        if not flight:
            cancel(self._timer)
            self._flight = self._timer = None
        self._fill_window()
        if not self.open and self.drained:
            self.release()

    def _on_data(self, payload: bytes) -> None:
        _, number, stamp = _DATA.unpack_from(payload)
        if number >= self._expected + _WINDOW:
            self._endpoint.malformed += 1
            return
        early = self._early or {}
        if number >= self._expected:
            early[number] = payload[_DATA.size :]
        inbox = self._inbox = self._inbox or bytearray()
        while self._expected in early:
            inbox += early.pop(self._expected)
            self._expected += 1
        self._early = early or None
        self.session.send(_ACK.pack(2, number, stamp, self._expected))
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

    def _salvage(self, array: bytes) -> None:
        """One unreadable cast must not cost the others that share its packet."""
        try:
            bodies = _split(array)
        except _UNREADABLE:
            self._endpoint.malformed += 1
            return
        for body in bodies:
            if self.open:
                self._handle(body)

    def _handle(self, body: bytearray | msgspec.Raw) -> None:
        endpoint = self._endpoint
        try:
            message = endpoint.decode(body)
        except _UNREADABLE:
            endpoint.malformed += 1  # perhaps a later release's message: skip it
        else:
            endpoint.handlers[type(message)](self, message)
