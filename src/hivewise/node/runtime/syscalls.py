"""The system calls of every wake-up, from the native module where there is one.

Its versions make fewer objects, and keep the GIL through a call that cannot block.
"""

import os
import time
from collections.abc import Callable
from functools import partial
from typing import Any, Final

from hivewise._build import native

_READ_BYTES: Final = 1 << 16
_EVENTS: Final = 16


def _wait(epoll: Any, timeout_s: float) -> list[int]:
    """The descriptors that are ready. The timeout is rounded up to a millisecond."""
    return [descriptor for descriptor, _ in epoll.poll(timeout_s, _EVENTS)]


def _read(descriptor: int) -> bytes | None:
    """None if nothing is waiting. Empty once the connection has ended or failed."""
    try:
        return os.read(descriptor, _READ_BYTES)
    except BlockingIOError:
        return None
    except OSError:
        return b""


def _write(descriptor: int, data: bytes) -> int:
    """How many bytes went: none if there was any error."""
    try:
        return os.write(descriptor, data)
    except OSError:
        return 0


def run_queue() -> tuple[float, int]:
    """How long this thread has waited for a processor in all, and how often. Only Linux tells."""
    try:
        with open("/proc/thread-self/schedstat", "rb", buffering=0) as file:
            _, queued_ns, runs = file.read(100).split()
    except (OSError, ValueError):
        return 0.0, 0
    return int(queued_ns) / 1e9, int(runs)


def use_huge_pages() -> None:
    """For a process with a large heap, where finding pages takes much of each packet's time.

    It then keeps the memory that Python frees, for reuse. See journal/packets.md.
    """
    if native is not None:
        native.use_huge_pages()


def handle_of(file: Any) -> object:
    """What `wait` and the calls in `datagrams.py` take in its place."""
    return file if native is None else file.fileno()


# Where it can, the clock counts a sleeping device's time too, so that nothing outlives its lease.
_clock: Final = partial(time.clock_gettime, getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))

clock: Final[Callable[[], float]] = _clock if native is None else native.clock
wait: Final[Callable[[Any, float], list[int]]] = _wait if native is None else native.wait
read: Final[Callable[[int], bytes | None]] = _read if native is None else native.read
write: Final[Callable[[int, bytes], int]] = _write if native is None else native.write
