"""A route at one time of departure: the contexts that it needs, and its trip once they are in."""

import math
from collections.abc import Mapping, Sequence
from typing import Final

from hivewise.api.allowances import widened
from hivewise.api.doubts import doubted
from hivewise.api.hours import Hours, Span
from hivewise.api.legs import KnownLegs, Times, between, part_of, times_of
from hivewise.api.present import holding, now_factor, slowed
from hivewise.api.replies import Leg, Notice, Reply, Trip
from hivewise.api.sums import total
from hivewise.model.citymap import Segment
from hivewise.model.context import SLOT_BITS, SLOT_MASK, Context, Mode, with_mode
from hivewise.model.paces import pace_of, unhindered_s

_MOST_LOST_S: Final = 7200.0
"""Even a long trip seldom loses more. Two times so far apart also leave no hour between theirs."""
_SLOWEST: Final = 10.0  # times the free-flow time, for a leg that has yet to be asked about
_OFTEN_RED: Final = 1 / 3  # of all trips. Rarer stops say little about the lights of other legs
_MAP_WORTH: Final = 8  # in known legs, for the pace of a route's others
_NONE_KNOWN: Final = KnownLegs()


class _Road:
    def __init__(self, segment: Segment, free_s: float, share: float) -> None:
        self.segment, self.id, self.free_s, self.share = segment, segment.segment, free_s, share
        self.passes_lights = False
        """Whether it is driven only in part, but to the signal at its end."""

    def context(self, key: int) -> Context:
        return (self.id << SLOT_BITS) + key


class Heard:
    """A route and the replies about it, which all its departures share."""

    def __init__(
        self, route: Sequence[Segment], mode: Mode, marks_stops: bool, shares: Mapping[int, float]
    ) -> None:
        slot = with_mode(0, mode)
        self.roads = [
            _Road(segment, unhindered_s(segment, slot), shares.get(place, 1.0))
            for place, segment in enumerate(route)
        ]
        for place in shares:
            road, onward = route[place], route[min(place + 1, len(route) - 1)]
            goes_on = onward.from_node == road.to_node and onward.to_node != road.from_node
            self.roads[place].passes_lights = road.signal and goes_on
        self.replies: dict[Context, Reply] = {}
        self.marks_stops = marks_stops
        self._times: dict[Context, Times] = {}
        self._hour_paces: dict[int, float] = {}

    def take(self, replies: Mapping[Context, Reply]) -> None:
        self.replies.update(replies)
        told: dict[int, list[float]] = {}
        for context, reply in self.replies.items():
            coarse = None if reply.nearby is None else reply.nearby.coarse
            if coarse is not None and coarse.hour_pace is not None:
                told.setdefault(context & SLOT_MASK, []).append(coarse.hour_pace)
        self._hour_paces = {slot: math.fsum(paces) / len(paces) for slot, paces in told.items()}

    def hour_pace(self, slot: int) -> float:
        """Zones that no box knows take it from the route's others."""
        return self._hour_paces.get(slot, 1.0)

    def times(self, road: _Road, key: int, reply: Reply, rest: KnownLegs) -> Times:
        times = self._times.get(road.context(key))
        if times is None:
            slot = key & SLOT_MASK
            rest = KnownLegs(rest.slower, rest.with_stops, self.hour_pace(slot), rest.seen)
            times = times_of(road.segment, slot, reply, rest, self.marks_stops)
            if times.source == "answer":  # any other depends on the other legs
                self._times[road.context(key)] = times
        return times


class _Walked:
    def __init__(
        self, road: _Road, span: Span, second: int, reply: Reply, own: Times, other: Times,
        ahead_s: float, notice: Notice | None,
    ) -> None:  # fmt: skip
        self.road, self.span, self.second, self.reply = road, span, second, reply
        self.own, self.other, self.free_s = own, other, road.share * road.free_s
        times = between(own, other, span.weight(second))
        self.now_factor = now_factor(times, reply.now, ahead_s)
        notice = None if notice is None else holding(notice, span.clock(second))
        self.is_closed = notice is not None and notice.closed
        if notice is not None and notice.factor is not None:  # `now` may be timing the same delay
            self.now_factor = max(self.now_factor, notice.factor)
        if self.now_factor != 1:
            times = slowed(times, self.now_factor)
        self.times = times if road.share == 1 else part_of(times, road.share, road.passes_lights)


