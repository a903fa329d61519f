"""The delay and loss of city links, for the real cluster and the simulator alike.

Each end of a link adds its own part, each way. A phone adds 10 ms plus a log-normal delay (median
10 ms, sigma 0.6) and loses 1% of packets. A fog box adds 2 ms and loses none.
"""

from array import array
from collections.abc import Callable
from math import exp, inf
from statistics import NormalDist
from typing import Final, Literal, TypeAlias

from hivewise.routing.interface import Kind

Links: TypeAlias = Literal["city", "none"]

LOST: Final = inf
"""The delay of a packet that never arrives."""

FOG_S: Final = 0.002
PHONE_FIXED_S: Final = 0.010
PHONE_MEDIAN_S: Final = 0.010
PHONE_SIGMA: Final = 0.6
PHONE_LOSS: Final = 0.01

_DRAWS: Final = 20_000


def _phone_delays_s() -> "array[float]":
    """Equally likely outcomes, so that a draw costs one random number and one look-up."""
    arriving = round(_DRAWS * (1 - PHONE_LOSS))
    normal = NormalDist(sigma=PHONE_SIGMA)
    quantiles = (normal.inv_cdf((rank + 0.5) / arriving) for rank in range(arriving))
    delays = [PHONE_FIXED_S + PHONE_MEDIAN_S * exp(quantile) for quantile in quantiles]
    return array("d", delays + [LOST] * (_DRAWS - arriving))


_PHONE_S: Final = _phone_delays_s()


def delay_s(one: Kind, other: Kind, uniform: Callable[[], float]) -> float:
    """One packet's one-way delay, or `LOST`. `uniform` is a generator's `random` method."""
    first = _PHONE_S[int(uniform() * _DRAWS)] if one == "phone" else FOG_S
    second = _PHONE_S[int(uniform() * _DRAWS)] if other == "phone" else FOG_S
    return first + second
