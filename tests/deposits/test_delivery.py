"""A change gets to the keepers, and has its receipt, by whatever way is left."""

import pytest
from msgspec.structs import replace

from hivewise.routing.hub.messages import Fetched, Store
from hivewise.routing.messages import CheckIn, Deposit
from hivewise.routing.params import GRACE_S, LAST_RESORT_S
from tests.deposits.town import ROAD, SPARE, Town
from tests.sim.town import any_seed, both_ways, entry_of, larger_city, listen, lose, mesh_of, tell

pytestmark = any_seed
HEAVY_LOSS = {"loss": 0.6, "duplication": 0.3, "reordering": 0.3, "straggle_s": 1.0}


def others_than(town, *boxes):
    return [box for box in town.all_boxes if box not in boxes]


@pytest.mark.parametrize("fellows", ["cut off", "restored"])
def test_a_keeper_that_missed_an_erase_has_it_from_the_phone_after_the_receipt(seed, fellows):
    town = Town(seed=seed)
    town.said_for(10, "ann")
    box, backups = town.keepers()[0], {one: town.backup(one) for one in town.keepers()[1:]}
    heal = town.partition(box)
    town.publish("ann", {ROAD: 0})
    town.until_receipt("ann")
    town.said_for(2 * GRACE_S, "ann")
    if fellows == "cut off":
        town.partition(*others_than(town, box))
    for name, backup in backups.items() if fellows == "restored" else ():
        town.restore(name, backup)
    town.kill(*list(backups)[:1])
    heal()
    town.said_for(GRACE_S * (1 + (fellows == "restored")), "ann")
    assert town.ask(box, ROAD).node == "bob"


def test_a_phone_forgets_an_erased_zone_once_no_keeper_can_serve_it(seed):
    town = Town(3, seed=seed)
    town.publish("ann", {ROAD: 0})
    town.until_receipt("ann")
    town.run(LAST_RESORT_S + GRACE_S)
    assert len(town.devices["ann"].shelf) == 1
    assert not town.devices["ann"].router.parts.depositing.zones


@both_ways
@pytest.mark.parametrize("boxes", [20, pytest.param(100, marks=pytest.mark.long)])
def test_a_phone_is_blocked_from_every_box_but_one_as_it_deposits_there(seed, boxes, deposit_s):
    town = Town(boxes, deposit_s, seed)
    town.run(10)
    known = town.devices["bob"].wire_disk.names.values()
    left = town.random.choice(others_than(town, *known))

    def block(by, to, message):
        if by == "bob" and isinstance(message, Deposit) and to != left:
            town.sever(["bob"], [to])

    town.on_sent = block
    town.publish("bob", {ROAD: 0.95})
    town.run(GRACE_S)
    said = town.said_for(3)
    assert said and ("ann", None) not in said


@pytest.mark.parametrize(("away_s", "within_s"), [(3.5, GRACE_S - 3.5), (4.6, 4)])
def test_a_keeper_that_is_back_for_a_moment_does_not_begin_the_wait_anew(seed, away_s, within_s):
    """It is passed over from 3.75 s on, and the receipt then waits 4 s more."""
    town = Town(seed=seed)
    town.said_for(10, "bob")
    box = next(one for one in town.keepers() if one != entry_of(town, "bob"))
    town.sever(["bob"], [box])
    heal = town.partition(box)
    town.publish("bob", {ROAD: 0.95})
    town.run(away_s)
    deafen(town, box)
    heal()
    town.until_receipt("bob", within_s=within_s)


@pytest.mark.long
def test_an_absent_keeper_is_passed_over_however_many_boxes_are_missing(seed):
    town = Town(27, seed=seed)
    town.said_for(10, "bob")
    entry = entry_of(town, "bob")
    box = next(one for one in town.keepers() if one != entry)
    away = [box, *[one for one in town.others() if one != entry][:8]]
    town.sever(["bob"], away)
    heal = town.partition(*away)
    town.publish("bob", {ROAD: 0.95})
    town.run(5.6)
    deafen(town, box)
    heal()
    town.until_receipt("bob", within_s=3)


def deafen(town, box):
    lose(town, (Store, Fetched), senders=town.all_boxes)
    drops = town.network.drops
    town.network.drops = lambda by, to, *more: drops(by, to, *more) and to.name == box


def test_a_phone_that_moves_stays_for_the_receipt_that_its_old_entry_is_about_to_give(seed):
    town = Town(seed=seed)
    town.said_for(10, "bob")
    entry = entry_of(town, "bob")
    box, home, *_ = [one for one in town.keepers() if one != entry]
    town.sever(["bob"], [box])
    deafen(town, box)
    town.publish("bob", {ROAD: 0.95})
    town.run(4)
    homes = [(mesh_of(town, home).seat, town.devices[home].address)]
    view = town.devices["bob"].router.role.homes.usable()[0].view
    tell(town, entry, "bob", replace(view, homes=homes))
    town.run_until(lambda: entry_of(town, "bob") == home, 1, step_s=0.01)
    town.run(0.6)
    assert entry in town.status("bob").neighbours
    town.until_receipt("bob", within_s=4)


