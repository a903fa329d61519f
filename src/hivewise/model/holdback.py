"""When a phone's model may learn of a fresh trip, so that the moment of a step gives nothing away.

Legs that follow each other closely are one trip, and all of them wait from the end of the last. So
the order and spacing of steps say nothing about any leg. Most of the wait is drawn once for the
whole trip: separate draws could be averaged. The rest is drawn for each zone, so that two of a
phone's aliases do not move at the same moment.

There are two clocks, both in seconds. Legs carry the app's times, which only say what belongs
together and how old it was on arrival. Waits run on `now`, a clock that nobody can set.
"""

from collections import defaultdict
from collections.abc import Container, Iterable
from hashlib import blake2b
from math import inf
from typing import Final, NamedTuple

import msgspec
from msgspec.structs import replace

SOONEST_S: Final = 300.0
TRIP_WAIT_S: Final = 780.0
"""Enough that no 10 minutes hold 95% of the ends behind a step, even at the edge of an hour."""
ZONE_WAIT_S: Final = 115.0
LATEST_S: Final = 1200.0
"""The three waits above, and a few seconds for the step to reach its keepers."""
STOP_S: Final = SOONEST_S
"""A stop this long ends a trip. It can be no longer, as the first steps may be due by then."""
LONGEST_TRIP_S: Final = 7200.0
"""Or a vehicle that never stops would never publish."""
ONGOING_S: Final = 7200.0
"""A journey that was to go on is over if no leg begins for this long. Its app may have died."""
LONGEST_JOURNEY_S: Final = 86_400.0
"""In place of `LONGEST_TRIP_S`, while the app says that the journey goes on."""
NEXT_PIECE_S: Final = 1.25
"""A piece of a trip that looks over waits this long for the next. It is due on offer in 2 s."""
FEWEST_LEGS: Final = 3
"""Of a trip that has ends to hide, and a shift."""
HOUR_S: Final = 3600.0


class Leg(msgspec.Struct, frozen=True, array_like=True, gc=False):
    key: int
    """The caller's name for the observation."""
    zone: int
    starts_at: float
    ends_at: float
    hour_at: float | None = None
    """When its hour began. None where that hour is not the clock's."""
    shift_s: float = 0
    """How far it is moved before its hour is chosen, if it is part of a trip."""
    goes_on: bool = False
    """Whether the rider has always driven on from its road, so that more is likely to come."""
    ongoing: bool = False
    """Whether the app says that more of the journey follows."""


class HeldTrip(msgspec.Struct, frozen=True, array_like=True):
    keys: dict[int, list[int]]
    """Of the legs that still wait, by zone. No more is kept of a leg, as all is stored often."""
    size: int
    starts_at: float
    last: Leg
    waits_from: float
    """Its end, or its arrival if that came first."""
    not_before: float
    """Until then the app may still be sending more of it."""
    has_ended: bool = False
    """Whether the wait is over for some of it."""


class Released(NamedTuple):
    free: list[int]
    """The keys whose wait is over."""
    ended: list[int]
    """All the keys of the trips that have only now begun to come out, whose ends must be hidden."""


def secret_share(secret: bytes, purpose: bytes, *values: float) -> float:
    """From 0 to 1. Keyed, and not random, so that a restart or a second upload draws the same."""
    digest = blake2b(repr(values).encode(), key=secret, digest_size=6, person=purpose)
    return int.from_bytes(digest.digest()) / 2**48


