"""What the devices of a random schedule know, learn and ask, chosen to expose a stale keeper."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import Final

import numpy as np

from hivewise.lab.check.lookup import Bools
from hivewise.lab.sim.faults import Fault
from hivewise.lab.sim.plots import SURGE
from hivewise.lab.sim.story import grid_city
from hivewise.lab.world import Device, Floats, Ints, Observations, Questions, World

CALM_S: Final = 30.0
"""At least this long follows the last fault, and nothing is learned in its second half."""
_LARGE: Final = 70
"""With so many devices the map is larger, or most boxes would keep no zone."""
_ROADS: Final = 24
_DENSE: Final = 3
"""So many roads are known to nearly every device, so that some offers are behind bars."""
_RISING_TRIPS: Final = (3, 6, 11, 20, 36, 64)
"""Each count gives over 10% more confidence than the one before."""
_STEADY, _ERRATIC = 1.2, 2.5
_RATE: Final = 8.0
_AFTERMATH_S: Final = 14.0
_LEARN_BEFORE_S: Final = 0.6 * CALM_S
_TODAY: Final = np.datetime64("2027-01-08T08:10:00")


class Traffic:
    def __init__(
        self, seed: int, devices: list[Device], faults: Sequence[Fault], seconds: float
    ) -> None:
        self._random = random = np.random.default_rng(seed)
        self._devices, self._faults, self._seconds = devices, faults, seconds
        self._segments = list(grid_city(12 if len(devices) < _LARGE else 24).segments.values())
        self._roads = random.choice(len(self._segments), _ROADS, replace=False)
        # Half the knowledge is the phones', however many boxes there are. Some know little.
        self._weights = np.array([1.0 if device.kind == "phone" else 0.0 for device in devices])
        self._weights += (1 - self._weights) * min(1, self._weights.mean())
        self._learners = np.flatnonzero(random.random(len(devices)) < 0.7)

    def world(self, happening: Sequence[Fault]) -> World:
        """Leaving some of its faults out changes nothing else."""
        batches = [batch for road in self._roads[_DENSE:] for batch in self._overtaking(road)]
        batches += [batch for road in self._roads[:_DENSE] for batch in self._crowded(road)]
        events = sorted((e for fault in happening for e in fault.events()), key=lambda e: e.at_s)
        observations = Observations.join(batches)
        world = World(self._segments, self._devices, observations, self._questions(), events)
        for fault in happening:
            if fault.kind == "surge":
                world = with_surge(world, fault)
        return world

    def _pick(self, among: Sequence[int], count: int) -> list[int]:
        weights = self._weights[among]
        count = min(count, len(among))
        picked = self._random.choice(among, count, replace=False, p=weights / weights.sum())
        return [int(device) for device in picked]

    def _learning(self, among: Sequence[int]) -> tuple[float, int]:
        """When a device learns, and which. Mostly it is early in a fault that strikes that one."""
        random, last_s = self._random, self._seconds - _LEARN_BEFORE_S
        fault = self._faults[int(random.integers(len(self._faults)))]
        struck = [device for device in among if self._devices[device].name in fault.names]
        luck = random.random()
        if luck < 0.5 and struck:
            return fault.at_s + random.uniform(0, fault.for_s / 3), self._pick(struck, 1)[0]
        around_s = random.uniform(max(fault.at_s - 2, 0), fault.end_s + 2)
        return around_s if luck < 0.8 else random.uniform(0, last_s), self._pick(among, 1)[0]

    def _overtaking(self, road: int) -> Iterator[Observations]:
        """One road's experts, each better than the last."""
        learners = self._learners.tolist() or [0]
        later = sorted(self._learning(learners) for _ in range(self._random.integers(1, 6)))
        steps = [(np.nan, self._pick(learners, 1)[0]), *later]
        for count, (at_s, device) in zip(_RISING_TRIPS, steps, strict=False):
            yield _batch(at_s, device, road, count, _STEADY)

    def _crowded(self, road: int) -> Iterator[Observations]:
        """Known to many from the start. Later some know it better, and some lose confidence."""
        devices = self._pick(range(len(self._devices)), 20)
        for device in devices:
            yield _batch(np.nan, device, road, self._random.choice(_RISING_TRIPS[:4]), _STEADY)
            if (luck := self._random.random()) < 0.3:
                yield _batch(
                    *self._learning([device]), road, 30, _STEADY if luck < 0.1 else _ERRATIC
                )

    def _questions(self) -> Questions:
        """A trickle from the first fault on, more just after each ends, and plenty at the end."""
        random, seconds = self._random, self._seconds
        spells = [(max(self._faults[0].at_s - 5, 0), seconds), (seconds - CALM_S / 2, seconds)]
        spells += [(fault.end_s, fault.end_s + _AFTERMATH_S) for fault in self._faults]
        times = [random.uniform(a, b, round(_RATE * (b - a))) for a, b in spells]
        due_s = np.sort(np.concatenate([*times, [seconds]])).round(3)
        askers = random.choice(
            len(self._devices), len(due_s), p=self._weights / self._weights.sum()
        )
        asks = self._is_asking(askers, due_s) | (due_s > seconds - CALM_S / 2)
        count = int(asks.sum())
        return Questions(
            at_s=due_s[asks],
            device=askers[asks].astype(np.int32),
            segment=random.choice(self._roads, count),
            weather=(random.random(count) < 0.05).astype(np.uint8),
            minute=np.full(count, 8 * 60 + 10, np.int16),
            actual_s=30 * random.lognormal(0, 0.2, count),
        )

    def _is_asking(self, askers: Ints, due_s: Floats) -> Bools:
        """Each device asks for a share of every minute or so: all of it, some, or none."""
        random, count = self._random, len(self._devices)
        shares = random.choice([1.0, 1.0, 0.5, 0.2, 0.0], count)
        periods_s, phases = random.uniform(40, 120, count), random.random(count)
        return (due_s / periods_s[askers] + phases[askers]) % 1 < shares[askers]


def with_surge(world: World, surge: Fault) -> World:
    """Its devices ask more of the world's own questions, far beyond the boxes' capacity."""
    rate = SURGE * sum(device.capacity for device in world.devices if device.kind == "fog")
    random, count = np.random.default_rng(len(world.questions)), round(rate * surge.for_s)
    askers = np.array([world.index_of[name] for name in surge.names], np.int32)
    more = replace(
        world.questions[random.integers(len(world.questions), size=count)],
        at_s=random.uniform(surge.at_s, surge.end_s, count).round(5),
        device=random.choice(askers, count),
    )
    questions = Questions.join([world.questions, more])
    return replace(world, questions=questions[np.argsort(questions.at_s, kind="stable")])


def _batch(at_s: float, device: int, road: int, count: int, spread: float) -> Observations:
    """Trips that are quicker and slower than 30 s by turns, by up to `spread` times.

    An erratic batch takes many values. With only two, a model would see a road with a red light.
    """
    turns = np.resize([1.0, -1.0], count)
    if spread > _STEADY:
        turns *= 1 - np.arange(count) // 2 * 0.618 % 1
    return Observations(
        at_s=at_s + np.zeros(count),
        device=np.full(count, device, np.int32),
        segment=np.full(count, road),
        weather=np.zeros(count, np.uint8),
        time=_TODAY - np.arange(count) % 4 * np.timedelta64(1, "D"),
        seconds=(30 * spread**turns).round(2),
    )
