"""What riders ask: mostly about busy roads at rush hour, with a long tail that nobody may know."""

from dataclasses import dataclass
from typing import Final, NamedTuple, Self

import numpy as np
from numpy.random import Generator

from hivewise.lab.world import Ints, Observations
from hivewise.lab.world.generate.roads import Roads
from hivewise.model.context import WEATHERS
from hivewise.model.posterior import STEP

ZIPF_EXPONENT: Final = 0.85
STRAY_SHARE: Final = 0.05
"""The share of questions about any road at all, whoever drives it."""

_HOUR_INTEREST: Final = np.array([0.1] * 7 + [0.6, 1.0, 0.6] + [0.1] * 14)
_STRAY_WEATHER: Final = (0.55, 0.35, 0.05, 0.05)


@dataclass
class Topics:
    """A weekday context in each row."""

    road: Ints
    hour: Ints
    weather: Ints

    def keys(self) -> Ints:
        return (self.road * 24 + self.hour) * len(WEATHERS) + self.weather

    @classmethod
    def from_keys(cls, keys: Ints) -> Self:
        return cls(keys // (24 * len(WEATHERS)), keys // len(WEATHERS) % 24, keys % len(WEATHERS))


class Census(NamedTuple):
    """How well each weekday context is known, by its key."""

    knowers: Ints
    most: Ints
    """The most observations that any one device holds."""

    @classmethod
    def blank(cls, roads: Roads) -> Self:
        return cls(*np.zeros((2, len(roads) * 24 * len(WEATHERS)), np.int64))

    def add(self, roads: Roads, history: Observations) -> Self:
        """Counts some devices, given the whole history of each."""
        days = history.time.astype("datetime64[D]")
        keys = Topics(
            roads.numbered(history.segment),
            (history.time - days).astype(np.int64) // 3600,
            history.weather.astype(np.int64),
        ).keys()
        contexts = len(self.most)
        pairs = (history.device.astype(np.int64) * contexts + keys)[np.is_busday(days)]
        pairs, counts = np.unique(pairs, return_counts=True)
        np.maximum.at(self.most, pairs % contexts, counts)
        np.add.at(self.knowers, pairs[counts >= STEP] % contexts, 1)
        return self


class Demand:
    def __init__(self, roads: Roads, census: Census, rng: Generator) -> None:
        self._roads = len(roads)
        knowers, self._most = census
        known = np.flatnonzero(knowers)
        interest = knowers[known] * _HOUR_INTEREST[Topics.from_keys(known).hour]
        self._ranked = known[np.argsort(-interest * rng.lognormal(0, 0.7, len(known)))]

    def most_seen(self, topics: Topics) -> Ints:
        """The most observations of each that any one device's history holds."""
        return self._most[topics.keys()]

    def draw(self, count: int, rng: Generator) -> Topics:
        stray = rng.random(count) < (STRAY_SHARE if len(self._ranked) else 1)
        strays = int(stray.sum())
        keys = np.empty(count, np.int64)
        keys[stray] = Topics(
            rng.integers(self._roads, size=strays),
            rng.choice(24, strays, p=_HOUR_INTEREST / _HOUR_INTEREST.sum()),
            rng.choice(len(WEATHERS), strays, p=_STRAY_WEATHER),
        ).keys()
        if strays < count:
            weight = np.arange(1, len(self._ranked) + 1) ** -ZIPF_EXPONENT
            keys[~stray] = rng.choice(self._ranked, count - strays, p=weight / weight.sum())
        return Topics.from_keys(keys)
