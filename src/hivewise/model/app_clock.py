"""Finds an app whose clock is behind, so that its fresh trips are not taken for old ones.

One call cannot show that, but two can. Old trips come at any age. Those of an app with a slow
clock keep coming at the same age, whether it sends each leg as it ends or each trip on arrival.
"""

from collections.abc import Mapping
from typing import Final, TypeAlias

import msgspec
from msgspec.structs import replace

from hivewise.model.holdback import STOP_S

_PACE_SHOWS_S: Final = 10.0
"""The pieces of an old trip may come at its own pace for a moment, by chance."""
_MOST_DRIFT_S: Final = 60.0
"""An app may give its times in whole minutes."""
_MOST_APPS: Final = 8


class Lag(msgspec.Struct, frozen=True, array_like=True, gc=False):
    app: int
    seen_at: float
    age_s: float
    """How old the latest leg of that app's call then seemed."""
    behind_s: float = 0
    """How far its clock has been found to be behind."""


Lags: TypeAlias = tuple[Lag, ...]


def after_calls(lags: Lags, ages_s: Mapping[int, float], now: float) -> Lags:
    """`ages_s` has, for each app that has just called, how old its latest leg seems."""
    found = {lag.app: lag for lag in lags}
    for app, age_s in ages_s.items():
        was = found.pop(app, None)
        if age_s >= STOP_S:
            found[app] = _after_call(was, age_s, now) if was else Lag(app, now, age_s)
    return tuple(found.values())[-_MOST_APPS:]


def _after_call(was: Lag, age_s: float, now: float) -> Lag:
    since_s, drift_s = now - was.seen_at, abs(age_s - was.age_s)
    if drift_s > _MOST_DRIFT_S:
        # An older leg may just be late, but a younger one would not have been driven yet.
        is_refuted = age_s < was.behind_s - _MOST_DRIFT_S
        return Lag(was.app, now, age_s, 0 if is_refuted else was.behind_s)
    if since_s >= max(_PACE_SHOWS_S, 4 * drift_s):
        return replace(was, behind_s=age_s)
    return was


def without_times(lags: Lags) -> Lags:
    """For after an erase. They no longer tell when any leg ended."""
    return tuple(Lag(lag.app, 0, lag.behind_s, lag.behind_s) for lag in lags if lag.behind_s)
