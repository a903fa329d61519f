"""Offers and cut-offs as bytes. This is apart from the messages so that it can be compiled.

A *rank* is a confidence with six more bits that break ties, so that a crowd of equal offers has
only a few experts. An offer is held back if its rank is under its context's cut-off.
"""

from collections.abc import Iterable
from struct import Struct
from typing import Final, TypeAlias

from hivewise.model.context import SLOT_BITS, SLOT_MASK, SLOTS, Context

MAX_AGE_S: Final = 1.0
"""A keeper sends cut-offs that it worked out no longer ago than this."""

Offers: TypeAlias = bytes
"""Contexts with a confidence for each, packed: hubs hold millions that they never read."""
Ranks: TypeAlias = list[tuple[int, bytes]]
"""By segment: two bytes for each slot, then two for each one's cut-off, or 0 if it has none."""
_OFFER: Final = Struct("!qHH")
"""Segment, slot and confidence."""
_RANKS: Final = [Struct(f"!{count}H") for count in range(2 * SLOTS + 1)]


def pack(offers: Iterable[tuple[Context, int]]) -> Offers:
    return b"".join([_OFFER.pack(c >> SLOT_BITS, c & SLOT_MASK, value) for c, value in offers])


def unpack(offers: Offers) -> dict[Context, int]:
    """Leaves out whatever no honest peer would have packed."""
    rows = _OFFER.iter_unpack(offers[: len(offers) - len(offers) % _OFFER.size])
    return {
        segment << SLOT_BITS | slot: confidence
        for segment, slot, confidence in rows
        if slot < SLOTS and 0 < confidence <= 1000
    }


def rank_of(confidence: int, incarnation: int) -> int:
    """In the order of a keeper's row. An incarnation has 47 bits."""
    return confidence << 6 | 63 - min(incarnation >> 41, 63)


def confidence_of(rank: int) -> int:
    return rank >> 6


def pack_slots(slots: list[int], ranks: list[int]) -> bytes:
    return _RANKS[2 * len(slots)].pack(*slots, *ranks)


def unpack_slots(packed: bytes) -> dict[int, int]:
    count = min(len(packed) // 4, SLOTS)
    numbers = _RANKS[2 * count].unpack_from(packed)
    return dict(zip(numbers[:count], numbers[count:], strict=True))


def unpack_ranks(ranks: Ranks) -> dict[Context, int]:
    return {
        segment << SLOT_BITS | slot: rank
        for segment, packed in ranks
        for slot, rank in unpack_slots(packed).items()
        if slot < SLOTS
    }


def above(offers: Offers, incarnation: int, cut_offs: dict[int, dict[int, int]]) -> Offers:
    """Those that the cut-offs, by segment and slot, do not hold back."""
    passed: list[bytes] = []
    size = _OFFER.size
    for start in range(0, len(offers) - size + 1, size):
        segment, slot, confidence = _OFFER.unpack_from(offers, start)
        ranks = cut_offs.get(segment)
        if ranks is None or rank_of(confidence, incarnation) >= ranks.get(slot, 0):
            passed.append(offers[start : start + size])
    return b"".join(passed)
