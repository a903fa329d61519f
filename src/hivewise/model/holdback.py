"""When a phone's model may learn of a fresh trip, so that the moment of a step gives nothing away.

Legs that follow each other closely are one trip, and all of them wait from the end of the last. So
the order and spacing of steps say nothing about any leg. Most of the wait is drawn once for the
whole trip: separate draws could be averaged. The rest is drawn for each zone, so that two of a
phone's aliases do not move at the same moment.

A journey goes on until its app says that it is over, since its next road may be a slow one. Until
then it waits apart, for its own last leg. No other can end it.

There are two clocks, both in seconds. Legs carry the app's times, which only say what belongs
together and how old it was on arrival. Waits run on `now`, a clock that nobody can set.
"""

from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping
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
"""A longer one takes no more legs, or a vehicle that never stops would never publish."""
FRESH_S: Final = LATEST_S + LONGEST_TRIP_S
"""No more is expected of a trip that ended longer ago, unless the app says so."""
ONGOING_S: Final = 7200.0
"""A journey that was to go on is over if no leg begins for this long. Its app may have died."""
UNMARKED_S: Final = 7200.0 - LATEST_S
"""The same for one of which the app has said nothing. That is due on offer within 2 hours."""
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
    """Or later, if the rider is known to have been on the same journey until then."""
    hour_at: float | None = None
    """When its hour began. None where that hour is not the clock's."""
    shift_s: float = 0
    """How far it is moved before its hour is chosen, if it is part of a trip."""
    goes_on: bool = False
    """Whether the rider has always driven on from its road, so that more is likely to come."""
    ongoing: bool | None = False
    """Whether the app says that more of the journey follows. None if it does not say."""
    journey: int | None = None
    """The caller's name for that journey. Release 0.7.0 stored none, so any may go on from it."""
    behind_s: float = 0
    """How far its app's clock is behind the present."""


