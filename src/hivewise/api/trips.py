"""A whole trip, put together from questions about its legs."""

import datetime as dt
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping, Sequence
from itertools import pairwise
from typing import Final, NamedTuple, TypeAlias

from msgspec.structs import replace

from hivewise.api.legs import KnownLegs, Times, between, pace_of, times_of, widened
from hivewise.api.replies import Reply, Trip
from hivewise.model.calendar import USUAL, Calendar
from hivewise.model.citymap import Segment
from hivewise.model.context import Context, Mode, Weather, context_of, with_mode
from hivewise.model.stops import in_a_row

CORRELATION: Final = 0.2
"""Between the log times of any two legs of one trip: the same driver meets the same day."""
SHARED_GUESS: Final = {"nearby": 0.12, "free_flow": 0.25}
"""Added to the correlation of two legs that are filled in the same way."""
TAIL: Final = 0.22
"""In deviations, what rare long delays add to a leg's mean beyond what its interval shows."""
MOST_TAIL: Final = 0.1
"""In log time, the furthest that they lift its mean above its median. A leg with a wide interval
is wide because its experts met those delays, so they must not be added again."""
TAIL_CANCELS: Final = 0.98
"""Those delays also widen a trip's interval, as if a little less of the variance cancelled."""
SLOW_PACE: Final = 2.5
"""Legs are also asked for the hour that this multiple of the free-flow time would reach."""
_OFTEN_RED: Final = 1 / 3  # of all trips. Rarer stops say little about the lights of other legs
_HALF_HOUR: Final = dt.timedelta(minutes=30)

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
    entry: _Entry
    times: Times
    """Between those of its own hour and the other."""
    own: Times
    other: Times


class _Departure:
    def __init__(
        self,
        departs: dt.datetime,
        weather: Weather,
        calendar: Calendar,
        zone: dt.tzinfo,
        mode: Mode,
    ) -> None:
        # Time is added in UTC, because the city's clock may change during the trip.
        self._start = departs.replace(tzinfo=zone).astimezone(dt.UTC)
        self._weather: Weather = weather
        self._first_slot = with_mode(0, mode)
        self._calendar, self._zone = calendar, zone

    def likely(self, route: Sequence[Segment]) -> list[Context]:
        """Each leg's contexts, if the trip goes at free flow or at `SLOW_PACE`."""
        contexts: list[Context] = []
        for pace in (1.0, SLOW_PACE):
            after_s = 0.0
            for segment in route:
                contexts += _contexts(segment, self._enter(after_s))
                after_s += segment.free_flow_s * pace
        return contexts

    def walk(
        self, route: Sequence[Segment], replies: Mapping[Context, Reply], known: list[KnownLegs]
    ) -> tuple[list[_Walked], list[Context]]:
        """The legs that have their replies, and the contexts that the others still need."""
        legs, missing, after_s = [], [], 0.0
        for segment, rest in zip(route, known, strict=True):
            entry = self._enter(after_s)
            own, other = contexts = _contexts(segment, entry)
            if own in replies and other in replies:
                hours = (
                    times_of(segment, entry.slot, replies[own], rest),
                    times_of(segment, entry.other_slot, replies[other], rest),
                )
                times = between(*hours, entry.weight)
                legs.append(_Walked(segment, entry, times, *hours))
                after_s += times.with_delay_s
            else:
                missing += [context for context in contexts if context not in replies]
                after_s += segment.free_flow_s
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
) -> Trip:
    """When a leg begins depends on the answers before it, but there is no time to ask in turn.

    So every leg is asked at once for each hour that it is likely to fall in or near. Only a trip
    that turns out slower or faster than that needs another round. No context is asked twice.
    `pause` is awaited between departures, so that a node can serve others meanwhile.
    """
    waiting = dict(
        enumerate(_Departure(d, weather, calendar, zone, mode) for d in (departs, *also_at))
    )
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
            legs, missing = departure.walk(route, replies, [KnownLegs()] * len(route))
            sources = {times.source for leg in legs for times in (leg.own, leg.other)}
            if not missing and "free_flow" in sources:
                legs, missing = departure.walk(route, replies, _known(legs))
            if not missing:
                trips[number] = _total(legs, replies)
                del waiting[number]
            wanted += missing
            await pause()
    return replace(trips[0], also=[trips[number] for number in range(1, len(trips))])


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
    free_flow_s = sum(leg.segment.free_flow_s for leg in legs) or 1.0
    each = []
    for own in shown:
        known, slower, stops = (total - part for total, part in zip(totals, own, strict=True))
        stops += max(1 - known, 0.0) / len(legs)  # if none is known, one leg in all may have them
        each.append(KnownLegs(math.exp(slower / free_flow_s), stops / max(known, 1.0)))
    return each


