"""One leg's times, from the replies about the two hours that it lies between."""

import datetime as dt
import math
from typing import Final, Literal

import msgspec
from msgspec.structs import astuple, replace

from hivewise.api import replies
from hivewise.api.replies import Leg, Reply
from hivewise.model.citymap import Segment
from hivewise.model.confidence import NORMAL_90
from hivewise.model.context import Weather, describe_slot, slot_of, usual_pace
from hivewise.model.estimate import Stops
from hivewise.model.posterior import STEP
from hivewise.model.sifting import ORDINARY_WAIT_S
from hivewise.model.stops import (
    blindness,
    held_between,
    mixed,
    scaled,
    times_with,
    unseen_s,
    with_blind_legs,
)
from hivewise.model.walks import LONGEST_LIGHT_S, hidden_light_s, walked_s

SLOWER_IN: Final[dict[Weather, float]] = {"clear": 1.0, "rain": 1.15, "snow": 1.3, "fog": 1.1}
"""Rules of thumb, used only where nobody knows a leg in the trip's weather."""
# How far off a filled leg is taken to be, in log time.
NEARBY_DEVIATION: Final = 0.15
FREE_FLOW_DEVIATION: Final = 0.34
_HELD_UP: Final = 2  # times the free-flow time, beyond which a time may hold a stop
_MAY_BE_QUICK: Final = 0.35  # the share of trips that keep moving, where a few trips all stopped
_ALL_QUICK: Final = 1.5  # times that mean saving: how much more a lucky trip saves on one leg
_GIVEN_UP: Final = 0.3  # of the reach below the median, by legs that are widened above it
# Times a leg's `walked_s`: what its mean delay may lack, and how far above that a slow trip lies.
_WALKED_MEAN: Final = 0.4
_WALKED_REACH: Final = 1.2
_FERRY: Final = 5  # times the moving time, which with a long wait is more than a rush adds


class Times(msgspec.Struct, frozen=True, gc=False):
    """Of the trips that meet no stop, and any stops beside them."""

    source: Literal["answer", "nearby", "free_flow"]
    seconds: float
    low_s: float
    high_s: float
    vouched: float = 0.0
    """The share of it that rests on answers with no label."""
    stops: Stops | None = None
    unseen_s: float = 0.0
    """The most that its stops are likely to understate the mean delay by."""
    degraded: bool = True
    """Whether any of it is filled in or rests on an answer with a label."""
    blind: float = 0.0
    """How far its experts have too few trips to rule out stops."""
    quicker_s: float = 0.0
    """What it may save on average, if their few trips all stopped and others do not."""
    walked_s: float = 0.0
    """A wait that it may show too seldom, as riders took it for a walk."""

    @property
    def deviation(self) -> float:
        """Capped at 1: a wider interval comes from experts who disagree, not from long delays."""
        if not 0 < self.low_s < self.high_s:
            return 0.0
        return min(math.log(self.high_s / self.low_s) / (2 * NORMAL_90), 1)

    @property
    def with_delay_s(self) -> float:
        """What it adds to a long trip, which meets its share of the stops."""
        return self.seconds + (self.stops.share * self.stops.wait_s if self.stops else 0)

    @property
    def of_all_trips(self) -> tuple[float, float, float]:
        """The median and the interval, with the stops."""
        if self.stops is None:
            return self.seconds, self.low_s, self.high_s
        return times_with(replace(self.stops, moving_s=self.seconds, moving_spread=self.deviation))

    def leg(self, segment: Segment, enters: dt.datetime, reply: Reply) -> Leg:
        seconds, low_s, high_s = widened(self.of_all_trips, [self], segment.free_flow_s)
        return Leg(segment.segment, enters, self.source, seconds, low_s, high_s, reply)


class KnownLegs(msgspec.Struct, frozen=True, gc=False):
    """What a trip's known legs suggest about those that are filled from the map."""

    slower: float = 1.0
    """How much slower than usual they are."""
    with_stops: float = 0.0
    """From 0 to 1, how far they show frequent stops, or have too few trips to rule them out."""


def times_of(segment: Segment, slot: int, reply: Reply, known: KnownLegs) -> Times:
    if times := _said("answer", reply.consensus or reply):
        experts = reply.consensus.experts if reply.consensus else 1
        if times.stops:
            count = max(reply.count or 0, STEP)
            hidden_s = walked_s(segment, times.stops, count)
            more_s = unseen_s(times.stops, count, experts) + _WALKED_MEAN * hidden_s
            times = replace(times, unseen_s=more_s, walked_s=hidden_s)
        elif blind := blindness(reply.count or 0, experts):
            delay_s = max(times.seconds - _HELD_UP * segment.free_flow_s, 0)
            times = replace(times, blind=blind, quicker_s=blind * _MAY_BE_QUICK * delay_s)
        return times if reply.degraded else replace(times, vouched=1.0, degraded=False)
    guess_s = segment.free_flow_s * pace_of(slot)
    if (near := reply.nearby) and (times := _said("nearby", near)):
        other = slot_of(near.days, near.hour, near.weather)
        dry_s = times.seconds * SLOWER_IN[describe_slot(slot)[2]] / SLOWER_IN[near.weather]
        if (seconds := _moved(dry_s, other, slot, guess_s)) and not _is_jam(times, other, slot):
            deviation = math.hypot(times.deviation, NEARBY_DEVIATION)
            return Times("nearby", *_around(seconds, deviation), stops=times.stops)
    guess = _around(guess_s * known.slower, FREE_FLOW_DEVIATION)
    red_s = hidden_light_s(segment) * math.sqrt(known.with_stops)  # as they add up in squares
    return Times("free_flow", *guess, walked_s=red_s)


