"""A `Wire` that behaves like the real one and skips the cryptography.

A handshake has the flights of `links.handshake`, and only the dialler resends. Where a real flight
carries keys, this one carries the id under which its sender will know the session. Data packets are
numbered from 1, 0 is a farewell, and a flight's number is its kind, negated.
"""

import zlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any, Final

from hivewise.lab.sim.medium import Medium, Packet, Station
from hivewise.lab.sim.processor import FLIGHT_S, SESSION_S
from hivewise.links.agenda import Agenda, Timer, cancel
from hivewise.links.handshake import BEHIND_S, Kind, resend_s
from hivewise.links.session import WINDOW
from hivewise.links.wire import (
    BRIEF_DIAL_S,
    DIAL_TIMEOUT_S,
    MAX_PAYLOAD,
    Address,
    Listener,
    Receiver,
)

OVERHEAD_BYTES: Final = 8 + 16  # the header and the tag
_KNOCK_ID: Final = -1
_WINDOW_MASK: Final = (1 << WINDOW) - 1

_FLIGHT_BYTES: Final = {
    Kind.KNOCK: 28,
    Kind.COOKIE: 28,
    Kind.HELLO: 1200,
    Kind.WELCOME: 900,
    Kind.FINISH: 650,
    Kind.DONE: 200,
    Kind.REFUSED: 13,
    Kind.BUSY: 12,
    Kind.RESUME: 220,
    Kind.RESUMED: 220,
    Kind.NO_TICKET: 12,
}
_REPLIES: Final[dict[Kind, tuple[Kind, ...]]] = {
    Kind.KNOCK: (Kind.COOKIE, Kind.BUSY, Kind.WELCOME),
    Kind.HELLO: (Kind.BUSY, Kind.WELCOME),
    Kind.FINISH: (Kind.DONE, Kind.REFUSED),
    Kind.RESUME: (Kind.RESUMED, Kind.NO_TICKET),
}


@dataclass(slots=True)
class WireDisk:
    """What a wire keeps through a restart. Its tickets never expire: no run lasts a week."""

    ticket_key: int = 0
    tickets: dict[Address, int] = field(default_factory=dict)
    """The `ticket_key` of each hub that this device has dialled."""
    revoked: dict[str, bool] = field(default_factory=dict)
    """Names, and whether each was a hub's."""


class SimRevocations:
    """An item is a name, after one byte that says whether it is a hub's."""

    __slots__ = ("_revoked", "_sessions", "on_change")

    def __init__(self, disk: WireDisk, sessions: dict[int, "SimSession"]) -> None:
        self._revoked, self._sessions = disk.revoked, sessions
        self.on_change: Callable[[], None] = _nothing

    def revoke(self, name: str, hub: bool) -> None:
        """As when the operator loads a new list into this node."""
        self.accept(bytes([hub]) + name.encode())

    def bars(self, alias_key: bytes, name: str) -> bool:
        return name in self._revoked

    def digest(self) -> bytes:
        return self._checksum(True) + self._checksum(False) if self._revoked else b""

    def missing(self, their_digest: bytes, hub: bool) -> list[bytes]:
        if not self._revoked:
            return []
        theirs = {True: their_digest[:4], False: their_digest[4:]}
        differs = {part: theirs[part] != self._checksum(part) for part in theirs}
        return [
            bytes([of_hub]) + name.encode()
            for name, of_hub in self._revoked.items()
            if differs[of_hub] and (hub or of_hub)
        ]

    def accept(self, item: bytes) -> bool:
        name = item[1:].decode(errors="replace")
        if not name or name in self._revoked:
            return False
        self._revoked[name] = bool(item[0])
        for session in [each for each in self._sessions.values() if each.name == name]:
            session.end()
        self.on_change()
        return True

    def _checksum(self, of_hubs: bool) -> bytes:
        names = sorted(name for name, hub in self._revoked.items() if hub == of_hubs)
        return zlib.crc32(" ".join(names).encode()).to_bytes(4)


def _nothing() -> None:
    pass


