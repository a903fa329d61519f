"""How one map's coordinates stand to another's, as after a new origin or a change to degrees.

Ids pair a sample of the roads, and one turn, scale and shift must then fit most of the pairs.
On an even grid, ids that were given afresh fit as well, a block out. Only the outline tells then,
and not even that if the grid may have been cut from further along, or numbered from another side.
"""

from collections.abc import Callable, Iterable, Sequence
from math import inf
from statistics import median
from typing import Final, NamedTuple, TypeAlias

from msgspec.structs import replace

from hivewise.model.citymap import CityMap, Segment, junctions, outline_of

RESURVEY_M: Final = 25
_RESURVEY_SHARE: Final = 0.05
"""How far a new survey may move a road's midpoint or change its length. More would keep
observations on a road that was rebuilt; less would retire roads at every export."""
ROUNDING_M: Final = 2
LEAST_PLACES: Final = 4
"""Fewer roads show nothing of the whole map: they may just have been rebuilt."""
_MISFITS: Final = 4
"""Two projections differ most at the map's edge, by up to so many times the fit's usual error."""
_WARP: Final = 0.004
"""Of the map's size. A fit that is looser than a survey and this may be out by a street."""
_BLOCK_M: Final = 1100

Finder: TypeAlias = Callable[[CityMap, Segment], list[Segment]]
_Pairs: TypeAlias = list[tuple[Segment, Segment]]


class Carry(NamedTuple):
    """Points are complex numbers, so `scale` turns them too."""

    scale: complex = 1
    shift: complex = 0
    is_mirrored: bool = False
    slack_m: float = 0
    """How far off a carried point may be. It is infinite if nothing is known."""

    def __call__(self, road: Segment) -> Segment:
        x, y = self.point(road.x, road.y)
        return replace(road, x=x, y=y)

    def point(self, x: float, y: float) -> tuple[float, float]:
        point = complex(x, -y if self.is_mirrored else y) * self.scale + self.shift
        return point.real, point.imag


STAYS: Final = Carry()
UNKNOWN: Final = Carry(slack_m=inf)


def as_long(length_m: float, other_m: float) -> bool:
    return abs(length_m - other_m) <= max(ROUNDING_M, _RESURVEY_SHARE * length_m)


def reach_of(road: Segment) -> float:
    return max(RESURVEY_M, _RESURVEY_SHARE * road.length_m)


def with_its_id(city: CityMap, road: Segment) -> list[Segment]:
    named = city.segments.get(road.segment)
    return [named] if named and as_long(road.length_m, named.length_m) else []


def with_its_junctions(city: CityMap, road: Segment) -> list[Segment]:
    meeting, ends = city.meeting().get(road.from_node) or (), junctions(road)
    return [s for s in meeting if junctions(s) == ends and as_long(road.length_m, s.length_m)]


def in_its_place(city: CityMap, road: Segment, reach_m: float) -> list[Segment]:
    return [s for s in city.around(road.x, road.y, reach_m) if as_long(road.length_m, s.length_m)]


def apart_m(city: CityMap, road: Segment, other: Segment) -> float:
    return city.distance_m(other, road.x, road.y)


