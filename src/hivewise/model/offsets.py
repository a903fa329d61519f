"""A time zone's offsets from UTC, written out so that they can be signed and carried."""

import struct
from bisect import bisect_left
from datetime import UTC, datetime, timedelta
from functools import lru_cache
from io import BytesIO
from typing import Final
from zoneinfo import ZoneInfo

import msgspec

_FIRST_S: Final = int(datetime(2000, 1, 1, tzinfo=UTC).timestamp())
_LAST_S: Final = int(datetime(2070, 1, 1, tzinfo=UTC).timestamp())
_STEP_S: Final = 4 * 86_400
"""In these years no zone changes its offset twice within so long."""
_YEAR_S: Final = 366 * 86_400
_CHANGE: Final = struct.Struct(">Ih")
"""Unix seconds, and the offset from then on in minutes."""


class Offsets(msgspec.Struct, frozen=True, array_like=True, gc=False):
    first_min: int = 0
    changes: bytes = b""


def offsets_of(zone: str) -> Offsets:
    return Offsets() if zone == "UTC" else _offsets_in(rules_of(zone))


def rules_of(zone: str) -> ZoneInfo:
    """By this machine's files. Raises ValueError if they lack the zone."""
    try:
        return ZoneInfo(zone)
    except (KeyError, ValueError, OSError):
        raise ValueError(f"time_zone: {zone!r} is not a zone name like Europe/Copenhagen") from None


@lru_cache(maxsize=8)
def _offsets_in(rules: ZoneInfo) -> Offsets:
    def minutes_at(unix_s: int) -> int:
        offset = datetime.fromtimestamp(unix_s, rules).utcoffset() or timedelta()
        return offset // timedelta(minutes=1)

    changes, last = [], minutes_at(_FIRST_S)
    for end in range(_FIRST_S + _STEP_S, _LAST_S, _STEP_S):
        if (now := minutes_at(end)) != last:
            seconds = range(end - _STEP_S, end + 1)
            at = seconds[bisect_left(seconds, True, key=lambda s: minutes_at(s) == now)]
            changes.append(_CHANGE.pack(at, now))
            last = now
    return Offsets(minutes_at(_FIRST_S), b"".join(changes))


@lru_cache(maxsize=8)
def clock_with(name: str, offsets: Offsets) -> ZoneInfo:
    """Written as a time-zone file (RFC 8536), so that the library handles gaps and folds."""
    changes = [(-(2**40), offsets.first_min), *_CHANGE.iter_unpack(offsets.changes)]
    summers = {
        at
        for (_, before), (at, minutes), (end, after) in zip(
            changes, changes[1:], changes[2:], strict=False
        )
        if before < minutes > after and end - at < _YEAR_S
    }
    periods = [(60 * minutes, at in summers) for at, minutes in changes]
    kinds = list(dict.fromkeys(periods))
    header = struct.Struct(">5s15x6l")
    parts = [
        header.pack(b"TZif2", 0, 0, 0, 0, 0, 0),
        header.pack(b"TZif2", 0, 0, 0, len(changes), len(kinds), 1),
        *(struct.pack(">q", at) for at, _ in changes),
        bytes(map(kinds.index, periods)),
        *(struct.pack(">lbb", *kind, 0) for kind in kinds),
        b"\0\n\n",
    ]
    return ZoneInfo.from_file(BytesIO(b"".join(parts)), key=name)
