"""Which roads the rider's controls withhold, on one map."""

from collections.abc import Container, Sequence
from typing import Literal

from msgspec.structs import replace

from hivewise.model.areas import Area, Landmarks
from hivewise.model.citymap import CityMap, Segment
from hivewise.node.ids import AppIds
from hivewise.node.store.roads import Roads
from hivewise.node.store.wishes import Wishes


class PrivateRoads:
    def __init__(self, ids: AppIds, wishes: Wishes) -> None:
        """Nothing is shared while the map may put an area over other roads than were meant."""
        city, drawn_on = ids.city, ids.drawn_on
        moved = {marks.area for marks in wishes.landmarks if not marks.stand(drawn_on)}
        self._on_map, self.shares = city.segments, wishes.share
        self._areas, self._inside = wishes.areas, set[int]()
        self.warnings: list[str] = []
        for area in wishes.areas:
            if area in moved or not area.fits(drawn_on):
                self.shares = False
                self.warnings.append(
                    f"nothing is shared, as this map cannot place the private area {area}: its"
                    " roads have moved or gone. Remove it, and add it as this map places them"
                )
            elif inside := area.segments(drawn_on):
                self._inside |= ids.meant_by(inside)
            else:
                self.warnings.append(
                    f"the private area {area} hides no road; remove it, and add it as the map"
                    " places roads"
                )
        # What was driven on a private road also counts for its successors, wherever they lie.
        for id, was in city.retired.items() if self._areas and drawn_on is city else ():
            if self._reach(was.road, city.geographic):
                self._inside.update(heir.segment for heir in city.successors(id))

    def cover_successors(self, roads: Roads) -> None:
        """Those that only the store knows of, as it compared its roads with a plain CSV."""
        for key, row in roads.described().items() if self._areas else ():
            if row and roads.now(key) is None and self._reach(row.seen.road, row.seen.geographic):
                self._inside.update(roads.counts_for(key))

    def _reach(self, road: Segment, geographic: bool) -> bool:
        return any(area.reaches(road, geographic) for area in self._areas)

    def __call__(self, segment: int) -> bool:
        """A road that has left the map is withheld too, as it has no zone."""
        return not self.shares or segment in self._inside or segment not in self._on_map

    def why(
        self, segment: int, ends: Container[int]
    ) -> Literal["private_area", "trip_end", "not_sharing"]:
        if segment in self._inside:
            return "private_area"
        return "trip_end" if segment in ends else "not_sharing"


def with_areas(
    wishes: Wishes, areas: Sequence[Area], city: CityMap, former: Sequence[Segment] | None = None
) -> Wishes:
    """An area that is sent again keeps its landmarks, or any edit would accept one that moved."""
    known = {marks.area: marks for marks in wishes.landmarks}
    landmarks = (known.get(area) or Landmarks.of(area, city, former) for area in areas)
    return replace(wishes, areas=tuple(areas), landmarks=tuple(landmarks))
