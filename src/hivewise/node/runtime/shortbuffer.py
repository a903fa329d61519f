"""A fog box's second socket, for new questions. Its buffer is short, so the kernel drops a surge.

Reading and refusing a question costs a hub a good part of answering it. And in one long queue, the
replies that would finish earlier questions wait behind the new ones. So a filter in the kernel
steers new questions here, and the node reads them only when it has read everything else.
journal/short-buffer.md has the figures.
"""

import ctypes
import socket
import struct
from typing import Final

from hivewise.links import handshake
from hivewise.links.session import SHEDDABLE
from hivewise.node.runtime.datagrams import open_socket

MOST_PLACES: Final = 256
"""Packets. So many ride out a stall, or many riders' trips at once."""
_LEAST_PLACES: Final = 4
_WAIT_S: Final = 0.02
"""A slower box keeps only as many as it can take in this time."""
USUAL_COST_S: Final = _WAIT_S / MOST_PLACES
_PACKET_BYTES: Final = 832
"""What Linux counts against a buffer for a small packet."""
_SO_ATTACH_REUSEPORT_CBPF: Final = 51
_SO_MEMINFO: Final = 55
_MEMINFO: Final = struct.Struct("9I")
"""The last of these is the count of drops."""

# Classic BPF, which sees the UDP payload: (operation, skip if true, skip if false, operand).
_WORD, _HALF, _EQUALS, _AT_LEAST, _HAS_BIT, _RETURN = 0x20, 0x28, 0x15, 0x35, 0x45, 0x06
_STEERING: Final = (
    (_WORD, 0, 0, 0),
    (_HAS_BIT, 0, 2, 1 << 31),  # a session's packet
    (_WORD, 0, 0, 4),
    (_HAS_BIT, 3, 4, SHEDDABLE),
    (_EQUALS, 0, 3, int.from_bytes(handshake.packet(handshake.Kind.RESUME, b""))),
    (_HALF, 0, 0, handshake.HEADER_BYTES + handshake.NONCE_BYTES),
    (_AT_LEAST, 0, 1, handshake.padding_bytes(b"?")),  # only a question makes its note so long
    (_RETURN, 0, 0, 1),
    (_RETURN, 0, 0, 0),
)


def places_for(cost_s: float) -> int:
    """`cost_s` is the processor time that a packet takes. A stall does not raise that."""
    return min(max(int(_WAIT_S / cost_s), _LEAST_PLACES), MOST_PLACES)


def open_beside(first: socket.socket) -> socket.socket:
    """On Linux. The first was bound unshared, so a second node still finds the port taken."""
    first.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    second = open_socket(first.getsockname()[:2], shared=True)
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *one) for one in _STEERING))
    try:
        pointer = struct.pack("HP", len(_STEERING), ctypes.addressof(program))
        second.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_REUSEPORT_CBPF, pointer)
        resize(second, MOST_PLACES)
        drops(second)
    except OSError:
        second.close()
        raise
    return second


def resize(sock: socket.socket, places: int) -> None:
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, places * _PACKET_BYTES // 2)  # it doubles


def drops(sock: socket.socket) -> int:
    count: int = _MEMINFO.unpack(sock.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _MEMINFO.size))[-1]
    return count
