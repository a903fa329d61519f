"""Whether a private area, a stop or a shower leaves a mark on a rider's offers that points to it.

    python -m bench.privacy.marks [--riders N] [--seed N]

Each rider has a real store with the default settings, in a grid of 100 m blocks. The readers have
the map and that rider's offers, with the aliases already joined:

- the first names as the home the junction that best fits a circle through where the routes begin;
- the second names as a stop the middle of the hole in a route;
- the third looks for a hole in a daily route, and names the far edge or the middle as a trip's end;
- the fourth knows when the rain began, and takes the first wet road for the rider's place then.
"""

import argparse
import datetime as dt
import math
from collections.abc import Callable, Iterable, Sequence
from contextlib import closing
from functools import cache, partial
from itertools import accumulate, pairwise, product
from pathlib import Path
from random import Random
from statistics import fmean, median_low
from tempfile import TemporaryDirectory
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.context import ANY_HOUR, BY_CLASS, describe_slot, split
from hivewise.model.observation import Observation
from hivewise.node.store.learn.freshness import Freshness
from hivewise.node.store.store import Store

SIDE, BLOCK_M, BLOCK_S, ROUTE_BLOCKS = 91, 100, 15, 40
MORNINGS = [dt.datetime(2020, 1, 6, 8, 10) + dt.timedelta(weeks=n) for n in range(16)]
"""Every drive ends by 08:50, so no shift changes its hour."""
CLOSE_S = 90

Corner = tuple[int, int]


class Read(NamedTuple):
    is_right: bool
    kept: float
    """The share of the roads that are on offer. For a shower, in the weather that they had."""


def road(one: Corner, other: Corner) -> int:
    (x, y), (_, north) = sorted([one, other])
    return 2 * (x * SIDE + y) + north - y


@cache
def city() -> CityMap:
    return CityMap(
        Segment(road(a, b), a[0] * SIDE + a[1], b[0] * SIDE + b[1], *middle, BLOCK_M, 8)
        for a in product(range(SIDE - 1), repeat=2)
        for b in ((a[0] + 1, a[1]), (a[0], a[1] + 1))
        for middle in [[BLOCK_M * (p + q) / 2 for p, q in zip(a, b, strict=True)]]
    )


