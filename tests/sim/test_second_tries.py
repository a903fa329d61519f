"""A question whose first try goes silent gets a second, and the two share no node.

A story fails by itself at any second visit, and at any hop past the limit.
"""

import pytest

from hivewise.routing.messages import Ping, Question
from hivewise.routing.phone.spares import SPARES
from tests.deposits.town import ROAD, Town
from tests.sim.town import any_seed, entry_of, listen, road
from tests.sim.town import town as small_town

pytestmark = any_seed


def asking_town(seed, boxes=12, **more):
    """`cat` has just asked, by way of an entry that does not keep the road."""
    town = Town(boxes, seed=seed, links="none", **more)
    town.run(10)
    town.ask("cat", ROAD)
    entry = entry_of(town, "cat")
    town.road = next(c for c in map(town.context, range(256)) if entry not in town.keepers(c))
    town.publish("ann", {town.road: 0.8})
    town.publish("bob", {town.road: 0.5})
    town.run(2)
    keeper = town.ask("cat", town.road).path[2]
    town.devices[entry].router.role.cache._passed_back.clear()  # or no keeper would be needed
    return town, entry, keeper


@pytest.mark.parametrize("asleep_s", [0, 200])
@pytest.mark.parametrize("dead", ["entry", "keeper", "both"])
@pytest.mark.sweep(quick_every=2)
def test_the_question_that_meets_a_dead_hub_is_still_vouched_for(seed, dead, asleep_s):
    town, entry, keeper = asking_town(seed, boxes=8)
    town.pause("cat")
    town.run(asleep_s)
    town.kill(*{"entry": [entry], "keeper": [keeper], "both": [entry, keeper]}[dead])
    town.resume("cat")
    asked = town.ask("cat", town.road)
    assert asked.node == "ann" and asked.vouched and asked.wait_s < 0.25


def test_a_first_try_that_is_relayed_on_another_side_gets_the_second_a_label(seed):
    town, entry, keeper = asking_town(seed)
    town.pause("cat")
    town.cut([entry, keeper], [name for name in town.devices if name not in (entry, keeper)])
    town.publish(keeper, {town.road: 0.95})
    town.run(40)
    town.resume("cat")
    asked = town.ask("cat", town.road)
    assert {entry, keeper} <= set(asked.visits) and asked.node == "ann" and asked.degraded


def test_a_second_try_keeps_off_hubs_from_another_side_while_the_first_may_be_vouched_for(seed):
    town, entry, keeper = asking_town(seed)
    away = [box for box in town.keepers(town.road) if box != keeper]
    heal = town.partition(*away, "bob")
    town.publish("bob", {town.road: 0.95})
    town.run(20)
    heal()
    town.run(4)
    town.impair(keeper, delay_s=0.06)
    spent = town.status(entry).counters["second_tries"]
    asked = town.ask(entry, town.road)
    assert town.status(entry).counters["second_tries"] > spent
    assert asked.vouched and not set(away) & set(asked.visits)


@pytest.mark.parametrize("whose", ["first", "second"])
def test_no_try_is_vouched_for_if_a_hub_from_another_side_carries_the_others_ask(seed, whose):
    """The expert is a little better than Ann, and is linked to that hub alone."""
    town, entry, keeper = asking_town(seed)
    away, box = [one for one in town.others(town.road) if one != entry][:2]
    expert = box if whose == "second" else town.rider("van", live=True).name
    town.publish(expert, {town.road: 0.85})
    town.sever([expert], [one for one in town.all_boxes if one not in (away, expert)])
    town.sever([keeper], [away] * (whose == "second"))
    town.run(10)
    heal = town.partition(away, expert)
    town.run(20)
    heal()
    town.run(10)
    town.impair(keeper, expert, delay_s=0.06)
    spent = town.status(entry).counters["second_tries"]
    asked = town.ask(entry, town.road)
    town.run(0.4)
    assert town.status(entry).counters["second_tries"] > spent and asked.node == "ann"
    assert not (asked.vouched and away in asked.visits)
    assert (away in asked.visits) == (whose == "first")


def test_a_box_that_asks_tries_another_keeper(seed):
    town, entry, keeper = asking_town(seed)
    town.kill(keeper)
    asked = town.ask(entry, town.road)
    assert asked.node == "ann" and asked.vouched and asked.wait_s < 0.15


def test_a_box_that_dies_near_its_capacity_leaves_its_phones_their_second_tries(seed):
    story = small_town(fog=8, phones=4, seed=seed, links="none", capacity=100, relay=False)
    story.load(["p0"], [road("p0")], 72, 5)
    entry = entry_of(story, "p0")
    assert story.devices["p0"].router.role.homes.are_strained()
    story.kill(entry)
    assert story.ask("p0", road("p1")).node == "p1"


def test_every_leg_of_a_long_route_gets_its_second_try(seed):
    town, entry, _ = asking_town(seed)
    town.kill(entry)
    asked = [town.send("cat", town.road) for _ in range(80)]
    town.run(0.4)
    assert {one.node for one in asked} == {"ann"}


