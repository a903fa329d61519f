"""One leg's times, from the replies about the two hours that it lies between."""

import math
from typing import Final, Literal, TypeAlias

from msgspec.structs import astuple, replace

from hivewise.api import replies
from hivewise.api.allowances import NO_ALLOWANCE, Allowance, allowance_for, blended, towards
from hivewise.api.replies import Coarse, Reply, RestsOn
from hivewise.model.citymap import Segment
from hivewise.model.confidence import NORMAL_90
from hivewise.model.context import DAY_PACE, NIGHT_PACE, mode_of, slot_of
from hivewise.model.estimate import MOST_LULL, Stops
from hivewise.model.paces import OWN_KMH, pace_of, paces_of, traffic_of, unhindered_s
from hivewise.model.posterior import STEP
from hivewise.model.shrinking import shrunk
from hivewise.model.sifting import ORDINARY_WAIT_S
from hivewise.model.stops import expected_on, times_with
from hivewise.model.walks import LONGEST_LIGHT_S, hidden_light_s

# How far off a filled leg is taken to be, in log time.
NEARBY_DEVIATION: Final = 0.15
FREE_FLOW_DEVIATION: Final = 0.34
_ROAD_DEVIATION: Final = 0.2  # if a keeper of 0.9.0 has not said how its trips spread
# Times a coarse leg's spread: how much is left of the allowance for a guess from the map alone.
# That is most if the hour's pace is still the rule of thumb's. See journal/spread.md.
_DOUBT_IN_A_KNOWN_HOUR: Final = 0.5
_DOUBT_IN_ANOTHER: Final = 1.5
_SLOW_AT_ANY_HOUR: Final = 0.25
"""In log time. What a busier hour shows beyond this may all be congestion."""
_QUIETER: Final = math.log(DAY_PACE / NIGHT_PACE)
_NEARBY_WORTH: Final = 12  # trips at most, since no number tells how this hour differs from theirs
_GUESS_WORTH: Final = 3
_NOTHING: Final = Coarse(1.0, 0, 1.0, 0)
_FERRY: Final = 5  # times the moving time, which with a long wait is more than a rush adds

Three: TypeAlias = tuple[float, float, float]
"""A median, and the ends of its 80% interval."""
Wait: TypeAlias = tuple[float, Stops, bool]
"""One hour's weight in a leg, its stops, and whether they are a jam."""
Source: TypeAlias = Literal["answer", "nearby", "free_flow"]


class Times:
    """Legs and departures share these, so only the function that makes one may change it."""

    def __init__(
        self, source: Source, whole: Three, moving: Three, waits: tuple[Wait, ...] = (),
        delay_s: float = 0.0,
    ) -> None:  # fmt: skip
        self.source: Source = source
        self.rests_on: RestsOn = "answer"
        self.whole = whole
        """Of all trips."""
        self.moving = moving
        """Of those that meet no stop."""
        self.waits = waits
        self.delay_s = delay_s
        """What the waits add to a trip on average."""
        self.vouched = 0.0
        """The share of it that rests on answers with no label."""
        self.degraded = True
        """Whether any of it is filled in, of another turn, barred to its mode, or labelled."""
        self.pace_spread = 0.0
        """The part of its deviation that is the rider's own pace, and so the same on each leg."""
        self.same_days = 0.0
        """The share of it that has no stops, and is slow on the days when other roads are."""
        self.lull = 1.0
        """Its time before a lull, which may end on all of a route's roads at once, over this."""
        self.tail = 1.0
        """How far it may have rare delays beyond its interval. A learned spread has them all."""
        self.lost = False
        """Whether it is filled in, though somebody may have an answer."""
        self.allowance = NO_ALLOWANCE

    def is_same(self, other: "Times") -> bool:
        return (
            self.whole == other.whole
            and self.moving == other.moving
            and self.source == other.source
            and self.waits == other.waits
            and self.vouched == other.vouched
            and self.degraded == other.degraded
            and self.same_days == other.same_days
            and self.lull == other.lull
            and self.tail == other.tail
            and self.allowance.figures() == other.allowance.figures()
        )

    def scaled(self, factor: float, waits: list[Wait], allowance: Allowance) -> "Times":
        (a, b, c), (x, y, z) = self.whole, self.moving
        whole, moving = (factor * a, factor * b, factor * c), (factor * x, factor * y, factor * z)
        times = Times(self.source, whole, moving, tuple(waits), factor * self.delay_s)
        times.vouched, times.degraded, times.allowance = self.vouched, self.degraded, allowance
        times.pace_spread, times.same_days, times.lull = self.pace_spread, self.same_days, self.lull
        times.tail = self.tail
        return times

    @property
    def with_delay_s(self) -> float:
        """What it adds to a long trip, which meets its share of the stops."""
        return self.moving[0] + self.delay_s


