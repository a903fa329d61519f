"""Among many boxes, one dials another when it first needs it, and forgets the link when idle.

A story fails by itself at any second visit.
"""

import pytest

from hivewise.model.context import SLOT_BITS
from hivewise.routing.hub.membership import on_demand
from hivewise.routing.hub.messages import Passed
from hivewise.routing.messages import Ping, Route
from hivewise.routing.rpc.pressure import STRAINED
from tests.deposits.town import Town
from tests.sim.town import entry_of, listen, members_of, mesh_of

pytestmark = pytest.mark.long


@pytest.fixture(scope="module")
def town():
    town = Town(130)
    town.roads = [town.context(segment) for segment in range(0, 256, 2)]
    town.publish("ann", dict.fromkeys(town.roads, 0.8))
    town.until_receipt("ann")
    return town


def links_of(town, box):
    return town.devices[box].router.parts.links.all


def stranger(town, boxes=None, roads=None):
    """A box, a road and its keepers, to none of which that box has a link."""
    for box in boxes or town.all_boxes:
        for road in roads or town.roads:
            keepers = town.keepers(road)
            if len(keepers) == 8 and {box, *links_of(town, box)}.isdisjoint(keepers):
                return box, road, keepers
    raise AssertionError("every box has a link to a keeper of every road")


def first_choice(town, box, road):
    hub, zone = town.devices[box].router.role, town.network.city.zone_of[road >> SLOT_BITS]
    return members_of(town, box).seating.names[hub._ways.reserved(zone, hub.mesh.seat)]


def test_a_first_question_goes_straight_to_a_keeper_and_the_dial_is_its_only_ping(town):
    box, road, keepers = stranger(town)
    said = listen(town)
    asked = town.ask(box, road)
    assert asked.vouched and asked.node == "ann" and asked.wait_s < 0.04
    assert asked.visits == [box, first_choice(town, box, road)]
    assert len(links_of(town, box).keys() & keepers) == 1
    assert not any(isinstance(one, Ping) for *_, one in said)


def test_a_question_follows_its_links_greeting_though_both_leave_in_one_turn(town):
    box, road, _ = stranger(town, town.all_boxes[30:])
    town.devices[box].wire_disk.tickets.clear()
    town.set_speed(box, speed=1.0)
    said = listen(town)
    asked = town.send(box, road)
    town.run(0.022)
    town.pause(box)  # so that it reads the handshake's end and the keeper's greeting together
    town.run(0.01)
    town.resume(box)
    town.run(0.4)
    assert asked.vouched and sum(isinstance(one, Passed) for *_, one in said) == 1


def test_the_legs_of_a_route_wait_for_one_dial_and_go_together(town):
    town.ask("cat", town.roads[0])
    entry = town.devices[entry_of(town, "cat")]
    for link in [link for link in links_of(town, entry.name).values() if link.on_demand]:
        town.network.call(entry, lambda router, link=link: router.parts.links.close(link))
    town.run(0.01)
    box, road, _ = stranger(town, [entry.name])
    said = listen(town)
    legs = town.send_route("cat", [road] * 10)
    town.run(0.4)
    assert all(leg.vouched and leg.node == "ann" for leg in legs)
    passed_on = [type(one) for by, _, one in said if by == box]
    assert passed_on.count(Route) == 1 and passed_on.count(Passed) <= 1  # the first may go alone


def test_a_box_that_is_blocked_from_every_keeper_answers_in_time_by_a_detour(town):
    box, road, keepers = stranger(town)
    mend = town.sever([box], keepers)
    asked = town.load([box], [road], 2, 12)
    mend()
    assert all(one.vouched and one.node == "ann" for one in asked)
    assert max(one.wait_s for one in asked[1:]) < 0.1  # only the first waits for the dials
    town.run(10)
    assert len(town.ask(box, road).visits) == 2


