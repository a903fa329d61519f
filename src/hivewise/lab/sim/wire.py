"""A `Wire` that behaves like the real one and skips the cryptography.

A handshake is three round trips, as in DTLS with a cookie. The caller resends each of its flights
until it is answered. The called end opens on the third flight, and the caller on the reply to it.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Final

from hivewise.lab.sim.medium import Medium, Packet, Station
from hivewise.links.agenda import Agenda, Timer, cancel
from hivewise.links.wire import DIAL_TIMEOUT_S, MAX_PAYLOAD, Address, Listener, Receiver

RESEND_S: Final = 0.25
REPLAY_WINDOW: Final = 1024
OVERHEAD_BYTES: Final = 28
"""What a real packet adds to its payload."""
_FLIGHT_BYTES: Final = 400
_WINDOW_MASK: Final = (1 << REPLAY_WINDOW) - 1

# Data packets are numbered from 1, which leaves the negative numbers for the handshake.
_HELLO, _COOKIE, _HELLO_AGAIN, _WELCOME, _FINISH, _FINISHED = range(-1, -7, -1)


class SimSession:
    __slots__ = (
        "_id",
        "_missing",
        "_newest",
        "_sent",
        "_their_id",
        "_wire",
        "address",
        "dialled",
        "name",
        "receiver",
    )

    def __init__(self, wire: "SimWire", name: str, packet: Packet, dialled: bool) -> None:
        self._wire = wire
        self._id: int = packet[3]
        self._their_id: int = packet[5]
        self._sent = self._newest = 0
        self._missing = 0
        """Bit n is set if the packet n before the newest has yet to arrive."""
        self.name = name
        self.address = packet[6]
        self.dialled = dialled
        self.receiver: Receiver | None = None

    def send(self, payload: bytes) -> None:
        size = len(payload)
        if size > MAX_PAYLOAD:
            raise ValueError(f"a payload of {size} bytes is over the limit of {MAX_PAYLOAD}")
        wire = self._wire
        if self._id in wire.sessions:
            self._sent += 1
            wire.station.bytes_sent += size + OVERHEAD_BYTES
            wire.medium.send(wire.station, self.address, self._their_id, self._sent, bytes(payload))

    def close(self) -> None:
        self._wire.sessions.pop(self._id, None)
        self.receiver = None

    def accept(self, packet: Packet) -> None:
        ahead = packet[4] - self._newest
        if ahead > 0:
            if ahead > 1 or self._missing:
                self._missing = (self._missing << ahead | (1 << ahead) - 2) & _WINDOW_MASK
            self._newest = packet[4]
            self.address = packet[6]
        elif self._missing >> -ahead & 1:
            self._missing ^= 1 << -ahead
        else:
            return
        if self.receiver is not None:
            self.receiver.receive(packet[5])


@dataclass(slots=True)
class _Call:
    id: int
    address: Address
    gives_up_at: float
    flight: int = _HELLO
    their_id: int = 0
    timer: Timer | None = None


class SimWire:
    __slots__ = (
        "_agenda",
        "_calls",
        "_ids",
        "_welcomed",
        "listener",
        "medium",
        "sessions",
        "station",
    )

    def __init__(self, medium: Medium, station: Station, agenda: Agenda, ids: Iterator[int]):
        """`ids` must never repeat for a device, so that sessions die with a restart."""
        self.medium, self.station = medium, station
        self.listener: Listener | None = None
        self.sessions: dict[int, SimSession] = {}
        self._agenda, self._ids = agenda, ids
        self._calls: dict[int, _Call] = {}
        self._welcomed: dict[int, Timer] = {}
        """Incoming handshakes that await their last flight."""

    def dial(self, address: Address) -> None:
        call = _Call(next(self._ids), address, self._agenda.now + DIAL_TIMEOUT_S)
        self._calls[call.id] = call
        self._push(call)

    def receive(self, sender: Station, packet: Packet) -> None:
        number = packet[4]
        if number > 0:
            session = self.sessions.get(packet[3])
            if session is not None and session.name == sender.name:
                session.accept(packet)
        elif number in (_HELLO, _HELLO_AGAIN, _FINISH):
            self._answer(sender, packet)
        else:
            self._advance(sender, packet)

    def _push(self, call: _Call) -> None:
        now = self._agenda.now
        if now >= call.gives_up_at:
            del self._calls[call.id]
            if self.listener is not None:
                self.listener.dial_failed(call.address)
            return
        self._send_flight(call.address, call.their_id, call.flight, call.id)
        call.timer = self._agenda.at(
            min(now + RESEND_S, call.gives_up_at), lambda: self._push(call)
        )

    def _advance(self, sender: Station, packet: Packet) -> None:
        call = self._calls.get(packet[3])
        if call is None or packet[4] != call.flight - 1:
            return
        cancel(call.timer)
        if packet[4] == _FINISHED:
            del self._calls[call.id]
            self._open(SimSession(self, sender.name, packet, dialled=True), call.id)
        else:
            call.flight, call.their_id = packet[4] - 1, packet[5]
            self._push(call)

    def _answer(self, sender: Station, packet: Packet) -> None:
        _, _, _, own_id, flight, their_id, source, _ = packet
        if flight == _HELLO:
            self._send_flight(source, their_id, _COOKIE, 0)
        elif flight == _HELLO_AGAIN:
            new_id = next(self._ids)
            expiry = self._agenda.now + DIAL_TIMEOUT_S
            self._welcomed[new_id] = self._agenda.at(expiry, lambda: self._unwelcome(new_id))
            self._send_flight(source, their_id, _WELCOME, new_id)
        elif own_id in self._welcomed:
            self._unwelcome(own_id)
            self._send_flight(source, their_id, _FINISHED, own_id)
            self._open(SimSession(self, sender.name, packet, dialled=False), own_id)
        elif own_id in self.sessions:
            self._send_flight(source, their_id, _FINISHED, own_id)

    def _unwelcome(self, own_id: int) -> None:
        cancel(self._welcomed.pop(own_id))

    def _open(self, session: SimSession, own_id: int) -> None:
        if self.listener is not None:
            self.sessions[own_id] = session
            self.listener.opened(session)

    def _send_flight(self, to: Address, their_id: int, flight: int, own_id: int) -> None:
        self.station.bytes_sent += _FLIGHT_BYTES
        self.medium.send(self.station, to, their_id, flight, own_id)
