"""Replies in words."""

from typing import Final

from hivewise.api.meanings import REASONS, step_in_words
from hivewise.api.replies import Leg, Notice, Reply, Trip
from hivewise.model.aliases import ALIAS_MARK
from hivewise.model.context import MODES

_RESTS_ON: Final = {
    "other_hour": "another hour or weather",
    "road": "the road at any hour",
    "class": "like roads in its zone",
    "map": "the map's time for that hour",
}


def describe_reply(reply: Reply) -> str:
    why: str = reply.reason or ""
    why += f": {REASONS[why]}" if why in REASONS else ""
    why += "; worth a retry" if reply.worth_a_retry else ""
    if reply.seconds is None or reply.low_s is None or reply.high_s is None:
        lines = [f"Refused ({why})"]
    else:
        is_repeat = reply.age_ms and not reply.deposited  # a deposit's age is only the lease
        repeated = f", repeated after {reply.age_ms} ms" if is_repeat else ""
        lines = [
            _times(reply.seconds, reply.low_s, reply.high_s),
            f"  from {_who(reply.node)}, confidence {reply.confidence:.2f}, "
            f"at least {reply.count} observations, model version {reply.model_version}{repeated}",
        ]
        if reply.deposited:
            lines.append("  a keeper answered for that phone, which had deposited this answer")
        if reply.degraded:
            lines.append(f"  degraded ({why})")
        elif reply.vouched_by:
            lines.append(f"  {_who(reply.vouched_by)} vouches that no device is much surer")
        if reply.best_confidence is not None:
            lines.append(f"  the best confidence known for it is {reply.best_confidence:.2f}")
        if (pooled := reply.consensus) is not None and pooled.experts > 1:
            times = _times(pooled.seconds, pooled.low_s, pooled.high_s)
            lines.append(f"  {pooled.experts} devices together say {times}")
    if reply.detail:
        lines.append(f"  {reply.detail}")
    if reply.notice is not None:
        lines.append(f"  notice: {describe_notice(reply.notice)}")
    if (now := reply.now) is not None:
        lines.append(f"  now: {now.seconds:g} s, timed by {now.node} {now.age_ms // 1000} s ago")
    if (near := reply.nearby) is not None and near.rests_on != "other_hour":
        times = _times(near.seconds, near.low_s, near.high_s)
        lines.append(f"  going by {_RESTS_ON[near.rests_on]}: {times}")
    elif near is not None:
        lines.append(
            f"  nearest known: {near.days} {near.hour:02}:00, {near.weather}: "
            f"{_times(near.seconds, near.low_s, near.high_s)}, from {_who(near.node)}"
            f"{' (disputed)' * near.disputed}"
        )
    if reply.path:
        lines.append(f"  path: {' -> '.join(reply.path)}")
    return "\n".join(map(printable, lines + _steps(reply)))


def _steps(reply: Reply) -> list[str]:
    lines = []
    for step in reply.steps or ():
        action = f"chose {step.chose}, expecting {step.expected:.2f}: it " if step.chose else ""
        took = "" if step.ms is None else f" ({step.ms} ms)"
        lines.append(f"    {step.node} {action}{step_in_words(step, reply)}{took}")
    return lines


def describe_notice(notice: Notice) -> str:
    what = "closed" if notice.closed else f"{notice.factor:g} times the usual time"
    modes = f" for {', '.join(notice.modes)}" if len(notice.modes) < len(MODES) else ""
    return f"{what}{modes} until {notice.until:%Y-%m-%d %H:%M}, given at {notice.node}"


def describe_trip(trip: Trip) -> str:
    lines = [line for leg in trip.legs for line in (_leg(leg), *_steps(leg.reply))]
    lines += _whole("Total", trip)
    if trip.off_map:
        unknown = ", ".join(map(str, trip.off_map))
        lines.append(f"  not on this device's map, so only guessed: segment {unknown}")
    if trip.off_map_m:
        lines.append(f"  {trip.off_map_m:,.0f} m of the route follow no road, so are guessed")
    if trip.leave_at:
        lines.append(f"Leave at {trip.leave_at:%H:%M%z on %Y-%m-%d} to be on time 9 days in 10.")
    for other in trip.also:
        lines += _whole(f"At {other.legs[0].enters:%H:%M}", other)
    return "\n".join(map(printable, lines))


def _whole(name: str, trip: Trip) -> list[str]:
    lines = [f"{name}: {_times(trip.seconds, trip.low_s, trip.high_s)}"]
    if trip.closed:
        lines.append(f"  CLOSED, so take another route: segment {', '.join(map(str, trip.closed))}")
    for kind, words in _RESTS_ON.items():
        if count := sum(leg.rests_on == kind for leg in trip.legs):
            lines.append(f"  {count} of {len(trip.legs)} legs filled from {words}")
    if trip.degraded:
        lines.append(f"  degraded: {trip.vouched_share:.0%} of the time is vouched for")
    return lines


def _leg(leg: Leg) -> str:
    reply = leg.reply
    if leg.rests_on == "answer":
        origin = f"{reply.node}{f', degraded ({reply.reason})' if reply.degraded else ''}"
    else:
        origin = f"refused ({reply.reason}), so {_RESTS_ON[leg.rests_on]}"
    if reply.steps and reply.detail:
        origin += f"; {reply.detail}"
    if leg.now_factor != 1:
        origin += f"; now {leg.now_factor:.1f} times the typical time"
    return f"{leg.enters:%H:%M:%S}  segment {leg.segment:<8} {leg.seconds:7.1f} s  {origin}"


def _who(node: str | None) -> str:
    return f"a rider's phone (alias {node})" if node and node.startswith(ALIAS_MARK) else f"{node}"


def _times(seconds: float, low_s: float, high_s: float) -> str:
    return f"{seconds:g} s typically (80% of trips: {low_s:g} to {high_s:g} s)"


def printable(line: str) -> str:
    """Names and explanations come from other devices, which must not steer the terminal."""
    return "".join(c if c.isprintable() else "?" for c in line)
