"""An app's route as roads of the network's present map, and the way back to the app's own legs."""

from itertools import groupby, pairwise
from math import fsum
from typing import Final, NamedTuple, Self, get_args

from msgspec.structs import replace

from hivewise.api.replies import Leg, RestsOn, Trip
from hivewise.matching.routes import Planned
from hivewise.model.citymap import TOUCHING_M, CityMap, Segment
from hivewise.model.lines import between_m
from hivewise.node.ids import AppIds
from hivewise.node.runtime.desk import invalid

_WHOLE: Final = 0.95
"""A joined road stands for the route's roads only if they cover so much of it."""
_NO_ROAD: Final = 1 << 63
"""Ids from here on are on no map, so a leg with one is never asked of the network."""
_AGAIN: Final = _NO_ROAD + (1 << 32)
"""Those from here on stand for a road that is driven again."""
_DETOUR: Final = 1.3
"""By road, over the straight line, as is usual in a city."""
_FINEST_FIRST: Final = get_args(RestsOn)


class _Piece(NamedTuple):
    leg: int
    road: Segment
    covers: float


class Passage:
    """A road that was split is asked about as its parts, and roads that were joined as one."""

    def __init__(self, ids: AppIds, route: list[int]) -> None:
        """Raises BadRequest unless this node knows most of the roads."""
        self.roads: list[Segment] = []
        self.shares: dict[int, float] = {}
        """How much is driven of the `roads` at these places. The others are whole."""
        self._off_map_m = 0.0
        self._ids, self._route = ids, route
        self._parts: list[list[tuple[int, float]]] = [[] for _ in route]
        """For each of the app's legs: places in `roads`, and how much of each it covers."""
        described = [ids.road(id) for id in route]
        self.off_map = [id for id, road in zip(route, described, strict=True) if road is None]
        if 2 * len(self.off_map) >= len(route):
            raise ids.why_not_open(self.off_map[0])
        known = sorted(filter(None, described), key=lambda road: road.free_flow_s)
        # A road that is newer than this node's map stands in as the route's median one.
        roads = [road or known[len(known) // 2] for road in described]
        if all(map(ids.is_open, route)):  # as nearly every route is
            self.roads, self._parts = roads, [[(leg, 1.0)] for leg in range(len(route))]
        else:
            pieces = [piece for leg, road in enumerate(roads) for piece in self._pieces(leg, road)]
            for _, group in groupby(pieces, lambda p: p.road if p.covers < _WHOLE else p):
                self._add(list(group))
        self.turns: dict[int, tuple[int, int | None]] = {}
        """For the id of each of the `roads`: the road to ask about, and its exit."""
        self._note_turns()

    @classmethod
    def over(cls, ids: AppIds, route: list[int]) -> Self:
        """Where a road does not begin at the end of the one before, the way between is guessed."""
        passage = cls(ids, route)
        roads, firsts = passage._as_mapped(), {parts[0][0] for parts in passage._parts}
        known = [place for place, road in enumerate(roads) if road.segment < _NO_ROAD]
        holes = [
            _hole_m(ids.city, roads[one], roads[other], roads[one + 1 : other])
            for one, other in pairwise(known)
            if other in firsts or other > one + 1
        ]
        passage._add_off_map(fsum(holes))
        return passage

    @classmethod
    def along(cls, ids: AppIds, planned: Planned) -> Self:
        passage = cls(ids, planned.segments)
        for parts, share in zip(passage._parts, planned.shares, strict=True):
            passage.shares |= {place: share for place, _ in parts if share < 1}
        passage._add_off_map(planned.off_map_m)
        return passage

    def _add_off_map(self, metres: float) -> None:
        """All that follows no road is one more road, at the others' mean free-flow speed."""
        if (metres := round(metres, 1)) > 0:
            roads, self._off_map_m = self.roads, metres
            pace = sum(r.free_flow_s for r in roads) / (sum(r.length_m for r in roads) or 1.0)
            roads.append(Segment(_NO_ROAD + len(self._route), 0, 0, 0, 0, metres, metres * pace))

    def _as_mapped(self) -> list[Segment]:
        """With their own ids, also where they are driven again."""
        return [
            replace(road, segment=self.turns[road.segment][0]) if road.segment >= _AGAIN else road
            for road in self.roads
        ]

    def _note_turns(self) -> None:
        """A road that the route leaves in a second way goes by another id there."""
        ids = [road.segment for road in self.roads]
        for place, (id, onward) in enumerate(zip(ids, [*ids[1:], _NO_ROAD], strict=True)):
            turn = id, onward if onward < _NO_ROAD else None
            if self.turns.setdefault(id, turn) != turn and id < _NO_ROAD:
                self.roads[place] = replace(self.roads[place], segment=_AGAIN + place)
                self.turns[_AGAIN + place] = turn

    def _pieces(self, leg: int, road: Segment) -> list[_Piece]:
        ids, id = self._ids, self._route[leg]
        if ids.is_open(id):
            return [_Piece(leg, road, 1.0)]
        heirs = ids.successors(id)
        left = [_Piece(leg, ids.city.segments[heir.segment], heir.covers) for heir in heirs]
        pieces: list[_Piece] = []
        while left:  # into driving order
            ends = {piece.road.to_node for piece in left}
            pieces.append(next((p for p in left if p.road.from_node not in ends), left[0]))
            left.remove(pieces[-1])
        if (found := sum(heir.share for heir in heirs)) < _WHOLE:
            pieces.append(_Piece(leg, _stand_in(road, 1 - found, leg), 1.0))
        return pieces

    def _add(self, pieces: list[_Piece]) -> None:
        """They follow each other on one road."""
        if (covered := sum(piece.covers for piece in pieces)) >= _WHOLE:
            for leg, _, covers in pieces:
                self._parts[leg].append((len(self.roads), covers / covered))
            self.roads.append(pieces[0].road)
            return
        for leg, road, covers in pieces:
            self._parts[leg].append((len(self.roads), 1.0))
            self.roads.append(_stand_in(road, covers, leg))

    def as_asked(self, trip: Trip, totals_only: bool = False) -> Trip:
        """With one leg for each of the app's segments, or with none."""
        asked = () if totals_only else zip(self._route, self._parts, strict=True)
        legs = [self._leg(id, parts, trip) for id, parts in asked]
        if trip.closed:
            closed = [
                id
                for id, parts in zip(self._route, self._parts, strict=True)
                if any(trip.legs[place].segment in trip.closed for place, _ in parts)
            ]
            trip = replace(trip, closed=list(dict.fromkeys(closed)))
        return replace(trip, legs=legs, off_map=self.off_map, off_map_m=self._off_map_m, also=[])

    def _leg(self, id: int, parts: list[tuple[int, float]], trip: Trip) -> Leg:
        first = trip.legs[parts[0][0]]
        if first.segment == id and parts[0][1] == len(parts) == 1:
            return first
        legs = [(trip.legs[place], share) for place, share in parts]
        worst = max(
            (leg for leg, _ in legs),
            key=lambda leg: (_FINEST_FIRST.index(leg.rests_on), bool(leg.reply.reason)),
        )
        reply = worst.reply
        if _NO_ROAD <= worst.segment < _AGAIN:
            reply = invalid(reply.id, self._ids.why_not_open(id))
        return replace(
            worst,
            segment=id,
            enters=first.enters,
            seconds=sum(leg.seconds * share for leg, share in legs),
            low_s=sum(leg.low_s * share for leg, share in legs),
            high_s=sum(leg.high_s * share for leg, share in legs),
            reply=reply,
        )


def _hole_m(city: CityMap, road: Segment, onward: Segment, stand_ins: list[Segment]) -> float:
    """How far it may be from the end of one to the start of the other, beyond any roads between."""
    if road.to_node == onward.from_node:
        return 0.0
    bridged_m = fsum([one.length_m for one in stand_ins])
    if city.lines:
        end, start = city.lines[road.segment].points()[-1], city.lines[onward.segment].points()[0]
        metres = between_m(end, start) - bridged_m
        return _DETOUR * metres if metres > TOUCHING_M else 0.0
    # A CSV has only their midpoints, so this is the least that it can be.
    metres = city.distance_m(road, onward.x, onward.y) - (road.length_m + onward.length_m) / 2
    least_m = _DETOUR * (metres - bridged_m)
    return least_m if least_m > TOUCHING_M else 0.0 if stand_ins else TOUCHING_M


def _stand_in(road: Segment, share: float, leg: int) -> Segment:
    length_m, free_flow_s = share * road.length_m, share * road.free_flow_s
    return replace(road, segment=_NO_ROAD + leg, length_m=length_m, free_flow_s=free_flow_s)
