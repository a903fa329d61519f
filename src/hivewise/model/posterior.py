"""The evidence about one context: weighted moments of its log times, and of its stops."""

from math import copysign, sqrt
from typing import Final

import msgspec

STEP: Final = 3
"""Evidence grows by at least this many observations at a time."""
HALF_LIFE_DAYS: Final = 60
PRIOR_WEIGHT: Final = 20
"""How many observations the prior on the variance is worth."""
USUAL_SPREAD: Final = 0.215
"""Of log times in a context, before a device knows better. Most devices' priors round to it."""
SAME_DAY: Final = 0.06
"""The correlation between two trips of one day."""

_USUAL_SKEW: Final = 0.4  # of log times: a trip can be delayed far more than it can be hurried
_SKEW_WEIGHT: Final = 6  # observations' worth


class Waits(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The trips that met a stop, by how much longer they took than the others."""

    count: int
    share: float
    mean_s: float
    deviation_s: float


class Evidence(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Older trips weigh less. Trips that met a stop are in `waits` alone."""

    count: int = 0
    weight: float = 0.0
    """As of `day`, when a trip made on that day weighs 1."""
    mean: float = 0.0
    squares: float = 0.0
    """The weighted sum of squared distances from the mean."""
    day: int = 0
    cubes: float = 0.0
    repeats: float = 0.0
    """The weight of the trips that were not the first of their day, stopped or not."""
    waits: Waits | None = None
    middle: float | None = None
    """The trips' own median, if they are few and show no stops."""

    @property
    def freedom(self) -> float:
        """How many observations the evidence about the variance is worth."""
        return self.weight * (1 - 1 / self.count) if self.count else 0.0

    @property
    def independent(self) -> float:
        """How many trips on separate days these are worth, by Kish's design effect."""
        days = max(self.weight - self.repeats, 1 - self.waits.share if self.waits else 1)
        return self.weight / (1 + SAME_DAY * max(self.weight / days - 1, 0))

    @property
    def median(self) -> float:
        """A sixth of the skew below the mean, in deviations: the Cornish-Fisher expansion."""
        deviation = sqrt(self.squares / self.freedom)
        if deviation < 1e-6:
            return self.mean
        worth = self.freedom * max(1 - 2 / self.count, 0)  # a small sample understates its skew
        skew = (_SKEW_WEIGHT * _USUAL_SKEW + self.cubes / deviation**3) / (_SKEW_WEIGHT + worth)
        return self.mean - (skew if -2 < skew < 2 else copysign(2, skew)) * deviation / 6


NO_EVIDENCE: Final = Evidence()
