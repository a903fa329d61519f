"""What do publishing, pooling and a route's sum cost? It also runs in a checkout of 0.6.0.

python -m bench.model.speed
"""

import asyncio
import datetime as dt
import time
from collections.abc import Callable
from random import Random

from bench.model.trip import ROADS_WITH_STOPS, Oracle, Road
from hivewise.api.trips import ask_trip
from hivewise.model.citymap import Segment
from hivewise.model.consensus import weigh
from hivewise.model.context import context_of, slot_of
from hivewise.model.publishing import Model

DEPARTS = dt.datetime(2027, 1, 4, 8, 10)
ROUTE = [Segment(n, n, n + 1, 0, 0, 112, 8) for n in range(500)]
KINDS = {"plain": Road(8, 0, (0, 0)), "lights": ROADS_WITH_STOPS["a light, any wait"]}


def show(name: str, call: Callable[[], object], each: int = 1) -> None:
    def once() -> float:
        began = time.process_time()
        call()
        return time.process_time() - began

    print(f"{name:40}{1e6 * min(once() for _ in range(5)) / each:10.0f} us")


def measure(kind: str, road: Road) -> None:
    random, day, roads = Random(1), DEPARTS.toordinal(), {one.segment: one for one in ROUTE}
    slots = [slot_of("weekday", hour, "clear") for hour in range(7, 14)]
    contexts = [context_of(segment, slot) for segment in roads for slot in slots]
    samples = [(c, day - ago, road.drive(random)) for c in contexts for ago in range(12)]

    def publish() -> list:
        return [*Model.from_history(samples, DEPARTS.date(), roads=roads).estimates.values()]

    show(f"{kind}: publishing 12 observations", publish, len(contexts))
    said = publish()
    for size in (1, 4, 16):
        pools = [random.sample(said, size) for _ in range(1500)]
        show(f"{kind}: pooling {size}", lambda pools=pools: [*map(weigh, pools)], len(pools))
    oracle = Oracle({context: random.sample(said, 4) for context in contexts})
    replies = asyncio.run(oracle.ask_all(contexts))

    async def ask_all(wanted):
        return {context: replies[context] for context in wanted}

    async def route() -> None:
        await ask_trip(ROUTE, DEPARTS, "clear", ask_all)

    show(f"{kind}: a route of 500 legs", lambda: asyncio.run(route()))


if __name__ == "__main__":
    for kind, road in KINDS.items():
        measure(kind, road)
