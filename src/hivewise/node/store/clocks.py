"""The clock by which a waiting erasure's period was meant."""

from collections.abc import Iterable
from contextlib import suppress
from datetime import tzinfo
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError


def zones_named(names: Iterable[str]) -> list[tzinfo]:
    """Those that this machine still knows."""
    zones: list[tzinfo] = []
    for name in names:
        with suppress(ZoneInfoNotFoundError, ValueError):
            zones.append(ZoneInfo(name))
    return zones
