"""How an epoch's sets of hubs and zones go into a heartbeat of a bounded size.

A set is an integer with a bit for each seat, or for each arc of the ring. It is sent whole, or as
its change from the epoch before. If the sets do not fit, those that only cause labels are *folded*:
bit n then stands for n and for each whole number of widths beyond it. That can only add a label.
"""

import zlib
from functools import lru_cache
from typing import Final

from hivewise.model.citymap import LINE
from hivewise.routing import greetings as m
from hivewise.routing.ring import seats_in

_ARCS: Final = 1 << 14
"""In a city of up to about half as many zones, each has an arc to itself."""
_LISTED: Final = 32
"""A set of more is deflated."""
_NARROWEST: Final = 256
_HEAD_BYTES: Final = 14


def zone_mark(place: int) -> int:
    """By the zone's place on the ring, which is the same in every edition."""
    return 1 << place * _ARCS // LINE


def fit(kinds: list[list[int]], foldable: int, room: int) -> list[list[m.Mark]]:
    """Each kind has a set for each epoch, the newest first, and so has the result. Only the first
    `foldable` kinds are folded, the largest first, until all take `room` bytes.
    """
    widths = [0] * len(kinds)
    told = [_told(kind, sets, 0) for kind, sets in enumerate(kinds)]
    sizes = [_size(marks) for marks in told]
    while sum(sizes) > room:
        wide = [kind for kind in range(foldable) if sizes[kind] and widths[kind] != _NARROWEST]
        if not wide:
            break
        kind = max(wide, key=lambda one: sizes[one])
        longest = widths[kind] or max([one.bit_length() for one in kinds[kind]])
        widths[kind] = max(1 << (longest - 1).bit_length() >> 1, _NARROWEST)
        told[kind] = _told(kind, kinds[kind], widths[kind])
        sizes[kind] = _size(told[kind])
    return [[marks[n] for marks in told if marks[n].length] for n in range(len(kinds[0]))]


def _told(kind: int, sets: list[int], width: int) -> list[m.Mark]:
    marks, older = list[m.Mark](), 0
    for whole in reversed(sets):
        bits = _folded(whole, width) if width else whole
        is_change = (bits ^ older).bit_count() < bits.bit_count()
        body = _packed(bits ^ older if is_change else bits)
        marks.insert(0, m.Mark(kind, whole.bit_length(), width, is_change, body))
        older = bits
    return marks


def _size(marks: list[m.Mark]) -> int:
    sizes = [len(one.bits) * (1 if isinstance(one.bits, bytes) else 3) for one in marks]
    return sum(sizes) + _HEAD_BYTES * len([one for one in marks if one.length])


def _folded(bits: int, width: int) -> int:
    folded = 0
    while bits:
        folded, bits = folded | bits & (1 << width) - 1, bits >> width
    return folded


@lru_cache(maxsize=256)
def _packed(bits: int) -> bytes | list[int]:
    """Only the newest epochs change from one heartbeat to the next."""
    if bits.bit_count() <= _LISTED:
        return [*seats_in(bits)]
    return zlib.compress(m.pack_seats(bits), 1, -9)


def read(mark: m.Mark, older: int) -> tuple[int, int]:
    """The set, and what the next newer epoch's is given as `older`."""
    if isinstance(mark.bits, bytes):
        bits = m.unpack_seats(_inflated(mark.bits))
    else:
        bits = sum({1 << bit for bit in mark.bits})
    whole = bits = bits ^ older if mark.is_change else bits
    width = mark.width
    while 0 < width < mark.length:
        whole, width = whole | whole << width, 2 * width
    return whole & (1 << mark.length) - 1, bits


def _inflated(packed: bytes) -> bytes:
    try:
        return zlib.decompressobj(-9).decompress(packed, m.MARKED // 8)
    except zlib.error:
        return b"\xff" * (m.MARKED // 8)  # no news is not good news
