"""What a phone hides of its trips: the roads at their ends, and where hour or weather changed.

From each end of a trip, roads are hidden until a secret draw stops it. Each road has one draw, so
trips that share their first roads stop at the same one, and driving it often shows no more. The
hidden roads have no shape from which a centre could be worked out, as a circle's would. A stop is
likelier further out, where more junctions could be the end. A private area is a circle, so each
place where a trip crosses its edge is hidden as an end is.

A road that other trips pass along stays on offer, since a hole in their route would point to the
end. Only the end's own legs are left out there, so the road answers as if they were never driven.

A trip that changes its hour on some road was there at the top of the hour. So its times are moved
by a secret shift before their hours are chosen. Anyone may know when the rain began, too, so a leg
takes the weather that its trip had at the moved time. With two shifts a reader could average them.

Both follow from the legs, their roads and the device's secret, so they come out the same after a
restart and in any order of upload.
"""

import struct
from array import array
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from copy import copy
from datetime import UTC, datetime, timedelta, tzinfo
from functools import lru_cache
from itertools import chain, pairwise
from typing import Final, NamedTuple, Self, TypeAlias
from zlib import crc32

from msgspec import Struct
from msgspec.structs import replace

from hivewise.model.citymap import junctions
from hivewise.model.context import WEATHERS
from hivewise.model.holdback import FEWEST_LEGS, HOUR_S, secret_share
from hivewise.model.journeys import (
    UNNAMED,
    find_journeys,
    gaps_in,
    in_loops,
    journey_of,
    met_a_change_of_weather,
)
from hivewise.model.loose_legs import Given, LooseLegs, Streets, away_m
from hivewise.model.observation import Observation
from hivewise.model.passes import Homes, LegName, Passes, deflated, inflated, listed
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
_LEG: Final = struct.Struct("<dqdqB?")
_SECOND: Final = timedelta(seconds=1)
_NONE: Final = frozenset[LegName]()
_LAST_DAY: Final = (datetime.max - datetime.min).days


_Weathers: TypeAlias = dict[tuple[float, int], int]
"""By a leg's start and its own weather, the other weather that the shift gives it."""


class _End(NamedTuple):
    junction: int | None
    """None at the edge of a private area."""
    may_be_home: bool
    hidden: tuple[Driven, ...]
    hidden_at_home: tuple[Driven, ...]
    is_further_on: bool = False
    """A ride ends within a road, which it leaves untimed."""

    def on_any_day(self) -> "_End":
        """Without its times, so that the ends of a daily trip are equal."""
        anywhere, at_home = (
            tuple(_any_leg_on(leg[1]) for leg in legs)
            for legs in (self.hidden, self.hidden_at_home)
        )
        return _End(self.junction, self.may_be_home, anywhere, at_home, self.is_further_on)


class Findings(Struct, frozen=True, array_like=True):
    """All that an `Ends` has worked out, in a form to store. The names are its own."""

    legs: dict[int, bytes]
    distinct_ends: list[_End]
    ends: dict[int, list[int]]
    """By their places in that list."""
    passes: Passes
    weathers: dict[int, _Weathers]
    left_out: dict[int, frozenset[LegName]]
    hours: frozenset[int]
    roads: frozenset[int]
    every_road: frozenset[int]
    digest: int


