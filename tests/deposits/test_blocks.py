"""A box's changes reach their keepers by whatever way its heartbeats do."""

import pytest

from hivewise.routing.greetings import Heartbeat
from hivewise.routing.hub.messages import Fetched, Store
from hivewise.routing.params import GRACE_S
from tests.deposits.town import ROAD, Town
from tests.sim.town import any_seed, entry_of, lose


def members_of(town, name):
    return town.devices[name].router.role._members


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


@any_seed
@pytest.mark.long
@pytest.mark.parametrize("every_s", [1.4, 2])
@pytest.mark.parametrize("segment", [7, 200])
def test_gaps_in_a_block_hide_no_offer_of_a_box_with_many_changes(seed, every_s, segment):
    for draw in range(10 * seed, 10 * seed + 10):
        assert not missing_labels_behind_a_block_with_gaps(draw, every_s, Town.context(segment))


def missing_labels_behind_a_block_with_gaps(seed, every_s, road):
    """The block lifts for just as long as one heartbeat takes."""
    town, others = Town(seed=seed, links="none"), [f"f{n}" for n in range(5)]
    town.publish("ann", {road: 0.8})
    town.impair("f5", delay_s=0.02)
    town.said_for(10)
    mend = town.sever(["f5"], others)
    changes = {town.context(segment, hour): 0.5 for segment in range(256) for hour in range(8)}
    town.publish("f5", changes | {road: 0.95})
    due_s, asked, beats = town.now + GRACE_S, [], []
    town.on_sent = lambda by, _, one: by == "f5" and type(one) is Heartbeat and beats.append(one)
    while town.now < due_s + 4:
        asked += town.load(["cat"], [road], 4, every_s - 0.4)
        mend()
        beats.clear()
        town.run_until(lambda: any(beat.heard_ms < 1000 for beat in beats), 5, step_s=0.005)
        town.run(0.025)
        mend = town.sever(["f5"], others)
    assert any(one.node for one in asked)
    return sum(one.asked_s > due_s and one.vouched and one.node == "ann" for one in asked)


@any_seed
def test_a_moment_of_contact_does_not_end_a_phones_search_for_the_keeper_that_lacks_its_erase(seed):
    town = Town(seed=seed)
    town.run(40)
    box = next(one for one in town.keepers() if one != entry_of(town, "ann"))
    lose(town, (Store, Fetched), senders=town.all_boxes)
    drops = town.network.drops
    town.network.drops = lambda by, to, *more: drops(by, to, *more) and to.name == box
    mend = town.sever([box], all_but(town, box))
    town.run(7)
    unblock = town.sever(["ann"], [box])
    town.publish("ann", {ROAD: 0})
    town.until_receipt("ann", within_s=1)
    mend()
    town.run_until(lambda: not town.devices["ann"].router.role.homes.absent(), 3)
    unblock()
    town.sever([box], all_but(town, box))
    town.run(7)
    assert town.ask(box, ROAD).node == "bob"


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
    members = members_of(town, box)
    seats = {one: members.seating.seat_of[one] for one in town.all_boxes[10:]}
    return [
        one for one, seat in seats.items() if members.is_far(seat) and not members.link_to(seat)
    ]


@pytest.mark.long
def test_a_box_that_is_cut_off_again_finds_its_one_way_out_though_it_has_just_built_bridges():
    town, box = Town(140), "f70"
    members, gate = members_of(town, box), strangers(town, box)[0]
    heal, open_gate = town.partition(box), town.sever([box], [gate])
    town.move(box)  # so that no other can find it
    town.run(20)
    heal()
    town.run(2)
    assert sum(link.session.dialled and members.is_far(link.seat) for link in members.peers) == 3
    open_gate()
    town.sever([box], all_but(town, box, gate))
    town.publish(box, {ROAD: 0.95})
    town.until_receipt(box)


@pytest.mark.long
def test_answers_from_boxes_that_are_cut_off_too_do_not_put_off_the_search_for_a_way_out():
    town, box, mates = Town(200), "f70", ["f71", "f72", "f73"]
    town.kill(*mates)
    town.run(15)
    far, tried = strangers(town, box), set()

    def crosses(by, to, *_):
        tried.update([to.name] if by.name == box else [])
        return (by.name in (box, *mates)) != (to.name in (box, *mates))

    town.network.drops = crosses
    town.run(2)
    for mate in mates:
        town.wipe(mate)
        town.start(mate)
        town.run(1.6)
    assert set(far) <= tried


@any_seed
def test_a_phone_tells_a_keeper_that_is_passed_over_of_a_change_that_has_its_receipt(seed):
    town = Town(seed=seed)
    town.run(10)
    entry = entry_of(town, "ann")
    fitful = next(box for box in town.keepers() if box != entry)
    lose(town, (Store, Fetched), senders=all_but(town, fitful))
    drops, deaf = town.network.drops, town.devices[fitful]
    town.network.drops = lambda sender, to, *more: drops(sender) and to is deaf
    town.publish(entry, {ROAD: 0.1})
    town.until_receipt(entry)  # so it is already passing that keeper over
    town.publish("ann", {ROAD: 0})
    town.until_receipt("ann", 1)
    town.run(1)
    town.pause("ann")
    town.run(GRACE_S)
    assert town.says(fitful)[0] != "ann"


@any_seed
def test_a_box_that_no_phone_has_heard_of_finds_the_volunteers_of_its_side(seed):
    town = Town(2, seed=seed)
    for n in range(6):
        town.said_for(1, town.phone(f"van{n}").name)
    town.said_for(10, "ann")
    heal = town.partition("f1", town.add_box("f2", seeds=["f1"]).name)
    town.run(20)
    assert town.says("f2")[0] == "ann"
    town.kill("f0")
    town.publish("ann", {ROAD: 0})
    town.run(15)
    town.kill("f1")
    town.run(4)
    heal()
    town.run(GRACE_S)
    assert town.says("f2")[0] != "ann"
