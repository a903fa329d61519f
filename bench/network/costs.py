"""What a join, an idle phone, an idle hub, a question, a change and a lost box each cost a city.

    python -m bench.network.costs --hubs 200 --phones 1000

Simulated, so the packets are exact. The processor time is this process's: routing, links and the
simulator, with no cryptography or system calls. The file also runs in a checkout of 0.4.0.
"""

import argparse
import gc
import time
from collections import Counter
from collections.abc import Callable

from hivewise.lab.sim.story import Story, grid_city
from hivewise.routing.peer import Peer

ROADS_A_HUB = 12.5
COMMUTE_ROADS = 30
HOURS = 7, 8, 9, 17
LAPS_S = 90.0
"""Everything that an idle network repeats is done in this time."""
QUIET_S = 45.0
"""An action's cost includes all that it causes for this long."""


class Town:
    def __init__(self, hubs: int, seed: int) -> None:
        self.side = max(round((hubs * ROADS_A_HUB) ** 0.5), 16)
        self.story = story = Story(Peer, seed=seed, city=grid_city(self.side))
        self.boxes = [story.fog(f"f{n}", start=False).name for n in range(hubs)]
        self.phones: list[str] = []
        self.counts: Counter[str] = Counter()
        self.idle: dict[str, float] = {}
        """The same for one second in which nothing happens."""
        story.resolve = lambda name, context: name  # it would try every device's alias
        story.network.on_send = lambda *packet: self._count("packets")
        story.on_sent = lambda by, to, sent: self._count(type(getattr(sent, "body", sent)).__name__)
        self.each(self.boxes, story.start, 0.002 * hubs)
        story.settle(300)

    def _count(self, what: str) -> None:
        self.counts[what] += 1

    def each(self, names: list[str], act: Callable[[str], object], over_s: float) -> None:
        for name in names:
            act(name)
            self.story.run(over_s / len(names))

    def commute(self) -> dict[int, float]:
        """From anywhere toward the centre, so that many phones know the central roads."""
        random, side = self.story.random, self.side
        at = [random.randrange(side), random.randrange(side)]
        work = [min(max(round(random.gauss(side / 2, side / 6)), 0), side - 1) for _ in at]
        skill, knows = random.uniform(0.2, 0.8), {}
        for _ in range(COMMUTE_ROADS):
            for hour in HOURS:
                knows[Story.context(at[0] * side + at[1], hour)] = skill * random.uniform(0.8, 1.2)
            if ways := [axis for axis in (0, 1) if at[axis] != work[axis]]:
                axis = random.choice(ways)
                at[axis] += 1 if at[axis] < work[axis] else -1
        return knows

    def join(self, name: str) -> None:
        seeds = self.story.random.sample(self.boxes, min(len(self.boxes), 4))
        self.story.phone(name, self.commute(), dialable=False, seeds=seeds)
        self.phones.append(name)

    def known(self, name: str) -> int:
        return self.story.random.choice(sorted(self.story.models[name].estimates))

    def cost(self, act: Callable[[], object], then_s: float) -> dict[str, float]:
        """Beyond what the town cost when it was last idle."""
        gc.collect()
        self.counts.clear()
        began, cpu_s = self.story.now, time.process_time()
        act()
        self.story.run(then_s)
        spent = {**self.counts, "cpu_s": time.process_time() - cpu_s}
        took_s = self.story.now - began
        return {what: amount - self.idle.get(what, 0) * took_s for what, amount in spent.items()}

    def rest(self, seconds: float) -> dict[str, float]:
        """What a second costs beyond what it did at the last rest."""
        more = {what: amount / seconds for what, amount in self.cost(lambda: 0, seconds).items()}
        self.idle = {what: self.idle.get(what, 0) + amount for what, amount in more.items()}
        return more


def show(title: str, cost: dict[str, float], count: int) -> None:
    packets, ms = cost.pop("packets") / count, cost.pop("cpu_s") * 1000 / count
    most = ", ".join(f"{kind} {n / count:.3g}" for kind, n in Counter(cost).most_common(4))
    print(f"{title:<26}{packets:8.2f} packets{ms:8.3f} ms   {most}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--hubs", type=int, default=200)
    parser.add_argument("--phones", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    gc.disable()  # a real node has few objects to look through
    town = Town(args.hubs, args.seed)
    story, names = town.story, [f"p{n}" for n in range(args.phones)]
    story.run(15)
    show("a second of an idle hub", town.rest(15), args.hubs)
    hubs_idle = town.idle
    show("a join", town.cost(lambda: town.each(names, town.join, 5), 10), args.phones)
    story.run(LAPS_S + QUIET_S)
    show("a second of an idle phone", town.rest(LAPS_S), args.phones)

    asked = []

    def ask(name: str) -> None:
        asked.append(story.send(name, town.known(story.random.choice(names))))

    def publish(name: str) -> None:
        story.publish(name, {town.known(name): story.random.uniform(0.2, 0.99)})

    for title, act in ("a rare asker's question", ask), ("a published change", publish):
        cost = town.cost(lambda act=act: town.each(names, act, LAPS_S - QUIET_S), QUIET_S)
        show(title, cost, args.phones)
    lost = story.random.sample(town.boxes, -(-args.hubs // 16))
    for what, amount in hubs_idle.items():  # the dead cost nothing
        town.idle[what] = town.idle.get(what, 0) - amount * len(lost) / args.hubs
    show("a lost box", town.cost(lambda: story.kill(*lost), LAPS_S), len(lost))
    experts = sum(bool(story.status(name).neighbours) for name in names) / len(names)
    vouched = sum(one.vouched for one in asked) / len(asked)
    print(
        f"{vouched:.1%} of the questions were vouched for, and {experts:.0%} of phones keep links"
    )


if __name__ == "__main__":
    main()
