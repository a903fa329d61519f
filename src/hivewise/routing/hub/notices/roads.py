"""Which of the present map's roads an order bears on. The book itself knows nothing of maps."""

from hivewise.model.citymap import CityMap, Segment, junctions
from hivewise.routing.hub.messages import Spot


def spot_of(road: Segment) -> Spot:
    return road.from_node, road.to_node, road.x, road.y


def roads_now(city: CityMap, register: str, road: int, spot: Spot) -> list[int]:
    """The road itself and, if it has been split or joined, each that has had a stretch of it."""
    found = road if register == city.register else _in_new_register(city, road, spot)
    return [] if found is None else [found, *[heir.segment for heir in city.descendants(found)]]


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
