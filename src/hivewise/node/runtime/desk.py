"""Where the app's questions enter the network, whether they came by HTTP or on a stream."""

import asyncio
import datetime as dt
import time
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from random import Random
from typing import Final
from zoneinfo import ZoneInfo

import msgspec

from hivewise.api.errors import BadRequest
from hivewise.api.outcomes import reply_to
from hivewise.api.questions import (
    LEG_WORK_S,
    MAX_LEGS,
    MAX_LEGS_IN_ALL,
    Question,
    Route,
    check_question,
    time_of_day,
)
from hivewise.api.replies import Reason, Reply, Trip
from hivewise.api.trips import ask_trip
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.context import DAYS, WEATHERS, Context, Weather, slot_of, split
from hivewise.node.config import Config
from hivewise.node.http.deadline import Deadline, question_margin_s
from hivewise.node.runtime.driver import Driver
from hivewise.node.runtime.withheld import better_of
from hivewise.routing.interface import (
    MAX_DEADLINE_S,
    Observer,
    Outcome,
    Router,
)
from hivewise.routing.interface import Reason as RoutingReason

WAIT_BUCKETS_S: Final = [0.005, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 1.0]
MAX_PENDING: Final = 20_000
_NO_TIME_S: Final = 0.0005
_ID_BITS: Final = 53  # what JavaScript keeps exact

_SLOTS: Final = {
    days: {w: bytes([slot_of(days, hour, w) for hour in range(24)]) for w in WEATHERS}
    for days in DAYS
}
_wall_clock: Final = time.time


class _Asked:
    """The router calls it with the outcome."""

    def __init__(
        self, desk: "Desk", query_id: int, began: float, done: Callable[[Reply], None]
    ) -> None:
        self.began = began
        self.own: Outcome | None = None
        """From trips that are withheld from everyone but the rider who asks."""
        self._desk = desk
        self._query_id = query_id
        self._done: Callable[[Reply], None] | None = done

    def __call__(self, outcome: Outcome) -> None:
        done, self._done = self._done, None
        if done is not None:
            if self.own is not None:
                outcome = better_of(outcome, self.own)
            reply = reply_to(self._query_id, outcome)
            if not self._desk.admitted():
                _shut_out(reply)
            self._desk.ended(self.began, reply)
            done(reply)


def _shut_out(reply: Reply) -> None:
    """Whatever routing made of its solitude, a device that is refused cannot know what is best."""
    reply.reason, reply.vouched_by = "not_admitted", None
    if reply.outcome == "answer":
        reply.degraded = True
        reply.best_confidence = reply.best_confidence or reply.confidence


