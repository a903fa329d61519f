"""A hub holds a zone that it no longer keeps until the keepers have it."""

from dataclasses import replace
from functools import partial

import pytest
from msgspec import msgpack

from hivewise.lab.sim.story import Story
from hivewise.model.context import SLOTS, context_of
from hivewise.pki.hublist import Contents, HubList
from hivewise.routing.hub.messages import PROTOCOL, Note
from hivewise.routing.messages import Carry
from hivewise.routing.peer import Peer
from hivewise.routing.ring import seating_of
from tests.deposits.operator import LABELS_S, declare_lost, listed_keepers, sign, zone_of
from tests.deposits.town import ROAD, Town
from tests.sim.town import listen

FIGURE = msgpack.encode(0.8)


def disk_of(town, box):
    return town.disks(box)


def park_vans(town, road, count=4):
    """Each has deposited thousands of answers in that road's zone."""
    roads = [one.segment for one in town.network.city.in_zone(zone_of(town, road))]
    for n in range(count):
        town.rider(f"van{n}", {context_of(r, slot): 0.9 for r in roads for slot in range(SLOTS)})
        town.run(3)
        town.until_receipt(f"van{n}", 60)
        town.kill(f"van{n}")


def is_caught_up(town, boxes):
    return not any(town.status(box).gauges["zones_catching_up"] for box in boxes)


def road_that_moves(town, boxes):
    """None of the first four boxes keeps it on a list of so many."""
    later, city = (
        seating_of(HubList(Contents().adding(map(str, range(boxes)), 1))),
        town.network.city,
    )
    for road, zone in city.zone_of.items():
        if all(int(later.names[s]) > 3 for s in later.keepers(city.place_of[zone], later.listed)):
            return Story.context(road)


