"""Turns what routing found into the reply that an app sees."""

import datetime as dt
from collections.abc import Callable
from math import erf, exp, sqrt
from typing import Any, Final

from msgspec.structs import astuple, replace

from hivewise.api.legs import KnownLegs, deviation_of, guess_of
from hivewise.api.replies import Coarse, Consensus, Nearby, Notice, Now, Reply, Step, Stops
from hivewise.model import estimate as model
from hivewise.model.citymap import Segment
from hivewise.model.confidence import TOLERANCE, significant
from hivewise.model.consensus import interval
from hivewise.model.context import MODES, describe_slot
from hivewise.model.notices import RoadNotice
from hivewise.model.now import Now as Timing
from hivewise.model.stops import is_sound
from hivewise.routing.interface import Answer, Outcome

_BY_TURN: Final = 1.6  # the slowest way out of a road, over the quickest
_FURTHEST: Final = 300  # of a pace, so that no peer can hand an app what JSON cannot carry

# Compiled code would look each of these up by name at every call, and each field of a struct too.
_reply: Final[Any] = Reply
_consensus: Final[Any] = Consensus
_fields: Final[Callable[[Any], tuple[Any, ...]]] = astuple


def reply_to(query_id: int, outcome: Outcome) -> Reply:
    reply: Reply
    fields: tuple[Any, ...] = _fields(outcome)
    path, answer, reason, age_ms, nearby, steps, vouched_by, pooled, best, disputed = fields[:10]
    if answer is None:
        reply = Reply(query_id, "refusal", path, reason)
        reply.vouched_by = vouched_by
        if nearby is not None:
            reply.nearby = _nearby(nearby[0], nearby[1], disputed, pooled)
    else:
        node, version, estimate = _fields(answer)[:3]
        seconds, _, _, confidence, count, variance, entropy, stops = _fields(estimate)[:8]
        low_s, high_s = interval(estimate, pooled)
        reply = _reply(
            query_id,
            "answer",
            path,
            reason,
            seconds,
            low_s,
            high_s,
            node,
            version,
            confidence,
            reason is not None,
            age_ms,
            count,
            variance,
            entropy,
            None,
            None,
            None,
            vouched_by,
            None if pooled is None else _pooled(pooled),
            best,
            None if stops is None else _stops(stops),
            None,
            None,
            fields[10],
        )
    if reason is not None:
        reply.detail = outcome.detail
    if steps is not None:
        reply.steps = [Step(s.node, s.chose, s.expected, s.why, s.ms) for s in steps]
    return reply


def with_paces(reply: Reply, paces: model.Paces, road: Segment, slot: int) -> Nearby:
    """A refusal's `nearby`, or in place of none the time that a trip would give the road."""
    logs = paces.road, paces.kind, paces.hour, paces.nearby_hour, paces.road_busy, paces.kind_busy
    road_pace, kind, hour, other, road_busy, kind_busy = [
        None if pace is None else round(exp(min(max(pace, -_FURTHEST), _FURTHEST) / 100), 3)
        for pace in logs
    ]
    trips = max(paces.road_trips, 0), max(paces.kind_trips, 0)
    spreads = [
        None if spread is None else min(max(spread, 0), 100) / 100
        for spread in (paces.road_spread, paces.kind_spread)
    ]
    coarse = Coarse(
        road_pace or 1.0, trips[0], kind or 1.0, trips[1], hour, other, spreads[0], spreads[1],
        road_busy or 1.0, kind_busy or 1.0,
    )  # fmt: skip
    if reply.nearby is not None:
        return replace(reply.nearby, coarse=coarse)
    whole = guess_of(road, slot, coarse, KnownLegs()).whole
    times_s, deviation = [significant(time_s) for time_s in whole], deviation_of(whole) or 1.0
    return Nearby(
        *describe_slot(slot), times_s[0], times_s[1], times_s[2],
        reply.vouched_by or reply.path[-1], 0, round(erf(TOLERANCE / deviation / sqrt(2)), 3),
        rests_on="road" if coarse.road_trips else "class", coarse=coarse,
    )  # fmt: skip


def now_of(now: Timing) -> Now:
    return Now(now.seconds, now.age_ms, now.vehicles, now.node)


def notice_of(told: RoadNotice, segment: int | None, clock: dt.tzinfo) -> Notice:
    """`segment` is the apps' id for its road."""
    modes = [mode for place, mode in enumerate(MODES) if told.modes >> place & 1]
    until = dt.datetime.fromtimestamp(told.until, clock).replace(tzinfo=None)
    return Notice(segment, not told.factor, told.factor or None, until, modes, told.node)


def _nearby(slot: int, answer: Answer, disputed: bool, pooled: model.Consensus | None) -> Nearby:
    estimate = answer.estimate
    times_s = estimate.seconds, estimate.low_s, estimate.high_s
    tags = answer.node, answer.version, estimate.confidence
    more = _stops(estimate.stops), None if pooled is None else _pooled(pooled)
    return Nearby(*describe_slot(slot), *times_s, *tags, disputed, *more)


def _pooled(pooled: model.Consensus) -> Any:
    fields: tuple[Any, ...] = _fields(pooled)
    seconds, low_s, high_s, experts, stops, _, trips, jam, other, turns_s = fields[:10]
    pace, divided, lull = fields[10:]
    by_turn = turns_s is not None and turns_s[1] > _BY_TURN * turns_s[0]
    stops = None if stops is None else _stops(stops)
    return _consensus(
        seconds, low_s, high_s, experts, stops, trips, jam, other, pace, divided, by_turn, lull
    )


def _stops(stops: model.Stops | None) -> Stops | None:
    return Stops(*_fields(stops)) if stops is not None and is_sound(stops) else None
