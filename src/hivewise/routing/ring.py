"""Arithmetic on the line: where a seat lies, which seats are neighbours, and who keeps what."""

from functools import cache
from typing import Final

from hivewise.model.citymap import LINE, ZONES, CityMap
from hivewise.routing.messages import Span

KEEPERS: Final = 4
"""For each zone. Fewer leave more zones with nobody to catch up from; more enlarge each table."""
ENOUGH_HUBS: Final = 15
"""The fewest with which no hub keeps over 30% of the line."""
NEAR: Final = 40
"""A hub links to this many on each side of it, and looks no further for its span."""
GRID: Final = 64
"""Seats fill rows of this length. Hubs in one row or column are neighbours, so any two are at
most two links apart."""
NOTHING: Final[Span] = (0, 0)
EVERYTHING: Final[Span] = (0, ZONES)


@cache
def place_of(seat: int) -> int:
    """Reversing the bits puts each next seat in the middle of one of the widest gaps."""
    return int(f"{seat:032b}"[::-1], 2)


def in_line(one: int, other: int) -> bool:
    """Whether two seats share a row or a column."""
    return one // GRID == other // GRID or one % GRID == other % GRID


def corners(one: int, other: int) -> tuple[int, int]:
    """The two seats that are in line with both of these."""
    return one - one % GRID + other % GRID, other - other % GRID + one % GRID


def distance(one: int, other: int) -> int:
    ahead = (other - one) % LINE
    return min(ahead, LINE - ahead)


def holds(span: Span, zone: int) -> bool:
    first, end = span
    return first <= zone < end if first <= end else zone >= first or zone < end


def span_between(city: CityMap, place: int, before: int, after: int) -> Span:
    """The zones that lie within these distances to either side of a place."""
    first, end = city.zone_from(place - before), city.zone_from(place + after)
    holds_first = (city.place_of[first] - place + before) % LINE < before + after
    if (first == end and holds_first) or before + after >= LINE:
        return EVERYTHING
    return NOTHING if first == end else (first, end)
