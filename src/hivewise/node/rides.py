"""Matches a ride on this device and stores its legs. The fixes last only as long as the call.

Each moment of a ride is stored once. If it comes again under another map, its stored legs stand,
and only legs from the times that they leave open are added. A leg that the matcher doubts is
stored as paused, so that it can label its road. The reply gives it as not timed.
"""

import datetime as dt
from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from functools import partial
from itertools import accumulate
from typing import Final, NamedTuple

from msgspec.structs import replace

from hivewise.api.errors import BadRequest, Conflict
from hivewise.api.rides import Ride, RideLeg
from hivewise.matching.course import Steps
from hivewise.matching.rides import Timed, in_order, match_ride, off_the_map
from hivewise.matching.roads import Roads
from hivewise.matching.untold import may_be_unpowered
from hivewise.model.citymap import CityMap
from hivewise.model.context import Mode, Weather
from hivewise.model.observation import Observation
from hivewise.node.device import Device
from hivewise.node.ride_names import Digests, digests_of
from hivewise.node.runtime.atlas import drawn_map
from hivewise.node.store.learn.freshness import Ridden
from hivewise.node.store.rows.ride_legs import StoredLeg, leg_id
from hivewise.node.threads import in_thread

_THEN: Final = ", and then give with_erased (--with-erased)"
_REDRAWN_S: Final = 3.0
"""By so much a redrawn junction may move the time at which a rider passed it."""


class Recording(NamedTuple):
    fixes: list[Timed]
    has_zone: bool
    """Whether its times said their offset from UTC."""
    mode: Mode | None
    weather: Weather
    id: str | None
    with_erased: bool = False


class _Timeline:
    """Stored legs, by when they were driven."""

    def __init__(self, legs: Iterable[StoredLeg], zone: dt.tzinfo) -> None:
        self._zone = zone
        self.legs = sorted(legs, key=lambda leg: self.entered_s(leg.observation))
        spans = [self.span(leg.observation) for leg in self.legs]
        self._starts = [start for start, _ in spans]
        self._ends = list(accumulate((end for _, end in spans), max))

    def entered_s(self, leg: Observation | RideLeg) -> float:
        return leg.time.replace(tzinfo=leg.time.tzinfo or self._zone).timestamp()

    def span(self, leg: Observation | RideLeg) -> tuple[float, float]:
        return (start := self.entered_s(leg)), start + (leg.seconds or 0)

    def near(self, leg: Observation | RideLeg) -> list[StoredLeg]:
        start, end = self.span(leg)
        first = bisect_left(self._ends, start - _REDRAWN_S)
        return self.legs[first : bisect_right(self._starts, end + _REDRAWN_S)]

    def during(self, leg: Observation | RideLeg) -> list[StoredLeg]:
        """Those on its road, or whose time holds its middle, or whose middle its time holds."""
        start, end = self.span(leg)
        return [
            other
            for other in self.near(leg)
            for first, last in [self.span(other.observation)]
            if abs(start + end - first - last) < max(end - start, last - first)
            or other.segment == leg.segment
        ]


async def store_ride(device: Device, ride: Recording) -> Ride:
    ids, zone, spread = device.ids, device.zone, device.desk.workload.spread
    archive, store, usual = device.archive, device.archive.store, device.config.mode or "car"
    await device.after_erasures()
    async with device.desk.workload.ride_turn:
        fixes = in_order(ride.fixes)
        digests = await spread(digests_of(fixes, ride.has_zone, zone, store.rides_key))
        names = [ride.id] if ride.id else digests.journeys
        stored = await archive.change(partial(store.legs_of_ride, names, ids))
        journey = stored[0].journey if stored else names[0]
        ride = ride._replace(mode=ride.mode or (stored[0].observation.mode if stored else None))
        is_guess = not (ride.mode or device.config.mode or stored)
        legs, timed = await spread(_matched(drawn_map(ids), ride, usual, journey, zone, is_guess))
        known = _Timeline(stored, zone)
        if stored and not await in_thread(_is_same_ride, known, timed, ride, digests, usual):
            raise _names_another(journey)
        new, again = await in_thread(_named, timed, known, journey, digests.keyed[0])
        if device.config.kind == "phone" and new:  # a box may be sent a whole fleet's rides
            period = new[0].wall_time, new[-1].wall_time
            others = await archive.call(partial(store.legs_of_rides_around, *period))
            await in_thread(_refuse_overlap, new, others, zone)
        added, erased = 0, set[dt.datetime]()
        if ride.with_erased:
            new = [replace(leg, if_erased="store", map_told=True) for leg in new]
        else:
            trace = [*digests.keyed, digests.journeys[-1]], ride.mode
            if not stored and await archive.call(partial(store.was_erased, *trace)):
                new, erased = [], {leg.time for leg in new}
            is_unsure = bool(stored) and await archive.call(store.has_former_erases)
            if is_unsure:
                new = [leg for leg in new if not leg.paused]  # any may lie in what was erased
        if sent := sorted(new + again, key=known.entered_s):
            if (receipt := await device.add(sent, ids)).conflict:
                raise _names_another(journey)
            left_out = set(receipt.known) if receipt.stored else range(len(sent))
            added = sum(not leg.paused for place, leg in enumerate(sent) if place not in left_out)
            erased = {sent[place].time for place in receipt.erased}
    erased -= {leg.time for leg in timed if leg.paused}
    legs = [replace(leg, seconds=None) if leg.time in erased else leg for leg in legs]
    listed = await in_thread(_as_stored, legs, known) if stored else legs
    done = added, sum(leg.seconds is not None for leg in listed) - added, journey, listed
    return Ride(*done, len(erased))


