"""Keeps dead neighbours from using up a socket's send buffer.

Linux charges a packet that waits for ARP to its socket, for 3 s. When a LAN loses its link, the
resends to it fill the buffer, and then no packet goes to anyone. So a packet that has failed is
tried again with a larger buffer, of which a silent peer may use only a little.
"""

import select
import socket
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from math import inf
from typing import Final

from hivewise.links.session import AnyAddress

HEARD: Final = 2.0
"""The buffer for a peer that was just heard, in usual sizes. Linux allows no more by default."""
SILENT: Final = 1.5
_HEARD_S: Final = 0.5
_SILENT_PACKETS: Final = 2
"""Enough to call on an idle peer. If it is there, it replies, and so is heard."""
_SHORTAGE_S: Final = 5.0
_MOST_PEERS: Final = 1 << 16
_DOUBLED: Final = 2 if sys.platform in ("linux", "android") else 1
"""Linux reports twice the size that it was given."""


class Reserve:
    def __init__(self, sock: socket.socket) -> None:
        self.short = False
        """Whether a send has lately failed. Only then is there any need to say who is heard."""
        self._socket = sock
        self._failed_at = -inf
        self._heard_at: dict[AnyAddress, float] = {}
        self._used: dict[AnyAddress, int] = {}

    def is_needed(self) -> bool:
        """Whether a full buffer may be why a packet has failed."""
        room = select.poll()
        room.register(self._socket, select.POLLOUT)
        return not room.poll(0)

    def heard(self, peer: AnyAddress, now: float) -> None:
        if now > self._failed_at + _SHORTAGE_S or len(self._heard_at) >= _MOST_PEERS:
            self._forget()
        else:
            self._heard_at[peer] = now
            self._used.pop(peer, None)

    def share_for(self, peer: AnyAddress, now: float) -> float:
        """For a packet that has failed: HEARD, SILENT, or 0 if it is to be lost."""
        if now > self._failed_at + _SHORTAGE_S or len(self._used) >= _MOST_PEERS:
            self._forget()
        self.short, self._failed_at = True, now
        if now < self._heard_at.get(peer, -inf) + _HEARD_S:
            return HEARD
        used = self._used[peer] = self._used.get(peer, 0) + 1
        return SILENT if used <= _SILENT_PACKETS else 0.0

    @contextmanager
    def opened(self, share: float) -> Iterator[None]:
        usual = self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) // _DOUBLED
        self._resize(int(share * usual))
        try:
            yield
        finally:
            self._resize(usual)

    def _resize(self, size: int) -> None:
        with suppress(OSError):
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, size)

    def _forget(self) -> None:
        self.short, self._heard_at, self._used = False, {}, {}
