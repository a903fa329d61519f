"""A box's changes reach their keepers by whatever way its heartbeats do."""

import pytest

from hivewise.routing.greetings import Heartbeat
from tests.deposits.town import ROAD, Town
from tests.sim.town import any_seed


def mesh_of(town, name):
    return town.devices[name].router.role.mesh


def all_but(town, *names):
    return [box for box in town.all_boxes if box not in names]


@any_seed
def test_a_contact_that_carries_one_heartbeat_carries_the_changes_too(seed):
    town = Town(seed=seed)
    town.run(10)
    mend = town.sever(["f5"], all_but(town, "f5"))
    town.publish("f5", {ROAD: 0.95})
    town.run(5)
    mend()
    beats = []
    town.on_sent = lambda by, _, one: by == "f5" and type(one) is Heartbeat and beats.append(one)
    town.run_until(lambda: any(beat.heard_ms < 1000 for beat in beats), 2, step_s=0.001)
    town.run(0.02)
    town.sever(["f5"], all_but(town, "f5"))
    town.run(5)
    assert {town.says(box) for box in town.keepers() if box != "f5"} == {("ann", "expert_lost")}


@pytest.mark.long
def test_a_box_with_one_open_link_among_many_has_its_receipt_before_it_doubts_the_rest():
    town = Town(100)
    town.run(10)
    box, gate = town.others()[:2]
    town.sever([box], all_but(town, box, gate))
    town.run(2)
    town.publish(box, {ROAD: 0.95})
    town.until_receipt(box, within_s=2)


def strangers(town, box):
    """Hubs that it would find only by pinging every one."""
    mesh, linked = mesh_of(town, box), town.devices[box].router.parts.links.all
    far = [one for one in town.all_boxes[10:] if mesh.is_far(mesh_of(town, one).seat)]
    return [one for one in far if one not in linked]


@pytest.mark.long
def test_a_box_that_is_cut_off_again_finds_its_one_way_out_though_it_has_just_built_bridges():
    town, box = Town(140), "f70"
    mesh, heal = mesh_of(town, box), town.partition(box)
    town.run(20)
    heal()
    town.run_until(lambda: sum(mesh.is_far(link.seat) for link in mesh.peers) >= 3, 5)
    town.run(1)
    town.sever([box], all_but(town, box, strangers(town, box)[0]))
    town.publish(box, {ROAD: 0.95})
    town.until_receipt(box)


@pytest.mark.long
def test_answers_from_boxes_that_are_cut_off_too_do_not_put_off_the_search_for_a_way_out():
    town, box, mates = Town(140), "f70", ["f71", "f72", "f73"]
    town.kill(*mates)
    town.run(15)
    gate = strangers(town, box)[-20]
    town.sever([box, *mates], all_but(town, box, gate, *mates))
    town.sever(mates, [gate])
    town.publish(box, {ROAD: 0.95})
    for mate in mates:
        town.run(2)
        town.wipe(mate)
        town.start(mate)
    town.until_receipt(box, within_s=4)
