"""Turns the host names in a config into the numeric addresses that links use."""

import asyncio
import logging
import socket
from collections.abc import Iterable

from hivewise.links.wire import Address
from hivewise.node.config import split_address

_log = logging.getLogger(__name__)


async def resolve(texts: Iterable[str], family: socket.AddressFamily) -> list[Address]:
    """Every address of every name. A name that does not resolve is logged and left out."""
    found = await asyncio.gather(*(_resolve(*split_address(text), family) for text in texts))
    return list(dict.fromkeys(address for addresses in found for address in addresses))


async def _resolve(host: str, port: int, family: socket.AddressFamily) -> list[Address]:
    try:
        return [(socket.inet_ntop(family, socket.inet_pton(family, host)), port)]
    except OSError:
        pass  # a name, then
    loop = asyncio.get_running_loop()
    try:
        found = await loop.getaddrinfo(host, port, family=family, type=socket.SOCK_DGRAM)
    except OSError as error:
        _log.warning("cannot resolve %s: %s; will try again", host, error.strerror)
        return []
    return [(str(address[0]), port) for *_, address in found]
