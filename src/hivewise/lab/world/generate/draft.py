"""An ordinary rush hour that a scenario may alter before it becomes a world."""

from collections.abc import Iterable
from dataclasses import replace
from typing import Final

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from hivewise.lab.world import Action, Event, Floats, Ints, Observations, Questions, World
from hivewise.lab.world.generate.city import City
from hivewise.lab.world.generate.demand import Census, Demand
from hivewise.lab.world.generate.roads import NO_ROAD
from hivewise.lab.world.generate.traffic import TRIP_SIGMA

START_MINUTE: Final = 8 * 60
"""The city's clock when the world's clock reads 0."""
STARTING_S: Final = 5.0
"""An app waits this long after its device starts before it asks or observes."""

_DRIVING_SHARE: Final = 0.35
_BACKLOG_SHARE_A_MINUTE: Final = 0.03


class Draft:
    def __init__(
        self, city: City, rate: float, seconds: float, rng: Generator, demand: Demand | None = None
    ) -> None:
        """A part of a city is given the whole city's `demand`, and its history is drawn apart."""
        self.city, self.rate, self.seconds, self.rng = city, rate, seconds, rng
        self.devices = list(city.devices)
        self.history = [] if demand else [city.history(city.habits, rng)]
        self.live = [self._traffic_now(), self._backlogs()]
        roads = city.roads
        self.demand = demand or Demand(roads, Census.blank(roads).add(roads, self.history[0]), rng)
        self.asked_s = self.arrivals(rate, 0, seconds)
        self.topics = self.demand.draw(len(self.asked_s), rng)
        self.askers: NDArray[np.int32] | None = None
        """Who asks each question, if a scenario decides that."""
        self.slower = np.ones(len(roads))
        """How many times as long each road takes today as it used to."""
        self.events: list[Event] = []

    def arrivals(self, rate: float, from_s: float, to_s: float) -> Floats:
        return np.sort(self.rng.uniform(from_s, to_s, round(rate * (to_s - from_s)))).round(5)

    def happen(self, at_s: float, action: Action, devices: Iterable[int]) -> None:
        if names := tuple(self.devices[device].name for device in devices):
            self.events.append(Event(round(float(at_s), 3), action, names))

    def backlog(self, phones: Ints, at_s: Floats) -> Observations:
        """Each phone hands over last week's five commutes at once: enough to change its model."""
        commutes = self.city.commutes
        row = np.repeat(np.searchsorted(commutes.device, phones), 5)
        return self.city.drive(
            commutes.device[row],
            commutes.route[row],
            np.tile(np.arange(3, 8), len(phones)),
            commutes.minute[row] + self.rng.normal(0, 8, len(row)),
            self.rng,
            at_s=np.repeat(at_s, 5),
        )

    def _backlogs(self) -> Observations:
        phones = self.city.phones
        count = int(np.ceil(min(len(phones), 10_000) * _BACKLOG_SHARE_A_MINUTE * self.seconds / 60))
        return self.backlog(
            self.rng.choice(phones, count), self.rng.uniform(0, self.seconds, count)
        )

    def _traffic_now(self) -> Observations:
        """Those on the road report each leg as they finish it."""
        commutes, rng = self.city.commutes, self.rng
        row = np.flatnonzero(rng.random(len(commutes.device)) < _DRIVING_SHARE)
        row = row[commutes.route[row, 0] != NO_ROAD]
        minute = START_MINUTE + rng.uniform(-10, self.seconds / 60, len(row))
        legs = self.city.drive(commutes.device[row], commutes.route[row], 0 * row, minute, rng)
        clock_s = (legs.time - legs.time.astype("datetime64[D]")).astype(np.float64)
        at_s = clock_s - START_MINUTE * 60 + legs.seconds + rng.random(len(legs))
        return replace(legs, at_s=at_s.round(3))[at_s > 0]

    def finish(self) -> World:
        events = sorted(self.events, key=lambda event: event.at_s)
        presence = _Presence(events, {device.name: n for n, device in enumerate(self.devices)})
        live = Observations.join(self.live)
        live = live[(live.at_s < self.seconds) & presence.is_up(live.device, live.at_s)]
        live = live[np.argsort(live.at_s, kind="stable")]
        observations = Observations.join([*self.history, live])
        questions = self._questions(presence)
        return World(self.city.roads.segments, self.devices, observations, questions, events)

    def _draw_askers(self, presence: "_Presence") -> NDArray[np.int32]:
        """Any phone may ask about any road, so nothing is gained by knowing one's own district."""
        city, rng, count = self.city, self.rng, len(self.asked_s)
        appetite = rng.lognormal(0, 0.4, len(city.phones))
        asker = np.empty(count, np.int32)
        pending = np.arange(count)
        for _ in range(20):  # A question for which no running phone turns up goes to a stopped one.
            asker[pending] = rng.choice(city.phones, len(pending), p=appetite / appetite.sum())
            pending = pending[~presence.is_up(asker[pending], self.asked_s[pending])]
        return asker

    def _questions(self, presence: "_Presence") -> Questions:
        city, topics, rng, count = self.city, self.topics, self.rng, len(self.asked_s)
        asker = self._draw_askers(presence) if self.askers is None else self.askers
        minute = (topics.hour * 60 + rng.integers(60, size=count)).astype(np.int16)
        actual_s = city.traffic.draw_s(
            rng,
            road=topics.road,
            device=asker,
            minute=minute,
            weather=topics.weather,
            conditions=city.conditions[0] + rng.normal(0, TRIP_SIGMA, count),
        )
        actual_s *= self.slower[topics.road]
        segment, weather = city.roads.ids[topics.road], topics.weather.astype(np.uint8)
        return Questions(self.asked_s, asker, segment, weather, minute, actual_s)


class _Presence:
    """When each device's app runs. It does run, and ask, while its node is paused or cut off."""

    def __init__(self, events: list[Event], index_of: dict[str, int]) -> None:
        self._stride_s = (events[-1].at_s if events else 0) + STARTING_S + 2
        self._turns = [(-1.0, True)]
        for at_s, action, names in events:
            up = action in ("start", "wipe")
            if up or action in ("absent", "kill", "leave"):
                for name in names:
                    begins = index_of[name] * self._stride_s
                    self._turns.append((begins + at_s + up * STARTING_S, up))
        self._turns += [(n * self._stride_s - 0.5, True) for n in index_of.values()]

    def is_up(self, device: NDArray[np.int32], at_s: Floats) -> NDArray[np.bool_]:
        """Devices' timelines are laid end to end, so that one search serves them all."""
        moments, states = (np.array(column) for column in zip(*sorted(self._turns), strict=True))
        moment = device * self._stride_s + np.minimum(at_s, self._stride_s - 1)
        return np.asarray(states[np.searchsorted(moments, moment, side="right") - 1])
