"""Drives a router from a UDP socket and one loop timer.

Work happens in *turns*. A turn sets the router's clock, feeds it everything that has arrived, lets
it send what it has to say in shared packets, and then arms the timer for whatever is due next.
Waking a process costs more than handling a message, so a turn does as much as it can.
"""

import asyncio
import socket
import struct
import sys
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from math import inf
from typing import Final

from hivewise.api.lateness import Lateness
from hivewise.links.agenda import Agenda
from hivewise.links.wire import MAX_PACKET, Address
from hivewise.node.hooks import Carry, Hooks
from hivewise.node.pacer import Pacer
from hivewise.routing.interface import Router

BATCH: Final = 128
"""Packets in one turn. More would keep the timers and the local API waiting."""
RECEIVE_BUFFER_BYTES: Final = 4 << 20
_TICK_S: Final = 0.001  # the loop's timers are no finer
_LATE_S: Final = 0.01
_QUIET_S: Final = 0.002
_MAX_SAMPLE_S: Final = 0.1  # one stall, or a step of the clock, is not starvation
_SO_TIMESTAMP: Final = 29 if sys.platform == "linux" else 0x400  # the socket module lacks it
_TIMEVAL: Final = struct.Struct("li")

# Where it can, the clock counts a sleeping device's time too, so that nothing outlives its lease.
clock: Final[Callable[[], float]] = partial(
    time.clock_gettime, getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)
)


def open_socket(address: Address) -> socket.socket:
    sock = socket.socket(
        socket.AF_INET6 if ":" in address[0] else socket.AF_INET, socket.SOCK_DGRAM
    )
    try:
        sock.setblocking(False)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        sock.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMP, 1)
        sock.bind(address)
    except OSError:
        sock.close()
        raise
    return sock


class Driver:
    """`with driver:` is a turn. Every call into the router belongs inside one."""

    def __init__(self, sock: socket.socket, hooks: Hooks) -> None:
        self.agenda = Agenda(clock())
        self.router: Router | None = None
        self.counters: Counter[str] = Counter(send_errors=0, receive_errors=0)
        self.after_turn: list[Callable[[], None]] = []
        """Each is called once, when the current turn ends."""
        self.send, self._arrived = hooks.wrap(self._send, self._receive, self)
        self.pacer: Pacer | None = None
        self.lateness = Lateness()
        self.listeners: list[int] = []
        """The file descriptors on which the API is called."""
        self._socket = sock
        self._loop = asyncio.get_running_loop()
        self._to_wire: Carry | None = None
        self._depth = 0
        self._read_at = -inf
        self._backlogged = False
        self._timed = False
        """Whether this turn's wait has been measured."""
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = inf
        self._loop.add_reader(sock.fileno(), self._read)

    def attach(self, router: Router, agenda: Agenda, to_wire: Carry) -> None:
        self.router, self.agenda, self._to_wire = router, agenda, to_wire
        self._arm()

    def detach(self) -> None:
        self.router = self._to_wire = None
        self.agenda = Agenda(clock())
        self._arm()

    def close(self) -> None:
        self.detach()
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()

    def behind(self, lag_s: float) -> None:
        """The rest of this turn's input has waited this long."""
        unwilled_s = self._note_wait(lag_s)
        self.agenda.lag_s += (min(unwilled_s, _MAX_SAMPLE_S) - self.agenda.lag_s) / 4
        self.agenda.waited_s = lag_s if lag_s > _TICK_S else 0.0
        self._timed = True

    def be_prompt(self, for_s: float) -> None:
        if self.pacer is not None:
            self.pacer.be_prompt(clock() + for_s)

    def __enter__(self) -> None:
        self._depth += 1
        if self._depth == 1:
            self.agenda.now = clock()
            if self.router is not None:
                self.router.cork()

    def __exit__(self, *_: object) -> None:
        self._depth -= 1
        if self._depth:
            return
        try:
            if self.router is not None:
                self.router.uncork()
        finally:
            self._timed, self.agenda.waited_s = False, 0.0
            while self.after_turn:
                self.after_turn.pop()()
            self._arm()
            if self.pacer is not None and not self._backlogged:
                self.pacer.turn_ended(self.agenda.now, self.agenda.lag_s)

    def _note_wait(self, wait_s: float) -> float:
        """Returns the part that was no nap."""
        unwilled_s = wait_s if self.pacer is None else max(wait_s - self.pacer.nap_s, 0.0)
        self.lateness.saw(unwilled_s)
        return unwilled_s

    def _send(self, data: bytes, address: Address) -> None:
        try:
            self._socket.sendto(data, address)
        except (OSError, OverflowError, ValueError):
            # No route, no buffer or a bad address: all are one lost packet to the layers above.
            self.counters["send_errors"] += 1

    def _receive(self, data: bytes, address: Address, arrived: float) -> None:
        if not self._depth:
            with self:
                self._receive(data, address, arrived)
        elif self._to_wire is not None:
            if not self._timed:  # a turn's first packet is the one that has waited longest
                self.behind(max(0.0, time.time() - arrived))
            if self.pacer is not None:
                self.pacer.packets += 1
            self._to_wire(data, address)

    def _read(self) -> None:
        with self:
            self._drain()

    def _drain(self) -> None:
        now = self.agenda.now
        quiet, self._read_at = now - self._read_at > _QUIET_S, now
        self._backlogged = False
        try:
            for _ in range(BATCH):
                data, notes, _, address = self._socket.recvmsg(MAX_PACKET + 1, 64)
                self.agenda.now = clock()  # a turn can be held up, and a lease must not outlast it
                seconds, microseconds = _TIMEVAL.unpack_from(notes[0][2])
                self._arrived(data, address[:2], seconds + microseconds / 1e6)
                if quiet and self._timed and not self.agenda.waited_s:
                    return  # almost surely alone; if not, the loop calls again at once
            self._backlogged = True  # a nap now would only lengthen the queue
        except BlockingIOError:
            pass
        except OSError:
            self.counters["receive_errors"] += 1

    def _on_timer(self) -> None:
        due, self._timer, self._timer_at = self._timer_at, None, inf
        with self:
            self._note_wait(self.agenda.now - due)
            if self.agenda.now - due > _LATE_S or (self.pacer and self.pacer.nap_s > _LATE_S):
                self._drain()  # what a timer waits for may have come while this process did not run
            self.agenda.run(self.agenda.now)

    def _arm(self) -> None:
        due = self.agenda.due()
        # Moving the timer back is cheaper than being woken by it for nothing.
        if self._timer_at <= due <= self._timer_at + _TICK_S:
            return
        if self._timer is not None:
            self._timer.cancel()
        self._timer_at = due
        self._timer = None
        if due < inf:
            self._timer = self._loop.call_later(due - clock() + _TICK_S, self._on_timer)
