"""When every box dies among many willing phones, standbys step up and serve the others."""

from functools import partial

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import Story, grid_city
from hivewise.lab.sim.wire import SimWire
from hivewise.links.handshake import Kind
from hivewise.model.citymap import CityMap
from hivewise.model.revising import revise
from hivewise.routing.params import ENOUGH_HUBS, GRACE_S
from hivewise.routing.peer import Peer
from hivewise.routing.rosters import roster_of
from tests.sim.town import any_seed, named, road, survey

pytestmark = any_seed
*FEWER_ROADS, LAST_ROAD = grid_city().segments.values()
any_map = pytest.mark.parametrize(
    "built", [partial(revise, grid_city()), CityMap], ids=["an edition", "a foreign map"]
)


def boxes_lost(seed, phones):
    story = Story(Peer, seed=seed)
    story.boxes(f"f{n}" for n in range(16))
    for n in range(phones):
        story.phone(f"p{n}", {road(f"p{n}"): 0.8})
    story.settle()
    survey(story)
    story.kill(*named(story, "f"))
    return story


def volunteers(story):
    return [name for name in named(story, "p") if story.status(name).role == "volunteer"]


def standbys_of(device):
    return roster_of(device.router.role.memory().roster).standbys


def allow_relay(story, names, allowed):
    for name in names:
        story.network.call(story.devices[name], lambda router: router.allow_relay(allowed))


@pytest.mark.long
def test_standbys_take_turns_to_step_up(seed):
    story, most = boxes_lost(seed, phones=150), 0
    for _ in range(20):
        answered = survey(story, questions=60)
        most = max(most, len(volunteers(story)))
    assert most <= ENOUGH_HUBS + 2
    assert answered > 0.9


def test_a_standby_that_answers_but_will_not_step_up_holds_the_others_up_only_for_a_while(seed):
    story = boxes_lost(seed, phones=24)
    standbys = standbys_of(story.devices["p0"])
    assert len(standbys) > 4
    strongest = [name for name, device in story.devices.items() if device.address in standbys[-4:]]
    allow_relay(story, strongest, False)
    survey(story, questions=round(100 * (GRACE_S + 3)))
    assert volunteers(story)


def test_phones_that_were_lately_unwilling_do_not_take_each_other_for_busy_hubs(seed):
    story = Story(Peer, seed=seed)
    story.fog("box")
    for n in range(8):
        story.phone(f"p{n}", {road(f"p{n}"): 0.8}, seeds=["box"])
    story.settle()
    survey(story, questions=500)
    allow_relay(story, named(story, "p"), False)
    survey(story, questions=300)
    story.kill("box")
    allow_relay(story, named(story, "p"), True)
    assert not volunteers(story)
    survey(story, questions=round(100 * 3 * GRACE_S))
    assert survey(story) > 0.9


def test_phones_hear_of_a_standby_that_came_after_their_advice(seed):
    story = Story(Peer, seed=seed)
    story.boxes(f"f{n}" for n in range(16))
    story.phone("p0", {road("p0"): 0.8}, dialable=False)
    story.settle()
    story.phone("p1", {road("p1"): 0.8})
    story.run(60 + GRACE_S)
    story.kill(*named(story, "f"))
    survey(story, questions=round(100 * 2 * GRACE_S))
    assert volunteers(story) == ["p1"]
    assert survey(story) > 0.9


def test_a_phone_that_stepped_up_finds_boxes_that_are_not_its_seeds(seed):
    story = Story(Peer, seed=seed)
    story.boxes(f"f{n}" for n in range(16))
    story.phone("p0", {road("p0"): 0.8})
    story.phone("rider", {road("p1"): 0.8}, dialable=False)
    story.settle()
    story.partition(*(far := named(story, "f")[:8]))
    story.run(GRACE_S)
    heal = story.partition("p0", "rider")
    story.ask("rider", road("p0"))
    survey(story, questions=round(100 * 2 * GRACE_S))
    assert volunteers(story) == ["p0"]
    heal()
    story.run(GRACE_S)
    assert story.ask(f"f{len(far)}", road("p0")).node == "p0"


@pytest.mark.parametrize(
    ("boxes", "count", "while_cut_off", "cut_s"),
    [
        (16, 1, False, 20),
        (16, 1, True, 20),
        (16, 1, False, 50),
        (16, 3, False, 50),
        (1, 3, False, 50),
    ],
)
@pytest.mark.sweep(quick_every=5)
def test_standbys_with_another_map_cost_no_labels_after_a_cut(
    seed, boxes, count, while_cut_off, cut_s
):
    story, relays = Story(Peer, seed=seed), [f"r{n}" for n in range(count)]
    fewer_roads = revise(grid_city(), FEWER_ROADS)
    story.boxes(f"f{n}" for n in range(boxes))
    for name in relays:
        story.phone(name, {}, city=fewer_roads if boxes == 1 else None)
    story.phone("rider", {road("p1"): 0.8, road("p2"): 0.5}, dialable=False)
    story.settle()
    story.run(60 + GRACE_S)
    for device in map(story.devices.get, relays if boxes > 1 else ()):
        assert device.address in standbys_of(device)
    for name in () if while_cut_off else relays:
        story.remap(name, fewer_roads)
        story.run(3)
    heal = story.partition(*relays)
    for name in relays if while_cut_off else ():
        story.remap(name, fewer_roads)
    story.publish(relays[-1], {road("p2"): 0.9})
    story.load(relays, [road("p1")], 10, cut_s)
    assert story.ask(relays[0], road("p2")).node == relays[-1]
    heal()
    story.run(GRACE_S)
    assert story.ask("rider", road("p2")).node == relays[-1]
    story.run(GRACE_S)
    assert {story.status(name).role for name in relays} == {"leaf"}
    assert story.ask("rider", road("p1")).vouched


