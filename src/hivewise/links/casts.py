"""A link's casts: messages that are sent once and may be lost. A large one takes the stream.

CAST  messages           a MessagePack array
COPY  count, messages    one of two copies; the second to arrive is dropped
PART  count, place, parts, bytes    of a large cast that would be worthless if it came late
"""

from struct import Struct
from typing import Final

import msgspec

from hivewise.links.frames import CAST, COPY, FRAME_BYTES, HEAD_BYTES, PART
from hivewise.links.shared import Shared
from hivewise.links.stream import UNREADABLE, Stream
from hivewise.links.wire import Session

_CAST_FRAME: Final = Struct("!BH")
_COPY_FRAME: Final = Struct("!BHI")
_PART_FRAME: Final = Struct("!BHIBB")
COPY_BYTES: Final = 7
PART_BYTES: Final = 9
_MOST_PARTS: Final = 128
_CAST_BYTES: Final = FRAME_BYTES - COPY_BYTES - 3
_COPY_WINDOW: Final = 256
_encode: Final = msgspec.msgpack.Encoder().encode
_split: Final = msgspec.msgpack.Decoder(list[msgspec.Raw]).decode


class Casts(Stream):
    __slots__ = (
        "_bodies", "_copies_seen", "_copies_sent", "_newest_copy", "_parts", "_parts_of", "_vital",
        "came_twice", "twice",
    )  # fmt: skip

    def __init__(self, endpoint: Shared, session: Session) -> None:
        super().__init__(endpoint, session)
        self._bodies: list[bytes] | None = None
        self._vital = False
        """Whether any of those is more than a new question."""
        self.twice = False
        """Whether each cast is sent in two packets, so that losing one costs no time."""
        self.came_twice = False
        """Whether the casts that are being handled were sent so."""
        self._copies_sent = self._copies_seen = self._newest_copy = self._parts_of = 0
        self._parts: dict[int, bytes] | None = None

    def cast(self, message: msgspec.Struct, twice: bool = False) -> bytes:
        """Send once, or in two packets. Returns the encoded message, for `recast`."""
        endpoint = self._endpoint
        if endpoint.tap is not None:
            endpoint.tap(self.name, message)
        body, sheddable = _encode(message), type(message) in endpoint.sheddable
        if twice and self.open and len(body) <= _CAST_BYTES:
            self._add_casts(b"\x91" + body, twice, sheddable)
            self._end_packet()
        else:
            self.recast(body, sheddable)
        return body

    def cast_now(self, message: msgspec.Struct) -> None:
        """As `cast`, but never on the stream. A large one is lost if any of its packets is."""
        if self._endpoint.tap is not None:
            self._endpoint.tap(self.name, message)
        if len(body := _encode(message)) <= _CAST_BYTES:
            self.recast(body)
            return
        self._copies_sent += 1
        parts = [body[at : at + _CAST_BYTES] for at in range(0, len(body), _CAST_BYTES)]
        for place, part in enumerate(parts if self.open else ()):
            length, count = PART_BYTES - HEAD_BYTES + len(part), self._copies_sent & 0xFFFFFFFF
            self._add(_PART_FRAME.pack(PART, length, count, place, len(parts)) + part)
        self._flush_in_turn()

    def recast(self, body: bytes, sheddable: bool = False) -> None:
        if len(body) > _CAST_BYTES:
            self._enqueue(body)
            return
        if self._bodies is None:
            self._bodies, self._vital = [body], not sheddable
        else:
            self._bodies.append(body)
            self._vital |= not sheddable
        self._flush_in_turn()

    def _write(self) -> None:
        """Casts are questions and their replies, so they go before the stream."""
        if self._stamp >= 0:
            self._write_ack()
        if (bodies := self._bodies) is not None:
            self._bodies = None
            self._write_casts(bodies)
        self._write_chunks()

    def _write_casts(self, bodies: list[bytes]) -> None:
        if len(bodies) == 1:
            self._add_casts(b"\x91" + bodies[0], self.twice, not self._vital)
            return
        start = size = 0
        for index, body in enumerate(bodies):
            if size + len(body) > _CAST_BYTES:
                self._cast_array(bodies[start:index])
                start, size = index, 0
            size += len(body)
        self._cast_array(bodies[start:])

    def _cast_array(self, bodies: list[bytes]) -> None:
        array = b"\xdc" + len(bodies).to_bytes(2) + b"".join(bodies)
        self._add_casts(array, self.twice, not self._vital)

    def _add_casts(self, array: bytes, twice: bool, sheddable: bool) -> None:
        """Copies are sheddable too, or a surge's first questions would queue ahead of all else."""
        if twice and not self._endpoint.agenda.behind:
            self._copies_sent += 1
            length = COPY_BYTES - HEAD_BYTES + len(array)
            frame = _COPY_FRAME.pack(COPY, length, self._copies_sent & 0xFFFFFFFF) + array
            self._add(frame, sheddable)
            self._end_packet()
            self._add(frame, sheddable)
        else:
            self._add(_CAST_FRAME.pack(CAST, len(array)) + array, sheddable)

    def _on_casts(self, array: bytes) -> None:
        endpoint = self._endpoint
        try:
            messages: list[object] = endpoint.decode_many(array)
        except UNREADABLE:
            self._salvage(array)
            return
        for message in messages:
            if self.open:
                endpoint.handlers[type(message)](self, message)

    def _on_stale(self, payload: bytes) -> None:
        endpoint, start = self._endpoint, 0
        while start + HEAD_BYTES <= len(payload):
            kind, length = _CAST_FRAME.unpack_from(payload, start)
            first = start + (COPY_BYTES if kind == COPY else HEAD_BYTES)
            start += HEAD_BYTES + length
            if kind not in (CAST, COPY):
                continue
            try:
                messages = endpoint.decode_many(payload[first:start])
            except UNREADABLE:
                continue
            for message in messages:
                if self.open and type(message) in endpoint.timeless:
                    endpoint.handlers[type(message)](self, message)

    def _on_copy(self, payload: bytes, start: int, end: int) -> None:
        if self._is_first_copy(_COPY_FRAME.unpack_from(payload, start)[2]):
            self.came_twice = True
            try:
                self._on_casts(payload[start + COPY_BYTES : end])
            finally:
                self.came_twice = False

    def _on_part(self, payload: bytes, start: int, end: int) -> None:
        _, _, count, place, total = _PART_FRAME.unpack_from(payload, start)
        if not place < total <= _MOST_PARTS:
            self._endpoint.malformed += 1
            return
        if self._parts is None or count != self._parts_of:
            self._parts, self._parts_of = {}, count
        parts = self._parts
        parts[place] = payload[start + PART_BYTES : end]
        if len(parts) == total and self.open:
            self._parts = None
            self._handle(bytearray().join([parts[place] for place in sorted(parts)]))

    def _is_first_copy(self, count: int) -> bool:
        """One that is too far behind to tell counts as lost."""
        behind = (self._newest_copy - count + 0x8000_0000 & 0xFFFF_FFFF) - 0x8000_0000  # it wraps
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
