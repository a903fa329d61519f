"""Offers and cut-offs as bytes. This is apart from the messages so that it can be compiled.

A *rank* is a confidence with six more bits that break ties, so that a crowd of equal offers has
only a few experts. An offer is held back if its rank is under its context's cut-off.
"""

from collections.abc import Iterable
from struct import Struct
from typing import Final, TypeAlias

from hivewise.model.context import SLOTS, Context

MAX_AGE_S: Final = 1.0
"""A keeper sends cut-offs that it worked out no longer ago than this."""

Offers: TypeAlias = bytes
"""Contexts with a confidence for each, packed: hubs hold millions that they never look at."""
Ranks: TypeAlias = list[tuple[int, bytes]]
"""By segment: each slot with its cut-off, or with 0 if it no longer has one."""
_OFFER: Final = Struct("!qBH")
_RANK: Final = Struct("!BH")


def pack(offers: Iterable[tuple[Context, int]]) -> Offers:
    return b"".join([_OFFER.pack(context >> 8, context & 255, value) for context, value in offers])


def unpack(offers: Offers) -> dict[Context, int]:
    """Leaves out whatever no honest peer would have packed."""
    rows = _OFFER.iter_unpack(offers[: len(offers) - len(offers) % _OFFER.size])
    return {s << 8 | slot: value for s, slot, value in rows if slot < SLOTS and 0 < value <= 1000}


def rank_of(confidence: int, incarnation: int) -> int:
    """In the order of a keeper's row. An incarnation has 47 bits."""
    return confidence << 6 | 63 - min(incarnation >> 41, 63)


def confidence_of(rank: int) -> int:
    return rank >> 6


def pack_ranks(ranks: list[tuple[Context, int]]) -> Ranks:
    packed: dict[int, bytes] = {}
    for context, rank in ranks:
        packed[context >> 8] = packed.get(context >> 8, b"") + _RANK.pack(context & 255, rank)
    return list(packed.items())


def unpack_ranks(ranks: Ranks) -> dict[Context, int]:
    return {
        segment << 8 | slot: rank
        for segment, packed in ranks
        for slot, rank in _RANK.iter_unpack(packed[: len(packed) - len(packed) % _RANK.size])
    }
