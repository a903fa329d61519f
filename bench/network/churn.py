"""Shows that a node's state levels off while phones come and go for hours of virtual time.

    python -m bench.network.churn --hours 6

It counts every object that a router can reach, so a leak shows whichever table it is in.
"""

import argparse
import gc
import sys
from collections.abc import Iterator
from itertools import count
from statistics import mean
from types import FunctionType, ModuleType

from hivewise.lab.sim.medium import Medium, Station
from hivewise.lab.sim.story import Story
from hivewise.model.citymap import CityMap
from hivewise.routing.interface import Observer
from hivewise.routing.peer import Peer

GROWTH_ALLOWED = 1.15
_NOT_ITS_OWN = (type, ModuleType, Medium, Station, CityMap, Observer)


def bytes_held(router: object) -> int:
    seen, found, total = {id(router)}, [router], 0
    while found:
        thing = found.pop()
        total += sys.getsizeof(thing)
        inner = thing.__closure__ or () if type(thing) is FunctionType else gc.get_referents(thing)
        for other in inner:
            if id(other) not in seen and not isinstance(other, _NOT_ITS_OWN):
                seen.add(id(other))
                found.append(other)
    return total


def sizes(
    minutes: int, phones: int, share_a_minute: float, willing: float = 2 / 3, deposit_s: float = 0
) -> Iterator[dict[str, int]]:
    """Each minute, the bytes held by the nodes that stay. Nobody who leaves ever returns.

    Keepers hold a deposit for its lease, so that must be much shorter than the run.
    """
    story, serial = Story(Peer, deposit_s=deposit_s), count()
    random, contexts = story.random, [Story.context(segment) for segment in range(0, 256, 4)]

    def join() -> str:
        knows = {context: random.randint(300, 900) / 1000 for context in random.sample(contexts, 8)}
        return story.phone(f"p{next(serial)}", knows, dialable=random.random() < willing).name

    staying = [story.fog(f"f{n}").name for n in range(4)] + [join(), join()]
    passing = [join() for _ in range(phones)]
    story.settle()
    replaced = round(phones * share_a_minute)
    for _ in range(minutes):
        for _ in range(replaced):
            gone = passing.pop(random.randrange(phones))
            (story.leave if random.random() < 0.2 else story.kill)(gone)
            passing.append(join())
            story.load(staying + passing, contexts, 2, 60 / replaced - 0.4)
        yield {name: bytes_held(story.devices[name].router) for name in staying}


def growth(samples: list[dict[str, int]]) -> dict[str, float]:
    """For fog boxes and for phones: the last quarter's mean size over the second quarter's."""
    quarter = len(samples) // 4
    early, late = samples[quarter : 2 * quarter], samples[-quarter:]

    def held(part: list[dict[str, int]], letter: str) -> float:
        return mean(size for sample in part for name, size in sample.items() if name[0] == letter)

    return {kind: held(late, kind[0]) / held(early, kind[0]) for kind in ("fog", "phone")}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--hours", type=int, default=6)
    parser.add_argument("--phones", type=int, default=60)
    args = parser.parse_args()
    samples = []
    for minute, sample in enumerate(sizes(60 * args.hours, args.phones, 0.05), start=1):
        samples.append(sample)
        if minute % 30 == 0:
            print(f"{minute:4} min", *(f"{name} {size >> 10} KiB" for name, size in sample.items()))
    ratios = growth(samples)
    print("last quarter over second:", *(f"{kind} {ratio:.2f}" for kind, ratio in ratios.items()))
    return int(max(ratios.values()) > GROWTH_ALLOWED)


if __name__ == "__main__":
    sys.exit(main())
