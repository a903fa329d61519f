"""The gateway by which a network with only IPv6 reaches IPv4 hosts (RFC 6052 and RFC 7050)."""

import asyncio
import socket
from math import inf
from typing import Final

from hivewise.node.runtime.syscalls import clock
from hivewise.node.threads import in_thread

KNOWN_NAME: Final = "ipv4only.arpa."
"""It has no IPv6 address, so any that a resolver gives shows how the gateway writes IPv4 ones."""
_KNOWN_HOSTS: Final = bytes([192, 0, 0, 170]), bytes([192, 0, 0, 171])
_LAYOUTS: Final = [[at for at in range(first, 16) if at != 8][:4] for first in (12, 8, 7, 6, 5, 4)]
"""The bytes that hold the IPv4 host, for each length of prefix."""
_RETRY_S: Final = 2.0
_KEEP_S: Final = 60.0


class Gateway:
    def __init__(self) -> None:
        self._found: tuple[bytes, list[int]] | None = None
        self._search: asyncio.Task[None] | None = None
        self._search_at = -inf

    def host_for(self, ipv4: str) -> str | None:
        """None until a gateway is found. Nothing is looked up before this is first called."""
        if self._search is None and clock() >= self._search_at:
            self._search = asyncio.create_task(self._find())
        return self.known_host_for(ipv4)

    def known_host_for(self, ipv4: str) -> str | None:
        if self._found is None:
            return None
        example, layout = self._found
        host = bytearray(example)
        for at, byte in zip(layout, socket.inet_aton(ipv4), strict=True):
            host[at] = byte
        return socket.inet_ntop(socket.AF_INET6, host)

    def forget(self) -> None:
        if self._search is not None:
            self._search.cancel()
        self._found, self._search, self._search_at = None, None, -inf

    async def _find(self) -> None:
        """If the resolver fails, the gateway that was found before stays."""
        found = await in_thread(_look_up)
        self._found, self._search = found or self._found, None
        self._search_at = clock() + (_KEEP_S if found else _RETRY_S)


def _look_up() -> tuple[bytes, list[int]] | None:
    try:
        answers = socket.getaddrinfo(KNOWN_NAME, None, socket.AF_INET6, socket.SOCK_DGRAM)
    except OSError:
        return None
    for *_, address in answers:
        example = socket.inet_pton(socket.AF_INET6, str(address[0]))
        for layout in _LAYOUTS:
            if bytes(example[at] for at in layout) in _KNOWN_HOSTS:
                return example, layout
    return None
