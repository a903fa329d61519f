"""What one sick box costs the riders, beside killing it. It should be at most one point more.

python -m bench.sick_boxes                        # every sickness, with 4, 20 and 200 boxes
python -m bench.sick_boxes --boxes 4 --seeds 5 --sickness slow stalling
"""

import argparse
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from statistics import fmean
from typing import Final, NamedTuple

from hivewise.lab.sim.story import Story
from hivewise.routing.hub.messages import PROTOCOL
from hivewise.routing.peer import Peer

PHONES: Final = 40
MOST_POINTS: Final = 1.0


class Cost(NamedTuple):
    """In points of the questions asked from the moment of the fault."""

    missed: float
    labelled: float


def _others(story: Story, box: str) -> list[str]:
    return [name for name, one in story.devices.items() if one.kind == "fog" and name != box]


def _stall(story: Story, box: str, frozen_s: float, running_s: float) -> None:
    def thaw() -> None:
        story.resume(box)
        story.network.at(story.now + running_s, freeze)

    def freeze() -> None:
        story.pause(box)
        story.network.at(story.now + frozen_s, thaw)

    freeze()


def _reload(story: Story, box: str) -> None:
    """It starts again and again, and each time has its tables to load."""
    story.start(box)
    story.network.at(story.now + 20, partial(_reload, story, box))


def _upgrade(story: Story, box: str) -> None:
    story.kill(box)
    story.network.start(story.devices[box], partial(Peer, protocol=PROTOCOL + 1))


SICKNESSES: Final[dict[str, Callable[[Story, str], object]]] = {
    "dead": lambda story, box: story.kill(box),
    "half-alive": lambda story, box: story.sever([box], _others(story, box)),
    "slow": lambda story, box: story.impair(box, delay_s=1.5),
    "slower": lambda story, box: story.impair(box, delay_s=3.0),
    "stalling": partial(_stall, frozen_s=4.0, running_s=1.0),
    "starved": lambda story, box: story.starve(box, stall_s=0.6, for_s=1e6),
    "reloading": _reload,
    "other-protocol": _upgrade,
}


def cost_of(sickness: str, boxes: int, seed: int, seconds: float = 150.0) -> Cost:
    """Phones know a road each. They and the well boxes ask, and some keep learning. Among many
    boxes a tenth are dead besides, since only then do phones look for the missing.
    """
    story = Story(Peer, seed=seed)
    names = [f"f{n}" for n in range(boxes)]
    story.boxes(names)
    roads = {f"p{n}": Story.context(n * 37 % 256) for n in range(PHONES)}
    for phone, road in roads.items():
        story.phone(phone, {road: 0.8}, dialable=False)
    story.settle()
    dead = story.random.sample(names[4:], round(0.11 * boxes)) if boxes > 100 else []
    story.kill(*dead)
    story.load(list(roads), list(roads.values()), 20, 20)
    entries = [story.status(phone).neighbours[0] for phone in roads]
    box = story.random.choice([name for name in entries if name not in dead])
    SICKNESSES[sickness](story, box)
    askers = [*roads, *[name for name in _others(story, box) if name not in dead][:3]]
    asked = []
    for turn in range(round(seconds / 10)):
        asked += story.load(askers, list(roads.values()), 20, 10)
        phone = story.random.choice(list(roads))
        story.publish(phone, {roads[phone]: 0.8 + turn / 1000})
    missed = sum([one.node is None for one in asked])
    return Cost(100 * missed / len(asked), 100 * sum([one.degraded for one in asked]) / len(asked))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--boxes", type=int, nargs="+", default=[4, 20, 200])
    parser.add_argument("--sickness", nargs="+", choices=SICKNESSES, default=list(SICKNESSES))
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--processes", type=int, default=2)
    args, too_dear = parser.parse_args(), False
    seeds, kinds = range(1, args.seeds + 1), dict.fromkeys(["dead", *args.sickness])
    with ProcessPoolExecutor(args.processes) as pool:
        runs = {
            (boxes, kind): [pool.submit(cost_of, kind, boxes, seed) for seed in seeds]
            for boxes, kind in product(args.boxes, kinds)
        }
        print("boxes  sickness        missed  labelled  labelled, by seed")
        for (boxes, kind), futures in runs.items():
            costs = [future.result() for future in futures]
            cost = Cost(*map(fmean, zip(*costs, strict=True)))
            if kind == "dead":
                dead = cost
            is_over = max(cost.missed - dead.missed, cost.labelled - dead.labelled) > MOST_POINTS
            too_dear |= is_over
            each = " ".join(f"{one.labelled:.1f}" for one in costs) + "  TOO DEAR" * is_over
            figures = f"{cost.missed:5.1f}%    {cost.labelled:5.1f}%"
            print(f"{boxes:5}  {kind:14}  {figures}  {each}", flush=True)
    return int(too_dear)


if __name__ == "__main__":
    sys.exit(main())
