"""What coarse answers gain a trip, with the shipped model and no network.

    python -m bench.model.coarse [--observations CSV --map CSV]

Generated commuters are thinned by leaving riders out. Real observations are thinned by rows, which
are dealt at random to some boxes or phones, and the last week is held out.
"""

import argparse
import asyncio
import datetime as dt
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from random import Random
from statistics import fmean

from bench.model.trip import Driven, Oracle, chains, driven_in
from hivewise import Reply
from hivewise.api.outcomes import with_paces
from hivewise.api.trips import ask_trip
from hivewise.files.maps import read_map
from hivewise.files.observations import read_observations
from hivewise.lab.disk import Disk
from hivewise.lab.world.generate import generate, make_city
from hivewise.model.citymap import CityMap
from hivewise.model.coarse import Coarse, any_hour_of, class_of
from hivewise.model.context import Context, is_coarse, slot_of, split
from hivewise.model.publishing import Model
from hivewise.model.shrinking import pooled_paces
from hivewise.routing.greetings import encode
from hivewise.routing.messages import Item


class CoarseOracle(Oracle):
    """Of devices' models, each with whether it is a fog box's."""

    def __init__(self, city: CityMap, models: Iterable[tuple[Model, bool]]) -> None:
        fine, self.coarse, self.city = defaultdict(list), defaultdict(list), city
        for model, is_box in models:
            Coarse(model, city, is_box)
            for context, estimate in model.estimates.items():
                (self.coarse if is_coarse(context) else fine)[context].append(estimate)
        super().__init__(fine)
        self.roads = city.segments

    async def with_coarse(self, contexts: list[Context]) -> dict[Context, Reply]:
        replies = await self.ask_all(contexts)
        for context, reply in replies.items():
            (segment, slot), near = split(context), reply.nearby
            road, reply.path = self.city.segments[segment], ["keeper"]
            keys = any_hour_of(context), class_of(road, self.city.zone_of[segment], slot)
            if reply.outcome == "refusal" and any(pools := [self.coarse[key] for key in keys]):
                other = slot if near is None else slot_of(near.days, near.hour, near.weather)
                reply.nearby = with_paces(reply, pooled_paces(*pools, slot, other), road, slot)
        return replies


async def compare(name: str, oracle: CoarseOracle, driven: list[Driven]) -> list[float]:
    """Prints a row, and returns the mean error without coarse answers and with them."""
    row, errors = f"{name:<40}{len(driven):6}", []
    for ask in oracle.ask_all, oracle.with_coarse:
        trips = [(await ask_trip(route, when, "clear", ask), s) for route, when, s in driven]
        errors.append(fmean(abs(trip.seconds / s - 1) for trip, s in trips))
        row += f"{errors[-1]:9.1%}{fmean(t.low_s <= s <= t.high_s for t, s in trips):8.0%}"
    answered = fmean(leg.source == "answer" for trip, _ in trips for leg in trip.legs)
    print(f"{row}{answered:10.0%}", flush=True)
    return errors


async def commutes(seed: int, shares: Iterable[float] = (0.01, 0.05, 0.25, 1)) -> None:
    world, city = generate("rush-hour", rate=1, seed=seed), make_city("rush-hour", seed=seed)
    driven = driven_in(world, city.true_trips(500, 20, seed, "clear"))
    past = world.observations[world.observations.is_history]
    devices = list(zip(past.by_device(len(world.devices)), world.is_fog.tolist(), strict=True))
    for share in shares:
        models = (
            (Model.from_history(past[rows].samples(), world.today, roads=world.city.segments), box)
            for rows, box in Random(seed).sample(devices, round(share * len(devices)))
        )
        name = f"commutes, seed {seed}, {share:.0%} of devices"
        await compare(name, CoarseOracle(world.city, models), driven)


def deposits(seed: int) -> None:
    """How far they swell the answers that each generated phone deposits, with its ends hidden."""
    world, sizes = generate("rush-hour", rate=1, seed=seed), []
    past = world.observations[world.observations.is_history]
    for rows, is_box in zip(past.by_device(len(world.devices)), world.is_fog, strict=True):
        if not is_box:
            model = Disk.trained(world, world.today, past[rows], rows[:0], b"key", True).model
            items = {c: Item(*split(c), model.version_of(c), e) for c, e in model.estimates.items()}
            fine = [item for context, item in items.items() if not is_coarse(context)]
            sizes.append((len(encode(fine)), len(encode([*items.values()]))))
    before, after = map(sum, zip(*sizes, strict=True))
    over = fmean(new > 1.5 * old for old, new in sizes)
    print(f"seed {seed}: deposits grow by {after / before - 1:.0%}, {over:.1%} by over a half")


async def thinned(observations: Path, map_path: Path) -> None:
    city = read_map(map_path)
    rows = list(read_observations(observations, city, dt.UTC))
    today, held_out = max(o.time for o in rows).date() - dt.timedelta(6), defaultdict(dict)
    for o in rows:
        if o.time.date() >= today:
            half_hour = o.time.replace(minute=o.time.minute // 30 * 30 + 15, second=0)
            held_out[half_hour][city.segments[o.segment]] = o.seconds
    driven = list(chains(held_out, 5, Random(1)))[::3]
    past = [o.sample() for o in rows if o.time.date() < today]
    for share, devices, is_box in (
        *[(share, 30, False) for share in (0.05, 0.2)],
        *[(share, 5, True) for share in (0.01, 0.05, 0.2, 1)],
    ):
        kept = Random(1).sample(past, round(share * len(past)))
        each = (kept[n::devices] for n in range(devices))
        models = ((Model.from_history(own, today, roads=city.segments), is_box) for own in each)
        name = f"real, {share:.0%} of rows, {devices} {'boxes' if is_box else 'phones'}"
        await compare(name, CoarseOracle(city, models), driven)


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="*", default=[4, 5])
    parser.add_argument("--observations", type=Path)
    parser.add_argument("--map", type=Path, help="the map of those observations")
    options = parser.parse_args()
    print(
        f"{'':<40}{'trips':>6}{'without':>9}{'covers':>8}{'with':>9}{'covers':>8}{'answered':>10}"
    )
    for seed in options.seeds:
        await commutes(seed)
        deposits(seed)
    if options.observations:
        await thinned(options.observations, options.map)


if __name__ == "__main__":
    asyncio.run(main())
