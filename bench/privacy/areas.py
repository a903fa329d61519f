"""Whether a private area round a home makes it easier to name, over many riders and radii.

    python -m bench.privacy.areas [--riders N] [--square M]

The town is that of `marks`, with no store. Each reader has the first road on offer of each of a
rider's routes. One fits a circle through them. The other knows the radius, has learned from other
riders how far out such roads lie, and names the likeliest junction. The last column
is for a rider who knows every road round the area, so that the reader sees the hole's exact shape.
With `--square 0` areas are not widened.
"""

import argparse
import math
from itertools import product
from random import Random

import numpy as np
from numpy.typing import NDArray

from bench.privacy.marks import BLOCK_M, MORNINGS, Corner, city, drive, route
from hivewise.model import areas
from hivewise.model.areas import Area
from hivewise.model.ends import Ends, driven

HOMES, SEARCHED, RING_M = range(40, 50), 20, 50


def withheld(home: Corner, radius_m: float) -> Area:
    area = Area(home[0] * BLOCK_M, home[1] * BLOCK_M, radius_m or 1)
    return area.blurred() if areas.SQUARE_M else area


def by_the_hole(radius_m: float) -> float:
    """The best that any reader can do: it names one home for each hole."""
    homes = list(product(HOMES, repeat=2))
    return len({frozenset(withheld(home, radius_m).segments(city())) for home in homes}) / len(
        homes
    )


def first_roads(radius_m: float, routes: int, random: Random) -> list[tuple[float, float]]:
    """Their middles, from the home."""
    home = random.choice(HOMES), random.choice(HOMES)
    turns = ((n + random.uniform(0.25, 0.75)) / routes for n in range(routes))
    ways, roads = [route(home, math.tau * turn, 39) for turn in turns], city().segments
    area = withheld(home, radius_m)
    inside = {id for way in ways for id in way if radius_m and area.reaches(roads[id], False)}
    legs = (driven(leg) for day in zip(ways, MORNINGS, strict=False) for leg in drive(*day))
    hidden = (
        inside
        | Ends(random.randbytes(32), city(), is_private=inside.__contains__).plus(legs).hidden
    )
    firsts = (roads[next((id for id in way if id not in hidden), way[-1])] for way in ways)
    return [(road.x - home[0] * BLOCK_M, road.y - home[1] * BLOCK_M) for road in firsts]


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
    parser.add_argument("--square", type=float, default=areas.SQUARE_M)
    args = parser.parse_args()
    count, areas.SQUARE_M = args.riders, args.square
    print("| Routes | Radius | By a circle | By likelihood | By the hole |\n" + "| --- " * 5 + "|")
    for routes, radius_m in product((3, 5, 8), (0, 100, 300, 500, 1300)):
        random = Random(f"{routes} {radius_m}")
        riders = np.array([first_roads(radius_m, routes, random) for _ in range(count)])
        one, other = np.array_split(riders, 2)
        circle, likelihood = (named(one, other) + named(other, one)) / 2
        hole = f"{by_the_hole(radius_m):.1%}" if radius_m else ""
        row = f"| {routes} | {radius_m:,} m | {circle:.1%} | {likelihood:.1%} | {hole} |"
        print(row, flush=True)


if __name__ == "__main__":
    main()
