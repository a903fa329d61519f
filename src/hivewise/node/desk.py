"""Where the app's questions enter the network, whether they came by HTTP or on a stream."""

import asyncio
import datetime as dt
import time
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Sequence
from functools import lru_cache, partial
from random import Random
from typing import Final

import msgspec

from hivewise.api import stream
from hivewise.api.errors import BadRequest
from hivewise.api.questions import MAX_LEGS, Question, Route, check_question, time_of_day
from hivewise.api.replies import Reply, Trip
from hivewise.api.throttle import EASE_FROM_S, STARVED_S
from hivewise.api.trips import ask_trip
from hivewise.model.citymap import CityMap
from hivewise.model.context import Context, Weather, context_of
from hivewise.model.observation import slot_at
from hivewise.node.deadline import Deadline, question_margin_s
from hivewise.node.driver import Driver
from hivewise.routing.interface import MAX_DEADLINE_S, Observer, Outcome, Reason, Router

WAIT_BUCKETS_S: Final = (0.005, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 1.0)
MAX_PENDING: Final = 20_000
_NO_TIME_S: Final = 0.0005

_DECODER: Final = msgspec.msgpack.Decoder(list[stream.Ask])


@lru_cache(maxsize=256)
def _slot(date: dt.date, hour: int, weather: Weather) -> int:
    return slot_at(dt.datetime.combine(date, dt.time(hour)), weather)


class Desk:
    def __init__(
        self, name: str, city: CityMap, today: dt.date, driver: Driver, observer: Observer | None
    ) -> None:
        self.today = today
        self.driver = driver
        self.router: Router | None = None
        """None while the node is not in the network, or is leaving it."""
        self.replies: Counter[tuple[bool, Reason | None]] = Counter()
        """By whether there was an answer, and by reason."""
        self.waits = [0] * (len(WAIT_BUCKETS_S) + 1)
        self.waited_s = 0.0
        self._name = name
        self._city = city
        self._observer = observer
        self._random = Random()
        self._pending: set[int] = set()

    def _check_on_map(self, segment: int) -> None:
        known = self._city.zone_of
        if segment not in known:
            raise BadRequest(
                f"segment {segment} is not among the {len(known):,} on this node's map"
            )

    def context(self, segment: int, hour: int, weather: Weather, date: dt.date | None) -> Context:
        self._check_on_map(segment)
        return context_of(segment, _slot(date or self.today, hour, weather))

    def ask(
        self,
        query_id: int,
        context: Context,
        left_s: float,
        hop_limit: int,
        explain: bool,
        done: Callable[[Reply], None],
        waited_s: float = 0.0,
    ) -> None:
        """Inside a turn. `waited_s` of the time left went by before this node saw the question."""
        router = self.router
        end = partial(self._end, query_id, self.driver.agenda.now - waited_s, done)
        refusal: Reason
        if router is None:
            refusal = "unavailable"
        elif left_s <= 0:
            refusal = "timeout"
        elif waited_s > left_s / 2 or len(self._pending) >= MAX_PENDING:
            # It would probably run out of time on the way, after taking the processor from others.
            refusal = "busy"
        else:
            self._pending.add(query_id)
            router.ask(query_id, context, left_s - waited_s, hop_limit, end, explain)
            return
        if self._observer is not None:
            self._observer.visited(query_id, None)
        end(Outcome([self._name], reason=refusal))

    def is_pending(self, query_id: int) -> bool:
        return query_id in self._pending

    async def answer(self, question: Question, arrived: float) -> Reply:
        """`arrived` is a reading of `time.monotonic()`, from which the deadline counts."""
        check_question(question.weather, question.deadline_ms, question.hop_limit)
        hour = time_of_day(question.time).hour
        context = self.context(question.segment, hour, question.weather, question.date)
        margin_s = question_margin_s(question.deadline_ms)
        deadline = Deadline(self.driver, arrived, question.deadline_ms, margin_s)
        replies = await self._ask_all([context], deadline, question.hop_limit, question.explain)
        return replies[context]

    async def _ask_all(
        self, contexts: Sequence[Context], deadline: Deadline, hop_limit: int, explain: bool = False
    ) -> dict[Context, Reply]:
        """In one turn, so that queries bound for one neighbour share packets."""
        done = asyncio.Event()
        ids = {context: self._random.getrandbits(63) for context in contexts}
        replies: dict[Context, Reply] = {}

        def collect(context: Context, reply: Reply) -> None:
            replies[context] = reply
            if len(replies) == len(ids):
                done.set()

        # With no time left, a lease or this device's own model is as quick as a refusal.
        left_s = max(deadline.left_s(), _NO_TIME_S)
        with self.driver:
            for context, query_id in ids.items():
                self.ask(query_id, context, left_s, hop_limit, explain, partial(collect, context))
        if len(replies) < len(ids):
            with deadline.watched(left_s, done.set):
                await done.wait()
        return {
            context: replies.get(context) or Reply(query_id, "refusal", [self._name], "busy")
            for context, query_id in ids.items()
        }

    async def trip(self, route: Route, arrived: float) -> Trip:
        check_question(route.weather, route.deadline_ms, route.hop_limit)
        if not 1 <= len(route.segments) <= MAX_LEGS:
            raise BadRequest(f"a trip has 1 to {MAX_LEGS} segments, not {len(route.segments)}")
        for number in route.segments:
            self._check_on_map(number)
        segments = [self._city.segments[number] for number in route.segments]
        departs = dt.datetime.combine(route.date or self.today, time_of_day(route.time))
        deadline = Deadline(self.driver, arrived, route.deadline_ms)
        ask_all = partial(self._ask_all, deadline=deadline, hop_limit=route.hop_limit)
        try:
            return await ask_trip(segments, departs, route.weather, ask_all)
        except OverflowError:
            raise BadRequest("the trip would end after the year 9999") from None

    def _end(
        self, query_id: int, began: float, done: Callable[[Reply], None], outcome: Outcome
    ) -> None:
        self._pending.discard(query_id)
        self.replies[outcome.answer is not None, outcome.reason] += 1
        wait_s = self.driver.agenda.now - began
        self.waits[bisect_left(WAIT_BUCKETS_S, wait_s)] += 1
        self.waited_s += wait_s
        done(Reply.of(query_id, outcome))


