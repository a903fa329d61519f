"""Keepers answer for phones that are asleep, and those phones owe the network nothing."""

from itertools import pairwise

import pytest

from hivewise.model.aliases import ALIAS_MARK
from hivewise.routing.messages import Deposit
from tests.deposits.town import LEASE_S, ROAD, SPARE, Town


@pytest.mark.parametrize("boxes", [1, 2, 6])
def test_a_keeper_answers_in_a_sleeping_phones_name(boxes):
    town = Town(boxes)
    town.pause("ann", "bob")
    town.run(30)
    asked = town.ask("cat", ROAD)
    outcome = asked.outcome
    assert (asked.node, asked.vouched, outcome.deposited) == ("ann", True, True)
    assert outcome.answer.node.startswith(ALIAS_MARK)
    assert (outcome.age_ms, outcome.consensus.experts) == (LEASE_S * 1000, 2)
    assert asked.visits == asked.path and len(asked.visits) <= 3


def test_a_keeper_vouches_that_nobody_knows_and_offers_another_hour():
    town = Town()
    town.pause("ann")
    outcome = town.ask("cat", town.context(7, hour=9)).outcome
    assert (outcome.reason, outcome.nearby[1].estimate.confidence) == ("unknown", 0.8)
    assert outcome.vouched_by in town.keepers()


def test_keepers_disks_hold_no_riders_name_and_nothing_that_joins_her_zones():
    town = Town(4)
    town.publish("ann", {SPARE: 0.8})
    town.until_receipt("ann")
    assert b"ann" not in town.disks()
    tables = town.devices["f0"].router.role.tables.all.values()
    held = [one for table in tables for one in table.all_held()]
    one, other = [h for h in held if h.record.items[0].estimate.confidence == 0.8]
    assert one.record.node != other.record.node and one.record.seal != other.record.seal
    assert abs(one.until - other.until) > 600
    assert abs(one.record.number - other.record.number) > 600_000


def test_an_idle_phone_speaks_once_a_minute_and_is_sent_nothing_between():
    town, moments = Town(4), []
    town.run(70)
    town.on_sent = lambda by, to, _: moments.append(town.now) if "ann" in (by, to) else None
    town.run(180)
    assert 1 + sum(b - a > 1 for a, b in pairwise(moments)) == 3


@pytest.mark.parametrize("links", ["city", "mobile"])
@pytest.mark.parametrize("cold", [False, True])
def test_a_woken_phones_first_question_is_vouched_for_and_it_deposits_nothing(links, cold):
    town, sent = Town(4, links=links), []
    town.run(60)
    town.ask("bob", ROAD)
    town.run(10)
    town.pause("ann", "bob")
    town.run(70)
    town.on_sent = lambda by, to, message: sent.append(type(message))
    town.start("bob") if cold else town.resume("bob")
    assert town.says("bob") == ("ann", None)
    town.run(5)
    assert Deposit not in sent


def test_a_woken_phone_whose_home_has_died_is_answered_through_another():
    town = Town()
    home = town.ask("cat", ROAD).path[1]
    town.pause("cat", "ann")
    town.kill(home)
    town.run(40)
    town.resume("cat")
    assert town.says() == ("ann", None)


def test_a_deposit_lapses_with_its_lease_unless_its_phone_runs():
    town = Town(4, lease_s=100)
    town.pause("ann")
    town.run(40)
    assert town.says() == ("ann", None)
    town.run(60)
    assert town.says() == ("bob", "expert_lost")  # it was given hers a minute ago
    assert town.status("f0").gauges["records_kept"] == 1
    town.run(130)
    assert town.says() == ("bob", None)


def test_three_riders_outvote_a_lone_surer_sleeper():
    town = Town(4)
    town.publish("bob", {ROAD: 0})
    town.pause("ann")
    for name in "dan", "eve", "fay":
        town.rider(name, {ROAD: 0.4}, seconds=200.0)
    town.settle()
    outcome = town.ask("cat", ROAD).outcome
    assert (outcome.reason, outcome.answer.estimate.seconds) == ("disputed", 200.0)


def test_a_phone_is_at_home_with_a_keeper_of_its_own_roads():
    town = Town(16)
    assert town.ask("bob", ROAD).path[1] in town.keepers()


@pytest.mark.long
def test_among_many_boxes_an_entry_sends_straight_to_the_keeper():
    town = Town(140)
    roads = [town.context(segment) for segment in range(0, 256, 16)]
    assert max(len(town.ask("f139", road).visits) - 1 for road in roads) == 1