def _names_another(journey: str) -> Conflict:
    return Conflict(
        f"id {journey!r} names a different ride, or this one with another mode or weather;"
        f" nothing was stored. To replace it, erase that journey first{_THEN}"
    )


def _is_same_ride(
    known: _Timeline, timed: list[Observation], ride: Recording, digests: Digests, usual: Mode
) -> bool:
    stored = [leg.observation for leg in known.legs]
    # Legs with no mode can be told one, but only all together.
    are_all_sent = len(stored) == sum(_equal_of(leg, known) is not None for leg in timed)
    modes = {o.mode or (ride.mode if are_all_sent else None) or usual for o in stored}
    if modes != {ride.mode or usual} or {o.weather for o in stored} != {ride.weather}:
        return False
    if theirs := {leg.digest for leg in known.legs if leg.digest}:
        return not theirs.isdisjoint(digests.keyed)
    return ride.id is None or _fits(known, timed, ride)


def _fits(known: _Timeline, timed: list[Observation], ride: Recording) -> bool:
    """Release 0.7.0 kept no digest of a ride that had an id, so its legs must show what it was."""
    (first_s, _), (_, last_s) = (known.span(known.legs[n].observation) for n in (0, -1))
    roads = {leg.segment for leg in known.legs}
    agree = [
        any(
            other.segment == leg.segment
            and abs(known.entered_s(other.observation) - known.entered_s(leg)) <= _REDRAWN_S
            and abs(other.observation.seconds - leg.seconds) <= _REDRAWN_S
            for other in known.near(leg)
        )
        for leg in timed
        if leg.segment in roads
    ]
    is_within = min(ride.fixes)[0] - 1 <= first_s and last_s <= max(ride.fixes)[0] + 1
    return is_within and 2 * sum(agree) >= len(agree)


def _equal_of(leg: Observation, known: _Timeline) -> StoredLeg | None:
    facts = leg.segment, known.span(leg)
    return next(
        (s for s in known.near(leg) if (s.segment, known.span(s.observation)) == facts), None
    )


def _named(
    timed: list[Observation], known: _Timeline, journey: str, digest: str
) -> tuple[list[Observation], list[Observation]]:
    """The legs that are new, and those that are stored as they are, which may bring a mode."""
    new, again = list[Observation](), list[Observation]()
    first = max((leg.number + 1 for leg in known.legs), default=0)
    for leg in timed:
        if equal := _equal_of(leg, known):
            again.append(replace(leg, id=equal.observation.id, source=equal.observation.source))
        elif not known.during(leg):
            new.append(replace(leg, id=leg_id(journey, digest, first + len(new))))
    return new, again


def _as_stored(legs: list[RideLeg], known: _Timeline) -> list[RideLeg]:
    """The stored legs take the places of those that were matched to their times."""
    kept = [
        RideLeg(leg.segment, o.time, None if o.paused else o.seconds)
        for leg in known.legs
        for o in [leg.observation]
        if leg.segment is not None
    ]
    for leg in legs:
        others = {other.segment for other in known.during(leg)}
        if leg.segment not in others and (leg.seconds is None or others <= {None}):
            kept.append(replace(leg, seconds=None) if others else leg)
    return sorted(kept, key=known.span)


def _refuse_overlap(legs: list[Observation], others: list[StoredLeg], zone: dt.tzinfo) -> None:
    """Nobody is on two rides at once, and three exports of one would be enough to publish it."""
    timeline = _Timeline((other for other in others if other.journey != legs[0].journey), zone)
    for other in (other for leg in legs for other in timeline.during(leg)):
        raise Conflict(
            f"this ride overlaps journey {other.journey!r} in time, so it may be another export of"
            f" it; nothing was stored. To replace that journey, erase it first{_THEN}"
        )


def _matched(
    city: CityMap,
    ride: Recording,
    usual: Mode,
    journey: str,
    zone: dt.tzinfo,
    is_guess: bool = False,
) -> Steps[tuple[list[RideLeg], list[Observation]]]:
    """Its legs, and those to store.

    The roads are read afresh, so that a retry breaks ties as the first try did.
    """
    try:
        roads = Roads(city, mode := ride.mode or usual)
        found = yield from match_ride(roads, ride.fixes, mode)
    except ValueError as error:
        raise BadRequest(str(error)) from None
    if not found:
        raise BadRequest(f"{off_the_map(roads, ride.fixes, mode)}; nothing was stored")
    if is_guess and may_be_unpowered(found):
        raise BadRequest(
            "this ride has no mode, and is as slow as a bicycle or a walk all the way; nothing was"
            " stored. Send it with its mode (--mode), or set the device's"
        )
    legs, timed, ends_s = list[RideLeg](), list[Observation](), max(ride.fixes)[0]
    for number, (road, enters_s, seconds, stops, doubted_s) in enumerate(found):
        time = dt.datetime.fromtimestamp(enters_s, zone)
        # Only an offset tells the hour that autumn repeats from the first.
        has_offset = ride.has_zone or time.fold
        offset = dt.timezone(time.utcoffset() or dt.timedelta()) if has_offset else None
        legs.append(RideLeg(road.segment, time := time.replace(tzinfo=offset), seconds))
        if took_s := seconds or doubted_s:  # so it was left by a junction, and another leg follows
            timed.append(Ridden(
                road.segment, time, ride.weather, took_s, mode=ride.mode, source=_source(stops),
                journey=journey, next_segment=found[number + 1].road.segment,
                to_last_fix_s=ends_s - enters_s, paused=seconds is None,
            ))  # fmt: skip
        yield
    return legs, timed


def _source(stops: int) -> str | None:
    """The store cannot tell a stop from a slow tunnel, but hides ends where the source changes."""
    return f"after-stop-{stops}" if stops else None
