"""Which road of a map is a road of another: the only place where that is worked out.

It is strict, since a wrong road gives wrong times with no label, while a doubt costs the operator
one line of a review file. journal/comparing-maps.md has the rules that were tried.
"""

from collections import Counter
from collections.abc import Iterable
from typing import Final, Literal, NamedTuple, TypeAlias

from hivewise.model.citymap import CityMap, Segment, Successor, junctions

RESURVEY_M: Final = 25
RESURVEY_SHARE: Final = 0.05
"""How far a new survey may move a road's midpoint or change its length."""
ROUNDING_M: Final = 2

Same: TypeAlias = Literal["ids", "junctions"]


class Comparison(NamedTuple):
    """By the ids of the roads that were compared. A road that is in none of these is gone."""

    kept: dict[int, int]
    successors: dict[int, tuple[Successor, ...]]
    doubts: dict[int, tuple[int, ...]]
    """With the roads of the map that it may be."""


def compare(
    roads: Iterable[Segment], city: CityMap, *, geographic: bool, same: Same | None = None
) -> Comparison:
    """`roads` are all of one other map, or some of it with the `witnesses` of each.

    `same` is the operator's word for which ids the two maps share.
    """
    claims: dict[int, tuple[set[int], bool]] = {}
    for road in roads:
        named = {s.segment for s in [city.segments.get(road.segment)] if s and as_long(road, s)}
        meeting = city.meeting().get(road.from_node, ())
        joined = {
            s.segment for s in meeting if junctions(s) == junctions(road) and as_long(road, s)
        }
        reach_m = max(RESURVEY_M, RESURVEY_SHARE * road.length_m)
        near = city.near(road.x, road.y, reach_m) if geographic == city.geographic else ()
        there = {
            s.segment
            for s in near
            if as_long(road, s) and city.distance_m(s, road.x, road.y) <= reach_m
        }
        if same:
            claims[road.segment] = named if same == "ids" else joined, True
        elif city.segments.get(road.segment) == road:
            claims[road.segment] = named, True
        elif joined & there:
            claims[road.segment] = (joined | named) & there, True
        else:
            claims[road.segment] = there | named & joined, bool(named & there)
    wanted = Counter(id for ids, is_sure in claims.values() if is_sure for id in ids)
    found = Comparison({}, {}, {})
    for id, (ids, is_sure) in claims.items():
        if is_sure and len(ids) == 1 and wanted[min(ids)] == 1:
            found.kept[id] = min(ids)
        elif ids:
            found.doubts[id] = tuple(sorted(ids))
    return found


def witnesses(city: CityMap, road: Segment) -> list[Segment]:
    """The other roads at its ends. They tell it from a road beside it, and show a join."""
    meeting = city.meeting()
    return list(dict.fromkeys(s for end in junctions(road) for s in meeting[end] if s != road))


def as_long(road: Segment, other: Segment) -> bool:
    return abs(road.length_m - other.length_m) <= max(ROUNDING_M, RESURVEY_SHARE * road.length_m)
