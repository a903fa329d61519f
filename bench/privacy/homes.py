"""For how many riders of `rush-hour` can a reader name the junction where they live?

    python -m bench.privacy.homes [--cities N] [--devices N] [--seed N] [--reach HOME OTHER] [--off]

Each city is played in the simulator with `--hold-back`, or with `--off` without it. A reader knows
the quickest routes and the rule that hides the ends, and has learned from another city whose homes
it was told. It names one junction for each rider. All three readers are handed more than they could
gather for sure:

- from a sweep of the map, the answers under the one alias of a rider's that is nearest to home;
- all of a rider's answers in that sweep, with the aliases already joined;
- every offer of a rider's, as if it had watched each phone answer while its betters slept.

The last is also given the roads that a rider knows at any hour, though no reply names their alias.
Then each is tried against a design that is not shipped: a rider's answer on a minor road is served
only once three devices know that road, and under an alias that is for that road alone.
"""

import argparse
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import fmean
from tempfile import TemporaryDirectory
from typing import NamedTuple

import numpy as np
import polars as pl
from scipy.optimize import minimize
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra
from scipy.spatial import KDTree
from scipy.special import log_softmax

from hivewise.lab.check import broken, check_run
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.world import write_world
from hivewise.lab.world.generate import City, generate, make_city
from hivewise.model import ends
from hivewise.model.citymap import zone_at
from hivewise.model.context import ANY_HOUR

DEVICES, RATE, SECONDS = 1000, 2000, 10
REACH_M, BLOCK_M = 1300, 250
MINOR_KMH = 35
ROUTES = ("morning", "evening", "errand", "out at any hour", "back at any hour")
HOMEWARD = ("evening", "back at any hour")
CONTEXT = ["segment", "hour", "weather", "days"]


class Case(NamedTuple):
    """One rider: what is known of each junction that may be the home, and how far each is off."""

    clues: np.ndarray
    off_m: np.ndarray


class Streets:
    def __init__(self, city: City) -> None:
        self.roads = roads = city.roads
        self.xy, size = roads.junction_xy, len(roads.junction_xy)
        graph = csr_array((roads.free_flow_s, (roads.tail, roads.head)), shape=(size, size))
        self.quickest_s = dijkstra(graph).astype(np.float32).clip(max=1e4)
        self.hops = dijkstra(graph, unweighted=True).clip(max=99).astype(np.int8)
        self.nearby = KDTree(self.xy)

    def stretch(self, roads: np.ndarray, homeward: bool) -> tuple[int, int]:
        """The junctions of a route's visible part that are nearest to home, and furthest."""
        tail, head = self.roads.tail[roads], self.roads.head[roads]
        firsts, lasts = np.setdiff1d(tail, head), np.setdiff1d(head, tail)
        firsts, lasts = (some if len(some) else tail for some in (firsts, lasts))
        apart_s = self.quickest_s[np.ix_(firsts, lasts)]
        first, last = np.unravel_index(apart_s.argmax(), apart_s.shape)
        return (lasts[last], firsts[first]) if homeward else (firsts[first], lasts[last])

    def case(self, routes: dict[str, np.ndarray], home: int) -> Case:
        stretches = {name: self.stretch(r, name in HOMEWARD) for name, r in routes.items()}
        anchor = next(stretches[n][0] for n in ROUTES if n in stretches)
        places = np.array(self.nearby.query_ball_point(self.xy[anchor], REACH_M))
        near = {n: s for n, s in stretches.items() if self._apart_m(s[0], anchor) < 1.5 * REACH_M}
        seen = np.concatenate(list(routes.values()))
        away_m = np.stack([self._apart_m(places, first) for first, _ in near.values()])
        clues = [np.isin(places, self.roads.tail[seen]), away_m.max(axis=0) > ends.HOME_REACH_M]
        clues += [np.ptp(away_m, axis=0) / 500, np.ptp(away_m, axis=0) < BLOCK_M / 2]
        for name in ROUTES:
            first, last = near.get(name, (anchor, anchor))
            quickest_s, hops = self.quickest_s, self.hops
            if name in HOMEWARD:
                quickest_s, hops = quickest_s.T, hops.T
            detour_s = (
                quickest_s[places, first] + quickest_s[first, last] - quickest_s[places, last]
            )
            steps = hops[places, first]
            own = [np.log1p(detour_s.clip(0) / 10), detour_s < 1, steps.clip(0, 12) / 5]
            own += [self._apart_m(places, first) < far_m for far_m in range(300, 1101, 200)]
            clues += [clue * (name in near) for clue in (*own, *(steps == n for n in range(5)))]
        return Case(np.stack(clues, axis=1), self._apart_m(places, home))

    def _apart_m(self, places: np.ndarray | int, other: int) -> np.ndarray:
        return np.linalg.norm(self.xy[places] - self.xy[other], axis=-1)


