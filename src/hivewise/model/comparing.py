"""Which road of a map is a road of another: the only place where that is worked out.

It is strict, since a wrong road gives wrong times with no label, while a doubt costs the operator
one line of a review file. A road is kept as one that has its place and its length, if:

1. the roads at its ends do not lead to other junctions;
2. ids bear it out. A road that was redrawn must have each kind of id that most of the map has
   kept, its own or its junctions'. For an exact copy either will do, or a road at one end;
3. that pair beats every other in which either of the two stands, as with a service road.

journal/comparing-maps.md has the rules that were tried, and their figures.
"""

from collections import Counter
from collections.abc import Collection, Iterable
from itertools import islice
from typing import Final, Literal, NamedTuple, TypeAlias

from hivewise.model.carrying import (
    LEAST_PLACES,
    ROUNDING_M,
    STAYS,
    UNKNOWN,
    Carry,
    Finder,
    apart_m,
    find_carry,
    in_its_place,
    reach_of,
    told_carry,
    with_its_id,
    with_its_junctions,
)
from hivewise.model.citymap import CityMap, Segment, Successor, junctions
from hivewise.model.succession import find_successors

Same: TypeAlias = Literal["ids", "junctions"]

_FINDERS: Final[dict[Same, Finder]] = {"ids": with_its_id, "junctions": with_its_junctions}
_SAMPLE: Final = 64
_WHOLE_METRES_M: Final = 0.5
"""What rounding alone may do to a length."""


class Comparison(NamedTuple):
    """By the ids of the roads that were compared. A road that is in none of these is gone."""

    kept: dict[int, int]
    """It may be as a road that the map has retired."""
    successors: dict[int, tuple[Successor, ...]]
    doubts: dict[int, tuple[int, ...]]
    """With the roads of the map that it may be."""
    carry: Carry | None = STAYS
    """Puts one of those roads in the map's coordinates. None if nothing shows how."""


class _Pair(NamedTuple):
    """A road, and one of the map that it may be."""

    was: Segment
    now: Segment
    own_ends: int
    has_id: bool
    """Each is 0 for a kind of id that most of the map has not kept."""
    away_m: float
    longer_m: float

    @property
    def is_copy(self) -> bool:
        return self.away_m <= ROUNDING_M and self.longer_m <= _WHOLE_METRES_M

    @property
    def is_exact(self) -> bool:
        return not (self.away_m or self.longer_m)