def _shown(leg: _Walked) -> tuple[float, float, float]:
    """How far a leg is known, its log pace times its free-flow time, and how far it may stop.

    Each of its two hours counts by its weight, so that nothing leaps on the hour.
    """
    known = slower = stops = 0.0
    entry, free_s = leg.entry, leg.segment.free_flow_s
    hours = (leg.own, entry.slot, 1 - entry.weight), (leg.other, entry.other_slot, entry.weight)
    for times, slot, weight in hours:
        if times.source != "free_flow":
            known += weight
            if times.stops:
                stops += weight * min(times.stops.share / _OFTEN_RED, 1) ** 2
            elif times.blind:
                stops += weight
            if min(times.seconds, free_s) > 0:
                slower += weight * free_s * math.log(times.seconds / free_s / pace_of(slot))
    return known, slower, stops


def _total(walked: list[_Walked], replies: Mapping[Context, Reply]) -> Trip:
    every = [leg.times for leg in walked]
    moving = _moving(every)
    seconds, low_s, high_s = moving.seconds, moving.low_s, moving.high_s
    if stops := [times.stops for times in every if times.stops]:
        unseen = [times.unseen_s for times in every]
        seconds, low_s, high_s = in_a_row(stops, unseen, moving.seconds, moving.deviation)
    legs = [
        times.leg(segment, entry.clock, replies[context_of(segment.segment, entry.slot)])
        for segment, entry, times, _, _ in walked
    ]
    sources = [times.source for times in every]
    whole_s = sum(times.with_delay_s for times in every)
    vouched_s = sum(times.with_delay_s * times.vouched for times in every)
    free_flow_s = sum(leg.segment.free_flow_s for leg in walked)
    seconds, low_s, high_s = widened((seconds, low_s, high_s), every, free_flow_s)
    return Trip(
        seconds,
        low_s,
        high_s,
        from_nearby=sources.count("nearby"),
        from_free_flow=sources.count("free_flow"),
        degraded=any(times.degraded for times in every),
        legs=legs,
        vouched_share=round(vouched_s / whole_s, 3) if whole_s else 0.0,
    )


def _moving(legs: list[Times]) -> Times:
    """The legs' delays partly cancel, so a trip's interval is narrower than their sum.

    And its typical time is longer than theirs added up: a leg's typical time leaves out the rare
    delays, but a long trip meets some. As more cancels, it moves toward the sum of their means.
    """
    deviations = [leg.deviation for leg in legs]
    spreads_s = [leg.seconds * deviation for leg, deviation in zip(legs, deviations, strict=True)]
    cancelled = (1 - CORRELATION) * _products(spreads_s)
    for source, shared in SHARED_GUESS.items():
        filled_s = [s for leg, s in zip(legs, spreads_s, strict=True) if leg.source == source]
        cancelled -= shared * _products(filled_s)
    cancelled = cancelled / sum(spreads_s) ** 2 if cancelled else 0.0

    seconds = sum(leg.seconds * math.exp(cancelled * _to_mean(leg)) for leg in legs)
    plain_s = sum(leg.seconds for leg in legs)
    low_s, high_s = (
        seconds * (sum(ends_s) / plain_s) ** math.sqrt(1 - TAIL_CANCELS * cancelled)
        if plain_s
        else 0.0
        for ends_s in ([leg.low_s for leg in legs], [leg.high_s for leg in legs])
    )
    return Times("answer", seconds, low_s, high_s)


def _to_mean(leg: Times) -> float:
    """From its median, in log time. Where a leg has stops, its rare delays are among them."""
    deviation = leg.deviation
    lift = deviation * (TAIL * (not leg.stops) + deviation / 2)
    # A few trips that are far apart may be of green and red lights, which they cannot show.
    most = max(MOST_TAIL, leg.blind * deviation**2)
    return min(lift, most) if leg.source == "answer" else lift


def _products(values: list[float]) -> float:
    """The sum of each value times each other one."""
    return sum(values) ** 2 - sum(value * value for value in values)
