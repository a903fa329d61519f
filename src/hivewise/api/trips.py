"""A whole trip, put together from questions about its legs."""

import datetime as dt
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping, Sequence
from itertools import pairwise
from typing import Final, NamedTuple, TypeAlias

from msgspec.structs import replace

from hivewise.api.allowances import widened
from hivewise.api.legs import KnownLegs, Times, between, pace_of, part_of, times_of, unhindered_s
from hivewise.api.present import now_factor, slowed
from hivewise.api.replies import Leg, Reply, Trip
from hivewise.api.sums import total
from hivewise.model.calendar import USUAL, Calendar
from hivewise.model.citymap import Segment
from hivewise.model.context import Context, Mode, Weather, context_of, with_mode

SLOW_PACE: Final = 2.5
"""Legs are also asked for the hour that this multiple of the free-flow time would reach."""
_OFTEN_RED: Final = 1 / 3  # of all trips. Rarer stops say little about the lights of other legs
_HALF_HOUR: Final = dt.timedelta(minutes=30)
_ALL_WHOLE: Final[Mapping[int, float]] = {}
_SPARE_S: Final = 10.0
"""A departure that leaves no more to spare is late enough."""
_MOST_SECANTS: Final = 6  # then it halves what is left
_FLATTEST: Final = 0.5  # as a jam clears, to leave earlier may gain nothing
_QUICK_PACE: Final = 0.8

AskAll: TypeAlias = Callable[[Sequence[Context]], Awaitable[dict[Context, Reply]]]
"""Asks together, and ends within the trip's one deadline."""


class _Entry(NamedTuple):
    """When a leg begins, on the city's clock."""

    clock: dt.datetime
    slot: int
    other_slot: int
    """Of the nearer of the hours before and after."""
    weight: float
    """That hour's share, which grows from the middle of the leg's own hour to a half."""


class _Walked(NamedTuple):
    segment: Segment
    free_s: float
    entry: _Entry
    times: Times
    """Between those of its own hour and the other."""
    own: Times
    other: Times
    now_factor: float


class _Departure:
    def __init__(
        self,
        departs: dt.datetime,
        weather: Weather,
        calendar: Calendar,
        zone: dt.tzinfo,
        mode: Mode,
        present_s: float,
    ) -> None:
        # Time is added in UTC, because the city's clock may change during the trip.
        self._start = departs.replace(tzinfo=zone).astimezone(dt.UTC)
        self._ahead_s = self._start.timestamp() - present_s
        self._weather: Weather = weather
        self._first_slot = with_mode(0, mode)
        self._calendar, self._zone = calendar, zone

    def likely(
        self, route: Sequence[Segment], paces: Sequence[float] = (1.0, SLOW_PACE)
    ) -> list[Context]:
        """Each leg's contexts, if the trip takes these multiples of its free-flow time."""
        contexts: list[Context] = []
        for pace in paces:
            after_s = 0.0
            for segment in route:
                contexts += _contexts(segment, self._enter(after_s))
                after_s += unhindered_s(segment, self._first_slot) * pace
        return contexts

    def legs(
        self,
        route: Sequence[Segment],
        replies: Mapping[Context, Reply],
        marks_stops: bool,
        shares: Mapping[int, float],
    ) -> tuple[list[_Walked], list[Context]]:
        """The legs that have their replies, and the contexts that the others still need."""
        legs, missing = self._walk(route, replies, [KnownLegs()] * len(route), marks_stops, shares)
        sources = {times.source for leg in legs for times in (leg.own, leg.other)}
        if not missing and "free_flow" in sources:
            return self._walk(route, replies, _known(legs), marks_stops, shares)
        return legs, missing

    def _walk(
        self,
        route: Sequence[Segment],
        replies: Mapping[Context, Reply],
        known: list[KnownLegs],
        marks_stops: bool,
        shares: Mapping[int, float],
    ) -> tuple[list[_Walked], list[Context]]:
        legs, missing, after_s = [], [], 0.0
        for place, (segment, rest) in enumerate(zip(route, known, strict=True)):
            entry = self._enter(after_s)
            free_s = unhindered_s(segment, entry.slot)
            own, other = contexts = _contexts(segment, entry)
            if own in replies and other in replies:
                hours = (
                    times_of(segment, entry.slot, replies[own], rest, marks_stops),
                    times_of(segment, entry.other_slot, replies[other], rest, marks_stops),
                )
                times = between(*hours, entry.weight)
                factor = now_factor(times, replies[own].now, self._ahead_s + after_s)
                if factor != 1:
                    times = slowed(times, factor)
                if place in shares:
                    times, free_s = part_of(times, shares[place]), shares[place] * free_s
                legs.append(_Walked(segment, free_s, entry, times, *hours, factor))
                after_s += times.with_delay_s
            else:
                missing += [context for context in contexts if context not in replies]
                after_s += free_s
        return legs, missing

    def _enter(self, after_s: float) -> _Entry:
        clock = (self._start + dt.timedelta(0, after_s)).astimezone(self._zone)
        clock = clock.replace(tzinfo=None, microsecond=0)
        late = (clock.minute + clock.second / 60) / 60 - 0.5
        other = _in_other_hour(clock)
        slot_at, first, sky = self._calendar.slot_at, self._first_slot, self._weather
        return _Entry(clock, first + slot_at(clock, sky), first + slot_at(other, sky), abs(late))


