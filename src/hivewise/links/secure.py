"""The real wire: sessions between enrolled devices. Packets come in and go out; it does no I/O."""

import logging
import struct
import time
from collections.abc import Callable
from dataclasses import replace
from math import inf
from typing import Final

from cryptography.exceptions import InvalidTag

from hivewise.links.agenda import Agenda
from hivewise.links.calls import Calls
from hivewise.links.certs import CertificateError, Credentials, Fault, Identity
from hivewise.links.handshake import (
    HEADER_BYTES,
    MAGIC,
    MAX_ANSWERING,
    VERSION,
    Answerer,
    Dial,
    Kind,
)
from hivewise.links.session import FAREWELL, HEADER, MAX_SENT, NONCE_END, SecureSession, Send
from hivewise.links.tls import Secrets, Tls, make_context
from hivewise.links.wire import MAX_PACKET, Address, Listener

REVIEW_S: Final = 60.0
"""How often sessions are checked for certificates that have expired since their handshake."""
LOG_EVERY_S: Final = 600.0
"""The least time between two log lines about one kind of event."""

EVENTS: Final[dict[str, str | None]] = {
    "opened": None,
    "dial_failed": None,
    "handshake_resent": None,
    "handshake_put_off": None,
    "turned_away": None,
    "malformed": None,
    "stale": None,
    "bad_cookie": None,
    "unknown_session": None,
    "forged": None,
    "replayed": None,
    "other_version": f"a peer does not speak version {VERSION} of the wire protocol",
    "handshakes_full": "too many handshakes at once; the dialler will try again",
    "untrusted": "a peer has no certificate from a trusted authority",
    "expired": "a peer's certificate has expired",
    "not_yet_valid": "a peer's certificate is not yet valid; check this machine's clock",
    "revoked": "a peer's certificate is revoked",
    "refused_by_peer": "a peer refused this node's certificate",
}
"""All that the wire counts, with the log line of those that an operator can act on."""

_log = logging.getLogger(__name__)
_unpack_header = HEADER.unpack_from


