"""Finds the legs that join among a device's observations, which apps send in any order.

In a *piece* each leg starts at the junction where the last one ended, with no stop of 5 minutes
between them. An app may give them all the time of departure. A map may give a street once for both
directions, so a road can be driven either way.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import groupby
from operator import itemgetter
from typing import Final, TypeAlias

from hivewise.model.citymap import Segment
from hivewise.model.holdback import STOP_S

MOST_AT_ONCE: Final = 8
"""Pieces that may wait at one junction. It bounds the work for a leg."""
LONGEST_LEG_S: Final = 3600.0
"""A longer one ends its piece. So what a leg is to its piece depends on nearby hours alone."""
MINUTE_S: Final = 60.0
"""Some apps give whole minutes, so a leg may seem to begin this long before the last one ended."""

Driven: TypeAlias = tuple[float, int, float, int, int, bool]
"""When a leg began, in seconds on the city's clock, its segment, its seconds, its journey, its
weather's place in `WEATHERS`, and whether it is `paused`."""


class Piece:
    __slots__ = ("destination", "is_part", "legs", "origin")

    def __init__(self, origin: int, destination: int) -> None:
        self.legs: list[Driven] = []
        self.origin, self.destination = origin, destination
        """Junctions."""
        self.is_part = False
        """Whether only a stop parts it from more of a journey. It then has ends, however short."""

    @property
    def is_timed(self) -> bool:
        """Whether its legs have times of their own, which tell where it began."""
        return self.legs[0][0] < self.legs[-1][0]

    def waits(self, junction: int, now_s: float) -> bool:
        """Until its clock has moved, nothing says which way it is going, so it waits at both."""
        starts_s, _, seconds = self.legs[-1][:3]
        if (apart_s := now_s - starts_s) >= seconds + STOP_S or apart_s >= LONGEST_LEG_S:
            return False
        return junction == self.destination or (
            junction == self.origin and self.legs[0][0] == starts_s
        )


_Waiting: TypeAlias = defaultdict[int, list[Piece]]
"""The pieces that have come to each junction. Two overlap if two logs hold the same journey."""


def find_pieces(legs: Iterable[Driven], roads: Mapping[int, Segment]) -> list[Piece]:
    found: list[Piece] = []
    waiting_at: _Waiting = defaultdict(list)
    # Not by a set, which would shuffle legs that mostly come in order.
    distinct = dict.fromkeys(sorted([leg for leg in legs if leg[1] in roads]))
    for _, group in groupby(distinct, itemgetter(0)):
        together = list(group)
        for leg in together if len(together) == 1 else _in_order(together, roads, waiting_at):
            road = roads[leg[1]]
            start, end = road.from_node, road.to_node
            if (waiting := waiting_at[start]) and (piece := _taker(waiting, leg, start, roads)):
                piece.destination = end
            elif (waiting := waiting_at[end]) and (piece := _taker(waiting, leg, end, roads)):
                piece.destination = start
            else:
                found.append(piece := Piece(start, end))
                waiting_at[start].append(piece)
            piece.legs.append(leg)
            waiting_at[piece.destination].append(piece)
    return found


def _taker(
    waiting: list[Piece], leg: Driven, junction: int, roads: Mapping[int, Segment]
) -> Piece | None:
    """The piece that goes on from a junction by this leg. One road twice is two observations."""
    waiting[:] = [piece for piece in waiting[-MOST_AT_ONCE:] if piece.waits(junction, leg[0])]
    if len(waiting) > 1:  # the one that arrived first, since the other may still be in a jam
        waiting.sort(key=lambda piece: piece.legs[-1][0] + piece.legs[-1][2])
    for piece in waiting:
        is_ahead = junction == piece.destination
        if roads[piece.legs[-1 if is_ahead else 0][1]].segment != roads[leg[1]].segment:
            waiting.remove(piece)
            if not is_ahead:
                piece.legs.reverse()
                piece.origin = piece.destination
            return piece
    return None


def _in_order(
    legs: list[Driven], roads: Mapping[int, Segment], waiting_at: _Waiting
) -> Iterator[Driven]:
    """An app that gives whole minutes has several legs at one time. The map puts them in order."""
    touching: defaultdict[int, list[Driven]] = defaultdict(list)
    for leg in legs:
        touching[roads[leg[1]].from_node].append(leg)
        touching[roads[leg[1]].to_node].append(leg)

    def rank(junction: int) -> tuple[bool, bool]:
        """First where a piece waits, and then the ends of a chain."""
        waits = any(piece.waits(junction, legs[0][0]) for piece in waiting_at[junction])
        return not waits, len(touching[junction]) != 1

    left = set(legs)
    for start in sorted(touching, key=rank):
        junction = start
        while touching[junction]:
            if (leg := touching[junction].pop()) in left:
                left.remove(leg)
                yield leg
                road = roads[leg[1]]
                junction = road.to_node if junction == road.from_node else road.from_node
