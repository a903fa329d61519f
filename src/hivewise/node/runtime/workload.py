"""Shares a node's one processor between large trips, matching and everything else.

A trip at the limits takes most of its deadline to work out. So it is worked out in slices, stops
asking in time to finish, and is refused at once if it cannot. Earlier trips go first, so one that
was accepted is not made late by those that come after it.
"""

import asyncio
import datetime as dt
import time
from collections.abc import AsyncIterator, Collection, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from math import inf
from typing import Final

from hivewise.api.encoding import encode
from hivewise.api.errors import Unavailable
from hivewise.api.replies import Reply
from hivewise.api.trips import ask_trip
from hivewise.matching.course import Result, Steps
from hivewise.model.citymap import Segment
from hivewise.model.context import Context
from hivewise.node.runtime.atlas import Atlas

LEG_S: Final = 30e-6
"""To work out and send one leg of a small trip, once the replies are in."""
SMALL_LEGS: Final = 100
"""A trip with no more is over in a few milliseconds, and needs only one turn."""
SLICE_S: Final = 0.0015
_DEPARTURE_LEGS: Final = 0.8
"""A departure's total costs as much as this many legs."""
_ASK_LEGS: Final = 1.5
"""Likewise a question. About a third of that comes after its time is up."""
_SLACK: Final = 1.1
"""Others need turns too."""
_STOPS_LEGS: Final = 2.0
"""What a leg with stops costs beyond any other. Its first departure costs that again."""
_CAUTION: Final = 2.0
"""A shared processor's speed varies this much from moment to moment. A trip allows for that behind
others, and also after its questions if that leaves them `_ASKING_S`."""
_ASKING_S: Final = 0.13
_TIMED_FOR_S: Final = 1.0
_SAMPLE: Final = [Segment(n, n, n + 1, 0.0, 0.0, 500.0, 36.0) for n in range(40)]


class Job:
    """One trip's share."""

    def __init__(
        self, earlier: list["Job"], segments: int, departures: int, leg_s: float, ends: float
    ) -> None:
        self.working = True
        """False while it waits for replies."""
        self._earlier, self._leg_s, self._ends = earlier, leg_s, ends
        self._work_s = (segments + _DEPARTURE_LEGS) * departures * leg_s
        self._stops_s = segments * (departures + 1) * _STOPS_LEGS * leg_s
        """More work if every leg has stops, until it is known how many do."""
        self._guess_s = segments * min(2 * departures, 24) * _ASK_LEGS * leg_s
        """For its questions, until it is known how many they are."""
        self._slice_began = time.monotonic()
        self._had_s = ends - self._slice_began

    def ahead_s(self) -> float:
        """The work that must be done before it can reply."""
        return self._work_s + sum(job._work_s for job in self._earlier)

    def will_ask(self, contexts: int) -> float:
        """Returns how long before its deadline it must stop waiting for their replies."""
        if self._ends == inf or not self._guess_s:
            return self.ahead_s()
        asking_s, self._guess_s = contexts * _ASK_LEGS * self._leg_s, 0.0
        self._work_s += asking_s
        self.check()
        after_s = self.ahead_s() - asking_s * 2 / 3
        spare_s = self._ends - time.monotonic() - _ASKING_S
        return max(after_s, min(_CAUTION * after_s, spare_s))

    def heard(self, replies: Collection[Reply]) -> None:
        """Only the replies show how many legs have stops."""
        if self._ends == inf or not self._stops_s:
            return
        share = sum(map(_has_stops, replies)) / len(replies)
        self._work_s, self._stops_s = self._work_s + share * self._stops_s, 0.0
        if share:
            self.check()

    def check(self) -> None:
        left_s, needs_s = self._ends - time.monotonic(), self.ahead_s()
        if self._earlier and self._guess_s:
            needs_s = _CAUTION * (needs_s + sum(job._guess_s for job in (self, *self._earlier)))
        if needs_s <= left_s:
            return
        if self._earlier and self._work_s <= self._had_s:
            raise Unavailable("this node is busy with other large trips; try again in a second")
        raise Unavailable(
            f"this node needs {self._work_s * 1000:.0f} ms for this trip, and"
            f" {max(left_s, 0) * 1000:.0f} are left; raise deadline_ms, or ask for fewer departures"
        )

    async def pause(self) -> None:
        worked_s = time.monotonic() - self._slice_began
        if self._ends == inf or worked_s < SLICE_S:
            return
        self._work_s = max(self._work_s - worked_s, 0.0)
        await asyncio.sleep(0)
        await self.resume()

    async def resume(self) -> None:
        self.working = True
        while any(job.working for job in self._earlier) and time.monotonic() < self._ends:
            await asyncio.sleep(0)
        self._slice_began = time.monotonic()
        if self._slice_began > self._ends:
            raise Unavailable("this node is too busy to finish so large a trip in time; try again")

    def end(self) -> None:
        self.working, self._work_s, self._guess_s, self._earlier = False, 0.0, 0.0, []


