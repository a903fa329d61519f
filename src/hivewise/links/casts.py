"""A link's casts: messages that are sent once and may be lost. A large one takes the stream.

CAST  0, messages                 a MessagePack array
COPY  3, count, a CAST            one of two copies; the second to arrive is dropped
"""

from collections.abc import Callable
from struct import Struct
from typing import Final

import msgspec

from hivewise.links.shared import Shared
from hivewise.links.stream import UNREADABLE, Stream
from hivewise.links.wire import MAX_PAYLOAD, Session

COPY: Final = Struct("!BI")
_CAST_BYTES: Final = MAX_PAYLOAD - COPY.size - 4
_COPY_WINDOW: Final = 256
_encode: Final = msgspec.msgpack.Encoder().encode
_split: Final = msgspec.msgpack.Decoder(list[msgspec.Raw]).decode


class Casts(Stream):
    __slots__ = ("_copies_seen", "_copies_sent", "_held", "_newest_copy", "_send", "twice")

    def __init__(self, endpoint: Shared, session: Session) -> None:
        super().__init__(endpoint, session)
        self._send: Callable[[bytes], None] = session.send
        self._held: list[bytes] | None = None
        self.twice = False
        """Whether each cast is sent in two packets, so that losing one costs no time."""
        self._copies_sent = self._copies_seen = self._newest_copy = 0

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

    def keep_alive(self) -> None:
        """The smallest packet, which draws no reply."""
        self.session.send(b"\x00\x90")

    def _cast_array(self, bodies: list[bytes]) -> None:
        self._cast_packet(b"\x00\xdc" + len(bodies).to_bytes(2) + b"".join(bodies))

    def _cast_packet(self, payload: bytes, twice: bool = False) -> None:
        if (twice or self.twice) and not self._endpoint.agenda.behind:
            self._copies_sent += 1
            payload = COPY.pack(3, self._copies_sent & 0xFFFFFFFF) + payload
            self._send(payload)
        self._send(payload)

    def _on_cast(self, payload: bytes) -> None:
        endpoint = self._endpoint
        try:
            messages = endpoint.decode_many(payload[1:])
        except UNREADABLE:
            self._salvage(payload[1:])
            return
        for message in messages:
            if self.open:
                endpoint.handlers[type(message)](self, message)

    def _on_copy(self, payload: bytes) -> None:
        if self._is_first_copy(COPY.unpack_from(payload)[1]):
            self._on_cast(payload[COPY.size :])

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

    def _salvage(self, array: bytes) -> None:
        """One unreadable cast must not cost the others that share its packet."""
        try:
            bodies = _split(array)
        except UNREADABLE:
            self._endpoint.malformed += 1
            return
        for body in bodies:
            if self.open:
                self._handle(body)