class HeldTrip(msgspec.Struct, frozen=True, array_like=True):
    keys: dict[int, list[int]]
    """Of the legs that still wait, by zone. No more is kept of a leg, as all is stored often."""
    size: int
    starts_at: float
    last: Leg
    """The one that began last, with the end of the whole trip."""
    waits_from: float
    """Its end, or its arrival if that came first."""
    not_before: float
    """Until then the app may still be sending more of it."""
    has_ended: bool = False
    """Whether the wait is over for some of it."""
    held_since: float = 0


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

    def add(self, legs: Iterable[Leg], now: float, app_now: float | None = None) -> set[int]:
        """Returns the keys of those whose trips ended long ago, which it does not hold.

        `app_now` is the present on the app's clock. Without it, the legs have just ended.
        """
        arrived = [_arrived(leg, now, app_now) for leg in legs]
        trips, old, new = [], set[int](), set(_keys(arrived))
        held = (_with_a_name(trip, arrived) for trip in self._on_clock(now))
        for trip, parts in _waiting_together(_in_trips([*held, *arrived], now)):
            is_long_over = trip.waits_from < now - FRESH_S and not trip.last.ongoing
            if is_long_over and new.issuperset(keys := _keys([trip])):
                old.update(keys)
            else:
                trips += parts
        # Trips ahead of the clock show that it is wrong. Only the latest of them can be fresh.
        stale_before = max((trip.last.ends_at for trip in trips), default=0) - LATEST_S
        self.trips = tuple(
            replace(trip, waits_from=now - LATEST_S, not_before=now)
            if app_now is not None and app_now + LATEST_S < trip.last.ends_at < stale_before
            else trip
            for trip in trips
        )
        return old

    def is_ongoing(self) -> bool:
        return any(trip.last.ongoing is not False for trip in self.trips)

    def end(self, last_starts: Mapping[int, float], now: float, mark: bool | None = True) -> None:
        """The app now says that these journeys have no leg that began after these times.

        It ends those whose last leg has that `mark`.
        """
        until = dict([(None, max(last_starts.values(), default=-inf)), *last_starts.items()])
        self.trips = tuple(
            replace(trip, last=replace(last, ongoing=False), waits_from=min(now, over_at))
            if last.ongoing is mark and last.starts_at <= until.get(last.journey, -inf)
            else trip
            for trip in self.trips
            for last, over_at in [(trip.last, _taken_as_over_at(trip))]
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
        for trip, parts in _waiting_together(self._on_clock(now)):
            if due := {zone for zone, at in self._due_at(trip).items() if at <= now}:
                released.free.extend(key for zone in due for key in trip.keys[zone])
                released.ended.extend(() if trip.has_ended else _keys([trip]))
                keys = {zone: keys for zone, keys in trip.keys.items() if zone not in due}
                left += [replace(trip, keys=keys, has_ended=True)] if keys else []
            else:
                left += parts
        self.trips = tuple(left)
        return released

    def next_at(self, now: float) -> float:
        """When to call `release`. Infinite if nothing is held."""
        trips = (trip for trip, _ in _waiting_together(self._on_clock(now)))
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
        span = last.starts_at // STOP_S * STOP_S, -(-last.ends_at // STOP_S) * STOP_S
        journey = None if last.ongoing is False else last.journey
        last = Leg(-1, -1, *span, None, 0, last.goes_on, last.ongoing, journey)
        blurred = replace(
            trip,
            starts_at=trip.starts_at // STOP_S * STOP_S,
            last=last,
            held_since=trip.held_since // STOP_S * STOP_S,
        )
        return replace(
            blurred, waits_from=trip.waits_from + self._over_at(trip) - self._over_at(blurred)
        )

    def _over_at(self, trip: HeldTrip) -> float:
        share = secret_share(self._secret, b"trip", trip.starts_at)
        return _taken_as_over_at(trip) + SOONEST_S + _wait_s(trip, share)

    def _due_at(self, trip: HeldTrip) -> dict[int, float]:
        secret, name, at = self._secret, trip.starts_at, self._over_at(trip)
        return {
            zone: max(at + ZONE_WAIT_S * secret_share(secret, b"zone", name, zone), trip.not_before)
            for zone in trip.keys
        }

    def _on_clock(self, now: float) -> list[HeldTrip]:
        """That clock starts again with the machine, and then so does a wait that it is behind."""
        return [
            replace(trip, waits_from=min(trip.waits_from, now), not_before=now, held_since=0)
            if now < trip.waits_from or now + STOP_S < trip.not_before
            else trip
            for trip in self.trips
        ]


def _arrived(leg: Leg, now: float, app_now: float | None) -> HeldTrip:
    age_s = 0 if app_now is None else max(app_now - leg.behind_s - leg.ends_at, 0)
    patience_s = 0.0 if age_s > FRESH_S else STOP_S if leg.goes_on else NEXT_PIECE_S
    not_before = now + (STOP_S if leg.ongoing else patience_s)
    keys = {leg.zone: [leg.key]}
    return HeldTrip(keys, 1, leg.starts_at, leg, now - age_s, not_before, False, now)


def _taken_as_over_at(trip: HeldTrip) -> float:
    """Unless more of it comes, or word of its end."""
    mark = trip.last.ongoing
    return trip.waits_from + (UNMARKED_S if mark is None else ONGOING_S * mark)


def _with_a_name(trip: HeldTrip, arrived: list[HeldTrip]) -> HeldTrip:
    """If it is ongoing and has none, that of the next leg."""
    if (last := trip.last).journey is not None or not last.ongoing:
        return trip
    later = (part.last for part in arrived if part.starts_at >= last.starts_at)
    following = min(later, key=lambda leg: leg.starts_at, default=last)
    return replace(trip, last=replace(last, journey=following.journey))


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


def _in_trips(parts: list[HeldTrip], now: float) -> list[HeldTrip]:
    """First each journey by itself. Those that are over then join, whatever their names."""
    by_journey: defaultdict[int | None, list[HeldTrip]] = defaultdict(list)
    for part in parts:
        by_journey[part.last.journey].append(part)
    journeys = [one.whole() for some in by_journey.values() for one in _chained(some, now)]
    over = _chained([one for one in journeys if one.last.ongoing is False], now)
    return [*(one.whole() for one in over), *(j for j in journeys if j.last.ongoing is not False)]


def _waiting_together(trips: list[HeldTrip]) -> list[tuple[HeldTrip, list[HeldTrip]]]:
    """Each trip with its parts. Unmarked journeys that follow each other wait as one.

    They are stored apart, so that an app can still end its own journey, and all of it.
    """
    unmarked = [trip for trip in trips if trip.last.ongoing is None]
    chains = _chained(unmarked, max((trip.held_since for trip in unmarked), default=0))
    marked = [(trip, [trip]) for trip in trips if trip.last.ongoing is not None]
    return marked + [(chain.whole(), chain.parts) for chain in chains]


def _chained(parts: list[HeldTrip], now: float) -> Iterator["_Chain"]:
    chain: _Chain | None = None
    for part in sorted(parts, key=lambda part: part.starts_at):
        if chain and chain.leads_to(part, now):
            chain.add(part)
        else:
            yield from [chain] if chain else ()
            chain = _Chain(part)
    yield from [chain] if chain else ()


class _Chain:
    """The parts of one trip, which are added in the order in which they began."""

    def __init__(self, first: HeldTrip) -> None:
        self.parts, self._final = [first], first
        self._has_marks = bool(first.last.ongoing)
        self._ends_at, self._held_since = first.last.ends_at, first.held_since

    def leads_to(self, part: HeldTrip, now: float) -> bool:
        stop_s, longest_s = STOP_S, LONGEST_TRIP_S
        if self._final.last.ongoing:
            stop_s, longest_s = ONGOING_S, LONGEST_JOURNEY_S
        # Cutting an upload would let its first part out as it arrives, which is when it ended.
        is_one_upload = now - self._held_since < STOP_S
        has_room = is_one_upload or part.last.ends_at - self.parts[0].starts_at <= longest_s
        return has_room and part.starts_at < self._ends_at + stop_s

    def add(self, part: HeldTrip) -> None:
        # An app that marks its legs may end a journey by leaving the mark off.
        if part.last.ongoing is None and self._has_marks:
            part = replace(part, last=replace(part.last, ongoing=False))
        self._has_marks |= bool(part.last.ongoing)
        self.parts.append(part)
        self._final = max(self._final, part, key=_lateness)
        self._ends_at = max(self._ends_at, part.last.ends_at)
        self._held_since = min(self._held_since, part.held_since)

    def whole(self) -> HeldTrip:
        if len(parts := self.parts) == 1:
            return parts[0]
        keys: defaultdict[int, list[int]] = defaultdict(list)
        for part in parts:
            for zone, some in part.keys.items():
                keys[zone] += some
        return HeldTrip(
            dict(keys),
            sum(part.size for part in parts),
            parts[0].starts_at,
            replace(self._final.last, ends_at=self._ends_at),
            max(part.waits_from for part in parts),
            self._final.not_before,
            held_since=self._held_since,
        )


def _lateness(part: HeldTrip) -> tuple[float, int, bool, float]:
    """Of legs that carry the same minute, or the time of departure, the last leads nowhere."""
    mark = (True, None, False).index(part.last.ongoing)
    return part.last.starts_at, mark, not part.last.goes_on, part.not_before