@pytest.mark.long
def test_a_list_that_doubles_twice_over_slow_links_loses_nothing():
    town = Town(4)
    park_vans(town, road := road_that_moves(town, 16))
    for count in 8, 16:
        town.all_boxes += [town.add_box(f"f{n}").name for n in range(count // 2, count)]
        town.impair(*town.all_boxes, delay_s=0.1)
        town.run(5)
    town.run_until(lambda: is_caught_up(town, town.all_boxes), 120, 1)
    town.impair(*town.all_boxes)
    town.run(10)
    assert town.ask(listed_keepers(town, road)[0], road).outcome.consensus.experts == 4
    assert all(msgpack.encode(0.9) not in disk_of(town, f"f{n}") for n in range(4))


@pytest.mark.parametrize("down", [False, True])
def test_a_retired_box_hands_over_before_it_deletes_even_if_it_was_down(down):
    town = Town(5)
    town.run(10)
    town.pause("ann")
    box, (heir,) = town.keepers()[0], town.others()
    town.kill(*[box] * down)
    town.retire(box, heir)
    if down:
        town.hand_list(box)
        town.start(box)
    town.run_until(lambda: FIGURE not in disk_of(town, box), 20)
    assert FIGURE in disk_of(town, heir) and is_caught_up(town, [heir])
    town.run(5)
    assert town.status(box).role == "leaf"


def test_a_box_that_starts_with_no_seat_deletes_its_tables():
    town = Town(3)
    town.kill("f2")
    town.retire("f2", "f2", switched_off=True)
    town.start("f2")
    town.run(1)
    assert FIGURE not in disk_of(town, "f2")


def test_a_table_that_waits_for_its_keepers_still_loses_what_is_withdrawn():
    town = Town(12)
    town.run(10)
    box, *fellows = listed_keepers(town)
    town.kill(*fellows)
    town.retire(box, box)
    town.run(40)
    assert FIGURE in disk_of(town, box) and "handing over" in town.status(box).warnings[0]
    town.publish("ann", {ROAD: 0})
    town.run(15)
    assert FIGURE not in disk_of(town, box)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.long
def test_a_stand_in_that_shares_no_zone_with_the_keepers_gives_them_an_erase(restarts):
    town = Town(16)
    town.run(70)
    roles = {box: town.devices[box].router.role for box in town.all_boxes}
    seats = {roles[box].mesh.seat for box in town.keepers()}
    far = next(box for box in town.others() if not roles[box].tables.fellows & seats)
    heal = town.partition(far, "ann")
    town.run(5)
    town.publish("ann", {ROAD: 0})
    town.run_until(lambda: town.status(far).gauges["records_kept"], 15)
    town.kill("ann")
    town.run(12)
    if restarts:
        town.start(far)
    heal()
    town.run(10)
    assert {town.says(box)[0] for box in town.keepers()} == {"bob"}


@pytest.mark.long
def test_a_box_that_is_only_refilling_does_not_say_that_disks_are_missing():
    town = Town(2)
    park_vans(town, ROAD, 24)
    town.impair("f1", delay_s=0.2)
    town.wipe("f1")
    town.run(36)
    assert not is_caught_up(town, ["f1"]) and not town.status("f1").warnings


def test_nor_does_one_whose_fellows_have_yet_to_be_upgraded():
    town = Town(3)
    for box in "f0", "f1":
        town.network.wipe(town.devices[box])
        town.network.start(town.devices[box], partial(Peer, protocol=PROTOCOL + 1))
    town.run(45)
    assert not is_caught_up(town, ["f0"]) and not town.status("f0").warnings


def test_an_erase_has_its_receipt_while_half_of_the_boxes_run_0_7_0():
    town = Town(4)
    for box in "f0", "f1":
        town.network.start(town.devices[box], partial(Peer, protocol=1))
    town.run(15)
    said = listen(town)
    town.publish("ann", {ROAD: 0})
    town.until_receipt("ann", 15)
    notes = [msgpack.decode(one.note, type=Note) for _, _, one in said if isinstance(one, Carry)]
    assert {note.protocol for note in notes} == {1}  # that release drops any other


def swap(town, old, new, more=lambda contents: contents):
    def change(contents, number):
        contents = contents.adding(new, number)
        for box in old:
            contents = contents.retiring(box, number)
        return more(contents)

    sign(town, old[0], change)
    for box in new:
        if box not in town.devices:
            number = town.network.authority.current.number
            town.add_box(box, seeds=old)
            town.network.wipe(device := town.devices[box])  # so that it is no newcomer
            device.settings = replace(device.settings, fresh_from=number)
            town.start(box)
        town.hand_list(box)
    town.run(30)


@pytest.mark.parametrize("back", ["", "running", "restarted"])
def test_boxes_that_cannot_be_sure_of_being_new_take_over_from_all_keepers(back):
    town = Town(2)
    town.run(10)
    town.kill("ann", "bob", "cat")
    old, new = ["f0", "f1"], ["f2", "f3"]
    swap(town, old, new, lambda contents: contents.closing(contents.number))
    if back:
        for box in old * (back == "restarted"):
            town.start(box)
        town.run(5)
        old, new = new, old
        swap(town, old, new, lambda contents: contents.closing(contents.number))
    assert town.says(new[0])[0] == "ann" and FIGURE not in disk_of(town, old[0])


@pytest.mark.parametrize("after_s", [None, 0.5, 2, 4])
def test_the_word_of_a_loss_costs_a_zone_that_is_being_handed_over_nothing(after_s):
    def change(contents, number):
        contents = contents.adding(["f2", "f3"], number).retiring("f0", number)
        return contents.retiring("f1", number)

    town = Town(2)
    town.run(10)
    town.kill("ann", "bob", "cat")
    for box in town.all_boxes:
        town.start(box)
        town.run(8)
    sign(town, "f0", change)
    if after_s is None:
        declare_lost(town, "f0")
        town.run(3)
    for box in "f2", "f3":
        town.add_box(box)
    if after_s is not None:
        town.run(after_s)
        declare_lost(town, "f0")
    town.run(30)
    assert town.says("f2")[0] == town.says("f3")[0] == "ann"


@pytest.mark.parametrize("was_cut_off", [False, True])
def test_a_box_stays_whole_while_a_dead_ones_successor_is_listed_and_not_running(was_cut_off):
    """Unless the other was alive, and may have settled the list that it has now lost touch with."""
    town = Town(2)
    town.run(10)
    town.kill("ann", "bob", "cat", *["f1"] * (not was_cut_off))
    town.run(10)
    sign(town, "f0", lambda contents, number: contents.adding(["f2"], number))
    town.run(0.5)
    town.kill("f1")
    town.run(20)
    town.add_box("f2")
    town.run(10)
    town.retire("f1", "f0", switched_off=True)
    town.run(15)
    assert is_caught_up(town, ["f0", "f2"]) != was_cut_off


def test_one_of_two_boxes_misses_no_receipt_while_it_stalls():
    town = Town(2)
    town.run(10)
    town.kill("ann", "bob", "cat")
    town.pause("f0")
    town.wipe("f1")
    town.run(10)
    town.resume("f0")
    town.run(10)
    assert is_caught_up(town, town.all_boxes)


@pytest.mark.long
def test_a_box_is_not_said_to_be_steady_while_it_labels_the_zones_that_it_has_gained():
    town = Town(8)
    town.run(10)
    town.retire(listed_keepers(town)[0], via="f0")
    town.run(30)
    staying = listed_keepers(town)
    gauges = town.status(staying[-1]).gauges
    assert not gauges["steady"] and not gauges["zones_catching_up"]
    town.run(LABELS_S)
    assert all(town.status(box).gauges["steady"] for box in staying)
