"""The state behind the page: a background load, its score each second, and the buttons' effects."""

import asyncio
import gc
import secrets
import time
from collections import Counter, deque
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import cycle
from math import inf
from typing import Any, Final, Literal, TypeAlias

import msgspec
import numpy as np

from hivewise.api.errors import BadRequest, HivewiseError
from hivewise.api.questions import DEADLINE_MS, time_of_day
from hivewise.api.replies import Reply
from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.console.commutes import route_through
from hivewise.lab.console.journey import describe, hops_of
from hivewise.lab.console.layout import Layout
from hivewise.lab.console.narration import about_a_route, about_labels, about_the_cut, about_trouble
from hivewise.lab.console.survey import Survey
from hivewise.lab.world import leases_s
from hivewise.model.context import WEATHERS, Context, Weather, context_of, slot_of, split
from hivewise.model.posterior import STEP

Button: TypeAlias = Literal["rain", "sleep", "kill", "restart", "partition", "heal"]

HISTORY_S: Final = 90
WATCHED_S: Final = 5.0
"""The load stops this long after the last browser has gone."""
FRESH_S: Final = 3.0
"""A press counts only this long after the state that its page was showing."""
_TICKS_A_SECOND: Final = 20
_RATE_A_DEVICE: Final = 5
_MAX_RATE: Final = 500
_CUT_SHARE: Final = 0.3
_ASLEEP_SHARE: Final = 0.8
_CALLS_S: Final = 5
_ROUTE_MS: Final = 2000
_TOLD_S: Final = 3
"""The page's words cover this many seconds, so that they do not flicker."""


class Seen(msgspec.Struct, frozen=True):
    """Which run a page was showing, and as of when."""

    run: str
    unix_s: float


@dataclass
class _Tally:
    answerable: int = 0
    good: int = 0
    labels: Counter[str] = field(default_factory=Counter)
    refused: int = 0
    waits_ms: list[float] = field(default_factory=list)
    journeys: list[list[tuple[str, str]]] = field(default_factory=list)


