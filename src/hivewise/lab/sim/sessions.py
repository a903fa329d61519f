"""The simulated wire's open sessions, and the revocations that end them.

Data packets are numbered from 1, and 0 is a farewell.
"""

import zlib
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Final, Protocol

from hivewise.lab.sim.medium import Medium, Packet, Station
from hivewise.links.session import WINDOW
from hivewise.links.wire import MAX_PAYLOAD, Address, Receiver

OVERHEAD_BYTES: Final = 8 + 16  # the header and the tag
_WINDOW_MASK: Final = (1 << WINDOW) - 1


@dataclass(slots=True)
class WireDisk:
    """What a wire keeps through a restart. Its tickets never expire: no run lasts a week."""

    ticket_key: int = 0
    tickets: dict[Address, int] = field(default_factory=dict)
    """The `ticket_key` of each hub that this device has dialled."""
    revoked: dict[str, bool] = field(default_factory=dict)
    """Names, and whether each was a hub's. A key's mark is in hex, after a space."""


class SimRevocations:
    """An item is a name, after one byte that says whether it is a hub's."""

    __slots__ = ("_revoked", "_sessions", "on_change")

    def __init__(self, disk: WireDisk, sessions: dict[int, "SimSession"]) -> None:
        self._revoked, self._sessions = disk.revoked, sessions
        self.on_change: Callable[[], None] = _nothing

    def revoke(self, name: str, hub: bool) -> None:
        """As when the operator loads a new list into this node."""
        self.accept(bytes([hub]) + name.encode())

    def marks(self) -> list[int]:
        return [int(name, 16) for name in self._revoked if name.startswith(" ")]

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


class Carrier(Protocol):
    """What a session needs of its wire."""

    medium: Medium
    station: Station
    sessions: dict[int, "SimSession"]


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
        self, wire: Carrier, peer: Station, ids: tuple[int, int], address: Address, dialled: bool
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
