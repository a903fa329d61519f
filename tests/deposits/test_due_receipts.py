"""Whatever else goes wrong, a receipt that is due has come.

Each draw picks a *core* of boxes: two thirds of the list, with half of the road's keepers. Faults
strike anyone for a while. For the last grace the core runs, and the rider reaches each of its boxes
directly. The other boxes go on failing, and blocks still come and go between any two.
"""

from functools import partial
from random import Random

import pytest

from hivewise.routing.greetings import Sync
from hivewise.routing.params import GRACE_S
from tests.deposits.town import LEASE_S, ROAD, Town

KINDS = "kill", "wipe", "pause", "partition", "sever", "cut", "loss"
SPELLS_S = 0.03, 0.3, 1, 2, 3, 4, 6, 9, 20


class Storm:
    def __init__(self, draw):
        random = self.random = Random(f"storm {draw}")
        town = self.town = Town(random.randint(2, 9), random.choice([LEASE_S, 0]), draw)
        town.run(10)
        boxes, keepers = town.all_boxes, set(town.keepers())
        self.core, self.endings, self.told = [], [], []
        while 2 * len(keepers.intersection(self.core)) < len(keepers):
            self.core = random.sample(boxes, len(boxes) - len(boxes) // 3)

    def some(self, names):
        return self.random.sample(names, self.random.randint(min(len(names), 1), len(names)))

    def strike(self, victims):
        town, kind = self.town, self.random.choice(KINDS)
        names = self.some([box for box in victims if town.devices[box].state == "running"])
        if kind in ("sever", "cut"):
            group = self.some(town.all_boxes)
            rest = [box for box in town.all_boxes if box not in group]
            rest += ["bob"] * (set(group) <= set(victims) and self.random.random() < 0.5)
            end, names = getattr(town, kind)(group, rest), group if "bob" in rest else []
            kind = f"{kind} {group} from {rest}"
        elif kind == "partition":
            end = town.partition(*names)
        elif kind == "loss":
            town.impair(*names, loss=0.6, duplication=0.3, reordering=0.3, straggle_s=1.0)
            end = partial(town.impair, *names)
        else:
            (town.pause if kind == "pause" else town.kill)(*names)
            back = {"kill": town.start, "wipe": town.wipe, "pause": town.resume}[kind]
            end = partial(self.each, back, names)
        until = town.now + self.random.choice(SPELLS_S)
        self.told.append(f"{town.now:.2f} to {until:.2f}: {kind} {names}")
        self.endings.append((until, names, end))

    @staticmethod
    def each(action, names):
        for name in names:
            action(name)

    def end(self, is_over):
        for ending in [one for one in self.endings if is_over(*one[:2])]:
            self.endings.remove(ending)
            ending[2]()

    def rage(self, victims, seconds, rate):
        for _ in range(round(seconds / 0.025)):
            if self.random.random() < rate * 0.025:
                self.strike(victims)
            self.town.run(0.025)
            self.end(lambda until, _: until <= self.town.now)

    def has_its_receipt(self):
        town, rate = self.town, self.random.choice([0.2, 0.5, 1])
        self.rage(town.all_boxes, 10, rate)
        town.publish("bob", {ROAD: self.random.choice([0, 0.95])})
        self.rage(town.all_boxes, self.random.choice([0, 0, 2, 5, 15]), rate)
        self.end(lambda _, names: set(names) & set(self.core))
        while not all(town.status(box).ready for box in self.core):
            assert town.now < 120, "the core never started"
            self.rage([], 0.1, 0)
        self.told.append(f"{town.now:.2f}: the grace begins, with {self.core}")
        self.rage([box for box in town.all_boxes if box not in self.core], GRACE_S, rate)
        return town.status("bob").shared_s is None


@pytest.mark.sweep(quick_every=50)
@pytest.mark.parametrize("draw", range(400))
def test_a_receipt_comes_in_time_through_any_storm(draw):
    storm = Storm(draw)
    assert storm.has_its_receipt(), "\n".join(storm.told)


def test_a_box_is_blocked_from_the_one_that_it_has_just_asked_for_a_new_list():
    town, asked = Town(6), []
    town.run(10)

    def block_the_first(by, to, message):
        if by == "f3" and isinstance(message, Sync) and not asked:
            asked.append(to)
            town.sever([by], [to])

    town.on_sent, before = block_the_first, town.status("f3").gauges["list_number"]
    town.retire("f5", via="f0")
    town.run_until(lambda: asked, 3)
    town.run(2)
    assert town.status("f3").gauges["list_number"] > before
