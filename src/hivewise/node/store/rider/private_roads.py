"""Which roads the rider's controls withhold, on one map."""

from collections.abc import Container, Sequence
from typing import Literal

from msgspec.structs import replace

from hivewise.model.areas import Area
from hivewise.model.citymap import Segment
from hivewise.node.areas import Circle, PlacedArea, landmarks_of, stands
from hivewise.node.ids import AppIds
from hivewise.node.store.rider.settings import Wishes
from hivewise.node.store.rows.roads import Roads


class PrivateRoads:
    def __init__(self, ids: AppIds, wishes: Wishes, has_rider: bool) -> None:
        """Nothing is shared while the map may put an area over other roads than were meant.

        If the device `has_rider`, an area's centre is a secret too.
        """
        self._on_map, self.shares = ids.city.segments, wishes.share
        self._areas, self._inside = list[Circle](), set[int]()
        self.warnings: list[str] = []
        moved = {marks.area for marks in wishes.landmarks if not stands(marks, ids)}
        for area in wishes.areas:
            if area in moved or not area.fits(ids.drawn_on):
                self.shares = False
                self.warnings.append(
                    f"nothing is shared, as this map cannot place the private area {area}: its"
                    " roads have moved or gone. Remove it, and add it as this map places them"
                )
                continue
            place = PlacedArea(area.blurred() if has_rider else area, ids)
            self._areas.append(place.circle)
            self._inside |= place.roads_to_hide()
            if not (area.segments(ids.drawn_on) or PlacedArea(area, ids).roads_to_hide()):
                self.warnings.append(
                    f"the private area {area} hides no road; remove it, and add it as the map"
                    " places roads"
                )
        self._placed_by = None if all(place.is_placed for place in self._areas) else ids
        """If only the apps' map can place the areas, any road that it lacks may lie in one."""
        # What was driven on a private road also counts for its successors, wherever they lie.
        for id, was in ids.city.retired.items() if self._areas else ():
            if self._reach(was.road):
                self._inside.update(heir.segment for heir in ids.city.successors(id))

    def cover_successors(self, roads: Roads) -> None:
        """Those that only the store knows of, as it compared its roads with a plain CSV."""
        for key, row in roads.described().items() if self._areas else ():
            if row and roads.now(key) is None and self._reach(row.seen.road):
                self._inside.update(roads.counts_for(key))

    @property
    def inside(self) -> frozenset[int]:
        """The roads that may reach into an area."""
        return frozenset(self._inside)

    def _reach(self, road: Segment) -> bool:
        return any(place.may_reach(road) for place in self._areas)

    def _is_inside(self, segment: int) -> bool:
        if (ids := self._placed_by) and ids.own(segment) not in ids.map.segments:
            return True
        return segment in self._inside

    def __call__(self, segment: int) -> bool:
        """A road that has left the map is withheld too, as it has no zone."""
        return not self.shares or segment not in self._on_map or self._is_inside(segment)

    def why(
        self, segment: int, ends: Container[int]
    ) -> Literal["private_area", "trip_end", "not_sharing"]:
        if self._is_inside(segment):
            return "private_area"
        return "trip_end" if segment in ends else "not_sharing"


def with_areas(
    wishes: Wishes, areas: Sequence[Area], ids: AppIds, former: Sequence[Segment] | None = None
) -> Wishes:
    """An area that is sent again keeps its landmarks, or any edit would accept one that moved."""
    known = {marks.area: marks for marks in wishes.landmarks}
    landmarks = (known.get(area) or landmarks_of(area, ids, former) for area in areas)
    return replace(wishes, areas=tuple(areas), landmarks=tuple(landmarks))
