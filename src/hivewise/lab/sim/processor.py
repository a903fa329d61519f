"""A simulated device's processor and socket buffer, so that its node can fall behind.

Work is priced by what any protocol has: packets, bytes, timers and handshakes. So a change that
sends more costs more, with no new price. journal/simulated-processor.md says where they come from.
"""

from collections import deque
from collections.abc import Iterator
from typing import Any, Final

from hivewise.api.lag import Lag
from hivewise.links.handshake import Kind
from hivewise.links.session import SHEDDABLE
from hivewise.node.runtime.driver import BATCH
from hivewise.node.runtime.shortbuffer import (
    CALLER_BATCH,
    FIRST_FLIGHTS,
    QUESTION_BATCH,
    places_for,
    room_for,
    sizes_for,
)

# Seconds of one server core, which is a speed of 1.
WAKE_S: Final = 20e-6
"""After an idle moment, for the system call and the cold caches."""
PACKET_IN_S: Final = 25e-6
BYTE_IN_S: Final = 0.12e-6
PACKET_OUT_S: Final = 20e-6
BYTE_OUT_S: Final = 0.06e-6
TIMERS_S: Final = 50e-6
"""For all the timers that are due together."""
CALL_S: Final = 40e-6
"""A question or a trip from the device's own app."""
SESSION_S: Final = 120e-6
FLIGHT_S: Final = {
    Kind.HELLO: 270e-6,
    Kind.WELCOME: 490e-6,
    Kind.FINISH: 1190e-6,
    Kind.DONE: 760e-6,
    Kind.RESUME: 130e-6,
    Kind.RESUMED: 200e-6,
}
"""The cryptography that goes into each flight of a handshake. Sending it again costs none."""

BUFFER_BYTES: Final = 8 << 20
"""Linux doubles the 4 MiB that a node asks for. With its default `rmem_max` it gives 416 KiB."""
_COLD_S: Final = 0.001
_QUESTION_S: Final = PACKET_IN_S + 90 * BYTE_IN_S + PACKET_OUT_S + 160 * BYTE_OUT_S
"""A real box measures this, to size its short buffer."""


class Processor:
    __slots__ = (
        "buffer_bytes", "busy_s", "callers", "free_at", "held_bytes", "inbox", "lag", "lost",
        "questions", "shed", "shed_callers", "short", "short_bytes", "speed",
    )  # fmt: skip

    def __init__(self, speed: float = 1.0, short: bool = False) -> None:
        """With `short` it has a fog box's two short buffers, for new questions and callers."""
        if not speed > 0:
            raise ValueError(f"a processor's speed must be above 0, not {speed}")
        self.speed, self.short, self.buffer_bytes = speed, short, BUFFER_BYTES
        self.busy_s = 0.0
        """All the time that it has worked."""
        self.lost = 0
        """Packets that found the buffer full."""
        self.reset()

    def reset(self) -> None:
        """Its node has ended."""
        self.free_at = 0.0
        """When the work that it has begun will be done, on the network's clock."""
        self.inbox: deque[Any] = deque()
        self.held_bytes = 0
        self.questions: deque[Any] = deque()
        self.callers: deque[Any] = deque()
        self.short_bytes = [0, 0]
        """What each of those two holds."""
        self.shed, self.shed_callers = 0, False
        self.lag = Lag()

    def begin(self, now: float) -> None:
        idle_s = now - self.free_at
        if idle_s > 0:
            self.free_at = now
            if idle_s > _COLD_S:
                self.spend(WAKE_S)

    def spend(self, price_s: float) -> None:
        took_s = price_s / self.speed
        self.free_at += took_s
        self.busy_s += took_s

    def send(self, size: int, now: float) -> float:
        """When a packet leaves: after the work that led to it."""
        self.spend(PACKET_OUT_S + BYTE_OUT_S * size)
        return max(self.free_at, now)

    def queue(self, packet: Any) -> None:
        has_cookie = packet[4] == -Kind.HELLO and packet[3]
        is_call = -packet[4] in FIRST_FLIGHTS and not has_cookie
        if self.short and (is_call or packet[4] >= SHEDDABLE):
            held_bytes = self.short_bytes[is_call] + room_for(packet[8])
            if held_bytes <= sizes_for(places_for(_QUESTION_S / self.speed))[is_call]:
                self.short_bytes[is_call] = held_bytes
                (self.callers if is_call else self.questions).append(packet)
            else:
                self.shed += 1
                self.shed_callers |= is_call
            return
        held_bytes = self.held_bytes + room_for(packet[8])
        if held_bytes > self.buffer_bytes:
            self.lost += 1
        else:
            self.held_bytes = held_bytes
            self.inbox.append(packet)

    def batch(self) -> Iterator[Any]:
        """One turn's packets, in the order in which a real node reads them."""
        count = min(len(self.inbox), BATCH)
        for _ in range(count):
            self.held_bytes -= room_for(self.inbox[0][8])
            yield self._read(self.inbox.popleft())
        if count < BATCH:
            short = (self.questions, QUESTION_BATCH), (self.callers, CALLER_BATCH)
            for which, (queue, most) in enumerate(short):
                for _ in range(min(len(queue), most)):
                    self.short_bytes[which] -= room_for(queue[0][8])
                    yield self._read(queue.popleft())

    def waiting(self) -> deque[Any]:
        """The queue that is read next, which is empty only if all are."""
        return self.inbox or self.questions or self.callers

    def _read(self, packet: Any) -> Any:
        # A flight's bytes are keys and padding, which `FLIGHT_S` pays for if they are ever used.
        self.spend(PACKET_IN_S + BYTE_IN_S * packet[8] if packet[4] > 0 else PACKET_IN_S)
        return packet
