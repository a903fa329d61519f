"""A fog box's sockets for new work. Their buffers are short, so the kernel drops a surge.

Reading and refusing a question costs a hub a good part of answering it. And in one long queue, the
replies that would finish earlier questions wait behind the new ones. So a filter in the kernel
steers new questions to one socket, and new callers to another. The node reads a few of each, once
it has read everything else. journal/short-buffer.md has the figures.
"""

import ctypes
import socket
import struct
from contextlib import ExitStack
from typing import Final

from hivewise.links.handshake import HEADER_BYTES, Kind
from hivewise.links.session import SHEDDABLE
from hivewise.node.runtime.datagrams import open_socket
from hivewise.node.runtime.syscalls import handle_of

MOST_PLACES: Final = 256
"""Packets of questions. So many ride out a stall, or many riders' trips at once."""
_LEAST_PLACES: Final = 4
_WAIT_S: Final = 0.02
"""A slower box keeps only as many as it can take in this time."""
CALLERS_A_PLACE: Final = 4
"""Callers come in crowds, and those that have waited are told cheaply when to call again."""
FIRST_FLIGHTS: Final = Kind.KNOCK, Kind.HELLO, Kind.RESUME
QUESTION_BATCH: Final = 16
CALLER_BATCH: Final = 2
"""Read in one turn. Each leads to more packets, which are to be read before the next."""
_QUESTION_BYTES: Final = 90
_RESUMPTION_BYTES: Final = 580
"""With a question in it. A place holds one of these, and a full hello takes nearly two."""
_SO_ATTACH_REUSEPORT_CBPF: Final = 51
_SO_MEMINFO: Final = 55
_MEMINFO: Final = struct.Struct("9I")
"""The last of these is the count of drops."""

# Classic BPF, which sees the UDP payload: (operation, skip if true, skip if false, operand).
# It returns a socket's place in the order of binding.
_WORD, _BYTE, _EQUALS, _HAS_BIT, _RETURN = 0x20, 0x30, 0x15, 0x45, 0x06
_STEERING: Final = (
    (_WORD, 0, 0, 0),
    (_HAS_BIT, 0, 3, 1 << 31),  # a session's packet
    (_WORD, 0, 0, 4),
    (_HAS_BIT, 0, 7, SHEDDABLE),
    (_RETURN, 0, 0, 1),
    (_BYTE, 0, 0, 3),
    (_EQUALS, 5, 0, Kind.KNOCK),
    (_EQUALS, 4, 0, Kind.RESUME),
    (_EQUALS, 0, 2, Kind.HELLO),
    (_WORD, 0, 0, HEADER_BYTES),
    (_EQUALS, 1, 0, 0),  # one with a cookie has already waited here, as a knock
    (_RETURN, 0, 0, 0),
    (_RETURN, 0, 0, 2),
)


def room_for(size: int) -> int:
    """What Linux counts against a buffer for a packet of that size, as measured on loopback."""
    return 832 if size <= 197 else 1280 if size <= 645 else 2304


def sizes_for(places: int) -> tuple[int, int]:
    """Of the questions' buffer and the callers', in bytes as Linux counts them."""
    callers = CALLERS_A_PLACE * places
    return places * room_for(_QUESTION_BYTES), callers * room_for(_RESUMPTION_BYTES)


def places_for(cost_s: float) -> int:
    """`cost_s` is the processor time that a packet takes. A stall does not raise that."""
    return min(max(int(_WAIT_S / cost_s), _LEAST_PLACES), MOST_PLACES)


class ShortBuffer:
    def __init__(self, sock: socket.socket, size: int) -> None:
        self.socket, self.handle = sock, handle_of(sock)
        self._drops, self._cost_s = 0, _WAIT_S / MOST_PLACES
        self.resize(size)
        self.new_drops()

    def resize(self, size: int) -> None:
        """Linux doubles the size that it is given."""
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, size // 2)

    def new_drops(self) -> int:
        memory = self.socket.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _MEMINFO.size)
        before, self._drops = self._drops, int(_MEMINFO.unpack(memory)[-1])
        return (self._drops - before) % (1 << 32)

    def fit(self, cost_s: float, overflowed: bool) -> int:
        """Takes what a packet has just cost, and returns how many it should have places for."""
        # A packet that finds the box idle also finds its caches cold, and so seems dear.
        if overflowed or cost_s < self._cost_s:
            cost_s = min(max(cost_s, _WAIT_S / MOST_PLACES), 2 * self._cost_s)
            self._cost_s += (cost_s - self._cost_s) / 4
        return places_for(self._cost_s)


def open_beside(first: socket.socket) -> list[ShortBuffer]:
    """On Linux. The first was bound unshared, so a second node still finds the port taken."""
    first.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *one) for one in _STEERING))
    with ExitStack() as opened:
        buffers = []
        for size in sizes_for(MOST_PLACES):
            sock = opened.enter_context(open_socket(first.getsockname()[:2], shared=True))
            buffers.append(ShortBuffer(sock, size))
        pointer = struct.pack("HP", len(_STEERING), ctypes.addressof(program))
        first.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_REUSEPORT_CBPF, pointer)
        opened.pop_all()
    return buffers
