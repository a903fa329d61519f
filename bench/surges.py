"""Good answers a second in a surge, against the most that the same city can give. Simulated.

python -m bench.surges flood ninefold --seeds 5 --processes 5

In a `flood` the same phones ask ten times the city's peak. In `ninefold`, nine times as many phones
wake, and each asks five questions. Only the boxes are slowed, so that a calm city half fills them.
The peak is the best 5 s of a slow rise in the same city. It fails if a surge gives under half of
that, if a reply is late, or if the city is not back within 10 s.
"""

import argparse
import multiprocessing
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import cycle
from statistics import mean, median
from typing import Final, NamedTuple

from hivewise.api.questions import DEADLINE_MS
from hivewise.lab.sim.story import Asked, Story
from hivewise.lab.world.generate.sleep import FROZEN_AFTER_S, OPEN_S
from hivewise.lab.world.generate.surges import FACTOR, QUESTIONS_A_WAKING
from hivewise.routing.messages import Ping
from hivewise.routing.peer import Peer

BOXES: Final = [f"f{n}" for n in range(4)]
SPEED: Final = 1 / 60
CAPACITY: Final = 200
"""More than such a processor can serve, so that it is the limit."""
ROADS: Final = [Story.context(segment) for segment in range(0, 256, 2)]
PHONES: Final = {"flood": 140, "ninefold": 1900}
CALM_RATE: Final = {"flood": 160, "ninefold": 38}
CALM_S, SURGE_S, AFTER_S, RISE_S, WINDOW_S = 30, 20, 20, 60, 5
UP_SHARE: Final = 0.95


class Result(NamedTuple):
    busy: float
    peak: float
    share: float
    """Of the peak, through the surge, and then in its worst second."""
    worst: float
    pings: float
    """For each question of the surge."""
    back_s: int
    late: int


class City:
    def __init__(self, kind: str, seed: int) -> None:
        self.kind, self.story = kind, (story := Story(Peer, seed=seed))
        self.phones = [f"p{n}" for n in range(PHONES[kind])]
        story.boxes(BOXES, capacity=CAPACITY)
        for number, name in enumerate(self.phones):
            story.phone(name, {ROADS[number % len(ROADS)]: 0.8}, dialable=False, seeds=BOXES)
            story.run(0.002)
        story.settle()
        story.run(15)
        story.pause(*self.phones if kind == "ninefold" else ())
        story.run(20)
        story.set_speed(*BOXES, speed=SPEED)
        self._next, self._began = cycle(self.phones), story.now
        self._woke: dict[str, float] = {}
        self.asked: list[Asked] = []

    def run(self, rate: float, seconds: float) -> None:
        story, end = self.story, self.story.now + seconds
        rate /= QUESTIONS_A_WAKING if self.kind == "ninefold" else 1
        while story.now + (gap_s := story.random.expovariate(rate)) < end:
            story.run(gap_s)
            if self.kind == "ninefold":
                self._wake(next(self._next))
            else:
                self._ask(story.random.choice(self.phones))
        story.run(end - story.now)

    def _ask(self, phone: str) -> None:
        self.asked.append(self.story.send(phone, self.story.random.choice(ROADS)))

    def _wake(self, phone: str) -> None:
        story, now = self.story, self.story.now
        self._woke[phone] = now
        story.resume(phone)
        later_s = [story.random.uniform(0.05, OPEN_S) for _ in range(QUESTIONS_A_WAKING - 1)]
        for after_s in 0.05, *later_s:
            story.network.at(now + after_s, partial(self._ask, phone))
        freezes_at = now + OPEN_S + FROZEN_AFTER_S
        story.network.at(freezes_at, lambda: story.pause(*[phone] * (self._woke[phone] == now)))

    def worked_s(self) -> float:
        processors = [self.story.devices[name].processor for name in BOXES]
        return mean(one.busy_s for one in processors if one is not None)

    def each_second(self, seconds: int) -> tuple[list[int], list[int]]:
        """The questions, and their answers. Every expert of a road is as good as any other."""
        self.story.run(1)
        asked = Counter(int(one.asked_s - self._began) for one in self.asked)
        good = Counter(int(one.asked_s - self._began) for one in self.asked if one.node)
        return [asked[s] for s in range(seconds)], [good[s] for s in range(seconds)]


def peak_of(kind: str, seed: int) -> float:
    city = City(kind, seed)
    for second in range(RISE_S):
        city.run(CALM_RATE[kind] * (1 + 5 * second / RISE_S), 1)
    _, good = city.each_second(RISE_S)
    return max(mean(good[s : s + WINDOW_S]) for s in range(RISE_S - WINDOW_S + 1))


def play(kind: str, seed: int) -> Result:
    peak, city, calm = peak_of(kind, seed), City(kind, seed), CALM_RATE[kind]
    city.run(calm, CALM_S - WINDOW_S)
    before_s = city.worked_s()
    city.run(calm, WINDOW_S)
    busy, sent = (city.worked_s() - before_s) / WINDOW_S, Counter[type]()
    city.story.on_sent = lambda by, _, message: sent.update([type(message)] * (by not in BOXES))
    city.run(FACTOR * calm if kind == "ninefold" else 10 * peak, SURGE_S)
    city.story.on_sent, surge = None, slice(CALM_S, CALM_S + SURGE_S)
    over = surge.stop + int(OPEN_S) * (kind == "ninefold")  # when the last to wake have asked
    city.run(calm, over - surge.stop + AFTER_S)
    asked, good = city.each_second(over + AFTER_S)
    windows = [slice(s, s + WINDOW_S) for s in range(over, over + AFTER_S - WINDOW_S + 1)]
    down = [one.start + 1 for one in windows if sum(good[one]) < UP_SHARE * sum(asked[one])]
    late = sum(
        one.wait_s is None or one.wait_s > DEADLINE_MS / 1000 for one in city.asked[: sum(asked)]
    )
    during, pings = good[surge], sent[Ping] / sum(asked[surge])
    back_s = max(down, default=over) - over
    return Result(busy, peak, mean(during) / peak, min(during) / peak, pings, back_s, late)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("kinds", nargs="+", choices=list(PHONES))
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--processes", type=int, default=2)
    args, failed = parser.parse_args(), False
    print("                   busy    peak   surge  worst s   pings  back in    late")
    with ProcessPoolExecutor(args.processes, multiprocessing.get_context("spawn")) as pool:
        for kind in args.kinds:
            results = list(pool.map(partial(play, kind), range(1, args.seeds + 1)))
            columns = list(zip(*results, strict=True))
            picks = max, min, min, min, max, max, max
            worst = [pick(column) for pick, column in zip(picks, columns, strict=True)]
            form = "{:9}{:7}{:7.0%}{:8.0f}{:8.0%}{:9.0%}{:8.2f}{:7.0f} s{:8.0f}"
            print(form.format(kind, "median", *map(median, columns)))
            print(form.format("", "worst", *worst), flush=True)
            failed |= any(one.share < 0.5 or one.back_s > 10 or one.late for one in results)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