class Desk:
    def __init__(
        self,
        name: str,
        city: CityMap,
        config: Config,
        driver: Driver,
        observer: Observer | None,
    ) -> None:
        self._city = city
        self._on_map = city.zone_of
        self.driver = driver
        self.router: Router | None = None
        """None while the node is not in the network, or is leaving it."""
        self.withheld: Callable[[Context], Outcome | None] = lambda context: None
        self.admitted: Callable[[], bool] = lambda: True
        """Whether this device's own certificate is in order."""
        self.waits = [0] * (len(WAIT_BUCKETS_S) + 1)
        self.waited_s = 0.0
        self._name = name
        self._config = config
        self._calendar = config.calendar
        self._observer = observer
        self._random = Random()
        self._pending: dict[int, _Asked] = {}
        self._vouched = 0
        self._others: Counter[tuple[bool, Reason | None]] = Counter()
        self._minute = -1
        self._todays_slots = _SLOTS[DAYS[0]]

    @property
    def city(self) -> CityMap:
        return self._city

    @city.setter
    def city(self, city: CityMap) -> None:
        self._city, self._on_map = city, city.zone_of

    @property
    def today(self) -> dt.date:
        return self._config.city_today()

    @property
    def replies(self) -> Counter[tuple[bool, Reason | None]]:
        """By whether there was an answer, and by reason."""
        vouched: Counter[tuple[bool, Reason | None]] = Counter({(True, None): self._vouched})
        return vouched + self._others

    def _off_map(self, segment: int) -> BadRequest:
        known = len(self.city.segments)
        return BadRequest(f"segment {segment} is not among the {known:,} on this node's map")

    def context(self, segment: int, hour: int, weather: Weather, date: dt.date | None) -> Context:
        if segment not in self._on_map:
            raise self._off_map(segment)
        if date is not None:
            return segment << 8 | _SLOTS[self._calendar.days_of(date)][weather][hour]
        minute = int(_wall_clock()) // 60  # of the wall clock, which sleep and steps move too
        if minute != self._minute:
            self._minute, self._todays_slots = minute, _SLOTS[self._calendar.days_of(self.today)]
        return segment << 8 | self._todays_slots[weather][hour]

    def ask(
        self,
        query_id: int,
        context: Context,
        left_s: float,
        hop_limit: int,
        explain: bool,
        done: Callable[[Reply], None],
        waited_s: float = 0.0,
        by_rider: bool = False,
    ) -> None:
        """Inside a turn. `waited_s` of the time left went by before this node saw the question.

        `by_rider` is for the owner's token alone. A hop limit of 0 asks what this node offers.
        """
        router = self.router
        asked = _Asked(self, query_id, self.driver.agenda.now - waited_s, done)
        if by_rider and hop_limit and router is not None:
            asked.own = self.withheld(context)
        refusal: RoutingReason
        if router is None:
            refusal = "unavailable"
        elif left_s <= waited_s:
            refusal = "timeout"
        elif waited_s > left_s / 2 and self.driver.behind_s():
            # It would probably run out of time on the way, after taking the processor from others.
            refusal = "busy"
        elif len(self._pending) >= MAX_PENDING and not self._make_room():
            refusal = "busy"
        else:
            self._pending[query_id] = asked
            try:
                router.ask(query_id, context, left_s - waited_s, hop_limit, asked, explain)
            except Exception as error:
                self.driver.fault(error)
                asked(Outcome([self._name], reason="unavailable"))
            return
        if self._observer is not None:
            self._observer.visited(query_id, None)
        asked(Outcome([self._name], reason=refusal))

    def _make_room(self) -> bool:
        """Ends the oldest question if a fault has made the router forget it."""
        oldest = next(iter(self._pending.values()))
        forgotten = self.driver.agenda.now - oldest.began > 2 * MAX_DEADLINE_S
        if forgotten:
            oldest(Outcome([self._name], reason="timeout"))
        return forgotten

    def new_id(self) -> int:
        """Other nodes tell queries apart by it, so it is never left to an app."""
        return self._random.getrandbits(_ID_BITS)

    def ended(self, began: float, reply: Reply) -> None:
        self._pending.pop(reply.id, None)
        if reply.reason is None:
            self._vouched += 1
        else:
            self._others[reply.outcome == "answer", reply.reason] += 1
        wait_s, bucket = self.driver.agenda.now - began, 0
        while bucket < len(WAIT_BUCKETS_S) and wait_s > WAIT_BUCKETS_S[bucket]:
            bucket += 1
        self.waits[bucket] += 1
        self.waited_s += wait_s

    async def answer(self, question: Question, arrived: float, by_rider: bool = False) -> Reply:
        """`arrived` is a reading of `time.monotonic()`, from which the deadline counts."""
        check_question(question.weather, question.deadline_ms, question.hop_limit)
        hour = time_of_day(question.time).hour
        context = self.context(question.segment, hour, question.weather, question.date)
        margin_s = question_margin_s(question.deadline_ms)
        deadline = Deadline(self.driver, arrived, question.deadline_ms, margin_s)
        hop_limit, explain = question.hop_limit, question.explain
        return (await self._ask_all([context], deadline, hop_limit, by_rider, explain))[context]

    async def _ask_all(
        self,
        contexts: Sequence[Context],
        deadline: Deadline,
        hop_limit: int,
        by_rider: bool,
        explain: bool = False,
    ) -> dict[Context, Reply]:
        """In one turn, so that queries bound for one neighbour share packets."""
        done = asyncio.Event()
        ids = {context: self.new_id() for context in contexts}
        replies: dict[Context, Reply] = {}

        def collect(context: Context, reply: Reply) -> None:
            replies[context] = reply
            if len(replies) == len(ids):
                done.set()

        # With no time left, a lease or this device's own model is as quick as a refusal.
        left_s = max(deadline.left_s(), _NO_TIME_S)
        with self.driver:
            for context, query_id in ids.items():
                segment = split(context)[0]
                if segment in self._on_map:
                    end = partial(collect, context)
                    self.ask(query_id, context, left_s, hop_limit, explain, end, 0.0, by_rider)
                else:
                    collect(context, invalid(query_id, self._off_map(segment)))
        if len(replies) < len(ids):
            with deadline.watched(left_s, done.set):
                await done.wait()
        return {
            context: await deadline.release(
                replies.get(context) or Reply(query_id, "refusal", [self._name], "busy")
            )
            for context, query_id in ids.items()
        }

    async def trip(self, route: Route, arrived: float, by_rider: bool = False) -> Trip:
        check_question(route.weather, route.deadline_ms, route.hop_limit)
        if not 1 <= len(route.segments) <= MAX_LEGS:
            raise BadRequest(f"a trip has 1 to {MAX_LEGS} segments, not {len(route.segments)}")
        segments = self._segments(route.segments)
        if (legs := len(segments) * (1 + len(route.also_at))) > MAX_LEGS_IN_ALL:
            raise BadRequest(f"segments times departures may be {MAX_LEGS_IN_ALL}, not {legs}")
        departs, *also_at = (
            dt.datetime.combine(route.date or self.today, time_of_day(text))
            for text in (route.time, *route.also_at)
        )
        deadline = Deadline(self.driver, arrived - legs * LEG_WORK_S, route.deadline_ms)
        ask_all = partial(
            self._ask_all, deadline=deadline, hop_limit=route.hop_limit, by_rider=by_rider
        )
        zone = ZoneInfo(self._config.time_zone)
        try:
            trip = await ask_trip(
                segments, departs, route.weather, ask_all, self._calendar, zone, also_at
            )
        except OverflowError:
            raise BadRequest("the trip must lie within the years 1 to 9999") from None
        off_map = [number for number in route.segments if number not in self.city.segments]
        also = [msgspec.structs.replace(other, off_map=off_map) for other in trip.also]
        return msgspec.structs.replace(trip, off_map=off_map, also=also)

    def _segments(self, numbers: list[int]) -> list[Segment]:
        """A road that is newer than this node's map stands in as the route's median one."""
        on_map = self.city.segments
        known = sorted((on_map[n] for n in numbers if n in on_map), key=lambda s: s.free_flow_s)
        if 2 * len(known) <= len(numbers):
            raise self._off_map(next(n for n in numbers if n not in on_map))
        median = known[len(known) // 2]
        return [on_map.get(n) or msgspec.structs.replace(median, segment=n) for n in numbers]


def invalid(query_id: int, error: Exception) -> Reply:
    return Reply(query_id, "refusal", [], "invalid", detail=str(error))
