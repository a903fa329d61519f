"""What a phone hides of its trips: the roads at their ends, and where the hour changed.

From each end of a trip, roads are hidden until a secret draw stops it. Each road has one draw, so
trips that share their first roads stop at the same one, and driving it often shows no more. The
hidden roads have no shape from which a centre could be worked out, as a circle's would. A stop is
likelier further out, where more junctions could be the end.

A trip that changes its hour on some road was there at the top of the hour. So its times are moved
by a secret shift before their hours are chosen.

Both follow from the stored trips, the map and the device's secret. Nothing else is kept, so they
come out the same after a restart, in any order of upload, and go when the trips are erased.
"""

import struct
from array import array
from bisect import bisect
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from copy import copy
from datetime import datetime, timedelta
from functools import lru_cache
from itertools import chain
from typing import Final, NamedTuple, Self
from zlib import crc32

from msgspec.structs import replace

from hivewise.model.citymap import CityMap, junctions
from hivewise.model.holdback import HOUR_S, secret_share
from hivewise.model.observation import Observation
from hivewise.model.trips import Driven, Trip, find_trips

HOME_REACH_M: Final = 1000.0
"""The furthest that is hidden from a place that the rider leaves before noon, or reaches after."""
REACH_M: Final = 500.0
"""The same for any other end. More leaves more questions unanswered: see journal/trip-ends.md."""
MOST_SHIFT_S: Final = 600.0

_NEAR_HOURS: Final = range(-2, 3)
"""Whether a leg is part of a trip, or its end, depends on two more legs of an hour at most."""
_GAP_S: Final = 900.0
"""A loose leg this soon before a trip, or after it, may be its real end."""
_LEG: Final = struct.Struct("<dqd")
_SECOND: Final = timedelta(seconds=1)
_LAST_DAY: Final = (datetime.max - datetime.min).days


class _End(NamedTuple):
    junction: int
    may_be_home: bool
    hidden: tuple[int, ...]
    hidden_at_home: tuple[int, ...]


def driven(o: Observation) -> Driven:
    return (o.time - datetime.min) / _SECOND, o.segment, o.seconds


class Ends:
    """It never changes: `plus` returns another, which the caller keeps once its legs are stored."""

    def __init__(self, secret: bytes, city: CityMap) -> None:
        self.hours: Mapping[int, list[_End]] = {}
        """Each hour, from the year 1, in which a leg of a trip began, and the ends among those."""
        self.hidden: frozenset[int] = frozenset()
        """The segments to withhold."""
        self._secret, self._city = secret, city
        self._roads: frozenset[int] = frozenset()
        self._legs: dict[int, bytes] = {}

    def plus(self, legs: Iterable[Driven]) -> Self:
        """A leg that it has already changes nothing."""
        arrived: defaultdict[int, bytearray] = defaultdict(bytearray)
        for leg in legs:
            arrived[int(leg[0] // HOUR_S)] += _LEG.pack(*leg)
        if not arrived:
            return self
        after = copy(self)
        after._legs = self._legs | {h: self._legs.get(h, b"") + new for h, new in arrived.items()}
        changed = after._near(arrived)
        hours = {hour: ends for hour, ends in self.hours.items() if hour not in changed}
        near = (_LEG.iter_unpack(after._legs[hour]) for hour in after._near(changed))
        trips, loose = find_trips(chain.from_iterable(near), self._city.segments)
        hours |= {h: ends for h, ends in self._by_hour(trips, loose).items() if h in changed}
        after._roads = self._roads | {leg[1] for trip in trips for leg in trip.legs}
        after.hours = dict(sorted(hours.items()))
        ends = set[_End]().union(*hours.values())
        homes = {end.junction for end in ends if end.may_be_home}
        after.hidden = frozenset[int]().union(
            *(end.hidden_at_home if end.junction in homes else end.hidden for end in ends)
        )
        return after

    @property
    def digest(self) -> int:
        """Equal for two that shift the same observations alike, and 0 for one that shifts none."""
        return crc32(self._secret + array("q", self.hours).tobytes()) if self.hours else 0

    def passes_through(self, segment: int) -> bool:
        """Whether trips have used this road, and it is not among those at their ends."""
        return segment in self._roads and segment not in self.hidden

    def shift_s(self, o: Observation) -> float:
        """If it is part of a trip. A whole day has one shift, so that a trip's legs agree."""
        return _shift_s(self._secret, o.time.toordinal() - 1)

    def moved(self, after: Self) -> set[int]:
        """The segments of those of its legs to which another gives a different hour."""
        return {
            segment
            for hour in self.hours.keys() ^ after.hours.keys()
            for starts_s, segment, _ in _LEG.iter_unpack(self._legs.get(hour, b""))
            if (starts_s + _shift_s(self._secret, hour // 24)) // HOUR_S != hour
        }

    def shifted(self, o: Observation) -> Observation:
        """As the model should learn it. One from an hour with no trip is as it was."""
        if (o.time.toordinal() - 1) * 24 + o.time.hour not in self.hours:
            return o
        time = o.time + self.shift_s(o) * _SECOND
        return o if time.hour == o.time.hour else replace(o, time=time)

    def _near(self, hours: Iterable[int]) -> set[int]:
        return {hour + step for hour in hours for step in _NEAR_HOURS if hour + step in self._legs}

    def _by_hour(self, trips: Iterable[Trip], loose: list[Driven]) -> dict[int, list[_End]]:
        found: dict[int, list[_End]] = {}
        for trip in trips:
            first, last = (int(trip.legs[n][0] // HOUR_S) for n in (0, -1))
            for hour in range(first, last + 1):
                found.setdefault(hour, [])
            found[first].append(self._end(trip.origin, first % 24 < 12, trip.legs, loose))
            found[last].append(self._end(trip.destination, last % 24 >= 12, trip.legs[::-1], loose))
        return found

    def _end(
        self, junction: int, may_be_home: bool, legs: Sequence[Driven], loose: list[Driven]
    ) -> _End:
        """The legs lead away from the end. A lost signal can cut a leg or two off from them."""
        since, until = (bisect(loose, (legs[0][0] + gap_s,)) for gap_s in (-_GAP_S, _GAP_S))
        beside = {leg[1] for leg in loose[since:until]}
        cut_off = [s for s in sorted(beside) if self._away_m(s, legs[0]) <= HOME_REACH_M]
        hidden = ((*cut_off, *self._hidden(legs, reach_m)) for reach_m in (REACH_M, HOME_REACH_M))
        return _End(junction, may_be_home, *hidden)

    def _hidden(self, legs: Sequence[Driven], reach_m: float) -> Iterator[int]:
        """The first leg, and those up to a stop that is spread evenly over a disc."""
        yield legs[0][1]
        covered = 0.0
        for _, segment, _ in legs[1:]:
            share = (self._away_m(segment, legs[0]) / reach_m) ** 2
            # By its junctions, so that the way there and the way back stop at the same place.
            street = sorted(junctions(self._city.segments[segment]))
            if secret_share(self._secret, b"end", *street) * (1 - covered) < share - covered:
                return
            yield segment
            covered = max(covered, share)

    def _away_m(self, segment: int, end: Driven) -> float:
        """At most: a map does not place a junction, but it is within half a road of the middle."""
        city = self._city
        road = city.segments[end[1]]
        return city.distance_m(city.segments[segment], road.x, road.y) + road.length_m / 2


@lru_cache(maxsize=64)
def _shift_s(secret: bytes, day: int) -> float:
    if day in (0, _LAST_DAY):  # the calendar has no room for one
        return 0
    return MOST_SHIFT_S * (2 * secret_share(secret, b"shift", day) - 1)
