"""The truth that devices sample: how long a road takes, for this rider, now, in this weather."""

from typing import Any, Final

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from hivewise.lab.world import Floats
from hivewise.lab.world.generate.roads import Roads

DAY_SIGMA: Final = 0.04
"""How much a whole day is slower or quicker, in log time."""
TRIP_SIGMA: Final = 0.07
"""The same for one trip: all its legs share the rider's hurry and the district's state."""
INCIDENT_SHARE: Final = 0.03

_WEATHER_SEVERITY: Final = np.array([0.0, 1.0, 2.0, 0.6])  # clear, rain, snow, fog
_NOISE_SHAPE: Final = 8.0  # of a gamma: even the logarithm of a travel time is skewed


class Traffic:
    def __init__(self, roads: Roads, devices: int, rng: Generator, common: Generator) -> None:
        self._free_flow_s = roads.free_flow_s
        self._rush = common.gamma(3.0, 0.13, len(roads))
        self._rain = common.gamma(2.0, 0.08, len(roads))
        self._spread = common.lognormal(np.log(0.2), 0.25, len(roads))
        self.bias = rng.normal(0, 0.05, devices)
        """How much slower than typical each device's rider is, in log time."""
        self.noise = rng.lognormal(0, 0.15, devices)
        """How much more erratic."""

    def draw_s(
        self,
        rng: Generator,
        *,
        road: NDArray[Any],
        device: NDArray[Any],
        minute: NDArray[Any],
        weather: NDArray[Any],
        conditions: Floats,
        weekend: NDArray[np.bool_] | bool = False,
    ) -> Floats:
        """One travel time a row. `conditions` is the log time that legs of a trip or day share."""
        peak = np.exp(-0.5 * ((minute - 495) / 60) ** 2) + np.exp(
            -0.5 * ((minute - 1050) / 80) ** 2
        )
        noise = (rng.standard_gamma(_NOISE_SHAPE, len(road)) - _NOISE_SHAPE) / _NOISE_SHAPE**0.5
        seconds = self._free_flow_s[road] * np.exp(
            0.15
            + self._rush[road] * peak * np.where(weekend, 0.3, 1.0)
            + self._rain[road] * _WEATHER_SEVERITY[weather]
            + self.bias[device]
            + conditions
            + self._spread[road] * self.noise[device] * noise
        )
        incidents = np.flatnonzero(rng.random(len(road)) < INCIDENT_SHARE)
        seconds[incidents] *= 1 + rng.lognormal(0, 0.8, len(incidents))
        return np.asarray(np.maximum(seconds, 0.1).round(1))