def find_carry(
    sample: Sequence[Segment], roads: Iterable[Segment], city: CityMap, may_stay: bool
) -> Carry:
    """`sample` is some of the `roads`. They `may_stay` unless only one map is in degrees."""
    by_ids = [_pairs(sample, city, find) for find in (with_its_junctions, with_its_id)]
    for pairs in by_ids if may_stay else ():
        stayed = _in_reach(pairs, STAYS, city)
        if 2 * len(stayed) > len(pairs) and len(stayed) >= max(map(len, by_ids)) / 2:
            return _nudge(stayed, city) if _places(stayed) >= LEAST_PLACES else STAYS
    fits = [(carry, pairs) for pairs in by_ids if (carry := _fit(pairs, city)) != UNKNOWN]
    fits = [(carry, pairs) for carry, pairs in fits if 4 * len(pairs) > len(sample)]
    if may_stay:
        there = _pairs(sample, city, lambda city, road: in_its_place(city, road, RESURVEY_M))
        if 2 * len(there) > len(sample) and _places(there) >= LEAST_PLACES:
            fits.insert(0, (_nudge(there, city), there))
    for carry, pairs in fits:
        if _has_outline((carry(road) for road in roads), city, carry.slack_m):
            rivals = [_unturned(carry, roads, city)] + [STAYS] * may_stay
            return UNKNOWN if any(_fits_too(r, carry, pairs, city) for r in rivals) else carry
    # Roads of another length are no rivals to those that have kept theirs.
    least_m = min([_length_error_m(pairs) for _, pairs in fits], default=0)
    fits = [(carry, pairs) for carry, pairs in fits if _length_error_m(pairs) <= 2 * least_m]
    if not fits or any(_differ(fits[0][0], carry, sample) for carry, _ in fits):
        return UNKNOWN
    return UNKNOWN if _fits_a_block_away(*fits[0], city) else fits[0][0]


def told_carry(sample: Sequence[Segment], city: CityMap, find: Finder) -> Carry:
    return _fit(_pairs(sample, city, find), city)


def carry_of(pairs: _Pairs, city: CityMap, geographic: bool) -> Carry:
    """From a few roads of a map that is `geographic` or not, each with the same road of `city`."""
    if geographic != city.geographic or not pairs:
        return STAYS if geographic and city.geographic else _fit(pairs, city)
    moved = Carry(shift=_middle(_point(now) - _point(was) for was, now in pairs))
    # Degrees have no origin to change, so there a small move is the roads' own.
    if abs(moved.shift) <= (RESURVEY_M if geographic else ROUNDING_M):
        moved = STAYS
    misses_m = [apart_m(city, moved(was), now) for was, now in pairs]
    fitted, slack_m = _fit(pairs, city), _MISFITS * median(misses_m)
    if median(misses_m) > RESURVEY_M or slack_m > 2 * fitted.slack_m + _MISFITS * ROUNDING_M:
        return fitted
    # A survey moves each road a little, and the origin with none of them.
    if abs(moved.shift) <= min(slack_m, RESURVEY_M):
        return STAYS
    return moved._replace(slack_m=round(slack_m, 2))


def _nudge(pairs: _Pairs, city: CityMap) -> Carry:
    """Their usual move, as after a small change of origin, unless that would lose any of them."""
    nudge = Carry(shift=_middle(_point(now) - _point(was) for was, now in pairs))
    return nudge if _in_reach(pairs, nudge, city) == pairs else STAYS


def _in_reach(pairs: _Pairs, carry: Carry, city: CityMap) -> _Pairs:
    return [(was, now) for was, now in pairs if apart_m(city, carry(was), now) <= reach_of(was)]


def _pairs(sample: Sequence[Segment], city: CityMap, find: Finder) -> _Pairs:
    found = ((road, find(city, road)) for road in sample)
    return [(road, _nearest_in_length(road, some)) for road, some in found if some]


def _nearest_in_length(road: Segment, others: list[Segment]) -> Segment:
    return min(others, key=lambda other: abs(other.length_m - road.length_m))


