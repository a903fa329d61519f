"""A route's legs travel together, and each fares as it would alone.

The story itself fails a leg that visits a node twice, passes its hop limit or gets two replies.
"""

from collections import Counter
from dataclasses import replace

import pytest

from hivewise.lab.sim.medium import Conditions
from hivewise.model.estimate import Estimate, Stops
from hivewise.routing import messages as m
from hivewise.routing.greetings import encode
from hivewise.routing.hub.messages import Passed
from tests.deposits.town import REPEAT_S, Town
from tests.sim.town import any_seed

ROUTE = [Town.context(road, hour) for road in range(16, 96) for hour in (8, 9)]


def town_with_route(boxes=8, **more):
    town = Town(boxes, **more)
    town.publish("ann", dict.fromkeys(ROUTE, 0.8))
    town.run(6)
    town.says()
    town.run(1)
    return town


def ask(town, asker="cat", route=ROUTE, **more):
    legs = town.send_route(asker, route, **more)
    town.run(0.4)
    assert all(set(leg.path) <= set(leg.visits) for leg in legs)
    return legs


def said(legs):
    return Counter((leg.node, leg.outcome.reason) for leg in legs)


def test_legs_share_messages_that_each_fit_a_packet():
    town, sent = town_with_route(links="none"), []
    town.on_sent = lambda by, to, one: sent.append((type(one), len(encode(one))))
    legs = ask(town)
    assert said(legs) == {("ann", None): len(ROUTE)}
    assert all(leg.path == leg.visits and leg.outcome.vouched_by == leg.path[-1] for leg in legs)
    kinds = Counter(kind for kind, _ in sent)
    assert kinds[m.Question] + kinds[Passed] <= 2
    assert kinds[m.Route] + kinds[m.Replies] < len(ROUTE) / 2
    assert max(size for kind, size in sent if kind in (m.Route, m.Replies)) <= 1138


@pytest.mark.parametrize("legs", [30, 160])
def test_replies_each_fit_a_packet_though_they_are_not_packed_or_pack_badly(legs):
    town, sizes = town_with_route(1, links="none"), []
    town.devices["ann"].model.version += 1
    for road in ROUTE:
        figures = [town.random.uniform(least, 2 * least) for least in (40, 10, 80, 0.1, 0.1)]
        stops = Stops(*[town.random.uniform(0.1, 0.9) for _ in range(5)])
        estimate = Estimate(*figures[:3], 0.8, 12, *figures[3:], stops)
        town.devices["ann"].model.estimates[road] = estimate
    town.network.call(town.devices["ann"], lambda router: router.published(ROUTE))
    town.run(6)
    town.on_sent = lambda by, to, one: isinstance(one, m.Replies) and sizes.append(len(encode(one)))
    assert said(ask(town, route=ROUTE[:legs])) == {("ann", None): legs}
    assert 500 < max(sizes) <= 1138


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("asker", ["cat", "ann", "f1"])
@pytest.mark.parametrize("live", [False, True])
def test_each_leg_gets_the_reply_that_it_would_get_alone(asker, live):
    town = town_with_route(links="none", live=live)
    for place, box in enumerate(town.all_boxes):
        town.publish(box, {ROUTE[2 * place + 1]: 0.95})
    town.run(5)
    route = [*ROUTE[:20], Town.context(20, 12), Town.context(200)]

    def gist(asked):
        one = asked.outcome
        return asked.node, one.answer and one.answer.estimate, one.reason, one.consensus, one.nearby

    together = [gist(leg) for leg in ask(town, asker, route)]
    town.run(REPEAT_S)
    assert together == [gist(town.ask(asker, context)) for context in route]
    assert {one[0] for one in together} == {"ann", None, *town.all_boxes}


@any_seed
def test_lost_and_repeated_packets_cost_few_legs(seed):
    town = town_with_route(seed=seed)
    town.impair("cat", loss=0.05, duplication=0.3, reordering=0.3, straggle_s=0.05)
    legs = [leg for _ in range(5) for leg in ask(town)]
    assert said(legs)["ann", None] >= 0.99 * len(legs)


@any_seed
def test_repeated_and_straggling_packets_give_each_leg_one_reply(seed):
    """A packet may be held 200 ms each way, so a resend must overtake it."""
    town = town_with_route(seed=seed)
    town.devices["cat"].conditions = Conditions(loss=0.05, duplication=0.3, reordering=0.3)
    legs = [leg for _ in range(5) for leg in ask(town)]
    assert set(said(legs)) - {(None, "timeout")} == {("ann", None)}
    assert said(legs)["ann", None] >= 0.99 * len(legs)


