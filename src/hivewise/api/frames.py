"""The framing of the stream that `stream.py` defines."""

import asyncio
from collections.abc import Callable
from typing import Any, Final, cast

import msgspec

from hivewise.api.stream import ITEMS_PER_FRAME, MAX_FRAME_BYTES

_encode: Final = msgspec.msgpack.Encoder().encode


class Frames(asyncio.Protocol):
    """One end of the stream."""

    transport: asyncio.Transport

    def __init__(self, decode: Callable[[bytes], list[Any]]) -> None:
        self._decode = decode
        self._partial: bytearray | None = None
        self.hand_over: Callable[[list[Any]], None] | None = None
        """Set if the other end is on this event loop. There is then no transport and no frame."""

    def received(self, items: list[Any]) -> None:
        """Everything that one read completed, however many frames it came in."""
        raise NotImplementedError

    def write(self, data: bytes) -> None:
        if not self.transport.is_closing():
            self.transport.write(data)

    def send(self, items: list[Any]) -> None:
        if (hand_over := self.hand_over) is not None:
            hand_over(items)
            return
        for start in range(0, max(len(items), 1), ITEMS_PER_FRAME):
            whole = len(items) <= ITEMS_PER_FRAME
            frame = _encode(items if whole else items[start : start + ITEMS_PER_FRAME])
            self.write(len(frame).to_bytes(4, "big") + frame)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        partial = self._partial
        if partial is not None:
            partial.extend(data)
            if (
                len(partial) < 4
                or len(partial) - 4 < _size_at(bytes(partial[:4]), 0) <= MAX_FRAME_BYTES
            ):
                return
            data = bytes(partial)
        items: list[Any] = []
        start, decode = 0, self._decode
        try:
            while len(data) - start >= 4:
                size = _size_at(data, start)
                if size > MAX_FRAME_BYTES:
                    raise ValueError("frame too long")
                end = start + 4 + size
                if end > len(data):
                    break
                items.extend(decode(data[start + 4 : end]))
                start = end
        except (ValueError, RecursionError):
            self.transport.abort()
            return
        self._partial = bytearray(data[start:]) if start < len(data) else None
        if items:
            self.received(items)


def _size_at(data: bytes, start: int) -> int:
    return data[start] << 24 | data[start + 1] << 16 | data[start + 2] << 8 | data[start + 3]
