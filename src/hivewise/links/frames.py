"""How a link fills its packets: all that it has to say in one turn of the node leaves together.

A payload is a run of frames, each of which begins with its kind and the length of what follows.
`stream.py` and `casts.py` describe the kinds. A payload with no frames is a keep-alive.
"""

from collections.abc import Callable
from typing import Final

from hivewise.links.shared import Flushable, Shared
from hivewise.links.wire import MAX_PAYLOAD, Session

CAST: Final = 0
DATA: Final = 1
ACK: Final = 2
COPY: Final = 3
URGENT: Final = 4
PART: Final = 5
HEAD_BYTES: Final = 3
FRAME_BYTES: Final = MAX_PAYLOAD - 12
"""The longest, which leaves room for an acknowledgement."""


class Frames(Flushable):
    __slots__ = ("_endpoint", "_held", "_packet", "_send", "_sheddable", "name", "open", "session")

    def __init__(self, endpoint: Shared, session: Session) -> None:
        self._endpoint = endpoint
        self.session = session
        self.name = session.name
        self.open = True
        self._send: Callable[[bytes, bool], None] = session.send
        self._held = False
        """Whether the endpoint will flush it at the end of this turn."""
        self._packet = b""
        self._sheddable = False
        """Whether all of that packet's frames are."""

    def flush(self) -> None:
        self._held = False
        self._write()
        self._end_packet()

    def keep_alive(self) -> None:
        """The smallest packet, which draws no reply."""
        self._send(b"", False)

    def _write(self) -> None:
        """Adds each frame that is waiting."""
        raise NotImplementedError

    def _flush_in_turn(self) -> None:
        if not self._endpoint.corked:
            self.flush()
        elif not self._held:
            self._held = True
            self._endpoint.holding.append(self)

    def _add(self, frame: bytes, sheddable: bool = False) -> None:
        if self._packet and len(self._packet) + len(frame) <= MAX_PAYLOAD:
            self._packet += frame
            self._sheddable &= sheddable
        else:
            self._end_packet()
            self._packet, self._sheddable = frame, sheddable

    def _end_packet(self) -> None:
        if packet := self._packet:
            self._packet = b""
            self._send(packet, self._sheddable)
