"""Ports that stay a device's own while it is down, even with other clusters on the machine."""

import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Final

from hivewise.lab.cluster.options import ClusterError

LOOPBACK: Final = "127.0.0.1"

_FIRST: Final = 10_000
_END: Final = 32_700  # the system picks ports for outgoing connections above this
_BLOCK: Final = 100


@contextmanager
def reserve_ports(count: int) -> Iterator[list[int]]:
    """Numbers that are free for both UDP and TCP. Holding a block's first port claims the block."""
    ports: list[int] = []
    with ExitStack() as claims:
        for first in range(_FIRST, _END, _BLOCK):
            if len(ports) >= count:
                break
            claim = socket.socket(type=socket.SOCK_DGRAM)
            try:
                claim.bind((LOOPBACK, first))
            except OSError:
                claim.close()
                continue
            claims.enter_context(claim)
            ports += filter(_is_free, range(first + 1, first + _BLOCK))
        if len(ports) < count:
            raise ClusterError(f"{count} devices need a port each, and only {len(ports)} are free")
        yield ports[:count]


def _is_free(port: int) -> bool:
    with socket.socket(type=socket.SOCK_DGRAM) as udp, socket.socket() as tcp:
        tcp.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            udp.bind((LOOPBACK, port))
            tcp.bind((LOOPBACK, port))
        except OSError:
            return False
    return True
