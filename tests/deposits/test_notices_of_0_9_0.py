"""Notices among the deposits, as 0.9.0 left them. To make the sample, run this module on 0.9.0."""

import json
from pathlib import Path

import pytest

from hivewise.model.notices import RoadNotice
from hivewise.routing.params import GRACE_S
from tests.deposits.town import Town

SAMPLE = Path(__file__).with_name("notices_of_0_9_0.json")
STOPPED_AT, ENDS_AT = 100.0, 200.0


def stopped_town(give=lambda town, road, factor, lasts_s: None):
    """Road 7 is closed, and 200 is slow for a while. One keeper has missed 6 being cleared."""
    town = Town()
    town.run(40 - town.now)
    give(town, 6, 0.0, 86_400)
    give(town, 7, 0.0, 86_400)
    give(town, 200, 2.5, ENDS_AT - town.now)
    town.kill(next(box for box in town.keepers() if box != "f0"))
    town.run(GRACE_S)
    give(town, 6, None, 0)
    town.run(STOPPED_AT - town.now)
    town.kill(*town.devices)
    return town


def in_force(town, box):
    said = {road: town.ask(box, town.context(road)).outcome.notice for road in (6, 7, 200)}
    return {road: notice.factor for road, notice in said.items() if notice}


def upgraded_town():
    town = stopped_town()
    for box, rows in json.loads(SAMPLE.read_text()).items():
        town.devices[box].shelf = {bytes.fromhex(k): bytes.fromhex(v) for k, v in rows.items()}
    assert b"notice 6" in town.disks()
    return town


def start_all(town, run_s):
    for box in town.all_boxes:
        town.start(box)
    town.run(run_s)


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("cut_off_s", [0.0, 0.004, 0.008, 0.012, 0.02, 0.05, 0.3, 2.5])
def test_they_open_whole_and_end_on_time_though_the_first_start_is_cut_off(cut_off_s):
    town = upgraded_town()
    start_all(town, cut_off_s)
    town.kill(*town.all_boxes)
    start_all(town, GRACE_S)
    assert b"notice " not in town.disks()
    start_all(town, ENDS_AT - 5 - town.now)
    assert all(in_force(town, box) == {7: 0.0, 200: 2.5} for box in town.all_boxes)
    assert town.ask("f0", town.context(7)).node == "ann"
    town.run(ENDS_AT + 2 - town.now)
    assert all(in_force(town, box) == {7: 0.0} for box in town.all_boxes)


def test_a_later_command_replaces_them():
    town = upgraded_town()
    start_all(town, GRACE_S)
    box = town.devices["f1"]
    town.network.call(box, lambda router: router.role.board.noticing.give([7, 200], None, 0.0))
    town.run(3)
    assert in_force(town, "f0") == {}


if __name__ == "__main__":

    def give_as_0_9_0(town, road, factor, lasts_s):
        notice = None if factor is None else RoadNotice(road, factor, 15, 1, "f0")
        noticing = town.devices["f0"].router.role.noticing
        town.network.call(town.devices["f0"], lambda _: noticing.give({road: notice}, lasts_s))
        town.run(2)

    old = stopped_town(give_as_0_9_0)
    disks = {b: {k.hex(): v.hex() for k, v in old.devices[b].shelf.items()} for b in old.all_boxes}
    SAMPLE.write_text(json.dumps(disks) + "\n")
