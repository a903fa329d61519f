"""How long a phone that seldom asks waits for its answer, in the simulator, on several links.

    python -m bench.waits [--questions 5000]

Its work takes no time here, so the waits are those of the links and of resending.
"""

import argparse
from typing import Final

import numpy as np

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer

LINKS: Final[dict[str, tuple[float, float, float] | None]] = {
    "City links": None,
    "And 512 kbit/s": (512, 0.02, 0.0),
    "And 1% more lost, in bursts of 20 ms": (512, 0.02, 0.01),
    "The same in bursts of 100 ms": (512, 0.1, 0.01),
}
"""Each with its rate, the length of a burst and the share of the time in bursts."""


def measure(narrowing: tuple[float, float, float] | None, gap_s: float, count: int) -> str:
    story, sent = Story(Peer, seed=7, links="city"), list[int]()
    story.boxes([f"f{n}" for n in range(8)], deposit_s=86_400.0)
    roads = [Story.context(road) for road in range(200)]
    story.phone("ann", dict.fromkeys(roads, 0.8), dialable=False, deposit_s=86_400.0)
    phone = story.phone("cat", dialable=False, deposit_s=86_400.0)
    story.settle()
    if narrowing is not None:
        story.narrow("cat", *narrowing)
    story.network.on_send = lambda by, to, size: sent.append(size) if phone in (by, to) else None
    asked = []
    for _ in range(count):
        asked.append(story.send("cat", story.random.choice(roads)))
        story.run(gap_s * (0.5 + story.random.random()))
    p50, p99 = np.percentile([1000 * one.wait_s for one in asked], [50, 99])
    return f"{p50:.0f} / {p99:.0f} ms, {len(sent) / count:.1f} packets"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--questions", type=int, default=5000)
    parser.add_argument("--gap-s", type=float, default=1.0, help="The mean, between questions.")
    options = parser.parse_args()
    for name, narrowing in LINKS.items():
        print(f"{name}: {measure(narrowing, options.gap_s, options.questions)}", flush=True)


if __name__ == "__main__":
    main()
