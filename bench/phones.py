"""How a phone fares when it is frozen, is behind a forgetful NAT, or changes its network.

    python -m bench.phones waking|nats|notices [--links mobile] [--seed 1]

Simulated, with every phone asked live, since nobody needs to reach one that deposits.
`e` phones are each the only expert for one road, and `r` phones know nothing.
"""

import argparse
from math import inf
from statistics import mean, median

from bench.network.idle import listen
from hivewise.lab.sim.story import Asked, Story
from hivewise.routing.peer import Peer

HUBS = 8
BUSY_ROAD = Story.context(255)
"""Its expert is a phone whose radio is kept awake, so a question waits for no paging."""


def road(expert: str) -> int:
    return Story.context(int(expert[1:]) % 255, int(expert[1:]) // 255)


def city(
    experts: int,
    riders: int,
    links: str,
    seed: int,
    hubs: int = HUBS,
    deposit_s: float = 0,
    **phone: float,
) -> Story:
    story = Story(Peer, seed=seed, links=links, deposit_s=deposit_s)
    story.boxes(f"f{n}" for n in range(hubs))
    story.phone("busy", {BUSY_ROAD: 0.8}, dialable=False)
    for name in [f"e{n}" for n in range(experts)]:
        story.phone(name, {road(name): 0.8}, dialable=False, **phone)
    for n in range(riders):
        story.phone(f"r{n}", dialable=False, **phone)
    story.settle()

    def keep_busy() -> None:
        story.send("busy", BUSY_ROAD)
        story.network.at(story.now + 5, keep_busy)

    keep_busy()
    story.run(150)
    return story


def named(story: Story, letter: str) -> list[str]:
    return [name for name in story.devices if name[0] == letter]


def notify(story: Story, name: str, event: str) -> None:
    story.network.call(story.devices[name], lambda router: router.notify(event))


def first_answers(story: Story, frozen_s: float, told: bool = False) -> dict[str, list[Asked]]:
    """Freezes every phone, and has it ask as it wakes. Half have just asked, and each expert is
    asked about its road while it is frozen."""
    asked: dict[str, list[Asked]] = {"e": [], "r": []}
    at, draw = story.network.at, story.random.random

    def freeze(name: str) -> None:
        if told:
            notify(story, name, "will_sleep")
        story.pause(name)
        at(story.now + frozen_s, lambda: wake(name))
        if name[0] == "e":
            at(story.now + frozen_s * draw(), lambda: story.send("f0", road(name)))

    def wake(name: str) -> None:
        story.resume(name)
        if told:
            notify(story, name, "woke")
        asked[name[0]].append(story.send(name, BUSY_ROAD))

    for name in named(story, "e") + named(story, "r"):
        began = story.now + 10 + 30 * draw()
        if draw() < 0.5:
            at(began - 10 * draw(), lambda name=name: story.send(name, BUSY_ROAD))
        at(began, lambda name=name: freeze(name))
    story.run(frozen_s + 80)
    return asked


def reached_share(story: Story, rounds: int) -> float:
    """Asks each expert about every 47 s, with time for any paging."""
    experts, hubs, asked = named(story, "e"), named(story, "f"), []
    for turn in range(rounds):
        story.run(7 * story.random.random())
        for name in experts:
            asked.append((name, story.send(hubs[turn % len(hubs)], road(name), deadline_ms=3000)))
            story.run(43 / len(experts))
    story.run(3)
    return mean(one.node == name and one.outcome.reason != "stale" for name, one in asked)


def back_after_s(story: Story, name: str, event: str | None, away_s: float) -> float:
    """From an expert's waking or its new address, until an app has its answer."""
    heal = story.partition(name)
    if event == "woke":
        story.pause(name)
    story.send("f0", road(name))
    story.run(away_s)
    heal()
    story.move(name)
    story.resume(name)
    if event is not None:
        notify(story, name, event)
    began, hubs, asked = story.now, named(story, "f"), []
    while story.now < began + 60:
        asked.append(story.send(hubs[len(asked) % len(hubs)], road(name)))
        story.run(0.025 if story.now < began + 1 else 0.25)
        fresh = [one for one in asked if one.node == name and one.outcome.reason != "stale"]
        if fresh:
            return min(one.asked_s + one.wait_s for one in fresh) - began
    return inf


def waking(links: str, seed: int) -> None:
    for told in False, True:
        story = city(150, 150, links, seed)
        for frozen_s in 0.5, 3, 7, 12, 20, 30, 45, 200, 1000:
            rounds = [first_answers(story, frozen_s, told) for _ in range(2)]
            words = []
            for kind, letter in ("experts", "e"), ("others", "r"):
                asked = [one for each in rounds for one in each[letter]]
                waits = [one.wait_s for one in asked if one.node == "busy"]
                labelled = sum(one.degraded for one in asked)
                words.append(
                    f"{kind} {len(waits)} of {len(asked)} in time, {labelled} labelled,"
                    f" median {1000 * median(waits):.0f} ms"
                )
            print(f"{'told' if told else 'not told'}, {frozen_s} s: {'; '.join(words)}", flush=True)


def nats(links: str, seed: int) -> None:
    for nat_s in 15, 20, 25, 30, 60:
        story = city(40, 0, links, seed, nat_s=nat_s)
        radios = [radio for name, radio in listen(story, 7200).items() if name[0] == "e"]
        print(
            f"{nat_s} s: {mean(radio.megabytes_a_day for radio in radios):.2f} MB a day,"
            f" {mean(len(radio.silences_s) for radio in radios) / 2:.0f} wakings an hour,"
            f" {reached_share(story, 80):.1%} of asks answered",
            flush=True,
        )


def notices(links: str, seed: int) -> None:
    for event in None, "network_changed", "woke":
        for away_s in 1.1, 5, 15, 60:
            story = city(40, 0, links, seed)
            took = sorted(back_after_s(story, name, event, away_s) for name in named(story, "e"))
            print(
                f"{event or 'not told'}, away for {away_s} s: answered again after a median of"
                f" {1000 * median(took):.0f} ms, at most {1000 * took[-1]:.0f} ms",
                flush=True,
            )


def main() -> None:
    parts = {part.__name__: part for part in (waking, nats, notices)}
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("part", choices=parts)
    parser.add_argument("--links", choices=("city", "mobile"), default="mobile")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    parts[args.part](args.links, args.seed)


if __name__ == "__main__":
    main()
