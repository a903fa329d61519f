"""How a link fills its packets: all that it has to say in one turn of the node leaves together.

A payload is a run of frames, each of which begins with its kind and the length of what follows.
`stream.py`, `casts.py` and `loss.py` describe the kinds. A payload with no frames is a keep-alive.
"""

from collections.abc import Callable
from math import inf
from typing import Final

from hivewise.links.loss import COPIES
from hivewise.links.shared import Flushable, Shared
from hivewise.links.wire import MAX_PAYLOAD, Session

CAST: Final = 0
DATA: Final = 1
ACK: Final = 2
COPY: Final = 3
URGENT: Final = 4
PART: Final = 5
LOSSY: Final = 6
HEAD_BYTES: Final = 3
_LOSSY_FRAME: Final = bytes([LOSSY, 0, 0])
FRAME_BYTES: Final = MAX_PAYLOAD - 12
"""The longest, which leaves room for an acknowledgement."""


class Frames(Flushable):
    __slots__ = (
        "_endpoint", "_held", "_lossy_until", "_packet", "_send", "_sheddable", "name", "open",
        "session",
    )  # fmt: skip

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
        self._lossy_until = -inf
        """Till then the peer wants several copies of each packet."""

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
            endpoint = self._endpoint
            is_pressing = endpoint.loss.is_pressing()
            if not (is_pressing or endpoint.agenda.now < self._lossy_until) or self._is_in_bulk():
                self._send(packet, self._sheddable)
            else:
                if is_pressing and len(packet) + HEAD_BYTES <= MAX_PAYLOAD:
                    packet += _LOSSY_FRAME
                self.session.send_copies(packet, 1 + endpoint.loss.spend(COPIES - 1))

    def _is_in_bulk(self) -> bool:
        """Whether it has so much to send that it may be the cause of any loss."""
        raise NotImplementedError