def route(home: Corner, angle: float, blocks: int = ROUTE_BLOCKS) -> list[int]:
    east, north = (round(blocks * part(angle)) for part in (math.cos, math.sin))
    moves = [((n + 0.5) / abs(east), east // abs(east), 0) for n in range(abs(east))]
    moves += [((n + 0.5) / abs(north), 0, north // abs(north)) for n in range(abs(north))]
    corners = accumulate(sorted(moves), lambda at, by: (at[0] + by[1], at[1] + by[2]), initial=home)
    return [road(*pair) for pair in pairwise(corners)]


def drive(roads: Iterable[int], leaves: dt.datetime) -> list[Observation]:
    times = (leaves + dt.timedelta(seconds=BLOCK_S * n) for n in range(SIDE))
    return [Observation(*one, "clear", BLOCK_S) for one in zip(roads, times, strict=False)]


def offers(
    random: Random, legs: list[Observation], areas: Sequence[Area] = ()
) -> set[tuple[int, str]]:
    """Each road and weather."""
    with TemporaryDirectory() as folder, patch("secrets.token_bytes", random.randbytes):
        store = Store(Path(folder), city(), MORNINGS[-1].date(), freshness=Freshness(dt.UTC))
        with closing(store):
            store.set_private_areas(areas)
            store.add([legs])
            found = map(split, store.snapshot().estimates)
            # A road at any hour is on offer too, but names no weather.
            return {
                (segment, describe_slot(slot)[2] if slot < ANY_HOUR else "clear")
                for segment, slot in found
                if slot < BY_CLASS
            }


def home_in_an_area(radius_m: float, routes: int, random: Random) -> Read:
    home = random.randrange(42, 49), random.randrange(42, 49)
    turns = ((n + random.uniform(0.25, 0.75)) / routes for n in range(routes))
    ways = [route(home, math.tau * turn) for turn in turns]
    days = [(way, MORNINGS[3 * n + day]) for n, way in enumerate(ways) for day in range(3)]
    areas = [Area(home[0] * BLOCK_M, home[1] * BLOCK_M, radius_m)] if radius_m else []
    shown = {id for id, _ in offers(random, [leg for day in days for leg in drive(*day)], areas)}
    firsts = [city().segments[next(filter(shown.__contains__, way))] for way in ways]
    xs, ys = np.indices((SIDE, SIDE)) * BLOCK_M
    spread_m = np.ptp([np.hypot(xs - first.x, ys - first.y) for first in firsts], axis=0)
    guess = divmod(int(spread_m.argmin()), SIDE)
    return Read(guess == home, len(shown) / len(set().union(*ways)))


def stop_on_the_way(is_paused: bool, random: Random) -> Read:
    way, stop, stop_s, legs = route((0, 0), 0, 80), random.randrange(30, 50), 900, []
    for morning in MORNINGS[:3]:
        legs += drive(way, morning)[: stop + 1]
        if is_paused:
            legs[-1] = replace(legs[-1], seconds=BLOCK_S + stop_s, paused=True)
        legs += drive(way, morning + dt.timedelta(seconds=stop_s))[stop + 1 :]
    shown = sorted(way.index(id) for id, _ in offers(random, legs))
    before, after = max(pairwise(shown), key=lambda pair: pair[1] - pair[0])
    return Read((before + after) // 2 == stop, len(shown) / len(way))


def first_stop(guess: Callable[[Sequence[int]], float], random: Random) -> Read:
    way, last = route((0, 0), 0, 80), random.randrange(30, 50)
    legs = [leg for morning in MORNINGS[:3] for leg in drive(way, morning)]
    legs += drive(way[: last + 1], MORNINGS[3])
    shown = sorted(way.index(id) for id, _ in offers(random, legs))
    before, after = max(pairwise(shown), key=lambda pair: pair[1] - pair[0])
    hole = range(before + 1, after)
    return Read(bool(hole) and guess(hole) == last, len(shown) / len(way))


def trip_in_a_shower(random: Random) -> Read:
    way, first_wet, legs = route((0, 0), 0, 80), random.randrange(25, 55), []
    for morning, dry in zip(MORNINGS, [0, 0, len(way), len(way), first_wet], strict=False):
        day = drive(way, morning)
        legs += day[:dry] + [replace(leg, weather="rain") for leg in day[dry:]]
    shown = offers(random, legs)
    guess = min((way.index(id) for id, weather in shown if weather == "rain"), default=len(way))
    true = {(leg.segment, leg.weather) for leg in legs[-len(way) :]}
    return Read(abs(guess - first_wet) * BLOCK_S <= CLOSE_S, len(shown & true) / len(way))


READERS: dict[str, Callable[[Random], Read]] = {
    **{
        f"The home, {routes} routes, {area}": partial(home_in_an_area, radius_m, routes)
        for routes in (3, 5)
        for radius_m, area in [(0, "no area"), *((m, f"an area of {m:,} m") for m in (300, 1300))]
    },
    "The road of a stop that is a gap": partial(stop_on_the_way, False),
    "The road of a stop that is `paused`": partial(stop_on_the_way, True),
    "An end on a daily route, by the hole's edge": partial(first_stop, max),
    "An end on a daily route, by the hole's middle": partial(first_stop, median_low),
    f"A trip in a shower, within {CLOSE_S} s": trip_in_a_shower,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--riders", type=int, default=500)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    print("| The reader names | Right | Roads on offer |\n" + "| --- " * 3 + "|")
    for name, reader in READERS.items():
        random = Random(args.seed)
        right, kept = zip(*(reader(random) for _ in range(args.riders)), strict=True)
        print(f"| {name} | {fmean(right):.1%} | {fmean(kept):.1%} |", flush=True)


if __name__ == "__main__":
    main()
