"""What a phone hides of its trips: the roads at their ends, and where the hour changed.

From each end of a trip, roads are hidden until a secret draw stops it. Each road has one draw, so
trips that share their first roads stop at the same one, and driving it often shows no more. The
hidden roads have no shape from which a centre could be worked out, as a circle's would. A stop is
likelier further out, where more junctions could be the end.

A trip that changes its hour on some road was there at the top of the hour. So its times are moved
by a secret shift before their hours are chosen.

Both follow from the legs, their roads and the device's secret, so they come out the same after a
restart and in any order of upload.
"""

import struct
from array import array
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from copy import copy
from datetime import UTC, datetime, timedelta, tzinfo
from functools import lru_cache
from itertools import chain
from typing import Final, NamedTuple, Self
from zlib import crc32

from msgspec.structs import replace

from hivewise.model.citymap import junctions
from hivewise.model.holdback import FEWEST_LEGS, HOUR_S, secret_share
from hivewise.model.journeys import UNNAMED, find_journeys, journey_of
from hivewise.model.loose_legs import Given, LooseLegs, Streets, away_m
from hivewise.model.observation import Observation
from hivewise.model.pieces import Driven, Piece, find_pieces

HOME_REACH_M: Final = 1000.0
"""The furthest that is hidden from a place that the rider leaves before noon, or reaches after."""
REACH_M: Final = 500.0
"""The same for any other end. More leaves more questions unanswered: see journal/trip-ends.md."""
MOST_SHIFT_S: Final = 600.0

_NEAR_HOURS: Final = range(-2, 3)
"""Whether a leg is part of a trip, or its end, depends on two more legs of an hour at most."""
_SHIFT_CHANGES_S: Final = 1800.0
"""After midnight. No shift takes a leg at half past to another hour, so the change never shows."""
_DAY_S: Final = 86_400
_LEG: Final = struct.Struct("<dqdq")
_SECOND: Final = timedelta(seconds=1)
_LAST_DAY: Final = (datetime.max - datetime.min).days


class _End(NamedTuple):
    junction: int
    may_be_home: bool
    hidden: tuple[Driven, ...]
    hidden_at_home: tuple[Driven, ...]

    def on_any_day(self) -> "_End":
        """Without its times, so that the ends of a daily trip are equal."""
        hidden = (tuple((0.0, leg[1], 0.0, UNNAMED) for leg in legs) for legs in self[2:])
        return _End(self.junction, self.may_be_home, *hidden)


def driven(o: Observation, zone: tzinfo = UTC) -> Driven:
    return winter_s(o.time, zone), o.segment, o.seconds, journey_of(o.source, o.journey)


def winter_s(time: datetime, zone: tzinfo) -> float:
    """From the year 1 and without summer time, so that a trip goes on while the clocks change."""
    if time.tzinfo is not None:
        offset, time = time.utcoffset(), time.replace(tzinfo=None)
        if offset != zone.utcoffset(time):
            time = time.replace(fold=1)
    return (time - datetime.min).total_seconds() - _summer_s(time, zone)


def _summer_s(time: datetime, zone: tzinfo) -> float:
    return ahead.total_seconds() if (ahead := zone.dst(time)) else 0.0


