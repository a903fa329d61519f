"""Replies, exactly as apps see them in Python and in JSON."""

import datetime as dt
from typing import Final, Literal, TypeAlias

import msgspec

from hivewise.model.context import Days, Mode, Weather
from hivewise.routing import interface as routing

Reason: TypeAlias = Literal[routing.Reason, "invalid", "not_admitted", "retired"]
RestsOn: TypeAlias = Literal["answer", "other_hour", "road", "class", "map"]
WORTH_A_RETRY: Final[frozenset[Reason]] = frozenset(
    ("busy", "timeout", "no_route", "expert_lost", "catching_up", "unavailable")
)


class Stops(msgspec.Struct, frozen=True, gc=False):
    """Where a `share` of the trips stop and wait, as at a red light. The others keep moving."""

    share: float
    wait_s: float
    wait_deviation_s: float
    moving_s: float
    moving_spread: float


class Consensus(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """The pooled time and 80% interval of up to 16 experts. This is what to show a rider.

    At least `trips` observations lie behind it. With `jam`, its stops, or with none its slower
    trips, fall on days when other roads are slow too.
    With `other_turn`, every expert left the road by another way than the route.
    `pace_spread` is the deviation of log time between riders, where they plainly differ.
    With `divided`, several experts have quite another time, or most have none of its stops.
    With `by_turn`, the road's time depends much on the way by which it is left.
    If the road has lately become quicker, `lull` is its earlier time over this one.
    """

    seconds: float
    low_s: float
    high_s: float
    experts: int
    stops: Stops | None = None
    trips: int = 0
    jam: bool = False
    other_turn: bool = False
    pace_spread: float = 0.0
    divided: bool = False
    by_turn: bool = False
    lull: float = 1.0


class Coarse(msgspec.Struct, frozen=True, gc=False):
    """Pooled coarse answers. Each pace is a multiple of the time that the map alone suggests.

    One is of this road at any hour, and one of its class of road in its zone. A pace with no trips
    is 1. `hour_pace` is what fog boxes have found the hour that was asked about to multiply a time
    by, beyond the rule of thumb, and `nearby_hour_pace` the same for the hour in `nearby`.
    Each spread is the deviation of one trip's log time from that pace. Each `busy` is how busy the
    hours behind it may be, from 1 at night to 1.5 in a rush.
    """

    road_pace: float
    road_trips: int
    class_pace: float
    class_trips: int
    hour_pace: float | None = None
    nearby_hour_pace: float | None = None
    road_spread: float | None = None
    class_spread: float | None = None
    road_busy: float = 1.0
    class_busy: float = 1.0


class Nearby(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """An answer for another context of the same segment, if it `rests_on` an `other_hour`.

    Otherwise it is worked out from `coarse`, for the days, hour and weather that were asked about.
    Its `node` is then the hub that pooled those, and its `model_version` is 0.
    """

    days: Days
    hour: int
    weather: Weather
    seconds: float
    low_s: float
    high_s: float
    node: str
    model_version: int
    confidence: float
    disputed: bool = False
    stops: Stops | None = None
    consensus: Consensus | None = None
    rests_on: Literal["other_hour", "road", "class"] = "other_hour"
    coarse: Coarse | None = None


class Now(msgspec.Struct, frozen=True, gc=False):
    """What the vehicles took that a fog box, `node`, has just timed. The last left `age_ms` ago.

    It is worth so many `vehicles`, of which earlier ones count for less.
    """

    seconds: float
    age_ms: int
    vehicles: int
    node: str


class Notice(msgspec.Struct, frozen=True, gc=False):
    """The operator's word, given at the box `node`, on a road for these `modes`.

    It is `closed`, or takes `factor` times its usual time. A reply's own times stay the usual ones.
    `until` is on the city's clock. `segment` is None if this node's map has no id for the road.
    """

    segment: int | None
    closed: bool
    factor: float | None
    until: dt.datetime
    modes: list[Mode]
    node: str


class Step(msgspec.Struct, frozen=True, gc=False):
    """One node's decision. `chose` is empty where the node replied."""

    node: str
    chose: str
    expected: float
    why: str
    ms: int | None = None
    """From when that node had the question until it replied, so the later hops are in it."""


class Reply(msgspec.Struct, omit_defaults=True, gc=False):
    """An answer or a refusal. The fields from `seconds` to `entropy` belong to answers alone."""

    id: int
    outcome: Literal["answer", "refusal"]
    path: list[str]
    reason: str | None = None
    """A `Reason`. A later release may add one, which is passed on as it came."""
    seconds: float | None = None
    low_s: float | None = None
    high_s: float | None = None
    node: str | None = None
    model_version: int | None = None
    confidence: float | None = None
    degraded: bool | None = None
    age_ms: int | None = None
    count: int | None = None
    variance: float | None = None
    entropy: float | None = None
    nearby: Nearby | None = None
    steps: list[Step] | None = None
    detail: str | None = None
    vouched_by: str | None = None
    consensus: Consensus | None = None
    best_confidence: float | None = None
    stops: Stops | None = None
    routed: tuple[int, float] | None = None
    """For the client's own use, as `stream.py` says. An app never sees it set."""
    successors: list[int] | None = None
    """Beside the refusal `retired`: the segments that replace the one asked about."""
    deposited: bool | None = None
    """Of an answer: whether a keeper gave it in the name of a phone that had left it there."""
    now: Now | None = None
    """For a question about the present hour, if a fog box is timing the road."""
    notice: Notice | None = None
    """While the road has one, whatever time was asked about."""

    @property
    def worth_a_retry(self) -> bool:
        return self.reason in WORTH_A_RETRY


class Leg(msgspec.Struct, frozen=True):
    """One segment of a trip. `source` says where the three times came from."""

    segment: int
    enters: dt.datetime
    source: Literal["answer", "nearby", "free_flow"]
    seconds: float
    low_s: float
    high_s: float
    reply: Reply
    now_factor: float = 1.0
    """What the road's `now` or its notice has multiplied the three times by."""
    rests_on: RestsOn = "answer"
    """The finest knowledge behind it: its own hour's answer, the road in another hour or weather,
    the road at any hour, its class of road in its zone, or only the map."""


class Trip(msgspec.Struct, frozen=True):
    """A whole route: its typical time, and the 80% interval for driving it once."""

    seconds: float
    low_s: float
    high_s: float
    from_nearby: int
    from_free_flow: int
    degraded: bool
    legs: list[Leg]
    off_map: list[int] = []
    """Segments that this node's map lacks. Each is filled like the route's median one."""
    vouched_share: float = 0.0
    """The share of the trip's time that rests on answers with no label."""
    also: list["Trip"] = []
    """The same route at each further time of departure that was asked for, in that order."""
    off_map_m: float = 0.0
    """How much of a line, or of the holes between segments, follows no road. It is guessed."""
    leave_at: dt.datetime | None = None
    """For `arrive_by`: when to leave, to be on time 9 days in 10."""
    closed: list[int] = []
    """The segments that are closed when it reaches them. They count at their usual times."""
