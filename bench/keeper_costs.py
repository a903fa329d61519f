"""What a keeper spends on deposits, first questions and a new list.  python -m bench.keeper_costs

The boxes are simulated, but the processor time is real. It leaves out encryption and the disk.
This file also runs as a script under 0.8.0.
"""

import gc
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from random import Random

from msgspec import msgpack

from hivewise.lab.sim.story import Story, grid_city
from hivewise.model.context import context_of
from hivewise.model.estimate import Estimate, Figures, Stops, Turn
from hivewise.routing.greetings import encode
from hivewise.routing.messages import Item, Record
from hivewise.routing.peer import Peer
from hivewise.routing.records import seal_of

PHONES, ZONES_A_PHONE, ASKED, DAY = 300, 12, 300, 739_970


def _three(value: float) -> float:
    return float(f"{value:.3g}")


def figures(random: Random, road: int) -> Figures:
    seconds, spread = (20 + road % 50) * random.lognormvariate(0, 0.15), random.uniform(1.1, 1.5)
    times = map(_three, (seconds, seconds / spread, seconds * spread))
    confidence, count = random.randint(100, 900) / 1000, random.choice([3, 3, 6, 12, 24])
    stops = Stops(*[_three(random.uniform(0.1, 0.9) * n) for n in (1, 60, 20, 30, 0.4)])
    rest = _three(random.uniform(0.01, 0.2)), random.randint(-1500, 300) / 1000
    return Figures(*times, confidence, count, *rest, stops if random.random() < 0.05 else None)


def item(random: Random, road: int, slot: int, day: int) -> Item:
    own = figures(random, road)
    turns = Turn(road + 1), Turn(road + 2, figures(random, road) if random.random() < 0.3 else None)
    fields = [getattr(own, name) for name in own.__struct_fields__]
    estimate = Estimate(*fields, turns if random.random() < 0.1 else ())
    return Item(road, slot, random.getrandbits(53), estimate, day)


def spent_s(work: Callable[[], object]) -> float:
    began_s = time.process_time()
    work()
    return time.process_time() - began_s


def boxes(count: int, side: int = 40) -> Story:
    story = Story(Peer, city=grid_city(side), links="none")
    story.boxes([f"f{n}" for n in range(count)])
    story.settle()
    story.run(5)
    return story


def first_deposits() -> tuple[float, float]:
    """For each phone: a keeper's time from the bytes of a `Store` on, and the boxes' bytes for it.

    The time is taken at a second network's keeper, which is given the same messages.
    """
    story, random, stores, sent = boxes(2), Random(1), [], Counter[bool]()
    city = story.network.city

    def note(by: str, to: str, one: object) -> None:
        if by[0] == to[0]:
            sent[True] += len(encode(one))
            stores.extend([one.body] if type(getattr(one, "body", 0)).__name__ == "Store" else [])

    story.on_sent = note
    story.run(30)
    idle = sent.pop(True)
    for n in range(PHONES):
        model = story.phone(f"p{n}", {}, dialable=False, start=False).model
        model.version, model.day = random.getrandbits(53), DAY - 3 * (n % 20 == 0)
        for zone in random.sample(city.zones[:20], ZONES_A_PHONE):
            for road in random.sample([one.segment for one in city.in_zone(zone)], 3):
                for slot in random.sample(range(24, 80), random.randint(2, 5)):
                    model.estimates[context_of(road, slot)] = item(random, road, slot, 0).estimate
        story.start(f"p{n}")
        story.run(20 / PHONES)
    story.run(10)
    assert all(story.status(f"p{n}").shared_s is None for n in range(PHONES))
    messages, read = list(map(encode, stores)), msgpack.Decoder(type(stores[0])).decode

    def keep() -> float:
        other = boxes(2)
        hub, giver = (other.devices[name].router.role for name in ("f0", "f1"))
        take = partial(hub._intake.on_store, giver.mesh.seat)
        work = partial(other.network.call, other.devices["f0"])
        took_s = spent_s(lambda: [work(lambda _, m=m: take(read(m))) for m in messages])
        assert other.status("f0").gauges["records_kept"] >= PHONES * ZONES_A_PHONE
        return took_s

    return min(keep() for _ in range(5)) / PHONES, (sent[True] - idle) / PHONES


def first_questions(riders: int) -> float:
    story, random = boxes(1), Random(1)
    box, city = story.devices["f0"], story.network.city
    tables, zone = box.router.role.tables, city.zones[0]
    roads = [one.segment for one in city.in_zone(zone)]
    places = [(road, slot) for road in roads for slot in range(96)][:ASKED]
    for n in range(riders * ASKED // 10):
        items = [item(random, road, slot, DAY) for road, slot in places[n * 10 % ASKED :][:10]]
        record = Record(zone, f"~{n:014x}", seal_of(n + 1, zone), 1, items)
        story.network.call(box, lambda _, r=record: tables.take(tables.kept(zone), r, 9000, 0))
    story.run(1)
    asked = []
    took_s = spent_s(lambda: asked.extend(story.send("f0", context_of(*one)) for one in places))
    assert all(one.outcome.answer for one in asked)
    return took_s / ASKED


def new_list(side: int) -> str:
    story = boxes(4, side)
    zones = story.status("f0").gauges["zones_kept"]
    story.network.authority.sectors["f4"] = ""
    story.network.authority.add("f4")
    took_s = spent_s(partial(story.hand_list, "f0"))
    return f"a new list, with {zones} zones: {1000 * took_s:.0f} ms"


if __name__ == "__main__":
    gc.set_threshold(10_000, 10, 20)  # as a node's
    each_s, size = first_deposits()
    print(f"a phone's first deposits, for each keeper: {1000 * each_s:.2f} ms, {size:.0f} bytes")
    for riders in 3, 12, 45, 450:
        took_us = 1e6 * min(first_questions(riders) for _ in range(3))
        print(f"a context's first question, with {riders} deposits: {took_us:.0f} us", flush=True)
    for side in 40, 160, 280:
        print(new_list(side), flush=True)
