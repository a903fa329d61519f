"""Boxes, and phones that do not deposit, are asked. They stand in one ranking with deposits."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from tests.deposits.town import REPEAT_S, ROAD, Town
from tests.sim.town import any_seed


@pytest.mark.parametrize("settings", [{"live": True}, {"lease_s": 0}, {"boxes": 0}])
def test_a_live_phone_is_asked_and_its_answer_repeated_for_a_second(settings):
    town = Town(**settings)
    town.run(20)
    first, second = town.ask("cat", ROAD), town.ask("cat", ROAD)
    assert (first.node, first.vouched, first.outcome.deposited) == ("ann", True, False)
    assert (first.path[-1], first.outcome.age_ms) == ("ann", 0) and "ann" in first.visits
    assert "ann" not in second.visits and 0 < second.outcome.age_ms < 1000
    assert second.outcome.consensus.experts == 2
    town.run(1)
    assert "ann" in town.ask("cat", ROAD).visits


def test_a_box_and_a_sleeper_win_in_turn_by_confidence():
    town = Town()
    box = town.others()[0]
    town.pause("ann")
    for confidence, winner in (0.95, box), (0.6, "ann"):
        town.publish(box, {ROAD: confidence})
        town.until_receipt(box)
        at_once = town.ask(town.keepers()[0], ROAD)
        town.run(REPEAT_S)
        for asked in at_once, town.ask("cat", ROAD):
            assert (asked.node, asked.vouched, asked.outcome.consensus.experts) == (winner, True, 3)


def test_a_live_phone_that_sleeps_is_missed_until_it_wakes():
    town = Town(live=True)
    town.pause("ann")
    assert town.said_for(1) == {("bob", "timeout")}
    assert town.said_for(20) == {("bob", "expert_lost")}
    town.resume("ann")
    town.said_for(5)
    assert town.says() == ("ann", None)


def test_a_live_expert_that_asks_is_not_asked_again():
    town = Town(live=True)
    asked = town.ask("ann", ROAD)
    assert (asked.node, asked.vouched, asked.outcome.consensus.experts) == ("ann", True, 2)


@pytest.mark.parametrize("hop_limit", range(4))
def test_a_short_hop_limit_is_kept_and_named(hop_limit):
    town = Town(16, live=True)
    asked = town.ask("cat", ROAD, hop_limit=hop_limit)
    assert (asked.node, asked.outcome.reason) in {
        ("ann", None), ("bob", "hop_limit"), (None, "hop_limit"),
    }  # fmt: skip


def test_a_willing_phone_serves_a_side_with_no_box_and_holds_no_figures():
    town = Town(4)
    town.phone("van")
    town.rider("dan")
    town.settle()
    town.said_for(12, asker="bob")
    town.said_for(3)
    heal = town.partition("van", "bob", "cat")
    town.said_for(12)
    asked = town.ask("cat", ROAD)
    assert (asked.path, asked.degraded) == (["cat", "van", "bob"], True)
    heal()
    town.run_until(lambda: town.status("van").role == "leaf", 15)
    town.until_receipt("bob")
    town.run(5)
    town.pause("bob")
    assert town.ask("cat", ROAD).outcome.consensus.experts == 2
    assert town.said_for(10, asker="dan") == {("ann", None)}


def test_a_phone_that_falls_asleep_beside_a_volunteer_keeps_its_deposit():
    town = Town(4)
    town.phone("van")
    town.settle()
    town.said_for(12, asker="ann")
    heal = town.partition("van", "ann")
    town.said_for(12, asker="ann")
    assert town.status("van").gauges["records_kept"] == 1
    town.pause("ann")
    heal()
    town.run_until(lambda: town.status("van").role == "leaf", 15)
    assert town.says() == ("ann", None)


@pytest.mark.parametrize("freezes", [False, True])
def test_an_entry_that_is_a_live_phone_s_only_home_asks_it_for_the_keeper(freezes):
    town = Town(8, lease_s=0)
    home = town.others()[0]
    town.sever(["ann"], [box for box in town.all_boxes if box != home])
    town.run(30)
    if freezes:
        town.pause("ann")
    asked = town.ask(home, ROAD)
    assert (asked.node, asked.degraded) == ("bob" if freezes else "ann", True)


@pytest.mark.sweep(quick_every=5)
@any_seed
@pytest.mark.parametrize("expert", ["a box", "a phone"])
@pytest.mark.parametrize("hop_limit", [8, 3])
def test_the_only_box_that_joins_keepers_to_an_expert_asks_it_for_them(seed, expert, hop_limit):
    town = Town(12, lease_s=0, seed=seed, links="none")
    keepers, (bridge, entry, box, *rest) = town.keepers(), town.others()
    town.publish(keepers[0], {ROAD: 0.3})
    town.publish(box, {ROAD: 0.95 if expert == "a box" else 0})
    town.sever(keepers, [entry, box, *rest, "ann", "bob", "cat"])
    town.sever([bridge, entry], ["ann", "bob"])
    town.run(60)
    asked = town.ask(entry, ROAD, hop_limit=hop_limit)
    assert asked.path[:2] == [entry, bridge]
    assert (asked.node == "ann") == (expert == "a phone" and hop_limit > 3)
    assert (asked.node == box) == (expert == "a box")
    assert asked.degraded or asked.node is None


def test_a_box_that_missed_an_ask_is_waited_for_as_soon_as_it_is_heard_again():
    town = Town(8, links="none")
    box, keeper = town.others()[0], town.keepers()[0]
    town.publish(box, {ROAD: 0.95})
    town.until_receipt(box)
    town.pause(box)
    assert town.says(keeper) == ("ann", "timeout")
    town.run(0.3)
    town.resume(box)
    town.run(0.1)
    assert town.says(keeper) == (box, None)


def test_where_there_is_no_box_a_stronger_phone_relieves_a_listed_one():
    story = Story(Peer, links="none")
    story.phone("weak", capacity=20)
    story.phone("strong", capacity=1000, late=True)
    story.phone("ann", {ROAD: 0.8}, dialable=False)
    story.phone("bob", dialable=False)
    story.settle()
    asked = story.load(["bob"], [ROAD], 100, 2)
    assert all(one.vouched and one.path[1] == "strong" for one in asked)
    story.kill("strong")
    story.run(15)
    assert story.ask("bob", ROAD).path == ["bob", "weak", "ann"]


def test_a_phone_that_missed_an_ask_through_its_home_is_found_again_before_the_next_question():
    town = Town(8, lease_s=0, links="none")
    keeper = town.keepers()[0]
    town.sever(["ann"], [keeper])
    town.run(30)
    town.pause("ann")
    assert town.says(keeper)[0] == "bob"
    town.run(2)
    town.resume("ann")
    town.run(4)
    assert town.says(keeper) == ("ann", None)
