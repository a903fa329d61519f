"""Rosters as they are kept: encoded, so that they are stored and passed on as they came."""

from functools import lru_cache

from msgspec import MsgspecError, msgpack

from hivewise.routing.messages import Roster


@lru_cache(maxsize=1024)
def roster_of(encoded: bytes) -> Roster:
    """A phone looks at its own at most ticks, and checking a hundred addresses is slow."""
    try:
        return msgpack.decode(encoded, type=Roster)
    except MsgspecError:
        return Roster()


def better_roster(new: bytes, old: bytes) -> bytes:
    """A hub on an island knows few others, and must not make anyone forget the rest."""
    first, second = roster_of(new), roster_of(old)
    return new if (first.complete, first.quorate) >= (second.complete, second.quorate) else old
