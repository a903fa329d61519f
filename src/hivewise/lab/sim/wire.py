"""A `Wire` that behaves like the real one and skips the cryptography.

A handshake has the flights of `links.handshake`, and shares the real wire's rules for a crowd.
Where a real flight carries keys, this one carries the id under which its sender will know the
session. A flight's packet number is its kind, negated.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any, Final, cast

from hivewise.lab.sim.medium import Medium, Packet, Station
from hivewise.lab.sim.processor import FLIGHT_S, SESSION_S
from hivewise.lab.sim.sessions import SimRevocations, SimSession
from hivewise.lab.sim.sessions import WireDisk as WireDisk
from hivewise.links.agenda import Agenda, Timer, cancel
from hivewise.links.answering import MAX_UNPROVEN
from hivewise.links.calls import Calls
from hivewise.links.dialling import CROWDED_RESEND_S
from hivewise.links.handshake import BEHIND_S, MAX_ANSWERING, Host, Kind, resend_s
from hivewise.links.turns import Turns
from hivewise.links.wire import BRIEF_DIAL_S, DIAL_TIMEOUT_S, LATE_REPLY_S, Address, Listener

_KNOCK_ID: Final = -1
_WITH_COOKIE: Final = 1
"""A HELLO has this, or 0, where other flights have the receiver's id."""


_FLIGHT_BYTES: Final = {
    Kind.KNOCK: 28,
    Kind.COOKIE: 28,
    Kind.HELLO: 1200,
    Kind.WELCOME: 900,
    Kind.FINISH: 660,
    Kind.DONE: 200,
    Kind.REFUSED: 13,
    Kind.BUSY: 14,
    Kind.LATER: 14,
    Kind.RESUME: 220,
    Kind.RESUMED: 220,
    Kind.NO_TICKET: 12,
    Kind.NUDGE: 12,
}
_TO_A_CALLER: Final = Kind.COOKIE, Kind.BUSY, Kind.LATER, Kind.WELCOME
_REPLIES: Final[dict[Kind, tuple[Kind, ...]]] = {
    Kind.KNOCK: _TO_A_CALLER,
    Kind.HELLO: _TO_A_CALLER,
    Kind.FINISH: (Kind.DONE, Kind.REFUSED),
    Kind.RESUME: (Kind.RESUMED, Kind.NO_TICKET),
}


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
    has_keys: bool = False
    """Whether it has made its HELLO, which it can then send again for nothing."""
    sent_at: float = 0.0
    round_trip_s: float = 0.0
    timer: Timer | None = None

    @property
    def gives_up_at(self) -> float:
        return self.began_at + (BRIEF_DIAL_S if self.brief else DIAL_TIMEOUT_S)


@dataclass(slots=True)
class _Answer:
    """A call that awaits its FINISH or its first payload."""

    their_id: int
    reply: Kind
    timer: Timer


def _key(call_id: int) -> bytes:
    return call_id.to_bytes(16)