class SecureWire:
    """Implements `wire.Wire`. `clock` gives Unix time, and serves only to judge certificates."""

    def __init__(
        self,
        credentials: Credentials,
        agenda: Agenda,
        send: Send,
        clock: Callable[[], float] = time.time,
        *,
        max_answering: int = MAX_ANSWERING,
    ) -> None:
        self.credentials = credentials
        self.agenda = agenda
        self.calls = Calls(agenda)
        self.send = send
        self.listener: Listener | None = None
        self.counters = dict.fromkeys(EVENTS, 0)
        self._clock = clock
        self._context = make_context(credentials)
        self._sessions: dict[int, SecureSession] = {}
        self._dials: dict[bytes, Dial] = {}
        self._dialling: dict[Address, Dial] = {}
        self._answerer = Answerer(self, max_answering)
        self._logged_at: dict[str, float] = {}
        self._review_regularly()

    def receive(self, data: bytes, address: Address) -> None:
        """Take any datagram at all. The straight path through here is the product's hottest."""
        try:
            connection_id, number = _unpack_header(data)
        except struct.error:
            return self.count("malformed", address)
        session = self._sessions.get(connection_id)
        if session is None:
            return self._receive_sessionless(data, address)
        try:
            payload = session.cipher.decrypt(data[:8] + NONCE_END, data[8:], None)
        except InvalidTag:
            return self.count("forged", address)
        if number == session.newest + 1:
            session.newest = number
            session.address = address
        elif number == FAREWELL:
            return session.end(tell_peer=False)
        elif not session.admit_out_of_order(number, address):
            return self.count("replayed", address)
        receiver = session.receiver
        if receiver is not None:
            receiver.receive(payload)

    def dial(self, address: Address) -> None:
        """While a dial to `address` is in progress, another joins it and shares its one outcome."""
        if address not in self._dialling:
            dial = self._dialling[address] = Dial(self, address)
            self._dials[dial.id] = dial
            dial.start()

    def reload(self, credentials: Credentials) -> None:
        """Use these from now on, and drop the peers that they no longer admit."""
        if credentials.name != self.credentials.name:
            raise CertificateError(
                f"the new certificate is for {credentials.name}, not {self.credentials.name}"
            )
        self._context = make_context(credentials)
        # Revocation is for ever, so an older list that comes late pardons nobody.
        revoked = credentials.revoked | self.credentials.revoked
        self.credentials = replace(credentials, revoked=revoked)
        self._logged_at.clear()
        self._review()

    @property
    def held(self) -> tuple[int, int]:
        """How many sessions and how many handshakes take up memory now."""
        return len(self._sessions), len(self._dials) + len(self._answerer)

    # What handshakes need: `handshake.Host`.

    def start_tls(self, *, dialler: bool) -> Tls:
        return Tls(self._context, dialler=dialler)

    def admit(
        self, identity: Identity, secrets: Secrets, address: Address, *, dialled: bool
    ) -> SecureSession | Fault:
        fault = self.credentials.fault(identity, self._clock())
        if fault is not None:
            self.count(fault.name.lower(), address, identity.name)
            return fault
        session = SecureSession(identity, secrets, address, dialled, self.send, self._sessions)
        if self._sessions.setdefault(session.id, session) is not session:
            return Fault.UNTRUSTED  # Two random ids clashed; the next dial draws another.
        return session

    def opened(self, session: SecureSession) -> None:
        self.counters["opened"] += 1
        if (dial := self._dialling.get(session.address)) is not None:
            dial.give_way()
        if self.listener is None:
            session.close()
        else:
            self.listener.opened(session)

    def dial_ended(self, dial: Dial, session: SecureSession | None) -> None:
        del self._dials[dial.id]
        del self._dialling[dial.address]
        if session is not None:
            return self.opened(session)
        self.counters["dial_failed"] += 1
        if self.listener is not None:
            self.listener.dial_failed(dial.address)

    def count(self, event: str, address: Address, detail: str = "") -> None:
        self.counters[event] += 1
        line = EVENTS[event]
        if line is not None and self._may_log(event):
            _log.warning(
                "%s (%s port %d%s; %d so far)",
                *(line, address[0], address[1], detail and f": {detail}", self.counters[event]),
            )

    def _receive_sessionless(self, data: bytes, address: Address) -> None:
        if data[0] & 0x80:
            return self.count("unknown_session", address)
        if not data.startswith(MAGIC) or not HEADER_BYTES <= len(data) <= MAX_PACKET:
            return self.count("malformed", address)
        version, kind, dial_id, body = data[2], data[3], data[4:HEADER_BYTES], data[HEADER_BYTES:]
        if version != VERSION:
            self.count("other_version", address, f"it speaks {version}")
        elif kind in (Kind.KNOCK, Kind.HELLO, Kind.FINISH):
            self._answerer.take(kind, dial_id, body, address)
        elif dial_id in self._dials:
            self._dials[dial_id].take(kind, body)
        else:
            self.count("stale", address)

    def _review_regularly(self) -> None:
        self.agenda.at(self.agenda.now + REVIEW_S, self._review_regularly)
        self._review()

    def _review(self) -> None:
        now = self._clock()
        warning = self.credentials.warning(now)
        if warning is not None and self._may_log("own certificate"):
            _log.warning("%s", warning)
        for session in list(self._sessions.values()):
            fault = self.credentials.fault(session.identity, now)
            # A certificate that was valid once is "not yet" so only if our clock has fallen back.
            if fault is not None and fault is not Fault.NOT_YET_VALID:
                self.count(fault.name.lower(), session.address, session.name)
                session.end(tell_peer=True)
            elif session.sent >= MAX_SENT:
                session.end(tell_peer=True)

    def _may_log(self, topic: str) -> bool:
        if self.agenda.now - self._logged_at.get(topic, -inf) < LOG_EVERY_S:
            return False
        self._logged_at[topic] = self.agenda.now
        return True
