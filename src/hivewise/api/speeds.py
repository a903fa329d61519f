"""Mean speeds for a whole map, a page at a time, for the operator's own routing engine."""

import datetime as dt

import msgspec

from hivewise.api.replies import Notice, RestsOn
from hivewise.model.context import Mode, Weather


class SpeedsWanted(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`time` is HH:MM in the city. `page` is 0 at first, and then the last reply's `next_page`."""

    time: str
    weather: Weather
    mode: Mode = "car"
    date: dt.date | None = None
    page: int = 0


class Speed(msgspec.Struct, frozen=True, gc=False):
    """A segment's length over its mean time, with its OpenStreetMap nodes in order of travel."""

    osm_nodes: list[int]
    kmh: float
    degraded: bool
    rests_on: RestsOn = "answer"
    """As for a trip's leg. A road that nobody knows is filled in, or routes would seek it out."""
    notice: Notice | None = None
    """If one holds at that time. It is in `kmh`, which is 0 for a closed road."""


class Speeds(msgspec.Struct, frozen=True):
    """`refused` counts the page's other segments, by reason. The last page has no `next_page`."""

    speeds: list[Speed]
    refused: dict[str, int]
    date: dt.date
    next_page: int | None