class Ends:
    """It never changes: `plus` returns another, which the caller keeps once its legs are stored."""

    def __init__(self, secret: bytes, city: Streets, zone: tzinfo = UTC) -> None:
        self.hours: frozenset[int] = frozenset()
        """Each hour, from the year 1, in which a leg of a trip began at a time of its own."""
        self.hidden: frozenset[int] = frozenset()
        """The segments to withhold."""
        self.roads: frozenset[int] = frozenset()
        """The segments that trips have used."""
        self.digest = 0
        """Equal for two that shift the same observations alike, and 0 for one that shifts none."""
        self._secret, self._city, self.zone = secret, city, zone
        self._legs: dict[int, bytes] = {}
        self._ends: dict[int, set[_End]] = {}
        self._hours_with = Counter[_End]()

    def plus(self, legs: Iterable[Driven]) -> Self:
        """A leg that it has already changes nothing. A set that stays equal stays the same one."""
        arrived: defaultdict[int, bytearray] = defaultdict(bytearray)
        for leg in legs:
            arrived[_hour(leg)] += _LEG.pack(*leg)
        if not arrived:
            return self
        after = copy(self)
        after._legs = self._legs | {h: self._legs.get(h, b"") + new for h, new in arrived.items()}
        changed = after._near(arrived)
        pieces = after._pieces(after._near(changed))
        trips = [piece for piece in pieces if len(piece.legs) >= FEWEST_LEGS]
        if not (roads := {leg[1] for trip in trips for leg in trip.legs}) <= self.roads:
            after.roads = self.roads | roads
        spans = ((_hour(trip.legs[0]), _hour(trip.legs[-1])) for trip in trips if trip.is_timed)
        timed = {hour for first, last in spans for hour in range(first, last + 1)} & changed
        if timed != changed & self.hours:
            after.hours = (self.hours - changed) | timed
            listed = array("q", sorted(after.hours)).tobytes()
            after.digest = crc32(self._secret + listed) if listed else 0
        ends = {hour: set[_End]() for hour in changed}
        for hour, end in self._ends_of(pieces):
            if hour in changed:
                ends[hour].add(end.on_any_day())
        if ends := {h: some for h, some in ends.items() if some != self._ends.get(h, set())}:
            after._replace_ends(ends)
        return after

    def _replace_ends(self, ends: dict[int, set[_End]]) -> None:
        counts, was = self._hours_with.copy(), self._hours_with
        counts.update(new := [end for some in ends.values() for end in some])
        counts.subtract(old := [end for hour in ends for end in self._ends.get(hour, ())])
        for end in (gone := {end for end in old if not counts[end]}):
            del counts[end]
        self._ends, self._hours_with = self._ends | ends, counts
        if gone or any(end not in was for end in new):
            hidden = frozenset(leg[1] for leg in _withheld(counts))
            self.hidden = self.hidden if hidden == self.hidden else hidden

    def withheld_legs(self) -> set[Driven]:
        """Those for whose sake the roads are hidden."""
        return _withheld({end for _, end in self._ends_of(self._pieces(self._legs))})

    def legs_at_breaks(self) -> set[Driven]:
        """Those that would be withheld if each gap in a journey made two ends."""
        pieces = find_pieces(self._legs_in(self._legs), self._city.segments)
        return _withheld({end for _, end in self._ends_of(pieces)})

    def shift_s(self, o: Observation) -> float:
        """If it is part of a trip. A whole day has one shift, so that a trip's legs agree."""
        return self._shift_s((o.wall_time - datetime.min) / _SECOND)

    def moved(self, after: Self) -> set[int]:
        """The segments of those of its legs to which another gives a different hour."""
        return {
            segment
            for hour in (() if after.hours is self.hours else self.hours ^ after.hours)
            for starts_s, segment, *_ in _LEG.iter_unpack(self._legs.get(hour, b""))
            for wall_s in [self._wall_s(starts_s)]
            if (wall_s + self._shift_s(wall_s)) // HOUR_S != wall_s // HOUR_S
        }

    def shifted(self, o: Observation) -> Observation:
        """As the model should learn it. One from an hour with no trip is as it was."""
        if not self.hours or MOST_SHIFT_S <= 60 * o.time.minute < HOUR_S - MOST_SHIFT_S:
            return o
        time = o.time + self.shift_s(o) * _SECOND
        if time.hour == o.time.hour or _hour(driven(o, self.zone)) not in self.hours:
            return o
        return replace(o, time=time)

    def _near(self, hours: Iterable[int]) -> set[int]:
        return {hour + step for hour in hours for step in _NEAR_HOURS if hour + step in self._legs}

    def _wall_s(self, starts_s: float) -> float:
        """Within the hour after the clocks change, it may be out by that change."""
        time = datetime.min + min(max(starts_s, 0), _LAST_DAY * _DAY_S) * _SECOND
        return starts_s + _summer_s(time, self.zone)

    def _shift_s(self, wall_s: float) -> float:
        return _shift_s(self._secret, int((wall_s - _SHIFT_CHANGES_S) // _DAY_S))

    def _pieces(self, hours: Iterable[int]) -> list[Piece]:
        return find_journeys(self._legs_in(hours), self._city)

    def _legs_in(self, hours: Iterable[int]) -> Iterator[Driven]:
        return chain.from_iterable(_LEG.iter_unpack(self._legs[hour]) for hour in hours)

    def _ends_of(self, pieces: Sequence[Piece]) -> Iterator[tuple[int, _End]]:
        """With the hour of each. Two legs that join are a trip too, if they have lost a third."""
        for piece in pieces:
            for leg in piece.legs if len(piece.legs) < FEWEST_LEGS else ():
                if leg[3] < UNNAMED:  # so short a ride is all ends
                    yield _hour(leg), _End(piece.origin, False, (leg,), (leg,))
        if not (joined := [piece for piece in pieces if len(piece.legs) > 1]):
            return
        short = (piece for piece in pieces if len(piece.legs) < FEWEST_LEGS)
        loose = LooseLegs([leg for piece in short for leg in piece.legs], self._city)
        # An hour's ends are kept and replaced together, so one of them is enough to hide a leg.
        given: defaultdict[int, Given] = defaultdict(set)
        for piece in joined:
            legs = piece.legs
            earlier, later = loose.first_before(legs), loose.last_after(legs)
            if len(legs) >= FEWEST_LEGS or earlier or later:
                first, last, either_way = _hour(legs[0]), _hour(legs[-1]), not piece.is_timed
                leaves_home = self._wall_s(legs[0][0]) % _DAY_S < _DAY_S / 2
                comes_home = self._wall_s(legs[-1][0]) % _DAY_S >= _DAY_S / 2
                earlier += loose.around(legs, [legs[0], *earlier], HOME_REACH_M, given[first])
                yield first, self._end(piece.origin, leaves_home or either_way, legs, earlier)
                later += loose.around(legs, [legs[-1], *later], HOME_REACH_M, given[last])
                at_home = comes_home or either_way
                yield last, self._end(piece.destination, at_home, legs[::-1], later)

    def _end(
        self, junction: int, may_be_home: bool, legs: Sequence[Driven], cut_off: list[Driven]
    ) -> _End:
        """The legs lead away from the end."""
        hidden = ((*cut_off, *self._hidden(legs, reach_m)) for reach_m in (REACH_M, HOME_REACH_M))
        return _End(junction, may_be_home, *hidden)

    def _hidden(self, legs: Sequence[Driven], reach_m: float) -> Iterator[Driven]:
        """The first leg, and those up to a stop that is spread evenly over a disc."""
        yield legs[0]
        covered = 0.0
        for leg in legs[1:]:
            share = (away_m(self._city, leg, legs[0]) / reach_m) ** 2
            # By its junctions, so that the way there and the way back stop at the same place.
            street = sorted(junctions(self._city.segments[leg[1]]))
            if secret_share(self._secret, b"end", *street) * (1 - covered) < share - covered:
                return
            yield leg
            covered = max(covered, share)


def _hour(leg: Driven) -> int:
    return int(leg[0] // HOUR_S)


def _withheld(ends: Collection[_End]) -> set[Driven]:
    homes = {end.junction for end in ends if end.may_be_home}
    return set[Driven]().union(
        *(end.hidden_at_home if end.junction in homes else end.hidden for end in ends)
    )


@lru_cache(maxsize=64)
def _shift_s(secret: bytes, day: int) -> float:
    if not 0 < day < _LAST_DAY:  # the calendar has no room for one
        return 0
    return MOST_SHIFT_S * (2 * secret_share(secret, b"shift", day) - 1)