class KnownLegs:
    """What a trip's known legs suggest about those that are filled from the map."""

    def __init__(
        self, slower: float = 1.0, with_stops: float = 0.0, hour_pace: float = 1.0,
        seen: float = 0.0,
    ) -> None:  # fmt: skip
        self.slower = slower
        """How much slower than usual they are."""
        self.with_stops = with_stops
        """From 0 to 1, how far they show frequent stops, or have too few trips to rule them out."""
        self.hour_pace = hour_pace
        """What boxes along the route have found the hour to multiply a time by."""
        self.seen = seen
        """From 0 to 1, how far `slower` rests on them, and not on the map."""


def times_of(road: Segment, slot: int, reply: Reply, known: KnownLegs, marks_stops: bool) -> Times:
    """If the map `marks_stops`, the pool has allowed for hidden ones, and other roads have none."""
    pooled, free_s = reply.consensus, unhindered_s(road, slot)
    if times := _said("answer", pooled or reply):
        is_barred = mode_of(slot) not in road.modes  # its trips may be from before that
        if not (reply.degraded or is_barred or (pooled and pooled.other_turn)):
            times.vouched, times.degraded = 1.0, False
        if pooled:
            times.pace_spread, times.lull = max(0.0, pooled.pace_spread), _lull_of(pooled)
            times.same_days = float(pooled.jam and not times.waits)
            times.allowance = allowance_for(road, pooled, times.moving[0], free_s, marks_stops)
        return times
    times = _filled_in(road, slot, reply, known, marks_stops)
    times.lost = reply.reason != "unknown"
    return times


def _filled_in(
    road: Segment, slot: int, reply: Reply, known: KnownLegs, marks_stops: bool
) -> Times:
    free_s, near = unhindered_s(road, slot), reply.nearby
    coarse = _NOTHING if near is None or near.coarse is None else near.coarse
    guess = guess_of(road, slot, coarse, known)
    if (
        near
        and near.rests_on == "other_hour"
        and (times := _said("nearby", near.consensus or near))
    ):
        other = slot_of(near.days, near.hour, near.weather, mode_of(slot))
        stops = times.waits[0][1] if times.waits else None
        seconds = _moved(times.moving[0], other, slot, free_s * pace_of(slot), coarse)
        if seconds and not (stops and _may_be_rush(stops, other, slot)):
            if coarse is not _NOTHING and stops is None:
                trips = min(near.consensus.trips if near.consensus else STEP, _NEARBY_WORTH)
                others = coarse.road_trips + _GUESS_WORTH
                seconds = _by_ratio(seconds, guess.whole[0], others / (others + trips))
            deviation = math.hypot(deviation_of(times.moving), NEARBY_DEVIATION)
            times = _filled("nearby", seconds, deviation, stops)
            if stops and near.consensus:
                times.allowance = allowance_for(road, near.consensus, seconds, free_s, marks_stops)
            times.rests_on, times.lull = "other_hour", _lull_of(near.consensus)
            return times
    if mode_of(slot) not in OWN_KMH:
        red_s = hidden_light_s(road) if not marks_stops and mode_of(slot) == "car" else 0.0
        red_s *= math.sqrt(known.with_stops)
        knows_hour = coarse.hour_pace is not None or known.hour_pace != 1
        doubt = deviation_of(guess.moving) * (
            _DOUBT_IN_A_KNOWN_HOUR if knows_hour else _DOUBT_IN_ANOTHER
        )
        doubt = max(doubt, 1 - known.seen) if coarse is _NOTHING else min(doubt, 1.0)
        guess.allowance = Allowance(walked_s=red_s, guessed_s=doubt * guess.moving[0])
    return guess


