"""How much of the typical time's error `now` removes, on real traffic.

    python -m bench.model.now OBSERVATIONS.csv.gz
    python -m bench.model.now TRIPS.csv.gz --extract MAP.osm.pbf    (as bench.rides.predicting)

With --buses each vehicle is a bus, and it also plants jams of three buses, to see how many show.

One box times every vehicle on every road. Each vehicle's time is forecast from those that had left
the road some minutes before it entered. The typical time is the median of the road's others:
those of the same hour and kind of day on other dates, or all of them in a set of under a week.
"""

import argparse
import csv
import datetime as dt
import gzip
from bisect import bisect_left
from collections import defaultdict
from functools import cache, partial
from math import exp, log
from pathlib import Path
from random import Random

import numpy as np

from bench.rides.predicting import read_trips
from hivewise.maps.osm import read_extract
from hivewise.matching.course import finished
from hivewise.matching.rides import match_ride
from hivewise.matching.roads import Roads
from hivewise.model.confidence import NORMAL_90
from hivewise.model.now import factor_over, of_all, with_buses, with_vehicles

DAY_S = 86_400
FEWEST = 6


def read(path, extract=None):
    """For each road, when its vehicles entered it and what they took."""
    roads = defaultdict(list)
    if extract is None:
        with gzip.open(path, "rt") as file:
            for row in csv.DictReader(file):
                time = dt.datetime.fromisoformat(row["time"]).replace(tzinfo=dt.UTC)
                roads[row["segment"]].append((time.timestamp(), float(row["seconds"])))
        return roads
    streets = Roads(read_extract(extract), "car")
    for fixes in [fixes for fixes in read_trips(path) if len(fixes) > 1]:
        points = [(fix.time.timestamp(), fix.lat, fix.lon) for fix in fixes]
        for leg in finished(match_ride(streets, points, "car")):
            if leg.seconds:
                roads[leg.road.segment].append((leg.enters_s, leg.seconds))
    return roads


def typical(passings, by_hour):
    """For each vehicle, the median and the spread of the others' log times, or None."""
    times, logs = np.array([at for at, _ in passings]), np.log([s for _, s in passings])
    days = times // DAY_S if by_hour else np.arange(len(times))
    slots = by_hour * (times % DAY_S // 3600 + 24 * ((days + 3) % 7 > 4))

    @cache
    def others(slot, day):
        if len(rest := logs[(slots == slot) & (days != day)]) < FEWEST:
            return None
        low, middle, high = np.quantile(rest, [0.1, 0.5, 0.9]).tolist()
        return middle, min((high - low) / (2 * NORMAL_90), 1.0)

    return list(map(others, slots.tolist(), days.tolist()))


def levels_after(leavings, vehicles, are_buses, random):
    """At first, and then after each."""
    levels, waiting, last = [{}], [], []
    for left_at, seconds in leavings:
        new = [(left_at, seconds, None)] * vehicles
        before, last = (levels[-1], waiting + new), (last + new)[-3:]
        rule = partial(with_buses, *before, last) if are_buses else partial(with_vehicles, *before)
        level, waiting = rule(left_at, random)
        levels.append(level)
    return levels


def planted(passings, usual, random):
    """`now` over the typical time, whenever three buses in half an hour are made to take thrice
    their times. The buses of the hour before are as they were.
    """
    rows = sorted(zip(passings, usual, strict=True), key=lambda row: row[0])
    for end in range(3, len(rows) + 1):
        ((at, _), known), slow = rows[end - 1], [one for one, _ in rows[end - 3 : end]]
        if known and at - slow[0][0] <= 1800:
            before = [one for one, _ in rows[max(end - 15, 0) : end - 3] if one[0] > at - 5400]
            levels = levels_after(before + [(t, 3 * s) for t, s in slow], 1, True, random)[-1]
            true_s = 3 * exp(np.mean(np.log([s for _, s in slow])))
            yield at, of_all(levels, at).seconds / exp(known[0]), true_s / exp(known[0])


def forecasts(passings, usual, aheads_s, vehicles, are_buses, random):
    """For each vehicle: when it entered, its log delay, and each forecast of that, or NaN."""
    leavings = sorted((at + seconds, seconds) for at, seconds in passings)
    times, levels = [at for at, _ in leavings], levels_after(leavings, vehicles, are_buses, random)

    def said(at, ahead_s, middle, spread):
        level = levels[bisect_left(times, at - ahead_s)]
        if (now := of_all(level, at - ahead_s)) is None:
            return np.nan
        ratio = now.seconds / exp(middle)
        return log(factor_over(ratio, spread, now.vehicles, now.age_ms / 1000, ahead_s))

    return [
        (at, log(seconds) - known[0], *[said(at, ahead_s, *known) for ahead_s in aheads_s])
        for (at, seconds), known in zip(passings, usual, strict=True)
        if known
    ]


def report(name, delay, said):
    usual = (~np.isnan(said) & (delay < log(1.1))).sum()
    said = np.nan_to_num(said)
    error, left, jam = abs(delay), abs(delay - said), delay >= log(1.5)
    alarms = delay[said >= log(1.3)]
    print(
        f"{name}: error {error.mean():.1%}, of which {1 - left.mean() / error.mean():.2%} goes, and"
        f" {1 - left[jam].mean() / error[jam].mean():.1%} for vehicles at 1.5 times or more;"
        f" {len(alarms)} alarms, {(false := (alarms < log(1.1)).sum())} false, which is"
        f" {false / max(usual, 1):.2%} of the {usual:,} undelayed vehicles that had a `now`"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("observations", type=Path)
    parser.add_argument("--extract", type=Path)
    parser.add_argument("--vehicles", type=int, default=1, help="how many each row stands for")
    parser.add_argument("--buses", action="store_true")
    parser.add_argument("--seed", type=int, default=1, help="of the noise")
    options = parser.parse_args()
    roads, minutes = read(options.observations, options.extract).values(), (0, 5, 15)
    times = [at for passings in roads for at, _ in passings]
    by_hour, aheads_s = max(times) - min(times) > 7 * DAY_S, [60 * m for m in minutes]
    rest = aheads_s, options.vehicles, options.buses, Random(options.seed)
    each = [forecasts(one, typical(one, by_hour), *rest) for one in roads]
    rows = np.array([row for road in each for row in road])
    rows = rows[rows[:, 0] > max(times) - 7 * DAY_S]
    print(f"{len(rows):,} vehicles in the last week")
    for place, ahead in enumerate(minutes):
        report(f"{ahead:2} minutes ahead", rows[:, 1], rows[:, 2 + place])
    if options.buses:
        jams = np.array([j for one in roads for j in planted(one, typical(one, by_hour), rest[-1])])
        _, shown, true = jams[jams[:, 0] > max(times) - 7 * DAY_S].T
        print(
            f"{len(shown):,} planted jams: `now` is a median {np.median(shown):.2f} times the"
            f" typical time, at least twice that in {(shown >= 2).mean():.1%}, and within 25% of"
            f" the three buses' mean in {(abs(np.log(shown / true)) <= log(1.25)).mean():.1%}"
        )


if __name__ == "__main__":
    main()
