"""The deadline of an HTTP caller, who has no timer of its own to make up for the node's."""

import asyncio
import socket
import struct
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Final

from hivewise.api.questions import MARGIN_S, inside
from hivewise.node.runtime.driver import Driver
from hivewise.node.runtime.reactor import clock

WORST_WAITS: Final = 4
"""The next wait for the processor may well be several times the worst so far."""
_HTTP_TURNS: Final = 4
"""Rounds of the loop that a request and its reply spend outside the handler."""
_WIDE_MARGIN_S: Final = 0.1
_LAST_LOOK_S: Final = 0.03
_OVERRUN_S: Final = 0.005
_LAST_DATA_MS: Final = struct.Struct("52xI")  # tcpi_last_data_recv, in Linux's tcp_info
_KERNEL_TICK_S: Final = 0.01


def arrival(transport: asyncio.BaseTransport | None) -> float:
    """When the latest request reached this machine, on the monotonic clock. Only Linux tells."""
    waited_ms = 0
    sock = transport.get_extra_info("socket") if transport else None
    if sock is not None and sys.platform in ("linux", "android"):
        with suppress(OSError, struct.error):
            info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_MS.size)
            (waited_ms,) = _LAST_DATA_MS.unpack(info)
    return time.monotonic() - max(waited_ms / 1000 - _KERNEL_TICK_S, 0.0)


def question_margin_s(deadline_ms: int) -> float:
    """Questions run out of time when hubs fail, which is just when phones get busy unwarned."""
    return min(deadline_ms / 4000, _WIDE_MARGIN_S)


class Deadline:
    def __init__(
        self, driver: Driver, arrived: float, deadline_ms: int, margin_s: float = MARGIN_S
    ) -> None:
        self._margin_s = margin_s
        self._driver, self._arrived, self._deadline_ms = driver, arrived, deadline_ms

    def left_s(self) -> float:
        """Until the node should reply. The less it gets of the processor, the sooner that is."""
        lag, now = self._driver.lag, time.monotonic()
        margin_s = max(self._margin_s, MARGIN_S + WORST_WAITS * lag.worst_s(clock()))
        turns_s = min(_HTTP_TURNS * lag.lately_s(clock()), self._deadline_ms / 4000)
        return self._arrived + inside(self._deadline_ms, margin_s) - turns_s - now

    @contextmanager
    def watched(self, given_s: float, give_up: Callable[[], None]) -> Iterator[None]:
        """The router was given so long. Calls `give_up` if it overruns, or lag cuts that short."""
        loop, ends = asyncio.get_running_loop(), time.monotonic() + given_s
        timer: asyncio.TimerHandle | None = None

        def look(due: float | None) -> None:
            nonlocal timer
            now = time.monotonic()
            if due is not None:
                self._driver.lag.saw(clock(), now - due)
            if ends - now < _LAST_LOOK_S:
                timer = loop.call_later(ends - now + _OVERRUN_S, give_up)
            elif (left_s := self.left_s()) <= 0:
                give_up()
            else:
                wait_s = max(left_s / 2, min(left_s, _LAST_LOOK_S))
                timer = loop.call_later(wait_s, look, now + wait_s)

        look(None)
        try:
            yield
        finally:
            if timer is not None:
                timer.cancel()