def homes_of(city: City) -> dict[str, int]:
    return {city.devices[n].name: home for n, home in zip(city.phones, city.homes, strict=True)}


def nearest_alias(city: City, answers: pl.DataFrame) -> pl.DataFrame:
    roads, homes = city.roads, homes_of(city)
    answers = answers.filter(pl.col("device").is_in(list(homes)))
    xy = roads.xy[roads.numbered(answers["segment"].to_numpy())]
    home_xy = roads.junction_xy[[homes[name] for name in answers["device"]]]
    zone, away_m = pl.Series([zone_at(*place) for place in xy]), np.hypot(*(xy - home_xy).T)
    nearest = pl.col("zone").get(pl.col("away_m").arg_min()).over("device")
    return answers.with_columns(zone=zone, away_m=away_m).filter(pl.col("zone") == nearest)


def cases(city: City, streets: Streets, offers: pl.DataFrame) -> list[Case]:
    routes: defaultdict[str, dict[str, np.ndarray]] = defaultdict(dict)
    route = pl.when(pl.col("days").is_in(ROUTES)).then(pl.col("days"))
    route = route.when(pl.col("days") == "weekend").then(pl.lit("errand"))
    route = route.when(pl.col("hour") < 12).then(pl.lit("morning")).otherwise(pl.lit("evening"))
    grouped = offers.group_by("device", route=route).agg(pl.col("segment").unique().sort())
    for device, name, segments in grouped.sort("device", "route").rows():
        routes[device][name] = city.roads.numbered(np.array(segments))
    homes = homes_of(city)
    return [streets.case(seen, homes[name]) for name, seen in routes.items() if name in homes]


def with_any_hour(offers: pl.DataFrame, coarse: pl.DataFrame) -> pl.DataFrame:
    """Those roads have no hour to say which way is home, so the reader tries both."""
    roads = coarse.filter(pl.col("slot") == ANY_HOUR).select("device", "segment")
    both = [roads.with_columns(days=pl.lit(name)) for name in ROUTES[-2:]]
    return pl.concat([offers, *both], how="diagonal")


def if_three_know(city: City, offers: pl.DataFrame) -> tuple[pl.DataFrame, pl.DataFrame]:
    """What that design would serve, and the part of it that keeps a zone's alias."""
    roads = city.roads
    numbers = roads.numbered(offers["segment"].to_numpy())
    length_m = np.hypot(*(roads.junction_xy[roads.head] - roads.junction_xy[roads.tail]).T)
    is_minor = (3.6 * length_m / roads.free_flow_s)[numbers] < MINOR_KMH
    offers = offers.with_columns(
        minor=pl.Series(is_minor) & offers["device"].is_in([*homes_of(city)])
    )
    served = offers.filter(~pl.col("minor") | (pl.col("device").n_unique().over("segment") >= 3))
    return served, served.filter(~pl.col("minor"))


def train(known: Iterable[Case]) -> np.ndarray:
    """A softmax over each rider's junctions."""
    taught = [(case.clues, case.off_m.argmin()) for case in known if case.off_m.min() == 0]

    def loss(weights: np.ndarray) -> tuple[float, np.ndarray]:
        cost, slope = weights @ weights / 10, weights / 5
        for clues, home in taught:
            logs = log_softmax(clues @ weights)
            cost, slope = cost - logs[home], slope + np.exp(logs) @ clues - clues[home]
        return cost, slope

    return minimize(loss, np.zeros(taught[0][0].shape[1]), jac=True, method="L-BFGS-B").x


