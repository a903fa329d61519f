"""A device believes at least as much to be out as keepers hold, and gives figures only to boxes."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from hivewise.lab.sim.story import Story, grid_city
from hivewise.routing import saved
from hivewise.routing.messages import CheckIn, Deposit
from hivewise.routing.peer import Peer
from tests.deposits.operator import put_in_sector
from tests.deposits.town import ROAD, SPARE, Town
from tests.sim.town import listen


def records(story, hub):
    tables = story.devices[hub].router.role.tables.all.values()
    held = [one.record for table in tables for one in table.all_held()]
    return [record for record in held if record.items or record.offers]


def receipts(story, name, within_s=10):
    story.run_until(lambda: story.status(name).shared_s is None, within_s)


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("kind", ["phone", "fog"])
def test_a_restored_device_that_is_asked_live_withdraws_from_far_zones_too(kind):
    story = Story(Peer, city=grid_city(104))  # 2,704 zones
    story.boxes(["f0", "f1"])
    story.add("ann", kind, relay=False, live=True)
    story.settle()
    backup = story.backup("ann")
    story.publish("ann", {story.context(road): 0.8 for road in range(0, 104 * 104, 47)})
    receipts(story, "ann")
    assert records(story, "f0")
    story.models["ann"].estimates.clear()
    story.restore("ann", backup)
    receipts(story, "ann")
    assert not records(story, "f0")


def test_a_phone_that_went_back_to_a_release_with_no_ledger_withdraws_what_it_had_deposited():
    town = Town(1)
    town.kill("ann")
    town.devices["ann"].shelf.clear()
    town.models["ann"].estimates.clear()
    town.start("ann", memory=msgpack.encode({"of": "0.6.0"}))
    town.settle()
    assert town.says()[0] == "bob"


def test_zones_that_a_new_register_lacks_need_no_receipt():
    story = Story(Peer)
    story.fog("f0")
    story.phone("ann", {ROAD: 0.8, story.context(255): 0.8}, relay=False)
    story.settle()
    for name in "f0", "ann":
        story.remap(name, grid_city(8))
    story.publish("ann", {ROAD: 0})
    receipts(story, "ann")
    assert not story.status("ann").gauges["zones_without_receipt"]


def both_ask(story, seconds):
    for _ in range(seconds):
        story.send("ann", ROAD), story.send("cat", ROAD), story.run(1)


def in_an_outage(on_sent=None):
    story = Story(Peer, links="none")
    story.on_sent = on_sent
    story.boxes(boxes := ["f0", "f1"])
    story.phone("relay")
    story.phone("ann", {ROAD: 0.8}, relay=False, seeds=boxes)
    story.phone("cat", relay=False, seeds=boxes)
    story.settle()
    both_ask(story, 8)
    heal = story.partition(*boxes)
    both_ask(story, 40)
    assert story.status("relay").role == "volunteer"
    return story, heal


@pytest.mark.parametrize("back_for_s", [6, 12, 20])
def test_a_second_outage_gets_its_volunteer_as_soon_as_the_first(back_for_s):
    story, heal = in_an_outage()
    heal()
    both_ask(story, back_for_s)
    story.partition("f0", "f1")
    both_ask(story, 15)
    assert story.ask("cat", ROAD, deadline_ms=2000).node == "ann"


def test_a_volunteer_on_a_second_side_is_given_no_figures_and_would_take_none():
    sent = []
    story, _ = in_an_outage(lambda by, to, one: isinstance(one, Deposit) and sent.append((to, one)))
    ann, batch = story.devices["ann"], sent[0][1]
    later = [(replace(record, number=2 * record.number), ms) for record, ms in batch.records]
    batch, link = replace(batch, records=later), ann.router.parts.links.all["relay"]
    assert all(record.items for record, _ in later)
    story.network.call(ann, lambda _: link.send(batch))  # as a phone of 0.7.0 does
    story.run(2)
    assert records(story, "relay") and not any(record.items for record in records(story, "relay"))
    sent.clear()
    story.network.call(ann, lambda router: router.role.homes.carrying.deposit(batch, [link]))
    assert not sent


@pytest.mark.parametrize("seed", [3, 4])
def test_a_phone_looks_for_a_box_at_an_address_where_it_once_met_another(seed):
    town = Town(5, seed=seed, links="none")
    town.said_for(15)
    entry = town.devices["cat"].router.role.homes.sides()[0].link.name
    a, b = [box for box in town.all_boxes[::-1] if box != entry][:2]
    first, second = town.devices[a].address, town.devices[b].address
    town.kill(a, b)
    town.move(a), town.move(b, first), town.move(a, second)
    town.start(a), town.start(b)
    town.said_for(15)
    town.sever([a], [box for box in town.all_boxes if box != a])
    town.publish(a, {SPARE: 0.9})
    town.run(15)
    assert (None, "unknown") not in town.said_for(10, context=SPARE)


@pytest.mark.parametrize("how", ["crashed", "restored"])
def test_an_erase_outbids_a_record_that_only_a_box_with_a_fast_clock_has(how):
    town = Town(3)
    backup = town.backup("ann")
    town.kill("f0")
    town.devices["f0"].wall_ahead_s = 7200
    heal = town.partition("f0", "ann")
    town.start("f0")
    town.publish("ann", {ROAD: 0.9})
    town.run(40)
    assert town.status("ann").shared_s and town.says("f0")[0] == "ann"
    town.kill("ann")
    heal_box = town.partition("f0")
    heal()
    town.models["ann"].publish({ROAD: 0})
    town.start("ann") if how == "crashed" else town.restore("ann", backup)
    town.until_receipt("ann")
    town.kill("ann")
    heal_box()
    town.run(20)
    assert {town.says(box)[0] for box in town.all_boxes} == {"bob"}


def test_a_phone_with_no_sign_of_a_past_costs_keepers_only_the_records_that_it_withdraws():
    town = Town(2)
    before = town.status("f0").gauges["records_kept"]
    town.kill("ann")
    town.devices["ann"].shelf.clear()
    town.models["ann"].estimates.clear()
    town.start("ann", memory=b"")
    town.until_receipt("ann")
    assert (town.says()[0], town.status("f0").gauges["records_kept"]) == ("bob", before)


def test_a_phone_tries_a_missing_box_again_though_its_last_handshake_failed():
    town = Town(5, links="none")
    town.said_for(20)
    linked = town.devices["cat"].router.parts.links.all
    box = next(box for box in town.all_boxes if box not in linked)
    town.devices["cat"].wire._crowd.failed(town.devices[box].address, b"", barred=True)
    town.sever([box], [other for other in town.all_boxes if other != box])
    town.publish(box, {SPARE: 0.9})
    town.run(15)
    assert (None, "unknown") not in town.said_for(10, context=SPARE)


def test_a_phone_with_nothing_to_deposit_checks_in_within_an_edition_s_five_minutes():
    town = Town(1)
    town.run(60)
    said = listen(town)
    town.run(290)
    assert len([one for by, _, one in said if by == "cat" and isinstance(one, CheckIn)]) in (1, 2)


def test_a_phone_carries_a_new_list_between_two_sides_so_that_they_can_give_a_receipt():
    town = Town(4)
    town.sever(["f0", "f1"], ["f2", "f3"])
    town.run(5)
    put_in_sector(town, "f0", ["f0"], "north")
    town.run(12)
    town.publish("ann", {ROAD: 0})
    town.until_receipt("ann")


def test_a_phone_deposits_again_what_its_hub_says_may_be_gone_and_only_once():
    town = Town(1)
    tables, said = town.devices["f0"].router.role.tables, listen(town)
    tables.past.annals.voided_at = int(town.devices["f0"].agenda.now + tables.clock.ahead_s)
    for _ in range(2):
        town.run(5)
        town.start("ann")
    town.run(130)
    assert [by for by, _, one in said if isinstance(one, Deposit)] == ["ann", "bob"]


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("boxes", [2, 40])
@pytest.mark.parametrize("round_trip_s", [0.6, 1.0])
def test_a_phone_on_a_very_slow_link_can_still_erase(round_trip_s, boxes):
    town = Town(boxes)
    town.kill("ann")
    town.impair("ann", delay_s=round_trip_s / 2)
    town.models["ann"].publish({ROAD: 0})
    town.start("ann")
    town.until_receipt("ann", 15)


def test_a_phone_whose_certificate_has_a_new_signer_owes_all_its_deposits_again():
    town = Town(1)
    ann, said = town.devices["ann"], listen(town)
    ann.router.parts.host.signer = lambda: b"the next service"
    town.network.call(ann, lambda router: router.published(()))
    assert town.status("ann").shared_s
    town.until_receipt("ann")
    assert any(isinstance(one, Deposit) and one.records[0][0].items for _, _, one in said)


@pytest.mark.parametrize("is_highest", [True, False])
def test_an_image_that_is_rolled_back_uses_no_number_twice_though_the_clock_is_behind(is_highest):
    town = Town(1)
    town.devices["f0"].router.role.tables.clock.ahead_s -= 9000
    town.start("ann")  # so that she hears of that
    town.run(5)
    image = dict(town.devices["ann"].shelf)
    for key in [key for key in image if key.startswith(saved.OWN) and key != saved.OWN]:
        row = msgpack.decode(image[key], type=saved.Sent)
        image[key] = msgpack.encode(replace(row, is_highest=is_highest))
    town.publish("ann", {ROAD: 0.9})
    town.until_receipt("ann")
    town.kill("ann")
    town.devices["ann"].shelf = image
    town.models["ann"].publish({ROAD: 0})
    town.start("ann")
    town.until_receipt("ann")
    assert town.says("f0")[0] == "bob"