def test_no_question_is_sent_on_a_quiet_link_to_a_keeper_that_has_restarted(town):
    box, road, _ = stranger(town)
    keeper = town.ask(box, road).visits[1]
    town.run(2)
    town.start(keeper)
    said = listen(town)
    asked = town.ask(box, road)
    assert asked.vouched and asked.node == "ann" and keeper not in asked.visits
    assert not [one for by, to, one in said if (by, to) == (box, keeper) and type(one) is Passed]


def test_a_keeper_that_has_just_died_costs_a_question_only_another_dial(town):
    box, road, _ = stranger(town, town.all_boxes[::-1])
    town.kill(dead := first_choice(town, box, road))
    asked = town.ask(box, road)
    town.start(dead)
    assert asked.vouched and asked.node == "ann" and asked.wait_s < 0.1


def test_a_box_whose_dials_are_all_slow_soon_makes_only_one_for_a_question(town):
    box, *_ = stranger(town, town.all_boxes[60:])
    town.impair(box, delay_s=0.01)
    dials, unasked = [], list(town.roads)
    for _ in range(3):
        _, road, keepers = stranger(town, [box], unasked)
        unasked.remove(road)  # the box would repeat its reply, and dial nobody
        assert town.ask(box, road).node == "ann"
        town.run(0.5)
        dials.append(len(links_of(town, box).keys() & keepers))
        for link in [links_of(town, box)[one] for one in keepers if one in links_of(town, box)]:
            town.network.call(town.devices[box], lambda it, link=link: it.parts.links.close(link))
        town.run(0.1)
        town.devices[box].wire_disk.tickets.clear()
    town.impair(box, delay_s=0.0)
    assert dials[0] > 1 and dials[1:] == [1, 1]


def test_idle_links_are_forgotten_at_both_ends(town, monkeypatch):
    box, road, _ = stranger(town)
    keeper = town.ask(box, road).visits[1]
    monkeypatch.setattr(on_demand, "KEPT_S", 5.0)
    town.run(4)
    assert keeper in links_of(town, box) and box in links_of(town, keeper)
    town.run(5)
    assert keeper not in links_of(town, box) and box not in links_of(town, keeper)


def test_after_a_new_list_every_neighbour_has_heartbeats_and_no_other_link_does(town):
    town.load(town.all_boxes, town.roads, 200, 2)
    town.add_box("f130")
    town.run(8)
    for box in town.all_boxes:
        mesh = mesh_of(town, box)
        assert mesh.directory.seating.count == 131 and mesh.linking.complete
        assert not any(link.on_demand for link in [*mesh.peers, *mesh.linking.by_seat.values()])


@pytest.mark.parametrize("is_strained", [False, True])
def test_a_strained_box_keeps_its_link_to_a_hub_that_it_misses(town, is_strained):
    box, road, _ = stranger(town)
    keeper = town.ask(box, road).visits[1]
    mesh, far = mesh_of(town, box), town.devices[box].router.role._far
    present, seat = mesh.present, mesh_of(town, keeper).seat

    def miss(_):
        mesh.present, mesh.load = present & ~(1 << seat), STRAINED * is_strained
        far.lost(1 << seat)
        mesh.present = present

    town.network.call(town.devices[box], miss)
    town.run(1)
    assert (keeper in links_of(town, box)) == is_strained


@pytest.mark.parametrize(("dial_s", "stays"), [(0.025, False), (0.12, True)])
def test_a_keeper_that_has_labelled_is_left_for_a_dial_only_if_dials_are_quick(town, dial_s, stays):
    box, road, _ = stranger(town)
    seat, ways = (
        mesh_of(town, town.ask(box, road).visits[1]).seat,
        town.devices[box].router.role._ways,
    )
    ways.far._slowest_s = dial_s
    ways.link_to(seat).unsure_at = town.devices[box].agenda.now
    assert (ways.keepers_for(town.network.city.zone_of[road >> SLOT_BITS], [])[0] == seat) == stays