class Workload:
    def __init__(self) -> None:
        self._jobs: list[Job] = []
        self._leg_s = 0.0
        self._timed_at = self._slice_ends = -inf
        self._slice_turn, self._asking_turn = asyncio.Lock(), asyncio.Lock()
        self.ride_turn = asyncio.Lock()
        """One ride is matched at a time, since each holds its part of the map in memory."""
        self.atlas = Atlas()

    async def turn(self, ends: float = inf) -> None:
        """Call before each short piece of work. However many calls come at once, a round of the
        event loop then has about one slice. Raises `Unavailable` if others keep it past `ends`.
        """
        async with _holding(self._slice_turn, ends):
            if time.monotonic() >= self._slice_ends:
                await asyncio.sleep(0)
                self._slice_ends = time.monotonic() + SLICE_S

    def alone(self, ends: float) -> AbstractAsyncContextManager[None]:
        """Calls of many questions ask one after another, so that the earlier ones finish."""
        return _holding(self._asking_turn, ends)

    async def spread(self, steps: Steps[Result], ends: float = inf) -> Result:
        """A slice at each turn."""
        while time.monotonic() < ends:
            await self.turn(ends)
            try:
                while time.monotonic() < self._slice_ends:
                    next(steps)
            except StopIteration as end:
                result: Result = end.value
                return result
        raise Unavailable("this node could not match the line in time; raise deadline_ms")

    @asynccontextmanager
    async def admit(self, segments: int, departures: int, ends: float) -> AsyncIterator[Job]:
        """Raises `Unavailable` if it cannot be done by `ends`, on the monotonic clock."""
        await self.turn(ends)
        if segments * departures <= SMALL_LEGS:
            yield Job([], segments, departures, LEG_S, inf)
            return
        if time.monotonic() > self._timed_at + _TIMED_FOR_S:
            self._leg_s = _SLACK * min([await _time_a_leg() for _ in range(3)])
            self._timed_at = time.monotonic()
        job = Job(self._jobs[:], segments, departures, self._leg_s, ends)
        job.check()
        self._jobs.append(job)
        try:
            yield job
        finally:
            self._jobs.remove(job)
            job.end()


@asynccontextmanager
async def _holding(lock: asyncio.Lock, ends: float) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(None if ends == inf else ends - time.monotonic()):
            await lock.acquire()
    except TimeoutError:
        raise Unavailable("this node is busy with other calls; try again in a second") from None
    try:
        yield
    finally:
        lock.release()


def _has_stops(reply: Reply) -> bool:
    return (reply.consensus or reply.nearby or reply).stops is not None


async def _time_a_leg() -> float:
    """Machines differ tenfold. A leg that must be guessed is the dearest with no stops."""

    async def refuse(contexts: Sequence[Context]) -> dict[Context, Reply]:
        return dict.fromkeys(contexts, Reply(0, "refusal", [], "timeout"))

    began = time.thread_time()
    encode(await ask_trip(_SAMPLE, dt.datetime(2000, 1, 1), "clear", refuse))
    return (time.thread_time() - began) / (len(_SAMPLE) + _DEPARTURE_LEGS)
