"""Tells which arriving observations may be part of a fresh trip, and so must be held back."""

from collections.abc import Sequence
from datetime import date, datetime, tzinfo
from typing import Final, NamedTuple

from hivewise.model.citymap import CityMap
from hivewise.model.holdback import LATEST_S, LONGEST_TRIP_S, HoldBack, Leg
from hivewise.model.observation import MAX_SECONDS, Observation
from hivewise.node.store.trip_table import Numbered

_DAY_S: Final = 86_400


class Freshness(NamedTuple):
    zone: tzinfo
    fixed_today: date | None = None
    """The config's. With it, a date far from the clock's is a replay and not a wrong clock."""
    time_lapse: bool = False

    def hold(
        self, new: Sequence[Numbered], held: HoldBack, city: CityMap, now: float
    ) -> tuple[list[Numbered], list[int]]:
        """Returns those that are plainly old, and the numbers of any others that need not wait."""
        old, legs = [], []
        # Most of an import is far older than this, which spares it the slower test.
        recent = datetime.fromtimestamp(now - MAX_SECONDS - _DAY_S, self.zone).replace(tzinfo=None)
        for number, o in new:
            starts_at = self._starts_at(o, now) if self.time_lapse or o.time > recent else None
            if starts_at is None:
                old.append((number, o))
            else:
                zone = city.zone_of.get(o.segment, -1)
                past_s = 60 * o.time.minute + o.time.second
                hour_at = None if self.time_lapse else starts_at - past_s
                legs.append(Leg(number, zone, starts_at, starts_at + o.seconds, hour_at))
        return old, held.add(legs, now, just_ended=self.time_lapse)

    def _starts_at(self, o: Observation, now: float) -> float | None:
        first, second = sorted(o.time.replace(tzinfo=self.zone, fold=n).timestamp() for n in (0, 1))
        if self.time_lapse:
            return first if o.time.date() == self.fixed_today else None
        # The hour that autumn repeats has two readings. The later one is the safer, once it can be.
        starts_at = second if second <= now + LATEST_S else first
        replayed = self.fixed_today is not None and starts_at > now + _DAY_S
        over = starts_at + o.seconds < now - LATEST_S - LONGEST_TRIP_S
        return None if replayed or over else starts_at
