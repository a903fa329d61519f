"""A keeper's longest turn, with large tables.  python -m bench.keeper [--megabytes 300]

The boxes are simulated, but the processor time is real. A turn here is all that the boxes together
do in one simulated millisecond, the garbage collector included. Syncing a disk is left out, since
a node does that on another thread.
"""

import argparse
import gc
import resource
import time
from collections.abc import Callable
from functools import partial
from random import Random

from hivewise.lab.sim.story import Story, grid_city
from hivewise.model.aliases import ALIAS_MARK
from hivewise.model.estimate import Estimate
from hivewise.routing.messages import Item, Record
from hivewise.routing.peer import Peer
from hivewise.routing.records import seal_of

LEASE_S, ITEMS, KEYS, STEP_S = 200_000, 200, 100, 0.001
MIDNIGHT_S = 150


class Bench:
    def __init__(self) -> None:
        self.story, self.random = Story(Peer, city=grid_city(40)), Random(1)
        self.story.boxes(["old"])
        self.story.settle()
        self.count = self.size = 0

    def tables(self, box: str):
        return self.story.devices[box].router.role.tables

    def _items(self, places: list[tuple[int, int]]) -> list[Item]:
        random, items = self.random.random, []
        for road, slot in places:
            seconds = 60 + 10 * random()
            times = seconds, seconds * 0.8, seconds * 1.2
            estimate = Estimate(*times, round(0.1 + 0.8 * random(), 3), 12, random(), random())
            items.append(Item(road, slot, 1, estimate, 740_001))
        return items

    def deposit(self) -> None:
        """One record, a fifth of whose answers change at midnight."""
        story, city, self.count = self.story, self.story.network.city, self.count + 1
        zone = city.zones[int(len(city.zones) * self.random.random() ** 3)]
        known = [(road.segment, slot) for road in city.in_zone(zone) for slot in range(768)]
        places = sorted(self.random.sample(known, ITEMS))
        coming = [(int(1000 * (LEASE_S + story.now - MIDNIGHT_S)), self._items(places[::5]))]
        name, seal = f"{ALIAS_MARK}{self.count}", seal_of(1 + self.count % KEYS, zone)
        record = Record(zone, name, seal, 1, self._items(places), coming=coming)
        tables = self.tables("old")
        story.network.call(
            story.devices["old"], lambda _: tables.take(tables.kept(zone), record, LEASE_S, 0)
        )
        if not self.count % 500:
            self.size = sum(map(len, story.devices["old"].shelf.values()))

    def measure(self, name: str, is_done: Callable[[], bool], each: Callable[[], None]) -> None:
        worst_s, began, steps = 0.0, time.process_time(), 0
        while steps < 1000 or steps % 500 or not is_done():
            at, steps = time.process_time(), steps + 1
            each()
            self.story.run(STEP_S)
            worst_s = max(worst_s, time.process_time() - at)
        peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
        print(
            f"{name}: longest turn {1000 * worst_s:.0f} ms, of {time.process_time() - began:.0f} s;"
            f" peak memory {peak_mb:.0f} MB",
            flush=True,
        )

    def revoke(self, router: Peer) -> None:
        for mark in range(1, KEYS + 1):
            self.story.devices["new"].wire.revocations.revoke(f" {mark:x}", False)

    def is_past_midnight(self) -> bool:
        helds = [held for table in self.tables("old").all.values() for held in table.all_held()]
        return not any(held.record.coming for held in helds)

    def holds(self, box: str, count: int) -> bool:
        return self.story.status(box).gauges.get("records_kept", 0) == count

    def run(self, megabytes: int) -> None:
        story, measure = self.story, partial(self.measure, each=lambda: None)
        self.measure("deposits", lambda: self.size > megabytes * 1e6, self.deposit)
        print(f"{self.count * ITEMS} answers in {self.size / 1e6:.0f} MB")
        until = story.now + 55
        measure("the next minute", lambda: story.now > until)
        story.kill("old")
        story.start("old")
        gc.collect()  # a real process would have taken the old tables with it
        measure("restart", partial(self.holds, "old", self.count))
        story.run(MIDNIGHT_S - 1 - story.now)
        measure("midnight", self.is_past_midnight)
        story.add_box("new")
        story.retire("old", "old")
        measure("handover", partial(self.holds, "old", 0))
        print(f"the new box has {story.status('new').gauges['records_kept']} of {self.count}")
        story.network.call(story.devices["new"], self.revoke)
        measure("revoking all", partial(self.holds, "new", 0))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, default=300)
    gc.set_threshold(10_000, 10, 20)  # as a node's
    Bench().run(parser.parse_args().megabytes)
