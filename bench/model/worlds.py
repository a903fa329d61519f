"""Measures how hard the generated worlds are, with the shipped model and no network.

python -m bench.model.worlds [--devices N] [--seed N] [--map CSV]
"""

import argparse
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from hivewise.lab.world import World
from hivewise.lab.world.generate import generate
from hivewise.model.context import context_of, split
from hivewise.model.estimate import Estimate
from hivewise.model.publishing import Model

Offers = dict[int, dict[int, Estimate]]
"""Context -> device -> what it would answer."""


def offers_at(world: World, at_s: float) -> Offers:
    """From the devices that run at `at_s`, once they have learned all that they saw by then."""
    stopped: set[str] = set()
    for event in world.events:
        if event.at_s <= at_s and event.action in ("absent", "kill", "leave"):
            stopped.update(event.devices)
        elif event.at_s <= at_s and event.action in ("start", "wipe"):
            stopped.difference_update(event.devices)
    seen = world.observations[~(world.observations.at_s > at_s)]
    offers: Offers = defaultdict(dict)
    for device, rows in enumerate(seen.by_device(len(world.devices))):
        if world.devices[device].name not in stopped:
            model = Model.from_history(seen[rows].samples(), world.today, roads=world.city.segments)
            for context, estimate in model.estimates.items():
                offers[context][device] = estimate
    return dict(offers)


def asked(world: World) -> list[int]:
    return list(map(context_of, world.questions.segment.tolist(), world.question_slots().tolist()))


def best_of(offered: dict[int, Estimate]) -> int:
    return max(offered, key=lambda device: offered[device].confidence)


def good_of(offered: dict[int, Estimate]) -> list[int]:
    bar = 0.9 * offered[best_of(offered)].confidence
    return [device for device, estimate in offered.items() if estimate.confidence >= bar]


def hardness(world: World) -> dict[str, float]:
    """Means over the answerable questions, with the models as they are at the start."""
    offers = offers_at(world, 0)
    knowers = defaultdict(set)
    for context, offered in offers.items():
        knowers[split(context)[0]].update(offered)
    rows = []
    for context, actual_s in zip(asked(world), world.questions.actual_s.tolist(), strict=True):
        if offered := offers.get(context):
            best, good = best_of(offered), good_of(offered)
            errors = {d: abs(np.log(e.seconds / actual_s)) for d, e in offered.items()}
            rows.append(
                {
                    "the best is a phone": world.devices[best].kind == "phone",
                    "the best fog box is good": any(world.devices[d].kind == "fog" for d in good),
                    "any knower is good": len(good) / len(knowers[split(context)[0]]),
                    "exactly one device is good": len(good) == 1,
                    "devices that know the context": len(offered),
                    "the best's interval covers": (
                        offered[best].low_s <= actual_s <= offered[best].high_s
                    ),
                    "the best's log error": errors[best],
                    "any knower's log error": sum(errors.values()) / len(errors),
                }
            )
    return {
        "answerable": len(rows) / len(world.questions),
        "published contexts a device": sum(map(len, offers.values())) / len(world.devices),
    } | {name: float(np.mean([row[name] for row in rows])) for name in rows[0]}


def turnover(world: World) -> dict[str, float]:
    """Of the distinct contexts asked about and known at both ends of the run."""
    first, last = offers_at(world, 0), offers_at(world, world.duration_s)
    times = Counter(context for context in asked(world) if context in first and context in last)
    changed = [c for c in times if best_of(first[c]) != best_of(last[c])]
    beaten = [c for c in changed if best_of(first[c]) not in good_of(last[c])]
    return {
        "the best changes": len(changed) / len(times),
        "the same, by questions": sum(times[c] for c in changed) / times.total(),
        "the first best is no longer good": len(beaten) / len(times),
    }


def busiest(world: World, count: int) -> dict[str, float]:
    """Of the `count` contexts most asked about."""
    offers = offers_at(world, 0)
    contexts, times = np.unique(np.array(asked(world), object), return_counts=True)
    top = np.argsort(-times)[:count]
    return {
        f"questions about the top {count}": float(times[top].sum() / times.sum()),
        "devices that know each": float(np.mean([len(offers[c]) for c in contexts[top]])),
        "devices that are good for each": float(
            np.mean([len(good_of(offers[c])) for c in contexts[top]])
        ),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--map", type=Path)
    args = parser.parse_args()
    for scenario, rate, measure in (
        ("rush-hour", 1000, hardness),
        ("storm", None, turnover),
        ("stadium", 1000, lambda world: busiest(world, 5)),
        ("stadium-shared", 1000, lambda world: busiest(world, 5)),
        ("dense", 100, lambda world: busiest(world, 20)),
    ):
        print(scenario)
        devices = args.devices * (4 if scenario == "dense" else 1)
        world = generate(scenario, devices, rate, None, args.seed, args.map)
        for name, value in measure(world).items():
            print(f"  {name:<36}{value:9.3f}")


if __name__ == "__main__":
    main()
