"""Invented riders on a real map, for `hivewise demo --map`."""

from collections import Counter
from heapq import nsmallest
from pathlib import Path
from typing import Final

from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.cluster.options import Options
from hivewise.lab.cluster.site import Site
from hivewise.model.citymap import CityMap

MOST_DRAWN: Final = 40_000
"""More segments would make the page slow, and a few dozen riders would be lost among them."""


def streets_to_show(city: CityMap) -> CityMap:
    """The roads for cars, or those of them that are nearest to where they are densest."""
    roads = [road for road in city.segments.values() if "car" in road.modes and not road.ferry]
    if not roads:
        raise ValueError("the map has no road for cars")
    [(zone, _)] = Counter(city.zone_of[road.segment] for road in roads).most_common(1)
    middle = city.in_zone(zone)[0]
    roads = nsmallest(MOST_DRAWN, roads, lambda road: city.distance_m(road, middle.x, middle.y))
    lines = {road.segment: city.lines[road.segment] for road in roads if city.lines}
    return CityMap(roads, geographic=city.geographic, lines=lines)


class ClusterOnStreets(Cluster):
    """Its nodes get the map with its lines and signals, which a world's CSV cannot hold."""

    def __init__(self, streets: CityMap, world_dir: Path, out: Path, options: Options) -> None:
        super().__init__(world_dir, out, options)
        self._streets = streets

    def _make_site(self) -> Site:
        vars(self.world)["city"] = self._streets  # in place of the cached property's value
        return super()._make_site()
