"""Which segment of a new map is a road of an earlier one.

A road keeps its place and its length, and also its id or its junctions. Place alone is not enough:
a street's two directions share it, and on a grid a new origin puts other roads there.
Ids alone are not enough either, so the roads at its ends have the last word on its direction.

A map with a new origin, or in degrees, seems to have moved every road. A sample of the last map,
its landmarks, tells that case from a road that did move, and gives the new coordinates.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from functools import cached_property
from itertools import combinations, islice
from math import hypot, inf
from statistics import median
from typing import Final, NamedTuple, TypeAlias, TypeVar

from msgspec.structs import replace

from hivewise.model.citymap import CORNERS, CityMap, Segment, distance_m, farthest, junctions

# How far a new survey may move a road's midpoint or change its length, for it to be the same road.
# More would keep trips on a road that was rebuilt; less would set them aside at every export.
_RESURVEY_M: Final = 25
_RESURVEY_SHARE: Final = 0.05
_ROUNDING_M: Final = 2
_WHOLE_METRES_M: Final = 0.5
"""What rounding alone may do to a length."""
_CLEARLY: Final = 8
"""A segment that fits a road's twin so many times better is that twin, whatever its id.
Less would set trips aside when just these two roads are surveyed again."""
_NEXT_ROAD_M: Final = 500
_ADJOINS_M: Final = 50
"""A new survey may move two midpoints by half of this each."""
_LANDMARKS: Final = 32
MOST_TWINS: Final = 3
_LOOKED_FOR: Final = 8
"""Landmarks that a fit has missed, round each of which a better fit is sought."""
_LEAST_LENGTHS: Final = 8
"""Different lengths among the landmarks. On an even grid, new ids look just like a new origin."""
_MISFITS: Final = 4
"""Two projections differ most at the map's edge, by up to so many times the fit's usual error."""
_STRAY_M: Final = 5000
_STRAY_TIMES: Final = 20
"""A landmark that misses by that far, and by so many times the usual error, has no say in a fit."""

_Item = TypeVar("_Item")
_Pair: TypeAlias = tuple[complex, complex]
"""A landmark's midpoint on the last map, and on the new one."""
Way: TypeAlias = tuple[float, float] | None
Twin: TypeAlias = tuple[float, float, float]
"""Another road between the same junctions: how much further east and north, and how much longer."""


class Place(NamedTuple):
    """A road as one map had it."""

    geographic: bool
    road: Segment
    slack_m: float = 0.0
    """How far off its midpoint may be, if that was carried over from other coordinates."""
    ways: tuple[Way, Way] = (None, None)
    """From its midpoint to that of a road at its start, and at its end. They show its direction."""
    is_alone: bool = False
    """Whether it is known that no other road led from its first junction to its second."""
    twins: tuple[Twin, ...] = ()
    """Those that are known to have done so, such as a service road."""

    @classmethod
    def of(cls, city: CityMap, road: Segment) -> "Place":
        before, after = (_way(road, city.adjoining(road, end)) for end in junctions(road))
        joining = [s for s in city.meeting()[road.from_node] if junctions(s) == junctions(road)]
        twins = sorted(
            [_from(road, s) for s in set(joining) - {road}], key=lambda t: (hypot(*t), t)
        )
        return cls(
            city.geographic, road, 0.0, (before, after), len(joining) == 1, (*twins[:MOST_TWINS],)
        )

    def shifted(self, by: complex) -> "Place":
        road = self.road
        return self._replace(road=replace(road, x=road.x + by.real, y=road.y + by.imag))

    def away_m(self, segment: Segment) -> float:
        away_m = distance_m(segment, self.road.x, self.road.y, self.geographic)
        return max(0.0, away_m - self.slack_m)

    @property
    def reach_m(self) -> float:
        return max(_RESURVEY_M, _RESURVEY_SHARE * self.road.length_m)

    def resembles(self, segment: Segment) -> bool:
        return as_long(segment, self.road) and self.away_m(segment) <= self.reach_m

    def misfit(self, segment: Segment, twin: Twin = (0, 0, 0)) -> float:
        """How far a segment is from this road, or from a twin of it, in place and length."""
        east, north, longer_m = (
            a - b for a, b in zip(_from(self.road, segment), twin, strict=True)
        )
        return max(0.0, hypot(east, north) - self.slack_m) + abs(longer_m)

    def twins_misfit(self, segment: Segment) -> float:
        return min([self.misfit(segment, twin) for twin in self.twins], default=inf)

    def is_copied_by(self, segment: Segment) -> bool:
        return _equally_long(segment, self.road) and self.away_m(segment) <= _ROUNDING_M


