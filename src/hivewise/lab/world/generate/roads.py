"""Any map as a graph, and routes over it. A *road* is a segment's position in the map's list."""

from collections.abc import Sequence
from typing import Final, TypeAlias

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components, dijkstra

from hivewise.lab.world import Ints
from hivewise.model.citymap import Segment

LANDMARK: Final = 8812
"""The segment that the demo and the docs ask about."""
MAX_LEGS: Final = 96
NO_ROAD: Final = -1
Routes: TypeAlias = NDArray[np.int32]
"""A row of `MAX_LEGS` roads for each route, with `NO_ROAD` after its end."""

_PLACES_PER_SEARCH: Final = 16


def largest_component(tail: Ints, head: Ints, junctions: int) -> NDArray[np.bool_]:
    """Which junctions are in the largest group that can all be driven between."""
    graph = csr_array((np.ones(len(tail)), (tail, head)), shape=(junctions, junctions))
    _, labels = connected_components(graph, connection="strong")
    return np.asarray(labels == np.bincount(labels).argmax())


class Roads:
    def __init__(self, segments: Sequence[Segment]) -> None:
        self.segments = list(segments)
        self.ids = np.array([s.segment for s in segments], np.int64)
        self.xy = np.array([(s.x, s.y) for s in segments], np.float64)
        self.free_flow_s = np.maximum([s.free_flow_s for s in segments], 0.5)
        ends = np.array([(s.from_node, s.to_node) for s in segments], np.int64)
        self.tail, self.head = np.unique(ends, return_inverse=True)[1].reshape(-1, 2).T
        touching = np.append(self.tail, self.head)
        totals = [np.bincount(touching, np.tile(axis, 2)) for axis in self.xy.T]
        self.junction_xy = np.stack(totals, axis=1) / np.bincount(touching)[:, None]
        """The map gives no junction's position, so this is the mean of its roads' midpoints."""
        self.drivable = np.flatnonzero(
            largest_component(self.tail, self.head, len(self.junction_xy))
        )
        """The junctions where routes may start and end."""

    def __len__(self) -> int:
        return len(self.ids)

    def numbered(self, segments: Ints) -> Ints:
        """The roads that have these segment ids."""
        by_id = np.argsort(self.ids)
        return by_id[np.searchsorted(self.ids[by_id], segments)]

    def routes_to(self, places: Ints, origins: Ints, rng: Generator) -> Routes:
        """From each origin to its place. A longer route than `MAX_LEGS` is cut short."""
        return self._walk(self.tail, self.head, places, origins, rng)

    def routes_from(self, places: Ints, destinations: Ints, rng: Generator) -> Routes:
        backward = self._walk(self.head, self.tail, places, destinations, rng)
        source = (backward != NO_ROAD).sum(axis=1, keepdims=True) - 1 - np.arange(MAX_LEGS)
        return np.take_along_axis(backward, source, axis=1)  # negative indices pick the padding

    def _walk(self, near: Ints, far: Ints, places: Ints, starts: Ints, rng: Generator) -> Routes:
        """One search serves everyone bound for a place, so many riders need few places."""
        junctions = len(self.junction_xy)
        pairs, road_of = np.unique(near * junctions + far, return_index=True)
        routes = np.full((len(starts), MAX_LEGS), NO_ROAD, np.int32)
        distinct = np.unique(places)
        for group in np.array_split(distinct, len(distinct) // _PLACES_PER_SEARCH + 1):
            # People disagree about which way is quickest.
            cost = self.free_flow_s[road_of] * rng.lognormal(0, 0.25, len(road_of))
            graph = csr_array((cost, (far[road_of], near[road_of])), shape=(junctions, junctions))
            _, toward = dijkstra(graph, indices=group, return_predecessors=True)
            riders = np.flatnonzero(np.isin(places, group))
            tree, at = np.searchsorted(group, places[riders]), starts[riders]
            for leg in range(MAX_LEGS):
                ahead = toward[tree, at].astype(np.int64)
                riders, tree, at, ahead = (a[ahead >= 0] for a in (riders, tree, at, ahead))
                if not len(riders):
                    break
                routes[riders, leg] = road_of[np.searchsorted(pairs, at * junctions + ahead)]
                at = ahead
        return routes
