"""Rosters as they are kept: encoded, so that they are stored and passed on as they came."""

from functools import lru_cache
from typing import Final

from msgspec import MsgspecError, msgpack
from msgspec.structs import replace

from hivewise.links.wire import Address
from hivewise.routing.greetings import Roster, encode
from hivewise.routing.params import ROSTER_HUBS
from hivewise.routing.ring import FIRST_LISTED

_HUBS_A_LIST: Final = 256
"""A roster of an earlier list comes later only if it has so many more hubs."""
STANDBYS: Final = 32
_MOST_HUBS: Final = 2 * ROSTER_HUBS + FIRST_LISTED
"""Two rosters' worth. A phone with no home pings them all."""


@lru_cache(maxsize=1024)
def roster_of(encoded: bytes) -> Roster:
    """A phone looks at its own at most ticks, and checking a hundred addresses is slow."""
    try:
        roster = msgpack.decode(encoded, type=Roster)
    except MsgspecError:
        return Roster()
    return replace(roster, hubs=roster.hubs[:_MOST_HUBS], standbys=roster.standbys[-STANDBYS:])


def edition_of(list_number: int, hubs: int) -> int:
    """A later list has the higher one, and then a roster that has more of its hubs."""
    return list_number * _HUBS_A_LIST + hubs


def better_roster(new: bytes, old: bytes, unheard: int = 0) -> bytes:
    """The new one, with what its giver is in no position to take back.

    A hub on an island knows few others, and one with an older list lacks the latest boxes. Neither
    may make anyone forget the rest. Nor need it know where the `unheard` hubs now are.
    """
    first, second = roster_of(new), roster_of(old)
    if (first.complete, first.quorate) < (second.complete, second.quorate):
        return _with(old, first.hubs, first.edition)
    if first.edition < second.edition:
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
