"""An unlabelled reply has the last notice that had a receipt, whatever has befallen the keepers."""

import random

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import grid_city
from hivewise.model.citymap import CityMap, Successor
from hivewise.model.notices import PATIENCE_S
from hivewise.model.revising import revise
from hivewise.routing.params import GRACE_S
from hivewise.routing.records import LIVE_S
from tests.deposits.operator import LABELS_S, declare_lost
from tests.deposits.test_notices import CLEAR, CLOSED, HOUR_S, factor_in, give, gives, told
from tests.deposits.town import Town

DAY_S = 24 * HOUR_S
PLAIN = None, "notice", "unknown"
ROADS = list(grid_city().segments.values())


def running(town):
    return [box for box in town.all_boxes if town.devices[box].state == "running"]


class Drama:
    """Boxes fail and stay down past the lease, disks are lost and given up, and days pass."""

    def __init__(self, seed, boxes):
        self.town, self.draw = Town(boxes, 0, seed), random.Random(seed)
        self.possible = {road: [(CLEAR, 0.0)] for road in (7, 8, 120, 250)}
        """The last notice with a receipt, and any since, each with its end."""
        self.backups, self.judged, self.wrong = {}, 0, []

    def give(self):
        town, draw = self.town, self.draw
        roads = draw.sample(sorted(self.possible), 2)
        factor = draw.choice([CLEAR, CLOSED, 1 + draw.randrange(1, 9999) / 1000])
        lasts_s = draw.choice([200, 2 * DAY_S, 30 * DAY_S])
        said = factor, town.now + lasts_s
        waiting = give(town, draw.choice(running(town)), factor, lasts_s, roads)
        for _ in range(int(PATIENCE_S) + 1):
            town.run(1.0 * bool(waiting))
        town.run(1)
        for road in roads:
            self.possible[road] = [*self.possible[road] * (road in waiting), said]

    def check(self):
        town = self.town
        for road, possible in self.possible.items():
            for box in running(town):
                began, asked = town.now, town.ask(box, town.context(road))
                right = {factor for factor, ends_at in possible if began < ends_at + 2}
                right |= {CLEAR for _, ends_at in possible if town.now > ends_at - 2}
                if asked.outcome.reason in PLAIN:
                    self.judged += 1
                    if factor_in(asked) not in right:
                        self.wrong.append((began, box, road, factor_in(asked), possible))

    def stop_some(self):
        up = running(self.town)
        self.town.kill(*self.draw.sample(up, min(len(up) // 3, len(up) - 1)))

    def swap_keepers(self):
        """Those that have missed something return, and the road's other keepers go."""
        town = self.town
        down = [box for box in town.all_boxes if box not in running(town)]
        town.kill(*town.keepers()[: len(running(town)) - 1])
        for box in down:
            town.start(box)

    def start_all(self):
        for box in {*self.town.all_boxes} - {*running(self.town)}:
            self.town.start(box)

    def lose_disks(self):
        """Fewer than a receipt needs, or no rule could help."""
        town = self.town
        for box in self.draw.sample(town.all_boxes, len(town.all_boxes) // 3):
            town.restore(box, self.backups[box]) if box in self.backups else town.wipe(box)
        town.run(GRACE_S)
        self.check()
        self.start_all()
        town.run(GRACE_S)
        declare_lost(town, town.all_boxes[0])

    def pass_days(self):
        up = running(self.town)
        self.town.kill(*self.town.devices)
        self.town.run(self.draw.choice([1, 4, 16, 29]) * DAY_S)
        for box in up:
            self.town.start(box)

    def cut(self):
        heal = self.town.partition(*self.draw.sample(self.town.all_boxes, 2))
        self.give()
        self.give()
        heal()

    def play(self, turns):
        town = self.town
        faults = [self.swap_keepers] * 2 + [self.lose_disks, self.pass_days, self.cut]
        for _ in range(turns):
            self.give()
            self.stop_some()
            self.give()
            self.draw.choice(faults)()
            for wait_s in 4, LABELS_S, LIVE_S - 100:
                town.run(wait_s)
                self.check()
            self.start_all()
            town.run(GRACE_S)
            box = self.draw.choice(town.all_boxes)
            self.backups[box] = town.backup(box)


@pytest.mark.long
@pytest.mark.parametrize(("seed", "boxes"), [(11, 6), (12, 7), (13, 8)])
def test_after_any_faults_losses_and_days(seed, boxes):
    drama = Drama(seed, boxes)
    drama.play(3)
    assert drama.judged > 40 and not drama.wrong


@pytest.mark.long
def test_a_stand_in_has_it_before_and_after_the_lease():
    town = Town(7, 0)
    gives(town, "f0", lasts_s=DAY_S)
    town.kill(*town.keepers())
    for wait_s in GRACE_S, LIVE_S + GRACE_S:
        town.run(wait_s)
        assert told(town, running(town)) == {CLOSED}


@pytest.mark.long
def test_a_box_that_was_away_through_a_loss_closes_no_road_again():
    town = Town(4)
    *rest, away = town.all_boxes
    gives(town, "f0")
    town.kill(away)
    gives(town, "f0", CLEAR)
    for box in rest:
        town.wipe(box)
    town.run(GRACE_S)
    declare_lost(town, "f0")
    town.run(3 * GRACE_S)
    gives(town, "f1", 2.0, roads=[8])
    town.start(away)
    assert told(town, town.all_boxes, seconds=20) == {CLEAR}
    assert told(town, town.all_boxes, town.context(8)) == {2.0}


@pytest.mark.long
def test_a_loss_keeps_those_that_any_box_in_reach_still_has():
    town = Town(4)
    gives(town, "f0")
    for box in town.all_boxes[:3]:
        town.wipe(box)
    town.run(GRACE_S)
    declare_lost(town, "f0")
    town.run(3 * GRACE_S)
    assert told(town, town.all_boxes) == {CLOSED}


def test_a_command_that_was_held_up_undoes_no_later_one():
    town = Town(4)
    heal = town.partition("f0")
    town.run(GRACE_S)
    give(town, "f0")
    gives(town, "f1")
    gives(town, "f1", CLEAR)
    heal()
    assert told(town, town.all_boxes, seconds=15) == {CLEAR}


@pytest.mark.long
@pytest.mark.parametrize("ahead_s", [3 * HOUR_S, 40 * DAY_S])
def test_clocks_that_jump_in_a_restart_end_none_for_good(ahead_s):
    town = Town(3)
    gives(town, "f2", lasts_s=2 * HOUR_S)
    heal = town.partition("f2")
    town.kill("f0", "f1")
    for box in "f0", "f1":
        town.devices[box].wall_ahead_s = ahead_s
        town.start(box)
    town.run(15)
    heal()
    town.run(2 * GRACE_S)
    assert told(town, town.all_boxes) == {CLOSED}


def factors(town, *roads):
    town.run(3)
    return [factor_in(town.ask("f0", town.context(road))) for road in roads]


def remap(town, city):
    for name in town.devices:
        town.remap(name, city)


def test_it_follows_its_road_through_splits_and_joins():
    town = Town(3)
    gives(town, "f0", roads=[7])
    gives(town, "f0", 2.0, roads=[8, 9])
    gives(town, "f0", CLEAR, roads=[10])
    rest = [road for road in ROADS if not 7 <= road.segment <= 10]
    new = [replace(ROADS[at], segment=id) for id, at in {300: 7, 301: 100, 302: 9}.items()]
    heirs = {7: [Successor(300, 0.5), Successor(301, 0.5, 0.5)], 8: [Successor(301, 1, 0.5)]}
    heirs |= {road: [Successor(302, 1, 0.5)] for road in (9, 10)}
    remap(town, second := revise(grid_city(), [*rest, *new], heirs, edition=1))
    assert factors(town, 300, 301, 302) == [CLOSED, CLOSED, 2.0]
    listed = [
        one for some in town.devices["f1"].router.role.board.notices.listing() for one in some
    ]
    assert {one.segment for one in listed} == {300, 301, 302}

    gives(town, "f1", CLEAR, roads=[300])
    assert factors(town, 300, 301) == [CLEAR, CLOSED]
    last = [replace(road, segment=road.segment + 10) for road in new]
    heirs = {road.segment: [Successor(road.segment + 10, 1)] for road in new}
    remap(town, revise(second, [*rest, *last], heirs, edition=2))
    assert factors(town, 310, 311, 312) == [CLEAR, CLOSED, 2.0]


def test_in_a_new_register_it_stays_on_its_road_whatever_id_that_has():
    town = Town(3)
    gives(town, "f0", roads=[6, 7])
    swapped = {7: 200, 200: 7}
    remap(town, CityMap(replace(r, segment=swapped.get(r.segment, r.segment)) for r in ROADS))
    town.run(GRACE_S)
    assert factors(town, 6, 7, 200) == [CLOSED, CLEAR, CLOSED]
    gives(town, "f1", CLEAR, roads=[200])
    assert factors(town, 6, 7, 200) == [CLOSED, CLEAR, CLEAR]


def split_map():
    """Road 7 in two halves, and roads 9 and 10 as one."""
    whole, left, right = ROADS[7], ROADS[9], ROADS[10]
    half = replace(whole, length_m=whole.length_m / 2)
    new = [
        replace(half, segment=300, to_node=900, x=whole.x - whole.length_m / 4),
        replace(half, segment=301, from_node=900, x=whole.x + whole.length_m / 4),
        replace(left, segment=302, to_node=right.to_node, x=(left.x + right.x) / 2),
    ]
    new[2] = replace(new[2], length_m=2 * left.length_m)
    heirs = {7: [Successor(300, 0.5), Successor(301, 0.5)]}
    heirs |= {road: [Successor(302, 1, 0.5)] for road in (9, 10)}
    roads = [*[road for road in ROADS if road.segment not in heirs], *new]
    return revise(grid_city(), roads, heirs, edition=1)


@pytest.mark.parametrize(("cleared", "left"), [([300, 301], CLEAR), ([300], CLOSED)])
def test_a_road_that_comes_back_has_what_was_last_said_of_its_pieces(cleared, left):
    town = Town(3)
    gives(town, "f0", roads=[7])
    remap(town, second := split_map())
    town.run(GRACE_S)
    gives(town, "f1", CLEAR, roads=cleared)
    roads = [*[road for id, road in second.segments.items() if id not in (300, 301)], ROADS[7]]
    heirs = {piece: [Successor(7, 1, 0.5)] for piece in (300, 301)}
    remap(town, revise(second, roads, heirs, edition=2))
    assert factors(town, 7) == [left]


@pytest.mark.parametrize("joined", [9, 10])
def test_in_a_new_register_it_stays_on_the_roads_that_its_own_became(joined):
    town = Town(3)
    gives(town, "f0", roads=[7, joined])
    remap(town, CityMap(split_map().segments.values()))
    town.run(GRACE_S)
    assert factors(town, 6, 300, 301, 8, 302, 11) == [CLEAR, CLOSED, CLOSED, CLEAR, CLOSED, CLEAR]