def vouched_after_cuts_of_relays_with_two_other_maps(seed, cut_s):
    story, relays = Story(Peer, seed=seed), [f"r{n}" for n in range(4)]
    maps = CityMap(FEWER_ROADS), CityMap([*FEWER_ROADS, replace(LAST_ROAD, free_flow_s=22.0)])
    story.boxes(f"f{n}" for n in range(3))
    story.phone("rider", {road("p1"): 0.8}, dialable=False)
    story.settle()
    for n, name in enumerate(relays):
        story.phone(name, {road("p2"): 0.5}, city=maps[n % 2])
    for _ in range(3):
        story.load(relays, [road("p1")], 4, 4 * GRACE_S)
        heals = [story.partition(name) for name in relays]
        story.load(relays, [road("p1")], 4, cut_s)
        for heal in heals:
            heal()
        story.run(2 * GRACE_S)
        yield story.ask("rider", road("p1")).vouched


@pytest.mark.long
@pytest.mark.parametrize("cut_s", [20, 50])
def test_standbys_with_two_other_maps_cost_no_labels_after_cuts(seed, cut_s):
    assert all(vouched_after_cuts_of_relays_with_two_other_maps(seed, cut_s))


def among_volunteers_with_an_old_map(seed, old):
    """The relay has stepped up with its own map. It cannot yet reach the boxes."""
    story = Story(Peer, seed=seed)
    story.boxes(["f0", "f1"])
    story.phone("relay", {road("p2"): 0.5})
    for n in range(7):
        story.phone(f"v{n}")
    story.phone("rider", {road("p1"): 0.8}, dialable=False)
    story.settle()
    story.load(["relay"], [road("p1")], 2, 4 * GRACE_S)
    heal, to_boxes = story.partition("relay"), story.sever(["relay"], ["f0", "f1"])
    story.remap("relay", old)
    story.load(["relay"], [road("p1")], 2, 2 * GRACE_S)
    story.network.call(story.devices["relay"], lambda router: router._step_up())
    assert story.status("relay").role == "volunteer"
    heal()
    return story, to_boxes


@any_map
def test_a_standby_with_an_old_map_that_reaches_only_volunteers_is_not_passed_over(seed, built):
    story, _ = among_volunteers_with_an_old_map(seed, built(FEWER_ROADS))
    story.publish("rider", {road("p2"): 0.2})
    if built is CityMap:  # a real node fetches the boxes' map over its first link
        story.run_until(lambda: story.status("relay").gauges["other_maps"], GRACE_S)
        story.remap("relay", None)
    story.run(2 * GRACE_S)
    asked = story.load(named(story, "v"), [road("p2")], 4, 5)
    assert {one.node for one in asked} == {"relay"}


def vouched_after_a_standby_met_volunteers_first(seed):
    story, to_boxes = among_volunteers_with_an_old_map(seed, CityMap(FEWER_ROADS))
    story.run(2)
    to_boxes()
    story.run(2 * GRACE_S)
    assert story.status("relay").role == "leaf"
    return story.ask("rider", road("p1")).vouched


def test_a_standby_that_takes_its_old_map_for_the_boxes_joins_no_volunteer(seed):
    seeds = range(seed, seed + 5)  # luck spares about one in five
    assert all(map(vouched_after_a_standby_met_volunteers_first, seeds))


def experts_found_beside_a_foreign_volunteer(seed):
    story, _ = among_volunteers_with_an_old_map(seed, CityMap(FEWER_ROADS))
    story.kill("f0", "f1")
    story.publish("v0", {road("p3"): 0.9})
    story.load(named(story, "v"), [road("p3")], 7, 2 * GRACE_S)
    return {story.ask(name, road("p3")).node for name in named(story, "v")}


@pytest.mark.long
def test_phones_that_lose_their_boxes_do_not_settle_for_a_foreign_volunteer(seed):
    """It answers none of their questions, so one of them must step up."""
    for one in range(seed, seed + 3):  # luck spares about one in five
        assert experts_found_beside_a_foreign_volunteer(one) == {"v0"}


@pytest.mark.long
@pytest.mark.source
@pytest.mark.parametrize("is_heard", [True, False], ids=["volunteers too", "only riders"])
def test_those_with_tickets_do_not_queue_behind_a_crowd_after_an_outage(
    seed, is_heard, monkeypatch
):
    story = Story(Peer, seed=seed)
    story.boxes(f"f{n}" for n in range(16))
    for n in range(24):
        story.phone(f"p{n}", {road(f"p{n}"): 0.8})
    story.settle()
    survey(story)
    heal, greet = story.partition(*named(story, "p")), SimWire._greet
    survey(story, questions=round(100 * 1.5 * GRACE_S))
    hubs = volunteers(story)
    riders = [name for name in named(story, "p") if name not in hubs]
    assert hubs
    for name in riders:
        story.publish(name, {road(name): 0.9})
    story.run(2)
    for name in hubs:  # each keeps a ticket only for the box that it pings last
        tickets = story.devices[name].wire_disk.tickets
        boxes = sorted(tickets.keys() & {story.devices[box].address for box in named(story, "f")})
        for address in boxes[:-1]:
            del tickets[address]

    def greet_in_a_crowd(wire, flight, their_id, source, proven):
        if wire.station.kind == "fog":
            wire._send_flight(source, their_id, Kind.BUSY, 30.0)
        else:
            greet(wire, flight, their_id, source, proven)

    monkeypatch.setattr(SimWire, "_greet", greet_in_a_crowd)
    heal()
    if not is_heard:
        story.sever(hubs, named(story, "f"))
    story.run(GRACE_S)
    assert not [name for name in riders if story.status(name).shared_s is not None]
    assert not (is_heard and volunteers(story))