class AskStream(stream.Frames[stream.Ask]):
    """The node's end of one client's stream."""

    def __init__(self, desk: Desk) -> None:
        super().__init__(_DECODER)
        self.closed = asyncio.Event()
        self._desk = desk
        self._unsent: list[Reply] = []

    def received(self, items: list[stream.Ask]) -> None:
        desk, now = self._desk, time.monotonic()
        with desk.driver:
            if (sent := items[0].sent) is not None:
                desk.driver.behind(now - sent)
            for ask in items:
                try:
                    context = self._check(ask)
                except ValueError as error:
                    self._reply(Reply(ask.id, "refusal", [], "invalid", detail=str(error)))
                    continue
                waited_s = 0.0 if ask.sent is None else max(0.0, now - ask.sent)
                left_s = min(MAX_DEADLINE_S, ask.left_s)
                desk.ask(ask.id, context, left_s, ask.hop_limit, ask.explain, self._reply, waited_s)
            if desk.driver.agenda.lag_s > EASE_FROM_S and not self._unsent:
                desk.driver.after_turn.append(self._flush)  # the client must hear that at once

    def _check(self, ask: stream.Ask) -> Context:
        if not 0 <= ask.id < 1 << 63 or self._desk.is_pending(ask.id):
            raise BadRequest("id must be a fresh random number below 2**63")
        check_question(ask.weather, 1, ask.hop_limit)
        return self._desk.context(ask.segment, ask.hour, ask.weather, ask.date)

    def _reply(self, reply: Reply) -> None:
        if not self._unsent:
            self._desk.driver.after_turn.append(self._flush)
        self._unsent.append(reply)

    def _flush(self) -> None:
        replies, self._unsent = self._unsent, []
        lag_s = self._desk.driver.agenda.lag_s
        self.send([lag_s, *replies] if lag_s > STARVED_S else replies)

    def pause_writing(self) -> None:
        """A client that does not read its replies is not read from either."""
        self.transport.pause_reading()

    def resume_writing(self) -> None:
        self.transport.resume_reading()

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed.set()
