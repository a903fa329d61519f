"""With no disk lost every table ends whole, and the word of a loss changes no other zone.

python -m tests.deposits.test_growth_and_loss FIRST COUNT     plays more of them
"""

import sys
from functools import partial
from random import Random

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.saved import ANNALS
from tests.deposits.operator import (
    LABELS_S,
    give_up_lost_zones,
    listed_keepers,
    sign,
    tables_of,
    zone_of,
)
from tests.deposits.town import Town
from tests.known.issues import known_issue, should

pytestmark = pytest.mark.long

ROADS = [Story.context(n) for n in range(0, 256, 6)]


def with_a_sleeper(boxes, seed):
    town = Town(boxes, seed=seed)
    town.publish("ann", dict.fromkeys(ROADS, 0.8))
    town.until_receipt("ann")
    town.run(10)
    town.kill("ann", "bob", "cat")
    return town


def answered(town):
    return {road for road in ROADS if town.says(listed_keepers(town, road)[0], road)[0] == "ann"}


def start_late(town, box, enrolled_in):
    """So long after its enrolment that it cannot be sure of being new."""
    device = town.add_box(box, seeds=town.all_boxes[:3], start=False)
    town.all_boxes.append(box)
    device.listed_in = enrolled_in
    town.start(box)
    town.run_until(lambda: ANNALS in device.shelf, 2, 0.01)  # or a power cut would be a wipe


def power_cut(town, random, late_s=0):
    boxes = random.sample(town.all_boxes, len(town.all_boxes))
    town.kill(*boxes)
    for place, box in enumerate(boxes):
        town.run(late_s * (place == len(boxes) // 2))
        town.start(box)


_CUT_TOO_SOON = known_issue("3112, a power cut between a list's settling and its last boxes")


@pytest.mark.parametrize(
    "seed", [pytest.param(n, marks=[_CUT_TOO_SOON] * (n in (3, 9))) for n in range(12)]
)
def test_every_table_ends_whole_however_long_a_list_comes_before_its_boxes(seed):
    random = Random(seed)
    town = with_a_sleeper(old := random.choice([1, 2, 2, 3, 4, 4, 6]), seed)
    steps = [partial(power_cut, town, random)] * random.choice([0, 1, 1, 2])
    for box in [f"f{old + n}" for n in range(random.randint(1, 4))]:
        sign(town, "f0", lambda contents, number, box=box: contents.adding([box], number))
        steps.append(partial(start_late, town, box, town.network.authority.current.number))
    town.run(random.choice([4, 12, 12]))
    for step in random.sample(steps, len(steps)):
        step()
        town.run(random.choice([0, 0, 2, 8]))
    town.run(30)
    stuck = [box for box in town.all_boxes if tables_of(town, box).unsure]
    should(not stuck, f"{stuck} have tables that are not whole")
    assert answered(town) == set(ROADS)


_HAS_FIGURES = known_issue("3507, new keepers have taken deposits under a clock that was put back")


@pytest.mark.parametrize("has_figures", [False, pytest.param(True, marks=_HAS_FIGURES)])
def test_a_zone_that_was_begun_under_a_fast_clock_is_handed_over(has_figures):
    town, new = with_a_sleeper(1, 1), ["f1", "f2", "f3"]
    for table in tables_of(town, "f0").all.values():
        table.origin = table.origin._replace(at=table.origin.at + 3600)
    sign(town, "f0", lambda contents, number: contents.adding(new, number))
    town.run(12)
    town.pause("f0")
    for box in new:
        start_late(town, box, town.network.authority.current.number)
    if has_figures:
        town.add("dan", "phone", seeds=new, relay=False)
        town.publish("dan", dict.fromkeys(ROADS, 0.5))
    town.run(30)
    town.resume("f0")
    town.run(30)
    stuck = [box for box in town.all_boxes if tables_of(town, box).unsure]
    should(not stuck, f"{stuck} have tables that are not whole")
    assert answered(town) == set(ROADS)


def test_a_doubled_list_is_served_after_a_restart_though_one_new_box_never_starts():
    town = with_a_sleeper(2, 1)
    sign(town, "f0", lambda contents, number: contents.adding(["f2", "f3"], number))
    town.run(12)
    power_cut(town, Random(1))
    start_late(town, "f2", town.network.authority.current.number)
    town.run(30)
    assert [box for box in town.all_boxes if tables_of(town, box).unsure] == []


@pytest.mark.parametrize("seed", range(8))
def test_a_loss_changes_no_zone_that_has_most_of_its_disks(seed):
    """Some boxes are off as the fleet is looked at, and the word arrives during a power cut."""
    random = Random(seed)
    town = with_a_sleeper(random.choice([6, 8, 8, 11]), seed)
    wiped = random.sample(listed_keepers(town, random.choice(ROADS)), random.choice([2, 3]))
    off = random.sample([box for box in town.all_boxes if box not in wiped], random.choice([0, 1]))
    sound = {road for road in ROADS if len({*listed_keepers(town, road)} & {*wiped}) < 2}
    town.kill(*town.all_boxes)
    for box in [box for box in town.all_boxes if box not in off]:
        town.wipe(box) if box in wiped else town.start(box)
    town.run(45)
    named = give_up_lost_zones(town, wiped[0])
    assert not {zone_of(town, road) for road in sound} & {*named}
    power_cut(town, random, late_s=30)
    town.run(45)
    if any(tables_of(town, box).unsure for box in town.all_boxes):
        give_up_lost_zones(town, wiped[0])
        town.run(20)
    assert [box for box in town.all_boxes if tables_of(town, box).unsure] == []
    assert answered(town) >= sound


@pytest.mark.parametrize("before", ["boxes", "relays"])
def test_boxes_name_the_retired_hubs_that_they_wait_for_and_a_step_that_ends_it(before):
    town = Town(2 * (before == "boxes"))
    old = list(town.network.authority.current.seat_of)
    town.all_boxes = new = [town.add_box("new0").name, town.add_box("new1").name]
    town.run(10)
    for hub in old:
        town.retire(hub, via="new0")
    town.run(30)
    status = town.status("new0")
    assert old[0] in status.doubts["no_quorum"]
    assert old[-1] in status.warnings[0] and "--phones-know" in status.warnings[0]
    sign(town, "new0", lambda contents, number: contents.closing(number - 1).adding([], number))
    town.run(LABELS_S)
    assert not any(town.status(box).doubts or town.status(box).warnings for box in new)


if __name__ == "__main__":
    for number in range(int(sys.argv[1]), int(sys.argv[1]) + int(sys.argv[2])):
        for test in (
            test_every_table_ends_whole_however_long_a_list_comes_before_its_boxes,
            test_a_loss_changes_no_zone_that_has_most_of_its_disks,
        ):
            try:
                test(number)
            except AssertionError as error:
                print(number, test.__name__, error, flush=True)
