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
from hivewise.model.stops import mixed, times_with, unseen_s

SLOWER_IN: Final[dict[Weather, float]] = {"clear": 1.0, "rain": 1.15, "snow": 1.3, "fog": 1.1}
"""Rules of thumb, used only where nobody knows a leg in the trip's weather."""
# How far off a filled leg is taken to be, in log time.
NEARBY_DEVIATION: Final = 0.15
FREE_FLOW_DEVIATION: Final = 0.35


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

    def leg(self, segment: int, enters: dt.datetime, reply: Reply) -> Leg:
        times_s = self.seconds, self.low_s, self.high_s
        if self.stops:
            moving = replace(self.stops, moving_s=self.seconds, moving_spread=self.deviation)
            times_s = times_with(moving)
        seconds, low_s, high_s = (round(time_s, 2) for time_s in times_s)
        return Leg(segment, enters, self.source, seconds, low_s, high_s, reply)


def times_of(segment: Segment, slot: int, reply: Reply, slower: float) -> Times:
    """`slower` is how much slower than usual the trip's known legs are."""
    if times := _said("answer", reply.consensus or reply):
        if times.stops:
            experts = reply.consensus.experts if reply.consensus else 1
            count = max(reply.count or 0, STEP)
            times = replace(times, unseen_s=unseen_s(times.stops, count, experts))
        return times if reply.degraded else replace(times, vouched=1.0)
    guess_s = segment.free_flow_s * pace_of(slot)
    if (near := reply.nearby) and (times := _said("nearby", near)):
        other = slot_of(near.days, near.hour, near.weather)
        dry_s = times.seconds * SLOWER_IN[describe_slot(slot)[2]] / SLOWER_IN[near.weather]
        if seconds := _moved(dry_s, other, slot, guess_s):
            deviation = math.hypot(times.deviation, NEARBY_DEVIATION)
            return Times("nearby", *_around(seconds, deviation), stops=times.stops)
    return Times("free_flow", *_around(guess_s * slower, FREE_FLOW_DEVIATION))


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
    parts = [(w, t.stops) for w, t in ((1 - weight, own), (weight, other)) if w and t.stops]
    vouched = (1 - weight) * own.vouched + weight * other.vouched if own.source == "answer" else 0
    stops = mixed(parts, seconds, 0.0) if parts else None
    more_s = (1 - weight) * own.unseen_s + weight * other.unseen_s
    return Times(own.source, seconds, low_s, high_s, vouched, stops, more_s)


def _moved(seconds: float, source: int, slot: int, guess_s: float) -> float | None:
    """Another hour's time as it would be in this one, or None if the map's guess is better.

    A busier hour's delay may be all congestion, so its time is only a ceiling.
    """
    if usual_pace(source) <= usual_pace(slot):
        return seconds * usual_pace(slot) / usual_pace(source)
    return seconds if seconds <= guess_s else None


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
