from datetime import timedelta

from hivewise.model.citymap import CityMap, Segment
from hivewise.model.observation import Observation
from tests.store.trips import roads_in

STREET = CityMap(Segment(n, n, n + 1, 200.0 * n + 100, 0.0, 200.0, 30.0) for n in range(60))
"""Junction n lies at 200 n metres."""


def drive(segments, leaves, leg_s=30):
    times = (leaves + timedelta(seconds=n * leg_s) for n in range(999))
    legs = zip(segments, times, strict=False)
    return [Observation(s, time, "rain", leg_s, ongoing=False) for s, time in legs]


def roads_of(store):
    return roads_in(store.snapshot().estimates)
