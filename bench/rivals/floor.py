"""The floor: the links' own delay from an asking phone to the box that has a deposit, and back."""

from random import Random
from statistics import quantiles

from hivewise.lab.citylinks import LOST, delay_s


def floor_ms(draws: int = 200_000) -> tuple[float, float]:
    """The median and the 99th percentile, over the journeys that lose no packet."""
    uniform = Random(0).random
    journeys_s = (sum(delay_s("phone", "fog", uniform) for _ in range(2)) for _ in range(draws))
    percentiles = quantiles((s * 1000 for s in journeys_s if s != LOST), n=100)
    return percentiles[49], percentiles[98]