def found_by_counts(city: City, offers: pl.DataFrame) -> tuple[float, float]:
    """With no alias: junctions from which more experts leave than arrive, by `consensus.experts`.

    Returns the share of those that are homes, and the share of all junctions that are.
    """
    roads, size = city.roads, len(city.roads.junction_xy)
    counts = offers.filter(hour=8, weather="clear", days="weekday").group_by("segment").len()
    road, experts = (
        roads.numbered(counts["segment"].to_numpy()),
        counts["len"].clip(0, 4).to_numpy(),
    )
    surplus = np.bincount(roads.tail[road], experts, size) - np.bincount(
        roads.head[road], experts, size
    )
    surplus[roads.head[road][experts == 4]] = 0
    return np.isin(np.flatnonzero(surplus > 0), city.homes).mean(), len(set(city.homes)) / size


def play(seed: int, hold_back: bool, devices: int) -> tuple[pl.DataFrame, ...]:
    """All that was on offer at the start of a run, by the hour and coarse, and its questions."""
    with TemporaryDirectory() as folder:
        world, run = Path(folder, "world"), Path(folder, "run")
        write_world(generate("rush-hour", devices, RATE, SECONDS, seed), world)
        simulate(world, run, seed=seed, hold_back=hold_back, processes=4)
        report = check_run(run)
        error = report["accuracy"]["mean_error"]
        print(f"seed {seed}: broken: {broken(report)}; error: {error:.1%}", flush=True)
        offers, coarse = (
            pl.read_csv(run / name).filter(pl.col("at_s") <= 0, pl.col("confidence") > 0)
            for name in ("offers.csv", "coarse.csv")
        )
        asked = pl.read_csv(world / "questions.csv", schema_overrides={"time": pl.String})
        hour = pl.col("time").str.head(2).cast(pl.Int64)
        return offers, coarse, asked.with_columns(hour=hour, days=pl.lit("weekday"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--cities", type=int, default=3, help="after one that it learns from")
    parser.add_argument("--devices", type=int, default=DEVICES)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--reach", type=float, nargs=2, metavar=("HOME", "OTHER"))
    parser.add_argument("--off", action="store_true", help="with neither defence")
    args = parser.parse_args()
    if args.reach:
        ends.HOME_REACH_M, ends.REACH_M = args.reach
    answered, counted, read = [], [], defaultdict(list)
    for seed in range(args.seed, args.seed + args.cities + 1):
        offers, coarse, asked = play(seed, not args.off, args.devices)
        city = make_city("rush-hour", args.devices, seed)
        streets = Streets(city)
        best = offers.sort("confidence", "device").unique(CONTEXT, keep="last")
        read["one alias"].append(cases(city, streets, nearest_alias(city, best)))
        read["a sweep, joined"].append(cases(city, streets, best))
        read["every offer, joined"].append(cases(city, streets, offers))
        read["those and any hour"].append(cases(city, streets, with_any_hour(offers, coarse)))
        served, joinable = if_three_know(city, offers)
        for name, some in (("zones' aliases", joinable), ("roads' aliases too", served)):
            read[f"three must know, and {name} are joined"].append(cases(city, streets, some))
        answered.append(
            [len(asked.join(o, CONTEXT, "semi")) / len(asked) for o in (offers, served)]
        )
        counted.append(found_by_counts(city, offers))
    print("\nAnswerable: {:.1%}, or {:.1%} if three must know.".format(*np.mean(answered, axis=0)))
    right, chance = np.mean(counted, axis=0)
    print(f"Of the junctions named by counts, {right:.0%} are homes. By chance {chance:.0%} are.\n")
    chance = fmean(1 / len(case.off_m) for some in read["every offer, joined"] for case in some)
    print(f"By chance a reader names {chance:.1%} of homes.\n")
    print(f"| The reader has | Home named | Within {BLOCK_M} m |\n" + "| --- " * 3 + "|")
    for name, (known, *unknown) in read.items():
        weights, riders = train(known), len(city.phones) * len(unknown)
        off_m = np.array([c.off_m[(c.clues @ weights).argmax()] for some in unknown for c in some])
        print(f"| {name} | {sum(off_m == 0) / riders:.1%} | {sum(off_m <= BLOCK_M) / riders:.1%} |")


if __name__ == "__main__":
    main()