class Departure:
    def __init__(self, heard: Heard, hours: Hours, present_s: float) -> None:
        self._heard, self._hours = heard, hours
        self._ahead_s = hours.start.timestamp() - present_s
        self.legs: list[_Walked] = []
        """Those that had their replies at the last `walk`."""

    def likely(self, pace: float) -> list[Context]:
        """Each leg's contexts, if the trip takes this multiple of its free-flow time."""
        contexts, hours, free_s = list[Context](), self._hours, 0.0
        for road in self._heard.roads:
            span = hours.span(hours.second(min(pace * free_s, free_s + _MOST_LOST_S)))
            contexts.append(road.context(span.key))
            contexts.append(road.context(span.other_key))
            free_s += road.free_s
        return contexts

    def walk(self) -> list[Context]:
        """Returns the contexts that its legs still need."""
        known = [_NONE_KNOWN] * len(self._heard.roads)
        missing = self._walk(known)
        if not missing and any(
            x.own.source != "answer" or x.other.source != "answer" for x in self.legs
        ):
            missing = self._walk(known := _known(self.legs, self._heard))
        return missing and missing + self._walk(known, keeps_pace=True)

    def in_doubt(self, route_s: float) -> set[int]:
        legs = [(leg.road.segment, leg.reply.consensus) for leg in self.legs]
        return doubted(legs, route_s, self._heard.marks_stops)

    def _walk(self, known: list[KnownLegs], keeps_pace: bool = False) -> list[Context]:
        """A leg with no reply takes its free-flow time, or else keeps the trip's pace so far."""
        heard, hours, missing = self._heard, self._hours, list[Context]()
        self.legs, after_s, free_s = [], 0.0, 0.0
        for place, road in enumerate(heard.roads):
            span = hours.span(second := hours.second(after_s))
            reply = heard.replies.get(road.context(span.key))
            others = heard.replies.get(road.context(span.other_key))
            if reply is None or others is None:
                contexts = road.context(span.key), road.context(span.other_key)
                missing += [context for context in contexts if context not in heard.replies]
                pace = min(after_s / free_s, _SLOWEST) if keeps_pace and free_s else 1.0
                after_s += road.free_s * pace
            else:
                own = heard.times(road, span.key, reply, known[place])
                other = heard.times(road, span.other_key, others, known[place])
                notice, ahead_s = reply.notice or others.notice, self._ahead_s + after_s
                leg = _Walked(road, span, second, reply, own, other, ahead_s, notice)
                self.legs.append(leg)
                after_s += leg.times.with_delay_s
            free_s += road.free_s
        return missing


def _known(legs: list[_Walked], heard: Heard) -> list[KnownLegs]:
    """For each leg, from the others. Their pace counts by their number or share of the route."""
    shown = [_shown(leg, heard) for leg in legs]
    totals: list[float] = [math.fsum(column) for column in zip(*shown, strict=True)]
    free_s = math.fsum([leg.free_s for leg in legs]) or 1.0
    each = []
    for own in shown:
        known, slower, stops = totals[0] - own[0], totals[1] - own[1], totals[2] - own[2]
        stops += max(1 - known, 0.0) / len(legs)  # if none is known, one leg in all may have them
        weight_s = min(free_s, totals[3] - own[3] + _MAP_WORTH * free_s / len(legs))
        seen = (totals[3] - own[3]) / weight_s
        each.append(KnownLegs(math.exp(slower / weight_s), stops / max(known, 1.0), seen=seen))
    return each


def _shown(leg: _Walked, heard: Heard) -> tuple[float, float, float, float]:
    """How far a leg is known, its log pace times its free-flow time, how far it may stop, and the
    free-flow time behind that pace.

    Each of its two hours counts by its weight, so that nothing leaps on the hour.
    """
    known = slower = stops = seen_s = 0.0
    span, free_s, share = leg.span, leg.free_s, leg.span.weight(leg.second)
    hours = (leg.own, span.slot, 1 - share), (leg.other, span.other_slot, share)
    for times, slot, weight in hours:
        if times.rests_on in ("answer", "other_hour"):
            known += weight
            if times.waits:
                stops += weight * min(times.waits[0][1].share / _OFTEN_RED, 1.0) ** 2
            elif times.allowance.blind:
                stops += weight
        if times.rests_on != "map" and min(times.moving[0], free_s) > 0:
            seen_s += weight * free_s
            usual_s = free_s * pace_of(slot) * heard.hour_pace(slot)
            slower += weight * free_s * math.log(times.moving[0] / usual_s)
    return known, slower, stops, seen_s


def trip_of(departure: Departure) -> Trip:
    """Of one that needs no more contexts."""
    every, legs = [leg.times for leg in departure.legs], []
    whole_s = vouched_s = free_s = lull_s = 0.0
    for leg in departure.legs:
        times, id, enters = leg.times, leg.road.id, leg.span.clock(leg.second)
        seconds, low, high = widened(times.whole, [times.allowance], leg.free_s)
        how = leg.reply, leg.now_factor, leg.own.rests_on
        legs.append(Leg(id, enters, times.source, seconds, low, high, *how))
        whole_s += times.with_delay_s
        vouched_s += times.with_delay_s * times.vouched
        free_s += leg.free_s
        # A slow `now` may be the end of that very lull.
        lull_s += times.whole[0] * max(times.lull / max(leg.now_factor, 1.0) - 1, 0.0)
    seconds, low, high = widened(total(every), [times.allowance for times in every], free_s)
    doubts = [every[place] for place in departure.in_doubt(whole_s)]
    vouched_s = max(vouched_s - sum([times.with_delay_s * times.vouched for times in doubts]), 0.0)
    sources = [times.source for times in every]
    return Trip(
        seconds,
        low,
        max(high, round(seconds + lull_s, 2)) if every[1:] else high,
        from_nearby=sources.count("nearby"),
        from_free_flow=sources.count("free_flow"),
        degraded=bool(doubts) or any(times.degraded for times in every),
        legs=legs,
        vouched_share=round(vouched_s / whole_s, 3) if whole_s else 0.0,
        closed=[leg.road.id for leg in departure.legs if leg.is_closed],
    )
