"""Who travels where, when and how often. A fog box's timing of transit is modelled the same way."""

from dataclasses import dataclass, fields
from typing import Final, Self

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray
from scipy.spatial import KDTree

from hivewise.lab.world import Floats, Ints
from hivewise.lab.world.generate.roads import LANDMARK, MAX_LEGS, NO_ROAD, Roads, Routes

HISTORY_WEEKS: Final = 8
FOG_SIGHT_M: Final = 300.0

_FOG_ROADS: Final = 10
_FOG_HOURS: Final = (7, 8, 9, 17)
_MAX_PLACES: Final = 1500
_MAX_TRIPS: Final = 160


@dataclass(frozen=True)
class Habits:
    device: Ints
    route: Routes
    minute: Floats
    """The usual time of departure."""
    trips: Floats
    """How many the history holds, on average."""
    weekend: NDArray[np.bool_]

    @classmethod
    def of(
        cls,
        device: Ints,
        route: Routes,
        minute: Floats | float,
        trips: Floats | float,
        weekend: bool = False,
    ) -> Self:
        ones = np.ones(len(device))
        return cls(device, route, minute * ones, trips * ones, np.full(len(device), weekend))

    @classmethod
    def join(cls, *parts: Self) -> Self:
        return cls(*(np.concatenate([getattr(p, f.name) for p in parts]) for f in fields(cls)))


def draw_junctions(roads: Roads, count: int, falloff: float, rng: Generator) -> Ints:
    """Random junctions. The higher `falloff` is, the more they crowd round the centre."""
    xy = roads.junction_xy[roads.drivable]
    distance = np.linalg.norm(xy - np.median(xy, axis=0), axis=1)
    weight = np.exp(-falloff * distance / (distance.mean() + 1))
    return rng.choice(roads.drivable, count, p=weight / weight.sum())


def draw_places(roads: Roads, phones: int, rng: Generator) -> Ints:
    """The offices, schools and shops. A more popular place is listed more often."""
    count = int(np.clip(min(phones // 4, len(roads) // 30), 4, _MAX_PLACES))
    pull = np.ceil(count / np.arange(1, count + 1) ** 0.7 / count**0.3).astype(np.int64)
    return np.repeat(draw_junctions(roads, count, 1.5, rng), pull)


def commuters(
    roads: Roads, phones: Ints, homes: Ints, places: Ints, rng: Generator
) -> tuple[Habits, Habits]:
    """Each phone's way to work, and its other habits: the way home, and a weekend errand."""
    count = len(phones)
    work = _choose_places(roads, homes, places, 3500, rng)
    shop = _choose_places(roads, homes, places, 2000, rng)
    trips = np.minimum(rng.lognormal(np.log(16), 0.85, count), _MAX_TRIPS)
    morning, evening = rng.normal(490, 35, count), rng.normal(1040, 50, count)
    way_home, errand = roads.routes_from(work, homes, rng), roads.routes_to(shop, homes, rng)
    return Habits.of(phones, roads.routes_to(work, homes, rng), morning, trips), Habits.join(
        Habits.of(phones, way_home, evening, trips * rng.uniform(0.2, 0.9, count)),
        Habits.of(phones, errand, rng.uniform(480, 1020, count), trips * 0.2, weekend=True),
    )


def _choose_places(
    roads: Roads, homes: Ints, places: Ints, typical_m: float, rng: Generator
) -> Ints:
    options = rng.choice(places, (len(homes), 12))
    distance_m = np.linalg.norm(
        roads.junction_xy[options] - roads.junction_xy[homes][:, None], axis=2
    )
    wanted_m = rng.lognormal(np.log(typical_m), 0.45, (len(homes), 1))
    return np.asarray(options[np.arange(len(homes)), np.abs(distance_m - wanted_m).argmin(axis=1)])


def landmark_commuter(roads: Roads, phone: int, places: Ints, rng: Generator) -> Habits:
    """A rider who lives on the landmark and works every day, so that any day's demo finds it."""
    road = np.flatnonzero(roads.ids == LANDMARK)
    route = np.roll(roads.routes_to(places[: len(road)], roads.head[road], rng), 1, axis=1)
    route[:, 0] = road
    device = np.full(len(road), phone)
    return Habits.join(
        Habits.of(device, route, 500, 5 * HISTORY_WEEKS + 1),
        Habits.of(device, route, 500, 2 * HISTORY_WEEKS, weekend=True),
    )


def transit_stops(roads: Roads, boxes: Ints, places: Ints, rng: Generator) -> tuple[Floats, Habits]:
    """Where each fog box stands, and the passing transit that it times."""
    if not len(boxes):
        return np.empty((0, 2)), Habits.of(boxes, np.empty((0, MAX_LEGS), np.int32), 0, 0)
    lines = len(boxes) // 3 + 3
    hubs, suburbs = rng.choice(places, lines), draw_junctions(roads, lines, -0.5, rng)
    served = np.append(roads.routes_to(hubs, suburbs, rng), roads.routes_from(hubs, suburbs, rng))
    transit = np.unique(served[served != NO_ROAD])
    if not len(transit):
        raise ValueError("the map has too few connected roads for a transit line")
    xy = roads.xy[rng.choice(transit, len(boxes), replace=len(boxes) > len(transit))]
    _, nearest = KDTree(roads.xy[transit]).query(xy, _FOG_ROADS, distance_upper_bound=FOG_SIGHT_M)
    seen = np.full((len(boxes), MAX_LEGS), NO_ROAD, np.int32)
    seen[:, :_FOG_ROADS] = np.concatenate((transit, [NO_ROAD]))[nearest]
    trips = rng.lognormal(np.log(60), 0.4, len(boxes))
    return xy, Habits.join(*(Habits.of(boxes, seen, hour * 60 + 25, trips) for hour in _FOG_HOURS))
