"""Carries a TLS 1.3 handshake over datagrams that may be lost, repeated or forged.

    dialler                                 answerer
    KNOCK  (padding)                  ->    keeps nothing
                                      <-    COOKIE, or BUSY (seconds to stay away)
    HELLO  (cookie, flight, padding)  ->
                                      <-    WELCOME (flight)
    FINISH (flight)                   ->    opens
    opens                             <-    DONE (proof), or REFUSED (fault)

Only the dialler resends. The answerer sends one packet for one packet, and never a larger one.
"""

import hmac
import secrets
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum
from typing import Final, Protocol

from hivewise.links.agenda import Agenda, Timer, cancel
from hivewise.links.calls import Calls
from hivewise.links.certs import Fault, Identity
from hivewise.links.session import SecureSession, Send
from hivewise.links.tls import HandshakeError, Secrets, Tls
from hivewise.links.wire import DIAL_TIMEOUT_S, MAX_PACKET, Address

MAGIC: Final = b"HW"
VERSION: Final = 1
ID_BYTES: Final = 8
HEADER_BYTES: Final = 4 + ID_BYTES
COOKIE_BYTES: Final = 16
MAX_ANSWERING: Final = 512
"""Handshakes that await their FINISH. Each holds 55 KiB of OpenSSL's state."""
BURST: Final = 64
BURST_S: Final = 0.064
"""At most a burst of handshakes begins in this time, or queries would wait behind a whole crowd."""
MAX_REMEMBERED: Final = 16_384
"""Handshakes whose cookie is still good, so that a replay of them can be recognised."""


class Kind(IntEnum):
    KNOCK = 1
    COOKIE = 2
    HELLO = 3
    WELCOME = 4
    FINISH = 5
    DONE = 6
    REFUSED = 7
    BUSY = 8


def packet(kind: Kind, dial_id: bytes, body: bytes) -> bytes:
    return MAGIC + bytes((VERSION, kind)) + dial_id + body


