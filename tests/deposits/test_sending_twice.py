"""A phone that seldom asks sends each question twice, and gets its reply twice."""

from dataclasses import replace

import pytest

from tests.deposits.town import ROAD, SPARE, Town


def awake_town(capacity=0):
    town = Town(1, links="none")
    town.devices["f0"].settings = replace(town.devices["f0"].settings, capacity=capacity)
    town.start("f0")
    town.run(10)
    town.says()
    town.run(1)
    return town


def packets_of_a_question(town):
    """From the phone, and to it."""
    senders = []
    town.network.on_send = lambda by, to, size: "cat" in (by.name, to.name) and senders.append(by)
    asked = town.send("cat", ROAD)
    town.run(0.001)
    assert asked.node == "ann"
    out = senders.count(town.devices["cat"])
    return out, len(senders) - out


@pytest.mark.parametrize("loser", ["cat", "f0"])
def test_one_lost_packet_costs_no_time(loser):
    town, lost = awake_town(), []
    town.network.drops = lambda by, to, _: by.name == loser and not (lost or lost.append(1))
    asked = town.ask("cat", ROAD)
    assert lost and asked.node == "ann" and asked.wait_s < 0.001 and asked.visits == ["cat", "f0"]


def test_a_phone_that_asks_often_sends_once():
    town = awake_town()
    assert packets_of_a_question(town) == (2, 2)
    town.load(["cat"], [ROAD], 100, 2)
    assert packets_of_a_question(town) == (1, 1)


@pytest.mark.parametrize("busy_road", [ROAD, SPARE], ids=["cached", "made_anew"])
def test_a_strained_hub_replies_once_and_is_then_asked_once(busy_road):
    town = awake_town(capacity=200)
    town.publish("ann", {ROAD: 0.9})  # which ends the reply that the hub has cached
    for _ in range(300):
        town.send("bob", busy_road)
        town.run(1 / 160)
    assert packets_of_a_question(town)[1] == 1
    assert packets_of_a_question(town) == (1, 1)


def test_both_copies_of_a_question_wait_in_a_box_s_short_buffer():
    town = awake_town()
    box = town.devices["f0"]
    town.network.set_speed(box, 1.0)
    box.processor.free_at = town.network.now + 0.01
    asked = town.send("cat", ROAD)
    town.run(0.005)
    assert (len(box.processor.questions), len(box.processor.inbox)) == (2, 0)
    town.run(0.01)
    assert asked.node == "ann"