async def _go_on() -> None:
    pass


async def ask_trip(
    route: Sequence[Segment],
    departs: dt.datetime,
    weather: Weather,
    ask_all: AskAll,
    calendar: Calendar = USUAL,
    zone: dt.tzinfo = dt.UTC,
    also_at: Sequence[dt.datetime] = (),
    pause: Callable[[], Awaitable[None]] = _go_on,
    *,
    mode: Mode = "car",
    marks_stops: bool = False,
    shares: Mapping[int, float] = _ALL_WHOLE,
    present_s: float = math.inf,
) -> Trip:
    """When a leg begins depends on the answers before it, but there is no time to ask in turn.

    So every leg is asked at once for each hour that it is likely to fall in or near. Only a trip
    that turns out slower or faster than that needs another round. No context is asked twice.
    `pause` is awaited between departures, so that a node can serve others meanwhile.
    `marks_stops` says that the map marks its signals and crossings, so other roads have none.
    `shares` says, by their places in the route, how much is driven of roads that are not whole.
    `present_s` is the Unix time. Legs that begin within half an hour of it use their roads' `now`.
    """
    how = weather, calendar, zone, mode, present_s
    waiting = dict(enumerate(_Departure(time, *how) for time in (departs, *also_at)))
    wanted: list[Context] = []
    for departure in waiting.values():
        wanted += departure.likely(route)
        await pause()
    replies: dict[Context, Reply] = {}
    trips: dict[int, Trip] = {}
    while waiting:
        replies |= await ask_all(list(dict.fromkeys(wanted)))
        wanted = []
        for number, departure in list(waiting.items()):
            legs, missing = departure.legs(route, replies, marks_stops, shares)
            if not missing:
                trips[number] = _total(legs, replies)
                del waiting[number]
            wanted += missing
            await pause()
    return replace(trips[0], also=[trips[number] for number in range(1, len(trips))])


async def ask_arrival(
    route: Sequence[Segment],
    arrives: dt.datetime,
    weather: Weather,
    ask_all: AskAll,
    calendar: Calendar = USUAL,
    zone: dt.tzinfo = dt.UTC,
    pause: Callable[[], Awaitable[None]] = _go_on,
    *,
    mode: Mode = "car",
    marks_stops: bool = False,
    shares: Mapping[int, float] = _ALL_WHOLE,
    present_s: float = math.inf,
) -> Trip:
    """The latest trip whose `high_s` ends by then, so that 9 riders in 10 are on time.

    One round asks for the hours of every departure up to `SLOW_PACE` times the free-flow time
    ahead. Some are then tried against those replies, and only a slower trip needs another round.
    """
    end = arrives.replace(tzinfo=zone).astimezone(dt.UTC)

    def leaving(lead_s: float) -> dt.datetime:
        return (end - dt.timedelta(0, lead_s)).astimezone(zone).replace(tzinfo=None)

    def departure(lead_s: float) -> _Departure:
        return _Departure(leaving(lead_s), weather, calendar, zone, mode, present_s)

    free_s = sum([unhindered_s(road, with_mode(0, mode)) for road in route])
    replies: dict[Context, Reply] = {}

    async def tried(lead_s: int) -> Trip:
        while True:
            legs, wanted = departure(lead_s).legs(route, replies, marks_stops, shares)
            await pause()
            if not wanted:
                return _total(legs, replies)
            # A further round reaches well beyond this departure, so that it is likely the last.
            most_s = 2 * lead_s if replies else lead_s
            for early_s in [*range(int(_QUICK_PACE * free_s), most_s, 3600)[:24], most_s]:
                wanted += departure(early_s).likely(route, [_QUICK_PACE])
                await pause()
            replies.update(await ask_all([c for c in dict.fromkeys(wanted) if c not in replies]))

    return await _latest(tried, leaving, math.ceil(SLOW_PACE * free_s))


