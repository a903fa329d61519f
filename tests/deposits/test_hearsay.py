"""A change that a phone told a volunteer reaches the boxes, though that phone never does."""

from collections import Counter
from zlib import crc32

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import GivenModel
from hivewise.routing.greetings import Hello, encode
from hivewise.routing.hub.entry.hearsay import _struck
from hivewise.routing.messages import Deposit, Hearsay, Offered, Record
from hivewise.routing.params import GRACE_S, TRUST_S
from tests.deposits.town import ROAD, SPARE, Town
from tests.sim.town import any_seed, entry_of, listen, tell

pytestmark = any_seed
BESIDE = Town.context(7, hour=17)


@pytest.fixture(autouse=True)
def versions(monkeypatch):
    """As in the real model, an answer's version changes only with its figures."""
    monkeypatch.setattr(GivenModel, "version_of", lambda m, one: crc32(encode(m.estimates[one])))


def without_boxes(seed, fault):
    """Returns the town, and what brings its boxes back."""
    town = Town(3, seed=seed)
    town.phone("relay")
    town.publish("ann", {BESIDE: 0.7, SPARE: 0.6})
    town.run(70)
    if fault == "cut off":
        back = town.partition(*town.all_boxes, "cat")
    else:
        town.kill(*town.all_boxes)
        back = lambda: [town.start(box) for box in town.all_boxes]  # noqa: E731
    town.said_for(20, "ann")
    assert town.status("relay").role == "volunteer"
    return town, back


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("fault", ["cut off", "stopped"])
@pytest.mark.parametrize("confidence", [0, 0.3], ids=["erased", "replaced"])
@pytest.mark.parametrize("for_s", [1, 300])
def test_boxes_that_return_drop_just_what_a_sleeper_changed(seed, fault, confidence, for_s):
    town, back = without_boxes(seed, fault)
    town.publish("ann", {ROAD: confidence})
    town.run(1)
    town.kill("ann")
    town.run(for_s)
    back()
    town.run(GRACE_S)
    for _ in range(2):
        for box in town.all_boxes:
            assert [town.ask(box, one).node for one in (ROAD, BESIDE, SPARE)] == [
                "bob",
                "ann",
                "ann",
            ]
        town.run(5)
        said = listen(town)
        town.kill("relay")
        for box in town.all_boxes:
            town.start(box)
        town.run(GRACE_S)
    town.start("ann")
    town.until_receipt("ann")
    assert town.says(context=BESIDE)[0] == "ann"
    assert not any(isinstance(one, Hearsay) for _, _, one in said)


@pytest.mark.parametrize("tells_versions", [True, False], ids=["now", "as 0.9.0 did"])
def test_an_erased_time_goes_though_new_trips_give_the_same_confidence(seed, tells_versions):
    town, back = without_boxes(seed, "cut off")

    def without_versions(by, to, message):
        for record, _ in message.records if isinstance(message, Hearsay) else ():
            record.offers[:] = [replace(one, version=None) for one in record.offers]

    town.on_sent = None if tells_versions else without_versions
    town.models["ann"].seconds = 120.0
    town.publish("ann", {ROAD: 0.8})
    town.run(1)
    town.kill("ann")
    back()
    town.run(GRACE_S)
    assert {town.ask(box, ROAD).node for box in town.all_boxes} == {"bob"}
    assert town.ask("f0", BESIDE).node == ("ann" if tells_versions else None)


def test_a_keeper_that_missed_the_later_of_two_hearsays_catches_up(seed):
    town = Town(3, seed=seed)
    town.publish("ann", {BESIDE: 0.7, Town.context(7, hour=18): 0.6})
    town.until_receipt("ann")
    town.kill("ann")
    zone, alias = town.network.city.zone_of[7], town.ask("f0", ROAD).outcome.answer.node
    old = town.devices["f0"].router.role.tables.kept(zone).held(alias).record
    offers = [Offered(one.segment, one.slot, 700, version=one.version) for one in old.items]
    for box, later, left in ("f0", 5, offers[1:]), ("f1", 9, []), ("f2", 9, []):
        role = town.devices[box].router.role
        told = Record(zone, alias, old.seal, old.number + later, offers=left)
        role.tables.filing.take(
            role.tables.kept(zone), _struck(old, told), 1000.0, role.tables.checked_by
        )
    town.run(TRUST_S)
    assert town.ask("f0", BESIDE).node is None