def _fit(pairs: _Pairs, city: CityMap) -> Carry:
    """By medians, since some roads were rebuilt, and an export may put a few at 0, 0."""
    points = sorted({(was.x, was.y): _point(now) for was, now in pairs}.items())
    if len(points) < LEAST_PLACES:
        return UNKNOWN
    far_apart, fits = list(zip(points, points[len(points) // 2 :], strict=False)), []
    for north in (1, -1):
        scale = _middle(
            (b - a) / complex(bx - ax, north * (by - ay))
            for ((ax, ay), a), ((bx, by), b) in far_apart
        )
        shift = _middle(now - complex(x, north * y) * scale for (x, y), now in points)
        carry = Carry(scale, shift, north < 0)
        slack_m = _MISFITS * median(apart_m(city, carry(was), now) for was, now in pairs)
        fits.append(carry._replace(slack_m=round(slack_m, 2)))
    best = min(fits, key=lambda carry: carry.slack_m)
    size = median(abs(b - a) for (_, a), (_, b) in far_apart)
    return best if best.slack_m <= RESURVEY_M + _WARP * size else UNKNOWN


def _unturned(carry: Carry, roads: Iterable[Segment], city: CityMap) -> Carry:
    """Lays one map's south-west corner on the other's."""
    was, now = (complex(west.x, south.y) for west, south, *_ in (outline_of(roads), city.outline))
    return Carry(abs(carry.scale), now - was * abs(carry.scale))


def _fits_too(rival: Carry, carry: Carry, pairs: _Pairs, city: CityMap) -> bool:
    """Whether, where the maps overlap, it puts the roads on others that are just as like them."""
    longer_m, away_m = _margins_m(carry, pairs, city)
    slower_s = _MISFITS * median(abs(a.free_flow_s - b.free_flow_s) for a, b in pairs) + 0.01
    west, south, east, north = city.outline
    inside = fitting = 0
    for was, now in pairs:
        road = rival(was)
        fits = any(
            abs(other.length_m - road.length_m) <= longer_m
            and abs(other.free_flow_s - road.free_flow_s) <= slower_s
            and apart_m(city, now, other) > reach_of(road) + away_m
            for other in in_its_place(city, road, 2 * away_m)
        )
        fitting += fits
        inside += fits or (west.x <= road.x <= east.x and south.y <= road.y <= north.y)
    return 3 * fitting > inside  # the map may lack half of the roads


def _margins_m(carry: Carry, pairs: _Pairs, city: CityMap) -> tuple[float, float]:
    """By how much these pairs may differ in length, and in place."""
    away_m = _MISFITS * median(apart_m(city, carry(a), b) for a, b in pairs) + ROUNDING_M
    return _MISFITS * _length_error_m(pairs) + 0.1, away_m


def _fits_a_block_away(carry: Carry, pairs: _Pairs, city: CityMap) -> bool:
    roads = [carry(was) for was, _ in pairs]
    longer_m, away_m = _margins_m(carry, pairs, city)

    def like(road: Segment, reach_m: float) -> list[Segment]:
        found = in_its_place(city, road, reach_m)
        return [other for other in found if abs(other.length_m - road.length_m) <= longer_m]

    for road in roads[:: len(roads) // 3]:
        for other in like(road, _BLOCK_M + road.length_m):
            if apart_m(city, road, other) > reach_of(road) + away_m:
                block = Carry(shift=_point(other) - _point(road))
                if 2 * sum(bool(like(block(each), 2 * away_m)) for each in roads) > len(roads):
                    return True
    return False


def _has_outline(roads: Iterable[Segment], city: CityMap, slack_m: float) -> bool:
    sides = zip(outline_of(roads), city.outline, "xyxy", strict=True)
    return all(abs(getattr(a, n) - getattr(b, n)) <= RESURVEY_M + slack_m for a, b, n in sides)


def _differ(carry: Carry, other: Carry, sample: Sequence[Segment]) -> bool:
    gap = median(abs(_point(carry(road)) - _point(other(road))) for road in sample)
    return gap > RESURVEY_M + carry.slack_m + other.slack_m


def _length_error_m(pairs: _Pairs) -> float:
    return median(abs(was.length_m - now.length_m) for was, now in pairs)


def _places(pairs: _Pairs) -> int:
    return len({_point(was) for was, _ in pairs})


def _point(road: Segment) -> complex:
    return complex(road.x, road.y)


def _middle(points: Iterable[complex]) -> complex:
    listed = list(points)
    return complex(median(p.real for p in listed), median(p.imag for p in listed))