def _lull_of(pooled: replies.Consensus | None) -> float:
    """A peer may send any number."""
    return min(pooled.lull, MOST_LULL) if pooled is not None and pooled.lull > 1 else 1.0


def guess_of(road: Segment, slot: int, coarse: Coarse, known: KnownLegs) -> Times:
    """From all but the road's answers by the hour: the map, made right by coarse answers."""
    route = math.log(known.slower)
    trips = coarse.road_trips, coarse.class_trips
    own = _in_slot(coarse.road_pace, coarse.road_busy, slot)
    kind = _in_slot(coarse.class_pace, coarse.class_busy, slot)
    pace = shrunk(math.log(own), trips[0], math.log(kind), trips[1], route)
    usual_s, hour = unhindered_s(road, slot) * pace_of(slot), coarse.hour_pace or known.hour_pace
    own, kind = coarse.road_spread or _ROAD_DEVIATION, coarse.class_spread or FREE_FLOW_DEVIATION
    deviation = math.sqrt(shrunk(own**2, trips[0], kind**2, trips[1], FREE_FLOW_DEVIATION**2))
    if (stops := expected_on(road, usual_s, deviation)) and coarse is not _NOTHING:
        longer = hour * math.exp(pace)
        stops = replace(stops, wait_s=longer * stops.wait_s)
        stops = replace(stops, wait_deviation_s=longer * stops.wait_deviation_s)
    source: Literal["nearby", "free_flow"] = "nearby" if coarse.road_trips else "free_flow"
    times = _filled(source, usual_s * hour * math.exp(pace), deviation, stops)
    times.tail = shrunk(0.0, trips[0], 0.0, trips[1], 1.0)
    times.rests_on = "road" if coarse.road_trips else "class" if coarse.class_trips else "map"
    return times


def _in_slot(pace: float, busy: float, slot: int) -> float:
    """A pace from hours that are so `busy`, as far as it holds in a slot that may be quieter."""
    quieter = min(max(math.log(busy / traffic_of(slot)) / _QUIETER, 0.0), 1.0)
    return pace / math.exp(quieter * max(math.log(pace) - _SLOW_AT_ANY_HOUR, 0.0))


def deviation_of(times_s: Three) -> float:
    """Capped at 1: a wider interval comes from experts who disagree, not from long delays."""
    _, low_s, high_s = times_s
    return min(math.log(high_s / low_s) / (2 * NORMAL_90), 1.0) if 0 < low_s < high_s else 0.0


def between(own: Times, other: Times, weight: float) -> Times:
    """`weight` is the other hour's: 0 in the middle of the leg's own hour, and a half at its edge.

    The hours are blended rank by rank, so each time lies between theirs. A mixture of their trips
    would leap from a quick group to a slow one.

    An answered hour is not blended with a filled one, which comes the whole way to meet it. If
    that one's answer was only lost, the leg lacks it, and is labelled.
    """
    if weight and other.lost and own.source == "answer":
        times = own.scaled(1.0, list(own.waits), own.allowance)
        times.vouched, times.degraded = (1 - weight) * own.vouched, True
        return times
    if (own.source == "answer") != (other.source == "answer"):
        weight = 0.0 if own.source == "answer" else 2 * weight
    if not weight or own.is_same(other):
        return own
    whole = _by_ratios(own.whole, other.whole, weight)
    times = Times(own.source, whole, whole)
    times.degraded = own.degraded or other.degraded
    times.pace_spread = towards(own.pace_spread, other.pace_spread, weight)
    times.same_days = towards(own.same_days, other.same_days, weight)
    times.tail = towards(own.tail, other.tail, weight)
    times.lull = towards(own.lull, other.lull, weight)
    times.allowance = blended(own.allowance, other.allowance, weight)
    if own.source == "answer":
        times.vouched = towards(own.vouched, other.vouched, weight)
    if own.waits or other.waits:
        # Waits add up in seconds. With this part of the other hour, the mean still moves by ratio.
        one_s, two_s = own.with_delay_s, other.with_delay_s
        if not math.isclose(one_s, two_s):
            weight = (_by_ratio(one_s, two_s, weight) - one_s) / (two_s - one_s)
        (a, b, c), (x, y, z) = own.moving, other.moving
        times.moving = towards(a, x, weight), towards(b, y, weight), towards(c, z, weight)
        times.delay_s = towards(own.delay_s, other.delay_s, weight)
        parts = (1 - weight, own), (weight, other)
        times.waits = tuple([(part, w[1], w[2]) for part, hour in parts for w in hour.waits])
    return times


