"""What restarting every fog box, or giving each a new map, costs in the simulator under questions.

python -m bench.rollout restart --boxes 140 --phones 400
python -m bench.rollout map --boxes 140 --phones 400 --together 10

The boxes go in the batches of `hivewise ca batches`, or with `--together` all within that many
seconds. The new map has 2% more roads, and phones keep the old one. It fails if a promise breaks.
"""

import argparse
import sys
import tempfile
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from random import Random
from typing import Final

from msgspec import structs

from hivewise.cli.batches import PAUSE_S, plan_restart
from hivewise.lab.check import check_run
from hivewise.lab.sim.city import City
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.world import Event, World, write_world
from hivewise.lab.world.generate import generate
from hivewise.model.citymap import CityMap
from hivewise.model.revising import revise
from hivewise.pki.hublist import Contents, HubList

AT_S: Final = 20
OFF_S: Final = 10.0
BATCH_S: Final = 5.0
"""The commands of one batch reach its boxes within this time."""
START_S: Final = 1.0, 4.0
"""How long a node takes to start."""
_ROADS_A_BOX: Final = 25
"""As in a city of 4,000 boxes and 100,000 segments."""
_WINDOW_S: Final = 5


@dataclass(frozen=True)
class Result:
    took_s: float
    """From the first box to the last."""
    per_second: dict[str, list[int]]
    missing_labels: int
    broken: dict[str, int]

    def share(self, part: str, whole: str, from_s: int = AT_S, to_s: int | None = None) -> float:
        span = slice(from_s, to_s)
        return sum(self.per_second[part][span]) / max(sum(self.per_second[whole][span]), 1)

    def windows(self, part: str, whole: str, seconds: int) -> list[float]:
        starts = range(AT_S, len(self.per_second[whole]) - seconds, seconds)
        return [self.share(part, whole, start, start + seconds) for start in starts]

    def __str__(self) -> str:
        labelled = self.windows("degraded", "answerable", _WINDOW_S)
        lost = sum(self.per_second["answerable"][AT_S:]) - sum(self.per_second["good"][AT_S:])
        return (
            f"{self.took_s / 60:.1f} min, good {self.share('good', 'answerable'):.2%} "
            f"({lost} missed; worst {_WINDOW_S} s: "
            f"{min(self.windows('good', 'answerable', _WINDOW_S)):.1%}), "
            f"labelled {self.share('degraded', 'answerable'):.1%} "
            f"(over half for {_WINDOW_S * sum(share > 0.5 for share in labelled)} s; "
            f"at the end {labelled[-1]:.0%}), missing labels {self.missing_labels}, "
            f"broken {self.broken}"
        )


def with_new_roads(world: World, random: Random) -> CityMap:
    """Beside a run of old ones, as when a district is built."""
    first, count = max(world.city.segments) + 1, max(len(world.segments) // 50, 1)
    start = random.randrange(len(world.segments) - count)
    beside = enumerate(world.segments[start : start + count], first)
    new = [structs.replace(road, segment=number, x=road.x + 50) for number, road in beside]
    return revise(world.city, [*world.segments, *new], edition=1)


def roll_out(
    change: str, boxes: int, phones: int, rate: float, seed: int, together_s: float | None = None,
    off_s: float = OFF_S,
) -> Result:  # fmt: skip
    make = partial(generate, "rush-hour", boxes + phones, rate, seed=seed, fog=boxes)
    make = partial(make, segments=max(_ROADS_A_BOX * boxes, 400))
    draft, random = make(seconds=1), Random(seed)
    names = [device.name for device in draft.devices if device.kind == "fog"]
    batches, span_s, after_s = [names], together_s, PAUSE_S + 40
    if span_s is None:
        batches = plan_restart(draft.city, HubList(Contents().adding(names, 1))).batches
        span_s = BATCH_S
    times = {
        name: AT_S + number * (span_s + off_s + START_S[1] + PAUSE_S) + random.uniform(0, span_s)
        for number, batch in enumerate(batches)
        for name in batch
    }
    world = make(seconds=round(max(times.values()) + after_s))
    assert world.city.digest == draft.city.digest
    events = list(world.events)
    for name, at_s in times.items() if change == "restart" else ():
        back_s = at_s + off_s + random.uniform(*START_S)
        events += [Event(at_s, "leave", (name,)), Event(back_s, "start", (name,))]
    world = replace(world, events=sorted(events, key=lambda event: event.at_s))

    def script(city: City) -> None:
        new = with_new_roads(world, random)
        for name, at_s in times.items() if change == "map" else ():
            city.at(at_s, partial(city.network.remap, city.devices[name], new))

    with tempfile.TemporaryDirectory() as folder:
        write_world(world, Path(folder, "world"))
        simulate(Path(folder, "world"), Path(folder, "run"), seed=seed, script=script)
        report = check_run(Path(folder, "run"))
    broken = {
        name: finding["count"]
        for promise in report["promises"].values()
        for name, finding in promise.items()
        if finding["count"]
    }
    took_s = max(times.values()) - AT_S
    return Result(took_s, report["per_second"], report["labels"]["missing"], broken)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("change", choices=["restart", "map"])
    parser.add_argument("--boxes", type=int, default=20)
    parser.add_argument("--phones", type=int, default=200)
    parser.add_argument("--rate", type=float, default=40, help="questions a second")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--together", type=float, metavar="S")
    parser.add_argument("--off", type=float, default=OFF_S, help="seconds from stop to start")
    args = parser.parse_args()
    result = roll_out(
        args.change, args.boxes, args.phones, args.rate, args.seed, args.together, args.off
    )
    print(result)
    course = result.windows("degraded", "answerable", 20)
    print("labelled %, each 20 s:", *(round(100 * share) for share in course))
    sys.exit(bool(result.broken))
