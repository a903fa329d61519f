"""Rosters as they are kept: encoded, so that they are stored and passed on as they came."""

from functools import lru_cache
from typing import Final

from msgspec import MsgspecError, msgpack
from msgspec.structs import replace

from hivewise.links.wire import Address
from hivewise.routing.greetings import MAX_STANDBYS, Roster, encode
from hivewise.routing.params import ROSTER_HUBS
from hivewise.routing.ring import FIRST_LISTED

_STANDBY_BITS: Final = (2 * MAX_STANDBYS).bit_length()
_DIGEST_BITS: Final = 16 + _STANDBY_BITS
_HUBS_A_LIST: Final = 256
"""A roster of an earlier list comes later only if it has so many more hubs."""
_EDITIONS: Final = 1 << 62
"""As many as a message can hold. A list's number is a time in seconds, which leaves enough."""
_MOST_HUBS: Final = 2 * ROSTER_HUBS + FIRST_LISTED
"""Two rosters' worth. A phone with no home pings them all."""


@lru_cache(maxsize=1024)
def roster_of(encoded: bytes) -> Roster:
    """A phone looks at its own at most ticks, and checking a hundred addresses is slow."""
    try:
        return msgpack.decode(encoded, type=Roster)
    except MsgspecError:
        return Roster()


def edition_of(list_number: int, hubs: int, addresses: int, standbys: int) -> int:
    """A later list has the higher one, and then a roster that has more of its hubs. `addresses` is
    a digest of theirs.
    """
    order = list_number * _HUBS_A_LIST + hubs
    digest = (addresses << _STANDBY_BITS | standbys) % (1 << _DIGEST_BITS)
    return (order << _DIGEST_BITS | digest) % _EDITIONS


def same_hubs(edition: int, other: int) -> bool:
    """Whether two rosters differ at most in their standbys."""
    return edition >> _STANDBY_BITS == other >> _STANDBY_BITS


def better_roster(new: bytes, old: bytes, unheard: int = 0) -> bytes:
    """The new one, with what its giver is in no position to take back.

    A hub on an island knows few others, and one with an older list lacks the latest boxes. Neither
    may make anyone forget the rest. Nor need it know where the `unheard` hubs now are.
    """
    first, second = roster_of(new), roster_of(old)
    if (first.complete, first.quorate) < (second.complete, second.quorate):
        return _with(old, first.hubs, first.edition)
    if first.edition >> _DIGEST_BITS < second.edition >> _DIGEST_BITS:
        return _with(new, second.hubs, second.edition)
    return _with(new, [hub for hub in second.hubs if unheard >> hub[0] & 1], 0)


def _with(encoded: bytes, others: list[tuple[int, Address]], edition: int) -> bytes:
    """Adds those that are listed hubs. A seat may then have two addresses."""
    roster = roster_of(encoded)
    had = set(roster.hubs)
    more = [hub for hub in others if hub[0] >= FIRST_LISTED and hub not in had]
    if not more:
        return encoded
    hubs = [*roster.hubs, *more][:_MOST_HUBS]
    return encode(replace(roster, hubs=hubs, edition=max(roster.edition, edition)))