def compare(
    roads: Iterable[Segment], city: CityMap, *, geographic: bool, same: Same | None = None
) -> Comparison:
    """`roads` are all of one other map, or some of it with the `witnesses` of each.

    `geographic` is of that map. `same` is the operator's word for which ids the two share.
    """
    roads = roads if isinstance(roads, Collection) else list(roads)
    if not (roads and city.segments):
        return Comparison({}, {}, {}, None)
    sample = list(islice(roads, 0, None, len(roads) // _SAMPLE | 1))
    if same:
        carry = told_carry(sample, city, _FINDERS[same])
    else:
        carry = find_carry(sample, roads, city, geographic == city.geographic)
    comparing = _Comparing(city, carry, same, sample)
    kept = _unchanged(roads, city, same) if geographic == city.geographic else {}
    unsure = _unsure(roads, kept)
    found = comparing.judge(unsure, _round_about(unsure, roads), kept)
    return found._replace(carry=None if carry == UNKNOWN else carry)


def witnesses(city: CityMap, road: Segment) -> list[Segment]:
    """The other roads at its ends, and the map's outermost four."""
    beside = [other for end in junctions(road) for other in city.meeting().get(end) or ()]
    return [other for other in dict.fromkeys([*beside, *city.outline]) if other != road]


def shape_of(road: Segment) -> tuple[float, ...]:
    return road.from_node, road.to_node, road.x, road.y, road.length_m


def _unchanged(roads: Iterable[Segment], city: CityMap, same: Same | None) -> dict[int, int]:
    """Most roads of most maps, found with no geometry."""
    kept = {}
    for road in roads:
        id, shape = road.segment, shape_of(road)
        named = city.segments.get(id) or (id in city.retired and city.retired[id].road)
        if named and shape_of(named) == shape:
            kept[id] = id
        elif same != "ids":
            joined = with_its_junctions(city, road)
            if len(joined) == 1 and shape_of(joined[0]) == shape:
                kept[id] = joined[0].segment
    renamed = Counter(now for was, now in kept.items() if was != now)
    twice = {now for now, times in renamed.items() if times > 1 or kept.get(now) == now}
    return {was: now for was, now in kept.items() if now not in twice} if twice else kept


def _unsure(roads: Iterable[Segment], kept: dict[int, int]) -> list[Segment]:
    """Those that have changed, and any that may only seem not to have: one that lies beside such
    a road, or that has no unchanged street at either end to show its direction."""
    changed = [road for road in roads if road.segment not in kept]
    touched = [road for road in _round_about(changed, roads) if road.segment in kept]
    beside = set(map(junctions, changed))
    streets = {way for road in touched for way in (junctions(road), junctions(road)[::-1])}
    firm = {end for end, count in Counter(end for end, _ in streets).items() if count > 1}
    return changed + [s for s in touched if junctions(s) in beside or firm.isdisjoint(junctions(s))]


def _round_about(some: list[Segment], roads: Iterable[Segment]) -> list[Segment]:
    ends = {end for road in some for end in junctions(road)}
    return [s for s in roads if s.from_node in ends or s.to_node in ends] if some else []


class _Comparing:
    def __init__(self, city: CityMap, carry: Carry, same: Same | None, sample: list[Segment]):
        self._city, self._carry, self._same = city, carry, same
        found = [(road, there) for road in sample if (there := self._candidates(road))]
        named = sum(any(s.segment == road.segment for s in there) for road, there in found)
        joined = sum(junctions(road) in map(junctions, there) for road, there in found)
        self._keeps_ids = same == "ids" if same else 2 * named > len(found)
        self._keeps_junctions = same == "junctions" if same else 2 * joined > len(found)
        self._has_junctions = 2 * joined > len(found)
        is_shown = same or len({(road.x, road.y) for road, _ in found}) >= LEAST_PLACES
        self._if_redrawn = (self._keeps_junctions, self._keeps_ids) if is_shown else (True, True)
        self._leads_to: dict[int, list[tuple[int, tuple[int, ...]]]] = {}
        """For each road at an old junction: its other end, and what this one may have become."""

    def judge(
        self, roads: list[Segment], around: list[Segment], kept: dict[int, int]
    ) -> Comparison:
        """`around` has the `roads` and all at their ends."""
        there = {road.segment: self._candidates(road) for road in roads}
        for road in around:
            if (some := there.get(road.segment)) is None:
                some = list(filter(None, [self._city.segments.get(kept[road.segment])]))
            for end in (0, 1):
                leads = junctions(road)[1 - end], tuple({junctions(s)[end] for s in some})
                self._leads_to.setdefault(junctions(road)[end], []).append(leads)
        for road in roads:
            if there[road.segment] or self._carry == UNKNOWN:
                kept.pop(road.segment, None)
        roads, taken = [road for road in roads if road.segment not in kept], set(kept.values())
        free = {s.segment: [o for o in there[s.segment] if o.segment not in taken] for s in roads}
        pairs = [self._pair(road, now) for road in roads for now in free[road.segment]]
        possible = [pair for pair in pairs if not self._leads_elsewhere(pair)]
        kept.update(self._winners(_moved_together(possible, roads)))

        lost, taken = [road for road in roads if road.segment not in kept], set(kept.values())
        carried, junction_of = [self._carry(road) for road in lost], self._junctions(around, kept)
        successors = find_successors(carried, self._city, junction_of, taken, self._carry.slack_m)
        doubts = {}
        for road in lost:
            others = free[road.segment]
            if self._carry == UNKNOWN:
                others = with_its_id(self._city, road) + with_its_junctions(self._city, road)
            if road.segment not in successors and (ids := {s.segment for s in others} - taken):
                doubts[road.segment] = tuple(sorted(ids))
        return Comparison(kept, successors, doubts)

    def _candidates(self, road: Segment) -> list[Segment]:
        if self._same:
            return list(dict.fromkeys(_FINDERS[self._same](self._city, road)))
        if self._carry == UNKNOWN:
            return []
        return in_its_place(self._city, self._carry(road), reach_of(road) + self._carry.slack_m)

    def _pair(self, was: Segment, now: Segment) -> _Pair:
        away_m = apart_m(self._city, self._carry(was), now) - self._carry.slack_m
        is_turned = junctions(was) == junctions(now)[::-1] != junctions(now)
        return _Pair(
            was,
            now,
            self._own_ends(was, now) if self._keeps_junctions else 0,
            self._keeps_ids and was.segment == now.segment and not is_turned,
            round(max(away_m, 0), 2),
            abs(was.length_m - now.length_m),
        )

    def _own_ends(self, was: Segment, now: Segment) -> int:
        """One junction is enough if the other has left the map, as when a mapper draws it anew."""
        others = [a for a, b in zip(junctions(was), junctions(now), strict=True) if a != b]
        return 0 if any(end in self._city.meeting() for end in others) else 2 - len(others)

    def _votes(self, road: Segment, end: int) -> Counter[int]:
        """What the other streets at that end take its junction to have become."""
        here, far = junctions(road)[end], junctions(road)[1 - end]
        return Counter(now for other, some in self._leads_to[here] if other != far for now in some)

    def _leads_elsewhere(self, pair: _Pair) -> bool:
        """Between its own junctions a road can only have been turned, if they traded ids."""
        ends = junctions(pair.now)
        votes = [self._votes(pair.was, end) for end in (0, 1)]
        if self._same:
            return False
        if pair.own_ends == 2:
            return sum(votes[end][ends[1 - end]] - votes[end][ends[end]] for end in (0, 1)) > 0
        return any(max(votes[end].values(), default=0) > votes[end][ends[end]] for end in (0, 1))

    def _is_borne_out(self, pair: _Pair) -> bool:
        ids = pair.own_ends > 0, pair.has_id
        if not pair.is_copy:
            return any(ids) and ids == self._if_redrawn
        return any(ids) or any(self._votes(pair.was, n)[junctions(pair.now)[n]] for n in (0, 1))

    def _winners(self, pairs: list[_Pair]) -> dict[int, int]:
        of_old: dict[int, list[_Pair]] = {}
        of_new: dict[int, list[_Pair]] = {}
        for pair in pairs:
            of_old.setdefault(pair.was.segment, []).append(pair)
            of_new.setdefault(pair.now.segment, []).append(pair)
        unmoved = {pair.now.segment for pair in pairs if pair.is_exact}
        winners = {}
        for pair in filter(self._is_borne_out, pairs):
            own = of_old[pair.was.segment]
            # A copy counts for more than an id only if no road beside it has moved.
            is_copied = pair.is_exact and (
                not any(other.has_id for other in own)
                or all(other.now.segment in unmoved for other in own)
            )
            rivals = (other for other in own + of_new[pair.now.segment] if other is not pair)
            if all((is_copied and not rival.is_exact) or _beats(pair, rival) for rival in rivals):
                winners[pair.was.segment] = pair.now.segment
        return winners

    def _junctions(self, roads: list[Segment], kept: dict[int, int]) -> dict[int, int]:
        """What their junctions have become, where that is known."""
        ends = self._leads_to if self._has_junctions else ()
        junction_of = {end: end for end in ends if end in self._city.meeting()}
        for road in roads:
            if road.segment in kept and (now := self._city.segments.get(kept[road.segment])):
                junction_of.update(zip(junctions(road), junctions(now), strict=True))
        return junction_of


def _moved_together(pairs: list[_Pair], roads: list[Segment]) -> list[_Pair]:
    """Roads between two junctions that all kept their ids and lengths, and moved alike, count as
    unmoved. Otherwise each might pass for the next."""

    def move_of(pair: _Pair) -> tuple[int, ...] | None:
        was, now = pair.was, pair.now
        is_own = pair.has_id and not pair.longer_m
        return (*junctions(was), round(now.x - was.x), round(now.y - was.y)) if is_own else None

    side_by_side, moves = Counter(map(junctions, roads)), Counter(filter(None, map(move_of, pairs)))
    return [
        pair._replace(away_m=0)
        if moves[move_of(pair) or ()] == side_by_side[junctions(pair.was)] > 1
        else pair
        for pair in pairs
    ]


def _beats(pair: _Pair, rival: _Pair) -> bool:
    """By its ids. A road's own id passes to the next row so easily that it only breaks a tie."""
    if pair.own_ends != rival.own_ends:
        return pair.own_ends > rival.own_ends and (pair.is_exact or not rival.is_exact)
    return pair.has_id and pair.away_m <= rival.away_m and pair.longer_m <= rival.longer_m
