"""Offers and cut-offs as bytes. This is apart from the messages so that it can be compiled.

A *rank* is a confidence with six more bits that break ties, so that a crowd of equal offers has
only a few experts. An offer is held back if its rank is under its context's cut-off.

An offer has a *mark* above its confidence: its road's length, or that the road is in doubt. Hubs
pass offers by id, and while a map with new lengths goes out, only the mark tells which road it is.
"""

from collections.abc import Iterable
from math import log
from struct import Struct
from typing import Final, TypeAlias

from hivewise.model.context import SLOT_BITS, SLOT_MASK, SLOTS, Context

MAX_AGE_S: Final = 1.0
"""A keeper sends cut-offs that it worked out no longer ago than this."""

Offers: TypeAlias = bytes
"""Contexts with a marked confidence for each, packed: hubs hold millions that they never read."""
Ranks: TypeAlias = list[tuple[int, bytes]]
"""By segment: two bytes for each slot, then two for each one's cut-off, or 0 if it has none. For an
agent two more follow, with the mark of the keeper's road."""
CONFIDENCE: Final = 1023
"""The bits of an offer that are not its mark."""
IN_DOUBT: Final = (1 << 14) - 1
RESURVEY: Final = 52
"""Between the marks of two lengths that count as one road's: 5%, or 2 m on a road under 40 m."""
_SHORT_M: Final = 40
_OFFER: Final = Struct("!qQ")
_RANKS: Final = [Struct(f"!{count}H") for count in range(2 * SLOTS + 1)]


def pack(offers: Iterable[tuple[Context, int]]) -> Offers:
    return b"".join(
        [_OFFER.pack(c >> SLOT_BITS, value << SLOT_BITS | c & SLOT_MASK) for c, value in offers]
    )


def unpack(offers: Offers) -> dict[Context, int]:
    """With their marks. Leaves out whatever no honest peer would have packed."""
    rows = _OFFER.iter_unpack(offers[: len(offers) - len(offers) % _OFFER.size])
    return {
        segment << SLOT_BITS | rest & SLOT_MASK: rest >> SLOT_BITS
        for segment, rest in rows
        if rest & SLOT_MASK < SLOTS and 0 < rest >> SLOT_BITS & CONFIDENCE <= 1000
    }


def confidences(offers: Offers) -> dict[Context, int]:
    return {context: offer & CONFIDENCE for context, offer in unpack(offers).items()}


def mark_of(length_m: float) -> int:
    """On a scale of thousandths of the length. 0 is for an offer with no mark."""
    shorts = length_m / _SHORT_M
    return min(1 + round(1000 * (shorts if shorts < 1 else 1 + log(shorts))), IN_DOUBT - 1)


def marked(confidence: int, mark: int) -> int:
    return mark << 10 | confidence & CONFIDENCE


def either(one: int, other: int) -> int:
    """The more confident of two offers for a context. If their marks differ, it is in doubt."""
    mark = one >> 10 if one >> 10 == other >> 10 else IN_DOUBT
    return marked(max(one & CONFIDENCE, other & CONFIDENCE), mark)


def misfit(offer: int, mark: int) -> int:
    """How far the length of an offer's road is from this one. -1 if its road is in doubt."""
    own = offer >> 10
    return -1 if own == IN_DOUBT else abs(own - mark) if own and mark else 0


def rank_of(confidence: int, incarnation: int) -> int:
    """In the order of a keeper's row. An incarnation has 47 bits."""
    return confidence << 6 | 63 - min(incarnation >> 41, 63)


def confidence_of(rank: int) -> int:
    return rank >> 6


def pack_slots(slots: list[int], ranks: list[int]) -> bytes:
    return _RANKS[2 * len(slots)].pack(*slots, *ranks)


def unpack_slots(packed: bytes) -> dict[int, int]:
    """The mark, if there is one, is under `SLOTS`."""
    count = min(len(packed) // 4, SLOTS)
    numbers = _RANKS[2 * count].unpack_from(packed)
    slots = dict(zip(numbers[:count], numbers[count:], strict=True))
    if len(packed) == 4 * count + 2:
        slots[SLOTS] = _RANKS[1].unpack_from(packed, 4 * count)[0]
    return slots


def with_mark(packed: bytes, mark: int) -> bytes:
    return packed + _RANKS[1].pack(mark)


def unpack_ranks(ranks: Ranks) -> dict[Context, int]:
    return {
        segment << SLOT_BITS | slot: rank
        for segment, packed in ranks
        for slot, rank in unpack_slots(packed).items()
        if slot < SLOTS
    }


def above(offers: Offers, incarnation: int, cut_offs: dict[int, dict[int, int]]) -> Offers:
    """Those that the cut-offs, by segment and slot, do not hold back.

    A cut-off says nothing of a road that has another length than its keeper's.
    """
    passed: list[bytes] = []
    size = _OFFER.size
    for start in range(0, len(offers) - size + 1, size):
        segment, rest = _OFFER.unpack_from(offers, start)
        ranks = cut_offs.get(segment)
        if (
            ranks is None
            or rank_of(rest >> SLOT_BITS & CONFIDENCE, incarnation)
            >= ranks.get(rest & SLOT_MASK, 0)
            or misfit(rest >> SLOT_BITS, ranks.get(SLOTS, 0)) > RESURVEY
        ):
            passed.append(offers[start : start + size])
    return b"".join(passed)