def resend_s(knocks: int) -> float:
    """The wait for a reply. It grows while knocks go unanswered: the peer is swamped or away."""
    return 0.25 * (1 << min(knocks // 3, 2))


class Host(Protocol):
    """What handshakes need of the wire."""

    agenda: Agenda
    calls: Calls
    send: Send

    def start_tls(self, *, dialler: bool) -> Tls: ...

    def admit(
        self, identity: Identity, secrets: Secrets, address: Address, *, dialled: bool
    ) -> SecureSession | Fault: ...

    def opened(self, session: SecureSession) -> None: ...

    def dial_ended(self, dial: "Dial", session: SecureSession | None) -> None: ...

    def count(self, event: str, address: Address, detail: str = "") -> None: ...


class Dial:
    """One outgoing handshake. Between FINISH and DONE it is its own session's receiver, since
    the answerer's first payload may overtake DONE, and proves as much."""

    def __init__(self, host: Host, address: Address) -> None:
        self.id = secrets.token_bytes(ID_BYTES)
        self.address = address
        self._host = host
        self._deadline = host.agenda.now + DIAL_TIMEOUT_S
        self._timer: Timer | None = None
        self._tls: Tls | None = None
        self._session: SecureSession | None = None
        self._proof = b""
        self._packet = b""
        self._awaited = Kind.COOKIE
        self._knocks = 0

    def start(self) -> None:
        self._send(Kind.KNOCK, bytes(COOKIE_BYTES), Kind.COOKIE)

    def take(self, kind: int, body: bytes) -> None:
        if kind == Kind.REFUSED and self._awaited == Kind.DONE and body in _FAULTS:
            self._host.count("refused_by_peer", self.address, f"it is {_FAULTS[body].text}")
            self._fail()
        elif kind == Kind.BUSY and self._awaited == Kind.COOKIE and len(body) == 1:
            self._host.calls.turned_away(self.address, body[0])
            self._fail()
        elif kind != self._awaited:
            self._host.count("stale", self.address)
        elif kind == Kind.COOKIE and len(body) == COOKIE_BYTES:
            self._hello(body)
        elif kind == Kind.WELCOME:
            self._finish(body)
        elif kind == Kind.DONE and hmac.compare_digest(body, self._proof):
            self._end(self._session)
        else:
            self._host.count("malformed", self.address)

    def receive(self, payload: bytes) -> None:
        session = self._session
        assert session is not None
        # The listener knows a dial by its address, but a host with several may send from another.
        session.address = self.address
        self._end(session)
        if session.receiver is not None:
            session.receiver.receive(payload)

    def lost(self) -> None:
        self._fail()

    def give_way(self) -> None:
        """The peer's own call got through first.

        A FINISH would replace that session there, and this end might never learn that it had.
        """
        if self._awaited != Kind.DONE:
            self._fail()

    def _hello(self, cookie: bytes) -> None:
        self._tls = self._host.start_tls(dialler=True)
        flight = self._tls.begin()
        body = cookie + len(flight).to_bytes(2) + flight
        self._send(Kind.HELLO, body.ljust(MAX_PACKET - HEADER_BYTES, b"\0"), Kind.WELCOME)

    def _finish(self, flight: bytes) -> None:
        tls, self._tls = self._tls, None
        assert tls is not None
        try:
            identity, secrets = tls.finish(flight)
        except HandshakeError as error:
            self._host.count("untrusted", self.address, str(error))
            return self._fail()
        # Judged before FINISH goes, so a peer that fails never learns who called.
        session = self._host.admit(identity, secrets, self.address, dialled=True)
        if isinstance(session, Fault):
            return self._fail()
        session.receiver = self
        self._session, self._proof = session, secrets.proof
        self._send(Kind.FINISH, tls.flight(), Kind.DONE)

    def _send(self, kind: Kind, body: bytes, awaited: Kind) -> None:
        cancel(self._timer)
        self._packet, self._awaited = packet(kind, self.id, body), awaited
        self._knocks = 0
        self._transmit()

    def _transmit(self) -> None:
        agenda = self._host.agenda
        again = agenda.beat(resend_s(self._knocks))
        self._timer = agenda.at(min(again, self._deadline), self._silence)
        self._host.send(self._packet, self.address)

    def _silence(self) -> None:
        if self._host.agenda.now >= self._deadline:
            self._fail()
        else:
            self._host.count("handshake_resent", self.address)
            self._knocks += self._awaited == Kind.COOKIE
            self._transmit()

    def _fail(self) -> None:
        if self._session is not None:
            self._session.close()
        self._end(None)

    def _end(self, session: SecureSession | None) -> None:
        cancel(self._timer)
        if session is not None:
            session.receiver = None
        self._host.dial_ended(self, session)


_FAULTS: Final = {bytes([fault]): fault for fault in Fault}


@dataclass(slots=True)
class _Answer:
    address: Address
    reply_to: Kind = Kind.HELLO
    reply: bytes = b""
    """Sent again if the packet that earned it comes again."""


class Answerer:
    """All the incoming handshakes of a node."""

    def __init__(self, host: Host, max_answering: int) -> None:
        self._host = host
        self._max_answering = max_answering
        self._begun_at: deque[float] = deque(maxlen=BURST)
        self._secret = secrets.token_bytes(32)
        self._answers: dict[bytes, _Answer] = {}
        self._awaiting: dict[bytes, Tls] = {}

    def __len__(self) -> int:
        return len(self._answers)

    def take(self, kind: int, dial_id: bytes, body: bytes, address: Address) -> None:
        if kind == Kind.KNOCK and len(body) == COOKIE_BYTES:
            return self._knock(dial_id, address)
        if kind == Kind.KNOCK or (kind == Kind.HELLO and HEADER_BYTES + len(body) != MAX_PACKET):
            return self._host.count("malformed", address)
        answer = self._answers.get(dial_id)
        if answer is None and kind == Kind.HELLO:
            self._hello(dial_id, body, address)
        elif answer is None or len(body) < COOKIE_BYTES:
            self._host.count("stale", address)
        elif kind == Kind.FINISH and dial_id in self._awaiting:
            self._finish(dial_id, answer, body)
        elif kind == answer.reply_to and answer.reply:
            self._host.send(answer.reply, answer.address)
        else:
            self._host.count("stale", address)

    def _knock(self, dial_id: bytes, address: Address) -> None:
        if wait_s := self._host.calls.wait_for_caller_s():
            self._host.count("turned_away", address)
            reply = packet(Kind.BUSY, dial_id, bytes([wait_s]))
        else:
            reply = packet(Kind.COOKIE, dial_id, self._cookie(dial_id, address, age=0))
        self._host.send(reply, address)

    def _cookie(self, dial_id: bytes, address: Address, *, age: int) -> bytes:
        """Good in this period and the next, which is as long as any dial lasts."""
        period = int(self._host.agenda.now // DIAL_TIMEOUT_S) - age
        claim = f"{period} {address[0]} {address[1]}".encode()
        return hmac.digest(self._secret, dial_id + claim, "sha256")[:COOKIE_BYTES]

    def _hello(self, dial_id: bytes, body: bytes, address: Address) -> None:
        host = self._host
        cookie, rest = body[:COOKIE_BYTES], body[COOKIE_BYTES:]
        good = (self._cookie(dial_id, address, age=age) for age in (0, 1))
        if not any(hmac.compare_digest(cookie, each) for each in good):
            return host.count("bad_cookie", address)
        if len(self._awaiting) >= self._max_answering or len(self._answers) >= MAX_REMEMBERED:
            return host.count("handshakes_full", address)
        if len(self._begun_at) == BURST and host.agenda.now - self._begun_at[0] < BURST_S:
            return host.count("handshake_put_off", address)
        self._begun_at.append(host.agenda.now)
        answer = self._answers[dial_id] = _Answer(address)
        self._later(self._give_up, dial_id)
        tls = host.start_tls(dialler=False)
        try:
            flight = tls.begin(rest[2 : 2 + int.from_bytes(rest[:2])])
        except HandshakeError:
            return host.count("malformed", address)
        self._awaiting[dial_id] = tls
        self._reply(answer, Kind.HELLO, packet(Kind.WELCOME, dial_id, flight))

    def _finish(self, dial_id: bytes, answer: _Answer, flight: bytes) -> None:
        host = self._host
        try:
            identity, secrets = self._awaiting.pop(dial_id).finish(flight)
        except HandshakeError as error:
            host.count("untrusted", answer.address, str(error))
            return self._refuse(dial_id, answer, Fault.UNTRUSTED)
        session = host.admit(identity, secrets, answer.address, dialled=False)
        if isinstance(session, Fault):
            return self._refuse(dial_id, answer, session)
        self._reply(answer, Kind.FINISH, packet(Kind.DONE, dial_id, secrets.proof))
        host.opened(session)

    def _refuse(self, dial_id: bytes, answer: _Answer, fault: Fault) -> None:
        self._reply(answer, Kind.FINISH, packet(Kind.REFUSED, dial_id, bytes([fault])))

    def _reply(self, answer: _Answer, to: Kind, reply: bytes) -> None:
        answer.reply_to, answer.reply = to, reply
        self._host.send(reply, answer.address)

    def _later(self, step: Callable[[bytes], None], dial_id: bytes) -> None:
        agenda = self._host.agenda
        agenda.at(agenda.now + DIAL_TIMEOUT_S, lambda: step(dial_id))

    def _give_up(self, dial_id: bytes) -> None:
        """The dialler has stopped by now, but its cookie may be good for one period more."""
        self._awaiting.pop(dial_id, None)
        self._answers[dial_id].reply = b""
        self._later(self._answers.__delitem__, dial_id)