def driven(o: Observation, zone: tzinfo = UTC) -> Driven:
    journey, weather = journey_of(o.source, o.journey), WEATHERS.index(o.weather)
    return winter_s(o.time, zone), o.segment, o.seconds, journey, weather, o.paused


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

    def __init__(
        self,
        secret: bytes,
        city: Streets,
        zone: tzinfo = UTC,
        is_private: Callable[[int], bool] | None = None,
        hides: bool = True,
    ) -> None:
        """`is_private` tells the segments in private areas, if there are any.

        Unless the caller `hides` ends, no leg is left out.
        """
        self.hours: frozenset[int] = frozenset()
        """Each hour, from the year 1, in which a leg of a trip began at a time of its own."""
        self.hidden: frozenset[int] = frozenset()
        """The segments to withhold."""
        self.passed: frozenset[int] = frozenset()
        """Those that would be withheld, but that other trips pass along."""
        self.roads: frozenset[int] = frozenset()
        """The segments that trips have used."""
        self.digest = 0
        """Equal for two that shift and leave out the same legs, and 0 if there are none."""
        self._secret, self._city, self.zone = secret, city, zone
        self._is_private, self._every_road = is_private, frozenset[int]()
        self._weathers: dict[int, _Weathers] = {}
        self._legs: dict[int, bytes] = {}
        self._ends: dict[int, set[_End]] = {}
        self._hours_with = Counter[_End]()
        self._hides, self._passes = hides, Passes()
        self._homes: Homes = frozenset()
        self._left_out: dict[int, frozenset[LegName]] = {}

    def with_areas(self, is_private: Callable[[int], bool] | None) -> "Ends":
        blank = Ends(self._secret, self._city, self.zone, is_private, self._hides)
        return blank.plus(self._legs_in(self._legs))

    def findings(self) -> Findings:
        place_of = {end: place for place, end in enumerate(self._hours_with)}
        ends = {hour: [place_of[end] for end in some] for hour, some in self._ends.items()}
        return Findings(
            self._legs, [*place_of], ends, self._passes, self._weathers, self._left_out,
            self.hours, self.roads, self._every_road, self.digest,
        )  # fmt: skip

    def resume(self, was: Findings) -> None:
        """For a new one that was made just as the one which found those."""
        self._legs, self._passes, self._weathers = was.legs, was.passes, was.weathers
        self._left_out, self.hours, self.digest = was.left_out, was.hours, was.digest
        self.roads, self._every_road = was.roads, was.every_road
        ends = was.distinct_ends
        self._replace_ends({hour: {ends[n] for n in some} for hour, some in was.ends.items()})
        self._choose_roads()

    def plus(self, legs: Iterable[Driven]) -> Self:
        """A leg that it has already changes nothing. A set that stays equal stays the same one."""
        arrived: defaultdict[int, bytearray] = defaultdict(bytearray)
        roads = set[int]()
        for leg in legs:
            arrived[_hour(leg)] += _LEG.pack(*leg)
            roads.add(leg[1])
        if not arrived:
            return self
        after = copy(self)
        after._legs = self._legs | {h: deflated(self._packed(h) + b) for h, b in arrived.items()}
        if not roads <= self._every_road:
            after._every_road = self._every_road | roads
        changed = after._near(arrived)
        pieces = after._pieces(after._near(changed))
        trips = [piece for piece in pieces if len(piece.legs) >= FEWEST_LEGS]
        if not (roads := {leg[1] for trip in trips for leg in trip.legs}) <= self.roads:
            after.roads = self.roads | roads
        spans = ((_hour(trip.legs[0]), _hour(trip.legs[-1])) for trip in trips if trip.is_timed)
        timed = {hour for first, last in spans for hour in range(first, last + 1)} & changed
        if timed != changed & self.hours:
            after.hours = (self.hours - changed) | timed
        weathers = {h: some for h, some in self._weathers_of(trips).items() if h in changed}
        if weathers != {h: self._weathers[h] for h in changed & self._weathers.keys()}:
            kept = {h: some for h, some in self._weathers.items() if h not in changed}
            after._weathers = kept | weathers
        ends, found = {hour: set[_End]() for hour in changed}, list(self._ends_of(pieces))
        for hour, end in chain(found, self._edges_of(trips)):
            if hour in changed:
                ends[hour].add(end.on_any_day())
        ends = {h: some for h, some in ends.items() if some != self._ends.get(h, set())}
        ends_and_turns = chain((end for _, end in found), map(self._doubted, trips))
        after._passes = self._passes.with_hours(_by_hour(trips, ends_and_turns, changed))
        if (
            (ends and after._replace_ends(ends))
            or after._every_road is not self._every_road
            or after._passes.edition != self._passes.edition
        ):
            after._choose_roads()
        is_alike = after.passed is self.passed and after._homes == self._homes
        if self._hides and (self.passed or after.passed):
            after._leave_out(changed if is_alike else after._legs)
        if (
            after.hours is not self.hours
            or after._weathers is not self._weathers
            or after._left_out is not self._left_out
        ):
            after.digest = after._digest()
        return after

    def _digest(self) -> int:
        content = array("q", sorted(self.hours)).tobytes()
        if weathers := sorted(one for some in self._weathers.values() for one in some.items()):
            content += repr(weathers).encode()
        if left_out := sorted((hour, _checksum(legs)) for hour, legs in self._left_out.items()):
            content += repr(left_out).encode()
        return crc32(self._secret + content) if content else 0

    def _replace_ends(self, ends: dict[int, set[_End]]) -> bool:
        """Returns whether any has come or gone, other than on one more day or one fewer."""
        counts, was = self._hours_with.copy(), self._hours_with
        counts.update(new := [end for some in ends.values() for end in some])
        counts.subtract(old := [end for hour in ends for end in self._ends.get(hour, ())])
        for end in (gone := {end for end in old if not counts[end]}):
            del counts[end]
        self._ends, self._hours_with = self._ends | ends, counts
        return bool(gone) or any(end not in was for end in new)

    def _choose_roads(self) -> None:
        """The road of a stop may have no leg. Other trips would show it alone among hidden ones."""
        ends = self._hours_with
        at = {end.junction for end in ends}
        beside = {end.junction for end in ends if end.is_further_on}
        stopped_on = (
            id
            for id in self._every_road
            if (road := self._city.segments.get(id)) and road.length_m / 2 <= HOME_REACH_M
            if at.issuperset(junctions(road)) or not beside.isdisjoint(junctions(road))
        )
        withheld = _withheld([end for end in ends if end.junction is not None])
        near = {*stopped_on, *(leg[1] for leg in withheld)}
        roads, self._homes = self._city.segments, _homes(ends)
        # A road that was driven under several maps has several ids, but one `segment`.
        names = {id: roads[id].segment for id in self._every_road if id in roads}
        along = self._passes.along(self._homes, names)
        edges = {leg[1] for end in ends if end.junction is None for leg in end.hidden}
        passed = frozenset(id for id in near if names.get(id) in along)
        hidden = frozenset((near - passed) | edges)
        self.hidden = self.hidden if hidden == self.hidden else hidden
        self.passed = self.passed if passed == self.passed else passed

    def _leave_out(self, hours: Iterable[int]) -> None:
        found = {hour: self._passes.at_ends(hour, self._homes, self.passed) for hour in hours}
        if any(legs != self._left_out.get(hour, _NONE) for hour, legs in found.items()):
            self._left_out = {h: legs for h, legs in (self._left_out | found).items() if legs}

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
        """The segments of those of its legs that another shifts or leaves out otherwise."""
        moved = {
            leg[1]
            for leg in self._legs_in(() if after.hours is self.hours else self.hours ^ after.hours)
            for wall_s in [self._wall_s(leg[0])]
            if (wall_s + self._shift_s(wall_s)) // HOUR_S != wall_s // HOUR_S
        }
        if after._weathers is not self._weathers:
            for leg in self._legs_in(self._weathers.keys() | after._weathers.keys()):
                if self._weather(leg) != after._weather(leg):
                    moved.add(leg[1])
        if after._left_out is not self._left_out:
            for hour in self._left_out.keys() | after._left_out.keys():
                if other := self._left_out.get(hour, _NONE) ^ after._left_out.get(hour, _NONE):
                    moved.update(leg[1] for leg in self._legs_in([hour]) if leg[:2] in other)
        return moved

    def leaves_out(self, starts_s: float, road: int) -> bool:
        """Whether that leg is at an end, on a road that is on offer for other trips' sake."""
        return (starts_s, road) in self._left_out.get(int(starts_s // HOUR_S), _NONE)

    def is_at_an_end(self, legs: Sequence[Driven]) -> list[bool]:
        """Whether each is left out, or would be if its road were not withheld."""
        hours, roads = set(map(_hour, legs)), self.hidden | self.passed
        found = _NONE.union(*(self._passes.at_ends(hour, self._homes, roads) for hour in hours))
        return [leg[:2] in found for leg in legs]

    def shifted(self, o: Observation) -> Observation:
        """As the model should learn it. One from an hour with no trip is as it was."""
        if self._weathers and (now := WEATHERS[self._weather(driven(o, self.zone))]) != o.weather:
            o = replace(o, weather=now)
        if not self.hours or MOST_SHIFT_S <= 60 * o.time.minute < HOUR_S - MOST_SHIFT_S:
            return o
        time = o.time + self.shift_s(o) * _SECOND
        if time.hour == o.time.hour or _hour(driven(o, self.zone)) not in self.hours:
            return o
        return replace(o, time=time)

    def _weather(self, leg: Driven) -> int:
        return self._weathers.get(_hour(leg), {}).get((leg[0], leg[4]), leg[4])

    def _weathers_of(self, trips: Iterable[Piece]) -> dict[int, _Weathers]:
        found: defaultdict[int, _Weathers] = defaultdict(dict)
        for legs in (trip.legs for trip in trips if met_a_change_of_weather(trip)):
            starts_s = [leg[0] for leg in legs]
            for leg in legs:
                moved_s = leg[0] + self._shift_s(self._wall_s(leg[0]))
                if (then := legs[max(bisect_right(starts_s, moved_s) - 1, 0)][4]) != leg[4]:
                    found[_hour(leg)][leg[0], leg[4]] = then
        return found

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
        return chain.from_iterable(_LEG.iter_unpack(self._packed(hour)) for hour in hours)

    def _packed(self, hour: int) -> bytes:
        return inflated(self._legs.get(hour, b""))

    def _ends_of(self, pieces: Sequence[Piece]) -> Iterator[tuple[int, _End]]:
        """With the hour of each. Two legs that join are a trip too, if they have lost a third."""
        for piece in pieces:
            for leg in piece.legs if len(piece.legs) < FEWEST_LEGS else ():
                if (is_ride := leg[3] < UNNAMED) or piece.is_part:  # so short a one is all ends
                    for junction in piece.origin, piece.destination:
                        yield _hour(leg), _End(junction, False, (leg,), (leg,), is_ride)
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

    def _edges_of(self, trips: Iterable[Piece]) -> Iterator[tuple[int, _End]]:
        """Where they enter or leave a private area, with the hour of each. Any may hold a home."""
        if self._is_private is None:
            return
        for legs in (way for trip in trips for way in (trip.legs, trip.legs[::-1])):
            inside = (self._is_private(leg[1]) for leg in legs)
            for place, (is_in, stays_in) in enumerate(pairwise(inside)):
                if is_in and not stays_in:
                    hidden = tuple(self._beyond_the_edge(legs[place], legs[place + 1 :]))
                    yield _hour(legs[place]), _End(None, False, hidden, hidden)

    def _doubted(self, trip: Piece) -> _End:
        """The legs round a gap or a place where the trip turned back, as after a call at home.

        They hide no road, but they are not taken to have passed along one that an end hides.
        """
        legs = trip.legs
        found = [*in_loops(legs, self._city, 2 * HOME_REACH_M)]
        for place in gaps_in(legs, self._city):
            found += self._hidden(legs[place:], HOME_REACH_M)
            found += self._hidden(legs[place - 1 :: -1], HOME_REACH_M)
        return _End(None, False, tuple(found), ())

    def _end(
        self, junction: int, may_be_home: bool, legs: Sequence[Driven], cut_off: list[Driven]
    ) -> _End:
        """The legs lead away from the end."""
        anywhere, at_home = ((*cut_off, *self._hidden(legs, m)) for m in (REACH_M, HOME_REACH_M))
        return _End(junction, may_be_home, anywhere, at_home, legs[0][3] < UNNAMED)

    def _hidden(self, legs: Sequence[Driven], reach_m: float) -> Iterator[Driven]:
        """The first leg, and those up to a stop that is spread evenly over a disc."""
        yield legs[0]
        yield from self._up_to_a_draw(
            legs[1:], lambda leg: (away_m(self._city, leg, legs[0]) / reach_m) ** 2
        )

    def _beyond_the_edge(self, inside: Driven, legs: Sequence[Driven]) -> Iterator[Driven]:
        """It stops anywhere with the same chance. Stops that crowd at the edge would trace it."""
        length_m = self._city.segments[inside[1]].length_m
        return self._up_to_a_draw(
            legs, lambda leg: (away_m(self._city, leg, inside) - length_m) / HOME_REACH_M
        )

    def _up_to_a_draw(
        self, legs: Iterable[Driven], share_before: Callable[[Driven], float]
    ) -> Iterator[Driven]:
        """`share_before` is the chance that the hiding has stopped by that leg."""
        covered = 0.0
        for leg in legs:
            share = share_before(leg)
            # By its junctions, so that the way there and the way back stop at the same place.
            street = sorted(junctions(self._city.segments[leg[1]]))
            if secret_share(self._secret, b"end", *street) * (1 - covered) < share - covered:
                return
            yield leg
            covered = max(covered, share)


def _by_hour(trips: Iterable[Piece], ends: Iterable[_End], hours: set[int]) -> dict[int, bytes]:
    """The legs of those hours, for `Passes`."""
    on_trips = {hour: set[Driven]() for hour in hours}
    at_ends = {hour: defaultdict[Driven, set[int | None]](set) for hour in hours}
    for leg in (leg for trip in trips for leg in trip.legs if not leg[5]):
        if (hour := _hour(leg)) in hours:
            on_trips[hour].add(leg)
    for end in ends:
        for junction, legs in (None, end.hidden), (end.junction, end.hidden_at_home):
            for leg in legs:
                if (hour := _hour(leg)) in hours:
                    at_ends[hour][leg].add(junction)
    return {hour: listed(on_trips[hour], at_ends[hour]) for hour in hours}


def _checksum(legs: frozenset[LegName]) -> int:
    return crc32(repr(sorted(legs)).encode())


def _any_leg_on(road: int) -> Driven:
    return 0.0, road, 0.0, UNNAMED, 0, False


def _homes(ends: Iterable[_End]) -> set[int | None]:
    return {end.junction for end in ends if end.may_be_home}


def _hour(leg: Driven) -> int:
    return int(leg[0] // HOUR_S)


def _withheld(ends: Collection[_End]) -> set[Driven]:
    homes = _homes(ends)
    return set[Driven]().union(
        *(end.hidden_at_home if end.junction in homes else end.hidden for end in ends)
    )


@lru_cache(maxsize=64)
def _shift_s(secret: bytes, day: int) -> float:
    if not 0 < day < _LAST_DAY:  # the calendar has no room for one
        return 0
    return MOST_SHIFT_S * (2 * secret_share(secret, b"shift", day) - 1)