def part_of(times: Times, share: float, passes_lights: bool) -> Times:
    """For a leg that covers only so much of its road. It meets that share of the waits, or all."""
    if not passes_lights:
        waits = [(share * part, stops, jam) for part, stops, jam in times.waits]
        return times.scaled(share, waits, blended(NO_ALLOWANCE, times.allowance, share))
    found = times.scaled(share, list(times.waits), times.allowance)
    ranks = zip(found.moving, times.whole, times.moving, strict=True)
    a, b, c = [part_s + max(whole_s - moving_s, 0.0) for part_s, whole_s, moving_s in ranks]
    found.whole, found.delay_s = (a, min(a, b), max(a, c)), times.delay_s
    return found


def _by_ratios(one: Three, two: Three, weight: float) -> Three:
    (a, b, c), (x, y, z) = one, two
    return _by_ratio(a, x, weight), _by_ratio(b, y, weight), _by_ratio(c, z, weight)


def _by_ratio(one_s: float, two_s: float, weight: float) -> float:
    if one_s <= 0 or two_s <= 0:  # a map may give a road no time
        return towards(one_s, two_s, weight)
    return one_s * math.pow(two_s / one_s, weight)


def _moved(seconds: float, source: int, slot: int, guess_s: float, coarse: Coarse) -> float | None:
    """Another slot's time as it would be in this one, or None if the map's guess is better.

    A busier hour's delay may be all congestion, so its time is only a ceiling.
    """
    (busy, weather), (was_busy, was_weather) = paces_of(slot), paces_of(source)
    seconds = seconds * weather / was_weather
    if coarse.hour_pace and coarse.nearby_hour_pace:
        busy, was_busy = busy * coarse.hour_pace, was_busy * coarse.nearby_hour_pace
    if coarse is not _NOTHING and min(guess_s, seconds) > 0:
        guess_s *= coarse.hour_pace or 1.0
        return guess_s * _in_slot(seconds * busy / was_busy / guess_s, traffic_of(source), slot)
    if not _is_busier(source, slot):
        return seconds * busy / was_busy
    return None if 0 < guess_s < seconds else seconds


def _is_busier(source: int, slot: int) -> bool:
    """By its band, or within one by the rule of thumb."""
    return traffic_of(source) > traffic_of(slot) or paces_of(source)[0] > paces_of(slot)[0]


def _may_be_rush(stops: Stops, source: int, slot: int) -> bool:
    """Whether a busier hour's stops may be its congestion, on the days that it has any.

    A light that stops fewer than half of the trips, or a ferry, is there at any hour.
    """
    if not _is_busier(source, slot):
        return False
    if stops.wait_s > max(ORDINARY_WAIT_S, _FERRY * stops.moving_s):
        return False
    return stops.share >= 0.5 or stops.wait_s > LONGEST_LIGHT_S


def _said(
    source: Literal["answer", "nearby"], said: Reply | replies.Consensus | replies.Nearby
) -> Times | None:
    if said.seconds is None or said.low_s is None or said.high_s is None:
        return None
    whole = said.seconds, said.low_s, said.high_s
    if said.stops is None:
        return Times(source, whole, whole)
    stops = Stops(*astuple(said.stops))
    jam = isinstance(said, replies.Consensus) and said.jam
    moving = _around(stops.moving_s, stops.moving_spread)
    return Times(source, whole, moving, ((1.0, stops, jam),), stops.share * stops.wait_s)


def _filled(
    source: Literal["nearby", "free_flow"], seconds: float, deviation: float, stops: Stops | None
) -> Times:
    moving = _around(seconds, deviation)
    if stops is None or seconds <= 0:
        return Times(source, moving, moving)
    stops = Stops(stops.share, stops.wait_s, stops.wait_deviation_s, seconds, deviation)
    waits = ((1.0, stops, False),)
    return Times(source, times_with(stops), moving, waits, stops.share * stops.wait_s)


def _around(seconds: float, deviation: float) -> Three:
    factor = math.exp(NORMAL_90 * deviation)
    return seconds, seconds / factor, seconds * factor
