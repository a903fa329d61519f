"""The rows that rides made. A row's id shows that it is one, and has its ride's digest."""

import re
from functools import lru_cache
from hashlib import blake2b
from typing import Final, NamedTuple

from msgspec.structs import replace

from hivewise.model.observation import Observation
from hivewise.node.store.rows.observation import Trip

MAY_BE_OF_RIDE: Final = "typeof(journey) = 'text' AND substr(id, 17, 1) = '-'"
"""In SQL."""
_ID: Final = re.compile(r"([0-9a-f]{16})-(?:([0-9a-f]{16})-)?([0-9]{1,9})")


class StoredLeg(NamedTuple):
    observation: Observation
    journey: str
    segment: int | None
    """In the apps' ids, if they have one for its road."""
    digest: str | None
    """Of its ride's fixes. Release 0.7.0 kept none."""
    number: int


def leg_id(journey: str, digest: str, number: int) -> str:
    return f"{_prefix(journey)}-{digest}-{number}"


def is_of_ride(trip: Trip) -> bool:
    return _parts(trip) is not None


def stored_leg(trip: Trip, segment: int | None = None) -> StoredLeg | None:
    if not (trip.content() and trip.journey and (parts := _parts(trip))):
        return None
    observation = replace(trip.observation(), id=trip.id)
    return StoredLeg(observation, trip.journey, segment, parts[2], int(parts[3]))


def _parts(trip: Trip) -> re.Match[str] | None:
    if trip.journey and trip.id and (parts := _ID.fullmatch(trip.id)):
        return parts if parts[1] == _prefix(trip.journey) else None
    return None


@lru_cache(maxsize=64)
def _prefix(journey: str) -> str:
    return blake2b(journey.encode(), digest_size=8).hexdigest()