class HoldBack:
    """`trips` is all of its state. It is replaced and never changed, so it is easy to keep."""

    def __init__(self, secret: bytes, trips: Iterable[HeldTrip] = ()) -> None:
        self._secret = secret
        self.trips = tuple(trips)

    def keys(self) -> set[int]:
        return set(_keys(self.trips))

    def unended(self) -> set[int]:
        """The keys of the trips that must not yet show in any way."""
        return set(_keys(trip for trip in self.trips if not trip.has_ended))

    def add(self, legs: Iterable[Leg], now: float, app_now: float | None = None) -> None:
        """`app_now` is the present on the app's clock. Without it, the legs have just ended."""
        arrived = [
            HeldTrip(
                {leg.zone: [leg.key]},
                1,
                leg.starts_at,
                leg,
                now if app_now is None else now - max(app_now - leg.ends_at, 0),
                now + (STOP_S if leg.goes_on else NEXT_PIECE_S),
            )
            for leg in legs
        ]
        trips = [_joined(parts) for parts in _in_trips([*self._on_clock(now), *arrived])]
        # Trips ahead of the clock show that it is wrong. Only the latest of them can be fresh.
        stale_before = max((trip.last.ends_at for trip in trips), default=0) - LATEST_S
        self.trips = tuple(
            replace(trip, waits_from=now - LATEST_S, not_before=now)
            if app_now is not None and app_now + LATEST_S < trip.last.ends_at < stale_before
            else trip
            for trip in trips
        )

    def is_ongoing(self) -> bool:
        return any(trip.last.ongoing for trip in self.trips)

    def end(self, last_starts: Container[float], now: float) -> None:
        """The app now says that nothing follows the legs that began at these times."""
        self.trips = tuple(
            replace(trip, last=replace(trip.last, ongoing=False), waits_from=now)
            if trip.last.ongoing and trip.last.starts_at in last_starts
            else trip
            for trip in self.trips
        )

    def wait_together(self) -> None:
        """For when the app's times cannot tell where one trip ends and the next begins."""
        latest = max((trip.waits_from for trip in self.trips), default=0)
        self.trips = tuple(
            trip if trip.waits_from < latest - LATEST_S else replace(trip, waits_from=latest)
            for trip in self.trips
        )

    def release(self, now: float) -> Released:
        """Gives each key only once."""
        released, left = Released([], []), []
        for trip in self._on_clock(now):
            if due := {zone for zone, at in self._due_at(trip).items() if at <= now}:
                released.free.extend(key for zone in due for key in trip.keys[zone])
                released.ended.extend(() if trip.has_ended else _keys([trip]))
                keys = {zone: keys for zone, keys in trip.keys.items() if zone not in due}
                left += [replace(trip, keys=keys, has_ended=True)] if keys else []
            else:
                left.append(trip)
        self.trips = tuple(left)
        return released

    def next_at(self, now: float) -> float:
        """When to call `release`. Infinite if nothing is held."""
        trips = self._on_clock(now)
        return min((at for trip in trips for at in self._due_at(trip).values()), default=inf)

    def forget(self, keys: Container[int]) -> None:
        def without(trip: HeldTrip) -> dict[int, list[int]]:
            kept = {zone: [k for k in some if k not in keys] for zone, some in trip.keys.items()}
            return {zone: some for zone, some in kept.items() if some}

        self.trips = tuple(
            trip if kept == trip.keys else self._blurred(replace(trip, keys=kept))
            for trip in self.trips
            if (kept := without(trip))
        )

    def _blurred(self, trip: HeldTrip) -> HeldTrip:
        """With no erased leg's times or zone, and due when it was."""
        last = trip.last
        starts_at, ends_at = trip.starts_at // STOP_S * STOP_S, -(-last.ends_at // STOP_S) * STOP_S
        last = Leg(-1, -1, ends_at, ends_at, goes_on=last.goes_on, ongoing=last.ongoing)
        blurred = replace(trip, starts_at=starts_at, last=last)
        return replace(
            blurred, waits_from=trip.waits_from + self._over_at(trip) - self._over_at(blurred)
        )

    def _over_at(self, trip: HeldTrip) -> float:
        share = secret_share(self._secret, b"trip", trip.starts_at)
        return trip.waits_from + ONGOING_S * trip.last.ongoing + SOONEST_S + _wait_s(trip, share)

    def _due_at(self, trip: HeldTrip) -> dict[int, float]:
        secret, name, at = self._secret, trip.starts_at, self._over_at(trip)
        return {
            zone: max(at + ZONE_WAIT_S * secret_share(secret, b"zone", name, zone), trip.not_before)
            for zone in trip.keys
        }

    def _on_clock(self, now: float) -> list[HeldTrip]:
        """That clock starts again with the machine, and then so does a wait that it is behind."""
        return [
            replace(trip, waits_from=min(trip.waits_from, now), not_before=now)
            if now < trip.waits_from or now + STOP_S < trip.not_before
            else trip
            for trip in self.trips
        ]


def _joined(parts: list[HeldTrip]) -> HeldTrip:
    if len(parts) == 1:
        return parts[0]
    keys: defaultdict[int, list[int]] = defaultdict(list)
    for part in parts:
        for zone, some in part.keys.items():
            keys[zone] += some
    last = max(parts, key=lambda part: _lateness(part.last))
    size, waits_from = sum(p.size for p in parts), max(p.waits_from for p in parts)
    return HeldTrip(dict(keys), size, parts[0].starts_at, last.last, waits_from, last.not_before)


def _keys(trips: Iterable[HeldTrip]) -> list[int]:
    return [key for trip in trips for keys in trip.keys.values() for key in keys]


def _wait_s(trip: HeldTrip, share: float) -> float:
    """A context names its hour, so the span in which a step places the end must lie within that.

    Otherwise a step at 09:06 in a context of hour 8 would say that the trip ended by 09:01.
    """
    wait_s, last = TRIP_WAIT_S * share, trip.last
    if last.hour_at is None:
        return wait_s
    past_s = (last.ends_at + last.shift_s * (trip.size >= FEWEST_LEGS) - last.hour_at) % HOUR_S
    return min(max(wait_s, TRIP_WAIT_S - past_s), HOUR_S - past_s)


def _in_trips(parts: list[HeldTrip]) -> list[list[HeldTrip]]:
    groups: list[list[HeldTrip]] = []
    last = Leg(-1, -1, -inf, -inf)
    for part in sorted(parts, key=lambda part: part.starts_at):
        stop_s = ONGOING_S if last.ongoing else STOP_S
        longest_s = LONGEST_JOURNEY_S if last.ongoing else LONGEST_TRIP_S
        follows = part.starts_at < last.ends_at + stop_s
        if follows and part.last.ends_at - groups[-1][0].starts_at <= longest_s:
            groups[-1].append(part)
            last = max(last, part.last, key=_lateness)
        else:
            groups.append([part])
            last = part.last
    return groups


def _lateness(leg: Leg) -> tuple[float, bool]:
    """Legs that all carry the time of departure end together. The last is not ongoing."""
    return leg.ends_at, not leg.ongoing