@pytest.mark.parametrize("expert", ["deposit", "live phone", "box", "another list"])
def test_both_tries_go_all_the_way_and_visit_no_node_twice(seed, expert):
    """The first try's replies are lost, so that it only seems dead."""
    town, entry, keeper = asking_town(seed, live=expert == "live phone")
    if expert == "box":
        spares = town.devices["cat"].wire_disk.names.values()
        town.publish(
            next(box for box in town.others(town.road) if box not in spares), {town.road: 0.95}
        )
    town.run(2)
    if expert == "another list":
        town.retire(next(box for box in town.keepers(town.road) if box != keeper), via=keeper)
    town.cut([entry], ["cat"])
    said = listen(town)
    asked = town.ask("cat", town.road)
    assert {entry, keeper} <= set(asked.visits) and any(isinstance(m, Ping) for *_, m in said)
    assert expert == "another list" or len(asked.visits) > 3 + (expert != "deposit")
    assert not (asked.vouched and asked.node == "bob")


@pytest.mark.parametrize("new_list", [False, True])
def test_there_is_no_second_try_if_the_only_spare_is_the_reserved_keeper(seed, new_list):
    town, entry, keeper = asking_town(seed, boxes=6)
    town.cut([box for box in town.all_boxes if box != keeper], ["cat"])
    asked = town.send("cat", town.road)
    town.run(0.01)
    if new_list:
        town.retire(next(box for box in town.keepers(town.road) if box != keeper), via=keeper)
    town.run(0.4)
    assert asked.visits == ["cat", entry, keeper]


@pytest.mark.parametrize("nth", range(3))
def test_a_hub_that_restarts_between_two_tries_takes_only_one(seed, nth):
    """It is the expert, and has forgotten that the first try asked it. Several boxes have a turn,
    since the second try does not get as far as every one of them.
    """
    town, entry, _ = asking_town(seed)
    box = [box for box in town.others(town.road) if box != entry][nth]
    town.publish(box, {town.road: 0.95})
    town.run(2)
    town.cut([entry], ["cat"])
    mend = town.cut(["cat"], [one for one in town.all_boxes if one != entry])
    asked = town.send("cat", town.road, deadline_ms=3000)
    town.run(0.05)
    assert box in asked.visits
    town.start(box)
    town.run(0.35)
    mend()
    town.run(3)
    assert asked.node == "ann" and asked.visits.count(box) == 1


def test_a_live_phone_that_could_be_a_hub_is_claimed_like_one(seed):
    """It may change its role at any moment, and the other try may have it as an entry."""
    town, _, _ = asking_town(seed)
    town.phone("van", {town.road: 0.95}, live=True)
    town.run(5)
    said = listen(town)
    assert town.ask("cat", town.road).node == "van"
    assert any(to == "van" and isinstance(one, Ping) for _, to, one in said)


def test_a_woken_phone_has_its_answer_after_one_round_trip(seed):
    town, _, _ = asking_town(seed, boxes=6)
    town.publish("cat", {ROAD: 0.1})
    town.run(3)
    town.pause("cat")
    town.run(100)
    town.impair("cat", delay_s=0.03)
    town.resume("cat")
    town.run(0.01)  # its overdue timers run before the app can ask
    asked = town.ask("cat", town.road)
    assert asked.vouched and asked.wait_s < 0.07


def test_a_first_packet_that_a_restarted_hub_declines_is_sent_again(seed):
    town = Town(1, seed=seed, links="none")
    town.publish("f0", {ROAD: 0.95})
    town.pause("cat")
    town.start("f0")
    town.run(30)
    town.resume("cat")
    assert town.ask("cat", ROAD).node == "f0"


def test_boxes_that_are_all_too_slow_to_reply_draw_few_more_tries(seed):
    town, _, _ = asking_town(seed)
    town.impair(*town.all_boxes, delay_s=0.06)
    said = listen(town)
    asked = town.load(["cat"], [town.road], 200, 10)
    sent = [one for by, _, one in said if by == "cat"]
    pinged = {one.claim.query for one in sent if isinstance(one, Ping)}
    again = {
        one.id for one in sent if isinstance(one, Question) and one.attempt and one.attempt.number
    }
    assert again <= pinged and 0 < len(pinged) <= 100 + len(asked) / 5


def test_a_phone_keeps_tickets_for_its_spares_and_no_links(seed):
    town = Town(12, seed=seed, links="none")
    assert SPARES < len(town.devices["cat"].wire_disk.tickets) <= SPARES + 2
    assert len(town.status("cat").neighbours) == 1


@pytest.mark.long
def test_on_a_long_list_an_asker_pings_few_of_the_missing_hubs(seed):
    town = Town(110, seed=seed, links="none")
    known = set(town.devices["cat"].wire_disk.names.values())
    dead = [box for box in town.all_boxes if box not in known][:12]
    town.kill(*dead)
    town.said_for(6)
    pinged = []
    town.network.on_send = lambda by, to, _: by.name == "cat" and pinged.append(to.name in dead)
    town.said_for(15)
    assert 0 < sum(pinged) <= 45


@pytest.mark.long
def test_a_waking_phone_is_answered_in_time_by_the_last_of_ten_spares(seed):
    town = Town(32, seed=seed, links="none")
    town.run(10)
    town.ask("cat", ROAD)
    entry = town.devices[entry_of(town, "cat")]
    names = {town.devices[box].address: box for box in town.all_boxes}
    spares = [names[to] for to in town.devices["cat"].router.role._spares.besides(entry.address)]
    dead = [entry.name, *spares[:9]]
    road = next(c for c in map(town.context, range(256)) if spares[9] in town.keepers(c))
    town.publish("ann", {road: 0.8})
    town.pause("cat")
    town.run(70)
    town.kill(*dead)
    town.run(5)
    town.resume("cat")
    asked = town.ask("cat", road)
    assert asked.node == "ann" and asked.wait_s < 0.2