def test_a_keeper_that_stalls_costs_only_its_own_legs_some_time():
    town = town_with_route(links="none")
    before = ask(town)
    [(slow, _)] = Counter(leg.path[2] for leg in before if leg.path[2:]).most_common(1)
    town.run(REPEAT_S)
    town.pause(slow)
    legs = ask(town)
    assert said(legs) == {("ann", None): len(ROUTE)}
    assert [leg.wait_s > 0.02 for leg in legs] == [slow in leg.path for leg in before]
    town.resume(slow)
    town.run(1)


def test_legs_whose_entry_has_died_are_tried_again_elsewhere():
    town = town_with_route(links="none")
    town.kill(ask(town)[1].path[1])
    assert said(ask(town, route=ROUTE[:80])) == {("ann", None): 80}


def test_a_phone_that_has_just_woken_sends_its_legs_together():
    town, sent = town_with_route(), Counter()
    town.pause("cat")
    town.run(70)
    town.resume("cat")
    town.on_sent = lambda by, to, one: sent.update([type(one)])
    assert said(ask(town)) == {("ann", None): len(ROUTE)}
    assert sent[m.Question] + sent[Passed] + sent[m.Ping] < len(ROUTE) / 2


def test_a_full_entry_serves_what_it_can_and_refuses_the_other_legs():
    town = town_with_route(1, links="none")
    route = [Town.context(road, hour) for road in range(256) for hour in range(24)]
    reasons = Counter(leg.outcome.reason for leg in ask(town, route=route))
    capacity = town.devices["f0"].settings.capacity
    assert set(reasons) <= {None, "unknown", "busy"}
    assert 0.9 * min(capacity, len(route)) <= len(route) - reasons["busy"] <= capacity


@pytest.mark.parametrize("hop_limit", [0, 1, 2])
def test_legs_keep_to_their_hop_limit(hop_limit):
    reasons = {leg.outcome.reason for leg in ask(town_with_route(), hop_limit=hop_limit)}
    assert reasons == [{"hop_limit"}, {"hop_limit", None}, {None}][hop_limit]


def test_volunteers_serve_routes_where_there_is_no_box():
    assert said(ask(town_with_route(0, links="none"), route=ROUTE[:20])) == {("ann", None): 20}


def test_a_phone_that_is_cut_off_refuses_each_leg_itself():
    town = town_with_route()
    town.partition("cat")
    for _ in range(3):
        assert set(said(ask(town))) <= {(None, "timeout"), (None, "no_route")}
        town.run(10)


def legs_refused(capacity, routes):
    """Of so many routes within a second, at one box whose replies are ready."""
    town = town_with_route(1, links="none")
    town.devices["f0"].settings = replace(town.devices["f0"].settings, capacity=capacity)
    town.start("f0")
    town.run(140)
    ask(town)
    town.run(1.1)
    legs = []
    for _ in range(routes):
        legs += town.send_route("cat", ROUTE)
        town.run(0.9 / routes)
    town.run(0.4)
    return sum(leg.outcome.reason == "busy" for leg in legs) / len(legs)


def test_a_leg_counts_as_an_eighth_of_a_question_against_a_capacity():
    capacity = 2 * len(ROUTE)
    assert legs_refused(capacity, 8) == 0
    assert 0.5 <= legs_refused(capacity, 32) < 0.75


def test_a_box_with_no_capacity_refuses_nothing_that_it_has_the_time_for():
    town = town_with_route(1, links="none")
    town.devices["f0"].settings = replace(town.devices["f0"].settings, capacity=0)
    town.start("f0")
    town.run(10)
    route = [Town.context(road, hour) for road in range(256) for hour in range(24)]
    assert "busy" not in {leg.outcome.reason for leg in ask(town, route=route)}


def test_single_questions_that_share_a_packet_count_as_legs():
    town = town_with_route(1, links="none")
    town.devices["f0"].settings = replace(town.devices["f0"].settings, capacity=2 * len(ROUTE))
    town.start("f0")
    town.run(140)
    ask(town)
    town.run(1.1)
    asked = []
    for _ in range(4):
        town.network.call(
            town.devices["cat"], lambda _: asked.extend(town.send("cat", road) for road in ROUTE)
        )
        town.run(0.2)
    town.run(0.4)
    assert {one.node for one in asked} == {"ann"}
