"""What offers cost where hundreds of phones know each busy context, and phones come and go.

    python -m bench.network.dense --hubs 16 --phones 4000 [--profile]

The riders are the lab's, at 40 to a road as in the whole city. Each spell gives the share of phones
that are treated as experts beside the share that are, and the costs for a phone and a minute.
"""

import argparse
import cProfile
import gc
import pstats
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from heapq import nlargest
from statistics import mean

import numpy as np

from hivewise.lab.sim.story import Story
from hivewise.lab.world import World
from hivewise.lab.world.generate import generate
from hivewise.model.publishing import Model
from hivewise.routing.greetings import encode
from hivewise.routing.hub.keeper.offers import EXPERTS
from hivewise.routing.peer import Peer

PHONES_A_ROAD = 40
REPLACED_A_MINUTE = 0.05
CHANGES_A_MINUTE = 0.06
SPARE = 0.5
"""So many more riders are made, to take the places of those that leave."""
KINDS = "Summary", "Check", "CutOffs", "Deliver", "Reopen", "Hello"


def riders(world: World) -> Iterator[dict[int, float]]:
    """What each phone offers."""
    trips = world.observations[world.observations.is_history]
    rows = np.argsort(trips.device, kind="stable")
    for own in np.split(rows, np.flatnonzero(np.diff(trips.device[rows])) + 1):
        samples = trips[own].samples()
        model = Model.from_history(samples, world.today, secret=b"", roads=world.city.segments)
        yield {context: estimate.confidence for context, estimate in model.estimates.items()}


class Crowd:
    def __init__(self, hubs: int, phones: int, seed: int) -> None:
        roads = max(phones // PHONES_A_ROAD, 50)
        world = generate("dense", int(phones * (1 + SPARE)), 1, 60, seed, fog=0, segments=roads)
        self._riders = list(riders(world))
        self.story = story = Story(Peer, seed=seed, city=world.city)
        self.boxes, self.size = [f"f{n}" for n in range(hubs)], phones
        self.phones: list[str] = []
        self.counts: Counter[str] = Counter()
        story.network.on_send = lambda *packet: self.counts.update(["packets"])
        story.on_sent = self._count
        story.boxes(self.boxes)
        story.settle(300)

    def _count(self, by: str, to: str, sent: object) -> None:
        kind = type(getattr(sent, "body", sent)).__name__
        if kind in KINDS:
            self.counts[kind] += 1
            self.counts[f"{kind} bytes"] += len(encode(sent))

    def join(self) -> None:
        seeds = self.story.random.sample(self.boxes, min(len(self.boxes), 4))
        name = f"p{len(self._riders)}"
        self.story.phone(name, self._riders.pop(), dialable=False, seeds=seeds)
        self.phones.append(name)

    def churn(self) -> None:
        story, random = self.story, self.story.random
        for _ in range(int(self.size * REPLACED_A_MINUTE / 60 + random.random())):
            gone = self.phones.pop(random.randrange(len(self.phones)))
            (story.leave if random.random() < 0.5 else story.kill)(gone)
            self.join()
        for _ in range(int(self.size * CHANGES_A_MINUTE / 60 + random.random())):
            name = random.choice(self.phones)
            known = story.models[name].estimates
            changed = random.sample(sorted(known), min(len(known), 7))
            drift = {c: min(known[c].confidence * random.uniform(0.97, 1.1), 1) for c in changed}
            story.publish(name, drift)

    def true_experts(self) -> float:
        rows = defaultdict(list)
        for name in self.phones:
            for context, estimate in self.story.models[name].estimates.items():
                rows[context].append((estimate.confidence, name))
        best = {name for row in rows.values() for _, name in nlargest(EXPERTS, row)}
        return len(best) / len(self.phones)

    def treated_as_experts(self) -> float:
        agents = [self.story.devices[box].router.hub.agent for box in self.boxes]
        shown = {r.name for a in agents for r in a.registrations.values() if any(r.shown.values())}
        return len(shown.intersection(self.phones)) / len(self.phones)

    def spell(self, title: str, seconds: int, each_second: Callable[[], object]) -> None:
        self.counts.clear()
        cpu_s, treated = time.process_time(), []
        for second in range(seconds):
            each_second()
            self.story.run(1)
            if second % 10 == 9:
                treated.append(self.treated_as_experts())
        minutes, counts = self.size * seconds / 60, self.counts
        ms = (time.process_time() - cpu_s) * 1000 / minutes
        each = Counter({what: amount / minutes for what, amount in counts.items()})
        print(
            f"{title:<8} experts {mean(treated):.1%} (true {self.true_experts():.1%}),"
            f" {each['packets']:.1f} packets, {ms:.2f} ms:",
            *(f"{kind} {each[kind]:.2f} ({each[f'{kind} bytes']:.0f} B)" for kind in KINDS),
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--hubs", type=int, default=16)
    parser.add_argument("--phones", type=int, default=4000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--profile", action="store_true", help="the last spell, by function")
    args = parser.parse_args()
    gc.disable()  # a real node has few objects to look through
    crowd, profile = Crowd(args.hubs, args.phones, args.seed), cProfile.Profile()
    crowd.spell("joining", 100, lambda: [crowd.join() for _ in range(args.phones // 100)])
    crowd.spell("settling", 130, lambda: None)
    crowd.spell("calm", 130, lambda: None)
    crowd.spell("churn", 260, crowd.churn)
    if args.profile:
        profile.enable()
    crowd.spell("later", 260, crowd.churn)
    if args.profile:
        pstats.Stats(profile).sort_stats("tottime").print_stats(45)


if __name__ == "__main__":
    main()
