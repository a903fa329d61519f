"""Routes to show, found without a router: they follow the roads that riders drove the most."""

from collections import Counter
from typing import Final

import numpy as np

from hivewise.lab.world import World
from hivewise.lab.world.generate.roads import LANDMARK

_EACH_WAY: Final = 30
"""The most legs before the chosen road, and after it."""


def driven_at(world: World, hour: int) -> Counter[int]:
    """How many observations phones have of each segment in that hour."""
    seen = world.observations
    hours = seen.time.astype("datetime64[h]").astype(np.int64) % 24
    segments = seen.segment[(hours == hour) & seen.is_history & ~world.is_fog[seen.device]]
    ids, counts = np.unique(segments, return_counts=True)
    return Counter(dict(zip(ids.tolist(), counts.tolist(), strict=True)))


def first_road(world: World) -> int:
    """One that riders know at 08:10, and that is long enough to see."""
    if LANDMARK in world.city.segments:
        return LANDMARK
    driven = driven_at(world, 8)
    return max(world.segments, key=lambda s: driven[s.segment] * min(s.length_m, 300)).segment


def route_through(world: World, segment: int, hour: int) -> list[int]:
    driven, route = driven_at(world, hour), [world.city.segments[segment]]
    passed = {route[0].from_node, route[0].to_node}
    for near, far in (("to_node", "from_node"), ("from_node", "to_node")):
        route.reverse()
        for _ in range(_EACH_WAY):
            here = getattr(route[-1], far)
            ways = [
                road
                for road in world.city.meeting()[here]
                if getattr(road, near) == here and getattr(road, far) not in passed
            ]
            road = max(ways, key=lambda road: driven[road.segment], default=None)
            if road is None or not driven[road.segment]:
                break
            route.append(road)
            passed.add(getattr(road, far))
    return [road.segment for road in route]
