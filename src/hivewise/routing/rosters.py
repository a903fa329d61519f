"""Rosters as they are kept: encoded, since they are seldom read."""

from msgspec import MsgspecError, msgpack

from hivewise.routing.messages import Roster


def roster_of(encoded: bytes) -> Roster:
    try:
        return msgpack.decode(encoded, type=Roster)
    except MsgspecError:
        return Roster()


def better_roster(new: bytes, old: bytes) -> bytes:
    """A hub on an island knows few others, and must not make anyone forget the rest."""
    first, second = roster_of(new), roster_of(old)
    return new if (first.complete, first.quorate) >= (second.complete, second.quorate) else old
