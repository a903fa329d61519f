"""Where to draw things. A world gives only the midpoints of roads, and no device's position."""

from math import dist
from typing import Any, Final

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.linalg import lsqr

from hivewise.lab.console.commutes import first_road
from hivewise.lab.world import Floats, World
from hivewise.lab.world.generate.roads import Roads
from hivewise.model.citymap import project
from hivewise.model.lines import Line

_FINEST: Final = 8
"""Points that are closer, in the map's units, are not worth drawing."""


class Layout:
    def __init__(self, world: World) -> None:
        self._world = world
        self._roads = Roads(world.segments)
        self.device_xy = self._place_devices()

    def drawing(self) -> dict[str, Any]:
        """Segment ids go as text, since JavaScript would round a long one."""
        world, roads, real = self._world, self._roads, self._world.city.lines
        if real:
            lines = [_thinned(real[segment.segment]) for segment in world.segments]
        else:
            junctions = self._place_junctions()
            lines = np.hstack([junctions[roads.tail], junctions[roads.head]]).round().tolist()
        return {
            "from_osm": bool(real),
            "first": str(first_road(world)),
            "roads": [
                {"id": str(segment.segment), "line": line}
                for segment, line in zip(world.segments, lines, strict=True)
            ],
            "devices": [
                {"name": device.name, "kind": device.kind, "capacity": device.capacity, "at": xy}
                for device, xy in zip(world.devices, self.device_xy.round().tolist(), strict=True)
            ],
        }

    def _place_junctions(self) -> Floats:
        """The smallest moves from the first guess that put each midpoint between its two ends."""
        roads = self._roads
        cells = np.tile(np.arange(len(roads)), 2), np.append(roads.tail, roads.head)
        weights: Floats = np.full(2 * len(roads), 0.5)
        halves = csr_array((weights, cells))
        error = roads.xy - halves @ roads.junction_xy
        moves = np.stack([lsqr(halves, axis, damp=0.2)[0] for axis in error.T], axis=1)
        return np.asarray(roads.junction_xy + moves)

    def _place_devices(self) -> Floats:
        """A device stands on the road of its first observation, or else on any road."""
        roads, seen = self._roads, self._world.observations
        rng = np.random.default_rng(0)
        road = rng.integers(len(roads), size=len(self._world.devices))
        devices, first = np.unique(seen.device, return_index=True)
        road[devices] = roads.numbered(seen.segment[first])
        return np.asarray(roads.xy[road] + rng.normal(0, 15, (len(road), 2)))


def _thinned(line: Line) -> list[float]:
    """Each point's x and y in turn. Both directions of a street get the same points."""
    first, *inner, last = (project(*point) for point in Line(line.packed).points())
    points = [first]
    for point in inner:
        if dist(point, points[-1]) >= _FINEST:
            points.append(point)
    return [axis for point in [*points, last][:: -1 if line.backward else 1] for axis in point]
