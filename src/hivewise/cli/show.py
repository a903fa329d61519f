"""Replies in words."""

from typing import Final

from hivewise.api.replies import Leg, Reason, Reply, Trip

_MEANINGS: Final[dict[Reason | None, str]] = {
    "unknown": "no device offers this segment at this hour and weather",
    "hop_limit": "the hop limit ended the search",
    "busy": "the nodes on the way are at capacity",
    "timeout": "the deadline came first",
    "no_route": "no hub leads toward that part of the map",
    "expert_lost": "a more confident device has gone silent",
    "catching_up": "the keeper cannot yet tell what the best is",
    "unavailable": "this device's node is down, suspended or silent",
    "invalid": "the question is malformed",
}
_SOURCES: Final = {"nearby": "another hour or weather", "free_flow": "the map's free-flow time"}


def describe_reply(reply: Reply) -> str:
    why = f"{reply.reason}: {_MEANINGS.get(reply.reason)}"
    why += "; worth a retry" if reply.worth_a_retry else ""
    if reply.seconds is None or reply.low_s is None or reply.high_s is None:
        lines = [f"Refused ({why})"]
    else:
        repeated = f", repeated after {reply.age_ms} ms" if reply.age_ms else ""
        lines = [
            _times(reply.seconds, reply.low_s, reply.high_s),
            f"  from {reply.node}, confidence {reply.confidence:.2f}, {reply.count} observations, "
            f"model version {reply.model_version}{repeated}",
        ]
        if reply.degraded:
            lines.append(f"  degraded ({why})")
    if (near := reply.nearby) is not None:
        lines.append(
            f"  nearest known: {near.days} {near.hour:02}:00, {near.weather}: "
            f"{_times(near.seconds, near.low_s, near.high_s)}, from {near.node}"
        )
    if reply.path:
        lines.append(f"  path: {' -> '.join(reply.path)}")
    for step in reply.steps or ():
        action = f"chose {step.chose}, expecting {step.expected:.2f}: it " if step.chose else ""
        lines.append(f"    {step.node} {action}{step.why}")
    return "\n".join(map(_printable, lines))


def describe_trip(trip: Trip) -> str:
    lines = [*map(_leg, trip.legs), f"Total: {_times(trip.seconds, trip.low_s, trip.high_s)}"]
    for source, count in (("nearby", trip.from_nearby), ("free_flow", trip.from_free_flow)):
        if count:
            lines.append(f"  {count} of {len(trip.legs)} legs filled from {_SOURCES[source]}")
    return "\n".join(map(_printable, lines))


def _leg(leg: Leg) -> str:
    reply = leg.reply
    if leg.source == "answer":
        origin = f"{reply.node}{f', degraded ({reply.reason})' if reply.degraded else ''}"
    else:
        origin = f"refused ({reply.reason}), so {_SOURCES[leg.source]}"
    return f"{leg.enters:%H:%M:%S}  segment {leg.segment:<8} {leg.seconds:7.1f} s  {origin}"


def _times(seconds: float, low_s: float, high_s: float) -> str:
    return f"{seconds:g} s typically (80% of trips: {low_s:g} to {high_s:g} s)"


def _printable(line: str) -> str:
    """Names and explanations come from other devices, which must not steer the terminal."""
    return "".join(c if c.isprintable() else "?" for c in line)
