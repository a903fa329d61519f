"""Which of the present map's roads an order bears on. The book itself knows nothing of maps."""

from typing import Final

from msgspec.structs import replace

from hivewise.model.citymap import CityMap, Segment, junctions
from hivewise.routing.hub.messages import Spot

_MOST: Final = 0.95
_MOST_PIECES: Final = 6
_OFF: Final = 0.1
"""Of its length: how far a bend may take the middle of a road's pieces from its midpoint."""


def spot_of(road: Segment) -> Spot:
    return road.from_node, road.to_node, road.x, road.y


def roads_now(city: CityMap, register: str, road: int, spot: Spot) -> list[int]:
    """The road itself and, if it has been split or joined, each that has had a stretch of it."""
    found = road if register == city.register else _in_new_register(city, road, spot)
    if found is None:
        return _pieces_of(city, spot) or _joined_into(city, spot)
    return [found, *[heir.segment for heir in city.descendants(found)]]


def is_covered(city: CityMap, road: int, forebears: list[int]) -> bool:
    """Whether those retired roads together had all of this one."""
    heirs = [heir for one in forebears for heir in city.descendants(one) if heir.segment == road]
    return sum([heir.covers for heir in heirs]) >= _MOST


def _in_new_register(city: CityMap, road: int, spot: Spot) -> int | None:
    """An id may now mean another road. So two of its id, junctions and midpoint must agree."""
    retired = city.retired.get(road)
    namesake = city.segments.get(road) if retired is None else retired.road
    if namesake is not None and (junctions(namesake) == spot[:2] or _lies_at(namesake, spot)):
        return road
    for other in city.meeting().get(spot[0]) or ():
        if junctions(other) == spot[:2] and _lies_at(other, spot):
            return other.segment
    return None


def _lies_at(road: Segment, spot: Spot) -> bool:
    return (road.x, road.y) == spot[2:]


def _pieces_of(city: CityMap, spot: Spot) -> list[int]:
    """A new register has no record of earlier splits. The pieces still lead from the one junction
    to the other, and their middle is where the road's was, which a detour's is not.
    """
    meeting, seen = city.meeting(), {spot[0]}
    ways = [[one] for one in meeting.get(spot[0]) or () if one.from_node == spot[0]]
    for way in ways:
        end = way[-1].to_node
        if end == spot[1] and len(way) > 1:
            length_m = sum([one.length_m for one in way]) or 1.0
            x = sum([one.x * one.length_m for one in way]) / length_m
            y = sum([one.y * one.length_m for one in way]) / length_m
            if city.distance_m(replace(way[0], x=x, y=y), spot[2], spot[3]) <= _OFF * length_m:
                return [one.segment for one in way]
        elif end not in seen and end != spot[1] and len(way) < _MOST_PIECES:
            seen.add(end)
            ways += [[*way, one] for one in meeting.get(end) or () if one.from_node == end]
    return []


def _joined_into(city: CityMap, spot: Spot) -> list[int]:
    """One of its junctions is gone, and a road at the other now reaches past its midpoint."""
    first, last = city.meeting().get(spot[0]), city.meeting().get(spot[1])
    roads = [] if first and last else [*(first or ()), *(last or ())]
    near = [
        (city.distance_m(one, spot[2], spot[3]) / (one.length_m or 1.0), one.segment)
        for one in roads
        if one.from_node == spot[0] or one.to_node == spot[1]
    ]
    return [road for share, road in sorted(near)[:1] if share < 0.5]
