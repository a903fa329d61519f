"""Whether a slice of a large city comes back after all its boxes were six times slower for 10 s.

    python -m bench.network.slowdown --boxes 320 --seats 10240 --speed 0.04

Simulated, with processors. The boxes are spread over a long list whose other seats are empty, so
each heartbeat has a bit for every seat. Phones ask and join throughout.
"""

import argparse
import gc
from math import ceil, sqrt
from typing import Final

from bench.network.word import mesh_of
from hivewise.lab.sim.story import Story, grid_city
from hivewise.model.context import Context
from hivewise.pki.hublist import Contents, Entry
from hivewise.routing.peer import Peer

_STEP_S: Final = 0.05
_ROADS: Final = 66
"""Of a commute, which then crosses some 33 zones."""


class Slice:
    def __init__(self, boxes: int, seats: int, seed: int) -> None:
        self.side = 2 * ceil(sqrt(2 * boxes))  # two zones to a box
        self.story = story = Story(Peer, seed=seed, city=grid_city(self.side))
        self.boxes = [story.fog(f"f{n}", start=False, capacity=5000).name for n in range(boxes)]
        story.resolve = lambda name, context: name
        entries: list[Entry | None] = [None] * seats
        for seat, name in zip(story.random.sample(range(seats), boxes), self.boxes, strict=True):
            entries[seat] = Entry(name, 1)
        story.network.authority._issue(Contents(1, 1, tuple(entries)))
        story._founded = boxes
        for name in self.boxes:
            story.network.hand_list(story.devices[name])
        for name in self.boxes:
            story.start(name)
            story.run(1 / boxes)
            story.devices[name].router.parts.double_checks = False
        story.settle(120)
        self.phones = 0
        self.known: list[Context] = []
        for _ in range(boxes // 2):
            self.known += self.join()
            story.run(10 / boxes)
        self.askers = [f"p{n}" for n in range(self.phones)]
        story.run(6)

    def join(self) -> list[Context]:
        random, knows = self.story.random, dict[Context, float]()
        at, skill = [random.randrange(self.side) for _ in "xy"], random.uniform(0.2, 0.8)
        way = [random.choice((1, -1)) for _ in "xy"]
        for _ in range(_ROADS):
            for hour in 7, 8, 9, 17:
                context = Story.context(at[0] * self.side + at[1], hour)
                knows[context] = skill * random.uniform(0.8, 1.2)
            axis = random.randrange(2)
            at[axis] = (at[axis] + way[axis]) % self.side
        seeds = random.sample(self.boxes, 4)
        self.story.phone(f"p{self.phones}", knows, dialable=False, seeds=seeds)
        self.phones += 1
        return list(knows)

    def play(self, title: str, speed: float, rate: float, joins: float) -> None:
        """For 10 s. Both rates are for each box."""
        story, random, each = self.story, self.story.random, len(self.boxes) * _STEP_S
        story.set_speed(*self.boxes, speed=speed)
        devices, asked = [story.devices[name] for name in self.boxes], []
        busy_s = sum([one.processor.busy_s for one in devices])
        for _ in range(round(10 / _STEP_S)):
            for _ in range(int(rate * each + random.random())):
                asked.append(story.send(random.choice(self.askers), random.choice(self.known)))
            for _ in range(int(joins * each + random.random())):
                self.join()
            story.run(_STEP_S)
        asked = [one for one in asked if one.asked_s < story.now - 0.4]
        busy = (sum([one.processor.busy_s for one in devices]) - busy_s) / 10 / len(devices)
        heard = [mesh_of(story, name).present.bit_count() / len(devices) for name in self.boxes]
        print(
            f"{title:8} answered {sum([bool(one.node) for one in asked]) / len(asked):.1%}, "
            f"vouched {sum([one.vouched for one in asked]) / len(asked):.1%}, busy {busy:.0%}, "
            f"hubs heard {sum(heard) / len(heard):.1%}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--boxes", type=int, default=320)
    parser.add_argument("--seats", type=int, default=10240)
    parser.add_argument("--speed", type=float, default=0.04, help="each box's share of a core")
    parser.add_argument("--rate", type=float, default=1.1, help="questions a second for each box")
    parser.add_argument("--joins", type=float, default=0.02, help="phones a second for each box")
    parser.add_argument("--seconds", type=int, default=50, help="after the slowdown")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    gc.disable()
    city = Slice(options.boxes, options.seats, options.seed)
    for _ in range(2):  # until most of the links that questions need are open
        city.play("warm-up", 1.0, options.rate, options.joins)
    city.play("before", options.speed, options.rate, options.joins)
    city.play("slow", options.speed / 6, options.rate, options.joins)
    for second in range(0, options.seconds, 10):
        city.play(f"{second}-{second + 10} s", options.speed, options.rate, options.joins)


if __name__ == "__main__":
    main()