class Show:
    def __init__(self, cluster: Cluster, layout: Layout, survey: Survey) -> None:
        self.run_id = secrets.token_hex(8)
        self._cluster, self._world, self._survey = cluster, cluster.world, survey
        self._rng = np.random.default_rng()
        self._rows = cycle(range(len(self._world.questions)))
        self._seen = self._world.observations.by_device(len(self._world.devices))
        west = np.argsort(layout.device_xy[:, 0])[: round(_CUT_SHARE * len(layout.device_xy))]
        self._west = {self._world.devices[device].name for device in west}
        self._raining = self._parted = False
        self._killed: list[str] = []
        self._asleep: set[str] = set()
        self._trouble: tuple[Button | None, float] = None, -inf
        """The button that last broke or mended something, and when."""
        self._tally = _Tally()
        self._latest: deque[_Tally] = deque(maxlen=_TOLD_S)
        self._journeys: list[list[tuple[str, str]]] = []
        self._seconds: deque[dict[str, Any]] = deque(maxlen=HISTORY_S)
        self._pressed: list[str] = []
        self._watched = asyncio.Event()
        self._watched_until = 0.0
        self._one_press = asyncio.Lock()

    async def run(self) -> None:
        while True:
            await self._watched.wait()
            await self._survey.refresh_all()
            # A collector's pass over the world and the offers would stall the load, and show as
            # the city's own late replies.
            gc.collect()
            gc.freeze()
            async with asyncio.TaskGroup() as group:
                asking = group.create_task(self._keep_asking())
                await self._keep_scoring()
                asking.cancel()  # they end together, or a page that came between would get no load
            self._watched.clear()

    def state(self, clock: str, weather: Weather) -> dict[str, Any]:
        """All that changes on the page, with how well each road is known at this time."""
        self._watched_until = time.monotonic() + WATCHED_S
        self._watched.set()
        world, survey, running = self._world, self._survey, self._cluster.running
        index_of, hubs, west = world.index_of, survey.hubs(), self._west
        present = running | self._asleep
        roles = dict.fromkeys(present, "asleep") | dict.fromkeys(running, "leaf")
        links = {
            tuple(sorted((index_of[name], index_of[other])))
            for name in present & survey.statuses.keys()
            for other in survey.statuses[name].neighbours
            if other in running and not (self._parted and (name in west) != (other in west))
        }
        return {
            "seen": Seen(self.run_id, time.time()),
            "devices": [
                "hub" if d.name in hubs else roles.get(d.name, "down") for d in world.devices
            ],
            "links": list(links),
            "cut": [index_of[name] for name in self._west] if self._parted else [],
            "known": self._known(clock, weather),
            "hours": [survey.known(slot_of(world.days, h, weather), present) for h in range(24)],
            "raining": self._raining,
            "killed": self._killed,
            "story": self._story(),
            "seconds": list(self._seconds),
            "journeys": self._journeys,
        }

    def _story(self) -> list[str]:
        labels = sum((tally.labels for tally in self._latest), Counter[str]())
        replies = sum(len(tally.waits_ms) for tally in self._latest)
        refused = sum(tally.refused for tally in self._latest)
        (button, at), cut_off = self._trouble, len(self._west) * self._parted
        boxes = {device.name for device in self._world.devices if device.kind == "fog"}
        # A phone that stands in for dead boxes has none of their deposits.
        hubs = self._survey.hubs().keys()
        asleep, keepers = len(self._asleep), len(hubs & boxes if boxes else hubs)
        has_quorum = not boxes or 3 * len(boxes & self._cluster.running) > len(boxes)
        since_s = None if cut_off else time.monotonic() - at
        return [
            about_trouble(self._killed, cut_off, button == "heal", self._raining, asleep, keepers),
            about_labels(labels, replies, since_s, refused, has_quorum),
        ]

    def _known(self, clock: str, weather: Weather) -> list[float] | None:
        """None while the time is only half typed."""
        try:
            slot = slot_of(self._world.days, time_of_day(clock.strip()).hour, weather)
        except BadRequest:
            return None
        survey, present = self._survey, self._cluster.running | self._asleep
        best = {id: survey.best(context_of(id, slot), present) for id in survey.offers[slot]}
        return [best.get(road.segment, 0) for road in self._world.segments]

    async def ask(self, typed: str, clock: str, weather: Weather) -> dict[str, Any]:
        """Asks from a random phone, and scores the reply as the background load's are."""
        segment, when = self._segment(typed), time_of_day(clock := clock.strip())
        asker, started = self._an_asker(), time.monotonic()
        best = self._best(asker, context := self._context(segment, when.hour, weather))
        reply = await self._survey.clients[asker].ask(segment, clock, weather, explain=True)
        wait_ms = round((time.monotonic() - started) * 1000)
        question = {"segment": str(segment), "time": f"{when:%H:%M}", "weather": weather}
        told = describe(reply, asker, partial(self._cluster.resolve, segment=segment))
        if self._parted and reply.outcome == "refusal" and reply.reason != "busy":
            experts, side = self._survey.offers_for(context).keys(), self._side_of(asker)
            if experts or reply.reason != "unknown":
                hubs = self._survey.hubs().keys() & side
                counts = len(hubs), len(experts & side), len(experts - side)
                told["cause"] = about_the_cut(asker, asker in self._west, *counts)
        return told | {
            "question": question,
            "wait_ms": wait_ms,
            "best": best,
            "parted": self._parted,
        }

    async def route(self, typed: str, clock: str, weather: Weather) -> dict[str, Any]:
        """Asks a random phone about a whole route through the segment."""
        segment, when = self._segment(typed), time_of_day(clock := clock.strip())
        ids, asker = route_through(self._world, segment, when.hour), self._an_asker()
        started = time.monotonic()
        trip = await self._survey.clients[asker].trip(ids, clock, weather, deadline_ms=_ROUTE_MS)
        roads = [self._world.city.segments[id] for id in ids]
        return {
            "question": {"segment": str(segment), "time": f"{when:%H:%M}", "weather": weather},
            "asker": asker,
            "wait_ms": round((time.monotonic() - started) * 1000),
            "segments": list(map(str, ids)),
            "length_m": sum(road.length_m for road in roads),
            "free_flow_s": sum(road.free_flow_s for road in roads),
            "trip": msgspec.structs.replace(trip, legs=[]),
            "filled": Counter(leg.rests_on for leg in trip.legs),
            "why_degraded": about_a_route(trip),
        }

    def _segment(self, typed: str) -> int:
        try:
            return self._world.city.segments[int(typed)].segment
        except (ValueError, KeyError):
            raise BadRequest(f"segment {typed.strip()[:40]!r} is not on the map") from None

    def _an_asker(self) -> str:
        if not (askers := self._askers()):
            raise BadRequest("no device is running")
        return askers[self._rng.integers(len(askers))]

    async def press(self, button: Button, seen: Seen) -> None:
        """A press that waited, as in the socket of a frozen process, must not act later."""
        async with self._one_press:
            if seen.run != self.run_id or abs(time.time() - seen.unix_s) > FRESH_S:
                raise BadRequest("that press was ignored, since the page was out of date")
            if note := await self._act(button):
                self._pressed.append(note)
                if button not in ("rain", "sleep"):
                    self._trouble = button, time.monotonic()

    async def _act(self, button: Button) -> str | None:
        """Returns a note for the plots, or None if there was nothing to do."""
        cluster = self._cluster
        if button == "rain":
            self._raining = not self._raining
            return "rain" if self._raining else "dry"
        if button == "sleep":
            return await self._wake() if self._asleep else await self._sleep()
        if button == "kill" and (hubs := self._survey.hubs()):
            busiest = max(hubs, key=lambda name: self._survey.loads.get(name, 0))
            await cluster.apply("kill", [busiest])
            self._killed.append(busiest)
            return f"kill {busiest}"
        if button == "restart" and self._killed:
            await cluster.apply("start", self._killed)
            self._killed = []
            return "restart"
        if button == ("heal" if self._parted else "partition"):
            await cluster.apply("heal" if self._parted else "partition", sorted(self._west))
            self._parted = not self._parted
            return button
        return None

    async def _sleep(self) -> str:
        """Freezes most phones that deposit, as a phone's system does to an app in a pocket."""
        cluster, devices = self._cluster, self._world.devices
        leases = zip(devices, leases_s(devices, cluster.options.deposit_s), strict=True)
        phones = [d.name for d, lease_s in leases if lease_s and d.name in cluster.running]
        if not (drowsy := phones[: int(_ASLEEP_SHARE * len(phones))]):
            raise BadRequest("this city's phones are asked live, so none can answer in its sleep")
        await cluster.apply("pause", drowsy)
        self._asleep = set(drowsy)
        return "sleep"

    async def _wake(self) -> str:
        await self._cluster.apply("resume", sorted(self._asleep))
        self._asleep = set()
        return "wake"

    # The background load

    async def _keep_asking(self) -> None:
        """Goes round the world's own questions."""
        questions = self._world.questions
        rate = min(_MAX_RATE, _RATE_A_DEVICE * len(self._world.devices), len(questions))
        while True:
            askers = self._askers()
            for turn in range(self._rng.poisson(rate / _TICKS_A_SECOND) if askers else 0):
                row, asker = next(self._rows), askers[self._rng.integers(len(askers))]
                segment, hour = int(questions.segment[row]), int(questions.minute[row]) // 60
                weather = "rain" if self._raining else WEATHERS[int(questions.weather[row])]
                context = self._context(segment, hour, weather)
                best = self._best(asker, context)
                done = partial(self._score, asker, context, best, time.monotonic())
                drawn = not turn and self._rng.random() < 0.5  # about ten a second
                client = self._survey.clients[asker]
                client.submit(segment, f"{hour:02}:00", weather, done, explain=drawn)
            await asyncio.sleep(1 / _TICKS_A_SECOND)

    def _score(self, asker: str, context: Context, best: float, due: float, reply: Reply) -> None:
        if asker in self._asleep:  # a real app would be frozen with its node, and wait for nothing
            return
        tally, wait_ms = self._tally, (time.monotonic() - due) * 1000
        tally.waits_ms.append(wait_ms)
        if reply.degraded and reply.reason:
            tally.labels[reply.reason] += 1
        tally.refused += reply.outcome == "refusal"
        if hops := hops_of(reply, partial(self._cluster.resolve, segment=split(context)[0])):
            tally.journeys.append(hops)
        if best := min(best, self._best(asker, context)):
            tally.answerable += 1
            tally.good += wait_ms <= DEADLINE_MS and (reply.confidence or 0) >= 0.9 * best

    async def _keep_scoring(self) -> None:
        while (started := time.monotonic()) < self._watched_until:
            await asyncio.gather(asyncio.sleep(1), self._call_on_devices())
            tally, self._tally = self._tally, _Tally()
            loads = [self._survey.loads.get(name, 0) for name in self._survey.hubs()]
            waits_ms = np.percentile(tally.waits_ms, [50, 99]).tolist() if tally.waits_ms else None
            replies, degraded = len(tally.waits_ms), tally.labels.total()
            counts = replies - degraded - tally.refused, degraded, tally.refused
            self._latest.append(tally)
            self._seconds.append(
                {
                    "rate": replies / (time.monotonic() - started),
                    "good": tally.good / tally.answerable if tally.answerable else None,
                    "shares": [count / replies for count in counts] if replies else None,
                    "waits_ms": waits_ms,
                    "loads": [max(loads), sum(loads) / len(loads)] if loads else None,
                    "note": ", ".join(self._pressed),
                }
            )
            self._journeys, self._pressed = tally.journeys, []

    async def _call_on_devices(self) -> None:
        with suppress(TimeoutError):  # a phone may fall asleep in the middle of a call
            async with asyncio.timeout(_CALLS_S):
                await asyncio.gather(self._survey.refresh_some(), self._drive_in_rain())

    async def _drive_in_rain(self) -> None:
        """One phone reports enough wet trips on some of its roads to change what it offers."""
        if not (self._raining and (askers := self._askers())):
            return
        name = askers[self._rng.integers(len(askers))]
        rows = self._rng.permutation(self._seen[self._world.index_of[name]])[:60]
        if not len(dry := self._world.observations[np.repeat(rows, STEP)]):
            return
        wet = replace(
            dry,
            time=np.datetime64(self._world.today) + (dry.time - dry.time.astype("datetime64[D]")),
            weather=np.full_like(dry.weather, WEATHERS.index("rain")),
            seconds=dry.seconds * self._rng.lognormal(0.15, 0.15, len(dry)),
        )
        with suppress(HivewiseError, ValueError):
            await self._survey.clients[name].observe(wet.records())
            await self._survey.refresh(name)

    def _askers(self) -> list[str]:
        running, nodes = self._cluster.running, self._cluster.nodes
        return [name for name in running if nodes[name].kind == "phone"] or list(running)

    def _context(self, segment: int, hour: int, weather: Weather) -> Context:
        return context_of(segment, slot_of(self._world.days, hour, weather))

    def _best(self, asker: str, context: Context) -> float:
        """The best offer on the asker's side of any partition, sleeping phones' included."""
        return self._survey.best(context, self._side_of(asker))

    def _side_of(self, asker: str) -> set[str]:
        present = self._cluster.running | self._asleep
        if not self._parted:
            return present
        return present & self._west if asker in self._west else present - self._west
