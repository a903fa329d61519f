"""Whether a private area round a home makes it easier to name, over many riders and radii.

    python -m bench.privacy.areas [--riders N]

The town is that of `marks`, with no store. Each reader has the first road on offer of each of a
rider's routes. One fits a circle through them. The other knows the radius, has learned from other
riders how far out such roads lie, and names the likeliest junction.
"""

import argparse
import math
from itertools import product
from random import Random

import numpy as np
from numpy.typing import NDArray

from bench.privacy.marks import BLOCK_M, MORNINGS, city, drive, route
from hivewise.model.areas import Area
from hivewise.model.ends import Ends, driven

HOME, SEARCHED, RING_M = 45, 20, 50


def first_roads(radius_m: float, routes: int, random: Random) -> list[tuple[float, float]]:
    """Their middles, from the home."""
    turns = ((n + random.uniform(0.25, 0.75)) / routes for n in range(routes))
    ways, roads = [route((HOME, HOME), math.tau * turn, 30) for turn in turns], city().segments
    area = Area(at_m := HOME * BLOCK_M, at_m, radius_m or 1)
    inside = {id for way in ways for id in way if radius_m and area.reaches(roads[id], False)}
    legs = (driven(leg) for day in zip(ways, MORNINGS, strict=False) for leg in drive(*day))
    hidden = (
        inside
        | Ends(random.randbytes(32), city(), is_private=inside.__contains__).plus(legs).hidden
    )
    firsts = (roads[next((id for id in way if id not in hidden), way[-1])] for way in ways)
    return [(road.x - at_m, road.y - at_m) for road in firsts]


def named(known: NDArray[np.float64], riders: NDArray[np.float64]) -> NDArray[np.float64]:
    """The share of the riders' homes that each reader names."""
    rings = np.bincount((np.hypot(*known.T) // RING_M).astype(int).ravel(), minlength=200)
    xs, ys = (np.indices((2 * SEARCHED + 1,) * 2).reshape(2, -1) - SEARCHED) * BLOCK_M
    hits = []
    for firsts in riders:
        away_m = np.array([np.hypot(xs - x, ys - y) for x, y in firsts])
        misfits = (
            np.ptp(away_m, axis=0),
            -np.log(rings + 0.05)[(away_m // RING_M).astype(int)].sum(0),
        )
        hits.append([misfit.argmin() == len(xs) // 2 for misfit in misfits])
    return np.asarray(np.mean(hits, axis=0))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--riders", type=int, default=4000)
    count = parser.parse_args().riders
    print("| Routes | Radius | By a circle | By likelihood |\n" + "| --- " * 4 + "|")
    for routes, radius_m in product((3, 5, 8), (0, 100, 300, 500, 1300)):
        random = Random(f"{routes} {radius_m}")
        riders = np.array([first_roads(radius_m, routes, random) for _ in range(count)])
        one, other = np.array_split(riders, 2)
        circle, likelihood = (named(one, other) + named(other, one)) / 2
        print(f"| {routes} | {radius_m:,} m | {circle:.1%} | {likelihood:.1%} |", flush=True)


if __name__ == "__main__":
    main()
