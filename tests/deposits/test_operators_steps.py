"""Operators' steps in random orders. After each, no whole table lacks a record that had a receipt,
and no keeper serves what such a record replaced.

    python -m tests.deposits.test_operators_steps FIRST COUNT     plays more of them
"""

import sys
from dataclasses import replace
from functools import partial
from random import Random

import pytest

from hivewise.lab.sim.story import Story
from hivewise.model.aliases import alias
from hivewise.routing.hub.role import Hub
from tests.deposits import operator
from tests.deposits.town import LEASE_S, Town

RIDERS = "ann", "bob"
HARMLESS = "restart", "grow", "retire", "sectors", "phones_know", "publish_edition", "change"
"""The guide's steps, which lose nothing at any pace."""
HASTY = "replace", "replace", "needless_loss", "power_cut", "grow", "change", "restart"
HARMFUL = (
    "miss_a_change", "miss_a_change", "miss_a_change", "revive", "kill", "wipe", "restore",
    "reinstall", "switch_off", "lease", "clock", "declare_lost",
)  # fmt: skip


class Steps:
    def __init__(self, seed, sizes=(2, 3, 3, 4, 6, 6, 13)):
        self.random = Random(seed)
        self.town = town = Town(self.random.choice(sizes), seed=seed)
        self.roads = [Story.context(n) for n in range(7, 256, 41)]
        self.receipts, self.taken, self.reinstalled = {}, [], False
        for name in RIDERS:
            town.devices[name].observer.receipted = partial(self._receipted, name)
            town.publish(name, dict.fromkeys(self.roads, 0.5))
        town.run(10)
        town.kill("cat")
        town.pause(*RIDERS)
        self.backups = {box: town.backup(box) for box in town.all_boxes}
        self.first_map = town.network.city

    def _receipted(self, name, zone, number, lasts_s):
        node = alias(self.town.devices[name].alias_key, zone)
        self.receipts[zone, node] = number, self.town.now + lasts_s

    def boxes(self, state="running"):
        listed = self.town.network.authority.current.seat_of
        return [box for box in listed if self.town.devices[box].state == state]

    def any_box(self):
        return self.random.choice(self.boxes() or self.boxes("down"))

    def take(self, step):
        self.taken.append(step)
        getattr(self, step)()
        for seconds in self.random.choice([[1], [6, 6], [6, 6], [6, 6, 20]]):
            self.town.run(seconds)
            self.check()

    def check(self):
        for box in self.town.all_boxes:
            device = self.town.devices[box]
            if device.state == "running" and isinstance(device.router.role, Hub):
                self.town.network.call(device, partial(self._check_tables, box, device.agenda))

    def _check_tables(self, box, agenda, router):
        for (zone, node), (number, until) in self.receipts.items():
            if (table := router.role.tables.kept(zone)) is None:
                continue
            held, where = table.held(node), f"{box} in zone {zone} after {self.taken}"
            if held is None or held.record.number < number:
                is_due = self.town.now < until and table.standing.is_whole(agenda.now)
                assert not is_due, f"a whole table lacks a record: {where}"
                served = [
                    o for context in table.contexts() for o in table.ranking(context, agenda.now)
                ]
                assert not any(o.node == node and o.deposited for o in served), f"revived: {where}"

    # The steps

    def change(self, name=None):
        town, name = self.town, name or self.random.choice(RIDERS)
        town.resume(name)
        town.publish(name, {road: self.random.choice([0, 0, 0.6, 0.8]) for road in self.roads})
        town.run(12)
        town.pause(name)

    def restart(self):
        self.town.start(self.any_box())
        self.town.run(8)

    def grow(self):
        town, count = self.town, len(self.boxes())
        for _ in range(self.random.randint(1, count) if 0 < count < 10 else 1):
            town.all_boxes.append(town.add_box(f"f{len(town.all_boxes)}", seeds=self.boxes()).name)
            town.impair(town.all_boxes[-1], delay_s=self.random.choice([0.0, 0.05]))

    def retire(self):
        if len(self.boxes()) > 3:
            self.town.retire(*self.random.sample(self.boxes(), 2))

    def sectors(self):
        keepers = operator.listed_keepers(self.town, self.random.choice(self.roads))
        operator.put_in_sector(self.town, self.any_box(), keepers, self.random.choice("ab"))

    def phones_know(self):
        self.town.run(10)  # by then every box has the list
        operator.sign(self.town, self.any_box(), lambda c, n: c.closing(n - 1).adding([], n))

    def publish_edition(self):
        town = self.town
        if town.network.city is self.first_map:
            city = operator.edition()
            for name in town.devices:
                town.remap(name, city)
            town.network.city = city
            self.roads.append(operator.FAR)
            self.change()

    def miss_a_change(self):
        """Those that missed it return just as a keeper that has it is struck."""
        keepers = operator.listed_keepers(self.town, self.roads[-1])
        stale = self.random.sample(keepers, len(keepers) // 2)
        self.town.kill(*stale)
        self.change()
        others = [box for box in keepers if box not in stale]
        self.town.kill(*others[self.random.randrange(2) :])
        getattr(self, self.random.choice(["wipe", "restore", "reinstall", "kill"]))(others[0])
        for box in stale:
            self.town.start(box)

    def forget(self):
        """All that have a change lose it, and pass for new. What they alone had is then gone."""
        town, keepers = self.town, operator.listed_keepers(self.town, self.roads[-1])
        stale = self.random.sample(keepers, (len(keepers) - 1) // 2)
        town.kill(*stale)
        self.change()
        self.receipts = {key: (number, 0) for key, (number, _) in self.receipts.items()}
        others = [box for box in town.network.authority.current.seat_of if box not in stale]
        town.kill(*town.all_boxes)
        for box in others:
            operator.reinstall(town, box)
        town.run(self.random.choice([2, 5, 6, 7, 20]))
        if stale and self.random.random() < 0.5:
            town.start(stale[0])

    def lose(self):
        """Keepers stop after one change or another, and the rest lose their disks. The stopped ones
        start before or after the operator's word.
        """
        town, keepers = self.town, operator.listed_keepers(self.town, self.roads[-1])
        stale = self.random.sample(keepers, len(keepers) // 2)
        for box in stale:
            self.change("ann")
            town.kill(box)
        self.change("ann")
        for box in [box for box in keepers if box not in stale]:
            town.wipe(box)
        events = [*[partial(town.start, box) for box in stale], self.declare_lost]
        for event in self.random.sample(events, len(events)):
            event()
            town.run(self.random.choice([1, 8, 25, 25]))
            self.check()

    def replace(self):
        """All of a zone's keepers, by retired boxes or by ones that cannot be sure of being new."""
        town, authority = self.town, self.town.network.authority
        old = operator.listed_keepers(town, self.random.choice(self.roads))
        back = [box for box in town.all_boxes if box not in authority.current.seat_of]
        new = [*back, *[f"f{len(town.all_boxes) + n}" for n in range(len(old))]][: len(old)]

        def change(contents, number):
            contents = contents.adding(new, number)
            for box in old:
                contents = contents.retiring(box, number)
            return contents

        operator.sign(town, old[0], change)
        for box in new:
            if box not in back:
                town.all_boxes.append(box)
                town.network.wipe(device := town.add_box(box, seeds=old))
                device.settings = replace(device.settings, fresh_from=authority.current.number)
                town.start(box)
            town.hand_list(box)
        town.run(4)
        operator.sign(town, new[0], lambda c, n: c.closing(n - 1).adding([], n))

    def needless_loss(self):
        operator.declare_lost(self.town, self.any_box())

    def power_cut(self):
        self.town.kill(*self.boxes())
        self.revive()

    def revive(self):
        for box in self.boxes("down"):
            self.town.start(box)

    def kill(self, box=None):
        self.town.kill(box or self.any_box())

    def _from_first_map(self, box, start):
        device, city = self.town.devices[box], self.town.network.city
        device.city = self.first_map
        start(box)
        self.town.run(self.random.choice([0.5, 8]))
        if city is not self.first_map:
            self.town.remap(box, city)

    def wipe(self, box=None):
        self._from_first_map(box or self.any_box(), self.town.wipe)

    def restore(self, box=None):
        if (box := box or self.any_box()) in self.backups:
            self._from_first_map(box, lambda box: self.town.restore(box, self.backups[box]))

    def reinstall(self, box=None):
        """Only once, since most of a zone's keepers would look just like a new network."""
        if not self.reinstalled and len(self.town.network.authority.current.names) > 1:
            self.reinstalled = True
            self._from_first_map(box or self.any_box(), partial(operator.reinstall, self.town))

    def switch_off(self):
        for box in self.boxes("down") if len(self.boxes()) > 1 else ():
            self.town.retire(box, self.any_box(), switched_off=True)

    def lease(self):
        boxes = self.random.sample(self.boxes(), min(len(self.boxes()), 2)) or [self.any_box()]
        operator.roll_out_lease(self.town, self.random.choice([0, 240, LEASE_S]), boxes)
        self.town.run(260 * (len(self.town.all_boxes) < 5))

    def clock(self):
        for device in self.town.devices.values():
            device.wall_ahead_s *= device.state == "down"
        self.town.run(6)
        if not any(device.wall_ahead_s for device in self.town.devices.values()):
            box = self.any_box()
            self.town.kill(box)
            self.town.devices[box].wall_ahead_s = self.random.choice([-3600, 4 * 86_400])
            for one in sorted({box, *self.boxes()}) if self.random.random() < 0.5 else [box]:
                self.town.kill(one)
            self.revive()
            self.town.run(10)

    def declare_lost(self):
        operator.declare_lost(self.town, self.any_box())
        self.receipts = {key: (number, 0) for key, (number, _) in self.receipts.items()}


@pytest.mark.parametrize("seed", range(24))
@pytest.mark.long
def test_no_order_of_steps_hides_a_deposit_or_revives_an_erase(seed):
    steps = Steps(seed)
    for _ in range(10):
        steps.take(steps.random.choice(HARMLESS + HARMFUL))


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.long
def test_no_order_of_steps_revives_an_erase_that_all_its_keepers_forgot(seed):
    steps = Steps(seed)
    for step in steps.random.choice(HARMLESS), "forget":
        steps.take(step)
    for _ in range(4):
        steps.take(steps.random.choice([*HARMLESS, "wipe", "kill", *["revive", "power_cut"] * 3]))


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.long
def test_no_order_of_returns_after_a_loss_revives_an_erase(seed):
    steps = Steps(seed, [6, 6, 13])
    for step in "lose", steps.random.choice(["power_cut", "restart", "grow", "declare_lost"]):
        steps.take(step)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.long
def test_no_order_of_the_guides_steps_loses_a_deposit_or_leaves_a_zone_labelled(seed):
    steps = Steps(seed)
    for _ in range(6):
        steps.take(steps.random.choice(HARMLESS))
    town = steps.town
    town.run(30)
    for box in set(town.all_boxes) - set(steps.boxes()):
        assert town.status(box).role == "leaf", steps.taken
    steps.check()
    for box in steps.boxes():
        tables = town.devices[box].router.role.tables
        assert not tables.unsure and all(map(tables.kept, tables.all)), steps.taken


@pytest.mark.parametrize("seed", [*range(12), 3032])
@pytest.mark.long
def test_no_haste_loses_a_deposit_while_every_disk_is_there(seed):
    steps = Steps(seed)
    town = steps.town
    for _ in range(4):
        steps.take(steps.random.choice(HASTY))
    town.run(40)
    steps.check()
    for road in steps.roads:
        known = [name for name in RIDERS if road in town.devices[name].model.estimates]
        node, _ = town.says(operator.listed_keepers(town, road)[0], road)
        assert node in (known or [None]), steps.taken


if __name__ == "__main__":
    for number in range(int(sys.argv[1]), int(sys.argv[1]) + int(sys.argv[2])):
        for test in [one for name, one in list(globals().items()) if name.startswith("test_")]:
            try:
                test(number)
            except AssertionError as error:
                print(number, test.__name__, error, flush=True)
