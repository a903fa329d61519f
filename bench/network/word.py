"""How late word of a hub reaches the others, what that costs, and who can vouch after a fault.

    python -m bench.network.word 512 calm kill60 pair

Simulated, with no phones. A word's lateness is the time from the start of its epoch until a hub
has it. Only words between running hubs that are in contact count, from the moment of the fault.
"""

import argparse
import gc
import os
from collections import Counter
from collections.abc import Callable
from itertools import pairwise
from math import inf
from statistics import mean, median
from typing import Final, NamedTuple

from hivewise.lab.sim.medium import Station
from hivewise.lab.sim.story import Story
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.role import Hub
from hivewise.routing.params import GRACE_S, PRESENT_S
from hivewise.routing.peer import Peer

HEADER_BYTES: Final = 20 + 8
_STEP_S: Final = 0.1


class Seen(NamedTuple):
    median_s: float
    worst_s: float
    """Until a hub has word of all the others."""
    late: float
    """The share of pairs in which one is steering round the other, at any moment."""
    steady: float
    packets: float
    """That a box sends in a second."""
    gigabytes: float
    """That it sends and receives in a day."""

    def __str__(self) -> str:
        return (
            f"word: median {self.median_s:.1f} s, worst {self.worst_s:.1f} s; "
            f"late {self.late:.2%}; steady {self.steady:.1%}; {self.packets:.1f} packets a second; "
            f"{self.gigabytes:.2f} GB a day"
        )


def mesh_of(story: Story, name: str) -> Mesh:
    router = story.devices[name].router
    assert isinstance(router, Peer) and isinstance(router.role, Hub)
    return router.role.mesh


def formed(boxes: int, seed: int, calm_s: float = 15) -> Story:
    story = Story(Peer, seed=seed)
    names = [story.fog(f"f{n}", start=False).name for n in range(boxes)]
    for name in names:
        story.start(name)
        story.run(1 / boxes)
    story.settle(120)
    story.run(calm_s)
    return story


def _kill(percent: int) -> Callable[[Story, list[str]], list[list[str]]]:
    def kill(story: Story, names: list[str]) -> list[list[str]]:
        story.kill(*names[: len(names) * percent // 100])
        return [names[len(names) * percent // 100 :]]

    return kill


def _impair(**conditions: float) -> Callable[[Story, list[str]], list[list[str]]]:
    def impair(story: Story, names: list[str]) -> list[list[str]]:
        story.impair(*names, **conditions)
        return [names]

    return impair


def _halves(story: Story, names: list[str]) -> list[list[str]]:
    story.partition(*names[::2])
    return [names[::2], names[1::2]]


def _chain(groups: int) -> Callable[[Story, list[str]], list[list[str]]]:
    """One open pair joins each group to the next. It is given the grace to be found."""

    def chain(story: Story, names: list[str]) -> list[list[str]]:
        parts = [names[n::groups] for n in range(groups)]
        for n, part in enumerate(parts):
            story.sever(part, [name for later in parts[n + 2 :] for name in later])
        for one, other in pairwise(parts):
            story.sever(one[:-1], other)
            story.sever(one[-1:], other[1:])
        story.run(PRESENT_S)
        meshes = [mesh_of(story, name) for name in names]
        found_s = story.run_until(
            lambda: all(m.present.bit_count() == len(names) for m in meshes), 30
        )
        print(f"all hear all {PRESENT_S + found_s:.1f} s after the block")
        story.run(max(GRACE_S - PRESENT_S - found_s, 0.0))
        return [names]

    return chain


FAULTS: Final = {
    "calm": _kill(0), "kill30": _kill(30), "kill60": _kill(60), "halves": _halves,
    "pair": _chain(2), "chain": _chain(4), "lossy": _impair(loss=0.05),
    "slow": _impair(delay_s=0.05), "slower": _impair(delay_s=0.1),
}  # fmt: skip
"""Each returns the sides that are left. Both ends of a link add their delay and loss."""


def watch(story: Story, sides: list[list[str]], seconds: float) -> Seen:
    sent = Counter[str]()

    def note(sender: Station, receiver: Station, size: int) -> None:
        sent.update(packets=1, bytes=size + HEADER_BYTES)

    story.network.on_send, began_at = note, story.now
    meshes = {name: mesh_of(story, name) for side in sides for name in side}
    seats = [sum([1 << meshes[name].seat for name in side]) for side in sides]
    worst_s, full_s, seen = 0.0, list[float](), set[tuple[str, int]]()
    late = list[float]()
    while story.now < began_at + seconds:
        story.run(_STEP_S)
        for side, everyone in zip(sides, seats, strict=True):
            for name in side:
                late.append((everyone & ~meshes[name].lately).bit_count() / len(side))
                now, hubs = story.now + story.devices[name].clock_s, 0
                for epoch in meshes[name].presence.epochs:
                    hubs |= epoch.hubs  # later word does as well
                    age_s = now - epoch.began_at
                    if (name, epoch.number) in seen or age_s > story.now - began_at:
                        break
                    worst_s = max(worst_s, age_s)
                    if not everyone & meshes[name].presence.scope & ~hubs:
                        seen.add((name, epoch.number))
                        full_s.append(age_s)
    story.network.on_send = None
    steady = [
        one.hearing.is_steady(story.now + story.devices[n].clock_s) for n, one in meshes.items()
    ]
    each = len(meshes) * seconds
    return Seen(
        median(full_s or [inf]), worst_s, mean(late), mean(steady), sent["packets"] / each,
        2 * sent["bytes"] / each * 86400e-9,
    )  # fmt: skip


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("boxes", type=int)
    parser.add_argument("faults", nargs="*", help=f"of {', '.join(FAULTS)}; by default all")
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    gc.disable()
    story = formed(options.boxes, options.seed)
    names = story.random.sample(list(story.devices), options.boxes)
    for fault in options.faults or FAULTS:
        if not os.fork():  # each begins with the same network
            result = watch(story, FAULTS[fault](story, names), options.seconds)
            print(f"{options.boxes} {fault:7}", result, flush=True)
            os._exit(0)
        os.wait()


if __name__ == "__main__":
    main()
