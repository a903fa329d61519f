"""What the wire counts, and what it tells the operator."""

import logging
from math import inf
from typing import Final

from hivewise.links.agenda import Agenda
from hivewise.links.wire import MAX_PACKET, Address

LOG_EVERY_S: Final = 600.0
"""The least time between two log lines about one kind of event, and how long a warning stands."""

EVENTS: Final[dict[str, str | None]] = {
    "opened": None,
    "resumed": None,
    "rekeyed": None,
    "early_taken": None,
    "early_declined": None,
    "disowned": None,
    "dial_failed": None,
    "ticket_refused": None,
    "handshake_resent": None,
    "handshake_put_off": None,
    "cookie_demanded": None,
    "callers_waiting": None,
    "turned_away": None,
    "malformed": None,
    "stale": None,
    "bad_cookie": None,
    "unknown_session": None,
    "forged": None,
    "replayed": None,
    "other_version": "a peer speaks another version of the wire protocol; upgrade the older node",
    "not_a_hub": "a peer dialled this node, which is not a hub; seeds must be fog boxes or relays",
    "false_hub": "a peer answered as a hub, but its certificate has no such role",
    "cloned_key": "two devices are running with the same key and name; enrol one of them anew",
    "large_packets_lost": (
        "a path carries small packets but drops large packets; "
        f"its MTU must allow {MAX_PACKET} bytes of UDP payload"
    ),
    "handshakes_full": "too many handshakes at once; the dialler will try again",
    "untrusted": "a peer has no certificate from a trusted authority",
    "expired": "a peer's certificate has expired",
    "not_yet_valid": "a peer's certificate is not yet valid; check this machine's clock",
    "revoked": "a peer's certificate is revoked",
    "refused_by_peer": "a peer refused this node's certificate",
}
"""Each event, with the log line of those that an operator can act on."""

_KEPT_OUT: Final = frozenset(
    {"callers_waiting", "turned_away", "handshakes_full", "handshake_put_off", "cookie_demanded"}
)

_log = logging.getLogger(__name__)


class Events:
    def __init__(self, agenda: Agenda) -> None:
        self._counts: dict[str, int] = {}
        self.kept_out = 0
        self._agenda = agenda
        self._logged_at: dict[str, float] = {}
        self._latest: dict[str, tuple[float, str]] = {}

    @property
    def counters(self) -> dict[str, int]:
        return dict.fromkeys(EVENTS, 0) | self._counts

    def count(self, event: str, address: Address, detail: str = "") -> None:
        count = self._counts[event] = self._counts.get(event, 0) + 1
        self.kept_out += event in _KEPT_OUT
        if (line := EVENTS[event]) is not None:
            where = f"{address[0]} port {address[1]}{detail and f': {detail}'}"
            text = f"{line} ({where}; {count} so far)"
            self._latest[event] = self._agenda.now, text
            self.log(event, text)

    def log(self, topic: str, text: str) -> None:
        if self._agenda.now - self._logged_at.get(topic, -inf) >= LOG_EVERY_S:
            self._logged_at[topic] = self._agenda.now
            _log.warning("%s", text)

    def log_afresh(self) -> None:
        self._logged_at.clear()

    def warnings(self) -> list[str]:
        return [text for at, text in self._latest.values() if self._agenda.now - at < LOG_EVERY_S]
