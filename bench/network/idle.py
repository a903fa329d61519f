"""What a phone's radio does while its rider asks nothing, and how its first question then fares.

    python -m bench.network.idle --hubs 20 --phones 100 --minutes 30

Simulated, on city links. Bytes are those sent and received, with IPv4 and UDP headers.
"""

import argparse
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise
from statistics import mean, quantiles

from hivewise.lab.sim.medium import Station
from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer

HEADER_BYTES = 20 + 8
BURST_S = 2.0
"""Packets that are closer together than this share one waking of the radio."""
WARM_UP_S = 150.0
_CROWDED = Story.context(255)


@dataclass
class Radio:
    megabytes_a_day: float
    silences_s: list[float]
    """Between its wakings."""


def idle_city(hubs: int, phones: int, seed: int) -> Story:
    """An `e` phone is the expert for five roads. An `i` phone knows one poorly, or none."""
    story = Story(Peer, seed=seed)
    for n in range(hubs):
        story.fog(f"f{n}")
        story.run(0.01)
    for n in range(phones):
        roads = [Story.context(story.random.randrange(255), n % 24) for _ in range(5)]
        knows = dict.fromkeys(roads, 0.8) | {_CROWDED: 0.9}
        story.phone(f"e{n}", knows, dialable=False)
    story.settle()
    story.run(45)
    for n in range(phones):
        story.phone(f"i{n}", {_CROWDED: 0.3} if n % 2 else {}, dialable=False)
        story.run(0.05)
    story.run(WARM_UP_S)
    return story


def listen(story: Story, seconds: float) -> dict[str, Radio]:
    times: defaultdict[str, list[float]] = defaultdict(list)
    sizes: defaultdict[str, int] = defaultdict(int)

    def note(sender: Station, receiver: Station, size: int) -> None:
        for station in sender, receiver:
            if station.kind == "phone":
                times[station.name].append(story.now)
                sizes[station.name] += size + HEADER_BYTES

    story.network.on_send = note
    story.run(seconds)
    story.network.on_send = None
    return {
        name: Radio(
            sizes[name] / 1e6 * 86_400 / seconds,
            [later - at for at, later in pairwise(times[name]) if later - at > BURST_S],
        )
        for name, device in story.devices.items()
        if device.kind == "phone"
    }


def first_answers(story: Story, rounds: int) -> list[float | None]:
    """How long each idle phone waits for a good answer, after a minute with no question."""
    idle = [name for name in story.devices if name[0] == "i"]
    experts = [model for name, model in story.models.items() if name[0] == "e"]
    roads = sorted({context for model in experts for context in model.estimates})
    asked = []
    for _ in range(rounds):
        for name in idle:
            asked.append(story.send(name, story.random.choice(roads)))
            story.run(60 / len(idle))
    story.run(1)
    return [one.wait_s if one.node and one.node[0] == "e" else None for one in asked]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--hubs", type=int, default=20)
    parser.add_argument("--phones", type=int, default=100, help="experts, and as many others")
    parser.add_argument("--minutes", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    story = idle_city(args.hubs, args.phones, args.seed)
    radios = listen(story, 60 * args.minutes)
    for kind, letter in ("experts", "e"), ("others", "i"):
        own = [radio for name, radio in radios.items() if name[0] == letter]
        days, silences = [r.megabytes_a_day for r in own], [s for r in own for s in r.silences_s]
        cuts = quantiles(silences, n=100)
        print(
            f"{kind}: {mean(days):.2f} MB a day, at most {max(days):.2f}. Silences:"
            f" median {cuts[49]:.0f} s, 5th percentile {cuts[4]:.0f} s, least {min(silences):.0f} s"
        )
    waits = first_answers(story, args.minutes)
    cuts = quantiles([1000 * wait_s for wait_s in waits if wait_s is not None], n=100)
    print(
        f"first questions: {1 - waits.count(None) / len(waits):.2%} of {len(waits):,} answered in"
        f" time, p50 {cuts[49]:.0f} ms, p99 {cuts[98]:.0f} ms"
    )


if __name__ == "__main__":
    main()