class SimSession:
    __slots__ = (
        "_id",
        "_missing",
        "_newest",
        "_sent",
        "_their_id",
        "_wire",
        "address",
        "alias_key",
        "dialled",
        "name",
        "receiver",
        "role",
    )

    def __init__(
        self, wire: "SimWire", peer: Station, ids: tuple[int, int], address: Address, dialled: bool
    ) -> None:
        self._wire = wire
        self._id, self._their_id = ids
        self._sent = self._newest = 0
        self._missing = 0
        """Bit n is set if the packet n before the newest has yet to arrive."""
        self.name, self.role, self.alias_key = peer.name, peer.role, peer.alias_key
        self.address = address
        self.dialled = dialled
        self.receiver: Receiver | None = None

    def send(self, payload: bytes) -> None:
        size = len(payload)
        if size > MAX_PAYLOAD:
            raise ValueError(f"a payload of {size} bytes is over the limit of {MAX_PAYLOAD}")
        wire = self._wire
        if self._id in wire.sessions:
            self._sent += 1
            payload, size = bytes(payload), size + OVERHEAD_BYTES
            wire.medium.send(wire.station, self.address, self._their_id, self._sent, payload, size)

    def close(self) -> None:
        self._wire.sessions.pop(self._id, None)
        self.receiver = None

    def end(self, *, tell_peer: bool = True) -> None:
        wire, receiver = self._wire, self.receiver
        if tell_peer and self._id in wire.sessions:
            wire.medium.send(wire.station, self.address, self._their_id, 0, 0, OVERHEAD_BYTES)
        self.close()
        if receiver is not None:
            receiver.lost()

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
    began_at: float
    brief: bool
    """Until something comes back."""
    flight: Kind = Kind.HELLO
    their_id: int = 0
    ticket: int = 0
    silences: int = 0
    timer: Timer | None = None

    @property
    def gives_up_at(self) -> float:
        return self.began_at + (BRIEF_DIAL_S if self.brief else DIAL_TIMEOUT_S)


