"""What phones that are frozen in the middle of a deposit cost the other riders in labels.

python -m bench.cut_deposits --boxes 4 20 --cut 0.05
"""

import argparse
import sys
from functools import partial
from typing import Final

from hivewise.lab.sim.story import Story
from hivewise.model.context import context_of
from hivewise.routing.peer import Peer

MOST_LABELLED: Final = 0.02
_ROADS, _SLOTS, _COMMUTERS = 256, 40, 30


def labelled_share(boxes: int, cut_share: float, deposits: int, seed: int = 1) -> float:
    """Each second a commuter has 800 new answers, which take three batches over a poor uplink."""
    story = Story(Peer, seed=seed)
    story.boxes(f"f{n}" for n in range(boxes))
    known = [story.context(road, 23) for road in range(0, _ROADS, 2)]
    story.phone("expert", dict.fromkeys(known, 0.8), dialable=False)
    commuters, askers = [f"c{n}" for n in range(_COMMUTERS)], ["a0", "a1", "a2", "f0"]
    for name in *commuters, *askers[:-1]:
        story.phone(name, dialable=False)
    story.settle()
    story.impair(*commuters, delay_s=0.05)
    story.run(10)
    asked, every = [], round(1 / cut_share) if cut_share else deposits + 1
    for turn in range(deposits):
        name = commuters[turn % _COMMUTERS]
        roads = [(turn % _COMMUTERS * 8 + 2 * n) % _ROADS for n in range(20)]
        changed = [context_of(road, slot) for road in roads for slot in range(_SLOTS)]
        story.publish(name, dict.fromkeys(changed, 0.3 + turn / 1000))
        if cut_share and turn % every == 0:
            frozen_at = story.now + story.random.uniform(0.2, 0.5)
            story.network.at(frozen_at, partial(story.pause, name))
            story.network.at(frozen_at + _COMMUTERS - 5, partial(story.resume, name))
        asked += story.load(askers, known, 25, 0.6)
    return sum([one.degraded for one in asked]) / len(asked)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--boxes", type=int, nargs="+", default=[4, 20])
    parser.add_argument("--cut", type=float, default=0.05, help="the share that is cut short")
    parser.add_argument("--deposits", type=int, default=100)
    args = parser.parse_args()
    shares = [labelled_share(boxes, args.cut, args.deposits) for boxes in args.boxes]
    for boxes, share in zip(args.boxes, shares, strict=True):
        print(f"{boxes} boxes: {share:.1%} of the answers are labelled")
    return int(max(shares) >= MOST_LABELLED)


if __name__ == "__main__":
    sys.exit(main())