@pytest.mark.long
def test_the_only_whole_keeper_loses_most_packets(seed):
    for draw in range(10 * seed, 10 * seed + 10):
        town = Town(3, seed=draw)
        town.run(10)
        town.sever(["bob"], ["f0"])
        town.impair("f0", **HEAVY_LOSS)
        town.wipe("f1")
        town.wipe("f2")
        town.run_until(lambda town=town: town.status("f1").ready and town.status("f2").ready, 5)
        town.publish("bob", {ROAD: 0.95})
        town.until_receipt("bob")


def test_two_boxes_that_start_out_of_each_others_reach_give_a_receipt(seed):
    town = Town(2, seed=seed)
    town.run(10)
    town.kill("f0", "f1")
    town.cut(["f1"], ["f0"])
    town.start("f0")
    town.start("f1")
    town.run(3)
    town.publish("bob", {ROAD: 0.95})
    town.until_receipt("bob")


@pytest.mark.parametrize("boxes", [8, pytest.param(110, marks=pytest.mark.long)])
def test_an_idle_phone_is_called_to_hear_of_a_box_that_has_moved(seed, boxes):
    town = Town(boxes, seed=seed)
    town.run(40)
    said, search = listen(town), town.devices["ann"].router.role.homes.search
    town.run_until(lambda: any(by == "ann" and type(one) is CheckIn for by, _, one in said), 90, 1)
    town.on_sent, known = None, search.everyone()
    boxes = others_than(town, *town.status("ann").neighbours)
    moved = next(box for box in boxes[::-1] if town.devices[box].address in known)
    town.move(moved)
    town.start(moved)
    town.run(GRACE_S)
    town.sever(["ann"], others_than(town, moved))
    town.publish("ann", {ROAD: 0.99})
    town.run(GRACE_S)
    assert town.ask("f0", ROAD).outcome.answer.estimate.confidence == 0.99


@pytest.mark.parametrize("laggard", ["keeper", "entry"])
def test_a_box_that_lacks_an_edition_holds_up_no_receipt_in_its_new_zones(seed, laggard):
    town, city = Town(3, seed=seed), larger_city()
    town.said_for(10, "bob")
    entry = entry_of(town, "bob")
    box = entry if laggard == "entry" else others_than(town, entry)[0]
    for name in sorted(town.devices.keys() - {box}):
        town.remap(name, city)
    new = town.context(next(s for s, z in city.zone_of.items() if z not in town.network.city.zones))
    town.run(GRACE_S)
    town.publish("bob", {new: 0.9})
    town.until_receipt("bob")
    assert town.says(box) == ("ann", None)
    town.kill("bob")
    town.remap(box, city)
    town.run(GRACE_S + 1)
    assert town.ask(box, new).node == "bob"


def test_restored_boxes_do_not_need_two_thirds_of_a_list_that_they_had_left_behind(seed):
    town = Town(2, seed=seed)
    for name in "f2", "f3":
        town.add_box(name)
    town.said_for(20, "bob")
    backups = {name: town.backup(name) for name in ("f0", "f2", "f3")}
    town.kill("f1", *backups)
    for name, backup in backups.items():
        town.restore(name, backup)
    town.publish("bob", {ROAD: 0.95})
    town.until_receipt("bob")


def test_restored_boxes_know_their_settled_list_with_no_phone_to_remind_them(seed):
    town = Town(2, seed=seed)
    for name in "f2", "f3":
        town.add_box(name)
    town.said_for(20, "bob")
    backups = {name: town.backup(name) for name in ("f0", "f2", "f3")}
    town.kill("ann", "bob", "cat", "f1", *backups)
    for name, backup in backups.items():
        town.restore(name, backup)
    town.publish("f2", {ROAD: 0.95})
    town.until_receipt("f2")


@pytest.mark.parametrize("stand_in", [True, False])
def test_a_sweep_on_a_guess_is_stored_only_if_some_hub_has_been_away(seed, stand_in):
    town = Town(seed=seed)
    town.run(10)
    away = town.others(SPARE)[:stand_in]
    heal = town.partition(*away, "ann")
    town.run(10)
    town.publish("ann", {SPARE: 0.9})
    town.run(10)
    town.kill("ann")
    heal()
    heal = town.partition(*away)
    town.devices["ann"].shelf.clear()
    town.models["ann"].estimates.clear()
    town.start("ann", memory=b"")
    town.run(GRACE_S)
    assert town.status("ann").shared_s is None
    heal()
    town.run(20)
    assert town.says("cat", SPARE)[0] is None
    assert stand_in or town.status("f0").gauges["records_kept"] <= 3


def test_a_record_that_is_under_way_goes_to_the_next_entry_with_its_number(seed):
    town = Town(seed=seed)
    town.said_for(10, "bob")
    town.kill(entry_of(town, "bob"))
    said = listen(town)
    town.publish("bob", {ROAD: 0.95})
    town.until_receipt("bob")
    sent = {(to, one.records[0][0].number) for _, to, one in said if isinstance(one, Deposit)}
    assert len(sent) > 1 and len({number for _, number in sent}) == 1