class MapChange:
    def __init__(
        self, city: CityMap, landmarks: Sequence[Place] = (), others: Sequence[Place] = ()
    ) -> None:
        """`others` are landmarks that this map may simply lack. They can only raise a doubt."""
        self._city, self._landmarks = city, landmarks
        pairs = self._paired()
        moved = [(mark, now) for mark, now in pairs if not self._is_at(mark, now, exactly=True)]
        self._carry: Callable[[complex], complex] | None = None
        self._slack_m = 0.0
        if 2 * len(moved) > len(landmarks) and len(moved) > sum(map(self._has_copy, landmarks)):
            self._fit(moved)
        lengths = {round(mark.road.length_m) for mark, _ in moved}
        if 1 < sum(_equally_long(now, mark.road) for mark, now in moved) == len(landmarks):
            # A store may know only a few roads. If all moved, the map shows whether it is a grid.
            lengths = city.index.lengths
        is_fitted = self._carry is not None
        self.is_in_doubt = is_fitted and self._ids_may_have_shifted(moved, others)
        """Whether the roads seem to have moved, but something speaks against that move."""
        self.is_redrawn = is_fitted and len(lengths) >= _LEAST_LENGTHS and not self.is_in_doubt
        """Whether it is certain that the coordinates changed, and not the roads or their ids."""

    def _paired(self) -> list[tuple[Place, Segment]]:
        """The landmarks that ids can find, wherever they lie."""
        marks, roads = self._landmarks, self._city.segments
        pairs = [(mark, now) for mark in marks if (now := self._by_ids(mark.road))]
        # Its junctions' ids may have gone to another road, while it kept its own and its place.
        pairs = [
            (m, now) for m, now in pairs if now.segment == m.road.segment or not self._is_named(m)
        ]
        if 2 * max(len(pairs), sum(map(self.has_alike, marks))) > len(marks):
            return pairs
        # The junctions may have new ids. The roads' own are believed if all have moved as one.
        named = [(mark, roads[mark.road.segment]) for mark in marks if mark.road.segment in roads]
        named = [(mark, now) for mark, now in named if _equally_long(now, mark.road)]
        is_close = len(named) >= _LEAST_LENGTHS and _best_fit(named)[1] * _MISFITS <= _RESURVEY_M
        return named if is_close else pairs

    def _ids_may_have_shifted(
        self, moved: list[tuple[Place, Segment]], others: Sequence[Place]
    ) -> bool:
        """On a grid the next street is alike, so the fit may be out by a block."""
        if 2 * sum(self._has_rival(self.carried(m), now) for m, now in moved) > len(moved):
            return True  # the fit is too loose to tell one street from the next
        left = [(m, now) for m, now in moved if not self._is_at(m, now) and self._has_rival(m, now)]
        carried = [self.carried(mark) for mark in (*self._landmarks, *others)]
        if 2 * len(left) > len(moved):
            is_surveyed = any(now.length_m != mark.road.length_m for mark, now in left)
            return is_surveyed or not self._has_outline(carried)
        missed = [place for place in carried if not self.has_alike(place)]
        if not missed or self._has_outline(carried):
            return False
        blocks = {
            point_of(segment) - point_of(place.road)
            for place in missed[:_LOOKED_FOR]
            for segment in self._near(place, _NEXT_ROAD_M / 2)
            if as_long(segment, place.road)
        }
        # A map may simply lack the others, so a rival must also do as well by the shared ones.
        shared = carried[: len(self._landmarks)]
        tests = [(sum(not self.has_alike(p) for p in some), some) for some in (carried, shared)]
        return any(all(self._misses_at_most(*test, block) for test in tests) for block in blocks)

    def _has_outline(self, places: list[Place]) -> bool:
        """Whether they reach as far as the map towards each corner, and no further."""
        roads, own = [place.road for place in places], self._city.index.corners
        gaps = (_extent(roads, way) - _extent(own, way) for way in CORNERS)
        return all(abs(gap) <= _RESURVEY_M + self._slack_m for gap in gaps)

    def _has_rival(self, place: Place, now: Segment) -> bool:
        """Whether a road at that place, away from the one that ids found, fits its length too."""
        alike = self._alike(place)
        if now.length_m == place.road.length_m:
            if place.slack_m > _NEXT_ROAD_M:  # much of the map may be in its reach
                alike = (
                    s for s in self._city.index.of_length(now.length_m) if self._is_at(place, s)
                )
            alike = (s for s in alike if s.length_m == now.length_m)
        return any(self._city.distance_m(s, now.x, now.y) > place.reach_m for s in alike)

    def _misses_at_most(self, most: int, places: list[Place], shift: complex) -> bool:
        missed = (place for place in places if not self.has_alike(place.shifted(shift)))
        return next(islice(missed, most, None), None) is None

    def carried(self, place: Place) -> Place:
        """A place on the last map, in the coordinates that this one most likely has."""
        if (carry := self._carry) is None:
            return place
        was = point_of(place.road)
        point = carry(was)
        turned = (None if way is None else carry(was + complex(*way)) - point for way in place.ways)
        before, after = (None if way is None else (way.real, way.imag) for way in turned)
        road = replace(place.road, x=point.real, y=point.imag)
        slack_m = place.slack_m + self._slack_m
        beside = [(carry(was + complex(x, y)) - point, more) for x, y, more in place.twins]
        twins = tuple((way.real, way.imag, longer_m) for way, longer_m in beside)
        return Place(self._city.geographic, road, slack_m, (before, after), place.is_alone, twins)

    @cached_property
    def is_placed(self) -> bool:
        """Whether anything shows how this map's coordinates stand to the last one's."""
        marks = self._landmarks
        if self.is_in_doubt:
            return False
        if self._carry is not None or not marks or any(map(self.has_in_place, marks)):
            return True
        return self._mostly(self.has_alike)

    def has_in_place(self, place: Place) -> bool:
        """Whether the road or one like it is there, under its id or between its junctions."""
        return self._is_named(place) or self._is_joined(place)

    def unchanged(self, place: Place) -> Segment | None:
        """The segment that is this road in every way, as on a map that is put back."""
        named = self._city.segments.get(place.road.segment)
        if named is None or junctions(named) != junctions(place.road):
            return None
        is_copy = self._is_at(place, named) and place.is_copied_by(named)
        return named if is_copy and self.facing(place, named) is named else None

    def has_alike(self, place: Place) -> bool:
        return any(self._alike(place))

    def find(self, place: Place, *, exactly: bool = False) -> Segment | None:
        """This map's segment for a road in its coordinates, or None if it is gone or in doubt.

        `exactly` is for a road whose ids are too old to bear out one that is merely like it.
        """
        if not self._renumbers_roads and (same := self.unchanged(place)):
            return same
        found = self._suggested(place, exactly)
        return found and self.facing(place, found)

    def facing(self, place: Place, found: Segment) -> Segment | None:
        """That segment, or its street's other direction if the roads at its ends say so.

        None if it is clearly another of the roads between its junctions. If one of those has gone,
        it need only be more like another.
        """
        faced = self._faced(place, found)
        if faced is None or not place.twins:
            return faced
        if self._left(place, faced) > len(place.twins):
            return None if any(self._is_twin(place, faced, t) for t in place.twins) else faced
        own, other = place.misfit(faced), place.twins_misfit(faced)
        is_named = faced.segment == place.road.segment  # a loop's directions differ in nothing else
        return faced if own < other or (own == other and is_named) else None

    def _is_twin(self, place: Place, found: Segment, twin: Twin) -> bool:
        """Whether it is clearly that twin of the road, and no other segment can be."""
        own, other = place.misfit(found), place.misfit(found, twin)
        if own <= _CLEARLY * other + _WHOLE_METRES_M or own <= 2 * self._usual_misfit_m:
            return False
        # The twin may have stayed where it was, or all have moved along with the road.
        rest, there = (
            [s for s in self._joining(found) if s != found],
            Place(place.geographic, found),
        )
        stayed = min([place.misfit(s, twin) for s in rest], default=inf)
        moved = max([min([there.misfit(s, t) for s in rest], default=inf) for t in place.twins])
        return min(stayed, moved) > other + min(_ROUNDING_M, own / 2)

    def _left(self, place: Place, found: Segment) -> int:
        """How many segments between its junctions may be this road or a twin of it."""
        misfits = (min(place.misfit(s), place.twins_misfit(s)) for s in self._joining(found))
        return sum(misfit <= 2 * place.reach_m for misfit in misfits)

    def _faced(self, place: Place, found: Segment) -> Segment | None:
        if self.runs_like(place, found) >= 0:
            return found
        turned = replace(found, from_node=found.to_node, to_node=found.from_node)
        if self.runs_like(place, turned) <= 0:  # its two ends disagree, so all its ids must agree
            is_named = found.segment == place.road.segment
            return found if is_named and junctions(found) == junctions(place.road) else None
        back = [s for s in self._joining(turned) if self._is_at(place, s)]
        return back[0] if len(back) == 1 else None

    def runs_like(self, place: Place, own: Segment) -> int:
        """1 if the roads at its ends show the same direction, -1 if the other, and else 0."""
        if not any(place.ways):
            return 0
        adjoining = [self._city.adjoining(own, end) for end in junctions(own)]
        ways = [[point_of(s) - point_of(own) for s in roads] for roads in adjoining]
        moved = point_of(own) - point_of(place.road)
        noise_m = _ROUNDING_M + min(_RESURVEY_M, 2 * max(abs(moved), self._usual_move_m))
        # Like roads at its two ends, as of a dual carriageway, lie its own length apart.
        reach_m = min(_ADJOINS_M, max(own.length_m / 3, 2))
        close, loose = [0], 0
        for offset, ends in zip(place.ways, (ways, ways[::-1]), strict=True):
            way = 0 if offset is None else complex(*offset)
            # The road at that end may have moved with this one, or stayed.
            gaps = [[abs(way - by - one) for one in end for by in (0, moved)] for end in ends]
            same, other = (min(end, default=inf) for end in gaps)
            near, far = sorted((same, other))
            if near < min(abs(way) / 2, reach_m, far / 2) and far > noise_m:
                loose += (vote := 1 if same < other else -1)
                close += [vote] * (near <= noise_m)
        # A road that is gone may have lain near any other, so one loose match shows nothing.
        return min(close) or max(close) or int(loose / 2)

    @cached_property
    def _usual_move_m(self) -> float:
        """Three in four landmarks have a like road within this of where they were, or inf."""
        return self._usual(lambda place, s: abs(point_of(s) - point_of(place.road)))

    @cached_property
    def _usual_misfit_m(self) -> float:
        """Likewise, in place and length together."""
        return self._usual(Place.misfit)

    def _usual(self, gap: Callable[[Place, Segment], float]) -> float:
        places = filter(self.has_alike, map(self.carried, self._landmarks))
        close = [place._replace(slack_m=0.0) for place in places]
        gaps = [[gap(p, s) for s in self.alike(p)] for p in close]
        moves = sorted([min(found, default=inf) for found in gaps])
        return moves[3 * len(moves) // 4] if moves else 0.0

    def _suggested(self, place: Place, exactly: bool) -> Segment | None:
        """By ids, place and length."""
        road = place.road
        named = self._city.segments.get(road.segment)
        if named is not None and not self._is_at(place, named):
            named = None
        alike = self.alike(place)
        copies = [s for s in alike if place.is_copied_by(s)]
        # A new id is believed only for a copy, as a service road runs beside a main one.
        joined = [s for s in copies if junctions(s) == junctions(road)]
        # A survey may put one of two such roads where the other was, or give it that one's length.
        is_chance = sum(s in alike for s in self._joining(road)) > 1 and self._is_surveyed
        if joined and not (self.renames_junctions or is_chance):
            exact = [s for s in joined if (s.x, s.y, s.length_m) == (road.x, road.y, road.length_m)]
            if named and named not in joined and self._has_moved_off(place, named, joined):
                return named
            return (exact or joined)[0] if len(exact or joined) == 1 else None
        turned = road.to_node, road.from_node
        if named is None or self._renumbers_roads:
            return None if exactly else self._alone_between(place, alike)
        is_traded = junctions(named) == turned and self.runs_like(place, named) > 0
        if junctions(named) == junctions(road) or is_traded:
            # It was surveyed again, unless all ids have shifted and the road is still there.
            is_there = any(junctions(s) != turned for s in copies) and not self.keeps_ids
            return None if exactly or is_there or self.renames_junctions else named
        if junctions(named) == turned:
            return None
        # With new junctions, only the id tells it from the other direction or carriageway.
        if not copies and not exactly and self.renames_junctions and self.keeps_ids:
            copies = alike
        if self.runs_like(place, named) > 0:
            copies = [s for s in copies if junctions(s) != junctions(named)[::-1]]
        return named if copies == [named] else None

    def _has_moved_off(self, place: Place, named: Segment, copies: list[Segment]) -> bool:
        """Whether a road kept its ids, and one beside it has merely moved to where it was."""
        if junctions(named) != junctions(place.road) or self._renumbers_roads:
            return False
        own_m, *others_m = (abs(s.length_m - place.road.length_m) for s in (named, *copies))
        if self._left(place, named) == 1 + len(place.twins):
            return place.misfit(named) < place.twins_misfit(named)
        return own_m < min(others_m)

    def _alone_between(self, place: Place, alike: list[Segment]) -> Segment | None:
        """After new ids and a survey at once. With no road beside it, none can be taken for it."""
        joining = self._joining(place.road)
        if not place.is_alone or len(joining) != 1 or joining[0] not in alike:
            return None
        rivals = [s for s in alike if set(junctions(s)) != set(junctions(place.road))]
        is_nearest = all(place.away_m(s) > place.away_m(joining[0]) for s in rivals)
        is_anew = (self._renumbers_roads or self._is_surveyed) and not self.renames_junctions
        return joining[0] if is_nearest and is_anew else None

    def bears_out(self, place: Place, segment: int) -> Segment | None:
        """A segment that was once taken for this road, if nothing on the map speaks against it."""
        named = self._city.segments.get(segment)
        if named is None or self.alike(place) != [named]:
            return None
        near = self._near(place, place.road.length_m + _NEXT_ROAD_M)
        ends = set(junctions(place.road))
        return named if all(ends.isdisjoint(junctions(s)) for s in near) else None

    def by_neighbours(self, places: Iterable[Place]) -> dict[Place, Segment]:
        """For roads that have kept neither id nor junctions. The next road shows the direction."""
        lengths = {round(mark.road.length_m) for mark in self._landmarks if self._has_copy(mark)}
        if len(lengths) < _LEAST_LENGTHS or not self._mostly(self._has_copy):
            return {}
        alike = {place: self.alike(place) for place in places}
        copies = {p: s[0] for p, s in alike.items() if len(s) == 1 and p.is_copied_by(s[0])}
        arriving = {(p.road.to_node, s.to_node) for p, s in copies.items()}
        through = arriving & {(p.road.from_node, s.from_node) for p, s in copies.items()}
        return {
            place: segment
            for place, segment in copies.items()
            if not through.isdisjoint(zip(junctions(place.road), junctions(segment), strict=True))
        }

    @cached_property
    def renames_junctions(self) -> bool:
        """Whether most roads are still there, but between junctions of other ids."""
        return self._mostly(lambda mark: self.has_alike(mark) and not self._is_joined(mark))

    @cached_property
    def keeps_ids(self) -> bool:
        return self._mostly(self._is_named) and not self._renumbers_roads

    @cached_property
    def _renumbers_roads(self) -> bool:
        """Whether most roads are still between their junctions, but under other ids."""

        def has_new_id(mark: Place) -> bool:
            ids = [s.segment for s in self._joining(mark.road) if self._is_at(mark, s)]
            return bool(ids) and mark.road.segment not in ids

        return self._mostly(has_new_id)

    @cached_property
    def _is_surveyed(self) -> bool:
        """Whether most of the roads that are still between their junctions were measured again."""

        def is_as_it_was(mark: Place) -> bool:
            copies = filter(mark.is_copied_by, self._joining(mark.road))
            return any(abs(s.length_m - mark.road.length_m) <= _WHOLE_METRES_M for s in copies)

        joined = list(filter(self._is_joined, map(self.carried, self._landmarks)))
        return 2 * sum(map(is_as_it_was, joined)) < len(joined)

    def _mostly(self, holds: Callable[[Place], bool]) -> bool:
        return 2 * sum(holds(self.carried(mark)) for mark in self._landmarks) > len(self._landmarks)

    def _is_named(self, place: Place) -> bool:
        named = self._city.segments.get(place.road.segment)
        return named is not None and self._is_at(place, named)

    def _is_joined(self, place: Place) -> bool:
        return any(self._is_at(place, segment) for segment in self._joining(place.road))

    def _fit(self, moved: list[tuple[Place, Segment]]) -> None:
        """A new survey moves most roads too, but each a little and in its own way."""
        pairs = [(point_of(mark.road), point_of(now)) for mark, now in moved]
        carry, error = _best_fit(moved)
        far = sum(not self._is_at(mark, now) for mark, now in moved)
        if 2 * far > len(moved) or _MISFITS * error < median(abs(new - old) for old, new in pairs):
            self._carry, self._slack_m = carry, _MISFITS * error

    def _by_ids(self, road: Segment) -> Segment | None:
        """The segment with this road's junctions and length, wherever it lies."""
        named = self._city.segments.get(road.segment)
        if named is not None and junctions(named) == junctions(road) and as_long(named, road):
            return named
        found = [s for s in self._joining(road) if _equally_long(s, road)]
        return found[0] if len(found) == 1 else None

    def _is_at(self, place: Place, segment: Segment, *, exactly: bool = False) -> bool:
        if place.geographic != self._city.geographic:
            return False
        return place.away_m(segment) <= _ROUNDING_M if exactly else place.resembles(segment)

    def _has_copy(self, place: Place) -> bool:
        return any(map(place.is_copied_by, self.alike(place)))

    def alike(self, place: Place) -> list[Segment]:
        return list(self._alike(place))

    def _alike(self, place: Place) -> Iterator[Segment]:
        return (s for s in self._near(place, place.reach_m) if self._is_at(place, s))

    def lying_at(self, place: Place) -> list[Segment]:
        """Whatever their lengths."""
        near = self._near(place, place.reach_m) if place.geographic == self._city.geographic else []
        return [s for s in near if place.away_m(s) <= place.reach_m]

    def _near(self, place: Place, reach_m: float) -> Iterable[Segment]:
        """All within that distance, and some more."""
        road = place.road
        unit_m = distance_m(road, road.x + 1, road.y, place.geographic) or 1.0
        return self._city.index.around(road.x, road.y, 2 * (reach_m + place.slack_m) / unit_m)

    def _joining(self, road: Segment) -> list[Segment]:
        meeting, ends = self._city.meeting().get(road.from_node, []), junctions(road)
        found = [s for s in meeting if (s.from_node, s.to_node) == ends]
        return found[::2] if road.from_node == road.to_node else found  # a loop meets it twice


_TURNS: Final[tuple[Callable[[complex], complex], ...]] = (complex, complex.conjugate)
"""A map may also be mirrored, if its axes are swapped."""


def landmarks_of(places: Collection[_Item]) -> list[_Item]:
    return list(islice(places, 0, None, max(1, len(places) // _LANDMARKS)))


def sample_of(city: CityMap, most: int = 2 * _LANDMARKS) -> list[Segment]:
    """Its landmarks. They include its corners, which alone show that an even grid has moved."""
    return list(dict.fromkeys([*city.index.corners, *landmarks_of(city.segments.values())]))[:most]


def _extent(roads: Iterable[Segment], way: complex) -> float:
    return (point_of(farthest(roads, way)) * way.conjugate()).real / abs(way)


def _from(road: Segment, other: Segment) -> Twin:
    return other.x - road.x, other.y - road.y, other.length_m - road.length_m


def _way(road: Segment, adjoining: list[Segment]) -> Way:
    way = point_of(adjoining[0]) - point_of(road) if adjoining else 0
    return (round(way.real), round(way.imag)) if way else None


def as_long(segment: Segment, road: Segment, surveys: int = 1) -> bool:
    longer_m = abs(segment.length_m - road.length_m)
    return longer_m <= surveys * max(_ROUNDING_M, _RESURVEY_SHARE * road.length_m)


def _equally_long(segment: Segment, road: Segment) -> bool:
    return abs(segment.length_m - road.length_m) <= _ROUNDING_M


def point_of(road: Segment) -> complex:
    return complex(road.x, road.y)


def _best_fit(moved: list[tuple[Place, Segment]]) -> tuple[Callable[[complex], complex], float]:
    pairs = [(point_of(mark.road), point_of(now)) for mark, now in moved]
    return min((_fitted(pairs, turn) for turn in _TURNS), key=lambda fit: fit[1])


def _without_strays(pairs: list[_Pair]) -> list[_Pair]:
    """A road far outside the town would pull a least-squares fit onto itself. Medians resist it."""
    scales = [(b[1] - a[1]) / (b[0] - a[0]) for a, b in combinations(pairs, 2) if a[0] != b[0]]
    scale = _median_of(scales or [1])
    shift = _median_of([new - scale * old for old, new in pairs])
    errors = [abs(new - shift - scale * old) for old, new in pairs]
    most = max(_STRAY_M, _STRAY_TIMES * median(errors))
    return [pair for pair, error in zip(pairs, errors, strict=True) if not error > most]


def _median_of(points: Sequence[complex]) -> complex:
    return complex(median([p.real for p in points]), median([p.imag for p in points]))


def _fitted(
    pairs: list[_Pair], turn: Callable[[complex], complex]
) -> tuple[Callable[[complex], complex], float]:
    """The shift, rotation and scale that carry old to new, and the largest error that is left.

    The worst quarter are dropped one by one, since some landmarks may really have moved.
    """
    kept = _without_strays([(turn(old), new) for old, new in pairs])
    while True:
        old_mean, new_mean = (sum(side) / len(kept) for side in zip(*kept, strict=True))
        spread = sum(abs(old - old_mean) ** 2 for old, _ in kept)
        product = sum((new - new_mean) * (old - old_mean).conjugate() for old, new in kept)
        scale = product / spread if spread else 1
        errors = [abs(new - new_mean - scale * (old - old_mean)) for old, new in kept]
        if 4 * (len(kept) - 1) < 3 * len(pairs):
            return (lambda point: new_mean + scale * (turn(point) - old_mean)), max(errors)  # noqa: B023
        del kept[errors.index(max(errors))]