def pace_of(slot: int) -> float:
    """A typical time, as a multiple of the free-flow time."""
    return usual_pace(slot) * SLOWER_IN[describe_slot(slot)[2]]


def between(own: Times, other: Times, weight: float) -> Times:
    """`weight` is the other hour's: 0 in the middle of the leg's own hour, and a half at its edge.

    An answered hour is not blended with a filled one, which comes the whole way to meet it.
    """
    if (own.source == "answer") != (other.source == "answer"):
        weight = 0 if own.source == "answer" else 2 * weight
    if not weight or own == other or min(own.low_s, other.low_s) <= 0:
        return own
    ends = (own.seconds, other.seconds), (own.low_s, other.low_s), (own.high_s, other.high_s)
    seconds, low_s, high_s = (one * (two / one) ** weight for one, two in ends)
    vouched = (1 - weight) * own.vouched + weight * other.vouched if own.source == "answer" else 0
    more_s = (1 - weight) * own.unseen_s + weight * other.unseen_s
    degraded = own.degraded or other.degraded
    blind = (1 - weight) * own.blind + weight * other.blind
    less_s = (1 - weight) * own.quicker_s + weight * other.quicker_s
    hidden_s = (1 - weight) * own.walked_s + weight * other.walked_s
    times = Times(
        own.source, seconds, low_s, high_s, vouched, None, more_s, degraded, blind, less_s, hidden_s
    )
    parts = [(w, t.stops) for w, t in ((1 - weight, own), (weight, other)) if w and t.stops]
    if not parts:
        return times
    stops, plain = parts[0][1], other if own.stops else own
    own_s, other_s = own.of_all_trips[0], other.of_all_trips[0]
    if plain.stops or plain.seconds < stops.moving_s + stops.wait_s / 2:
        stops = mixed(parts, seconds, times.deviation)
    else:  # every trip of the plain hour may have stopped, so it is the wait that fades
        if not math.isclose(own_s, other_s):  # its time must move by ratios, as other legs' do
            weight = ((other_s / own_s) ** weight - 1) / (other_s / own_s - 1)
        moving_s = (1 - weight) * own.seconds + weight * other.seconds
        share = 1 - weight if own.stops else weight
        stops = replace(scaled(stops, share, moving_s), moving_spread=times.deviation)
    stops = held_between(stops, *sorted((own_s, other_s)))
    seconds, low_s, high_s = _around(stops.moving_s, stops.moving_spread)
    return replace(times, seconds=seconds, low_s=low_s, high_s=high_s, stops=stops)


def widened(
    times_s: tuple[float, float, float], legs: list[Times], free_flow_s: float
) -> tuple[float, float, float]:
    """A median and its interval as they are given out, allowing for what few trips cannot show."""
    seconds, low_s, high_s = times_s
    if hidden_s := [_WALKED_REACH * leg.walked_s for leg in legs if leg.walked_s]:
        high_s = seconds + math.hypot(high_s - seconds, *hidden_s)
    if any(blind := [leg.blind for leg in legs]):
        high_s = with_blind_legs(seconds, high_s, blind)
        # With nearly no trips left above the interval, more may lie below it.
        low_s *= (seconds / low_s) ** (_GIVEN_UP * sum(blind) / len(blind)) if low_s else 1
        quicker_s = [leg.quicker_s for leg in legs]
        less_s = sum(quicker_s) + _ALL_QUICK * math.hypot(*quicker_s)
        low_s = max(low_s - less_s, min(low_s, free_flow_s))
    return round(seconds, 2), round(low_s, 2), round(high_s, 2)


def _moved(seconds: float, source: int, slot: int, guess_s: float) -> float | None:
    """Another hour's time as it would be in this one, or None if the map's guess is better.

    A busier hour's delay may be all congestion, so its time is only a ceiling.
    """
    if usual_pace(source) <= usual_pace(slot):
        return seconds * usual_pace(slot) / usual_pace(source)
    return seconds if seconds <= guess_s else None


def _is_jam(times: Times, source: int, slot: int) -> bool:
    """Whether a busier hour's stops may be its congestion, on the days that it has any.

    A light that stops fewer than half of the trips, or a ferry, is there at any hour.
    """
    if times.stops is None or usual_pace(source) <= usual_pace(slot):
        return False
    if times.stops.wait_s > max(ORDINARY_WAIT_S, _FERRY * times.seconds):
        return False
    return times.stops.share >= 0.5 or times.stops.wait_s > LONGEST_LIGHT_S


def _said(
    source: Literal["answer", "nearby"], said: Reply | replies.Consensus | replies.Nearby
) -> Times | None:
    if said.seconds is None or said.low_s is None or said.high_s is None:
        return None
    if said.stops is None:
        return Times(source, said.seconds, said.low_s, said.high_s)
    stops = Stops(*astuple(said.stops))
    return Times(source, *_around(stops.moving_s, stops.moving_spread), stops=stops)


def _around(seconds: float, deviation: float) -> tuple[float, float, float]:
    factor = math.exp(NORMAL_90 * deviation)
    return seconds, seconds / factor, seconds * factor
