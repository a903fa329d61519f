"""How a ride is known when it comes again: by digests of its fixes, which no map changes.

They are keyed, so a journey's name cannot confirm a guess at the fixes.
"""

import datetime as dt
import struct
from hashlib import blake2b
from itertools import starmap
from typing import Final, NamedTuple

from hivewise.matching.course import Steps
from hivewise.matching.rides import Timed

_FIX: Final = struct.Struct("<3d")
_AT_ONCE: Final = 1024


class Digests(NamedTuple):
    keyed: tuple[str, str]
    """With its times as they were given, and in the other form: with an offset, or without."""
    unkeyed: str
    """Release 0.7.0 named a ride by it. It is only looked up, and never stored."""

    @property
    def journeys(self) -> list[str]:
        """The names that it may be stored under if it has no id. A new one takes the first."""
        return [f"ride-{digest}" for digest in (*self.keyed, self.unkeyed)]


def digests_of(fixes: list[Timed], has_zone: bool, zone: dt.tzinfo, key: bytes) -> Steps[Digests]:
    """The fixes are in order. Times with no offset keep their digest if the zone is corrected."""
    first_s, course, unkeyed = fixes[0][0], blake2b(), blake2b(digest_size=8)
    for first in range(0, len(fixes), _AT_ONCE):
        some = fixes[first : first + _AT_ONCE]
        unkeyed.update(b"".join(starmap(_FIX.pack, some)))
        course.update(b"".join(_FIX.pack(at_s - first_s, lat, lon) for at_s, lat, lon in some))
        yield

    def keyed(with_offset: bool) -> str:
        start = dt.datetime.fromtimestamp(first_s, dt.UTC if with_offset else zone)
        text = (start if with_offset else start.replace(tzinfo=None)).isoformat().encode()
        return blake2b(course.digest() + text, key=key, digest_size=8).hexdigest()

    return Digests((keyed(has_zone), keyed(not has_zone)), unkeyed.hexdigest())