class SimWire:
    __slots__ = (
        "_answered", "_answers", "_calls", "_crowd", "_disk", "_ids", "_turns", "_unproven",
        "agenda", "listener", "medium", "revocations", "sessions", "station", "turned_away",
    )  # fmt: skip

    def __init__(
        self,
        medium: Medium,
        station: Station,
        agenda: Agenda,
        ids: Iterator[int],
        disk: WireDisk | None = None,
    ) -> None:
        """`ids` must never repeat among all devices, so that sessions die with a restart."""
        self.medium, self.station, self.agenda = medium, station, agenda
        self.listener: Listener | None = None
        self.turned_away = 0
        """Rises with each caller that it keeps out for load, and each second that one waits."""
        self.sessions: dict[int, SimSession] = {}
        self._ids, self._disk = ids, disk or WireDisk()
        self.revocations = SimRevocations(self._disk, self.sessions)
        self._calls: dict[int, _Call] = {}
        self._crowd = Calls(agenda)
        self._turns: Turns | None = None
        self._answers: dict[int, _Answer] = {}
        self._answered: dict[int, int] = {}
        """The key of each of those answers, by the caller's id."""
        self._unproven: set[int] = set()

    def dial(self, address: Address, brief: bool = False) -> None:
        for call in self._calls.values():
            if call.address == address:
                call.brief &= brief
                return
        call = _Call(next(self._ids), address, self.agenda.now, brief)
        self._calls[call.id] = call
        if ticket := self._disk.tickets.get(address):
            self._push(call, Kind.RESUME, ticket)
        elif (wait_s := self._crowd.wait_s(address)) > 0:
            self._wait(call, wait_s, partial(self._push, call, Kind.KNOCK))
        elif brief or self._crowd.failed_last(address) or self._crowd.full:
            self._push(call, Kind.KNOCK)
        else:
            self._hello(call, 0)

    def is_barred(self, address: Address) -> bool:
        return self._crowd.is_barred(address)

    def knock(self, address: Address) -> None:
        self._send_flight(address, 0, Kind.KNOCK, _KNOCK_ID)

    def nudge(self, address: Address, token: int) -> None:
        self._send_flight(address, 0, Kind.NUDGE, token)

    def receive(self, sender: Station, packet: Packet) -> None:
        own_id, number = packet[3], packet[4]
        if number > 0:
            session = self.sessions.get(own_id) or self._open_on_payload(sender, packet)
            if session is not None and session.name == sender.name:
                session.accept(packet)
        elif number == 0:
            if own_id in self.sessions:
                self.sessions[own_id].end(tell_peer=False)
        elif -number == Kind.NUDGE:
            if self.listener is not None:
                self.listener.nudged(packet[6], packet[5])
        elif own_id == _KNOCK_ID:
            if -number == Kind.BUSY:
                self._crowd.pinged_in_vain(packet[6])
            if self.listener is not None:
                self.listener.answered(packet[6])
        elif (flight := Kind(-number)) not in _REPLIES:
            self._advance(sender, own_id, flight, packet[5], packet[6])
        elif self.station.role != "phone":
            self._answer(sender, own_id, flight, packet[5], packet[6])

    def _open_on_payload(self, sender: Station, packet: Packet) -> SimSession | None:
        own_id = packet[3]
        if (call := self._calls.get(own_id)) is not None and call.flight == Kind.FINISH:
            self._connect(sender, call)  # it has overtaken DONE
        elif own_id in self._answers and self._answers[own_id].reply == Kind.RESUMED:
            self._admit(sender, own_id, packet[6])
        return self.sessions.get(own_id)

    # Dialling

    def _hello(self, call: _Call, cookie: int) -> None:
        if not self._has_time_for(call, 2):
            return
        if not self._crowd.enter(_key(call.id), partial(self._hello, call, cookie)):
            return self._run_out(call)
        self._push(call, Kind.HELLO, cookie)

    def _has_time_for(self, call: _Call, round_trips: int) -> bool:
        has = self.agenda.now + round_trips * call.round_trip_s < call.began_at + DIAL_TIMEOUT_S
        if not has:
            self._run_out(call)
        return has

    def _run_out(self, call: _Call) -> None:
        self._wait(call, DIAL_TIMEOUT_S, partial(self._fail, call))

    def _push(self, call: _Call, flight: Kind, their_id: int = 0, silences: int = 0) -> None:
        call.flight, call.their_id, call.silences = flight, their_id, silences
        again = silences > 0 or (flight == Kind.HELLO and call.has_keys)
        call.has_keys |= flight == Kind.HELLO
        if not silences or not self._crowd.is_crowded(call.address):
            call.sent_at = self.agenda.now
        self._send_flight(call.address, their_id, flight, call.id, again)
        wait_s = resend_s(silences, resuming=flight == Kind.RESUME)
        if self._crowd.is_crowded(call.address):
            wait_s = max(wait_s, CROWDED_RESEND_S + call.round_trip_s)
        if flight != Kind.RESUME:
            wait_s *= 0.5 + self.station.uniform()
        self._wait(call, wait_s, partial(self._silence, call))

    def _wait(self, call: _Call, wait_s: float, then: Callable[[], None]) -> None:
        def waited() -> None:
            if self.agenda.now < call.gives_up_at:
                then()
            else:
                self._fail(call)

        cancel(call.timer)
        call.timer = self.agenda.at(min(self.agenda.now + wait_s, call.gives_up_at), waited)

    def _silence(self, call: _Call) -> None:
        flight = Kind.KNOCK if call.flight == Kind.HELLO else call.flight
        self._crowd.leave(_key(call.id))
        self._push(call, flight, call.their_id, call.silences + 1)

    def _end(self, call: _Call) -> None:
        cancel(self._calls.pop(call.id).timer)
        self._crowd.leave(_key(call.id))

    def _fail(self, call: _Call, barred: bool = False) -> None:
        self._end(call)
        self._crowd.failed(call.address, _key(call.id), barred)
        if self.listener is not None:
            self.listener.dial_failed(call.address)

    def _advance(
        self, sender: Station, own_id: int, flight: Kind, word: Any, source: Address
    ) -> None:
        call, put_off = self._calls.get(own_id), flight in (Kind.BUSY, Kind.LATER)
        if put_off and (call is not None or self._crowd.made(source, _key(own_id))):
            self._crowd.put_off(source, word)
        if (
            call is None
            or flight not in _REPLIES[call.flight]
            or self.agenda.waited_s > LATE_REPLY_S
        ):
            return
        call.brief, call.round_trip_s = False, self.agenda.now - call.sent_at
        if flight in (Kind.BUSY, Kind.REFUSED) or sender.name in self._disk.revoked:
            self._fail(call, barred=sender.name in self._disk.revoked)
        elif flight == Kind.LATER:
            self._crowd.leave(_key(call.id))
            self._wait(call, word, partial(self._hello, call, _WITH_COOKIE))
        elif flight == Kind.WELCOME:
            self._crowd.leave(_key(call.id))
            if self._has_time_for(call, 1):
                their_id, call.ticket = word
                self._push(call, Kind.FINISH, their_id)
        elif flight == Kind.NO_TICKET:
            self._disk.tickets.pop(call.address, None)
            call.flight = Kind.HELLO
            self._hello(call, 0)
        elif flight != Kind.COOKIE:
            call.their_id = word
            self._connect(sender, call)
        elif (call.flight, call.their_id) != (Kind.HELLO, _WITH_COOKIE):
            self._hello(call, _WITH_COOKIE)

    def _connect(self, answerer: Station, call: _Call) -> None:
        self._end(call)
        self._crowd.succeeded(call.address)
        if call.ticket:
            self._disk.tickets[call.address] = call.ticket
        self._open(answerer, (call.id, call.their_id), call.address, dialled=True)

    # Answering

    def count(self, event: str, address: Address) -> None:
        """All that `Turns` counts is callers who are kept out."""
        self.turned_away += 1

    def _answer(
        self, sender: Station, own_id: int, flight: Kind, their_id: int, source: Address
    ) -> None:
        """A RESUME has its ticket in place of `own_id`."""
        revoked, known = sender.name in self._disk.revoked, self._answered.get(their_id)
        if flight == Kind.FINISH:
            if revoked:
                self._send_flight(source, their_id, Kind.REFUSED, 0)
            elif own_id in self._answers or own_id in self.sessions:
                self._send_flight(source, their_id, Kind.DONE, own_id, own_id in self.sessions)
                if own_id in self._answers:
                    self._admit(sender, own_id, source)
        elif known is not None and flight == Kind.KNOCK:
            self._send_flight(source, their_id, Kind.COOKIE, 0)
        elif known is not None:
            self._reply(known, source, again=True)
        elif flight != Kind.RESUME:
            self._greet(flight, their_id, source, flight == Kind.HELLO and own_id == _WITH_COOKIE)
        elif self.agenda.full:
            self.turned_away += 1
        elif revoked or own_id != self._disk.ticket_key:
            self._send_flight(source, their_id, Kind.NO_TICKET, 0)
        else:
            self._reply(self._expect(their_id, Kind.RESUMED), source)

    def _greet(self, flight: Kind, their_id: int, source: Address, proven: bool) -> None:
        """A KNOCK or a HELLO from a new caller."""
        turns = self._turns = self._turns or Turns(cast(Host, self))
        behind = self.agenda.waited_s >= BEHIND_S
        full = turns.burst_is_spent or len(self._answers) >= MAX_ANSWERING
        if behind or (full and proven):
            self.turned_away += 1
            put_off = Kind.LATER if proven else Kind.BUSY
            if not turns.was_told(source):
                self._send_flight(source, their_id, put_off, round(turns.wait_s(source), 3))
        elif flight == Kind.KNOCK or full or (not proven and len(self._unproven) >= MAX_UNPROVEN):
            self.turned_away += flight == Kind.HELLO
            self._send_flight(source, their_id, Kind.COOKIE, 0)
        else:
            turns.began()
            self._disk.ticket_key = self._disk.ticket_key or next(self._ids) + 1
            own_id = self._expect(their_id, Kind.WELCOME)
            if not proven:
                self._unproven.add(own_id)
            self._reply(own_id, source)

    def _reply(self, own_id: int, to: Address, again: bool = False) -> None:
        answer = self._answers[own_id]
        word = (own_id, self._disk.ticket_key) if answer.reply == Kind.WELCOME else own_id
        self._send_flight(to, answer.their_id, answer.reply, word, again)

    def _expect(self, their_id: int, reply: Kind) -> int:
        own_id = self._answered[their_id] = next(self._ids)
        timer = self.agenda.at(self.agenda.now + DIAL_TIMEOUT_S, partial(self._forget, own_id))
        self._answers[own_id] = _Answer(their_id, reply, timer)
        return own_id

    def _forget(self, own_id: int) -> None:
        answer = self._answers.pop(own_id)
        cancel(answer.timer)
        del self._answered[answer.their_id]
        self._unproven.discard(own_id)

    def _admit(self, dialler: Station, own_id: int, source: Address) -> None:
        their_id = self._answers[own_id].their_id
        self._forget(own_id)
        for call in list(self._calls.values()):
            if call.address == source and call.flight != Kind.FINISH:
                self._fail(call)  # it gives way
        if dialler.name not in self._disk.revoked:
            self._open(dialler, (own_id, their_id), source, dialled=False)

    # Both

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