class SimWire:
    __slots__ = (
        "_agenda",
        "_answers",
        "_calls",
        "_disk",
        "_ids",
        "listener",
        "medium",
        "revocations",
        "sessions",
        "station",
        "turned_away",
    )

    def __init__(
        self,
        medium: Medium,
        station: Station,
        agenda: Agenda,
        ids: Iterator[int],
        disk: WireDisk | None = None,
    ) -> None:
        """`ids` must never repeat for a device, so that sessions die with a restart."""
        self.medium, self.station = medium, station
        self.listener: Listener | None = None
        self.turned_away = 0
        """How many callers it has refused for load."""
        self.sessions: dict[int, SimSession] = {}
        self._agenda, self._ids, self._disk = agenda, ids, disk or WireDisk()
        self.revocations = SimRevocations(self._disk, self.sessions)
        self._calls: dict[int, _Call] = {}
        self._answers: dict[int, tuple[int, Kind, Timer]] = {}
        """Calls that await their FINISH or first payload: the dialler's id, and the reply sent."""

    def dial(self, address: Address, brief: bool = False) -> None:
        for call in self._calls.values():
            if call.address == address:
                call.brief &= brief
                return
        call = _Call(next(self._ids), address, self._agenda.now, brief)
        self._calls[call.id] = call
        if ticket := self._disk.tickets.get(address):
            self._push(call, Kind.RESUME, ticket)
        else:
            self._push(call, Kind.KNOCK if brief else Kind.HELLO)

    def knock(self, address: Address) -> None:
        self._send_flight(address, 0, Kind.KNOCK, _KNOCK_ID)

    def receive(self, sender: Station, packet: Packet) -> None:
        own_id, number = packet[3], packet[4]
        if number > 0:
            session = self.sessions.get(own_id) or self._open_on_payload(sender, packet)
            if session is not None and session.name == sender.name:
                session.accept(packet)
        elif number == 0:
            if own_id in self.sessions:
                self.sessions[own_id].end(tell_peer=False)
        elif own_id == _KNOCK_ID:
            if self.listener is not None:
                self.listener.answered(packet[6])
        elif (flight := Kind(-number)) not in _REPLIES:
            self._advance(sender, own_id, flight, packet[5])
        elif self.station.role != "phone":
            self._answer(sender, own_id, flight, packet[5], packet[6])

    def _open_on_payload(self, sender: Station, packet: Packet) -> SimSession | None:
        own_id = packet[3]
        if (call := self._calls.get(own_id)) is not None and call.flight == Kind.FINISH:
            self._connect(sender, call)  # it has overtaken DONE
        elif own_id in self._answers and self._answers[own_id][1] == Kind.RESUMED:
            self._admit(sender, own_id, packet[6])
        return self.sessions.get(own_id)

    # Dialling

    def _push(self, call: _Call, flight: Kind, their_id: int = 0, silences: int = 0) -> None:
        cancel(call.timer)
        call.flight, call.their_id, call.silences = flight, their_id, silences
        self._send_flight(call.address, their_id, flight, call.id, again=silences > 0)
        wait_s = resend_s(silences, resuming=flight == Kind.RESUME)
        if flight != Kind.RESUME:
            wait_s *= 0.5 + self.station.uniform()
        again = min(self._agenda.now + wait_s, call.gives_up_at)
        call.timer = self._agenda.at(again, lambda: self._silence(call))

    def _silence(self, call: _Call) -> None:
        if self._agenda.now >= call.gives_up_at:
            self._fail(call)
        else:
            flight = Kind.KNOCK if call.flight == Kind.HELLO else call.flight
            self._push(call, flight, call.their_id, call.silences + 1)

    def _fail(self, call: _Call) -> None:
        cancel(self._calls.pop(call.id).timer)
        if self.listener is not None:
            self.listener.dial_failed(call.address)

    def _advance(self, sender: Station, own_id: int, flight: Kind, word: Any) -> None:
        call = self._calls.get(own_id)
        if call is None or flight not in _REPLIES[call.flight]:
            return
        call.brief = False
        if flight in (Kind.BUSY, Kind.REFUSED) or sender.name in self._disk.revoked:
            self._fail(call)
        elif flight == Kind.WELCOME:
            their_id, call.ticket = word
            self._push(call, Kind.FINISH, their_id)
        elif flight in (Kind.COOKIE, Kind.NO_TICKET):
            self._disk.tickets.pop(call.address, None)
            self._push(call, Kind.HELLO)
        else:
            call.their_id = word
            self._connect(sender, call)

    def _connect(self, answerer: Station, call: _Call) -> None:
        cancel(self._calls.pop(call.id).timer)
        if call.ticket:
            self._disk.tickets[call.address] = call.ticket
        self._open(answerer, (call.id, call.their_id), call.address, dialled=True)

    # Answering

    def _answer(
        self, sender: Station, own_id: int, flight: Kind, their_id: int, source: Address
    ) -> None:
        """A RESUME has its ticket in place of `own_id`."""
        revoked = sender.name in self._disk.revoked
        if flight == Kind.RESUME:
            if revoked or own_id != self._disk.ticket_key:
                self._send_flight(source, their_id, Kind.NO_TICKET, 0)
            else:
                new_id = self._expect(their_id, Kind.RESUMED)
                self._send_flight(source, their_id, Kind.RESUMED, new_id)
        elif flight == Kind.FINISH:
            if revoked:
                self._send_flight(source, their_id, Kind.REFUSED, 0)
            elif own_id in self._answers or own_id in self.sessions:
                self._send_flight(
                    source, their_id, Kind.DONE, own_id, again=own_id in self.sessions
                )
                if own_id in self._answers:
                    self._admit(sender, own_id, source)
        elif self._agenda.waited_s >= BEHIND_S:
            self.turned_away += 1
            self._send_flight(source, their_id, Kind.BUSY, 0)
        elif flight == Kind.KNOCK:
            self._send_flight(source, their_id, Kind.COOKIE, 0)
        else:
            self._disk.ticket_key = key = self._disk.ticket_key or next(self._ids) + 1
            new_id = self._expect(their_id, Kind.WELCOME)
            self._send_flight(source, their_id, Kind.WELCOME, (new_id, key))

    def _expect(self, their_id: int, reply: Kind) -> int:
        own_id, agenda = next(self._ids), self._agenda

        def forget() -> None:
            del self._answers[own_id]

        self._answers[own_id] = their_id, reply, agenda.at(agenda.now + DIAL_TIMEOUT_S, forget)
        return own_id

    def _admit(self, dialler: Station, own_id: int, source: Address) -> None:
        their_id, _, timer = self._answers.pop(own_id)
        cancel(timer)
        for call in list(self._calls.values()):
            if call.address == source and call.flight != Kind.FINISH:
                self._fail(call)  # it gives way
        if dialler.name not in self._disk.revoked:
            self._open(dialler, (own_id, their_id), source, dialled=False)

    def _open(self, peer: Station, ids: tuple[int, int], address: Address, dialled: bool) -> None:
        self._spend(SESSION_S)
        if self.listener is not None:
            session = self.sessions[ids[0]] = SimSession(self, peer, ids, address, dialled)
            self.listener.opened(session)

    def _send_flight(
        self, to: Address, their_id: int, flight: Kind, word: Any, again: bool = False
    ) -> None:
        if not again:
            self._spend(FLIGHT_S.get(flight, 0.0))
        self.medium.send(self.station, to, their_id, -flight.value, word, _FLIGHT_BYTES[flight])

    def _spend(self, price_s: float) -> None:
        if self.station.processor is not None:
            self.station.processor.spend(price_s)