def test_hearsay_ends_once_it_is_heeded_and_spares_a_later_deposit(seed):
    town, back = without_boxes(seed, "stopped")
    town.publish("ann", {ROAD: 0})
    town.run(1)
    town.pause("relay")
    town.publish("ann", {ROAD: 0.9})
    back()
    town.until_receipt("ann", 20)
    town.kill("ann")
    said = listen(town)
    town.resume("relay")
    town.run(2 * GRACE_S)
    assert any(isinstance(one, Hearsay) for _, _, one in said)
    said.clear()
    town.run(TRUST_S)
    assert not any(isinstance(one, Hearsay) for _, _, one in said)
    assert town.says() == ("ann", None)


def test_a_relay_that_has_only_seen_an_alias_cannot_strike_its_answers(seed):
    town = Town(3, seed=seed)
    town.phone("relay")
    town.run(5)
    alias, zone = town.ask("relay", ROAD).outcome.answer.node, town.network.city.zone_of[7]
    for seal in b"", bytes(16):
        tell(
            town,
            "relay",
            entry_of(town, "relay"),
            Hearsay([(Record(zone, alias, seal, 1 << 60), 1000)]),
        )
    town.run(2)
    assert town.says() == ("ann", None)


def test_the_offers_that_a_volunteer_was_given_do_not_replace_deposits_at_a_box(seed):
    town, back = without_boxes(seed, "cut off")
    town.publish("ann", {SPARE: 0.65})
    town.run(1)
    town.partition("relay")
    said = listen(town)

    def given():
        sent = [one for by, to, one in said if by == "ann" and to in town.all_boxes]
        return [record for one in sent if isinstance(one, Deposit) for record, _ in one.records]

    back()
    town.run_until(given, GRACE_S, step_s=0.002)
    town.run(GRACE_S)
    assert all(record.items for record in given())


def test_an_answer_that_is_struck_for_a_better_one_still_counts_for_labels(seed):
    town, back = without_boxes(seed, "cut off")
    town.publish("ann", {ROAD: 0.9})
    town.run(1)
    town.kill("ann")
    back()
    town.run(GRACE_S)
    assert town.said_for(3) == {("bob", "expert_lost")}


def with_standbys(seed, links="city"):
    """No box runs, and the weakest standby has stepped up. The strongest are about to start."""
    town, late = Town(3, seed=seed, links=links), [f"standby{n}" for n in range(8)]
    town.phone("relay", capacity=100)
    for name in late:
        town.phone(name)
    town.publish(late[0], {BESIDE: 0.7})
    town.run(70)
    town.kill(*town.all_boxes, *late)
    town.said_for(20, "ann")
    assert town.status("relay").role == "volunteer"
    town.models[late[0]].publish({BESIDE: 0})
    return town, late


def test_a_phone_with_no_home_tells_a_volunteer_that_calls_it(seed):
    town, (dan, *_) = with_standbys(seed, "none")  # a lost packet can cost more than the second
    town.start(dan)
    said = listen(town)
    town.run_until(lambda: any(by == "relay" and to == dan for by, to, _ in said), GRACE_S, 0.01)
    town.run(1)
    town.kill(dan)
    for box in town.all_boxes:
        town.start(box)
    town.run(GRACE_S)
    assert [town.ask(box, BESIDE).node for box in town.all_boxes] == [None] * 3


def test_a_phone_with_a_change_does_not_keep_dialling_standbys_that_are_no_hubs(seed):
    town, (dan, *others) = with_standbys(seed)
    town.kill("relay", "ann", "bob", "cat")
    said = listen(town)
    for name in dan, *others:
        town.start(name)
    town.run(4)
    calls = Counter(to for by, to, one in said if by == dan and isinstance(one, Hello))
    assert 0 < max(calls.values()) <= 3


@pytest.mark.long
@pytest.mark.parametrize("whose", ["ann's", "its own"])
def test_a_change_reaches_the_boxes_though_the_volunteer_that_took_it_never_does(seed, whose):
    town = Town(3, seed=seed)
    relays = [
        town.phone(name, {SPARE: 0.7 if name == "one" else 0}).name for name in ("one", "two")
    ]
    town.run(70)
    back = town.partition(*town.all_boxes, "cat")
    join = town.partition("two", "bob")  # so that both step up
    town.load(["ann", "bob"], [ROAD], 2, 20)
    join()
    town.load(["ann", "bob"], [ROAD], 2, 20)
    assert all(town.status(one).role == "volunteer" for one in relays)
    name, road = ("ann", ROAD) if whose == "ann's" else ("one", SPARE)
    town.publish(name, {road: 0})
    town.run(1)
    town.kill(*{name, entry_of(town, "ann") if name == "ann" else name})
    back()
    town.run(GRACE_S)
    assert name not in {town.ask(box, road).node for box in town.all_boxes}
