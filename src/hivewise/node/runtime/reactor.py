"""The sockets and timers that every question touches.

On any asyncio loop they are that loop's readers and timers. A node that has its process to itself
runs `loop.py` instead, which waits for them here and turns to asyncio only when that has work. A
wake-up then costs one wait, and moving a timer costs nothing.
"""

import asyncio
import select
from collections.abc import Callable
from math import inf
from typing import Any, Final

from hivewise.node.runtime.pacer import Pacer
from hivewise.node.runtime.syscalls import clock as clock
from hivewise.node.runtime.syscalls import handle_of, wait

TICK_S: Final = 0.001
"""Timers are no finer."""
NEVER: Final[float] = inf
_LONGEST_WAIT_S: Final = 3600.0
LOOK_EVERY_S: Final = 2.0
"""The system's waits leave out the time for which the device sleeps, and `clock` does not. So a
wait for an alarm is cut into pieces. They cannot wake a device that sleeps."""


class Alarm:
    """One timer, which can be moved. `ring` is given the time for which it was set."""

    def __init__(self, ring: Callable[[float], None]) -> None:
        self.due = NEVER
        self._ring = ring

    def set(self, due: float, now: float) -> None:
        self.due = due

    def ring(self) -> None:
        due, self.due = self.due, NEVER
        self._ring(due)


class _LoopAlarm(Alarm):
    def __init__(self, ring: Callable[[float], None]) -> None:
        super().__init__(ring)
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None

    def set(self, due: float, now: float) -> None:
        # The loop's clock stands still while the device sleeps, so an overdue timer is set anew.
        if self.due <= due <= self.due + TICK_S and now <= self.due + 2 * TICK_S:
            return
        if self._timer is not None:
            self._timer.cancel()
        self.due = due
        self._timer = None
        if due < NEVER:
            self._wait(due - now)

    def _wait(self, left_s: float) -> None:
        if left_s > LOOK_EVERY_S:
            self._timer = self._loop.call_later(LOOK_EVERY_S, self._look)
        else:
            self._timer = self._loop.call_later(left_s + TICK_S, self.ring)

    def _look(self) -> None:
        self._wait(self.due - clock())


class Reactor:
    """On somebody else's loop."""

    def __init__(self) -> None:
        self.direct = False
        """Whether it may read a transport's socket in the loop's place."""
        self.pacer = Pacer()
        """Only a node with its own loop takes the naps."""
        self.napped_until = -NEVER

    def alarm(self, ring: Callable[[float], None]) -> Alarm:
        return _LoopAlarm(ring)

    def forget(self, alarm: Alarm) -> None:
        alarm.set(NEVER, 0.0)

    def watch(self, descriptor: int, read: Callable[[], None]) -> None:
        asyncio.get_running_loop().add_reader(descriptor, read)

    def unwatch(self, descriptor: int) -> None:
        asyncio.get_running_loop().remove_reader(descriptor)


class PollingReactor(Reactor):
    def __init__(self, others: int) -> None:
        """`others` is a descriptor that is readable whenever one of asyncio's own is ready."""
        super().__init__()
        self.direct = True
        self.interrupted = False
        """Set when asyncio is given something to do."""
        self._epoll: Any = select.epoll()
        self._epoll.register(others, select.POLLIN)
        self._handle = handle_of(self._epoll)
        self._doze: Any = select.epoll()
        self._doze.register(others, select.POLLIN)
        self._dozing = handle_of(self._doze)
        self._readers: dict[int, Callable[[], None]] = {}
        self._alarms: list[Alarm] = []

    def alarm(self, ring: Callable[[float], None]) -> Alarm:
        self._alarms = [*self._alarms, Alarm(ring)]
        return self._alarms[-1]

    def forget(self, alarm: Alarm) -> None:
        alarm.due = NEVER
        self._alarms = [other for other in self._alarms if other is not alarm]

    def watch(self, descriptor: int, read: Callable[[], None]) -> None:
        if descriptor not in self._readers:
            self._epoll.register(descriptor, select.POLLIN)
        self._readers[descriptor] = read

    def unwatch(self, descriptor: int) -> None:
        if self._readers.pop(descriptor, None) is not None:
            self._epoll.unregister(descriptor)

    def close(self) -> None:
        self._epoll.close()
        self._doze.close()

    def run(self, timeout_s: float) -> None:
        """Until asyncio has work or the time is up, but at least one round."""
        self.interrupted = False
        now = clock()
        ends = now + min(timeout_s, _LONGEST_WAIT_S)
        while True:
            nap_s = min(self.pacer.take_nap_s(now), ends - now)
            if nap_s > 0:
                now = self._nap(now, nap_s)
            try:
                self._round(now, ends)
            except Exception as error:
                report(error)
            now = clock()
            if self.interrupted or now >= ends:
                return

    def _nap(self, now: float, nap_s: float) -> float:
        """An HTTP call, a signal or anything else of asyncio's ends it."""
        whole_ms = int(nap_s * 1000 + 0.5)
        if not whole_ms:
            return now
        wait(self._dozing, (whole_ms - 0.5) / 1000)
        woken = clock()
        self.napped_until = min(now + whole_ms / 1000, woken)
        return woken

    def _round(self, now: float, ends: float) -> None:
        """Input comes first, since it may be what an alarm is waiting for."""
        until = min(ends, now + LOOK_EVERY_S)
        for alarm in self._alarms:
            until = min(until, alarm.due)
        for descriptor in wait(self._handle, max(until - now, 0.0)):
            read = self._readers.get(descriptor)
            if read is None:
                self.interrupted = True
            else:
                read()
        now = clock()
        for alarm in self._alarms:
            if alarm.due <= now:
                alarm.ring()


def of_this_loop() -> Reactor:
    reactor: Reactor | None = getattr(asyncio.get_running_loop(), "reactor", None)
    return Reactor() if reactor is None else reactor


def report(error: Exception) -> None:
    """Logs a fault in handling one input, so that the node can go on with the others."""
    asyncio.get_running_loop().call_exception_handler(
        {"message": "the node failed to handle an input", "exception": error}
    )