async def _latest(
    tried: Callable[[int], Awaitable[Trip]], leaving: Callable[[int], dt.datetime], lead_s: int
) -> Trip:
    """Seeks the lead that just covers its own trip: by secants, within what is known of it."""
    too_short_s, tries = 0, list[tuple[int, float]]()
    enough: tuple[int, Trip] | None = None
    while True:
        trip = await tried(lead_s)
        tries.append((lead_s, spare_s := lead_s - trip.high_s))
        if spare_s >= 0:
            enough = lead_s, trip
        else:
            too_short_s = lead_s
        was_s, was_spare_s = tries[-2] if len(tries) > 1 else (0, -trip.high_s)
        slope = max((spare_s - was_spare_s) / (lead_s - was_s or 1), _FLATTEST)
        # While every try is late, each aims to leave more to spare, so that one soon is not.
        aim_s = _SPARE_S / 2 * (1 if enough else 4 ** max(len(tries) - 3, 0))
        lead_s += math.ceil((aim_s - spare_s) / slope)
        if enough is not None:
            enough_s, trip = enough
            if enough_s - max(trip.high_s, too_short_s) <= _SPARE_S:
                return replace(trip, leave_at=leaving(enough_s))
            if len(tries) > _MOST_SECANTS or not too_short_s < lead_s < enough_s:
                lead_s = (too_short_s + enough_s) // 2


def exits_of(route: Sequence[Segment]) -> dict[int, int]:
    """The road that follows each. One that the route leaves by two ways is asked with no exit."""
    turns = {(road.segment, onward.segment) for road, onward in pairwise(route)}
    ways = Counter(segment for segment, _ in turns)
    return {segment: exit for segment, exit in turns if ways[segment] == 1}


def dates_of(trip: Trip) -> set[dt.date]:
    """Those of every hour that one of its legs blends in, at any of its departures."""
    clocks = {leg.enters for one in (trip, *trip.also) for leg in one.legs}
    return {_in_other_hour(clock).date() for clock in clocks} | {clock.date() for clock in clocks}


def _in_other_hour(clock: dt.datetime) -> dt.datetime:
    return clock + _HALF_HOUR if clock.minute >= 30 else clock - _HALF_HOUR


def _contexts(segment: Segment, entry: _Entry) -> tuple[Context, Context]:
    return context_of(segment.segment, entry.slot), context_of(segment.segment, entry.other_slot)


def _known(legs: list[_Walked]) -> list[KnownLegs]:
    """For each leg, from the others. Their pace counts by their share of the route."""
    shown = [_shown(leg) for leg in legs]
    totals = [sum(column) for column in zip(*shown, strict=True)]
    free_s = sum([leg.free_s for leg in legs]) or 1.0
    each = []
    for own in shown:
        known, slower, stops = totals[0] - own[0], totals[1] - own[1], totals[2] - own[2]
        stops += max(1 - known, 0.0) / len(legs)  # if none is known, one leg in all may have them
        each.append(KnownLegs(math.exp(slower / free_s), stops / max(known, 1.0)))
    return each


def _shown(leg: _Walked) -> tuple[float, float, float]:
    """How far a leg is known, its log pace times its free-flow time, and how far it may stop.

    Each of its two hours counts by its weight, so that nothing leaps on the hour.
    """
    known = slower = stops = 0.0
    entry, free_s = leg.entry, leg.free_s
    hours = (leg.own, entry.slot, 1 - entry.weight), (leg.other, entry.other_slot, entry.weight)
    for times, slot, weight in hours:
        if times.source != "free_flow":
            known += weight
            if times.waits:
                stops += weight * min(times.waits[0][1].share / _OFTEN_RED, 1) ** 2
            elif times.allowance.blind:
                stops += weight
            if min(times.moving[0], free_s) > 0:
                slower += weight * free_s * math.log(times.moving[0] / free_s / pace_of(slot))
    return known, slower, stops


def _total(walked: list[_Walked], replies: Mapping[Context, Reply]) -> Trip:
    every, legs = [leg.times for leg in walked], []
    for segment, free_s, entry, times, _, _, factor in walked:
        reply = replies[context_of(segment.segment, entry.slot)]
        times_s = widened(times.whole, [times.allowance], free_s)
        legs.append(Leg(segment.segment, entry.clock, times.source, *times_s, reply, factor))
    sources = [times.source for times in every]
    whole_s = sum([times.with_delay_s for times in every])
    vouched_s = sum([times.with_delay_s * times.vouched for times in every])
    free_s = sum([leg.free_s for leg in walked])
    return Trip(
        *widened(total(every), [times.allowance for times in every], free_s),
        from_nearby=sources.count("nearby"),
        from_free_flow=sources.count("free_flow"),
        degraded=any(times.degraded for times in every),
        legs=legs,
        vouched_share=round(vouched_s / whole_s, 3) if whole_s else 0.0,
    )
