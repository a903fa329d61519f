"""The stream of questions and replies between a client and its node.

`GET /v1/stream` upgrades an API connection. From then on each side sends frames: four bytes of
length, then a MessagePack array of `Ask` one way and of `Reply` the other. A node that is starved
of processor time puts a number among its replies: the seconds that its input has lately waited.
"""

import asyncio
import datetime as dt
from typing import Any, Final, Generic, TypeVar, cast

import msgspec

from hivewise.model.context import Weather

PATH: Final = "/v1/stream"
UPGRADE: Final = "hivewise/1"
CLOCK_HEADER: Final = "Hivewise-Clock"
MAX_FRAME_BYTES: Final = 1 << 22
ITEMS_PER_FRAME: Final = 256

Item = TypeVar("Item")
_encode = msgspec.msgpack.Encoder().encode


class Ask(msgspec.Struct, array_like=True, gc=False):
    id: int
    segment: int
    hour: int
    weather: Weather
    date: dt.date | None
    left_s: float
    hop_limit: int
    explain: bool
    sent: float | None
    """On the monotonic clock, if both ends share one. `left_s` counts from then."""


class Frames(asyncio.Protocol, Generic[Item]):
    """One end of the stream."""

    transport: asyncio.Transport

    def __init__(self, decoder: msgspec.msgpack.Decoder[list[Item]]) -> None:
        self._decode = decoder.decode
        self._partial = b""

    def received(self, items: list[Item]) -> None:
        """Everything that one read completed, however many frames it came in."""
        raise NotImplementedError

    def send(self, items: list[Any]) -> None:
        if self.transport.is_closing():
            return
        for start in range(0, len(items), ITEMS_PER_FRAME):
            frame = _encode(items[start : start + ITEMS_PER_FRAME])
            self.transport.write(len(frame).to_bytes(4) + frame)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        data = self._partial + data
        items: list[Item] = []
        start = 0
        try:
            while len(data) - start >= 4:
                size = int.from_bytes(data[start : start + 4])
                if size > MAX_FRAME_BYTES:
                    raise msgspec.DecodeError("frame too long")
                if (end := start + 4 + size) > len(data):
                    break
                items += self._decode(data[start + 4 : end])
                start = end
        except ValueError:
            self.transport.abort()
            return
        self._partial = data[start:]
        if items:
            self.received(items)
